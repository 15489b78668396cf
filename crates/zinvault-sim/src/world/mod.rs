//! The simulated machines and the network between them.

mod backend;
mod bulk;
mod content;
mod disk;
mod events;
mod holder;
mod inbox;
mod machine;
mod network;
mod node;
mod sealing_log;
mod streams;
mod transport;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use zinvault_consensus::{Action, ChainBlock, ChainView, Engine, PeerId, StoreWrite, serve_request};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{
    build_genesis, build_state_with_full_volumes, declare_sites, protect_closed_volumes,
};

pub use self::backend::{SimBackend, make_signer, make_vote_signature, trust_batch};
use self::bulk::BulkGossip;
pub use self::content::{AppendRecord, Content};
pub use self::disk::{Disk, HolderFiles};
pub(crate) use self::events::ActorTimer;
use self::events::{Event, EventQueue};
use self::holder::TicketCache;
pub(crate) use self::holder::commit_to_ticket;
pub use self::machine::{Machine, Usage};
pub use self::network::SimulatedNetwork;
pub use self::node::Node;
pub use self::streams::StreamKind;
use self::streams::StreamWindows;
use crate::config::{Detail, WorldConfig};
use crate::report::{Metrics, Property, to_seconds};

/// An index into [`World::nodes`].
pub type NodeIndex = usize;

/// The final blocks whose results the backend keeps for nodes that restart or catch up.
const MEMOIZED_BLOCK_COUNT: u64 = 32;

/// The nodes, their links and the virtual clock.
pub struct World {
    pub config: WorldConfig,
    pub nodes: Vec<Node>,
    pub network: SimulatedNetwork,
    pub content: Content,
    /// The only source of randomness.
    pub random: ChaCha8Rng,
    /// The state after the highest block that any node has finalized.
    pub final_state: State,
    pub metrics: Metrics,
    pub backend: SimBackend,
    /// See [`World::receive_upload`].
    pub upload_results: BTreeMap<u64, Result<(), zinvault_wire::WireError>>,
    /// The actor to which a new timer belongs.
    pub(crate) current_actor: usize,
    genesis: Arc<Genesis>,
    genesis_state: State,
    events: EventQueue,
    tickets: TicketCache,
    peer_ids: Vec<PeerId>,
    peer_indices: BTreeMap<PeerId, NodeIndex>,
    operator_indices: BTreeMap<OperatorId, NodeIndex>,
    /// The nodes whose engines have had an input since they were last polled.
    active_nodes: BTreeSet<NodeIndex>,
    /// The nodes that handle their inboxes in the next parallel step, which is scheduled unless this is empty.
    ready_nodes: Vec<NodeIndex>,
    is_overlay_update_scheduled: bool,
    bulk_gossip: Option<BulkGossip>,
    stream_windows: Option<StreamWindows>,
    /// With [`Detail::Bulk`], the one chain store, which takes each final block from the first node to write it.
    shared_disk: Option<Disk>,
    shared_disk_height: Height,
}

