//! Black-box fault runner. It drives a `zinvault` binary through its public interface only.

mod api;
mod checks;
mod cluster;
mod faults;
mod history;
mod refusals;
mod workload;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::api::Api;
use crate::cluster::Cluster;
use crate::history::{Event, Recorder, Setup};
use crate::refusals::{LIMITED_GATEWAY, LimitedAccount};
use crate::workload::Workload;

/// Runs clients against a local network under seeded faults, and checks the recorded history against the promises.
#[derive(Parser)]
struct Arguments {
    /// The `zinvault` executable
    #[arg(long, default_value = "target/release/zinvault")]
    binary: PathBuf,
    /// Determines the fault schedule and the files
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Least length of the fault schedule, in seconds
    #[arg(long, default_value_t = 120)]
    duration: u64,
    /// At least 7, so that any two may fail
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(7..))]
    operators: u16,
    /// The network's lowest port
    #[arg(long, default_value_t = 18000)]
    base_port: u16,
    /// Uploads a minute
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// A new directory for the history, receipts, logs and node data [default: under the temporary directory]
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// The library that skews a node's wall clock, from Debian's package libfaketime
    #[arg(long, default_value = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1")]
    faketime_library: PathBuf,
    /// Check this history file instead of running a network
    #[arg(long)]
    check_history: Option<PathBuf>,
}

/// Runs the network, and returns the path of its history file.
fn record_history(arguments: &Arguments) -> Result<PathBuf> {
    let Arguments { binary, seed, operators, base_port, faketime_library, .. } = arguments;
    let binary = binary.canonicalize().with_context(|| format!("cannot find --binary {}", binary.display()))?;
    ensure!(
        faketime_library.exists(),
        "--faketime-library {} does not exist; install libfaketime",
        faketime_library.display()
    );
    let default_directory = std::env::temp_dir().join(format!("zinvault-faults-{}", std::process::id()));
    let directory = arguments.output_directory.clone().unwrap_or(default_directory);
    ensure!(!directory.exists(), "--output-directory {} already exists", directory.display());
    let (history_path, receipt_directory) = (directory.join("history.jsonl"), directory.join("receipts"));
    fs::create_dir_all(&receipt_directory)?;
    let recorder = Recorder::create_file(&history_path)?;

    let options = [
        format!("--operators={operators}"),
        format!("--base-port={base_port}"),
        format!("--gateways={}", LIMITED_GATEWAY + 1),
    ];
    let mut cluster = Cluster::start_devnet(&binary, &directory, &options, &recorder)?;
    recorder.record_event(Event::Setup(Setup {
        confirmation_depth: cluster.info.confirmation_depth,
        block_interval_ms: cluster.info.block_interval_ms,
        operator_ids: cluster.info.nodes.iter().map(|node| node.operator_id.clone()).collect(),
    }));
    let limited_account = LimitedAccount::configure_gateway(&mut cluster, &binary, &directory)?;
    let api = Api::new(cluster.info.clone(), &recorder, receipt_directory);
    let schedule = faults::draw_schedule(*seed, usize::from(*operators), Duration::from_secs(arguments.duration));
    let workload = Workload::new(&api, limited_account);
    workload.run_clients(*seed, arguments.rate, || {
        faults::run_schedule(&mut cluster, &schedule, faketime_library)?;
        Ok(cluster.list_processes())
    })?;
    cluster.record_crashes();
    drop(cluster);
    workload.verify_receipts(&binary);
    Ok(history_path)
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let history_path = arguments.check_history.clone().map_or_else(|| record_history(&arguments), Ok)?;
    let entries = history::read_history(&history_path)?;
    let history = checks::History::new(&entries)?;
    let mut violation_counts = BTreeMap::new();
    for (name, check) in checks::CHECKS {
        let violations = check(&history);
        violations.iter().take(5).for_each(|violation| eprintln!("violation of {name}: {violation}"));
        violation_counts.insert(name, violations.len());
    }
    let violation_count: usize = violation_counts.values().sum();
    let report = serde_json::json!({
        "seed": arguments.check_history.is_none().then_some(arguments.seed),
        "violations": violation_count,
        "violations_by_check": violation_counts,
        "observations": history.count_observations(),
        "history": history_path,
    });
    println!("{report}");
    Ok(if violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
