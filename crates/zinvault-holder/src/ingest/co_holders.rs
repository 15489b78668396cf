//! Which co-holders are asked for acknowledgements, and when a silent or slow one is reported to the ledger.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::volume::Volume;
use zinvault_wire::{ErrorCode, WireError};

use super::co_holder_probes::{CoHolderProbes, Findings};
use super::slow_disk::SlowDisk;
use crate::context::Context;
use crate::holder::report_disk_status;
use crate::outbox::RecordOutbox;

/// A co-holder is avoided for a time unit after a failure. Consecutive failures double that up to this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 3;
/// The consecutive failures before a co-holder can count as silent.
const MIN_FAILURE_COUNT: u32 = 3;
/// The time units without an acknowledgement after which a co-holder that always says it is busy counts as silent.
const BUSY_SILENCE_UNITS: u64 = 3;
/// Lower bounds for profiles with a short time unit, since a loaded machine is no faster in those.
const MIN_BUSY_SILENCE_MS: u64 = 30_000;
const MIN_SILENCE_MS: u64 = 5_000;

/// A co-holder's failures since its last acknowledgement.
struct Silence {
    start_ms: u64,
    failure_count: u32,
    backoff_count: u32,
    has_failed_request: bool,
}

#[derive(Default)]
pub(super) struct CoHolders {
    /// The time until which a co-holder is not asked to acknowledge bulk (`true`) or other files.
    backoff_ends_ms: BTreeMap<(OperatorId, bool), u64>,
    silences: BTreeMap<OperatorId, Silence>,
    /// The co-holders whose latest failure has made them silent.
    unreported_ids: BTreeSet<OperatorId>,
    /// The block timestamps until which this holder's reports of failed sealers count.
    report_expiries_ms: BTreeMap<(VolumeId, OperatorId), u64>,
    pub probes: CoHolderProbes,
    slow_disk: SlowDisk,
}

impl CoHolders {
    /// Refuses uploads to `volume` while the probes show that one of its holders is silent or slow, or while it lags.
    pub fn check_conditions(&self, context: &Context, volume: &Volume) -> Result<(), WireError> {
        if self.probes.is_lagging(context, volume.id) {
            let message = format!("volume {} saves its deals later than the other volumes", volume.id);
            return Err(WireError::new(ErrorCode::NoWritableVolume, message));
        }
        let find_fault = |id: OperatorId| match id == context.operator_id {
            true => self.probes.is_slow_disk(context.sync_ms).then_some((id, "slow")),
            false => Some((id, self.probes.find_fault(context, &id)?)),
        };
        volume.holder_ids().into_iter().find_map(find_fault).map_or(Ok(()), |(id, fault)| {
            Err(WireError::new(ErrorCode::NoWritableVolume, format!("holder {id} of volume {} is {fault}", volume.id)))
        })
    }

    /// Returns whether the co-holder may be asked now.
    pub fn check_availability(&mut self, context: &Context, id: OperatorId, is_bulk: bool, is_connected: bool) -> bool {
        if is_connected {
            // A reboot is forgotten. Failed requests are not, or reconnecting would hide them.
            self.silences.extract_if(id..=id, |_, silence| !silence.has_failed_request).for_each(drop);
        } else {
            self.count_failure(context, id, context.now_ms, false);
        }
        is_connected && !self.is_backing_off(context, id, is_bulk)
    }

    pub fn record_acknowledgement(&mut self, id: &OperatorId) {
        self.silences.remove(id);
    }

    /// Takes the failure of a request that was sent at `start_ms`.
    ///
    /// A busy co-holder may have refused only one account, whose uploads must not exclude those of the others.
    pub fn record_refusal(&mut self, context: &Context, id: OperatorId, start_ms: u64, is_bulk: bool, is_busy: bool) {
        let starts_backoff = !is_busy && !self.is_backing_off(context, id, is_bulk);
        let silence = self.count_failure(context, id, start_ms, is_busy);
        silence.has_failed_request = true;
        if starts_backoff {
            let factor = 2u64.pow(silence.backoff_count.min(MAX_BACKOFF_DOUBLINGS));
            silence.backoff_count = silence.backoff_count.saturating_add(1);
            self.backoff_ends_ms
                .insert((id, is_bulk), context.add_delay(context.time_unit_ms().saturating_mul(factor)));
        }
    }

