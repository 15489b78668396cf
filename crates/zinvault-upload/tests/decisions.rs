//! When an upload hedges, resends, signs a new deal and gives up.

use zinvault_ledger::Hash;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::upload_order::{UploadVolume, VolumeRole};
use zinvault_upload::*;
use zinvault_wire::{ErrorCode, RetryScope, UploadOrder, WireError};

const WAIT: Step = Step::Wait { deal_index: None };

struct Fixture {
    context: Context,
    upload: Upload,
}

impl Fixture {
    fn new(size: u64) -> Self {
        let (account_id, file_id) = (AccountId::ZERO, Hash::ZERO);
        let deal = Deal {
            account_id,
            file_id,
            sha256: file_id,
            size,
            sequence: 0,
            expiry_tick: 0,
            catalog_entry: None,
            reservation: None,
        };
        let mut context = Context::new(Parameters::production(), 1);
        context.router.set_operator_ids((0..10).map(|index| OperatorId([index; 32])).collect());
        Self { context, upload: Upload::new(deal, false) }
    }

    /// Makes each operator the entry holder of the volume with its index. Four are active, and the last is a bulk volume.
    fn with_order(size: u64) -> Self {
        let volumes = (0..10).map(|index| UploadVolume {
            volume_id: index.into(),
            entry_holder_id: OperatorId([index; 32]),
            is_bulk: index == 9,
            role: if (4..9).contains(&index) { VolumeRole::Spare } else { VolumeRole::Active },
        });
        let mut fixture = Self::new(size);
        fixture.context.set_upload_order(UploadOrder { volumes: volumes.collect(), ..UploadOrder::default() });
        fixture
    }

    /// Runs the first pass of a further upload of the same account, and returns the index of its first operator.
    fn run_next_upload(&mut self, size: u64) -> u8 {
        self.upload = Self::new(size).upload;
        self.run_pass([]).1[0]
    }

    /// Advances the chain by `block_count` blocks of one tick each.
    fn add_blocks(&mut self, block_count: u64) {
        let height = self.context.chain.tip_height + block_count;
        self.context.chain = ChainPosition { tip_height: height, finalized_height: height, finalized_tick: height };
    }

    fn look_up(&mut self, result: LookupResult) -> Step {
        self.upload.start_lookup(&self.context);
        self.upload.handle_lookup(&mut self.context, result)
    }

    fn start_pass(&mut self) -> SendPass {
        assert!(matches!(self.look_up(LookupResult::default()), Step::Send { .. }));
        self.upload.start_pass(&mut self.context)
    }

    fn take_actions(&mut self, pass: &mut SendPass) -> Vec<PassAction> {
        std::iter::from_fn(|| pass.poll_action(&mut self.context)).collect()
    }

    /// Runs a pass whose transfers end with `errors`, and then succeed. Returns the step and the operators' indices.
    fn run_pass(&mut self, errors: impl IntoIterator<Item = TransferError>) -> (Step, Vec<u8>) {
        let (mut pass, mut errors, mut indices) = (self.start_pass(), errors.into_iter(), Vec::new());
        while let Some(PassAction::StartTransfer(target) | PassAction::RequestAdmission(target)) =
            pass.poll_action(&mut self.context)
        {
            indices.push(target.operator_id.0[0]);
            let failure = errors.next().map(|error| TransferFailure { error, description: String::new() });
            pass.handle_result(&mut self.context, &target, failure.map_or(Ok(()), Err));
        }
        (self.upload.finish_pass(&mut self.context, pass).0, indices)
    }
}

fn repeat_refusal(code: ErrorCode) -> impl Iterator<Item = TransferError> {
    std::iter::repeat(TransferError::Refused(WireError::new(code, "refused")))
}

fn build_busy_error(scope: RetryScope) -> TransferError {
    TransferError::Refused(WireError::new_busy(scope, 1_000, "busy"))
}

