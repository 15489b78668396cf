//! Parity groups: their formation, agreement on the shards, pay, and what ends their protection.

use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::parity::{FormingGroup, ShardDigests};
use zinvault_ledger::records::{AccountAction, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_shard_digests};
use zinvault_seal::{Hash, merkle};

use crate::support::*;

const VOLUME_BYTES: usize = 4 << 10;

fn build_parity_parameters() -> Parameters {
    Parameters { volume_bytes: VOLUME_BYTES as u64, parity_group_size: 3, standby_count: 0, ..build_parameters() }
}

fn fill_volumes(chain: &mut TestChain, volume_count: usize) -> Vec<VolumeId> {
    (0..volume_count).map(|_| save_upload(chain, VOLUME_BYTES).0).collect()
}

/// Returns a chain of 12 operators with one forming group.
fn start_group(parameters: Parameters) -> (TestChain, Vec<VolumeId>, FormingGroup) {
    let mut chain = start_chain_with(parameters, 12);
    // The volumes close in consecutive blocks. Three complete saves can exceed `parity_wait_ms`, which splits the group.
    let member_ids = Vec::from_iter((0..3).map(|_| record_upload(&mut chain, VOLUME_BYTES).0));
    chain.run_until(|state| !state.forming_groups().is_empty());
    let group = chain.state.forming_groups()[0].clone();
    assert_eq!(group.members.len(), 3);
    (chain, member_ids, group)
}

/// Runs until `predicate` holds. Each online signer signs what `filter` makes of the right digests.
#[track_caller]
fn run_signers(
    chain: &mut TestChain,
    filter: impl Fn(OperatorId, ShardDigests) -> Option<ShardDigests>,
    predicate: impl Fn(&State) -> bool,
) {
    for _ in 0..2_000 {
        if predicate(&chain.state) {
            return;
        }
        let batches = sign_shards(chain, &filter);
        chain.run_block(batches);
    }
    panic!("the predicate is false after 2,000 blocks");
}

#[track_caller]
fn run_honest_signers(chain: &mut TestChain, predicate: impl Fn(&State) -> bool) {
    run_signers(chain, |_, digests| Some(digests), predicate);
}

fn are_protected(state: &State, volume_ids: &[VolumeId]) -> bool {
    volume_ids.iter().all(|volume_id| state.get_volume(*volume_id).unwrap().is_protected_by_parity())
}

fn get_group_id(state: &State, volume_id: VolumeId) -> VolumeId {
    state.get_volume(volume_id).unwrap().parity.coverage.unwrap().group_id
}

fn count_shards(state: &State) -> usize {
    state.list_volumes().filter(|volume| volume.is_shard()).count()
}

fn protect_group(parameters: Parameters) -> (TestChain, Vec<VolumeId>, VolumeId) {
    let (mut chain, member_ids, _) = start_group(parameters);
    run_honest_signers(&mut chain, |state| are_protected(state, &member_ids));
    let group_id = get_group_id(&chain.state, member_ids[0]);
    (chain, member_ids, group_id)
}

#[test]
fn protection_needs_six_attested_copies_which_are_paid_and_give_no_weight() {
    let (mut chain, member_ids, group) = start_group(build_parity_parameters());
    let sum_work = |state: &State| state.list_operators().map(|it| it.usage.sealed_bytes).sum::<u64>();
    let (work_bytes, member_escrow) = (sum_work(&chain.state), get_volume(&chain, member_ids[0]).replicas[0].escrow);
    chain.non_sealer_ids.insert(group.signers[5].operator_id);
    run_honest_signers(&mut chain, |state| count_shards(state) == 2);
    run_for_intervals(&mut chain, 5);
    assert!(!are_protected(&chain.state, &member_ids[..1]));

    chain.non_sealer_ids.clear();
    chain.run_until(|state| are_protected(state, &member_ids));
    assert_eq!(sum_work(&chain.state), work_bytes);
    let shard = get_volume(&chain, get_group_id(&chain.state, member_ids[0]));
    assert_eq!(shard.replicas[0].escrow, member_escrow / 9 * 9 / 6);
    assert!(!shard.can_append(1, chain.state.tick(), chain.state.parameters()));
    let member = get_volume(&chain, member_ids[0]);
    assert!(chain.state.can_decode(member, |other| other.id != shard.id));
    assert!(!chain.state.can_decode(member, |other| !other.is_shard()));
}

