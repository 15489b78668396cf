//! Bundles beside the filings. Each is timed from its scheduled send until its receipt, which comes with its names.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::StatusCode;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use tokio::task::spawn_blocking;
use zinvault_client::receipt::Receipt;
use zinvault_client::{FileDigest, SERVER_TIMING_HEADER, StageDurations};

use super::Run;
use super::statistics::SavedFile;
use super::workload::{PlannedUpload, plan_arrivals, plan_uploads};

const BOUNDARY: &str = "zinvault-bench-7f3a9c51e2d84b06";

/// The options of the bundles.
#[derive(clap::Args)]
pub struct BundleArguments {
    /// Bundles a minute in the whole network, from the accounts of the filings. They are reported apart.
    #[arg(long, default_value_t = 0)]
    bundle_rate: u32,
    /// The files in each bundle. They divide its size at random.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=256))]
    bundle_files: u16,
    /// The size of all files of one bundle, in bytes.
    #[arg(long, default_value_t = 35_000_000)]
    bundle_size: usize,
}

/// Returns the request body of the bundle `upload`, and the digests of its `file_count` files.
fn build_body(upload: &PlannedUpload, file_count: u16) -> (Bytes, Vec<FileDigest>) {
    let (content, mut rng) = (upload.generate_content(), ChaCha8Rng::from_seed(upload.content_seed));
    let mut ends = Vec::from_iter((1..file_count).map(|_| rng.random_range(0..=upload.size)).chain([0, upload.size]));
    ends.sort_unstable();
    let (mut body, mut digests) = (Vec::with_capacity(upload.size + (usize::from(file_count) + 1) * 128), Vec::new());
    for (index, file) in ends.windows(2).map(|ends| &content[ends[0]..ends[1]]).enumerate() {
        let disposition = format!("Content-Disposition: form-data; name=\"file\"; filename=\"{index}.pdf\"");
        for bytes in [format!("--{BOUNDARY}\r\n{disposition}\r\n\r\n").as_bytes(), file, b"\r\n"] {
            body.extend_from_slice(bytes);
        }
        digests.push(FileDigest::from_bytes(file));
    }
    body.extend_from_slice(format!("--{BOUNDARY}--\r\n").as_bytes());
    (body.into(), digests)
}

pub(super) async fn send_bundles(run: &Arc<Run>) -> Result<()> {
    /// A body is generated this long before its send, so that the generator's work is not timed.
    const PREPARATION_TIME: Duration = Duration::from_secs(1);
    let BundleArguments { bundle_rate, bundle_size, .. } = run.arguments.bundles;
    let arrivals = plan_arrivals(bundle_rate.into(), run.schedule.get_duration())?;
    let client_count = run.arguments.migration.count_filing_clients(run.cluster.clients.len());
    for upload in plan_uploads(arrivals, 1, client_count, run.cluster.gateways.len())? {
        let gateway_index = run.cluster.clients[upload.client_index].gateway_index.unwrap_or(upload.gateway_index);
        if run.cluster.gateways[gateway_index].is_local() {
            tokio::time::sleep_until(run.start_time + upload.offset.saturating_sub(PREPARATION_TIME)).await;
            let (task_run, upload) = (run.clone(), PlannedUpload { gateway_index, size: bundle_size, ..upload });
            run.uploads.spawn(async move {
                if let Err(error) = send_bundle(&task_run, upload).await {
                    task_run.record_violation(error.context("a bundle has failed"));
                }
            });
        }
    }
    Ok(())
}

async fn send_bundle(run: &Arc<Run>, upload: PlannedUpload) -> Result<()> {
    let file_count = run.arguments.bundles.bundle_files;
    let (body, digests) = spawn_blocking(move || build_body(&upload, file_count)).await?;
    tokio::time::sleep_until(run.start_time + upload.offset).await;
    let result = tokio::time::timeout(run.timeout(), post_bundle(run, &upload, body)).await;
    let (json, stage_durations) = result.context("no receipt before the timeout")??;
    let (receipt_offset, task_run) = (run.start_time.elapsed(), run.clone());
    let receipt: Receipt = spawn_blocking(move || task_run.verifier.verify_json(&json)).await??;
    let saved = receipt.get_bundle().context("the receipt has no bundle")?;
    let expected = (run.cluster.clients[upload.client_index].account_id, &digests);
    ensure!((saved.bundle.account_id, &saved.bundle.files) == expected, "the receipt is for {:?}", saved.bundle);
    let mut statistics = run.statistics.lock();
    statistics.bundles.push(SavedFile {
        file_id: receipt.entry().file_id,
        client_index: upload.client_index,
        size: upload.size,
        send_offset: upload.offset,
        accept_offset: upload.offset,
        receipt_offset,
        stage_durations,
        seal_distance: receipt.saved().seal_height().saturating_sub(receipt.entry().height),
        volume_id: receipt.saved().volume_id,
        end_chunk: receipt.entry().end_chunk(),
    });
    saved.receipts.iter().chain([&receipt]).try_for_each(|receipt| statistics.record_block(receipt))
}

/// Sends the bundle until the gateway answers with its receipt.
async fn post_bundle(run: &Run, upload: &PlannedUpload, body: Bytes) -> Result<(Bytes, Option<StageDurations>)> {
    let (gateway_url, name) = (&run.cluster.gateways[upload.gateway_index].url, blake3::hash(&upload.content_seed));
    let url = format!("{gateway_url}/v1/bundles?name=bundles/{name:.16}&wait_ms={}", run.timeout().as_millis());
    loop {
        let request = run.http.post(&url).bearer_auth(&run.cluster.clients[upload.client_index].token);
        let request = request.header(CONTENT_TYPE, format!("multipart/form-data; boundary={BOUNDARY}"));
        let retry_after_s = match request.body(body.clone()).send().await {
            Ok(response) if response.status() == StatusCode::CREATED => {
                let timing = response.headers().get(SERVER_TIMING_HEADER);
                let durations = timing.and_then(|header| StageDurations::parse_header(header.to_str().ok()?));
                return Ok((response.bytes().await?, durations));
            }
            Ok(response) => match response.headers().get(RETRY_AFTER) {
                Some(seconds) => seconds.to_str()?.parse()?,
                None => bail!("status {}: {}", response.status(), response.text().await?),
            },
            // A server that refuses before it has read the body resets the connection.
            Err(error) if !error.is_connect() => 1,
            Err(error) => return Err(error.into()),
        };
        run.statistics.lock().refusal_count += 1;
        tokio::time::sleep(Duration::from_secs(retry_after_s)).await;
    }
}
