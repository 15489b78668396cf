//! Builds the answer to a demand or a scheduled audit from the sealed bytes.

use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::obligation::{HitSelector, Obligation, Scan};
use zinvault_ledger::records::AuditAnswer;
use zinvault_ledger::withholding::Exemption;
use zinvault_seal::Hash;
use zinvault_store::StoreError;
use zinvault_store::replica::StoredVersion;

use crate::NodeContext;

/// Why this node cannot answer an obligation.
#[derive(Debug, thiserror::Error)]
pub(super) enum AnswerError {
    #[error("no version with replica root {replica_root} is stored")]
    VersionNotStored { replica_root: Hash },
    #[error("the scan has {hit_count} hits, but {required_hit_count} are required")]
    TooFewHits { hit_count: usize, required_hit_count: usize },
    #[error("position {position} is withheld, but was not exempt when the answer was started")]
    Withheld { position: u64 },
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(super) fn build_answer(
    context: &NodeContext,
    volume_id: VolumeId,
    obligation: &Obligation,
) -> Result<AuditAnswer, AnswerError> {
    let (replica_root, deal_count) = (obligation.version.replica_root, obligation.version.prefix.deal_count);
    let version = context
        .replicas
        .find_version(volume_id, &obligation.version)?
        .ok_or(AnswerError::VersionNotStored { replica_root })?;
    let tip = &context.chain.get_view().tip.state;
    let exemption = tip.find_audit_exemption(volume_id, obligation);
    let positions = Vec::from_iter(obligation.positions.iter().copied().filter(|it| !exemption.contains(*it)));
    let samples = version.build_chunk_proofs(deal_count, &positions)?;
    let hit_positions = obligation.scan.as_ref().map(|scan| find_hits(&version, scan, &exemption)).transpose()?;
    let hits = version.build_chunk_proofs(deal_count, &hit_positions.unwrap_or_default())?;
    // A scan can take longer than the finality of an order.
    let tip = &context.chain.get_view().tip.state;
    let exemption = tip.find_audit_exemption(volume_id, obligation);
    if let Some(proof) =
        samples.iter().chain(&hits).find(|it| tip.is_withheld(&it.deal.entry) || exemption.contains(it.position))
    {
        return Err(AnswerError::Withheld { position: proof.position });
    }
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
