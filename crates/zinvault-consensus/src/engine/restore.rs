//! Starts an engine from what its host has stored.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::error::BlockError;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::state::State;
use zinvault_ledger::transition::RestartError;
use zinvault_seal::Hash;

use super::Engine;
use super::chain::Chain;
use super::clock::Clock;
use super::diagnosis::Diagnosis;
use super::finalize::{build_finality_proof, push_recent_block};
use super::pool::Pool;
use super::restart::{check_uncertified_bases, derive_restarted_state};
use super::timing::Timing;
use super::tree::{BlockTree, TreeNode, get_parent_ref};
use crate::backend::Backend;
use crate::chain_block::{ChainBlock, StoredBlock};
use crate::config::EngineConfig;
use crate::delay_probe::DelayProbe;
use crate::finality::VoteMark;
use crate::mesh::MeshLinks;
use crate::peers::Peers;
use crate::storage::{JournalRecord, SigningMark, StoredChain};
use crate::sync::Synchronizer;
use crate::view::ChainPoint;

/// Why an engine cannot start.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    #[error("the stored final block at height {height} does not apply: {cause}")]
    InvalidBlock { height: Height, cause: BlockError },
    #[error("the configured restart at height {height} is invalid: {cause}")]
    Restart { height: Height, cause: RestartError },
    #[error(
        "the base of the configured restart, at height {base_height}, is not this node's last final block \
         {finalized_hash} at height {finalized_height}"
    )]
    WrongRestartBase { base_height: Height, finalized_height: Height, finalized_hash: Hash },
    #[error(
        "the restart at height {base_height} would drop the uncertified base of an earlier entry, at height \
         {uncertified_height}, which may be final; use that base or a descendant"
    )]
    UncertifiedBaseDropped { base_height: Height, uncertified_height: Height },
}

impl<B: Backend> Engine<B> {
    /// Replays `stored`. `mark` is the signing mark beside the keys, or `None` if that is missing.
    pub fn new(
        now_ms: u64,
        config: EngineConfig,
        backend: B,
        stored: StoredChain,
        mark: Option<SigningMark>,
    ) -> Result<Self, RestoreError> {
        check_uncertified_bases(&config.restarts)?;
        let StoredChain { snapshot, mut final_blocks, journal } = stored;
        let mut root = snapshot.as_deref().map_or_else(|| build_genesis_node(&config), TreeNode::from_snapshot);
        let snapshot_position = (root.block().height, root.state().tick());
        let mut finality_proof: Option<Arc<FinalityProof>> = snapshot.map(|snapshot| snapshot.anchor.proof.clone());

        // A crash may have cut the last write of final blocks before its certificate.
        let certified_count =
            final_blocks.iter().rposition(|block| block.certificate.is_some()).map_or(0, |index| index + 1);
        let mut unfinalized_blocks: Vec<_> = final_blocks.drain(certified_count..).map(|block| block.stored).collect();
        let mut recent_final_blocks = VecDeque::new();
        let mut replayed_headers = Vec::new();
        let mut replay_bytes = 0;
        for block in final_blocks {
            let height = block.stored.block.header().height;
            // A final child of the base under the old set means a wrong base, which `apply_restart` reports below.
            let restarted_state = derive_restarted_state(&config, root.state())?
                .filter(|state| state.child_voters().compute_hash() == block.stored.block.header().voter_set_hash);
            let body = replay_block(&backend, restarted_state.as_ref().unwrap_or(root.state()), &block.stored)
                .map_err(|cause| RestoreError::InvalidBlock { height, cause })?;
            replay_bytes += body.sum_batch_bytes();
            finality_proof = block.certificate.map(|certificate| build_finality_proof(&body, &certificate));
            root = TreeNode::from_block(body.clone(), block.stored.witness);
            replayed_headers.push(body.header().clone());
            push_recent_block(&mut recent_final_blocks, (body, block.stored.witness));
        }

        let mut stored_signer = None;
        for record in journal {
            match record {
                JournalRecord::Block(block) => unfinalized_blocks.push(block),
                JournalRecord::Signer { mark, rounds } => stored_signer = Some((mark, rounds)),
            }
        }
        // The store is written before the mark, so an intact store is never behind it.
        let has_mark = mark.is_some();
        let mark = mark.unwrap_or_default();
        let (durable_sequence, durable_witness_height) = (mark.sequence, mark.witness_height);
        let (lost_witness_height, mark, stored_rounds) = match stored_signer {
            Some((stored_mark, rounds)) if stored_mark.sequence >= mark.sequence => {
                (stored_mark.lost_witness_height, stored_mark, rounds)
            }
            _ => (mark.witness_height, mark, None),
        };
        let mut mark = SigningMark { lost_witness_height, ..mark };

        let finalized = root.point.clone();
        // A snapshot does not show whether its voter set began with a restart.
        let restarted_set_id = (!config.restarts.is_empty()).then(|| root.state().child_voters().set_id);
        let tree = BlockTree::new(now_ms, root, &config.genesis.parameters);
        let mut chain = Chain {
            config,
            backend,
            tree,
            is_synced: false,
            is_online: false,
            settled_height: 0,
            restarted_set_id,
            clock: Clock { now_ms, unix_offset_ms: 0, slew: None },
            queue_delay: Default::default(),
            presence: Default::default(),
        };
        let mut is_restarted = chain.apply_restart()?;
        let mut adopted_blocks = Vec::new();
        while let Some(base) = chain.find_uncertified_base() {
            let blocks = unfinalized_blocks.extract_if(.., |stored| stored.block.header().height <= base.height);
            chain.restore_blocks(blocks.collect(), &mut mark);
            if chain.tree.get(&base).is_none() {
                break;
            }
            adopted_blocks.extend(chain.advance_to_uncertified_base()?);
            is_restarted = chain.apply_restart()?;
        }
        adopted_blocks.iter().for_each(|block| push_recent_block(&mut recent_final_blocks, block.clone()));
        let is_abstaining = !has_mark || mark.vote.is_incomplete();
        let has_new_voters =
            is_restarted && mark.reset_for_restart(&chain.config, chain.tree.root().state(), is_abstaining);
        let stored_rounds = stored_rounds.filter(|_| !has_new_voters);
        chain.restore_blocks(unfinalized_blocks, &mut mark);
        let certificate =
            finality_proof.as_ref().filter(|_| !is_restarted).map(|proof| Arc::new(proof.certificate.clone()));
        // Certificates below the base of a restart do not verify under its voter set, so old ones must stay ignored.
        let final_headers = if chain.config.restarts.iter().any(|restart| restart.base.height >= snapshot_position.0) {
            recent_final_blocks.iter().map(|(block, _)| block.header().clone()).collect()
        } else {
            replayed_headers
        };
        if !has_mark {
            mark.vote = VoteMark::new_incomplete();
            // Marks are over 1 ms apart on average, so this exceeds the lost mark's sequence in any backup of the store.
            mark.sequence = mark.sequence.max(now_ms);
        }
        let finality = chain.start_finality(
            certificate,
            final_headers,
            Some(mark.vote.clone()),
            stored_rounds.as_deref().cloned(),
        );

        let signing_keys: Vec<_> = chain.config.keyrings.iter().map(Keyring::public_key).collect();
        let mut peers = Peers::new(hash_value("peer-seed", &(now_ms, signing_keys)), chain.collect_voter_weights());
        let delay_probe = DelayProbe::new(peers.draw_hash());
        let mut engine = Self {
            timing: Timing::new(chain.parameters()),
            sync: Synchronizer::new(chain.config.checkpoint.clone()),
            chain,
            finality,
            fork_choice_base: finalized.block,
            tip: finalized.block,
            finalized,
            finality_proof,
            adopted_blocks,
            recent_final_blocks,
            snapshot_position,
            replay_bytes,
            tip_since_ms: now_ms,
            best_branch: Vec::new(),
            readiness: Default::default(),
            pending_blocks: BTreeMap::new(),
            invalid_hashes: VecDeque::new(),
            requested_hashes: VecDeque::new(),
            fresh_hashes: VecDeque::new(),
            pool: Pool::default(),
            held_requests: Vec::new(),
            production: None,
            early_candidates: VecDeque::new(),
            witness_latency: Default::default(),
            vote_step: Default::default(),
            delay_probe,
            mesh_links: MeshLinks::new(peers.draw_hash()),
            mesh_health: Default::default(),
            floods: Default::default(),
            mark,
            stored_rounds,
            peers,
            diagnosis: Diagnosis::default(),
            pending_step: None,
            is_halted: false,
            now_ms,
            wake_ms: now_ms,
            actions: VecDeque::new(),
            polled_view: None,
        };
        // A crash between the two writes leaves signatures that only the journal has, and the node repeats them.
        if has_mark && (engine.mark.sequence > durable_sequence || engine.mark.witness_height > durable_witness_height)
        {
            engine.persist_mark();
        }
        engine.handle_timeout(now_ms);
        Ok(engine)
    }
}

