//! Signatures (Ed25519 under ZIP 215) and the verifiable random function (Schnorrkel).
//!
//! Everything here is deterministic: no function reads the operating system's randomness.

mod batch_equation;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use schnorrkel::context::{SigningTranscript, attach_rng};
use schnorrkel::vrf::{VRFPreOut, VRFProof};
use zinvault_seal::{Hash, define_byte_array};

use crate::codec::hash_value;
use crate::ids::NetworkId;

define_byte_array!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_byte_array!(
    /// An Ed25519 signature. Its signer can vary it, so it must never feed an id or a ticket.
    Signature,
    64
);
define_byte_array!(
    /// A VRF public key.
    VrfPublicKey,
    32
);

/// What a key signs. The only constructor binds a domain tag and the network id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct SigningDigest(Hash);

impl SigningDigest {
    /// Hashes `value` under `domain`, a short constant that no other kind of signature uses.
    pub fn new<T: BorshSerialize + ?Sized>(domain: &'static str, network_id: &NetworkId, value: &T) -> Self {
        Self(hash_value("signature", &(domain, network_id, value)))
    }

    /// Returns the digest as a hash.
    pub fn as_hash(&self) -> &Hash {
        &self.0
    }
}

impl PublicKey {
    /// Returns whether `signature` is this key's signature of `digest`.
    pub fn verify(&self, digest: &SigningDigest, signature: &Signature) -> bool {
        SignatureCheck { key: *self, digest: *digest, signature: *signature }.to_item().verify_single().is_ok()
    }

    /// Returns whether the key is a curve point of large order. Anyone can sign for a key of small order.
    pub fn is_valid(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

/// One signature to verify.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct SignatureCheck {
    pub key: PublicKey,
    pub digest: SigningDigest,
    pub signature: Signature,
}

impl SignatureCheck {
    fn to_item(self) -> ed25519_zebra::batch::Item {
        (self.key.0.into(), ed25519_zebra::Signature::from_bytes(&self.signature.0), &self.digest.0.0).into()
    }
}

/// Returns whether all of `checks` hold. ZIP 215 makes the answer equal to that of verifying each alone.
pub fn verify_signatures(checks: &[SignatureCheck]) -> bool {
    match checks {
        [] => true,
        [check] => check.key.verify(&check.digest, &check.signature),
        _ => batch_equation::evaluate_batch_equation(checks).is_some_and(|sum| sum.is_small_order()),
    }
}

/// A VRF output with its proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct VrfProof {
    /// A canonically encoded group element. Only one value verifies for a given key and input.
    pub pre_output: [u8; 32],
    /// The proof of `pre_output`, which its signer can vary.
    pub proof: [u8; 64],
}

impl VrfProof {
    /// Computes the random value. It means something only after [`VrfPublicKey::verify`].
    pub fn compute_output(&self) -> Hash {
        hash_value("vrf-output", &self.pre_output)
    }
}

impl VrfPublicKey {
    /// Returns whether `proof` holds this key's output for `input`, and signs `message`.
    pub fn verify(&self, input: &SigningDigest, message: &SigningDigest, proof: &VrfProof) -> bool {
        let (Ok(key), Ok(dleq_proof)) =
            (schnorrkel::PublicKey::from_bytes(&self.0), VRFProof::from_bytes(&proof.proof))
        else {
            return false;
        };
        let pre_output = VRFPreOut(proof.pre_output);
        key.vrf_verify_extra(make_transcript(input), &pre_output, &dleq_proof, make_transcript(message)).is_ok()
    }

    /// Returns whether the key is a group element other than the identity.
    pub fn is_valid(&self) -> bool {
        *self != Self::ZERO && schnorrkel::PublicKey::from_bytes(&self.0).is_ok()
    }
}

fn make_transcript(digest: &SigningDigest) -> impl SigningTranscript + use<> {
    schnorrkel::signing_context(b"zinvault/v1/vrf").bytes(&digest.0.0)
}

/// The secret keys that one 32-byte seed yields: for signatures, for the VRF and for connections.
#[derive(Clone)]
pub struct Keyring {
    signing_key: ed25519_zebra::SigningKey,
    vrf_keypair: schnorrkel::Keypair,
    transport_key: ed25519_zebra::SigningKey,
}

