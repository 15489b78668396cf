//! One upload of a load test, from its scheduled send to its verified receipt.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::RETRY_AFTER;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};
use zinvault_client::StageDurations;
use zinvault_client::receipt::Receipt;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::FileId;

use super::Run;
use super::migration::build_name;
use super::receipts::ReceiptResponse;
use super::statistics::SavedFile;
use super::workload::PlannedUpload;

/// Selects the connections and the figures of an upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UploadClass {
    Filing,
    Migration,
}

/// An upload for which a gateway has promised a receipt.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct AcceptedUpload {
    pub file_id: FileId,
    pub gateway_index: usize,
    pub client_index: usize,
    sha256: Hash,
    size: u64,
}

enum SendOutcome {
    Accepted(AcceptedUpload),
    Refused { retry_after: Duration },
}

pub async fn run_upload(run: Arc<Run>, upload: PlannedUpload, class: UploadClass) {
    run.statistics.lock().upload_count += 1;
    if let Err(error) = upload_and_verify(&run, upload, class).await {
        run.record_violation(error);
    }
}

async fn upload_and_verify(run: &Arc<Run>, upload: PlannedUpload, class: UploadClass) -> Result<()> {
    let deadline = run.start_time + upload.offset + run.timeout();
    // Boxing frees the state of the request while the task waits for its receipt.
    let result = timeout_at(deadline, Box::pin(send_with_retries(run, upload, class))).await;
    let Some(accepted) = result.context("an upload was not accepted before the timeout")?? else {
        let mut statistics = run.statistics.lock();
        statistics.abandoned_count += 1;
        statistics.abandoned_client_indices.extend((class == UploadClass::Filing).then_some(upload.client_index));
        return Ok(());
    };
    let accept_offset = run.start_time.elapsed();
    run.append_record(accepted, None)?;
    let (receipt, receipt_offset, stage_durations) = fetch_verified_receipt(run, accepted, class, deadline).await?;
    run.append_record(accepted, Some(receipt.shared_proof().seal_block().hash))?;
    let file = SavedFile {
        file_id: accepted.file_id,
        client_index: upload.client_index,
        size: upload.size,
        send_offset: upload.offset,
        accept_offset,
        receipt_offset,
        stage_durations,
        seal_distance: receipt.saved().seal_height().saturating_sub(receipt.entry().height),
        volume_id: receipt.saved().volume_id,
        end_chunk: receipt.entry().end_chunk(),
    };
    let mut statistics = run.statistics.lock();
    statistics.record_saved_file(file, class);
    statistics.record_receipt(&receipt)
}

async fn send_with_retries(run: &Run, upload: PlannedUpload, class: UploadClass) -> Result<Option<AcceptedUpload>> {
    for retry_count in 0..=run.arguments.max_retries {
        let permit = run.send_permits[class as usize].acquire().await?;
        if retry_count == 0 && class == UploadClass::Filing {
            run.statistics.lock().send_delay.record((run.start_time + upload.offset).elapsed());
        }
        let retry_after = match send_file(run, upload, class).await? {
            SendOutcome::Accepted(accepted) => return Ok(Some(accepted)),
            SendOutcome::Refused { retry_after } => retry_after,
        };
        drop(permit);
        run.statistics.lock().record_refusal(class);
        if retry_count < run.arguments.max_retries {
            sleep(retry_after.mul_f64(1.0 + rand::random::<f64>())).await;
        }
    }
    Ok(None)
}

/// Moves the work on a large file off the runtime's threads, which time the other uploads.
async fn process_content<T: Send + 'static>(size: usize, compute: impl FnOnce() -> T + Send + 'static) -> T {
    const MAX_INLINE_SIZE: usize = 1 << 20;
    if size <= MAX_INLINE_SIZE {
        return compute();
    }
    tokio::task::spawn_blocking(compute).await.expect("generating and hashing content does not panic")
}

async fn send_file(run: &Run, upload: PlannedUpload, class: UploadClass) -> Result<SendOutcome> {
    let PlannedUpload { gateway_index, client_index, size, .. } = upload;
    let content = Bytes::from(process_content(size, move || upload.generate_content()).await);
    let mut url = format!("{}/v1/files?wait=false", run.cluster.gateways[gateway_index].url);
    if class == UploadClass::Migration {
        url += &format!("&name={}", build_name(run.start_timestamp_ms, &upload));
    }
    let request = run.http.post(url).bearer_auth(&run.cluster.clients[client_index].token).body(content.clone());
    let send_time = Instant::now();
    let response = match request.send().await {
        Ok(response) => response,
        // A server that refuses before it has read the body resets the connection.
        Err(error) if !error.is_connect() => return Ok(SendOutcome::Refused { retry_after: Duration::from_secs(1) }),
        Err(error) => return Err(error.into()),
    };
    let (status, retry_after) = (response.status(), response.headers().get(RETRY_AFTER).cloned());
    let body = response.text().await.unwrap_or_default();
    match status {
        StatusCode::ACCEPTED | StatusCode::CREATED => {
            let hash_content = move || (blake3::hash(&content).into(), Hash(Sha256::digest(&content).into()));
            let (file_id, sha256) = process_content(size, hash_content).await;
            Ok(SendOutcome::Accepted(AcceptedUpload {
                file_id,
                gateway_index,
                client_index,
                sha256,
                size: size as u64,
            }))
        }
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
            run.statistics.lock().refusal_latency.record(send_time.elapsed());
            let seconds = retry_after.context("a refusal has no Retry-After")?.to_str()?.parse()?;
            Ok(SendOutcome::Refused { retry_after: Duration::from_secs(seconds) })
        }
        _ => bail!("the upload of file {} got status {status}: {body}", blake3::hash(&content)),
    }
}

/// Returns the receipt of `upload`, the time of its arrival from the start of the run, and the gateway's timing.
pub async fn fetch_verified_receipt(
    run: &Arc<Run>,
    upload: AcceptedUpload,
    class: UploadClass,
    deadline: Instant,
) -> Result<(Receipt, Duration, Option<StageDurations>)> {
    let fetch_receipt = async {
        let token = &run.cluster.clients[upload.client_index].token;
        let result = timeout_at(
            deadline,
            run.fetchers[class as usize][upload.gateway_index].wait_for_receipt(upload.file_id, token),
        )
        .await;
        let (ReceiptResponse { json, stage_durations }, connection_permit) =
            result.context("no receipt before the timeout")??;
        let receipt_offset = run.start_time.elapsed();
        let _queue_permit = run.verification_permits.acquire().await?;
        drop(connection_permit);
        let ((sender, receiver), shared_run) = (oneshot::channel(), run.clone());
        run.verification_pool.spawn_fifo(move || drop(sender.send(shared_run.verifier.verify_json(&json))));
        let receipt = receiver.await??;
        let entry = receipt.entry();
        let expected =
            (upload.file_id, upload.sha256, upload.size, run.cluster.clients[upload.client_index].account_id);
        ensure!(
            (entry.file_id, entry.sha256, entry.size, entry.account_id) == expected,
            "the receipt is for {entry:?}"
        );
        Ok((receipt, receipt_offset, stage_durations))
    };
    fetch_receipt.await.with_context(|| format!("file {}", upload.file_id))
}
