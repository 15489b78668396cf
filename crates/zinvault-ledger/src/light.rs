//! Proofs about the chain for verifiers that hold only the genesis document or a checkpoint.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_seal::{Hash, merkle};

use crate::certificate::{BlockRef, Certificate, CertificateError};
use crate::crypto::{SignatureCheck, verify_signatures};
use crate::header::{Header, SignedHeader};
use crate::ids::{Height, NetworkId};
use crate::signers::SignerSet;

/// Why a proof about the chain is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChainProofError {
    #[error("invalid finality certificate: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the certificate or voter set is not that of the header at height {height}")]
    HeaderMismatch { height: Height },
    /// The proof may be honest. A proof of a set in between, or a newer anchor, closes the gap.
    #[error("the signers in voter set {set_id} hold at most a third of the weight of trusted set {trusted_set_id}")]
    UntrustedVoters { set_id: u64, trusted_set_id: u64 },
    #[error("the block at height {height} is not an ancestor of the certified block at height {anchor_height}")]
    NotAncestor { height: Height, anchor_height: Height },
    #[error("the proof has {found} blocks on top of the recording block, expected {expected}")]
    WrongDepth { found: u64, expected: u64 },
    #[error("the header at height {height} does not follow the header before it")]
    BrokenLink { height: Height },
    #[error("the producer of the header at height {height} is not in that height's voter set")]
    UnknownProducer { height: Height },
    #[error("the header at height {height} lies above the certified block at height {anchor_height}")]
    UncertifiedHeader { height: Height, anchor_height: Height },
    #[error("next_voters is not the set that the certified header announces")]
    WrongNextVoters,
    #[error("a header signature is invalid")]
    BadHeaderSignature,
}

/// A header with the lock quorum or the certificate that finalized it, and the set that signed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    pub header: Header,
    pub voters: SignerSet,
    pub certificate: Certificate,
}

impl FinalityProof {
    /// Sums the weights that the certificate's signers have in `other_set`. It does not check their signatures.
    pub fn sum_signer_weights(&self, other_set: &SignerSet) -> Result<u64, CertificateError> {
        let signer_keys: BTreeSet<_> =
            self.certificate.list_signers(&self.voters)?.iter().map(|voter| voter.signing_key).collect();
        Ok(other_set.sum_weights(|key| signer_keys.contains(key)))
    }

    /// Checks that a quorum of `voters` finalized `header`, but not that `voters` is a real set of this network.
    fn verify_consistency(
        &self,
        network_id: &NetworkId,
        verify_votes: impl FnOnce(&[SignatureCheck]) -> bool,
    ) -> Result<(), ChainProofError> {
        if self.certificate.target != BlockRef::from(&self.header)
            || self.header.voter_set_hash != self.voters.compute_hash()
        {
            return Err(ChainProofError::HeaderMismatch { height: self.header.height });
        }
        let checks = self.certificate.verify_structure(network_id, &self.voters)?;
        verify_votes(&checks).then_some(()).ok_or(CertificateError::BadSignature.into())
    }
}

/// What a verifier trusts: the founders, or a checkpoint that it reached from them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedVoters {
    pub network_id: NetworkId,
    /// A final block that `voters` is responsible for.
    pub block: BlockRef,
    pub voters: SignerSet,
    /// The `next_voter_set_hash` of that block.
    pub next_voter_set_hash: Hash,
    /// Those of the genesis document. A checkpoint file does not have them.
    #[borsh(skip)]
    #[serde(skip)]
    pub restart_set_hashes: Vec<Hash>,
}

impl TrustedVoters {
    /// Trusts the founders, which are set 0.
    pub fn from_genesis(network_id: NetworkId, voters: SignerSet) -> Self {
        let block = BlockRef { height: 0, hash: network_id };
        Self { network_id, block, voters, next_voter_set_hash: Hash::ZERO, restart_set_hashes: Vec::new() }
    }

    /// Also trusts the voter sets with `set_hashes`, each until a later set is trusted.
    pub fn with_restart_sets(self, set_hashes: &[Hash]) -> Self {
        Self { restart_set_hashes: set_hashes.to_vec(), ..self }
    }

