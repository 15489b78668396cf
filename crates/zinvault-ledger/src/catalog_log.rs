//! An account's catalog log: where its saved catalog entries lie, in the order in which they were saved.
//!
//! A *catalog entry* is an encrypted change of the account's names. A volume stores it as a leaf of its own, whose
//! sequence number marks it. It is either *attached* to a file's deal and follows that file, or *standalone*.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::hash_value;
use crate::deal::{Deal, DealEntry};
use crate::error::{DealError, ensure};
use crate::ids::{Credits, FileId, VolumeId};
use crate::parameters::Parameters;

/// The sequence number of a deal whose content is a catalog entry.
pub const STANDALONE_ENTRY_SEQUENCE: u32 = u32::MAX;
/// The sequence number of the leaf that the ledger creates for an [`AttachedEntry`]. No signed deal has it.
pub const ATTACHED_ENTRY_SEQUENCE: u32 = u32::MAX - 1;
/// The largest catalog entry.
pub const MAX_ENTRY_BYTES: u64 = 32 << 10;
/// A standalone entry pays this fraction of the price per file, for its signature and the padding of its last chunk.
const STANDALONE_PRICE_DIVISOR: u64 = 8;

/// The index of a location among all that an account's log has ever had.
pub type LogPosition = u64;

/// The catalog entry that a file's deal carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttachedEntry {
    /// The BLAKE3 hash of the entry.
    pub file_id: FileId,
    pub size: u16,
}

impl AttachedEntry {
    /// Describes `entry`. The ledger refuses the result if that is above [`MAX_ENTRY_BYTES`].
    pub fn from_bytes(entry: &[u8]) -> Self {
        Self { file_id: blake3::hash(entry).into(), size: entry.len().try_into().unwrap_or(u16::MAX) }
    }
}

/// One account's entries in one append of a volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LogLocation {
    pub volume_id: VolumeId,
    pub first_deal_index: u32,
    /// The number of leaves up to the last entry, those of other accounts included.
    pub deal_count: u32,
    /// A running hash of the entries' leaves and of the files that they are attached to. Only the account itself could
    /// search for a collision, so 128 bits suffice.
    pub digest: [u8; 16],
}

impl LogLocation {
    /// Creates a location without entries.
    pub fn new(volume_id: VolumeId, first_deal_index: u32) -> Self {
        Self { volume_id, first_deal_index, deal_count: 0, digest: [0; 16] }
    }

    /// Extends the location to the entry at `deal_index`.
    pub fn add_entry(&mut self, deal_index: u32, leaves: &EntryLeaves) {
        self.deal_count = deal_index.saturating_add(1).saturating_sub(self.first_deal_index);
        let hash = hash_value("catalog-log", &(self.digest, leaves));
        self.digest = std::array::from_fn(|index| hash.0[index]);
    }

    /// Returns the indices of the leaves.
    pub fn deal_indices(&self) -> Range<u32> {
        self.first_deal_index..self.first_deal_index.saturating_add(self.deal_count)
    }
}

/// What a volume records of one catalog entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryLeaves {
    pub entry: DealEntry,
    /// The file of an attached entry.
    pub file: Option<DealEntry>,
}

/// Lists the catalog entries among consecutive `leaves`, each after its index.
pub fn list_entries<'a>(
    leaves: impl Iterator<Item = (u32, &'a DealEntry)>,
) -> impl Iterator<Item = (u32, EntryLeaves)> {
    let mut previous_leaf = None;
    leaves.filter_map(move |(deal_index, leaf)| {
        let file = previous_leaf.replace(leaf).filter(|_| leaf.is_attached_entry());
        leaf.is_catalog_entry().then(|| (deal_index, EntryLeaves { entry: *leaf, file: file.copied() }))
    })
}

/// Where a commit stands among the entries.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitMark {
    /// The locations below this position were saved before the commit, whether or not it absorbed them.
    pub position: LogPosition,
    /// The timestamp of the commit's block.
    pub time_ms: u64,
}

/// The entries that the account's committed catalog has not absorbed.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogLog {
    /// The position of `locations[0]`.
    pub start_position: LogPosition,
    pub locations: Vec<LogLocation>,
    /// The locations that are recorded, and neither saved nor released.
    pub unsaved_count: u32,
    pub last_commit: CommitMark,
}

impl CatalogLog {
    /// Returns the position of the next saved location.
    pub fn end_position(&self) -> LogPosition {
        self.start_position + self.locations.len() as u64
    }

    /// Counts the saved and the unsaved locations.
    pub fn count_locations(&self) -> usize {
        self.locations.len() + self.unsaved_count as usize
    }

    /// Returns whether no saved or unsaved location follows those below `position`.
    pub fn ends_at(&self, position: LogPosition) -> bool {
        self.end_position() == position && self.unsaved_count == 0
    }

    /// Checks the catalog entry of `deal`, if it has one or is one.
    pub(crate) fn check_deal(&self, deal: &Deal, parameters: &Parameters) -> Result<(), DealError> {
        let has_log = parameters.rules().has_catalog_log;
        let size = match (deal.catalog_entry, deal.sequence) {
            (None, sequence) if !has_log || sequence < ATTACHED_ENTRY_SEQUENCE => return Ok(()),
            (None, STANDALONE_ENTRY_SEQUENCE) => deal.size,
            (Some(entry), ..ATTACHED_ENTRY_SEQUENCE) if has_log => entry.size.into(),
            _ => return Err(DealError::InvalidCatalogEntry),
        };
        ensure!((1..=MAX_ENTRY_BYTES).contains(&size), DealError::InvalidCatalogEntry);
        let account_id = deal.account_id;
        ensure!(
            self.count_locations() < parameters.rules().max_log_locations,
            DealError::CatalogLogFull { account_id }
        );
        Ok(())
    }
}

impl Parameters {
    /// Computes the price of a catalog entry of `size` bytes.
    pub fn compute_entry_price(&self, size: u64, is_attached: bool) -> Credits {
        let fixed_price = if is_attached { 0 } else { self.price_per_file.div_ceil(STANDALONE_PRICE_DIVISOR) };
        self.price_per_byte.saturating_mul(size).saturating_add(fixed_price)
    }

    /// Computes the price of `deal` with its attached entry.
    pub fn compute_deal_price(&self, deal: &Deal) -> Credits {
        if deal.sequence == STANDALONE_ENTRY_SEQUENCE && self.rules().has_catalog_log {
            return self.compute_entry_price(deal.size, false);
        }
        self.compute_price(deal.size).saturating_add(self.compute_entry_price(deal.entry_size(), true))
    }
}
