//! Probes the other holders of the operator's open volumes, to notice a silent or slow one before an upload does.
//!
//! Slowness is relative to the other probed operators and to this one, so a busy network or a slow link accuses nobody.
//! See `journal/silent-and-slow-holders.md`.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use zinvault_ledger::upload_order::VolumeRole;
use zinvault_ledger::volume::Volume;

use super::IngestAction;
use crate::Action;
use crate::context::Context;

/// The time from an answer or a failure to the next probe.
const PROBE_INTERVAL_MS: u64 = 250;
/// The probes stop after the open volumes have had no deal for this many time units.
const ACTIVITY_UNITS: u64 = 6;
/// A co-holder is silent if it has not answered for this long, plus twice its smoothed round trip.
const SILENCE_MARGIN_MS: u64 = 400;
/// It is reported after twice that time, but at least this, and never within a round trip of the longest permitted link.
const MIN_REPORT_MS: u64 = 3_000;
/// A first answer needs a dial, and so up to this many link delays.
const DIAL_DELAY_COUNT: u64 = 8;
/// An operator is slow if its delay exceeds this, plus [`SLOWNESS_FACTOR`] times the median of the others.
const SLOWNESS_MARGIN_MS: u64 = 600;
const SLOWNESS_FACTOR: u64 = 3;
/// A co-holder's tip and seal records may be this many round trips behind, since they take other paths.
const TOLERATED_ROUND_TRIP_COUNT: u64 = 3;
/// The volumes of a co-holder take no uploads once it has been slow for this long.
const MIN_SLOW_MS: u64 = 500;
/// Time in which a co-holder is not slow cancels this fraction as much time in which it was.
const RECOVERY_DIVISOR: u64 = 8;
/// With fewer assignable operators, new volumes would get the slow one again.
pub(super) const MIN_OPERATOR_COUNT: usize = REPLICA_COUNT + 3;

/// What an operator says about itself in the answer to a probe. A false one concerns only its own volumes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HolderCondition {
    pub tip_height: Height,
    /// How long its disk has recently taken for a sync.
    pub sync_ms: u32,
    /// How long inputs wait for its engine.
    pub queue_delay_ms: u32,
}

impl HolderCondition {
    pub(super) fn measure(context: &Context) -> Self {
        let clamp = |duration_ms: u64| duration_ms.try_into().unwrap_or(u32::MAX);
        let (sync_ms, queue_delay_ms) = (clamp(context.sync_ms), clamp(context.view.queue_delay_ms));
        Self { tip_height: context.tip().height(), sync_ms, queue_delay_ms }
    }

