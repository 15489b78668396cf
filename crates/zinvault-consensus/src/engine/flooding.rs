//! Floods batches, votes, candidates and blocks over the links of the [near mesh](crate::mesh).
//!
//! A link delivers in order, and a node forwards a block only after all of its batches. So the block arrives complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::{BlockRef, Certificate};

use super::Engine;
use super::admission::MAX_UNREQUESTED_PER_WITNESS;
use super::pull::take_batches;
use crate::action::{Action, PeerId};
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::finality::{Delivery, FinalityMessage, VoteBatch};
use crate::mesh::{Flood, MeshMessage, merge_votes};
use crate::message::{Message, MessageError};

/// Exchanges are a tenth of the link delay apart, within these bounds. Each costs a message to every link.
const EXCHANGE_INTERVALS_MS: (u64, u64) = (10, 20);
/// A longer batch travels by gossip only.
const MAX_FLOODED_BATCH_LENGTH: usize = 48 << 10;
/// The most bytes of other batches that accompany a block. The receiver pulls the rest.
const MAX_ATTACHED_BYTES: usize = 96 << 10;
/// A seal batch accompanies its block if it has waited for this many witness timeouts.
const OLD_BATCH_TIMEOUT_COUNT: u64 = 6;
/// A node whose inputs wait this long leaves the votes of others to the grid.
const MAX_VOTE_QUEUE_DELAY_MS: u64 = 100;
/// With a shorter vote step, the pause between rounds sets their rate, and the blocks take longer than their finality.
const MIN_SEEDED_VOTE_STEP_MS: u64 = 100;

/// Returns whether `batch` travels in floods. An audit answer does not: a witness relies on its having been gossiped.
fn is_flooded(batch: &VerifiedBatch) -> bool {
    matches!(batch.batch(), Batch::Deals(_) | Batch::Seals(_)) && batch.encoded_length() <= MAX_FLOODED_BATCH_LENGTH
}

impl<B: Backend> Engine<B> {
    /// Lists the linked voters, and then the linked observers.
    pub(super) fn list_mesh_peers(&self) -> Vec<PeerId> {
        self.mesh_links.list_voters().chain(self.mesh_links.list_observers()).collect()
    }

    /// Queues a batch that has just entered the pool or been retired.
    pub(super) fn flood_batch(&mut self, batch: &VerifiedBatch) {
        if self.is_mesh_relay() && is_flooded(batch) {
            self.floods.push_batch(batch.clone());
        }
    }

    /// Queues the new, verified votes of other voters.
    pub(super) fn flood_votes(&mut self, votes: VoteBatch) {
        if self.is_mesh_relay() && self.chain.queue_delay.get_average_ms() < MAX_VOTE_QUEUE_DELAY_MS {
            self.floods.push_votes(votes);
        }
    }

    /// Returns whether what this node floods needs neither the grid nor gossip.
    pub(super) fn is_mesh_sufficient(&self) -> bool {
        self.is_mesh_relay() && self.mesh_links.reaches_all_nodes() && !self.mesh_health.needs_fallback(self.now_ms)
    }

    /// Floods one of the node's own batches, and returns whether it needs neither the grid nor gossip.
    ///
    /// It also starts from each grid neighbor, so that no path needs more than one long link.
    pub(super) fn flood_local_batch(&mut self, batch: &VerifiedBatch) -> bool {
        if !self.is_mesh_relay() || !is_flooded(batch) {
            return false;
        }
        let is_sufficient = self.is_mesh_sufficient();
        let mut peers = self.list_mesh_peers();
        let is_target = |peer: &PeerId| is_sufficient && self.mesh_links.has_mesh(peer) && !peers.contains(peer);
        peers.extend(Vec::from_iter(self.list_grid_peers().into_iter().filter(is_target)));
        self.relay_flood(peers, Flood { batches: vec![(batch.hash(), batch.to_shared())], votes: Vec::new() });
        is_sufficient
    }

    /// Starts a flood of this node's `vote` from each grid neighbor that is not among `receivers`.
    ///
    /// Where no detour beats the direct links, that replaces most of the mesh's hops with one long link. Elsewhere it
    /// would only cost messages. Unlike a relay, the flood waits for the signing mark. See `journal/decisions/sphere-finality.md`.
    pub(super) fn flood_own_vote(&mut self, vote: VoteBatch, receivers: &[PeerId]) {
        let is_mesh_slow = self.get_vote_step_ms() > self.get_pace().link_delay_ms.max(MIN_SEEDED_VOTE_STEP_MS);
        if is_mesh_slow && self.is_mesh_sufficient() && self.chain.queue_delay.get_average_ms() == 0 {
            let message = Message::Mesh(MeshMessage::Flood(Arc::new(Flood { batches: Vec::new(), votes: vec![vote] })));
            let peers = self.list_grid_peers().into_iter().filter(|peer| !receivers.contains(peer));
            self.actions.extend(peers.map(|peer| Action::Send { peer, message: message.clone() }));
        }
    }

