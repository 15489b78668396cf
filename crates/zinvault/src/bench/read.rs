//! The reads of a load test.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::TaskTracker;
use zinvault_ledger::ids::FileId;

use super::report::SavedFile;
use super::{Run, workload};

/// From the first receipt on, reads saved files for the run's duration. The newest files are the most popular.
pub async fn send_reads(run: &Arc<Run>, tasks: &TaskTracker) -> Result<()> {
    let arrivals = workload::plan_arrivals(f64::from(run.arguments.rate) * run.arguments.read_ratio, run.duration())?;
    while run.statistics.lock().saved_files.is_empty() {
        if tasks.is_empty() && run.start_time.elapsed() > run.duration() {
            return Ok(());
        }
        sleep(run.cluster.block_interval() / 10).await;
    }
    let start_time = Instant::now();
    for offset in arrivals {
        sleep_until(start_time + offset).await;
        let statistics = run.statistics.lock();
        let files = &statistics.saved_files;
        let file = files[files.len() - 1 - workload::draw_zipf_index(&mut rand::rng(), files.len())];
        tasks.spawn(read_file(run.clone(), file, start_time + offset));
    }
    Ok(())
}

async fn read_file(run: Arc<Run>, file: SavedFile, scheduled_time: Instant) {
    let _permit = run.query_permits.acquire().await;
    let gateway = &run.cluster.gateways[rand::random_range(0..run.cluster.gateways.len())];
    let request = run.http.get(format!("{}/v1/files/{}", gateway.url, file.file_id)).timeout(run.timeout());
    match async { request.send().await?.error_for_status()?.bytes().await }.await {
        Ok(content) => {
            run.statistics.lock().read_latency.record(scheduled_time.elapsed());
            if FileId::from(blake3::hash(&content)) != file.file_id {
                run.record_violation(anyhow!("a read of file {} returned wrong bytes", file.file_id));
            }
        }
        Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => {
            run.record_violation(anyhow!("a read of saved file {} got status 404", file.file_id));
        }
        Err(error) => {
            tracing::debug!(%error, "read failed");
            run.statistics.lock().read_error_count += 1;
        }
    }
}
