//! The unit in which records travel and enter blocks, and its checks that need no state.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::codec::hash_value;
use crate::crypto::{SignatureCheck, verify_signatures};
use crate::error::{FormatError, ensure};
use crate::ids::NetworkId;
use crate::records::{
    AccountAction, AccountRecord, AuditDemand, DealBatch, OperatorAction, OperatorRecord, SealBatch, Signable, Signed,
    SignedDeposit,
};
use crate::withholding::WithholdingBatch;

/// The limit on the output of `codec::encode` for one batch.
pub const MAX_BATCH_LENGTH: usize = 1 << 20;
/// The most deals, seal records or attestations in one batch.
pub const MAX_BATCH_RECORDS: usize = 4_096;
/// The most seal records of one volume in one batch.
pub const MAX_VOLUME_RECORDS: usize = 8;
/// The most positions that a demand names.
pub const MAX_DEMAND_POSITIONS: usize = 32;
/// The most operators of which one record requests a heartbeat.
pub const MAX_HEARTBEAT_REQUESTS: usize = 8;
/// Above the confirmations that the largest parity groups require of an answer.
const MAX_CONFIRMATIONS: usize = 1_024;
/// The limit on addresses and payment references, in bytes.
pub const MAX_TEXT_LENGTH: usize = 256;

/// Records that are gossiped together and that a block names by one hash.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a batch is stored behind an `Arc`")]
pub enum Batch {
    Deals(DealBatch),
    Seals(Signed<SealBatch>),
    Operator(Signed<OperatorRecord>),
    Account(Signed<AccountRecord>),
    Deposit(SignedDeposit),
    Withholding(WithholdingBatch),
}

impl Batch {
    /// Computes the hash by which blocks name the batch. It covers signatures and proofs.
    pub fn compute_hash(&self) -> Hash {
        hash_value("batch", self)
    }

    /// Computes the leaf under a header's `records_root`, which excludes the batch's signatures and chunk proofs.
    pub fn compute_record_leaf(&self) -> Hash {
        match self {
            Self::Deals(batch) => {
                let holders = batch.acknowledgements.each_ref().map(|ack| (ack.operator_id, &ack.accepted_bitmap));
                let content = (DealBatch::hash_deals(batch.volume_id, &batch.deals), holders);
                match batch.compute_median_clock_ms() {
                    clock_ms if batch.has_presealed_roots() => {
                        let roots = batch.acknowledgements.each_ref().map(|ack| ack.presealed_root);
                        hash_value("presealed-deals-leaf", &(content, clock_ms, roots))
                    }
                    Some(clock_ms) => hash_value("timed-deals-leaf", &(content, clock_ms)),
                    None => hash_value("deals-leaf", &content),
                }
            }
            Self::Seals(signed) => hash_value("seals-leaf", &signed.body),
            Self::Operator(Signed { body, .. }) => match (&body.action, body.action.as_answer()) {
                (_, Some(answer)) => {
                    hash_value("answer-leaf", &(body.operator_id, answer.volume_id, answer.obligation_id))
                }
                (OperatorAction::ReportBadChunk(report) | OperatorAction::ReportFraud { report, .. }, _) => {
                    hash_value("bad-chunk-leaf", &(body.operator_id, report.volume_id, report.holder_id))
                }
                _ => hash_value("operator-leaf", body),
            },
            Self::Account(signed) => hash_value("account-leaf", &signed.body),
            Self::Deposit(signed) => hash_value("deposit-leaf", &signed.deposit),
            Self::Withholding(batch) => hash_value("withholding-leaf", &batch.record),
        }
    }

    /// Checks limits and all signatures. The result is the same on every node and every fork.
    pub fn verify(self, network_id: &NetworkId) -> Result<VerifiedBatch, FormatError> {
        let verified = Arc::new(self).check_limits()?;
        ensure!(verify_signatures(&verified.batch().list_signature_checks(network_id)), FormatError::BadSignature);
        Ok(verified)
    }

    /// Does [`Batch::verify`] for each of `batches`. Unless one is forged, their signatures share one verification.
    pub fn verify_all(batches: &[Arc<Self>], network_id: &NetworkId) -> Vec<Result<VerifiedBatch, FormatError>> {
        let list_checks =
            |batch: &Arc<Self>| Ok((batch.clone().check_limits()?, batch.list_signature_checks(network_id)));
        let unverified: Vec<Result<_, FormatError>> = batches.iter().map(list_checks).collect();
        let all_checks: Vec<_> = unverified.iter().flatten().flat_map(|(_, checks)| checks).copied().collect();
        let are_all_valid = verify_signatures(&all_checks);
        let finish = |(batch, checks): (VerifiedBatch, Vec<_>)| {
            (are_all_valid || verify_signatures(&checks)).then_some(batch).ok_or(FormatError::BadSignature)
        };
        unverified.into_iter().map(|result| result.and_then(finish)).collect()
    }

