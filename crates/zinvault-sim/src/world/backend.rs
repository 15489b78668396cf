//! The engines' expensive functions, computed once for the whole network and charged to each node, and the stand-in for signatures.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use zinvault_consensus::{Backend, ChainBlock, ChainView, RealBackend};
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::block::Block;
use zinvault_ledger::certificate::Certificate;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::crypto::{Keyring, PublicKey, Signature, SignatureCheck, SigningDigest};
use zinvault_ledger::error::{BatchError, BlockError, FormatError};
use zinvault_ledger::header::{WitnessProof, WitnessSubject};
use zinvault_ledger::ids::{Height, NetworkId, OperatorId};
use zinvault_ledger::records::{KeyedSignature, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{pad_batch, trust_audit_answer};
use zinvault_ledger::transition::BlockTemplate;
use zinvault_ledger::voters::VoterSet;
use zinvault_seal::Hash;

/// Builds the stand-in for a vote's signature, which binds the key and the digest and which anyone can make.
pub fn make_vote_signature(key: &PublicKey, digest: &SigningDigest) -> Signature {
    let mut signature = Signature::ZERO;
    signature.0[..32].copy_from_slice(&key.0);
    signature.0[32..].copy_from_slice(&digest.as_hash().0);
    signature
}

fn are_votes_signed(checks: &[SignatureCheck]) -> bool {
    checks.iter().all(|check| check.signature == make_vote_signature(&check.key, &check.digest))
}

/// Builds the stand-in for the signature of a record, which is never verified.
pub fn make_signer(key: PublicKey) -> KeyedSignature {
    KeyedSignature { key, signature: Signature::ZERO }
}

/// Accepts `batch` without its signatures, and an audit answer without its chunk proofs.
pub fn trust_batch(batch: impl Into<Arc<Batch>>) -> VerifiedBatch {
    let batch = trust_audit_answer(VerifiedBatch::assume_verified(batch));
    let padding_bytes = count_padding_bytes(batch.batch());
    pad_batch(batch, padding_bytes)
}

/// Returns the length of the chunk proofs that the simulated `batch` omits.
pub(super) fn count_padding_bytes(batch: &Batch) -> usize {
    const CHUNK_PROOF_BYTES: usize = 1_700;

    let Batch::Operator(signed) = batch else { return 0 };
    let OperatorAction::AnswerAudit(answer) = &signed.body.action else { return 0 };
    answer.hits.first().map_or(0, |stand_in| stand_in.deal.deal_index as usize * CHUNK_PROOF_BYTES)
}

/// Returns the CPU time of verifying `signature_count` signatures together.
fn compute_signatures_ns(signature_count: usize) -> u64 {
    27_000 + 23_000 * signature_count as u64
}

fn count_signatures(batch: &Batch) -> usize {
    if let Batch::Deals(batch) = batch { batch.deals.len() + batch.acknowledgements.len() } else { 1 }
}

/// Returns the CPU time of applying `batch`: 17 us for a record, and 12 ns for a byte of chunk proofs.
fn compute_apply_ns(batch: &VerifiedBatch) -> u64 {
    let record_count = match batch.batch() {
        Batch::Deals(batch) => batch.deals.len(),
        Batch::Seals(signed) => signed.body.records.len() + signed.body.attestations.len(),
        _ => 1,
    };
    (17_000 * record_count + 12 * count_padding_bytes(batch.batch())) as u64
}

/// The inputs and outputs of one function, for one key. The first thread to ask for an output computes it.
type Results<I, O> = Vec<(I, Arc<OnceLock<O>>)>;
type ResultsByKey<K, I, O> = BTreeMap<K, Results<I, O>>;

/// The results of a pure function. A key narrows the search, and equality of the input decides.
#[repr(align(64))]
struct Memo<K, I, O>(RwLock<BTreeMap<Height, ResultsByKey<K, I, O>>>);

impl<K, I, O> Default for Memo<K, I, O> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<K: Ord, I: PartialEq + Clone, O: Clone> Memo<K, I, O> {
    fn get_or_compute(&self, height: Height, key: K, input: &I, compute: impl FnOnce() -> O) -> O {
        let find_index = |results: &Results<I, O>| results.iter().position(|(known, _)| known == input);
        let find_output = |results: &Results<I, O>| results[find_index(results)?].1.get().cloned();
        let known_output = self.0.read().get(&height).and_then(|results| find_output(results.get(&key)?));
        known_output.unwrap_or_else(|| {
            let mut results_by_height = self.0.write();
            let results = results_by_height.entry(height).or_default().entry(key).or_default();
            let index = find_index(results).unwrap_or_else(|| {
                results.push((input.clone(), Arc::default()));
                results.len() - 1
            });
            let output = results[index].1.clone();
            drop(results_by_height);
            output.get_or_init(compute).clone()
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
    /// Sharded by batch hash, since all threads read it for every batch.
    batch_checks: [Memo<Hash, Hash, Result<(), BatchError>>; 32],
    candidates: Memo<u64, Arc<Block>, Result<(), BlockError>>,
    blocks: Memo<u64, Arc<Block>, Result<Arc<ChainBlock>, BlockError>>,
}

/// The backend of every simulated engine. Clones share their results.
#[derive(Clone, Default)]
pub struct SimBackend {
    memos: Arc<Memos>,
    /// The CPU time that a real node would have spent in the calls so far.
    cpu_ns: Arc<AtomicU64>,
    signature_count: Arc<AtomicU64>,
}

impl SimBackend {
    /// Returns a clone that counts its CPU time apart.
    pub(super) fn clone_for_node(&self) -> Self {
        Self { memos: self.memos.clone(), ..Self::default() }
    }

    pub(super) fn take_cpu_ns(&self) -> u64 {
        self.cpu_ns.swap(0, Ordering::Relaxed)
    }

    pub(super) fn take_signature_count(&self) -> u64 {
        self.signature_count.swap(0, Ordering::Relaxed)
    }

    fn charge_signatures(&self, signature_count: usize) {
        self.signature_count.fetch_add(signature_count as u64, Ordering::Relaxed);
        self.charge_cpu(compute_signatures_ns(signature_count));
    }

    fn charge_cpu(&self, cpu_ns: u64) {
        self.cpu_ns.fetch_add(cpu_ns, Ordering::Relaxed);
    }

    /// Finds the proof behind the challenge of `view`, if some node has verified it.
    pub fn find_witness(&self, view: &ChainView) -> Option<WitnessProof> {
        let results = self.memos.witnesses.0.read();
        let mut proofs = results.get(&view.tip.block.height)?.values().flatten().map(|(proof, _)| *proof);
        proofs.find(|proof| proof.compute_challenge() == view.challenge)
    }

    /// Finds the result of a block that some engine has built.
    pub fn find_built_block(&self, parent: &State, block: &Arc<Block>) -> Option<Arc<ChainBlock>> {
        let results = self.memos.blocks.0.read();
        let mut same_time = results.get(&parent.height())?.get(&block.header().timestamp_ms)?.iter();
        same_time.find(|(known, _)| known == block)?.1.get()?.clone().ok()
    }

    /// Forgets the results for blocks below `height`.
    pub(super) fn prune_below(&self, height: Height) {
        self.memos.certificates.prune_below(height);
        self.memos.witnesses.prune_below(height);
        self.memos.batch_checks.iter().for_each(|shard| shard.prune_below(height));
        self.memos.candidates.prune_below(height);
        self.memos.blocks.prune_below(height);
    }
}

impl Backend for SimBackend {
    fn sign_vote(&self, keyring: &Keyring, digest: &SigningDigest) -> Signature {
        make_vote_signature(&keyring.public_key(), digest)
    }

    fn verify_votes(&self, checks: &[SignatureCheck]) -> bool {
        self.charge_signatures(checks.len());
        are_votes_signed(checks)
    }

    fn verify_certificate(&self, network_id: &NetworkId, certificate: &Certificate, voters: &VoterSet) -> bool {
        self.charge_signatures(certificate.groups.iter().map(|group| group.signatures.len()).sum());
        self.memos.certificates.get_or_compute(certificate.target.height, get_set_key(voters), certificate, || {
            certificate.verify_structure(network_id, &voters.into()).is_ok_and(|checks| are_votes_signed(&checks))
        })
    }

    fn verify_witness(
        &self,
        network_id: &NetworkId,
        voters: &VoterSet,
        height: Height,
        subject: &WitnessSubject,
        witness: &WitnessProof,
    ) -> Result<(), BlockError> {
        self.charge_signatures(4);
        let verify = || RealBackend.verify_witness(network_id, voters, height, subject, witness);
        let key = (hash_value("simulated-subject", &(subject.block_hash, subject.challenge_seed)), get_set_key(voters));
        self.memos.witnesses.get_or_compute(height, key, witness, verify)
    }

    fn restore_batch(&self, batch: &Arc<Batch>) -> VerifiedBatch {
        trust_batch(batch.clone())
    }

    fn verify_batch(&self, _: &NetworkId, batch: &Arc<Batch>) -> Result<VerifiedBatch, FormatError> {
        self.charge_signatures(count_signatures(batch));
        Ok(trust_batch(batch.clone()))
    }

    fn verify_batches(&self, _: &NetworkId, batches: &[Arc<Batch>]) -> Vec<Result<VerifiedBatch, FormatError>> {
        if !batches.is_empty() {
            self.charge_signatures(batches.iter().map(|batch| count_signatures(batch)).sum());
        }
        batches.iter().map(|batch| Ok(trust_batch(batch.clone()))).collect()
    }

    fn check_batch(&self, state: &State, batch: &VerifiedBatch) -> Result<(), BatchError> {
        self.charge_cpu(compute_apply_ns(batch));
        let shard = &self.memos.batch_checks[usize::from(batch.hash().0[0]) % self.memos.batch_checks.len()];
        shard.get_or_compute(state.height(), batch.hash(), &state.tip_hash(), || state.check_batch(batch))
    }

    fn verify_candidate(&self, parent: &State, block: &Arc<Block>) -> Result<(), BlockError> {
        self.charge_signatures(4);
        let verify = || RealBackend.verify_candidate(parent, block);
        self.memos.candidates.get_or_compute(parent.height(), block.header().timestamp_ms, block, verify)
    }

    fn apply_candidate(
        &self,
        parent: &State,
        block: &Arc<Block>,
        batches: Vec<VerifiedBatch>,
    ) -> Result<Arc<ChainBlock>, BlockError> {
        self.charge_cpu(batches.iter().map(compute_apply_ns).sum());
        if !batches.iter().map(VerifiedBatch::hash).eq(block.batch_hashes.iter().copied()) {
            return RealBackend.apply_candidate(parent, block, batches);
        }
        let apply = || RealBackend.apply_candidate(parent, block, batches);
        self.memos.blocks.get_or_compute(parent.height(), block.header().timestamp_ms, block, apply)
    }

    fn build_block(
        &self,
        parent: &State,
        template: BlockTemplate,
        batches: Vec<VerifiedBatch>,
        keyring: &Keyring,
    ) -> Result<Arc<ChainBlock>, BlockError> {
        self.charge_cpu(batches.iter().map(compute_apply_ns).sum());
        let built = RealBackend.build_block(parent, template, batches, keyring)?;
        // The builder shares its state with all other nodes. An invalid block is left for them to reject.
        let apply = || RealBackend.apply_candidate(parent, &built.block, built.batches.clone());
        self.memos
            .blocks
            .get_or_compute(parent.height(), built.header().timestamp_ms, &built.block, apply)
            .or(Ok(built))
    }
}
