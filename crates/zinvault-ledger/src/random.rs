//! Deterministic random numbers for schedules, assignment and audits.

use borsh::BorshSerialize;
use zinvault_seal::Hash;

use crate::codec::hash_value;

/// Reads the first eight bytes as a big-endian number, which keeps the order of hashes.
pub(crate) fn read_u64(hash: &Hash) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| hash.0[index]))
}

/// A stream of numbers that is a function of its seed.
pub(crate) struct RandomStream(blake3::OutputReader);

impl RandomStream {
    pub(crate) fn new(domain: &'static str, seed: &impl BorshSerialize) -> Self {
        Self(blake3::Hasher::new_keyed(&hash_value(domain, seed).0).finalize_xof())
    }

    /// Draws a number below `bound`. A `bound` of zero yields zero.
    ///
    /// It scales a fraction instead of taking a remainder, so that a small change of `bound`, such as a total weight,
    /// changes the result only slightly and cannot be used to grind.
    pub(crate) fn draw_below(&mut self, bound: u64) -> u64 {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        ((u128::from(u64::from_le_bytes(bytes)) * u128::from(bound)) >> 64) as u64
    }

    /// Draws one of `items`, or returns `None` if there are none.
    pub(crate) fn draw_item<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.draw_below(items.len() as u64) as usize).copied()
    }
}
