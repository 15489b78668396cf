//! Peak load that stops at once and returns, repeatedly.

use super::{ScenarioOptions, build_filing_load, start_under_load};
use crate::baseline::{Conditions, run_baseline};
use crate::checks::check_recovery;
use crate::report::Metrics;

const PEAK_DURATION_MS: u64 = 1_000_000;
/// Long enough for the last receipts and then for several idle blocks.
const QUIET_DURATION_MS: u64 = 240_000;

pub(super) fn run_load_swing(seed: u64, options: &ScenarioOptions) -> Metrics {
    let config = options.build_config(seed, 1_000, 600);
    let total_peak_ms = options.compute_duration_ms(&config, 1_000);
    let peak_count = total_peak_ms.div_ceil(PEAK_DURATION_MS).max(2);
    let phases = (0..peak_count).flat_map(|_| [(QUIET_DURATION_MS, false), (total_peak_ms / peak_count, true)]);
    let load = build_filing_load(&config, phases);
    if options.baseline {
        return run_baseline(&config, &load, &Conditions::default());
    }
    let mut simulation = start_under_load(config, &load);
    simulation.run_for(load.compute_duration_ms());
    check_recovery(&mut simulation);
    simulation.into_metrics()
}
