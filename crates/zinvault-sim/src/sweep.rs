//! Runs one scenario for many seeds, on all cores.

use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;
use serde::Serialize;

use crate::report::Report;
use crate::scenarios::{Scenario, ScenarioOptions};

/// The totals over many runs. Each percentile is that of the worst run.
#[derive(Debug, Default, Serialize)]
pub struct SweepReport {
    pub seed_count: usize,
    pub violations: u64,
    pub failed_seeds: Vec<u64>,
    pub block_count: u64,
    pub receipt_count: usize,
    pub block_interval_p99_s: f64,
    pub receipt_p99_s: f64,
    pub max_reorg_depth: u64,
    pub max_recovery_s: f64,
}

/// Runs `scenario` once. A panic of the code under test counts as a violation.
pub fn run_seed(scenario: Scenario, seed: u64, options: &ScenarioOptions) -> Report {
    catch_unwind(|| scenario.run(seed, options)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        let violation_descriptions = vec![format!("panic: {}", message.unwrap_or_default())];
        Report { seed, violations: 1, violation_descriptions, ..Report::default() }
    })
}

/// Runs `scenario` for each of `seeds`, and calls `report_failure` as soon as a run ends with a violation.
pub fn run_seeds(
    scenario: Scenario,
    seeds: Range<u64>,
    options: &ScenarioOptions,
    report_failure: impl Fn(&Report) + Sync,
) -> SweepReport {
    let run_and_report = |seed| {
        let report = run_seed(scenario, seed, options);
        if report.violations > 0 {
            report_failure(&report);
        }
        report
    };
    let mut total = SweepReport::default();
    for report in seeds.into_par_iter().map(run_and_report).collect::<Vec<_>>() {
        total.seed_count += 1;
        total.violations += report.violations;
        total.failed_seeds.extend((report.violations > 0).then_some(report.seed));
        total.block_count += report.final_height;
        total.receipt_count += report.receipt_count;
        total.block_interval_p99_s = total.block_interval_p99_s.max(report.block_interval_p99_s);
        total.receipt_p99_s = total.receipt_p99_s.max(report.receipt_p99_s);
        total.max_reorg_depth = total.max_reorg_depth.max(report.max_reorg_depth);
        total.max_recovery_s = total.max_recovery_s.max(report.extra_figures.get("recovery_s").copied().unwrap_or(0.0));
    }
    total
}
