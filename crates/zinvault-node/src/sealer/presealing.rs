//! Seals small files into memory between their arrival and their block. See [`should_preseal`].
//!
//! The unit is a *piece*: up to [`PIECE_CHUNK_COUNT`] chunks of one file, from a multiple of that number. A sealing job
//! takes the pieces that are ready, and withdraws the others and seals them itself, so it never waits for this work.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use tokio::time::Instant;
use zinvault_holder::sealing::{PRESEALING_SALT, SealerRole, should_preseal};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::DealId;
use zinvault_seal::{CHUNK_LENGTH, SealKey, count_chunks};
use zinvault_store::replica::SealedChunks;
use zinvault_store::staging::VerifiedSmallFile;

use super::Sealer;
use super::part::{PART_CHUNK_COUNT, Part};
use super::pool::IdleClass;

pub(super) const PIECE_CHUNK_COUNT: u64 = PART_CHUNK_COUNT as u64;
pub(super) const PIECE_LENGTH: usize = PART_CHUNK_COUNT * CHUNK_LENGTH;
/// Above this many chunks in memory, further files are not presealed. A volume at its rate limit adds them in 5 s.
const MAX_CHUNK_COUNT: u64 = 64 << 10;
/// A piece whose deal no block has recorded is dropped after between one and two times this many time units.
const LIFETIME_UNITS: u32 = 2;

/// A deal, and the index in its file of a piece's first chunk.
type PieceId = (DealId, u64);

struct Piece {
    /// Its key in [`PresealedPieces::queue`], where it stays until a thread takes it.
    sequence: u64,
    arrival_time: Instant,
    chunk_count: u64,
    sealed: Option<SealedChunks>,
}

#[derive(Default)]
pub(super) struct PresealedPieces {
    pieces: HashMap<PieceId, Piece>,
    queue: BTreeMap<u64, (PieceId, SealKey, Bytes)>,
    next_sequence: u64,
    chunk_count: u64,
    /// The calls of [`Sealer::preseal_next_part`] that are queued or running.
    worker_count: usize,
}

impl PresealedPieces {
    fn add_file(&mut self, deal: &Deal, key: SealKey, content: &Bytes) {
        if self.chunk_count + count_chunks(deal.size) > MAX_CHUNK_COUNT {
            return;
        }
        let (deal_id, arrival_time) = (deal.compute_id(), Instant::now());
        for start in (0..content.len()).step_by(PIECE_LENGTH) {
            let (id, sequence) = ((deal_id, (start / CHUNK_LENGTH) as u64), self.next_sequence);
            if let Entry::Vacant(entry) = self.pieces.entry(id) {
                let bytes = content.slice(start..content.len().min(start + PIECE_LENGTH));
                let chunk_count = count_chunks(bytes.len() as u64);
                entry.insert(Piece { sequence, arrival_time, chunk_count, sealed: None });
                self.queue.insert(sequence, (id, key, bytes));
                (self.next_sequence, self.chunk_count) = (sequence + 1, self.chunk_count + chunk_count);
            }
        }
    }

    /// Removes a piece, and returns its chunks if they are sealed.
    pub fn take_piece(&mut self, id: &PieceId) -> Option<SealedChunks> {
        let piece = self.pieces.remove(id)?;
        self.queue.remove(&piece.sequence);
        self.chunk_count -= piece.chunk_count;
        piece.sealed
    }

    /// Takes the oldest queued pieces that fill a part, and returns it with each one's id and number of chunks.
    fn take_part(&mut self) -> (Part, Vec<(PieceId, usize)>) {
        let (mut part, mut pieces) = (Part::new(), Vec::new());
        while part.count_chunks() < PART_CHUNK_COUNT
            && let Some((_, (id, key, bytes))) = self.queue.pop_first()
        {
            part.push_run(key, id.1, &bytes);
            pieces.push((id, count_chunks(bytes.len() as u64) as usize));
        }
        (part, pieces)
    }

