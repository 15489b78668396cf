//! The chain on disk. Every key is a height or a set id, so plain files serve and no database is needed.
//!
//! | path | content | kept |
//! | --- | --- | --- |
//! | `journal` | blocks that are not final, and the signer's round state | until final |
//! | `blocks/` | final blocks with their batches and results | until pruned |
//! | `snapshot` | the state after one final block | the latest |
//! | `snapshot-deltas` | the changes from a large `snapshot` to later final blocks | until the next whole snapshot |
//! | `headers`, `accumulator` | final headers and the Merkle nodes over them | recent ones, and those of kept segments |
//! | `proofs/` | one finality proof for each past voter set | the same |
//! | `page-roots` | the Merkle nodes over pages of headers | always |
//! | `kept-segments` | one byte for each segment of old headers or proofs: whether this node keeps it | always |
//! | `reserve` | unused space | until the disk is full |
//!
//! A restart replays the blocks above the snapshot and writes their headers again. So [`ChainStore::sync`] covers only
//! the journal and the blocks, and the headers are synced with each snapshot.

mod headers;
mod journal;
mod missing_keys;
mod old_segments;
mod positioned_file;
mod replay;
mod reserve;
mod segment_map;
mod snapshot;
mod snapshot_deltas;
mod stopped;
#[cfg(test)]
mod tests;
mod value_file;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use zinvault_consensus::{ChainBlock, FinalBlock, Snapshot, SnapshotInfo, StoreWrite, StoredBlock, StoredChain};
use zinvault_ledger::certificate::Certificate;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::header::{SignedHeader, WitnessProof};
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::outcome::{AppendedDeals, Outcome};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

pub use headers::PAGE_LEVEL;
pub use missing_keys::MissingKeys;
pub use old_segments::{Segment, SegmentKind};
pub use stopped::{find_certified_header, read_stopped_chain};
pub use value_file::ValueFile;
pub use zinvault_consensus::ChainReader;

use crate::{StoreError, StoreResult, durable};
use headers::HeaderFiles;
use journal::Journal;
use reserve::Reserve;
use segment_map::SegmentMap;
use snapshot::SnapshotFile;
use snapshot_deltas::Checkpoint;

const SNAPSHOT_FILE: &str = "snapshot";
const DELTA_FILE: &str = "snapshot-deltas";
const JOURNAL_FILE: &str = "journal";
const BLOCK_DIRECTORY: &str = "blocks";
/// The latest snapshot and the one before it are always served.
const MIN_SERVED_SNAPSHOT_COUNT: usize = 2;
/// Older ones are served while peers keep reading them.
const MAX_SERVED_SNAPSHOT_COUNT: usize = 4;
/// A peer's request replaces a snapshot file with more deltas than this.
const MAX_SERVED_LAG_DELTAS: u64 = 3;
/// A shorter snapshot is written whole each time, since a delta has all accounts and operators anyway.
const MIN_DELTA_BASE_LENGTH: u64 = 32 << 20;

/// A final block with the results of applying it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    pub stored: StoredBlock,
    /// Present if a certificate named this very block.
    pub certificate: Option<Arc<Certificate>>,
    pub outcomes: Vec<Outcome>,
    pub appended: Vec<AppendedDeals>,
}

/// The chain store. Reads may run concurrently with each other and with writes.
pub struct ChainStore {
    /// The heights for which a read found no header.
    pub missing_headers: MissingKeys,
    /// The ids of the voter sets for which a read found no proof.
    pub missing_proofs: MissingKeys,
    snapshot_path: PathBuf,
    delta_path: PathBuf,
    genesis_parameters: Parameters,
    retained_block_count: Option<u64>,
    reserve: Reserve,
    journal: Mutex<Journal>,
    blocks: SegmentMap,
    headers: HeaderFiles,
    proofs: SegmentMap,
    kept_segments: positioned_file::PositionedFile,
    /// The current set's proof changes with every block, so it reaches `proofs` only at the handover.
    latest_proof: RwLock<Option<Arc<FinalityProof>>>,
    /// Newest first.
    snapshots: RwLock<VecDeque<Arc<SnapshotFile>>>,
    /// Locked while a snapshot or a delta is written.
    checkpoint: Mutex<Option<Checkpoint>>,
    min_delta_base_length: u64,
    skipped_height: AtomicU64,
}