#[test]
fn without_an_order_each_operator_is_tried_once_and_healthy_ones_first() {
    let mut fixture = Fixture::new(1);
    let (_, first_indices) = fixture.run_pass(vec![TransferError::NotSent; 6]);
    fixture.upload = Fixture::new(1).upload;
    let (step, mut indices) = fixture.run_pass(std::iter::repeat(TransferError::NotSent));
    assert!(matches!(step, Step::BackOff { .. }) && indices[4..].iter().all(|it| first_indices[..6].contains(it)));
    indices.sort_unstable();
    assert!(indices.into_iter().eq(0..10));
}

#[test]
fn without_an_order_overload_makes_a_pass_wait_after_three_operators() {
    assert_eq!(Fixture::new(1).run_pass(repeat_refusal(ErrorCode::Busy)).1.len(), 3);
}

#[test]
fn unanswered_requests_are_cancelled_and_at_most_three_run_at_once() {
    let mut fixture = Fixture::with_order(1);
    let (mut pass, mut running_count, mut max_count) = (fixture.start_pass(), 0, 0);
    while !pass.is_finished() {
        for action in fixture.take_actions(&mut pass) {
            running_count += if matches!(action, PassAction::CancelRequest(_)) { -1 } else { 1 };
            max_count = max_count.max(running_count);
        }
        fixture.context.now_ms = pass.poll_timeout();
    }
    assert_eq!((max_count, running_count), (3, 0));
}

#[test]
fn light_sender_keeps_one_volume_and_a_busy_one_spreads_over_the_active_ones_up_to_their_rate_limit() {
    let mut fixture = Fixture::with_order(1);
    let first_index = fixture.run_next_upload(1);
    for _ in 0..100 {
        fixture.context.now_ms += 1_000;
        assert_eq!(fixture.run_next_upload(900 << 10), first_index);
    }
    let mut fixture = Fixture::with_order(1);
    let mut indices = Vec::from_iter((0..30).map(|_| fixture.run_next_upload(1 << 20)));
    assert!(indices[..24].iter().all(|&index| index < 4) && indices[24..].iter().all(|&index| index >= 4));
    indices[..16].sort_unstable();
    assert!(indices[..16].iter().copied().eq((0..16).map(|position| position / 4)));
    assert_eq!(fixture.run_next_upload(5 << 20), 9);
}

fn report_sealing_wait(fixture: &mut Fixture, index: u8, wait_ms: u64) {
    let target = Target { operator_id: OperatorId([index; 32]), volume_id: Some(index.into()) };
    fixture.context.router.record_sealing_wait(fixture.context.now_ms, target, wait_ms);
}

#[test]
fn volume_with_a_sealing_wait_is_avoided_until_that_has_passed() {
    let mut fixture = Fixture::with_order(1);
    let first_index = fixture.run_next_upload(1);
    report_sealing_wait(&mut fixture, first_index, 200);
    assert_eq!(fixture.run_next_upload(1), first_index);
    report_sealing_wait(&mut fixture, first_index, u64::MAX);
    assert!(matches!(fixture.run_next_upload(1), index @ 0..4 if index != first_index));
    (0..4).for_each(|index| report_sealing_wait(&mut fixture, index, u64::MAX));
    assert!(matches!(fixture.run_next_upload(1), 4..8));
    fixture.context.now_ms += 3_000;
    assert_eq!(fixture.run_next_upload(1), first_index);
}

#[test]
fn only_recent_reports_of_most_ordinary_volumes_show_an_overload() {
    let mut fixture = Fixture::with_order(1);
    let reports = [(0, 2_000), (1, 2_000), (9, 2_000), (2, 100), (3, 100), (4, 900)];
    let estimates_ms = reports.map(|(index, wait_ms)| {
        report_sealing_wait(&mut fixture, index, wait_ms);
        fixture.context.router.estimate_sealing_wait_ms(0)
    });
    assert_eq!(estimates_ms, [None, None, None, Some(2_000), Some(100), Some(900)]);
    assert_eq!(fixture.context.router.estimate_sealing_wait_ms(1_500), None);
}

