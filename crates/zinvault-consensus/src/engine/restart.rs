//! Continues from an agreed block without the operators whose permanent loss has ended the quorum.

use std::sync::Arc;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

use super::Engine;
use super::chain::Chain;
use super::restore::RestoreError;
use super::tree::{BlockTree, TreeNode};
use crate::action::PeerId;
use crate::backend::Backend;
use crate::chain_block::ChainBlock;
use crate::config::{EngineConfig, Restart};
use crate::finality::{Precommit, VoteMark};
use crate::storage::SigningMark;
use crate::view::ChainPoint;

/// If a configured restart has the tip of `state` as its base, returns the state on which the children build.
pub(super) fn derive_restarted_state(config: &EngineConfig, state: &State) -> Result<Option<State>, RestoreError> {
    let mut restarts = config.restarts.iter().filter(|restart| restart.base.hash == state.tip_hash());
    let Some(restart) = restarts.clone().next_back() else { return Ok(None) };
    let reduced_state = state
        .remove_lost_operators(&restart.lost_operators)
        .map_err(|cause| RestoreError::Restart { height: state.height(), cause })?;
    Ok(Some(if restarts.any(|restart| restart.is_upgrade) {
        reduced_state.migrate_to_live_version()
    } else {
        reduced_state
    }))
}

/// Fails if a restart would drop the uncertified base of an earlier one, which the lost operators may have finalized.
pub(super) fn check_uncertified_bases(restarts: &[Restart]) -> Result<(), RestoreError> {
    for (index, earlier) in restarts.iter().enumerate().filter(|(_, restart)| restart.is_base_uncertified) {
        let uncertified_height = earlier.base.height;
        let mut later_bases = restarts[index..].iter().map(|restart| restart.base);
        if let Some(base) = later_bases.find(|base| base.height <= uncertified_height && *base != earlier.base) {
            return Err(RestoreError::UncertifiedBaseDropped { base_height: base.height, uncertified_height });
        }
    }
    Ok(())
}

/// Fails if the final `state` is at or above the base of a restart, and still has the lost operators as voters.
fn check_restarts_applied(config: &EngineConfig, state: &State) -> Result<(), RestoreError> {
    match config.restarts.iter().find(|restart| restart.is_state_dropped(&config.genesis, state)) {
        Some(restart) => Err(RestoreError::WrongRestartBase {
            base_height: restart.base.height,
            finalized_height: state.height(),
            finalized_hash: state.tip_hash(),
        }),
        None => Ok(()),
    }
}

impl<B: Backend> Chain<B> {
    /// Returns the base of the next restart above the root, if that base is uncertified and not above the cap.
    pub(super) fn find_uncertified_base(&self) -> Option<BlockRef> {
        let restarts = self.config.restarts.iter().filter(|it| it.base.height > self.tree.root().block().height);
        let restart = restarts.min_by_key(|restart| restart.base.height)?;
        (restart.is_base_uncertified && restart.base.height <= self.tree.cap_height()).then_some(restart.base)
    }

    /// If the tree has [`Self::find_uncertified_base`], makes it the root and returns the blocks above the old root.
    pub(super) fn advance_to_uncertified_base(&mut self) -> Result<Vec<(Arc<ChainBlock>, WitnessProof)>, RestoreError> {
        let Some(node) = self.find_uncertified_base().and_then(|base| self.tree.get(&base)) else {
            return Ok(Vec::new());
        };
        derive_restarted_state(&self.config, node.state())?;
        let (base, blocks) = (node.block(), self.tree.list_branch(&node.block()));
        self.tree.advance_root(self.clock.now_ms, base);
        Ok(blocks)
    }

    /// If the root is the base of a configured restart, removes the lost operators from its state, drops all other
    /// blocks and returns `true`.
    pub(super) fn apply_restart(&mut self) -> Result<bool, RestoreError> {
        let root = self.tree.root();
        let base = root.block();
        let Some(state) = derive_restarted_state(&self.config, root.state())? else {
            return check_restarts_applied(&self.config, root.state()).map(|()| false);
        };
        self.restarted_set_id = Some(state.child_voters().set_id);
        // The ranks have changed, so the old witness proof is void. Each survivor witnesses the base for itself, and its
        // rank delays its tickets as usual.
        let own_rank = self.find_witness_rank(state.voters(), base.height, usize::MAX).filter(|_| base.height > 0);
        let witness: Option<WitnessProof> = own_rank
            .map(|(rank, keyring)| WitnessProof::new(self.network_id(), keyring, rank, &state.get_witness_subject()));
        let root = TreeNode::new(ChainPoint { state, ..root.point.clone() }, witness);
        self.tree = BlockTree::new(self.clock.now_ms, root, self.parameters());
        Ok(true)
    }
}

