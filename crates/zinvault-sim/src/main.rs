//! The command line of the simulator.

use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;
use zinvault_sim::scenarios::{Scenario, ScenarioOptions};
use zinvault_sim::sweep::run_seeds;

/// A thousand engines' small allocations fragment the system allocator. See `journal/decisions/simulator.md`.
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
    /// Run this many consecutive seeds on all cores, and pool their samples
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Accepted like on other commands; the output is always JSON
    #[arg(long, hide = true)]
    json: bool,
    #[command(flatten)]
    options: ScenarioOptions,
}

fn main() -> ExitCode {
    let Arguments { scenario, seed, seed_count, options, .. } = Arguments::parse();
    if options.baseline && !scenario.has_baseline() {
        eprintln!("error: --baseline is not available for the scenario {scenario:?}");
        return ExitCode::FAILURE;
    }
    if let Err(error) = options.validate() {
        eprintln!("error: invalid value for --set: {error}");
        return ExitCode::FAILURE;
    }
    let filter = EnvFilter::try_from_env("ZINVAULT_LOG").unwrap_or_else(|_| EnvFilter::new("off"));
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    subscriber.without_time().with_target(false).with_ansi(false).init();
    let report = run_seeds(scenario, seed..seed.saturating_add(seed_count), &options, |run| {
        if let (Some(seed), Some(description)) = (run.failed_seeds.first(), run.violation_descriptions.first()) {
            eprintln!("seed {seed}: {description}");
        }
    });
    println!("{}", serde_json::to_string(&report).expect("a report has only string keys"));
    if report.violations > 0 {
        eprintln!("error: {} violations; run a failed seed with ZINVAULT_LOG=debug for its history", report.violations);
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
