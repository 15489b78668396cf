//! The snapshot file: one frame that describes the snapshot, then the encoded state.

use std::path::Path;

use zinvault_consensus::{Snapshot, SnapshotInfo};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::Height;
use zinvault_ledger::state::State;

use super::positioned_file::{PositionedFile, encode_frame};
use crate::{StoreError, StoreResult, durable};

/// An open snapshot file. It stays readable after a newer one has replaced it.
pub(super) struct SnapshotFile {
    pub info: SnapshotInfo,
    file: PositionedFile,
    state_offset: u64,
}

impl SnapshotFile {
    /// Opens the file at `path`, or returns `None` if it does not exist or its description is damaged.
    pub fn open(path: &Path) -> StoreResult<Option<Self>> {
        let Some(file) = PositionedFile::open(path)? else {
            return Ok(None);
        };
        Ok(file.read_frame(0)?.map(|(info, state_offset)| Self { info, file, state_offset }))
    }

    /// Durably replaces the file at `path`.
    pub fn create(path: &Path, snapshot: &Snapshot) -> StoreResult<Self> {
        let mut content = snapshot.state.encode_snapshot();
        let info = SnapshotInfo { anchor: snapshot.anchor.clone(), length: content.len() as u64 };
        content.splice(..0, encode_frame(&info));
        durable::replace_file(path, &content)?;
        Self::open(path)?.ok_or_else(|| StoreError::corrupt(path, "the new snapshot does not read back"))
    }

    pub fn height(&self) -> Height {
        self.info.anchor.signed_header.header.height
    }

    pub fn read_state_bytes(&self, offset: u64, max_length: usize) -> StoreResult<Vec<u8>> {
        let offset = offset.min(self.info.length);
        self.file.read_bytes(self.state_offset + offset, (self.info.length - offset).min(max_length as u64) as usize)
    }

    /// Decodes the state, and checks it against the header's state root.
    pub fn load_snapshot(&self, genesis: &Genesis) -> StoreResult<Snapshot> {
        let anchor = self.info.anchor.clone();
        let state = State::from_snapshot(genesis, &anchor.signed_header.header, &self.read_state_bytes(0, usize::MAX)?);
        Ok(Snapshot { anchor, state: state.map_err(|error| StoreError::corrupt(self.file.path(), error))? })
    }
}