    fn remove_older_pieces(&mut self, min_arrival_time: Instant) {
        let old_pieces = self.pieces.iter().filter(|(_, piece)| piece.arrival_time < min_arrival_time);
        for id in Vec::from_iter(old_pieces.map(|(id, _)| *id)) {
            self.take_piece(&id);
        }
        self.pieces.shrink_to_fit();
    }
}

impl Sealer {
    /// Starts to preseal those of `files` for which that is useful.
    pub fn preseal_small_files(self: &Arc<Self>, role: SealerRole, files: &[VerifiedSmallFile]) {
        let mut presealed = self.presealed_pieces.lock();
        for file in files.iter().filter(|file| should_preseal(self.parameters(), role, file.deal().size)) {
            presealed.add_file(file.deal(), self.derive_deal_key(file.deal()), file.content());
        }
        while presealed.worker_count < self.pool.thread_count().min(presealed.queue.len()) {
            presealed.worker_count += 1;
            self.queue_presealing();
        }
    }

    fn queue_presealing(self: &Arc<Self>) {
        let sealer = Arc::downgrade(self);
        self.pool.queue_idle_work(IdleClass::SmallFiles, move || {
            sealer.upgrade().inspect(|sealer| sealer.preseal_next_part());
        });
    }

    fn preseal_next_part(self: &Arc<Self>) {
        let (part, pieces) = self.presealed_pieces.lock().take_part();
        let SealedChunks { chunks, leaves } = part.seal(self, PRESEALING_SALT);
        let (mut presealed, mut start) = (self.presealed_pieces.lock(), 0);
        for (id, chunk_count) in pieces {
            let indices = start..start + chunk_count;
            start = indices.end;
            if let Some(piece) = presealed.pieces.get_mut(&id) {
                let (chunks, leaves) = (chunks[indices.clone()].to_vec(), leaves[indices].to_vec());
                piece.sealed = Some(SealedChunks { chunks, leaves });
            }
        }
        if presealed.queue.is_empty() {
            presealed.worker_count -= 1;
        } else {
            self.queue_presealing();
        }
    }

    #[cfg(test)]
    pub(super) async fn wait_for_presealing(&self) {
        while self.presealed_pieces.lock().worker_count > 0 {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    }
}

/// Drops the presealed work of deals that no block records.
pub(super) async fn remove_stale_work(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    loop {
        let start_time = Instant::now();
        tokio::time::sleep(sealer.context.time_unit() * LIFETIME_UNITS).await;
        sealer.presealed_pieces.lock().remove_older_pieces(start_time);
        let sealer = sealer.clone();
        crate::run_blocking(move || sealer.remove_stale_presealed_files()).await;
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::ids::AccountId;
    use zinvault_seal::Hash;

    use super::*;

    #[test]
    fn memory_is_bounded_and_is_released_for_deals_that_are_never_recorded() {
        let (mut presealed, content) = (PresealedPieces::default(), Bytes::from(vec![0; 1 << 20]));
        let key = SealKey::new(&Hash::ZERO, &[0; 32], &[0; 32], &Hash::ZERO);
        for sequence in 0..100 {
            let (account_id, file_id, sha256, size) = (AccountId([0; 32]), Hash::ZERO, Hash::ZERO, 1 << 20);
            let deal = Deal { account_id, file_id, sha256, size, sequence, expiry_tick: 0, catalog_entry: None };
            (0..2).for_each(|_| presealed.add_file(&deal, key, &content));
        }
        assert_eq!((presealed.chunk_count, presealed.queue.len() as u64), (MAX_CHUNK_COUNT, 64 * 8));
        presealed.remove_older_pieces(Instant::now() + std::time::Duration::from_secs(1));
        assert_eq!((presealed.chunk_count, presealed.pieces.len(), presealed.queue.len()), (0, 0, 0));
    }
}
