//! Selects and verifies the *base*: the block from which a stopped network of an old protocol version continues.
//!
//! A certified block has the precommits of over two thirds of the weight, and each later honest precommit is for that
//! block or a descendant. A voter approves only a base that covers its latest precommit. The approvals of three quarters
//! therefore include that of an honest signer of every certificate.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::data_upgrade::UpgradeApproval;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::{FinalityProof, TrustedVoters};
use zinvault_ledger::records::{Signable, Signed};
use zinvault_ledger::state::State;
use zinvault_ledger::version::{ProtocolVersion, is_live};

use super::finalize::build_finality_proof;
use super::restart::derive_restarted_state;
use super::tree::get_parent_ref;
use crate::backend::{Backend, RealBackend};
use crate::chain_block::{ChainBlock, StoredBlock};
use crate::config::{EngineConfig, Restart};
use crate::finality::Precommit;
use crate::message::SnapshotAnchor;
use crate::storage::{FinalBlock, JournalRecord, SigningMark, Snapshot, StoreWrite, StoredChain};

/// Why a plan is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("the chain is invalid at height {height}: {cause}")]
    InvalidChain { height: Height, cause: String },
    #[error("the chain has reached protocol version {version}, which this release runs without upgrade-data")]
    LiveVersion { version: ProtocolVersion },
    #[error("no block above the base of the restart at height {height} is final; complete that restart first")]
    UnfinishedRestart { height: Height },
    #[error("the plan lacks this node's last final block {} at height {}", .block.hash, .block.height)]
    FinalBlockDropped { block: BlockRef },
    #[error("the plan's voters do not follow from this node's last final block; set chain.checkpoint to a recent one")]
    UntrustedVoters,
    #[error(
        "the plan lacks block {} at height {}, which this node has precommitted and which may be certified; propose a \
         plan from this node", .block.hash, .block.height
    )]
    PrecommitDropped { block: BlockRef },
    #[error("the signing mark is missing or incomplete, so this node cannot tell what it has precommitted")]
    UnknownVotes,
    #[error("this node is not a voter at the plan's base, so its approval is not needed")]
    NotVoter,
    #[error("the valid approvals have weight {found} in voter set {set_id}, expected at least {expected}")]
    InsufficientApprovals { set_id: u64, found: u64, expected: u64 },
}

fn build_chain_error(height: Height, cause: impl ToString) -> PlanError {
    PlanError::InvalidChain { height, cause: cause.to_string() }
}

/// The chain up to a proposed base, with which a node that lags reaches it. Nothing in it is trusted.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct UpgradePlan {
    /// The encoded state before `final_blocks`. `None` if they start at height 1.
    pub snapshot: Option<(SnapshotAnchor, Vec<u8>)>,
    pub final_blocks: Vec<FinalBlock>,
    /// From the child of the last final block to the base.
    pub later_blocks: Vec<StoredBlock>,
}

/// A plan whose blocks and certificates are valid. Its snapshot's voters may still be invented.
pub struct VerifiedPlan {
    snapshot: Option<Arc<Snapshot>>,
    final_blocks: Vec<(Arc<ChainBlock>, WitnessProof, Option<Arc<FinalityProof>>)>,
    later_blocks: Vec<StoredBlock>,
    /// All blocks, from that of the snapshot or the genesis to the base.
    chain: BTreeMap<Height, BlockRef>,
    final_state: State,
    base_state: State,
}

fn get_tip(state: &State) -> BlockRef {
    BlockRef { height: state.height(), hash: state.tip_hash() }
}

