//! Has peers prove their claims with finality certificates.

use std::collections::BTreeSet;
use std::sync::Arc;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::light::{ChainProofError, FinalityProof, TrustedVoters};
use zinvault_ledger::voters::sum_weights;
use zinvault_seal::Hash;

use crate::action::PeerId;
use crate::backend::Backend;
use crate::engine::Engine;
use crate::finality::{Delivery, FinalityMessage};
use crate::message::{Message, MessageError, Request, Response};

impl<B: Backend> Engine<B> {
    /// Asks for a proof if the peer claims a final block above the cap or on another chain.
    pub(super) fn request_proof_of_claim(&mut self, peer: PeerId, claim: BlockRef) {
        let is_waiting = (self.peers.by_id.get(&peer).and_then(|peer| peer.proof_request))
            .is_some_and(|(_, sent_ms)| self.now_ms.abs_diff(sent_ms) < self.timing.download_timeout_ms);
        let mut final_blocks = self.recent_final_blocks.iter().map(|(block, _)| block.to_ref());
        let is_conflicting = final_blocks.any(|block| block.height == claim.height && block != claim);
        let cap_height = self.chain.tree.cap_height();
        if is_waiting || !(is_conflicting || claim.height > cap_height.max(self.sync.proven_height())) {
            return;
        }
        let mut set_id = self.chain.get_set_id(claim.height);
        if self.chain.is_synced {
            set_id = set_id.min(self.chain.get_set_id(cap_height + 1));
        }
        self.request_proof(peer, set_id);
    }

    fn request_proof(&mut self, peer: PeerId, set_id: u64) {
        self.peers.by_id.entry(peer).or_default().proof_request = Some((set_id, self.now_ms));
        self.send_message(peer, Message::Request(Request::FinalityProof { set_id }));
    }

    pub(super) fn receive_proof(&mut self, peer: PeerId, set_id: u64, response: &Response) -> Result<(), MessageError> {
        let Some(entry) = self.peers.by_id.get_mut(&peer) else { return Ok(()) };
        let (Some(_), Some(status)) =
            (entry.proof_request.take_if(|(requested, _)| *requested == set_id), entry.status)
        else {
            return Ok(());
        };
        let proof = match response {
            Response::FinalityProof(proof) if proof.voters.set_id == set_id => proof,
            Response::Unavailable => {
                // A peer that started from a snapshot may have only recent proofs.
                let claimed_set_id = self.chain.get_set_id(status.finalized.height);
                if self.chain.is_synced && set_id < claimed_set_id {
                    self.request_proof(peer, claimed_set_id);
                }
                return Ok(());
            }
            _ => return Err(MessageError::WrongResponse { request: Request::FinalityProof { set_id } }),
        };
        if proof.header.height <= self.chain.tree.cap_height() {
            // The finality component halts if the certificate conflicts with this chain.
            let message = FinalityMessage::Certificate(Arc::new(proof.certificate.clone()));
            return self.receive_finality_message(peer, Delivery::Direct, &message).map(drop);
        }
        // Skipping sets trusts a third of the weight, but a synced node tolerates a dishonest share of up to half.
        let is_known_set = self.chain.find_voter_set(set_id).is_some_and(|known| proof.voters == known.as_ref().into());
        if self.chain.is_synced && !is_known_set && !self.has_majority_of_signers(proof) {
            return Ok(());
        }
        let mut trusted = self.build_trusted_voters();
        match self.chain.backend.verify_finality(&trusted, proof) {
            Ok(()) if proof.header.height > trusted.block.height => {
                trusted.trust_verified(proof);
                self.sync.proven = Some(trusted);
                self.sync.listening_since_ms = Some(self.now_ms);
                self.chain.is_synced = false;
                self.wake_now();
                self.request_proof_of_claim(peer, status.finalized);
            }
            Ok(()) => {}
            // Too many voters have changed. A set halfway there may still overlap with the trusted one.
            Err(ChainProofError::UntrustedVoters { trusted_set_id, .. }) => {
                if trusted_set_id < set_id {
                    self.request_proof(peer, trusted_set_id.midpoint(set_id));
                }
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Returns whether the signers that `proof` lists hold more than half of the weight of the node's voter set.
    fn has_majority_of_signers(&self, proof: &FinalityProof) -> bool {
        let voters = self.chain.tree.root().state().child_voters();
        proof.sum_signer_weights(&voters.as_ref().into()).is_ok_and(|weight| weight > voters.compute_total_weight() / 2)
    }

    /// Returns whether a third of the node's voter set has left by the checkpoint. Those keys can certify another chain
    /// at no cost, so the node accepts nothing but a snapshot that the checkpoint verifies.
    pub(in crate::engine) fn are_voters_superseded(&self) -> bool {
        // Within this distance, peers may have no snapshot above the node's last final block.
        let min_distance =
            self.chain.config.snapshot_interval.saturating_add(self.chain.parameters().confirmation_depth);
        let checkpoint = self.chain.config.checkpoint.as_ref();
        checkpoint.filter(|it| it.block.height.saturating_sub(self.finalized_height()) > min_distance).is_some_and(
            |checkpoint| {
                let bonded_keys: BTreeSet<_> = checkpoint.voters.voters.iter().map(|voter| voter.signing_key).collect();
                let set = self.chain.tree.root().state().child_voters();
                let bonded_voters = set.voters.iter().filter(|voter| bonded_keys.contains(&voter.signing_key));
                sum_weights(bonded_voters) < set.compute_quorum_weight()
            },
        )
    }

    /// Returns whether the checkpoint rules out `block`, or the voters that would certify it.
    pub(in crate::engine) fn is_excluded_by_checkpoint(&self, block: &BlockRef) -> bool {
        let checkpoint = self.chain.config.checkpoint.as_ref();
        checkpoint.is_some_and(|it| it.block.height == block.height && it.block != *block)
            || self.are_voters_superseded()
    }

    /// Verifies `proof` from the last final block, or else from the highest proven block.
    pub(super) fn verify_anchor_proof(&self, proof: &FinalityProof) -> Result<(), ChainProofError> {
        let verify = |trusted: TrustedVoters| self.chain.backend.verify_finality(&trusted, proof);
        verify(self.build_trusted_voters()).or_else(|error| match &self.chain.config.checkpoint {
            Some(checkpoint) if checkpoint.block.height > self.finalized_height() => Err(error),
            _ => verify(self.build_local_trusted_voters()),
        })
    }

    fn build_trusted_voters(&self) -> TrustedVoters {
        let proven = self.sync.proven.clone().filter(|proven| proven.block.height > self.finalized_height());
        proven.unwrap_or_else(|| self.build_local_trusted_voters())
    }

    fn build_local_trusted_voters(&self) -> TrustedVoters {
        let state = self.chain.tree.root().state();
        TrustedVoters {
            network_id: *self.chain.network_id(),
            block: self.finalized.block,
            voters: state.voters().as_ref().into(),
            next_voter_set_hash: state.next_voters().map_or(Hash::ZERO, |voters| voters.compute_hash()),
        }
    }
}
