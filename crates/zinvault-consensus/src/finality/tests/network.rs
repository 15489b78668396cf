//! A network of finality components over bare block trees, in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::crypto::{PublicKey, Signature, SignatureCheck, SigningDigest, VrfPublicKey};
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::version::PROTOCOL_VERSION;
use zinvault_ledger::voters::{Voter, VoterSet};
use zinvault_seal::Hash;

use crate::finality::*;

pub const DELAY_BOUND_MS: u64 = 200;
/// 2Δ with four voters.
pub const CONFLICT_WAIT_MS: u64 = 6 * DELAY_BOUND_MS;
pub const BLOCK_INTERVAL_MS: u64 = 1_000;
pub const EPOCH_LENGTH: u64 = 8;
pub const CONFIRMATION_DEPTH: u64 = 6;
pub const GENESIS: BlockRef = BlockRef { height: 0, hash: Hash::ZERO };
const TICK_MS: u64 = 20;

pub fn make_key(index: usize) -> PublicKey {
    PublicKey([index as u8; 32])
}

pub fn make_signature(key: &PublicKey, digest: &SigningDigest) -> Signature {
    Signature([key.0, digest.as_hash().0].concat().try_into().unwrap())
}

#[derive(Clone)]
pub struct TestHost {
    pub weights: Vec<u64>,
    pub headers: BTreeMap<Hash, Header>,
    pub finalized: BlockRef,
    pub is_synced: bool,
    pub restart_height: Option<u64>,
}

impl TestHost {
    fn is_descendant(&self, base: &BlockRef, mut hash: Hash) -> bool {
        while let Some(header) = self.headers.get(&hash).filter(|header| header.height > base.height) {
            hash = header.parent_hash;
        }
        hash == base.hash
    }
}

impl FinalityHost for TestHost {
    fn get_header(&self, hash: &Hash) -> Option<&Header> {
        self.headers.get(hash)
    }

    fn find_best_descendant(&self, base: &BlockRef) -> BlockRef {
        let blocks = self.headers.iter().map(|(&hash, header)| BlockRef { height: header.height, hash });
        blocks.filter(|block| self.is_descendant(base, block.hash)).max().unwrap_or(*base)
    }

    fn get_voter_set_after(&self, block: &BlockRef) -> Option<Arc<VoterSet>> {
        let to_voter = |(index, &weight)| Voter {
            operator_id: OperatorId(make_key(index).0),
            signing_key: make_key(index),
            vrf_key: VrfPublicKey::ZERO,
            weight,
        };
        let voters = self.weights.iter().enumerate().map(to_voter).collect();
        let set_id = block.height / EPOCH_LENGTH;
        Some(Arc::new(VoterSet { set_id, protocol_version: PROTOCOL_VERSION, voters }))
    }

    fn get_final_voter_set(&self, set_id: u64) -> Option<Arc<VoterSet>> {
        let handover = BlockRef { height: set_id * EPOCH_LENGTH, hash: Hash::ZERO };
        self.get_voter_set_after(&handover).filter(|_| handover.height <= self.finalized.height + CONFIRMATION_DEPTH)
    }

    fn get_handover_height(&self, set_id: u64) -> u64 {
        (set_id + 1) * EPOCH_LENGTH
    }

    fn get_restart_height(&self) -> Option<u64> {
        self.restart_height
    }

    fn get_settled_height(&self) -> u64 {
        0
    }

    fn is_online(&self) -> bool {
        true
    }

    fn is_synced(&self) -> bool {
        self.is_synced
    }

    fn sign(&self, key: &PublicKey, digest: &SigningDigest) -> Signature {
        make_signature(key, digest)
    }

    fn verify_signatures(&self, checks: &[SignatureCheck]) -> bool {
        checks.iter().all(|check| check.signature == make_signature(&check.key, &check.digest))
    }

    fn verify_certificate(&self, certificate: &Certificate, voters: &VoterSet) -> bool {
        certificate.verify_structure(&Hash::ZERO, &voters.into()).is_ok_and(|checks| self.verify_signatures(&checks))
    }
}

#[derive(Clone)]
pub struct Disk {
    host: TestHost,
    certificate: Option<Arc<Certificate>>,
    final_headers: Vec<Header>,
    snapshot: Option<RoundSnapshot>,
}

pub struct TestNode {
    pub host: TestHost,
    pub finality: Finality,
    /// Nodes hear each other only if this is equal.
    pub side: usize,
    pub mark: Option<VoteMark>,
    pub disk: Disk,
    key_index: usize,
    certificate: Option<Arc<Certificate>>,
}

impl TestNode {
    fn start(now_ms: u64, key_index: usize, disk: Disk, mark: Option<VoteMark>, side: usize) -> Self {
        let Disk { host, certificate, final_headers, snapshot } = disk.clone();
        let config = FinalityConfig {
            network_id: Hash::ZERO,
            confirmation_depth: CONFIRMATION_DEPTH,
            delay_bound_ms: DELAY_BOUND_MS,
            signing_keys: vec![make_key(key_index)],
        };
        let (finalized, voters) = (host.finalized, host.get_voter_set_after(&host.finalized).unwrap());
        let start = FinalityStart {
            finalized,
            certificate: certificate.clone(),
            final_headers,
            voters,
            mark: mark.clone(),
            snapshot,
        };
        Self { finality: Finality::new(config, now_ms, &host, start), host, side, mark, disk, key_index, certificate }
    }
}

