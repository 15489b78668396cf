//! Fair queuing, and the weights that follow from it.

use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::*;

use crate::support::*;

#[test]
fn junk_steered_to_two_operators_leaves_them_under_a_third_of_the_weight() {
    let mut chain = start_chain_with(Parameters { volume_bytes: 1_024, ..build_parameters() }, 7);
    let attacker_ids = [0, 1].map(derive_operator_id);
    for _ in 0..70 {
        let volumes = chain.state.list_open_volumes();
        let targets: Vec<_> = volumes
            .filter(|volume| attacker_ids.iter().any(|id| volume.holder_ids().contains(id)))
            .map(|volume| volume.id)
            .collect();
        let uploads =
            targets.iter().map(|&id| chain.build_upload(derive_account_id(0), id, &id.to_le_bytes())).collect();
        chain.run_block(uploads);
        let attacker_weight: u64 = attacker_ids.iter().map(|&id| get_weight(&chain.state, id)).sum();
        assert!(3 * attacker_weight < chain.state.voters().compute_total_weight());
        assert!(chain.state.list_operators().all(|operator| operator.usage.open_volume_count <= 8));
    }
    println!("weights {:?}", chain.state.voters().voters.iter().map(|voter| voter.weight).collect::<Vec<_>>());
}

#[test]
fn operator_that_never_acknowledges_cannot_stop_uploads() {
    for operator_count in [4, 7] {
        let mut chain = start_chain_with(Parameters { volume_bytes: 1_024, ..build_parameters() }, operator_count);
        chain.offline_ids.insert(derive_operator_id(0));
        for seed in 0..100 {
            let volume_id = chain.find_writable_volume().expect("an open volume lacks the silent operator");
            let upload = chain.build_upload(derive_account_id(0), volume_id, &generate_file(seed, 8));
            chain.run_block(vec![upload]);
        }
    }
}

#[test]
fn shares_follow_capacity() {
    let mut genesis = build_genesis(Parameters::production(), 30, 0);
    genesis.founders.iter_mut().take(10).for_each(|founder| founder.profile.capacity_bytes *= 4);
    let state = build_state_with_full_volumes(&genesis, 4_000);
    for operator in state.list_operators() {
        let expected_count = if operator.registration_index < 10 { 800 } else { 200 };
        let copy_count = operator.usage.sealed_bytes >> 30;
        assert!(copy_count.abs_diff(expected_count) <= expected_count / 20, "{copy_count} of {expected_count}");
    }
}

#[test]
fn repair_in_version_1_follows_declared_rates_and_avoids_a_full_disk() {
    let parameters = Parameters { refresh_window_chunks: 1, ..Parameters::production() }.to_version1();
    let mut genesis = build_genesis(parameters, 20, 0);
    genesis.founders[1].profile.sealing_rate *= 3;
    let mut chain = TestChain::from_genesis(genesis.clone());
    let [lost_id, fast_id, full_id, normal_id] = [0, 1, 2, 3].map(derive_operator_id);
    chain.state = build_state_with_full_volumes(&genesis, 2_000).remove_lost_operators(&[lost_id]).unwrap();
    let batch = chain.sign_operator_action(full_id, OperatorAction::SetDiskFull(true));
    let outcomes = include_batch(&mut chain, batch);
    let count_repairs = |id| {
        outcomes
            .iter()
            .filter(|outcome| matches!(outcome, Outcome::RepairAssigned { operator_id, .. } if *operator_id == id))
            .count()
    };
    assert_matches!([full_id, normal_id, fast_id].map(count_repairs), [0, 14..=17, 42..=49]);
    assert_eq!(get_operator(&chain, full_id).usage.open_volume_count, 0);
}

#[test]
fn one_handover_moves_a_bounded_part_of_the_weight() {
    let mut chain = TestChain::new(build_parameters(), 7, 0);
    chain.state = build_state_with_full_volumes(&chain.genesis, 1_000);
    let old_weight = chain.state.voters().compute_total_weight();
    chain.run_until(|state| state.next_voters().is_some());
    assert!(chain.state.ledger_time_ms() >= chain.state.parameters().epoch_ms);
    let blocks = chain.run_until(|state| state.voters().set_id == 1);
    assert_eq!(blocks[5].block.header().next_voter_set_hash, blocks[6].block.header().voter_set_hash);
    assert!(chain.state.voters().compute_total_weight().abs_diff(old_weight * 11 / 10) <= 7);
}
