//! Conversion between 64-bit limbs and the narrower limbs of the vector kernels.

use super::PRIME_OFFSET;
use super::vector::Vector;

/// Splits `wide_limbs` into limbs of `limb_bits` bits.
#[inline(always)]
pub(super) fn unpack_limbs<V: Vector, const LIMB_COUNT: usize>(
    wide_limbs: [V; 4],
    limb_bits: usize,
) -> [V; LIMB_COUNT] {
    let mut limbs = [V::splat(0); LIMB_COUNT];
    for (index, limb) in limbs.iter_mut().enumerate() {
        let (wide_index, shift) = (index * limb_bits / 64, index * limb_bits % 64);
        *limb = wide_limbs[wide_index].shift_right(shift);
        if shift + limb_bits > 64 && wide_index < 3 {
            *limb = limb.or(wide_limbs[wide_index + 1].shift_left(64 - shift));
        }
        *limb = limb.keep_low_bits(limb_bits);
    }
    limbs
}

/// Reverses [`unpack_limbs`]. Only the first limb may exceed its width, and a carry out of bit 63 is lost.
#[inline(always)]
pub(super) fn pack_limbs<V: Vector, const LIMB_COUNT: usize>(limbs: [V; LIMB_COUNT], limb_bits: usize) -> [V; 4] {
    let mut wide_limbs = [V::splat(0); 4];
    for (index, limb) in limbs.iter().enumerate() {
        let (wide_index, shift) = (index * limb_bits / 64, index * limb_bits % 64);
        wide_limbs[wide_index] = wide_limbs[wide_index].add(limb.shift_left(shift));
        if shift + limb_bits > 64 && wide_index < 3 {
            wide_limbs[wide_index + 1] = limb.shift_right(64 - shift);
        }
    }
    wide_limbs
}

/// Makes every limb fit its width. All but the last must fit already, and the value must be below 1.5 * 2^256.
#[inline(always)]
pub(super) fn reduce_top_limb<V: Vector, const LIMB_COUNT: usize>(limbs: &mut [V; LIMB_COUNT], limb_bits: usize) {
    fold_top_limb(limbs, limb_bits);
    propagate_carries(limbs, limb_bits);
}

/// Moves the bits from 2^256 on, at most 32 of them, from the last limb into the first, using 2^256 = 189 (mod p).
#[inline(always)]
pub(super) fn fold_top_limb<V: Vector, const LIMB_COUNT: usize>(limbs: &mut [V; LIMB_COUNT], limb_bits: usize) {
    let top = LIMB_COUNT - 1;
    let top_bits = 256 - top * limb_bits;
    limbs[0] = limbs[0].add(limbs[top].shift_right(top_bits).multiply_32(V::splat(PRIME_OFFSET)));
    limbs[top] = limbs[top].keep_low_bits(top_bits);
}

/// Makes all limbs but the last fit `limb_bits`, without changing the value.
#[inline(always)]
pub(super) fn propagate_carries<V: Vector>(limbs: &mut [V], limb_bits: usize) {
    for index in 1..limbs.len() {
        limbs[index] = limbs[index].add(limbs[index - 1].shift_right(limb_bits));
        limbs[index - 1] = limbs[index - 1].keep_low_bits(limb_bits);
    }
}
