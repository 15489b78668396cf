//! The engines' expensive functions, computed once for the whole network, and the stand-in for signatures.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use zinvault_consensus::{Backend, ChainBlock, ChainView, RealBackend};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::Certificate;
use zinvault_ledger::crypto::{Keyring, PublicKey, Signature, SignatureCheck, SigningDigest};
use zinvault_ledger::error::{BatchError, BlockError, FormatError};
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::{Height, NetworkId, OperatorId};
use zinvault_ledger::records::{KeyedSignature, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{pad_batch, trust_audit_answer};
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

/// Builds the stand-in for a vote's signature, which binds the key and the digest and which anyone can make.
pub fn make_vote_signature(key: &PublicKey, digest: &SigningDigest) -> Signature {
    let mut signature = Signature::ZERO;
    signature.0[..32].copy_from_slice(&key.0);
    signature.0[32..].copy_from_slice(&digest.as_hash().0);
    signature
}

/// Builds the stand-in for the signature of a record, which is never verified.
pub fn make_signer(key: PublicKey) -> KeyedSignature {
    KeyedSignature { key, signature: Signature::ZERO }
}

/// Accepts `batch` without its signatures, and an audit answer without its chunk proofs.
pub fn trust_batch(batch: impl Into<Arc<Batch>>) -> VerifiedBatch {
    /// The length of the longest real answer, that to a demand on a new seal record.
    const ANSWER_PROOFS_LENGTH: usize = 95_000;

    let batch = trust_audit_answer(VerifiedBatch::assume_verified(batch));
    let is_answer =
        matches!(batch.batch(), Batch::Operator(it) if matches!(it.body.action, OperatorAction::AnswerAudit(_)));
    if is_answer { pad_batch(batch, ANSWER_PROOFS_LENGTH) } else { batch }
}

/// The inputs and outputs of one function, for one key.
type Results<I, O> = Vec<(I, O)>;
type ResultsByKey<K, I, O> = BTreeMap<K, Results<I, O>>;

/// The results of a pure function. A key narrows the search, and equality of the input decides.
struct Memo<K, I, O>(RwLock<BTreeMap<Height, ResultsByKey<K, I, O>>>);

impl<K, I, O> Default for Memo<K, I, O> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<K: Ord, I: PartialEq + Clone, O: Clone> Memo<K, I, O> {
    fn get_or_compute(&self, height: Height, key: K, input: &I, compute: impl FnOnce() -> O) -> O {
        let find_output = |results: &Results<I, O>| Some(results.iter().find(|(known, _)| known == input)?.1.clone());
        let known_output = self.0.read().get(&height).and_then(|results| find_output(results.get(&key)?));
        known_output.unwrap_or_else(|| {
            let output = compute();
            self.0.write().entry(height).or_default().entry(key).or_default().push((input.clone(), output.clone()));
            output
        })
    }

    fn prune_below(&self, height: Height) {
        self.0.write().retain(|&known_height, _| known_height >= height);
    }
}

/// A voter set's id and its first and last voter, which tell it from the set with that id on a certified fork.
type VoterSetKey = (u64, [Option<(OperatorId, u64)>; 2]);

fn get_set_key(set: &VoterSet) -> VoterSetKey {
    (set.set_id, [set.voters.first(), set.voters.last()].map(|voter| voter.map(|it| (it.operator_id, it.weight))))
}

#[derive(Default)]
struct Memos {
    certificates: Memo<VoterSetKey, Certificate, bool>,
    witnesses: Memo<(Hash, VoterSetKey), WitnessProof, Result<(), BlockError>>,
    batch_checks: Memo<Hash, Hash, Result<(), BatchError>>,
    candidates: Memo<u64, Arc<Block>, Result<(), BlockError>>,
    blocks: Memo<u64, Arc<Block>, Result<Arc<ChainBlock>, BlockError>>,
}

/// The backend of every simulated engine. Clones share their results.
#[derive(Clone, Default)]
pub struct SimBackend(Arc<Memos>);

impl SimBackend {
    /// Finds the proof behind the challenge of `view`, if some node has verified it.
    pub fn find_witness(&self, view: &ChainView) -> Option<WitnessProof> {
        let results = self.0.witnesses.0.read();
        let mut proofs = results.get(&view.tip.block.height)?.values().flatten().map(|(proof, _)| *proof);
        proofs.find(|proof| proof.compute_challenge() == view.challenge)
    }

    /// Forgets the results for blocks below `height`.
    pub(super) fn prune_below(&self, height: Height) {
        self.0.certificates.prune_below(height);
        self.0.witnesses.prune_below(height);
        self.0.batch_checks.prune_below(height);
        self.0.candidates.prune_below(height);
        self.0.blocks.prune_below(height);
    }
}

impl Backend for SimBackend {
    fn sign_vote(&self, keyring: &Keyring, digest: &SigningDigest) -> Signature {
        make_vote_signature(&keyring.public_key(), digest)
    }

    fn verify_votes(&self, checks: &[SignatureCheck]) -> bool {
        checks.iter().all(|check| check.signature == make_vote_signature(&check.key, &check.digest))
    }

    fn verify_certificate(&self, network_id: &NetworkId, certificate: &Certificate, voters: &VoterSet) -> bool {
        self.0.certificates.get_or_compute(certificate.target.height, get_set_key(voters), certificate, || {
            certificate.verify_structure(network_id, &voters.into()).is_ok_and(|checks| self.verify_votes(&checks))
        })
    }

    fn verify_witness(
        &self,
        network_id: &NetworkId,
        voters: &VoterSet,
        height: Height,
        block_hash: &Hash,
        witness: &WitnessProof,
    ) -> Result<(), BlockError> {
        let verify = || RealBackend.verify_witness(network_id, voters, height, block_hash, witness);
        self.0.witnesses.get_or_compute(height, (*block_hash, get_set_key(voters)), witness, verify)
    }

    fn restore_batch(&self, batch: &Arc<Batch>) -> VerifiedBatch {
        trust_batch(batch.clone())
    }

    fn verify_batch(&self, _: &NetworkId, batch: &Arc<Batch>) -> Result<VerifiedBatch, FormatError> {
        Ok(trust_batch(batch.clone()))
    }

    fn check_batch(&self, state: &State, batch: &VerifiedBatch) -> Result<(), BatchError> {
        self.0.batch_checks.get_or_compute(state.height(), batch.hash(), &state.tip_hash(), || state.check_batch(batch))
    }

    fn verify_candidate(&self, parent: &State, block: &Arc<Block>) -> Result<(), BlockError> {
        let verify = || RealBackend.verify_candidate(parent, block);
        self.0.candidates.get_or_compute(parent.height(), block.header().timestamp_ms, block, verify)
    }

    fn apply_candidate(
        &self,
        parent: &State,
        block: &Arc<Block>,
        batches: Vec<VerifiedBatch>,
    ) -> Result<Arc<ChainBlock>, BlockError> {
        if !batches.iter().map(VerifiedBatch::hash).eq(block.batch_hashes.iter().copied()) {
            return RealBackend.apply_candidate(parent, block, batches);
        }
        let apply = || RealBackend.apply_candidate(parent, block, batches);
        self.0.blocks.get_or_compute(parent.height(), block.header().timestamp_ms, block, apply)
    }
}
