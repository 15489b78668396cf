//! Parity groups of 24 members and three shards, which networks of fifty operators form.

use zinvault_ledger::error::BatchError;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::derive_shard_digests;

use crate::*;

fn count_protected_volumes(state: &State) -> u64 {
    state.count_volumes_by_protection().parity
}

/// Lists the numbers of members and of shards of each group.
fn list_shapes(state: &State) -> Vec<(usize, usize)> {
    let shards = state.list_volumes().filter_map(|it| it.parity.shard.as_ref().filter(|shard| shard.group_id == it.id));
    shards.map(|shard| (shard.members.len(), state.list_group_shard_ids(shard.group_id).len())).collect()
}

#[test]
fn groups_have_three_shards_from_fifty_operators_on() {
    for (operator_count, expected) in [(49, vec![(16, 2); 3]), (50, vec![(24, 3); 2])] {
        let mut network = start_network(build_parameters(), operator_count, 48);
        let supply = network.state().sum_credits();
        assert!(network.run_until(HOUR_MS, |state| count_protected_volumes(state) == 48));
        assert_eq!((list_shapes(network.state()), network.state().sum_credits()), (expected, supply));
    }
}

#[test]
fn a_group_that_version_4_started_finishes_with_two_shards_beside_wide_ones() {
    let mut network = start_network(build_parameters().to_version(4), 50, 8 * 16 + 24);
    assert!(network.run_until(HOUR_MS, |state| state.forming_groups().len() == 8));
    let group = network.state().forming_groups()[0].clone();
    let sign_shards = |network: &ModelNetwork, shard_count| {
        let action = OperatorAction::from_shard_digests(group.hash, &derive_shard_digests(&group.hash, shard_count));
        network.chain.sign_operator_action(group.signers[0].operator_id, action.unwrap())
    };
    assert_eq!(network.state().check_batch(&sign_shards(&network, 3)), Err(BatchError::WrongVersion { version: 4 }));
    network.run_block(vec![sign_shards(&network, 2)]);
    assert_snapshot_restores(&network);
    migrate_network(&mut network);
    assert_eq!(network.state().check_batch(&sign_shards(&network, 3)), Err(BatchError::Stale));

    assert!(network.run_until(HOUR_MS, |state| state.forming_groups().iter().any(|it| it.count_shards() == 3)));
    let wide_group = network.state().forming_groups()[0].clone();
    let [pair, triple] = [2, 3].map(|shard_count| {
        let action =
            OperatorAction::from_shard_digests(wide_group.hash, &derive_shard_digests(&wide_group.hash, shard_count));
        network.chain.sign_operator_action(wide_group.signers[8].operator_id, action.unwrap())
    });
    assert_eq!(network.state().check_batch(&pair), Err(BatchError::Stale));
    network.run_block(vec![triple]);
    assert_snapshot_restores(&network);
    assert!(network.run_until(HOUR_MS, |state| count_protected_volumes(state) == 8 * 16 + 24));
    assert_eq!(list_shapes(network.state()), [vec![(16, 2); 8], vec![(24, 3)]].concat());
}

#[test]
fn three_members_without_holders_are_decoded() {
    let mut network = start_network(build_parameters(), 60, 24);
    assert!(network.run_until(HOUR_MS, |state| count_protected_volumes(state) == 24));
    let members = Vec::from_iter(network.state().list_volumes().filter(|it| it.is_protected_by_parity()).cloned());
    let count_erased = |dead_ids: &[OperatorId]| {
        network
            .state()
            .list_volumes()
            .filter(|it| {
                !it.is_founding() && it.prefix.deal_count > 0 && it.holder_ids().iter().all(|id| dead_ids.contains(id))
            })
            .count()
    };
    let mut failure_sets = members.windows(3).map(|it| Vec::from_iter(it.iter().flat_map(Volume::holder_ids)));
    let dead_ids = failure_sets.find(|dead_ids| count_erased(dead_ids) == 3).unwrap();
    network.stop_operators(&dead_ids);
    network.run_for(REPAIR_DEADLINE_MS);
    assert_eq!(network.count_degraded_volumes(), 0);
    assert_eq!(network.count_outcomes(|outcome| matches!(outcome, Outcome::VolumeRemoved { volume_id } if members.iter().any(|it| it.id == *volume_id))), 0);
}