impl ChainStore {
    /// Opens or creates the store, and reads what the engine restarts from. Damaged data is left out, so that the
    /// node fetches it again. With `retained_block_count` of `None`, no block is ever pruned.
    pub fn open(
        directory: &Path,
        genesis: &Genesis,
        retained_block_count: Option<u64>,
    ) -> StoreResult<(Self, StoredChain)> {
        Self::open_with_limit(directory, genesis, retained_block_count, replay::MAX_LOADED_BYTES)
    }

    fn open_with_limit(
        directory: &Path,
        genesis: &Genesis,
        retained_block_count: Option<u64>,
        max_loaded_bytes: usize,
    ) -> StoreResult<(Self, StoredChain)> {
        durable::create_directory(directory)?;
        let store = Self {
            missing_headers: MissingKeys::default(),
            missing_proofs: MissingKeys::default(),
            snapshot_path: directory.join(SNAPSHOT_FILE),
            delta_path: directory.join(DELTA_FILE),
            genesis_parameters: genesis.parameters.clone(),
            retained_block_count,
            reserve: Reserve::open(directory)?,
            headers: HeaderFiles::open(directory, genesis.compute_network_id())?,
            journal: Mutex::new(Journal::open(&directory.join(JOURNAL_FILE))?),
            blocks: SegmentMap::open(directory.join(BLOCK_DIRECTORY))?,
            proofs: SegmentMap::open(directory.join("proofs"))?,
            kept_segments: positioned_file::PositionedFile::open_or_create(&directory.join("kept-segments"))?,
            latest_proof: RwLock::default(),
            snapshots: RwLock::default(),
            checkpoint: Mutex::default(),
            min_delta_base_length: MIN_DELTA_BASE_LENGTH,
            skipped_height: AtomicU64::new(0),
        };
        let mut snapshot = store.load_snapshot(genesis)?;
        let final_blocks = store.load_final_blocks(&mut snapshot, max_loaded_bytes)?;
        let snapshot_height = snapshot.as_ref().map_or(0, |snapshot| snapshot.state.height());
        let mut journal = store.journal.lock();
        journal.release_blocks(snapshot_height + final_blocks.len() as u64);
        while !journal.is_appendable {
            store.blocks.sync()?;
            match journal.compact() {
                Err(error) if error.is_disk_full() && store.reserve.release_step()? => {}
                result => result?,
            }
        }
        let chain = StoredChain { snapshot, final_blocks, journal: journal.live_records().to_vec() };
        drop(journal);
        Ok((store, chain))
    }

    fn load_snapshot(&self, genesis: &Genesis) -> StoreResult<Option<Arc<Snapshot>>> {
        let Some(file) = SnapshotFile::open(&self.snapshot_path)? else {
            return Ok(None);
        };
        let Some(checkpoint) = Checkpoint::load_intact(&file, &self.delta_path, genesis) else {
            return Ok(None);
        };
        self.snapshots.write().push_front(Arc::new(file));
        Ok(Some(self.checkpoint.lock().insert(checkpoint).snapshot.clone()))
    }

    fn get_snapshot_height(&self) -> Height {
        self.snapshots.read().front().map_or(0, |snapshot| snapshot.height())
    }

    /// Performs `write`, which may be repeated after a failure. Snapshots are durable on return, and the rest after
    /// [`Self::sync`].
    pub fn apply_write(&self, write: &StoreWrite) -> StoreResult<()> {
        match write {
            StoreWrite::Journal(record) => self.journal.lock().append_record(record),
            StoreWrite::Finalize { blocks, proof } => self.append_final_blocks(blocks, proof),
            StoreWrite::Snapshot(snapshot) => self.write_checkpoint(snapshot, true),
            StoreWrite::InstallSnapshot(snapshot) => {
                self.headers.write_header(&snapshot.anchor.signed_header)?;
                // With the peaks, the paths of later blocks need none of the skipped headers.
                snapshot
                    .state
                    .history()
                    .list_peak_nodes()
                    .try_for_each(|(id, node)| self.headers.write_node(id, node))?;
                self.write_handover_proof(&snapshot.anchor.proof)?;
                self.write_checkpoint(snapshot, false)?;
                self.skipped_height.store(snapshot.state.height(), Ordering::Release);
                self.advance_final_height(&snapshot.anchor.proof)
            }
        }
    }

    fn append_final_blocks(
        &self,
        blocks: &[(Arc<ChainBlock>, WitnessProof)],
        proof: &Arc<FinalityProof>,
    ) -> StoreResult<()> {
        self.write_previous_set_proof(proof)?;
        self.write_handover_proof(proof)?;
        for (block, witness) in blocks {
            let height = block.header().height;
            let certificate = (height == proof.header.height).then_some(&proof.certificate);
            // This tuple has the encoding of `BlockRecord`.
            let record = (block.to_stored(*witness), certificate, &block.applied.outcomes, &block.applied.appended);
            self.blocks.write_value(height, &record)?;
            self.headers.write_header(&block.block.signed_header)?;
        }
        self.advance_final_height(proof)
    }

