//! Widens the streams to the co-holders of a new volume before it becomes active.
//!
//! A stream's receive window starts at 256 KiB, doubles about once a round trip while it is the limit, and never
//! shrinks. Without padding, the first batches of a busy volume would wait for those round trips.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use zinvault_holder::ingest::DealOffer;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::state::State;
use zinvault_net::Protocol;

use super::Ingest;
use super::messages::AcknowledgeRequest;

/// Leads to a window that holds a batch at the rate limit of a volume.
const MAX_PADDING_BYTES: u64 = 6 << 20;
/// The padding is at most this fraction of the volume.
const PADDING_DIVISOR: u64 = 128;

pub(super) async fn warm_up_streams(ingest: Arc<Ingest>) -> anyhow::Result<()> {
    let (context, mut warm_peers) = (&ingest.context, BTreeSet::new());
    loop {
        tokio::time::sleep(context.time_unit() / 2).await;
        let Ok(view) = context.require_synced() else { continue };
        let peers = list_co_holder_keys(&ingest, &view.tip.state);
        warm_peers.retain(|peer| peers.contains(peer));
        for peer in peers.into_iter().filter(|peer| context.network.is_connected(peer) && warm_peers.insert(*peer)) {
            let padding_bytes = (view.tip.state.parameters().volume_bytes / PADDING_DIVISOR).min(MAX_PADDING_BYTES);
            let offer = Arc::new(DealOffer { volume_id: 0, tip_height: 0, deals: Vec::new() });
            let body = codec::encode(&AcknowledgeRequest {
                offer,
                contents: vec![Bytes::from(vec![0; padding_bytes as usize])],
            });
            let _ = context.network.request(peer, Protocol::Ingest, body, ingest.get_request_timeout()).await;
        }
    }
}

/// Lists the transport keys of the co-holders of the volumes whose entry holder this operator is.
fn list_co_holder_keys(ingest: &Ingest, state: &State) -> BTreeSet<PublicKey> {
    let operator_id = ingest.context.operator_id;
    let own_volumes = state.list_upload_volumes().into_iter().filter(|it| Some(it.entry_holder_id) == operator_id);
    let holder_ids = own_volumes.filter_map(|it| state.get_volume(it.volume_id)).flat_map(|volume| volume.holder_ids());
    let co_holders = holder_ids.filter(|id| Some(*id) != operator_id).filter_map(|id| state.get_operator(&id));
    co_holders.map(|co_holder| co_holder.keys.transport_key).collect()
}
