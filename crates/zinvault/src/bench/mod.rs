//! `zinvault bench`: open-loop load through a local network's gateways, with every answer checked.

mod chain;
mod failure;
mod read;
mod report;
pub mod resources;
mod upload;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use zinvault_client::receipt::ReceiptVerifier;

use self::report::{Report, Statistics};
use self::upload::UploadClass;
use self::workload::PlannedUpload;
use crate::devnet::cluster::Cluster;
use crate::output::Output;
use crate::process::run_async;

/// The connections for each kind of request. A request that waits for one is still timed from its schedule.
const CONNECTION_COUNT: usize = 1024;

/// Upload new random files at a fixed rate, read them back, and check every receipt and byte.
#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster.json of a running devnet.
    #[arg(long)]
    cluster: PathBuf,
    /// Uploads a minute.
    #[arg(long)]
    rate: u32,
    /// Seconds of sending. The run goes on until every upload has its receipt.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    duration: u32,
    /// The mean of the log-normal file sizes, in bytes.
    #[arg(long, default_value_t = 32_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    mean_size: u64,
    /// Reads of saved files for each upload.
    #[arg(long, default_value_t = 0.25)]
    read_ratio: f64,
    /// How often a refused upload is sent again before it counts as abandoned.
    #[arg(long, default_value_t = u32::MAX, hide_default_value = true)]
    max_retries: u32,
    /// Block intervals after which an upload without a receipt counts as a violation.
    #[arg(long, default_value_t = 120)]
    timeout_intervals: u32,
    /// Large files that the last account sends, spread over the run and reported apart.
    #[arg(long, default_value_t = 0)]
    batch_files: u32,
    /// The size of each of those files, in bytes.
    #[arg(long, default_value_t = 72_000_000)]
    batch_file_size: usize,
    /// Operators, drawn at random, to end with SIGKILL during the run. The report then has the repair time.
    #[arg(long, default_value_t = 0)]
    kill_operators: usize,
    /// Seconds from the start to that failure [default: half of the duration].
    #[arg(long)]
    kill_after: Option<u32>,
}

/// What the tasks of one run share.
struct Run {
    arguments: Arguments,
    cluster: Cluster,
    http: reqwest::Client,
    verifier: ReceiptVerifier,
    start_time: Instant,
    send_permits: Semaphore,
    wait_permits: Semaphore,
    query_permits: Semaphore,
    statistics: Mutex<Statistics>,
}

impl Run {
    fn duration(&self) -> Duration {
        Duration::from_secs(self.arguments.duration.into())
    }

    fn timeout(&self) -> Duration {
        self.cluster.block_interval() * self.arguments.timeout_intervals
    }

    fn record_violation(&self, error: anyhow::Error) {
        self.statistics.lock().record_violation(format!("{error:#}"));
    }
}

/// Runs the command.
pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let report = run_async(measure_cluster(arguments))?;
    output.print_result(&report, serde_json::to_string(&report)?)?;
    ensure!(report.violations == 0, "{} violations, the first: {}", report.violations, report.first_violations[0]);
    ensure!(report.receipts > 0, "no upload got a receipt");
    Ok(())
}

async fn measure_cluster(arguments: Arguments) -> Result<Report> {
    let cluster = Cluster::read_file(&arguments.cluster)?;
    ensure!(!cluster.gateways.is_empty() && !cluster.clients.is_empty(), "the cluster needs a gateway and a client");
    let run = Arc::new(Run {
        http: reqwest::Client::builder().no_proxy().build()?,
        verifier: zinvault_client::Network::read_genesis_file(&cluster.genesis)?.create_verifier(),
        start_time: Instant::now(),
        send_permits: Semaphore::new(CONNECTION_COUNT),
        wait_permits: Semaphore::new(CONNECTION_COUNT),
        query_permits: Semaphore::new(CONNECTION_COUNT),
        statistics: Mutex::default(),
        arguments,
        cluster,
    });
    let first_height = chain::get_tip_height(&run).await?;
    let progress_task = tokio::spawn(log_progress(run.clone()));
    let tasks = TaskTracker::new();
    let (_, _, _, usage, repair) = tokio::try_join!(
        send_filings(&run, &tasks),
        send_batch(&run, &tasks),
        read::send_reads(&run, &tasks),
        resources::measure_usage(&run.cluster, run.duration()),
        failure::kill_and_time_repair(&run),
    )?;
    tasks.close();
    tasks.wait().await;
    progress_task.abort();
    let block_intervals = chain::check_chain(&run, first_height).await?;
    Ok(run.statistics.lock().build_report(run.duration(), &block_intervals, usage, repair))
}

async fn send_filings(run: &Arc<Run>, tasks: &TaskTracker) -> Result<()> {
    let arrivals = workload::plan_arrivals(run.arguments.rate.into(), run.duration())?;
    let client_count = (run.cluster.clients.len() - usize::from(run.arguments.batch_files > 0)).max(1);
    let uploads = workload::plan_uploads(arrivals, run.arguments.mean_size, client_count, run.cluster.gateways.len())?;
    start_uploads(run, tasks, uploads, UploadClass::Filing).await;
    Ok(())
}

async fn send_batch(run: &Arc<Run>, tasks: &TaskTracker) -> Result<()> {
    let file_count = run.arguments.batch_files;
    let uploads = (0..file_count).map(|index| PlannedUpload {
        offset: run.duration() * index / file_count,
        client_index: run.cluster.clients.len() - 1,
        gateway_index: 0,
        size: run.arguments.batch_file_size,
        content_seed: rand::random(),
    });
    start_uploads(run, tasks, uploads, UploadClass::Batch).await;
    Ok(())
}

async fn start_uploads(
    run: &Arc<Run>,
    tasks: &TaskTracker,
    uploads: impl Iterator<Item = PlannedUpload>,
    class: UploadClass,
) {
    for upload in uploads {
        tokio::time::sleep_until(run.start_time + upload.offset).await;
        tasks.spawn(upload::run_upload(run.clone(), upload, class));
    }
}

async fn log_progress(run: Arc<Run>) {
    loop {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let statistics = run.statistics.lock();
        let (uploads, receipts) = (statistics.upload_count, statistics.saved_files.len());
        tracing::info!(uploads, receipts, refused = statistics.refusal_count, violations = statistics.violation_count);
    }
}
