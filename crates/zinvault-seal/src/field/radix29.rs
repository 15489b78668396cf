//! Field elements in nine 29-bit limbs each, for vector units whose multiplier takes 32 bits.

use super::limbs::{fold_top_limb, pack_limbs, propagate_carries, reduce_top_limb, unpack_limbs};
use super::vector::Vector;
use super::{Elements, PRIME_OFFSET, unroll};

const LIMB_BITS: usize = 29;
const LIMB_COUNT: usize = 9;
/// 2^261 mod p.
const FOLD_FACTOR: u64 = PRIME_OFFSET << (LIMB_COUNT * LIMB_BITS - 256);

/// The first limb is below 2^29 + 2^18, the last below 2^24 and the others below 2^29, so a column is below 2^62.
#[derive(Clone, Copy)]
pub(super) struct Radix29<V>([V; LIMB_COUNT]);

impl<V: Vector> Elements for Radix29<V> {
    type Vector = V;

    #[inline(always)]
    fn unpack_limbs(limbs: [V; 4]) -> Self {
        Self(unpack_limbs(limbs, LIMB_BITS))
    }

    #[inline(always)]
    fn pack_limbs(self) -> [V; 4] {
        pack_limbs(self.0, LIMB_BITS)
    }

    #[inline(always)]
    fn normalize_limbs(mut self) -> Self {
        propagate_carries(&mut self.0, LIMB_BITS);
        reduce_top_limb(&mut self.0, LIMB_BITS);
        self
    }

    #[inline(always)]
    fn square(self) -> Self {
        multiply_limbs::<V, true>(&self.0, &self.0)
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        multiply_limbs::<V, false>(&self.0, &other.0)
    }
}

/// Sums the limb products of weight 2^(29 * `column`). A square computes each symmetric pair once.
#[inline(always)]
fn sum_column<V: Vector, const IS_SQUARE: bool>(left: &[V; LIMB_COUNT], right: &[V; LIMB_COUNT], column: usize) -> V {
    let mut sum = V::splat(0);
    unroll!(row in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
        if let Some(&factor) = right.get(column.wrapping_sub(row)) {
            if !IS_SQUARE || 2 * row == column {
                sum = sum.add(left[row].multiply_32(factor));
            } else if 2 * row < column {
                sum = sum.add(left[row].add(left[row]).multiply_32(factor));
            }
        }
    });
    sum
}

/// Folds each upper column as soon as it is summed, in two 32-bit halves, so upper columns need no carry chain.
#[inline(always)]
fn multiply_limbs<V: Vector, const IS_SQUARE: bool>(left: &[V; LIMB_COUNT], right: &[V; LIMB_COUNT]) -> Radix29<V> {
    let mut limbs = [V::splat(0); LIMB_COUNT];
    // Column 8 has only seven full-width products, so its carry fits 32 bits.
    let middle = sum_column::<V, IS_SQUARE>(left, right, 8);
    limbs[0] = middle.shift_right(LIMB_BITS).multiply_32(V::splat(FOLD_FACTOR));
    limbs[8] = middle.keep_low_bits(LIMB_BITS);
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
        let upper = sum_column::<V, IS_SQUARE>(left, right, index + LIMB_COUNT);
        let lower = sum_column::<V, IS_SQUARE>(left, right, index).add(upper.multiply_32(V::splat(FOLD_FACTOR)));
        let overflow = upper.shift_right(32).multiply_32(V::splat(FOLD_FACTOR << (32 - LIMB_BITS)));
        limbs[index] = limbs[index].add(lower);
        limbs[index + 1] = limbs[index + 1].add(overflow);
        propagate_carries(&mut limbs[index..index + 2], LIMB_BITS);
    });
    fold_top_limb(&mut limbs, LIMB_BITS);
    Radix29(limbs)
}
