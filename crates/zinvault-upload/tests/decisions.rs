//! When an upload hedges, resends, signs a new deal and gives up.

use zinvault_ledger::Hash;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_ledger::parameters::Parameters;
use zinvault_upload::*;
use zinvault_wire::{ErrorCode, WireError};

const WAIT: Step = Step::Wait { deal_index: None };

struct Fixture {
    context: Context,
    upload: Upload,
}

impl Fixture {
    fn new(size: u64) -> Self {
        let (account_id, file_id) = (AccountId::ZERO, Hash::ZERO);
        let deal =
            Deal { account_id, file_id, sha256: file_id, size, sequence: 0, expiry_tick: 0, catalog_entry: None };
        Self { context: Context::new(Parameters::production(), 1), upload: Upload::new(deal, false) }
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

    /// Starts a pass over ten operators, of which only the first four are healthy.
    fn start_pass(&mut self) -> SendPass {
        assert!(matches!(self.look_up(LookupResult::default()), Step::Send { .. }));
        let build_candidate = |index| Candidate { operator_id: OperatorId([index; 32]), is_backing_off: index >= 4 };
        self.upload.start_pass(&self.context, &Vec::from_iter((0..10).map(build_candidate)))
    }

    fn take_actions(&mut self, pass: &mut SendPass) -> Vec<PassAction> {
        std::iter::from_fn(|| pass.poll_action(&mut self.context)).collect()
    }

    /// Runs a pass whose transfers end with `errors`, and then succeed. Returns the step and the operators' indices.
    fn run_pass(&mut self, errors: impl IntoIterator<Item = TransferError>) -> (Step, Vec<u8>) {
        let (mut pass, mut errors, mut indices) = (self.start_pass(), errors.into_iter(), Vec::new());
        while let Some(PassAction::StartTransfer(operator_id)) = pass.poll_action(&mut self.context) {
            indices.push(operator_id.0[0]);
            let failure = errors.next().map(|error| TransferFailure { error, description: String::new() });
            pass.handle_result(&mut self.context, &operator_id, failure.map_or(Ok(()), Err));
        }
        (self.upload.finish_pass(&mut self.context, pass).0, indices)
    }
}

fn repeat_refusal(code: ErrorCode) -> impl Iterator<Item = TransferError> {
    std::iter::repeat(TransferError::Refused(WireError::new(code, "refused")))
}

#[test]
fn each_operator_is_tried_once_and_healthy_ones_first() {
    let (step, mut indices) = Fixture::new(1).run_pass(std::iter::repeat(TransferError::NotSent));
    assert!(matches!(step, Step::BackOff { .. }) && indices[..4].iter().all(|&index| index < 4));
    indices.sort_unstable();
    assert!(indices.into_iter().eq(0..10));
}

#[test]
fn overload_ends_a_pass_after_three_operators() {
    let (step, indices) = Fixture::new(1).run_pass(repeat_refusal(ErrorCode::Busy));
    assert!(matches!(step, Step::BackOff { .. }) && indices.len() == 3);
}

#[test]
fn a_slow_small_file_goes_to_three_operators_at_most() {
    let mut fixture = Fixture::new(MAX_SMALL_FILE_SIZE);
    let (mut pass, mut start_times_ms) = (fixture.start_pass(), Vec::new());
    while fixture.context.now_ms < 30_000 {
        let starts =
            fixture.take_actions(&mut pass).into_iter().filter(|it| matches!(it, PassAction::StartTransfer(_)));
        start_times_ms.extend(starts.map(|_| fixture.context.now_ms));
        fixture.context.now_ms = pass.poll_timeout();
    }
    assert_eq!(start_times_ms, [0, 5_000, 10_000]);
}

#[test]
fn a_large_file_moves_to_another_operator_only_when_it_stops_advancing() {
    let mut fixture = Fixture::new(1 << 30);
    let mut pass = fixture.start_pass();
    let [PassAction::StartTransfer(operator_id)] = fixture.take_actions(&mut pass)[..] else { panic!() };
    for sent_bytes in 1..100 {
        fixture.context.now_ms = pass.poll_timeout();
        pass.handle_progress(&operator_id, sent_bytes);
        assert_eq!(fixture.take_actions(&mut pass), []);
    }
    fixture.context.now_ms = pass.poll_timeout();
    assert!(matches!(
        fixture.take_actions(&mut pass)[..],
        [PassAction::CancelTransfer(_), PassAction::StartTransfer(_)]
    ));
}

#[test]
fn a_resend_needs_both_blocks_and_time() {
    for (block_count, now_ms, expected) in [(1_000, 14_999, WAIT), (1, 1 << 30, WAIT), (2, 15_000, Step::LookUp)] {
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