impl SigningMark {
    /// Forgets the signatures made before the restart that gave `state`, unless that is done already, and returns
    /// whether it did. Votes sign the hash of their set, so the old ones contradict no new one.
    ///
    /// With `is_abstaining`, the abstention continues, and the restart stays new for a later call.
    pub(super) fn reset_for_restart(&mut self, config: &EngineConfig, state: &State, is_abstaining: bool) -> bool {
        let voters_hash = state.child_voters().compute_hash();
        // Two bases in one epoch have the same voters. Earlier releases stored `voters_hash` alone.
        let restart_voters_hash = hash_value("restart", &(voters_hash, state.tip_hash()));
        // The mark records only its last restart, so a later restart from a higher base voids `has_conflicting_mark`.
        let mut last_restarts = config.restarts.iter().rev().take_while(|it| it.base.height <= state.height());
        let is_conflicting = last_restarts.any(|it| it.has_conflicting_mark && it.base.hash == state.tip_hash());
        let is_new = ![voters_hash, restart_voters_hash].contains(&self.restart_voters_hash)
            && (is_conflicting || self.finalized_height <= state.height());
        if is_new {
            let (sequence, finalized_height) = (self.sequence, self.finalized_height.min(state.height()));
            *self = Self { sequence, finalized_height, restart_voters_hash, ..Self::default() };
            if is_abstaining {
                (self.vote, self.restart_voters_hash) = (VoteMark::new_incomplete(), Hash::ZERO);
            }
        }
        is_new
    }
}

impl<B: Backend> Engine<B> {
    /// Returns the node's latest precommit, if its target is a descendant of the certified block.
    ///
    /// Once a quorum has precommitted a block, every honest precommit of a later round is for that block or a
    /// descendant. The latest precommit of over a third of the weight therefore covers every certified block.
    ///
    /// A restart resets the mark, so its uncertified base counts as a precommit of round 0 until a certificate covers it.
    pub(super) fn find_uncertified_precommit(&self) -> Option<Precommit> {
        let (tree, certified) = (&self.chain.tree, self.finality.get_certified());
        let is_above_certified =
            |precommit: &Precommit| tree.list_ancestors(&precommit.block).skip(1).any(|node| node.block() == certified);
        let is_base_uncertified = !self.adopted_blocks.is_empty() && certified == tree.root().block();
        let base = Precommit { set_id: tree.root().state().child_voters().set_id, round: 0, block: certified };
        self.mark.vote.find_last_precommit().filter(is_above_certified).or(is_base_uncertified.then_some(base))
    }

    /// Asks for the uncertified base of the next restart, which need not be on the longest chain.
    pub(super) fn request_uncertified_base(&mut self, peer: PeerId) {
        if let Some(base) = self.chain.find_uncertified_base() {
            self.request_voted_block(peer, base.hash);
        }
    }

    /// Continues from the uncertified base of the next restart, once the node has validated that block.
    pub(super) fn adopt_uncertified_base(&mut self) {
        match self.chain.advance_to_uncertified_base() {
            Ok(blocks) if blocks.is_empty() => {}
            Ok(blocks) => {
                blocks.iter().for_each(|block| self.record_rooted_block(block));
                self.adopted_blocks.extend(blocks);
                self.handle_new_root();
            }
            Err(error) => tracing::error!(%error, "the configured restart is invalid"),
        }
    }

    /// Ends an abstention at the base of a restart that the mark does not record, since no certificate may be possible
    /// without this node. It waits until a quorum reports no later final block: otherwise the node may be crossing an old
    /// base after the loss of its disk. The node may have forgotten votes above the base, so it also waits while it is a
    /// quorum with the voters that have made no such report.
    pub(super) fn end_abstention_at_restart(&mut self) {
        let (config, root) = (&self.chain.config, self.chain.tree.root());
        if self.is_abstaining()
            && self.chain.is_synced
            && config.restarts.iter().any(|restart| restart.base == root.block())
            && self.peers.has_quorum_up_to(root.block().height)
            && !self.peers.may_have_finalized_above(root.block().height)
            && self.mark.reset_for_restart(config, root.state(), false)
        {
            self.restart_finality(Some(self.mark.vote.clone()));
            self.persist_mark();
            self.wake_now();
        }
    }

    fn restart_finality(&mut self, vote_mark: Option<VoteMark>) {
        self.finality = self.chain.start_finality(None, Vec::new(), vote_mark, None);
        self.stored_rounds = None;
    }

    /// Applies the restart, if any, whose base has just become the root on a running node.
    pub(super) fn apply_reached_restart(&mut self) {
        match self.chain.apply_restart() {
            Ok(false) => {}
            Ok(true) => {
                let (chain, is_abstaining) = (&self.chain, self.finality.is_abstaining());
                let is_reset = self.mark.reset_for_restart(&chain.config, chain.tree.root().state(), is_abstaining);
                self.restart_finality((!is_abstaining).then(|| self.mark.vote.clone()));
                self.update_voter_weights();
                self.pending_blocks.clear();
                self.invalid_hashes.clear();
                self.production = None;
                if is_reset && !self.finality.is_abstaining() {
                    self.persist_mark();
                }
            }
            Err(error) => {
                tracing::error!(%error, height = self.finalized_height(), "the configured restart is invalid")
            }
        }
    }
}
