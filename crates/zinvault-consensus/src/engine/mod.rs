//! The consensus state machine of one node. See `docs/protocol/consensus.md`.

mod admission;
mod batches;
mod candidates;
mod catch_up;
mod chain;
mod clock;
mod clock_step;
mod data_upgrade;
mod diagnosis;
mod finalize;
mod flooding;
mod import;
mod mesh_links;
mod pace;
mod pending;
mod pool;
mod presence;
mod produce;
mod pull;
mod restart;
mod restore;
mod retired;
mod routing;
#[cfg(test)]
mod tests;
mod timing;
mod tree;
mod upgrade;
mod witness;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::{Height, Tick};
use zinvault_ledger::light::FinalityProof;
use zinvault_seal::Hash;

use self::candidates::EarlyCandidate;
use self::chain::Chain;
use self::clock_step::PendingStep;
pub use self::data_upgrade::{PlanError, StoppedChain, UpgradePlan, UpgradeWrites, VerifiedPlan};
use self::diagnosis::Diagnosis;
use self::pending::PendingBlock;
use self::pool::Pool;
pub use self::pool::PoolUsage;
use self::produce::Production;
use self::pull::BatchRequest;
pub use self::restore::RestoreError;
use self::timing::Timing;
use self::tree::TreeNode;
use self::upgrade::ReadinessTable;
pub use self::upgrade::UpgradeStatus;
use crate::action::{Action, PeerId};
use crate::backend::{Backend, RealBackend};
use crate::chain_block::ChainBlock;
use crate::delay_probe::DelayProbe;
use crate::finality::{Delivery, Finality, Precommit, RoundSnapshot};
use crate::lag::{VoteStep, WitnessLatency};
use crate::mesh::{DeliveryHealth, FloodQueue, MeshLinks};
use crate::message::{Message, MessageError, Verdict};
use crate::peers::Peers;
use crate::storage::SigningMark;
use crate::sync::Synchronizer;
use crate::view::{ChainPoint, ChainView, NodeFault, PauseReason, PeerProgress, UnsyncedReason};

/// The parts of a [`ChainView`] that determine the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct ViewKey {
    tip: BlockRef,
    witness: Option<WitnessProof>,
    finalized: BlockRef,
    unsynced_reason: Option<UnsyncedReason>,
    pause_reason: Option<PauseReason>,
    fault: Option<NodeFault>,
    certified: BlockRef,
    /// Set only during a pause, so that a precommit causes no new view otherwise.
    uncertified_precommit: Option<Precommit>,
    is_abstaining: bool,
    readiness_revision: u64,
    queue_delay_ms: u64,
    proven_height: Height,
    has_all_peer_blocks: bool,
}

/// One node's lottery, witnessing, fork choice, finality and sync.
///
/// Every input takes `now_ms`, a monotonic clock in milliseconds. The Unix time is that clock plus the offset of
/// [`Engine::set_unix_offset`]. After an input, the host drains [`Engine::poll_action`], and then reads
/// [`Engine::poll_view`] and [`Engine::poll_timeout`].
pub struct Engine<B: Backend = RealBackend> {
    chain: Chain<B>,
    timing: Timing,
    finality: Finality,
    /// The last final block with the state that its header commits to, also at the base of a restart.
    finalized: ChainPoint,
    finality_proof: Option<Arc<FinalityProof>>,
    /// The blocks above `finalized` up to the tree's root, if that is the uncertified base of a restart.
    adopted_blocks: Vec<(Arc<ChainBlock>, WitnessProof)>,
    /// The latest blocks up to the tree's root, lowest first.
    recent_final_blocks: VecDeque<(Arc<ChainBlock>, WitnessProof)>,
    /// The height and the tick of the last snapshot.
    snapshot_position: (Height, Tick),
    /// The length of the batches in the final blocks above the snapshot.
    replay_bytes: usize,
    fork_choice_base: BlockRef,
    tip: BlockRef,
    tip_since_ms: u64,
    /// The blocks whose batches the pool counts as included.
    best_branch: Vec<Arc<ChainBlock>>,
    pending_blocks: BTreeMap<BlockRef, PendingBlock>,
    /// The latest blocks that did not apply, so that they are not downloaded and applied again.
    invalid_hashes: VecDeque<Hash>,
    /// The latest blocks that the finality component or a download asked for.
    requested_hashes: VecDeque<Hash>,
    /// The latest candidates that the node has built during its abstention.
    fresh_hashes: VecDeque<Hash>,
    pool: Pool,
    held_requests: Vec<BatchRequest>,
    readiness: ReadinessTable,
    production: Option<Production>,
    /// Oldest first.
    early_candidates: VecDeque<EarlyCandidate>,
    witness_latency: WitnessLatency,
    vote_step: VoteStep,
    delay_probe: DelayProbe,
    mesh_links: MeshLinks,
    mesh_health: DeliveryHealth,
    floods: FloodQueue,
    mark: SigningMark,
    stored_rounds: Option<Arc<RoundSnapshot>>,
    peers: Peers,
    sync: Synchronizer,
    diagnosis: Diagnosis,
    pending_step: Option<PendingStep>,
    is_halted: bool,
    now_ms: u64,
    /// When [`Engine::advance`] has work to do without a further input.
    wake_ms: u64,
    actions: VecDeque<Action>,
    polled_view: Option<ViewKey>,
}

