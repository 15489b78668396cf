//! Restores the files of an account's catalog, with their receipts.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use futures::StreamExt;
use tokio_util::task::AbortOnDropHandle;
use zinvault_catalog::{ManifestEntry, View};
use zinvault_client::ClientError;
use zinvault_client::encryption::{AccountSecret, is_possible_stored_size};
use zinvault_client::receipt::ReceiptForm;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::SEGMENT_LENGTH;
use zinvault_fs::{FileWrite, publish_new_file};

use super::download::download_to_temporary_file;
use super::empty_directories::restore_empty_directories;
use super::group_writer::GroupWriter;
use super::output_path::PathLimits;
use super::privacy::hash_plaintext;
use super::restore_plan::{PlannedEntry, RestorePlan};
use super::{Archive, ArchiveError, ArchivePath, FileReport, IoContext, StoredFile, run_blocking};

/// High enough to fill look-up batches. [`Archive::reserve_download`] bounds the memory.
const MAX_CONCURRENT_FILES: usize = 8192;

impl Archive {
    /// Restores the paths of `view` at and below `tree_path`, and passes each result to `report_file`.
    ///
    /// A file that has expired and is no longer stored is skipped with a warning.
    /// An existing file is never replaced: with the expected content it counts as restored, otherwise as failed.
    /// The files and receipts are durable on return. A power loss before that leaves each one complete or missing.
    pub async fn restore_files(
        &self,
        view: &View,
        tree_path: &[u8],
        output_directory: &Path,
        report_file: impl Fn(FileReport),
    ) -> Result<(), ArchiveError> {
        zinvault_fs::create_directory(output_directory).with_path("create", output_directory)?;
        let (report_file, writer) = (&report_file, &GroupWriter::default());
        let restore_entry = |PlannedEntry { entry, output_path, is_directory_marker }| async move {
            let path = output_directory.join(output_path.as_path());
            if is_directory_marker {
                let directory = output_directory.to_owned();
                if let Err(error) = run_blocking(move || create_parent_directories(&directory, &output_path)).await {
                    report_file(FileReport { path, result: Err(error).with_path("restore", entry.as_path()) });
                }
                return;
            }
            let (file, is_private) = (ManifestEntry { path: output_path, digest: entry.digest }, entry.is_private());
            let modified_time = entry.attributes.get_modified_time();
            // A task for each file spreads the verification and the encoding of receipts over the cores.
            let (archive, directory, writer) = (self.clone(), output_directory.to_owned(), writer.clone());
            let task = tokio::spawn(async move {
                archive.restore_file(&file, is_private, modified_time, &directory, &writer).await
            });
            let result = AbortOnDropHandle::new(task).await.unwrap_or_else(|error| resume_unwind(error.into_panic()));
            let is_dropped = matches!(result, Err(ArchiveError::Client(ClientError::NotFound { .. })));
            if is_dropped && entry.expires_at_ms.is_none_or(|expiry_ms| expiry_ms <= get_current_time_ms()) {
                tracing::warn!("skipping {:?}, which has expired and is no longer stored", entry.as_path());
            } else {
                report_file(FileReport { path, result });
            }
        };
        let mut directories = BTreeSet::new();
        let limits = PathLimits::inspect_directory(output_directory).with_path("inspect", output_directory)?;
        let plan = RestorePlan::new(view, tree_path, limits).await;
        futures::stream::unfold(plan, |mut plan| async { Some((plan.read_entry().await?, plan)) })
            .inspect(|PlannedEntry { output_path: path, .. }| {
                directories.extend(path.as_path().ancestors().skip(1).map(|path| output_directory.join(path)));
            })
            .for_each_concurrent(MAX_CONCURRENT_FILES, restore_entry)
            .await;
        for path in restore_empty_directories(view, tree_path, (output_directory, limits), report_file).await {
            directories.extend(path.as_path().ancestors().skip(1).map(|path| output_directory.join(path)));
        }
        remove_partial_files(view, output_directory, &directories).await?;
        run_blocking(move || sync_directories(&directories)).await
    }