    /// If `proof` finalizes an uncertified handover block after a restart, keeps the last proof of that block's set.
    fn write_previous_set_proof(&self, proof: &FinalityProof) -> StoreResult<()> {
        let previous_proof = self.latest_proof.read().clone();
        if let Some(previous) = previous_proof.filter(|previous| previous.voters.set_id < proof.voters.set_id)
            && !previous.header.is_handover(&self.genesis_parameters)
        {
            self.write_old_proof(&previous)?;
            self.proofs.sync()?;
        }
        Ok(())
    }

    fn write_handover_proof(&self, proof: &FinalityProof) -> StoreResult<()> {
        if proof.header.is_handover(&self.genesis_parameters) {
            self.write_old_proof(proof)?;
            self.proofs.sync()?;
        }
        Ok(())
    }

    fn advance_final_height(&self, proof: &Arc<FinalityProof>) -> StoreResult<()> {
        self.set_latest_proof(proof.clone());
        let mut journal = self.journal.lock();
        journal.release_blocks(proof.header.height);
        if journal.is_compaction_due() {
            self.blocks.sync()?;
            journal.compact()?;
        }
        Ok(())
    }

    /// Makes `snapshot` the start of a restart: through a delta if `allows_delta` and the snapshot file is large.
    fn write_checkpoint(&self, snapshot: &Arc<Snapshot>, allows_delta: bool) -> StoreResult<()> {
        let mut checkpoint = self.checkpoint.lock();
        if checkpoint.as_ref().is_some_and(|it| snapshot.state.height() <= it.snapshot.state.height()) {
            return Ok(());
        }
        self.blocks.sync()?;
        self.headers.sync()?;
        let file_length = self.snapshots.read().front().map_or(0, |file| file.info.length);
        if let Some(checkpoint) =
            checkpoint.as_mut().filter(|_| allows_delta && file_length >= self.min_delta_base_length)
            && checkpoint.append_delta(&self.delta_path, snapshot, file_length)?
        {
            return self.reserve.refill();
        }
        self.replace_snapshot(&mut checkpoint, snapshot.clone())
    }

    /// Replaces a snapshot file that lags by several deltas, so that a peer need not download the blocks of hours.
    ///
    /// It makes one attempt for each delta. Otherwise each request would fill a nearly full disk again.
    fn refresh_served_snapshot(&self) -> StoreResult<()> {
        let Some(mut checkpoint) = self.checkpoint.try_lock() else { return Ok(()) };
        let lagging = checkpoint.as_mut().filter(|it| it.delta_count > MAX_SERVED_LAG_DELTAS);
        let Some(lagging) = lagging.filter(|it| it.refresh_delta_count < it.delta_count) else { return Ok(()) };
        lagging.refresh_delta_count = lagging.delta_count;
        let snapshot = lagging.snapshot.clone();
        self.replace_snapshot(&mut checkpoint, snapshot)
    }

    fn replace_snapshot(&self, checkpoint: &mut Option<Checkpoint>, snapshot: Arc<Snapshot>) -> StoreResult<()> {
        let file = Arc::new(SnapshotFile::create(&self.snapshot_path, &snapshot)?);
        *checkpoint = Some(Checkpoint::without_deltas(snapshot.clone()));
        let mut snapshots = self.snapshots.write();
        snapshots.push_front(file);
        let kept_count = snapshots.len().min(MIN_SERVED_SNAPSHOT_COUNT);
        let older_files = snapshots.split_off(kept_count);
        let used_files = older_files.iter().filter(|file| file.is_in_use.swap(false, Ordering::Relaxed));
        snapshots.extend(used_files.take(MAX_SERVED_SNAPSHOT_COUNT - kept_count).cloned());
        // Closing a replaced file frees its space, which can take long.
        drop(snapshots);
        drop(older_files);
        durable::remove_optional_file(&self.delta_path)?;
        self.blocks.delete_below(self.find_retention_start(0, &snapshot.state))?;
        self.reserve.refill()
    }