impl<B: Backend> Engine<B> {
    /// Handles a message from `peer`. The engine does not recognize repeated gossip; the transport must drop it.
    pub fn handle_message(&mut self, now_ms: u64, peer: PeerId, delivery: Delivery, message: &Message) -> Verdict {
        if delivery == Delivery::Gossip && message.get_topic().is_none() {
            return Verdict::Reject(MessageError::NotGossip);
        }
        // A halted node still hands out the conflicting certificates.
        if self.is_halted && !matches!(message, Message::Finality(_)) {
            return Verdict::Ignore;
        }
        self.handle_input(now_ms, |engine| {
            engine.dispatch_message(peer, delivery, message).unwrap_or_else(Verdict::Reject)
        })
    }

    /// Handles a new connection.
    pub fn handle_peer_connected(&mut self, now_ms: u64, peer: PeerId) {
        self.handle_input(now_ms, |engine| {
            if engine.peers.by_id.is_empty() {
                engine.diagnosis.last_status_ms = now_ms;
            }
            engine.peers.insert_peer(peer);
            engine.send_status(peer, true);
        });
    }

    /// Handles the loss of the last connection to `peer`.
    pub fn handle_peer_disconnected(&mut self, now_ms: u64, peer: PeerId) {
        self.handle_input(now_ms, |engine| {
            engine.call_synchronizer(|sync, context| sync.remove_peer(context, peer));
            engine.mesh_links.remove_peer(&peer);
            engine.wake_now();
        });
    }

    /// Records that the next input has waited for `wait_ms`. Call this before every input, timeouts included.
    pub fn record_queue_delay(&mut self, now_ms: u64, wait_ms: u64) {
        self.chain.queue_delay.record_wait(now_ms, wait_ms);
    }

    /// Computes the `wait_ms` for [`Self::record_queue_delay`] from the sender and the wait of each of the next messages.
    pub fn combine_message_waits(&mut self, now_ms: u64, waits_ms: impl Iterator<Item = (PeerId, u64)>) -> u64 {
        let weights = &self.peers.voter_weights.by_peer;
        let messages = waits_ms.filter_map(|(peer, wait_ms)| Some((peer, *weights.get(&peer)?, wait_ms)));
        self.chain.queue_delay.combine_waits(now_ms, self.timing.time_unit_ms, messages)
    }

    /// Call this at [`Engine::poll_timeout`]. An early call is harmless.
    pub fn handle_timeout(&mut self, now_ms: u64) {
        self.handle_input(now_ms, |engine| {
            let is_due = |timeout_ms: Option<u64>| timeout_ms.is_some_and(|timeout_ms| timeout_ms <= now_ms);
            // Exchanges are frequent, and need no pass over all other work.
            let is_exchange_due = is_due(engine.floods.poll_timeout());
            if !is_exchange_due || is_due(engine.finality.poll_timeout()) {
                engine.wake_now();
            }
            if is_exchange_due {
                engine.exchange_floods();
            }
        });
    }

    /// Returns when [`Engine::handle_timeout`] must be called next.
    pub fn poll_timeout(&self) -> u64 {
        [self.finality.poll_timeout(), self.floods.poll_timeout()].into_iter().flatten().fold(self.wake_ms, u64::min)
    }

