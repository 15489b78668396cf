//! A quick, fixed set of runs of every scenario.

use std::ops::Range;

use zinvault_sim::report::Report;
use zinvault_sim::scenarios::{Condition, Scenario, ScenarioOptions};

use crate::{run_in_parallel, run_seeds};

fn run_seed(scenario: Scenario, seed: u64, options: &ScenarioOptions) -> Report {
    scenario.run(seed, options).into()
}

fn assert_seeds_pass(scenario: Scenario, seeds: Range<u64>) {
    let total = run_seeds(scenario, seeds, &ScenarioOptions::default());
    assert!(total.violations == 0 && total.receipt_count > 0, "{total:#?}");
}

#[test]
fn partitions_violate_no_promise() {
    assert_seeds_pass(Scenario::Partition, 0..12);
}

#[test]
fn random_faults_violate_no_promise() {
    assert_seeds_pass(Scenario::RandomFaults, 0..24);
}

#[test]
fn joins_and_exits_during_faults_violate_no_promise() {
    assert_seeds_pass(Scenario::Membership, 0..4);
}

#[test]
fn forged_tickets_win_no_block() {
    let report =
        run_seed(Scenario::ForgedTickets, 0, &ScenarioOptions { nodes: Some(5), ..ScenarioOptions::default() });
    assert!(report.violations == 0 && report.extra_figures["forged_candidates"] > 0.0, "{report:#?}");
}

#[test]
fn one_seed_replays_exactly() {
    let run = |seed| run_seed(Scenario::RandomFaults, seed, &ScenarioOptions::default());
    let [report, replay, other] = run_in_parallel([1, 1, 2], run);
    assert_eq!(report, replay);
    assert_ne!(report.chain_digest, other.chain_digest);
}

fn assert_load_swing_replays(uploads_per_minute: Option<u32>) {
    let options =
        ScenarioOptions { nodes: Some(110), blocks: Some(8), uploads_per_minute, ..ScenarioOptions::default() };
    let [report, replay] = run_in_parallel([0, 0], |seed| run_seed(Scenario::LoadSwing, seed, &options));
    // A direct link takes 1 s on average, and the mesh about 0.2 s.
    assert!(report.violations == 0 && (0.3..0.55).contains(&report.block_interval_mean_s), "{report:#?}");
    assert_eq!(report, replay);
}

#[test]
fn load_swing_with_parallel_delivery_keeps_its_pace_and_replays_exactly() {
    assert_load_swing_replays(Some(2_500));
}

#[test]
#[ignore = "long run"]
fn load_swing_to_the_peak_keeps_its_pace_and_replays_exactly() {
    assert_load_swing_replays(None);
}

#[test]
fn pace_follows_the_links_and_not_a_minority() {
    let run_condition = |condition| {
        let (nodes, blocks, uploads_per_minute) = (Some(17), Some(12), Some(30));
        let options = ScenarioOptions { nodes, blocks, uploads_per_minute, condition, ..ScenarioOptions::default() };
        run_seed(Scenario::Latency, 0, &options)
    };
    let [report, slowed] = run_in_parallel([Condition::LinkChange, Condition::Slowing], run_condition);
    assert!(report.violations == 0 && report.extra_figures["slow_down_s"] > 0.0, "{report:#?}");
    assert!(slowed.violations == 0 && (1.5..6.0).contains(&slowed.receipt_max_s), "{slowed:#?}");
}

#[test]
fn late_replies_of_45_percent_of_the_weight_hardly_slow_the_blocks() {
    let (nodes, blocks, uploads_per_minute) = (Some(40), Some(3), Some(60));
    let (condition, attacker_weight) = (Condition::Slowing, Some(0.45));
    let options = ScenarioOptions {
        nodes,
        operators: nodes,
        blocks,
        uploads_per_minute,
        condition,
        attacker_weight,
        ..Default::default()
    };
    let report = run_seeds(Scenario::Latency, 0..4, &options);
    assert!(report.violations == 0 && report.block_interval_mean_s < 0.2, "{report:#?}");
}

#[test]
fn frozen_witnesses_hardly_slow_the_blocks() {
    let (nodes, blocks, uploads_per_minute, fault_fraction) = (Some(20), Some(6), Some(300), Some(0.2));
    let condition = Condition::Frozen;
    let options = ScenarioOptions {
        nodes,
        operators: nodes,
        blocks,
        uploads_per_minute,
        condition,
        fault_fraction,
        ..Default::default()
    };
    let report = run_seed(Scenario::Latency, 0, &options);
    // A timeout for each of them would add 0.125 s to the mean of 0.16 s.
    assert!(report.violations == 0 && report.block_interval_mean_s < 0.22, "{report:#?}");
}

