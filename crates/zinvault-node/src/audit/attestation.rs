//! The protocol in which co-holders announce new versions of their replicas and prove them to each other.
//!
//! Receipts wait for it, so it serves only a volume's own operators: others cannot fill its workers with disk reads.

use std::sync::Arc;

use borsh::BorshSerialize;
use zinvault_holder::Event;
use zinvault_holder::attestation::MAX_ATTESTATION_POSITIONS;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_net::{InboundRequest, Protocol};
use zinvault_wire::ChunkProofRequest;

use super::AttestationRequest;
use super::append_check::AppendProver;
use super::spot_check::build_limited_proofs;
use crate::holder_handle::HolderHandle;
use crate::sealer::Sealer;
use crate::transfer::{Refusal, send_request};
use crate::{NodeContext, run_blocking};

const WORKER_COUNT: usize = 8;
const MAX_REQUEST_LENGTH: usize = 4 << 10;

pub(super) async fn serve_co_holders(
    context: Arc<NodeContext>,
    holder: Arc<HolderHandle>,
    sealer: Arc<Sealer>,
) -> anyhow::Result<()> {
    let prover = Arc::new(AppendProver::new(context.clone(), sealer.clone()));
    let run_worker = || async {
        loop {
            let InboundRequest { peer, body, responder } = context.network.next_request(Protocol::Attestation).await;
            match codec::decode(&body, MAX_REQUEST_LENGTH) {
                // It waits for a sealing job, and so must not occupy a worker.
                Ok(AttestationRequest::ProveAppend(request))
                    if find_holder(&context, request.volume_id, peer).is_some() =>
                {
                    let prover = prover.clone();
                    tokio::spawn(async move { responder.respond(codec::encode(&prover.prove_append(request).await)) });
                }
                Ok(request) => {
                    let response = answer_request(&context, &holder, &sealer, peer, request).await;
                    responder.respond(response.unwrap_or_else(|| codec::encode(&Err::<(), _>(Refusal::NotStored))));
                }
                Err(_) => context.network.report_misbehavior(peer),
            }
        }
    };
    futures::future::join_all((0..WORKER_COUNT).map(|_| run_worker())).await;
    Ok(())
}

/// Returns `None` if `peer` is no holder of the request's volume.
async fn answer_request(
    context: &NodeContext,
    holder: &HolderHandle,
    sealer: &Arc<Sealer>,
    peer: PublicKey,
    request: AttestationRequest,
) -> Option<Vec<u8>> {
    match request {
        AttestationRequest::Announce { volume_id, version } => {
            holder.send_event(Event::VersionAnnounced {
                volume_id,
                holder_id: find_holder(context, volume_id, peer)?,
                version,
            });
            Some(codec::encode(&Ok::<_, Refusal>(())))
        }
        AttestationRequest::ProveAppend(_) => None,
        AttestationRequest::Prove(request) => prove_chunks(context, peer, request, |proofs| proofs).await,
        AttestationRequest::ProvePresealed { request, roots } => {
            let sealer = sealer.clone();
            let add_paths = move |proofs: Vec<ChunkProof>| {
                let paths = sealer.build_preseal_paths(&roots, &proofs);
                (proofs, paths)
            };
            prove_chunks(context, peer, request, add_paths).await
        }
    }
}

async fn prove_chunks<T: BorshSerialize>(
    context: &NodeContext,
    peer: PublicKey,
    request: ChunkProofRequest,
    build_response: impl FnOnce(Vec<ChunkProof>) -> T + Send + 'static,
) -> Option<Vec<u8>> {
    find_holder(context, request.volume_id, peer)?;
    let replicas = context.replicas.clone();
    let build_proofs = move || build_limited_proofs(&replicas, request, MAX_ATTESTATION_POSITIONS);
    Some(run_blocking(move || codec::encode(&build_proofs().map(build_response))).await)
}

fn find_holder(context: &NodeContext, volume_id: VolumeId, peer: PublicKey) -> Option<OperatorId> {
    let state = &context.chain.get_view().tip.state;
    let is_peer = |id: &OperatorId| state.get_operator(id).is_some_and(|operator| operator.keys.transport_key == peer);
    let volume = state.get_volume(volume_id)?;
    volume.holders().iter().chain(&volume.standby_replicas).map(|replica| replica.operator_id).find(is_peer)
}

/// Tells `holder_id` of a new version. If that fails, it learns of the version from the seal record.
pub(crate) async fn announce_version(
    context: Arc<NodeContext>,
    volume_id: VolumeId,
    holder_id: OperatorId,
    version: ReplicaVersion,
) {
    let Some(keys) = context.chain.get_view().tip.state.get_operator(&holder_id).map(|holder| holder.keys) else {
        return;
    };
    let (request, timeout) = (AttestationRequest::Announce { volume_id, version }, context.time_unit());
    if let Err(error) =
        send_request::<()>(&context.network, keys.transport_key, Protocol::Attestation, &request, timeout).await
    {
        tracing::debug!(%error, volume_id, %holder_id, "cannot announce a version");
    }
}
