//! Drives each operator's [`Holder`]. It models how long the holder's actions take, and makes no decision.

mod append_checks;
mod audits;
mod ingest;
mod parity;
mod pool;
mod presealing;
mod sealing;
mod tickets;

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use zinvault_consensus::ChainView;
use zinvault_holder::ingest::{DealOffer, UploadId};
use zinvault_holder::{Action, Event as HolderEvent, Holder, HolderConfig, Signer};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::crypto::{PublicKey, SigningDigest};
use zinvault_ledger::records::KeyedSignature;

use self::append_checks::{AppendProver, AppendRequest};
use self::ingest::{OfferRequest, PendingUpload};
use self::pool::SealingPool;
use self::presealing::Presealing;
pub(super) use self::tickets::TicketCache;
pub(crate) use self::tickets::commit_to_ticket;
use super::events::Event;
use super::{NodeIndex, World, make_signer, trust_batch};

/// The free space of every simulated disk.
const FREE_DISK_BYTES: u64 = 1 << 50;

/// What an operator's storage side has in memory.
pub(super) struct HolderProcess {
    /// Tells this process's events from those of the node's earlier processes.
    id: u64,
    holder: Holder,
    /// The time of the one timeout event that is not obsolete.
    timeout_ms: Option<u64>,
    pool: SealingPool,
    presealing: Presealing,
    append_prover: AppendProver,
    uploads: BTreeMap<UploadId, PendingUpload>,
}

/// A scheduled step of a [`HolderProcess`].
pub(super) enum HolderInput {
    Timeout,
    PoolStep,
    Offer(Box<OfferRequest>),
    /// Files that a co-holder forwards to a standby.
    StandbyCopy {
        sender: NodeIndex,
        offer: DealOffer,
    },
    /// Without a request, the waiting ones are considered again.
    AppendRequest(Option<Box<AppendRequest>>),
    Event(Box<HolderEvent>),
}

/// Attaches the operator's key. The simulated backend does not verify the signature.
struct KeyOnlySigner(PublicKey);

impl Signer for KeyOnlySigner {
    fn sign_digest(&self, _: &SigningDigest) -> KeyedSignature {
        make_signer(self.0)
    }

    fn trust_batch(&self, batch: Batch) -> VerifiedBatch {
        trust_batch(batch)
    }
}

impl World {
    /// Gives an input to the holder of node `index`, with the virtual time. Returns `None` if it is not running.
    pub fn call_holder<T>(&mut self, index: NodeIndex, give_input: impl FnOnce(&mut Holder, u64) -> T) -> Option<T> {
        let now_ms = self.now_ms();
        let _span = tracing::debug_span!("node", index, time_ms = now_ms).entered();
        self.mark_active(index);
        Some(give_input(&mut self.get_holder_process(index)?.holder, now_ms))
    }

    /// Gives `event` to the holder of node `index` after `delay_ms`, unless its process has ended by then.
    pub fn schedule_holder_event(&mut self, index: NodeIndex, delay_ms: u64, event: HolderEvent) {
        self.schedule_holder_input(index, delay_ms, HolderInput::Event(Box::new(event)));
    }

    fn deliver_holder_event(&mut self, index: NodeIndex, event: HolderEvent) {
        self.call_holder(index, |holder, now_ms| holder.handle_event(now_ms, event));
    }

    fn schedule_holder_input(&mut self, index: NodeIndex, delay_ms: u64, input: HolderInput) {
        if let Some(process) = self.nodes[index].process.as_ref().and_then(|process| process.holder.as_ref()) {
            self.events.schedule(delay_ms, Event::Holder { index, process_id: process.id, input });
        }
    }

    fn get_holder_process(&mut self, index: NodeIndex) -> Option<&mut HolderProcess> {
        self.nodes[index].process.as_mut().filter(|process| process.deferred_events.is_none())?.holder.as_mut()
    }

    pub(super) fn handle_holder_input(&mut self, index: NodeIndex, process_id: u64, input: HolderInput) {
        let now_ms = self.now_ms();
        let Some(process) = self.get_holder_process(index).filter(|process| process.id == process_id) else { return };
        match input {
            HolderInput::Timeout => {
                if process.timeout_ms.take_if(|timeout_ms| *timeout_ms <= now_ms).is_some() {
                    self.call_holder(index, Holder::handle_timeout);
                }
            }
            HolderInput::PoolStep => self.handle_pool_step(index),
            HolderInput::Offer(request) => self.receive_offer(index, *request),
            HolderInput::StandbyCopy { sender, offer } => self.receive_standby_copy(index, sender, &offer),
            HolderInput::AppendRequest(request) => self.answer_append_requests(index, request.map(|it| *it)),
            HolderInput::Event(event) => self.deliver_holder_event(index, *event),
        }
    }

