//! When a replacement decodes a volume that its holders refuse to serve.

use zinvault_holder::{Action, Event};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{OperatorAction, SealRecord};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::protect_closed_volumes;
use zinvault_seal::Hash;

use crate::support::ViewedChain;

#[test]
fn idle_replacement_decodes_although_another_one_records_progress() {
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
    let [liar_id, honest_id] = (0..500).find_map(find_replacements).unwrap();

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
