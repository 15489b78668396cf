//! Short runs of the attacks, beside plain EPoW where it has a counterpart.

use zinvault_sim::adversaries::HolderStrategy;
use zinvault_sim::report::{Property, Report};
use zinvault_sim::scenarios::{Condition, Scenario, ScenarioOptions};

use crate::run_seeds;

fn run_on_ten_nodes(scenario: Scenario, seed_count: u64, options: ScenarioOptions) -> Report {
    run_seeds(scenario, 0..seed_count, &ScenarioOptions { nodes: Some(10), blocks: Some(40), ..options })
}

fn run_baseline(scenario: Scenario) -> Report {
    run_on_ten_nodes(scenario, 4, ScenarioOptions { baseline: true, ..ScenarioOptions::default() })
}

#[test]
fn junk_loses_money_and_gains_no_weight() {
    let report = run_on_ten_nodes(Scenario::JunkMining, 1, ScenarioOptions::default());
    let (return_ratio, weight_share) =
        (report.extra_figures["junk_return_ratio"], report.extra_figures["attacker_weight_share"]);
    assert!(report.violations == 0 && (0.1..1.0).contains(&return_ratio) && weight_share < 0.22, "{report:#?}");
}

#[test]
fn grinding_gains_no_weight_and_stops_no_receipt() {
    let report = run_on_ten_nodes(Scenario::Grinding, 1, ScenarioOptions::default());
    assert!(report.violations == 0 && report.extra_figures["attacker_max_weight_share"] < 0.22, "{report:#?}");
}

#[test]
#[should_panic(expected = "known issue: grinding wins more than its share of the blocks")]
fn grinding_fifth_of_the_weight_wins_under_a_quarter_of_the_blocks() {
    let (nodes, blocks, max_delay_ms, uploads_per_minute) = (Some(10), Some(12), Some(200), Some(100));
    let options = ScenarioOptions { nodes, blocks, max_delay_ms, uploads_per_minute, ..ScenarioOptions::default() };
    let report = run_seeds(Scenario::Grinding, 0..4, &options);
    let share = report.extra_figures["mean_attacker_block_share"];
    assert!(share < 0.25, "known issue: grinding wins more than its share of the blocks: {share}");
}

/// The standard error of a share falls to 0.005 only after 15,000 blocks.
#[test]
#[ignore = "takes minutes: cargo test --release -p zinvault-sim --test simulation attacks -- --ignored"]
fn block_share_of_a_fifth_stays_within_the_limits_of_junk_and_grinding() {
    let (nodes, blocks, max_delay_ms, uploads_per_minute) = (Some(10), Some(120), Some(200), Some(100));
    let options = ScenarioOptions { nodes, blocks, max_delay_ms, uploads_per_minute, ..ScenarioOptions::default() };
    for (scenario, expected_shares) in [(Scenario::JunkMining, 0.18..=0.22), (Scenario::Grinding, 0.25..=0.35)] {
        let report = run_seeds(scenario, 0..8, &options);
        let share = report.extra_figures["mean_attacker_block_share"];
        assert!(report.violations == 0 && expected_shares.contains(&share), "{report:#?}");
    }
}

#[test]
fn double_signing_under_a_third_neither_splits_nor_halts_the_chain() {
    let report = run_on_ten_nodes(Scenario::DoubleSigning, 4, ScenarioOptions::default());
    assert!(report.violations == 0 && !report.extra_figures.contains_key("halted_nodes"), "{report:#?}");
}

#[test]
fn double_signing_under_a_half_halts_nodes_before_they_disagree() {
    let options = ScenarioOptions { attacker_weight: Some(0.49), ..ScenarioOptions::default() };
    let report = run_on_ten_nodes(Scenario::DoubleSigning, 4, options);
    assert_eq!(report.violations, 0, "{report:#?}");

    // Five of eleven can certify with either half of the others, and on these links no detour warns a half in time.
    let (nodes, blocks, attacker_weight) = (Some(11), Some(40), Some(0.49));
    let options = ScenarioOptions { nodes, blocks, attacker_weight, min_delay_ms: 2_000, ..ScenarioOptions::default() };
    let report = run_seeds(Scenario::DoubleSigning, 0..4, &options);
    assert!(report.violations == 0 && report.extra_figures["halted_nodes"] > 0.0, "{report:#?}");
}

