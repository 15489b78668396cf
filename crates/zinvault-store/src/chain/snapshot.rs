//! The snapshot file: one frame that describes the snapshot, then the encoded state.

use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use zinvault_consensus::{Snapshot, SnapshotInfo};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::Height;
use zinvault_ledger::state::{SnapshotDelta, State};

use super::positioned_file::{PositionedFile, encode_frame};
use crate::{IoContext, StoreError, StoreResult};

/// The bytes that are buffered, written and synced at a time.
pub(super) const PART_LENGTH: usize = 4 << 20;

/// Syncs each write. A vote's sync could otherwise wait for the file system to flush a whole snapshot.
struct SyncingWriter<'a>(&'a File);

impl Write for SyncingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).and_then(|length| zinvault_fs::sync_data(self.0).map(|()| length))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An open snapshot file. It stays readable after a newer one has replaced it.
pub(super) struct SnapshotFile {
    pub info: SnapshotInfo,
    file: PositionedFile,
    state_offset: u64,
    /// Whether a peer has read a part since the flag was cleared.
    pub is_in_use: AtomicBool,
}

impl SnapshotFile {
    /// Opens the file at `path`, or returns `None` if it does not exist or its description is damaged.
    pub fn open(path: &Path) -> StoreResult<Option<Self>> {
        let Some(file) = PositionedFile::open(path)? else {
            return Ok(None);
        };
        Ok(file.read_frame(0)?.map(|(info, state_offset)| Self {
            info,
            file,
            state_offset,
            is_in_use: AtomicBool::new(false),
        }))
    }

    /// Durably replaces the file at `path`.
    pub fn create(path: &Path, snapshot: &Snapshot) -> StoreResult<Self> {
        // The frame's own length does not depend on `length`.
        let encode_info = |length| encode_frame(&SnapshotInfo { anchor: snapshot.anchor.clone(), length });
        let write_content = |file: &mut File| {
            let state_offset = file.seek(io::SeekFrom::Start(encode_info(0).len() as u64))?;
            let mut writer = BufWriter::with_capacity(PART_LENGTH, SyncingWriter(file));
            snapshot.state.write_snapshot(&mut writer)?;
            writer.into_inner().map_err(io::IntoInnerError::into_error)?;
            let length = file.stream_position()? - state_offset;
            file.write_all_at(&encode_info(length), 0)
        };
        zinvault_fs::stream_single_writer_file(path, write_content).with_path("replace", path)?;
        Self::open(path)?.ok_or_else(|| StoreError::corrupt(path, "the new snapshot does not read back"))
    }

    pub fn height(&self) -> Height {
        self.info.anchor.signed_header.header.height
    }

    pub fn read_state_bytes(&self, offset: u64, max_length: usize) -> StoreResult<Vec<u8>> {
        self.is_in_use.store(true, Ordering::Relaxed);
        let offset = offset.min(self.info.length);
        self.file.read_bytes(self.state_offset + offset, (self.info.length - offset).min(max_length as u64) as usize)
    }

    /// Decodes the state, applies `deltas`, and checks the result against its header's state root.
    pub fn load_state(
        &self,
        genesis: &Genesis,
        deltas: impl IntoIterator<Item = (Header, SnapshotDelta)>,
    ) -> StoreResult<State> {
        let (header, mut reader) = (&self.info.anchor.signed_header.header, self.file.open_reader(self.state_offset));
        let state = State::read_snapshot_with_deltas(genesis, header, &mut reader, deltas);
        state.map_err(|error| StoreError::corrupt(self.file.path(), error))
    }
}