#[test]
fn nodes_with_half_the_cpu_that_they_need_rarely_fork_and_recover_at_once() {
    let (nodes, blocks, uploads_per_minute, condition) = (Some(20), Some(16), Some(3_000), Condition::Overload);
    let options = ScenarioOptions {
        nodes,
        operators: nodes,
        blocks,
        uploads_per_minute,
        file_bytes: Some(8_000),
        condition,
        ..Default::default()
    };
    let report = run_seed(Scenario::Latency, 0, &options);
    let figures = &report.extra_figures;
    assert!(report.violations == 0 && figures["overload_reorged_height_fraction"] < 0.1, "{report:#?}");
    let interval_s = report.block_interval_mean_s;
    assert!(figures["overload_block_interval_s"] > 1.5 * interval_s && interval_s < 0.18, "{report:#?}");
}

#[test]
fn mass_failure_is_repaired_in_time() {
    let options =
        ScenarioOptions { nodes: Some(20), operators: Some(20), blocks: Some(24), ..ScenarioOptions::default() };
    let report = run_seed(Scenario::MassFailure, 0, &options);
    assert!(report.violations == 0 && report.extra_figures["repaired_tb"] > 0.3, "{report:#?}");
}

#[test]
fn the_loss_of_a_site_leaves_every_volume_a_holder() {
    let (nodes, blocks, uploads_per_minute) = (Some(15), Some(24), Some(60));
    let options = ScenarioOptions { nodes, operators: nodes, blocks, uploads_per_minute, ..ScenarioOptions::default() };
    let report = run_seed(Scenario::SiteFailure, 0, &options);
    let counts = ["lost_volumes", "recoverable_volumes"].map(|name| report.extra_figures[name]);
    assert!(report.violations == 0 && counts == [0.0; 2] && report.extra_figures["repaired_tb"] > 0.5, "{report:#?}");
}

#[test]
fn mass_failure_is_repaired_with_two_minutes_of_slack_although_reorgs_drop_repairs() {
    let options =
        ScenarioOptions { nodes: Some(20), operators: Some(20), blocks: Some(24), ..ScenarioOptions::default() };
    let report = run_seed(Scenario::MassFailureReorgs, 0, &options);
    let (repair_s, dropped_count) = (report.extra_figures["repair_s"], report.extra_figures["reorged_repair_outcomes"]);
    assert!(report.violations == 0 && repair_s < 780.0 && dropped_count > 0.0, "{report:#?}");
}

#[test]
fn mass_failure_is_repaired_in_time_although_two_more_partitions_hit_the_last_repairs() {
    let options =
        ScenarioOptions { nodes: Some(20), operators: Some(20), blocks: Some(24), ..ScenarioOptions::default() };
    let report = run_seed(Scenario::MassFailureReorgs, 1, &options);
    assert!(report.violations == 0 && report.extra_figures["aimed_partitions"] == 2.0, "{report:#?}");
}

fn assert_sabotage_is_repaired(seeds: Range<u64>) {
    let options =
        ScenarioOptions { nodes: Some(20), operators: Some(20), blocks: Some(24), ..ScenarioOptions::default() };
    let report = run_seeds(Scenario::MassFailureSabotage, seeds, &options);
    let figures = &report.extra_figures;
    assert!(report.violations == 0 && figures["demands"] > 500.0 && figures["refused_volumes"] > 10.0, "{report:#?}");
}

#[test]
fn mass_failure_is_repaired_in_time_although_a_quarter_sabotages() {
    assert_sabotage_is_repaired(0..2);
}

#[test]
#[ignore = "long run"]
fn mass_failure_is_repaired_in_time_under_sabotage_in_twenty_seeds() {
    (0..20).step_by(4).for_each(|seed| assert_sabotage_is_repaired(seed..seed + 4));
}

/// Under version 4, repairs on eight operators make groups lapse. A preloaded volume that joins a new group repeats its `Saved`.
#[test]
fn regrouped_volumes_have_true_receipts() {
    let (nodes, blocks, uploads_per_minute) = (Some(8), Some(150), Some(6));
    let options = ScenarioOptions { nodes, operators: nodes, blocks, uploads_per_minute, ..ScenarioOptions::default() };
    let report = run_seed(Scenario::MassFailure, 1, &ScenarioOptions { protocol_version: Some(4), ..options });
    assert!(report.violations == 0 && report.extra_figures.contains_key("parity_s"), "{report:#?}");
}