    /// Checks that `proof.header` is final.
    ///
    /// The proof's set is accepted if it is the trusted set or its announced successor, or if its signers hold more
    /// than a third of the trusted weight: one of them is then honest, and it signed the set's hash. This also covers the
    /// survivors of a restart after a lost quorum, whose set keeps its id. Fewer survivors need `restart_set_hashes`.
    pub fn verify_finality(&self, proof: &FinalityProof) -> Result<(), ChainProofError> {
        self.verify_finality_with(proof, verify_signatures)
    }

    /// Does [`TrustedVoters::verify_finality`] with `verify_votes` as the check of signatures.
    pub fn verify_finality_with(
        &self,
        proof: &FinalityProof,
        verify_votes: impl FnOnce(&[SignatureCheck]) -> bool,
    ) -> Result<(), ChainProofError> {
        proof.verify_consistency(&self.network_id, verify_votes)?;
        if proof.voters == self.voters || proof.header.voter_set_hash == self.next_voter_set_hash {
            return Ok(());
        }
        let is_restart =
            proof.voters.set_id >= self.voters.set_id && self.restart_set_hashes.contains(&proof.header.voter_set_hash);
        if is_restart || proof.sum_signer_weights(&self.voters)? > self.voters.compute_total_weight() / 3 {
            return Ok(());
        }
        Err(ChainProofError::UntrustedVoters { set_id: proof.voters.set_id, trusted_set_id: self.voters.set_id })
    }

    /// Verifies `proof`, and makes it the trusted checkpoint if it is newer.
    pub fn advance_to(&mut self, proof: &FinalityProof) -> Result<(), ChainProofError> {
        self.verify_finality(proof)?;
        self.trust_verified(proof);
        Ok(())
    }

    /// Makes `proof`, which the caller has verified, the trusted checkpoint if it is newer.
    pub fn trust_verified(&mut self, proof: &FinalityProof) {
        if proof.header.height > self.block.height {
            self.block = proof.certificate.target;
            self.voters.clone_from(&proof.voters);
            self.next_voter_set_hash = proof.header.next_voter_set_hash;
        }
    }
}

/// Checks that `header` is `anchor` (with an empty `history_path`) or one of its ancestors.
pub fn verify_ancestor(anchor: &Header, header: &Header, history_path: &[Hash]) -> Result<(), ChainProofError> {
    let is_proven = (header == anchor && history_path.is_empty())
        || merkle::verify_path(&anchor.history_root, header.compute_hash(), header.height, anchor.height, history_path);
    is_proven.then_some(()).ok_or(ChainProofError::NotAncestor { height: header.height, anchor_height: anchor.height })
}

/// A header with its path under a later header's `history_root`. See [`verify_ancestor`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderProof {
    pub header: Header,
    pub history_path: Vec<Hash>,
}

/// Proves that one block is final and lies under `confirmation_depth` others. A block's receipts share it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainProof {
    /// Leads from the founders to a set that overlaps the anchor's signers. Empty while the founders do.
    pub trust_steps: Vec<FinalityProof>,
    /// Any certified block at or above the block of the `Saved` outcome and, since version 2, the last of `headers`.
    pub anchor: FinalityProof,
    /// The anchor's next voter set, if some of `headers` are of version 1 and lie past the anchor's handover.
    pub next_voters: Option<SignerSet>,
    /// The block that records the last copy, and exactly `confirmation_depth` blocks on top of it.
    pub headers: Vec<SignedHeader>,
    /// The path of the last of `headers` if the anchor is above it, otherwise empty.
    pub history_path: Vec<Hash>,
    /// The block of the `Saved` outcome, if it is above all of `headers`.
    pub outcome_block: Option<HeaderProof>,
}

impl ChainProof {
    /// Verifies every part of the proof.
    pub fn verify(&self, trusted: &TrustedVoters, confirmation_depth: u64) -> Result<VerifiedChain, ChainProofError> {
        self.verify_with(trusted, confirmation_depth, verify_signatures)
    }

