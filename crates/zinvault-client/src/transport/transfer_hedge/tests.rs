use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use tokio::time::sleep;

use super::*;
use crate::transport::progress::{report_bytes, report_headers};
use crate::transport::{ConnectionPools, Downlink};

const BODY_LENGTH: u64 = 1 << 20;
const ROUND_TRIP: Duration = Duration::from_millis(100);
const STEP: Duration = Duration::from_millis(10);

/// A downlink whose rate the arriving bodies share equally. Each node behaves as its `url` says, without any I/O.
struct SimulatedLink {
    rate: u64,
    body_count: AtomicUsize,
    received_bytes: AtomicU64,
}

struct ArrivingBody<'a>(&'a AtomicUsize);

impl Drop for ArrivingBody<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl SimulatedLink {
    fn new(rate: u64) -> Self {
        Self { rate, body_count: 0.into(), received_bytes: 0.into() }
    }

    async fn simulate_call(&self, node: Arc<Node>) -> Result<(), CallError> {
        match node.url.as_str() {
            "frozen" => std::future::pending().await,
            "down" => return Err(CallError::Connect("refused".into())),
            _ => sleep(node.round_trip.get_estimate().unwrap_or(ROUND_TRIP)).await,
        }
        report_headers(BODY_LENGTH);
        self.body_count.fetch_add(1, Ordering::Relaxed);
        let (_body, mut received_length) = (ArrivingBody(&self.body_count), 0);
        while received_length < BODY_LENGTH {
            sleep(STEP).await;
            let share = self.rate / 100 / self.body_count.load(Ordering::Relaxed) as u64;
            let length = match node.url.as_str() {
                "trickles" => 10,
                "halts" if received_length > 0 => std::future::pending().await,
                _ => share.min(BODY_LENGTH - received_length),
            };
            report_bytes(length as usize);
            self.received_bytes.fetch_add(length, Ordering::Relaxed);
            received_length += length;
        }
        if node.url == "lies" { Err(CallError::from_invalid("wrong bytes")) } else { Ok(()) }
    }

    /// Returns the URL of the holder that supplies the body, and the time that it takes.
    async fn run_transfer(&self, holders: &[Arc<Node>]) -> (String, Duration) {
        let (timers, reservation) = (TransferTimers::default(), Downlink::new().force_reserve(BODY_LENGTH));
        let mut hedge = TransferHedge::new(&timers, &reservation, std::iter::empty(), |node| self.simulate_call(node));
        let start_time = Instant::now();
        hedge.add_holders(holders.to_vec());
        (hedge.wait_for_response().await.unwrap().0.url.clone(), start_time.elapsed())
    }

    fn compute_overhead(&self) -> f64 {
        self.received_bytes.load(Ordering::Relaxed) as f64 / BODY_LENGTH as f64
    }
}

fn make_unmeasured_nodes(behaviors: &[&str]) -> Vec<Arc<Node>> {
    let pools = ConnectionPools::new(Default::default(), Default::default());
    Vec::from_iter(behaviors.iter().map(|behavior| Node::new(None, behavior, &pools)))
}

/// Each node is a millisecond farther than the previous one.
fn make_nodes(behaviors: &[&str]) -> Vec<Arc<Node>> {
    let nodes = make_unmeasured_nodes(behaviors);
    for (index, node) in nodes.iter().enumerate() {
        node.round_trip.record_sample(ROUND_TRIP + Duration::from_millis(index as u64));
    }
    nodes
}

#[tokio::test(start_paused = true)]
async fn nearest_holder_alone_is_asked() {
    let (link, mut holders) = (SimulatedLink::new(1 << 30), make_nodes(&["nearest", "second", "third"]));
    holders.reverse();
    assert_eq!(link.run_transfer(&holders).await, ("nearest".into(), ROUND_TRIP + STEP));
    assert_eq!(link.compute_overhead(), 1.0);
}

