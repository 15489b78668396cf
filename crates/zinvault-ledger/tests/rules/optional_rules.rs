//! Each rule that a genesis parameter enables, beside the behaviour of a genesis document without it.

use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::version1;
use zinvault_ledger::volume::ReplicaStatus;

use crate::support::*;

/// Takes every third of the first founders offline, with a demand or a request for a heartbeat on each.
fn silence_founders(chain: &mut TestChain, founder_count: u32) -> Vec<OperatorId> {
    let silent_ids: Vec<_> = (0..founder_count).map(|index| derive_operator_id(3 * index as usize)).collect();
    chain.offline_ids.extend(&silent_ids);
    let demands =
        (0..).zip(&silent_ids).map(|(index, &id)| sign_silence_report(chain, derive_operator_id(1), 3 * index, id));
    chain.produce_block(demands.collect());
    silent_ids
}

/// Starts ten operators with `volume_count` full volumes, and silences `silent_count` for ten blocks and at least
/// the timeout of an early repair.
fn run_short_outage(parameters: Parameters, volume_count: usize, silent_count: u32) -> (TestChain, State) {
    let mut chain = TestChain::new(Parameters { standby_count: 0, refresh_window_chunks: 1, ..parameters }, 10, 0);
    chain.state = build_state_with_full_volumes(&chain.genesis, volume_count);
    chain.run_until(State::is_idle);
    let earlier_state = chain.state.clone();
    silence_founders(&mut chain, silent_count);
    let timeout_ms = chain.state.ledger_time_ms() + chain.state.parameters().early_repair_ms();
    (0..10).for_each(|_| drop(chain.produce_block(Vec::new())));
    // How far ten blocks confirm the time depends on how many producers they have.
    chain.run_until(|state| state.confirmed_time_ms() >= timeout_ms);
    // One block assigns a limited number of replacements.
    chain.produce_block(Vec::new());
    (chain, earlier_state)
}

fn count_repairs(state: &State) -> usize {
    state.list_volumes().map(|volume| volume.repairers().len()).sum()
}

#[test]
fn repair_starts_before_the_suspension_only_in_a_mass_failure() {
    let count_early_repairs =
        |parameters, volume_count| count_repairs(&run_short_outage(parameters, volume_count, 1).0.state);
    assert_matches!(count_early_repairs(Parameters::production().to_version1(), 600), 170..=190);
    assert_matches!(count_early_repairs(Parameters::production(), 600), 72..=75);
    assert_eq!(count_early_repairs(Parameters::production(), 100), 0);
    assert_eq!(count_early_repairs(disable_optional_rules(Parameters::production()), 600), 0);
}

#[test]
fn silence_of_over_a_fifth_of_the_weight_closes_no_volume_before_the_deadline_in_version_1() {
    let (chain, earlier_state) = run_short_outage(Parameters::production().to_version1(), 600, 3);
    assert_eq!((count_repairs(&chain.state), chain.state.next_volume_id()), (0, earlier_state.next_volume_id()));
}

#[test]
fn return_from_a_short_outage_cancels_early_repairs_and_restores_the_queue() {
    let (mut chain, earlier_state) = run_short_outage(Parameters::production(), 600, 1);
    // A lower capacity must not enlarge the distance that is taken back.
    let (operator_id, profile) =
        (derive_operator_id(5), OperatorProfile { capacity_bytes: 1 << 38, ..build_profile(5) });
    let owner_id = get_operator(&chain, operator_id).owner_id;
    let update = chain.sign_account_action(owner_id, AccountAction::UpdateOperator { operator_id, profile });
    include_batch(&mut chain, update);
    let answers = chain.perform_duties(derive_operator_id(0), chain.state.tip_hash());
    let outcomes = chain.produce_block(answers).applied.outcomes;
    assert!(outcomes.iter().any(|outcome| matches!(outcome, Outcome::RepairCancelled { .. })));
    let mut replicas = chain.state.list_volumes().flat_map(|volume| &volume.replicas);
    assert!(replicas.all(|replica| replica.status == ReplicaStatus::Active));
    for (operator, earlier) in chain.state.list_operators().zip(earlier_state.list_operators()) {
        // One volume is a distance of 2^22, and each cancellation rounds down.
        assert_matches!(operator.queue_position.checked_sub(earlier.queue_position), Some(0..100));
        assert_eq!(operator.usage.sealed_bytes, earlier.usage.sealed_bytes);
    }
}

