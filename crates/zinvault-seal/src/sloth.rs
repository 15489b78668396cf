//! The Sloth permutation of a chunk: chaining, the choice between the two roots, and the values outside the field.
//!
//! A word `x` below the prime maps to the even square root of `x` if it has one, and otherwise to the odd square root
//! of `-x`. The 189 words at or above the prime map to themselves. Every kernel shares this module.

use crate::field::{Batch, Kernel, PRIME_OFFSET, WORD_COUNT, Word, join_limbs, split_word};
use crate::{CHUNK_LENGTH, Chunk};

const ZERO_BATCH: Batch = [[0; 32]; WORD_COUNT];
const PRIME_LOW_LIMB: u64 = PRIME_OFFSET.wrapping_neg();
const _: () = assert!(size_of::<Batch>() == CHUNK_LENGTH);

/// Encodes each of `chunks` under the key at the same index of `chunk_keys`.
///
/// The words of a chunk depend on each other, so a batch takes one word from each of up to 32 chunks.
pub(crate) fn encode_chunks(kernel: &Kernel, chunks: &mut [&mut Chunk], chunk_keys: &[Word], rounds: u32) {
    for (chunks, chunk_keys) in chunks.chunks_mut(WORD_COUNT).zip(chunk_keys.chunks(WORD_COUNT)) {
        let [mut feedback, mut inputs, mut roots, mut squares] = [ZERO_BATCH; 4];
        feedback[..chunks.len()].copy_from_slice(chunk_keys);
        for word_index in (0..rounds).flat_map(|_| 0..WORD_COUNT) {
            for (lane, chunk) in chunks.iter().enumerate() {
                inputs[lane] = xor_words(&chunk.as_chunks().0[word_index], &feedback[lane]);
            }
            kernel.compute_roots(&inputs, chunks.len(), &mut roots);
            kernel.compute_squares(&roots, &mut squares);
            for (lane, chunk) in chunks.iter_mut().enumerate() {
                feedback[lane] = select_root(&inputs[lane], &roots[lane], &squares[lane]);
                chunk.as_chunks_mut().0[word_index] = feedback[lane];
            }
        }
    }
}

/// Reverses [`encode_chunks`] for one chunk. All of its words are squared in one batch.
pub(crate) fn decode_chunk(kernel: &Kernel, chunk: &mut Chunk, chunk_key: &Word, rounds: u32) {
    let words: &mut Batch = chunk.as_chunks_mut().0.try_into().expect("a chunk has WORD_COUNT words");
    let mut squares = ZERO_BATCH;
    for round in (0..rounds).rev() {
        kernel.compute_squares(words, &mut squares);
        for index in (1..WORD_COUNT).rev() {
            words[index] = xor_words(&select_square(&words[index], &squares[index]), &words[index - 1]);
        }
        let feedback = if round == 0 { chunk_key } else { &words[WORD_COUNT - 1] };
        words[0] = xor_words(&select_square(&words[0], &squares[0]), feedback);
    }
}

/// Returns the image of `input`, given a square root `root` of `input` or of `-input`, and its `square`.
fn select_root(input: &Word, root: &Word, square: &Word) -> Word {
    if !is_below_prime(split_word(input)) {
        return *input;
    }
    let root = reduce_limbs(split_word(root));
    // The prime is odd, so a non-zero value and its negation differ in parity.
    let is_residue = is_odd(reduce_limbs(split_word(square))) == is_odd(split_word(input));
    join_limbs(negate_if(is_odd(root) == is_residue, root))
}

/// Returns the preimage of `output`, given its `square`.
#[inline(always)]
fn select_square(output: &Word, square: &Word) -> Word {
    let output = split_word(output);
    join_limbs(if is_below_prime(output) {
        negate_if(is_odd(output), reduce_limbs(split_word(square)))
    } else {
        output
    })
}

#[inline(always)]
fn xor_words(left: &Word, right: &Word) -> Word {
    let (left, right) = (split_word(left), split_word(right));
    join_limbs(std::array::from_fn(|index| left[index] ^ right[index]))
}

fn is_odd(limbs: [u64; 4]) -> bool {
    limbs[0] & 1 == 1
}

#[inline(always)]
fn is_below_prime(limbs: [u64; 4]) -> bool {
    if limbs[0] < PRIME_LOW_LIMB {
        return true;
    }
    std::hint::cold_path();
    limbs[1] & limbs[2] & limbs[3] != u64::MAX
}

#[inline(always)]
fn reduce_limbs(limbs: [u64; 4]) -> [u64; 4] {
    if is_below_prime(limbs) { limbs } else { [limbs[0] - PRIME_LOW_LIMB, 0, 0, 0] }
}

