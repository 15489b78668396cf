//! One upload, from the look-up for an earlier deal to the receipt.
//!
//! Every failure leads back to the look-up. That one path serves deduplication, resends, reorgs, ended deals and
//! the resumption of an upload after a crash. Only a released deal is sent again without it.

use rand::Rng;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{DealId, Height, Tick};
use zinvault_ledger::parameters::Parameters;
use zinvault_wire::WireError;

use crate::pass::PassCause;
use crate::{Attempts, ChainPosition, Context, FlowId, MAX_LAG_BLOCKS, Selection, SendPass, Slot, Target};

/// An acknowledged deal may miss the next blocks. If it is not recorded within this, it is sent again.
const RECORD_TIMEOUT: Timeout = Timeout { block_count: 4, half_unit_count: 1 };
/// That timeout doubles at every fourth resend, up to this many times.
const MAX_RESEND_DOUBLINGS: u32 = 4;
/// How often the holders are asked about a final deal that is not saved.
const PENDING_TIMEOUT: Timeout = Timeout { block_count: 4, half_unit_count: 4 };
/// The half time units after which the holders are first asked about a recorded deal.
const SAVE_TIMEOUT_HALF_UNITS: u64 = 6;
/// The back-off after a failure doubles this many times, up to one time unit.
const MAX_BACKOFF_DOUBLINGS: u32 = 4;
/// How long an upload waits for the holders of a volume that may contain the account's earlier deal. After that it
/// stores the file anew, since the earlier replicas may be lost. An upload that may have paid waits without limit.
const UNREACHABLE_HOLDERS_TIMEOUT_TICKS: u64 = 90;
/// Counts from the last final block, which on an idle chain is several ticks behind the tip.
const SHORT_DEAL_LIFETIME_TICKS: u64 = 30;
/// An older look-up is repeated before a pass, because the deal's lifetime counts from it.
const MAX_LOOKUP_AGE_TICKS: u64 = 6;

/// Why an upload is delayed or has failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum UploadError {
    /// A later attempt may succeed. The other errors are permanent.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Refused(WireError),
    #[error("cannot read the content to upload: {0}")]
    Content(String),
}

/// What a holder says of a final deal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DealStatus {
    /// The deal was voided, or its term has ended.
    Ended,
    /// The deal is saved, but no node has supplied verified bytes of the file.
    Unreadable,
    Pending,
    Saved,
}

/// One of the account's final deals for the file.
#[derive(Debug, Clone, Copy)]
pub struct KnownDeal {
    pub sequence: u32,
    pub status: DealStatus,
    pub expires_at_ms: u64,
}

/// What a look-up found.
#[derive(Debug, Clone, Default)]
pub struct LookupResult {
    pub deals: Vec<KnownDeal>,
    /// Set if fewer than a quorum of indexes answered, so that there may be deals in other volumes.
    pub index_error: Option<String>,
    /// Set if too few holders of some volume answered, so that there may be other deals in it.
    pub holder_error: Option<String>,
}

/// What the driver does next. A `deal_index` refers to the deals of the input that returned the step.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Call [`Upload::start_lookup`], find the account's deals for the file, and call [`Upload::handle_lookup`].
    LookUp,
    /// Watch blocks for `deal_id`, wait for the slot of [`Upload::enqueue_pass`], and call [`Upload::start_pass`].
    Send { deal_id: DealId },
    /// Watch blocks for the deal, which is the one at `deal_index` if that is set. Call [`Upload::handle_recording`]
    /// when a block records it, [`Upload::handle_release`] when one releases it, and [`Upload::handle_timeout`] at [`Upload::poll_timeout`]. When a final block saves
    /// it, ask its holders and call [`Upload::handle_saved_deals`].
    Wait { deal_index: Option<usize> },
    /// Wait at most `timeout_ms` until the deal's block is confirmed, and verify the receipt, which ends the upload.
    /// On a failure, call [`Upload::back_off`].
    Verify { deal_index: usize, timeout_ms: u64 },
    /// Sleep, and continue with [`Step::LookUp`]. `lasting_cause` is set once the user should be told.
    BackOff { delay_ms: u64, lasting_cause: Option<String> },
    /// The account was not charged, and will not be.
    Fail(UploadError),
}

