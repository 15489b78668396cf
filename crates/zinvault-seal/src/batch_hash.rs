//! Keyed BLAKE3 of many short, independent inputs, one per vector lane.
//!
//! The stable `blake3` API vectorizes only within one long input. This is the only use of `blake3::platform`.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};

use crate::Kernel;
use crate::field::{Word, unroll};

// Domain flags from the BLAKE3 specification.
const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;
// The other constants of its compression function.
const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

const LANE_COUNT: usize = 16;
/// Fewer inputs are hashed faster one by one.
const MIN_USED_LANE_COUNT: usize = 3;

/// The eight 32-bit parts of one 32-byte value per lane.
pub(crate) type LaneWords = [[u32; LANE_COUNT]; 8];

/// Returns `blake3::keyed_hash(key, input)` for each of `inputs`.
pub(crate) fn hash_each<'a, const LENGTH: usize>(
    key: &[u8; 32],
    inputs: impl IntoIterator<Item = &'a [u8; LENGTH]>,
) -> Vec<[u8; 32]> {
    const { assert!(LENGTH > 0 && LENGTH <= blake3::CHUNK_LEN && LENGTH.is_multiple_of(blake3::BLOCK_LEN)) };
    let inputs: Vec<_> = inputs.into_iter().collect();
    let mut hashes = vec![[0; 32]; inputs.len()];
    Platform::detect().hash_many(
        &inputs,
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

/// Replaces each of `keys` by `blake3::keyed_hash(key, input)`, with the input at the same index of `inputs`.
pub(crate) fn hash_with_own_keys(kernel: &Kernel, keys: &mut [Word], inputs: &[Word]) {
    for (keys, inputs) in keys.chunks_mut(LANE_COUNT).zip(inputs.chunks(LANE_COUNT)) {
        if keys.len() < MIN_USED_LANE_COUNT {
            keys.iter_mut().zip(inputs).for_each(|(key, input)| *key = blake3::keyed_hash(key, input).into());
            continue;
        }
        let hashes = kernel.hash_lanes(&transpose_words(keys), &transpose_words(inputs));
        for (lane, key) in keys.iter_mut().enumerate() {
            for (bytes, parts) in key.as_chunks_mut().0.iter_mut().zip(&hashes) {
                *bytes = parts[lane].to_le_bytes();
            }
        }
    }
}

fn transpose_words(words: &[Word]) -> LaneWords {
    let mut lane_words = LaneWords::default();
    for (lane, word) in words.iter().enumerate() {
        for (parts, bytes) in lane_words.iter_mut().zip(word.as_chunks().0) {
            parts[lane] = u32::from_le_bytes(*bytes);
        }
    }
    lane_words
}

/// Computes the keyed hash of one 32-byte input per lane. `blake3::platform` allows only one key and full blocks.
///
/// Each kernel compiles this with its own target features, and the compiler vectorizes the loop over the lanes.
#[inline(always)]
pub(crate) fn hash_lanes(keys: &LaneWords, inputs: &LaneWords) -> LaneWords {
    let mut hashes = LaneWords::default();
    for lane in 0..LANE_COUNT {
        let (mut state, mut message) = ([0; 16], [0; 16]);
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
            (state[index], message[index]) = (keys[index][lane], inputs[index][lane]);
        });
        [state[8], state[9], state[10], state[11]] = IV;
        (state[14], state[15]) = (size_of::<Word>() as u32, (KEYED_HASH | CHUNK_START | CHUNK_END | ROOT).into());
        unroll!(_round in [0, 1, 2, 3, 4, 5, 6] {
            apply_round(&mut state, &mut message);
        });
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
            hashes[index][lane] = state[index] ^ state[index + 8];
        });
    }
    hashes
}

/// Mixes the four columns and the four diagonals of `state`, and permutes `message` for the next round.
#[inline(always)]
fn apply_round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let round_message = *message;
    unroll!(step in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15] {
        let (column, half, skew) = (step % 4, step / 4 % 2, step / 8);
        let [a, b, c, d] = [column, 4 + (column + skew) % 4, 8 + (column + 2 * skew) % 4, 12 + (column + 3 * skew) % 4];
        state[a] = state[a].wrapping_add(round_message[8 * skew + 2 * column + half]).wrapping_add(state[b]);
        state[d] = (state[d] ^ state[a]).rotate_right([16, 8][half]);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right([12, 7][half]);
        message[step] = round_message[MESSAGE_PERMUTATION[step]];
    });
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

    #[test]
    fn hashes_with_own_keys_equal_single_hashes_on_every_kernel() {
        for input_count in 0..=35 {
            let [keys, inputs] = [1, 2].map(|seed| generate_bytes(seed, input_count * 32).as_chunks().0.to_vec());
            let expected: Vec<Word> =
                keys.iter().zip(&inputs).map(|(key, input)| blake3::keyed_hash(key, input).into()).collect();
            for kernel in Kernel::list_supported() {
                let mut hashes = keys.clone();
                hash_with_own_keys(kernel, &mut hashes, &inputs);
                assert_eq!(hashes, expected, "kernel {}", kernel.name());
            }
        }
    }
}
