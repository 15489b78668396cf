//! The Sloth permutation of a chunk: chaining, the choice between the two roots, and the values outside the field.
//!
//! A word `x` below the prime maps to the even square root of `x` if it has one, and otherwise to the odd square root
//! of `-x`. The 189 words at or above the prime map to themselves. Every kernel shares this module.

use std::ops::Range;

use crate::field::vector::{MAX_LANE_COUNT, Vector, read_rows, write_rows};
use crate::field::{Elements, Kernel, PRIME_OFFSET, WORD_COUNT, Word, WordBatch, join_limbs, split_word, square_limbs};
use crate::{CHUNK_LENGTH, Chunk};

const ZERO_BATCH: WordBatch = [[0; 32]; WORD_COUNT];
const PRIME_LOW_LIMB: u64 = PRIME_OFFSET.wrapping_neg();
const _: () = assert!(size_of::<WordBatch>() == CHUNK_LENGTH);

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

/// Reverses [`encode_chunks`] for one chunk. Its words are independent in this direction, so it fills the lanes alone.
pub(crate) fn decode_chunk(kernel: &Kernel, chunk: &mut Chunk, chunk_key: &Word, rounds: u32) {
    let words: &mut WordBatch = chunk.as_chunks_mut().0.try_into().expect("a chunk has WORD_COUNT words");
    for round in (0..rounds).rev() {
        kernel.decode_batch(words);
        words[0] = xor_words(&words[0], if round == 0 { chunk_key } else { &words[WORD_COUNT - 1] });
    }
}

/// Reverses one round, except for the first word's feedback. Each kernel compiles it with its own target features.
#[inline(always)]
pub(crate) fn decode_batch<E: Elements>(words: &mut WordBatch) {
    let mut first_feedback = [[0; 32]; MAX_LANE_COUNT];
    first_feedback[1..E::LANE_COUNT].copy_from_slice(&words[..E::LANE_COUNT - 1]);
    for start in (0..WORD_COUNT / E::LANE_COUNT).rev().map(|index| index * E::LANE_COUNT) {
        let feedback = if start == 0 { &first_feedback[..E::LANE_COUNT] } else { &words[start - 1..][..E::LANE_COUNT] };
        match decode_common_words::<E>(&words[start..], feedback) {
            Some(rows) => write_rows(rows, &mut words[start..]),
            None => decode_any_words(words, start..start + E::LANE_COUNT),
        }
    }
}

/// Decodes one vector of `outputs` in registers. Returns `None` if a lowest limb is so close to a multiple of 2^64 that
/// a carry may leave it or its value may reach the prime, which happens for one random word in 2^31.
#[inline(always)]
fn decode_common_words<E: Elements>(outputs: &[Word], feedback: &[Word]) -> Option<[E::Vector; 4]> {
    let limbs = E::Vector::transpose(read_rows(outputs));
    let mut square = E::unpack_limbs(limbs).square().pack_limbs();
    let offset = E::Vector::splat(PRIME_OFFSET);
    if limbs[0].add(offset).has_32_bit_lane() || square[0].add(offset).has_32_bit_lane() {
        return None;
    }
    // As in `negate_if`, without a borrow.
    let mask = E::Vector::splat(0).subtract(limbs[0].keep_low_bits(1));
    for limb in &mut square {
        *limb = limb.xor(mask);
    }
    square[0] = square[0].subtract(mask.and(E::Vector::splat(PRIME_OFFSET - 1)));
    let mut rows = E::Vector::transpose(square);
    for (row, feedback_row) in rows.iter_mut().zip(read_rows(feedback)) {
        *row = row.xor(feedback_row);
    }
    Some(rows)
}

#[cold]
#[inline(never)]
fn decode_any_words(words: &mut WordBatch, indices: Range<usize>) {
    for index in indices.rev() {
        words[index] = xor_words(&compute_preimage(&words[index]), words[..index].last().unwrap_or(&[0; 32]));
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

fn compute_preimage(output: &Word) -> Word {
    let output = split_word(output);
    join_limbs(if is_below_prime(output) {
        negate_if(is_odd(output), reduce_limbs(square_limbs(output)))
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

    /// One rare word sends its whole vector to the general path, so each is also decoded among common ones.
    #[test]
    fn every_kernel_detects_an_edge_value_in_any_lane() {
        let common_words: WordBatch = generate_bytes(3, CHUNK_LENGTH).as_chunks().0.try_into().unwrap();
        for (value, index) in list_edge_values().iter().zip((1..WORD_COUNT).cycle()) {
            let expected = xor_words(&convert_to_word(&decode_reference_word(value)), &common_words[index - 1]);
            for kernel in Kernel::list_supported() {
                let mut words = common_words;
                words[index] = convert_to_word(value);
                kernel.decode_batch(&mut words);
                assert_eq!(words[index], expected, "kernel {}, value {value:x}", kernel.name());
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
