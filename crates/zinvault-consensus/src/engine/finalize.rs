//! Performs the finality component's actions, and moves the last final block.

use std::collections::VecDeque;
use std::sync::Arc;

use zinvault_ledger::certificate::{Certificate, VoteKind};
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::version::is_live;

use super::Engine;
use super::tree::{BlockTree, TreeNode};
use crate::action::{Action, PeerId};
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::finality::{self, Delivery, FinalityAction, FinalityMessage};
use crate::message::{Message, MessageError, SnapshotAnchor, Verdict};
use crate::storage::{JournalRecord, Snapshot, StoreWrite};

/// Under heavy load a snapshot is taken before its interval has passed, so that a restart stays short.
const MAX_REPLAY_BYTES: usize = 96 << 20;

pub(super) fn build_finality_proof(block: &ChainBlock, certificate: &Certificate) -> Arc<FinalityProof> {
    let voters = block.state().voters().as_ref().into();
    Arc::new(FinalityProof { header: block.header().clone(), voters, certificate: certificate.clone() })
}

/// Appends `block`, and keeps the last `2 * confirmation_depth`.
pub(super) fn push_recent_block(
    recent_blocks: &mut VecDeque<(Arc<ChainBlock>, WitnessProof)>,
    block: (Arc<ChainBlock>, WitnessProof),
) {
    if recent_blocks.len() as u64 == 2 * block.0.state().parameters().confirmation_depth {
        recent_blocks.pop_front();
    }
    recent_blocks.push_back(block);
}

impl<B: Backend> Engine<B> {
    pub(super) fn receive_finality_message(
        &mut self,
        peer: PeerId,
        delivery: Delivery,
        message: &FinalityMessage,
    ) -> Result<Verdict, MessageError> {
        if self.chain.config.are_voters_superseded(self.chain.tree.root().state()) {
            return Ok(Verdict::Ignore);
        }
        // A certificate may name a block that is deferred.
        if !message.is_vote() && self.pending_blocks.values().any(|pending| pending.witness.is_some()) {
            self.wake_now();
        }
        match self.finality.handle_message(self.now_ms, &self.chain, peer, delivery, message) {
            finality::Verdict::Accept => Ok(Verdict::Accept),
            finality::Verdict::Ignore => Ok(Verdict::Ignore),
            finality::Verdict::Reject => Err(MessageError::Finality),
        }
    }

    pub(super) fn drain_finality_actions(&mut self) {
        while let Some(action) = self.finality.poll_action() {
            match action {
                // Every block of the tree is in the journal already.
                FinalityAction::Persist { mark, snapshot } => {
                    // An abstention ends above every forgotten witness proof. A later download must not restart it.
                    if self.mark.vote.is_incomplete() && !mark.is_incomplete() {
                        self.mark.witness_height = self.mark.witness_height.max(self.finality.get_certified().height);
                    }
                    self.mark.vote = mark;
                    self.stored_rounds = Some(Arc::new(snapshot));
                    self.persist_mark();
                }
                FinalityAction::Publish(message) => self.actions.push_back(Action::Publish(Message::Finality(message))),
                FinalityAction::Send { peer, message } => self.send_message(peer, Message::Finality(message)),
                FinalityAction::SendToVoters { voters, indices, message } => {
                    self.send_to_voters(&voters, indices, &Message::Finality(message));
                }
                FinalityAction::FloodVotes(votes) => {
                    self.record_voter_presence(&votes);
                    self.flood_votes(votes);
                }
                FinalityAction::SendOwnVote { voters, indices, vote } => {
                    if vote.kind == VoteKind::Precommit {
                        self.vote_step.record_precommit(
                            self.now_ms,
                            vote.target.height,
                            self.finality.get_certified().height,
                        );
                    }
                    self.record_voter_presence(&vote);
                    self.send_own_vote(&voters, indices, vote);
                }
                FinalityAction::SendToAnyPeer(message) => {
                    if let Some(peer) = self.peers.sample_voter() {
                        self.send_message(peer, Message::Finality(message));
                    }
                }
                FinalityAction::FetchBlock { block, peer } => {
                    if let Some(peer) = peer.or_else(|| self.peers.sample_voter()) {
                        self.request_voted_block(peer, block.hash);
                    }
                }
                FinalityAction::Finalize(certificate) => self.finalize_block(&certificate),
                FinalityAction::Equivocation(votes) => self.actions.push_back(Action::ReportEquivocation(votes)),
                FinalityAction::Halt(conflict) => {
                    self.is_halted = true;
                    self.actions.push_back(Action::Halt(conflict));
                }
            }
        }
        self.vote_step.record_certified_height(self.now_ms, self.finality.get_certified().height);
        if self.fork_choice_base != self.finality.get_fork_choice_base() && !self.is_halted {
            self.wake_now();
        }
    }