impl<B: Backend> Chain<B> {
    /// Adds those of `blocks` that descend from the root. None of them is held back for its rank again.
    /// Raises `mark` to cover those that this node has witnessed.
    fn restore_blocks(&mut self, mut blocks: Vec<StoredBlock>, mark: &mut SigningMark) {
        blocks.sort_by_key(|stored| (stored.block.header().height, stored.witness.rank));
        for stored in blocks {
            let header = stored.block.header();
            if self.tree.get(&header.into()).is_none()
                && let Some(parent) = self.tree.get(&get_parent_ref(header))
                && parent.extendable_since_ms.is_some()
                && let Ok(body) = replay_block(&self.backend, parent.state(), &stored)
            {
                if self.is_own_witness(body.state().voters(), header.height, &stored.witness) {
                    mark.witness_height = mark.witness_height.max(header.height);
                }
                if let Some(parent) = self.tree.get_mut(&get_parent_ref(header)) {
                    // Another witness's block may be postdated, and then its parent still needs a child.
                    parent.has_signed_child |= header.height <= mark.witness_height;
                    parent.extendable_since_ms = Some(0);
                }
                self.tree.insert_node(self.clock.now_ms, TreeNode::from_block(body, stored.witness));
            }
        }
    }
}

fn build_genesis_node(config: &EngineConfig) -> TreeNode {
    let state = config.genesis_state.clone();
    let block = BlockRef { height: 0, hash: state.tip_hash() };
    TreeNode::new(ChainPoint { block, signed_header: None, state }, None)
}

fn replay_block(backend: &impl Backend, parent: &State, stored: &StoredBlock) -> Result<Arc<ChainBlock>, BlockError> {
    let batches = stored.batches.iter().map(|batch| backend.restore_batch(batch)).collect();
    backend.apply_candidate(parent, &stored.block, batches)
}
