//! `zinvault devnet`: a whole network as processes on one machine, or on several, and its load generator.

pub mod bench;
pub mod cluster;
mod create;
mod faults;
pub mod probe;
pub mod processes;
mod settings;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use zinvault_fs::{OWNER_ONLY_MODE, lock_directory, replace_file};
use zinvault_node::emulated_slowness::Slowness;
use zinvault_store::durable::{read_optional_file, remove_optional_file};

use self::cluster::Cluster;
use self::processes::ProcessSet;
pub use self::settings::DelayRange;
use self::settings::{Layout, Settings};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);

/// Run a network on this machine until SIGINT or SIGTERM. Running it again on the same directory resumes it.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, after_long_help = zinvault_config::parameters::format_parameter_help())]
pub struct Arguments {
    /// Holds the keys, configuration, data and logs of every process, and cluster.json.
    #[arg(long, required = true)]
    data_dir: Option<PathBuf>,
    /// Writes the directory and starts nothing, so that it can be copied to each of --hosts.
    #[arg(long, conflicts_with = "host_index")]
    create_only: bool,
    /// Runs the processes of this one of the network's --hosts, counted from 0.
    #[arg(long)]
    host_index: Option<usize>,
    #[command(flatten)]
    settings: Settings,
    #[command(subcommand)]
    fault: Option<faults::Command>,
}

/// The content of [`Layout::definition_file`].
#[derive(Serialize, Deserialize)]
struct Definition {
    settings: Settings,
    cluster: Cluster,
}

impl Definition {
    fn read_file(layout: &Layout) -> Result<Option<Self>> {
        let path = layout.definition_file();
        let definition = read_optional_file(&path)?.map(|bytes| serde_json::from_slice(&bytes));
        definition.transpose().with_context(|| format!("invalid file {}", path.display()))
    }

    fn resume_or_create(layout: &Layout, settings: Settings) -> Result<Self> {
        if let Some(mut definition) = Self::read_file(layout)? {
            definition.cluster.relocate_paths(layout.directory())?;
            settings.check_resumable(&definition.settings)?;
            return Ok(definition);
        }
        let definition = Self { cluster: create::create_network(layout, &settings)?, settings };
        let path = layout.definition_file();
        replace_file(&path, &serde_json::to_vec_pretty(&definition)?, OWNER_ONLY_MODE)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(definition)
    }
}

/// Describes the network that was created in `directory`, whether or not it runs.
pub fn read_created_cluster(directory: &Path) -> Result<Cluster> {
    let layout = Layout::new(directory)?;
    let definition = Definition::read_file(&layout)?.with_context(|| format!("{directory:?} holds no network"))?;
    let mut cluster = definition.cluster;
    cluster.relocate_paths(layout.directory()).map(|()| cluster)
}

/// Prints one result, which it gets as JSON and as text.
pub type PrintResult<'a> = &'a dyn Fn(serde_json::Value, String) -> Result<()>;

/// Runs the command. A network runs until the future from `listen_for_shutdown` completes.
pub async fn run<F: Future<Output = ()>>(
    arguments: Arguments,
    listen_for_shutdown: impl FnOnce() -> Result<F>,
    print_result: PrintResult<'_>,
) -> Result<()> {
    if let Some(command) = arguments.fault {
        return faults::run(command, print_result);
    }
    let layout = Layout::new(&arguments.data_dir.context("--data-dir is required")?)?;
    let _lock =
        lock_directory(layout.directory()).with_context(|| format!("cannot lock {}", layout.directory().display()))?;
    remove_optional_file(&layout.cluster_file())?;
    remove_optional_file(&layout.partition_file())?;
    let Definition { settings, cluster } = Definition::resume_or_create(&layout, arguments.settings)?;
    for node in &cluster.nodes {
        remove_optional_file(&Slowness::get_path(layout.directory(), node.index))?;
    }
    if arguments.create_only {
        let text = format!("{} holds the network.", layout.directory().display());
        return print_result(serde_json::json!({ "data_dir": layout.directory() }), text);
    }
    let host_index = settings.resolve_host_index(arguments.host_index)?;
    let shutdown = listen_for_shutdown()?;
    tokio::select! {
        () = shutdown => Ok(()),
        result = run_network(&layout, cluster, host_index, print_result) => result,
    }
}

async fn run_network(
    layout: &Layout,
    mut cluster: Cluster,
    host_index: usize,
    print_result: PrintResult<'_>,
) -> Result<()> {
    let program = std::env::current_exe().context("cannot find this program's path")?;
    let mut processes = ProcessSet::default();
    for process in cluster.list_host_processes(host_index) {
        // The binary may have moved since the network was created.
        process.command[0] = program.to_str().context("this program's path is not valid UTF-8")?.to_owned();
        processes.start_process(process)?;
    }
    // Readiness depends on the other hosts, which may start at any time.
    let startup_timeout = if cluster.hosts.len() > 1 { Duration::MAX } else { STARTUP_TIMEOUT };
    tokio::select! {
        result = timeout(startup_timeout, wait_until_ready(&cluster)) => {
            result.with_context(|| format!("the network is not ready after {STARTUP_TIMEOUT:?}; see its logs"))??;
        }
        descriptions = wait_for_exit(&mut processes) => bail!("{}", descriptions.join("\n")),
    }
    let cluster_file = layout.cluster_file();
    cluster.write_file(&cluster_file)?;
    let text = format!("The network is ready, and {} describes it.", cluster_file.display());
    print_result(serde_json::json!({ "cluster": cluster_file }), text)?;
    loop {
        wait_for_exit(&mut processes).await.iter().for_each(|description| tracing::warn!("{description}"));
    }
}

async fn wait_for_exit(processes: &mut ProcessSet) -> Vec<String> {
    loop {
        let descriptions = processes.collect_exited();
        if !descriptions.is_empty() {
            return descriptions;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits until every local process serves this network, and not another one that holds the same ports.
///
/// A node is synced at the genesis too, but proves the ledger state only once a block is final.
async fn wait_until_ready(cluster: &Cluster) -> Result<()> {
    let network_id = zinvault_client::Network::read_genesis_file(&cluster.genesis)?.id().to_string();
    let http = reqwest::Client::builder().no_proxy().build()?;
    let is_ready = |status: serde_json::Value| {
        status["network_id"] == network_id && status["synced"] != false && status["finalized_height"] != 0
    };
    for process in cluster.list_processes().filter(|process| process.is_local()) {
        while !probe::get_json(&http, format!("{}/v1/status", process.url)).await.is_ok_and(is_ready) {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}
