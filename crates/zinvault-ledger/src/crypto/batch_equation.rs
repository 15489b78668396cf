//! The batch equation of ZIP 215, with a cache of decompressed keys.
//!
//! The same voters and accounts sign again and again, and decompressing their keys is a quarter of the work.
//! `ed25519_zebra::batch` takes only encoded keys. See `journal/decisions/fixed-cost.md`.

use std::collections::{BTreeMap, HashMap};
use std::sync::{LazyLock, PoisonError, RwLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use rand_chacha_ed25519::ChaCha20Rng;
use rand_chacha_ed25519::rand_core::{Rng, SeedableRng};
use sha2::{Digest, Sha512};

use super::{PublicKey, SignatureCheck};
use crate::codec::hash_value;

/// The cache is emptied at this size, which is 3 MiB.
const MAX_CACHED_KEY_COUNT: usize = 14_000;

static KEY_POINTS: LazyLock<RwLock<HashMap<PublicKey, EdwardsPoint>>> = LazyLock::new(RwLock::default);

fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    let cached_point = KEY_POINTS.read().unwrap_or_else(PoisonError::into_inner).get(key).copied();
    cached_point.or_else(|| {
        let point = CompressedEdwardsY(key.0).decompress()?;
        let mut points = KEY_POINTS.write().unwrap_or_else(PoisonError::into_inner);
        if points.len() >= MAX_CACHED_KEY_COUNT {
            points.clear();
        }
        points.insert(*key, point);
        Some(point)
    })
}

/// Computes the sum of `z * (R + k * A - s * B)` over `checks`, each with a coefficient `z` of 128 bits. All are valid
/// if it has small order. Returns `None` if an `A` or `R` is no point, or an `s` is not canonical.
pub(super) fn evaluate_batch_equation(checks: &[SignatureCheck]) -> Option<EdwardsPoint> {
    // The coefficients depend on every input (Fiat-Shamir), so a forger cannot choose errors that cancel.
    let mut random = ChaCha20Rng::from_seed(hash_value("signature-batch", checks).0);
    let (mut scalars, mut points) =
        (Vec::with_capacity(2 * checks.len() + 1), Vec::with_capacity(2 * checks.len() + 1));
    let (mut base_scalar, mut key_scalars) = (Scalar::ZERO, BTreeMap::new());
    for SignatureCheck { key, digest, signature } in checks {
        let (r_bytes, s_bytes) = (signature.0.first_chunk()?, signature.0.last_chunk()?);
        let hash = Sha512::new().chain_update(r_bytes).chain_update(key.0).chain_update(digest.as_hash().0).finalize();
        let coefficient = Scalar::from((u128::from(random.next_u64()) << 64) | u128::from(random.next_u64()));
        base_scalar -= coefficient * Scalar::from_canonical_bytes(*s_bytes).into_option()?;
        *key_scalars.entry(key).or_insert(Scalar::ZERO) +=
            coefficient * Scalar::from_bytes_mod_order_wide(&hash.into());
        scalars.push(coefficient);
        points.push(CompressedEdwardsY(*r_bytes).decompress()?);
    }
    for (key, scalar) in key_scalars {
        scalars.push(scalar);
        points.push(decompress_key(key)?);
    }
    scalars.push(base_scalar);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use proptest::prelude::*;
    use zinvault_seal::Hash;

    use super::*;
    use crate::crypto::{Keyring, Signature, SigningDigest, verify_signatures};

    fn sign_value(seed: u8, value: u8) -> SignatureCheck {
        let (keyring, digest) = (Keyring::from_seed(&[seed; 32]), SigningDigest::new("test", &Hash::ZERO, &value));
        SignatureCheck { key: keyring.public_key(), digest, signature: keyring.sign(&digest) }
    }

    /// Asserts that `check` among valid ones gets the answer of `ed25519_zebra` for it alone, and returns that.
    fn compare_with_single_check(check: SignatureCheck) -> bool {
        let is_valid = check.key.verify(&check.digest, &check.signature);
        assert_eq!(verify_signatures(&[sign_value(0, 0), check, sign_value(1, 0)]), is_valid, "{check:?}");
        is_valid
    }

    #[test]
    fn points_of_small_order_and_their_other_encodings_count_as_in_a_single_check() {
        let mut encodings = Vec::from_iter(EIGHT_TORSION.map(|point| point.compress().0));
        // The y coordinates p and p + 1, which equal 0 and 1.
        encodings
            .extend([0xed, 0xee].map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff })));
        for mut encoding in encodings.clone() {
            encoding[31] ^= 0x80;
            encodings.push(encoding);
        }
        for (&key, r_bytes) in encodings.iter().flat_map(|key| encodings.iter().map(move |r_bytes| (key, r_bytes))) {
            let mut check = SignatureCheck { key: PublicKey(key), signature: Signature::ZERO, ..sign_value(0, 0) };
            check.signature.0[..32].copy_from_slice(r_bytes);
            assert!(compare_with_single_check(check));
        }
    }

    #[test]
    fn unreduced_scalar_and_errors_that_cancel_in_a_plain_sum_are_invalid() {
        let add_to_scalar = |mut check: SignatureCheck, addend: Scalar| {
            let sum = Scalar::from_bytes_mod_order(*check.signature.0.last_chunk().unwrap()) + addend;
            check.signature.0[32..].copy_from_slice(sum.as_bytes());
            check
        };
        let checks = [add_to_scalar(sign_value(0, 0), Scalar::ONE), add_to_scalar(sign_value(0, 1), -Scalar::ONE)];
        assert!(!verify_signatures(&checks));

        // Adds the group order, as (order - 1) and a first carry of one.
        let (mut check, mut carry) = (sign_value(2, 0), 1);
        for (byte, order_byte) in check.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(order_byte) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(!compare_with_single_check(check));
    }

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn signature_with_one_flipped_bit_counts_as_in_a_single_check(seed in 0..4u8, value: u8, bit in 0..768usize) {
            let mut check = sign_value(seed, value);
            prop_assert!(compare_with_single_check(check));
            *check.key.0.iter_mut().chain(&mut check.signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            prop_assert!(!compare_with_single_check(check));
        }
    }
}