/// A wait ends when both its blocks and its time have passed, so neither a stall nor fast blocks cause resends.
#[derive(Debug, Clone, Copy)]
struct Timeout {
    /// This many blocks must pass, and as many round trips between operators.
    block_count: u64,
    half_unit_count: u64,
}

/// The state of one upload. Its first step is [`Step::LookUp`].
#[derive(Debug, Clone)]
pub struct Upload {
    /// Each pass sets its own `expiry_tick`.
    deal: Deal,
    flow_id: FlowId,
    min_sequence: u32,
    is_resumed: bool,
    /// The position at which the last look-up started.
    lookup_position: ChainPosition,
    send_count: u32,
    retry_count: u32,
    /// The last tick at which a deal that an operator may hold can still be recorded.
    live_expiry_tick: Option<Tick>,
    /// The height of the first final block that was seen to be past that tick.
    expired_height: Option<Height>,
    /// See [`UNREACHABLE_HOLDERS_TIMEOUT_TICKS`].
    holders_deadline_tick: Option<Tick>,
    /// Whether a look-up has found a live deal.
    has_found_deal: bool,
    /// The target that last reported three acknowledgements.
    accepting_target: Option<Target>,
    /// When that target did so.
    acceptance_ms: u64,
    is_recorded: bool,
    /// Whether the deal was released, and no operator has accepted it since.
    is_released: bool,
    release_count: u32,
    /// Whether the deal was released late or repeatedly, which a failed holder does not explain.
    was_stalled: bool,
    /// The permanent error to report once no sent deal can be recorded. Until then, passes keep `live_expiry_tick`.
    failure: Option<UploadError>,
    wait_end_ms: u64,
    wait_end_height: Height,
}

impl Upload {
    /// Starts the upload of `deal`, whose expiry is ignored. Deals with a lower sequence are not its duplicates.
    ///
    /// With `is_resumed`, an earlier process may have sent the deal, so the upload fails only after that has expired.
    pub fn new(deal: Deal, is_resumed: bool) -> Self {
        Self {
            deal,
            flow_id: FlowId::default(),
            min_sequence: deal.sequence,
            is_resumed,
            lookup_position: ChainPosition::default(),
            send_count: 0,
            retry_count: 0,
            live_expiry_tick: None,
            expired_height: None,
            holders_deadline_tick: None,
            has_found_deal: false,
            accepting_target: None,
            acceptance_ms: 0,
            is_recorded: false,
            is_released: false,
            release_count: 0,
            was_stalled: false,
            failure: None,
            wait_end_ms: 0,
            wait_end_height: 0,
        }
    }

    /// Queues the upload with those of `flow_id` instead of the account's default flow.
    pub fn with_flow(self, flow_id: FlowId) -> Self {
        Self { flow_id, ..self }
    }

    /// Notes which blocks the look-up that starts now will cover.
    pub fn start_lookup(&mut self, context: &Context) {
        self.lookup_position = context.chain;
        if std::mem::take(&mut self.is_resumed) {
            let lifetime = compute_deal_lifetime(&context.parameters, self.deal.size);
            self.live_expiry_tick = Some(context.chain.finalized_tick.saturating_add(lifetime));
        }
    }

