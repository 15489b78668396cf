//! Probes the other sealers of the volumes that take the operator's uploads, to notice a silent or slow one within a second.
//!
//! Slowness is relative to the other probed operators and to this one, so a busy network or a slow link accuses nobody.
//! See `journal/decisions/silent-and-slow-holders.md` and `journal/decisions/release-on-report.md`.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use zinvault_ledger::upload_order::{MIN_ACTIVE_VOLUMES, VolumeRole};
use zinvault_ledger::volume::Volume;

use super::IngestAction;
use super::late_volumes::LateVolumes;
use super::probed_peer::{
    HolderCondition, MIN_REPORT_MS, PROBE_INTERVAL_MS, ProbeResult, ProbedPeer, SILENCE_MARGIN_MS, get_probe_timeout_ms,
};
use super::quorum_contact::QuorumContact;
use crate::Action;
use crate::context::Context;
use crate::saving_lag::LaggingVolumes;

/// The probes stop after the open volumes have had no deal for this many time units.
const ACTIVITY_UNITS: u64 = 6;
/// An operator is slow if its delay exceeds this, plus [`SLOWNESS_FACTOR`] times the median of the others.
const SLOWNESS_MARGIN_MS: u64 = 600;
const SLOWNESS_FACTOR: u64 = 3;
/// The volumes of a co-holder take no uploads once it has been slow for this long.
const MIN_SLOW_MS: u64 = 500;
/// It counts as failed after this long.
const FAILING_SLOW_MS: u64 = 1_000;
/// No more slow time is counted, so a margin for overload beyond this prevents reports of slowness.
const MAX_SLOW_MS: u64 = 3_500;
/// Time in which a co-holder is not slow cancels this fraction as much time in which it was.
const RECOVERY_DIVISOR: u64 = 8;
/// A sealer counts as failed later by this multiple of the delay that most operators have recently had.
const COMMON_DELAY_FACTOR: u64 = 8;
/// A common delay of up to this much is normal.
const NOISE_MS: u64 = 100;
/// The common delay while many volumes are late with their deals.
const LATE_NETWORK_DELAY_MS: u64 = 500;
/// The common delay is forgotten with this time constant.
const COMMON_DELAY_DECAY_MS: u64 = 4_000;
/// A silent sealer is reported this much later in a bulk volume or a distant spare, so that a short pause closes none.
const UNURGENT_MARGIN_MS: u64 = 2_000;
/// A pause of this process can make its requests time out if it is at least this long.
const LONG_PAUSE_MS: u64 = 2_000;
/// With fewer assignable operators, new volumes would get the slow one again.
pub(super) const MIN_OPERATOR_COUNT: usize = REPLICA_COUNT + 3;

/// The probed operators that are to be reported.
#[derive(Default)]
pub(super) struct Findings {
    /// Those that count once the other holders agree, each with a volume whose sealer it may be.
    pub failed_sealers: Vec<(VolumeId, OperatorId)>,
    /// Those that this holder reports alone.
    pub certain_ids: Vec<OperatorId>,
}

#[derive(Default)]
pub(super) struct CoHolderProbes {
    peers: BTreeMap<OperatorId, ProbedPeer>,
    /// The volumes whose sealers those are, and whether each is a bulk volume, whose files may take long.
    pub volumes: BTreeMap<VolumeId, bool>,
    /// Those of them that filings wait for, or go to next.
    urgent_ids: BTreeSet<VolumeId>,
    late_volumes: LateVolumes,
    lagging_volumes: LaggingVolumes,
    /// What the last tip has shown, until it is reported.
    late_sealers: Vec<(VolumeId, OperatorId)>,
    /// The tip for which those and the flags below were computed.
    tip_height: Height,
    pub quorum: QuorumContact,
    has_spare_operators: bool,
    can_avoid_slow_holders: bool,
    /// Whether about half as many volumes as are open have been lost recently. That bounds the releases of an overload.
    has_many_charged_operators: bool,
    /// The recent peak of the delay that this operator or most probed ones have. It shows a general overload.
    common_delay_ms: u64,
    /// The last time at which an open volume had unsaved deals.
    last_activity_ms: Option<u64>,
    last_assessment_ms: u64,
    /// The time of the last assessment that followed a pause of [`LONG_PAUSE_MS`].
    long_pause_end_ms: u64,
}

