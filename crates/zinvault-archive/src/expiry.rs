//! Finds the account's files that expire soon, and those that have expired.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use futures::{StreamExt, TryStreamExt};
use zinvault_catalog::{CatalogTerms, Entry, ListedFile, View};
use zinvault_client::time::get_current_time_ms;
use zinvault_client::{ClientError, run_blocking};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::FileId;

use super::{Archive, ArchiveError, MAX_CONCURRENT_LOOKUPS};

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
    /// `expires_at_ms` is the end of that old term.
    pub partly_renewed_files: Vec<OwnedFile>,
    /// When a part of the catalog expires that a file outlives, unless the renewal of an expiring file comes first.
    pub catalog_expiry_ms: Option<u64>,
    pub catalog_terms: CatalogTerms,
}

impl Expiries {
    /// Lists the files to pass to [`Archive::renew_files`].
    pub fn list_renewable_ids(&self) -> Vec<FileId> {
        self.list_renewable_files().map(|file| file.file_id).collect()
    }

    /// Lists the files that lose their content, a path or their first receipt without a renewal.
    pub fn list_renewable_files(&self) -> impl Iterator<Item = &OwnedFile> {
        self.partly_renewed_files.iter().chain(&self.expiring_files).filter(|file| file.is_renewed)
    }
}

impl Archive {
    pub(super) async fn list_receipt_file_ids(&self) -> Result<BTreeSet<FileId>, ArchiveError> {
        let (receipts, network_id) = (self.receipts.clone(), self.client.network().id());
        run_blocking(move || receipts.list_file_ids(network_id)).await
    }

    pub(super) async fn fetch_catalog_terms(&self, end_ms: u64) -> Result<CatalogTerms, ArchiveError> {
        let term_ms = self.client.get_recent_parameters().await.retention_ms;
        Ok(self.catalog()?.fetch_terms(end_ms, term_ms).await)
    }

    /// Lists the entries at and below `tree_path`. It skips those whose files have expired, with a warning.
    pub async fn list_stored_entries(&self, view: &View, tree_path: &[u8]) -> Result<Vec<Entry>, ClientError> {
        let check_entry = |entry: Entry| async move {
            if entry.expires_at_ms.is_some_and(|expiry_ms| expiry_ms > get_current_time_ms()) {
                return Ok(Some(entry));
            }
            match self.client.find_deal(entry.digest.file_id, None).await {
                Err(ClientError::NotFound { .. }) => {
                    tracing::warn!("skipping {:?}, which has expired and is no longer stored", entry.as_path());
                    Ok(None)
                }
                result => result.map(|_| Some(entry)),
            }
        };
        let cursor = view.list_tree(tree_path);
        let entries =
            futures::stream::unfold(cursor, |mut cursor| async { Some((cursor.read_entry().await?, cursor)) });
        let results = entries.map(check_entry).buffered(MAX_CONCURRENT_LOOKUPS);
        results.filter_map(|result| std::future::ready(result.transpose())).try_collect().await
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
            } else if let Some(old_expiry_ms) = find_ending_term(&file, now_ms, end_ms)
                && !view.is_listed_until(&file, expires_at_ms).await
            {
                let (file_id, path) = (file.file_id, file.get_latest_path().map(Path::to_owned));
                let file = OwnedFile { file_id, size: file.size, path, expires_at_ms: old_expiry_ms, is_renewed: true };
                expiries.partly_renewed_files.push(file);
            }
        }
        let uncertain_files: Vec<_> = files.extract_if(.., |file| file.expires_at_ms <= now_ms).collect();
        let mut results = futures::stream::iter(uncertain_files)
            .map(|file| async move { (self.client.find_deal(file.file_id, Some(self.account.id)).await, file) })
            .buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((result, file)) = results.next().await {
            match result.map(|deal| deal.entry) {
                Ok(deal) if deal.expires_at_ms > end_ms => {
                    // A writer has paid for a renewal, and has not listed it.
                    let is_unlisted = deal.sequence > 0 && file.expires_at_ms > 0;
                    expiries.partly_renewed_files.extend(is_unlisted.then_some(OwnedFile { is_renewed: true, ..file }));
                }
                Ok(DealEntry { size, expires_at_ms, .. }) => files.push(OwnedFile { size, expires_at_ms, ..file }),
                Err(ClientError::NotFound { file_id }) if file.path.is_none() && self.receipts.is_foreign(&file_id) => {
                }
                Err(ClientError::NotFound { .. }) => expiries.expired_files.extend(file.is_renewed.then_some(file)),
                Err(error) => expiries.failures.push((file.file_id, error)),
            }
        }
        files.sort_by_key(|file| (file.expires_at_ms, file.file_id));
        (expiries.expiring_files, expiries.catalog_terms) = (files, self.fetch_catalog_terms(end_ms).await?);
        let first_expiry_ms = expiries.list_renewable_files().map(|file| file.expires_at_ms).min();
        expiries.catalog_expiry_ms = expiries.catalog_terms.find_first_expiry(first_expiry_ms.unwrap_or(u64::MAX));
        Ok(expiries)
    }
}

/// Finds the end of an earlier term of `file` between `now_ms` and `end_ms`. An unlisted first term may end at `now_ms`.
fn find_ending_term(file: &ListedFile, now_ms: u64, end_ms: u64) -> Option<u64> {
    let expiries = file.deals.iter().map(|deal| deal.expires_at_ms).filter(|it| (now_ms..=end_ms).contains(it));
    expiries.min().or(file.deals.iter().all(|deal| deal.sequence > 0).then_some(now_ms))
}