    /// Saves every receipt of the file, and returns the earliest.
    async fn restore_file(
        &self,
        entry: &ManifestEntry,
        is_private: bool,
        modified_time: Option<SystemTime>,
        output_directory: &Path,
        writer: &GroupWriter,
    ) -> Result<StoredFile, ArchiveError> {
        Box::pin(self.restore_content(entry, is_private, modified_time, output_directory, writer)).await?;
        let mut receipts = match Box::pin(self.client.wait_for_receipts(entry.digest.file_id, self.account.id)).await {
            // Another account's published manifest lists that account's files.
            Err(ClientError::NotFound { file_id }) => vec![Box::pin(self.client.get_receipt(file_id, None)).await?],
            result => result?,
        };
        for receipt in receipts.split_off(1) {
            self.keep_receipt(receipt, ReceiptForm::Compact).await?;
        }
        self.keep_receipt(receipts.remove(0), ReceiptForm::Compact).await
    }

    /// An earlier version lacks `is_private`, so every file that the account can decrypt is decrypted.
    async fn restore_content(
        &self,
        entry: &ManifestEntry,
        is_private: bool,
        modified_time: Option<SystemTime>,
        output_directory: &Path,
        writer: &GroupWriter,
    ) -> Result<(), ArchiveError> {
        let _permit = self.reserve_download(entry.digest.size).await;
        let path = output_directory.join(entry.path.as_path());
        let (owned_entry, owned_directory) = (entry.clone(), output_directory.to_owned());
        let secrets = match is_possible_stored_size(entry.digest.size) {
            true => self.catalog()?.list_known_secrets(),
            false => Vec::new(),
        };
        let is_missing = run_blocking(move || prepare_destination(&owned_directory, &owned_entry, &secrets)).await;
        if !is_missing.with_path("restore", &path)? {
            return Ok(());
        }
        let reader =
            self.client.open_queued_file(entry.digest.file_id, Some(self.account.clone()), entry.digest.size).await?;
        let reader = match Box::pin(self.decrypt_own_file(&reader)).await? {
            None if is_private => return Err(ArchiveError::MissingFileKey { file_id: entry.digest.file_id }),
            plaintext_reader => plaintext_reader.unwrap_or(reader),
        };
        if reader.size() > SEGMENT_LENGTH {
            let file = download_to_temporary_file(reader, &path).await?;
            modified_time.map_or(Ok(()), |time| file.as_file().set_modified(time)).with_path("restore", &path)?;
            return run_blocking(move || publish_new_file(file, &path).with_path("restore", &path)).await;
        }
        let content = reader.read_to_vec().await?;
        let write = FileWrite { path: path.clone(), content, may_replace: false, modified_time };
        writer.write_file(write).await.with_path("restore", &path)
    }
}

/// Removes the temporary files that a killed run has left in `directories`. Those that `view` lists are restored files.
async fn remove_partial_files(
    view: &View,
    output_directory: &Path,
    directories: &BTreeSet<PathBuf>,
) -> Result<(), ArchiveError> {
    let (root, directories) = (output_directory.to_owned(), directories.clone());
    let list_files = move || {
        let is_directory = |path: &Path| path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
        let is_in_tree = |path: &&PathBuf| path.ancestors().take_while(|it| *it != root).all(is_directory);
        let list_directory = |path: &PathBuf| zinvault_fs::list_abandoned_files(path).with_path("list", path);
        directories.iter().filter(is_in_tree).map(list_directory).collect::<Result<Vec<_>, _>>()
    };
    for path in run_blocking(list_files).await?.concat() {
        let archive_path = path.strip_prefix(output_directory).unwrap_or(&path).as_os_str().as_bytes();
        if view.find_entry(archive_path).await.is_none() && view.check_complete().is_ok() {
            match tokio::fs::remove_file(&path).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result.with_path("remove", &path)?,
            }
        }
    }
    Ok(())
}

/// A path that is no directory is skipped: the files below it have been reported as failed.
fn sync_directories(paths: &BTreeSet<PathBuf>) -> Result<(), ArchiveError> {
    paths
        .iter()
        .filter(|path| path.is_dir())
        .try_for_each(|path| zinvault_fs::sync_directory(path).with_path("sync", path))
}