/// Has `silent_count` of 31 founders replaced, and runs until the voter set after that is fixed.
fn replace_founders(parameters: Parameters, silent_count: u32) -> TestChain {
    let mut chain = start_chain_with(Parameters { epoch_ms: 8_000, ..parameters }, 31);
    let silent_ids = silence_founders(&mut chain, silent_count);
    chain.run_until(|state| silent_ids.iter().all(|&id| !has_copies(state, id)));
    run_blocks(&mut chain, 16);
    chain
}

fn run_blocks(chain: &mut TestChain, block_count: u64) {
    (0..block_count).for_each(|_| drop(chain.run_block(Vec::new())));
}

fn count_founder_weights(chain: &TestChain) -> u64 {
    chain.state.voters().compute_total_weight() / chain.state.parameters().compute_founder_weight()
}

#[test]
fn weight_of_silent_founders_lapses_only_as_far_as_the_quorum_needs() {
    assert_eq!(count_founder_weights(&replace_founders(disable_optional_rules(build_parameters()), 7)), 24);
    assert_eq!(count_founder_weights(&replace_founders(build_parameters(), 7)), 31);
    // With 5 silent and 3 more lost, 18 of 26 voters are a quorum.
    assert_eq!(count_founder_weights(&replace_founders(build_parameters(), 10)), 26);
}

#[test]
fn retained_founder_weight_lapses_unless_the_founder_returns_and_seals_a_copy() {
    let mut chain = replace_founders(
        version1::Parameters { founder_retention_blocks: 32, ..(&build_parameters()).into() }.to_current(),
        3,
    );
    assert_eq!(count_founder_weights(&chain), 31);
    let ids @ [working_id, full_id, dead_id] = [0, 3, 6].map(derive_operator_id);
    chain.run_block(vec![chain.sign_operator_action(full_id, OperatorAction::SetDiskFull(true))]);
    chain.offline_ids = [dead_id].into();
    assert!(!get_operator(&chain, full_id).has_founder_weight, "a report must not restart the retention");
    run_blocks(&mut chain, 2);
    let volume_id = chain.state.list_operator_volumes(&working_id).next().unwrap().id;
    let upload = chain.build_upload(derive_account_id(0), volume_id, b"file");
    chain.run_block(vec![upload]);
    run_blocks(&mut chain, 48);
    assert_eq!(ids.map(|id| get_operator(&chain, id).has_founder_weight), [true, false, false]);
}

/// Fills only the ten newest volumes, 30 times, and returns the fewest copies that an operator got. The mean is 30.
fn count_fewest_copies(parameters: Parameters) -> usize {
    let mut chain = start_chain_with(Parameters { volume_bytes: 1_024, ..parameters }, 30);
    for _ in 0..30 {
        let volume_ids: Vec<_> = chain.state.list_open_volumes().map(|volume| volume.id).collect();
        let uploads =
            volume_ids.iter().rev().take(10).map(|&id| chain.build_upload(derive_account_id(0), id, &id.to_le_bytes()));
        let uploads = uploads.collect();
        chain.run_block(uploads);
    }
    let count_copies =
        |id| chain.state.list_operator_volumes(&id).filter(|it| !it.is_open() && !it.is_founding()).count();
    (0..30).map(derive_operator_id).map(count_copies).min().unwrap()
}

#[test]
fn operator_whose_open_volumes_get_no_uploads_still_gets_new_ones() {
    let copy_counts = [build_parameters(), disable_optional_rules(build_parameters())].map(count_fewest_copies);
    assert_matches!(copy_counts, [20..=30, 0..=5]);
}
