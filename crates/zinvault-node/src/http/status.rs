//! `GET /v1/status` and `GET /metrics`, which a node answers even while it catches up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::metrics::family::Family;
use serde::Serialize;
use zinvault_consensus::NodeFault;
use zinvault_ledger::ids::{Height, NetworkId, OperatorId};
use zinvault_ledger::standby::ProtectionCounts;
use zinvault_net::NetworkStatistics;
use zinvault_net::bandwidth::{Direction, TrafficClass};
use zinvault_seal::Hash;

use crate::NodeContext;
use crate::chain::{ChainView, list_restart_child_heights};
use crate::disk_health::DiskHealth;
use crate::metrics::{Counter, Gauge, Metrics};
use zinvault_wire::{ErrorCode, WireError};

#[derive(Serialize)]
pub(super) struct NodeStatus {
    synced: bool,
    tip_height: Height,
    tip_hash: Hash,
    /// The clock in which deals expire.
    tip_tick: u64,
    /// That of the last final block.
    protocol_version: u8,
    upgrade: Option<zinvault_consensus::UpgradeStatus>,
    finalized_height: Height,
    finalized_hash: Hash,
    certified_height: Height,
    certified_hash: Hash,
    /// A candidate for the base of a restart. Reported only during a pause.
    uncertified_precommit: Option<zinvault_consensus::finality::Precommit>,
    /// The voter sets that the entries of `chain.restarts` have created, for the genesis file.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    restart_set_hashes: Vec<Option<Hash>>,
    peer_count: usize,
    unsynced_reason: Option<String>,
    /// How long the slower of the node's disks has recently taken to sync one byte.
    disk_sync_ms: u64,
    /// Why no new receipt can be issued.
    pause_reason: Option<String>,
    /// The node neither votes nor witnesses, because its signing mark is missing or stale.
    abstaining: bool,
    /// The file index has every final deal, so the node answers look-ups.
    index_complete: bool,
    /// The operator's weight in the current voter set, or zero.
    voter_weight: u64,
    /// As of the last final block.
    volumes_by_protection: ProtectionCounts,
    repair_capacity: Option<zinvault_ledger::state::RepairCapacity>,
    network_id: NetworkId,
    operator_id: Option<OperatorId>,
    version: &'static str,
}

/// Omits a restart whose first block is not final. An entry is `None` until the node has fetched that block's header.
fn list_restart_set_hashes(context: &NodeContext, view: &ChainView) -> Vec<Option<Hash>> {
    let read_set_hash = |&height| match view.find_recent_block(height) {
        Some(block) => Some(block.header().voter_set_hash),
        None => Some(context.chain_store.read_header(height).ok()??.header.voter_set_hash),
    };
    list_restart_child_heights(context).range(..=view.finalized.block.height).map(read_set_hash).collect()
}

/// Succeeds while the node is synced, has no fault of its own and is not stopping.
pub(super) async fn get_readiness(State(context): State<Arc<NodeContext>>) -> Result<&'static str, WireError> {
    let view = context.require_synced()?;
    let reason = if context.stop_request.is_cancelled() {
        "is stopping"
    } else if context.is_healthy(&view) {
        return Ok("ok\n");
    } else {
        "has a fault; see /v1/status"
    };
    Err(WireError::new(ErrorCode::Unavailable, format!("the node {reason}")))
}

