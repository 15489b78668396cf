//! The manifest names the runs that make up the index. Replacing it is the commit point of every change.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::codec;
use zinvault_ledger::ids::Height;

use super::coverage::Coverage;
use super::run::{Run, RunInfo, parse_run_name};
use crate::durable::{
    append_frame, list_own_files, read_frame, read_optional_file, remove_optional_file, replace_file,
};
use crate::{IoContext, StoreError, StoreResult};

const FILE_NAME: &str = "manifest";

/// Its format version also applies to the runs.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub(super) height: Height,
    /// Oldest first.
    pub(super) runs: Vec<RunInfo>,
    pub(super) coverage: Coverage,
}

impl Manifest {
    /// Reads the manifest, or returns an empty one if there is none.
    pub(super) fn read(directory: &Path) -> StoreResult<Self> {
        let path = directory.join(FILE_NAME);
        let Some(bytes) = read_optional_file(&path)? else { return Ok(Self::default()) };
        let payload = read_frame(&mut &bytes[..], bytes.len()).with_path("read", &path)?;
        let payload = payload.ok_or_else(|| StoreError::corrupt(&path, "checksum mismatch"))?;
        codec::decode(&payload, payload.len()).map_err(|error| StoreError::corrupt(&path, error))
    }

    pub(super) fn write(&self, directory: &Path) -> StoreResult<()> {
        let mut bytes = Vec::new();
        append_frame(&mut bytes, &codec::encode(self));
        replace_file(&directory.join(FILE_NAME), &bytes)
    }

    pub(super) fn open_runs(&self, directory: &Path) -> StoreResult<Vec<Arc<Run>>> {
        self.runs.iter().map(|info| Run::open(directory, info.clone()).map(Arc::new)).collect()
    }
}

/// Removes what an interrupted flush or merge left behind.
pub(super) fn remove_unlisted_files(directory: &Path, runs: &[Arc<Run>]) -> StoreResult<()> {
    for (_, path) in list_own_files(directory, parse_run_name)? {
        if runs.iter().all(|run| run.path != path) {
            remove_optional_file(&path)?;
        }
    }
    Ok(())
}
