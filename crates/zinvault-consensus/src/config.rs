//! The inputs of an engine that come from its own node.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::block::TicketProof;
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::light::{FinalityProof, TrustedVoters};
use zinvault_ledger::operator::{Membership, Operator};
use zinvault_ledger::state::State;
use zinvault_ledger::version::is_live;
use zinvault_ledger::voters::sum_weights;
use zinvault_seal::Hash;

/// The settings of one engine.
#[derive(Debug, Clone)]
pub struct EngineConfig {
    pub genesis: Arc<Genesis>,
    /// `State::from_genesis` of `genesis`.
    pub genesis_state: State,
    /// The node signs with whichever of these a height's voter set lists: both keyrings during a key rotation, and
    /// none on an observer.
    pub keyrings: Vec<Keyring>,
    /// The least number of final blocks, and of time units, between state snapshots. It bounds the replay at a restart.
    pub snapshot_interval: u64,
    /// Whether to download every block that some peer still has, even if a snapshot would be faster.
    pub is_archive: bool,
    /// A checkpoint from which to verify peers' snapshots, if the founders are no longer trusted.
    pub checkpoint: Option<TrustedVoters>,
    /// The restarts after a lost quorum that the operators have agreed on.
    pub restarts: Vec<Restart>,
    /// Replaces the parameter `notice_ms` in this node's readiness for the next protocol version.
    pub upgrade_notice_ms: Option<u64>,
}

impl EngineConfig {
    /// Returns the default settings.
    pub fn new(genesis: Arc<Genesis>, genesis_state: State, keyrings: Vec<Keyring>) -> Self {
        Self {
            genesis,
            genesis_state,
            keyrings,
            snapshot_interval: 64,
            is_archive: false,
            checkpoint: None,
            restarts: Vec::new(),
            upgrade_notice_ms: None,
        }
    }

    /// Returns what a node trusts whose last final block has `state`.
    pub(crate) fn trust_voters_of(&self, state: &State) -> TrustedVoters {
        TrustedVoters {
            network_id: *state.network_id(),
            block: BlockRef { height: state.height(), hash: state.tip_hash() },
            voters: state.voters().as_ref().into(),
            next_voter_set_hash: state.next_voters().map_or(Hash::ZERO, |voters| voters.compute_hash()),
            restart_set_hashes: self.genesis.restart_set_hashes.clone(),
        }
    }

    /// Scales `snapshot_interval` with the size of `state`, which bounds the rate at which snapshots write to the disk.
    pub(crate) fn compute_snapshot_interval(&self, state: &State) -> u64 {
        const VOLUMES_PER_INTERVAL: u32 = 100_000;
        const MAX_FACTOR: u32 = 32;

        self.snapshot_interval
            .saturating_mul((1 + state.next_volume_id() / VOLUMES_PER_INTERVAL).min(MAX_FACTOR).into())
    }

    /// Returns whether a third of the voters after the final `state` has left by the checkpoint. Those keys can certify
    /// another chain at no cost, so the node accepts nothing but a snapshot that the checkpoint verifies.
    ///
    /// The voters of an old protocol version are superseded too, since this release does not run their chain.
    pub(crate) fn are_voters_superseded(&self, state: &State) -> bool {
        if !is_live(state.protocol_version()) {
            return true;
        }
        // Within this distance, peers may have no snapshot above the node's last final block.
        let min_distance = self.snapshot_interval.saturating_add(state.parameters().confirmation_depth);
        let checkpoint = self.checkpoint.as_ref();
        checkpoint.filter(|it| it.block.height.saturating_sub(state.height()) > min_distance).is_some_and(
            |checkpoint| {
                let bonded_keys: BTreeSet<_> = checkpoint.voters.voters.iter().map(|voter| voter.signing_key).collect();
                let set = state.child_voters();
                let bonded_voters = set.voters.iter().filter(|voter| bonded_keys.contains(&voter.signing_key));
                sum_weights(bonded_voters) < set.compute_quorum_weight()
            },
        )
    }

    /// Returns whether the checkpoint rules out `block`, or the voters after the final `state` that would certify it.
    pub(crate) fn is_excluded_by_checkpoint(&self, state: &State, block: &BlockRef) -> bool {
        self.checkpoint.as_ref().is_some_and(|it| it.block.height == block.height && it.block != *block)
            || self.are_voters_superseded(state)
    }
}

