//! Finds a file's receipts. The earliest one proves the filing date, so it is the default.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::{AccountId, FileId};

use super::{Receipt, ReceiptProofs, VolumeProof};
use crate::file_status::RECEIPT_ATTEMPT_COUNT;
use crate::lookup::{DealState, UnverifiedReceipt};
use crate::wire::ChainProofRequest;
use crate::{Client, ClientError};

const MAX_CONCURRENT_VERIFICATIONS: usize = 16;

/// Where the proofs of a saved deal come from.
enum ProofSource {
    Holder(Box<UnverifiedReceipt>),
    Catalog(Box<ReceiptProofs>),
}

fn build_pending_error(file_id: FileId) -> ClientError {
    ClientError::Unavailable(format!("file {file_id} is recorded but not saved yet"))
}

impl Client {
    /// Fetches and verifies the earliest receipt of `account_id`, or of any account. A pending file is an error.
    pub async fn get_receipt(&self, file_id: FileId, account_id: Option<AccountId>) -> Result<Receipt, ClientError> {
        self.find_receipt(file_id, account_id).await?.ok_or_else(|| build_pending_error(file_id))
    }

    /// Like [`Client::get_receipt`], with `None` for a pending file.
    pub async fn find_receipt(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<Option<Receipt>, ClientError> {
        Ok(self.search_receipts(file_id, account_id, 1).await?.pop())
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
        let receipts = self.search_receipts(file_id, account_id, usize::MAX).await?;
        if receipts.is_empty() { Err(build_pending_error(file_id)) } else { Ok(receipts) }
    }

    async fn search_receipts(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
        max_count: usize,
    ) -> Result<Vec<Receipt>, ClientError> {
        let mut attempt_count = 0;
        loop {
            let mut deals = self.find_saved_deals(file_id, account_id).await?;
            deals.sort_by_key(|(entry, _)| (entry.height, entry.account_id));
            let receipts: Vec<_> = deals.into_iter().take(max_count).map(|(_, it)| self.verify_proofs(it)).collect();
            attempt_count += 1;
            match futures::stream::iter(receipts).buffered(MAX_CONCURRENT_VERIFICATIONS).try_collect().await {
                Err(_) if attempt_count < RECEIPT_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
    }

    async fn find_saved_deals(
        &self,
        file_id: FileId,
        account_id: Option<AccountId>,
    ) -> Result<Vec<(DealEntry, ProofSource)>, ClientError> {
        let mut search = self.lookup.search_volumes(file_id, account_id, usize::MAX).await;
        search.deals.retain(|deal| !matches!(deal.state, DealState::Voided));
        if search.deals.is_empty() {
            return Err(search.into_error(file_id));
        }
        let (status, confirmation_depth) = (self.light_client.get_status().await?, self.network().confirmation_depth());
        let (mut deals, mut min_sequences) = (Vec::new(), BTreeMap::<AccountId, u32>::new());
        for deal in search.deals {
            if let DealState::Saved(receipt) = deal.state
                && receipt.is_buried(&status, confirmation_depth)
            {
                let min_sequence = min_sequences.entry(deal.entry.account_id).or_insert(u32::MAX);
                *min_sequence = deal.entry.sequence.min(*min_sequence);
                deals.push((deal.entry, ProofSource::Holder(receipt)));
            }
        }
        for (account_id, min_sequence) in min_sequences {
            if min_sequence > 0
                && let Some(catalog) = self.catalogs.find_catalog(&account_id)
                && let Some(file) = catalog.get_recent_view().await.find_file(&file_id).await
                && let Some(proofs) = file.first_receipt.filter(|proofs| proofs.deal.entry.sequence < min_sequence)
            {
                deals.push((proofs.deal.entry, ProofSource::Catalog(proofs)));
            }
        }
        Ok(deals)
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
