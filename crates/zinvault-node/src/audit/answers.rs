//! Builds the answer to a demand or a scheduled audit from the sealed bytes.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::obligation::{HitSelector, Obligation, Scan};
use zinvault_ledger::operator::OperatorKeys;
use zinvault_ledger::records::{AuditAnswer, KeyedSignature, OperatorAction, Signable};
use zinvault_ledger::withholding::{Confirmation, ConfirmedAnswer, Confirmers, Exemption};
use zinvault_net::Protocol;
use zinvault_seal::Hash;
use zinvault_store::StoreError;
use zinvault_store::replica::StoredVersion;

use crate::transfer::send_request;
use crate::withholding::{Access, Reader, WithholdingRequest};
use crate::{NodeContext, run_blocking};

/// A dial and a request take this many link delays.
const CONFIRMATION_DELAY_COUNT: u64 = 8;

/// Why this node cannot answer an obligation.
#[derive(Debug, thiserror::Error)]
pub(super) enum AnswerError {
    #[error("no version with replica root {replica_root} is stored")]
    VersionNotStored { replica_root: Hash },
    #[error("the scan has {hit_count} hits, but {required_hit_count} are required")]
    TooFewHits { hit_count: usize, required_hit_count: usize },
    #[error("position {position} is withheld, but was not exempt when the answer was started")]
    Withheld { position: u64 },
    #[error("{count} custodians have confirmed the answer, but {required_count} are required")]
    TooFewConfirmations { count: usize, required_count: usize },
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(super) async fn build_answer(
    context: Arc<NodeContext>,
    holder_id: OperatorId,
    volume_id: VolumeId,
    obligation: Obligation,
) -> Result<OperatorAction, AnswerError> {
    let read_answer = |exemption| {
        let (context, obligation) = (context.clone(), obligation.clone());
        run_blocking(move || read_proofs(&context, volume_id, &obligation, &exemption))
    };
    let complete_answer = read_answer(Exemption::default()).await?;
    if find_withheld_position(&context, &obligation, &complete_answer).await.is_none() {
        return Ok(OperatorAction::AnswerAudit(complete_answer));
    }
    let keyed_hashes =
        obligation.scan.iter().flat_map(|it| complete_answer.hits.iter().map(|hit| it.hash_chunk(&hit.chunk.sealed)));
    let confirmation = Confirmation::new(&holder_id, &obligation, keyed_hashes.max().unwrap_or(0));
    let tip = &context.chain.get_view().tip.state;
    let public_part = read_answer(tip.find_audit_exemption(volume_id, &obligation)).await?;
    let confirmers = tip.find_confirmers(volume_id, &holder_id, &obligation);
    let signers = collect_signatures(&context, confirmers, confirmation, complete_answer).await?;
    match find_withheld_position(&context, &obligation, &public_part).await {
        Some(position) => Err(AnswerError::Withheld { position }),
        None => Ok(OperatorAction::AnswerWithheldAudit(ConfirmedAnswer { public_part, confirmation, signers }.into())),
    }
}

/// Reads the latest tip, since a scan can take longer than the finality of an order.
async fn find_withheld_position(context: &NodeContext, obligation: &Obligation, answer: &AuditAnswer) -> Option<u64> {
    let access = Access::wait_until_current(context, Reader::Public).await;
    let is_missed = |proof: &ChunkProof| access.as_ref().map_or(true, |it| it.has_missed_order(&proof.deal.entry));
    let tip = &context.chain.get_view().tip.state;
    let exemption = tip.find_audit_exemption(answer.volume_id, obligation);
    let mut proofs = answer.samples.iter().chain(&answer.hits);
    proofs
        .find(|it| tip.is_withheld(&it.deal.entry) || is_missed(it) || exemption.contains(it.position))
        .map(|proof| proof.position)
}

/// Sends `complete_answer` to all confirmers, and returns the first signatures that suffice.
async fn collect_signatures(
    context: &NodeContext,
    Confirmers { keys, required_count }: Confirmers,
    confirmation: Confirmation,
    complete_answer: AuditAnswer,
) -> Result<Vec<KeyedSignature>, AnswerError> {
    let (request, digest) =
        (&WithholdingRequest::ConfirmAnswer(complete_answer), confirmation.compute_digest(&context.network_id));
    let timeout =
        context.time_unit() + Duration::from_millis(CONFIRMATION_DELAY_COUNT * context.parameters().delay_bound_ms);
    let request_signature = |keys: OperatorKeys| async move {
        let response =
            send_request(&context.network, keys.transport_key, Protocol::Withholding, request, timeout).await;
        response
            .ok()
            .filter(|it: &KeyedSignature| it.key == keys.signing_key && verify_signatures(&[it.to_check(digest)]))
    };
    let responses = FuturesUnordered::from_iter(keys.into_iter().map(request_signature));
    let signers: Vec<_> = responses.filter_map(std::future::ready).take(required_count).collect().await;
    let count = signers.len();
    (count == required_count).then_some(signers).ok_or(AnswerError::TooFewConfirmations { count, required_count })
}

fn read_proofs(
    context: &NodeContext,
    volume_id: VolumeId,
    obligation: &Obligation,
    exemption: &Exemption,
) -> Result<AuditAnswer, AnswerError> {
    let (replica_root, deal_count) = (obligation.version.replica_root, obligation.version.prefix.deal_count);
    let version = context
        .replicas
        .find_version(volume_id, &obligation.version)?
        .ok_or(AnswerError::VersionNotStored { replica_root })?;
    let positions = Vec::from_iter(obligation.positions.iter().copied().filter(|it| !exemption.contains(*it)));
    let samples = version.build_chunk_proofs(deal_count, &positions)?;
    let hit_positions = obligation.scan.as_ref().map(|scan| find_hits(&version, scan, exemption)).transpose()?;
    let hits = version.build_chunk_proofs(deal_count, &hit_positions.unwrap_or_default())?;
    Ok(AuditAnswer { volume_id, obligation_id: obligation.id, samples, hits })
}

/// Finds the hits with the lowest keyed hashes. Damaged parts are skipped, and lower the ledger's estimate.
fn find_hits(version: &StoredVersion, scan: &Scan, exemption: &Exemption) -> Result<Vec<u64>, AnswerError> {
    let scan = &exemption.narrow_scan(scan);
    let mut selector = HitSelector::new(scan);
    for part in exemption.list_public_ranges(scan.positions.clone()).flat_map(|range| version.scan_sealed(range)) {
        let (first_position, sealed) = match part {
            Err(StoreError::Damaged { .. }) => continue,
            other => other?,
        };
        selector.push_chunks(first_position, &sealed.chunks);
    }
    let positions = selector.into_positions();
    let (hit_count, required_hit_count) = (positions.len(), scan.required_hit_count as usize);
    if hit_count < required_hit_count {
        Err(AnswerError::TooFewHits { hit_count, required_hit_count })
    } else {
        Ok(positions)
    }
}