    fn get_delay_ms(&self) -> u64 {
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
struct Peer {
    /// The running probe.
    probe: Option<Instant>,
    next_probe_ms: u64,
    /// The first probe since the last answer.
    unanswered: Option<Instant>,
    /// The least and the smoothed round trip. The first answer includes a dial, and is too long for both.
    round_trip_ms: Option<(u64, u64)>,
    /// From the last answer: its condition, the lag of its tip, and the excess of its round trip.
    answer_delay_ms: u64,
    sync_ms: Option<u64>,
    /// The lengths of volumes that the other two holders have recorded and it has not, each with the time since when.
    owed_records: BTreeMap<(VolumeId, u64), u64>,
    is_slow: bool,
    /// The time for which it has been slow, less the recovery.
    slow_ms: u64,
    /// Whether its disk is slow, or its delay exceeds a round trip on the longest permitted link. An overload or a
    /// longer link delays an honest operator by less, so that causes refusals and no report.
    is_at_fault: bool,
}

impl Peer {
    /// Takes the greatest of the signs of slowness, since one cause shows in several.
    fn compute_delay_ms(&self, context: &Context) -> u64 {
        let Some((least_ms, _)) = self.round_trip_ms else { return 0 };
        let measure_excess = |start_ms: u64| context.now_ms.saturating_sub(start_ms).saturating_sub(least_ms);
        let wait_ms = self.unanswered.map(|first| measure_excess(first.time_ms));
        let lag_ms = self.owed_records.values().min().map(|&start_ms| measure_excess(start_ms));
        let lag_ms = lag_ms.map(|lag_ms| lag_ms.saturating_sub(get_tolerated_lag_ms(context)));
        self.answer_delay_ms.max(wait_ms.max(lag_ms).unwrap_or(0))
    }

    /// Returns the time without an answer after which it counts as silent.
    fn get_silence_delay_ms(&self, context: &Context) -> u64 {
        let add_margin = |(_, smoothed_ms): (u64, u64)| smoothed_ms.saturating_mul(2).saturating_add(SILENCE_MARGIN_MS);
        self.round_trip_ms.map_or(get_probe_timeout_ms(context), add_margin)
    }

    fn get_report_delay_ms(&self, context: &Context) -> u64 {
        let factor = if self.round_trip_ms.is_some() { 2 } else { 1 };
        let max_round_trip_ms = context.parameters().delay_bound_ms.saturating_mul(2).saturating_add(SILENCE_MARGIN_MS);
        self.get_silence_delay_ms(context).saturating_mul(factor).max(MIN_REPORT_MS).max(max_round_trip_ms)
    }

    fn has_been_unanswered(&self, context: &Context, duration_ms: u64) -> bool {
        self.unanswered.is_some_and(|first| first.time_ms.saturating_add(duration_ms) <= context.now_ms)
    }

    fn is_silent(&self, context: &Context) -> bool {
        self.has_been_unanswered(context, self.get_silence_delay_ms(context))
    }

    fn deserves_report(&self, context: &Context) -> bool {
        // A block that was made after the first probe must be final, or this operator may be the one that is cut off.
        let is_passed = |first: Instant| first.height.saturating_add(1) < context.view.finalized.block.height;
        match self.is_silent(context) {
            true => {
                self.has_been_unanswered(context, self.get_report_delay_ms(context))
                    && self.unanswered.is_some_and(is_passed)
            }
            false => self.is_at_fault && self.slow_ms >= MIN_REPORT_MS,
        }
    }
}

#[derive(Default)]
pub(super) struct CoHolderProbes {
    peers: BTreeMap<OperatorId, Peer>,
    /// The tip for which `peers` and `can_avoid_slow_holders` were computed.
    tip_height: Height,
    can_avoid_slow_holders: bool,
    /// The last time at which an open volume had unsaved deals.
    last_activity_ms: Option<u64>,
    last_assessment_ms: u64,
}

impl CoHolderProbes {
    /// Returns why the volumes of the co-holder should take no uploads now.
    pub fn find_fault(&self, context: &Context, operator_id: &OperatorId) -> Option<&'static str> {
        let peer = self.peers.get(operator_id)?;
        let is_slow = peer.is_slow && peer.slow_ms >= MIN_SLOW_MS;
        peer.is_silent(context).then_some("silent").or(is_slow.then_some("slow"))
    }

    pub fn is_silent(&self, context: &Context, operator_id: &OperatorId) -> bool {
        self.peers.get(operator_id).is_some_and(|peer| peer.is_silent(context))
    }

    /// Returns whether `sync_ms` is slow beside the disks of the probed operators.
    pub fn is_slow_disk(&self, sync_ms: u64) -> bool {
        let others = Vec::from_iter(self.peers.values().filter_map(|peer| peer.sync_ms));
        self.can_avoid_slow_holders && others.len() >= 2 && is_outlier(sync_ms, others)
    }

    pub fn handle_result(&mut self, context: &Context, operator_id: &OperatorId, result: ProbeResult) {
        let Some(peer) = self.peers.get_mut(operator_id) else { return };
        let Some(probe) = peer.probe.take() else { return };
        peer.next_probe_ms = context.add_delay(PROBE_INTERVAL_MS);
        let ProbeResult::Answered(condition) = result else { return };
        let duration_ms = context.now_ms.saturating_sub(probe.time_ms);
        let (least_ms, smoothed_ms) = peer.round_trip_ms.unwrap_or((duration_ms, duration_ms));
        let max_ms = least_ms.saturating_add(MIN_REPORT_MS);
        // The least one rises slowly, so that a link which has become longer is accepted.
        let least_ms = duration_ms.min(least_ms.saturating_add(duration_ms.saturating_sub(least_ms).div_ceil(32)));
        let smoothed_ms = smoothed_ms.saturating_mul(3).saturating_add(duration_ms.min(max_ms)) / 4;
        let lag_count = condition.map_or(0, |it| probe.height.saturating_sub(it.tip_height));
        let lag_ms = lag_count.saturating_mul(context.tip().pace().block_interval_ms);
        let delays_ms = [
            condition.map_or(0, |it| it.get_delay_ms()),
            lag_ms.saturating_sub(get_tolerated_lag_ms(context)),
            duration_ms.saturating_sub(least_ms),
        ];
        peer.answer_delay_ms = delays_ms.into_iter().max().unwrap_or(0);
        (peer.unanswered, peer.round_trip_ms) = (None, Some((least_ms, smoothed_ms)));
        peer.sync_ms = condition.map(|it| it.sync_ms.into());
    }

    /// Sends the probes that are due, and returns the co-holders to report.
    pub fn advance(&mut self, context: &mut Context) -> Vec<OperatorId> {
        if !context.view.is_synced() {
            self.peers.clear();
            return Vec::new();
        }
        if std::mem::replace(&mut self.tip_height, context.tip().height()) != context.tip().height() {
            self.handle_tip(context);
        }
        let (now, view) = (Instant { time_ms: context.now_ms, height: self.tip_height }, context.view.clone());
        for (&operator_id, peer) in &mut self.peers {
            if peer.probe.is_none()
                && context.is_due(peer.next_probe_ms)
                && let Some(operator) = view.tip.state.get_operator(&operator_id)
            {
                (peer.probe, peer.unanswered) = (Some(now), peer.unanswered.or(Some(now)));
                let (transport_key, timeout_ms) = (operator.keys.transport_key, get_probe_timeout_ms(context));
                context.push_action(Action::Ingest(IngestAction::ProbeHolder {
                    operator_id,
                    transport_key,
                    timeout_ms,
                }));
            }
        }
        if self.peers.is_empty() || !context.is_due(self.last_assessment_ms.saturating_add(PROBE_INTERVAL_MS)) {
            return Vec::new();
        }
        self.assess_peers(context);
        context.schedule_after(PROBE_INTERVAL_MS);
        self.peers.iter().filter(|(_, peer)| peer.deserves_report(context)).map(|(id, _)| *id).collect()
    }

    fn handle_tip(&mut self, context: &Context) {
        let (state, own_id) = (context.tip(), context.operator_id);
        if state.list_open_volumes().any(Volume::has_waiting_receipts) {
            self.last_activity_ms = Some(context.now_ms);
        }
        let activity_ms = context.time_unit_ms().saturating_mul(ACTIVITY_UNITS);
        let is_active = self.last_activity_ms.is_some_and(|it| context.now_ms < it.saturating_add(activity_ms));
        // A standby needs the holders' conditions only to judge its own disk.
        let is_watched = |volume: &&Volume| {
            volume.holder_ids().contains(&own_id)
                || context.sync_ms >= SLOWNESS_MARGIN_MS && volume.list_sealer_ids().any(|id| id == own_id)
        };
        let volumes = Vec::from_iter(state.list_open_volumes().filter(|_| is_active).filter(is_watched));
        let peer_ids = BTreeSet::from_iter(volumes.iter().flat_map(|it| it.holder_ids()).filter(|id| *id != own_id));
        if self.peers.is_empty() {
            self.last_assessment_ms = context.now_ms;
        }
        self.peers.retain(|id, _| peer_ids.contains(id));
        if peer_ids.is_empty() {
            return;
        }
        let order = state.list_upload_volumes();
        let skipped_count = order.iter().filter(|it| it.role == VolumeRole::Skipped).count();
        let assignable_count = state.list_operators().filter(|it| it.is_assignable()).take(MIN_OPERATOR_COUNT).count();
        self.can_avoid_slow_holders = assignable_count == MIN_OPERATOR_COUNT && skipped_count <= order.len() / 2;
        peer_ids.into_iter().for_each(|id| _ = self.peers.entry(id).or_default());
        // The time for a bulk file depends on the holder's sealing rate, which may differ.
        let is_ordinary = |volume: &&Volume| order.iter().any(|it| it.volume_id == volume.id && !it.is_bulk);
        let mut owed_records = BTreeMap::<_, BTreeSet<_>>::new();
        for volume in volumes.into_iter().filter(is_ordinary) {
            let mut holders =
                Vec::from_iter(volume.holders().iter().map(|it| (it.version.sealed_chunk_count, it.operator_id)));
            holders.sort_unstable();
            if let [(last_count, last_id), (median_count, _), ..] = holders[..] {
                let ends = volume.appends.iter().map(|append| append.prefix.chunk_count);
                let owed_ends = ends.filter(|&end| last_count < end && end <= median_count);
                owed_records.entry(last_id).or_default().extend(owed_ends.map(|end| (volume.id, end)));
            }
        }
        for (peer_id, peer) in &mut self.peers {
            let add_start_time = |key| (key, peer.owed_records.get(&key).copied().unwrap_or(context.now_ms));
            peer.owed_records = owed_records.remove(peer_id).into_iter().flatten().map(add_start_time).collect();
        }
    }

    fn assess_peers(&mut self, context: &Context) {
        let previous_ms = std::mem::replace(&mut self.last_assessment_ms, context.now_ms);
        let elapsed_ms = context.now_ms.saturating_sub(previous_ms).min(2 * PROBE_INTERVAL_MS);
        // The time in which this process did not run says nothing about the others.
        let pause_ms = context.now_ms.saturating_sub(previous_ms).saturating_sub(elapsed_ms);
        for peer in self.peers.values_mut() {
            let start_times =
                peer.unanswered.iter_mut().map(|it| &mut it.time_ms).chain(peer.owed_records.values_mut());
            start_times.for_each(|time_ms| *time_ms = time_ms.saturating_add(pause_ms).min(context.now_ms));
        }
        let mut delays_ms = Vec::from_iter(self.peers.values().map(|peer| peer.compute_delay_ms(context)));
        delays_ms.push(HolderCondition::measure(context).get_delay_ms());
        for (index, peer) in self.peers.values_mut().enumerate() {
            let mut others = delays_ms.clone();
            let delay_ms = others.swap_remove(index);
            let excess_ms = delay_ms.saturating_sub(context.parameters().delay_bound_ms.saturating_mul(2));
            let is_at_fault = is_outlier(excess_ms.max(peer.sync_ms.unwrap_or(0)), others.clone());
            peer.is_slow = self.can_avoid_slow_holders && !peer.is_silent(context) && is_outlier(delay_ms, others);
            peer.is_at_fault = peer.is_slow && is_at_fault;
            peer.slow_ms = match peer.is_slow {
                true => peer.slow_ms.saturating_add(elapsed_ms).min(MIN_REPORT_MS),
                false => peer.slow_ms.saturating_sub(elapsed_ms.div_ceil(RECOVERY_DIVISOR)),
            };
        }
    }
}

/// Compares with the upper median, so that of two others the slower one counts.
fn is_outlier(delay_ms: u64, mut others_ms: Vec<u64>) -> bool {
    others_ms.sort_unstable();
    let median_ms = others_ms.get(others_ms.len() / 2).copied().unwrap_or(0);
    delay_ms > median_ms.saturating_mul(SLOWNESS_FACTOR).saturating_add(SLOWNESS_MARGIN_MS)
}

fn get_tolerated_lag_ms(context: &Context) -> u64 {
    context.tip().pace().round_trip_ms.saturating_mul(TOLERATED_ROUND_TRIP_COUNT)
}

fn get_probe_timeout_ms(context: &Context) -> u64 {
    context.parameters().delay_bound_ms.saturating_mul(DIAL_DELAY_COUNT).saturating_add(MIN_REPORT_MS)
}
