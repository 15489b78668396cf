//! Vectors of 64-bit lanes, and their transposition to one word per lane.

use super::Word;

/// The lanes of the widest vector.
pub(crate) const MAX_LANE_COUNT: usize = 8;

/// `LANE_COUNT` 64-bit lanes with wrapping arithmetic.
pub(crate) trait Vector: Copy {
    const LANE_COUNT: usize;

    fn splat(value: u64) -> Self;
    /// Reads the first `8 * LANE_COUNT` of `bytes`.
    fn read(bytes: &[u8]) -> Self;
    /// Overwrites the first `8 * LANE_COUNT` of `bytes`.
    fn write(self, bytes: &mut [u8]);
    fn add(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    /// Returns whether any lane is below 2^32.
    fn has_32_bit_lane(self) -> bool;
    fn shift_left(self, bit_count: usize) -> Self;
    fn shift_right(self, bit_count: usize) -> Self;
    /// Returns the 64-bit products of the low 32 bits.
    fn multiply_32(self, other: Self) -> Self;
    /// Transposes the 4 x 4 matrix in each 256-bit part of `rows`.
    fn transpose(rows: [Self; 4]) -> [Self; 4];

    #[inline(always)]
    fn keep_low_bits(self, bit_count: usize) -> Self {
        self.and(Self::splat((1 << bit_count) - 1))
    }
}

/// Defines methods that compile with the target features of their caller.
macro_rules! define_inline_methods {
    ($($method:item)*) => { $(#[inline(always)] $method)* };
}

impl Vector for u64 {
    const LANE_COUNT: usize = 1;

    define_inline_methods! {
        fn splat(value: u64) -> Self { value }
        fn read(bytes: &[u8]) -> Self { Self::from_le_bytes(bytes.as_chunks().0[0]) }
        fn write(self, bytes: &mut [u8]) { bytes.as_chunks_mut().0[0] = self.to_le_bytes() }
        fn add(self, other: Self) -> Self { self.wrapping_add(other) }
        fn and(self, other: Self) -> Self { self & other }
        fn or(self, other: Self) -> Self { self | other }
        fn xor(self, other: Self) -> Self { self ^ other }
        fn subtract(self, other: Self) -> Self { self.wrapping_sub(other) }
        fn has_32_bit_lane(self) -> bool { self < 1 << 32 }
        fn shift_left(self, bit_count: usize) -> Self { self << bit_count }
        fn shift_right(self, bit_count: usize) -> Self { self >> bit_count }
        fn multiply_32(self, other: Self) -> Self { self.keep_low_bits(32) * other.keep_low_bits(32) }
        fn transpose(rows: [Self; 4]) -> [Self; 4] { rows }
    }
}

/// Reads the first `V::LANE_COUNT` of `words` in memory order.
#[inline(always)]
pub(crate) fn read_rows<V: Vector>(words: &[Word]) -> [V; 4] {
    let mut rows = [V::splat(0); 4];
    for (index, row) in rows.iter_mut().enumerate() {
        *row = V::read(&words[..V::LANE_COUNT].as_flattened()[index * size_of::<V>()..]);
    }
    rows
}

/// Reverses [`read_rows`].
#[inline(always)]
pub(crate) fn write_rows<V: Vector>(rows: [V; 4], words: &mut [Word]) {
    for (index, row) in rows.iter().enumerate() {
        row.write(&mut words[..V::LANE_COUNT].as_flattened_mut()[index * size_of::<V>()..]);
    }
}