    fn relay_flood(&mut self, peers: Vec<PeerId>, flood: Flood) {
        self.relay_message(peers, Message::Mesh(MeshMessage::Flood(Arc::new(flood))));
    }

    /// Verifies the queued floods together, and sends each link the new items that it has not delivered.
    pub(super) fn exchange_floods(&mut self) {
        let (min_interval_ms, max_interval_ms) = EXCHANGE_INTERVALS_MS;
        let interval_ms = (self.get_pace().link_delay_ms / 10).clamp(min_interval_ms, max_interval_ms);
        // A node that lags merges for longer, and so has fewer messages to send.
        let lag_ms = self.chain.queue_delay.get_exact_average_ms().min(self.get_pace().witness_timeout_ms / 2) / 2;
        self.floods.next_exchange_ms = self.now_ms + interval_ms + lag_ms;
        let inbound = self.floods.take_inbound();
        let mut offenses = self.admit_flooded_batches(&inbound);
        offenses.extend(self.import_flooded_votes(&inbound));
        for (peer, error) in offenses {
            self.mesh_links.exclude_peer(self.now_ms, &peer);
            self.actions.push_back(Action::Penalize { peer, error });
        }
        self.drain_finality_actions();
        self.send_new_items(&inbound);
    }

    fn send_new_items(&mut self, inbound: &[(PeerId, Arc<Flood>)]) {
        let new_items = self.floods.take_new_items();
        let new_count = new_items.count_items();
        if new_count == 0 {
            return;
        }
        self.mesh_links.record_new_items(new_count);
        for peer in Vec::from_iter(self.mesh_links.list_voters()) {
            let delivered = inbound.iter().filter(|(sender, _)| *sender == peer).map(|(_, flood)| &**flood);
            let missing = new_items.select_missing(delivered, true);
            self.mesh_links.record_delivery(&peer, new_count - missing.count_items());
            missing.into_floods().into_iter().for_each(|flood| self.relay_flood(vec![peer], flood));
        }
        let observers = Vec::from_iter(self.mesh_links.list_observers());
        if !observers.is_empty() {
            let floods = new_items.select_missing(std::iter::empty(), false).into_floods();
            floods.into_iter().for_each(|flood| self.relay_flood(observers.clone(), flood));
        }
    }

    /// Returns the senders of invalid batches.
    fn admit_flooded_batches(&mut self, inbound: &[(PeerId, Arc<Flood>)]) -> BTreeMap<PeerId, MessageError> {
        let (mut offenses, mut hashes) = (BTreeMap::new(), BTreeSet::new());
        let (mut senders, mut batches) = (Vec::new(), Vec::new());
        for (peer, flood) in inbound {
            for (hash, batch) in &flood.batches {
                if self.pool.get(hash).is_some() || self.pool.is_final(hash) || hashes.contains(hash) {
                    continue;
                } else if self.chain.backend.hash_batch(batch) != *hash {
                    offenses.insert(*peer, MessageError::Flood);
                    break;
                }
                hashes.insert(*hash);
                senders.push(*peer);
                batches.push(batch.clone());
            }
        }
        for (peer, result) in senders.into_iter().zip(self.verify_new_batches(&batches)) {
            let admit = |batch| if is_flooded(&batch) { self.admit_batch(&batch) } else { Err(MessageError::Flood) };
            offenses.extend(result.and_then(admit).err().map(|error| (peer, error)));
        }
        offenses
    }

    /// Returns the senders of invalid votes.
    fn import_flooded_votes(&mut self, inbound: &[(PeerId, Arc<Flood>)]) -> Vec<(PeerId, MessageError)> {
        let mut import_votes = |peer, votes| {
            let message = FinalityMessage::RelayedVotes(Arc::new(votes));
            self.receive_finality_message(peer, Delivery::Direct, &message).err().map(|error| (peer, error))
        };
        let floods = inbound.iter().filter(|(_, flood)| !flood.votes.is_empty());
        let Some(&(first_peer, _)) = floods.clone().next() else { return Vec::new() };
        if import_votes(first_peer, merge_votes(floods.clone().flat_map(|(_, flood)| &flood.votes))).is_none() {
            return Vec::new();
        }
        floods.filter_map(|(peer, flood)| import_votes(*peer, flood.votes.clone())).collect()
    }

    /// Forwards the pending candidates and blocks that are ready, and returns whether a block was among them.
    pub(super) fn flood_pending_blocks(&mut self) -> bool {
        let is_needed = |hash| self.pending_blocks.values().any(|pending| pending.lacks_batch(hash));
        if self.floods.list_inbound_hashes().any(is_needed) {
            self.exchange_floods();
        }
        if !self.is_mesh_relay() {
            return false;
        }
        let unflooded = self.pending_blocks.iter().filter(|(_, pending)| pending.is_ready_to_flood());
        let is_admitted = |(_, pending): &(_, &_)| self.compute_admission_ms(pending) <= self.now_ms;
        let keys = Vec::from_iter(unflooded.filter(is_admitted).map(|(key, _)| *key));
        keys.iter().fold(false, |has_block, key| self.flood_pending_block(key) | has_block)
    }

