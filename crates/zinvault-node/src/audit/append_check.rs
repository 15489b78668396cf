//! Both sides of the check of a presealed append. See [`AppendCheck`].

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use zinvault_holder::attestation::{
    AppendCheck, AppendProof, MAX_ATTESTATION_POSITIONS, MAX_CHECKED_APPEND_CHUNKS, MAX_RESEALED_CHUNKS, RootExtension,
    get_append_wait_ms,
};
use zinvault_ledger::preseal::PRESEALING_SALT;
use zinvault_net::Protocol;
use zinvault_store::replica::StoredVersion;

use super::messages::{AppendRequest, AttestationRequest};
use crate::sealer::Sealer;
use crate::transfer::{Refusal, send_request};
use crate::{NodeContext, run_blocking};

/// The requests that wait for their appends. They must leave a peer some of its 24 open requests.
const MAX_WAITING_REQUESTS: usize = 16;

pub(super) async fn run_check(context: &NodeContext, check: AppendCheck, timeout: Duration) -> Option<RootExtension> {
    let peer = context.chain.get_view().tip.state.get_operator(&check.holder_id)?.keys.transport_key;
    let request = AttestationRequest::ProveAppend(AppendRequest {
        volume_id: check.volume_id,
        prefix: check.prefix,
        positions: check.positions.clone(),
        roots: check.preseal.roots.clone(),
    });
    let answer = send_request::<AppendProof>(&context.network, peer, Protocol::Attestation, &request, timeout).await;
    let answer = answer.inspect_err(|error| tracing::debug!(%error, check.volume_id, "cannot check an append")).ok()?;
    let (network_id, seal_rounds) = (context.network_id, context.parameters().seal_rounds());
    run_blocking(move || check.verify_answer(&network_id, seal_rounds, &answer)).await
}

pub(crate) struct AppendProver {
    context: Arc<NodeContext>,
    sealer: Arc<Sealer>,
    permits: Semaphore,
}

impl AppendProver {
    pub fn new(context: Arc<NodeContext>, sealer: Arc<Sealer>) -> Self {
        Self { context, sealer, permits: Semaphore::new(MAX_WAITING_REQUESTS) }
    }

    /// Answers `request` as soon as a stored version has the append.
    pub async fn prove_append(&self, request: AppendRequest) -> Result<AppendProof, Refusal> {
        let _permit = self.permits.try_acquire().map_err(|_| Refusal::NotStored)?;
        let (first_chunk, end) = (request.positions.first().copied().unwrap_or(0), request.prefix.chunk_count);
        let chunk_count = end.saturating_sub(first_chunk);
        if request.positions.len() > MAX_ATTESTATION_POSITIONS || chunk_count > MAX_CHECKED_APPEND_CHUNKS {
            return Err(Refusal::TooLarge);
        }
        // With a skipped or refused deal, the trees have further leaves.
        let presealed_leaves =
            self.sealer.list_presealed_leaves(&request.roots, chunk_count).ok_or(Refusal::NotStored)?;
        let timeout = Duration::from_millis(get_append_wait_ms(&self.context.chain.get_view().tip.state));
        let version = tokio::time::timeout(timeout, self.sealer.wait_for_version(request.volume_id, request.prefix));
        let version = version.await.map_err(|_| Refusal::NotStored)??;
        run_blocking(move || {
            let proofs = version
                .build_chunk_proofs(request.prefix.deal_count, &list_positions(&version, &request, first_chunk)?)?;
            Ok(AppendProof {
                replica_root: version.root(),
                sealed_chunk_count: version.chunk_count(),
                presealed_leaves,
                proofs,
            })
        })
        .await
    }
}

/// Lists the samples of `request`, and the append's chunks that `version` has sealed again.
fn list_positions(version: &StoredVersion, request: &AppendRequest, first_chunk: u64) -> Result<Vec<u64>, Refusal> {
    let is_resealed = |position: &u64| version.get_salt(*position) != Some(PRESEALING_SALT);
    let mut positions = Vec::from_iter((first_chunk..request.prefix.chunk_count).filter(is_resealed));
    if positions.len() > MAX_RESEALED_CHUNKS {
        return Err(Refusal::TooLarge);
    }
    positions.extend(&request.positions);
    positions.sort_unstable();
    positions.dedup();
    Ok(positions)
}
