//! The command line of the simulator.

use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;
use zinvault_sim::scenarios::{Scenario, ScenarioOptions};
use zinvault_sim::sweep::{run_seed, run_seeds};

/// A thousand engines' small allocations fragment the system allocator. See `journal/simulator.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Zinvault's ledger and consensus in virtual time and checks its promises.
///
/// The last line of the output is one JSON object. ZINVAULT_LOG=info logs the faults, debug adds each node's chain,
/// and trace adds every message.
#[derive(Debug, Parser)]
#[command(version)]
struct Arguments {
    scenario: Scenario,
    /// Determines the whole run
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Run this many consecutive seeds on all cores, and print each failed run and then the totals
    #[arg(long)]
    seed_count: Option<u64>,
    /// Accepted like on other commands; the output is always JSON
    #[arg(long, hide = true)]
    json: bool,
    #[command(flatten)]
    options: ScenarioOptions,
}

fn print_json(value: &impl serde::Serialize) {
    println!("{}", serde_json::to_string(value).expect("reports have only string keys"));
}

fn main() -> ExitCode {
    let Arguments { scenario, seed, seed_count, options, .. } = Arguments::parse();
    let filter = EnvFilter::try_from_env("ZINVAULT_LOG").unwrap_or_else(|_| EnvFilter::new("off"));
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    subscriber.without_time().with_target(false).with_ansi(false).init();
    let violation_count = if let Some(seed_count) = seed_count {
        let total = run_seeds(scenario, seed..seed.saturating_add(seed_count), &options, print_json);
        print_json(&total);
        total.violations
    } else {
        let report = run_seed(scenario, seed, &options);
        print_json(&report);
        report.violations
    };
    if violation_count > 0 {
        eprintln!("error: {violation_count} violations; run the seed again with ZINVAULT_LOG=debug for its history");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
