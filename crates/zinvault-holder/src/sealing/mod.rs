//! Keeps the operator's replicas equal to what the ledger assigns, and derives lottery tickets from that work.
//!
//! A *round* is the time on top of one tip and challenge. Each round plans its tasks anew (`plan`), runs them in order
//! of urgency (`scheduler`), seals one `refresh` window, and signs `records` for the durable results.

mod decoding;
mod plan;
mod presealing;
mod records;
mod refresh;
mod repair_progress;
mod scheduler;
mod stall_monitor;
mod work_class;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_ledger::ids::{OperatorId, VolumeId};

pub use self::decoding::list_decoding_peers;
pub use self::plan::{
    SealingTask, TaskKind, build_seal_record, get_sealing_window_ms, list_sources, plan_sealing_tasks,
};
pub use self::presealing::{SealerRole, find_preseal_timeout_ms, should_preseal};
use self::records::SealRecords;
pub(crate) use self::records::{NewRecord, sign_seal_batch};
pub use self::records::{SealedVersion, TicketOffer, UploadTicket};
use self::refresh::Refresh;
use self::scheduler::Scheduler;
use self::stall_monitor::StallMonitor;
pub use self::work_class::{WorkClass, get_commit_interval_ms};
use crate::context::Context;

pub(crate) struct Sealing {
    /// The first view of the current round.
    round_view: Option<Arc<ChainView>>,
    scheduler: Scheduler,
    /// The latest durable version of each volume that has a task in this round.
    versions: BTreeMap<VolumeId, SealedVersion>,
    records: SealRecords,
    pub refresh: Refresh,
    pub stall_monitor: StallMonitor,
}

impl Sealing {
    pub fn new(context: &Context) -> Self {
        Self {
            round_view: None,
            scheduler: Scheduler::default(),
            versions: BTreeMap::new(),
            records: SealRecords::default(),
            refresh: Refresh::default(),
            stall_monitor: StallMonitor::new(context),
        }
    }

    /// Returns the records that wait for a batch.
    pub fn take_new_records(&mut self) -> Vec<NewRecord> {
        std::mem::take(&mut self.records.unbatched_records)
    }

    /// Lists the volumes whose upload task started in this round and is still running.
    pub fn list_new_upload_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.scheduler.list_new_upload_volumes()
    }

    pub fn handle_version(&mut self, version: SealedVersion) {
        self.records.handle_new_version();
        self.refresh.handle_new_version();
        self.versions.insert(version.volume_id, version);
    }

    pub fn handle_task_result(&mut self, context: &Context, volume_id: VolumeId, result: Result<(), String>) {
        if let Some(task) = self.scheduler.handle_result(context, volume_id, result) {
            self.stall_monitor.record_finished_task(&task);
        }
    }

    pub fn handle_refresh_result(&mut self, volume_id: VolumeId, result: Result<SealedVersion, String>) {
        self.records.handle_new_version();
        self.refresh.handle_result(volume_id, result);
    }

    pub fn handle_probe_result(&mut self, context: &Context, reachable_ids: &BTreeSet<OperatorId>) {
        if let Some(tasks) = self.stall_monitor.plan_unfinished_tasks(context, reachable_ids) {
            self.scheduler.replace_interim_tasks(context, tasks);
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        // A node that restarts during a stall may find too few peers to become synced.
        let is_stalled = self.stall_monitor.detect_stall(context);
        if !context.view.is_synced() && !is_stalled {
            return;
        }
        let get_round_id = |view: &ChainView| (view.tip.block, view.challenge);
        if self.round_view.as_deref().map(get_round_id) != Some(get_round_id(&context.view)) {
            self.start_round(context);
        }
        self.refresh.advance(context);
        self.scheduler.advance(context);
        let versions = self.versions.values().chain(self.refresh.list_versions());
        self.records.advance(context, versions, &self.scheduler);
    }

    fn start_round(&mut self, context: &mut Context) {
        let previous_view = self.round_view.replace(context.view.clone()).unwrap_or_else(|| context.view.clone());
        self.scheduler.start_round(context);
        // A finished version is looked up again in each round, since healing may have retired it.
        self.versions.retain(|volume_id, _| self.scheduler.is_running(*volume_id));
        self.refresh.start_round(context, &previous_view);
        self.records.start_round(context, &previous_view);
    }
}
