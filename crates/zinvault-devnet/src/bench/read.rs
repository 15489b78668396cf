//! The reads of a load test. They have their own threads and connections, so that bursts of receipts do not delay them.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::TaskTracker;
use zinvault_ledger::ids::FileId;

use super::{Run, workload};

/// Reads saved files in the run's phases, shifted to start at the first receipt. The newest files are the most popular.
pub async fn send_reads(run: Arc<Run>) -> Result<()> {
    let arrivals = run.schedule.plan_arrivals(run.arguments.read_ratio * run.get_gateway_share())?;
    while run.statistics.lock().saved_files.is_empty() {
        if run.are_uploads_finished() {
            return Ok(());
        }
        sleep(run.cluster.block_interval() / 10).await;
    }
    let (start_time, reads) = (Instant::now(), TaskTracker::new());
    for offset in arrivals {
        sleep_until(start_time + offset).await;
        let file_id = {
            let files = &run.statistics.lock().saved_files;
            files[files.len() - 1 - workload::draw_zipf_index(&mut rand::rng(), files.len())].file_id
        };
        reads.spawn(time_read(run.clone(), file_id, start_time + offset));
    }
    reads.close();
    reads.wait().await;
    Ok(())
}

async fn time_read(run: Arc<Run>, file_id: FileId, scheduled_time: Instant) {
    match try_read_file(&run, file_id, true).await {
        Ok(true) => run.statistics.lock().read_latency.record(scheduled_time.elapsed()),
        Ok(false) => run.statistics.lock().read_error_count += 1,
        Err(error) => run.record_violation(error),
    }
}

/// Reads a saved file through any gateway. Returns `false` for an explicit failure, and an error for a wrong answer.
pub async fn try_read_file(run: &Run, file_id: FileId, allows_cache: bool) -> Result<bool> {
    let _permit = run.read_permits.acquire().await?;
    let gateway = &run.cluster.gateways[rand::random_range(0..run.cluster.gateways.len())];
    let request = run.read_http.get(format!("{}/v1/files/{file_id}", gateway.url)).timeout(run.timeout());
    let request = if allows_cache { request } else { request.header("cache-control", "no-cache") };
    match async { request.send().await?.error_for_status()?.bytes().await }.await {
        Ok(content) => {
            ensure!(FileId::from(blake3::hash(&content)) == file_id, "a read of file {file_id} returned wrong bytes");
            Ok(true)
        }
        Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => {
            bail!("a read of saved file {file_id} got status 404")
        }
        Err(error) => {
            tracing::debug!(%error, "read failed");
            Ok(false)
        }
    }
}
