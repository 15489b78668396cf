//! Durable markers of failed uploads. A marker keeps a restart from resuming, and paying for, an upload whose
//! failure was reported.

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_fs::{DEFAULT_MODE, list_own_files, replace_file, sync_directory};
use zinvault_ledger::ids::{AccountId, FileId};

/// The content of one marker.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "version", rename = "1")]
pub(crate) struct Failure {
    pub file_id: FileId,
    pub account_id: AccountId,
    pub failed_at_ms: u64,
    pub error: WireError,
}

/// A directory with one marker for each failed upload. Every method blocks the thread.
#[derive(Debug, Clone)]
pub(crate) struct FailureStore {
    directory: PathBuf,
}

impl FailureStore {
    /// Opens or creates the store, and lists its markers.
    pub fn open(directory: &Path) -> io::Result<(Self, Vec<Failure>)> {
        super::prepare_directory(directory)?;
        let failures = list_own_files(directory, parse_name)?.into_iter().map(|(key, path)| read_marker(key, &path));
        Ok((Self { directory: directory.to_owned() }, failures.collect::<io::Result<_>>()?))
    }

    /// Writes a marker durably.
    pub fn insert_failure(&self, failure: &Failure) -> io::Result<()> {
        replace_file(&self.get_path(&failure.file_id, &failure.account_id), &serde_json::to_vec(failure)?, DEFAULT_MODE)
    }

    /// Removes a marker durably, if it exists.
    pub fn remove_failure(&self, file_id: &FileId, account_id: &AccountId) -> io::Result<()> {
        match std::fs::remove_file(self.get_path(file_id, account_id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| sync_directory(&self.directory)),
        }
    }

    fn get_path(&self, file_id: &FileId, account_id: &AccountId) -> PathBuf {
        self.directory.join(format!("{file_id}-{account_id}.json"))
    }
}

fn parse_name(name: &str) -> Option<(FileId, AccountId)> {
    let (file_id, account_id) = name.strip_suffix(".json")?.split_once('-')?;
    Some((file_id.parse().ok()?, account_id.parse().ok()?))
}

/// The name alone states which upload failed, so damaged content loses only the cause.
fn read_marker((file_id, account_id): (FileId, AccountId), path: &Path) -> io::Result<Failure> {
    let (failed_at_ms, error) = match serde_json::from_slice(&std::fs::read(path)?) {
        Ok(Failure { failed_at_ms, error, .. }) => (failed_at_ms, error),
        Err(error) => {
            tracing::warn!(%error, path = %path.display(), "a failure marker is damaged");
            let modified = path.metadata()?.modified()?.duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
            (modified.as_millis() as u64, WireError::new(ErrorCode::Unavailable, "the stored cause is unreadable"))
        }
    };
    Ok(Failure { file_id, account_id, failed_at_ms, error })
}
