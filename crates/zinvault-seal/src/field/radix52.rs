//! Eight field elements in five 52-bit limbs each, for AVX-512 IFMA.

use super::limbs::{fold_top_limb, pack_limbs, reduce_top_limb, unpack_limbs};
use super::vector::Vector;
use super::x86::Avx512;
use super::{Elements, PRIME_OFFSET, unroll};

const LIMB_BITS: usize = 52;
const TOP_LIMB_BITS: usize = 256 - 4 * LIMB_BITS;
/// 2^260 mod p.
const FOLD_FACTOR: u64 = PRIME_OFFSET << (5 * LIMB_BITS - 256);

/// Only the low 52 bits of a limb count. The multiplier ignores the rest, so carries are never masked off.
/// The top limb is below 2^48 + 2^17.
#[derive(Clone, Copy)]
pub(super) struct Radix52([Avx512; 5]);

impl Radix52 {
    #[inline(always)]
    fn mask_limbs(mut self) -> [Avx512; 5] {
        for limb in &mut self.0[..4] {
            *limb = limb.keep_low_bits(LIMB_BITS);
        }
        self.0
    }
}

impl Elements for Radix52 {
    type Vector = Avx512;

    #[inline(always)]
    fn unpack_limbs(limbs: [Avx512; 4]) -> Self {
        Self(unpack_limbs(limbs, LIMB_BITS))
    }

    #[inline(always)]
    fn pack_limbs(self) -> [Avx512; 4] {
        let mut limbs = self.mask_limbs();
        fold_top_limb(&mut limbs, LIMB_BITS);
        pack_limbs(limbs, LIMB_BITS)
    }

    #[inline(always)]
    fn normalize_limbs(self) -> Self {
        let mut limbs = self.mask_limbs();
        reduce_top_limb(&mut limbs, LIMB_BITS);
        Self(limbs)
    }

    #[inline(always)]
    fn square(self) -> Self {
        let limbs = self.0;
        let mut columns = [Avx512::splat(0); 10];
        unroll!(row in [0, 1, 2] {
            for other in row + 1..4 {
                add_product(&mut columns, row + other, limbs[row], limbs[other]);
            }
        });
        for column in &mut columns[1..7] {
            *column = column.add(*column);
        }
        // Only the top limb has room to be doubled before the multiplication.
        let doubled_top = limbs[4].add(limbs[4]);
        add_product(&mut columns, 8, limbs[4], limbs[4]);
        unroll!(row in [3, 2, 1, 0] {
            add_product(&mut columns, row + 4, limbs[row], doubled_top);
            add_product(&mut columns, 2 * row, limbs[row], limbs[row]);
        });
        reduce_columns(columns)
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        let mut columns = [Avx512::splat(0); 10];
        unroll!(row in [0, 1, 2, 3, 4] {
            for (index, limb) in other.0.iter().enumerate() {
                add_product(&mut columns, row + index, self.0[row], *limb);
            }
        });
        reduce_columns(columns)
    }
}

#[inline(always)]
fn add_product(columns: &mut [Avx512], index: usize, left: Avx512, right: Avx512) {
    columns[index] = columns[index].add_low_product(left, right);
    columns[index + 1] = columns[index + 1].add_high_product(left, right);
}

#[inline(always)]
fn add_carries(limbs: &mut [Avx512]) {
    for index in 1..limbs.len() {
        limbs[index] = limbs[index].add(limbs[index - 1].shift_right(LIMB_BITS));
    }
}

/// Reduces a product whose columns are below 2^56, and whose top column is below 2^45.
///
/// The top limb is folded first, because all that reaches it later is small. The carry chains of the upper and the
/// lower columns then overlap.
#[inline(always)]
fn reduce_columns(mut columns: [Avx512; 10]) -> Radix52 {
    let fold_factor = Avx512::splat(FOLD_FACTOR);
    let top = columns[4].add(columns[9].multiply_64(fold_factor));
    let bottom = columns[0].add_low_product(top.shift_right(TOP_LIMB_BITS), Avx512::splat(PRIME_OFFSET));
    let mut limbs = [bottom, columns[1], columns[2], columns[3], top.keep_low_bits(TOP_LIMB_BITS)];
    add_carries(&mut columns[5..9]);
    unroll!(index in [0, 1, 2, 3] {
        add_product(&mut limbs, index, columns[index + 5], fold_factor);
    });
    limbs[4] = limbs[4].add_low_product(columns[8].shift_right(LIMB_BITS), fold_factor);
    add_carries(&mut limbs);
    Radix52(limbs)
}