/// A repeated index stands for a request for admission and the transfer that follows it.
#[test]
fn the_kind_of_refusal_selects_the_next_volume() {
    let run_pass = |error| Fixture::with_order(1).run_pass([error]).1;
    assert!(matches!(run_pass(TransferError::NotSent)[..], [0..4, 4..8]));
    assert!(matches!(run_pass(TransferError::Interrupted)[..], [0..4, 4..8, 4..8]));
    assert!(
        matches!(run_pass(build_busy_error(RetryScope::Volume))[..], [first, second @ 0..4, 0..4] if first != second)
    );
    assert!(matches!(run_pass(build_busy_error(RetryScope::Network))[..], [0..4, 0..4, 0..4]));
    assert_eq!(Fixture::with_order(1).run_pass(vec![build_busy_error(RetryScope::Network); 2]).1.len(), 2);
}

#[test]
fn entry_holders_that_claim_a_busy_network_only_delay_an_upload() {
    let mut fixture = Fixture::with_order(1);
    let mut pass = fixture.start_pass();
    while !pass.is_finished() {
        match pass.poll_action(&mut fixture.context) {
            Some(PassAction::StartTransfer(target) | PassAction::RequestAdmission(target)) => {
                let failure = TransferFailure { error: build_busy_error(RetryScope::Network), description: "".into() };
                pass.handle_result(
                    &mut fixture.context,
                    &target,
                    if target.volume_id < Some(4) { Err(failure) } else { Ok(()) },
                );
            }
            _ => fixture.context.now_ms = pass.poll_timeout(),
        }
    }
    assert!(fixture.context.now_ms <= 6_000 && fixture.upload.finish_pass(&mut fixture.context, pass).1);
}

#[test]
fn an_entry_holder_that_loses_an_upload_is_avoided() {
    for is_released in [false, true] {
        let mut fixture = Fixture::with_order(1);
        let loser_index = fixture.run_next_upload(1);
        is_released.then(|| fixture.upload.handle_release(&mut fixture.context));
        assert!(!fixture.run_pass([]).1.contains(&loser_index) && fixture.run_next_upload(1) != loser_index);
        fixture.context.now_ms = 120_000;
        assert_eq!(fixture.run_next_upload(1), loser_index);
    }
}

#[test]
fn no_entry_holder_is_avoided_once_most_have_lost_uploads() {
    let mut fixture = Fixture::with_order(1);
    let volume_indices = Vec::from_iter((0..6).map(|_| fixture.run_pass([]).1[0]));
    assert_eq!(std::collections::BTreeSet::from_iter(&volume_indices).len(), 6);
    assert_eq!(fixture.run_pass([]).1[0], volume_indices[0]);
}

#[test]
fn a_silent_entry_holder_costs_a_small_file_two_seconds() {
    let mut fixture = Fixture::with_order(0);
    let mut pass = fixture.start_pass();
    assert!(matches!(fixture.take_actions(&mut pass)[..], [PassAction::StartTransfer(_)]));
    fixture.context.now_ms = pass.poll_timeout();
    assert!(matches!(fixture.take_actions(&mut pass)[..], [PassAction::RequestAdmission(_)]));
    assert_eq!(fixture.context.now_ms, 2_000);
}

#[test]
fn answers_after_a_long_stall_do_not_delay_later_hedges_as_long() {
    let mut fixture = Fixture::with_order(1);
    for _ in 0..20 {
        let mut pass = fixture.start_pass();
        let [PassAction::StartTransfer(target)] = fixture.take_actions(&mut pass)[..] else { panic!() };
        fixture.context.now_ms += 400_000;
        pass.handle_result(&mut fixture.context, &target, Ok(()));
    }
    fixture.upload = Fixture::new(200_000).upload;
    let mut pass = fixture.start_pass();
    fixture.take_actions(&mut pass);
    assert!(pass.poll_timeout() - fixture.context.now_ms < 60_000);
}