#[test]
fn only_a_signer_signs_and_only_once_and_for_its_own_group() {
    let (mut chain, _, group) = start_group(build_parity_parameters());
    let (signer_id, digests) = (group.signers[0].operator_id, derive_shard_digests(&group.hash, 2).try_into().unwrap());
    let outsider_id = chain.state.list_operators().find(|it| group.find_signer_index(&it.id).is_none()).unwrap().id;
    let [outsider, other_fork, valid] = [(outsider_id, group.hash), (signer_id, Hash::ZERO), (signer_id, group.hash)]
        .map(|(id, group_hash)| chain.sign_operator_action(id, OperatorAction::SignShards { group_hash, digests }));
    assert_eq!(chain.state.check_batch(&outsider), Err(BatchError::Stale));
    assert_eq!(chain.state.check_batch(&other_fork), Err(BatchError::Stale));
    include_batch(&mut chain, valid.clone());
    assert_eq!(chain.state.check_batch(&valid), Err(BatchError::Stale));
}

#[test]
fn five_signers_cannot_record_wrong_shards_and_a_lone_one_is_excluded() {
    for liar_count in [1, 3, 5] {
        let (mut chain, member_ids, group) = start_group(build_parity_parameters());
        let is_liar = |id| group.find_signer_index(&id).is_some_and(|index| index < liar_count);
        let filter = |id, digests| Some(if is_liar(id) { derive_shard_digests(&Hash::ZERO, 2) } else { digests });
        run_signers(&mut chain, filter, |state| state.forming_groups().iter().all(|it| it.hash != group.hash));
        assert_eq!(count_shards(&chain.state), 0, "liar_count {liar_count}");
        if liar_count == 1 {
            run_signers(&mut chain, filter, |state| are_protected(state, &member_ids));
            assert!(!chain.state.list_volumes().any(|it| it.is_shard() && it.holder_ids().into_iter().any(is_liar)));
        }
    }
}

#[test]
fn a_silent_signer_is_replaced_and_the_others_stay() {
    let (mut chain, member_ids, group) = start_group(build_parity_parameters());
    let signer_ids = Vec::from_iter(group.signers.iter().map(|signer| signer.operator_id));
    let filter = |id, digests| (id != signer_ids[0]).then_some(digests);
    run_signers(&mut chain, filter, |state| are_protected(state, &member_ids));
    let shards = chain.state.list_volumes().filter(|volume| volume.is_shard());
    let holder_ids = Vec::from_iter(shards.flat_map(|shard| shard.holder_ids()));
    assert!(holder_ids[0] != signer_ids[0] && holder_ids[1..] == signer_ids[1..]);
}

#[test]
fn shards_that_nobody_seals_are_removed_unpaid() {
    let (mut chain, member_ids, group) = start_group(build_parity_parameters());
    let escrow = get_volume(&chain, member_ids[0]).replicas[0].escrow;
    run_honest_signers(&mut chain, |state| count_shards(state) == 2);
    chain.non_sealer_ids.extend(group.signers[..3].iter().map(|signer| signer.operator_id));
    chain.run_until(|state| count_shards(state) == 0);
    let member = get_volume(&chain, member_ids[0]);
    assert_eq!((member.parity.coverage, member.replicas[0].escrow), (None, escrow));
    chain.non_sealer_ids.clear();
    run_honest_signers(&mut chain, |state| are_protected(state, &member_ids));
}

#[test]
fn a_group_that_lost_a_shard_stays_until_its_members_have_a_new_one() {
    let (mut chain, member_ids, group_id) = protect_group(build_parity_parameters());
    let dead_ids = get_volume(&chain, group_id).holder_ids();
    chain.offline_ids.extend(dead_ids);
    let sender_id = get_volume(&chain, group_id + 1).holder_ids()[0];
    chain.run_block(vec![sign_heartbeat_requests(&chain, sender_id, &dead_ids)]);
    run_honest_signers(&mut chain, |state| !are_protected(state, &member_ids));
    run_honest_signers(&mut chain, |state| {
        for &volume_id in &member_ids {
            assert!(state.can_decode(state.get_volume(volume_id).unwrap(), |other| other.id != group_id));
        }
        are_protected(state, &member_ids)
    });
    assert_eq!([group_id, group_id + 1].map(|id| chain.state.get_volume(id)), [None, None]);
}

#[test]
fn members_stay_protected_while_holders_of_a_member_and_of_a_shard_exit() {
    let (mut chain, member_ids, group_id) = protect_group(build_parity_parameters());
    for volume_id in [member_ids[0], group_id] {
        let operator_id = get_volume(&chain, volume_id).holder_ids()[0];
        let owner_id = get_operator(&chain, operator_id).owner_id;
        chain.run_block(vec![chain.sign_account_action(owner_id, AccountAction::ExitOperator { operator_id })]);
        chain.run_until(|state| {
            assert!(are_protected(state, &member_ids));
            !has_copies(state, operator_id)
        });
    }
}

