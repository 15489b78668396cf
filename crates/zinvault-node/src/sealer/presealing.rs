//! Seals small files into memory between their arrival and their block. See [`zinvault_holder::sealing::should_preseal`].
//!
//! The unit is a *piece*: up to [`PIECE_CHUNK_COUNT`] chunks of one file, from a multiple of that number. A sealing job
//! takes the pieces that are ready, and withdraws the others and seals them itself, so it never waits for this work.
//! A holder's acknowledgement does wait for it briefly, in order to carry the root of the files' leaves.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use zinvault_holder::attestation::PresealPath;
use zinvault_holder::sealing::{SealerRole, WorkClass, find_preseal_timeout_ms};
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{DealId, VolumeId};
use zinvault_ledger::preseal::PRESEALING_SALT;
use zinvault_seal::{CHUNK_LENGTH, Hash, SealKey, count_chunks};
use zinvault_store::replica::SealedChunks;
use zinvault_store::staging::VerifiedSmallFile;

use super::Sealer;
use super::part::{PART_CHUNK_COUNT, Part};
use super::pool::IdleClass;
use super::preseal_trees::PresealTree;

/// A piece with a ticket is sealed again as a whole. These many chunks fill the kernel's lanes.
pub(super) const PIECE_CHUNK_COUNT: u64 = 32;
pub(super) const PIECE_LENGTH: usize = PIECE_CHUNK_COUNT as usize * CHUNK_LENGTH;
/// Above this many chunks in memory, further files are not presealed. A volume at its rate limit adds them in 5 s.
const MAX_CHUNK_COUNT: u64 = 64 << 10;
/// A piece whose deal no block has recorded is dropped after between one and two times this many time units.
const LIFETIME_UNITS: u32 = 2;

/// A deal, and the index in its file of a piece's first chunk.
type PieceId = (DealId, u64);

/// Whether no acknowledgement waits for a piece, and its number in the order of arrival.
type QueueKey = (bool, u64);

struct Piece {
    /// Its key in [`PresealedPieces::queue`], where it stays until a thread takes it.
    queue_key: QueueKey,
    arrival_time: Instant,
    deadline: Option<Instant>,
    chunk_count: u64,
    is_filing: bool,
    sealed: Option<SealedChunks>,
}

#[derive(Default)]
pub(super) struct PresealedPieces {
    pieces: HashMap<PieceId, Piece>,
    queue: BTreeMap<QueueKey, (PieceId, SealKey, Bytes)>,
    next_sequence: u64,
    chunk_count: u64,
    /// The queued chunks of ordinary volumes.
    pub filing_chunk_count: u64,
    /// The calls of [`Sealer::preseal_next_part`] that are queued or running: those for idle threads, and the urgent
    /// ones, which have the priority of an upload while an acknowledgement waits for the next piece.
    worker_counts: [usize; 2],
}

impl PresealedPieces {
    fn add_file(&mut self, deal: &Deal, key: SealKey, content: &Bytes, deadline: Option<Instant>, is_filing: bool) {
        if self.chunk_count + count_chunks(deal.size) > MAX_CHUNK_COUNT {
            return;
        }
        let (deal_id, arrival_time) = (deal.compute_id(), Instant::now());
        for start in (0..content.len().max(1)).step_by(PIECE_LENGTH) {
            let (id, queue_key) = ((deal_id, (start / CHUNK_LENGTH) as u64), (deadline.is_none(), self.next_sequence));
            if let Entry::Vacant(entry) = self.pieces.entry(id) {
                let bytes = content.slice(start..content.len().min(start + PIECE_LENGTH));
                let chunk_count = count_chunks(bytes.len() as u64);
                entry.insert(Piece { queue_key, arrival_time, deadline, chunk_count, is_filing, sealed: None });
                self.queue.insert(queue_key, (id, key, bytes));
                self.filing_chunk_count += if is_filing { chunk_count } else { 0 };
                (self.next_sequence, self.chunk_count) = (self.next_sequence + 1, self.chunk_count + chunk_count);
            }
        }
    }

