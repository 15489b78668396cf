//! Chooses among the holders of a file, by their round trips and the bytes that they still have to send.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Node;
use crate::wire::TipRequest;

/// A holder's cost doubles with this many outstanding bytes, which spreads a large read over near holders.
const DOUBLING_BYTES: f64 = 67_108_864.0;
/// Added to each round trip, so that load decides among holders that are all near.
const SERVICE_TIME: Duration = Duration::from_millis(5);
/// How long a holder ranks behind the others after one of them has overtaken its transfer.
const SLOW_PERIOD: Duration = Duration::from_secs(30);
/// Below the time for which the pool keeps an idle connection.
const WARM_PERIOD: Duration = Duration::from_secs(15);
const PROBE_INTERVAL: Duration = Duration::from_secs(120);

/// What reads know about one node.
#[derive(Debug, Default)]
pub(crate) struct TransferHistory(Mutex<HistoryState>);

#[derive(Debug, Default)]
struct HistoryState {
    outstanding_bytes: u64,
    /// The smoothed duration of its transfers since it last had none, which shows a limit of the holder itself.
    transfer_duration: Duration,
    response_time: Option<Instant>,
    overtaken_time: Option<Instant>,
    probe_time: Option<Instant>,
}

fn is_recent(time: Option<Instant>, period: Duration) -> bool {
    time.is_some_and(|time| time.elapsed() < period)
}

/// Counts a transfer's bytes as outstanding at its node, until drop.
pub(super) struct OutstandingBytes {
    node: Arc<Node>,
    length: u64,
    /// Whether the transfer probably finds an idle connection.
    pub is_warm: bool,
}

impl OutstandingBytes {
    pub fn new(node: Arc<Node>, length: u64) -> Self {
        let mut state = node.transfers.0.lock();
        let is_warm = state.outstanding_bytes == 0 && is_recent(state.response_time, WARM_PERIOD);
        if state.outstanding_bytes == 0 {
            state.transfer_duration = Duration::ZERO;
        }
        state.outstanding_bytes += length;
        drop(state);
        Self { node, length, is_warm }
    }
}

impl Drop for OutstandingBytes {
    fn drop(&mut self) {
        self.node.transfers.0.lock().outstanding_bytes -= self.length;
    }
}

impl TransferHistory {
    /// Records the duration of a complete call, which has left its connection open, or `None` for any other.
    pub(super) fn record_end(&self, duration: Option<Duration>) {
        let mut state = self.0.lock();
        state.response_time = duration.map(|_| Instant::now());
        state.transfer_duration = (3 * state.transfer_duration + duration.unwrap_or(state.transfer_duration)) / 4;
    }

    /// Records that a later transfer from another holder was faster.
    pub(super) fn record_overtaken(&self) {
        self.0.lock().overtaken_time = Some(Instant::now());
    }
}

/// Sorts `holders` by the expected time of one more transfer. Unmeasured, slow and failed ones follow, in that order.
pub(super) fn rank_holders(holders: &mut [Arc<Node>]) {
    holders.sort_by_cached_key(|node| {
        let state = node.transfers.0.lock();
        let load_factor = 1.0 + state.outstanding_bytes as f64 / DOUBLING_BYTES;
        let measured_cost = if state.outstanding_bytes > 0 { state.transfer_duration } else { Duration::ZERO };
        // A further transfer may need a new connection.
        let compute_cost =
            |round_trip: Duration| (round_trip + SERVICE_TIME).mul_f64(2.0 * load_factor).max(measured_cost);
        let cost = node.round_trip.get_estimate().map_or(Duration::MAX, compute_cost);
        let is_slow = is_recent(state.overtaken_time, SLOW_PERIOD);
        (node.is_backing_off(), is_slow, cost, state.outstanding_bytes, node.random_rank)
    });
}

/// Measures the round trip of `node` in the background, unless that was done recently. Returns whether it does.
///
/// Otherwise a holder that is not asked, because it is unmeasured or was once slow, would keep its rank.
pub(super) fn start_probe(node: &Arc<Node>) -> bool {
    let mut state = node.transfers.0.lock();
    if is_recent(state.probe_time, PROBE_INTERVAL) || node.is_backing_off() {
        return false;
    }
    state.probe_time = Some(Instant::now());
    let node = node.clone();
    tokio::spawn(async move {
        // The first request may include a handshake.
        for _ in 0..2 {
            if node.send_request(&TipRequest::default()).await.is_err() {
                break;
            }
        }
    });
    true
}
