//! Lists a file of a small run in the catalog log, with a guarded entry in the file's own deal.

use std::sync::Arc;

use zinvault_catalog::{Change, Entry, PendingWrite, Repetition, Write, compute_next_time};
use zinvault_client::receipt::{Receipt, ReceiptForm};

use super::{FileProgress, PendingFile, Run, StoredFile, apply_timeout, check_unchanged};
use crate::ArchiveError;
use crate::naming::{build_local_write, is_foreign, is_listed};

impl Run {
    /// If another writer changes the path meanwhile, the guard fails, and a standalone entry repeats the write.
    pub(super) async fn store_logged_file(
        &self,
        file: &PendingFile,
        progress: &Arc<FileProgress>,
    ) -> Result<StoredFile, ArchiveError> {
        let (mut view, timeout) = (self.catalog.get_local_view(), self.options.timeout);
        let (path, file_id) = (self.get_archive_path(file), file.content.digest.file_id);
        let (write, mut old_entry) = build_local_write(&view, path, file_id, &file.root).await;
        let mut write = self.catalog.begin_write(write);
        let is_name_taken = |entry: &Entry| entry.digest.file_id != file_id && is_foreign(entry, &file.root);
        let attached_write = Some(&write).filter(|_| !old_entry.as_ref().is_some_and(is_name_taken));
        let receipt = self.obtain_receipt(file, progress, attached_write).await?;
        let mut is_attached = self.catalog.is_attached(&write, &receipt);
        if let Err(error) = check_unchanged(file).await {
            match is_attached {
                true => apply_timeout(timeout, self.revert_write(&write, &receipt, old_entry)).await?,
                false => self.list_deal(receipt.entry()).await?,
            }
            return Err(error);
        }
        loop {
            if let Some(claim) = file.root.claim.as_ref().filter(|_| old_entry.as_ref().is_some_and(is_name_taken)) {
                claim.mark_revoked();
                break;
            }
            if !is_attached && is_listed(&view, &write.as_stamped().write, receipt.entry()).await {
                if let Some(path) = path {
                    self.paths.lock().add_file(path.as_bytes(), file_id, &Change::default());
                }
                break;
            }
            if apply_timeout(timeout, self.catalog.finish_upload(&write, &receipt, Repetition::Write)).await? {
                self.count_replacement(old_entry, receipt.entry());
                break;
            }
            view = self.catalog.fetch_view().await?;
            let (next_write, entry) = build_local_write(&view, path, file_id, &file.root).await;
            view.check_complete()?;
            (write, old_entry, is_attached) = (self.catalog.begin_write(next_write), entry, false);
        }
        self.save_receipts(receipt, ReceiptForm::Standalone).await
    }

    /// Undoes the attached `write`, unless its guard has failed or another writer has replaced it.
    ///
    /// The guard ensures that `old_entry` is what it has replaced.
    async fn revert_write(
        &self,
        write: &PendingWrite,
        receipt: &Receipt,
        old_entry: Option<Entry>,
    ) -> Result<(), ArchiveError> {
        let is_applied = self.catalog.finish_upload(write, receipt, Repetition::Write).await?;
        let naming = write.as_stamped().write.naming.clone().unwrap_or_default();
        let Some(path) = naming.path.filter(|_| is_applied) else { return Ok(()) };
        let view = self.catalog.fetch_view().await?;
        let ((entry, guard), mut change) = (view.find_guarded_entry(&path).await, Change::default());
        view.check_complete()?;
        match old_entry {
            Some(old_entry) => change.set_entry(&Entry { modified_at_ms: compute_next_time(None), ..old_entry }),
            None => change.remove_entry(&path, compute_next_time(None)),
        }
        if entry.is_some_and(|it| it.digest.file_id == receipt.entry().file_id && it.attributes == naming.attributes) {
            let reversal = self.catalog.begin_write(Write { guard: Some(guard), ..change.into() });
            self.catalog.apply_write(&reversal, None).await?;
        }
        Ok(())
    }
}
