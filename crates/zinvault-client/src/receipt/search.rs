//! Finds a file's receipts. The earliest one proves the filing date, so it is the default.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId};

use super::current_deals::CurrentDeals;
use super::{Receipt, ReceiptProofs, VolumeProof};
use crate::file_status::RECEIPT_ATTEMPT_COUNT;
use crate::lookup::{DealState, FoundDeal, UnverifiedReceipt};
use crate::wire::ChainProofRequest;
use crate::{Client, ClientError, PastDeals};

const MAX_CONCURRENT_VERIFICATIONS: usize = 16;
/// Bounds the wait for the blocks that confirm a saved file.
const MAX_TIME_UNITS_PER_CONFIRMATION: u32 = 3;

/// Where the proofs of a saved deal come from.
enum ProofSource {
    Holder(Box<UnverifiedReceipt>),
    Catalog(Box<ReceiptProofs>),
}

/// The receipts that a search found, earliest first. The other fields are those of [`CurrentDeals`].
pub(crate) struct ReceiptSearch {
    pub receipts: Vec<Receipt>,
    pub error: Option<ClientError>,
    pub omissions: Vec<String>,
}

impl ReceiptSearch {
    /// Returns all receipts of `file_id`, which are at least one.
    fn into_receipts(self, file_id: FileId) -> Result<Vec<Receipt>, ClientError> {
        let Self { receipts, error, .. } = self;
        error.or_else(|| receipts.is_empty().then(|| build_pending_error(file_id))).map_or(Ok(receipts), Err)
    }
}

pub(crate) fn build_pending_error(file_id: FileId) -> ClientError {
    ClientError::Unavailable(format!("file {file_id} is recorded but not saved yet"))
}

impl Client {
    /// Fetches and verifies the earliest receipt of `account_id`, or of any account.
    ///
    /// A pending file is an error, and so is an unreachable volume or catalog that may have an earlier deal.
    pub async fn get_receipt(&self, file_id: FileId, account_id: Option<AccountId>) -> Result<Receipt, ClientError> {
        self.find_receipt(file_id, account_id).await?.ok_or_else(|| build_pending_error(file_id))
    }

