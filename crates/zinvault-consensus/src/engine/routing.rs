//! Sends candidates to their witnesses and blocks and batches to all voters, in at most two hops over existing connections.
//!
//! Gossip carries them as well. See `journal/decisions/block-propagation.md`.

use std::sync::Arc;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::lottery::list_witnesses;
use zinvault_ledger::voters::VoterSet;

use super::Engine;
use super::pull::{take_batches, take_message_batches};
use crate::action::{Action, PeerId};
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::finality::{FinalityMessage, VoteBatch};
use crate::message::Message;
use crate::voter_grid::{VoterGrid, find_voter_peer};
use crate::voter_sets::get_voters_at;

/// The number of ranks that get a candidate or a witness proof directly.
const DIRECT_RANK_COUNT: usize = 3;
/// The most neighbors of the first witness that relay a candidate to it.
const MAX_CANDIDATE_RELAY_COUNT: usize = 4;
/// The bytes of batches that accompany a block, for each millisecond of link delay. Sending them to 48 neighbors takes
/// as long as one hop at 100 Mbit/s.
const PUSHED_BYTES_PER_MS: usize = 256;
/// A longer batch travels by gossip only.
const MAX_GRID_BATCH_LENGTH: usize = 32 << 10;

/// This node's view of the voters of one height.
struct Routes {
    voters: Arc<VoterSet>,
    grid: VoterGrid,
    own_index: usize,
}

impl<B: Backend> Engine<B> {
    /// Returns `None` unless this node is a voter of `height`.
    fn find_routes(&self, height: Height) -> Option<Routes> {
        let voters = get_voters_at(self.chain.tree.root().state(), height).clone();
        let own_index = voters.voters.iter().position(|voter| self.chain.find_keyring(&voter.signing_key).is_some())?;
        Some(Routes { grid: VoterGrid::new(&voters), voters, own_index })
    }

    /// Lists the other voters of this node's row and column.
    pub(super) fn list_grid_peers(&self) -> Vec<PeerId> {
        let Some(Routes { voters, grid, own_index }) = self.find_routes(self.tip.height) else { return Vec::new() };
        let indices = grid.list_lines(own_index).into_iter().flatten();
        indices.filter_map(|index| find_voter_peer(self.chain.tree.root().state(), &voters, index)).collect()
    }

    /// Lists the voter indices of `count` witnesses of `height`, from `first_rank` on.
    fn list_witness_indices(&self, voters: &VoterSet, height: Height, first_rank: usize, count: usize) -> Vec<u16> {
        let witnesses = list_witnesses(self.chain.network_id(), voters, height).skip(first_rank).take(count);
        witnesses.filter_map(|witness| u16::try_from(voters.find_voter(&witness.operator_id)?.0).ok()).collect()
    }

    /// Returns the lowest rank for the tip's child that is not absent.
    fn get_first_present_rank(&self) -> usize {
        self.tip_node().absent_ranks.get_first_present_rank()
    }

    pub(super) fn send_to_voters(
        &mut self,
        voters: &VoterSet,
        indices: impl IntoIterator<Item = u16>,
        message: &Message,
    ) {
        let state = self.chain.tree.root().state();
        let peers = indices.into_iter().filter_map(|index| find_voter_peer(state, voters, index));
        self.actions.extend(peers.map(|peer| Action::Send { peer, message: message.clone() }));
    }

    /// Sends `vote` to the voters at `indices` and to the linked ones.
    pub(super) fn send_own_vote(&mut self, voters: &VoterSet, indices: Vec<u16>, vote: VoteBatch) {
        let state = self.chain.tree.root().state();
        let grid_peers = Vec::from_iter(indices.into_iter().filter_map(|index| find_voter_peer(state, voters, index)));
        let peers = self.mesh_links.list_voters().filter(|peer| !grid_peers.contains(peer)).chain(grid_peers.clone());
        let peers = Vec::from_iter(peers);
        let message = Message::Finality(FinalityMessage::Votes(vote.clone()));
        self.actions.extend(peers.iter().map(|&peer| Action::Send { peer, message: message.clone() }));
        self.flood_own_vote(vote, &peers);
    }

    /// Returns whether a message to the voter at `index` needs no dial, which takes three round trips.
    fn is_connected(&self, routes: &Routes, index: u16) -> bool {
        let peer = find_voter_peer(self.chain.tree.root().state(), &routes.voters, index);
        usize::from(index) != routes.own_index
            && (routes.grid.are_neighbors(routes.own_index, index.into())
                || peer.is_some_and(|peer| self.peers.by_id.contains_key(&peer)))
    }

