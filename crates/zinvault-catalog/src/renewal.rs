//! Keeps the catalog's own files and log entries stored for as long as any file that the catalog lists.
//!
//! A catalog file is renewed by storing the same bytes under the next sequence, and a log entry by a checkpoint.

use std::collections::BTreeMap;

use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt};
use zinvault_client::ClientError;
use zinvault_client::term::{can_extend_term, compute_renewal_window_ms, has_most_of_term_left};
use zinvault_ledger::catalog_log::LogPosition;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{Credits, FileId};

use super::snapshot::Snapshot;
use super::tree::Charge;
use super::{Catalog, Change, Draft, build_read_error};
use crate::time::get_current_time_ms;

/// Bounds the catalog files in memory, and the concurrent look-ups of their deals.
const MAX_CONCURRENT_RENEWALS: usize = 32;

/// The real terms of all that a catalog consists of. The default has nothing to renew.
#[derive(Debug, Default)]
pub struct CatalogTerms {
    /// The last deal of each stored catalog file.
    file_deals: Vec<DealEntry>,
    /// The id and the size of each needed file that has expired, and that the cache still has.
    restorable_files: Vec<(FileId, u64)>,
    /// The unabsorbed entry that expires first, and the position of its location.
    first_entry: Option<(DealEntry, LogPosition)>,
    /// No listed file expires later.
    max_expiry_ms: u64,
    end_ms: u64,
    term_ms: u64,
    now_ms: u64,
    /// Why a term is unknown, or an expired file cannot be restored.
    pub error: Option<ClientError>,
}

impl CatalogTerms {
    /// Returns the first expiry by `end_ms` of a part that a listed file outlives.
    ///
    /// It omits the parts that are renewed together with a file that expires at `first_file_expiry_ms`.
    pub fn find_first_expiry(&self, first_file_expiry_ms: u64) -> Option<u64> {
        let precedes_files = |deal: &&DealEntry| {
            let window_ms = compute_renewal_window_ms(deal.expires_at_ms - deal.recorded_at_ms);
            let margin_ms = if has_most_of_term_left(deal, self.now_ms) { window_ms } else { 0 };
            deal.expires_at_ms.saturating_add(margin_ms) < first_file_expiry_ms
        };
        let deals = self.file_deals.iter().chain(self.first_entry.as_ref().map(|(deal, _)| deal));
        let deals = deals.filter(|deal| deal.expires_at_ms <= self.end_ms && self.is_outlived(deal));
        let expired_at_ms = self.restorable_files.first().map(|_| self.now_ms);
        deals.filter(precedes_files).map(|deal| deal.expires_at_ms).chain(expired_at_ms).min()
    }

    /// Returns whether the catalog needs a renewal even if no file gets a new deal.
    pub fn is_due(&self) -> bool {
        !self.list_due_files(false).is_empty() || self.find_due_position(false).is_some()
    }

    fn is_outlived(&self, deal: &DealEntry) -> bool {
        deal.expires_at_ms.max(self.now_ms) < self.max_expiry_ms
    }

    fn find_due_position(&self, has_new_deals: bool) -> Option<LogPosition> {
        let (deal, position) = self.first_entry.as_ref()?;
        let is_due = deal.expires_at_ms <= self.end_ms && (has_new_deals || self.is_outlived(deal));
        (is_due && can_extend_term(deal, self.term_ms, self.now_ms)).then_some(*position)
    }

    /// Lists the id, the size and the next sequence of each file to store again.
    ///
    /// Once one file is due, all in the second half of their term are, so that they share one commit.
    fn list_due_files(&self, has_new_deals: bool) -> Vec<(FileId, u64, u32)> {
        let deals = self.file_deals.iter().filter(|deal| has_new_deals || self.is_outlived(deal));
        let deals = deals.filter(|deal| can_extend_term(deal, self.term_ms, self.now_ms));
        let is_recent = |deal: &DealEntry| has_most_of_term_left(deal, self.now_ms);
        let is_due = |deal: &DealEntry| deal.expires_at_ms <= self.end_ms && !(deal.sequence > 0 && is_recent(deal));
        let has_due_file = deals.clone().any(is_due);
        let due_deals = deals.filter(|deal| is_due(deal) || has_due_file && !is_recent(deal));
        let expired_files = self.restorable_files.iter().map(|&(file_id, size)| (file_id, size, 0));
        expired_files.chain(due_deals.map(|deal| (deal.file_id, deal.size, deal.sequence + 1))).collect()
    }
}

/// The record's key derives from the deal, so concurrent renewals of one file list one charge.
fn describe_charge(file_id: FileId, time_ms: u64, price: Credits) -> Change {
    let mut change = Change::default();
    // A statement counts each id once, and the file's own id names its first payment.
    let charge_id = zinvault_ledger::codec::hash_value("renewal-charge", &(file_id, time_ms));
    change.add_charge(&Charge { time_ms, previous_id: Some(charge_id), price });
    change
}

impl Catalog {
    /// Like [`Catalog::fetch_terms`], for the log entries alone. They are due as soon as any file gets a new deal.
    pub fn get_entry_terms(&self, term_ms: u64) -> CatalogTerms {
        let first_entry = self.snapshot.lock().log.first_entry;
        CatalogTerms {
            first_entry,
            end_ms: u64::MAX,
            term_ms,
            now_ms: get_current_time_ms(),
            ..CatalogTerms::default()
        }
    }

