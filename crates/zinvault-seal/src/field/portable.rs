//! One field element in four 64-bit limbs, for any CPU.

use super::{Elements, PRIME_OFFSET, Word, join_limbs, split_word, unroll};

/// Any value below 2^256.
#[derive(Clone, Copy)]
pub(super) struct Radix64([u64; 4]);

impl Elements for Radix64 {
    const LANE_COUNT: usize = 1;

    #[inline(always)]
    fn load(words: &[Word]) -> Self {
        Self(split_word(&words[0]))
    }

    #[inline(always)]
    fn store(self, words: &mut [Word]) {
        words[0] = join_limbs(self.0);
    }

    #[inline(always)]
    fn square(self) -> Self {
        let limbs = self.0;
        let mut product = [0; 8];
        unroll!(row in [0, 1, 2] {
            let mut carry = 0;
            for column in row + 1..4 {
                (product[row + column], carry) = limbs[row].carrying_mul_add(limbs[column], product[row + column], carry);
            }
            product[row + 4] = carry;
        });
        for index in (1..8).rev() {
            product[index] = (product[index] << 1) | (product[index - 1] >> 63);
        }
        let mut carry = false;
        unroll!(index in [0, 1, 2, 3] {
            let (low, high) = limbs[index].carrying_mul(limbs[index], 0);
            (product[2 * index], carry) = product[2 * index].carrying_add(low, carry);
            (product[2 * index + 1], carry) = product[2 * index + 1].carrying_add(high, carry);
        });
        debug_assert!(!carry, "the square exceeds 512 bits");
        reduce_product(product)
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

/// Folds the upper half into the lower one, using 2^256 = 189 (mod p).
#[inline(always)]
fn reduce_product(product: [u64; 8]) -> Radix64 {
    let mut limbs = [0; 4];
    let mut excess = 0;
    for index in 0..4 {
        (limbs[index], excess) = product[index + 4].carrying_mul_add(PRIME_OFFSET, product[index], excess);
    }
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
