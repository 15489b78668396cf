//! Gives chain views and results to the operator's [`Holder`], and starts the work that it asks for.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use zinvault_holder::{Action, Event, Holder, HolderConfig};
use zinvault_ledger::ids::OperatorId;
use zinvault_wire::time::get_current_time_ms;

use crate::NodeContext;
use crate::audit::{Auditor, announce_version};
use crate::holder_handle::HolderHandle;
use crate::ingest::Ingest;
use crate::sealer::{Progress, Sealer};

/// A sealing job waits while this many versions are unreported.
const PROGRESS_QUEUE_LENGTH: usize = 64;

/// Creates the holder, which does nothing until [`spawn`].
pub(crate) fn create_holder(context: &NodeContext, operator_id: OperatorId) -> Arc<HolderHandle> {
    let config = HolderConfig { operator_id, signer: Box::new(context.keyring.clone()), secret_seed: rand::random() };
    let rate_limit = context.config.bandwidth.compute_work_rate();
    Arc::new(HolderHandle::new(Holder::new(0, config, context.chain.get_view()).with_rate_limit(rate_limit)))
}

pub(crate) fn spawn(
    context: &Arc<NodeContext>,
    holder: Arc<HolderHandle>,
    ingest: Arc<Ingest>,
    sealer: Arc<Sealer>,
    auditor: Arc<Auditor>,
) {
    let (progress_sender, progress_receiver) = mpsc::channel(PROGRESS_QUEUE_LENGTH);
    let driver = Driver { context: context.clone(), ingest, sealer, auditor, progress_sender, jobs: JoinSet::new() };
    context.spawn_service("holder", driver.run(holder, progress_receiver));
}

struct Driver {
    context: Arc<NodeContext>,
    ingest: Arc<Ingest>,
    sealer: Arc<Sealer>,
    auditor: Arc<Auditor>,
    progress_sender: mpsc::Sender<Progress>,
    jobs: JoinSet<Option<Event>>,
}

impl Driver {
    async fn run(
        mut self,
        holder: Arc<HolderHandle>,
        mut progress_receiver: mpsc::Receiver<Progress>,
    ) -> anyhow::Result<()> {
        let mut views = self.context.chain.subscribe();
        views.mark_changed();
        loop {
            let (actions, next_input) = holder.take_actions();
            actions.into_iter().for_each(|action| self.perform_action(action));
            let (mut versions, mut results) = (Vec::new(), Vec::new());
            tokio::select! {
                Some(progress) = progress_receiver.recv() => versions.push(progress),
                Some(result) = self.jobs.join_next() => results.extend(result?),
                result = views.changed() => result?,
                () = next_input => {}
            }
            while let Some(result) = self.jobs.try_join_next() {
                results.extend(result?);
            }
            // A job's last version must precede its result.
            versions.extend(std::iter::from_fn(|| progress_receiver.try_recv().ok()));
            let events = versions.into_iter().map(|progress| Event::VersionSealed(progress.into())).chain(results);
            let (events, view) = (Vec::from_iter(events), views.borrow_and_update().clone());
            if let Some((trace, own_id)) = self.context.saving_trace.as_ref().zip(self.context.operator_id) {
                trace.lock().record_inputs(own_id, &view, &events);
            }
            holder.query(|holder, now_ms| {
                holder.handle_view(now_ms, get_current_time_ms(), view);
                events.into_iter().for_each(|event| holder.handle_event(now_ms, event));
            });
        }
    }

    fn perform_action(&mut self, action: Action) {
        let (sealer, auditor) = (self.sealer.clone(), self.auditor.clone());
        match action {
            Action::Ingest(action) => {
                for job in self.ingest.clone().start_action(action) {
                    self.spawn_job(job.map(|event| event.map(Event::Ingest)));
                }
            }
            Action::SubmitBatch(batch) => drop(self.context.chain.queue_batch(batch)),
            Action::OfferTicket(offer) => self.spawn_job(sealer.offer_ticket(offer).map(|()| None)),
            Action::RetainVersions { volume_id, tip_height } => sealer.mark_active(volume_id, tip_height),
            Action::StartSealing { task, view, is_retry } => {
                self.spawn_job(sealer.start_task(task, view, is_retry, self.progress_sender.clone()));
            }
            Action::EncodeShards(task) => self.spawn_job(sealer.start_encoding(task)),
            Action::CancelSealing { volume_id } => sealer.cancel_task(volume_id),
            Action::SealRefreshWindow { view } => self.spawn_job(sealer.seal_refresh_window(view)),
            Action::FinishRefresh { volume_id, recorded, salt } => {
                self.spawn_job(sealer.finish_refresh(volume_id, recorded, salt));
            }
            Action::AnnounceVersion { volume_id, holder_id, version } => {
                self.spawn_job(announce_version(self.context.clone(), volume_id, holder_id, version).map(|()| None));
            }
            Action::RunSpotCheck { check, timeout_ms } => self.spawn_job(auditor.run_spot_check(check, timeout_ms)),
            Action::RunAppendCheck { check, timeout_ms } => self.spawn_job(auditor.run_append_check(check, timeout_ms)),
            Action::BuildAnswer { volume_id, obligation } => {
                self.spawn_job(auditor.build_answer(volume_id, obligation));
            }
            Action::FindVersions(versions) => self.spawn_job(auditor.find_versions(versions)),
            Action::ScanCopy { volume_id } => self.context.scan_requests.request_scan(volume_id),
            Action::ProbeOperators => {
                self.spawn_job(std::future::ready(Event::OperatorsProbed { reachable_ids: self.probe_operators() }));
            }
        }
    }

    fn spawn_job<T: Into<Option<Event>> + 'static>(&mut self, job: impl Future<Output = T> + Send + 'static) {
        self.jobs.spawn(job.map(Into::into));
    }

    fn probe_operators(&self) -> BTreeSet<OperatorId> {
        let view = self.context.chain.get_view();
        let (state, own_id) = (&view.tip.state, self.context.operator_id);
        let (network, mut reachable_ids) = (&self.context.network, BTreeSet::new());
        for operator in state.list_operators().filter(|operator| Some(operator.id) != own_id) {
            network.connect(operator.keys.transport_key);
            reachable_ids.extend(network.was_recently_connected(&operator.keys.transport_key).then_some(operator.id));
        }
        let all_ids = reachable_ids.iter().copied().chain(own_id).collect();
        self.context.stall_probe.record_result(view.finalized.block.height, all_ids);
        reachable_ids
    }
}
