//! `zinvault export-key`, and the keys with which `get` and `verify` handle a private file.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde_json::json;
use zinvault_archive::{ArchiveError, Decryption, hash_plaintext};
use zinvault_client::encryption::{AccountSecret, FileKey, is_possible_stored_size};
use zinvault_client::{AccountKey, FileDigest};

use super::read::resolve_file_id;
use super::report::format_path;
use super::session::{ConfigArguments, open_optional_catalog};
use crate::output::Output;

const MAX_KEY_FILE_LENGTH: usize = 4096;

/// Reads a file that [`export_key`] has written.
pub fn read_file_key(path: &Path) -> Result<FileKey> {
    let read_key = || anyhow::Ok(zinvault_fs::read_text(std::fs::File::open(path)?, MAX_KEY_FILE_LENGTH)?.parse()?);
    // The path is not shown, since it may be the key itself by mistake.
    read_key().context("cannot read the file that --file-key names")
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The private file's id, or its path in the account's catalog.
    #[arg(value_name = "FILE_ID_OR_PATH")]
    source: OsString,
    #[command(flatten)]
    config: ConfigArguments,
    /// The file to create, which only its owner can read. An existing file is never replaced.
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
}

pub async fn export_key(arguments: ExportArguments, output: Output) -> Result<()> {
    let ExportArguments { source, config, output: path } = arguments;
    let operation = config.run_with_client(async |client, config| {
        let (account, file_id) = (AccountKey::from_config(config)?, resolve_file_id(client, config, &source).await?);
        match Decryption::AccountKey.open_file(client, file_id, Some(account)).await {
            Err(ArchiveError::MissingFileKey { .. }) => bail!("file {file_id} is a private file of another account"),
            result => Ok((file_id, result?.1.ok_or(ArchiveError::PublicFile { file_id })?)),
        }
    });
    let (file_id, key) = operation.await?;
    zinvault_fs::create_new_file(&path, (key.export_text() + "\n").as_bytes(), zinvault_fs::OWNER_ONLY_MODE)
        .with_context(|| format!("cannot create {}", format_path(&path)))?;
    let text = format!("wrote the key of file {file_id} to {}; it cannot be revoked", format_path(&path));
    output.print_result(&json!({"file_id": file_id, "key_path": path.to_string_lossy()}), text)
}

#[derive(clap::Args)]
pub struct KeyArguments {
    /// For a private file's plaintext: the key that `export-key` has written to this file.
    #[arg(long, value_name = "FILE", requires = "file")]
    file_key: Option<PathBuf>,
    /// For a private file's plaintext: the key file of its account. `--config` also names one.
    #[arg(long, value_name = "FILE", requires = "file", conflicts_with = "file_key")]
    key_file: Option<PathBuf>,
}

impl KeyArguments {
    async fn list_secrets(&self, config_path: Option<&Path>) -> Result<Vec<AccountSecret>> {
        match (&self.key_file, config_path) {
            (Some(path), _) => Ok(AccountKey::read_file(path, None)?.list_secrets()),
            (None, None) => Ok(Vec::new()),
            (None, Some(path)) => {
                let config = ConfigArguments::new(path);
                let operation = config.run_with_client(async |client, config| {
                    let Some(catalog) = open_optional_catalog(client, config)? else { return Ok(Vec::new()) };
                    Ok(catalog.fetch_secrets().await.unwrap_or_else(|error| {
                        tracing::warn!("{error}");
                        catalog.list_known_secrets()
                    }))
                });
                operation.await
            }
        }
    }

    /// Fails unless the file at `path` is one of `candidates`, or its plaintext. Returns that one's index, and `true` in
    /// the second case.
    pub async fn check_file(
        &self,
        path: &Path,
        candidates: &[FileDigest],
        config_path: Option<&Path>,
    ) -> Result<(usize, bool)> {
        let describe_error = || format!("cannot read {}", format_path(path));
        let file = hash_plaintext(path).with_context(describe_error)?;
        if let Some(index) = candidates.iter().position(|candidate| *candidate == file.digest) {
            return Ok((index, false));
        }
        let expected = match candidates {
            [expected] => expected.to_string(),
            _ => format!("one of the bundle's {} files", candidates.len()),
        };
        let mismatch =
            format!("{} does not match the receipt: it has {}, expected {expected}", format_path(path), file.digest);
        let keys = match &self.file_key {
            _ if !candidates.iter().any(|candidate| is_possible_stored_size(candidate.size)) => bail!(mismatch),
            Some(key_path) => vec![read_file_key(key_path)?],
            None => self.list_secrets(config_path).await?.iter().map(|secret| file.derive_key(secret)).collect(),
        };
        for (index, candidate) in candidates.iter().enumerate() {
            if file.is_stored_as(candidate, keys.clone()).with_context(describe_error)? {
                return Ok((index, true));
            }
        }
        match keys.is_empty() {
            true => bail!("{mismatch}; if that is a private file, pass --file-key or --key-file"),
            false => bail!("{mismatch}; it is not the plaintext of that file under the given key either"),
        }
    }
}
