//! Arithmetic modulo the prime p = 2^256 - 189 on batches of independent words, with one kernel per instruction set.

// A kernel is a set of functions that may only run on a CPU with their target features.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod limbs;
mod portable;
#[cfg(target_arch = "x86_64")]
mod radix29;
#[cfg(target_arch = "x86_64")]
mod radix52;
pub(crate) mod vector;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

use self::vector::{Vector, read_rows, write_rows};
use crate::batch_hash::{self, LaneWords};
use crate::sloth;

/// 2^256 - p.
pub(crate) const PRIME_OFFSET: u64 = 189;
/// The number of words in a batch, and in a chunk.
pub(crate) const WORD_COUNT: usize = 32;

/// A little-endian integer below 2^256. It is not necessarily below p.
pub(crate) type Word = [u8; 32];
pub(crate) type WordBatch = [Word; WORD_COUNT];

#[inline(always)]
pub(crate) fn split_word(word: &Word) -> [u64; 4] {
    std::array::from_fn(|index| u64::from_le_bytes(word.as_chunks().0[index]))
}

#[inline(always)]
pub(crate) fn join_limbs(limbs: [u64; 4]) -> Word {
    let mut word = [0; 32];
    for (bytes, limb) in word.as_chunks_mut().0.iter_mut().zip(limbs) {
        *bytes = limb.to_le_bytes();
    }
    word
}

/// An implementation of the field arithmetic that this CPU supports. All kernels give identical sealed bytes.
#[derive(Debug, Clone, Copy)]
pub struct Kernel {
    name: &'static str,
    compute_roots: unsafe fn(&WordBatch, usize, &mut WordBatch),
    compute_squares: unsafe fn(&WordBatch, &mut WordBatch),
    decode_batch: unsafe fn(&mut WordBatch),
    hash_lanes: unsafe fn(&LaneWords, &LaneWords) -> LaneWords,
}

/// Evaluates to the kernel that interleaves `$ways` values of `$elements`, or to `None` if the CPU lacks a feature.
macro_rules! detect_kernel {
    ($name:literal, $elements:ty, $ways:literal $(, $feature:tt)*) => {{
        $(#[target_feature(enable = $feature)])*
        fn compute_roots(inputs: &WordBatch, word_count: usize, roots: &mut WordBatch) {
            exponentiate_batch::<$elements, $ways>(inputs, word_count, roots);
        }
        $(#[target_feature(enable = $feature)])*
        fn compute_squares(inputs: &WordBatch, squares: &mut WordBatch) {
            square_batch::<$elements>(inputs, squares);
        }
        $(#[target_feature(enable = $feature)])*
        fn decode_batch(words: &mut WordBatch) {
            sloth::decode_batch::<$elements>(words);
        }
        $(#[target_feature(enable = $feature)])*
        fn hash_lanes(keys: &LaneWords, inputs: &LaneWords) -> LaneWords {
            batch_hash::hash_lanes(keys, inputs)
        }
        let is_supported = true $(&& std::arch::is_x86_feature_detected!($feature))*;
        is_supported.then_some(Kernel { name: $name, compute_roots, compute_squares, decode_batch, hash_lanes })
    }};
}

static SUPPORTED_KERNELS: LazyLock<Vec<Kernel>> = LazyLock::new(|| {
    let kernels = [
        #[cfg(target_arch = "x86_64")]
        detect_kernel!("avx512-ifma", radix52::Radix52, 4, "avx512f", "avx512dq", "avx512ifma"),
        #[cfg(target_arch = "x86_64")]
        detect_kernel!("avx512", radix29::Radix29<x86::Avx512>, 2, "avx512f"),
        #[cfg(target_arch = "x86_64")]
        detect_kernel!("avx2", radix29::Radix29<x86::Avx2>, 2, "avx2"),
        detect_kernel!("portable", portable::Radix64, 4),
    ];
    kernels.into_iter().flatten().collect()
});

impl Kernel {
    /// Returns the fastest kernel that this CPU supports.
    pub fn detect() -> &'static Self {
        &SUPPORTED_KERNELS[0]
    }

    /// Lists the kernels that this CPU supports, fastest first. The last is the portable one.
    pub fn list_supported() -> &'static [Self] {
        &SUPPORTED_KERNELS
    }

    /// Returns the name of the instruction set.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Raises at least the first `word_count` of `inputs` to (p + 1) / 4, which gives a square root of `x` or of `-x`.
    pub(crate) fn compute_roots(&self, inputs: &WordBatch, word_count: usize, roots: &mut WordBatch) {
        // SAFETY: `detect_kernel` creates a kernel only if the CPU has the function's target features.
        unsafe { (self.compute_roots)(inputs, word_count, roots) }
    }

    /// Squares each of `inputs`.
    pub(crate) fn compute_squares(&self, inputs: &WordBatch, squares: &mut WordBatch) {
        // SAFETY: As in `compute_roots`.
        unsafe { (self.compute_squares)(inputs, squares) }
    }

    /// Runs [`sloth::decode_batch`].
    pub(crate) fn decode_batch(&self, words: &mut WordBatch) {
        // SAFETY: As in `compute_roots`.
        unsafe { (self.decode_batch)(words) }
    }

    /// Runs [`batch_hash::hash_lanes`].
    pub(crate) fn hash_lanes(&self, keys: &LaneWords, inputs: &LaneWords) -> LaneWords {
        // SAFETY: As in `compute_roots`.
        unsafe { (self.hash_lanes)(keys, inputs) }
    }
}

/// Squares one value with the portable arithmetic.
pub(crate) fn square_limbs(limbs: [u64; 4]) -> [u64; 4] {
    portable::Radix64::unpack_limbs(limbs).square().normalize_limbs().pack_limbs()
}

/// One field element for each lane of a vector, in one representation.
///
/// All methods are `inline(always)` and free of closures, so that they compile with their kernel's target features.
pub(crate) trait Elements: Copy {
    type Vector: Vector;
    const LANE_COUNT: usize = Self::Vector::LANE_COUNT;

    /// Converts from four 64-bit limbs.
    fn unpack_limbs(limbs: [Self::Vector; 4]) -> Self;
    /// Converts to the 64-bit limbs of congruent values. Unless the limbs are normalized, a lane whose lowest limb is
    /// below 2^31 may have lost a carry.
    fn pack_limbs(self) -> [Self::Vector; 4];
    /// Propagates all carries.
    fn normalize_limbs(self) -> Self;
    fn square(self) -> Self;
    fn multiply(self, other: Self) -> Self;

    /// Loads the first `LANE_COUNT` of `words`.
    #[inline(always)]
    fn load(words: &[Word]) -> Self {
        Self::unpack_limbs(Vector::transpose(read_rows(words)))
    }

    /// Overwrites the first `LANE_COUNT` of `words` with values congruent to the elements.
    #[inline(always)]
    fn store(self, words: &mut [Word]) {
        write_rows(Vector::transpose(self.normalize_limbs().pack_limbs()), words);
    }
}

/// Repeats `$body` with `$index` bound to each value. Limbs stay in registers only if all their indices are constant.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })*
    };
}
pub(crate) use unroll;

