//! Sequential scans of a version, and rewriting of damaged bytes in place.

use std::ops::Range;

use zinvault_seal::{Chunk, content, seal_runs, unseal_runs};

use super::ReplicaStore;
use super::read::SealedChunks;
use super::version::{STRIPE_CHUNK_COUNT, StoredVersion, ensure_argument};
use crate::StoreResult;

/// The number of chunks that a scan reads at a time.
const SCAN_CHUNK_COUNT: u64 = 4 * STRIPE_CHUNK_COUNT;

/// The parts of a version that must be rewritten.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Damage {
    /// Ascending ranges of whole stripes.
    pub position_ranges: Vec<Range<u64>>,
    /// The indices of the deals whose outboards are damaged.
    pub outboard_indices: Vec<u32>,
}

impl Damage {
    /// Returns whether the version is intact.
    pub fn is_empty(&self) -> bool {
        self.position_ranges.is_empty() && self.outboard_indices.is_empty()
    }

    fn add_positions(&mut self, positions: Range<u64>) {
        match self.position_ranges.last_mut() {
            Some(last) if last.end == positions.start => last.end = positions.end,
            _ => self.position_ranges.push(positions),
        }
    }
}

/// Splits `positions` at every multiple of `step`.
pub fn split_positions(positions: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
    let Range { start, end } = positions;
    (start / step..end.div_ceil(step))
        .map(move |index| (index * step).max(start)..((index + 1) * step).min(end))
        .filter(|part| !part.is_empty())
}

impl StoredVersion {
    /// Reads `positions` in order and in bounded memory. Each item holds a first position and verified chunks.
    pub fn scan_sealed(&self, positions: Range<u64>) -> impl Iterator<Item = StoreResult<(u64, SealedChunks)>> {
        split_positions(positions, SCAN_CHUNK_COUNT).map(|part| Ok((part.start, self.read_sealed(part)?)))
    }

    /// Recomputes the outboard of deal `deal_index` from the sealed chunks, which must cover the whole file.
    pub fn compute_outboard(&self, deal_index: u32) -> StoreResult<Vec<u8>> {
        let entry = &self.to_reader().get_deal(deal_index)?.entry;
        let mut hasher = content::OutboardHasher::default();
        // The file id verifies the chunks. Their stripes may include a damaged neighbor.
        for part in split_positions(entry.first_chunk..entry.end_chunk(), SCAN_CHUNK_COUNT) {
            let (first_position, mut chunks) = (part.start, self.to_reader().read_unverified(part)?);
            unseal_runs(
                &mut self.to_reader().split_into_runs(first_position, &mut chunks)?,
                self.files.config().seal_rounds,
            );
            let padded = chunks.as_flattened();
            hasher.update(&padded[..padded.len().min((entry.size - hasher.size()) as usize)]);
        }
        let (file_id, outboard) = hasher.finalize();
        if file_id != entry.file_id {
            return Err(self.files.report_damage(format_args!("deal {deal_index} does not match its file id")));
        }
        Ok(outboard)
    }

    /// Reads every byte that this version does not share with `intact_version`, and lists what is damaged.
    pub fn find_damage(&self, intact_version: Option<&Self>) -> StoreResult<Damage> {
        let shared = intact_version.map(|version| self.compute_delta(version)).unwrap_or_default();
        let first_position = self.to_reader().get_stripe_positions(shared.kept_chunk_count).start;
        let mut damage = Damage::default();
        for part in split_positions(first_position..self.chunk_count(), SCAN_CHUNK_COUNT) {
            match self.to_reader().read_and_hash(part.clone()) {
                Ok(sealed) => {
                    let stripes = self.to_reader().list_mismatched_stripes(part.start, &sealed.leaves)?;
                    stripes.into_iter().for_each(|stripe| damage.add_positions(stripe));
                }
                Err(error) if error.is_data_loss() => damage.add_positions(part),
                Err(error) => return Err(error),
            }
        }
        for deal_index in shared.kept_deal_count..self.deals().deal_count() {
            let first_chunk = self.to_reader().get_deal(deal_index)?.entry.first_chunk;
            if self.has_gap(first_chunk..first_chunk + 1) {
                continue;
            }
            match self.read_outboard(deal_index) {
                Err(error) if error.is_data_loss() => damage.outboard_indices.push(deal_index),
                other => drop(other?),
            }
        }
        Ok(damage)
    }
}

impl ReplicaStore {
    /// Durably restores chunks of `version` from their padded `plaintext`, which starts at `first_position`.
    ///
    /// The chunks are sealed on the calling thread under their original salts, so the replica root stays the same.
    /// Only whole stripes can be compared with that root, so the caller must have verified `plaintext`.
    pub fn heal_chunks(&self, version: &StoredVersion, first_position: u64, plaintext: Vec<Chunk>) -> StoreResult<()> {
        let mut chunks = plaintext;
        let positions = first_position..first_position + chunks.len() as u64;
        version.to_reader().check_positions(&positions)?;
        let seal_rounds = version.files.config().seal_rounds;
        let leaves = seal_runs(&mut version.to_reader().split_into_runs(first_position, &mut chunks)?, seal_rounds);
        let start = first_position.next_multiple_of(STRIPE_CHUNK_COUNT).min(positions.end);
        let mismatches =
            version.to_reader().list_mismatched_stripes(start, &leaves[(start - first_position) as usize..])?;
        ensure_argument(mismatches.iter().all(|stripe| stripe.end > positions.end), || {
            format!("the plaintext for positions {positions:?} does not seal to replica root {}", version.root())
        })?;
        let slot = self.get_slot(version.volume_id())?;
        // The lock keeps the version alive: the pack space of a retired version may be reused.
        let _log = slot.log.lock();
        slot.get_snapshot().check_version(version)?;
        let mut pack_numbers = Vec::new();
        for extent in version.list_extents(positions) {
            let sealed = &chunks[(extent.first_position - first_position) as usize..][..extent.chunk_count as usize];
            version.files.get_pack(extent.pack_number).write_at(extent.byte_offset(), sealed.as_flattened())?;
            pack_numbers.push(extent.pack_number);
        }
        pack_numbers.dedup();
        pack_numbers.into_iter().try_for_each(|number| version.files.get_pack(number).sync())
    }

    /// Durably restores outboards of `version`, each given with the index of its deal.
    pub fn heal_outboards(&self, version: &StoredVersion, outboards: &[(u32, Vec<u8>)]) -> StoreResult<()> {
        let slot = self.get_slot(version.volume_id())?;
        let _log = slot.log.lock();
        slot.get_snapshot().check_version(version)?;
        let file = version.files.get_outboards();
        for (deal_index, outboard) in outboards {
            let deal = version.to_reader().get_deal(*deal_index)?;
            content::verify_outboard(&deal.entry.file_id, deal.entry.size, outboard)?;
            file.write_at(deal.outboard_offset, outboard)?;
        }
        file.sync()
    }
}