    pub fn is_sealed(&self, id: &PieceId) -> bool {
        self.pieces.get(id).is_some_and(|piece| piece.sealed.is_some())
    }

    /// Removes a piece, and returns its chunks if they are sealed.
    pub fn take_piece(&mut self, id: &PieceId) -> Option<SealedChunks> {
        let piece = self.pieces.remove(id)?;
        if self.queue.remove(&piece.queue_key).is_some() && piece.is_filing {
            self.filing_chunk_count -= piece.chunk_count;
        }
        self.chunk_count -= piece.chunk_count;
        piece.sealed
    }

    /// Returns until when an acknowledgement waits for the next queued piece.
    fn find_next_deadline(&self) -> Option<Instant> {
        let (_, (id, ..)) = self.queue.first_key_value()?;
        self.pieces.get(id)?.deadline
    }

    /// Takes the oldest queued pieces that fill a part, and returns it with each one's id and number of chunks.
    fn take_part(&mut self) -> (Part, Vec<(PieceId, usize)>) {
        let (mut part, mut pieces) = (Part::new(), Vec::new());
        while part.count_chunks() < PART_CHUNK_COUNT
            && let Some((_, (id, key, bytes))) = self.queue.pop_first()
        {
            self.filing_chunk_count -= self.pieces.get(&id).filter(|it| it.is_filing).map_or(0, |it| it.chunk_count);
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
    /// Starts to preseal those of `files` for which that is useful, on idle threads.
    pub fn preseal_small_files(self: &Arc<Self>, role: SealerRole, volume_id: VolumeId, files: &[VerifiedSmallFile]) {
        self.queue_files(role, volume_id, files, None);
    }

    /// Preseals `files` as a holder, and returns the root for their acknowledgement if it is ready in time.
    pub async fn build_presealed_root(
        self: &Arc<Self>,
        volume_id: VolumeId,
        files: &[VerifiedSmallFile],
    ) -> Option<Hash> {
        let timeout_ms =
            find_preseal_timeout_ms(&self.context.chain.get_view(), volume_id).filter(|_| !files.is_empty());
        let deadline = timeout_ms.map(|timeout_ms| Instant::now() + Duration::from_millis(timeout_ms));
        // Behind a backlog, each acknowledgement would wait in vain, so the earliest deadline applies.
        let deadline =
            self.queue_files(SealerRole::Holder, volume_id, files, deadline).unwrap_or(deadline?).min(deadline?);
        let tree = tokio::time::timeout_at(deadline, self.collect_leaves(files)).await.ok()??;
        Some(self.preseal_trees.lock().add_tree(tree))
    }

    /// Returns the deadline of the first queued piece.
    fn queue_files(
        self: &Arc<Self>,
        role: SealerRole,
        volume_id: VolumeId,
        files: &[VerifiedSmallFile],
        deadline: Option<Instant>,
    ) -> Option<Instant> {
        let is_filing = !self.context.chain.get_view().tip.state.is_bulk_volume(volume_id);
        let mut presealed = self.presealed_pieces.lock();
        for file in files.iter().filter(|file| self.should_preseal(role, file.deal().size)) {
            presealed.add_file(file.deal(), self.derive_deal_key(file.deal()), file.content(), deadline, is_filing);
        }
        self.start_workers(&mut presealed, true);
        self.start_workers(&mut presealed, false);
        presealed.find_next_deadline()
    }

    /// Lists the leaves under each of the presealed `roots`, if they are `leaf_count` in all.
    pub fn list_presealed_leaves(&self, roots: &[Hash], leaf_count: u64) -> Option<Vec<Vec<Hash>>> {
        self.preseal_trees.lock().list_leaves(roots, leaf_count)
    }

    /// Builds, for each of `proofs`, the path of its chunk to one of the presealed `roots`.
    pub fn build_preseal_paths(&self, roots: &[Hash], proofs: &[ChunkProof]) -> Vec<Option<PresealPath>> {
        let trees = self.preseal_trees.lock();
        proofs.iter().map(|proof| trees.build_path(roots, proof)).collect()
    }

    /// Waits for all pieces of `files`. Returns `None` if one is not being presealed.
    async fn collect_leaves(&self, files: &[VerifiedSmallFile]) -> Option<PresealTree> {
        let mut tree = PresealTree::default();
        for deal in files.iter().map(VerifiedSmallFile::deal) {
            let deal_id = deal.compute_id();
            for first_index in (0..count_chunks(deal.size)).step_by(PIECE_CHUNK_COUNT as usize) {
                loop {
                    let progress = self.presealing_progress.notified();
                    if let Some(sealed) = &self.presealed_pieces.lock().pieces.get(&(deal_id, first_index))?.sealed {
                        break tree.push_leaves(deal_id, &sealed.leaves);
                    }
                    progress.await;
                }
            }
        }
        Some(tree)
    }

    /// Adds workers up to one for each thread and queued piece.
    fn start_workers(self: &Arc<Self>, presealed: &mut PresealedPieces, is_urgent: bool) {
        if is_urgent && presealed.find_next_deadline().is_none_or(|deadline| deadline <= Instant::now()) {
            return;
        }
        let worker_count = &mut presealed.worker_counts[usize::from(is_urgent)];
        for _ in 0..(self.pool.thread_count() - *worker_count)
            .min(presealed.queue.len().div_ceil(PART_CHUNK_COUNT / PIECE_CHUNK_COUNT as usize))
        {
            *worker_count += 1;
            let sealer = Arc::downgrade(self);
            let work = move || drop(sealer.upgrade().inspect(|sealer| sealer.preseal_next_part(is_urgent)));
            match is_urgent {
                true => self.pool.queue_work(WorkClass::Upload, work),
                false => self.pool.queue_idle_work(IdleClass::SmallFiles, work),
            }
        }
    }

    fn preseal_next_part(self: &Arc<Self>, is_urgent: bool) {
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
        presealed.worker_counts[usize::from(is_urgent)] -= 1;
        self.start_workers(&mut presealed, is_urgent);
        self.presealing_progress.notify_waiters();
    }

    #[cfg(test)]
    pub(super) async fn wait_for_presealing(&self) {
        while self.presealed_pieces.lock().worker_counts != [0; 2] {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

/// Drops the presealed work of deals that no block records.
pub(super) async fn remove_stale_work(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    loop {
        let start_time = Instant::now();
        tokio::time::sleep(sealer.context.time_unit() * LIFETIME_UNITS).await;
        sealer.presealed_pieces.lock().remove_older_pieces(start_time);
        sealer.preseal_trees.lock().remove_older_trees(start_time);
        let sealer = sealer.clone();
        crate::run_blocking(move || sealer.remove_stale_presealed_files()).await;
    }
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::ids::AccountId;

    use super::*;

    #[test]
    fn memory_is_bounded_and_is_released_for_deals_that_are_never_recorded() {
        let (mut presealed, content) = (PresealedPieces::default(), Bytes::from(vec![0; 1 << 20]));
        let key = SealKey::new(&Hash::ZERO, &[0; 32], &[0; 32], &Hash::ZERO);
        for sequence in 0..100 {
            let (account_id, file_id, sha256, size) = (AccountId([0; 32]), Hash::ZERO, Hash::ZERO, 1 << 20);
            let deal = Deal {
                account_id,
                file_id,
                sha256,
                size,
                sequence,
                expiry_tick: 0,
                catalog_entry: None,
                reservation: None,
            };
            (0..2).for_each(|_| presealed.add_file(&deal, key, &content, None, true));
        }
        assert_eq!((presealed.chunk_count, presealed.queue.len() as u64), (MAX_CHUNK_COUNT, 64 * 32));
        presealed.take_part();
        assert_eq!(presealed.filing_chunk_count, MAX_CHUNK_COUNT - PART_CHUNK_COUNT as u64);
        presealed.remove_older_pieces(Instant::now() + Duration::from_secs(1));
        assert_eq!((presealed.chunk_count, presealed.pieces.len(), presealed.queue.len()), (0, 0, 0));
        assert_eq!(presealed.filing_chunk_count, 0);
    }
}
