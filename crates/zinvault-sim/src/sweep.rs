//! Runs one scenario for many seeds, on all cores.

use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;

use crate::report::{Metrics, Property, Report};
use crate::scenarios::{Scenario, ScenarioOptions};

/// Runs `scenario` once. A panic of the code under test counts as a violation.
fn run_seed(scenario: Scenario, seed: u64, options: &ScenarioOptions) -> Metrics {
    catch_unwind(|| scenario.run(seed, options)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        let mut metrics = Metrics { seed_count: 1, failed_seeds: vec![seed], ..Metrics::default() };
        metrics.record_violation(Property::Validity, format!("panic: {}", message.unwrap_or_default()));
        metrics
    })
}

/// Runs `scenario` for each of `seeds` and pools the results. `report_run` is called as soon as a run ends.
pub fn run_seeds(
    scenario: Scenario,
    seeds: Range<u64>,
    options: &ScenarioOptions,
    report_run: impl Fn(&Metrics) + Sync,
) -> Report {
    let runs: Vec<_> =
        seeds.into_par_iter().map(|seed| run_seed(scenario, seed, options)).inspect(|run| report_run(run)).collect();
    runs.into_iter().reduce(Metrics::merge_run).unwrap_or_default().into()
}
