//! `GET /v1/arrivals` of a local network's node: when it adopted and finalized each recent height.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zinvault_consensus::ChainView;
use zinvault_ledger::ids::Height;
use zinvault_seal::Hash;
use zinvault_wire::time::get_current_time_ms;

use crate::NodeContext;

/// Over half an hour of the fastest blocks.
const MAX_ARRIVAL_COUNT: usize = 16_384;

/// The block that a node has at one height, with times on the node's wall clock.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct BlockArrival {
    pub height: Height,
    pub hash: Hash,
    /// When the block joined the node's best chain.
    pub adopted_at_ms: u64,
    pub finalized_at_ms: Option<u64>,
}

/// Starts recording, and builds the route. A node without a `[devnet]` section does neither.
pub(crate) fn start_recording(context: &Arc<NodeContext>) -> Router {
    if context.config.devnet.is_none() {
        return Router::new();
    }
    let arrivals = Arc::new(Mutex::new(BTreeMap::new()));
    let (mut views, recorded_arrivals) = (context.chain.subscribe(), arrivals.clone());
    context.spawn_service("arrivals", async move {
        loop {
            views.changed().await?;
            let view = views.borrow_and_update().clone();
            record_view(&mut recorded_arrivals.lock(), &view);
        }
    });
    Router::new().route("/v1/arrivals", get(async move || Json(Vec::from_iter(arrivals.lock().values().copied()))))
}

fn record_view(arrivals: &mut BTreeMap<Height, BlockArrival>, view: &ChainView) {
    let now_ms = get_current_time_ms();
    for block in &view.recent_blocks {
        let height = block.header().height;
        let new_arrival = BlockArrival { height, hash: block.hash, adopted_at_ms: now_ms, finalized_at_ms: None };
        let arrival = arrivals.entry(height).or_insert(new_arrival);
        if arrival.hash != block.hash {
            *arrival = new_arrival;
        }
        if height <= view.finalized.block.height {
            arrival.finalized_at_ms.get_or_insert(now_ms);
        }
    }
    while arrivals.len() > MAX_ARRIVAL_COUNT {
        arrivals.pop_first();
    }
}
