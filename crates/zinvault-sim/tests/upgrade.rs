//! The upgrade from protocol version 1.

use zinvault_sim::scenarios::{Scenario, ScenarioOptions};
use zinvault_sim::sweep::run_seeds;

#[test]
fn an_upgrade_during_random_faults_violates_no_promise() {
    let report = run_seeds(Scenario::Upgrade, 0..4, &ScenarioOptions::default(), |_| ());
    assert!(report.violations == 0 && report.extra_figures["mean_activated_during_faults"] > 0.0, "{report:#?}");
}
