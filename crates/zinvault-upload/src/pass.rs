//! Sends one signed deal with its bytes to one target after another, until one reports three acknowledgements.

use std::collections::{BTreeSet, VecDeque};

use rand::Rng;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::OperatorId;
use zinvault_wire::{ErrorCode, MAX_BUFFERED_FILE_SIZE, RetryScope, WireError};

use crate::liveness::{Liveness, LivenessStep};
use crate::window::{DeliveryMark, FlowId, LaneKind, compute_rate};
use crate::{Attempts, Context, Selection, Target, UploadError, compute_quorum};

/// A further transfer replaces the oldest one.
const MAX_TRANSFER_COUNT: usize = 3;
/// The most operators that must refuse a deal before the refusal ends the pass.
const MAX_REFUSAL_QUORUM: usize = 3;
/// The lowest rate at which an operator is expected to pass a file on to its co-holders, which is 4 MB/s.
const MIN_REPLICATION_BYTES_PER_MS: u64 = 4_000;
/// The bytes that a connection takes from the client before any of them has arrived.
const SOCKET_BUFFER_BYTES: u64 = 8 << 20;
const MIN_HEDGE_DELAY_MS: u64 = 1_000;
/// Only up to this size does the hedge delay follow the measured times, since a false hedge sends the file twice.
const MAX_EARLY_HEDGE_SIZE: u64 = 256 << 10;
/// The unit of a [`Liveness`] check. It is the same in every profile, since a loaded machine is no faster in tests.
const MIN_LIVENESS_TIMEOUT_MS: u64 = 2_000;
/// The other operators whose answers show that the own link works. One of them may be silent too.
const REFERENCE_OPERATOR_COUNT: usize = 2;
const MIN_STALL_TIMEOUT_MS: u64 = 8_000;
/// The least range of the random delay that spreads the uploads which wait for one pause.
const MIN_JITTER_MS: u64 = 200;
/// The pause before an operator that has not seen a release yet is asked again.
const RELEASE_RETRY_MS: u64 = 100;
/// A file that the link sends within this time is sent once more without asking first, which would take as long.
const MAX_CHEAP_TRANSMISSION_MS: u64 = 200;

/// Why a pass starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PassCause {
    FirstSend,
    /// An operator may have accepted the deal before.
    Resend,
    /// A block has just released the deal, or the volume that had accepted it.
    Release,
}

/// Work for the driver of a [`SendPass`], which calls [`SendPass::handle_result`] when a request ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PassAction {
    /// Send the deal in an `AdmissionRequest`. A node that lacks this call counts as admitting it.
    RequestAdmission(Target),
    /// Send the deal and the bytes.
    StartTransfer(Target),
    /// Drop the request.
    CancelRequest(Target),
}

/// How a request failed.
#[derive(Debug, Clone)]
pub enum TransferError {
    /// The operator received nothing.
    NotSent,
    /// The operator may have received the request.
    Interrupted,
    Refused(WireError),
    /// The client cannot read the bytes. This ends the pass.
    Local(UploadError),
}

/// A failed request.
#[derive(Debug, Clone)]
pub struct TransferFailure {
    pub error: TransferError,
    /// Names the operator and the cause, for the user.
    pub description: String,
}

#[derive(Debug)]
struct Transfer {
    target: Target,
    /// Whether the request is the one for admission.
    is_asking: bool,
    start_ms: u64,
    sent_bytes: u64,
    /// Unless it has sent more than `checked_bytes` by `check_ms`, the transfer becomes slow, or ends if it is slow.
    checked_bytes: u64,
    check_ms: u64,
    is_slow: bool,
    liveness: Liveness,
}

impl Transfer {
    /// No check starts shortly before the hedge delay ends anyway.
    fn find_liveness_due_ms(&self) -> Option<u64> {
        let is_useful = |due_ms: &u64| due_ms.saturating_add(MIN_HEDGE_DELAY_MS) < self.check_ms;
        self.liveness.find_due_ms().filter(|it| is_useful(it) || !matches!(self.liveness, Liveness::Assumed { .. }))
    }
}