/// In each round the slots wait for at least 2 s, and their transfers then take 5 s, except for the first ones.
#[test]
fn the_window_grows_although_the_network_is_slow_at_any_load() {
    let mut fixture = Fixture::new(100_000);
    (0..2_000).for_each(|_| _ = fixture.upload.enqueue_pass(&mut fixture.context));
    let slot_counts: [_; 16] = std::array::from_fn(|round| {
        let slots = Vec::from_iter(std::iter::from_fn(|| fixture.context.window.poll_slot()));
        let mut passes = Vec::from_iter(slots.iter().map(|_| fixture.start_pass()));
        fixture.context.now_ms = passes.iter().map(SendPass::poll_timeout).max().unwrap() + 2_000;
        let actions = Vec::from_iter(passes.iter_mut().map(|pass| fixture.take_actions(pass)));
        fixture.context.now_ms += if round == 0 { 500 } else { 5_000 };
        for (pass, actions) in passes.iter_mut().zip(actions) {
            let [PassAction::StartTransfer(target)] = actions[..] else { panic!() };
            pass.handle_result(&mut fixture.context, &target, Ok(()));
        }
        slots.iter().for_each(|slot| fixture.context.window.release_slot(*slot));
        slots.len()
    });
    assert!(slot_counts[15] > 4 * slot_counts[0], "{slot_counts:?}");
}

#[test]
fn a_large_file_is_announced_and_moves_to_another_operator_only_when_it_stops_advancing() {
    let mut fixture = Fixture::new(1 << 30);
    let mut pass = fixture.start_pass();
    let [PassAction::RequestAdmission(target)] = fixture.take_actions(&mut pass)[..] else { panic!() };
    pass.handle_result(&mut fixture.context, &target, Ok(()));
    assert_eq!(fixture.take_actions(&mut pass), [PassAction::StartTransfer(target)]);
    for sent_bytes in 1..100 {
        fixture.context.now_ms = pass.poll_timeout();
        pass.handle_progress(&target, sent_bytes);
        assert_eq!(fixture.take_actions(&mut pass), []);
    }
    fixture.context.now_ms = pass.poll_timeout();
    assert!(matches!(fixture.take_actions(&mut pass)[..], [PassAction::RequestAdmission(other)] if other != target));
}

#[test]
fn a_resend_needs_both_blocks_and_time() {
    for (block_count, now_ms, expected) in [(1_000, 4_999, WAIT), (3, 1 << 30, WAIT), (4, 5_000, Step::LookUp)] {
        let mut fixture = Fixture::new(1);
        assert_eq!(fixture.run_pass([]).0, WAIT);
        fixture.add_blocks(block_count);
        fixture.context.now_ms = now_ms;
        assert_eq!(fixture.upload.handle_timeout(&fixture.context), expected);
    }
}

#[test]
fn a_refusal_is_final_only_when_no_sent_deal_can_be_recorded() {
    let refusals = || repeat_refusal(ErrorCode::InsufficientBalance);
    let mut fixture = Fixture::new(1);
    let expiry_tick = fixture.start_pass().deal().expiry_tick;
    assert_eq!(fixture.run_pass(refusals()).0, WAIT);
    fixture.add_blocks(expiry_tick);
    assert_eq!(fixture.start_pass().deal().expiry_tick, expiry_tick);
    fixture.add_blocks(1);
    assert_eq!(fixture.look_up(LookupResult::default()), WAIT);
    fixture.add_blocks(MAX_LAG_BLOCKS);
    assert!(matches!(fixture.look_up(LookupResult::default()), Step::Fail(_)));
}