    /// Continues with an earlier deal, or sends a new one if there certainly is none.
    pub fn handle_lookup(&mut self, context: &mut Context, result: LookupResult) -> Step {
        if let Some(step) = self.wait_for_readable_copy(context, &result.deals) {
            return step;
        }
        if let Some(step) = self.adopt_deal(context, &result.deals) {
            (self.holders_deadline_tick, self.has_found_deal) = (None, true);
            return step;
        }
        let ChainPosition { finalized_height, finalized_tick, .. } = self.lookup_position;
        if result.holder_error.is_some() && self.live_expiry_tick.is_none() && !self.has_found_deal {
            self.holders_deadline_tick.get_or_insert(finalized_tick.saturating_add(UNREACHABLE_HOLDERS_TIMEOUT_TICKS));
        } else if result.holder_error.is_none() && result.index_error.is_none() {
            self.holders_deadline_tick = None;
        }
        let holder_error =
            result.holder_error.filter(|_| self.holders_deadline_tick.is_none_or(|it| finalized_tick < it));
        if let Some(cause) = result.index_error.or(holder_error) {
            return self.back_off(context, cause);
        }
        let Some(failure) = self.failure.clone().filter(|_| self.live_expiry_tick < Some(finalized_tick)) else {
            if !self.is_recorded {
                self.blame_entry_holder(context);
            }
            return Step::Send { deal_id: self.deal.compute_id() };
        };
        // The failure is certain only if the look-up covered every block that could record the deal.
        let expired_height = *self.expired_height.get_or_insert(finalized_height);
        if expired_height.saturating_add(MAX_LAG_BLOCKS) <= finalized_height.saturating_add(1) {
            return Step::Fail(failure);
        }
        self.start_wait(context, RECORD_TIMEOUT, 1);
        Step::Wait { deal_index: None }
    }

    /// Takes the news, during [`Step::Wait`], that a block has released the deal. That block need not be final: on
    /// every chain, the ledger records the same deal again only after a release.
    pub fn handle_release(&mut self, context: &mut Context) -> Step {
        self.blame_entry_holder(context);
        let is_late = context.now_ms.saturating_sub(self.acceptance_ms) > context.parameters.release_ms / 2;
        self.release_count = self.release_count.saturating_add(1);
        self.was_stalled |= is_late || self.release_count > 1;
        (self.send_count, self.is_recorded, self.is_released) = (0, false, true);
        Step::Send { deal_id: self.deal.compute_id() }
    }

    /// Returns whether the volume that accepted the deal was released before a block recorded it. That counts as a
    /// release of the deal.
    pub fn has_void_batch(&self, context: &Context) -> bool {
        !self.is_recorded && self.accepting_target.is_some_and(|it| context.router.is_released(context.now_ms, &it))
    }

    /// Takes what the holders answer after a final block has saved the deal. `deals` is empty if they did not.
    pub fn handle_saved_deals(&mut self, context: &mut Context, deals: &[KnownDeal]) -> Step {
        self.accepting_target = None;
        self.adopt_deal(context, deals).unwrap_or(Step::LookUp)
    }

    /// Queues the next pass in the client's window.
    pub fn enqueue_pass(&self, context: &mut Context) -> Slot {
        let Deal { account_id, size, .. } = self.deal;
        context.window.enqueue_upload(account_id, self.flow_id, size, context.parameters.is_bulk_file(size))
    }

    /// Returns the target that a first pass would send the bytes to at once, so that they can go ahead of the deal.
    pub fn find_early_target(&self, context: &Context) -> Option<Target> {
        let is_migrated = context.window.is_migrating(self.deal.account_id, self.flow_id);
        let is_first = !self.is_resumed && self.live_expiry_tick.is_none() && !is_migrated;
        match context.router.find_target(context.now_ms, &context.parameters, &self.deal, &Attempts::default()) {
            Selection::Send { target, may_refuse: false } if is_first && target.volume_id.is_some() => Some(target),
            _ => None,
        }
    }

    /// Returns whether the upload has waited so long for its slot that it should keep it and repeat [`Step::LookUp`].
    pub fn is_lookup_stale(&self, context: &Context) -> bool {
        context.chain.finalized_tick.saturating_sub(self.lookup_position.finalized_tick) > MAX_LOOKUP_AGE_TICKS
    }