/// After each input, call [`Self::poll_action`] until it returns `None`, and then check [`Self::is_finished`].
#[derive(Debug)]
pub struct SendPass {
    deal: Deal,
    is_bulk: bool,
    /// Until then an operator that says that the deal is recorded may lack the block that released it.
    release_lag_end_ms: u64,
    start_mark: DeliveryMark,
    /// Set once bytes have been sent in vain, or may have been.
    must_ask: bool,
    attempts: Attempts,
    transfers: Vec<Transfer>,
    actions: VecDeque<PassAction>,
    probe_ids: Vec<OperatorId>,
    cold_spare_id: Option<OperatorId>,
    /// Set before the first request, and while all usable targets are busy.
    wait_end_ms: Option<u64>,
    /// The operators that have refused the deal for a cause that lies in the deal.
    refuser_ids: BTreeSet<OperatorId>,
    last_failure: Option<String>,
    /// Whether a request has ended after which the operator may have accepted the deal.
    may_be_accepted: bool,
    /// The target that has reported three acknowledgements, or that the deal is recorded.
    pub(crate) accepting_target: Option<Target>,
    is_already_recorded: bool,
    result: Option<Result<(), UploadError>>,
}

impl SendPass {
    pub(crate) fn new(context: &mut Context, deal: Deal, flow_id: FlowId, cause: PassCause, was_stalled: bool) -> Self {
        let is_bulk = context.parameters.is_bulk_file(deal.size);
        let is_migrated = !is_bulk && context.window.is_migrating(deal.account_id, flow_id);
        let lane_kind = LaneKind::select(is_bulk, is_migrated);
        let release_lag_ms = if cause == PassCause::Release { get_response_timeout_ms(context) } else { 0 };
        Self {
            deal,
            is_bulk,
            release_lag_end_ms: context.now_ms.saturating_add(release_lag_ms),
            start_mark: context.window.mark_delivery(context.now_ms),
            must_ask: cause == PassCause::Resend || is_bulk,
            attempts: Attempts { is_migrated, was_stalled, seed: context.rng.random(), ..Attempts::default() },
            transfers: Vec::new(),
            actions: VecDeque::new(),
            probe_ids: Vec::new(),
            cold_spare_id: None,
            wait_end_ms: Some(context.window.reserve_start_time(context.now_ms, deal.size, lane_kind)),
            refuser_ids: BTreeSet::new(),
            last_failure: None,
            may_be_accepted: false,
            accepting_target: None,
            is_already_recorded: false,
            result: None,
        }
    }

    /// Notes that the bytes began to leave at `mark`, ahead of the pass. The link would otherwise seem faster than it is.
    pub fn set_early_start(&mut self, mark: DeliveryMark) {
        self.start_mark = mark;
    }

    /// Returns whether a holder has answered that a block has the deal.
    pub fn is_already_recorded(&self) -> bool {
        self.is_already_recorded
    }

    /// Returns whether the next request may use an old order, since the news of releases has kept that current.
    pub fn accepts_old_order(&self, context: &Context) -> bool {
        context.now_ms < self.release_lag_end_ms && self.attempts.failed_targets.is_empty()
    }

    /// Returns the deal to sign and send.
    pub fn deal(&self) -> &Deal {
        &self.deal
    }

    /// Notes how many bytes of a streamed file have left for `target`. Call it before a result and before a timeout.
    pub fn handle_progress(&mut self, target: &Target, sent_bytes: u64) {
        if let Some(transfer) = self.transfers.iter_mut().find(|transfer| transfer.target == *target) {
            transfer.sent_bytes = transfer.sent_bytes.max(sent_bytes);
        }
    }