/// Returns `p - limbs`, computed as `!limbs - 188`, if `condition` holds. `condition` is random, so it is a mask.
#[inline(always)]
fn negate_if(condition: bool, limbs: [u64; 4]) -> [u64; 4] {
    let mask = u64::from(condition).wrapping_neg();
    let mut result = limbs.map(|limb| limb ^ mask);
    let mut borrow;
    (result[0], borrow) = result[0].overflowing_sub((PRIME_OFFSET - 1) & mask);
    if borrow {
        std::hint::cold_path();
        for limb in &mut result[1..] {
            (*limb, borrow) = limb.overflowing_sub(borrow.into());
        }
    }
    result
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;

    use super::*;
    use crate::test_data::generate_bytes;

    fn get_prime() -> BigUint {
        (BigUint::from(1u8) << 256) - PRIME_OFFSET
    }

    fn convert_to_word(value: &BigUint) -> Word {
        let mut bytes = value.to_bytes_le();
        bytes.resize(32, 0);
        bytes.try_into().unwrap()
    }

    fn encode_reference_word(input: &BigUint) -> BigUint {
        let prime = get_prime();
        if *input >= prime {
            return input.clone();
        }
        let root = input.modpow(&((&prime + 1u8) >> 2), &prime);
        if root.bit(0) == (&root * &root % &prime == *input) { prime - root } else { root }
    }

    fn decode_reference_word(output: &BigUint) -> BigUint {
        let prime = get_prime();
        match (*output < prime, output.bit(0)) {
            (false, _) => output.clone(),
            (true, false) => output * output % &prime,
            (true, true) => &prime - output * output % &prime,
        }
    }

    /// Lists values that reach the rare carries, with their images and preimages. Keyed inputs never hit them by chance.
    fn list_edge_values() -> Vec<BigUint> {
        let power_of_two = |exponent: u32| BigUint::from(1u8) << exponent;
        let near_ends = (0..400u32).flat_map(|offset| [BigUint::from(offset), power_of_two(256) - 1u8 - offset]);
        let near_powers = (1..256).map(power_of_two).flat_map(|power| [&power - 1u8, get_prime() - &power, power]);
        (near_ends.chain(near_powers))
            .flat_map(|value| [decode_reference_word(&value), encode_reference_word(&value), value])
            .collect()
    }

    #[test]
    fn every_kernel_matches_big_integer_arithmetic_on_edge_values() {
        for values in list_edge_values().chunks(WORD_COUNT) {
            // Each plaintext word cancels the feedback, so that the chosen value is what enters the root.
            let (mut plaintext, mut expected, mut feedback) = (ZERO_BATCH, ZERO_BATCH, [0; 32]);
            for (index, value) in values.iter().cycle().take(WORD_COUNT).enumerate() {
                plaintext[index] = xor_words(&convert_to_word(value), &feedback);
                feedback = convert_to_word(&encode_reference_word(value));
                expected[index] = feedback;
            }
            for kernel in Kernel::list_supported() {
                let mut chunk: Chunk = plaintext.as_flattened().try_into().unwrap();
                encode_chunks(kernel, &mut [&mut chunk], &[[0; 32]], 1);
                assert_eq!(chunk.as_chunks().0, expected, "kernel {}", kernel.name());
                decode_chunk(kernel, &mut chunk, &[0; 32], 1);
                assert_eq!(chunk.as_chunks().0, plaintext, "kernel {}", kernel.name());
            }
        }
    }

    #[test]
    fn any_bytes_are_the_encoding_of_their_decoding() {
        for sealed in [[0; CHUNK_LENGTH], [0xff; CHUNK_LENGTH], generate_bytes(1, CHUNK_LENGTH).try_into().unwrap()] {
            let mut chunk = sealed;
            decode_chunk(Kernel::detect(), &mut chunk, &[3; 32], 4);
            encode_chunks(Kernel::detect(), &mut [&mut chunk], &[[3; 32]], 4);
            assert_eq!(chunk, sealed);
        }
    }

    #[test]
    fn one_round_matches_the_start_of_a_sloth256_189_piece() {
        let mut piece = generate_bytes(2, 4096);
        let mut chunk: Chunk = *piece.first_chunk().unwrap();
        sloth256_189::cpu::encode(&mut piece, &[3; 32], 1).unwrap();
        encode_chunks(Kernel::detect(), &mut [&mut chunk], &[[3; 32]], 1);
        assert_eq!(chunk, piece[..CHUNK_LENGTH]);
    }
}
