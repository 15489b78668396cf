//! A volume's copies avoid equal owners and sites, and misplaced ones move in the background.

use std::collections::BTreeSet;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::declaration::Declaration;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::genesis::{Genesis, GenesisError};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::{AccountAction, ProvenKeys};
use zinvault_ledger::standby::Protection;
use zinvault_ledger::test_utils::{
    build_declaration, build_profile, declare_sites, derive_account_id, derive_operator_id, derive_operator_keyring,
    protect_closed_volumes,
};
use zinvault_ledger::volume::ReplicaStatus;

use crate::*;

/// Gives the first `shared_count` operators one owner.
fn build_shared_genesis(parameters: Parameters, operator_count: usize, shared_count: usize) -> Genesis {
    let mut genesis = build_genesis(parameters, operator_count, 1);
    let owner_key = genesis.founders[0].owner_key;
    genesis.founders[..shared_count].iter_mut().for_each(|founder| founder.owner_key = owner_key);
    genesis
}

fn start_archive(genesis: Genesis, volume_count: usize) -> ModelNetwork {
    let mut network = ModelNetwork::new(genesis, volume_count);
    network.chain.state = protect_closed_volumes(network.state());
    network.run_for(MINUTE_MS);
    network
}

/// Counts the volumes in which `min_count` unsuspended holders have an equal `get_key`. Every node has the founding file.
fn count_shared<K: PartialEq>(state: &State, min_count: usize, get_key: impl Fn(&Operator) -> K) -> usize {
    let is_shared = |volume: &&Volume| {
        let holders = volume.holders().iter().filter(|holder| holder.is_in_good_standing());
        let keys = Vec::from_iter(holders.map(|it| get_key(state.get_operator(&it.operator_id).unwrap())));
        keys.iter().any(|key| keys.iter().filter(|other| *other == key).count() >= min_count)
    };
    state.list_volumes().filter(|volume| !volume.is_founding()).filter(is_shared).count()
}

fn count_shared_owners(state: &State) -> usize {
    count_shared(state, 2, |operator| operator.owner_id)
}

fn count_shared_sites(state: &State, min_count: usize) -> usize {
    count_shared(state, min_count, |operator| operator.declaration.site.clone())
}

fn list_moving_volumes(state: &State) -> impl Iterator<Item = &Volume> {
    state.list_busy_volumes().filter(|it| it.holders().iter().any(|holder| holder.status == ReplicaStatus::Draining))
}

fn sign_declaration(network: &ModelNetwork, index: usize, declaration: Declaration) -> VerifiedBatch {
    let Operator { id: operator_id, owner_id, profile, .. } = get_operator(network, derive_operator_id(index)).clone();
    network
        .chain
        .sign_account_action(owner_id, AccountAction::UpdateDeclaredOperator { operator_id, profile, declaration })
}

#[test]
fn no_new_volume_shard_or_replacement_has_two_holders_of_one_owner() {
    for shared_count in [4, 6] {
        let mut network = start_archive(build_shared_genesis(build_parameters(), 14, shared_count), 100);
        // Some of these volumes have standbys, which are their first replacements.
        for _ in 0..6 {
            save_file(&mut network, GIB);
        }
        network.stop_operators(&[derive_operator_id(0), derive_operator_id(13)]);
        assert!(network.run_until(HOUR_MS, |state| {
            assert_eq!(count_shared_owners(state), 0);
            state
                .list_operator_copies(&derive_operator_id(13))
                .chain(state.list_operator_copies(&derive_operator_id(0)))
                .count()
                == 0
        }));
    }
}

#[test]
fn an_owner_of_most_capacity_keeps_its_share_and_uploads_go_on() {
    for (operator_count, shared_count) in [(10, 8), (4, 4), (4, 3)] {
        let mut genesis = build_shared_genesis(build_parameters(), operator_count, shared_count);
        // At the default rate, four operators could not repair this archive in time, and would refuse the upload.
        genesis.founders.iter_mut().for_each(|founder| founder.profile.sealing_rate = GIB / 4);
        let mut network = start_archive(genesis, 600);
        let count_copies = |index| network.state().list_operator_copies(&derive_operator_id(index)).count();
        let (first_count, last_count) = (count_copies(0), count_copies(operator_count - 1));
        assert!(last_count * 100 <= first_count * 125, "the first has {first_count} copies, and the last {last_count}");
        save_file(&mut network, GIB);
        assert_eq!(network.count_outcomes(|outcome| matches!(outcome, Outcome::RepairAssigned { .. })), 0);
    }
}

