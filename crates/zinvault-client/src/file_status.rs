//! What the ledger says about one file: its deal, its receipt, its current copies and its price.

use std::sync::Arc;

use serde::Serialize;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::declaration::Declaration;
use zinvault_ledger::ids::{AccountId, Credits, FileId, OperatorId, VolumeId};
use zinvault_ledger::operator::Operator;
use zinvault_ledger::standby::Protection;

use crate::lookup::{DealState, FoundDeal, get_max_saved_count};
use crate::receipt::Receipt;
use crate::time::{format_timestamp, get_current_time_ms};
use crate::wire::{ErrorCode, WireError};
use crate::{Client, ClientError, FileDigest, Progress};

/// A holder that sent an invalid receipt is avoided in the next attempt, so this many reach an honest one.
pub(crate) const RECEIPT_ATTEMPT_COUNT: usize = 3;
/// The most unreachable volumes of one file for which a status asks other nodes.
const MAX_RECOVERED_VOLUMES: usize = 4;

/// A deal in a final block.
#[derive(Debug, Clone)]
pub struct FileDeal {
    pub volume_id: VolumeId,
    /// Proven only if there is a receipt.
    pub entry: DealEntry,
    /// Absent while the file is pending.
    pub receipt: Option<Receipt>,
    /// Set unless a complete search has found no deal with a later expiry.
    pub may_be_renewed: bool,
}

impl From<Receipt> for FileDeal {
    fn from(receipt: Receipt) -> Self {
        Self {
            volume_id: receipt.saved().volume_id,
            entry: *receipt.entry(),
            receipt: Some(receipt),
            may_be_renewed: true,
        }
    }
}

/// Whether a file has a receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    Pending,
    Saved,
}

/// Whether a saved file can be read now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    /// Nodes have given this client the file's last four segments, from a copy or from parity.
    Available,
    /// No node has given this client one of those segments, or one that a salvaged copy lacks.
    Unreachable,
    /// The paid term has ended, so the holders may delete the file.
    Expired,
    /// Only the accounts that stored the file may read it.
    Withheld,
}

/// A recorded sealed copy of an operator in good standing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ReplicaStatus {
    pub operator_id: OperatorId,
    pub owner_id: AccountId,
    #[serde(flatten)]
    pub declaration: DeclaredFields,
}

impl From<&Operator> for ReplicaStatus {
    fn from(operator: &Operator) -> Self {
        Self { operator_id: operator.id, owner_id: operator.owner_id, declaration: (&operator.declaration).into() }
    }
}

/// What an operator declares about itself, which nobody has checked. An undeclared field is `None`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct DeclaredFields {
    pub name: Option<String>,
    pub site: Option<String>,
    pub region: Option<String>,
}

impl From<&Declaration> for DeclaredFields {
    fn from(Declaration { name, site, region }: &Declaration) -> Self {
        let [name, site, region] = [name, site, region].map(|text| (!text.is_empty()).then(|| text.clone()));
        Self { name, site, region }
    }
}

/// One file as of the last final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct FileStatus {
    pub file_id: FileId,
    pub size: u64,
    pub state: FileState,
    pub replicas: Vec<ReplicaStatus>,
    /// The further copies that protect the file until parity does.
    pub standbys: Vec<ReplicaStatus>,
    /// What keeps the file if all of `replicas` are lost. Absent unless the file is saved and held.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protection: Option<Protection>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub volume_id: Option<VolumeId>,
    /// Absent while the file is pending.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub availability: Option<Availability>,
    /// The end of the paid term, in RFC 3339 form. Absent while the file is pending.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<String>,
    /// Set if the search for a renewal has failed, so that the term may end later than `expires_at`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_be_renewed: bool,
    /// Known only to the process that is uploading the file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<Progress>,
}

impl FileStatus {
    /// Describes a pending file whose deal is in no final block yet.
    pub fn new_unrecorded(file_id: FileId, size: u64) -> Self {
        Self {
            file_id,
            size,
            state: FileState::Pending,
            replicas: Vec::new(),
            standbys: Vec::new(),
            protection: None,
            volume_id: None,
            availability: None,
            expires_at: None,
            may_be_renewed: false,
            progress: None,
        }
    }
}

impl Client {
    /// Finds the saved deal with the latest expiry, or else a pending one, of `account_id` or of any account.
    pub async fn find_deal(&self, file_id: FileId, account_id: Option<AccountId>) -> Result<FileDeal, ClientError> {
        let mut attempt_count = 0;
        loop {
            let current = self.find_current_deals(file_id, account_id, get_max_saved_count(account_id)).await?;
            let best_deal = current.deals.into_iter().max_by_key(FoundDeal::get_rank);
            let FoundDeal { volume_id, entry, state } = best_deal.ok_or(ClientError::NotFound { file_id })?;
            let DealState::Saved(receipt) = state else {
                return current
                    .error
                    .map_or(Ok(FileDeal { volume_id, entry, receipt: None, may_be_renewed: false }), Err);
            };
            let may_be_renewed = current.error.is_some();
            attempt_count += 1;
            match receipt.verify(&self.proofs).await {
                Err(_) if attempt_count < RECEIPT_ATTEMPT_COUNT => {}
                result => return Ok(FileDeal { may_be_renewed, ..result?.into() }),
            }
        }
    }

