//! The proof that the samples of an attestation's check are also under the roots of a holder's preseals.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::chunk_proof::{ChunkProof, derive_seal_key};
use zinvault_ledger::ids::{NetworkId, OperatorId};
use zinvault_ledger::preseal::{PRESEALING_SALT, compute_presealed_root};
use zinvault_ledger::volume::Append;
use zinvault_seal::{ChunkRun, Hash, merkle, seal_runs, unseal_runs};

/// The most roots in one request.
pub const MAX_REQUESTED_ROOTS: usize = 48;

/// A preseal that a check covers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PresealCheck {
    /// What its attestation names.
    pub id: Hash,
    pub positions: Range<u64>,
    pub roots: Vec<Hash>,
}

impl PresealCheck {
    /// Returns `None` if `holder_id` has no preseal of `append`.
    pub fn new(append: &Append, holder_id: &OperatorId) -> Option<Self> {
        let preseal = append.find_preseal(holder_id)?;
        Some(Self {
            id: append.compute_preseal_id(preseal),
            positions: append.positions(),
            roots: preseal.roots.clone(),
        })
    }
}

/// The path from a sample's presealed leaf to a root.
///
/// A leaf belongs to one chunk of one operator's copy of one deal, so its index in the tree does not matter.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PresealPath {
    pub leaf_index: u64,
    pub leaf_count: u64,
    pub siblings: Vec<Hash>,
}

/// The answer to a check, whose `proofs` have been verified.
pub struct PresealEvidence<'a> {
    pub network_id: &'a NetworkId,
    pub holder_id: &'a OperatorId,
    pub seal_rounds: u32,
    pub proofs: &'a [ChunkProof],
    /// One for each of `proofs`.
    pub paths: &'a [Option<PresealPath>],
}

impl PresealEvidence<'_> {
    /// Returns whether every sample among the positions of `preseal` is under one of its roots.
    pub fn confirms_preseal(&self, preseal: &PresealCheck) -> bool {
        let samples = self.proofs.iter().zip(self.paths).filter(|(it, _)| preseal.positions.contains(&it.position));
        let (proofs, paths): (Vec<_>, Vec<_>) = samples.unzip();
        let is_under_root = |(leaf, path): (Hash, &Option<PresealPath>)| {
            let Some(PresealPath { leaf_index, leaf_count, siblings }) = path else { return false };
            let tree_root = merkle::compute_path_root(leaf, *leaf_index, *leaf_count, siblings);
            tree_root.is_some_and(|root| preseal.roots.contains(&compute_presealed_root(&root, *leaf_count)))
        };
        self.paths.len() == self.proofs.len()
            && paths.iter().all(|path| path.is_some())
            && compute_presealed_leaves(self.network_id, self.holder_id, self.seal_rounds, &proofs)
                .is_some_and(|it| it.into_iter().zip(paths).all(is_under_root))
    }
}

/// The holder has sealed its tickets again under a challenge. Their first leaves are computed from their plaintext.
pub(super) fn compute_presealed_leaves(
    network_id: &NetworkId,
    holder_id: &OperatorId,
    seal_rounds: u32,
    proofs: &[&ChunkProof],
) -> Option<Vec<Hash>> {
    let is_resealed = |proof: &ChunkProof| proof.chunk.salt != PRESEALING_SALT;
    let resealed_proofs = || proofs.iter().filter(|proof| is_resealed(proof));
    let mut chunks = Vec::from_iter(resealed_proofs().map(|proof| *proof.chunk.sealed));
    let mut runs = Vec::new();
    for (proof, chunks) in resealed_proofs().zip(chunks.chunks_mut(1)) {
        let key = derive_seal_key(network_id, holder_id, &proof.deal.entry);
        runs.push(ChunkRun { key, salt: proof.chunk.salt, first_index: proof.get_chunk_index().ok()?, chunks });
    }
    unseal_runs(&mut runs, seal_rounds);
    runs.iter_mut().for_each(|run| run.salt = PRESEALING_SALT);
    let mut new_leaves = seal_runs(&mut runs, seal_rounds).into_iter();
    proofs.iter().map(|it| if is_resealed(it) { new_leaves.next() } else { Some(it.chunk.compute_leaf()) }).collect()
}
