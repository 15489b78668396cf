//! What the probes of one operator have shown.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};

use crate::context::Context;

/// The least time between two probes. They overlap, so a gap in the answers shows without a further round trip.
pub(super) const PROBE_INTERVAL_MS: u64 = 125;
const MAX_RUNNING_PROBES: usize = 4;
/// An operator is silent once an answer is overdue by this, plus half of its smoothed round trip.
pub(super) const SILENCE_MARGIN_MS: u64 = 400;
/// A holder that reports alone waits at least this long, and never less than a round trip of the longest permitted link.
pub(super) const MIN_REPORT_MS: u64 = 3_000;
/// A first answer needs a dial, and so up to this many delays of the longest permitted link.
const DIAL_DELAY_COUNT: u64 = 8;
/// The same in the median delays that the two ends have reported. A link can be twice as long as the median.
const REPORTED_DIAL_DELAY_COUNT: u64 = 24;
const DIAL_MARGIN_MS: u64 = 1_500;
/// A co-holder's tip and seal records may be this many round trips behind, since they take other paths.
const TOLERATED_ROUND_TRIP_COUNT: u64 = 3;

/// What an operator says about itself in the answer to a probe. A false one concerns only its own volumes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HolderCondition {
    pub tip_height: Height,
    /// How long its disk has recently taken for a sync.
    pub sync_ms: u32,
    /// How long inputs wait for its engine.
    pub queue_delay_ms: u32,
    /// How long a new filing would wait for its sealing threads.
    pub sealing_wait_ms: u32,
}

impl HolderCondition {
    pub(super) fn measure(context: &Context) -> Self {
        let clamp = |duration_ms: u64| duration_ms.try_into().unwrap_or(u32::MAX);
        let (sync_ms, queue_delay_ms) = (clamp(context.sync_ms), clamp(context.view.queue_delay_ms));
        Self {
            tip_height: context.tip().height(),
            sync_ms,
            queue_delay_ms,
            sealing_wait_ms: clamp(context.sealing_wait_ms),
        }
    }

    pub(super) fn get_delay_ms(&self) -> u64 {
        u64::from(self.sync_ms).saturating_add(self.queue_delay_ms.into())
    }
}

/// How a probe ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProbeResult {
    /// Earlier releases answer without a condition.
    Answered(Option<HolderCondition>),
    Failed,
}

/// A time on the holder's clock, with the height of its tip.
#[derive(Clone, Copy)]
struct Instant {
    time_ms: u64,
    height: Height,
}

#[derive(Default)]
pub(super) struct ProbedPeer {
    /// Oldest first, which is the order of their results.
    running_probes: VecDeque<Instant>,
    next_probe_ms: u64,
    /// The first probe after the last answered one.
    unanswered: Option<Instant>,
    pub last_answer_ms: u64,
    /// That time plus this process's pauses since then.
    gap_start_ms: u64,
    /// The least and the smoothed round trip. The first answer includes a dial, and is too long for both.
    round_trip_ms: Option<(u64, u64)>,
    /// How long the first answer may take.
    dial_timeout_ms: u64,
    /// From the last answer: its condition, the lag of its tip, and the excess of its round trip.
    pub answer_delay_ms: u64,
    pub sync_ms: Option<u64>,
    pub sealing_wait_ms: u64,
    /// The lengths of volumes that the other two holders have recorded and it has not, each with the time since when.
    pub owed_records: BTreeMap<(VolumeId, u64), u64>,
    /// Since when it has owed the acknowledgement of a filing.
    pub owed_offer_ms: Option<u64>,
    /// How much later than usual it counts as failed. It is fixed when a silence begins, which may cause a delay itself.
    pub overload_margin_ms: u64,
    pub is_slow: bool,
    /// Whether its answers alone show that. Late seal records may only show that it has more work than the others.
    pub has_slow_answers: bool,
    /// The time for which it has been slow, less the recovery.
    pub slow_ms: u64,
    /// Whether its disk is slow, or its answers are later than a round trip on the longest permitted link. An overload
    /// or a longer link delays an honest operator by less, so that causes no report by one holder alone.
    pub is_at_fault: bool,
    /// Whether an offer alone shows that it is slow. Only the entry holder can see that.
    pub has_late_offer: bool,
}

impl ProbedPeer {
    pub fn new(context: &Context, operator_id: &OperatorId) -> Self {
        let get_delay_ms = |id| context.tip().get_reported_link_delay_ms(id).unwrap_or(u64::MAX);
        let delay_ms = get_delay_ms(operator_id).max(get_delay_ms(&context.operator_id));
        let timeout_ms = delay_ms.saturating_mul(REPORTED_DIAL_DELAY_COUNT).saturating_add(DIAL_MARGIN_MS);
        Self { dial_timeout_ms: timeout_ms.min(get_probe_timeout_ms(context)), ..Self::default() }
    }

    /// Returns whether to send a probe now.
    pub fn start_due_probe(&mut self, context: &mut Context) -> bool {
        let max_count = if self.round_trip_ms.is_some() { MAX_RUNNING_PROBES } else { 1 };
        if self.running_probes.len() >= max_count || !context.is_due(self.next_probe_ms) {
            return false;
        }
        let now = Instant { time_ms: context.now_ms, height: context.tip().height() };
        let smoothed_ms = self.round_trip_ms.map_or(0, |(_, smoothed_ms)| smoothed_ms);
        self.running_probes.push_back(now);
        self.unanswered.get_or_insert(now);
        // Probes to all operators leave together, so that the holder wakes less often.
        let interval_ms = smoothed_ms.div_ceil(MAX_RUNNING_PROBES as u64);
        self.next_probe_ms = context.add_delay(interval_ms).next_multiple_of(PROBE_INTERVAL_MS);
        true
    }

