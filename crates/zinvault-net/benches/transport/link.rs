//! Scenarios on one link. Each has a new connection, and small messages beside its transfers.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};
use zinvault_ledger::crypto::PublicKey;
use zinvault_net::{PeerNetwork, Protocol};

use crate::measure::{read_cpu_time, round_figure, summarize_durations};
use crate::server::SEGMENT_LENGTH;
use crate::{FIRST_SERVER_INDEX, get_key, start_node};

const TIMEOUT: Duration = Duration::from_secs(60);
const MESSAGE_INTERVAL: Duration = Duration::from_millis(20);
const UPLOAD_LENGTH: usize = 280_000;
const REQUESTED_SEGMENT_COUNT: usize = 48;
/// A longer transfer is cut off, and its time is extrapolated from its rate.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(25);

enum Scenario {
    Idle,
    Uploads { per_second: f64, count: usize },
    Transfer { megabytes: usize },
}

pub async fn run_scenarios(address: SocketAddr, delay_ms: Option<u64>) -> anyhow::Result<()> {
    let scenarios = [
        ("idle", Scenario::Idle),
        ("uploads at 2/s", Scenario::Uploads { per_second: 2.0, count: 16 }),
        ("uploads at 25/s", Scenario::Uploads { per_second: 25.0, count: 300 }),
        ("35 MB", Scenario::Transfer { megabytes: 35 }),
        ("200 MB", Scenario::Transfer { megabytes: 200 }),
    ];
    for (index, (name, scenario)) in (0..).zip(scenarios) {
        let (network, _service) = start_node(index, ([0, 0, 0, 0], 0).into(), address, delay_ms)?;
        let client = Client { network, peer: get_key(FIRST_SERVER_INDEX) };
        client.network.set_addresses([(client.peer, address.to_string())]);
        client.network.set_data_peers([client.peer]);
        let connect_started_at = Instant::now();
        client.read_total_cpu_s().await?;
        // The data connection opens and sends its padding meanwhile, as it does before a volume becomes active.
        sleep(2 * connect_started_at.elapsed() + Duration::from_secs(3)).await;
        let (cpu_before_s, mut round_trips) = (client.read_total_cpu_s().await?, Vec::new());
        let (mut report, byte_count) = tokio::select! {
            result = client.run_scenario(scenario) => result?,
            () = client.exchange_messages(&mut round_trips) => unreachable!("the exchange has no end"),
        };
        let cpu_ms = (client.read_total_cpu_s().await? - cpu_before_s) * 1e3;
        report["scenario"] = name.into();
        report["message_round_trip_ms"] = summarize_durations(round_trips);
        if byte_count > 0 {
            report["cpu_ms_per_mb"] = round_figure(cpu_ms / byte_count as f64 * 1e6).into();
        }
        println!("{report}");
    }
    Ok(())
}

struct Client {
    network: PeerNetwork,
    peer: PublicKey,
}

impl Client {
    /// Returns the CPU time of both ends.
    async fn read_total_cpu_s(&self) -> anyhow::Result<f64> {
        let response = self.network.request(self.peer, Protocol::Index, Bytes::new(), TIMEOUT).await?;
        Ok(f64::from_le_bytes(response[..].try_into()?) + read_cpu_time("").as_secs_f64())
    }

    async fn exchange_messages(&self, round_trips: &mut Vec<Duration>) {
        let (started_at, mut timer) = (Instant::now(), tokio::time::interval(MESSAGE_INTERVAL));
        loop {
            tokio::select! {
                _ = timer.tick() => self.network.send(self.peer, started_at.elapsed().as_secs_f64().to_le_bytes().repeat(25)),
                message = self.network.next_direct_message() => {
                    let sent_s = f64::from_le_bytes(message.body.as_chunks().0[0]);
                    round_trips.push(started_at.elapsed() - Duration::from_secs_f64(sent_s));
                }
            }
        }
    }

    /// Returns the scenario's figures, and the bytes that it transferred.
    async fn run_scenario(&self, scenario: Scenario) -> anyhow::Result<(Value, usize)> {
        match scenario {
            Scenario::Idle => {
                sleep(Duration::from_secs(5)).await;
                Ok((json!({}), 0))
            }
            Scenario::Uploads { per_second, count } => self.send_uploads(per_second, count).await,
            Scenario::Transfer { megabytes } => self.fetch_segments(megabytes * 1_000_000 / SEGMENT_LENGTH).await,
        }
    }

    /// Sends `count` uploads at the times of a Poisson process, which are the same in every run.
    async fn send_uploads(&self, per_second: f64, count: usize) -> anyhow::Result<(Value, usize)> {
        let (body, mut rng) = (Bytes::from(vec![1; UPLOAD_LENGTH]), rand::rngs::StdRng::seed_from_u64(0));
        let mut next_start = Instant::now();
        let uploads = (0..count).map(|_| {
            let (start, body) = (next_start, body.clone());
            next_start += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / per_second);
            async move {
                sleep_until(start).await;
                self.network.request(self.peer, Protocol::Ingest, body, TIMEOUT).await.map(|_| start.elapsed())
            }
        });
        let durations = futures::future::try_join_all(uploads).await?;
        let report = json!({
            "first_ms": durations[0].as_millis(),
            "upload_ms": summarize_durations(durations.clone()),
            "second_half_ms": summarize_durations(durations[count / 2..].into()),
        });
        Ok((report, count * UPLOAD_LENGTH))
    }

    /// Fetches `count` segments, and consumes them in order.
    async fn fetch_segments(&self, count: usize) -> anyhow::Result<(Value, usize)> {
        let started_at = Instant::now();
        let requests =
            stream::iter(0..count).map(|_| self.network.request(self.peer, Protocol::Replica, vec![0; 40], TIMEOUT));
        let responses = requests.buffered(REQUESTED_SEGMENT_COUNT).take_until(sleep(MAX_TRANSFER_DURATION));
        let times_s: Vec<f64> = responses.map_ok(|_| started_at.elapsed().as_secs_f64()).try_collect().await?;
        anyhow::ensure!(times_s.len() > 2, "{} segments arrived in {MAX_TRANSFER_DURATION:?}", times_s.len());
        let (middle, last) = (times_s.len() / 2, times_s.len() - 1);
        let report = json!({
            "duration_s": round_figure(times_s[last] * count as f64 / times_s.len() as f64),
            "is_extrapolated": times_s.len() < count,
            "second_half_mb_per_s": round_figure(((last - middle) * SEGMENT_LENGTH) as f64 / 1e6 / (times_s[last] - times_s[middle])),
        });
        Ok((report, times_s.len() * SEGMENT_LENGTH))
    }
}