impl CoHolderProbes {
    /// Returns why the volumes of the co-holder should take no uploads now.
    pub fn find_fault(&self, context: &Context, operator_id: &OperatorId) -> Option<&'static str> {
        let peer = self.peers.get(operator_id)?;
        let is_slow = peer.is_slow && peer.slow_ms >= MIN_SLOW_MS;
        peer.is_silent(context).then_some("silent").or(is_slow.then_some("slow"))
    }

    /// Returns whether the volume has recently saved its deals much later than the others, which can take its uploads.
    pub fn is_lagging(&self, context: &Context, volume_id: VolumeId) -> bool {
        self.can_avoid_slow_holders && self.lagging_volumes.is_avoided(context, volume_id)
    }

    pub fn get_sealing_wait_ms(&self, operator_id: &OperatorId) -> u64 {
        self.peers.get(operator_id).map_or(0, |peer| peer.sealing_wait_ms)
    }

    pub fn is_silent(&self, context: &Context, operator_id: &OperatorId) -> bool {
        self.peers.get(operator_id).is_some_and(|peer| peer.is_silent(context))
    }

    /// Returns whether `sync_ms` is slow beside the disks of the probed operators.
    pub fn is_slow_disk(&self, sync_ms: u64) -> bool {
        let others = Vec::from_iter(self.peers.values().filter_map(|peer| peer.sync_ms));
        self.can_avoid_slow_holders && others.len() >= 2 && is_outlier(sync_ms, others)
    }

    /// Returns when the last pause of [`LONG_PAUSE_MS`] ended. The results of requests may precede the next assessment.
    pub fn get_long_pause_end_ms(&self, context: &Context) -> u64 {
        if self.measure_own_delay_ms(context) >= LONG_PAUSE_MS { context.now_ms } else { self.long_pause_end_ms }
    }

    pub fn handle_result(&mut self, context: &Context, operator_id: &OperatorId, result: ProbeResult) {
        self.peers.get_mut(operator_id).into_iter().for_each(|peer| peer.handle_result(context, result));
    }

    /// Takes each unanswered offer's volume and co-holder, and the time from which the answer is owed.
    pub fn set_owed_offers(&mut self, offers: impl Iterator<Item = (VolumeId, OperatorId, u64)>) {
        self.peers.values_mut().for_each(|peer| peer.owed_offer_ms = None);
        for (_, operator_id, start_ms) in offers.filter(|(id, ..)| self.volumes.get(id) == Some(&false)) {
            if let Some(peer) = self.peers.get_mut(&operator_id) {
                peer.owed_offer_ms = Some(peer.owed_offer_ms.map_or(start_ms, |other_ms| other_ms.min(start_ms)));
            }
        }
    }

    /// Sends the probes that are due.
    pub fn advance(&mut self, context: &mut Context) -> Findings {
        if !context.view.is_synced() {
            (self.peers, self.volumes, self.tip_height) = Default::default();
            return Findings::default();
        }
        if self.quorum.handle_view(context) {
            self.peers.iter_mut().for_each(|(id, peer)| *peer = ProbedPeer::new(context, id));
        }
        if std::mem::replace(&mut self.tip_height, context.tip().height()) != context.tip().height() {
            self.handle_tip(context);
        }
        if self.peers.is_empty() {
            return Findings::default();
        }
        let view = context.view.clone();
        for (&operator_id, peer) in &mut self.peers {
            if let Some(operator) = view.tip.state.get_operator(&operator_id)
                && peer.start_due_probe(context)
            {
                let (transport_key, timeout_ms) = (operator.keys.transport_key, get_probe_timeout_ms(context));
                let action = IngestAction::ProbeHolder { operator_id, transport_key, timeout_ms };
                context.push_action(Action::Ingest(action));
            }
        }
        if context.is_due(self.get_next_assessment_ms()) {
            self.assess_peers(context);
            context.is_due(self.get_next_assessment_ms());
        }
        let mut findings = Findings::default();
        for (operator_id, peer) in &self.peers {
            let is_slow_for = |duration_ms: u64| {
                peer.slow_ms >= duration_ms.saturating_add(peer.overload_margin_ms) && self.may_report_slowness(context)
            };
            let is_certain = peer.is_certainly_silent(context) && self.has_recent_certificate(context)
                || peer.is_at_fault && is_slow_for(MIN_REPORT_MS)
                || peer.has_late_offer && is_slow_for(FAILING_SLOW_MS);
            let is_slow = peer.has_slow_answers && is_slow_for(FAILING_SLOW_MS);
            findings.certain_ids.extend(is_certain.then_some(operator_id));
            let [is_silent, is_long_silent] = [0, UNURGENT_MARGIN_MS].map(|it| self.is_silent_alone(context, peer, it));
            let is_reported = |id: &&VolumeId| is_slow || is_long_silent || is_silent && self.urgent_ids.contains(id);
            findings.failed_sealers.extend(self.volumes.keys().filter(is_reported).map(|id| (*id, *operator_id)));
        }
        findings.failed_sealers.append(&mut self.late_sealers);
        findings
    }

    fn get_next_assessment_ms(&self) -> u64 {
        self.last_assessment_ms.saturating_add(1).next_multiple_of(PROBE_INTERVAL_MS)
    }

    /// Measures by how much the time since the last assessment exceeds their interval. The holder has not run in that time.
    fn measure_own_delay_ms(&self, context: &Context) -> u64 {
        let gap_ms = context.now_ms.saturating_sub(self.last_assessment_ms);
        if self.peers.is_empty() { 0 } else { gap_ms.saturating_sub(PROBE_INTERVAL_MS) }
    }

    /// Returns whether `peer` has been silent for `margin_ms` while this operator, enough of the others and the chain are not.
    fn is_silent_alone(&self, context: &mut Context, peer: &ProbedPeer, margin_ms: u64) -> bool {
        let Some(start_ms) = peer.find_silence_start_ms().filter(|_| self.has_spare_operators) else { return false };
        // What was in flight when a partition began has arrived by then.
        let evidence_ms = start_ms.saturating_sub(SILENCE_MARGIN_MS / 2);
        let answering_count = self.peers.values().filter(|other| other.last_answer_ms >= evidence_ms).count();
        context.is_due(start_ms.saturating_add(peer.overload_margin_ms.max(margin_ms)))
            && self.quorum.certificate_ms >= evidence_ms
            && answering_count >= (self.peers.len() / 3).max(1)
    }

    /// While no block is certified, the tips of honest operators differ.
    fn may_report_slowness(&self, context: &Context) -> bool {
        self.can_avoid_slow_holders && !self.has_many_charged_operators && self.has_recent_certificate(context)
    }

    /// In a partition, blocks that were certified before it still become final.
    fn has_recent_certificate(&self, context: &Context) -> bool {
        context.now_ms.saturating_sub(self.quorum.certificate_ms) < FAILING_SLOW_MS
    }

    fn handle_tip(&mut self, context: &Context) {
        let (state, own_id) = (context.tip(), context.operator_id);
        if state.list_open_volumes().any(Volume::has_waiting_receipts) {
            self.last_activity_ms = Some(context.now_ms);
        }
        let activity_ms = context.time_unit_ms().saturating_mul(ACTIVITY_UNITS);
        let is_active = self.last_activity_ms.is_some_and(|it| context.now_ms < it.saturating_add(activity_ms));
        let is_holder = |volume: &Volume| volume.holder_ids().contains(&own_id);
        // A standby needs the holders' conditions only to judge its own disk.
        let is_watched = |volume: &&Volume| {
            is_holder(volume)
                || context.sync_ms >= SLOWNESS_MARGIN_MS && volume.list_sealer_ids().any(|id| id == own_id)
        };
        let has_reports = state.rules().releases_on_reports;
        let is_closing = |volume: &&Volume| {
            let may_grow = volume.can_append(1, state.min_child_tick(), state.parameters());
            has_reports && !volume.is_open() && (may_grow || volume.has_waiting_receipts())
        };
        let closing = self.volumes.keys().filter_map(|id| state.get_volume(*id)).filter(is_closing);
        let volumes = Vec::from_iter(state.list_open_volumes().chain(closing).filter(|_| is_active).filter(is_watched));
        let is_bulk = |id: VolumeId| self.volumes.get(&id).copied().unwrap_or_else(|| state.is_bulk_volume(id));
        self.volumes = volumes.iter().map(|volume| (volume.id, is_bulk(volume.id))).collect();
        let list_probed_ids = |volume: &&Volume| {
            let count = if has_reports && is_holder(volume) { usize::MAX } else { REPLICA_COUNT };
            Vec::from_iter(volume.list_sealer_ids().take(count))
        };
        let peer_ids = BTreeSet::from_iter(volumes.iter().flat_map(list_probed_ids).filter(|id| *id != own_id));
        if self.peers.is_empty() {
            self.last_assessment_ms = context.now_ms;
        }
        self.peers.retain(|id, _| peer_ids.contains(id));
        if peer_ids.is_empty() {
            return;
        }
        let order = state.list_upload_volumes();
        let next_count = state.count_required_volumes(false).saturating_add(MIN_ACTIVE_VOLUMES);
        let next_ids = order.iter().filter(|it| !it.is_bulk).take(next_count).map(|it| it.volume_id);
        let waiting_ids = volumes.iter().filter(|it| it.has_waiting_receipts()).map(|it| it.id);
        self.urgent_ids = next_ids.chain(waiting_ids).filter(|id| self.volumes.get(id) == Some(&false)).collect();
        let skipped_count = order.iter().filter(|it| it.role == VolumeRole::Skipped).count();
        let assignable_count = state.list_operators().filter(|it| it.is_assignable()).take(MIN_OPERATOR_COUNT).count();
        self.has_spare_operators = assignable_count == MIN_OPERATOR_COUNT;
        self.can_avoid_slow_holders = self.has_spare_operators && skipped_count <= order.len() / 2;
        let charged = state.list_operators().filter(|it| it.freeze.count_slots(state.ledger_time_ms()) > 0);
        self.has_many_charged_operators = charged.count() >= order.len().min(state.list_operators().count() / 2);
        self.lagging_volumes.handle_tip(context);
        if self.late_volumes.handle_tip(state) {
            self.common_delay_ms = self.common_delay_ms.max(LATE_NETWORK_DELAY_MS);
        }
        peer_ids.into_iter().for_each(|id| _ = self.peers.entry(id).or_insert_with(|| ProbedPeer::new(context, &id)));
        // The time for a bulk file depends on the holder's sealing rate, which may differ.
        let is_ordinary = |volume: &&Volume| self.volumes.get(&volume.id) == Some(&false);
        let may_report = self.may_report_slowness(context) && self.common_delay_ms < LATE_NETWORK_DELAY_MS / 2;
        let mut owed_records = BTreeMap::<_, BTreeSet<_>>::new();
        for volume in volumes.into_iter().filter(is_ordinary) {
            if may_report {
                let late_id = self.late_volumes.find_late_sealer(state, volume).filter(|id| *id != own_id);
                self.late_sealers.extend(late_id.map(|sealer_id| (volume.id, sealer_id)));
            }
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
        self.long_pause_end_ms = self.get_long_pause_end_ms(context);
        let overdue_ms = self.measure_own_delay_ms(context);
        self.peers.values_mut().for_each(|peer| peer.skip_pause(context.now_ms, overdue_ms));
        let previous_ms = std::mem::replace(&mut self.last_assessment_ms, context.now_ms);
        let elapsed_ms = context.now_ms.saturating_sub(previous_ms).min(2 * PROBE_INTERVAL_MS);
        let pause_ms = context.now_ms.saturating_sub(previous_ms).saturating_sub(elapsed_ms);
        let own_delay_ms = HolderCondition::measure(context).get_delay_ms();
        self.update_common_delay(context, elapsed_ms, pause_ms);
        let mut delays_ms = Vec::from_iter(self.peers.values().map(|peer| peer.compute_delay_ms(context)));
        delays_ms.push(own_delay_ms);
        for (index, peer) in self.peers.values_mut().enumerate() {
            let mut others = delays_ms.clone();
            let delay_ms = others.swap_remove(index);
            let excess_ms = peer.answer_delay_ms.saturating_sub(context.parameters().delay_bound_ms.saturating_mul(2));
            let is_at_fault = is_outlier(excess_ms.max(peer.sync_ms.unwrap_or(0)), others.clone());
            let has_slow_answers = is_outlier(peer.answer_delay_ms, others.clone());
            let has_late_offer = is_outlier(peer.compute_offer_delay_ms(context), others.clone());
            if !peer.is_silent(context) {
                peer.overload_margin_ms = self.common_delay_ms.saturating_mul(COMMON_DELAY_FACTOR);
            }
            peer.is_slow = self.can_avoid_slow_holders && !peer.is_silent(context) && is_outlier(delay_ms, others);
            (peer.is_at_fault, peer.has_slow_answers) = (peer.is_slow && is_at_fault, peer.is_slow && has_slow_answers);
            peer.has_late_offer = peer.is_slow && has_late_offer;
            peer.slow_ms = match peer.is_slow {
                true => peer.slow_ms.saturating_add(elapsed_ms).min(MAX_SLOW_MS),
                false => peer.slow_ms.saturating_sub(elapsed_ms.div_ceil(RECOVERY_DIVISOR)),
            };
        }
    }

    fn update_common_delay(&mut self, context: &Context, elapsed_ms: u64, pause_ms: u64) {
        let mut delays_ms = Vec::from_iter(self.peers.values().map(|peer| peer.answer_delay_ms));
        delays_ms.sort_unstable();
        let lower_median_ms = delays_ms.get(delays_ms.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let sample_ms = lower_median_ms.max(context.view.queue_delay_ms).max(pause_ms).min(MIN_REPORT_MS);
        let decay_ms = self.common_delay_ms.saturating_mul(elapsed_ms).div_ceil(COMMON_DELAY_DECAY_MS);
        self.common_delay_ms = self.common_delay_ms.saturating_sub(decay_ms).max(sample_ms.saturating_sub(NOISE_MS));
    }
}

/// Compares with the upper median, so that of two others the slower one counts.
fn is_outlier(delay_ms: u64, mut others_ms: Vec<u64>) -> bool {
    others_ms.sort_unstable();
    let median_ms = others_ms.get(others_ms.len() / 2).copied().unwrap_or(0);
    delay_ms > median_ms.saturating_mul(SLOWNESS_FACTOR).saturating_add(SLOWNESS_MARGIN_MS)
}
