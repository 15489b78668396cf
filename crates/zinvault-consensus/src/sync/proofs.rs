//! Has peers prove their claims with finality certificates.

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::light::{ChainProofError, FinalityProof, TrustedVoters};

use super::{Downloaded, SyncContext, Synchronizer};
use crate::action::PeerId;
use crate::message::{LATEST_SET_ID, Message, MessageError, Request, Response};
use crate::voter_sets::{find_voter_set, get_voters_at};

/// Returns whether `proof` is of a chain that a configured restart has dropped.
pub(super) fn is_dropped_by_restart(context: &SyncContext, proof: &FinalityProof) -> bool {
    let config = context.config;
    config.restarts.iter().any(|restart| restart.is_proof_dropped(&config.genesis, context.state, proof))
}

impl Synchronizer {
    /// Asks for a proof if the peer claims a final block above the cap or on another chain.
    pub(super) fn request_proof_of_claim(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        claim: BlockRef,
        is_conflicting: bool,
    ) {
        let is_waiting = (context.peers.by_id.get(&peer).and_then(|peer| peer.proof_request))
            .is_some_and(|(_, sent_ms)| context.now_ms - sent_ms < context.download_timeout_ms);
        let cap_height = context.cap_height();
        if is_waiting || !(is_conflicting || claim.height > cap_height.max(self.proven_height())) {
            return;
        }
        let known_set_id = get_voters_at(context.state, claim.height.min(cap_height + 1)).set_id;
        self.request_proof(context, peer, if self.is_synced || is_conflicting { known_set_id } else { LATEST_SET_ID });
    }

    fn request_proof(&mut self, context: &mut SyncContext, peer: PeerId, set_id: u64) {
        context.peers.by_id.entry(peer).or_default().proof_request = Some((set_id, context.now_ms));
        context.send_message(peer, Message::Request(Request::FinalityProof { set_id }));
    }

    pub(super) fn receive_proof<'a>(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        set_id: u64,
        response: &'a Response,
    ) -> Result<Option<Downloaded<'a>>, MessageError> {
        let Some(entry) = context.peers.by_id.get_mut(&peer) else { return Ok(None) };
        let (Some(_), Some(status)) =
            (entry.proof_request.take_if(|(requested, _)| *requested == set_id), entry.status)
        else {
            return Ok(None);
        };
        match response {
            Response::FinalityProof(proof) if set_id == proof.voters.set_id || set_id == LATEST_SET_ID => {
                if proof.header.height > context.cap_height() {
                    self.verify_claim(context, peer, status.finalized, proof)?;
                }
                Ok((!is_dropped_by_restart(context, proof)).then_some(Downloaded::Certificate(&proof.certificate)))
            }
            Response::Unavailable => {
                // A peer that started from a snapshot may have only recent proofs.
                if self.is_synced && set_id != LATEST_SET_ID {
                    self.request_proof(context, peer, LATEST_SET_ID);
                }
                Ok(None)
            }
            _ => Err(MessageError::WrongResponse { request: Request::FinalityProof { set_id } }),
        }
    }

    /// Ends the synced state if `proof`, which lies above the cap, is valid.
    fn verify_claim(
        &mut self,
        context: &mut SyncContext,
        peer: PeerId,
        claim: BlockRef,
        proof: &FinalityProof,
    ) -> Result<(), MessageError> {
        // Skipping sets trusts a third of the weight, but a synced node tolerates a dishonest share of up to half.
        let is_known_set = find_voter_set(context.state, proof.voters.set_id)
            .is_some_and(|known| proof.voters == known.as_ref().into());
        if is_dropped_by_restart(context, proof)
            || (self.is_synced && !is_known_set && !self.has_majority_of_signers(context, proof))
        {
            return Ok(());
        }
        let mut trusted = self.build_trusted_voters(context);
        match context.backend.verify_finality(&trusted, proof) {
            Ok(()) if proof.header.height > trusted.block.height => {
                trusted.trust_verified(proof);
                self.settling.start_wait(context, proof);
                self.proven = Some(trusted);
                self.listening_since_ms = Some(context.now_ms);
                self.is_synced = false;
                context.wake_now();
                self.request_proof_of_claim(context, peer, claim, false);
            }
            Ok(()) => {}
            // Too many voters have changed. A set halfway there may still overlap with the trusted one.
            Err(ChainProofError::UntrustedVoters { trusted_set_id, set_id }) => {
                if trusted_set_id < set_id {
                    self.request_proof(context, peer, trusted_set_id.midpoint(set_id));
                }
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Returns whether the signers that `proof` lists hold more than half of the weight of the node's voter set.
    fn has_majority_of_signers(&self, context: &SyncContext, proof: &FinalityProof) -> bool {
        let voters = context.state.child_voters();
        proof.sum_signer_weights(&voters.as_ref().into()).is_ok_and(|weight| weight > voters.compute_total_weight() / 2)
    }

    /// Verifies `proof` from the last final block, or else from the highest proven block.
    pub(super) fn verify_anchor_proof(
        &self,
        context: &SyncContext,
        proof: &FinalityProof,
    ) -> Result<(), ChainProofError> {
        let verify = |trusted: TrustedVoters| context.backend.verify_finality(&trusted, proof);
        verify(self.build_trusted_voters(context)).or_else(|error| match &context.config.checkpoint {
            Some(checkpoint) if checkpoint.block.height > context.finalized_height() => Err(error),
            _ => verify(context.config.trust_voters_of(context.state)),
        })
    }

    fn build_trusted_voters(&self, context: &SyncContext) -> TrustedVoters {
        let proven = self.proven.clone().filter(|proven| proven.block.height > context.finalized_height());
        proven.unwrap_or_else(|| context.config.trust_voters_of(context.state))
    }
}
