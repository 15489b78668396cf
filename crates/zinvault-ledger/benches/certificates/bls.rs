//! The same round with BLS signatures, in both variants: `min_pk` has 48-byte keys, and `min_sig` 48-byte signatures.
//!
//! It assumes the best case for BLS: registration checks each key and its proof of possession, nodes keep the keys
//! decoded, all precommits name one block, and the BLS key replaces the Ed25519 key in the voter set.

/// The variants of `blst` have the same interface but no common trait.
macro_rules! define_variant {
    ($variant:ident, $domain:literal) => {
        pub mod $variant {
            use blst::BLST_ERROR::BLST_SUCCESS;
            use blst::MultiPoint;
            use blst::$variant::{PublicKey, SecretKey, Signature};
            use rand::{RngCore, SeedableRng};
            use serde_json::{Value, json};
            use zinvault_ledger::codec::{self, hash_value};

            use crate::ed25519::Round;
            use crate::{SIGNER_COUNT, VOTER_COUNT, measure_ms, measure_round};

            const COEFFICIENT_BITS: usize = 64;

            /// A voter's key and its encoded signature.
            type Vote<'a> = (PublicKey, &'a [u8]);

            fn verify_signature(signature: Signature, key: PublicKey, message: &[u8], checks_subgroup: bool) -> bool {
                signature.verify(checks_subgroup, message, $domain, &[], &key, false) == BLST_SUCCESS
            }

            fn decode_votes(votes: &[Vote<'_>]) -> (Vec<PublicKey>, Vec<Signature>) {
                votes.iter().map(|(key, bytes)| (*key, Signature::from_bytes(bytes).unwrap())).unzip()
            }

            /// Checks the plain sum. Errors that cancel pass, so this proves nothing about any single vote.
            fn verify_sum(votes: &[Vote<'_>], message: &[u8]) -> bool {
                let (keys, signatures) = decode_votes(votes);
                verify_signature(signatures.add().to_signature(), keys.add().to_public_key(), message, true)
            }

            /// Checks a random linear combination, which proves every vote.
            fn verify_batch(votes: &[Vote<'_>], message: &[u8]) -> bool {
                if votes.len() == 1 {
                    return verify_sum(votes, message);
                }
                let (keys, signatures) = decode_votes(votes);
                let seed = hash_value("signature-batch", &Vec::from_iter(votes.iter().map(|vote| vote.1)));
                let mut coefficients = vec![0; votes.len() * COEFFICIENT_BITS / 8];
                rand::rngs::StdRng::from_seed(seed.0).fill_bytes(&mut coefficients);
                let signature = signatures.mult(&coefficients, COEFFICIENT_BITS).to_signature();
                let key = keys.mult(&coefficients, COEFFICIENT_BITS).to_public_key();
                signatures.iter().all(Signature::subgroup_check) && verify_signature(signature, key, message, false)
            }

            pub fn measure_scheme(round: &Round) -> Value {
                let (anchor, message) = (&round.proof.anchor, &round.digest.as_hash().0);
                let derive_secret = |index| SecretKey::key_gen(&hash_value("bls-seed", &index).0, &[]).unwrap();
                let secrets: Vec<_> = (0..VOTER_COUNT).map(derive_secret).collect();
                let keys: Vec<_> = secrets.iter().map(SecretKey::sk_to_pk).collect();
                let encoded_signatures = [round.digest, round.other_digest].map(|digest| {
                    let sign_vote = |secret: &SecretKey| secret.sign(&digest.as_hash().0, $domain, &[]).compress();
                    Vec::from_iter(secrets.iter().map(sign_vote))
                });
                let [votes, forged_votes] = encoded_signatures.each_ref().map(|signatures| {
                    Vec::from_iter(keys.iter().zip(signatures).map(|(key, bytes)| (*key, &bytes[..])))
                });

                let (signer_keys, signatures) = decode_votes(&votes[..SIGNER_COUNT]);
                let build_aggregate = || signatures.add().to_signature().compress();
                let aggregate = build_aggregate();
                let verify_aggregate = |keys: &[PublicKey]| {
                    let signature = Signature::from_bytes(&aggregate).unwrap();
                    assert!(verify_signature(signature, keys.add().to_public_key(), message, true));
                };
                let voters = anchor.voters.voters.iter().zip(&keys);
                let voters: Vec<_> = voters
                    .map(|(voter, key)| (key.compress(), voter.weight))
                    .collect();
                let decoded_keys = voters[..SIGNER_COUNT].iter().map(|voter| PublicKey::from_bytes(&voter.0).unwrap());

                let mut certificate = anchor.certificate.clone();
                certificate.groups[0].signatures.clear();
                let signer_bitmap = [0u8; VOTER_COUNT.div_ceil(8)];
                let certificate = codec::encode(&(certificate, signer_bitmap, aggregate));
                let voter_set = codec::encode(&(anchor.voters.set_id, &voters));
                json!({
                    "scheme": concat!("bls_", stringify!($variant)),
                    "sign_ms": measure_ms(|| secrets[0].sign(message, $domain, &[]).compress()),
                    "round_batched": measure_round(&votes, &forged_votes, |votes| verify_batch(votes, message)),
                    "round_optimistic": measure_round(&votes, &forged_votes, |votes| verify_sum(votes, message)),
                    "build_certificate_ms": measure_ms(build_aggregate),
                    "verify_certificate_ms": measure_ms(|| verify_aggregate(&signer_keys)),
                    "verify_with_encoded_keys_ms":
                        measure_ms(|| verify_aggregate(&Vec::from_iter(decoded_keys.clone()))),
                    "bytes": round.describe_sizes(aggregate.len(), &certificate, &voter_set),
                })
            }
        }
    };
}

define_variant!(min_pk, b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_");
define_variant!(min_sig, b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
