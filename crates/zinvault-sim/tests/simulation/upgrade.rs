//! The upgrades from the released protocol versions.

use zinvault_sim::scenarios::{Scenario, ScenarioOptions};

use crate::run_seeds;

#[test]
fn an_upgrade_during_random_faults_violates_no_promise() {
    let report = run_seeds(Scenario::Upgrade, 0..12, &ScenarioOptions::default());
    assert!(report.violations == 0 && report.extra_figures["mean_activated_during_faults"] > 0.0, "{report:#?}");
}

#[test]
fn idle_network_activates_the_new_version_in_time() {
    let options = ScenarioOptions { blocks: Some(1), ..ScenarioOptions::default() };
    let report = run_seeds(Scenario::Upgrade, 0..8, &options);
    assert!(report.violations == 0 && report.extra_figures["mean_activated_during_faults"] == 0.0, "{report:#?}");
}
