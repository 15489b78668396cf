//! An immutable version of a volume copy, and the difference between two versions.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::Vector;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::Hash;

use super::deals::{DealList, StoredDeal, find_partition_point};
use super::extent::Extent;
use super::files::VolumeFiles;
use super::shared_tree::SharedTree;
use crate::{StoreError, StoreResult};

/// The number of chunks in a stripe: the smallest subtree of the replica tree whose hash is stored.
///
/// A stripe is also the unit in which damage is detected and healed.
pub const STRIPE_CHUNK_COUNT: u64 = 64;

/// Distinguishes the versions of one volume. A later version has a higher number.
pub(super) type VersionNumber = u64;

/// One state of a volume copy: its deals, and the sealed chunks for the positions below [`Self::chunk_count`].
#[derive(Debug, Clone)]
pub struct StoredVersion {
    pub(super) files: VolumeFiles,
    pub(super) number: VersionNumber,
    pub(super) extents: Vector<Extent>,
    pub(super) stripes: SharedTree,
    deals: DealList,
    root: Hash,
}

/// Describes a version as the start of another one plus what follows.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct VersionDelta {
    pub kept_deal_count: u32,
    pub new_deals: Vec<StoredDeal>,
    pub kept_chunk_count: u64,
    pub new_extents: Vec<Extent>,
    /// The hashes of all stripes after the last one that is kept whole.
    pub new_stripes: Vec<Hash>,
}

impl VersionDelta {
    /// Fails if a size or an offset is so large that arithmetic on it could overflow.
    fn check_ranges(&self) -> StoreResult<()> {
        const MAX_VALUE: u64 = 1 << 50;
        let deal_values = self.new_deals.iter().flat_map(|deal| [deal.entry.size, deal.outboard_offset]);
        let extent_values =
            self.new_extents.iter().flat_map(|extent| [extent.first_position, extent.chunk_count, extent.pack_index]);
        let max_value = deal_values.chain(extent_values).max().unwrap_or(0);
        ensure_argument(max_value <= MAX_VALUE, || {
            format!("a version has a size or offset of {max_value}, above {MAX_VALUE}")
        })
    }

    pub fn chunk_count(&self) -> u64 {
        self.new_extents.last().map_or(self.kept_chunk_count, Extent::end_position)
    }
}

/// Fails unless the deal of `entry` starts at `expected_position`, where the deal before it ends.
pub(super) fn check_first_chunk(entry: &DealEntry, expected_position: u64) -> StoreResult<()> {
    ensure_argument(entry.first_chunk == expected_position, || {
        format!("the deal has first_chunk {}, expected {expected_position}", entry.first_chunk)
    })
}

impl StoredVersion {
    /// Returns the version without deals, which has number zero.
    pub(super) fn new_empty(files: VolumeFiles) -> Self {
        let (extents, stripes, deals) = Default::default();
        Self { files, number: 0, extents, stripes, deals, root: zinvault_seal::merkle::EMPTY_ROOT }
    }

    /// Returns the id of the volume.
    pub fn volume_id(&self) -> VolumeId {
        self.files.volume_id
    }

    /// Returns a number that is unique among the volume's versions and higher for a later one.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Returns the replica root.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// Returns the number of sealed positions. It may end before the last deal does.
    pub fn chunk_count(&self) -> u64 {
        self.extents.last().map_or(0, Extent::end_position)
    }

    /// Returns the deal entries.
    pub fn deals(&self) -> &DealList {
        &self.deals
    }

    /// Returns the salt of the chunk at `position`, if it is sealed.
    pub fn get_salt(&self, position: u64) -> Option<Hash> {
        self.list_extents(position..position.saturating_add(1)).next().map(|extent| extent.salt)
    }

    /// Lists the parts of the extents that lie in `positions`.
    pub(super) fn list_extents(&self, positions: Range<u64>) -> impl Iterator<Item = Extent> {
        let Range { start, end } = positions;
        (find_partition_point(&self.extents, |extent| extent.end_position() <= start)..self.extents.len())
            .map(|index| &self.extents[index])
            .take_while(move |extent| extent.first_position.max(start) < end)
            .map(move |extent| extent.clip(start, end))
    }

    /// Builds version `number` from this one and `delta`.
    pub(super) fn apply_delta(&self, number: VersionNumber, delta: &VersionDelta) -> StoreResult<Self> {
        let VersionDelta { kept_deal_count, kept_chunk_count, .. } = *delta;
        delta.check_ranges()?;
        self.to_reader().check_positions(&(0..kept_chunk_count))?;
        ensure_argument(kept_deal_count <= self.deals.deal_count(), || {
            format!("kept_deal_count {kept_deal_count} exceeds deal_count {}", self.deals.deal_count())
        })?;
        let mut end_chunk = self.deals.count_chunks(kept_deal_count);
        for StoredDeal { entry, .. } in &delta.new_deals {
            check_first_chunk(entry, end_chunk)?;
            end_chunk = entry.end_chunk();
        }
        let deals = self.deals.splice(kept_deal_count, &delta.new_deals);
        let (chunk_count, deal_chunk_count) = (delta.chunk_count(), deals.count_chunks(deals.deal_count()));
        ensure_argument(chunk_count <= deal_chunk_count, || {
            format!("{chunk_count} chunks are sealed, but the deals occupy only {deal_chunk_count} positions")
        })?;

        let mut extents = self.extents.clone();
        extents.truncate(find_partition_point(&extents, |extent| extent.first_position < kept_chunk_count));
        if let Some(last) = extents.back_mut() {
            *last = last.clip(0, kept_chunk_count);
        }
        extents.extend(delta.new_extents.iter().copied());

        let stripes = self.stripes.splice(kept_chunk_count / STRIPE_CHUNK_COUNT, delta.new_stripes.iter().copied());
        let root = stripes.get_accumulator(stripes.leaf_count()).compute_root();
        Ok(Self { files: self.files.clone(), number, extents, stripes, deals, root })
    }

    /// Computes the delta that turns `base` into this version.
    pub(super) fn compute_delta(&self, base: &Self) -> VersionDelta {
        let deal_pairs = self.deals.stored.iter().zip(&base.deals.stored);
        let kept_deal_count = deal_pairs.take_while(|(own, other)| own == other).count();
        let equal_extents = self.extents.iter().zip(&base.extents).take_while(|(own, other)| own == other);
        let kept_chunk_count = equal_extents.last().map_or(0, |(extent, _)| extent.end_position());
        let new_stripe_indices = kept_chunk_count / STRIPE_CHUNK_COUNT..self.stripes.leaf_count();
        VersionDelta {
            kept_deal_count: kept_deal_count as u32,
            new_deals: self.deals.stored.iter().skip(kept_deal_count).copied().collect(),
            kept_chunk_count,
            new_extents: self.list_extents(kept_chunk_count..self.chunk_count()).collect(),
            new_stripes: new_stripe_indices.map(|index| self.stripes.get_leaf(index)).collect(),
        }
    }
}

pub(super) fn ensure_argument(is_valid: bool, describe_error: impl FnOnce() -> String) -> StoreResult<()> {
    if is_valid { Ok(()) } else { Err(StoreError::InvalidArgument(describe_error())) }
}