    /// Finds the height, at least `min_height`, from which blocks are kept once `state` is final: the last
    /// `retained_block_count` blocks, and those of as many ticks.
    pub fn find_retention_start(&self, min_height: Height, state: &State) -> Height {
        let Some(count) = self.retained_block_count else { return min_height };
        let (mut low, mut high) = (min_height, state.height().saturating_sub(count));
        while low < high {
            let middle = low.midpoint(high) + 1;
            let is_recent = matches!(self.headers.read_header(middle), Ok(Some(signed)) if signed.header.tick + count > state.tick());
            if is_recent { high = middle - 1 } else { low = middle }
        }
        low
    }

    /// Makes every earlier [`Self::apply_write`] durable, with at most two syncs.
    pub fn sync(&self) -> StoreResult<()> {
        self.blocks.sync()?;
        self.journal.lock().sync()
    }

    /// Frees some disk space: a part of the reserve, or when that is used up, the blocks that a restart does not need.
    /// Returns false once the reserve is used up.
    pub fn free_space(&self) -> StoreResult<bool> {
        let has_released = self.reserve.release_step()?;
        if !has_released && self.retained_block_count.is_some() {
            self.blocks.delete_below(self.get_snapshot_height())?;
        }
        Ok(has_released)
    }

    /// Sets the proof of the last final block, which the engine rebuilds at a restart.
    pub fn set_latest_proof(&self, proof: Arc<FinalityProof>) {
        *self.latest_proof.write() = Some(proof);
    }

    /// Returns the height of the last snapshot that was installed from a peer since the store was opened, or zero.
    pub fn skipped_height(&self) -> Height {
        self.skipped_height.load(Ordering::Acquire)
    }

    /// Reads the final block at `height`. It is `None` if it is not final, was pruned or was skipped by a snapshot.
    pub fn read_block(&self, height: Height) -> StoreResult<Option<BlockRecord>> {
        self.blocks.read_value(height)
    }

    /// Reads the final header at `height`. One that was skipped or deleted is `None` until it is fetched from a peer.
    pub fn read_header(&self, height: Height) -> StoreResult<Option<SignedHeader>> {
        Ok(self.missing_headers.record_read(height, self.headers.read_header(height)?))
    }

    /// Builds the path of the final block at `height` under the `history_root` of the block at `anchor_height`.
    /// The path is empty if the heights are equal, and `None` if headers that it depends on are missing.
    pub fn build_history_path(&self, height: Height, anchor_height: Height) -> StoreResult<Option<Vec<Hash>>> {
        if height >= anchor_height {
            return Ok((height == anchor_height).then(Vec::new));
        }
        self.headers.build_path(height, anchor_height)
    }

    /// Adds a verified final header that a snapshot skipped. It is durable after [`Self::sync_history`].
    pub fn write_old_header(&self, header: &SignedHeader) -> StoreResult<()> {
        self.headers.write_header(header)
    }

    /// Adds the verified proof of a past voter set. It is durable after [`Self::sync_history`].
    pub fn write_old_proof(&self, proof: &FinalityProof) -> StoreResult<()> {
        self.proofs.write_value(proof.voters.set_id, proof)
    }

    /// Makes all headers and proofs durable.
    pub fn sync_history(&self) -> StoreResult<()> {
        self.headers.sync()?;
        self.proofs.sync()
    }
}

impl ChainReader for ChainStore {
    type Error = StoreError;

    fn read_final_block(&self, height: Height) -> StoreResult<Option<FinalBlock>> {
        Ok(self.read_block(height)?.map(|record| FinalBlock { stored: record.stored, certificate: record.certificate }))
    }

    fn read_finality_proof(&self, set_id: u64) -> StoreResult<Option<Arc<FinalityProof>>> {
        let latest_proof = self.latest_proof.read().clone();
        match latest_proof.filter(|proof| [proof.voters.set_id, zinvault_consensus::LATEST_SET_ID].contains(&set_id)) {
            Some(proof) => Ok(Some(proof)),
            None => Ok(self.missing_proofs.record_read(set_id, self.proofs.read_value(set_id)?)),
        }
    }

    fn read_snapshot_info(&self) -> StoreResult<Option<SnapshotInfo>> {
        if let Err(error) = self.refresh_served_snapshot() {
            tracing::warn!(%error, "cannot write a newer snapshot for a peer");
        }
        Ok(self.snapshots.read().front().map(|snapshot| snapshot.info.clone()))
    }

    fn read_snapshot_bytes(&self, height: Height, offset: u64, max_length: usize) -> StoreResult<Option<Vec<u8>>> {
        let snapshot = self.snapshots.read().iter().find(|snapshot| snapshot.height() == height).cloned();
        snapshot.map(|snapshot| snapshot.read_state_bytes(offset, max_length)).transpose()
    }
}