    /// Lists those who wait for the block that the witness of `rank` signs: the next ranks, and the child's first two.
    fn list_next_witnesses(&self, routes: &Routes, height: Height, rank: usize) -> Vec<u16> {
        let mut indices = self.list_witness_indices(&routes.voters, height, rank + 1, DIRECT_RANK_COUNT);
        indices.extend(self.list_witness_indices(&routes.voters, height + 1, 0, 2));
        indices.retain(|&index| usize::from(index) != routes.own_index);
        indices
    }

    /// Dials the next witnesses of the block twice `confirmation_depth` above the tip, if this node is likely to sign it.
    pub(super) fn dial_next_witnesses(&mut self) {
        let height = self.tip.height + 2 * self.chain.parameters().confirmation_depth;
        let Some(routes) = self.find_routes(height).filter(|routes| !routes.grid.is_single_row()) else { return };
        let Some((rank, _)) = self.chain.find_witness_rank(&routes.voters, height, 2) else { return };
        let mut indices = self.list_next_witnesses(&routes, height, rank.into());
        indices.retain(|&index| !self.is_connected(&routes, index));
        let state = self.chain.tree.root().state();
        let peers = indices.into_iter().filter_map(|index| find_voter_peer(state, &routes.voters, index));
        self.actions.extend(peers.map(Action::Connect));
    }

    /// Returns `None` unless `batch` takes the grid. That only saves time, so a node that lags leaves it to gossip.
    fn find_batch_routes(&self, batch: &VerifiedBatch) -> Option<Routes> {
        let is_eligible =
            batch.encoded_length() <= MAX_GRID_BATCH_LENGTH && self.chain.queue_delay.get_average_ms() == 0;
        self.find_routes(self.tip.height).filter(|routes| is_eligible && !routes.grid.is_single_row())
    }

    /// Sends one of the node's own batches to its row and column, if uploads wait for it.
    pub(super) fn send_batch(&mut self, batch: &VerifiedBatch) {
        if !list_upload_signers(batch.batch()).is_empty()
            && let Some(routes) = self.find_batch_routes(batch)
        {
            let indices = routes.grid.list_lines(routes.own_index).into_iter().flatten();
            self.send_to_voters(&routes.voters, indices, &Message::GridBatch(batch.to_shared()));
        }
    }

    /// Passes `batch` on once, if `peer` is a neighbor and has signed it.
    pub(super) fn relay_batch(&mut self, peer: PeerId, batch: &VerifiedBatch) {
        let state = self.chain.tree.root().state();
        let is_sender = |id: &OperatorId| state.get_operator(id).is_some_and(|it| it.keys.transport_key == peer);
        if let Some(sender_id) = list_upload_signers(batch.batch()).into_iter().find(is_sender)
            && let Some(routes) = self.find_batch_routes(batch)
            && let Some((sender_index, _)) = routes.voters.find_voter(&sender_id)
            && self.pool.try_mark_relayed(&batch.hash())
        {
            let indices = routes.grid.list_relay_targets(routes.own_index, sender_index);
            self.send_to_voters(&routes.voters, indices, &Message::GridBatch(batch.to_shared()));
        }
    }

    /// The first witness also gets the batches that gossip may not have brought it yet.
    ///
    /// With fast blocks, several candidates compete at each height. The first issue of one is then flooded from
    /// the producer's row and column instead of gossiped, if the mesh works and no witness is overdue.
    pub(super) fn send_candidate(&mut self, body: &ChainBlock, is_first_issue: bool) {
        let height = body.header().height;
        let build_message = |batches| Message::Candidate { block: body.block.clone(), batches };
        if let Some(routes) = self.find_routes(height)
            && let [first, later @ ..] =
                &self.list_witness_indices(&routes.voters, height, self.get_first_present_rank(), DIRECT_RANK_COUNT)[..]
        {
            let recent_since_ms = self.now_ms.saturating_sub(self.get_link_timeout_ms());
            let may_be_missing =
                |batch: &&_| self.pool.has_arrived_since(batch, recent_since_ms) || self.is_old_seal_batch(batch);
            let batches = take_message_batches(body.batches.iter().rev().filter(may_be_missing));
            self.send_to_voters(&routes.voters, self.list_first_hops(&routes, *first), &build_message(batches));
            let later: Vec<_> = later.iter().copied().filter(|&index| self.is_connected(&routes, index)).collect();
            self.send_to_voters(&routes.voters, later, &build_message(Vec::new()));
        }
        let is_timely = self
            .tip_node()
            .first_candidate_ms
            .is_none_or(|first_ms| self.now_ms < first_ms + self.get_pace().witness_timeout_ms);
        if self.has_fast_blocks() && is_first_issue && is_timely && self.is_mesh_sufficient() {
            self.relay_message(self.list_grid_peers(), build_message(Vec::new()));
        } else {
            self.actions.push_back(Action::Publish(build_message(Vec::new())));
        }
    }