    /// Takes the end of the request to `target`.
    pub fn handle_result(&mut self, context: &mut Context, target: &Target, result: Result<(), TransferFailure>) {
        let Some(transfer) = self.transfers.extract_if(.., |it| it.target == *target).next() else { return };
        match result {
            Ok(()) if !transfer.is_asking => {
                let (now_ms, size) = (context.now_ms, self.deal.size);
                context.window.record_delivery(now_ms, self.start_mark, transfer.start_ms, size, self.get_lane_kind());
                context.router.record_success(*target);
                if self.get_lane_kind() == LaneKind::Ordinary {
                    context.router.acknowledgement_times.record_duration(now_ms.saturating_sub(transfer.start_ms));
                }
                (self.may_be_accepted, self.accepting_target, self.result) = (true, Some(*target), Some(Ok(())));
            }
            Ok(()) => {
                context.router.record_admission(*target);
                if self.transfers.iter().all(|other| other.is_asking || other.is_slow) {
                    self.start_request(context, *target, false);
                }
            }
            Err(failure) => self.handle_failure(context, &transfer, failure),
        }
    }

    /// Returns the next action. Call it at [`Self::poll_timeout`] too.
    pub fn poll_action(&mut self, context: &mut Context) -> Option<PassAction> {
        if self.actions.is_empty() && !self.is_finished() {
            self.cancel_void_transfers(context);
            self.check_progress(context);
            self.check_liveness(context);
            self.wait_end_ms.take_if(|end_ms| *end_ms <= context.now_ms);
            if self.wait_end_ms.is_none() && self.transfers.iter().all(|transfer| transfer.is_slow) {
                self.try_next_target(context);
            }
        }
        self.actions.pop_front()
    }

    /// Takes the operators to send any short request. Call it after [`Self::poll_action`].
    pub fn take_probes(&mut self) -> Vec<OperatorId> {
        std::mem::take(&mut self.probe_ids)
    }

    /// Takes the operator to open a connection for uploads to, since it gets the deal if the first target fails.
    pub fn take_cold_spare(&mut self) -> Option<OperatorId> {
        self.cold_spare_id.take()
    }

    /// Notes that `operator_id` has answered such a request, even with a refusal.
    pub fn handle_probe_answer(&mut self, context: &Context, operator_id: &OperatorId) {
        let (now_ms, response_ms) = (context.now_ms, get_liveness_timeout_ms(context));
        for transfer in self.transfers.iter_mut().filter(|transfer| transfer.liveness != Liveness::Unchecked) {
            if transfer.target.operator_id == *operator_id {
                // The probes of a long transfer become rarer.
                let due_ms = context.add_delay(response_ms.max(now_ms.saturating_sub(transfer.start_ms) / 2));
                transfer.liveness = Liveness::Assumed { due_ms, sent_bytes: transfer.sent_bytes };
            } else {
                transfer.liveness.handle_other_answer(now_ms, response_ms);
            }
        }
    }

    /// Returns the time of the next timeout.
    pub fn poll_timeout(&self) -> u64 {
        let due_times = self.transfers.iter().map(|it| it.find_liveness_due_ms().unwrap_or(u64::MAX).min(it.check_ms));
        due_times.chain(self.wait_end_ms).min().unwrap_or(u64::MAX)
    }

    /// Returns whether to drop the running requests and to call [`crate::Upload::finish_pass`].
    pub fn is_finished(&self) -> bool {
        self.result.is_some()
    }

    /// Ends the pass with `error`.
    pub fn abort_with(&mut self, error: UploadError) {
        self.result = Some(Err(error));
    }

    /// Returns the result, and whether some operator may have accepted the deal.
    pub(crate) fn into_result(self) -> (Result<(), UploadError>, bool) {
        let may_be_accepted = self.may_be_accepted || !self.transfers.is_empty();
        (self.result.clone().unwrap_or_else(|| Err(self.build_error())), may_be_accepted)
    }