    /// Sets the deal's expiry, and starts sending it.
    pub fn start_pass(&self, context: &mut Context) -> SendPass {
        let (parameters, lookup_tick) = (&context.parameters, self.lookup_position.finalized_tick);
        // The deal expires before the ledger can forget the id of a duplicate that the look-up did not cover.
        let lifetime = compute_deal_lifetime(parameters, self.deal.size);
        let max_lag_ticks = MAX_LAG_BLOCKS.saturating_mul(parameters.max_ticks_per_block());
        let margin_ticks = max_lag_ticks.saturating_sub(lifetime).max(MAX_LAG_BLOCKS);
        let expiry_tick = lookup_tick.saturating_add(lifetime).saturating_sub(margin_ticks);
        let cause = match (self.is_released, self.live_expiry_tick) {
            (true, _) => PassCause::Release,
            (false, Some(_)) => PassCause::Resend,
            (false, None) => PassCause::FirstSend,
        };
        if let Some(expiry_tick) = self.live_expiry_tick.filter(|_| self.failure.is_some()) {
            return SendPass::new(context, Deal { expiry_tick, ..self.deal }, self.flow_id, cause, self.was_stalled);
        }
        let mut pass = SendPass::new(context, Deal { expiry_tick, ..self.deal }, self.flow_id, cause, self.was_stalled);
        if context.chain.finalized_tick.saturating_add(lifetime / 2) > expiry_tick {
            pass.abort_with(UploadError::Unavailable(format!("the upload has been queued since tick {lookup_tick}")));
        }
        pass
    }

    /// Returns the deal that the next pass sends, without its expiry.
    pub fn deal(&self) -> &Deal {
        &self.deal
    }

    /// Takes the finished `pass`. Returns the next step, and whether three holders have acknowledged the deal.
    pub fn finish_pass(&mut self, context: &mut Context, pass: SendPass) -> (Step, bool) {
        let expiry_tick = pass.deal().expiry_tick;
        (self.accepting_target, self.acceptance_ms, self.is_released) = (pass.accepting_target, context.now_ms, false);
        let (result, may_be_accepted) = pass.into_result();
        self.live_expiry_tick = self.live_expiry_tick.max(may_be_accepted.then_some(expiry_tick));
        let is_acknowledged = result.is_ok();
        match result {
            Ok(()) => {
                self.start_wait(context, RECORD_TIMEOUT, 2u64.pow((self.send_count / 4).min(MAX_RESEND_DOUBLINGS)));
                (self.send_count, self.retry_count) = (self.send_count.saturating_add(1), 0);
                (self.failure, self.expired_height) = (None, None);
            }
            Err(UploadError::Unavailable(cause)) => return (self.back_off(context, cause), false),
            Err(error) if self.live_expiry_tick.is_none() => return (Step::Fail(error), false),
            Err(error) => {
                self.failure.get_or_insert(error);
                self.start_wait(context, RECORD_TIMEOUT, 2);
            }
        }
        (Step::Wait { deal_index: None }, is_acknowledged)
    }

    /// Notes during [`Step::Wait`] that a block has recorded the deal, or that a reorg has dropped it.
    pub fn handle_recording(&mut self, context: &Context, is_recorded: bool) {
        self.is_recorded = is_recorded;
        let block_count = context.parameters.confirmation_depth.saturating_add(1);
        let save_timeout = Timeout { block_count, half_unit_count: SAVE_TIMEOUT_HALF_UNITS };
        self.start_wait(context, if is_recorded { save_timeout } else { RECORD_TIMEOUT }, 1);
    }

    /// Returns the time at which to call [`Self::handle_timeout`] during [`Step::Wait`].
    pub fn poll_timeout(&self) -> u64 {
        self.wait_end_ms
    }

    /// Ends the wait if the deal is overdue.
    pub fn handle_timeout(&mut self, context: &Context) -> Step {
        if self.wait_end_ms <= context.now_ms {
            if self.wait_end_height <= context.chain.tip_height {
                return Step::LookUp;
            }
            self.wait_end_ms = context.add_delay(context.time_unit_ms() / 2);
        }
        Step::Wait { deal_index: None }
    }