    /// Like [`Client::find_deal`] for any account, and only for [`Client::get_deal_status`].
    ///
    /// While all copies of an old file are unreachable, only the ledger has a proof. It may name a later block than the
    /// file's receipt, so it must not be handed out as one.
    pub async fn find_status_deal(&self, file_id: FileId) -> Result<FileDeal, ClientError> {
        let error = match self.find_deal(file_id, None).await {
            Err(error @ ClientError::Unavailable(_)) => error,
            result => return result,
        };
        let search = Box::pin(self.lookup.search_volumes(file_id, None, get_max_saved_count(None))).await;
        let volume_ids =
            search.failed_volumes.iter().map(|(location, _)| location.volume_id).take(MAX_RECOVERED_VOLUMES);
        let results =
            futures::future::join_all(volume_ids.map(|id| self.lookup.recover_saved_deals(file_id, id))).await;
        let deals = results.into_iter().flatten().flatten().chain(search.deals);
        match deals.max_by_key(FoundDeal::get_rank).map(|deal| deal.state) {
            Some(DealState::Saved(receipt)) => receipt.verify(&self.proofs).await.map(FileDeal::from),
            _ => Err(error),
        }
    }

    /// Proves `receipt` again from the newest final block, so that a current checkpoint verifies it.
    ///
    /// Every node keeps the headers for this, so it needs no holder and also works after the file has expired.
    pub async fn refresh_receipt(&self, receipt: &Receipt) -> Result<Receipt, ClientError> {
        let fetch_proof = async |request| self.proofs.fetch_current_proof(request).await.map(|chain| (request, chain));
        let chains = futures::future::try_join_all(receipt.list_chain_requests().into_iter().map(fetch_proof)).await?;
        receipt.replace_chain_proofs(&chains.into_iter().collect()).map_err(|error| {
            let message = format!("the receipt is not on the network's final chain: {error}");
            ClientError::Refused(WireError::new(ErrorCode::InvalidReceipt, message))
        })
    }

    /// Returns what an upload would cost `account_id` now: nothing if it has a live deal for the file.
    pub async fn quote_price(&self, account_id: AccountId, digest: &FileDigest) -> Result<Credits, ClientError> {
        let live_deal = self.find_live_deal(account_id, digest.file_id).await?;
        self.light_client.refresh_prices().await?;
        Ok(if live_deal.is_some() { 0 } else { self.network().compute_price(digest.size) })
    }

    /// Finds the unproven deal that an upload by `account_id` would continue with.
    pub async fn find_live_deal(
        &self,
        account_id: AccountId,
        file_id: FileId,
    ) -> Result<Option<DealEntry>, ClientError> {
        let search = self.lookup.find_deals(file_id, Some(account_id)).await;
        let live_deals = search.deals.iter().filter(|deal| deal.is_reusable(get_current_time_ms()));
        if let Some(deal) = live_deals.max_by_key(|deal| deal.get_rank()) {
            return Ok(Some(deal.entry));
        }
        match search.into_error(file_id) {
            ClientError::NotFound { .. } => Ok(None),
            error => Err(error),
        }
    }

    /// Lists the current copies of the file of `deal`, from proven ledger state, and tests whether it is readable.
    pub async fn get_deal_status(self: &Arc<Self>, deal: &FileDeal) -> Result<FileStatus, ClientError> {
        let access = Box::pin(self.check_read_access(deal.entry.file_id, None));
        let (volume, access) = tokio::join!(self.state.volumes.run_query(deal.volume_id), access);
        let (volume, is_withheld) = (volume?, access.is_err_and(|error| error.is_withheld()));
        let availability = Box::pin(async {
            match deal.receipt {
                None => None,
                Some(_) if deal.entry.expires_at_ms <= get_current_time_ms() => Some(Availability::Expired),
                Some(_) if is_withheld => Some(Availability::Withheld),
                Some(_) if self.probe_segments(&deal.entry, volume.as_ref()).await => Some(Availability::Available),
                Some(_) => Some(Availability::Unreachable),
            }
        });
        let source_ids = volume.as_ref().map(|volume| volume.list_source_ids());
        let operators = source_ids.clone().map(|ids| Box::pin(self.light_client.fetch_operators(ids, false)));
        let (availability, operators) = tokio::join!(availability, futures::future::OptionFuture::from(operators));
        let (mut volume, operators) = (volume, operators.transpose()?.unwrap_or_default());
        // The ledger may mark the copies of a suspended operator only minutes later.
        for operator_id in source_ids.iter().flatten() {
            if operators.get(operator_id).is_none_or(Operator::has_suspended_copies) {
                volume.iter_mut().for_each(|volume| volume.exclude_copies_of(operator_id));
            }
        }
        let describe_copy = |operator_id| operators.get(&operator_id).map(ReplicaStatus::from);
        let copy_ids =
            volume.iter().flat_map(|it| it.list_file_copy_ids(deal.entry.first_chunk..deal.entry.end_chunk()));
        let standbys = volume.iter().flat_map(|volume| volume.list_checked_standbys(deal.entry.end_chunk()));
        let protection =
            match volume.as_ref().filter(|_| deal.receipt.is_some()).and_then(|volume| volume.find_protection()) {
                // The probe has tried to decode the file. The ledger learns of damage only from a failed audit.
                Some(Protection::Parity) if availability == Some(Availability::Unreachable) => Some(Protection::None),
                protection => protection,
            };
        Ok(FileStatus {
            standbys: standbys.filter_map(|standby| describe_copy(standby.operator_id)).collect(),
            protection,
            availability,
            expires_at: availability.map(|_| format_timestamp(deal.entry.expires_at_ms)),
            may_be_renewed: deal.may_be_renewed,
            state: if deal.receipt.is_some() { FileState::Saved } else { FileState::Pending },
            replicas: copy_ids.filter_map(describe_copy).collect(),
            volume_id: Some(deal.volume_id),
            ..FileStatus::new_unrecorded(deal.entry.file_id, deal.entry.size)
        })
    }
}