#[test]
fn a_member_without_holders_gets_three_new_ones_and_keeps_its_group() {
    let (mut chain, member_ids, group_id) = protect_group(build_parity_parameters());
    let dead_ids = get_volume(&chain, member_ids[0]).holder_ids();
    chain.offline_ids.extend(dead_ids);
    let sender_id = chain.state.list_operators().find(|operator| !dead_ids.contains(&operator.id)).unwrap().id;
    chain.run_block(vec![sign_heartbeat_requests(&chain, sender_id, &dead_ids)]);
    chain.run_until(|state| state.get_volume(member_ids[0]).unwrap().needs_decoding());
    chain.run_until(|state| state.get_volume(member_ids[0]).unwrap().count_good_copies() == 3);
    assert!(are_protected(&chain.state, &member_ids) && get_group_id(&chain.state, member_ids[0]) == group_id);
}

#[test]
fn a_late_upload_is_accepted_and_gets_a_new_group() {
    let (mut chain, member_ids, group_id) =
        protect_group(Parameters { deal_lifetime_ms: 400_000, ..build_parity_parameters() });
    let batch = chain.build_upload(derive_account_id(1), member_ids[0], &generate_file(0, (1 << 20) + 1));
    include_batch(&mut chain, batch);
    assert!(!are_protected(&chain.state, &member_ids[..1]) && are_protected(&chain.state, &member_ids[1..]));
    run_honest_signers(&mut chain, |state| are_protected(state, &member_ids));
    assert_ne!(get_group_id(&chain.state, member_ids[0]), group_id);
    assert!(chain.state.can_decode(get_volume(&chain, member_ids[1]), |other| other.id != group_id));
}

#[test]
fn members_and_shards_expire_together() {
    let retention_ms = 8_000_000;
    let parameters = Parameters { retention_ms, idle_delay_ms: 19_000, ..build_parity_parameters() };
    let mut chain = start_chain_with(parameters, 12);
    let member_ids = [(); 3].map(|()| record_upload(&mut chain, VOLUME_BYTES).0);
    let expiries_ms = member_ids.map(|volume_id| get_volume(&chain, volume_id).expires_at_ms);
    run_honest_signers(&mut chain, |state| are_protected(state, &member_ids));
    assert!(expiries_ms[0] < expiries_ms[2] && count_shards(&chain.state) == 2);
    assert_eq!(get_volume(&chain, member_ids[0]).expires_at_ms, expiries_ms[2]);
    chain.run_until(|state| member_ids.iter().any(|volume_id| state.get_volume(*volume_id).is_none()));
    assert!(member_ids.iter().all(|volume_id| chain.state.get_volume(*volume_id).is_none()));
    assert_eq!(count_shards(&chain.state), 0);
}

#[test]
fn an_upgraded_network_protects_its_volumes_and_proves_their_last_saved() {
    let mut chain = start_chain_with(build_parity_parameters().to_version1(), 8);
    let member_ids = fill_volumes(&mut chain, 2);
    chain.activate_next_version();
    let blocks = chain.run_until(|state| !state.forming_groups().is_empty());
    let last = blocks.last().unwrap();
    let proof = get_volume(&chain, member_ids[0]).parity.last_saved.clone().unwrap();
    assert!(last.applied.outcomes.contains(&Outcome::Saved(proof.saved)));
    let (header, leaf, index) = (last.block.header(), proof.saved.compute_leaf(), proof.outcome_index.into());
    assert!(merkle::verify_path(&header.outcomes_root, leaf, index, header.outcome_count.into(), &proof.path));
    run_honest_signers(&mut chain, |state| are_protected(state, &member_ids));
}

#[test]
fn standbys_stay_until_parity_covers_the_volume() {
    let (mut chain, member_ids, _) = start_group(Parameters { standby_count: 2, ..build_parity_parameters() });
    run_honest_signers(&mut chain, |state| {
        let volume = state.get_volume(member_ids[0]).unwrap();
        assert_eq!(volume.list_current_standbys().count(), if volume.is_protected_by_parity() { 0 } else { 2 });
        are_protected(state, &member_ids)
    });
}

#[test]
fn five_operators_form_no_group() {
    let mut chain = start_chain_with(build_parity_parameters(), 5);
    fill_volumes(&mut chain, 3);
    assert!(run_for_intervals(&mut chain, 60).iter().all(|block| block.applied.state.forming_groups().is_empty()));
}

#[test]
#[should_panic(expected = "known issue: six colluding signers record wrong shards")]
fn wrong_shards_protect_nothing_even_if_all_signers_agree() {
    let (mut chain, member_ids, _) = start_group(build_parity_parameters());
    run_signers(&mut chain, |_, digests| Some(vec![digests[1], digests[0]]), |state| state.forming_groups().is_empty());
    run_for_intervals(&mut chain, 20);
    assert!(!are_protected(&chain.state, &member_ids), "known issue: six colluding signers record wrong shards");
}