    /// Passes a new view of node `index` to its holder, which starts with the first one.
    pub(super) fn give_view_to_holder(&mut self, index: NodeIndex, view: &Arc<ChainView>) {
        let (now_ms, node) = (self.events.now_ms(), &mut self.nodes[index]);
        let unix_ms = node.read_unix_ms(now_ms);
        let (Some(operator_id), Some(process)) = (node.operator_id, &mut node.process) else { return };
        let process = process.holder.get_or_insert_with(|| {
            let signer = Box::new(KeyOnlySigner(node.keyring.public_key()));
            let config = HolderConfig { operator_id, signer, secret_seed: self.random.random() };
            let mut holder = Holder::new(now_ms, config, view.clone());
            holder.handle_event(now_ms, HolderEvent::DiskMeasured { free_bytes: FREE_DISK_BYTES });
            HolderProcess {
                id: self.random.random(),
                holder,
                timeout_ms: None,
                pool: SealingPool::default(),
                presealing: Presealing::new(now_ms, node.sealing_rate / 1_000),
                append_prover: AppendProver::default(),
                uploads: BTreeMap::new(),
            }
        });
        process.holder.handle_view(now_ms, unix_ms, view.clone());
    }

    /// Returns the holder's next action. After the last one, it schedules the holder's timeout.
    pub(crate) fn poll_holder_action(&mut self, index: NodeIndex) -> Option<Action> {
        let now_ms = self.now_ms();
        let process = self.get_holder_process(index)?;
        let (action, timeout_ms) = (process.holder.poll_action(), process.holder.poll_timeout());
        if action.is_none() && timeout_ms < process.timeout_ms.unwrap_or(u64::MAX) {
            process.timeout_ms = Some(timeout_ms);
            self.schedule_holder_input(index, timeout_ms.saturating_sub(now_ms), HolderInput::Timeout);
        }
        action
    }

    /// Performs an action as the holder of node `index`.
    pub fn perform_holder_action(&mut self, index: NodeIndex, action: Action) {
        match action {
            Action::Ingest(action) => self.perform_ingest_action(index, action),
            Action::SubmitBatch(batch) => {
                self.call_engine(index, |engine, now_ms| drop(engine.submit_batch(now_ms, batch)));
            }
            Action::OfferTicket(offer) => self.offer_upload_ticket(index, offer),
            // Simulated disks delete nothing.
            Action::RetainVersions { .. } => {}
            Action::StartSealing { task, view, is_retry } => self.start_sealing(index, &task, &view, is_retry),
            Action::EncodeShards(task) => self.encode_shards(index, task),
            Action::CancelSealing { volume_id } => self.cancel_sealing(index, volume_id),
            Action::SealRefreshWindow { view } => self.seal_refresh_window(index, &view),
            Action::FinishRefresh { volume_id, recorded, salt } => {
                self.finish_refresh(index, volume_id, recorded, salt);
            }
            Action::AnnounceVersion { volume_id, holder_id, version } => {
                self.announce_version(index, volume_id, &holder_id, version)
            }
            Action::RunSpotCheck { check, timeout_ms } => self.run_spot_check(index, check, timeout_ms),
            Action::RunAppendCheck { check, timeout_ms } => self.run_append_check(index, check, timeout_ms),
            Action::BuildAnswer { volume_id, obligation } => self.build_answer(index, volume_id, &obligation),
            Action::FindVersions(mut versions) => {
                versions.retain(|(_, version)| !self.nodes[index].disk.files.has_version(version));
                self.deliver_holder_event(index, HolderEvent::VersionsSearched { missing_versions: versions });
            }
            Action::ScanCopy { volume_id } => {
                self.deliver_holder_event(index, HolderEvent::CopyScanned { volume_id, is_usable: true });
            }
            Action::ProbeOperators => {
                let peers = (0..self.nodes.len()).filter(|&peer| peer != index && self.can_exchange(index, peer));
                let reachable_ids = peers.filter_map(|peer| self.nodes[peer].operator_id).collect();
                self.deliver_holder_event(index, HolderEvent::OperatorsProbed { reachable_ids });
            }
        }
    }
}