/// Checks every rule for `stored` as a child of `parent`.
fn verify_block(config: &EngineConfig, parent: &State, stored: &StoredBlock) -> Result<Arc<ChainBlock>, PlanError> {
    let (network_id, height) = (parent.network_id(), parent.height() + 1);
    let restarted = derive_restarted_state(config, parent).map_err(|error| build_chain_error(height, error))?;
    let parent = restarted.as_ref().unwrap_or(parent);
    let batches = RealBackend.verify_batches(network_id, &stored.batches).into_iter().collect::<Result<_, _>>();
    let batches = batches.map_err(|error| build_chain_error(height, error))?;
    let apply_block = || {
        RealBackend.verify_candidate(parent, &stored.block)?;
        let block = RealBackend.apply_candidate(parent, &stored.block, batches)?;
        RealBackend
            .verify_witness(
                network_id,
                block.state().voters(),
                height,
                &block.state().get_witness_subject(),
                &stored.witness,
            )
            .map(|()| block)
    };
    apply_block().map_err(|error| build_chain_error(height, error))
}

/// Checks that the voters in `proof` have signed it.
fn verify_signers(config: &EngineConfig, proof: &FinalityProof) -> Result<(), PlanError> {
    let voters = TrustedVoters::from_genesis(*config.genesis_state.network_id(), proof.voters.clone());
    voters.verify_finality(proof).map_err(|error| build_chain_error(proof.header.height, error))
}

fn verify_snapshot(config: &EngineConfig, anchor: &SnapshotAnchor, bytes: &[u8]) -> Result<Arc<Snapshot>, PlanError> {
    let (header, height) = (&anchor.proof.header, anchor.proof.header.height);
    verify_signers(config, &anchor.proof)?;
    let state =
        State::from_snapshot(&config.genesis, header, bytes).map_err(|error| build_chain_error(height, error))?;
    let verify_witness = |()| {
        RealBackend.verify_witness(
            state.network_id(),
            state.voters(),
            height,
            &state.get_witness_subject(),
            &anchor.witness,
        )
    };
    anchor
        .verify_header(state.network_id())
        .and_then(verify_witness)
        .map_err(|error| build_chain_error(height, error))?;
    Ok(Arc::new(Snapshot { anchor: anchor.clone(), state }))
}

impl UpgradePlan {
    /// Returns the block that the plan claims to end with, or `None` if that is the genesis.
    pub fn find_base(&self) -> Option<BlockRef> {
        let last_block = self.final_blocks.iter().map(|block| &block.stored).chain(&self.later_blocks).next_back();
        let anchor = self.snapshot.as_ref().map(|(anchor, _)| &anchor.proof.header);
        last_block.map(|stored| stored.block.header()).or(anchor).map(BlockRef::from)
    }

    /// Replays the plan under the rules of its own versions.
    pub fn verify(&self, config: &EngineConfig) -> Result<VerifiedPlan, PlanError> {
        let snapshot =
            self.snapshot.as_ref().map(|(anchor, bytes)| verify_snapshot(config, anchor, bytes)).transpose()?;
        let mut state = snapshot.as_ref().map_or(&config.genesis_state, |snapshot| &snapshot.state).clone();
        let (mut chain, mut final_blocks) = (vec![get_tip(&state)], Vec::new());
        for FinalBlock { stored, certificate } in &self.final_blocks {
            let block = verify_block(config, &state, stored)?;
            let proof = certificate.as_ref().map(|certificate| build_finality_proof(&block, certificate));
            proof.iter().try_for_each(|proof| verify_signers(config, proof))?;
            state = block.state().clone();
            chain.push(block.to_ref());
            final_blocks.push((block, stored.witness, proof));
        }
        if final_blocks.last().is_some_and(|(.., proof)| proof.is_none())
            || self.later_blocks.len() as u64 > state.parameters().confirmation_depth
        {
            return Err(build_chain_error(state.height(), "too many blocks follow the last certificate"));
        }
        let final_state = state.clone();
        for stored in &self.later_blocks {
            state = verify_block(config, &state, stored)?.state().clone();
            chain.push(get_tip(&state));
        }
        let chain = chain.into_iter().map(|block| (block.height, block)).collect();
        let later_blocks = self.later_blocks.clone();
        Ok(VerifiedPlan { snapshot, final_blocks, later_blocks, chain, final_state, base_state: state })
    }
}

impl VerifiedPlan {
    /// Returns the block on which the first block of the new version builds.
    pub fn base(&self) -> BlockRef {
        get_tip(&self.base_state)
    }

