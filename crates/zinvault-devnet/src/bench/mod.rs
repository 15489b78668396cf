//! `zinvault bench`: open-loop load through a local network's gateways, with every answer checked.

mod bundles;
mod chain;
mod failure;
mod host_usage;
mod migration;
mod node_report;
mod phases;
mod read;
pub mod reads;
mod receipts;
mod record;
mod report;
pub mod resources;
mod samples;
mod saving_path;
mod scrape;
mod stages;
mod statistics;
mod time_table;
mod upload;
mod workload;

use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use zinvault_client::receipt::ReceiptVerifier;
use zinvault_client::time::get_current_time_ms;
use zinvault_ledger::Hash;

use self::phases::Schedule;
use self::receipts::ReceiptFetcher;
use self::report::Report;
use self::samples::HostSamples;
use self::scrape::NodeHistory;
use self::statistics::Statistics;
use self::time_table::TimeTable;
use self::upload::{AcceptedUpload, UploadClass};
use self::workload::PlannedUpload;
use crate::cluster::Cluster;

/// Receipts that have arrived and wait for verification. At this count, fetching pauses.
const VERIFICATION_QUEUE_LENGTH: usize = 16_384;
const READ_THREAD_COUNT: usize = 2;

/// Upload new random files at a fixed rate, read them back, and check every receipt and byte.
#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster.json of a running devnet.
    #[arg(long, required_unless_present = "merge")]
    cluster: Option<PathBuf>,
    /// Uploads a minute in the whole network. This host sends those of its own gateways.
    #[arg(long, requires = "duration", required_unless_present_any = ["phases", "check_record", "merge"])]
    rate: Option<u32>,
    /// Seconds of sending. The run continues until every upload has its receipt.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    duration: Option<u32>,
    /// Consecutive rates instead of --rate and --duration, such as 20000:300,0:120,20000:300.
    #[arg(long, value_name = "RATE:SECONDS,...", conflicts_with_all = ["rate", "duration"])]
    phases: Option<Schedule>,
    /// The mean of the log-normal file sizes, in bytes.
    #[arg(long, default_value_t = 32_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    mean_size: u64,
    /// Reads of saved files for each upload.
    #[arg(long, default_value_t = 0.25)]
    read_ratio: f64,
    /// How often a refused upload is sent again before it counts as abandoned. Use 0 to measure overload.
    #[arg(long, default_value_t = u32::MAX, hide_default_value = true)]
    max_retries: u32,
    /// Block intervals after which an upload without a receipt counts as a violation.
    #[arg(long, default_value_t = 120)]
    timeout_intervals: u32,
    #[command(flatten)]
    migration: migration::MigrationArguments,
    #[command(flatten)]
    bundles: bundles::BundleArguments,
    #[command(flatten)]
    fault: failure::FaultArguments,
    /// Connections for each of uploads, receipts and reads. A request that waits for one is timed from its schedule.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// Appends each accepted upload and the block of each receipt to this file.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Sends no load, but checks that the uploads of a --record file are saved and readable, with unchanged blocks.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "duration", "phases", "record"])]
    check_record: Option<PathBuf>,
    /// Starts at this time, in seconds since 1970, so that all hosts of a network start together.
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Writes what this host measured to this file, for --merge.
    #[arg(long, value_name = "FILE")]
    samples: Option<PathBuf>,
    /// Sends no load, but prints where the time went from the --samples files of all hosts.
    #[arg(long, num_args = 1.., value_name = "FILE", conflicts_with_all = ["cluster", "rate", "duration", "phases"])]
    merge: Vec<PathBuf>,
    /// Limits the table of where the time went to the uploads and blocks of these seconds of the run.
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_period_ms)]
    period: Option<Range<u64>>,
}

fn parse_period_ms(text: &str) -> Result<Range<u64>> {
    let (first, last) = text.split_once('-').context("expected FIRST-LAST in seconds")?;
    let (first_s, last_s): (u32, u32) = (first.parse()?, last.parse()?);
    ensure!(first_s < last_s, "FIRST {first_s} is not below LAST {last_s}");
    Ok(u64::from(first_s) * 1000..u64::from(last_s) * 1000)
}

/// What the tasks of one run share.
struct Run {
    arguments: Arguments,
    cluster: Cluster,
    schedule: Schedule,
    start_time: Instant,
    /// `start_time` on the clock of block timestamps.
    start_timestamp_ms: u64,
    http: reqwest::Client,
    /// Indexed by [`UploadClass`], so that no filing waits in the generator for the migration.
    send_permits: [Semaphore; 2],
    read_http: reqwest::Client,
    read_permits: Semaphore,
    /// Indexed by class, and then by gateway.
    fetchers: [Vec<ReceiptFetcher>; 2],
    verifier: ReceiptVerifier,
    /// Has a quarter of the cores, since a block's receipts arrive together and would otherwise occupy them all.
    verification_pool: rayon::ThreadPool,
    verification_permits: Semaphore,
    /// Closed once the last upload has started.
    uploads: TaskTracker,
    record_file: Option<File>,
    statistics: Mutex<Statistics>,
    /// Indexed like the cluster's nodes.
    node_histories: Mutex<Vec<NodeHistory>>,
}