    /// Returns the time before which a [`crate::MeshMessage::Flood`] is only queued, unless a block needs it. The host
    /// may keep floods until then, but passes them in before any later direct message.
    pub fn get_next_exchange_ms(&self) -> u64 {
        self.floods.next_exchange_ms
    }

    /// Takes the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns the view if it has changed since the last call.
    pub fn poll_view(&mut self) -> Option<Arc<ChainView>> {
        let key = self.get_view_key();
        (self.polled_view.replace(key) != Some(key)).then(|| self.build_view())
    }

    /// Builds the current view.
    pub fn build_view(&self) -> Arc<ChainView> {
        let ViewKey {
            unsynced_reason, pause_reason, fault, is_abstaining, queue_delay_ms, has_all_peer_blocks, ..
        } = self.get_view_key();
        let tip = self.tip_node();
        let final_blocks = self.recent_final_blocks.iter().map(|(block, _)| block);
        Arc::new(ChainView {
            unsynced_reason,
            pause_reason,
            fault,
            is_abstaining,
            upgrade: self.get_upgrade_status(),
            queue_delay_ms,
            peer_progress: PeerProgress {
                has_all_peer_blocks,
                proven_voters: unsynced_reason.and_then(|_| self.sync.proven.clone()),
            },
            tip: tip.point.clone(),
            challenge: tip.compute_challenge(),
            witness_rank: tip.witness_rank(),
            finalized: self.finalized.clone(),
            finality_proof: self.finality_proof.clone(),
            certificates: self.finality.list_unfinalized_certificates(),
            uncertified_precommit: self.find_uncertified_precommit(),
            recent_blocks: final_blocks.chain(&self.best_branch).cloned().collect(),
        })
    }

    /// Returns the size of the batches that wait for a block.
    pub fn get_pool_usage(&self) -> PoolUsage {
        self.pool.get_usage()
    }

    fn dispatch_message(
        &mut self,
        peer: PeerId,
        delivery: Delivery,
        message: &Message,
    ) -> Result<Verdict, MessageError> {
        match message {
            Message::Readiness(signed) => return self.receive_readiness(signed),
            Message::Batch(batch) => return self.receive_batch(delivery, batch),
            Message::GridBatch(batch) => return self.receive_grid_batch(peer, batch),
            Message::Candidate { block, batches } => return self.receive_candidate(peer, delivery, block, batches),
            Message::Block { block, witness } => return self.receive_block(peer, delivery, block, witness),
            Message::Finality(message) => return self.receive_finality_message(peer, delivery, message),
            Message::Status { status, expects_reply } => self.receive_status(peer, *status, *expects_reply),
            Message::GetBlocks { hash, above_height } => self.serve_blocks(peer, *hash, *above_height),
            Message::GetBatches { block_hash, indices } => self.serve_batches(peer, *block_hash, indices),
            Message::Batches { block_hash, batches } => self.receive_pulled_batches(peer, block_hash, batches)?,
            &Message::Ping { nonce } => self.answer_ping(peer, nonce),
            &Message::Pong { nonce } => self.receive_pong(peer, nonce),
            Message::Mesh(message) => self.receive_mesh_message(peer, message),
            Message::Request(request) => self.actions.push_back(Action::Serve { peer, request: *request }),
            Message::Response { request, response } => self.receive_response(peer, *request, response)?,
        }
        Ok(Verdict::Accept)
    }

    fn handle_input<T>(&mut self, now_ms: u64, handle: impl FnOnce(&mut Self) -> T) -> T {
        // The process was paused, so its peers' silence is no fault.
        if now_ms > self.now_ms + 2 * self.timing.status_interval_ms {
            self.diagnosis.last_status_ms = now_ms;
        }
        self.now_ms = now_ms.max(self.now_ms);
        self.chain.clock.now_ms = self.now_ms;
        let result = handle(self);
        self.drain_finality_actions();
        // The host sends a forwarded block before it calls again and the block is applied.
        while self.wake_ms <= self.now_ms && !self.flood_pending_blocks() {
            self.advance();
        }
        result
    }

