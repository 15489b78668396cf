//! Checks the sealing, interim and retention plans against a real ledger.

use zinvault_holder::interim::{InterimPlanner, list_candidates};
use zinvault_holder::retention::{ReplicaRetention, compute_min_staged_expiry};
use zinvault_holder::sealing::{TaskKind, build_seal_record, list_sources, plan_sealing_tasks};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, derive_operator_id};
use zinvault_seal::Hash;

const FILE_CHUNK_COUNT: u64 = 40;

/// Returns a chain whose tip records one upload, with the upload's volume and its holders.
fn record_upload() -> (TestChain, VolumeId, [OperatorId; 3]) {
    let mut chain = TestChain::new(Parameters { standby_count: 0, ..Parameters::dev() }, 8, 1);
    chain.run_until(State::is_idle);
    let volume_id = chain.find_writable_volume().unwrap();
    let upload = chain.build_upload(derive_account_id(0), volume_id, &[5; FILE_CHUNK_COUNT as usize * 1024]);
    chain.produce_block(vec![upload]);
    let holder_ids = chain.state.get_volume(volume_id).unwrap().holder_ids();
    (chain, volume_id, holder_ids)
}

#[test]
fn an_upload_becomes_a_task_whose_partial_record_the_ledger_accepts() {
    let (mut chain, volume_id, [holder_id, ..]) = record_upload();
    assert_eq!(plan_sealing_tasks(&chain.state, &holder_id), []);
    chain.produce_block(Vec::new());
    let volume = chain.state.get_volume(volume_id).unwrap();
    let [task] = &plan_sealing_tasks(&chain.state, &holder_id)[..] else { panic!("expected one task") };
    assert_eq!((task.kind, task.target), (TaskKind::Upload, volume.prefix));
    assert_eq!(task.ticket_positions, 0..FILE_CHUNK_COUNT);

    let root = Hash([1; 32]);
    let record = build_seal_record(volume, &holder_id, root, 16, |_| true).unwrap();
    assert_eq!(chain.state.check_batch(&chain.sign_seals(holder_id, vec![record])), Ok(()));
    assert_eq!(build_seal_record(volume, &holder_id, root, 16, |prefix| prefix.deal_count == 0), None);
    assert_eq!(build_seal_record(volume, &holder_id, root, FILE_CHUNK_COUNT + 1, |_| true), None);
}

#[test]
fn plaintext_is_kept_until_the_own_seal_is_recorded() {
    let (mut chain, _, [holder_id, ..]) = record_upload();
    let (deal_height, deal_tick) = (chain.state.height(), chain.state.tick());
    chain.offline_ids.insert(holder_id);
    chain.run_until(|state| state.height() == deal_height + 5);
    assert_eq!(compute_min_staged_expiry(&chain.state, &holder_id), deal_tick);
    chain.offline_ids.clear();
    chain.run_block(Vec::new());
    assert_eq!(compute_min_staged_expiry(&chain.state, &holder_id), chain.state.tick());
}

#[test]
fn a_lost_copy_is_repaired_and_kept_until_its_replacement_is_final() {
    let (mut chain, volume_id, [holder_id, ..]) = record_upload();
    chain.run_until(|state| state.ledger_time_ms() > 6 * state.parameters().challenge_lifetime_ms);
    let saved_state = chain.state.clone();
    let replica_root = saved_state.get_volume(volume_id).unwrap().replicas[0].version.replica_root;
    chain.offline_ids.insert(holder_id);
    chain.produce_block(vec![
        chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root }),
    ]);
    assert_eq!(plan_sealing_tasks(&chain.state, &holder_id)[0].kind, TaskKind::Repair { priority: 2 });
    chain.run_until(|state| state.get_volume(volume_id).unwrap().find_replica(&holder_id).is_none());

    let (tip, operator_id) = (&chain.state, &holder_id);
    let retention = ReplicaRetention { finalized: &saved_state, tip, operator_id, volume_id, last_active_height: 0 };
    let recently_active = ReplicaRetention { last_active_height: saved_state.height(), ..retention };
    assert!(!retention.may_remove_replica());
    assert!(ReplicaRetention { finalized: tip, ..retention }.may_remove_replica());
    assert!(!ReplicaRetention { finalized: tip, ..recently_active }.may_remove_replica());

    let other_root = Hash([1; 32]);
    assert!(retention.must_keep_version(&replica_root, FILE_CHUNK_COUNT));
    assert!(!retention.must_keep_version(&other_root, FILE_CHUNK_COUNT));
    assert!(recently_active.must_keep_version(&other_root, FILE_CHUNK_COUNT));
    assert!(!recently_active.must_keep_version(&other_root, FILE_CHUNK_COUNT - 1));
}

#[test]
fn the_first_reachable_candidates_make_the_missing_interim_copies() {
    let (mut chain, volume_id, holder_ids) = record_upload();
    chain.run_until(State::is_idle);
    let state = &chain.state;
    let candidate_ids: Vec<_> = list_candidates(state, state.get_volume(volume_id).unwrap()).collect();
    let list_interim_holders = |dead_ids: &[OperatorId]| -> Vec<OperatorId> {
        let has_task = |id: &OperatorId| {
            InterimPlanner::default()
                .plan_tasks(state, id, |id| !dead_ids.contains(id))
                .iter()
                .any(|task| task.volume_id == volume_id)
        };
        candidate_ids.iter().copied().filter(|id| !dead_ids.contains(id) && has_task(id)).collect()
    };
    assert_eq!(list_interim_holders(&[]), []);
    assert_eq!(list_interim_holders(&holder_ids[..1]), candidate_ids[..1]);
    assert_eq!(list_interim_holders(&[holder_ids[0], holder_ids[1], candidate_ids[0]]), candidate_ids[1..3]);
    assert_eq!(list_interim_holders(&holder_ids), []);
}

#[test]
fn repair_finds_an_interim_copy_after_the_suspensions_that_follow_a_stall() {
    let mut chain = TestChain::new(Parameters::dev(), 30, 1);
    chain.run_until(State::is_idle);
    let stalled_state = chain.state.clone();
    let [dead_id, checker_id] = [0, 1].map(derive_operator_id);
    chain.offline_ids.insert(dead_id);
    chain.run_block(vec![chain.sign_operator_action(checker_id, OperatorAction::RequestHeartbeats(vec![dead_id]))]);
    chain.run_until(|state| state.get_operator(&dead_id).unwrap().is_suspended);
    for volume in stalled_state.list_volumes() {
        let interim_id = list_candidates(&stalled_state, volume).find(|id| *id != dead_id).unwrap();
        assert!(list_sources(&chain.state, volume, true).contains(&interim_id), "volume {}", volume.id);
    }
}