/// The agreement to continue from a block without operators that are permanently lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restart {
    /// The target of the survivors' latest precommit, or their certified block if no precommit is above it. The lost
    /// operators may have finalized it.
    pub base: BlockRef,
    /// No survivor has a certificate of `base`. It becomes final with the first block that the survivors finalize.
    #[serde(default)]
    pub is_base_uncertified: bool,
    pub lost_operators: Vec<OperatorId>,
    /// This node has finalized a conflicting chain, so its signing mark is reset at the base even if it is higher.
    #[serde(default)]
    pub has_conflicting_mark: bool,
    /// The state of `base` is of an old protocol version, and is migrated. Only `zinvault upgrade-data` sets this.
    #[serde(skip)]
    pub is_upgrade: bool,
}

impl Restart {
    pub fn new(base: BlockRef, lost_operators: Vec<OperatorId>) -> Self {
        Self { base, is_base_uncertified: false, lost_operators, has_conflicting_mark: false, is_upgrade: false }
    }

    /// Returns the restart that completes the offline migration of an old protocol version.
    pub fn for_upgrade(base: BlockRef, is_base_uncertified: bool) -> Self {
        Self { is_base_uncertified, is_upgrade: true, ..Self::new(base, Vec::new()) }
    }

    fn is_beyond_base(&self, block: &BlockRef) -> bool {
        block.height >= self.base.height && *block != self.base
    }

    /// Returns whether no lost operator can have joined again by `height`. Survivors sign no higher block of the old chain.
    fn is_near_base(&self, genesis: &Genesis, height: Height) -> bool {
        height.saturating_sub(self.base.height) <= 2 * genesis.parameters.confirmation_depth
    }

    /// Returns whether the voters of `state` show that it is on the dropped chain.
    pub(crate) fn is_state_dropped(&self, genesis: &Genesis, state: &State) -> bool {
        let is_founder = |operator: &Operator| (operator.registration_index as usize) < genesis.founders.len();
        let is_original_voter = |operator_id| {
            state.voters().find_voter(operator_id).is_some()
                && (self.is_near_base(genesis, state.height())
                    || state.get_operator(operator_id).is_some_and(is_founder))
        };
        self.is_beyond_base(&BlockRef { height: state.height(), hash: state.tip_hash() })
            && self.lost_operators.iter().any(is_original_voter)
    }

    /// Returns whether `proof` is of the dropped chain, by the lost operators' keys in the node's final `state`.
    pub(crate) fn is_proof_dropped(&self, genesis: &Genesis, state: &State, proof: &FinalityProof) -> bool {
        let has_rejoined = |operator: &Operator| {
            state.height() > self.base.height
                && (operator.membership == Membership::Active || state.voters().find_voter(&operator.id).is_some())
        };
        let operators = self.lost_operators.iter().filter_map(|operator_id| state.get_operator(operator_id));
        let lost_keys: BTreeSet<_> = operators.filter(|it| !has_rejoined(it)).map(|it| it.keys.signing_key).collect();
        let lost_weight = proof.voters.sum_weights(|key| lost_keys.contains(key));
        let other_weight = proof.voters.sum_weights(|key| !lost_keys.contains(key));
        // Far above the base, the old chain exists only if the lost operators are a quorum by themselves.
        let max_lost_weight =
            if self.is_near_base(genesis, proof.header.height) { 0 } else { other_weight.saturating_mul(2) };
        self.is_beyond_base(&proof.certificate.target) && lost_weight > max_lost_weight
    }

    /// Returns whether the final headers at the base's height and at the next one contradict the restart.
    pub fn is_contradicted_by(&self, base: &Header, child: &Header) -> bool {
        child.parent_hash != self.base.hash
            || [base.voter_set_hash, base.next_voter_set_hash].contains(&child.voter_set_hash)
    }
}

/// The best ticket that the node has sealed for one tip.
#[derive(Debug, Clone)]
pub struct LocalTicket {
    pub parent_hash: Hash,
    /// The challenge under which the ticket was sealed.
    pub challenge: Hash,
    pub proof: TicketProof,
    /// For an upload ticket, the node's seal batch that covers it.
    pub seal_batch: Option<VerifiedBatch>,
}