    fn handle_failure(&mut self, context: &mut Context, transfer: &Transfer, failure: TransferFailure) {
        let (TransferFailure { error, description }, target) = (failure, transfer.target);
        // An operator's own explanation is more useful than the connection errors of the others.
        if self.last_failure.is_none() || !matches!(error, TransferError::NotSent) {
            self.last_failure = Some(description);
        }
        self.may_be_accepted |= match &error {
            TransferError::NotSent => false,
            // A dishonest operator may refuse the deal and submit it anyway.
            TransferError::Refused(_) => true,
            // No honest holder acknowledges a deal without all of its bytes.
            TransferError::Interrupted | TransferError::Local(_) => transfer.sent_bytes >= self.deal.size,
        };
        // The failure of one volume says nothing about the next.
        let is_volume_failure = context.router.is_released(context.now_ms, &target)
            || matches!(&error, TransferError::Refused(refusal) if refusal.code == ErrorCode::NoWritableVolume);
        let is_exempt = is_volume_failure && self.is_cheap_to_resend(context);
        self.must_ask |= !matches!(error, TransferError::NotSent) && !is_exempt;
        match error {
            TransferError::NotSent | TransferError::Interrupted => self.record_failure(context, target),
            TransferError::Local(error) => self.abort_with(error),
            TransferError::Refused(refusal) => self.handle_refusal(context, target, refusal),
        }
    }

    fn is_cheap_to_resend(&self, context: &Context) -> bool {
        let cheap_size = context.window.get_transfer_rate().saturating_mul(MAX_CHEAP_TRANSMISSION_MS) / 1_000;
        self.attempts.failed_targets.is_empty() && self.deal.size <= cheap_size.max(MAX_EARLY_HEDGE_SIZE)
    }

    fn handle_refusal(&mut self, context: &mut Context, target: Target, refusal: WireError) {
        match refusal.code {
            ErrorCode::AlreadyRecorded if context.now_ms < self.release_lag_end_ms => {
                self.wait_end_ms = Some(context.add_delay(RELEASE_RETRY_MS));
            }
            ErrorCode::AlreadyRecorded => {
                (self.accepting_target, self.result, self.is_already_recorded) = (Some(target), Some(Ok(())), true);
            }
            // The upload gives up its slot, which the deals that end this state may need.
            ErrorCode::Busy if refusal.retry.is_some_and(|retry| retry.scope == RetryScope::Deal) => {
                self.count_deal_refusal(context, target, self.build_error());
            }
            ErrorCode::BadExpiry => self.count_deal_refusal(context, target, self.build_error()),
            ErrorCode::Busy => {
                let retry = refusal.retry.unwrap_or_default();
                context.router.record_refusal(context.now_ms, target, self.deal.account_id, retry);
                self.attempts.busy_targets.push(target);
            }
            ErrorCode::InsufficientBalance
            | ErrorCode::BadSignature
            | ErrorCode::DigestMismatch
            | ErrorCode::ArchiveFull
            | ErrorCode::FileTooLarge => self.count_deal_refusal(context, target, UploadError::Refused(refusal)),
            _ => self.record_failure(context, target),
        }
    }

    /// Ends the pass with `error` once several operators have found fault with the deal itself.
    fn count_deal_refusal(&mut self, context: &Context, target: Target, error: UploadError) {
        self.attempts.failed_targets.push(target);
        self.refuser_ids.insert(target.operator_id);
        if self.refuser_ids.len() >= compute_quorum(context.router.count_operators()).min(MAX_REFUSAL_QUORUM) {
            self.abort_with(error);
        }
    }

    fn record_failure(&mut self, context: &mut Context, target: Target) {
        if !self.attempts.failed_targets.contains(&target) {
            context.router.record_failure(context.now_ms, target);
            self.attempts.failed_targets.push(target);
        }
    }

    /// No batch of a released volume can be recorded, whatever its entry holder answers.
    fn cancel_void_transfers(&mut self, context: &mut Context) {
        let is_void = |transfer: &mut Transfer| context.router.is_released(context.now_ms, &transfer.target);
        for transfer in Vec::from_iter(self.transfers.extract_if(.., is_void)) {
            self.cancel_request(context, &transfer, "a block has released its volume");
        }
    }