    /// Does [`ChainProof::verify`] with `verify_votes` as the check of each certificate's signatures.
    pub fn verify_with(
        &self,
        trusted: &TrustedVoters,
        confirmation_depth: u64,
        verify_votes: impl Fn(&[SignatureCheck]) -> bool,
    ) -> Result<VerifiedChain, ChainProofError> {
        let depth = self.headers.len().saturating_sub(1) as u64;
        let (Some(first), true) = (self.headers.first(), depth == confirmation_depth) else {
            return Err(ChainProofError::WrongDepth { found: depth, expected: confirmation_depth });
        };
        self.verify_anchor(trusted, verify_votes)?;
        self.verify_links(&trusted.network_id)?;

        let anchor = &self.anchor.header;
        let (mut final_headers, later_headers): (Vec<_>, Vec<_>) =
            self.headers.iter().map(|signed| signed.header.clone()).partition(|header| header.height <= anchor.height);
        verify_ancestor(anchor, final_headers.last().unwrap_or(&first.header), &self.history_path)?;
        self.verify_producers(&later_headers)?;
        if let Some(outcome_block) = &self.outcome_block {
            verify_ancestor(anchor, &outcome_block.header, &outcome_block.history_path)?;
            final_headers.push(outcome_block.header.clone());
        }
        Ok(VerifiedChain { seal_block: BlockRef::from(&first.header), final_headers })
    }

    fn verify_anchor(
        &self,
        trusted: &TrustedVoters,
        verify_votes: impl Fn(&[SignatureCheck]) -> bool,
    ) -> Result<(), ChainProofError> {
        let mut trusted = trusted.clone();
        for step in &self.trust_steps {
            if step.header.height > trusted.block.height {
                trusted.verify_finality_with(step, &verify_votes)?;
                trusted.trust_verified(step);
            } else {
                step.verify_consistency(&trusted.network_id, &verify_votes)?;
            }
        }
        trusted.verify_finality_with(&self.anchor, verify_votes)
    }

    fn verify_links(&self, network_id: &NetworkId) -> Result<(), ChainProofError> {
        for (parent, child) in self.headers.iter().zip(self.headers.iter().skip(1)) {
            let (parent, child) = (&parent.header, &child.header);
            if child.parent_hash != parent.compute_hash() || child.height.checked_sub(1) != Some(parent.height) {
                return Err(ChainProofError::BrokenLink { height: child.height });
            }
        }
        let checks: Vec<_> = self.headers.iter().map(|header| header.to_signature_check(network_id)).collect();
        verify_signatures(&checks).then_some(()).ok_or(ChainProofError::BadHeaderSignature)
    }

    /// A receipt of version 1 may have headers above its anchor. Nothing vouches for one but a voter's signature.
    fn verify_producers(&self, headers: &[Header]) -> Result<(), ChainProofError> {
        let anchor = &self.anchor.header;
        if self.next_voters.as_ref().is_some_and(|voters| voters.compute_hash() != anchor.next_voter_set_hash) {
            return Err(ChainProofError::WrongNextVoters);
        }
        for header in headers {
            if header.protocol_version > 1 || anchor.protocol_version > 1 {
                return Err(ChainProofError::UncertifiedHeader { height: header.height, anchor_height: anchor.height });
            }
            let is_anchor_set = header.voter_set_hash == anchor.voter_set_hash;
            let voters = if is_anchor_set { Some(&self.anchor.voters) } else { self.next_voters.as_ref() };
            let producer = voters
                .and_then(|voters| voters.voters.iter().find(|voter| voter.operator_id == Some(header.producer_id)));
            if producer.is_none_or(|voter| voter.signing_key != header.producer_key) {
                return Err(ChainProofError::UnknownProducer { height: header.height });
            }
        }
        Ok(())
    }
}

/// The result of [`ChainProof::verify`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedChain {
    seal_block: BlockRef,
    final_headers: Vec<Header>,
}

impl VerifiedChain {
    /// Returns the block that is proven final and buried.
    pub fn seal_block(&self) -> BlockRef {
        self.seal_block
    }

    /// Finds the header at `height` among those proven final.
    pub fn find_final_header(&self, height: Height) -> Option<&Header> {
        self.final_headers.iter().find(|header| header.height == height)
    }
}