    fn contains_block(&self, block: &BlockRef) -> bool {
        self.chain.get(&block.height) == Some(block)
    }

    /// Checks that three quarters of the weight approve the base, in each set that can certify a block that the plan lacks.
    fn verify_approvals(&self, approvals: &[Signed<UpgradeApproval>]) -> Result<(), PlanError> {
        for voters in [self.final_state.child_voters(), self.base_state.child_voters()] {
            let found = voters.sum_approving_weights(self.base_state.network_id(), self.base(), approvals);
            let expected = voters.compute_lock_quorum_weight();
            if found < expected {
                return Err(PlanError::InsufficientApprovals { set_id: voters.set_id, found, expected });
            }
        }
        Ok(())
    }
}

/// What a stopped node has stored and signed.
pub struct StoppedChain {
    config: EngineConfig,
    /// Its base is the target of `precommit` if the node has that branch, and otherwise the last final block.
    pub own_plan: UpgradePlan,
    verified: VerifiedPlan,
    pub precommit: Option<Precommit>,
    has_complete_mark: bool,
}

/// The changes with which a node continues from a base.
pub struct UpgradeWrites {
    /// The proof of the last final block before `writes`.
    pub previous_proof: Option<Arc<FinalityProof>>,
    pub writes: Vec<StoreWrite>,
    /// For [`EngineConfig::restarts`], once `writes` are durable.
    pub restart: Restart,
}

impl StoppedChain {
    /// Replays `stored`. `mark` is the signing mark beside the keys, or `None` if that is missing.
    pub fn new(config: EngineConfig, stored: StoredChain, mark: Option<SigningMark>) -> Result<Self, PlanError> {
        let (mut blocks, mut marks) = (BTreeMap::new(), Vec::from_iter(mark.clone()));
        for record in stored.journal {
            match record {
                JournalRecord::Block(block) => drop(blocks.insert(BlockRef::from(block.block.header()), block)),
                JournalRecord::Signer { mark, .. } => marks.push(mark),
            }
        }
        let last_mark = marks.into_iter().max_by_key(|mark| mark.sequence).unwrap_or_default();
        let precommit = last_mark.vote.find_last_precommit();
        let last_final_block = stored.final_blocks.last().map(|block| block.stored.block.header().into());
        let start_state = stored.snapshot.as_ref().map_or(&config.genesis_state, |snapshot| &snapshot.state);
        let final_block = last_final_block.unwrap_or(get_tip(start_state));

        let (mut later_blocks, mut ancestor) = (Vec::new(), precommit.map_or(final_block, |precommit| precommit.block));
        while let Some(block) = blocks.remove(&ancestor).filter(|_| ancestor.height > final_block.height) {
            ancestor = get_parent_ref(block.block.header());
            later_blocks.insert(0, block);
        }
        later_blocks.retain(|_| ancestor == final_block);
        let snapshot = stored.snapshot.map(|snapshot| (snapshot.anchor.clone(), snapshot.state.encode_snapshot()));
        let own_plan = UpgradePlan { snapshot, final_blocks: stored.final_blocks, later_blocks };
        let verified = own_plan.verify(&config)?;
        let has_complete_mark = mark.is_some() && !last_mark.vote.is_incomplete();
        Ok(Self { config, own_plan, verified, precommit, has_complete_mark })
    }

    /// Returns the state after the last final block.
    pub fn final_state(&self) -> &State {
        &self.verified.final_state
    }

    /// Verifies `plan`, and that it continues this node's final chain.
    pub fn verify_plan(&self, plan: &UpgradePlan) -> Result<VerifiedPlan, PlanError> {
        let (plan, final_block) = (plan.verify(&self.config)?, get_tip(self.final_state()));
        let version = plan.base_state.protocol_version();
        if is_live(version) {
            return Err(PlanError::LiveVersion { version });
        }
        if let Some(restart) = self.config.restarts.iter().find(|it| it.base.height >= plan.final_state.height()) {
            return Err(PlanError::UnfinishedRestart { height: restart.base.height });
        }
        match plan.snapshot.as_ref().filter(|snapshot| snapshot.state.height() > final_block.height) {
            Some(snapshot) => self.verify_voters(&snapshot.anchor.proof)?,
            None if plan.contains_block(&final_block) => {}
            None => return Err(PlanError::FinalBlockDropped { block: final_block }),
        }
        Ok(plan)
    }