    fn check_liveness(&mut self, context: &mut Context) {
        let (now_ms, response_ms) = (context.now_ms, get_liveness_timeout_ms(context));
        for mut transfer in std::mem::take(&mut self.transfers) {
            let operator_id = transfer.target.operator_id;
            let is_due = transfer.find_liveness_due_ms().is_some_and(|due_ms| due_ms <= now_ms);
            match is_due.then(|| transfer.liveness.advance(now_ms, response_ms, transfer.sent_bytes)).flatten() {
                None => {}
                Some(LivenessStep::ProbeTarget) => self.probe_ids.push(operator_id),
                Some(LivenessStep::ProbeOthers) => {
                    let others = context.router.list_healthy_operators(now_ms).filter(|id| *id != operator_id);
                    self.probe_ids.extend(others.take(REFERENCE_OPERATOR_COUNT));
                }
                Some(LivenessStep::Hedge) => self.mark_slow(context, &mut transfer),
            }
            self.transfers.push(transfer);
        }
    }

    /// Lets the next target be tried beside `transfer`.
    fn mark_slow(&mut self, context: &mut Context, transfer: &mut Transfer) {
        let delay_ms = self.compute_hedge_delay_ms(context, transfer).max(get_stall_timeout_ms(context));
        (transfer.is_slow, transfer.liveness, self.must_ask) = (true, Liveness::Unchecked, true);
        transfer.check_ms = context.add_delay(delay_ms);
        self.record_failure(context, transfer.target);
    }

    /// Marks the overdue transfers as slow, and cancels those that have stayed slow for the stall timeout.
    fn check_progress(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        for mut transfer in Vec::from_iter(self.transfers.extract_if(.., |it| it.check_ms <= now_ms)) {
            let delay_ms = self.compute_hedge_delay_ms(context, &transfer);
            if std::mem::replace(&mut transfer.checked_bytes, transfer.sent_bytes) < transfer.sent_bytes {
                transfer.check_ms = context.add_delay(delay_ms);
                if !transfer.is_slow {
                    let due_ms = context.add_delay(get_liveness_timeout_ms(context));
                    transfer.liveness = Liveness::Assumed { due_ms, sent_bytes: transfer.sent_bytes };
                }
            } else if transfer.is_slow {
                self.cancel_request(context, &transfer, "the request timed out");
                continue;
            } else if transfer.is_asking || context.window.permit_hedge(now_ms, transfer.start_ms, delay_ms) {
                self.mark_slow(context, &mut transfer);
            } else {
                transfer.check_ms = context.add_delay(MIN_HEDGE_DELAY_MS / 2);
            }
            self.transfers.push(transfer);
        }
    }

    fn cancel_request(&mut self, context: &mut Context, transfer: &Transfer, cause: &str) {
        self.actions.push_back(PassAction::CancelRequest(transfer.target));
        let description = format!("operator {}: {cause}", transfer.target.operator_id);
        self.handle_failure(context, transfer, TransferFailure { error: TransferError::Interrupted, description });
    }

    fn try_next_target(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        // A new pass renews the look-up and the deal's expiry.
        let may_wait = now_ms.saturating_sub(self.start_mark.time_ms) < get_stall_timeout_ms(context);
        match context.router.select_target(now_ms, &context.parameters, &self.deal, &self.attempts) {
            Selection::Send { target, may_refuse } => {
                if self.transfers.len() >= MAX_TRANSFER_COUNT {
                    self.transfers.sort_by_key(|transfer| (!transfer.is_asking, transfer.start_ms));
                    let oldest = self.transfers.remove(0);
                    self.cancel_request(context, &oldest, "the request timed out");
                }
                if self.attempts.failed_targets.is_empty()
                    && !(self.must_ask || may_refuse || self.attempts.is_migrated)
                {
                    self.cold_spare_id =
                        context.router.select_cold_spare(now_ms, &context.parameters, &self.deal, target);
                }
                self.start_request(context, target, may_refuse || self.must_ask);
            }
            Selection::Wait { end_ms, are_all_busy } if may_wait || !self.transfers.is_empty() => {
                if are_all_busy {
                    context.window.record_overload(now_ms, self.get_lane_kind());
                }
                let delay_ms = end_ms.saturating_sub(now_ms);
                let jitter_ms = context.rng.random_range(0..=delay_ms.max(MIN_JITTER_MS));
                self.wait_end_ms = Some(context.add_delay(delay_ms.saturating_add(jitter_ms)));
                self.attempts.busy_targets.clear();
                self.attempts.wait_count = self.attempts.wait_count.saturating_add(1);
            }
            _ if self.transfers.is_empty() => self.abort_with(self.build_error()),
            _ => {}
        }
    }