fn start_upgraded_archive(volume_count: usize) -> ModelNetwork {
    let mut network = start_archive(build_shared_genesis(build_parameters().to_version(4), 14, 4), volume_count);
    assert!(count_shared_owners(network.state()) >= volume_count / 10);
    assert_eq!(list_moving_volumes(network.state()).count(), 0);
    // The upload and its receipt lie on different sides of the upgrade.
    network.upload_file(GIB / 2).unwrap();
    migrate_network(&mut network);
    network
}

#[test]
fn the_volumes_of_version_4_are_moved_two_at_a_time_and_keep_three_copies_and_their_parity() {
    let mut network = start_upgraded_archive(160);
    let (supply, shared_count) = (network.state().sum_credits(), count_shared_owners(network.state()));
    assert!(network.run_until(2 * HOUR_MS, |state| {
        assert!(list_moving_volumes(state).count() <= 2);
        assert!(state.list_volumes().all(|volume| volume.count_good_copies() == 3));
        count_shared_owners(state) == 0
    }));
    let repair_count = network.count_outcomes(|outcome| matches!(outcome, Outcome::RepairCompleted { .. }));
    assert!(repair_count <= shared_count * 5 / 4, "{shared_count} volumes took {repair_count} moves");
    assert_eq!(network.count_outcomes(|outcome| matches!(outcome, Outcome::ParityLapsed { .. })), 0);
    assert_eq!(network.state().sum_credits(), supply);
}

#[test]
fn a_move_ends_with_the_failure_of_another_holder_or_of_its_replacement() {
    for replica_index in 0..4 {
        let mut network = start_upgraded_archive(48);
        network.chain.non_sealer_ids.extend((0..14).map(derive_operator_id));
        assert!(network.run_until(HOUR_MS, |state| list_moving_volumes(state).count() == 2));
        assert_snapshot_restores(&network);

        let dead_id = list_moving_volumes(network.state()).next().unwrap().replicas[replica_index].operator_id;
        network.chain.non_sealer_ids.clear();
        network.stop_operators(&[dead_id]);
        network.run_for(REPAIR_DEADLINE_MS);
        assert_eq!(network.count_degraded_volumes(), 0);
        assert!(network.run_until(HOUR_MS, |state| count_shared_owners(state) == 0));
    }
}

#[test]
fn no_move_runs_while_repairs_wait_for_windows() {
    let mut network = start_upgraded_archive(320);
    network.chain.non_sealer_ids.extend((0..14).map(derive_operator_id));
    assert!(network.run_until(HOUR_MS, |state| list_moving_volumes(state).count() == 2));
    network.stop_operators(&[12, 13].map(derive_operator_id));
    let lacks_replacement = |volume: &Volume| volume.repairers().len() < volume.count_outgoing_holders();
    assert!(network.run_until(REPAIR_DEADLINE_MS, |state| state.list_busy_volumes().any(lacks_replacement)));
    network.run_block(Vec::new());
    assert_eq!(list_moving_volumes(network.state()).count(), 0);
}

#[test]
fn sites_get_one_copy_each_where_their_shares_allow_it_and_otherwise_two() {
    for (site_count, max_percent) in [(5, 1), (3, 15), (2, 100)] {
        let mut genesis = build_genesis(build_parameters(), 30, 1);
        declare_sites(&mut genesis, site_count);
        let mut network = start_archive(genesis, 480);
        network.stop_operators(&[derive_operator_id(0)]);
        network.run_for(REPAIR_DEADLINE_MS);
        let (state, volume_count) = (network.state(), network.state().list_volumes().count());
        assert_eq!((network.count_degraded_volumes(), count_shared_sites(state, 3)), (0, 0));
        let shared_count = count_shared_sites(state, 2);
        assert!(
            shared_count * 100 <= volume_count * max_percent,
            "{shared_count} of {volume_count} in {site_count} sites"
        );
    }
}