    /// Checks everything but the signatures.
    fn check_limits(self: Arc<Self>) -> Result<VerifiedBatch, FormatError> {
        self.validate_format()?;
        let unverified = VerifiedBatch::assume_verified(self);
        check_length("batch", unverified.encoded_length(), 0, MAX_BATCH_LENGTH).map(|()| unverified)
    }

    fn list_signature_checks(&self, network_id: &NetworkId) -> Vec<SignatureCheck> {
        match self {
            Self::Deals(batch) => {
                let deals_hash = DealBatch::hash_deals(batch.volume_id, &batch.deals);
                let holder_checks = batch.acknowledgements.iter().map(|ack| ack.to_check(network_id, &deals_hash));
                holder_checks.chain(batch.list_acknowledged_deals().map(|deal| deal.to_check(network_id))).collect()
            }
            Self::Seals(signed) => vec![signed.to_check(network_id)],
            Self::Operator(signed) => {
                let mut checks = vec![signed.to_check(network_id)];
                if let OperatorAction::AnswerWithheldAudit(answer) = &signed.body.action {
                    let digest = answer.confirmation.compute_digest(network_id);
                    checks.extend(answer.signers.iter().map(|signer| signer.to_check(digest)));
                }
                checks
            }
            Self::Account(signed) => match &signed.body.action {
                AccountAction::RegisterOperator { keys, .. }
                | AccountAction::RegisterDeclaredOperator { keys, .. }
                | AccountAction::RotateOperatorKeys { keys, .. } => {
                    vec![signed.to_check(network_id), keys.to_check(network_id, &signed.body.account_id)]
                }
                _ => vec![signed.to_check(network_id)],
            },
            Self::Withholding(batch) => batch.list_signature_checks(network_id),
            Self::Deposit(signed) => {
                let digest = signed.deposit.compute_digest(network_id);
                signed.signers.iter().map(|signer| signer.to_check(digest)).collect()
            }
        }
    }

    fn validate_format(&self) -> Result<(), FormatError> {
        match self {
            Self::Deals(batch) => validate_deal_batch(batch),
            Self::Seals(signed) => validate_seal_batch(&signed.body),
            Self::Operator(signed) => match &signed.body.action {
                OperatorAction::DemandAudit(demand) => validate_demand(demand),
                OperatorAction::RecordSalvage { record, prefix_proof } => record.validate_format(prefix_proof.as_ref()),
                OperatorAction::AnswerWithheldAudit(answer) => {
                    check_length("signers", answer.signers.len(), 0, MAX_CONFIRMATIONS)
                }
                OperatorAction::RequestHeartbeats(operator_ids) => {
                    check_length("operator_ids", operator_ids.len(), 1, MAX_HEARTBEAT_REQUESTS)?;
                    check_distinct("operator_ids", operator_ids)
                }
                _ => Ok(()),
            },
            Self::Account(signed) => validate_account_action(&signed.body.action),
            Self::Withholding(batch) => batch.validate_format(),
            Self::Deposit(SignedDeposit { deposit, signers }) => {
                ensure!(deposit.first_key.is_valid(), FormatError::InvalidKey);
                check_distinct("signers", signers.iter().map(|signer| signer.key))?;
                check_length("reference", deposit.reference.len(), 0, MAX_TEXT_LENGTH)
            }
        }
    }
}

fn validate_deal_batch(batch: &DealBatch) -> Result<(), FormatError> {
    check_length("deals", batch.deals.len(), 1, MAX_BATCH_RECORDS)?;
    let bitmap_length = batch.deals.len().div_ceil(8);
    for acknowledgement in &batch.acknowledgements {
        check_length("accepted_bitmap", acknowledgement.accepted_bitmap.len(), bitmap_length, bitmap_length)?;
    }
    check_distinct("acknowledgements", batch.acknowledgements.iter().map(|ack| ack.operator_id))
}

