//! The file of deltas, which bring the state of the snapshot file to later final blocks. Each delta is one frame.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_consensus::{Snapshot, SnapshotAnchor};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::state::SnapshotDelta;
use zinvault_seal::Hash;

use super::positioned_file::{PositionedFile, encode_frame};
use super::snapshot::{PART_LENGTH, SnapshotFile};
use crate::{IoContext, StoreResult};

/// The deltas are replaced by a whole snapshot at this fraction of its length. That bounds the time of a restart.
const MAX_LENGTH_DIVISOR: u64 = 2;
/// A delta has at most one volume for this many bytes of the snapshot, about a sixteenth of them. That bounds its memory.
const SNAPSHOT_BYTES_PER_CHANGED_VOLUME: u64 = 32 << 10;
const MIN_CHANGED_VOLUME_LIMIT: u64 = 1_024;

#[derive(BorshSerialize, BorshDeserialize)]
struct DeltaRecord {
    /// The block of the snapshot or of the delta before this one.
    base_hash: Hash,
    anchor: SnapshotAnchor,
    delta: SnapshotDelta,
}

/// The state from which a restart begins.
pub(super) struct Checkpoint {
    pub snapshot: Arc<Snapshot>,
    /// The deltas that lead to it, and their bytes.
    pub delta_count: u64,
    pub delta_length: u64,
    /// The `delta_count` at the last attempt to write a whole snapshot for a peer.
    pub refresh_delta_count: u64,
}

impl Checkpoint {
    pub fn without_deltas(snapshot: Arc<Snapshot>) -> Self {
        Self { snapshot, delta_count: 0, delta_length: 0, refresh_delta_count: 0 }
    }

    /// Like [`Self::load`], but logs the error of a damaged snapshot and returns `None`.
    pub fn load_intact(file: &SnapshotFile, path: &Path, genesis: &Genesis) -> Option<Self> {
        Self::load(file, path, genesis).inspect_err(|error| tracing::warn!(%error, "ignoring the snapshot")).ok()
    }

    /// Loads `file` with the deltas at `path` up to the first that is damaged or belongs to another snapshot.
    pub fn load(file: &SnapshotFile, path: &Path, genesis: &Genesis) -> StoreResult<Self> {
        let (delta_file, mut anchor) = (PositionedFile::open(path).ok().flatten(), file.info.anchor.clone());
        let (mut delta_count, mut delta_length) = (0, 0);
        let deltas = std::iter::from_fn(|| {
            let (record, end): (DeltaRecord, _) = delta_file.as_ref()?.read_frame(delta_length).ok()??;
            (record.base_hash == anchor.signed_header.header.compute_hash()).then_some(())?;
            (anchor, delta_count, delta_length) = (record.anchor, delta_count + 1, end);
            Some((anchor.signed_header.header.clone(), record.delta))
        });
        match file.load_state(genesis, deltas) {
            Err(error) if delta_count > 0 => {
                tracing::warn!(%error, "loading the snapshot without its deltas");
                let (anchor, state) = (file.info.anchor.clone(), file.load_state(genesis, [])?);
                Ok(Self::without_deltas(Snapshot { anchor, state }.into()))
            }
            state => Ok(Self {
                delta_count,
                delta_length,
                ..Self::without_deltas(Snapshot { anchor, state: state? }.into())
            }),
        }
    }

    /// Durably advances to `snapshot` by a delta at `path`, or returns false if a whole snapshot is due.
    pub fn append_delta(&mut self, path: &Path, snapshot: &Arc<Snapshot>, snapshot_length: u64) -> StoreResult<bool> {
        if self.delta_length >= snapshot_length / MAX_LENGTH_DIVISOR {
            return Ok(false);
        }
        let max_volume_count = (snapshot_length / SNAPSHOT_BYTES_PER_CHANGED_VOLUME).max(MIN_CHANGED_VOLUME_LIMIT);
        let base = &self.snapshot.state;
        let Some(delta) = snapshot.state.encode_snapshot_delta(base, max_volume_count as usize) else {
            return Ok(false);
        };
        let frame = encode_frame(&DeltaRecord { base_hash: base.tip_hash(), anchor: snapshot.anchor.clone(), delta });
        let file = PositionedFile::open_or_create(path)?;
        let length = self.delta_length + frame.len() as u64;
        // If the file was truncated or deleted, a restart would not reach this delta.
        if file.get_length()? < self.delta_length {
            return Ok(false);
        }
        file.set_length(self.delta_length)?;
        for (offset, part) in (self.delta_length..).step_by(PART_LENGTH).zip(frame.chunks(PART_LENGTH)) {
            file.write_bytes(offset, part)?;
            zinvault_fs::sync_data(file.as_file()).with_path("sync", path)?;
        }
        (self.snapshot, self.delta_count, self.delta_length) = (snapshot.clone(), self.delta_count + 1, length);
        Ok(true)
    }
}
