//! Sends one signed deal with its bytes to operators, each at most once, until one reports three acknowledgements.

use std::collections::VecDeque;

use rand::Rng;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::OperatorId;
use zinvault_wire::{ErrorCode, WireError};

use crate::{Context, UploadError, compute_quorum};

/// A file up to this size is sent to further operators if the first is slow.
pub const MAX_SMALL_FILE_SIZE: u64 = 1 << 20;
const MAX_SMALL_FILE_TRANSFERS: usize = 3;
/// After this many answers of overload, the upload backs off instead of sending its bytes to more operators.
const MAX_BUSY_RESPONSES: usize = 3;
/// The most operators that must refuse a deal before the refusal counts as permanent.
const MAX_REFUSAL_QUORUM: usize = 3;
/// The lowest rate at which an operator is expected to pass a file on to its co-holders, which is 4 MB/s.
const MIN_REPLICATION_BYTES_PER_MS: u64 = 4_000;
const MIN_STALL_TIMEOUT_MS: u64 = 8_000;

/// An operator that may get the file.
#[derive(Debug, Clone, Copy)]
pub struct Candidate {
    pub operator_id: OperatorId,
    /// See [`crate::NodeHealth`].
    pub is_backing_off: bool,
}

/// Work for the driver of a [`SendPass`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PassAction {
    /// Send the deal and the bytes, and call [`SendPass::handle_result`] when the request ends.
    StartTransfer(OperatorId),
    /// Drop the request, which has timed out, and count that against the operator's health.
    CancelTransfer(OperatorId),
    /// Count the slow request against the operator's health, and let it run on.
    ReportSlowTransfer(OperatorId),
}

/// How a transfer failed.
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

/// A failed transfer.
#[derive(Debug, Clone)]
pub struct TransferFailure {
    pub error: TransferError,
    /// Names the operator and the cause, for the user.
    pub description: String,
}

#[derive(Debug)]
struct Transfer {
    operator_id: OperatorId,
    start_ms: u64,
    sent_bytes: u64,
    /// The transfer times out at `check_ms` unless it has sent more than `checked_bytes`.
    checked_bytes: u64,
    check_ms: u64,
    is_slow: bool,
}

/// After each input, call [`Self::poll_action`] until it returns `None`, and then check [`Self::is_finished`].
#[derive(Debug)]
pub struct SendPass {
    deal: Deal,
    /// The untried operators: the healthy ones, and those that are backing off.
    candidate_ids: [Vec<OperatorId>; 2],
    transfers: Vec<Transfer>,
    actions: VecDeque<PassAction>,
    hedge_ms: u64,
    started_count: usize,
    busy_count: usize,
    /// The further refusals that make a refusal permanent.
    missing_refusal_count: usize,
    last_failure: Option<String>,
    /// Whether a transfer has ended after which the operator may have accepted the deal.
    may_be_accepted: bool,
    /// The operator that has reported three acknowledgements.
    pub(crate) entry_holder_id: Option<OperatorId>,
    result: Option<Result<(), UploadError>>,
}

impl SendPass {
    pub(crate) fn new(deal: Deal, candidates: &[Candidate]) -> Self {
        let list_ids = |is_backing_off| {
            candidates.iter().filter(|it| it.is_backing_off == is_backing_off).map(|it| it.operator_id).collect()
        };
        Self {
            deal,
            candidate_ids: [false, true].map(list_ids),
            transfers: Vec::new(),
            actions: VecDeque::new(),
            hedge_ms: u64::MAX,
            started_count: 0,
            busy_count: 0,
            missing_refusal_count: compute_quorum(candidates.len()).min(MAX_REFUSAL_QUORUM),
            last_failure: None,
            may_be_accepted: false,
            entry_holder_id: None,
            result: None,
        }
    }

    /// Returns the deal to sign and send.
    pub fn deal(&self) -> &Deal {
        &self.deal
    }

    /// Notes how many bytes have left for `operator_id`. Call it before a result and before a timeout.
    pub fn handle_progress(&mut self, operator_id: &OperatorId, sent_bytes: u64) {
        if let Some(transfer) = self.transfers.iter_mut().find(|transfer| transfer.operator_id == *operator_id) {
            transfer.sent_bytes = sent_bytes;
        }
    }

    /// Takes the end of the request to `operator_id`.
    pub fn handle_result(
        &mut self,
        context: &mut Context,
        operator_id: &OperatorId,
        result: Result<(), TransferFailure>,
    ) {
        let Some(transfer) = self.transfers.extract_if(.., |it| it.operator_id == *operator_id).next() else { return };
        match result {
            Ok(()) => {
                if self.deal.size <= MAX_SMALL_FILE_SIZE {
                    context.small_file_latency.record_latency(context.now_ms.saturating_sub(transfer.start_ms));
                }
                (self.may_be_accepted, self.result) = (true, Some(Ok(())));
                self.entry_holder_id = Some(*operator_id);
            }
            Err(failure) => self.handle_failure(&transfer, failure),
        }
    }

    /// Returns the next action. Call it at [`Self::poll_timeout`] too.
    pub fn poll_action(&mut self, context: &mut Context) -> Option<PassAction> {
        if self.actions.is_empty() && !self.is_finished() {
            self.cancel_stalled_transfers(context);
            self.start_due_transfers(context);
        }
        self.actions.pop_front()
    }

