//! A standby's copy and acknowledgement, and the holders' checks of it.

use std::sync::Arc;

use zinvault_holder::audit::{CheckFailure, SpotCheck, SpotCheckKind};
use zinvault_holder::interim::InterimPlanner;
use zinvault_holder::retention::ReplicaRetention;
use zinvault_holder::sealing::{SealedVersion, TaskKind};
use zinvault_holder::{Action, Event};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_seal::Hash;

use crate::support::{ViewedChain, list_batches};

/// Records a file of 40 chunks, and returns its volume, its holders and one of its standbys.
fn record_file() -> (ViewedChain, VolumeId, [OperatorId; 3], OperatorId) {
    let mut viewed = ViewedChain::start(Parameters::dev(), 7);
    let (volume_id, holder_ids) = viewed.record_upload(40 << 10);
    let standby_id = viewed.chain.state.get_volume(volume_id).unwrap().standbys.copies[0].operator_id;
    (viewed, volume_id, holder_ids, standby_id)
}

#[test]
fn standby_acknowledges_only_a_durable_copy() {
    let (mut viewed, volume_id, _, standby_id) = record_file();
    viewed.chain.non_sealer_ids.insert(standby_id);
    let mut standby = viewed.start_holders().remove(&standby_id).unwrap();
    let actions = standby.advance_time(100);
    assert!(actions.iter().any(|it| matches!(it, Action::StartSealing { task, .. } if task.kind == TaskKind::Standby)));
    assert!(list_batches(&actions).is_empty());

    let has_deals = Arc::new(|_: &_| true);
    let version = SealedVersion { volume_id, replica_root: Hash([1; 32]), chunk_count: 40, has_deals, ticket: None };
    let batches = list_batches(&standby.give_events([Event::VersionSealed(version)]));
    assert_eq!(batches.len(), 1);
    viewed.run_block(batches);
    assert_eq!(viewed.chain.state.get_volume(volume_id).unwrap().saved_prefix.deal_count, 1);
}

/// Runs the holders for 30 s, and returns the time at which they had a standby dismissed. `should_fail` gets each check
/// of that standby with the time since the file was saved.
fn measure_dismissal_ms(should_fail: impl Fn(&SpotCheck, u64) -> bool) -> Option<u64> {
    let (mut viewed, volume_id, holder_ids, standby_id) = record_file();
    viewed.run_block(Vec::new());
    let (mut holders, start_ms) = (viewed.start_holders(), viewed.chain.state.timestamp_ms());
    loop {
        let (elapsed_ms, mut batches) = (viewed.chain.state.timestamp_ms() - start_ms, Vec::new());
        let is_active = viewed.chain.state.get_volume(volume_id).unwrap().find_standby(&standby_id).unwrap().covers(1);
        if !is_active || elapsed_ms > 30_000 {
            return (!is_active).then_some(elapsed_ms);
        }
        for holder_id in holder_ids {
            let holder = holders.get_mut(&holder_id).unwrap();
            for action in holder.give_view(viewed.build_view()) {
                let Action::RunSpotCheck { check, .. } = action else { continue };
                let is_target = (check.kind, check.holder_id) == (SpotCheckKind::Standby, standby_id);
                let failure = CheckFailure { cause: "the chunk is not stored".into(), report: None };
                let result = if is_target && should_fail(&check, elapsed_ms) { Err(failure) } else { Ok(()) };
                batches.extend(list_batches(&holder.give_events([Event::SpotCheckFinished { check, result }])));
            }
        }
        viewed.run_block(batches);
    }
}

#[test]
fn holders_dismiss_a_standby_that_lacks_chunks_but_not_one_that_reboots() {
    // A report follows `grace_ms` (8 s) of failures, and the holders see one block in 3 s.
    assert!(measure_dismissal_ms(|check, _| check.positions.iter().any(|it| (10..18).contains(it))).unwrap() <= 15_000);
    assert!(measure_dismissal_ms(|_, elapsed_ms| elapsed_ms > 5_000).unwrap() > 13_000);
    assert_eq!(measure_dismissal_ms(|_, elapsed_ms| elapsed_ms < 6_000), None);
}