#[test]
fn only_an_upload_that_has_sent_nothing_gives_up_on_unreachable_holders() {
    let results = [false, true].map(|has_sent| {
        let mut fixture = Fixture::new(1);
        has_sent.then(|| fixture.run_pass([]));
        let result = LookupResult { holder_error: Some("timeout".to_owned()), ..LookupResult::default() };
        fixture.look_up(result.clone());
        fixture.add_blocks(1_000);
        matches!(fixture.look_up(result), Step::Send { .. })
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn a_live_deal_is_adopted_and_an_ended_one_is_followed_by_the_next_sequence() {
    let mut fixture = Fixture::new(1);
    let mut look_up = |statuses: &[DealStatus]| {
        let deals = (0..).zip(statuses).map(|(sequence, &status)| KnownDeal { sequence, status, expires_at_ms: 0 });
        fixture.look_up(LookupResult { deals: deals.collect(), ..LookupResult::default() })
    };
    assert!(matches!(look_up(&[DealStatus::Saved, DealStatus::Pending]), Step::Verify { deal_index: 0, .. }));
    assert_eq!(look_up(&[DealStatus::Ended, DealStatus::Pending]), Step::Wait { deal_index: Some(1) });
    look_up(&[DealStatus::Ended; 2]);
    assert_eq!(fixture.start_pass().deal().sequence, 2);
}

#[test]
fn an_incomplete_lookup_sends_nothing() {
    let cause = || Some("timeout".to_owned());
    for (index_error, holder_error) in [(cause(), None), (None, cause())] {
        let step = Fixture::new(1).look_up(LookupResult { deals: Vec::new(), index_error, holder_error });
        assert!(matches!(step, Step::BackOff { .. }));
    }
}

/// Returns when a transfer of `size` bytes is hedged, if the operators for which `answers_probe` holds answer in 200 ms.
fn measure_hedge_delay_ms(fixture: &mut Fixture, size: u64, answers_probe: impl Fn(bool) -> bool) -> u64 {
    fixture.upload = Fixture::new(size).upload;
    let (mut pass, start_ms) = (fixture.start_pass(), fixture.context.now_ms);
    let [PassAction::StartTransfer(target)] = fixture.take_actions(&mut pass)[..] else { panic!("no transfer starts") };
    while fixture.take_actions(&mut pass).is_empty() {
        let answer_ids =
            Vec::from_iter(pass.take_probes().into_iter().filter(|id| answers_probe(*id == target.operator_id)));
        fixture.context.now_ms = if answer_ids.is_empty() { pass.poll_timeout() } else { fixture.context.now_ms + 200 };
        answer_ids.iter().for_each(|operator_id| pass.handle_probe_answer(&fixture.context, operator_id));
    }
    fixture.context.now_ms - start_ms
}

#[test]
fn large_transfer_is_hedged_early_only_if_its_target_alone_is_silent() {
    let measure_delay_ms =
        |answers_probe: fn(bool) -> bool| measure_hedge_delay_ms(&mut Fixture::with_order(1), 2_000_000, answers_probe);
    assert_eq!(measure_delay_ms(|is_target| !is_target), 4_400);
    assert!(measure_delay_ms(|_| true) > 40_000 && measure_delay_ms(|_| false) > 40_000);
}

#[test]
fn hedge_delay_follows_the_recent_acknowledgements() {
    let delays_ms = [0, 300, 700].map(|duration_ms| {
        let mut fixture = Fixture::with_order(1);
        for _ in 0..if duration_ms > 0 { 20 } else { 0 } {
            fixture.upload = Fixture::new(1).upload;
            let mut pass = fixture.start_pass();
            let [PassAction::StartTransfer(target)] = fixture.take_actions(&mut pass)[..] else {
                panic!("no transfer starts")
            };
            fixture.context.now_ms += duration_ms;
            pass.handle_result(&mut fixture.context, &target, Ok(()));
        }
        measure_hedge_delay_ms(&mut fixture, 1, |_| true) / 100 * 100
    });
    assert_eq!(delays_ms, [2_000, 1_000, 1_400]);
}

#[test]
fn bytes_that_went_ahead_of_their_pass_do_not_make_the_link_seem_fast() {
    // A file of 1 MB takes 4 s, of which 3.9 s precede its pass.
    let count_admitted_files = |has_early_start: bool| {
        let mut fixture = Fixture::with_order(1_000_000);
        let mark = fixture.context.window.mark_delivery(fixture.context.now_ms);
        fixture.context.now_ms += 3_900;
        let mut pass = fixture.start_pass();
        if has_early_start {
            pass.set_early_start(mark);
        }
        let [PassAction::StartTransfer(target)] = fixture.take_actions(&mut pass)[..] else { panic!("no transfer") };
        fixture.context.now_ms += 100;
        pass.handle_result(&mut fixture.context, &target, Ok(()));
        (0..100).for_each(|_| _ = fixture.upload.enqueue_pass(&mut fixture.context));
        std::iter::from_fn(|| fixture.context.window.poll_slot()).count()
    };
    assert_eq!((count_admitted_files(true), count_admitted_files(false)), (4, 34));
}

#[test]
fn migration_uses_the_bulk_volumes_and_its_overload_delays_no_filing_of_its_account() {
    let mut fixture = Fixture::with_order(280_000);
    let slots = Vec::from_iter((0..100).map(|_| fixture.upload.enqueue_pass(&mut fixture.context)));
    let started_count = std::iter::from_fn(|| fixture.context.window.poll_slot()).count();
    let (mut pass, target) = (fixture.start_pass(), Target { operator_id: OperatorId([9; 32]), volume_id: Some(9) });
    fixture.context.now_ms += 1_000;
    assert_eq!(fixture.take_actions(&mut pass), [PassAction::StartTransfer(target)]);
    let error = TransferError::Refused(WireError::new_busy(RetryScope::Holder, 500, "busy"));
    pass.handle_result(&mut fixture.context, &target, Err(TransferFailure { error, description: String::new() }));
    assert_eq!((fixture.take_actions(&mut pass), started_count < 20), (Vec::new(), true));

    let migration = std::mem::replace(&mut fixture.upload, Fixture::new(280_000).upload.with_flow(2));
    let mut pass = fixture.start_pass();
    let actions = fixture.take_actions(&mut pass);
    assert!(matches!(actions[..], [PassAction::StartTransfer(Target { volume_id: Some(0..4), .. })]), "{actions:?}");

    slots.into_iter().for_each(|slot| fixture.context.window.release_slot(slot));
    fixture.upload = migration;
    assert!(fixture.run_pass([]).1[0] < 4);
}

/// Starts a pass, and returns it with the target of its first request, which must carry the bytes.
#[test]
fn busy_flow_remains_a_filing_up_to_a_share_of_the_active_volumes() {
    for (active_count, expected_count) in [(4, 16), (9, 36), (100, 48)] {
        let volumes = (0..=active_count).map(|index| UploadVolume {
            volume_id: index.into(),
            entry_holder_id: OperatorId([index; 32]),
            is_bulk: index == 0,
            role: VolumeRole::Active,
        });
        let mut fixture = Fixture::new(1 << 20);
        fixture.context.set_upload_order(UploadOrder { volumes: volumes.collect(), ..UploadOrder::default() });
        let file_count = (1..100).find(|_| {
            fixture.upload.enqueue_pass(&mut fixture.context);
            fixture.run_next_upload(1 << 20) == 0
        });
        assert_eq!(file_count, Some(expected_count));
    }
}

fn start_transfer(fixture: &mut Fixture, mut pass: SendPass) -> (SendPass, Target) {
    let [PassAction::StartTransfer(target)] = fixture.take_actions(&mut pass)[..] else { panic!("no transfer starts") };
    (pass, target)
}

#[test]
fn transfer_to_a_released_volume_moves_at_once_to_the_spare_whose_connection_was_opened() {
    let mut fixture = Fixture::with_order(100_000);
    let pass = fixture.start_pass();
    let (mut pass, target) = start_transfer(&mut fixture, pass);
    let spare_id = pass.take_cold_spare().unwrap();
    let other_pass = fixture.start_pass();
    assert_eq!(start_transfer(&mut fixture, other_pass).0.take_cold_spare(), None);
    fixture.context.record_release(target.volume_id.unwrap(), 1);
    let spare = Target { operator_id: spare_id, volume_id: Some(spare_id.0[0].into()) };
    assert_eq!(fixture.take_actions(&mut pass), [PassAction::CancelRequest(target), PassAction::StartTransfer(spare)]);
}

#[test]
fn void_batch_is_sent_again_without_asking_until_an_operator_has_seen_the_release() {
    let mut fixture = Fixture::with_order(1);
    let (_, indices) = fixture.run_pass([]);
    assert!(!fixture.upload.has_void_batch(&fixture.context));
    fixture.context.record_release(indices[0].into(), 1);
    assert!(fixture.upload.has_void_batch(&fixture.context));
    assert!(matches!(fixture.upload.handle_release(&mut fixture.context), Step::Send { .. }));
    let pass = fixture.upload.start_pass(&mut fixture.context);
    let (mut pass, target) = start_transfer(&mut fixture, pass);
    assert_ne!(target.volume_id, Some(indices[0].into()));
    let error = repeat_refusal(ErrorCode::AlreadyRecorded).next().unwrap();
    let failure = TransferFailure { error, description: String::new() };
    let mut request_count = 0;
    while !pass.is_finished() {
        pass.handle_result(&mut fixture.context, &target, Err(failure.clone()));
        fixture.context.now_ms += 100;
        request_count += fixture.take_actions(&mut pass).len();
    }
    assert_eq!((request_count, fixture.upload.finish_pass(&mut fixture.context, pass).0), (20, WAIT));
}

#[test]
fn node_that_invents_releases_directs_uploads_only_until_an_order_contradicts_it() {
    let mut fixture = Fixture::with_order(1);
    let index = fixture.run_next_upload(1);
    fixture.context.record_release(index.into(), 1);
    assert_ne!(fixture.run_next_upload(1), index);
    let (volume_id, entry_holder_id) = (index.into(), OperatorId([index; 32]));
    let listed = UploadVolume { volume_id, entry_holder_id, is_bulk: false, role: VolumeRole::Active };
    let other =
        UploadVolume { volume_id: 99, entry_holder_id: OperatorId([99; 32]), role: VolumeRole::Spare, ..listed };
    fixture.context.set_upload_order(UploadOrder { tip_height: 7, volumes: vec![listed, other], ..Default::default() });
    fixture.context.record_release(volume_id, 8);
    assert_eq!(fixture.run_next_upload(1), index);
}

#[test]
fn burst_of_scans_spreads_evenly_over_the_active_and_then_the_spare_bulk_volumes() {
    let mut fixture = Fixture::new(0);
    let volumes = (0..8).map(|index| UploadVolume {
        volume_id: index.into(),
        entry_holder_id: OperatorId([index; 32]),
        is_bulk: true,
        role: if index < 4 { VolumeRole::Active } else { VolumeRole::Spare },
    });
    fixture.context.set_upload_order(UploadOrder { volumes: volumes.collect(), ..UploadOrder::default() });
    let indices = [(); 16].map(|()| {
        fixture.context.now_ms += 10;
        fixture.run_next_upload(72_000_000)
    });
    for (indices, expected) in [(&indices[..4], 0..4), (&indices[4..8], 4..8), (&indices[8..], 0..8)] {
        assert!(std::collections::BTreeSet::from_iter(indices.iter().copied()).into_iter().eq(expected), "{indices:?}");
    }
    fixture.context.now_ms += 10_000;
    assert!(fixture.run_next_upload(72_000_000) < 4);
}
