//! When sealing tasks start, are cancelled and run again, and when their records are signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use zinvault_holder::sealing::{SealedVersion, SealingTask, get_sealing_window_ms};
use zinvault_holder::{Action, Event};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::derive_account_id;
use zinvault_seal::Hash;

use crate::support::{TestHolder, ViewedChain, list_batches};

/// Blocks are much faster than the time unit, and a whole test fits in half of one.
fn build_parameters() -> Parameters {
    Parameters { time_unit_ms: 10_000, ..Parameters::dev() }
}

/// Records one file in each of two volumes of a holder that produces no block. Returns the chain before that too.
fn start_two_uploads(parameters: Parameters) -> ([ViewedChain; 2], TestHolder, Vec<SealingTask>) {
    let mut viewed = ViewedChain::start(parameters, 7);
    let count_open_volumes = |id: &_| viewed.chain.state.list_operator_volumes(id).filter(|it| it.is_open()).count();
    let (operator_id, mut holder) =
        viewed.start_holders().into_iter().max_by_key(|(id, _)| count_open_volumes(id)).unwrap();
    viewed.chain.offline_ids.insert(operator_id);
    let parent = viewed.clone();
    let volumes = parent.chain.state.list_operator_volumes(&operator_id).filter(|volume| volume.is_open()).take(2);
    let uploads =
        volumes.map(|it| viewed.chain.build_upload(derive_account_id(0), it.id, &[it.id as u8; 5_000])).collect();
    viewed.produce_block(uploads);
    viewed.produce_block(Vec::new());
    let tasks = list_tasks(&holder.give_view(viewed.build_view()));
    assert_eq!(tasks.len(), 2);
    ([parent, viewed], holder, tasks)
}

fn list_tasks(actions: &[Action]) -> Vec<SealingTask> {
    let find_task = |it: &Action| if let Action::StartSealing { task, .. } = it { Some(task.clone()) } else { None };
    actions.iter().filter_map(find_task).collect()
}

fn finish_task(task: &SealingTask) -> [Event; 2] {
    let SealingTask { volume_id, target, .. } = *task;
    let has_deals = Arc::new(move |prefix: &_| *prefix == target);
    let version = SealedVersion {
        volume_id,
        replica_root: Hash([1; 32]),
        chunk_count: target.chunk_count,
        has_deals,
        ticket: None,
    };
    [Event::VersionSealed(version), Event::SealingFinished { volume_id, result: Ok(()) }]
}

/// Returns the number of records in each seal batch.
fn count_records(actions: &[Action]) -> Vec<usize> {
    let batches = list_batches(actions);
    let count = |batch: &Batch| if let Batch::Seals(signed) = batch { Some(signed.body.records.len()) } else { None };
    batches.iter().filter_map(|batch| count(batch.batch())).collect()
}

#[test]
fn an_unrecorded_record_is_repeated_in_the_same_batch_after_six_block_intervals_and_not_at_every_block() {
    let ([_, mut viewed], mut holder, tasks) = start_two_uploads(build_parameters());
    let (first_actions, start_ms) = (holder.give_events(tasks.iter().flat_map(finish_task)), holder.now_ms);
    assert_eq!(count_records(&first_actions), [2]);
    viewed.produce_block(Vec::new());
    let tasks = list_tasks(&holder.give_view(viewed.build_view()));
    assert!(count_records(&holder.give_events(tasks.iter().flat_map(finish_task))).is_empty());
    let repeat_ms = start_ms + 6 * viewed.chain.state.pace().round_trip_ms;
    assert!(count_records(&holder.advance_time(repeat_ms - holder.now_ms - 1)).is_empty());
    let list_hashes = |actions: &[Action]| BTreeSet::from_iter(list_batches(actions).iter().map(|it| it.hash()));
    assert_eq!(list_hashes(&holder.advance_time(1)), list_hashes(&first_actions));
}

#[test]
fn records_wait_for_other_volumes_for_half_of_the_window_at_most() {
    let (_, mut holder, tasks) = start_two_uploads(build_parameters());
    assert!(count_records(&holder.give_events(finish_task(&tasks[0]))).is_empty());
    assert_eq!(count_records(&holder.give_events(finish_task(&tasks[1]))), [2]);

    let ([_, viewed], mut holder, tasks) = start_two_uploads(build_parameters());
    holder.give_events(finish_task(&tasks[0]));
    assert_eq!(count_records(&holder.advance_time(get_sealing_window_ms(&viewed.chain.state) / 2)), [1]);
}

#[test]
fn a_reorg_above_the_deals_needs_no_new_record() {
    let ([_, mut viewed], mut holder, tasks) = start_two_uploads(build_parameters());
    let mut fork = viewed.clone();
    (0..2).for_each(|_| viewed.produce_block(Vec::new()));
    holder.give_view(viewed.build_view());
    let finish_tasks = |holder: &mut TestHolder| list_batches(&holder.give_events(tasks.iter().flat_map(finish_task)));
    let batches = [finish_tasks(&mut holder), finish_tasks(&mut holder)].concat();
    assert_eq!(batches.len(), 1);

    // Blocks that one ticket wins have the same challenge.
    fork.chain.offline_ids.insert(fork.chain.run_lottery().producer_id);
    fork.run_block(Vec::new());
    (0..2).for_each(|_| fork.produce_block(Vec::new()));
    assert_eq!(fork.chain.state.find_challenge_height(&viewed.chain.state.latest_challenge()), None);
    assert!(list_batches(&holder.give_view(fork.build_view())).is_empty() && finish_tasks(&mut holder).is_empty());
    assert_eq!(fork.chain.state.check_batch(&batches[0]), Ok(()));
}

#[test]
fn a_failed_task_runs_again_after_a_doubling_delay() {
    let (_, mut holder, tasks) = start_two_uploads(build_parameters());
    for delay_ms in [1_000, 2_000, 4_000] {
        let failure = Event::SealingFinished { volume_id: tasks[0].volume_id, result: Err("no source".to_owned()) };
        assert_eq!(list_tasks(&[holder.give_events([failure]), holder.advance_time(delay_ms - 1)].concat()), []);
        assert_eq!(list_tasks(&holder.advance_time(1)), tasks[..1]);
    }
}

#[test]
fn a_reorg_cancels_the_tasks_of_the_dropped_block() {
    let ([mut fork, _], mut holder, _) = start_two_uploads(build_parameters());
    fork.produce_block(Vec::new());
    let actions = holder.give_view(fork.build_view());
    assert_eq!(actions.iter().filter(|action| matches!(action, Action::CancelSealing { .. })).count(), 2);
}
