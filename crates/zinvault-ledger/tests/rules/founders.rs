//! The starting weight of founders that return or exit.

use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::AccountAction;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;

use crate::support::*;

/// Starts a chain whose first founder has died and is suspended.
fn start_with_dead_founder(version: u8, founder_count: usize) -> TestChain {
    let parameters = Parameters { epoch_ms: 8_000, ..build_parameters() }.to_version(version);
    let (mut chain, dead_id) = (start_chain_with(parameters, founder_count), derive_operator_id(0));
    chain.offline_ids.insert(dead_id);
    chain.run_block(vec![sign_heartbeat_requests(&chain, derive_operator_id(1), &[dead_id])]);
    chain.run_until(|state| state.get_operator(&dead_id).unwrap().is_suspended);
    chain
}

#[test]
fn replaced_founder_has_its_weight_while_it_is_online() {
    let has_weight_after_return = |version| {
        let (mut chain, founder_id) = (start_with_dead_founder(version, 5), derive_operator_id(0));
        chain.run_until(|state| get_weight(state, founder_id) < state.parameters().compute_founder_weight() / 2);
        chain.offline_ids.clear();
        run_for_intervals(&mut chain, 200);
        let has_weight = get_weight(&chain.state, founder_id) >= chain.state.parameters().compute_founder_weight();
        // It has no copy that a checker could miss.
        chain.offline_ids.insert(founder_id);
        run_for_intervals(&mut chain, 90);
        assert_eq!(get_weight(&chain.state, founder_id), 0);
        has_weight
    };
    assert_eq!([3, 4].map(has_weight_after_return), [false, true]);
}

#[test]
fn four_founders_keep_a_quorum_if_one_fails_just_after_another_has_returned() {
    let mut chain = start_with_dead_founder(4, 4);
    for founder_index in 0..4 {
        let [dead_id, reporter_id] = [founder_index, (founder_index + 1) % 4].map(derive_operator_id);
        if founder_index > 0 {
            chain.offline_ids.insert(dead_id);
            assert!(has_live_quorum(&chain.state, &chain), "the failure of founder {founder_index} ends the quorum");
            chain.run_block(vec![sign_heartbeat_requests(&chain, reporter_id, &[dead_id])]);
        }
        let blocks = run_for_intervals(&mut chain, 120);
        assert!(!has_copies(&chain.state, dead_id), "founder {founder_index} is not replaced");
        assert!(blocks.iter().all(|built| has_live_quorum(&built.applied.state, &chain)));
        chain.offline_ids.clear();
        run_for_intervals(&mut chain, 3);
    }
}

#[test]
#[should_panic(expected = "known issue: a founder that returns after a day cannot replace another in the quorum")]
fn founder_has_weight_just_after_returning_from_a_day_of_absence() {
    let (mut chain, founder_id) = (start_with_dead_founder(4, 4), derive_operator_id(0));
    // A day has more blocks than `run_until` allows.
    let max_tick = 2 * chain.state.parameters().founder_retention_ticks();
    while get_weight(&chain.state, founder_id) > 0 {
        assert!(chain.state.tick() < max_tick, "the founder still has weight at tick {max_tick}");
        chain.run_block(Vec::new());
    }
    chain.offline_ids.clear();
    run_for_intervals(&mut chain, 3);
    let keeps_quorum = (1..4).map(derive_operator_id).all(|failed_id| {
        chain.offline_ids = [failed_id].into();
        has_live_quorum(&chain.state, &chain)
    });
    assert!(keeps_quorum, "known issue: a founder that returns after a day cannot replace another in the quorum");
}

fn has_live_quorum(state: &State, chain: &TestChain) -> bool {
    let dead_weight: u64 = chain.offline_ids.iter().map(|id| get_weight(state, *id)).sum();
    3 * dead_weight < state.voters().compute_total_weight()
}

#[test]
fn exit_of_a_founder_waits_while_the_quorum_needs_its_weight() {
    let keeps_quorum = |version| {
        let parameters = build_parameters().to_version(version);
        let mut chain = start_chain_with(parameters, 4);
        let [dead_id, operator_id] = [0, 1].map(derive_operator_id);
        let owner_id = get_operator(&chain, operator_id).owner_id;
        chain.run_block(vec![chain.sign_account_action(owner_id, AccountAction::ExitOperator { operator_id })]);
        chain.run_until(|state| !has_copies(state, operator_id));
        assert!(get_operator(&chain, operator_id).has_founder_weight);
        chain.offline_ids.insert(dead_id);
        chain.run_block(vec![sign_heartbeat_requests(&chain, operator_id, &[dead_id])]);
        let blocks = run_for_intervals(&mut chain, 120);
        let keeps_quorum = blocks.iter().all(|built| has_live_quorum(&built.applied.state, &chain));
        chain.offline_ids.clear();
        chain.run_until(|state| get_weight(state, operator_id) == 0);
        keeps_quorum
    };
    assert_eq!([3, 4].map(keeps_quorum), [false, true]);
}

#[test]
fn founder_without_a_copy_has_only_the_fallback_ticket() {
    let has_ordinary_ticket = |version| {
        let (mut chain, founder_id) = (start_with_dead_founder(version, 4), derive_operator_id(0));
        chain.run_until(|state| !has_copies(state, founder_id));
        [founder_id, derive_operator_id(1)].map(|operator_id| {
            let ticket = chain.state.seal_founding_ticket(&operator_id, chain.state.latest_challenge()).unwrap();
            !chain.state.is_fallback_ticket(&operator_id, &ticket)
        })
    };
    assert_eq!([3, 4].map(has_ordinary_ticket), [[true, true], [false, true]]);
}

#[test]
#[should_panic(expected = "known issue: a long partition lifts a coalition over a third of the weight")]
fn coalition_of_two_in_seven_stays_under_a_third_while_two_others_are_partitioned() {
    let mut chain = start_chain_with(Parameters { epoch_ms: 8_000, ..build_parameters() }, 7);
    let (coalition_ids, partitioned_ids) = ([0, 1].map(derive_operator_id), [3, 6].map(derive_operator_id));
    chain.offline_ids.extend(partitioned_ids);
    chain.run_block(vec![sign_heartbeat_requests(&chain, derive_operator_id(2), &partitioned_ids)]);
    run_for_intervals(&mut chain, 120);
    let coalition_weight: u64 = coalition_ids.iter().map(|id| get_weight(&chain.state, *id)).sum();
    let is_under_a_third = 3 * coalition_weight < chain.state.voters().compute_total_weight();
    assert!(is_under_a_third, "known issue: a long partition lifts a coalition over a third of the weight");
}
