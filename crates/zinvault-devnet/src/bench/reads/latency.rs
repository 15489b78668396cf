//! Reads through the gateway, one at a time.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use zinvault_ledger::ids::{FileId, OperatorId};

use super::connection::{Connection, build_request};
use super::{Dataset, Latencies, get_gateway_url, round_figure, summarize_latencies};
use crate::cluster::{Cluster, NodeInfo};
use crate::processes::signal_if_running;

const BYPASS_HEADER: &str = "cache-control: no-cache\r\n";
/// The files that are read while their nearest holder is paused.
const PAUSED_READ_COUNT: usize = 10;
/// Lets the gateway hear from a resumed holder before the next one is paused.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

/// Reads of one gateway on one connection.
struct Reader<'a> {
    url: &'a str,
    connection: Connection,
}

impl Reader<'_> {
    async fn time_read(
        &mut self,
        method: &str,
        (file_id, content): &(FileId, bytes::Bytes),
        headers: &str,
    ) -> Result<Duration> {
        let (request, start_time) =
            (build_request(method, self.url, &format!("/v1/files/{file_id}"), headers), Instant::now());
        let status = self.connection.send_request(&request, Some(content)).await?;
        ensure!(
            status == if headers.contains("if-none-match") { 304 } else { 200 },
            "file {file_id} has status {status}"
        );
        Ok(start_time.elapsed())
    }

    async fn time_all_reads(&mut self, method: &str, dataset: &Dataset, headers: &str) -> Result<Value> {
        let (mut latencies, first_count) = (Latencies::default(), fetch_holder_request_count(self.url).await?);
        for file in &dataset.files {
            latencies.record(self.time_read(method, file, headers).await?);
        }
        let mut summary = summarize_latencies(&latencies);
        if headers != BYPASS_HEADER {
            let counts = fetch_holder_request_count(self.url).await?.zip(first_count);
            summary["holder_requests"] = counts.map(|(last, first)| last - first).into();
        }
        Ok(summary)
    }
}

async fn fetch_json(url: String) -> Result<Value> {
    Ok(reqwest::Client::builder().no_proxy().build()?.get(url).send().await?.error_for_status()?.json().await?)
}

/// Returns `None` for a release without a cache.
async fn fetch_holder_request_count(url: &str) -> Result<Option<u64>> {
    Ok(fetch_json(format!("{url}/v1/status")).await?["read_cache"]["fetch_count"].as_u64())
}

/// Returns the least of a few round trips on one connection.
async fn measure_round_trip(node: &NodeInfo) -> Result<Duration> {
    let (url, mut round_trip) = (&node.process.url, Duration::MAX);
    let mut connection = Connection::open(url).await?;
    for _ in 0..4 {
        let start_time = Instant::now();
        connection.send_request(&build_request("GET", url, "/v1/status", ""), None).await?;
        round_trip = round_trip.min(start_time.elapsed());
    }
    Ok(round_trip)
}

/// Lists the holders and standbys of a file with their round trips, nearest first.
async fn list_sources<'a>(
    url: &str,
    file_id: FileId,
    nodes_by_id: &HashMap<OperatorId, (Duration, &'a NodeInfo)>,
) -> Result<Vec<(Duration, &'a NodeInfo)>> {
    let status = fetch_json(format!("{url}/v1/files/{file_id}/status")).await?;
    let copies = ["replicas", "standbys"].into_iter().filter_map(|name| status[name].as_array()).flatten();
    let find_node = |copy: &Value| nodes_by_id.get(&copy["operator_id"].as_str()?.parse().ok()?).copied();
    let mut sources = copies.map(find_node).collect::<Option<Vec<_>>>().context("a holder is not in cluster.json")?;
    sources.sort_by_key(|(round_trip, _)| *round_trip);
    ensure!(sources.len() > 1, "file {file_id} has {} copies", sources.len());
    Ok(sources)
}

/// The limit of a first read is the round trip to the nearest node, unless that has the file, and to the nearest holder.
pub(super) async fn measure_latency(cluster: &Cluster, dataset: &Dataset) -> Result<Value> {
    let url = get_gateway_url(cluster)?;
    let mut reader = Reader { url, connection: Connection::open(url).await? };
    let mut result = json!({
        "first": reader.time_all_reads("GET", dataset, "").await?,
        "repeated": reader.time_all_reads("GET", dataset, "").await?,
        "head": reader.time_all_reads("HEAD", dataset, "").await?,
        "not_modified": reader.time_all_reads("GET", dataset, "if-none-match: *\r\n").await?,
        "located": reader.time_all_reads("GET", dataset, BYPASS_HEADER).await?,
    });
    let round_trips = try_join_all(cluster.nodes.iter().map(measure_round_trip)).await?;
    let lookup_time = round_trips.iter().copied().min().unwrap_or_default();
    let nodes = round_trips.into_iter().zip(&cluster.nodes);
    let nodes_by_id = nodes.filter_map(|(round_trip, node)| Some((node.operator_id?, (round_trip, node)))).collect();
    let sources =
        try_join_all(dataset.files.iter().map(|(file_id, _)| list_sources(url, *file_id, &nodes_by_id))).await?;
    let holder_times = || sources.iter().map(|sources| sources[0].0);
    let first_limits = holder_times().map(|time| if time == lookup_time { time } else { time + lookup_time });
    result["first_limit"] = summarize_latencies(&first_limits.collect());
    result["located_limit"] = summarize_latencies(&holder_times().collect());

    let (mut latencies, mut limits) = (Latencies::default(), Latencies::default());
    let files = dataset.files.iter().zip(&sources).step_by(dataset.files.len().div_ceil(PAUSED_READ_COUNT));
    for (file, sources) in files {
        reader = Reader { url, connection: Connection::open(url).await? };
        reader.time_read("GET", file, BYPASS_HEADER).await?;
        signal_if_running(&sources[0].1.process, Signal::STOP)?;
        let latency = reader.time_read("GET", file, BYPASS_HEADER).await;
        signal_if_running(&sources[0].1.process, Signal::CONT)?;
        latencies.record(latency?);
        limits.record(sources[0].0 + sources[1].0);
        sleep(RECOVERY_TIME).await;
    }
    (result["paused"], result["paused_limit"]) = (summarize_latencies(&latencies), summarize_latencies(&limits));
    Ok(result)
}

pub(super) async fn measure_stream(cluster: &Cluster, dataset: &Dataset) -> Result<Value> {
    let (url, file) = (get_gateway_url(cluster)?, &dataset.files[0]);
    let mut reader = Reader { url, connection: Connection::open(url).await? };
    let seconds = reader.time_read("GET", file, BYPASS_HEADER).await?.as_secs_f64();
    Ok(json!({"seconds": round_figure(seconds), "mb_per_second": round_figure(file.1.len() as f64 / 1e6 / seconds)}))
}
