//! Seven operators and one observer, fully connected.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::test_utils::{
    GENESIS_TIMESTAMP_MS, TestChain, derive_account_id, derive_operator_id, derive_operator_keyring,
};

use super::{CONFIRMATION_DEPTH, OPERATOR_COUNT, build_config, derive_peer_id, start_chain};
use crate::*;

pub const OBSERVER: usize = OPERATOR_COUNT;
pub const ALL_NODES: Range<usize> = 0..OPERATOR_COUNT + 1;
const RUN_TIMEOUT_MS: u64 = 300_000;

pub struct Node {
    pub config: EngineConfig,
    pub engine: Option<Engine>,
    pub store: MemoryStore,
    /// What a power loss leaves of `store`.
    pub durable_store: MemoryStore,
    pub mark: Option<SigningMark>,
    pub installed_snapshot_count: usize,
    pub has_conflict_evidence: bool,
    peer_id: PeerId,
}

/// Takes the sender, the receiver and the message, and returns what is delivered.
type LinkFilter = Box<dyn FnMut(usize, usize, Message) -> Option<Message>>;

pub struct TestNetwork {
    pub now_ms: u64,
    pub nodes: Vec<Node>,
    /// Seals and signs for every node. Its state is the tip that some node adopted last.
    pub chain: TestChain,
    pub filter: LinkFilter,
    pub loss_rate: f64,
    pub rejections: Vec<MessageError>,
    /// Unless this is set, a node that halts fails the test.
    pub is_conflict_expected: bool,
    messages: BTreeMap<(u64, u64), (usize, usize, Delivery, Message)>,
    sent_count: u64,
    uploaded_volume_ids: BTreeSet<VolumeId>,
    random: ChaCha8Rng,
}

impl TestNetwork {
    pub fn start() -> Self {
        Self::start_from_chain(start_chain())
    }

    pub fn start_from_chain(chain: TestChain) -> Self {
        let config = EngineConfig { snapshot_interval: 16, ..build_config(&chain, Vec::new()) };
        let build_node = |index| {
            let keyrings = (index != OBSERVER).then(|| derive_operator_keyring(index)).into_iter().collect();
            Node {
                config: EngineConfig { keyrings, ..config.clone() },
                engine: None,
                store: MemoryStore::default(),
                durable_store: MemoryStore::default(),
                mark: Some(SigningMark::default()),
                installed_snapshot_count: 0,
                has_conflict_evidence: false,
                peer_id: derive_peer_id(index),
            }
        };
        let mut network = Self {
            now_ms: GENESIS_TIMESTAMP_MS,
            nodes: ALL_NODES.map(build_node).collect(),
            chain,
            filter: Box::new(|_, _, message| Some(message)),
            loss_rate: 0.0,
            rejections: Vec::new(),
            is_conflict_expected: false,
            messages: BTreeMap::new(),
            sent_count: 0,
            uploaded_volume_ids: BTreeSet::new(),
            random: ChaCha8Rng::seed_from_u64(1),
        };
        network.start_nodes(ALL_NODES);
        network
    }