    /// Returns the voter at `index` if it is connected, and otherwise those of its neighbors that are.
    fn list_first_hops(&self, routes: &Routes, index: u16) -> Vec<u16> {
        if usize::from(index) == routes.own_index {
            return Vec::new();
        } else if self.is_connected(routes, index) {
            return vec![index];
        }
        let neighbors = routes.grid.list_lines(index.into()).into_iter().flatten();
        neighbors.filter(|&neighbor| self.is_connected(routes, neighbor)).take(MAX_CANDIDATE_RELAY_COUNT).collect()
    }

    /// Passes the verified candidate `key` on to its first witness, if `peer` is its producer and no neighbor of that.
    pub(super) fn relay_candidate(&mut self, peer: PeerId, key: &BlockRef, batches: &[Arc<Batch>]) {
        if let Some(pending) = self.pending_blocks.get(key).filter(|it| !it.is_relayed && it.witness.is_none())
            && let Some(routes) = self.find_routes(key.height)
            && let Some((producer_index, _)) = routes.voters.find_voter(&pending.block.header().producer_id)
            && find_voter_peer(self.chain.tree.root().state(), &routes.voters, producer_index as u16) == Some(peer)
            && let [first] = self.list_witness_indices(&routes.voters, key.height, self.get_first_present_rank(), 1)[..]
            && !routes.grid.are_neighbors(producer_index, first.into())
            && self.is_connected(&routes, first)
        {
            let verified = batches.iter().filter_map(|batch| pending.find_batch(&self.chain.backend.hash_batch(batch)));
            let message = Message::Candidate { block: pending.block.clone(), batches: take_message_batches(verified) };
            self.send_to_voters(&routes.voters, [first], &message);
            self.pending_blocks.entry(*key).and_modify(|pending| pending.is_relayed = true);
        }
    }

    /// Sends a block that this node has witnessed to the next witnesses, to its row and column, and to gossip.
    pub(super) fn send_block(&mut self, body: &ChainBlock, witness: WitnessProof) {
        let height = body.header().height;
        let message = Message::Block { block: body.block.clone(), witness };
        self.flood_own_block(body, &message);
        if let Some(routes) = self.find_routes(height) {
            let mut indices = self.list_next_witnesses(&routes, height, witness.rank.into());
            indices.retain(|&index| !routes.grid.are_neighbors(routes.own_index, index.into()));
            indices.extend(routes.grid.list_lines(routes.own_index).into_iter().flatten());
            self.push_block(&routes, &indices, &body.block, &body.batches, witness);
        }
        self.actions.push_back(Action::Publish(message));
    }

    /// Passes the new, verified block `key` on, if its witness is a neighbor.
    pub(super) fn relay_block(&mut self, key: &BlockRef, witness: WitnessProof) {
        if let Some(routes) = self.find_routes(key.height).filter(|routes| !routes.grid.is_single_row())
            && let [witness_index] = self.list_witness_indices(&routes.voters, key.height, witness.rank.into(), 1)[..]
            && routes.grid.are_neighbors(routes.own_index, witness_index.into())
            && let Some(pending) = self.pending_blocks.get(key)
        {
            let indices = routes.grid.list_relay_targets(routes.own_index, witness_index.into());
            self.push_block(&routes, &indices, &pending.block.clone(), &pending.list_batches(), witness);
        }
    }

    /// Sends `block`, after those of its `batches` that it may overtake. Pulling one would cost a round trip.
    fn push_block(
        &mut self,
        routes: &Routes,
        indices: &[u16],
        block: &Arc<Block>,
        batches: &[VerifiedBatch],
        witness: WitnessProof,
    ) {
        let recent_since_ms = self.now_ms.saturating_sub(self.get_pace().link_delay_ms);
        let mut recent: Vec<_> =
            batches.iter().filter(|batch| self.pool.has_arrived_since(batch, recent_since_ms)).collect();
        recent.sort_by_key(|batch| self.pool.get(&batch.hash()).is_some());
        let batches = take_batches(recent.into_iter(), PUSHED_BYTES_PER_MS * self.get_pace().link_delay_ms as usize);
        if !batches.is_empty() {
            self.send_to_voters(
                &routes.voters,
                indices.to_vec(),
                &Message::Candidate { block: block.clone(), batches },
            );
        }
        self.send_to_voters(&routes.voters, indices.to_vec(), &Message::Block { block: block.clone(), witness });
    }
}

/// Lists the operators that have signed a batch of deals or seals.
pub(super) fn list_upload_signers(batch: &Batch) -> Vec<OperatorId> {
    match batch {
        Batch::Deals(deals) => deals.acknowledgements.iter().map(|holder| holder.operator_id).collect(),
        Batch::Seals(signed) => vec![signed.body.operator_id],
        _ => Vec::new(),
    }
}