    /// Delays the next look-up after a temporary failure.
    pub fn back_off(&mut self, context: &mut Context, cause: String) -> Step {
        let remaining_doublings = MAX_BACKOFF_DOUBLINGS.saturating_sub(self.retry_count);
        let max_delay_ms = context.time_unit_ms().unbounded_shr(remaining_doublings).max(1);
        self.retry_count = self.retry_count.saturating_add(1);
        let delay_ms = context.rng.random_range(max_delay_ms.div_ceil(2)..=max_delay_ms);
        Step::BackOff { delay_ms, lasting_cause: (remaining_doublings == 0).then_some(cause) }
    }

    /// Backs off while the best of `deals` is unreadable. After the timeout, none of them counts as a duplicate.
    fn wait_for_readable_copy(&mut self, context: &mut Context, deals: &[KnownDeal]) -> Option<Step> {
        let duplicates = || deals.iter().filter(|deal| deal.sequence >= self.min_sequence);
        if duplicates().map(|deal| deal.status).max()? != DealStatus::Unreadable {
            return None;
        }
        let next_sequence = duplicates().map(|deal| deal.sequence).max()?.saturating_add(1);
        let tick = self.lookup_position.finalized_tick;
        if tick < *self.holders_deadline_tick.get_or_insert(tick.saturating_add(UNREACHABLE_HOLDERS_TIMEOUT_TICKS)) {
            return Some(
                self.back_off(context, "no copy of the account's earlier deal for the file is readable".into()),
            );
        }
        (self.min_sequence, self.deal.sequence) = (next_sequence, self.deal.sequence.max(next_sequence));
        None
    }

    /// Continues with the best of the account's deals. If none is usable, selects the next sequence number.
    fn adopt_deal(&mut self, context: &Context, deals: &[KnownDeal]) -> Option<Step> {
        let duplicates = || deals.iter().enumerate().filter(|(_, deal)| deal.sequence >= self.min_sequence);
        let last_sequence = duplicates().map(|(_, deal)| deal.sequence).max()?;
        let (deal_index, best) = duplicates().max_by_key(|(_, deal)| (deal.status, deal.expires_at_ms))?;
        match best.status {
            DealStatus::Ended | DealStatus::Unreadable => {
                self.deal.sequence = self.deal.sequence.max(last_sequence.saturating_add(1));
                None
            }
            DealStatus::Pending => {
                // If it is released, it is sent again under its own id.
                self.deal.sequence = best.sequence;
                self.start_wait(context, PENDING_TIMEOUT, 1);
                Some(Step::Wait { deal_index: Some(deal_index) })
            }
            DealStatus::Saved => {
                // The receipt's heights are one holder's claim, so the wait for them is bounded.
                let unit_count = context.parameters.confirmation_depth.saturating_mul(2);
                Some(Step::Verify { deal_index, timeout_ms: context.time_unit_ms().saturating_mul(unit_count) })
            }
        }
    }

    fn blame_entry_holder(&mut self, context: &mut Context) {
        if let Some(target) = self.accepting_target.take() {
            context.router.record_loss(context.now_ms, context.parameters.time_unit_ms(), target);
        }
    }

    fn start_wait(&mut self, context: &Context, timeout: Timeout, factor: u64) {
        let half_unit_count = timeout.half_unit_count.saturating_mul(factor);
        let block_count = timeout.block_count.saturating_mul(factor);
        let duration_ms = (context.time_unit_ms() / 2).saturating_mul(half_unit_count);
        self.wait_end_ms = context.add_delay(duration_ms.max(context.window.round_trip_ms.saturating_mul(block_count)));
        self.wait_end_height = context.chain.tip_height.saturating_add(block_count);
    }
}

/// Computes the lifetime of a deal that a client signs, in ticks.
///
/// A failure after an unanswered send is certain only once the deal has expired. So a file that needs no extra time
/// for its transfer gets less than the ledger allows.
fn compute_deal_lifetime(parameters: &Parameters, size: u64) -> u64 {
    let max_lifetime = parameters.compute_deal_lifetime(size);
    if max_lifetime > parameters.compute_deal_lifetime(0) {
        max_lifetime
    } else {
        max_lifetime.min(SHORT_DEAL_LIFETIME_TICKS)
    }
}
