//! Reads on many connections, from the gateway or from another server with the same files.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use ring::hmac;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::connection::{Connection, build_request, get_authority};
use super::{Dataset, Latencies, get_gateway_url, round_figure, summarize_latencies};
use crate::bench::resources::sample_processes;
use crate::bench::workload::draw_zipf_index;
use crate::cluster::{ClientInfo, Cluster};

const UPLOAD_INTERVAL: Duration = Duration::from_millis(200);
const UPLOAD_SIZE: usize = 32_000;
const MAX_CONCURRENT_PREPARATIONS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Protocol {
    /// `GET /v1/files/FILE_ID`.
    Files,
    /// `GET /NAME/INDEX`, signed with the first account's S3 key.
    S3,
    /// `GET /NAME/INDEX`, for a server whose root is --directory.
    Static,
}

#[derive(clap::Args)]
pub(super) struct Arguments {
    #[arg(long, value_enum, default_value_t = Protocol::Files)]
    protocol: Protocol,
    /// Another server to measure. An S3 server first gets the files.
    #[arg(long, required_if_eq("protocol", "static"))]
    url: Option<String>,
    /// Each sends its next request when it has the previous response.
    #[arg(long, default_value_t = 256)]
    connections: usize,
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    duration: u64,
    /// Makes every read go to the holders.
    #[arg(long)]
    no_cache: bool,
    /// Leaves out the read of each file before the measurement.
    #[arg(long)]
    no_warm_up: bool,
    /// Also uploads five small files a second through the gateway, and reports their latency.
    #[arg(long)]
    uploads: bool,
}

/// Returns the headers of AWS Signature Version 4 for a request without a query.
fn sign_request(client: &ClientInfo, method: &str, url: &str, path: &str, body: &[u8]) -> String {
    let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
    let (scope, body_hash) = (format!("{}/us-east-1/s3/aws4_request", &time[..8]), hex::encode(Sha256::digest(body)));
    let (names, host) = ("host;x-amz-content-sha256;x-amz-date", get_authority(url));
    let request = format!(
        "{method}\n{path}\n\nhost:{host}\nx-amz-content-sha256:{body_hash}\nx-amz-date:{time}\n\n{names}\n{body_hash}"
    );
    let text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", hex::encode(Sha256::digest(request)));
    let sign = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
    };
    let signature =
        hex::encode(scope.split('/').chain([&*text]).fold(format!("AWS4{}", client.s3_secret_access_key).into(), sign));
    let fields =
        format!("Credential={}/{scope}, SignedHeaders={names}, Signature={signature}", client.s3_access_key_id);
    format!("x-amz-content-sha256: {body_hash}\r\nx-amz-date: {time}\r\nauthorization: AWS4-HMAC-SHA256 {fields}\r\n")
}

/// Sends `build_request(index)` for each index below `count`, and fails unless all get `200`.
async fn send_requests(url: &str, count: usize, build_request: impl Fn(usize) -> Vec<u8>) -> Result<()> {
    let send_series = async |first_index| {
        let mut connection = Connection::open(url).await?;
        for index in (first_index..count).step_by(MAX_CONCURRENT_PREPARATIONS) {
            let status = connection.send_request(&build_request(index), None).await?;
            ensure!(status == 200, "request {index} to {url} has status {status}");
        }
        Ok(())
    };
    let series = futures::stream::iter(0..count.min(MAX_CONCURRENT_PREPARATIONS)).map(Ok);
    series.try_for_each_concurrent(None, send_series).await
}

async fn copy_to_s3_server(url: &str, client: &ClientInfo, dataset: &Dataset) -> Result<()> {
    let build_put = |path: &str, body: &[u8]| {
        let headers = sign_request(client, "PUT", url, path, body) + &format!("content-length: {}\r\n", body.len());
        [&build_request("PUT", url, path, &headers), body].concat()
    };
    // The bucket may exist.
    Connection::open(url).await?.send_request(&build_put(&format!("/{}", dataset.name), b""), None).await?;
    let build_upload = |index: usize| build_put(&format!("/{}/{index}", dataset.name), &dataset.files[index].1);
    send_requests(url, dataset.files.len(), build_upload).await
}

struct Load {
    url: String,
    dataset: Dataset,
    requests: Vec<Vec<u8>>,
    end_time: Instant,
    /// The latencies of the reads that ended in time, and those of the refusals.
    latencies: Mutex<[Latencies; 2]>,
}

