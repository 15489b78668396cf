//! The files that are trusted without proof: the genesis document and a checkpoint.

use std::path::{Path, PathBuf};

use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::NetworkId;
use zinvault_ledger::light::TrustedVoters;

/// Why a genesis or checkpoint file was not read.
#[derive(Debug, thiserror::Error)]
pub enum TrustFileError {
    #[error("cannot use genesis file {path}: {cause}")]
    Genesis { path: PathBuf, cause: String },
    #[error("cannot use checkpoint file {path}: {cause}")]
    Checkpoint { path: PathBuf, cause: String },
}

/// Reads and validates the genesis document at `path`.
pub fn read_genesis(path: &Path) -> Result<Genesis, TrustFileError> {
    let to_error = |cause: String| TrustFileError::Genesis { path: path.to_owned(), cause };
    let json = zinvault_fs::read_text_file(path).map_err(|error| to_error(error.to_string()))?;
    Genesis::from_json(&json).map_err(|error| to_error(error.to_string()))
}

/// Reads a checkpoint file of `network`.
pub fn read_checkpoint(path: &Path, network_id: NetworkId) -> Result<TrustedVoters, TrustFileError> {
    let to_error = |cause: String| TrustFileError::Checkpoint { path: path.to_owned(), cause };
    let content = zinvault_fs::read_text_file(path).map_err(|error| to_error(error.to_string()))?;
    let checkpoint: TrustedVoters = serde_json::from_str(&content).map_err(|error| to_error(error.to_string()))?;
    if checkpoint.network_id != network_id {
        return Err(to_error(format!("network_id is {}, expected {}", checkpoint.network_id, network_id)));
    }
    Ok(checkpoint)
}

/// Writes a checkpoint file atomically.
pub fn write_checkpoint(path: &Path, checkpoint: &TrustedVoters) -> std::io::Result<()> {
    replace_file(path, &serde_json::to_vec(checkpoint)?, DEFAULT_MODE)
}
