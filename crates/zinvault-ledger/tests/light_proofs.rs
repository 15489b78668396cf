//! Certificates and chain proofs, checked on a chain of bare headers whose voter set changes.

use std::ops::Range;

use zinvault_ledger::Hash;
use zinvault_ledger::certificate::{
    BlockRef, Certificate, CertificateError, PrecommitGroup, VoteKind, compute_vote_digest,
};
use zinvault_ledger::codec::{decode, encode};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::header::{Header, SignedHeader};
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::light::{ChainProof, ChainProofError, FinalityProof, TrustedVoters};
use zinvault_ledger::signers::SignerSet;
use zinvault_ledger::voters::{Voter, VoterSet, get_set_id};
use zinvault_seal::merkle::MerkleTree;

const NETWORK_ID: Hash = Hash([7; 32]);
const EPOCH_LENGTH: u64 = 10;
const DEPTH: u64 = 6;

/// Set `set_id` has operators `set_id` to `set_id + 3`, so each handover replaces one of four voters.
fn make_keyring(set_id: u64, voter_index: u16) -> Keyring {
    Keyring::from_seed(&[set_id as u8 + voter_index as u8; 32])
}

fn make_voters(set_id: u64) -> SignerSet {
    let voters = (0..4).map(|index| make_keyring(set_id, index)).map(|keyring| Voter {
        operator_id: OperatorId::from_first_key(&keyring.public_key()),
        signing_key: keyring.public_key(),
        vrf_key: keyring.vrf_public_key(),
        weight: 1,
    });
    SignerSet::from(&VoterSet { set_id, protocol_version: 1, voters: voters.collect() })
}

fn trust_founders() -> TrustedVoters {
    TrustedVoters::from_genesis(NETWORK_ID, make_voters(0))
}

struct Chain {
    headers: Vec<SignedHeader>,
    history: MerkleTree,
}

impl Chain {
    fn new() -> Self {
        let mut chain = Self { headers: Vec::new(), history: [NETWORK_ID].into_iter().collect() };
        let mut parent_hash = NETWORK_ID;
        for height in 1..=50 {
            let set_id = get_set_id(height, EPOCH_LENGTH);
            let producer = make_keyring(set_id, 3);
            let header = Header {
                protocol_version: 1,
                height,
                parent_hash,
                producer_id: OperatorId::from_first_key(&producer.public_key()),
                producer_key: producer.public_key(),
                voter_set_hash: make_voters(set_id).compute_hash(),
                next_voter_set_hash: make_voters(set_id + 1).compute_hash(),
                history_root: chain.history.compute_root(),
                ..Header::default()
            };
            parent_hash = header.compute_hash();
            chain.history.push(parent_hash);
            chain.headers.push(header.sign(&NETWORK_ID, &producer));
        }
        chain
    }

    fn get_header(&self, height: u64) -> &Header {
        &self.headers[height as usize - 1].header
    }

    fn sign_precommits(&self, height: u64, voter_indices: Range<u16>) -> PrecommitGroup {
        let header = self.get_header(height);
        let target = BlockRef::from(header);
        let digest = compute_vote_digest(&NETWORK_ID, &header.voter_set_hash, 1, VoteKind::Precommit, &target);
        let sign = |index| (index, make_keyring(get_set_id(height, EPOCH_LENGTH), index).sign(&digest));
        PrecommitGroup { target, signatures: voter_indices.map(sign).collect() }
    }

    fn prove_finality(&self, height: u64) -> FinalityProof {
        let (header, set_id) = (self.get_header(height).clone(), get_set_id(height, EPOCH_LENGTH));
        let groups = vec![self.sign_precommits(height, 0..3)];
        let certificate = Certificate { set_id, round: 1, target: (&header).into(), groups, ancestry: Vec::new() };
        FinalityProof { header, voters: make_voters(set_id), certificate }
    }

    fn prove_burial(&self, height: u64, anchor_height: u64) -> ChainProof {
        let anchor = self.prove_finality(anchor_height);
        let last_set_id = get_set_id(height + DEPTH, EPOCH_LENGTH);
        ChainProof {
            trust_steps: Vec::new(),
            next_voters: (last_set_id > anchor.voters.set_id).then(|| make_voters(last_set_id)),
            anchor,
            headers: self.headers[height as usize - 1..][..=DEPTH as usize].to_vec(),
            history_path: self.history.build_path_at(height + DEPTH, anchor_height).unwrap_or_default(),
            outcome_block: None,
        }
    }
}