#[test]
fn standbys_avoid_the_sites_of_the_other_copies() {
    let mut genesis = build_genesis(build_parameters(), 24, 1);
    declare_sites(&mut genesis, 12);
    let state = State::from_genesis(&genesis).unwrap();
    for volume in state.list_open_volumes() {
        let operator_ids =
            volume.holder_ids().into_iter().chain(volume.standbys.copies.iter().map(|it| it.operator_id));
        let sites = BTreeSet::from_iter(operator_ids.map(|id| &state.get_operator(&id).unwrap().declaration.site));
        assert_eq!(sites.len(), 5);
    }
}

#[test]
fn a_changed_site_moves_only_copies_of_the_declarer_after_the_notice_and_at_its_cost() {
    let mut genesis = build_genesis(Parameters { notice_ms: 5 * MINUTE_MS, ..build_parameters() }, 8, 1);
    (0..8)
        .for_each(|index| genesis.founders[index].declaration = build_declaration(if index == 2 { 0 } else { index }));
    let (mut network, declarer_id) = (start_archive(genesis, 0), derive_operator_id(7));
    // Operators 0 and 2 share a site, so the ledger would hardly give them one volume.
    let mut volume_ids = Vec::new();
    for _ in 0..3 {
        let (volume_id, _) = save_file(&mut network, GIB);
        let mut volume = get_volume(&network, volume_id).clone();
        volume.standbys.copies.clear();
        volume.standby_replicas.clear();
        volume.replicas.iter_mut().zip([0, 7, 2]).for_each(|(it, index)| it.operator_id = derive_operator_id(index));
        volume_ids.push(volume.id);
        zinvault_ledger::test_utils::replace_volume(&mut network.chain.state, volume);
    }
    let queue_position = get_operator(&network, declarer_id).queue_position;
    network.run_block(vec![sign_declaration(&network, 7, build_declaration(0))]);
    network.run_for(4 * MINUTE_MS);
    let is_repair = |outcome: &Outcome| matches!(outcome, Outcome::RepairAssigned { .. });
    assert_eq!((count_shared_sites(network.state(), 3), network.count_outcomes(is_repair)), (3, 0));

    network.run_for(10 * MINUTE_MS);
    assert_eq!(count_shared_sites(network.state(), 3), 0);
    let moves = network.outcomes.iter().filter_map(|outcome| match *outcome {
        Outcome::RepairCompleted { volume_id, replaced_id, .. } => Some((volume_id, replaced_id)),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(moves), volume_ids.into_iter().map(|id| (id, declarer_id)).collect());
    assert!(get_operator(&network, declarer_id).queue_position >= queue_position);
}

#[test]
fn only_version_5_takes_declarations_and_only_valid_ones_of_the_owner() {
    let mut network = start_network(build_parameters().to_version(4), 4, 0);
    let batch = sign_declaration(&network, 0, build_declaration(0));
    assert_eq!(network.state().check_batch(&batch), Err(BatchError::WrongVersion { version: 4 }));
    migrate_network(&mut network);
    let (operator_id, account_id, profile) = (derive_operator_id(0), derive_account_id(0), build_profile(4));
    let declaration = build_declaration(1);
    let foreign = AccountAction::UpdateDeclaredOperator { operator_id, profile: profile.clone(), declaration };
    let result = network.state().check_batch(&network.chain.sign_account_action(account_id, foreign));
    assert_eq!(result, Err(BatchError::NotOwner { account_id, operator_id }));

    let keys = ProvenKeys::new(network.state().network_id(), &derive_operator_keyring(4), &account_id);
    let registration = AccountAction::RegisterDeclaredOperator { keys, profile, declaration: build_declaration(4) };
    let registration = network.chain.sign_account_action(account_id, registration);
    let Batch::Account(mut invalid) = registration.batch().clone() else { panic!("the batch has no account record") };
    if let AccountAction::RegisterDeclaredOperator { declaration, .. } = &mut invalid.body.action {
        declaration.name = "\u{1b}[2J".to_owned();
    }
    let error = Batch::Account(invalid).verify(network.state().network_id()).unwrap_err();
    assert!(error.to_string().contains("name has a control"), "{error}");
    network.chain.offline_ids.insert(derive_operator_id(4));
    network.run_block(vec![batch, registration]);
    for index in [0, 4] {
        assert_eq!(get_operator(&network, derive_operator_id(index)).declaration, build_declaration(index));
    }
}

#[test]
fn the_network_id_covers_the_declarations_of_the_founders() {
    let mut genesis = build_genesis(build_parameters(), 4, 1);
    assert!(!genesis.to_json().contains("declaration"));
    let mut network_ids = BTreeSet::from([genesis.compute_network_id()]);
    for site_index in 0..2 {
        genesis.founders[3].declaration = build_declaration(site_index);
        assert_eq!(Genesis::from_json(&genesis.to_json()).unwrap(), genesis);
        assert!(network_ids.insert(genesis.compute_network_id()));
    }
    let old_genesis = Genesis { version: 4, parameters: genesis.parameters.to_version(4), ..genesis };
    assert_eq!(old_genesis.validate(), Err(GenesisError::UnsupportedDeclaration { version: 4 }));
}

/// Returns the most volumes with neither parity nor a standby, and the time until all have three copies.
fn lose_one_of_seven(version: u8) -> (u64, u64) {
    let mut network = start_archive(build_genesis(build_parameters().to_version(version), 7, 1), 480);
    let (dead_id, start_ms, mut max_count) = (derive_operator_id(0), network.state().timestamp_ms(), 0);
    network.stop_operators(&[dead_id]);
    assert!(network.run_until(HOUR_MS, |state| {
        let is_exposed = |it: &&Volume| it.find_protection() == Some(Protection::None) && it.parity.coverage.is_some();
        max_count = max_count.max(state.list_volumes().filter(is_exposed).count() as u64);
        state.list_operator_copies(&dead_id).next().is_none()
    }));
    (max_count, network.state().timestamp_ms() - start_ms)
}

#[test]
fn the_loss_of_one_of_seven_operators_leaves_the_parity_groups_intact() {
    let [(old_count, old_ms), (new_count, new_ms)] = [4, 5].map(lose_one_of_seven);
    println!("{old_count} and {new_count} of 480 volumes lose their parity; the repairs take {old_ms} and {new_ms} ms");
    assert!(old_count >= 64 && new_count <= 9 && new_ms <= REPAIR_DEADLINE_MS.max(old_ms + MINUTE_MS / 2));
}

/// Counts the volumes with clients' files that the loss of every fifth operator erases, and those that parity cannot decode.
fn count_site_losses(version: u8, has_other_sites: bool) -> (usize, usize) {
    let mut genesis = build_genesis(build_parameters().to_version(version), 600, 1);
    declare_sites(&mut genesis, 5);
    let others = genesis.founders.iter_mut().enumerate().filter(|(index, _)| index % 5 != 0 && !has_other_sites);
    others.for_each(|(_, founder)| founder.declaration = Declaration::default());
    let state = protect_closed_volumes(ModelNetwork::new(genesis, 40_000).state());
    let is_outside =
        |operator_id: &OperatorId| !state.get_operator(operator_id).unwrap().registration_index.is_multiple_of(5);
    let is_readable = |volume: &Volume| volume.holder_ids().iter().any(is_outside);
    let erased = Vec::from_iter(state.list_volumes().filter(|it| it.find_protection().is_some() && !is_readable(it)));
    (erased.len(), erased.iter().filter(|volume| !state.can_decode(volume, is_readable)).count())
}

#[test]
#[ignore = "takes several minutes"]
fn the_loss_of_a_site_with_a_fifth_of_the_capacity_erases_none_of_40_000_volumes() {
    let counts = [(4, false), (5, false), (5, true)].map(|(version, has_sites)| count_site_losses(version, has_sites));
    println!("erased and lost volumes in version 4, in version 5 with one declared site, and with five: {counts:?}");
    assert!(counts[0].0 > 200 && counts[1..] == [(0, 0); 2]);
}