impl Run {
    /// Starts the clock, and the tasks that follow the network until the runtime stops.
    fn start(arguments: Arguments) -> Result<Arc<Self>> {
        let cluster = Cluster::read_file(arguments.cluster.as_ref().context("--cluster is required")?)?;
        ensure!(
            !cluster.gateways.is_empty() && !cluster.clients.is_empty(),
            "the cluster needs a gateway and a client"
        );
        let connection_count = usize::from(arguments.connections);
        let create_fetchers = |gateway_count: usize| {
            let (interval, depth) = (cluster.block_interval(), cluster.confirmation_depth);
            let connection_count = connection_count.div_ceil(gateway_count.max(1));
            Result::from_iter(
                cluster.gateways.iter().map(|it| ReceiptFetcher::new(&it.url, interval, depth, connection_count)),
            )
        };
        let fetchers = [create_fetchers(cluster.count_local_gateways())?, create_fetchers(1)?];
        let record_file = arguments.record.as_ref().map(|path| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot open record file {}", path.display()))
        });
        let verification_thread_count = std::thread::available_parallelism()?.get().div_ceil(4);
        if let Some(start_s) = arguments.start_at {
            let wait_ms = (u64::from(start_s) * 1000).checked_sub(get_current_time_ms());
            std::thread::sleep(Duration::from_millis(
                wait_ms.with_context(|| format!("--start-at {start_s} has passed"))?,
            ));
        }
        let run = Arc::new(Self {
            schedule: match arguments.rate.zip(arguments.duration) {
                Some((rate, seconds)) => Schedule::default().add_phase(rate, seconds),
                None => arguments.phases.clone().unwrap_or_default(),
            },
            http: build_http_client()?,
            send_permits: [connection_count; 2].map(Semaphore::new),
            read_http: build_http_client()?,
            read_permits: Semaphore::new(connection_count),
            fetchers,
            verifier: zinvault_client::Network::read_genesis_file(&cluster.genesis)?.create_verifier(),
            verification_pool: rayon::ThreadPoolBuilder::new().num_threads(verification_thread_count).build()?,
            verification_permits: Semaphore::new(VERIFICATION_QUEUE_LENGTH),
            uploads: TaskTracker::new(),
            record_file: record_file.transpose()?,
            statistics: Mutex::default(),
            node_histories: Mutex::new(vec![NodeHistory::default(); cluster.nodes.len()]),
            start_time: Instant::now(),
            start_timestamp_ms: get_current_time_ms(),
            arguments,
            cluster,
        });
        tokio::spawn(run.clone().follow_network());
        Ok(run)
    }

    async fn follow_network(self: Arc<Self>) {
        let sweeps = join_all(self.fetchers.iter().flatten().map(ReceiptFetcher::schedule_sweeps));
        let scrapes = OptionFuture::from(self.is_on_first_host().then(|| scrape::scrape_nodes(&self)));
        tokio::join!(sweeps, scrapes, log_progress(&self));
    }

    /// Returns whether this run also follows and compares all nodes, which one host of a network does.
    fn is_on_first_host(&self) -> bool {
        self.cluster.gateways[0].is_local()
    }

    fn get_gateway_share(&self) -> f64 {
        self.cluster.count_local_gateways() as f64 / self.cluster.gateways.len() as f64
    }

    fn timeout(&self) -> Duration {
        self.cluster.block_interval() * self.arguments.timeout_intervals
    }

    fn are_uploads_finished(&self) -> bool {
        self.uploads.is_closed() && self.uploads.is_empty()
    }

    fn record_violation(&self, error: anyhow::Error) {
        self.statistics.lock().violations.record_violation(format!("{error:#}"));
    }

    fn append_record(&self, upload: AcceptedUpload, block_hash: Option<Hash>) -> Result<()> {
        self.record_file.iter().try_for_each(|file| record::Entry { upload, block_hash }.append_to(file))
    }
}

/// Each client has its own connection pool.
fn build_http_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder().no_proxy().build()
}

/// What the command prints.
#[derive(serde::Serialize)]
#[serde(untagged)]
pub enum Outcome {
    Load(Box<Report>),
    /// The result of `--merge`, and of a load on any host but the first.
    Table(Box<TimeTable>),
    RecordCheck(record::CheckReport),
}

impl Outcome {
    /// Formats the table of where the time went, which the outcome of `--check-record` lacks.
    pub fn format_time_table(&self) -> String {
        match self {
            Self::Load(report) => format!("{}\n", report.time_table),
            Self::Table(table) => format!("{table}\n"),
            Self::RecordCheck(_) => String::new(),
        }
    }