impl Keyring {
    /// Derives all keys from `seed`.
    #[expect(clippy::expect_used, reason = "every seed is a valid key")]
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let vrf_secret = schnorrkel::MiniSecretKey::from_bytes(&hash_value("vrf-secret", seed).0)
            .expect("any 32 bytes are a Schnorrkel secret key");
        Self {
            signing_key: hash_value("signing-secret", seed).0.into(),
            vrf_keypair: vrf_secret.expand_to_keypair(schnorrkel::ExpansionMode::Uniform),
            transport_key: hash_value("transport-secret", seed).0.into(),
        }
    }

    /// Returns the key that verifies [`Keyring::sign`].
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.signing_key.verification_key().into())
    }

    /// Returns the key that verifies [`Keyring::prove_vrf`].
    pub fn vrf_public_key(&self) -> VrfPublicKey {
        VrfPublicKey(self.vrf_keypair.public.to_bytes())
    }

    /// Returns the key by which peers know this node.
    pub fn transport_public_key(&self) -> PublicKey {
        PublicKey(self.transport_key.verification_key().into())
    }

    /// Returns the Ed25519 secret key behind [`Keyring::transport_public_key`].
    pub fn transport_secret(&self) -> [u8; 32] {
        self.transport_key.to_bytes()
    }

    /// Derives a secret for the purpose `domain`, which reveals nothing about the keys.
    pub fn derive_secret(&self, domain: &'static str) -> [u8; 32] {
        hash_value("derived-secret", &(domain, self.signing_key.to_bytes())).0
    }

    /// Signs `digest`.
    pub fn sign(&self, digest: &SigningDigest) -> Signature {
        Signature(self.signing_key.sign(&digest.0.0).to_bytes())
    }

    /// Evaluates the VRF on `input`. The proof also signs `message`, on which the output does not depend.
    pub fn prove_vrf(&self, input: &SigningDigest, message: &SigningDigest) -> VrfProof {
        use rand_chacha_vrf::rand_core::SeedableRng;

        // Schnorrkel derives its nonce from the secret key, the input and the message, so a constant generator is safe.
        let extra = attach_rng(make_transcript(message), rand_chacha_vrf::ChaCha20Rng::from_seed([0; 32]));
        let (in_out, proof, _) = self.vrf_keypair.vrf_sign_extra(make_transcript(input), extra);
        VrfProof { pre_output: in_out.to_preout().to_bytes(), proof: proof.to_bytes() }
    }
}

impl std::fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Keyring").field("public_key", &self.public_key()).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_digest(value: u8) -> SigningDigest {
        SigningDigest::new("test", &Hash::ZERO, &value)
    }

    #[test]
    fn signature_is_bound_to_domain_network_and_value() {
        let keyring = Keyring::from_seed(&[1; 32]);
        let signature = keyring.sign(&make_digest(1));
        assert!(keyring.public_key().verify(&make_digest(1), &signature));
        for digest in [
            make_digest(2),
            SigningDigest::new("other", &Hash::ZERO, &1u8),
            SigningDigest::new("test", &Hash([1; 32]), &1u8),
        ] {
            assert!(!keyring.public_key().verify(&digest, &signature));
        }
    }

    #[test]
    fn one_bad_signature_fails_the_batch() {
        let mut checks: Vec<_> = (0..5)
            .map(|index| {
                let (keyring, digest) = (Keyring::from_seed(&[index; 32]), make_digest(index));
                SignatureCheck { key: keyring.public_key(), digest, signature: keyring.sign(&digest) }
            })
            .collect();
        assert!(verify_signatures(&checks));
        checks[3].digest = make_digest(9);
        assert!(!verify_signatures(&checks));
        assert!(!verify_signatures(&checks[3..4]));
    }

    #[test]
    fn vrf_is_deterministic_and_bound_to_key_input_and_message() {
        let (keyring, other) = (Keyring::from_seed(&[1; 32]), Keyring::from_seed(&[2; 32]));
        let [input, message, third] = [1, 2, 3].map(make_digest);
        let proof = keyring.prove_vrf(&input, &message);
        assert_eq!(proof, keyring.prove_vrf(&input, &message));
        assert!(keyring.vrf_public_key().verify(&input, &message, &proof));
        assert!(!keyring.vrf_public_key().verify(&third, &message, &proof));
        assert!(!keyring.vrf_public_key().verify(&input, &third, &proof));
        assert!(!other.vrf_public_key().verify(&input, &message, &proof));
        let swapped = VrfProof { pre_output: other.prove_vrf(&input, &message).pre_output, ..proof };
        assert!(!keyring.vrf_public_key().verify(&input, &message, &swapped));
        assert_eq!(keyring.prove_vrf(&input, &third).compute_output(), proof.compute_output());
    }

    #[test]
    fn small_order_keys_are_invalid() {
        let keyring = Keyring::from_seed(&[1; 32]);
        assert!(keyring.public_key().is_valid() && keyring.vrf_public_key().is_valid());
        assert!(!PublicKey::ZERO.is_valid() && !VrfPublicKey::ZERO.is_valid());
    }
}
