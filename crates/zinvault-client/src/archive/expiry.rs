//! Finds the account's files that expire soon, and those that have expired.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use futures::StreamExt;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use super::{Archive, ArchiveError, MAX_CONCURRENT_LOOKUPS};
use crate::catalog::{ListedFile, View};
use crate::time::get_current_time_ms;
use crate::{ClientError, run_blocking};

/// One of the account's files.
#[derive(Debug, Clone)]
pub struct OwnedFile {
    pub file_id: FileId,
    pub size: u64,
    /// The path that got this content last.
    pub path: Option<PathBuf>,
    /// Zero for an expired file whose deal the catalog lacks.
    pub expires_at_ms: u64,
    /// Unset after [`Archive::add_renewal_rule`] stopped its renewal.
    pub is_renewed: bool,
}

/// The files that need attention before some time.
#[derive(Debug, Default)]
pub struct Expiries {
    /// The stored files whose term ends by then, earliest first.
    pub expiring_files: Vec<OwnedFile>,
    /// The files that the network has dropped although their renewal was not stopped.
    pub expired_files: Vec<OwnedFile>,
    /// The files whose term could not be found.
    pub failures: Vec<(FileId, ClientError)>,
    /// The files that an upload has given a new term, and whose older paths or first receipt still have the old one.
    partly_renewed_ids: Vec<FileId>,
}

impl Expiries {
    /// Lists the files to pass to [`Archive::renew_files`].
    pub fn list_renewable_ids(&self) -> Vec<FileId> {
        let expiring_ids = self.expiring_files.iter().filter(|file| file.is_renewed).map(|file| file.file_id);
        self.partly_renewed_ids.iter().copied().chain(expiring_ids).collect()
    }
}

/// Returns whether the first receipt and each current path of `file` are listed until `expires_at_ms`.
pub(super) async fn is_listed_until(view: &View, file: &ListedFile, expires_at_ms: u64) -> bool {
    for version in &file.versions {
        let entry = view.find_entry(&version.path).await.filter(|entry| entry.digest.file_id == file.file_id);
        if entry.is_some_and(|entry| entry.expires_at_ms < Some(expires_at_ms)) {
            return false;
        }
    }
    file.first_receipt.is_some()
}

impl Archive {
    pub(super) async fn list_receipt_file_ids(&self) -> Result<BTreeSet<FileId>, ArchiveError> {
        let (receipts, network_id) = (self.receipts.clone(), self.client.network().id());
        run_blocking(move || receipts.list_file_ids(network_id)).await
    }

    /// Searches `view` and the receipt directory for the files whose term ends by `end_ms`.
    pub async fn find_expiries(&self, view: &View, end_ms: u64) -> Result<Expiries, ArchiveError> {
        let (rules, mut cursor, mut files) = (view.read_renewal_rules().await, view.list_files(), Vec::new());
        let (mut unlisted_ids, mut expiries) = (self.list_receipt_file_ids().await?, Expiries::default());
        let now_ms = get_current_time_ms();
        while let Some(file) = cursor.read_file().await.or_else(|| unlisted_ids.first().map(|&id| id.into())) {
            unlisted_ids.remove(&file.file_id);
            let expires_at_ms = file.get_latest_deal().map_or(0, |deal| deal.expires_at_ms);
            if expires_at_ms <= end_ms {
                let (path, is_renewed) = (file.get_latest_path().map(Path::to_owned), rules.is_renewed(&file));
                files.push(OwnedFile { file_id: file.file_id, size: file.size, path, expires_at_ms, is_renewed });
            } else if has_ending_term(&file, now_ms, end_ms) && !is_listed_until(view, &file, expires_at_ms).await {
                expiries.partly_renewed_ids.push(file.file_id);
            }
        }
        let uncertain_files: Vec<_> = files.extract_if(.., |file| file.expires_at_ms <= now_ms).collect();
        let mut results = futures::stream::iter(uncertain_files)
            .map(|file| async move { (self.client.find_deal(file.file_id, Some(self.account.id)).await, file) })
            .buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((result, file)) = results.next().await {
            match result.map(|deal| deal.entry) {
                Ok(deal) if deal.expires_at_ms > end_ms => {}
                Ok(DealEntry { size, expires_at_ms, .. }) => files.push(OwnedFile { size, expires_at_ms, ..file }),
                Err(ClientError::NotFound { file_id }) if file.path.is_none() && self.receipts.is_foreign(&file_id) => {
                }
                Err(ClientError::NotFound { .. }) => expiries.expired_files.extend(file.is_renewed.then_some(file)),
                Err(error) => expiries.failures.push((file.file_id, error)),
            }
        }
        files.sort_by_key(|file| (file.expires_at_ms, file.file_id));
        Ok(Expiries { expiring_files: files, ..expiries })
    }
}

/// Returns whether an earlier term of `file` ends between `now_ms` and `end_ms`, or at a time that is not listed.
fn has_ending_term(file: &ListedFile, now_ms: u64, end_ms: u64) -> bool {
    file.deals.iter().any(|deal| (now_ms..=end_ms).contains(&deal.expires_at_ms))
        || file.deals.iter().all(|deal| deal.sequence > 0)
}