    /// Like [`Client::get_receipt`], with `None` for a pending file.
    pub async fn find_receipt(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<Option<Receipt>, ClientError> {
        let ReceiptSearch { mut receipts, error, .. } = self.search_receipts(file_id, account_id, 1).await?;
        // No volume has an earlier deal of the account than its first.
        let is_first = account_id.is_some() && receipts.first().is_some_and(|receipt| receipt.entry().sequence == 0);
        error.filter(|_| !is_first).map_or(Ok(receipts.pop()), Err)
    }

    /// Like [`Client::get_receipt`], for the deal of [`Client::find_deal`].
    pub async fn get_latest_receipt(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<Receipt, ClientError> {
        self.find_deal(file_id, account_id).await?.receipt.ok_or_else(|| build_pending_error(file_id))
    }

    /// Like [`Client::get_receipt`], for all saved deals, earliest first. The result is never empty.
    ///
    /// Holders keep a receipt for its term. After that, an open catalog supplies the first receipt of a renewed file.
    pub async fn list_receipts(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<Vec<Receipt>, ClientError> {
        self.search_receipts(file_id, account_id, usize::MAX).await?.into_receipts(file_id)
    }

    /// Like [`Client::list_receipts`], for a file in a catalog. Its entry is visible k blocks before its receipt.
    pub async fn wait_for_receipts(&self, file_id: FileId, account_id: AccountId) -> Result<Vec<Receipt>, ClientError> {
        let (network, start_time) = (self.network(), tokio::time::Instant::now());
        let timeout = MAX_TIME_UNITS_PER_CONFIRMATION * network.confirmation_depth() as u32 * network.time_unit();
        loop {
            let search = self.search_receipts(file_id, Some(account_id), usize::MAX).await?;
            if !search.receipts.is_empty() || search.error.is_some() || start_time.elapsed() > timeout {
                return search.into_receipts(file_id);
            }
            tokio::time::sleep(network.time_unit() / 5).await;
        }
    }

    /// Like [`Client::list_receipts`], but omits a first receipt that lies in an unreadable part of the catalog.
    pub async fn list_readable_receipts(
        &self,
        file_id: FileId,
        account_id: AccountId,
    ) -> Result<Vec<Receipt>, ClientError> {
        self.search_readable_receipts(file_id, Some(account_id), usize::MAX).await?.0.into_receipts(file_id)
    }

    /// Verifies the earliest `max_count` saved deals among those that can be reached.
    pub(crate) async fn search_receipts(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        max_count: usize,
    ) -> Result<ReceiptSearch, ClientError> {
        let (mut search, catalog_error) = self.search_readable_receipts(file_id, account_id, max_count).await?;
        if let Some(cause) = catalog_error {
            let message = format!("an unreadable part of the catalog may have the first receipt of {file_id}: {cause}");
            search.error.get_or_insert(ClientError::Unavailable(message.clone()));
            search.omissions.push(message);
        }
        Ok(search)
    }

    /// Also returns why a catalog's first receipt may be missing.
    async fn search_readable_receipts(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        max_count: usize,
    ) -> Result<(ReceiptSearch, Option<ClientError>), ClientError> {
        let mut attempt_count = 0;
        loop {
            let CurrentDeals { deals, error, omissions } =
                Box::pin(self.find_current_deals(file_id, account_id, usize::MAX)).await?;
            let (mut deals, catalog_error) = self.list_proof_sources(file_id, deals).await;
            deals.sort_by_key(|(entry, _)| (entry.height, entry.account_id));
            let receipts: Vec<_> = deals.into_iter().take(max_count).map(|(_, it)| self.verify_proofs(it)).collect();
            attempt_count += 1;
            match futures::stream::iter(receipts).buffered(MAX_CONCURRENT_VERIFICATIONS).try_collect().await {
                Err(_) if attempt_count < RECEIPT_ATTEMPT_COUNT => {}
                result => return result.map(|receipts| (ReceiptSearch { receipts, error, omissions }, catalog_error)),
            }
        }
    }

    /// Adds to `receipts`, which are sorted, the catalog's verified receipts for missing renewals of the first.
    pub(crate) async fn add_expired_renewals(&self, receipts: &mut Vec<Receipt>) {
        let Some(&DealEntry { file_id, account_id, .. }) = receipts.first().map(Receipt::entry) else { return };
        let own_entries = receipts.iter().map(Receipt::entry).filter(|entry| entry.account_id == account_id);
        let sequences = Vec::from_iter(own_entries.map(|entry| entry.sequence));
        let has_gaps = sequences.iter().any(|&sequence| sequence as usize >= sequences.len());
        let Some(history) = self.find_deal_history(&account_id).filter(|_| has_gaps) else { return };
        for proofs in history.fetch_past_deals(&account_id, &file_id).await.renewal_receipts {
            if !sequences.contains(&proofs.deal.entry.sequence) {
                receipts.extend(self.verify_proofs(ProofSource::Catalog(proofs.into())).await);
            }
        }
        receipts.sort_by_key(|receipt| (receipt.entry().height, receipt.entry().account_id));
    }

    async fn list_proof_sources(
        &self,
        file_id: FileId,
        found_deals: Vec<FoundDeal>,
    ) -> (Vec<(DealEntry, ProofSource)>, Option<ClientError>) {
        let (mut deals, mut min_sequences) = (Vec::new(), BTreeMap::<AccountId, u32>::new());
        for deal in found_deals {
            if let DealState::Saved(receipt) = deal.state {
                let min_sequence = min_sequences.entry(deal.entry.account_id).or_insert(u32::MAX);
                *min_sequence = deal.entry.sequence.min(*min_sequence);
                deals.push((deal.entry, ProofSource::Holder(receipt)));
            }
        }
        let mut catalog_error = None;
        for (account_id, min_sequence) in min_sequences {
            let Some(history) = self.find_deal_history(&account_id).filter(|_| min_sequence > 0) else { continue };
            let PastDeals { first_receipt, error, .. } = history.fetch_past_deals(&account_id, &file_id).await;
            if first_receipt.as_ref().is_none_or(|proofs| proofs.deal.entry.sequence > 0) {
                catalog_error = catalog_error.or(error);
            }
            if let Some(proofs) = first_receipt.filter(|proofs| proofs.deal.entry.sequence < min_sequence) {
                deals.push((proofs.deal.entry, ProofSource::Catalog(proofs)));
            }
        }
        (deals, catalog_error)
    }

    async fn verify_proofs(&self, source: ProofSource) -> Result<Receipt, ClientError> {
        let ReceiptProofs { deal, saved } = match source {
            ProofSource::Holder(receipt) => return Box::pin(receipt.verify(&self.proofs)).await,
            ProofSource::Catalog(proofs) => *proofs,
        };
        let request =
            ChainProofRequest { seal_height: saved.saved.seal_height(), outcome_height: saved.outcome_height };
        let volume = VolumeProof::verify(saved, Box::pin(self.proofs.get_proof(request)).await?);
        let receipt = volume.and_then(|volume| Receipt::new(deal, volume));
        receipt.map_err(|error| ClientError::Catalog(format!("the catalog's first receipt is invalid: {error}")))
    }
}