    /// Fails if a promise was violated, or if a load got no receipt.
    pub fn require_success(&self) -> Result<()> {
        match self {
            Self::RecordCheck(report) => report.violations.require_none(),
            Self::Table(table) => table.violations.require_none(),
            Self::Load(report) => {
                report.violations.require_none()?;
                ensure!(report.receipts > 0, "no upload got a receipt");
                Ok(())
            }
        }
    }
}

/// Runs the command.
pub fn run(arguments: Arguments) -> Result<Outcome> {
    if !arguments.merge.is_empty() {
        let hosts = arguments.merge.iter().map(|path| HostSamples::read_file(path)).collect::<Result<Vec<_>>>()?;
        return Ok(Outcome::Table(Box::new(TimeTable::new(
            &hosts,
            &arguments.period.unwrap_or_else(|| 0..hosts[0].duration_ms),
        ))));
    }
    let runtime = Runtime::new().context("cannot start the async runtime")?;
    if let Some(path) = arguments.check_record.clone() {
        let report = runtime.block_on(async { record::check_record(&Run::start(arguments)?, &path).await })?;
        return Ok(Outcome::RecordCheck(report));
    }
    let read_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(READ_THREAD_COUNT).enable_all().build()?;
    runtime.block_on(async { measure_cluster(&Run::start(arguments)?, &read_runtime).await })
}

async fn measure_cluster(run: &Arc<Run>, read_runtime: &Runtime) -> Result<Outcome> {
    let duration = run.schedule.get_duration();
    let (first_height, (), (), local_usage, host_usage, failure) = tokio::try_join!(
        async { Ok(if run.is_on_first_host() { Some(chain::list_tips(run).await?[0].1) } else { None }) },
        run_uploads(run),
        async { read_runtime.spawn(read::send_reads(run.clone())).await? },
        async { Ok(resources::measure_local_usage(&run.cluster, duration).await) },
        host_usage::measure_host(&run.cluster, duration),
        failure::apply_fault(run),
    )?;
    if run.cluster.count_local_gateways() == 0 {
        // The blocks of the last receipts become final after the load.
        tokio::time::sleep(run.cluster.block_interval()).await;
    }
    let chain = OptionFuture::from(first_height.map(|height| chain::check_chain(run, height))).await.transpose()?;
    let samples = HostSamples::collect(run, host_usage, failure).await;
    run.arguments.samples.iter().try_for_each(|path| samples.write_file(path))?;
    let table = TimeTable::new(&[samples], &run.arguments.period.clone().unwrap_or(0..duration.as_millis() as u64));
    Ok(match chain {
        Some(chain) => Outcome::Load(Box::new(report::build_report(run, chain, local_usage, table))),
        None => Outcome::Table(Box::new(table)),
    })
}

async fn run_uploads(run: &Arc<Run>) -> Result<()> {
    tokio::try_join!(send_filings(run), migration::send_migration(run), bundles::send_bundles(run))?;
    tokio::time::sleep_until(run.start_time + run.schedule.get_duration()).await;
    run.uploads.close();
    run.uploads.wait().await;
    Ok(())
}

async fn send_filings(run: &Arc<Run>) -> Result<()> {
    let arrivals = run.schedule.plan_arrivals(1.0)?;
    let client_count = run.arguments.migration.count_filing_clients(run.cluster.clients.len());
    let uploads = workload::plan_uploads(arrivals, run.arguments.mean_size, client_count, run.cluster.gateways.len())?;
    start_uploads(run, uploads, UploadClass::Filing).await;
    Ok(())
}

/// Every host draws the whole network's uploads and keeps those of its gateways, which sums to the same distribution.
async fn start_uploads(run: &Arc<Run>, uploads: impl Iterator<Item = PlannedUpload>, class: UploadClass) {
    for mut upload in uploads {
        upload.gateway_index = run.cluster.clients[upload.client_index].gateway_index.unwrap_or(upload.gateway_index);
        if !run.cluster.gateways[upload.gateway_index].is_local() {
            continue;
        }
        tokio::time::sleep_until(run.start_time + upload.offset).await;
        run.uploads.spawn(upload::run_upload(run.clone(), upload, class));
    }
}

async fn log_progress(run: &Run) {
    loop {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let (tip_height, unreachable_nodes) = {
            let nodes = run.node_histories.lock();
            let tip_heights = nodes.iter().filter_map(|node| Some(node.samples.last()?.tip_height));
            (tip_heights.max(), nodes.iter().filter(|node| node.failure_offset.is_some()).count())
        };
        let (elapsed_s, statistics) = (run.start_time.elapsed().as_secs(), run.statistics.lock());
        let (uploads, receipts) = (statistics.upload_count, statistics.receipt_count);
        let (refused, violations) = (statistics.refusal_count, statistics.violations.count);
        tracing::info!(elapsed_s, uploads, receipts, refused, violations, tip_height, unreachable_nodes);
    }
}
