//! Disk space that is set aside, so that a node starts and follows the chain after something has filled the disk.

use std::fs::File;
use std::path::{Path, PathBuf};

use rustix::fs::FallocateFlags;

use super::positioned_file::PositionedFile;
use crate::{IoContext, StoreResult, durable};

const RESERVE_BYTES: u64 = 32 << 20;
/// The reserve is released in steps, because another writer may take whatever is released.
const RELEASE_STEP_BYTES: u64 = 2 << 20;

pub(super) struct Reserve {
    directory: PathBuf,
    path: PathBuf,
}

impl Reserve {
    /// Fills the reserve, or on a full disk releases enough of it for the stores to open.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        let reserve = Self { directory: directory.to_owned(), path: directory.join("reserve") };
        if durable::get_available_bytes(directory)? < RELEASE_STEP_BYTES {
            reserve.release_step()?;
        }
        reserve.refill()?;
        Ok(reserve)
    }

    /// Restores the full reserve if the disk has ample space.
    pub fn refill(&self) -> StoreResult<()> {
        if durable::get_available_bytes(&self.directory)? >= 4 * RESERVE_BYTES {
            let file = File::options().append(true).create(true).open(&self.path).with_path("open", &self.path)?;
            if let Err(error) = rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, RESERVE_BYTES) {
                tracing::debug!(%error, path = %self.path.display(), "cannot reserve disk space");
            }
        }
        Ok(())
    }

    /// Frees a part of the reserve. Returns false if none is left.
    pub fn release_step(&self) -> StoreResult<bool> {
        let Some(file) = PositionedFile::open(&self.path)? else {
            return Ok(false);
        };
        let length = file.get_length()?;
        file.set_length(length.saturating_sub(RELEASE_STEP_BYTES))?;
        Ok(length > 0)
    }
}
