//! A node's key file, and the signing mark beside it.

use std::path::{Path, PathBuf};

use zinvault_config::key_file::generate_key_file;
use zinvault_consensus::SigningMark;
use zinvault_ledger::crypto::Keyring;
use zinvault_store::StoreResult;
use zinvault_store::chain::ValueFile;

/// Returns the path of the signing mark of the key at `key_path`.
pub fn get_mark_path(key_path: &Path) -> PathBuf {
    key_path.with_added_extension("mark")
}

/// Creates a key file at `path`, which must not exist, and the mark that says that this key has signed nothing.
pub fn generate_node_key(path: &Path) -> anyhow::Result<Keyring> {
    // The key comes first, so that the mark of an existing key is never reset.
    let keyring = generate_key_file(path)?;
    ValueFile::open(&get_mark_path(path))?.0.write_value(&SigningMark::default())?;
    Ok(keyring)
}

/// Opens the mark of `key_path`. A key that has signed nothing yet continues from the mark of the key it replaces.
pub(crate) fn open_signing_mark(
    key_path: &Path,
    previous_key_path: Option<&Path>,
) -> StoreResult<(ValueFile<SigningMark>, Option<SigningMark>)> {
    let (file, mark) = ValueFile::open(&get_mark_path(key_path))?;
    match previous_key_path {
        Some(path) if mark == Some(SigningMark::default()) => Ok((file, ValueFile::open(&get_mark_path(path))?.1)),
        _ => Ok((file, mark)),
    }
}