pub struct TestNetwork {
    pub now_ms: u64,
    pub nodes: Vec<TestNode>,
    pub random: ChaCha8Rng,
    pub loss_probability: f64,
    pub max_delay_ms: u64,
    /// The nodes that each make a block on their own tip in every block interval.
    pub producer_count: usize,
    pub empty_disk: Disk,
    /// The number of times that a node fell behind and took a peer's final block.
    pub skip_count: usize,
    pub published: Vec<FinalityMessage>,
    pub sent_to_voters: Vec<FinalityMessage>,
    pub equivocators: Vec<u16>,
    pub headers: BTreeMap<Hash, Header>,
    final_certificates: BTreeMap<u64, Arc<Certificate>>,
    final_hashes: BTreeMap<u64, Hash>,
    in_flight: Vec<(u64, usize, usize, Delivery, FinalityMessage)>,
}

impl TestNetwork {
    /// Starts one node for each of `key_indices`. An index past `weights` is an observer, and a repeated one equivocates.
    pub fn new(seed: u64, weights: &[u64], key_indices: impl IntoIterator<Item = usize>) -> Self {
        let host = TestHost {
            weights: weights.to_vec(),
            headers: BTreeMap::new(),
            finalized: GENESIS,
            is_synced: true,
            restart_height: None,
        };
        let empty_disk = Disk { host, certificate: None, final_headers: Vec::new(), snapshot: None };
        let start_node = |key_index| TestNode::start(0, key_index, empty_disk.clone(), Some(VoteMark::default()), 0);
        Self {
            now_ms: 0,
            nodes: key_indices.into_iter().map(start_node).collect(),
            random: ChaCha8Rng::seed_from_u64(seed),
            loss_probability: 0.0,
            max_delay_ms: DELAY_BOUND_MS,
            producer_count: 1,
            empty_disk,
            skip_count: 0,
            published: Vec::new(),
            sent_to_voters: Vec::new(),
            equivocators: Vec::new(),
            headers: BTreeMap::new(),
            final_certificates: BTreeMap::new(),
            final_hashes: BTreeMap::new(),
            in_flight: Vec::new(),
        }
    }

    pub fn restart_node(&mut self, index: usize) {
        let node = &self.nodes[index];
        self.nodes[index] =
            TestNode::start(self.now_ms, node.key_index, node.disk.clone(), node.mark.clone(), node.side);
    }

    pub fn remove_last_node(&mut self) {
        self.nodes.pop();
        self.in_flight.clear();
    }

    pub fn list_final_heights(&self) -> Vec<u64> {
        self.nodes.iter().map(|node| node.host.finalized.height).collect()
    }

    pub fn make_block(&mut self, parent: BlockRef) -> BlockRef {
        let (height, state_root) = (parent.height + 1, Hash(self.random.random()));
        let header = Header {
            height,
            parent_hash: parent.hash,
            timestamp_ms: self.now_ms,
            state_root,
            set_id: parent.height / EPOCH_LENGTH,
            ..Header::default()
        };
        let block = BlockRef::from(&header);
        self.headers.insert(block.hash, header);
        block
    }

    /// Gives node `index` the chain of `block`, as far as the confirmation depth allows.
    pub fn import_chain(&mut self, index: usize, block: BlockRef) {
        let host = &mut self.nodes[index].host;
        let (mut hash, mut chain) = (block.hash, Vec::new());
        while let Some(header) = self.headers.get(&hash).filter(|header| header.height > host.finalized.height) {
            chain.push((hash, header.clone()));
            hash = header.parent_hash;
        }
        chain.retain(|(_, header)| header.height <= host.finalized.height + CONFIRMATION_DEPTH);
        if hash == host.finalized.hash {
            host.headers.extend(chain);
        }
    }

