//! Keyed BLAKE3 of many short, independent inputs, one per vector lane.
//!
//! The stable `blake3` API vectorizes only within one long input. This is the only use of `blake3::platform`.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};

// Domain flags from the BLAKE3 specification.
const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// Returns `blake3::keyed_hash(key, input)` for each of `inputs`.
pub(crate) fn hash_each<const LENGTH: usize>(key: &[u8; 32], inputs: &[[u8; LENGTH]]) -> Vec<[u8; 32]> {
    const { assert!(LENGTH > 0 && LENGTH <= blake3::CHUNK_LEN && LENGTH.is_multiple_of(blake3::BLOCK_LEN)) };
    let mut hashes = vec![[0; 32]; inputs.len()];
    Platform::detect().hash_many(
        &inputs.iter().collect::<Vec<_>>(),
        &words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        hashes.as_flattened_mut(),
    );
    hashes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_data::generate_bytes;

    fn check_against_stable_api<const LENGTH: usize>() {
        for input_count in 0..=35 {
            let bytes = generate_bytes(1, input_count * LENGTH);
            let inputs = bytes.as_chunks::<LENGTH>().0;
            let expected: Vec<[u8; 32]> =
                inputs.iter().map(|input| blake3::keyed_hash(&[7; 32], input).into()).collect();
            assert_eq!(hash_each(&[7; 32], inputs), expected);
        }
    }

    #[test]
    fn batch_hashes_equal_single_hashes() {
        check_against_stable_api::<64>();
        check_against_stable_api::<1024>();
    }
}
