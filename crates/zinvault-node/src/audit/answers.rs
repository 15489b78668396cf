//! Builds the answer to a demand or a scheduled audit from the sealed bytes.

use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::obligation::{HitSelector, Obligation, Scan};
use zinvault_ledger::records::AuditAnswer;
use zinvault_seal::Hash;
use zinvault_store::StoreError;
use zinvault_store::replica::{ReplicaStore, StoredVersion};

/// Why this node cannot answer an obligation.
#[derive(Debug, thiserror::Error)]
pub(super) enum AnswerError {
    #[error("no version with replica root {replica_root} is stored")]
    VersionNotStored { replica_root: Hash },
    #[error("the scan has {hit_count} hits, but {required_hit_count} are required")]
    TooFewHits { hit_count: usize, required_hit_count: usize },
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(super) fn build_answer(
    replicas: &ReplicaStore,
    volume_id: VolumeId,
    obligation: &Obligation,
) -> Result<AuditAnswer, AnswerError> {
    let (replica_root, deal_count) = (obligation.version.replica_root, obligation.version.prefix.deal_count);
    let version =
        replicas.find_version(volume_id, &obligation.version)?.ok_or(AnswerError::VersionNotStored { replica_root })?;
    let samples = version.build_chunk_proofs(deal_count, &obligation.positions)?;
    let hit_positions = obligation.scan.as_ref().map(|scan| find_hits(&version, scan)).transpose()?;
    let hits = version.build_chunk_proofs(deal_count, &hit_positions.unwrap_or_default())?;
    Ok(AuditAnswer { volume_id, obligation_id: obligation.id, samples, hits })
}

/// Finds the hits with the lowest keyed hashes. Damaged parts are skipped, and lower the ledger's estimate.
fn find_hits(version: &StoredVersion, scan: &Scan) -> Result<Vec<u64>, AnswerError> {
    let mut selector = HitSelector::new(scan);
    for part in version.scan_sealed(scan.positions.clone()) {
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