impl Load {
    async fn send_reads(self: Arc<Self>, mut connection: Connection) -> Result<()> {
        let mut samples = Vec::new();
        while Instant::now() < self.end_time {
            let (index, start_time) = (draw_zipf_index(&mut rand::rng(), self.requests.len()), Instant::now());
            let status = connection.send_request(&self.requests[index], Some(&self.dataset.files[index].1)).await?;
            ensure!(matches!(status, 200 | 429 | 503), "a read from {} has status {status}", self.url);
            samples.extend((Instant::now() <= self.end_time).then(|| (status != 200, start_time.elapsed())));
        }
        let mut latencies = self.latencies.lock();
        samples.into_iter().for_each(|(is_refused, latency)| latencies[usize::from(is_refused)].record(latency));
        Ok(())
    }
}

/// Returns the times to the receipts of uploads at a fixed rate until `end_time`.
async fn time_uploads(url: String, token: String, end_time: Instant) -> Result<Latencies> {
    let mut uploads = JoinSet::new();
    while Instant::now() < end_time {
        let (url, headers) =
            (url.clone(), format!("authorization: Bearer {token}\r\ncontent-length: {UPLOAD_SIZE}\r\n"));
        uploads.spawn(async move {
            let mut request = build_request("POST", &url, "/v1/files", &headers);
            request.extend(std::iter::repeat_with(rand::random::<u8>).take(UPLOAD_SIZE));
            let start_time = Instant::now();
            let status = Connection::open(&url).await?.send_request(&request, None).await?;
            ensure!(status == 201, "an upload has status {status}");
            Ok(start_time.elapsed())
        });
        sleep(UPLOAD_INTERVAL).await;
    }
    uploads.join_all().await.into_iter().collect()
}

pub(super) async fn measure_load(cluster: &Cluster, dataset: Dataset, arguments: Arguments) -> Result<Value> {
    let (gateway_url, client) = (get_gateway_url(cluster)?, &cluster.clients[0]);
    let url = match (&arguments.url, arguments.protocol) {
        (Some(url), Protocol::S3) => copy_to_s3_server(url, client, &dataset).await.map(|()| url.clone())?,
        (Some(url), _) => url.clone(),
        (None, Protocol::S3) => cluster.gateways[0].s3_url.clone().context("the gateway has no S3 address")?,
        (None, _) => gateway_url.to_owned(),
    };
    let build_read = |index: usize| {
        let path = match arguments.protocol {
            Protocol::Files => format!("/v1/files/{}", dataset.files[index].0),
            _ => format!("/{}/{index}", dataset.name),
        };
        let signature = (arguments.protocol == Protocol::S3).then(|| sign_request(client, "GET", &url, &path, b""));
        let bypass_header = if arguments.no_cache { "cache-control: no-cache\r\n" } else { "" };
        build_request("GET", &url, &path, &(signature.unwrap_or_default() + bypass_header))
    };
    let requests = Vec::from_iter((0..dataset.files.len()).map(build_read));
    if !arguments.no_warm_up {
        send_requests(&url, requests.len(), |index| requests[index].clone()).await?;
    }
    let connections = futures::stream::iter(0..arguments.connections).map(|_| Connection::open(&url));
    let connections: Vec<_> = connections.buffer_unordered(MAX_CONCURRENT_PREPARATIONS).try_collect().await?;
    let duration = Duration::from_secs(arguments.duration);
    let end_time = Instant::now() + duration;
    let load = Arc::new(Load { url, dataset, requests, end_time, latencies: Mutex::default() });
    let readers = JoinSet::from_iter(connections.into_iter().map(|connection| load.clone().send_reads(connection)));
    let uploads =
        arguments.uploads.then(|| tokio::spawn(time_uploads(gateway_url.into(), client.token.clone(), end_time)));
    let (gateway_cores, gateway_memory_mib) =
        sample_processes([&cluster.gateways[0].process].into_iter(), duration).await;
    sleep_until(end_time).await;
    readers.join_all().await.into_iter().collect::<Result<()>>()?;
    let [reads, refusals] = std::mem::take(&mut *load.latencies.lock());
    let mut result = json!({
        "reads_per_second": reads.get_count() / arguments.duration.max(1),
        "reads": summarize_latencies(&reads),
        "refusals": summarize_latencies(&refusals),
        "gateway_cores": round_figure(gateway_cores),
        "gateway_memory_mib": gateway_memory_mib,
    });
    if let Some(uploads) = uploads {
        result["uploads"] = summarize_latencies(&uploads.await??);
    }
    Ok(result)
}
