//! `GET /v1/saving-events` of a local network's operator: when its volumes' deals passed each step on their way to `Saved`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zinvault_consensus::ChainView;
use zinvault_holder::Event;
use zinvault_holder::audit::SpotCheckKind;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::volume::Volume;
use zinvault_wire::time::get_current_time_ms;

use crate::NodeContext;

/// A quarter of an hour of a volume at its full rate, in 16 MiB.
const MAX_EVENT_COUNT: usize = 1 << 18;
/// Beyond this many known lengths, those of the oldest volumes are forgotten.
const MAX_LENGTH_COUNT: usize = 1 << 14;

/// A step of one sealer's copy. Only holders trace the steps from `Checked` on, for every sealer of their volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SavingStep {
    /// The sealer has adopted the deals' block.
    Adopted,
    /// Its copy is synced.
    Stored,
    /// The tracing holder's check of the copy has passed.
    Checked,
    /// A block has the holder's seal record.
    HolderRecorded,
    HolderAttested,
    StandbyRecorded,
    StandbyAttested,
    /// The sealer is the tracing holder itself.
    Saved,
}

/// At `time_ms` on the node's wall clock, `step` covered the first `chunk_count` chunks.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SavingEvent {
    pub time_ms: u64,
    pub volume_id: VolumeId,
    pub sealer_id: OperatorId,
    pub step: SavingStep,
    pub chunk_count: u64,
}

#[derive(Default)]
pub(crate) struct SavingTrace {
    events: VecDeque<SavingEvent>,
    /// The greatest `chunk_count` among the events.
    lengths: BTreeMap<(VolumeId, OperatorId, SavingStep), u64>,
    view: Option<Arc<ChainView>>,
}

impl SavingTrace {
    /// Records what the holder of `own_id` is about to be given.
    pub fn record_inputs(&mut self, own_id: OperatorId, view: &Arc<ChainView>, events: &[Event]) {
        if let Some(previous) = self.view.replace(view.clone()).filter(|it| it.tip.block != view.tip.block) {
            let state = &view.tip.state;
            let changed_ids = state.list_changed_volumes(&previous.tip.state, &own_id);
            for volume in changed_ids.into_iter().filter_map(|volume_id| state.get_volume(volume_id)) {
                if volume.has_waiting_receipts() || self.lengths.contains_key(&(volume.id, own_id, SavingStep::Adopted))
                {
                    self.record_volume(own_id, volume);
                }
            }
        }
        for event in events {
            match event {
                Event::VersionSealed(version) => {
                    self.record_step(version.volume_id, own_id, SavingStep::Stored, version.chunk_count);
                }
                Event::AppendCheckFinished { check, result: Some(_) } => {
                    self.record_step(check.volume_id, check.holder_id, SavingStep::Checked, check.prefix.chunk_count);
                }
                Event::SpotCheckFinished { check, result: Ok(()) }
                    if matches!(check.kind, SpotCheckKind::Attestation { .. }) =>
                {
                    let chunk_count = check.version.sealed_chunk_count;
                    self.record_step(check.volume_id, check.holder_id, SavingStep::Checked, chunk_count);
                }
                _ => {}
            }
        }
    }

    fn record_volume(&mut self, own_id: OperatorId, volume: &Volume) {
        self.record_step(volume.id, own_id, SavingStep::Adopted, volume.prefix.chunk_count);
        if !volume.holder_ids().contains(&own_id) {
            return;
        }
        for (replicas, recorded_step, attested_step) in [
            (volume.holders(), SavingStep::HolderRecorded, SavingStep::HolderAttested),
            (&volume.standby_replicas[..], SavingStep::StandbyRecorded, SavingStep::StandbyAttested),
        ] {
            for replica in replicas {
                self.record_step(volume.id, replica.operator_id, recorded_step, replica.version.sealed_chunk_count);
                self.record_step(volume.id, replica.operator_id, attested_step, replica.attested_chunk_count());
            }
        }
        self.record_step(volume.id, own_id, SavingStep::Saved, volume.saved_prefix.chunk_count);
    }

    fn record_step(&mut self, volume_id: VolumeId, sealer_id: OperatorId, step: SavingStep, chunk_count: u64) {
        let length = self.lengths.entry((volume_id, sealer_id, step)).or_default();
        if chunk_count > *length {
            *length = chunk_count;
            if self.events.len() == MAX_EVENT_COUNT {
                self.events.pop_front();
            }
            self.events.push_back(SavingEvent {
                time_ms: get_current_time_ms(),
                volume_id,
                sealer_id,
                step,
                chunk_count,
            });
        }
        if self.lengths.len() > MAX_LENGTH_COUNT {
            self.lengths.pop_first();
        }
    }
}

/// Only a node with a `[devnet]` section has a trace.
pub(crate) type SharedSavingTrace = Option<Arc<Mutex<SavingTrace>>>;

pub(crate) fn build_router(context: &NodeContext) -> Router {
    let Some(trace) = context.saving_trace.clone() else { return Router::new() };
    Router::new().route("/v1/saving-events", get(async move || Json(trace.lock().events.clone())))
}
