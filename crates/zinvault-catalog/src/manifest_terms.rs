//! Looks up the dates that manifests of release 0.1.0 lack: when a file was stored, and when it expires.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use zinvault_client::ClientError;
use zinvault_ledger::ids::{AccountId, FileId};

use super::records::{NAME_SECTION, build_key};
use super::{CatalogStore, Entry, View, get_real_time};
use crate::time::get_current_time_ms;

/// The most deals that one query looks up at once.
pub(crate) const MAX_CONCURRENT_LOOKUPS: usize = 1024;
/// How long a failed look-up is not repeated.
const RETRY_TIME_UNITS: u64 = 6;

/// Both fields are `None` after a failed look-up.
#[derive(Clone, Copy, Default)]
struct Term {
    recorded_at_ms: Option<u64>,
    /// For a file that the network has dropped, the time at which this process found that out.
    expires_at_ms: Option<u64>,
}

pub(crate) struct TermCache {
    pub store: Arc<dyn CatalogStore>,
    pub account_id: AccountId,
    /// Each term with the time until which it is valid.
    terms: Mutex<HashMap<FileId, (Term, u64)>>,
}

impl TermCache {
    pub fn new(store: Arc<dyn CatalogStore>, account_id: AccountId) -> Self {
        Self { store, account_id, terms: Mutex::default() }
    }

    fn has_term(&self, file_id: &FileId) -> bool {
        self.terms.lock().get(file_id).is_some_and(|(_, valid_until_ms)| *valid_until_ms > get_current_time_ms())
    }

    async fn fetch_terms(&self, file_ids: HashSet<FileId>) {
        let find_deal = |file_id| async move { (file_id, self.store.find_deal(self.account_id, file_id).await) };
        let results = join_all(file_ids.into_iter().map(find_deal)).await;
        let (now_ms, time_unit_ms) = (get_current_time_ms(), self.store.time_unit().as_millis() as u64);
        for (file_id, result) in results {
            let (recorded_at_ms, expires_at_ms, valid_until_ms) = match result {
                Ok(deal) => (Some(deal.recorded_at_ms), Some(deal.expires_at_ms), deal.expires_at_ms),
                Err(ClientError::NotFound { .. }) => (None, Some(now_ms), now_ms),
                Err(error) => {
                    tracing::warn!(%file_id, %error, "cannot determine whether the file has expired");
                    (None, None, now_ms + RETRY_TIME_UNITS * time_unit_ms)
                }
            };
            let term = Term { recorded_at_ms, expires_at_ms };
            self.terms.lock().insert(file_id, (term, valid_until_ms.max(now_ms + time_unit_ms)));
        }
    }
}

impl View {
    /// Makes queries give the entries of manifests the dates of their deals. Their times then no longer order them.
    pub fn with_manifest_terms(self) -> Self {
        Self { resolves_terms: true, ..self }
    }

    /// Completes `entry`. If that needs a look-up, it also covers `prefetch_count` paths from that of `entry` on.
    pub(crate) async fn resolve_term(&self, mut entry: Entry, prefetch_count: usize) -> Entry {
        let (file_id, mut modified_at_ms) = (entry.digest.file_id, get_real_time(entry.modified_at_ms));
        if !self.resolves_terms || modified_at_ms.and(entry.expires_at_ms).is_some() {
            return entry;
        }
        if entry.expires_at_ms.is_some() {
            let first_receipt = Box::pin(self.find_file(&file_id)).await.and_then(|file| file.first_receipt);
            modified_at_ms = first_receipt.map(|proofs| proofs.deal.entry.recorded_at_ms);
        }
        if modified_at_ms.and(entry.expires_at_ms).is_none() && !self.terms.has_term(&file_id) {
            Box::pin(self.prefetch_terms(&entry, prefetch_count.min(MAX_CONCURRENT_LOOKUPS))).await;
        }
        let (term, _) = self.terms.terms.lock().get(&file_id).copied().unwrap_or_default();
        entry.modified_at_ms = modified_at_ms.or(term.recorded_at_ms).unwrap_or(entry.modified_at_ms);
        entry.expires_at_ms = entry.expires_at_ms.or(term.expires_at_ms);
        entry
    }

    async fn prefetch_terms(&self, first_entry: &Entry, path_count: usize) {
        let mut file_ids = HashSet::from([first_entry.digest.file_id]);
        let mut cursor = self.sources.open_cursor(vec![NAME_SECTION]);
        cursor.skip_to_key(build_key(NAME_SECTION, &first_entry.path));
        for _ in 0..path_count {
            let Some((key, value)) = cursor.read_record().await else { break };
            let entry = Entry::decode(&key[1..], &value).filter(|entry| entry.expires_at_ms.is_none());
            file_ids.extend(entry.map(|entry| entry.digest.file_id).filter(|file_id| !self.terms.has_term(file_id)));
        }
        self.terms.fetch_terms(file_ids).await;
    }
}