    /// Forwards the pending block `key` once as a candidate and once with a witness. Returns whether it did the latter.
    ///
    /// With fast blocks, a candidate is forwarded only if no better one has been. The children that one witness has
    /// signed are counted in their parent, because they displace each other as pending blocks and then arrive as new.
    /// See `journal/bugs/consensus/displaced-blocks-circulate.md`.
    pub(super) fn flood_pending_block(&mut self, key: &BlockRef) -> bool {
        let is_relay = self.is_mesh_relay();
        let Some(pending) = self.pending_blocks.get_mut(key).filter(|it| is_relay && it.is_ready_to_flood()) else {
            return false;
        };
        pending.mark_flooded();
        if let Some(parent) = self.chain.tree.get_mut(&pending.parent())
            && pending.witness.is_none()
            && parent.state().rules().has_fast_blocks
        {
            if parent.best_flooded_order.is_some_and(|best_order| best_order < pending.ticket_order) {
                return false;
            }
            parent.best_flooded_order = Some(pending.ticket_order);
        }
        if let Some((parent, witness)) = self.chain.tree.get_mut(&pending.parent()).zip(pending.witness) {
            let flood_count = parent.flood_counts.entry(witness.rank).or_default();
            if *flood_count == MAX_UNREQUESTED_PER_WITNESS {
                return false;
            }
            *flood_count += 1;
        }
        let (block, witness, source, batches) =
            (pending.block.clone(), pending.witness, pending.source, pending.list_batches());
        let mut peers =
            if witness.is_some() { self.list_mesh_peers() } else { self.mesh_links.list_voters().collect() };
        peers.retain(|&peer| Some(peer) != source);
        let batches = self.flush_batches_for(&batches);
        if witness.is_none() || !batches.is_empty() {
            self.relay_message(peers.clone(), Message::Candidate { block: block.clone(), batches });
        }
        witness.inspect(|&witness| self.relay_message(peers, Message::Block { block, witness })).is_some()
    }

    /// Sends a block that this node has witnessed to its links, after the writes that precede it.
    pub(super) fn flood_own_block(&mut self, body: &ChainBlock, message: &Message) {
        if self.is_mesh_relay() {
            let (block, batches): (Arc<Block>, _) = (body.block.clone(), self.flush_batches_for(&body.batches));
            if !batches.is_empty() {
                self.relay_message(self.list_mesh_peers(), Message::Candidate { block, batches });
            }
            self.list_mesh_peers().into_iter().for_each(|peer| self.send_message(peer, message.clone()));
        }
    }

    /// Sends the queued batches, and returns those of a block's `batches` that the links may still lack.
    fn flush_batches_for(&mut self, batches: &[VerifiedBatch]) -> Vec<Arc<Batch>> {
        if self.floods.has_new_batches() {
            let inbound = self.floods.get_inbound().to_vec();
            self.send_new_items(&inbound);
        }
        let recent_since_ms = self.now_ms.saturating_sub(self.get_pace().witness_timeout_ms);
        let may_be_missing = |batch: &&VerifiedBatch| {
            self.pool.find_batch(&batch.hash()).is_none()
                || self.is_old_seal_batch(batch)
                || (!is_flooded(batch) && self.pool.has_arrived_since(batch, recent_since_ms))
        };
        take_batches(batches.iter().filter(may_be_missing), MAX_ATTACHED_BYTES)
    }

    /// Returns whether `batch` has waited far longer than seal batches do. It is then probably from one side of a
    /// partition, and applies only now that its volume has deals again. See `journal/decisions/partition-recovery.md`.
    pub(super) fn is_old_seal_batch(&self, batch: &VerifiedBatch) -> bool {
        let age_ms = OLD_BATCH_TIMEOUT_COUNT * self.get_pace().witness_timeout_ms;
        matches!(batch.batch(), Batch::Seals(_))
            && !self.pool.has_arrived_since(batch, self.now_ms.saturating_sub(age_ms))
    }

    /// Sends the linked observers the lock quorum that has just made a block final.
    pub(super) fn send_lock_quorum(&mut self, certificate: &Arc<Certificate>) {
        if certificate.is_lock_quorum() && self.is_mesh_relay() {
            let message = Message::Finality(FinalityMessage::Certificate(certificate.clone()));
            let observers = self.mesh_links.list_observers();
            self.actions.extend(observers.map(|peer| Action::Send { peer, message: message.clone() }));
        }
    }

    /// Records whether the batches of a block that is being imported have arrived by themselves.
    pub(super) fn record_batch_deliveries(&mut self, body: &ChainBlock) {
        if self.mesh_links.is_empty() || self.chain.queue_delay.get_average_ms() > 0 {
            return;
        }
        for batch in body.batches.iter().filter(|batch| is_flooded(batch)) {
            let is_late = self.pool.find_batch(&batch.hash()).is_none();
            self.mesh_health.record_batch(self.now_ms, self.timing.time_unit_ms, is_late);
        }
    }
}
