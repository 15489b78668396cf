//! The ledger's own votes, certificate and chain proof.

use serde_json::{Value, json};
use zinvault_ledger::certificate::{BlockRef, Certificate, PrecommitGroup, VoteKind, compute_vote_digest};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::{Signature, SignatureCheck, SigningDigest, verify_signatures};
use zinvault_ledger::light::{ChainProof, FinalityProof};
use zinvault_ledger::test_utils::TestChain;

use crate::{SIGNER_COUNT, measure_ms, measure_round};

/// The finality round behind a new receipt's chain proof.
pub struct Round {
    /// What the precommits sign.
    pub digest: SigningDigest,
    /// Forged votes sign this instead.
    pub other_digest: SigningDigest,
    pub proof: ChainProof,
}

/// Returns every voter's vote for `digest`, with a signature of `signed_digest`.
fn sign_votes(chain: &TestChain, digest: SigningDigest, signed_digest: SigningDigest) -> Vec<SignatureCheck> {
    let keys = chain.state.voters().voters.iter().map(|voter| voter.signing_key);
    keys.map(|key| SignatureCheck { key, digest, signature: chain.get_keyring(&key).sign(&signed_digest) }).collect()
}

fn build_certificate(target: BlockRef, votes: &[SignatureCheck]) -> Certificate {
    let signatures = (0..).zip(&votes[..SIGNER_COUNT]).map(|(index, vote)| (index, vote.signature)).collect();
    Certificate {
        set_id: 0,
        round: 1,
        target,
        groups: vec![PrecommitGroup { target, signatures }],
        ancestry: Vec::new(),
    }
}

impl Round {
    /// Buries the first block of `chain`, and certifies the tip.
    pub fn new(chain: &mut TestChain) -> Self {
        let heights = 0..=chain.genesis.parameters.confirmation_depth;
        let headers: Vec<_> = heights.map(|_| chain.produce_block(Vec::new()).block.signed_header).collect();
        let (header, voters) = (headers[headers.len() - 1].header.clone(), (**chain.state.voters()).clone());
        let target = BlockRef::from(&header);
        let [digest, other_digest] = [VoteKind::Precommit, VoteKind::Prevote]
            .map(|kind| compute_vote_digest(chain.state.network_id(), &voters.compute_hash(), 1, kind, &target));
        let certificate = build_certificate(target, &sign_votes(chain, digest, digest));
        let proof = ChainProof {
            trust_steps: Vec::new(),
            anchor: FinalityProof { header, voters: (&voters).into(), certificate },
            next_voters: None,
            headers,
            history_path: Vec::new(),
            outcome_block: None,
        };
        Self { digest, other_digest, proof }
    }

    /// Returns the sizes of the chain proof with another encoding of its certificate and voter set.
    pub fn describe_sizes(&self, signature_length: usize, certificate: &[u8], voter_set: &[u8]) -> Value {
        let anchor = &self.proof.anchor;
        let replaced_length = codec::encode(&(&anchor.voters, &anchor.certificate)).len();
        let proof_length = codec::encode(&self.proof).len() - replaced_length + certificate.len() + voter_set.len();
        json!({
            "signature": signature_length,
            "certificate": certificate.len(),
            "voter_set": voter_set.len(),
            "chain_proof": proof_length,
            "chain_proof_in_receipt": proof_length.div_ceil(3) * 4,
        })
    }

    pub fn measure_scheme(&self, chain: &TestChain) -> Value {
        let FinalityProof { voters, certificate, .. } = &self.proof.anchor;
        let [votes, forged_votes] =
            [self.digest, self.other_digest].map(|signed| sign_votes(chain, self.digest, signed));
        let keyring = chain.get_keyring(&votes[0].key);
        // The ledger keeps keys in their encoded form, so a node does the same work as a receipt's verifier.
        let verify_ms = measure_ms(|| certificate.verify(chain.state.network_id(), voters).unwrap());
        json!({
            "scheme": "ed25519",
            "sign_ms": measure_ms(|| keyring.sign(&self.digest)),
            "round_batched": measure_round(&votes, &forged_votes, verify_signatures),
            "build_certificate_ms": measure_ms(|| codec::encode(&build_certificate(certificate.target, &votes))),
            "verify_certificate_ms": verify_ms,
            "verify_with_encoded_keys_ms": verify_ms,
            "bytes": self.describe_sizes(size_of::<Signature>(), &codec::encode(certificate), &codec::encode(voters)),
        })
    }
}
