//! The file that holds the secret seed of an account, an operator or a treasury key.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zinvault_ledger::Hash;
use zinvault_ledger::crypto::{Keyring, PublicKey};
use zinvault_ledger::ids::{AccountId, OperatorId};

use zinvault_fs::{OWNER_ONLY_MODE, create_new_file, replace_file};

const KEY_FILE_VERSION: u32 = 1;
/// The version of a file with `former_secrets`.
const ROTATED_KEY_FILE_VERSION: u32 = 2;
/// It allows 900 rotations.
const MAX_KEY_FILE_LENGTH: usize = 64 << 10;

/// Why a key file was not read or written. No variant carries any of the file's content.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("cannot read key file {path}: {cause}")]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("cannot create key file {path}: {cause}")]
    Create { path: PathBuf, cause: std::io::Error },
    #[error("key file {path} has mode {mode:o}, which gives other users access; run `chmod 600` on it")]
    NotOwnerOnly { path: PathBuf, mode: u32 },
    #[error("{path} is not a key file of version {KEY_FILE_VERSION} or {ROTATED_KEY_FILE_VERSION}: {reason}")]
    Malformed { path: PathBuf, reason: String },
    #[error("the operating system's random generator failed: {0}")]
    Random(getrandom::Error),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u32,
    #[serde(with = "hex")]
    secret_seed: [u8; 32],
    /// They decrypt the private files that the account stored under its former keys, and cannot sign.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_secrets: Vec<Hash>,
}

/// Generates a seed and stores it at `path`, which must not exist.
///
/// Neither id of the key is itself a possible public key, so a command that expects the key always refuses them.
pub fn generate_key_file(path: &Path) -> Result<Keyring, KeyFileError> {
    let mut seed = [0; 32];
    loop {
        getrandom::fill(&mut seed).map_err(KeyFileError::Random)?;
        let key = Keyring::from_seed(&seed).public_key();
        let ids = [AccountId::from_first_key(&key).0, OperatorId::from_first_key(&key).0];
        if !ids.map(PublicKey).iter().any(PublicKey::has_prime_order) {
            return create_key_file(path, &seed);
        }
    }
}

/// Stores `seed` at `path`, which must not exist, durably and readable by its owner only.
pub fn create_key_file(path: &Path, seed: &[u8; 32]) -> Result<Keyring, KeyFileError> {
    serde_json::to_vec(&KeyFile { version: KEY_FILE_VERSION, secret_seed: *seed, former_secrets: Vec::new() })
        .map_err(std::io::Error::from)
        .and_then(|content| create_new_file(path, &content, OWNER_ONLY_MODE))
        .map_err(|cause| KeyFileError::Create { path: path.to_owned(), cause })?;
    Ok(Keyring::from_seed(seed))
}

/// Reads the keys at `path`. A file that other users can access is refused.
pub fn read_key_file(path: &Path) -> Result<Keyring, KeyFileError> {
    Ok(read_account_key_file(path)?.0)
}

/// Like [`read_key_file`], and also returns the secrets of the account's former keys.
pub fn read_account_key_file(path: &Path) -> Result<(Keyring, Vec<Hash>), KeyFileError> {
    parse_key_file(path).map(|file| (Keyring::from_seed(&file.secret_seed), file.former_secrets))
}

/// Adds `secrets` to the former secrets of the key file at `path`, atomically.
pub fn add_former_secrets(path: &Path, secrets: impl IntoIterator<Item = Hash>) -> Result<(), KeyFileError> {
    let mut file = parse_key_file(path)?;
    let new_secrets = Vec::from_iter(secrets.into_iter().filter(|secret| !file.former_secrets.contains(secret)));
    if new_secrets.is_empty() {
        return Ok(());
    }
    file.former_secrets.extend(new_secrets);
    serde_json::to_vec(&KeyFile { version: ROTATED_KEY_FILE_VERSION, ..file })
        .map_err(std::io::Error::from)
        .and_then(|content| match content.len() {
            ..=MAX_KEY_FILE_LENGTH => replace_file(path, &content, OWNER_ONLY_MODE),
            _ => Err(std::io::ErrorKind::FileTooLarge.into()),
        })
        .map_err(|cause| KeyFileError::Create { path: path.to_owned(), cause })
}

fn parse_key_file(path: &Path) -> Result<KeyFile, KeyFileError> {
    let to_error = |cause| KeyFileError::Read { path: path.to_owned(), cause };
    let file = std::fs::File::open(path).map_err(to_error)?;
    let metadata = file.metadata().map_err(to_error)?;
    let mode = metadata.permissions().mode() & 0o777;
    // A container gets a secret as a file of root that its group may read.
    let is_mounted_secret = mode == 0o440 && metadata.uid() == 0;
    // Reading a directory fails below, with the right cause.
    if mode & 0o077 != 0 && !is_mounted_secret && !metadata.is_dir() {
        return Err(KeyFileError::NotOwnerOnly { path: path.to_owned(), mode });
    }
    let reason = match serde_json::from_str(&zinvault_fs::read_text(file, MAX_KEY_FILE_LENGTH).map_err(to_error)?) {
        Ok(file @ KeyFile { version: KEY_FILE_VERSION | ROTATED_KEY_FILE_VERSION, .. }) => return Ok(file),
        Ok(KeyFile { version, .. }) => format!("its version is {version}"),
        // The parser's own message may quote the seed.
        Err(error) => format!(
            r#"line {} column {} does not match {{"version":1,"secret_seed":"64 hexadecimal digits"}}"#,
            error.line(),
            error.column()
        ),
    };
    Err(KeyFileError::Malformed { path: path.to_owned(), reason })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn malformed_key_file_is_reported_by_position_without_its_content() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), "{\n\"version\": \"c0ffee\"}").unwrap();
        let message = read_key_file(file.path()).err().unwrap().to_string();
        assert!(message.contains("line 2") && !message.contains("c0ffee"), "{message}");
    }

    #[test]
    fn former_secrets_are_added_once_and_keep_the_key() {
        let directory = tempfile::tempdir().unwrap();
        let (path, secrets) = (directory.path().join("account.key"), [1, 2, 3].map(|byte| Hash([byte; 32])));
        let public_key = generate_key_file(&path).unwrap().public_key();
        add_former_secrets(&path, secrets[..2].to_vec()).unwrap();
        add_former_secrets(&path, secrets[1..].to_vec()).unwrap();
        let (keyring, former_secrets) = read_account_key_file(&path).unwrap();
        assert_eq!((keyring.public_key(), &former_secrets[..]), (public_key, &secrets[..]));
    }

    #[test]
    fn key_file_is_owner_only_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys/account.key");
        let keyring = generate_key_file(&path).unwrap();
        assert!(matches!(generate_key_file(&path), Err(KeyFileError::Create { .. })));
        assert_eq!(read_key_file(&path).unwrap().public_key(), keyring.public_key());

        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        assert!(matches!(read_key_file(&path), Err(KeyFileError::NotOwnerOnly { mode: 0o640, .. })));
    }
}