    fn start_request(&mut self, context: &Context, target: Target, is_asking: bool) {
        // A buffered file is handed to the connection at once.
        let sent_bytes = if !is_asking && self.deal.size <= MAX_BUFFERED_FILE_SIZE { self.deal.size } else { 0 };
        let (start_ms, checked_bytes) = (context.now_ms, sent_bytes);
        let due_ms = context.add_delay(get_liveness_timeout_ms(context));
        let liveness = if is_asking { Liveness::Unchecked } else { Liveness::Assumed { due_ms, sent_bytes } };
        let transfer =
            Transfer { target, is_asking, start_ms, sent_bytes, checked_bytes, check_ms: 0, is_slow: false, liveness };
        let check_ms = context.add_delay(self.compute_hedge_delay_ms(context, &transfer));
        self.transfers.push(Transfer { check_ms, ..transfer });
        self.actions
            .push_back(if is_asking { PassAction::RequestAdmission } else { PassAction::StartTransfer }(target));
    }

    /// Allows for an answer, for twice the time that the buffered bytes need, and for the copies to the co-holders.
    ///
    /// For a small file, the times of the recent acknowledgements can shorten that.
    fn compute_hedge_delay_ms(&self, context: &Context, transfer: &Transfer) -> u64 {
        let buffered_bytes = transfer.sent_bytes.min(SOCKET_BUFFER_BYTES);
        let duration_ms = context.now_ms.saturating_sub(transfer.start_ms);
        let own_rate = compute_rate(transfer.sent_bytes.saturating_sub(buffered_bytes), duration_ms);
        let rate = own_rate.max(context.window.get_transfer_rate()).max(1);
        let is_sent = transfer.sent_bytes >= self.deal.size;
        let replication_ms = if is_sent { self.deal.size / MIN_REPLICATION_BYTES_PER_MS } else { 0 };
        let transmission_ms = buffered_bytes.saturating_mul(2_000).div_ceil(rate).saturating_add(replication_ms);
        let max_delay_ms = get_response_timeout_ms(context).saturating_add(transmission_ms);
        if self.attempts.is_migrated {
            // Its batch waits longer, and sending it twice would cost more than its delay.
            return max_delay_ms.saturating_mul(2);
        }
        let measured_ms = context
            .router
            .acknowledgement_times
            .find_timeout_ms(transmission_ms)
            .filter(|_| self.deal.size <= MAX_EARLY_HEDGE_SIZE);
        measured_ms.map_or(max_delay_ms, |delay_ms| delay_ms.clamp(MIN_HEDGE_DELAY_MS, max_delay_ms))
    }

    fn get_lane_kind(&self) -> LaneKind {
        LaneKind::select(self.is_bulk, self.attempts.is_migrated)
    }

    fn build_error(&self) -> UploadError {
        let cause = self.last_failure.as_deref().unwrap_or("all operators are busy or unknown");
        let failure_count = self.attempts.failed_targets.len();
        UploadError::Unavailable(format!("cannot get three acknowledgements after {failure_count} failures ({cause})"))
    }
}

fn get_stall_timeout_ms(context: &Context) -> u64 {
    context.time_unit_ms().saturating_mul(3).max(MIN_STALL_TIMEOUT_MS)
}

fn get_response_timeout_ms(context: &Context) -> u64 {
    context.window.get_response_timeout_ms().max(context.time_unit_ms() / 5).max(MIN_HEDGE_DELAY_MS)
}

fn get_liveness_timeout_ms(context: &Context) -> u64 {
    get_response_timeout_ms(context).max(MIN_LIVENESS_TIMEOUT_MS)
}
