//! A Bloom filter whose bits for one key lie in one word. Keys are hashes, so their own bits select those.

use super::FileKey;

/// With [`PROBE_COUNT`], about 2% of absent keys pass.
const BITS_PER_KEY: u64 = 10;
const PROBE_COUNT: u32 = 5;

#[derive(Debug)]
pub(super) struct KeyFilter(Box<[u64]>);

impl KeyFilter {
    /// Creates an empty filter with room for `key_count` keys.
    pub(super) fn with_capacity(key_count: u64) -> Self {
        Self(vec![0; (key_count * BITS_PER_KEY / 64) as usize + 1].into())
    }

    pub(super) fn insert(&mut self, key: FileKey) {
        let (word_index, mask) = self.locate_bits(key);
        self.0[word_index] |= mask;
    }

    /// Returns false only if `key` was never inserted.
    pub(super) fn may_contain(&self, key: FileKey) -> bool {
        let (word_index, mask) = self.locate_bits(key);
        self.0[word_index] & mask == mask
    }

    /// The high bits of `key` select the word, and its low bits the mask.
    fn locate_bits(&self, key: FileKey) -> (usize, u64) {
        let mask = (0..PROBE_COUNT).fold(0, |mask, probe| mask | 1 << (key.0 >> (6 * probe) & 63));
        (key.0.carrying_mul(self.0.len() as u64, 0).1 as usize, mask)
    }
}
