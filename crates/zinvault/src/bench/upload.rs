//! One upload of a load test, from its scheduled send to its verified receipt.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::RETRY_AFTER;
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep, timeout_at};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::FileId;

use super::Run;
use super::report::SavedFile;
use super::workload::PlannedUpload;

/// Selects the latency histogram of an upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UploadClass {
    Filing,
    Batch,
}

pub async fn run_upload(run: Arc<Run>, upload: PlannedUpload, class: UploadClass) {
    run.statistics.lock().upload_count += 1;
    let deadline = run.start_time + upload.offset + run.timeout();
    let (file_id, sha256) =
        run_on_content(upload, |content| (FileId::from(blake3::hash(&content)), Hash(Sha256::digest(&content).into())))
            .await;
    let result = timeout_at(deadline, upload_and_verify(&run, upload, class, file_id, sha256)).await;
    if let Err(error) = result.context("no receipt before the timeout").flatten() {
        run.record_violation(error.context(format!("file {file_id}")));
    }
}

/// Generates a large file off the runtime's threads, which time the other uploads.
async fn run_on_content<T: Send + 'static>(upload: PlannedUpload, function: fn(Vec<u8>) -> T) -> T {
    const MAX_INLINE_SIZE: usize = 1 << 20;
    let compute = move || function(upload.generate_content());
    if upload.size <= MAX_INLINE_SIZE {
        return compute();
    }
    tokio::task::spawn_blocking(compute).await.expect("generating and hashing content does not panic")
}

async fn upload_and_verify(
    run: &Run,
    upload: PlannedUpload,
    class: UploadClass,
    file_id: FileId,
    sha256: Hash,
) -> Result<()> {
    let mut retry_count = 0;
    while let Some(retry_after) = send_file(run, upload).await? {
        run.statistics.lock().refusal_count += 1;
        if retry_count == run.arguments.max_retries {
            run.statistics.lock().abandoned_count += 1;
            return Ok(());
        }
        retry_count += 1;
        sleep(retry_after.mul_f64(1.0 + rand::random::<f64>())).await;
    }
    let receipt = run.verifier.verify_json(&wait_for_receipt(run, upload, file_id).await?)?;
    let entry = receipt.entry();
    let expected = (file_id, sha256, upload.size as u64, run.cluster.clients[upload.client_index].account_id);
    ensure!((entry.file_id, entry.sha256, entry.size, entry.account_id) == expected, "the receipt is for {entry:?}");
    let file = SavedFile { upload, file_id, receipt_offset: run.start_time.elapsed() };
    run.statistics.lock().record_receipt(file, class, &receipt)
}

/// Returns the delay that the gateway asks for if it refuses the file.
async fn send_file(run: &Run, upload: PlannedUpload) -> Result<Option<Duration>> {
    let _permit = run.send_permits.acquire().await?;
    let url = format!("{}/v1/files?wait=false", run.cluster.gateways[upload.gateway_index].url);
    let request = run.http.post(url).bearer_auth(&run.cluster.clients[upload.client_index].token);
    let request = request.body(run_on_content(upload, |content| content).await);
    let send_time = Instant::now();
    let response = match request.send().await {
        Ok(response) => response,
        // A server that refuses before it has read the body resets the connection.
        Err(error) if !error.is_connect() => return Ok(Some(Duration::from_secs(1))),
        Err(error) => return Err(error.into()),
    };
    let (status, retry_after) = (response.status(), response.headers().get(RETRY_AFTER).cloned());
    let body = response.text().await.unwrap_or_default();
    match status {
        StatusCode::ACCEPTED | StatusCode::CREATED => Ok(None),
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
            run.statistics.lock().refusal_latency.record(send_time.elapsed());
            let seconds = retry_after.context("the refusal has no Retry-After")?.to_str()?.parse()?;
            Ok(Some(Duration::from_secs(seconds)))
        }
        _ => bail!("the upload got status {status}: {body}"),
    }
}

/// Far more uploads are pending than one process has ports, so only the oldest hold a long poll. An overdue upload
/// gives up its connection and polls instead. Both can only add to the measured time.
async fn wait_for_receipt(run: &Run, upload: PlannedUpload, file_id: FileId) -> Result<Bytes> {
    let interval = run.cluster.block_interval();
    let overdue_time = run.start_time + upload.offset + interval * (run.cluster.confirmation_depth as u32 + 4);
    let mut permit = run.wait_permits.acquire().await?;
    loop {
        let wait_ms = overdue_time.saturating_duration_since(Instant::now()).as_millis().min(50_000);
        let gateway_url = &run.cluster.gateways[upload.gateway_index].url;
        let url = format!("{gateway_url}/v1/files/{file_id}/receipt?wait_ms={wait_ms}");
        let response = run.http.get(url).send().await?;
        match (response.status(), response.bytes().await?) {
            (StatusCode::OK, body) => return Ok(body),
            (StatusCode::ACCEPTED, _) if wait_ms > 0 => continue,
            (StatusCode::ACCEPTED | StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _) => {}
            (status, body) => bail!("the receipt request got status {status}: {}", String::from_utf8_lossy(&body)),
        }
        drop(permit);
        sleep(interval / 10).await;
        permit = run.query_permits.acquire().await?;
    }
}
