//! Routes a holder's inputs to its duties, and collects their actions.
//!
//! A duty is a struct with up to three kinds of methods. `handle_tip` sees each new synced tip with the operator's
//! volumes that changed. Other `handle_*` methods take the results of its actions. `advance` runs after every group of
//! inputs, starts what is due, and sets its timers with [`Context::is_due`], so it must be cheap if nothing is due.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::records::OperatorAction;

use crate::attestation::{Attester, SealBatcher};
use crate::audit::{Answers, Inventory, SpotCheckKind, SpotChecks, StandbyChecks};
use crate::context::Context;
use crate::ingest::{Ingest, IngestState};
use crate::outbox::RecordOutbox;
use crate::sealing::Sealing;
use crate::shard_signer::ShardSigner;
use crate::{Action, Event, Signer};

/// The disk is reported as full below this fraction of a volume, and as free again at a whole volume.
const FULL_THRESHOLD_DIVISOR: u64 = 8;

/// The settings of one holder.
pub struct HolderConfig {
    pub operator_id: OperatorId,
    pub signer: Box<dyn Signer>,
    /// Selects the chunks of spot checks. It must be unpredictable to other operators, and new at every start.
    pub secret_seed: [u8; 32],
}

/// One operator's storage decisions. Every `now_ms` is the time of one monotonic clock with any origin.
///
/// After one or more inputs, call [`Self::poll_action`] until it returns `None`, and then [`Self::poll_timeout`].
pub struct Holder {
    context: Context,
    /// The last synced view whose tip the duties have handled.
    handled_view: Option<Arc<ChainView>>,
    has_new_input: bool,
    /// The start of the maintenance window that the first synced view had, and in which the node was thus restarted.
    restart_window_height: Option<Height>,
    ingest: IngestState,
    sealing: Sealing,
    attester: Attester,
    seal_batcher: SealBatcher,
    spot_checks: SpotChecks,
    standby_checks: StandbyChecks,
    answers: Answers,
    inventory: Inventory,
    shard_signer: ShardSigner,
    outbox: RecordOutbox,
}

impl Holder {
    /// Creates a holder that has no free disk space until the first [`Event::DiskMeasured`].
    pub fn new(now_ms: u64, config: HolderConfig, view: Arc<ChainView>) -> Self {
        let HolderConfig { operator_id, signer, secret_seed } = config;
        let context = Context {
            operator_id,
            signer,
            now_ms,
            unix_offset_ms: view.tip.state.timestamp_ms().wrapping_sub(now_ms),
            view,
            free_disk_bytes: 0,
            rate_limit: None,
            sync_ms: 0,
            sealing_wait_ms: 0,
            is_withdrawn: false,
            unrecordable_ids: BTreeSet::new(),
            actions: VecDeque::new(),
            timeout_ms: now_ms,
        };
        Self {
            handled_view: None,
            has_new_input: true,
            restart_window_height: None,
            ingest: IngestState::default(),
            sealing: Sealing::new(&context),
            attester: Attester::new(secret_seed),
            seal_batcher: SealBatcher::default(),
            spot_checks: SpotChecks::new(secret_seed),
            standby_checks: StandbyChecks::new(secret_seed),
            answers: Answers::default(),
            inventory: Inventory::default(),
            shard_signer: ShardSigner::default(),
            outbox: RecordOutbox::default(),
            context,
        }
    }

    /// Makes the holder take new copies at no more than `bytes_per_second`, and none below `min_sealing_rate`.
    pub fn with_rate_limit(mut self, bytes_per_second: Option<u64>) -> Self {
        self.context.rate_limit = bytes_per_second;
        self
    }

    /// Takes the engine's latest view, and the Unix time that corresponds to `now_ms`. Views may be skipped.
    pub fn handle_view(&mut self, now_ms: u64, unix_ms: u64, view: Arc<ChainView>) {
        self.handle_timeout(now_ms);
        self.context.unix_offset_ms = unix_ms.wrapping_sub(now_ms);
        self.context.view = view;
    }

    /// Takes the result of an action, or a measurement.
    pub fn handle_event(&mut self, now_ms: u64, event: Event) {
        self.handle_timeout(now_ms);
        let Self { context, sealing, outbox, .. } = self;
        match event {
            Event::Ingest(event) => Ingest { context, state: &mut self.ingest }.handle_event(event),
            Event::VersionSealed(version) => sealing.handle_version(version),
            Event::VersionSalvaged { record, prefix_proof } => {
                outbox.push_record(OperatorAction::RecordSalvage { record, prefix_proof });
            }
            Event::SealingFinished { volume_id, result } => sealing.handle_task_result(context, volume_id, result),
            Event::RefreshWindowFailed { challenge } => sealing.refresh.handle_window_failure(context, challenge),
            Event::RefreshFinished { volume_id, result } => sealing.handle_refresh_result(volume_id, result),
            Event::VersionAnnounced { volume_id, holder_id, version } => {
                self.attester.handle_announcement(context, (volume_id, holder_id), version);
            }
            Event::SpotCheckFinished { check, result } if matches!(check.kind, SpotCheckKind::Attestation { .. }) => {
                self.attester.handle_result(context, &check, result);
            }
            Event::SpotCheckFinished { check, result } if check.kind == SpotCheckKind::Standby => {
                self.standby_checks.handle_result(context, outbox, check, result);
            }
            Event::SpotCheckFinished { check, result } => {
                self.spot_checks.handle_result(context, outbox, &check, result);
            }
            Event::AppendCheckFinished { check, result } => self.attester.handle_append_result(&check, result),
            Event::AnswerBuilt { obligation_id, result } => {
                self.answers.handle_result(context, outbox, &mut self.inventory, obligation_id, result);
            }
            Event::VersionsSearched { missing_versions } => {
                self.inventory.handle_result(context, outbox, missing_versions);
            }
            Event::CopyScanned { volume_id, is_usable } => self.inventory.handle_scan(context, volume_id, is_usable),
            Event::ShardsEncoded { task, result } => self.shard_signer.handle_result(context, &task, result),
            Event::OperatorsProbed { reachable_ids } => sealing.handle_probe_result(context, &reachable_ids),
            Event::SyncMeasured { duration_ms } => context.sync_ms = duration_ms,
            Event::DiskMeasured { free_bytes } => {
                context.free_disk_bytes = free_bytes;
                report_disk_status(context, outbox);
            }
        }
    }

