//! Finality votes and the certificate that a quorum of them makes.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_seal::Hash;

use crate::crypto::{Signature, SignatureCheck, SigningDigest, verify_signatures};
use crate::header::Header;
use crate::ids::{Height, NetworkId};
use crate::signers::{Signer, SignerSet};
use crate::voters::{compute_lock_quorum_weight, compute_quorum_weight};

/// The most headers in a certificate. One faulty voter could otherwise pad a valid one with a fabricated chain.
pub const MAX_ANCESTRY_LENGTH: usize = 32;
/// The `round` of lock votes, which belong to no round.
pub const LOCK_ROUND: u64 = u64::MAX;

/// Names one block.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct BlockRef {
    pub height: Height,
    pub hash: Hash,
}

impl From<&Header> for BlockRef {
    fn from(header: &Header) -> Self {
        Self { height: header.height, hash: header.compute_hash() }
    }
}

/// The step of a finality round that a vote belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    PrimaryProposal,
    Prevote,
    Precommit,
    /// The voter has verified a certificate for the target, and never locks on a conflicting block. Since version 2.
    Lock,
}

/// Computes what a voter signs. It covers the set's hash, so one honest signer vouches for the whole set.
pub fn compute_vote_digest(
    network_id: &NetworkId,
    voter_set_hash: &Hash,
    round: u64,
    kind: VoteKind,
    target: &BlockRef,
) -> SigningDigest {
    SigningDigest::new("vote", network_id, &(voter_set_hash, round, kind, target))
}

/// The precommits or the lock votes for one block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrecommitGroup {
    /// The certificate's target or a descendant of it.
    pub target: BlockRef,
    /// Pairs of voter index and signature.
    pub signatures: Vec<(u16, Signature)>,
}

/// Precommits of one round, from a quorum, for `target` or its descendants.
///
/// With [`LOCK_ROUND`] it is a *lock quorum*: the lock votes of three quarters of the weight.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub set_id: u64,
    pub round: u64,
    pub target: BlockRef,
    pub groups: Vec<PrecommitGroup>,
    /// Exactly the headers above `target` on the way to each group's target, in any order.
    pub ancestry: Vec<Header>,
}

/// Why a certificate proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate has set_id {found}, expected {expected}")]
    WrongSet { found: u64, expected: u64 },
    #[error("voter index {voter_index} is not in the voter set")]
    UnknownVoter { voter_index: u16 },
    #[error("voter index {voter_index} appears twice")]
    RepeatedVoter { voter_index: u16 },
    #[error("precommit target at height {height} does not descend from the certificate's target")]
    NotDescendant { height: Height },
    #[error("certificate has {found} ancestry headers, of which {used} are needed")]
    UnusedAncestry { found: usize, used: usize },
    #[error("certificate has {found} ancestry headers, above the limit of {MAX_ANCESTRY_LENGTH}")]
    AncestryTooLong { found: usize },
    #[error("signers have weight {weight}, below the quorum of {quorum_weight}")]
    NoQuorum { weight: u64, quorum_weight: u64 },
    #[error("a vote signature is invalid")]
    BadSignature,
}

impl Certificate {
    /// Returns whether the signatures are lock votes.
    pub fn is_lock_quorum(&self) -> bool {
        self.round == LOCK_ROUND
    }

    /// Returns the kind of the signatures.
    pub fn get_vote_kind(&self) -> VoteKind {
        if self.is_lock_quorum() { VoteKind::Lock } else { VoteKind::Precommit }
    }

    /// Builds the certificate that the same votes make for the ancestor of `target` at `height`, which must belong to
    /// the same voter set. Returns `None` if `find_header` lacks a block above `height`, or if there are too many.
    pub fn lower_target<'a>(
        &self,
        height: Height,
        find_header: impl Fn(&BlockRef) -> Option<&'a Header>,
    ) -> Option<Self> {
        let mut lowered = self.clone();
        while lowered.target.height > height {
            let header = find_header(&lowered.target).filter(|_| lowered.ancestry.len() < MAX_ANCESTRY_LENGTH)?;
            lowered.target = BlockRef { height: lowered.target.height - 1, hash: header.parent_hash };
            lowered.ancestry.push(header.clone());
        }
        Some(lowered)
    }

    /// Checks that a quorum of `voters` finalized `target`.
    pub fn verify(&self, network_id: &NetworkId, voters: &SignerSet) -> Result<(), CertificateError> {
        let checks = self.verify_structure(network_id, voters)?;
        verify_signatures(&checks).then_some(()).ok_or(CertificateError::BadSignature)
    }

    /// Checks everything but the signatures, and returns those checks.
    pub fn verify_structure(
        &self,
        network_id: &NetworkId,
        voters: &SignerSet,
    ) -> Result<Vec<SignatureCheck>, CertificateError> {
        if self.set_id != voters.set_id {
            return Err(CertificateError::WrongSet { found: self.set_id, expected: voters.set_id });
        }
        let signers = self.list_signers(voters)?;
        let weight = signers.iter().map(|signer| signer.weight).fold(0, u64::saturating_add);
        let compute_threshold = if self.is_lock_quorum() { compute_lock_quorum_weight } else { compute_quorum_weight };
        let quorum_weight = compute_threshold(voters.compute_total_weight());
        if weight < quorum_weight {
            return Err(CertificateError::NoQuorum { weight, quorum_weight });
        }
        self.verify_ancestry()?;
        let voter_set_hash = voters.compute_hash();
        let signed_digests = self.groups.iter().flat_map(|group| {
            let digest =
                compute_vote_digest(network_id, &voter_set_hash, self.round, self.get_vote_kind(), &group.target);
            group.signatures.iter().map(move |(_, signature)| (digest, *signature))
        });
        Ok(signed_digests
            .zip(signers)
            .map(|((digest, signature), voter)| SignatureCheck { key: voter.signing_key, digest, signature })
            .collect())
    }

    /// Lists the voter behind each signature, in the order of the signatures.
    pub fn list_signers<'a>(&self, voters: &'a SignerSet) -> Result<Vec<&'a Signer>, CertificateError> {
        let mut seen_indices = BTreeSet::new();
        let signatures = self.groups.iter().flat_map(|group| &group.signatures);
        signatures
            .map(|&(voter_index, _)| {
                if !seen_indices.insert(voter_index) {
                    return Err(CertificateError::RepeatedVoter { voter_index });
                }
                voters.voters.get(usize::from(voter_index)).ok_or(CertificateError::UnknownVoter { voter_index })
            })
            .collect()
    }

    fn verify_ancestry(&self) -> Result<(), CertificateError> {
        if self.ancestry.len() > MAX_ANCESTRY_LENGTH {
            return Err(CertificateError::AncestryTooLong { found: self.ancestry.len() });
        }
        let parent_hashes: BTreeMap<_, _> =
            self.ancestry.iter().map(|header| (BlockRef::from(header), header.parent_hash)).collect();
        let mut descendants = BTreeSet::new();
        for group in &self.groups {
            let mut block = group.target;
            while block != self.target && descendants.insert(block) {
                block = match parent_hashes.get(&block) {
                    Some(&hash) if block.height > self.target.height => BlockRef { height: block.height - 1, hash },
                    _ => return Err(CertificateError::NotDescendant { height: group.target.height }),
                };
            }
        }
        if descendants.len() != self.ancestry.len() {
            return Err(CertificateError::UnusedAncestry { found: self.ancestry.len(), used: descendants.len() });
        }
        Ok(())
    }
}
