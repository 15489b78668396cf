//! Both sides of a spot check.

use std::time::Duration;

use zinvault_holder::attestation::{MAX_REQUESTED_ROOTS, PresealEvidence};
use zinvault_holder::audit::{CheckFailure, SpotCheck, SpotCheckKind};
use zinvault_ledger::batch::MAX_DEMAND_POSITIONS;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::records::BadChunkReport;
use zinvault_net::Protocol;
use zinvault_seal::content::Subtree;
use zinvault_store::replica::ReplicaStore;
use zinvault_wire::ChunkProofRequest;

use super::AttestationRequest;
use crate::transfer::{PeerError, Refusal, send_request};
use crate::withholding::{Access, Reader};
use crate::{NodeContext, run_blocking};

impl From<PeerError> for CheckFailure {
    fn from(cause: PeerError) -> Self {
        Self { cause: cause.to_string(), report: None }
    }
}

/// Answers `request` from the replica store.
pub(crate) fn build_proofs(
    replicas: &ReplicaStore,
    access: &Access,
    request: ChunkProofRequest,
) -> Result<Vec<ChunkProof>, Refusal> {
    let volume_id = request.volume_id;
    let proofs = build_limited_proofs(replicas, request, MAX_DEMAND_POSITIONS)?;
    proofs.iter().try_for_each(|proof| access.check_proof(volume_id, proof)).map(|()| proofs)
}

pub(super) fn build_limited_proofs(
    replicas: &ReplicaStore,
    request: ChunkProofRequest,
    max_position_count: usize,
) -> Result<Vec<ChunkProof>, Refusal> {
    if request.positions.len() > max_position_count {
        return Err(Refusal::TooLarge);
    }
    replicas.build_chunk_proofs(request.volume_id, &request.version, &request.positions)?.ok_or(Refusal::NotStored)
}

/// Requests the proofs of `check` from its holder, verifies them, and keeps only the preseals that they confirm.
pub(super) async fn run_check(
    context: &NodeContext,
    check: &mut SpotCheck,
    timeout: Duration,
) -> Result<(), CheckFailure> {
    let request =
        ChunkProofRequest { volume_id: check.volume_id, version: check.version, positions: check.positions.clone() };
    let holder = context.chain.get_view().tip.state.get_operator(&check.holder_id).map(|holder| holder.keys);
    let peer = holder.ok_or_else(|| PeerError::invalid("the holder is no longer an operator"))?.transport_key;
    let (mut preseals, mut paths) = (std::mem::take(&mut check.preseals), Vec::new());
    let proofs: Vec<ChunkProof> = match check.kind {
        SpotCheckKind::Attestation { .. } if !preseals.is_empty() => {
            let roots = preseals.iter().flat_map(|it| &it.roots).copied().take(MAX_REQUESTED_ROOTS).collect();
            let request = AttestationRequest::ProvePresealed { request, roots };
            let proofs;
            (proofs, paths) = send_request(&context.network, peer, Protocol::Attestation, &request, timeout).await?;
            proofs
        }
        SpotCheckKind::Attestation { .. } => {
            send_request(&context.network, peer, Protocol::Attestation, &AttestationRequest::Prove(request), timeout)
                .await?
        }
        _ => send_request(&context.network, peer, Protocol::Audit, &request, timeout).await?,
    };
    if !check.matches_proofs(&proofs) {
        return Err(PeerError::invalid(
            "the proofs are not for the requested positions, or do not extend the checked root",
        )
        .into());
    }
    let (network_id, seal_rounds) = (context.network_id, context.parameters().seal_rounds());
    let (holder_id, version) = (check.holder_id, check.version);
    let verify_proofs = move || {
        for proof in &proofs {
            proof.verify(&network_id, &holder_id, &version, seal_rounds).map_err(|it| Box::new((it, proof.clone())))?;
        }
        let evidence = PresealEvidence {
            network_id: &network_id,
            holder_id: &holder_id,
            seal_rounds,
            proofs: &proofs,
            paths: &paths,
        };
        preseals.retain(|preseal| evidence.confirms_preseal(preseal));
        Ok::<_, Box<_>>(preseals)
    };
    let (error, proof) = match run_blocking(verify_proofs).await {
        Ok(confirmed) => {
            check.preseals = confirmed;
            return Ok(());
        }
        Err(failure) => *failure,
    };
    let check = check.clone();
    // The node may have missed an order, also while it waited for `proofs`.
    let (access, replicas) = (Access::wait_until_current(context, Reader::Public).await, context.replicas.clone());
    let report = run_blocking(move || build_report(&replicas, &access.ok()?, &check, proof)).await;
    Err(CheckFailure { cause: error.to_string(), report })
}

/// Completes `proof` with the real plaintext and its path, both from this node's copy of the volume.
///
/// A report is public, so a withheld chunk has none.
fn build_report(
    replicas: &ReplicaStore,
    access: &Access,
    check: &SpotCheck,
    mut proof: ChunkProof,
) -> Option<Box<BadChunkReport>> {
    let volume = replicas.get_volume(check.volume_id).ok()??;
    let own_version = volume.find_version_with(&check.version.prefix)?;
    let (positions, (_, entry)) =
        (proof.position..proof.position + 1, own_version.deals().find_by_position(proof.position)?);
    access.check_chunks(check.volume_id, entry, positions.clone()).ok()?;
    let chunk = own_version.read_plaintext(positions).ok()?.pop()?;
    let length = Subtree::for_chunk(proof.deal.entry.size, proof.get_chunk_index().ok()?).ok()?.byte_count();
    proof.chunk.content_path = own_version.build_content_path(proof.position).ok()?;
    Some(Box::new(BadChunkReport {
        volume_id: check.volume_id,
        holder_id: check.holder_id,
        replica_root: check.version.replica_root,
        proof,
        plaintext: chunk[..length].to_vec(),
    }))
}

#[cfg(test)]
mod tests {
    use zinvault_ledger::codec;
    use zinvault_ledger::parameters::Parameters;

    use super::*;
    use crate::SealerFixture;
    use crate::transfer::serve_protocol;

    #[tokio::test(flavor = "multi_thread")]
    async fn refusal_of_a_public_chunk_fails_an_outside_check() {
        let fixture = SealerFixture::start(Parameters::dev(), 1);
        let context = fixture.get_context();
        let mut replicas = fixture.chain.state.get_volume(0).unwrap().replicas.iter();
        let replica = replicas.find(|it| Some(it.operator_id) != context.operator_id).unwrap();
        let (holder_id, version) = (replica.operator_id, replica.version);
        let network = fixture.start_peer(fixture.chain.get_operator_keyring(&holder_id)).await;
        let refuse_request = |_, _: ChunkProofRequest| async { codec::encode(&Err::<(), _>(Refusal::Withheld)) };
        let server = async move { serve_protocol(&network, Protocol::Audit, 1024, refuse_request).await };
        context.spawn_service("refusing holder", server);
        let mut check = SpotCheck {
            kind: SpotCheckKind::Routine,
            volume_id: 0,
            holder_id,
            version,
            positions: vec![0],
            preseals: Vec::new(),
        };
        let result = run_check(context, &mut check, Duration::from_secs(60)).await;
        assert_eq!(result.unwrap_err().cause, PeerError::Refused(Refusal::Withheld).to_string());
    }
}