/// Creates the directories above `entry`, and returns whether the file is still missing.
fn prepare_destination(output_directory: &Path, entry: &ManifestEntry, secrets: &[AccountSecret]) -> io::Result<bool> {
    create_parent_directories(output_directory, &entry.path)?;
    let path = output_directory.join(entry.path.as_path());
    let has_expected_content = || {
        let plaintext = hash_plaintext(&path)?;
        let keys = secrets.iter().map(|secret| plaintext.derive_key(secret));
        io::Result::Ok(plaintext.digest.file_id == entry.digest.file_id || plaintext.is_stored_as(&entry.digest, keys)?)
    };
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        Err(error) => Err(error),
        Ok(metadata) if metadata.is_file() && has_expected_content()? => Ok(false),
        Ok(_) => Err(io::Error::new(io::ErrorKind::AlreadyExists, "it exists with other content")),
    }
}

/// Follows no symbolic link, since one could lead out of `output_directory`.
pub(super) fn create_parent_directories(output_directory: &Path, path: &ArchivePath) -> io::Result<()> {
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
    use std::sync::Arc;

    use zinvault_catalog::memory_store::MemoryStore;
    use zinvault_catalog::{Catalog, Change, Entry};
    use zinvault_client::{AccountKey, FileDigest};
    use zinvault_ledger::crypto::Keyring;

    use super::*;

    fn make_entry(path: &str) -> ManifestEntry {
        ManifestEntry { path: ArchivePath::new(path.into()).unwrap(), digest: FileDigest::from_bytes(b"content") }
    }

    #[test]
    fn symbolic_links_in_the_output_directory_are_not_followed() {
        let (output, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(outside.path(), output.path().join("directory")).unwrap();
        std::os::unix::fs::symlink(outside.path().join("target"), output.path().join("file")).unwrap();
        assert!(prepare_destination(output.path(), &make_entry("directory/nested/file"), &[]).is_err());
        assert!(prepare_destination(output.path(), &make_entry("file"), &[]).is_err());
        assert_eq!(std::fs::read_dir(outside.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn only_abandoned_temporary_files_are_removed() {
        let (output, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let create_file = |path: &str| zinvault_fs::create_locked_temporary_file(&output.path().join(path), 0o600);
        let abandon_file = |path| create_file(path).unwrap().keep().unwrap().1;
        std::os::unix::fs::symlink(outside.path(), output.path().join("link")).unwrap();
        let (partial_paths, active_file) = (["a", "scans/a"].map(abandon_file), create_file("scans/b").unwrap());
        let (listed_path, outside_path) = (abandon_file("c"), abandon_file("link/d"));

        let account = AccountKey::new(Keyring::from_seed(&[1; 32]), None);
        let (catalog, mut change) =
            (Catalog::open(Arc::<MemoryStore>::default(), account, None).unwrap(), Change::default());
        let name = listed_path.file_name().unwrap().as_bytes().into();
        change.set_entry(&Entry::new(name, &MemoryStore::build_deal(1), Default::default(), 1));
        catalog.apply_write(&catalog.begin_write(change.into()), None).await.unwrap();
        let directories = ["", "scans", "link"].map(|name| output.path().join(name)).into();
        remove_partial_files(&catalog.fetch_view().await.unwrap(), output.path(), &directories).await.unwrap();
        assert!(partial_paths.iter().all(|path| !path.exists()));
        assert!(active_file.path().exists() && listed_path.exists() && outside_path.exists());
    }

    #[test]
    fn existing_file_is_accepted_only_with_the_expected_content() {
        let (output, entry) = (tempfile::tempdir().unwrap(), make_entry("a/file"));
        assert!(prepare_destination(output.path(), &entry, &[]).unwrap());
        std::fs::write(output.path().join("a/file"), b"content").unwrap();
        assert!(!prepare_destination(output.path(), &entry, &[]).unwrap());
        std::fs::write(output.path().join("a/file"), b"edited").unwrap();
        assert!(prepare_destination(output.path(), &entry, &[]).is_err());
    }
}