    /// Probes the other sealers, and reports those that are silent or slow to the ledger.
    pub fn advance(&mut self, context: &mut Context, outbox: &mut RecordOutbox) {
        let Findings { failed_sealers, certain_ids } = self.probes.advance(context);
        for (volume_id, sealer_id) in failed_sealers.into_iter().filter(|_| context.tip().rules().releases_on_reports) {
            if let Some(volume) = context.tip().get_volume(volume_id) {
                self.report_failed_sealer(context, outbox, volume, sealer_id);
            }
        }
        self.slow_disk.advance(context, &self.probes);
        if std::mem::replace(&mut context.is_withdrawn, self.slow_disk.is_withdrawn()) != context.is_withdrawn {
            report_disk_status(context, outbox);
        }
        let state = context.tip();
        for holder_id in certain_ids.into_iter().chain(std::mem::take(&mut self.unreported_ids)) {
            let closing = self.probes.volumes.keys().filter_map(|id| state.get_volume(*id)).filter(|it| !it.is_open());
            for volume in state.list_open_volumes().chain(closing.filter(|it| it.takes_failure_reports())) {
                if [context.operator_id, holder_id].iter().all(|id| volume.holder_ids().contains(id))
                    && !volume.silence_reports.contains(&(context.operator_id, holder_id))
                    && outbox.push_record(OperatorAction::ReportSilentHolder { volume_id: volume.id, holder_id })
                {
                    let fault = self.probes.find_fault(context, &holder_id).unwrap_or("refusing uploads");
                    tracing::info!(volume_id = volume.id, %holder_id, fault, "reporting a co-holder");
                    // While the request is open, senders skip its later volumes, and it is not drawn as a standby.
                    if fault == "silent" && state.may_request_heartbeat(&holder_id, state.height()) {
                        outbox.push_record(OperatorAction::RequestHeartbeats(vec![holder_id]));
                    }
                }
            }
        }
    }

    fn report_failed_sealer(
        &mut self,
        context: &Context,
        outbox: &mut RecordOutbox,
        volume: &Volume,
        sealer_id: OperatorId,
    ) {
        let (timestamp_ms, volume_id) = (context.tip().timestamp_ms(), volume.id);
        self.report_expiries_ms.retain(|_, expiry_ms| timestamp_ms < *expiry_ms);
        if volume.takes_failure_reports()
            && volume.holder_ids().contains(&context.operator_id)
            && volume.list_sealer_ids().any(|id| id == sealer_id)
            && let Entry::Vacant(entry) = self.report_expiries_ms.entry((volume_id, sealer_id))
        {
            entry.insert(timestamp_ms.saturating_add(context.parameters().get_failure_report_lifetime_ms()));
            outbox.push_record(OperatorAction::ReportFailedSealer { volume_id, sealer_id, timestamp_ms });
            let fault = self.probes.find_fault(context, &sealer_id).unwrap_or("late");
            tracing::info!(volume_id, %sealer_id, fault, "reporting a failed sealer");
        }
    }

    fn is_backing_off(&self, context: &Context, id: OperatorId, is_bulk: bool) -> bool {
        self.backoff_ends_ms.get(&(id, is_bulk)) > Some(&context.now_ms)
    }

    fn count_failure(&mut self, context: &Context, id: OperatorId, start_ms: u64, is_busy: bool) -> &mut Silence {
        let first_failure = Silence { start_ms, failure_count: 0, backoff_count: 0, has_failed_request: false };
        let silence = self.silences.entry(id).or_insert(first_failure);
        silence.failure_count = silence.failure_count.saturating_add(1);
        // While the chain is paused, this operator may be the one that is cut off.
        if context.view.pause_reason.is_some() {
            silence.start_ms = context.now_ms;
        }
        let min_start_ms = self.probes.quorum.partition_end_ms.max(self.probes.get_long_pause_end_ms(context));
        silence.start_ms = silence.start_ms.max(min_start_ms);
        if silence.failure_count >= MIN_FAILURE_COUNT
            && context.now_ms.saturating_sub(silence.start_ms) >= get_silence_timeout_ms(context, is_busy)
        {
            self.unreported_ids.insert(id);
        }
        silence
    }
}

/// A silent holder blocks a large part of all uploads, so it is reported sooner than a busy one.
fn get_silence_timeout_ms(context: &Context, is_busy: bool) -> u64 {
    if is_busy {
        context.time_unit_ms().saturating_mul(BUSY_SILENCE_UNITS).max(MIN_BUSY_SILENCE_MS)
    } else {
        (context.time_unit_ms() / 2).max(MIN_SILENCE_MS)
    }
}