#[tokio::test(start_paused = true)]
async fn far_holder_is_used_only_if_the_near_one_is_saturated() {
    let mut holders = make_unmeasured_nodes(&["near", "far"]);
    holders[0].round_trip.record_sample(Duration::from_millis(50));
    holders[1].round_trip.record_sample(Duration::from_millis(400));
    let _load = OutstandingBytes::new(holders[0].clone(), 190 * BODY_LENGTH);
    let near_holder = holders[0].clone();
    for (duration_ms, expected) in [(300, "near"), (2000, "far")] {
        (0..20).for_each(|_| near_holder.transfers.record_end(Some(Duration::from_millis(duration_ms))));
        rank_holders(&mut holders);
        assert_eq!(holders[0].url, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_link_receives_the_bytes_once() {
    for holders in [make_nodes(&["up"; 5]), make_unmeasured_nodes(&["up"; 5])] {
        let link = SimulatedLink::new(125_000);
        let (_, duration) = link.run_transfer(&holders).await;
        assert!(link.compute_overhead() < 1.05 && duration.as_secs() < 9, "{}, {duration:?}", link.compute_overhead());
    }
}

#[tokio::test(start_paused = true)]
async fn bursts_on_a_shared_slow_link_cause_no_repeated_transfer() {
    const BURST_LENGTH: u64 = 14_600;
    for rate in [62_500.0, 125_000.0, 250_000.0, 1_250_000.0] {
        let (holders, downlink, timers) = (&make_nodes(&["up"; 5]), &Downlink::new(), &TransferTimers::default());
        let (idle_time, received_bytes) = (&Mutex::new(Instant::now()), &AtomicU64::new(0));
        // Each connection has one burst in the link's queue.
        let simulate_call = |_| async move {
            sleep(ROUND_TRIP).await;
            for offset in (0..BODY_LENGTH).step_by(BURST_LENGTH as usize) {
                let length = BURST_LENGTH.min(BODY_LENGTH - offset);
                let end_time = Instant::now().max(*idle_time.lock()) + Duration::from_secs_f64(length as f64 / rate);
                *idle_time.lock() = end_time;
                received_bytes.fetch_add(length, Ordering::Relaxed);
                tokio::time::sleep_until(end_time).await;
                if offset == 0 {
                    report_headers(BODY_LENGTH);
                }
                report_bytes(length as usize);
            }
            Ok(())
        };
        let run_transfer = |_| async move {
            let reservation = downlink.reserve(BODY_LENGTH).await;
            let mut hedge = TransferHedge::new(timers, &reservation, std::iter::empty(), simulate_call);
            hedge.add_holders(holders.clone());
            hedge.wait_for_response().await.unwrap();
            hedge.record_delivery(BODY_LENGTH as usize);
        };
        futures::future::join_all((0..20).map(run_transfer)).await;
        let overhead = received_bytes.load(Ordering::Relaxed) as f64 / (20 * BODY_LENGTH) as f64;
        assert!(overhead < 1.03, "{overhead} at {rate} bytes a second");
    }
}

#[tokio::test(start_paused = true)]
async fn silent_holder_costs_its_round_trip_and_is_then_avoided() {
    let (link, holders) = (SimulatedLink::new(1 << 30), make_nodes(&["frozen", "down", "up"]));
    holders[0].transfers.record_end(Some(ROUND_TRIP));
    let direct_duration = holders[2].round_trip.get_estimate().unwrap() + STEP;
    assert_eq!(link.run_transfer(&holders).await, ("up".into(), ROUND_TRIP + STALL_MARGINS.0 + direct_duration));
    (0..8).for_each(|_| holders[0].record_error(&CallError::Timeout));
    assert_eq!(link.run_transfer(&holders).await, ("up".into(), direct_duration));
}

#[tokio::test(start_paused = true)]
async fn holder_that_halts_or_trickles_is_replaced() {
    for behavior in ["halts", "trickles"] {
        let (link, mut holders) = (SimulatedLink::new(10 << 20), make_nodes(&[behavior, "up"]));
        let (url, duration) = link.run_transfer(&holders).await;
        assert!(url == "up" && duration < Duration::from_millis(1200), "{behavior}: {duration:?}");
        if behavior == "trickles" {
            rank_holders(&mut holders);
            assert_eq!(holders[0].url, "up");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_holder_is_asked_again_if_the_winner_fails() {
    let link = SimulatedLink::new(125_000);
    assert_eq!(link.run_transfer(&make_nodes(&["lies", "up"])).await.0, "up");
    assert!(link.compute_overhead() > 2.0, "the trial did not run");
}

#[tokio::test(start_paused = true)]
async fn one_live_node_among_many_is_found_in_logarithmic_time() {
    let (link, nodes) =
        (SimulatedLink::new(1 << 30), make_unmeasured_nodes(&[vec!["frozen"; 599], vec!["up"]].concat()));
    let (timers, reservation) = (TransferTimers::default(), Downlink::new().force_reserve(BODY_LENGTH));
    let (mut hedge, start_time) =
        (TransferHedge::new(&timers, &reservation, nodes.into_iter(), |node| link.simulate_call(node)), Instant::now());
    assert_eq!(hedge.wait_for_response().await.unwrap().0.url, "up");
    assert_eq!(start_time.elapsed(), 10 * (2 * DEFAULT_ROUND_TRIP + STALL_MARGINS.0) + ROUND_TRIP + STEP);
}