    /// Returns the time of the next timeout.
    pub fn poll_timeout(&self) -> u64 {
        let hedge_ms = if self.transfers.len() < self.get_max_transfer_count() { self.hedge_ms } else { u64::MAX };
        self.transfers.iter().map(|transfer| transfer.check_ms).fold(hedge_ms, u64::min)
    }

    /// Returns whether to drop the running transfers and to call [`crate::Upload::finish_pass`].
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

    fn get_max_transfer_count(&self) -> usize {
        if self.deal.size <= MAX_SMALL_FILE_SIZE { MAX_SMALL_FILE_TRANSFERS } else { 1 }
    }

    fn handle_failure(&mut self, transfer: &Transfer, TransferFailure { error, description }: TransferFailure) {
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
        match error {
            TransferError::NotSent | TransferError::Interrupted => {}
            TransferError::Local(error) => self.abort_with(error),
            TransferError::Refused(refusal) => self.handle_refusal(refusal),
        }
    }

    fn handle_refusal(&mut self, refusal: WireError) {
        match refusal.code {
            ErrorCode::AlreadyRecorded => self.result = Some(Ok(())),
            ErrorCode::Busy | ErrorCode::BadExpiry => {
                self.busy_count = self.busy_count.saturating_add(1);
                if self.busy_count >= MAX_BUSY_RESPONSES {
                    self.abort_with(self.build_error());
                }
            }
            ErrorCode::InsufficientBalance
            | ErrorCode::BadSignature
            | ErrorCode::DigestMismatch
            | ErrorCode::FileTooLarge => {
                self.missing_refusal_count = self.missing_refusal_count.saturating_sub(1);
                if self.missing_refusal_count == 0 {
                    self.abort_with(UploadError::Refused(refusal));
                }
            }
            _ => {}
        }
    }

    /// Cancels the transfers whose body has stopped advancing, or has been sent and whose response is overdue.
    fn cancel_stalled_transfers(&mut self, context: &Context) {
        let size = self.deal.size;
        for transfer in self.transfers.iter_mut().filter(|transfer| transfer.check_ms <= context.now_ms) {
            if std::mem::replace(&mut transfer.checked_bytes, transfer.sent_bytes) < transfer.sent_bytes {
                transfer.check_ms = compute_check_time_ms(context, transfer.sent_bytes, size);
            }
        }
        for transfer in self.transfers.extract_if(.., |it| it.check_ms <= context.now_ms).collect::<Vec<_>>() {
            self.actions.push_back(PassAction::CancelTransfer(transfer.operator_id));
            let description = format!("operator {}: the request timed out", transfer.operator_id);
            self.handle_failure(&transfer, TransferFailure { error: TransferError::Interrupted, description });
        }
    }

    /// Keeps one transfer running that is not slow. Each time that the hedge delay passes, their number doubles.
    fn start_due_transfers(&mut self, context: &mut Context) {
        let free_count = self.get_max_transfer_count().saturating_sub(self.transfers.len());
        let mut new_count = usize::from(self.transfers.iter().all(|transfer| transfer.is_slow));
        if free_count > 0 && self.hedge_ms <= context.now_ms {
            for transfer in self.transfers.iter_mut().filter(|transfer| !transfer.is_slow) {
                transfer.is_slow = true;
                self.actions.push_back(PassAction::ReportSlowTransfer(transfer.operator_id));
            }
            (new_count, self.hedge_ms) = (self.transfers.len().max(1), u64::MAX);
        }
        (0..new_count.min(free_count)).for_each(|_| self.start_transfer(context));
        if self.transfers.is_empty() {
            self.abort_with(self.build_error());
        }
    }

    fn start_transfer(&mut self, context: &mut Context) {
        let Some(operator_ids) = self.candidate_ids.iter_mut().find(|ids| !ids.is_empty()) else { return };
        let operator_id = operator_ids.swap_remove(context.rng.random_range(0..operator_ids.len()));
        // A small file is handed to the connection at once.
        let sent_bytes = if self.deal.size <= MAX_SMALL_FILE_SIZE { self.deal.size } else { 0 };
        let (start_ms, check_ms) = (context.now_ms, compute_check_time_ms(context, sent_bytes, self.deal.size));
        let checked_bytes = sent_bytes;
        self.transfers.push(Transfer { operator_id, start_ms, sent_bytes, checked_bytes, check_ms, is_slow: false });
        self.actions.push_back(PassAction::StartTransfer(operator_id));
        self.started_count = self.started_count.saturating_add(1);
        let (delay_ms, unit_ms) = (context.small_file_latency.get_hedge_delay_ms(), context.time_unit_ms());
        self.hedge_ms = context.add_delay(delay_ms.clamp(unit_ms / 2, unit_ms.saturating_mul(8)));
    }

    fn build_error(&self) -> UploadError {
        let cause = self.last_failure.as_ref().map(|description| format!(" ({description})")).unwrap_or_default();
        let node_count = self.started_count;
        UploadError::Unavailable(format!("cannot get three acknowledgements after trying {node_count} nodes{cause}"))
    }
}

fn compute_check_time_ms(context: &Context, sent_bytes: u64, size: u64) -> u64 {
    let replication_ms = if sent_bytes < size { 0 } else { size / MIN_REPLICATION_BYTES_PER_MS };
    let stall_timeout_ms = context.time_unit_ms().saturating_mul(3).max(MIN_STALL_TIMEOUT_MS);
    context.add_delay(stall_timeout_ms.saturating_add(replication_ms))
}
