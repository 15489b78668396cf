//! Restores the files of an account's manifests, with their receipts.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use zinvault_ledger::ids::FileId;

use super::download::download_to_temporary_file;
use super::group_writer::GroupWriter;
use super::{Archive, ArchiveError, ArchivePath, FileReport, IoContext, ManifestEntry, StoredFile, run_blocking};
use crate::FileDigest;
use crate::receipt::ReceiptForm;
use zinvault_fs::{FileWrite, publish_new_file};

/// High enough to fill look-up batches. [`Archive::reserve_download`] bounds the memory.
const MAX_CONCURRENT_FILES: usize = 1024;
/// A file of up to this size waits in memory for its group commit, which takes at most 64 MiB for all files.
const MAX_GROUPED_FILE_SIZE: u64 = 64 << 10;

impl Archive {
    /// Restores [`Archive::list_entries`] under `output_directory`, and passes each result to `report_file`.
    ///
    /// An existing file is never replaced: with the expected content it counts as restored, otherwise as failed.
    /// The files and receipts are durable on return. A power loss before that leaves each one complete or missing.
    pub async fn restore_files(
        &self,
        manifest_id: FileId,
        output_directory: &Path,
        report_file: impl Fn(FileReport),
    ) -> Result<(), ArchiveError> {
        zinvault_fs::create_directory(output_directory).with_path("create", output_directory)?;
        let (report_file, writer) = (&report_file, &GroupWriter::default());
        let restore_entry = |entry: ManifestEntry| async move {
            let result = self.restore_file(&entry, output_directory, writer).await;
            report_file(FileReport { path: output_directory.join(entry.path.as_path()), result });
            Ok(())
        };
        let mut directories = BTreeSet::new();
        let entries = self.list_entries(Some(manifest_id)).inspect_ok(|entry| {
            directories.extend(entry.path.as_path().ancestors().skip(1).map(|path| output_directory.join(path)));
        });
        let result = entries.try_for_each_concurrent(MAX_CONCURRENT_FILES, restore_entry).await;
        result.and(run_blocking(move || sync_directories(&directories)).await)
    }

    async fn restore_file(
        &self,
        entry: &ManifestEntry,
        output_directory: &Path,
        writer: &GroupWriter,
    ) -> Result<StoredFile, ArchiveError> {
        self.restore_content(entry, output_directory, writer).await?;
        let receipt = self.client.get_receipt(entry.digest.file_id, Some(self.account.id)).await?;
        self.keep_receipt(receipt, ReceiptForm::Compact).await
    }

    async fn restore_content(
        &self,
        entry: &ManifestEntry,
        output_directory: &Path,
        writer: &GroupWriter,
    ) -> Result<(), ArchiveError> {
        let permit = self.reserve_download(entry.digest.size).await;
        let path = output_directory.join(entry.path.as_path());
        let (owned_entry, owned_directory) = (entry.clone(), output_directory.to_owned());
        let is_missing = run_blocking(move || prepare_destination(&owned_directory, &owned_entry)).await;
        if !is_missing.with_path("restore", &path)? {
            return Ok(());
        }
        let reader = self.client.open_file(entry.digest.file_id).await?;
        if reader.size() > MAX_GROUPED_FILE_SIZE {
            let file = download_to_temporary_file(reader, &path).await?;
            return run_blocking(move || publish_new_file(file, &path).with_path("restore", &path)).await;
        }
        let content = reader.read_range(0..u64::MAX).try_collect::<Vec<_>>().await?.concat();
        drop(permit);
        let write = FileWrite { path: path.clone(), content, may_replace: false };
        writer.write_file(write).await.with_path("restore", &path)
    }
}

/// A path that is no directory is skipped: the files below it have been reported as failed.
fn sync_directories(paths: &BTreeSet<PathBuf>) -> Result<(), ArchiveError> {
    paths
        .iter()
        .filter(|path| path.is_dir())
        .try_for_each(|path| zinvault_fs::sync_directory(path).with_path("sync", path))
}

/// Creates the directories above `entry`, and returns whether the file is still missing.
fn prepare_destination(output_directory: &Path, entry: &ManifestEntry) -> io::Result<bool> {
    create_parent_directories(output_directory, &entry.path)?;
    let path = output_directory.join(entry.path.as_path());
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        Err(error) => Err(error),
        Ok(metadata) if metadata.is_file() && FileDigest::from_file(&path)? == entry.digest => Ok(false),
        Ok(_) => Err(io::Error::new(io::ErrorKind::AlreadyExists, "it exists with other content")),
    }
}

/// Follows no symbolic link, since one could lead out of `output_directory`.
fn create_parent_directories(output_directory: &Path, path: &ArchivePath) -> io::Result<()> {
    let mut directory = output_directory.to_owned();
    for name in path.as_path().parent().into_iter().flatten() {
        directory.push(name);
        // `create_dir` locks the parent exclusively even if `directory` exists.
        if directory.symlink_metadata().is_ok_and(|metadata| metadata.is_dir()) {
            continue;
        }
        match std::fs::create_dir(&directory) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ if directory.symlink_metadata()?.is_dir() => {}
            _ => return Err(io::Error::other(format!("{directory:?} is a file or a symbolic link, not a directory"))),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_entry(path: &str) -> ManifestEntry {
        ManifestEntry { path: ArchivePath::new(path.into()).unwrap(), digest: FileDigest::from_bytes(b"content") }
    }

    #[test]
    fn symbolic_links_in_the_output_directory_are_not_followed() {
        let (output, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(outside.path(), output.path().join("directory")).unwrap();
        std::os::unix::fs::symlink(outside.path().join("target"), output.path().join("file")).unwrap();
        assert!(prepare_destination(output.path(), &make_entry("directory/nested/file")).is_err());
        assert!(prepare_destination(output.path(), &make_entry("file")).is_err());
        assert_eq!(std::fs::read_dir(outside.path()).unwrap().count(), 0);
    }

    #[test]
    fn existing_file_is_accepted_only_with_the_expected_content() {
        let (output, entry) = (tempfile::tempdir().unwrap(), make_entry("a/file"));
        assert!(prepare_destination(output.path(), &entry).unwrap());
        std::fs::write(output.path().join("a/file"), b"content").unwrap();
        assert!(!prepare_destination(output.path(), &entry).unwrap());
        std::fs::write(output.path().join("a/file"), b"edited").unwrap();
        assert!(prepare_destination(output.path(), &entry).is_err());
    }
}