#[test]
fn certificate_needs_a_quorum_of_distinct_voters() {
    let chain = Chain::new();
    let mut certificate = chain.prove_finality(3).certificate;
    certificate.groups = vec![chain.sign_precommits(3, 0..2)];
    let verify = |certificate: &Certificate| certificate.verify(&NETWORK_ID, &make_voters(0));
    assert_eq!(verify(&certificate), Err(CertificateError::NoQuorum { weight: 2, quorum_weight: 3 }));
    certificate.groups.push(chain.sign_precommits(3, 1..2));
    assert_eq!(verify(&certificate), Err(CertificateError::RepeatedVoter { voter_index: 1 }));
}

#[test]
fn precommit_counts_only_for_proven_ancestors_of_its_target() {
    let chain = Chain::new();
    let verify = |precommit_height, ancestry_heights: &[u64]| {
        let mut certificate = chain.prove_finality(3).certificate;
        certificate.groups = vec![chain.sign_precommits(3, 0..2), chain.sign_precommits(precommit_height, 2..3)];
        certificate.ancestry = ancestry_heights.iter().map(|&height| chain.get_header(height).clone()).collect();
        certificate.verify(&NETWORK_ID, &make_voters(0))
    };
    assert_eq!(verify(5, &[4, 5]), Ok(()));
    assert_eq!(verify(5, &[5]), Err(CertificateError::NotDescendant { height: 5 }));
    assert_eq!(verify(2, &[2]), Err(CertificateError::NotDescendant { height: 2 }));
    assert_eq!(verify(4, &[4, 5]), Err(CertificateError::UnusedAncestry { found: 2, used: 1 }));
}

#[test]
fn anchor_may_be_the_block_itself_among_the_later_headers_or_above_them() {
    let chain = Chain::new();
    for anchor_height in [8, 10, 14, 15, 25] {
        let verified = chain.prove_burial(8, anchor_height).verify(&trust_founders(), DEPTH).unwrap();
        assert_eq!(verified.seal_block(), chain.get_header(8).into());
        assert_eq!(verified.find_final_header(11).is_some(), anchor_height >= 11);
    }
    let error = chain.prove_burial(8, 7).verify(&trust_founders(), DEPTH).unwrap_err();
    assert_eq!(error, ChainProofError::NotAncestor { height: 8, anchor_height: 7 });
}

#[test]
fn set_without_enough_founders_needs_a_trust_step_or_a_checkpoint() {
    let chain = Chain::new();
    let mut proof = chain.prove_burial(32, 35);
    let error = proof.verify(&trust_founders(), DEPTH).unwrap_err();
    assert_eq!(error, ChainProofError::UntrustedVoters { set_id: 3, trusted_set_id: 0 });

    let mut checkpoint = trust_founders();
    checkpoint.advance_to(&chain.prove_finality(25)).unwrap();
    proof.verify(&checkpoint, DEPTH).unwrap();
    proof.trust_steps.push(chain.prove_finality(25));
    proof.verify(&trust_founders(), DEPTH).unwrap();

    checkpoint.advance_to(&chain.prove_finality(45)).unwrap();
    assert!(chain.prove_burial(2, 5).verify(&checkpoint, DEPTH).is_err(), "superseded keys prove nothing");
    chain.prove_burial(2, 45).verify(&checkpoint, DEPTH).unwrap();
}

#[test]
fn too_few_headers_or_another_network_are_rejected() {
    let mut proof = Chain::new().prove_burial(2, 4);
    assert!(proof.verify(&TrustedVoters::from_genesis(Hash::ZERO, make_voters(0)), DEPTH).is_err());
    proof.headers.pop();
    assert_eq!(proof.verify(&trust_founders(), DEPTH), Err(ChainProofError::WrongDepth { found: 5, expected: 6 }));
}

#[test]
fn every_altered_byte_of_a_chain_proof_is_rejected() {
    let (mut bytes, trusted) = (encode(&Chain::new().prove_burial(8, 10)), trust_founders());
    for index in 0..bytes.len() {
        bytes[index] ^= 1;
        let proof = decode::<ChainProof>(&bytes, bytes.len());
        assert!(!proof.is_ok_and(|proof| proof.verify(&trusted, DEPTH).is_ok()), "byte {index} is not checked");
        bytes[index] ^= 1;
    }
}
