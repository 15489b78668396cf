//! Lists the saved files of a run in the catalog.
//!
//! Every write is conditional on the view that its names were chosen in. A rejected one is described again in a newer view.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{Stream, StreamExt};
use zinvault_catalog::{Change, Entry, View, Write};
use zinvault_client::ClientError;
use zinvault_client::receipt::Receipt;
use zinvault_ledger::deal::DealEntry;

use super::{FileProgress, PendingFile, Run, apply_timeout};
use crate::naming::{build_local_write, describe_local_file, is_name_taken};
use crate::scan::{LocalFile, Root};
use crate::{ArchiveError, ArchivePath};

/// That gives a listing of about 2 MiB.
pub(crate) const FILES_PER_WRITE: usize = 5_000;
const MAX_CONCURRENT_WRITES: usize = 8;
/// Later attempts apply each path by itself, so that one busy path does not delay the others.
const MAX_ATOMIC_ATTEMPTS: usize = 3;

/// A file that has a receipt and no name yet.
pub(crate) struct SavedFile {
    pub deal: DealEntry,
    pub path: Option<ArchivePath>,
    pub local_file: LocalFile,
    pub root: Arc<Root>,
    /// See [`ScannedContent::expired_deal`](crate::scan::ScannedContent::expired_deal).
    pub expired_deal: Option<Box<DealEntry>>,
}

/// Builds the change that lists `files`. A file of a revoked root gets no path.
pub(crate) async fn describe_files(view: &View, files: &[SavedFile], is_revision: bool) -> Change {
    let (mut change, mut origins) = (Change::default(), HashSet::new());
    for SavedFile { deal, path, local_file, root, expired_deal } in files {
        // A new deal repeats the expired one in any case, since the record that lists that may be about to expire.
        if let Some(expired_deal) = expired_deal
            && !(view.has_deal(expired_deal).await && view.has_deal(deal).await)
        {
            change.add_deal(expired_deal);
        }
        if origins.insert(root.origin) {
            change.append(root.describe_privacy(view).await);
        }
        if root.is_revoked() {
            change.add_deal(deal);
            continue;
        }
        change.append(describe_local_file(view, deal, local_file, path.as_ref(), root).await);
    }
    if is_revision {
        change.add_revision();
    }
    change
}

impl Run {
    /// Writes `files` in groups as they arrive. One failure stops no other group.
    pub(super) async fn list_files(&self, files: impl Stream<Item = SavedFile>) -> Result<(), ArchiveError> {
        let write_group = |files: Vec<SavedFile>| async move {
            let is_full = files.len() == FILES_PER_WRITE;
            apply_timeout(self.options.timeout, self.write_files(files)).await?;
            if is_full {
                self.absorb_listings().await;
            }
            Ok(())
        };
        let results = files.chunks(FILES_PER_WRITE).map(write_group).buffer_unordered(MAX_CONCURRENT_WRITES);
        results.collect::<Vec<_>>().await.into_iter().collect()
    }

    pub(super) async fn absorb_listings(&self) {
        if let Err(error) = apply_timeout(self.options.timeout, self.catalog.absorb_listings()).await {
            tracing::warn!(%error, "a later run must compact the catalog's log");
        }
    }

    async fn write_files(&self, mut files: Vec<SavedFile>) -> Result<(), ClientError> {
        let mut attempt_count = 0;
        while !files.is_empty() {
            let view = match self.catalog.fetch_view().await {
                Err(ClientError::Unavailable(_)) => {
                    tokio::time::sleep(self.archive.client.network().time_unit()).await;
                    continue;
                }
                result => result?,
            };
            let mut old_entries = Vec::new();
            for SavedFile { deal, path, local_file, root, .. } in &files {
                let content_id = local_file.plaintext.as_ref().map_or(deal.file_id, |digest| digest.file_id);
                let old_entry = find_old_entry(&view, path.as_ref()).await;
                if old_entry.as_ref().is_some_and(|entry| is_name_taken(entry, content_id, root)) {
                    root.revoke_name();
                }
                old_entries.push(old_entry.is_some_and(|entry| entry.digest.file_id != deal.file_id));
            }
            let change = describe_files(&view, &files, !self.attaches_entries).await;
            if change.is_empty() || !self.keeps_paths && change.only_keeps_paths() {
                break;
            }
            attempt_count += 1;
            let is_atomic = attempt_count <= MAX_ATOMIC_ATTEMPTS;
            let write = self.catalog.begin_write(Write { guard: Some(view.get_guard()), is_atomic, ..change.into() });
            self.catalog.apply_write(&write, None).await?;
            let mut replacements = old_entries.into_iter();
            files.retain(|SavedFile { path, root, .. }| {
                let is_refused = path.as_ref().is_some_and(|path| write.is_refused(path.as_bytes()));
                let is_replacement = replacements.next() == Some(true) && !is_refused && !root.is_revoked();
                self.replaced_count.fetch_add(is_replacement.into(), Ordering::Relaxed);
                is_refused
            });
        }
        Ok(())
    }

    /// Stores `file` with its entry in its own deal. Also returns whether that entry has listed it.
    pub(super) async fn store_with_entry(
        &self,
        file: &PendingFile,
        progress: &Arc<FileProgress>,
    ) -> Result<(Receipt, bool), ArchiveError> {
        let (view, path, file_id) =
            (self.catalog.get_local_view(), self.get_archive_path(file), file.content.digest.file_id);
        let old_entry = find_old_entry(&view, path).await;
        let write = self
            .catalog
            .begin_write(build_local_write(&view, path, old_entry.as_ref(), &file.content, &file.root).await);
        let is_taken =
            old_entry.as_ref().is_some_and(|entry| is_name_taken(entry, file.content.get_content_id(), &file.root));
        let receipt = self
            .obtain_receipt(file, progress, Some(&write).filter(|_| !is_taken && file.content.expired_deal.is_none()))
            .await?;
        let is_listed = self.catalog.is_attached(&write, &receipt)
            && apply_timeout(self.options.timeout, self.catalog.finish_upload(&write, &receipt)).await?;
        let is_replacement = is_listed && old_entry.is_some_and(|entry| entry.digest.file_id != file_id);
        self.replaced_count.fetch_add(is_replacement.into(), Ordering::Relaxed);
        Ok((receipt, is_listed))
    }
}

pub(crate) async fn find_old_entry(view: &View, path: Option<&ArchivePath>) -> Option<Entry> {
    view.find_entry(path?.as_bytes()).await
}
