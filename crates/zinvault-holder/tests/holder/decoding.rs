//! When a replacement decodes a volume that its holders refuse to serve.

use zinvault_holder::{Action, Event};
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{OperatorAction, SealRecord};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::protect_closed_volumes;
use zinvault_ledger::volume::Volume;
use zinvault_seal::Hash;

use crate::support::ViewedChain;

/// Returns a volume of 64 chunks with parity, and two replacements that compete for its one missing copy.
fn start_competing_repairs() -> (ViewedChain, Volume, [OperatorId; 2]) {
    let parameters = Parameters { standby_count: 0, parity_group_size: 1, volume_bytes: 64 << 10, ..Parameters::dev() };
    let mut viewed = ViewedChain::start(parameters, 9);
    let (volume_id, [holder_id, ..]) = viewed.record_upload(64 << 10);
    let chain = &mut viewed.chain;
    chain.run_until(State::is_idle);
    chain.state = protect_closed_volumes(&chain.state);
    let volume = chain.state.get_volume(volume_id).unwrap().clone();
    assert!(volume.is_protected_by_parity());

    // The first replacement stalls, so the volume gets two others.
    let replica_root = volume.replicas[0].version.replica_root;
    chain.produce_block(vec![
        chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root }),
    ]);
    let find_replacements = |_| {
        viewed.produce_block(Vec::new());
        let repairers = viewed.chain.state.get_volume(volume_id)?.repairers().iter().filter(|it| it.fault.is_none());
        Vec::from_iter(repairers.map(|it| it.operator_id)).first_chunk().copied()
    };
    let replacement_ids = (0..500).find_map(find_replacements).unwrap();
    (viewed, volume, replacement_ids)
}

#[test]
fn idle_replacement_decodes_although_another_one_records_progress() {
    let (mut viewed, volume, [liar_id, honest_id]) = start_competing_repairs();
    let volume_id = volume.id;
    let mut holder = viewed.start_holders().remove(&honest_id).unwrap();
    let is_decoding = (1..8).any(|step: u8| {
        let (previous_root, replica_root) = (Hash([step - 1; 32]), Hash([step; 32]));
        let sealed_chunk_count = 8 * u64::from(step);
        let record = SealRecord { volume_id, prefix: volume.prefix, sealed_chunk_count, previous_root, replica_root };
        let batch = viewed.chain.sign_seals(liar_id, vec![record]);
        assert_eq!(viewed.chain.state.check_batch(&batch), Ok(()));
        viewed.produce_block(vec![batch]);
        let mut actions = holder.give_view(viewed.build_view());
        let refusal = Event::SealingFinished { volume_id, result: Err("the holders refuse".to_owned()) };
        actions.extend([holder.give_events([refusal]), holder.advance_time(200)].concat());
        actions
            .iter()
            .any(|it| matches!(it, Action::StartSealing { task, is_retry: true, .. } if task.volume_id == volume_id))
    });
    assert!(is_decoding);
}

/// Records each pair of `chunk_counts` for a leader and a decoding follower. Returns whether the follower still decodes.
fn is_follower_decoding(chunk_counts: [[u8; 2]; 3]) -> bool {
    let (mut viewed, Volume { id: volume_id, prefix, .. }, operator_ids) = start_competing_repairs();
    let mut follower = viewed.start_holders().remove(&operator_ids[1]).unwrap();
    let build_refusal = || Event::SealingFinished { volume_id, result: Err("the holders refuse".to_owned()) };
    viewed.produce_block(Vec::new());
    follower.give_view(viewed.build_view());
    let mut actions = [follower.give_events([build_refusal()]), follower.advance_time(200)].concat();
    let is_decoding = |actions: &[Action]| {
        let states = actions.iter().filter_map(|action| match action {
            Action::StartSealing { task, is_retry, .. } if task.volume_id == volume_id => Some(*is_retry),
            Action::CancelSealing { volume_id: cancelled_id } if *cancelled_id == volume_id => Some(false),
            _ => None,
        });
        Vec::from_iter(states).ends_with(&[true])
    };
    assert!(is_decoding(&actions));

    for counts in chunk_counts {
        let sign_progress = |(operator_id, count): (OperatorId, u8)| {
            let replica = viewed.chain.state.get_volume(volume_id).unwrap().find_replica(&operator_id).unwrap();
            let (previous_root, replica_root) = (replica.version.replica_root, Hash([count; 32]));
            let record =
                SealRecord { volume_id, prefix, sealed_chunk_count: count.into(), previous_root, replica_root };
            viewed.chain.sign_seals(operator_id, vec![record])
        };
        let batches = operator_ids.into_iter().zip(counts).map(sign_progress).collect();
        viewed.produce_block(batches);
        actions.extend(follower.give_view(viewed.build_view()));
        if !is_decoding(&actions) {
            actions.extend([follower.give_events([build_refusal()]), follower.advance_time(200)].concat());
        }
    }
    is_decoding(&actions)
}

#[test]
fn replacement_decodes_behind_a_leader_only_if_it_can_finish_first() {
    assert!(is_follower_decoding([[32, 4], [33, 8], [34, 12]]));
    assert!(!is_follower_decoding([[32, 4], [36, 8], [40, 12]]));
}