    /// Verifies `proof` from a checkpoint above the last final block, or else from that block.
    fn verify_voters(&self, proof: &FinalityProof) -> Result<(), PlanError> {
        let checkpoint = self.config.checkpoint.clone().filter(|it| it.block.height > self.final_state().height());
        let trusted = checkpoint.unwrap_or_else(|| self.config.trust_voters_of(self.final_state()));
        trusted.verify_finality(proof).map_err(|_| PlanError::UntrustedVoters)
    }

    /// Signs the base of `plan` with each key that is a voter, if no block that the plan lacks can have this node's
    /// precommit in its certificate. The node must never run the old version afterwards.
    pub fn approve_plan(&self, plan: &VerifiedPlan) -> Result<Vec<Signed<UpgradeApproval>>, PlanError> {
        let sets = [plan.final_state.child_voters(), plan.base_state.child_voters()];
        let is_voter = |key| sets.iter().any(|set| set.voters.iter().any(|voter| voter.signing_key == key));
        let keyrings = Vec::from_iter(self.config.keyrings.iter().filter(|keyring| is_voter(keyring.public_key())));
        if keyrings.is_empty() {
            return Err(PlanError::NotVoter);
        }
        if !self.has_complete_mark {
            return Err(PlanError::UnknownVotes);
        }
        if let Some(Precommit { block, .. }) = self.precommit {
            let certified = get_tip(&plan.final_state);
            let is_on_dropped_fork = self.verified.base() == block
                && self.verified.chain.get(&certified.height).is_some_and(|ancestor| *ancestor != certified);
            if block.height > certified.height && !plan.contains_block(&block) && !is_on_dropped_fork {
                return Err(PlanError::PrecommitDropped { block });
            }
        }
        let (approval, network_id) = (UpgradeApproval { base: plan.base() }, plan.base_state.network_id());
        Ok(keyrings.into_iter().map(|keyring| approval.sign(network_id, keyring)).collect())
    }

    /// Checks `approvals`, and lists the writes that bring the chain store to the base of `plan`.
    pub fn list_writes(
        &self,
        plan: &VerifiedPlan,
        approvals: &[Signed<UpgradeApproval>],
    ) -> Result<UpgradeWrites, PlanError> {
        plan.verify_approvals(approvals)?;
        let final_height = self.final_state().height();
        let snapshot = plan.snapshot.clone().filter(|snapshot| snapshot.state.height() > final_height);
        let (mut writes, mut blocks) = (Vec::from_iter(snapshot.map(StoreWrite::InstallSnapshot)), Vec::new());
        for (block, witness, proof) in
            plan.final_blocks.iter().filter(|(block, ..)| block.header().height > final_height)
        {
            blocks.push((block.clone(), *witness));
            writes
                .extend(proof.clone().map(|proof| StoreWrite::Finalize { blocks: std::mem::take(&mut blocks), proof }));
        }
        let later_blocks = plan.later_blocks.iter().filter(|stored| stored.block.header().height > final_height);
        let is_base_uncertified = later_blocks.clone().next().is_some();
        writes.extend(later_blocks.map(|stored| StoreWrite::Journal(JournalRecord::Block(stored.clone()))));

        let snapshot_proof = self.verified.snapshot.as_ref().map(|snapshot| snapshot.anchor.proof.clone());
        let previous_proof = self.verified.final_blocks.last().map_or(snapshot_proof, |(.., proof)| proof.clone());
        Ok(UpgradeWrites { previous_proof, writes, restart: Restart::for_upgrade(plan.base(), is_base_uncertified) })
    }
}