    /// Looks up the terms of the last fetched state. Those that end by `end_ms` are due, and a new one lasts `term_ms`.
    pub async fn fetch_terms(&self, end_ms: u64, term_ms: u64) -> CatalogTerms {
        let (snapshot, now_ms) = (self.snapshot.lock().clone(), get_current_time_ms());
        let mut terms =
            CatalogTerms { max_expiry_ms: snapshot.compute_max_expiry(), end_ms, ..self.get_entry_terms(term_ms) };
        let has_log_gap = snapshot.log.has_expired_location || snapshot.log.error.is_some();
        let find_deal = |(file_id, needed_until_ms): (FileId, u64)| async move {
            (file_id, needed_until_ms, self.store.find_deal(self.account.id, file_id).await)
        };
        let files = self.list_own_files(&snapshot, &mut terms).await;
        let mut results = futures::stream::iter(files).map(find_deal).buffered(MAX_CONCURRENT_RENEWALS).boxed();
        while let Some((file_id, needed_until_ms, result)) = results.next().await {
            match result {
                Ok(deal) => terms.file_deals.push(deal),
                Err(ClientError::NotFound { .. }) if needed_until_ms <= now_ms => {}
                Err(ClientError::NotFound { .. }) => match self.reader.read_file(file_id).await {
                    Ok(_) if has_log_gap => {
                        let cause = "it has expired, and missing log entries may have deleted paths of its cached copy";
                        terms.error = Some(build_read_error(file_id, cause));
                    }
                    Ok(bytes) => terms.restorable_files.push((file_id, bytes.len() as u64)),
                    Err(error) => terms.error = Some(build_read_error(file_id, error)),
                },
                Err(error) => terms.error = Some(build_read_error(file_id, error)),
            }
        }
        terms
    }

    /// Lists the files that `snapshot` needs, each with the time until which readers take its absence for an error.
    async fn list_own_files(&self, snapshot: &Snapshot, terms: &mut CatalogTerms) -> BTreeMap<FileId, u64> {
        let head = &snapshot.head;
        let runs = Vec::from_iter(head.list_runs().chain(head.merges.iter().filter_map(|merge| merge.output)));
        let mut files = BTreeMap::from_iter(head.unread_files.iter().map(|file| (file.file_id, 0)));
        for run in runs.iter().filter(|run| !run.is_tombstone()).collect::<Vec<_>>() {
            let mut file_ids = Vec::from_iter(run.root.file_id);
            match self.reader.list_earlier_parts(run).await {
                Ok(part_ids) => file_ids.extend(part_ids),
                Err(ClientError::NotFound { .. }) => {}
                Err(error) => terms.error = Some(build_read_error(run.root.file_id.unwrap_or_default(), error)),
            }
            for file_id in file_ids {
                let needed_until_ms = files.entry(file_id).or_default();
                *needed_until_ms = run.max_expiry_ms.max(*needed_until_ms);
            }
        }
        let max_expiry_ms = runs.iter().map(|run| run.max_expiry_ms).max().unwrap_or(0);
        files.extend(snapshot.file_ids.iter().map(|&file_id| (file_id, max_expiry_ms)));
        files
    }

    /// Computes the price of renewing what is due in `terms`, and of publishing `draft` with it.
    pub async fn quote_renewal(
        &self,
        terms: &CatalogTerms,
        has_new_deals: bool,
        mut draft: Draft,
    ) -> Result<Credits, ClientError> {
        let (due_files, mut price) = (terms.list_due_files(has_new_deals), 0);
        if has_new_deals || !due_files.is_empty() {
            draft.add_change(self.get_local_view().copy_settings().await);
        }
        for (file_id, size, _) in due_files {
            price += self.store.compute_price(size);
            draft.add_change(describe_charge(file_id, terms.now_ms, 0));
        }
        if terms.find_due_position(has_new_deals).is_some() {
            price += Box::pin(self.quote_checkpoint()).await?;
        }
        Ok(price + self.quote_draft(draft)?)
    }

    /// Stores the due files of `terms` again, queues their charges, and absorbs the due entries. One failure stops no other.
    ///
    /// `has_new_deals` says that listed files are being renewed, which will outlive every catalog file. It also queues
    /// the settings, so that they outlast those files and any overridden setting in a renewed catalog file.
    pub async fn renew_own_files(&self, terms: &mut CatalogTerms, has_new_deals: bool) -> Result<(), ClientError> {
        let due_files = terms.list_due_files(has_new_deals);
        if has_new_deals || !due_files.is_empty() {
            self.queue_change(self.get_local_view().copy_settings().await);
        }
        let due_position = terms.find_due_position(has_new_deals);
        terms.first_entry.take_if(|_| due_position.is_some());
        terms.restorable_files.clear();
        terms.file_deals.retain(|deal| due_files.iter().all(|(file_id, ..)| *file_id != deal.file_id));
        let renew_file = |(file_id, _, sequence): (FileId, u64, u32)| async move {
            let bytes = self.reader.read_file(file_id).await.map_err(|error| build_read_error(file_id, error))?;
            let deal = self.store.write_file(&self.account, bytes, sequence).await?;
            self.queue_change(describe_charge(file_id, deal.recorded_at_ms, deal.price));
            Ok(())
        };
        let results = futures::stream::iter(due_files).map(renew_file).buffer_unordered(MAX_CONCURRENT_RENEWALS);
        let checkpoint = OptionFuture::from(due_position.map(|position| self.absorb_location(position).boxed()));
        let (results, checkpoint_result) = tokio::join!(results.collect::<Vec<_>>().boxed(), checkpoint);
        results.into_iter().chain(checkpoint_result).collect()
    }
}