impl World {
    /// Builds the genesis document and starts every node.
    pub fn new(config: WorldConfig) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        let mut genesis = build_genesis(config.parameters.clone(), config.operator_count, config.account_count);
        config.site_count.into_iter().for_each(|site_count| declare_sites(&mut genesis, site_count));
        // The generated volumes have up to six copies until their groups form, beside the reserve for repair.
        let min_capacity_bytes =
            8 * config.parameters.volume_bytes * (config.full_volume_count / config.operator_count) as u64;
        for profile in genesis.founders.iter_mut().map(|founder| &mut founder.profile) {
            profile.capacity_bytes = profile.capacity_bytes.max(min_capacity_bytes);
            profile.sealing_rate = config.declared_sealing_rate;
        }
        // The network id seeds the witness schedule and the assignment of holders.
        genesis.founders[0].profile.url = format!("http://seed-{}.invalid", config.seed);
        let genesis_state = protect_closed_volumes(&build_state_with_full_volumes(&genesis, config.full_volume_count));
        let nodes: Vec<_> = (0..config.node_count).map(|index| Node::new(index, &config)).collect();
        let is_bulk = config.detail == Detail::Bulk;
        let mut world = Self {
            network: SimulatedNetwork::new(&config, &mut random),
            content: Content::new(&genesis),
            random,
            final_state: genesis_state.clone(),
            metrics: Metrics::default(),
            backend: SimBackend::default(),
            upload_results: BTreeMap::new(),
            current_actor: 0,
            genesis: Arc::new(genesis),
            genesis_state,
            events: EventQueue::default(),
            tickets: TicketCache::default(),
            peer_ids: nodes.iter().map(|node| node.peer_id).collect(),
            peer_indices: nodes.iter().map(|node| node.peer_id).zip(0..).collect(),
            operator_indices: nodes.iter().map_while(|node| node.operator_id).zip(0..).collect(),
            active_nodes: BTreeSet::new(),
            ready_nodes: Vec::new(),
            is_overlay_update_scheduled: true,
            bulk_gossip: is_bulk.then(BulkGossip::default),
            stream_windows: config.initial_window_bytes.map(StreamWindows::new),
            shared_disk: is_bulk.then(Disk::default),
            shared_disk_height: 0,
            nodes,
            config,
        };
        for volume in world.genesis_state.list_volumes().filter(|volume| volume.saved_prefix.chunk_count > 0) {
            for replica in &volume.replicas {
                let files = &mut world.nodes[world.operator_indices[&replica.operator_id]].disk.files;
                files.replica_roots.insert(replica.version.replica_root);
                files.sealed_prefixes.insert(volume.saved_prefix.deal_root);
            }
        }
        (0..world.nodes.len()).for_each(|index| world.start_node(index));
        world.update_overlay();
        world.events.schedule(0, Event::BulkTick);
        world
    }

    /// Returns the virtual time since the genesis timestamp.
    pub fn now_ms(&self) -> u64 {
        self.events.now_ms()
    }

    /// Formats the virtual time for a log line.
    pub fn format_time(&self) -> String {
        format!("{:.3} s:", to_seconds(self.now_ms()))
    }

    /// Has the current actor's `handle_timer` called with `token` after `delay_ms`.
    pub fn set_timer(&mut self, delay_ms: u64, token: u64) {
        self.events.schedule(delay_ms, Event::Actor(ActorTimer { actor: self.current_actor, token }));
    }

    /// Records that `property` does not hold.
    pub fn report_violation(&mut self, property: Property, description: String) {
        let description = format!("{} {description}", self.format_time());
        self.metrics.record_violation(property, description);
    }

    /// Returns the node of an operator.
    pub fn get_operator_index(&self, operator_id: &OperatorId) -> NodeIndex {
        self.operator_indices[operator_id]
    }

    /// Returns the node with the transport key `peer`.
    pub fn get_peer_index(&self, peer: &PeerId) -> NodeIndex {
        self.peer_indices[peer]
    }

    /// Gives an input to the engine of node `index`, with the node's clock. Returns `None` if it is not running.
    pub fn call_engine<T>(
        &mut self,
        index: NodeIndex,
        give_input: impl FnOnce(&mut Engine<SimBackend>, u64) -> T,
    ) -> Option<T> {
        self.mark_active(index);
        self.nodes[index].call_engine(self.events.now_ms(), give_input)
    }

    fn mark_active(&mut self, index: NodeIndex) {
        self.active_nodes.insert(index);
    }

    pub(crate) fn take_active_node(&mut self) -> Option<NodeIndex> {
        self.active_nodes.pop_first()
    }

    pub(crate) fn set_final_block(&mut self, block: &ChainBlock) {
        self.final_state = block.state().clone();
        self.tickets.prune_below(block.header().height);
        self.backend.prune_below(block.header().height.saturating_sub(MEMOIZED_BLOCK_COUNT));
    }

    /// Handles the next event, or returns it if it is an actor's. Returns `None` once the clock is at `end_ms`.
    pub(crate) fn process_next_event(&mut self, end_ms: u64) -> Option<Option<ActorTimer>> {
        let event = self.events.pop_until(end_ms)?;
        if let Event::Packet { receiver: index, .. }
        | Event::Inbox { index }
        | Event::Holder { index, .. }
        | Event::EngineTimeout { index } = event
            && let Some(deferred_events) = self.nodes[index].process.as_mut().and_then(|it| it.deferred_events.as_mut())
        {
            deferred_events.push(event);
            return Some(None);
        }
        match event {
            Event::Actor(timer) => return Some(Some(timer)),
            Event::Packet { sender, receiver, packet } => self.receive_packet(receiver, sender, packet),
            Event::Inbox { index } => self.fire_inbox_event(index),
            Event::ParallelStep => self.run_parallel_step(),
            Event::EngineTimeout { index } => self.fire_timeout(index),
            Event::Holder { index, process_id, input } => self.handle_holder_input(index, process_id, input),
            Event::OverlayUpdate => self.update_overlay(),
            Event::BulkTick => {
                if let Some(bulk_gossip) = &mut self.bulk_gossip {
                    let receivers = bulk_gossip.deliver_arrivals(self.events.now_ms(), &mut self.nodes, &self.network);
                    receivers.into_iter().for_each(|index| self.poll_inbox(index));
                    self.events.schedule(inbox::GROUP_INTERVAL_MS, Event::BulkTick);
                }
            }
        }
        Some(None)
    }

    fn fire_timeout(&mut self, index: NodeIndex) {
        let now_ms = self.now_ms();
        if let Some(process) = &mut self.nodes[index].process
            && process.timeout_ms.take_if(|timeout_ms| *timeout_ms <= now_ms).is_some()
        {
            if self.bulk_gossip.is_some() {
                self.poll_inbox(index);
            } else {
                self.mark_active(index);
                self.nodes[index].handle_due_timeout(now_ms);
            }
        }
    }

    pub(crate) fn poll_action(&mut self, index: NodeIndex) -> Option<Action> {
        let process = self.nodes[index].process.as_mut()?;
        let action = process.engine.poll_action()?;
        match &mut process.remaining_action_count {
            Some(0) => {
                self.stop_node(index);
                return None;
            }
            Some(count) => *count -= 1,
            None => {}
        }
        Some(action)
    }

    /// Schedules the engine's next timeout, and returns its previous and its new view if it has changed.
    pub(crate) fn poll_view(&mut self, index: NodeIndex) -> Option<(Option<Arc<ChainView>>, Arc<ChainView>)> {
        let now_ms = self.now_ms();
        let clock_ms = self.nodes[index].read_clock_ms(now_ms);
        let process = self.nodes[index].process.as_mut()?;
        let delay_ms = process.engine.poll_timeout().saturating_sub(clock_ms);
        if process.timeout_ms.is_none_or(|timeout_ms| now_ms.saturating_add(delay_ms) < timeout_ms) {
            process.timeout_ms = Some(now_ms.saturating_add(delay_ms));
            self.events.schedule(delay_ms, Event::EngineTimeout { index });
        }
        let view = process.engine.poll_view()?;
        let previous = process.view.replace(view.clone());
        view.recent_blocks.iter().rev().all(|block| self.content.record_block(block));
        self.give_view_to_holder(index, &view);
        Some((previous, view))
    }

    /// Performs an action as node `index`.
    pub fn perform_action(&mut self, index: NodeIndex, action: Action) {
        match action {
            Action::Send { peer, message } => self.send_message(index, self.get_peer_index(&peer), message),
            Action::Relay { peers, message } => {
                let receivers = Vec::from_iter(peers.iter().map(|peer| self.get_peer_index(peer)));
                self.send_to_nodes(index, &receivers, message);
            }
            Action::Penalize { peer, error } => {
                let sender = self.get_peer_index(&peer);
                if self.nodes[sender].is_honest {
                    self.report_violation(Property::Validity, format!("node {index} penalized node {sender}: {error}"));
                }
            }
            Action::Publish(message) => self.publish_message(index, message),
            Action::Persist(write) => self.write_to_disk(index, write),
            Action::PersistMark(mark) => {
                self.nodes[index].machine.charge_syncs(self.events.now_ms(), 2);
                self.nodes[index].disk.sync();
                self.nodes[index].mark = Some(mark);
            }
            Action::Serve { peer, request } => {
                let disk = self.shared_disk.as_ref().unwrap_or(&self.nodes[index].disk);
                let Ok(message) = serve_request(disk.chain_store(), request);
                self.send_message(index, self.get_peer_index(&peer), message);
            }
            // Direct links need no dialing here, and the checks see the other two.
            Action::Connect(_) | Action::ReportEquivocation(_) | Action::Halt(_) => {}
        }
    }

    fn write_to_disk(&mut self, index: NodeIndex, write: StoreWrite) {
        let Some(shared_disk) = &mut self.shared_disk else {
            return self.nodes[index].disk.write(write, self.config.retained_block_count);
        };
        match &write {
            StoreWrite::Finalize { proof, .. } if proof.header.height > self.shared_disk_height => {
                self.shared_disk_height = proof.header.height;
            }
            StoreWrite::Snapshot(snapshot) if snapshot.state.height() == self.shared_disk_height => {}
            _ => return,
        }
        shared_disk.write(write, self.config.retained_block_count);
        shared_disk.sync();
    }
}