    pub fn start_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            self.nodes[index].engine = Some(self.restore_engine(index).unwrap());
            for other in ALL_NODES.filter(|&other| other != index) {
                if self.nodes[other].engine.is_some() {
                    for (local, remote) in [(index, other), (other, index)] {
                        let peer_id = self.nodes[remote].peer_id;
                        self.drive_node(local, |engine, now_ms| engine.handle_peer_connected(now_ms, peer_id));
                    }
                }
            }
        }
    }

    pub fn restore_engine(&self, index: usize) -> Result<Engine, RestoreError> {
        let node = &self.nodes[index];
        Engine::new(self.now_ms, node.config.clone(), RealBackend, node.store.load_chain(), node.mark.clone())
    }

    /// Peers are not told, as when a machine dies.
    pub fn stop_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        indices.into_iter().for_each(|index| self.nodes[index].engine = None);
    }

    /// Cuts the nodes below `boundary` off from the others. A boundary of zero heals the network.
    pub fn partition_at(&mut self, boundary: usize) {
        self.filter = Box::new(move |from, to, message| ((from < boundary) == (to < boundary)).then_some(message));
    }

    pub fn get_view(&self, index: usize) -> Arc<ChainView> {
        self.nodes[index].engine.as_ref().expect("the node runs").build_view()
    }

    /// Submits one file at node `index`, to an open volume that no other node uses.
    pub fn upload_file(&mut self, index: usize) -> VolumeId {
        self.chain.state = self.get_view(index).finalized.state.clone();
        let volume_id = self.chain.state.list_open_volumes().nth(index).unwrap().id;
        let batch = self.chain.build_upload(derive_account_id(0), volume_id, &[index as u8; 5_000]);
        self.drive_node(index, |engine, now_ms| engine.submit_batch(now_ms, batch).unwrap());
        volume_id
    }

    #[track_caller]
    pub fn wait_until_saved(&mut self, indices: Range<usize>, volume_id: VolumeId) {
        self.wait_for_views(indices, |view| {
            view.finalized.state.get_volume(volume_id).unwrap().saved_prefix.deal_count > 0
        });
    }

    #[track_caller]
    pub fn wait_until_final(&mut self, indices: Range<usize>, height: Height) {
        self.wait_for_views(indices, |view| view.is_synced() && view.finalized.block.height >= height);
    }

    /// Runs until `predicate` holds on all of `indices`, and checks that no two stores have different final blocks.
    #[track_caller]
    pub fn wait_for_views(&mut self, indices: Range<usize>, predicate: impl Fn(&ChainView) -> bool) {
        let deadline_ms = self.now_ms + RUN_TIMEOUT_MS;
        while let Some(index) = indices.clone().find(|&index| !predicate(&self.get_view(index))) {
            let summarize = |view: Arc<ChainView>| {
                (view.finalized.block.height, view.tip.block.height, view.unsynced_reason, view.is_abstaining)
            };
            let list_summaries = || {
                ALL_NODES
                    .map(|index| Some(summarize(self.nodes[index].engine.as_ref()?.build_view())))
                    .collect::<Vec<_>>()
            };
            assert!(self.now_ms < deadline_ms, "node {index} timed out: {:?}", list_summaries());
            self.run_for(50);
        }
        let mut final_hashes = BTreeMap::new();
        for block in self.nodes.iter().flat_map(|node| node.store.load_chain().final_blocks) {
            let (height, hash) = (block.stored.block.header().height, block.stored.block.compute_hash());
            assert_eq!(*final_hashes.entry(height).or_insert(hash), hash, "final blocks differ at height {height}");
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while self.now_ms < end_ms {
            let timeouts =
                ALL_NODES.filter_map(|index| Some((self.nodes[index].engine.as_ref()?.poll_timeout(), index)));
            let (timeout_ms, index) = timeouts.chain([(end_ms, 0)]).min().unwrap();
            if let Some(entry) = self.messages.first_entry().filter(|entry| entry.key().0 <= timeout_ms) {
                let ((arrival_ms, _), (from, to, delivery, message)) = entry.remove_entry();
                self.now_ms = self.now_ms.max(arrival_ms);
                let peer_id = self.nodes[from].peer_id;
                let verdict =
                    self.drive_node(to, |engine, now_ms| engine.handle_message(now_ms, peer_id, delivery, &message));
                if let Some(Verdict::Reject(error)) = verdict {
                    self.rejections.push(error);
                }
            } else {
                self.now_ms = self.now_ms.max(timeout_ms);
                self.drive_node(index, Engine::handle_timeout);
            }
        }
    }

    pub fn drive_node<T>(&mut self, index: usize, handle_input: impl FnOnce(&mut Engine, u64) -> T) -> Option<T> {
        let mut engine = self.nodes[index].engine.take()?;
        let result = handle_input(&mut engine, self.now_ms);
        while let Some(view) = engine.poll_view() {
            let restarts = self.nodes[index].config.restarts.iter().filter(|restart| restart.is_base_uncertified);
            let bases =
                restarts.map(|it| it.base).filter(|base| view.recent_blocks.iter().any(|it| it.hash == base.hash));
            assert!(view.tip.block.height <= bases.fold(view.finalized.block, Ord::max).height + CONFIRMATION_DEPTH);
            assert!(view.tip.block.height <= view.finalized.block.height + 2 * CONFIRMATION_DEPTH);
            if view.is_synced() {
                self.perform_duties(index, &mut engine, &view);
            }
        }
        while let Some(action) = engine.poll_action() {
            self.perform_action(index, action);
        }
        self.nodes[index].engine = Some(engine);
        Some(result)
    }

    fn perform_duties(&mut self, index: usize, engine: &mut Engine, view: &ChainView) {
        // `Holdings` knows no forks, so a volume takes deals in one block only.
        for appended in view.recent_blocks.iter().flat_map(|block| &block.applied.appended) {
            if self.uploaded_volume_ids.insert(appended.volume_id) {
                self.chain.holdings.add_deals(std::slice::from_ref(appended));
            }
        }
        let (operator_id, challenge) = (derive_operator_id(index), view.challenge);
        self.chain.state = view.tip.state.clone();
        let attestations = self.chain.attest_versions(operator_id, &[]);
        for batch in self.chain.perform_duties(operator_id, challenge).into_iter().chain(attestations) {
            engine.submit_batch(self.now_ms, batch).ok();
        }
        if let Some(mut template) = self.chain.draw_ticket(operator_id, engine.tip_node().witness) {
            let seal_batch = self.chain.record_ticket(&mut template);
            let ticket =
                LocalTicket { parent_hash: view.tip.block.hash, challenge, proof: template.ticket, seal_batch };
            engine.submit_ticket(self.now_ms, ticket);
        }
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        let node = &mut self.nodes[index];
        match action {
            Action::Send { peer, message } => self.send_message(index, Some(peer), &message),
            Action::Relay { peers, message } => {
                peers.into_iter().for_each(|peer| self.send_message(index, Some(peer), &message));
            }
            Action::Penalize { error, .. } => self.rejections.push(error),
            Action::Publish(message) => self.send_message(index, None, &message),
            Action::Connect(_) => {}
            Action::Persist(write) => {
                node.installed_snapshot_count += usize::from(matches!(write, StoreWrite::InstallSnapshot(_)));
                node.store.apply_write(write);
            }
            Action::PersistMark(mark) => (node.durable_store, node.mark) = (node.store.clone(), Some(mark)),
            Action::Serve { peer, request } => {
                let Ok(message) = serve_request(&node.store, request);
                self.send_message(index, Some(peer), &message);
            }
            Action::Halt(conflict) if self.is_conflict_expected && conflict.is_fork_proven() => {
                node.has_conflict_evidence = true;
            }
            Action::ReportEquivocation(_) | Action::Halt(_) => panic!("node {index} reports {action:?}"),
        }
    }

    /// Sends to `peer`, or as gossip to all.
    fn send_message(&mut self, from: usize, peer: Option<PeerId>, message: &Message) {
        let message = Message::decode(&message.encode()).unwrap();
        let delivery = if peer.is_some() { Delivery::Direct } else { Delivery::Gossip };
        for to in ALL_NODES.filter(|&to| to != from) {
            if peer.is_none_or(|peer| peer == self.nodes[to].peer_id)
                && !self.random.random_bool(self.loss_rate)
                && let Some(message) = (self.filter)(from, to, message.clone())
            {
                self.sent_count += 1;
                let arrival_ms = self.now_ms + self.random.random_range(1..100);
                self.messages.insert((arrival_ms, self.sent_count), (from, to, delivery, message));
            }
        }
    }
}