    pub fn deliver(&mut self, sender: usize, index: usize, delivery: Delivery, message: &FinalityMessage) -> Verdict {
        let node = &mut self.nodes[index];
        node.finality.handle_message(self.now_ms, &node.host, make_key(sender), delivery, message)
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.now_ms += TICK_MS;
            let is_block_due = self.now_ms.is_multiple_of(BLOCK_INTERVAL_MS);
            for _ in 0..self.producer_count * usize::from(is_block_due) {
                let producer = self.random.random_range(0..self.nodes.len());
                let block = self.make_block(self.get_tip(producer));
                self.import_chain(producer, block);
            }
            let due_messages: Vec<_> = self.in_flight.extract_if(.., |entry| entry.0 <= self.now_ms).collect();
            for (_, sender, receiver, delivery, message) in due_messages {
                assert_ne!(self.deliver(sender, receiver, delivery, &message), Verdict::Reject, "{message:?}");
            }
            for index in 0..self.nodes.len() {
                self.perform_actions(index);
                let peer = self.random.random_range(0..self.nodes.len());
                if self.nodes[peer].side == self.nodes[index].side {
                    self.sync_from_peer(index, peer);
                }
                let certified_height =
                    self.nodes.iter().map(|node| node.finality.get_certified().height).max().unwrap();
                let node = &mut self.nodes[index];
                node.finality.record_quorum_tip(certified_height);
                node.finality.advance(self.now_ms, &node.host);
                assert!(node.finality.poll_timeout().is_none_or(|timeout_ms| timeout_ms > self.now_ms));
                self.perform_actions(index);
            }
        }
    }

    fn get_tip(&self, index: usize) -> BlockRef {
        self.nodes[index].host.find_best_descendant(&self.nodes[index].finality.get_fork_choice_base())
    }

    fn sync_from_peer(&mut self, index: usize, peer: usize) {
        let (own_height, peer_height) =
            (self.nodes[index].host.finalized.height, self.nodes[peer].host.finalized.height);
        if peer_height >= own_height + 2 && peer_height > self.nodes[index].finality.get_certified().height {
            self.skip_count += 1;
            let certificate = self.final_certificates[&peer_height].clone();
            self.finalize(index, certificate.clone());
            let node = &mut self.nodes[index];
            let voters = node.host.get_voter_set_after(&certificate.target).unwrap();
            node.finality.skip_to(self.now_ms, &node.host, certificate, voters);
        }
        self.import_chain(index, self.get_tip(peer));
    }

    fn finalize(&mut self, index: usize, certificate: Arc<Certificate>) {
        let mut hash = certificate.target.hash;
        while let Some(header) = self.headers.get(&hash) {
            assert_eq!(*self.final_hashes.entry(header.height).or_insert(hash), hash, "height {}", header.height);
            hash = header.parent_hash;
        }
        let node = &mut self.nodes[index];
        assert!(certificate.target.height > node.host.finalized.height);
        let (old_host, target) = (node.host.clone(), certificate.target);
        node.host.finalized = target;
        node.host
            .headers
            .retain(|&hash, header| header.height > target.height && old_host.is_descendant(&target, hash));
        node.certificate = Some(certificate.clone());
        self.final_certificates.insert(target.height, certificate);
    }

    fn send(&mut self, sender: usize, receiver: usize, delivery: Delivery, message: FinalityMessage) {
        let is_linked =
            sender != receiver && self.nodes.get(receiver).is_some_and(|node| node.side == self.nodes[sender].side);
        if is_linked && !self.random.random_bool(self.loss_probability) {
            let due_ms = self.now_ms + self.random.random_range(0..self.max_delay_ms);
            self.in_flight.push((due_ms, sender, receiver, delivery, message));
        }
    }

    fn send_to_voters(&mut self, sender: usize, indices: &[u16], message: FinalityMessage) {
        for peer in 0..self.nodes.len() {
            if indices.contains(&(self.nodes[peer].key_index as u16)) {
                self.send(sender, peer, Delivery::Direct, message.clone());
            }
        }
        self.sent_to_voters.push(message);
    }

    fn perform_actions(&mut self, index: usize) {
        while let Some(action) = self.nodes[index].finality.poll_action() {
            let any_peer = self.random.random_range(0..self.nodes.len());
            match action {
                FinalityAction::Persist { mark, snapshot, .. } => {
                    let node = &mut self.nodes[index];
                    node.mark = Some(mark);
                    let (host, certificate) = (node.host.clone(), node.certificate.clone());
                    let get_parent = |header: &&Header| self.headers.get(&header.parent_hash);
                    let final_headers = std::iter::successors(self.headers.get(&host.finalized.hash), get_parent)
                        .take(12)
                        .cloned()
                        .collect();
                    node.disk = Disk { host, certificate, final_headers, snapshot: Some(snapshot) };
                }
                FinalityAction::Publish(message) => {
                    (0..self.nodes.len()).for_each(|peer| self.send(index, peer, Delivery::Gossip, message.clone()));
                    self.published.push(message);
                }
                FinalityAction::Send { peer, message } => self.send(index, peer.0[0].into(), Delivery::Direct, message),
                FinalityAction::SendToVoters { indices, message, .. } => self.send_to_voters(index, &indices, message),
                FinalityAction::SendOwnVote { indices, vote, .. } => {
                    self.send_to_voters(index, &indices, FinalityMessage::Votes(vote));
                }
                FinalityAction::SendToAnyPeer(message) => self.send(index, any_peer, Delivery::Direct, message),
                FinalityAction::FetchBlock { block, peer } => {
                    let peer = self.nodes.get(peer.map_or(any_peer, |peer| peer.0[0].into()));
                    if peer.is_some_and(|peer| {
                        peer.side == self.nodes[index].side && peer.host.headers.contains_key(&block.hash)
                    }) {
                        self.import_chain(index, block);
                    }
                }
                FinalityAction::Finalize(certificate) => self.finalize(index, certificate),
                FinalityAction::Equivocation(votes) => self.equivocators.push(votes[0].signatures[0].0),
                FinalityAction::FloodVotes(_) | FinalityAction::Halt(_) => {}
            }
        }
    }
}