    /// Notes that time has passed. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now_ms: u64) {
        self.context.now_ms = self.context.now_ms.max(now_ms);
        self.has_new_input = true;
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        if std::mem::take(&mut self.has_new_input) {
            self.advance_duties();
        }
        self.context.actions.pop_front()
    }

    /// Returns the time at which to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> u64 {
        self.context.timeout_ms
    }

    /// Returns the calls that answer the requests of clients and of entry holders. They cause no action.
    pub fn access_ingest(&mut self, now_ms: u64) -> Ingest<'_> {
        self.context.now_ms = self.context.now_ms.max(now_ms);
        Ingest { context: &mut self.context, state: &mut self.ingest }
    }

    /// Returns the bytes that staged files and replicas may still take.
    pub fn get_free_disk_bytes(&self) -> u64 {
        self.context.free_disk_bytes
    }

    /// Returns the number of interim copies that were sealed during the current stall.
    pub fn get_interim_copy_count(&self) -> usize {
        self.sealing.stall_monitor.finished_count
    }

    fn advance_duties(&mut self) {
        self.context.timeout_ms = u64::MAX;
        Ingest { context: &mut self.context, state: &mut self.ingest }.advance(&mut self.outbox);
        self.sealing.advance(&mut self.context);
        if !self.context.view.is_synced() {
            return;
        }
        self.end_maintenance_after_restart();
        if let Some(changed_ids) = self.take_changed_volumes() {
            self.attester.handle_tip(&mut self.context, &changed_ids);
            self.spot_checks.handle_tip(&mut self.context, &changed_ids);
            self.inventory.handle_tip(&mut self.context, &changed_ids);
            self.standby_checks.handle_tip(&self.context, &changed_ids);
            self.answers.handle_tip();
            self.seal_batcher.handle_tip(&self.context);
        }
        let Self { context, outbox, .. } = self;
        for record in self.sealing.take_new_records() {
            self.seal_batcher.push_record(context, record);
        }
        self.attester.advance(context, outbox, &mut self.seal_batcher);
        self.seal_batcher.advance(context, &self.sealing);
        self.shard_signer.advance(context, outbox);
        self.standby_checks.advance(context);
        // It first drops the answers that no longer apply, so that they are built again.
        self.spot_checks.advance(context, outbox);
        self.inventory.report_unusable_copies(context, outbox);
        outbox.advance(context);
        self.answers.advance(context, outbox);
        self.inventory.advance(context);
    }

    fn end_maintenance_after_restart(&mut self) {
        let operator = self.context.tip().get_operator(&self.context.operator_id);
        let start_height = operator.and_then(|operator| operator.maintenance).map(|window| window.start_height);
        if self.handled_view.is_none() {
            self.restart_window_height = start_height;
        }
        let is_restart_window = start_height.is_some() && start_height == self.restart_window_height;
        if is_restart_window && operator.is_some_and(|operator| !operator.must_resume()) {
            self.outbox.push_record(OperatorAction::EndMaintenance);
        }
    }

    /// If the tip is new, returns the volumes that changed and that the operator is or was assigned to.
    fn take_changed_volumes(&mut self) -> Option<BTreeSet<VolumeId>> {
        let Context { view, operator_id, .. } = &self.context;
        match self.handled_view.replace(view.clone()) {
            Some(previous) if previous.tip.block == view.tip.block => None,
            Some(previous) => Some(view.tip.state.list_changed_volumes(&previous.tip.state, operator_id)),
            None => {
                let state = &view.tip.state;
                let volumes = state.list_operator_volumes(operator_id).chain(state.list_standby_volumes(operator_id));
                Some(volumes.map(|volume| volume.id).collect())
            }
        }
    }
}

/// Tells the ledger when the operator can take no more replicas, when it can again, and at what rate.
pub(crate) fn report_disk_status(context: &Context, outbox: &mut RecordOutbox) {
    let Some(operator) = context.tip().get_operator(&context.operator_id).filter(|_| context.view.is_synced()) else {
        return;
    };
    let (free_bytes, volume_bytes) = (context.free_disk_bytes, context.parameters().volume_bytes);
    let margin_bytes = if operator.is_disk_full { volume_bytes } else { volume_bytes / FULL_THRESHOLD_DIVISOR };
    let min_rate = context.parameters().min_sealing_rate;
    let bytes_per_second = context.rate_limit.map(|rate| rate.max(min_rate));
    if context.tip().rules().has_rate_limits && operator.get_rate_limit() != bytes_per_second {
        outbox.push_record(OperatorAction::ReportRateLimit { bytes_per_second });
    }
    let is_withdrawn = context.is_withdrawn || context.rate_limit.is_some_and(|rate| rate < min_rate);
    let is_full = is_withdrawn || free_bytes < operator.usage.backlog_bytes.saturating_add(margin_bytes);
    if is_full != operator.is_disk_full && outbox.push_record(OperatorAction::SetDiskFull(is_full)) {
        tracing::warn!(free_bytes, is_full, "reporting a change of the disk status to the ledger");
    }
}
