//! One field element in four 64-bit limbs, for any CPU.

use super::{Elements, PRIME_OFFSET};

/// Any value below 2^256.
#[derive(Clone, Copy)]
pub(super) struct Radix64([u64; 4]);

impl Elements for Radix64 {
    type Vector = u64;

    #[inline(always)]
    fn unpack_limbs(limbs: [u64; 4]) -> Self {
        Self(limbs)
    }

    #[inline(always)]
    fn pack_limbs(self) -> [u64; 4] {
        self.0
    }

    #[inline(always)]
    fn normalize_limbs(self) -> Self {
        self
    }

    #[inline(always)]
    fn square(self) -> Self {
        let [a, b, c, d] = self.0;
        let [ab, ac, ad] = [multiply_wide(a, b), multiply_wide(a, c), multiply_wide(a, d)];
        let [bc, bd, cd] = [multiply_wide(b, c), multiply_wide(b, d), multiply_wide(c, d)];
        let inner = add_limbs([ac.1, bd.0, bd.1], [bc.0, bc.1, 0]);
        let outer = add_limbs([ab.1, ad.0, ad.1, cd.0, cd.1], [ac.0, inner[0], inner[1], inner[2], 0]);
        let mixed = [ab.0, outer[0], outer[1], outer[2], outer[3], outer[4], 0];
        let [aa, bb, cc, dd] = [multiply_wide(a, a), multiply_wide(b, b), multiply_wide(c, c), multiply_wide(d, d)];
        // The mixed products are added twice, because LLVM turns a doubling into slower double-width shifts.
        let upper = add_limbs(add_limbs(mixed, [aa.1, bb.0, bb.1, cc.0, cc.1, dd.0, dd.1]), mixed);
        reduce_product([aa.0, upper[0], upper[1], upper[2], upper[3], upper[4], upper[5], upper[6]])
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        let mut product = [0; 8];
        for (row, left) in self.0.into_iter().enumerate() {
            let mut carry = 0;
            for (column, right) in other.0.into_iter().enumerate() {
                (product[row + column], carry) = left.carrying_mul_add(right, product[row + column], carry);
            }
            product[row + 4] = carry;
        }
        reduce_product(product)
    }
}

/// Returns the low and the high limb of the product.
#[inline(always)]
fn multiply_wide(left: u64, right: u64) -> (u64, u64) {
    left.carrying_mul(right, 0)
}

/// Adds in one carry chain. The sum must fit.
#[inline(always)]
fn add_limbs<const LIMB_COUNT: usize>(mut left: [u64; LIMB_COUNT], right: [u64; LIMB_COUNT]) -> [u64; LIMB_COUNT] {
    let mut carry = false;
    for index in 0..LIMB_COUNT {
        (left[index], carry) = left[index].carrying_add(right[index], carry);
    }
    debug_assert!(!carry, "the sum exceeds {LIMB_COUNT} limbs");
    left
}

/// Folds the upper half into the lower one, using 2^256 = 189 (mod p).
#[inline(always)]
fn reduce_product(product: [u64; 8]) -> Radix64 {
    // The products of every second limb do not overlap, so each pair takes one carry chain.
    let even = [multiply_wide(product[4], PRIME_OFFSET), multiply_wide(product[6], PRIME_OFFSET)];
    let lower = [product[0], product[1], product[2], product[3], 0];
    let [first, sum @ ..] = add_limbs(lower, [even[0].0, even[0].1, even[1].0, even[1].1, 0]);
    let odd = [multiply_wide(product[5], PRIME_OFFSET), multiply_wide(product[7], PRIME_OFFSET)];
    let [second, third, fourth, excess] = add_limbs(sum, [odd[0].0, odd[0].1, odd[1].0, odd[1].1]);
    let mut limbs = [first, second, third, fourth];
    let mut carry;
    (limbs[0], carry) = limbs[0].overflowing_add(excess * PRIME_OFFSET);
    if carry {
        std::hint::cold_path();
        for limb in &mut limbs[1..] {
            (*limb, carry) = limb.overflowing_add(carry.into());
        }
        // The lowest limb has just wrapped to less than 2^16, so this cannot overflow.
        limbs[0] += u64::from(carry) * PRIME_OFFSET;
    }
    Radix64(limbs)
}
