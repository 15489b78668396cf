//! The token file in a gateway's data directory. It holds no secret.

use std::fs::{File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zinvault_client::AccountKey;
use zinvault_fs::{commit_file, create_temporary_file};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::AccountId;

use super::Rights;

const SECRET_PREFIX: &str = "zv_";

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StoredToken {
    pub name: String,
    /// Random. It is also the S3 access key id.
    pub id: String,
    pub account_id: AccountId,
    pub salt: Hash,
    pub secret_hash: Hash,
    pub rights: Rights,
    pub created_at_ms: u64,
    pub revoked_at_ms: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    tokens: Vec<StoredToken>,
}

/// Computes the secret of a token. An S3 signature can be checked only with the secret itself.
pub(crate) fn derive_secret(account: &AccountKey, salt: &Hash) -> String {
    let key = account.keyring.derive_secret("gateway-token");
    format!("{SECRET_PREFIX}{}", blake3::keyed_hash(&key, &salt.0))
}

pub(crate) fn hash_secret(secret: &str) -> Hash {
    blake3::hash(secret.as_bytes()).into()
}

pub(crate) fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join("tokens.json")
}

/// The content of the token file at one time.
#[derive(Default)]
pub(crate) struct TokenFile {
    pub tokens: Vec<StoredToken>,
    /// The open file keeps its inode number from being reused by a replacement.
    source: Option<(File, Metadata)>,
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

impl TokenFile {
    /// A missing file has no tokens.
    pub fn read_file(path: &Path) -> io::Result<Self> {
        let Some(mut file) = ignore_absence(File::open(path))? else { return Ok(Self::default()) };
        let (metadata, mut bytes) = (file.metadata()?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let Content { tokens } = serde_json::from_slice(&bytes)?;
        Ok(Self { tokens, source: Some((file, metadata)) })
    }

    /// Returns whether the file at `path` still has this content. It costs one `stat`.
    pub fn is_current(&self, path: &Path) -> io::Result<bool> {
        let get_version = |metadata: &Metadata| (metadata.ino(), metadata.len(), metadata.modified().ok());
        let known_version = self.source.as_ref().map(|(_, metadata)| get_version(metadata));
        Ok(ignore_absence(path.metadata())?.as_ref().map(get_version) == known_version)
    }

    /// Applies `change_tokens` durably, and excludes other writers meanwhile. After its error the file is unchanged.
    pub fn update_file<T, E>(
        data_directory: &Path,
        change_tokens: impl FnOnce(&mut Vec<StoredToken>) -> Result<T, E>,
    ) -> io::Result<Result<T, E>> {
        let (directory, path) = (File::open(data_directory)?, get_path(data_directory));
        directory.lock()?;
        let mut tokens = Self::read_file(&path)?.tokens;
        let result = change_tokens(&mut tokens);
        if result.is_ok() {
            let (mut file, owner) = (create_temporary_file(&path, 0o600)?, directory.metadata()?);
            file.write_all(&serde_json::to_vec_pretty(&Content { tokens })?)?;
            // An administrator may run the command as root, for a gateway that runs as another user.
            if file.as_file().metadata()?.uid() == 0 && owner.uid() != 0 {
                fchown(file.as_file(), Some(owner.uid()), Some(owner.gid()))?;
            }
            commit_file(file, &path)?;
        }
        Ok(result)
    }
}
