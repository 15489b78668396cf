//! A node's key file, and the signing mark beside it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use zinvault_config::key_file::generate_key_file;
use zinvault_consensus::SigningMark;
use zinvault_ledger::crypto::Keyring;
use zinvault_store::StoreResult;
use zinvault_store::chain::ValueFile;

use crate::NodeContext;
use crate::config::NodeConfig;

const MARK_EXTENSION: &str = "mark";

/// Returns the path of the signing mark beside the key at `key_path`.
pub fn get_mark_path(key_path: &Path) -> PathBuf {
    key_path.with_added_extension(MARK_EXTENSION)
}

/// Creates a key file at `path`, which must not exist, and the mark that says that this key has signed nothing.
pub fn generate_node_key(path: &Path) -> anyhow::Result<Keyring> {
    // The key comes first, so that the mark of an existing key is never reset.
    let keyring = generate_key_file(path)?;
    ValueFile::open(&get_mark_path(path))?.0.write_value(&SigningMark::default())?;
    Ok(keyring)
}

/// Returns the path of the signing mark that the node uses for `key_path`.
pub(crate) fn get_configured_mark_path(config: &NodeConfig, key_path: &Path) -> PathBuf {
    config.get_key_record_path(key_path, MARK_EXTENSION)
}

/// Fails if `mark_dir` is not mounted, or lacks a mark that still lies beside its key.
///
/// Such a mark is not copied: on a read-only mount it stays old, and would be copied again after the loss of `mark_dir`.
pub(crate) fn check_mark_directory(config: &NodeConfig) -> anyhow::Result<()> {
    let Some(directory) = &config.mark_dir else { return Ok(()) };
    anyhow::ensure!(directory.is_dir(), "mark_dir {} is not a directory", directory.display());
    for key_path in config.chain.previous_key_file.iter().chain([&config.key_file]) {
        let old_path = get_mark_path(key_path);
        anyhow::ensure!(
            !old_path.exists() || get_configured_mark_path(config, key_path).exists(),
            "mark_dir {} has no signing mark; move {} there if that is the current one, and otherwise delete it",
            directory.display(),
            old_path.display()
        );
    }
    Ok(())
}

/// Opens the mark of `key_file`. A key that has signed nothing yet continues from the mark of the key it replaces.
pub(crate) fn open_signing_mark(config: &NodeConfig) -> StoreResult<(ValueFile<SigningMark>, Option<SigningMark>)> {
    let open_mark = |key_path| ValueFile::open(&get_configured_mark_path(config, key_path));
    let (file, mark) = open_mark(&config.key_file)?;
    match &config.chain.previous_key_file {
        Some(path) if mark == Some(SigningMark::default()) => Ok((file, open_mark(path)?.1)),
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
