//! Verified reads into local files.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use futures::TryStreamExt;
use tempfile::NamedTempFile;
use zinvault_catalog::CatalogClient;
use zinvault_client::encryption::FileKey;
use zinvault_client::{AccountKey, Client, FileReader};
use zinvault_fs::{DEFAULT_MODE, commit_file, create_locked_temporary_file};
use zinvault_ledger::ids::FileId;

use super::{ArchiveError, IoContext, run_blocking};

/// How a read treats a private file.
#[derive(Debug, Clone)]
pub enum Decryption {
    /// It fails unless the reader's account has encrypted the file.
    AccountKey,
    /// It fails for any other file than that of the key.
    FileKey(FileKey),
    /// It returns the ciphertext.
    Disabled,
}

impl Decryption {
    /// Opens the file for `reader`, who also gets its own withheld deals. Returns the key if it decrypts the file.
    pub async fn open_file(
        &self,
        client: &Arc<Client>,
        file_id: FileId,
        reader: Option<Arc<AccountKey>>,
    ) -> Result<(FileReader, Option<FileKey>), ArchiveError> {
        let file = client.open_file_as(file_id, reader.clone()).await?;
        let trailer = if matches!(self, Self::Disabled) { None } else { file.read_trailer().await? };
        let (key, trailer) = match (self, trailer, reader) {
            (Self::FileKey(_), None, _) => return Err(ArchiveError::PublicFile { file_id }),
            (_, None, _) => return Ok((file, None)),
            (Self::FileKey(key), Some(trailer), _) => (Some(key.clone()), trailer),
            (_, Some(trailer), Some(reader)) => {
                (client.open_catalog(&reader)?.recover_file_key(&trailer).await?, trailer)
            }
            (_, Some(trailer), None) => (None, trailer),
        };
        let key = key.ok_or(ArchiveError::MissingFileKey { file_id })?;
        Ok((file.decrypt(&key, &trailer)?, Some(key)))
    }
}

/// Writes the file to `output_path` and returns its size. After a failure, `output_path` is unchanged.
///
/// It also reads the withheld deals and the private files of `reader`. If `output_path` is a symbolic link, its target
/// is written.
pub async fn download_file(
    client: &Arc<Client>,
    file_id: FileId,
    reader: Option<Arc<AccountKey>>,
    output_path: &Path,
) -> Result<u64, ArchiveError> {
    download_content(client, file_id, reader, &Decryption::AccountKey, output_path).await
}

/// Like [`download_file`], with any `decryption`.
pub async fn download_content(
    client: &Arc<Client>,
    file_id: FileId,
    reader: Option<Arc<AccountKey>>,
    decryption: &Decryption,
    output_path: &Path,
) -> Result<u64, ArchiveError> {
    let path = zinvault_fs::resolve_output_path(output_path).with_path("replace", output_path)?;
    let file = download_to_temporary_file(decryption.open_file(client, file_id, reader).await?.0, &path).await?;
    let size = file.as_file().metadata().with_path("write", output_path)?.len();
    run_blocking(move || commit_file(file, &path)).await.with_path("write", output_path)?;
    Ok(size)
}

/// Writes the content of `reader` to a temporary file in the directory of `output_path`.
pub(super) async fn download_to_temporary_file(
    reader: FileReader,
    output_path: &Path,
) -> Result<NamedTempFile, ArchiveError> {
    let mut segments = reader.read_range(0..u64::MAX);
    let path = output_path.to_owned();
    let file = run_blocking(move || create_locked_temporary_file(&path, DEFAULT_MODE)).await;
    let mut file = file.with_path("create", output_path)?;
    while let Some(bytes) = segments.try_next().await? {
        file = run_blocking(move || file.write_all(&bytes).map(|()| file)).await.with_path("write", output_path)?;
    }
    Ok(file)
}
