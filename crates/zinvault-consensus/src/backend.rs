//! The expensive pure functions that the engine calls.

use std::sync::Arc;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::Certificate;
use zinvault_ledger::crypto::{self, Keyring, Signature, SignatureCheck, SigningDigest};
use zinvault_ledger::error::{BatchError, BlockError, FormatError};
use zinvault_ledger::header::{WitnessProof, WitnessSubject};
use zinvault_ledger::ids::{Height, NetworkId};
use zinvault_ledger::light::{ChainProofError, FinalityProof, TrustedVoters};
use zinvault_ledger::lottery;
use zinvault_ledger::state::State;
use zinvault_ledger::transition::{self, BlockTemplate};
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

use crate::chain_block::ChainBlock;

/// Cryptography and the state transition. The provided methods are the real ones; a simulator overrides them to share
/// results among nodes or to replace signatures with something cheaper.
pub trait Backend {
    /// See [`Keyring::sign`]. The engine signs only votes through this method.
    fn sign_vote(&self, keyring: &Keyring, digest: &SigningDigest) -> Signature {
        keyring.sign(digest)
    }

    /// Verifies outputs of [`Backend::sign_vote`].
    fn verify_votes(&self, checks: &[SignatureCheck]) -> bool {
        crypto::verify_signatures(checks)
    }

    /// See [`Certificate::verify`].
    fn verify_certificate(&self, network_id: &NetworkId, certificate: &Certificate, voters: &VoterSet) -> bool {
        certificate.verify_structure(network_id, &voters.into()).is_ok_and(|checks| self.verify_votes(&checks))
    }

    /// See [`TrustedVoters::verify_finality`].
    fn verify_finality(&self, trusted: &TrustedVoters, proof: &FinalityProof) -> Result<(), ChainProofError> {
        trusted.verify_finality_with(proof, |checks| self.verify_votes(checks))
    }

    /// See [`lottery::verify_witness`].
    fn verify_witness(
        &self,
        network_id: &NetworkId,
        voters: &VoterSet,
        height: Height,
        subject: &WitnessSubject,
        witness: &WitnessProof,
    ) -> Result<(), BlockError> {
        lottery::verify_witness(network_id, voters, height, subject, witness)
    }

    /// See [`Batch::compute_hash`].
    fn hash_batch(&self, batch: &Arc<Batch>) -> Hash {
        batch.compute_hash()
    }

    /// See [`VerifiedBatch::assume_verified`]. `batch` comes from the node's own store.
    fn restore_batch(&self, batch: &Arc<Batch>) -> VerifiedBatch {
        VerifiedBatch::assume_verified(batch.clone())
    }

    /// See [`Batch::verify`].
    fn verify_batch(&self, network_id: &NetworkId, batch: &Arc<Batch>) -> Result<VerifiedBatch, FormatError> {
        Batch::clone(batch).verify(network_id)
    }

    /// Does [`Backend::verify_batch`] for each of `batches`.
    fn verify_batches(
        &self,
        network_id: &NetworkId,
        batches: &[Arc<Batch>],
    ) -> Vec<Result<VerifiedBatch, FormatError>> {
        batches.iter().map(|batch| self.verify_batch(network_id, batch)).collect()
    }

    /// See [`State::check_batch`].
    fn check_batch(&self, state: &State, batch: &VerifiedBatch) -> Result<(), BatchError> {
        state.check_batch(batch)
    }

    /// See [`transition::verify_candidate`].
    fn verify_candidate(&self, parent: &State, block: &Arc<Block>) -> Result<(), BlockError> {
        transition::verify_candidate(parent, block)
    }

    /// See [`transition::apply_candidate`].
    fn apply_candidate(
        &self,
        parent: &State,
        block: &Arc<Block>,
        batches: Vec<VerifiedBatch>,
    ) -> Result<Arc<ChainBlock>, BlockError> {
        let applied = transition::apply_candidate(parent, block, &batches)?;
        Ok(ChainBlock::new(block.clone(), batches, applied))
    }

    /// See [`transition::build_block`].
    fn build_block(
        &self,
        parent: &State,
        template: BlockTemplate,
        batches: Vec<VerifiedBatch>,
        keyring: &Keyring,
    ) -> Result<Arc<ChainBlock>, BlockError> {
        let built = transition::build_block(parent, template, batches, keyring)?;
        transition::verify_ticket_record(&built.block, &built.applied.outcomes)?;
        Ok(ChainBlock::new(Arc::new(built.block), built.batches, built.applied))
    }
}

/// The backend of a real node.
#[derive(Debug, Clone, Copy, Default)]
pub struct RealBackend;

impl Backend for RealBackend {
    fn verify_batches(
        &self,
        network_id: &NetworkId,
        batches: &[Arc<Batch>],
    ) -> Vec<Result<VerifiedBatch, FormatError>> {
        Batch::verify_all(batches, network_id)
    }
}
