//! A node's key file, and the signing mark beside it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use zinvault_config::key_file::generate_key_file;
use zinvault_consensus::SigningMark;
use zinvault_ledger::crypto::Keyring;
use zinvault_store::StoreResult;
use zinvault_store::chain::ValueFile;

use crate::NodeContext;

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

/// Stops a node whose key the ledger lists under another operator than the configured one.
pub(crate) async fn check_operator_id(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let Some(operator_id) = context.operator_id else { return std::future::pending().await };
    let key = context.keyring.public_key();
    loop {
        let view = context.chain.get_view();
        let owner = view.finalized.state.list_operators().find(|operator| operator.keys.signing_key == key);
        if let Some(found) = owner.map(|operator| operator.id).filter(|&found| found != operator_id) {
            anyhow::bail!(
                "key_file is the key of operator {found}, not of {operator_id}; set operator_id = \"{found}\""
            );
        }
        tokio::time::sleep(context.time_unit()).await;
    }
}
