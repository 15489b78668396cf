//! The cost of one node's connections and small messages. CPU figures are those of the network layer's threads.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use serde_json::json;
use tokio::time::{interval, sleep};
use zinvault_ledger::crypto::PublicKey;
use zinvault_net::{PeerNetwork, Topic};

use crate::measure::{read_cpu_time, read_resident_kib, round_figure, summarize_durations};
use crate::{FIRST_SERVER_INDEX, get_key, start_node};

const NETWORK_THREAD_PREFIX: &str = "peer";
const PHASE_DURATION: Duration = Duration::from_secs(5);
const TICK_INTERVAL: Duration = Duration::from_millis(2);

pub async fn run_scenarios(addresses: &[SocketAddr], delay_ms: Option<u64>) -> anyhow::Result<()> {
    let peers = Vec::from_iter((FIRST_SERVER_INDEX..).take(addresses.len()).map(get_key));
    let (network, _service) = start_node(0, ([127, 0, 0, 1], 0).into(), addresses[0], delay_ms)?;
    let resident_before_kib = read_resident_kib();
    network.set_addresses(peers.iter().copied().zip(addresses.iter().map(SocketAddr::to_string)));
    network.set_pinned_peers(peers.iter().copied());
    while network.list_peers().len() < peers.len() {
        sleep(Duration::from_millis(100)).await;
    }
    sleep(PHASE_DURATION).await;
    let ((), idle_cpu) = measure_cpu(sleep(2 * PHASE_DURATION)).await;
    let report = json!({
        "scenario": "idle",
        "millicores": round_figure(1e3 * idle_cpu.div_duration_f64(2 * PHASE_DURATION)),
        "kib_per_connection": (read_resident_kib() - resident_before_kib) / peers.len() as u64,
    });
    println!("{report}");

    for fanout in [1, 10] {
        let (round_trips, cpu) = measure_cpu(exchange_messages(&network, &peers, fanout)).await;
        let report = json!({
            "scenario": format!("direct messages, {fanout} at a time"),
            "cpu_us_per_sent_and_received": round_figure(cpu.as_secs_f64() * 1e6 / round_trips.len() as f64),
            "round_trip_ms": summarize_durations(round_trips),
        });
        println!("{report}");
    }

    let (published_count, cpu) = measure_cpu(publish_messages(&network)).await;
    let cpu_us = cpu.as_secs_f64() * 1e6 / (published_count * peers.len()) as f64;
    println!("{}", json!({"scenario": "gossip", "cpu_us_per_sent": round_figure(cpu_us)}));
    Ok(())
}

async fn measure_cpu<T>(task: impl Future<Output = T>) -> (T, Duration) {
    let cpu_before = read_cpu_time(NETWORK_THREAD_PREFIX);
    (task.await, read_cpu_time(NETWORK_THREAD_PREFIX) - cpu_before)
}

/// Sends 200 bytes to `fanout` peers at each tick, and returns the round trips of their echoes.
async fn exchange_messages(network: &PeerNetwork, peers: &[PublicKey], fanout: usize) -> Vec<Duration> {
    let (started_at, mut timer, mut round_trips) = (Instant::now(), interval(TICK_INTERVAL), Vec::new());
    let mut peers = peers.iter().cycle();
    while started_at.elapsed() < PHASE_DURATION {
        tokio::select! {
            _ = timer.tick() => for &peer in peers.by_ref().take(fanout) {
                network.send(peer, started_at.elapsed().as_secs_f64().to_le_bytes().repeat(25));
            },
            message = network.next_direct_message() => {
                let sent_s = f64::from_le_bytes(message.body.as_chunks().0[0]);
                round_trips.push(started_at.elapsed() - Duration::from_secs_f64(sent_s));
            }
        }
    }
    // The last echoes would count toward the next phase.
    while tokio::time::timeout(Duration::from_millis(500), network.next_direct_message()).await.is_ok() {}
    round_trips
}

/// Publishes 200 bytes every tenth tick, and returns how often.
async fn publish_messages(network: &PeerNetwork) -> usize {
    let (count, mut timer) =
        (PHASE_DURATION.div_duration_f64(10 * TICK_INTERVAL) as usize, interval(10 * TICK_INTERVAL));
    for sequence in 0..count {
        timer.tick().await;
        network.publish(Topic::Batches, sequence.to_le_bytes().repeat(25));
    }
    count
}
