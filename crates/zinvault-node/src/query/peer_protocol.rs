//! Requests between nodes for what they derive from blocks that the requester does not have.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::BorshDeserialize;
use rand::seq::SliceRandom;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::state::State;
use zinvault_net::{MAX_BODY_LENGTH, Protocol};

use super::history_sync::answer_sync_request;
use super::index_copy::scan_shard;
use super::messages::PeerRequest;
use super::proof_recovery::scan_blocks;
use crate::{NodeContext, run_blocking};

const MAX_REQUEST_LENGTH: usize = 64 << 10;
const MAX_PEER_COUNT: usize = 8;
const TIMEOUT_INTERVALS: u32 = 3;

/// Answers one request at a time, which bounds what peers can make the disk do.
pub(super) async fn serve_requests(context: Arc<NodeContext>) -> anyhow::Result<()> {
    loop {
        let (inbound, shared) = (context.network.next_request(Protocol::Index).await, context.clone());
        let Ok(request) = codec::decode(&inbound.body, MAX_REQUEST_LENGTH) else {
            context.network.report_misbehavior(inbound.peer);
            continue;
        };
        let response = run_blocking(move || answer_request(&shared, request)).await;
        if let Some(response) = response.filter(|response| response.len() <= MAX_BODY_LENGTH) {
            inbound.responder.respond(response);
        }
    }
}

/// Returns `None` to refuse the request.
fn answer_request(context: &NodeContext, request: PeerRequest) -> Option<Vec<u8>> {
    Some(match request {
        PeerRequest::IndexShard(request) => codec::encode(&scan_shard(&context.file_locator.index, request)?),
        PeerRequest::History(request) => codec::encode(&answer_sync_request(&context.file_locator.history, request)?),
        PeerRequest::SavedProofs { volume_id, first_height } => {
            codec::encode(&scan_blocks(&context.chain_store, volume_id, first_height)?)
        }
    })
}

/// Returns `None` after any failure, since the caller then asks the next peer.
pub(super) async fn send_request<T: BorshDeserialize>(
    context: &NodeContext,
    peer: PublicKey,
    request: PeerRequest,
) -> Option<T> {
    let timeout = TIMEOUT_INTERVALS * context.time_unit();
    let response = context.network.request(peer, Protocol::Index, codec::encode(&request), timeout).await;
    codec::decode(&response.ok()?, MAX_BODY_LENGTH).ok()
}

/// Draws a few distinct connected operators.
pub(super) fn draw_peers(context: &NodeContext, state: &State) -> Vec<PublicKey> {
    let operator_keys: BTreeSet<_> = state.list_operators().map(|operator| operator.keys.transport_key).collect();
    let mut peers: Vec<_> = operator_keys.into_iter().filter(|peer| context.network.is_connected(peer)).collect();
    peers.shuffle(&mut rand::rng());
    peers.truncate(MAX_PEER_COUNT);
    peers
}