    /// Makes the journal and the mark durable before any later action.
    pub(super) fn persist_mark(&mut self) {
        self.mark.sequence += 1;
        self.mark.finalized_height = self.mark.finalized_height.max(self.finalized.block.height);
        let record = JournalRecord::Signer { mark: self.mark.clone(), rounds: self.stored_rounds.clone() };
        self.actions.push_back(Action::Persist(StoreWrite::Journal(record)));
        self.actions.push_back(Action::PersistMark(self.mark.clone()));
    }

    /// Finalizes the target of a verified `certificate`, if it is in the tree.
    fn finalize_block(&mut self, certificate: &Arc<Certificate>) {
        let blocks = self.chain.tree.list_branch(&certificate.target);
        let Some((target, witness)) = blocks.last().cloned() else { return };
        let proof = build_finality_proof(&target, certificate);
        self.send_lock_quorum(certificate);
        self.fresh_hashes.retain(|_| self.finality.is_abstaining());
        for block in &blocks {
            // A block that this process has built is new, whatever tips the voters report.
            if self.fresh_hashes.contains(&block.0.hash) {
                self.finality.record_quorum_tip(block.0.header().height);
            }
            if let Some(arrival_ms) = self.chain.tree.get(&block.0.to_ref()).and_then(|node| node.gossip_arrival_ms) {
                self.diagnosis.record_final_block(block.0.header().timestamp_ms, arrival_ms, self.timing.time_unit_ms);
            }
            self.record_rooted_block(block);
        }
        let blocks = self.adopted_blocks.drain(..).chain(blocks).collect();
        self.actions.push_back(Action::Persist(StoreWrite::Finalize { blocks, proof: proof.clone() }));
        let position = (certificate.target.height, target.state().tick());
        let distance = (position.0 - self.snapshot_position.0).min(position.1.saturating_sub(self.snapshot_position.1));
        if distance >= self.chain.config.compute_snapshot_interval(target.state())
            || self.replay_bytes >= MAX_REPLAY_BYTES
// After an offline migration, a new node can start only from a snapshot of the new version.
|| !is_live(self.finalized.state.protocol_version())
        {
            (self.snapshot_position, self.replay_bytes) = (position, 0);
            let anchor =
                SnapshotAnchor { signed_header: target.block.signed_header.clone(), witness, proof: proof.clone() };
            let snapshot = Arc::new(Snapshot { anchor, state: target.state().clone() });
            self.actions.push_back(Action::Persist(StoreWrite::Snapshot(snapshot)));
        }
        self.chain.tree.advance_root(self.now_ms, certificate.target);
        if certificate.is_lock_quorum() {
            self.chain.tree.resume_lotteries(self.now_ms);
        }
        self.adopt_root(proof);
    }

    /// Records that `block` becomes the tree's root or an ancestor of it.
    pub(super) fn record_rooted_block(&mut self, block: &(Arc<ChainBlock>, WitnessProof)) {
        self.replay_bytes += block.0.sum_batch_bytes();
        block.0.block.batch_hashes.iter().for_each(|hash| self.pool.remove_final_batch(hash));
        push_recent_block(&mut self.recent_final_blocks, block.clone());
    }

    /// Continues from a verified snapshot above the last final block.
    pub(super) fn install_snapshot(&mut self, snapshot: Snapshot) {
        let proof = snapshot.anchor.proof.clone();
        (self.snapshot_position, self.replay_bytes) = ((proof.header.height, snapshot.state.tick()), 0);
        self.recent_final_blocks.clear();
        self.adopted_blocks.clear();
        // The dropped tree may have had blocks above the snapshot.
        self.mark.lost_witness_height = self.mark.witness_height;
        self.chain.tree = BlockTree::new(self.now_ms, TreeNode::from_snapshot(&snapshot), self.chain.parameters());
        self.actions.push_back(Action::Persist(StoreWrite::InstallSnapshot(Arc::new(snapshot))));
        let voters = self.chain.tree.root().state().child_voters().clone();
        self.finality.skip_to(self.now_ms, &self.chain, Arc::new(proof.certificate.clone()), voters);
        self.adopt_root(proof);
    }

    fn adopt_root(&mut self, proof: Arc<FinalityProof>) {
        self.finalized = self.chain.tree.root().point.clone();
        self.finality_proof = Some(proof);
        self.handle_new_root();
    }

    pub(super) fn update_voter_weights(&mut self) {
        self.peers.voter_weights = self.chain.collect_voter_weights();
        self.sync.discard_sampled_voters();
    }

    pub(super) fn handle_new_root(&mut self) {
        self.update_clock_slew();
        self.apply_reached_restart();
        if self.peers.voter_weights.set_id != self.chain.tree.root().state().child_voters().set_id {
            self.update_voter_weights();
        }
        self.update_tip();
        let finalized_height = self.finalized_height();
        self.best_branch.retain(|block| block.header().height > finalized_height);
        self.pending_blocks.retain(|block, _| block.height > finalized_height);
        self.wake_now();
    }
}