    /// Does all work that is due. Each step names its next deadline, or asks for another pass if it changed something.
    fn advance(&mut self) {
        self.wake_ms = self.now_ms + self.timing.status_interval_ms;
        self.apply_due_clock_step();
        self.update_clock_slew();
        self.import_pending_blocks();
        self.finality.advance(self.now_ms, &self.chain);
        self.drain_finality_actions();
        if self.is_halted {
            return;
        }
        self.adopt_uncertified_base();
        self.update_tip();
        self.advance_sync();
        self.end_abstention_at_restart();
        self.announce_readiness();
        self.probe_link_delay();
        self.maintain_mesh_links();
        self.replay_early_candidates();
        self.produce_candidate();
        self.witness_candidate();
        self.pull_witnessed_blocks();
        self.answer_held_requests();
    }

    fn wake_now(&mut self) {
        self.wake_ms = 0;
    }

    /// Returns whether `time_ms` has come, and otherwise arranges a pass at that time.
    fn poll_deadline(&mut self, time_ms: u64) -> bool {
        if time_ms > self.now_ms {
            self.wake_ms = self.wake_ms.min(time_ms);
        }
        time_ms <= self.now_ms
    }

    /// Does [`Engine::poll_deadline`] for `duration_ms` after `start_ms`.
    fn poll_elapsed(&mut self, start_ms: u64, duration_ms: u64) -> bool {
        self.poll_deadline(start_ms + duration_ms)
    }

    fn send_message(&mut self, peer: PeerId, message: Message) {
        self.actions.push_back(Action::Send { peer, message });
    }

    fn relay_message(&mut self, peers: Vec<PeerId>, message: Message) {
        self.actions.extend((!peers.is_empty()).then_some(Action::Relay { peers, message }));
    }

    #[expect(clippy::expect_used, reason = "the tree always has the tip")]
    fn tip_node(&self) -> &TreeNode {
        self.chain.tree.get(&self.tip).expect("the tip is chosen again whenever the tree's root moves")
    }

    /// Returns the height of the tree's root, which includes `adopted_blocks`.
    fn finalized_height(&self) -> Height {
        self.finalized.block.height + self.adopted_blocks.len() as u64
    }

    fn is_abstaining(&self) -> bool {
        !self.chain.config.keyrings.is_empty() && self.finality.is_abstaining()
    }

    fn update_tip(&mut self) {
        self.fork_choice_base = self.finality.get_fork_choice_base();
        let base = self.chain.tree.get(&self.fork_choice_base).unwrap_or(self.chain.tree.root()).block();
        let choice = self.chain.tree.choose_tip(self.chain.clock, &base);
        self.poll_deadline(choice.next_release_ms.unwrap_or(u64::MAX));
        if choice.tip != self.tip {
            self.tip = choice.tip;
            self.tip_since_ms = self.now_ms;
            self.move_pool_to_tip();
            if self.chain.is_synced {
                self.dial_next_witnesses();
                self.watch_next_witnesses();
            }
        }
    }

    fn get_view_key(&self) -> ViewKey {
        let finalized_height = self.finalized_height();
        let tip_age_ms = self.now_ms.saturating_sub(self.tip_since_ms);
        let pause_reason = if self.tip.height == self.chain.tree.cap_height() {
            (tip_age_ms >= self.timing.time_unit_ms).then_some(PauseReason::NoQuorum { finalized_height })
        } else {
            (tip_age_ms >= 2 * self.timing.idle_interval_ms)
                .then_some(PauseReason::NoBlocks { tip_height: self.tip.height })
        };
        ViewKey {
            tip: self.tip,
            witness: self.tip_node().witness,
            finalized: self.finalized.block,
            unsynced_reason: (self.is_halted.then_some(UnsyncedReason::Halted))
                .or(self.sync.get_unsynced_reason(finalized_height, self.mark.finalized_height)),
            pause_reason: pause_reason.map(|reason| self.explain_pause(reason)),
            readiness_revision: self.readiness.revision,
            queue_delay_ms: self.chain.queue_delay.get_average_ms(),
            proven_height: self.sync.proven_height(),
            has_all_peer_blocks: !self.sync.is_synced
                && self.peers.find_max_claimed_height().is_some_and(|height| height <= finalized_height),
            fault: self.find_fault().filter(|_| !self.is_halted),
            certified: self.finality.get_certified(),
            uncertified_precommit: pause_reason.and_then(|_| self.find_uncertified_precommit()),
            is_abstaining: self.is_abstaining(),
        }
    }
}