/// An addition chain for (p + 1) / 4 = 2^254 - 47, which in binary is 248 ones followed by 010001.
///
/// A step `(squaring_count, factor_index)` squares the running power, then multiplies it by the power that was current
/// before step `factor_index`. The runs of ones have lengths 1, 2, 3, 6, 12, 15, 30, 31, 62, 124 and 248.
const ROOT_CHAIN: [(u32, usize); 12] =
    [(1, 0), (1, 0), (3, 2), (6, 3), (3, 2), (15, 5), (1, 0), (31, 7), (62, 8), (124, 9), (2, 0), (4, 0)];

/// Runs `WAYS` independent chains at a time, so that one chain's carries overlap another's multiplications.
#[inline(always)]
fn exponentiate_batch<E: Elements, const WAYS: usize>(inputs: &WordBatch, word_count: usize, roots: &mut WordBatch) {
    const { assert!(WAYS <= 4 && WORD_COUNT.is_multiple_of(WAYS * E::LANE_COUNT)) };
    for start in (0..word_count).step_by(WAYS * E::LANE_COUNT) {
        let mut powers = [E::load(inputs); WAYS];
        for (way, power) in powers.iter_mut().enumerate() {
            *power = E::load(&inputs[start + way * E::LANE_COUNT..]);
        }
        let mut factors = [powers; ROOT_CHAIN.len()];
        for (step, &(squaring_count, factor_index)) in ROOT_CHAIN.iter().enumerate() {
            factors[step] = powers;
            for _ in 0..squaring_count {
                unroll!(way in [0, 1, 2, 3] {
                    if let Some(power) = powers.get_mut(way) {
                        *power = power.square();
                    }
                });
            }
            for (power, factor) in powers.iter_mut().zip(&factors[factor_index]) {
                *power = power.multiply(*factor);
            }
        }
        for (way, power) in powers.iter().enumerate() {
            power.store(&mut roots[start + way * E::LANE_COUNT..]);
        }
    }
}

#[inline(always)]
fn square_batch<E: Elements>(inputs: &WordBatch, squares: &mut WordBatch) {
    for (inputs, squares) in inputs.chunks_exact(E::LANE_COUNT).zip(squares.chunks_exact_mut(E::LANE_COUNT)) {
        E::load(inputs).square().store(squares);
    }
}