    pub fn handle_result(&mut self, context: &Context, result: ProbeResult) {
        let Some(probe) = self.running_probes.pop_front() else { return };
        let ProbeResult::Answered(condition) = result else { return };
        let duration_ms = context.now_ms.saturating_sub(probe.time_ms);
        let (least_ms, smoothed_ms) = self.round_trip_ms.unwrap_or((duration_ms, duration_ms));
        let max_ms = least_ms.saturating_add(MIN_REPORT_MS);
        // The least one rises slowly, so that a link which has become longer is accepted.
        let least_ms = duration_ms.min(least_ms.saturating_add(duration_ms.saturating_sub(least_ms).div_ceil(64)));
        let smoothed_ms = smoothed_ms.saturating_mul(3).saturating_add(duration_ms.min(max_ms)) / 4;
        let lag_count = condition.map_or(0, |it| probe.height.saturating_sub(it.tip_height));
        let lag_ms = lag_count.saturating_mul(context.tip().pace().block_interval_ms);
        let delays_ms = [
            condition.map_or(0, |it| it.get_delay_ms()),
            lag_ms.saturating_sub(get_tolerated_lag_ms(context)),
            duration_ms.saturating_sub(least_ms),
        ];
        self.sealing_wait_ms = condition.map_or(0, |it| it.sealing_wait_ms.into());
        self.answer_delay_ms = delays_ms.into_iter().max().unwrap_or(0);
        self.unanswered = self.running_probes.front().copied();
        (self.last_answer_ms, self.gap_start_ms) = (context.now_ms, context.now_ms);
        (self.round_trip_ms, self.sync_ms) = (Some((least_ms, smoothed_ms)), condition.map(|it| it.sync_ms.into()));
    }

    /// Discounts a time in which this process did not run, which says nothing about the operator.
    pub fn skip_pause(&mut self, now_ms: u64, pause_ms: u64) {
        let start_times = self.unanswered.iter_mut().map(|it| &mut it.time_ms).chain(self.owed_records.values_mut());
        start_times
            .chain([&mut self.gap_start_ms])
            .for_each(|time_ms| *time_ms = time_ms.saturating_add(pause_ms).min(now_ms));
    }

    /// Takes the greatest of the signs of slowness, since one cause shows in several.
    pub fn compute_delay_ms(&self, context: &Context) -> u64 {
        let Some((least_ms, _)) = self.round_trip_ms else { return 0 };
        let measure_excess = |start_ms: u64| context.now_ms.saturating_sub(start_ms).saturating_sub(least_ms);
        let wait_ms = self.unanswered.map(|first| measure_excess(first.time_ms));
        let lag_ms = self.owed_records.values().min().map(|&start_ms| measure_excess(start_ms));
        let lag_ms = lag_ms.map(|lag_ms| lag_ms.saturating_sub(get_tolerated_lag_ms(context)));
        self.answer_delay_ms.max(wait_ms.max(lag_ms).unwrap_or(0)).max(self.compute_offer_delay_ms(context))
    }

    pub fn compute_offer_delay_ms(&self, context: &Context) -> u64 {
        let Some(((least_ms, _), start_ms)) = self.round_trip_ms.zip(self.owed_offer_ms) else { return 0 };
        context.now_ms.saturating_sub(start_ms).saturating_sub(least_ms).saturating_sub(get_tolerated_lag_ms(context))
    }

    /// Finds the time from which it counts as silent, unless it answers.
    pub fn find_silence_start_ms(&self) -> Option<u64> {
        let sent_ms = self.unanswered?.time_ms;
        let Some((_, smoothed_ms)) = self.round_trip_ms else {
            return Some(sent_ms.saturating_add(self.dial_timeout_ms));
        };
        let due_ms = sent_ms.saturating_add(smoothed_ms).max(self.gap_start_ms);
        Some(due_ms.saturating_add(smoothed_ms / 2).saturating_add(SILENCE_MARGIN_MS))
    }

    pub fn is_silent(&self, context: &Context) -> bool {
        self.find_silence_start_ms().is_some_and(|start_ms| start_ms <= context.now_ms)
    }

    /// Returns whether it has been silent for so long that this holder reports it without the agreement of another.
    pub fn is_certainly_silent(&self, context: &Context) -> bool {
        let Some(first) = self.unanswered.filter(|_| self.is_silent(context)) else { return false };
        let max_round_trip_ms = context.parameters().delay_bound_ms.saturating_mul(2).saturating_add(SILENCE_MARGIN_MS);
        let delay_ms = self.round_trip_ms.map_or(get_probe_timeout_ms(context), |(_, smoothed_ms)| {
            smoothed_ms.saturating_mul(2).saturating_add(SILENCE_MARGIN_MS).saturating_mul(2)
        });
        // A block that was made after the first probe must be final, or this operator may be the one that is cut off.
        first.time_ms.saturating_add(delay_ms.max(MIN_REPORT_MS).max(max_round_trip_ms)) <= context.now_ms
            && first.height.saturating_add(1) < context.view.finalized.block.height
    }
}

fn get_tolerated_lag_ms(context: &Context) -> u64 {
    context.tip().pace().round_trip_ms.saturating_mul(TOLERATED_ROUND_TRIP_COUNT)
}

pub(super) fn get_probe_timeout_ms(context: &Context) -> u64 {
    context.parameters().delay_bound_ms.saturating_mul(DIAL_DELAY_COUNT).saturating_add(MIN_REPORT_MS)
}