fn validate_seal_batch(batch: &SealBatch) -> Result<(), FormatError> {
    check_length("records", batch.records.len(), batch.attestations.is_empty().into(), MAX_BATCH_RECORDS)?;
    check_length("attestations", batch.attestations.len(), 0, MAX_BATCH_RECORDS)?;
    ensure!(batch.attestations.is_sorted(), FormatError::Unsorted { field: "attestations" });
    for record in &batch.records {
        let (sealed_chunk_count, chunk_count) = (record.sealed_chunk_count, record.prefix.chunk_count);
        ensure!(
            (1..=chunk_count).contains(&sealed_chunk_count),
            FormatError::SealOutsidePrefix { sealed_chunk_count, chunk_count }
        );
    }
    batch
        .list_record_runs()
        .try_for_each(|run| check_length("records of one volume", run.len(), 1, MAX_VOLUME_RECORDS))?;
    check_distinct("records", batch.list_record_runs().map(|run| run[0].volume_id))
}

fn validate_demand(demand: &AuditDemand) -> Result<(), FormatError> {
    check_length("positions", demand.positions.len(), 0, MAX_DEMAND_POSITIONS)
}

fn validate_account_action(action: &AccountAction) -> Result<(), FormatError> {
    match action {
        AccountAction::Withdraw { reference, .. } => check_length("reference", reference.len(), 0, MAX_TEXT_LENGTH),
        AccountAction::RotateKey { new_key } | AccountAction::CommitCatalog { new_key: Some(new_key), .. } => {
            new_key.is_valid().then_some(()).ok_or(FormatError::InvalidKey)
        }
        AccountAction::CommitCatalog { new_key: None, .. } | AccountAction::CommitWholeLog { .. } => Ok(()),
        AccountAction::DemandAudit(demand) => validate_demand(demand),
        AccountAction::RegisterOperator { keys, profile } => keys.keys.validate().and(profile.validate_format()),
        AccountAction::UpdateOperator { profile, .. } => profile.validate_format(),
        AccountAction::RegisterDeclaredOperator { keys, profile, declaration } => {
            keys.keys.validate().and(profile.validate_format()).and(declaration.validate_format())
        }
        AccountAction::UpdateDeclaredOperator { profile, declaration, .. } => {
            profile.validate_format().and(declaration.validate_format())
        }
        AccountAction::RotateOperatorKeys { keys, .. } => keys.keys.validate(),
        AccountAction::ApproveChanges { changes, .. } => {
            changes.0.keys().try_for_each(|name| check_length("parameter name", name.len(), 1, MAX_TEXT_LENGTH))
        }
        AccountAction::StartMaintenance { .. } | AccountAction::EndMaintenance { .. } => Ok(()),
        AccountAction::WithdrawApproval { .. } => Ok(()),
        AccountAction::SetManifest { .. } | AccountAction::ExitOperator { .. } | AccountAction::ConsumeNonce => Ok(()),
    }
}

pub(crate) fn check_length(field: &'static str, length: usize, min: usize, max: usize) -> Result<(), FormatError> {
    (min..=max).contains(&length).then_some(()).ok_or(FormatError::WrongLength { field, length, min, max })
}

pub(crate) fn check_distinct<T: Ord>(
    field: &'static str,
    items: impl IntoIterator<Item = T>,
) -> Result<(), FormatError> {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|item| seen.insert(item)).then_some(()).ok_or(FormatError::Duplicate { field })
}

/// A batch that has passed [`Batch::verify`], with its hashes. Clones share the batch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedBatch {
    hash: Hash,
    record_leaf: Hash,
    pub(crate) encoded_length: usize,
    batch: Arc<Batch>,
    /// Set only by `test_utils::trust_audit_answer`.
    pub(crate) is_answer_trusted: bool,
}

impl VerifiedBatch {
    /// Skips verification, for a batch from the node's own database or from a simulation.
    pub fn assume_verified(batch: impl Into<Arc<Batch>>) -> Self {
        let batch = batch.into();
        let encoded_length = borsh::object_length(&batch).map_or(usize::MAX, |length| length + 1);
        Self {
            hash: batch.compute_hash(),
            record_leaf: batch.compute_record_leaf(),
            encoded_length,
            batch,
            is_answer_trusted: false,
        }
    }

    /// Returns the batch.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// Returns the shared batch.
    pub fn to_shared(&self) -> Arc<Batch> {
        self.batch.clone()
    }

    /// Returns [`Batch::compute_hash`].
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Returns [`Batch::compute_record_leaf`].
    pub fn record_leaf(&self) -> Hash {
        self.record_leaf
    }

    /// Returns the length of the batch's encoding.
    pub fn encoded_length(&self) -> usize {
        self.encoded_length
    }
}
