//! The part of the engine that the finality component reads.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::crypto::{Keyring, PublicKey, Signature, SignatureCheck, SigningDigest};
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{Height, NetworkId, OperatorId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use super::clock::Clock;
use super::presence::WitnessPresence;
use super::tree::BlockTree;
use crate::backend::Backend;
use crate::config::EngineConfig;
use crate::finality::{Finality, FinalityConfig, FinalityHost, FinalityStart, RoundSnapshot, VoteMark};
use crate::lag::QueueDelay;
use crate::peers::VoterWeights;
use crate::voter_sets::find_voter_set;

pub(super) struct Chain<B> {
    pub config: EngineConfig,
    pub backend: B,
    pub tree: BlockTree,
    pub is_synced: bool,
    pub is_online: bool,
    pub settled_height: Height,
    /// The last voter set that may be the first of a restart after a lost quorum.
    pub restarted_set_id: Option<u64>,
    pub clock: Clock,
    pub queue_delay: QueueDelay,
    pub presence: WitnessPresence,
}

impl<B: Backend> Chain<B> {
    pub fn network_id(&self) -> &NetworkId {
        self.config.genesis_state.network_id()
    }

    pub fn parameters(&self) -> &Parameters {
        &self.config.genesis.parameters
    }

    pub fn find_keyring(&self, signing_key: &PublicKey) -> Option<&Keyring> {
        self.config.keyrings.iter().find(|keyring| keyring.public_key() == *signing_key)
    }

    /// Collects the weights of the set that finalizes the root's children.
    pub fn collect_voter_weights(&self) -> VoterWeights {
        let state = self.tree.root().state();
        let voters = state.child_voters();
        let mut weights = VoterWeights {
            set_id: voters.set_id,
            quorum_weight: voters.compute_quorum_weight(),
            ..VoterWeights::default()
        };
        for voter in &voters.voters {
            if self.find_keyring(&voter.signing_key).is_some() {
                weights.own_weight += voter.weight;
            } else if let Some(operator) = state.get_operator(&voter.operator_id) {
                weights.by_peer.insert(operator.keys.transport_key, voter.weight);
            }
        }
        weights
    }

    /// Starts a finality component at the tree's root.
    pub fn start_finality(
        &self,
        certificate: Option<Arc<Certificate>>,
        final_headers: Vec<Header>,
        mark: Option<VoteMark>,
        snapshot: Option<RoundSnapshot>,
    ) -> Finality {
        let &Parameters { confirmation_depth, delay_bound_ms, .. } = self.parameters();
        let signing_keys = self.config.keyrings.iter().map(Keyring::public_key).collect();
        let network_id = *self.network_id();
        let config = FinalityConfig { network_id, confirmation_depth, delay_bound_ms, signing_keys };
        let root = self.tree.root();
        let voters = root.state().child_voters().clone();
        Finality::new(
            config,
            self.clock.now_ms,
            self,
            FinalityStart { finalized: root.block(), certificate, final_headers, voters, mark, snapshot },
        )
    }
}

impl<B: Backend> FinalityHost for Chain<B> {
    fn get_header(&self, hash: &Hash) -> Option<&Header> {
        self.tree.find_by_hash(hash).filter(|node| node.block() != self.tree.root().block())?.header()
    }

    fn find_best_descendant(&self, base: &BlockRef) -> BlockRef {
        self.tree.choose_tip(self.clock, base).tip
    }

    fn get_voter_set_after(&self, block: &BlockRef) -> Option<Arc<VoterSet>> {
        Some(self.tree.get(block)?.state().child_voters().clone())
    }

    fn get_final_voter_set(&self, set_id: u64) -> Option<Arc<VoterSet>> {
        find_voter_set(self.tree.root().state(), set_id).cloned()
    }

    fn get_handover_height(&self, set_id: u64) -> Height {
        let state = self.tree.root().state();
        state.handover_height().filter(|_| state.voters().set_id == set_id).unwrap_or(Height::MAX)
    }

    fn get_restart_height(&self) -> Option<Height> {
        let heights = self.config.restarts.iter().map(|restart| restart.base.height);
        heights.filter(|&height| height > self.tree.root().block().height).min()
    }

    fn needs_all_signers(&self, set_id: u64) -> bool {
        // A restart also reduces the next set if that is announced already.
        self.restarted_set_id.is_some_and(|restarted_set_id| set_id <= restarted_set_id + 1)
    }

    fn get_settled_height(&self) -> Height {
        self.settled_height
    }

    fn is_online(&self) -> bool {
        self.is_online
    }

    fn is_synced(&self) -> bool {
        self.is_synced
    }

    fn get_queue_delay_ms(&self) -> u64 {
        self.queue_delay.get_average_ms()
    }

    fn is_upcoming_witness(&self, operator_id: &OperatorId) -> bool {
        self.presence.is_watched(operator_id)
    }

    fn get_link_delay_ms(&self) -> u64 {
        self.tree.root().state().pace().link_delay_ms
    }

    #[expect(clippy::expect_used, reason = "a voter has only configured keys")]
    fn sign(&self, key: &PublicKey, digest: &SigningDigest) -> Signature {
        self.backend.sign_vote(self.find_keyring(key).expect("finality signs only with the configured keys"), digest)
    }

    fn verify_signatures(&self, checks: &[SignatureCheck]) -> bool {
        self.backend.verify_votes(checks)
    }

    fn verify_certificate(&self, certificate: &Certificate, voters: &VoterSet) -> bool {
        self.backend.verify_certificate(self.network_id(), certificate, voters)
    }
}
