//! The errors of client operations.

use zinvault_config::TrustFileError;
use zinvault_ledger::ids::FileId;

use crate::config::ConfigError;
use crate::key_file::KeyFileError;
use crate::wire::{ErrorCode, WireError};

/// Why an operation on the network failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// Several up-to-date operators agree that the ledger has no such file.
    #[error("file {file_id} is not in the archive: it was never stored, or has expired")]
    NotFound { file_id: FileId },
    /// Too few operators gave a usable answer. A later attempt may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The request can never succeed as it is. Nothing was charged.
    #[error(transparent)]
    Refused(WireError),
    /// The bytes to upload could not be read. Nothing was charged.
    #[error("cannot read the content to upload: {0}")]
    Content(String),
    /// The account's catalog could not be read or written.
    #[error("{0}")]
    Catalog(String),
}

impl From<ClientError> for WireError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Refused(refusal) => refusal,
            ClientError::NotFound { .. } => Self::new(ErrorCode::NotFound, error),
            ClientError::Unavailable(_) | ClientError::Content(_) | ClientError::Catalog(_) => {
                Self::new(ErrorCode::Unavailable, error)
            }
        }
    }
}

/// Why a client could not be created from its local files.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    KeyFile(#[from] KeyFileError),
    #[error("the configuration has no key_file, which this operation needs")]
    MissingKey,
    #[error("cannot use genesis file {path}: {cause}")]
    Genesis { path: std::path::PathBuf, cause: String },
    #[error("cannot use checkpoint file {path}: {cause}")]
    Checkpoint { path: std::path::PathBuf, cause: String },
}

impl From<TrustFileError> for SetupError {
    fn from(error: TrustFileError) -> Self {
        match error {
            TrustFileError::Genesis { path, cause } => Self::Genesis { path, cause },
            TrustFileError::Checkpoint { path, cause } => Self::Checkpoint { path, cause },
        }
    }
}