pub(super) async fn get_status(State(context): State<Arc<NodeContext>>) -> Json<NodeStatus> {
    let view = context.chain.get_view();
    let voter = context.operator_id.and_then(|operator_id| view.tip.state.child_voters().find_voter(&operator_id));
    let unsynced_reason = view.unsynced_reason.map(|reason| match context.network.has_only_foreign_peers() {
        true => "the nodes that answer are in another network; check the genesis file".into(),
        false => reason.to_string(),
    });
    let DiskHealth { fault: disk_fault, sync_duration } = context.disk_health.borrow().clone();
    let fault = disk_fault.map(|fault| fault.to_string()).or(view.fault.map(|fault| fault.to_string()));
    Json(NodeStatus {
        synced: context.is_healthy(&view),
        tip_height: view.tip.block.height,
        tip_hash: view.tip.block.hash,
        tip_tick: view.tip.state.tick(),
        protocol_version: view.finalized.state.protocol_version(),
        upgrade: view.upgrade,
        finalized_height: view.finalized.block.height,
        finalized_hash: view.finalized.block.hash,
        certified_height: view.get_certified_block().height,
        certified_hash: view.get_certified_block().hash,
        uncertified_precommit: view.pause_reason.and(view.uncertified_precommit),
        restart_set_hashes: list_restart_set_hashes(&context, &view),
        peer_count: context.network.list_peers().len(),
        unsynced_reason: fault.or(unsynced_reason),
        disk_sync_ms: sync_duration.as_millis() as u64,
        // A node with a fault of its own cannot judge the network, but a slow network can look like a clock that is ahead.
        pause_reason: view
            .pause_reason
            .filter(|_| matches!(view.fault, None | Some(NodeFault::ClockAhead { .. })))
            .map(|reason| reason.to_string()),
        abstaining: view.is_abstaining,
        index_complete: context.file_locator.is_index_complete(),
        voter_weight: voter.map_or(0, |(_, voter)| voter.weight),
        volumes_by_protection: view.finalized.state.count_volumes_by_protection(),
        repair_capacity: view.finalized.state.estimate_repair_capacity(),
        network_id: context.network_id,
        operator_id: context.operator_id,
        version: env!("CARGO_PKG_VERSION"),
    })
}

type SelectCounter = fn(&NetworkStatistics) -> &AtomicU64;

const NETWORK_COUNTERS: [(&str, &str, SelectCounter); 10] = [
    ("http_received_bytes", "Bytes read from HTTP clients' sockets", |statistics| &statistics.http_received_bytes),
    ("http_sent_bytes", "Bytes written to HTTP clients' sockets", |statistics| &statistics.http_sent_bytes),
    ("p2p_received_messages", "Direct and gossip messages", |statistics| &statistics.received_message_count),
    ("p2p_received_bytes", "Bytes read from peers' sockets", |statistics| &statistics.received_bytes),
    ("p2p_sent_bytes", "Bytes written to peers' sockets", |statistics| &statistics.sent_bytes),
    ("p2p_received_requests", "Requests from peers", |statistics| &statistics.received_request_count),
    ("p2p_dropped_inbound", "Arrivals at a full queue", |statistics| &statistics.dropped_inbound_count),
    ("p2p_dropped_outbound", "Messages that were not sent", |statistics| &statistics.dropped_outbound_count),
    ("p2p_bans", "Bans for flooding or invalid messages", |statistics| &statistics.ban_count),
    ("p2p_expired_gossip", "Gossip validated too late to be relayed", |statistics| &statistics.expired_gossip_count),
];

/// Copies of the network layer's counters, refreshed at each scrape.
pub(super) struct NetworkMetrics {
    peer_count: Gauge,
    /// Only for the directions that have a limit.
    waiting_bytes: Family<[(&'static str, &'static str); 2], Gauge>,
    counters: [(Counter, SelectCounter); NETWORK_COUNTERS.len()],
}

impl NetworkMetrics {
    pub fn register(metrics: &Metrics) -> Self {
        Self {
            peer_count: metrics.register_gauge("peers", "Responsive peers"),
            waiting_bytes: metrics.register_metric(
                "bandwidth_waiting_bytes",
                "Bytes that wait for a bandwidth limit",
                Family::default(),
            ),
            counters: NETWORK_COUNTERS.map(|(name, help, select)| (metrics.register_counter(name, help), select)),
        }
    }
}

pub(super) async fn get_metrics(
    State(context): State<Arc<NodeContext>>,
    metrics: Arc<NetworkMetrics>,
) -> impl IntoResponse {
    metrics.peer_count.set(context.network.list_peers().len() as i64);
    let bandwidth = context.network.bandwidth();
    for (direction, name) in [(Direction::Outbound, "send"), (Direction::Inbound, "receive")] {
        let classes =
            [(TrafficClass::Upload, "upload"), (TrafficClass::Repair, "repair"), (TrafficClass::PublicRead, "read")];
        for (class, class_name) in classes.into_iter().filter(|_| bandwidth.is_limited(direction)) {
            let gauge = metrics.waiting_bytes.get_or_create(&[("direction", name), ("class", class_name)]);
            gauge.set(bandwidth.count_waiting_bytes(direction, class) as i64);
        }
    }
    for (counter, select) in &metrics.counters {
        counter.inner().fetch_max(select(context.network.statistics()).load(Ordering::Relaxed), Ordering::Relaxed);
    }
    (
        [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")],
        context.metrics.encode_text(),
    )
}
