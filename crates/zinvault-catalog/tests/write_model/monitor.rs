//! Checks one path's history for linearizability. It sees only what clients see, and shares no code with the replay.

use crate::scenario::MAX_WRITE_COUNT;

/// A set of write indices, one bit each.
pub type WriteSet = u8;

/// A point of a sequential history: the write whose content the path has, and all writes that have taken effect.
#[derive(Clone, Copy)]
pub struct Configuration {
    pub last_index: Option<usize>,
    pub applied_writes: WriteSet,
}

impl Configuration {
    fn to_bit(self) -> u128 {
        1 << (self.last_index.map_or(0, |index| index + 1) << MAX_WRITE_COUNT | usize::from(self.applied_writes))
    }

    pub fn has_write(self, index: usize) -> bool {
        self.applied_writes & 1 << index != 0
    }
}

/// The configurations that explain all that clients have seen so far.
#[derive(Clone, Copy, Hash)]
pub struct Monitor(u128);

impl Monitor {
    pub fn new() -> Self {
        Self(Configuration { last_index: None, applied_writes: 0 }.to_bit())
    }

    pub fn list_configurations(self) -> impl Iterator<Item = Configuration> {
        let remaining_bits = std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        remaining_bits.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize).map(|bit| {
            Configuration {
                last_index: (bit >> MAX_WRITE_COUNT).checked_sub(1),
                applied_writes: (bit % (1 << MAX_WRITE_COUNT)) as WriteSet,
            }
        })
    }

    /// Lets any of the writes for which `may_apply` holds take effect, each once and in any order.
    pub fn apply_open_writes(&mut self, may_apply: impl Fn(usize, Configuration) -> bool) {
        let mut new_bits = self.0;
        while new_bits != 0 {
            let old_bits = self.0;
            for configuration in Self(new_bits).list_configurations() {
                for index in
                    (0..MAX_WRITE_COUNT).filter(|&it| !configuration.has_write(it) && may_apply(it, configuration))
                {
                    let applied_writes = configuration.applied_writes | 1 << index;
                    self.0 |= Configuration { last_index: Some(index), applied_writes }.to_bit();
                }
            }
            new_bits = self.0 & !old_bits;
        }
    }

    /// Keeps the configurations that agree with an observation, and returns whether there are any.
    pub fn retain_configurations(&mut self, is_consistent: impl Fn(Configuration) -> bool) -> bool {
        self.0 = self.list_configurations().filter(|&it| is_consistent(it)).map(Configuration::to_bit).sum();
        self.0 != 0
    }
}