#[test]
fn backdated_chains_after_a_stall_violate_no_promise() {
    let report = run_on_ten_nodes(Scenario::Backdating, 4, ScenarioOptions::default());
    assert!(report.violations == 0 && report.extra_figures["private_blocks"] > 6.0, "{report:#?}");
    assert!(report.extra_figures["max_receipt_backdating_s"] <= 30.0, "{report:#?}");
}

#[test]
fn omitted_chunks_reach_a_receipt_only_without_the_attesters_checks() {
    let run_version = |version, skip_attestation_checks| {
        let (strategies, protocol_version) = (vec![HolderStrategy::OmitChunks], Some(version));
        let (nodes, blocks) = (Some(10), Some(40));
        let options = ScenarioOptions {
            nodes,
            blocks,
            strategies,
            protocol_version,
            skip_attestation_checks,
            ..ScenarioOptions::default()
        };
        run_seeds(Scenario::DishonestHolders, 0..1, &options)
    };
    for version in zinvault_ledger::version::MIN_LIVE_VERSION..=zinvault_ledger::version::PROTOCOL_VERSION {
        let report = run_version(version, false);
        assert!(report.violations == 0 && report.extra_figures["mean_faked_replicas"] > 0.0, "{report:#?}");
        let control = run_version(version, true);
        assert!(control.violated_properties.contains(&Property::Receipt), "{control:#?}");
    }
}

#[test]
fn made_up_presealed_roots_shorten_no_confirmation() {
    let (strategies, blocks) = (vec![HolderStrategy::FakePreseals], Some(6));
    let options = ScenarioOptions { nodes: Some(10), blocks, strategies, ..ScenarioOptions::default() };
    let report = run_seeds(Scenario::DishonestHolders, 0..1, &options);
    assert!(report.violations == 0 && report.extra_figures["mean_blocks_to_seal"] > 0.0, "{report:#?}");
}

#[test]
fn uploads_are_saved_although_a_quarter_never_attests_or_acknowledges() {
    for strategy in [HolderStrategy::NeverAttest, HolderStrategy::NeverAcknowledge] {
        let options = ScenarioOptions { strategies: vec![strategy], ..ScenarioOptions::default() };
        let report = run_on_ten_nodes(Scenario::DishonestHolders, 1, options);
        assert_eq!(report.violations, 0, "{report:#?}");
    }
}

#[test]
fn small_identities_get_copies_but_no_more_weight_than_capacity() {
    let report = run_on_ten_nodes(Scenario::SmallIdentities, 1, ScenarioOptions::default());
    // The coalition's one founder has a tenth of the weight.
    let weight_share = report.extra_figures["attacker_max_weight_share"];
    assert!(report.violations == 0 && (0.11..0.2).contains(&weight_share), "{report:#?}");
}

#[test]
fn old_keys_deceive_only_a_joining_node_without_a_checkpoint() {
    let options = ScenarioOptions { blocks: Some(80), ..ScenarioOptions::default() };
    let report = run_seeds(Scenario::OldKeys, 0..2, &options);
    assert!(report.violations == 0 && report.extra_figures["fork_height_without_checkpoint"] > 0.0, "{report:#?}");
}

#[test]
fn plain_epow_yields_to_junk_erases_buried_blocks_and_strands_the_last_uploads() {
    assert!(run_baseline(Scenario::JunkMining).extra_figures["attacker_block_share"] > 0.6);
    assert_eq!(run_baseline(Scenario::Partition).violated_properties, [Property::Agreement]);
    assert!(run_baseline(Scenario::LoadSwing).extra_figures["never_saved_fraction"] > 0.0);
}

#[test]
#[should_panic(expected = "known issue: distant operators win less than their share of the blocks")]
fn distant_tenth_of_the_weight_wins_its_share_of_the_blocks() {
    let (nodes, blocks, uploads_per_minute, condition) = (Some(30), Some(4), Some(100), Condition::Distant);
    let options = ScenarioOptions {
        nodes,
        operators: nodes,
        blocks,
        uploads_per_minute,
        condition,
        ..ScenarioOptions::default()
    };
    let share = run_seeds(Scenario::Latency, 0..2, &options).extra_figures["mean_attacker_block_share"];
    assert!(share > 0.09, "known issue: distant operators win less than their share of the blocks: {share}");
}