#[test]
fn standby_keeps_its_copy_and_feeds_interim_copies() {
    let (mut viewed, volume_id, holder_ids, standby_id) = record_file();
    while !viewed.chain.state.has_challenge_expired(1) {
        viewed.run_block(Vec::new());
    }
    let state = &viewed.chain.state;
    let retention =
        ReplicaRetention { finalized: state, tip: state, operator_id: &standby_id, volume_id, last_active_height: 0 };
    assert!(!retention.may_remove_replica() && retention.must_keep_version(&Hash::ZERO, 40));
    assert!(!retention.must_keep_version(&Hash::ZERO, 39));

    let survivors = state.list_operators().filter(|operator| !holder_ids.contains(&operator.id));
    let tasks = survivors
        .flat_map(|operator| InterimPlanner::default().plan_tasks(state, &operator.id, |id| !holder_ids.contains(id)));
    assert_eq!(tasks.filter(|task| task.volume_id == volume_id).count(), 3);
}

#[test]
fn standby_reports_the_loss_of_its_copy_and_stops_counting() {
    let (mut viewed, volume_id, _, standby_id) = record_file();
    viewed.run_block(Vec::new());
    let mut standby = viewed.start_holders().remove(&standby_id).unwrap();
    let find_versions = |action| if let Action::FindVersions(versions) = action { versions } else { Vec::new() };
    let searched = standby.take_actions().into_iter().flat_map(find_versions);
    let missing_versions = searched.filter(|(id, _)| *id == volume_id).collect();
    viewed.produce_block(list_batches(&standby.give_events([Event::VersionsSearched { missing_versions }])));
    let count_standbys =
        |viewed: &ViewedChain| viewed.chain.state.get_volume(volume_id).unwrap().list_current_standbys().count();
    assert_eq!(count_standbys(&viewed), 1);
    (0..2).for_each(|_| viewed.run_block(Vec::new()));
    assert_eq!(count_standbys(&viewed), 2);
}

#[test]
fn two_holders_attest_the_record_of_a_standby_and_the_third_replaces_a_silent_one() {
    assert_eq!(attest_standby([1, 2]), 0);
    assert_eq!(attest_standby([0, 1]), 1);
}

/// Has the holders at `holder_indices` check a standby, and counts those that wait before they do.
fn attest_standby(holder_indices: [usize; 2]) -> usize {
    let (mut viewed, volume_id, holder_ids, standby_id) = record_file();
    viewed.produce_block(vec![viewed.chain.sign_seals(standby_id, viewed.chain.build_standby_records(&standby_id))]);
    let (mut holders, mut batches, mut waiting_count) = (viewed.start_holders(), Vec::new(), 0);
    for index in holder_indices {
        let holder = holders.get_mut(&holder_ids[index]).unwrap();
        let is_attestation = |check: &SpotCheck| matches!(check.kind, SpotCheckKind::Attestation { .. });
        let find_check = |action| match action {
            Action::RunSpotCheck { check, .. } if check.holder_id == standby_id && is_attestation(&check) => {
                Some(check)
            }
            _ => None,
        };
        let check = holder.take_actions().into_iter().find_map(find_check).unwrap_or_else(|| {
            waiting_count += 1;
            holder.advance_time(viewed.chain.state.parameters().release_ms).into_iter().find_map(find_check).unwrap()
        });
        batches.extend(list_batches(&holder.give_events([Event::SpotCheckFinished { check, result: Ok(()) }])));
        batches.extend(list_batches(&holder.advance_time(500)));
    }
    viewed.produce_block(batches);
    assert_eq!(viewed.chain.state.get_volume(volume_id).unwrap().standby_replicas[0].attested_chunk_count(), 40);
    waiting_count
}
