//! Remembers what reads did not find, so that the node can fetch damaged values again.

use std::collections::BTreeSet;

use parking_lot::Mutex;

/// The lowest keys are kept, because requests for keys that do not exist yet are the only other cause.
const MAX_KEY_COUNT: usize = 1024;

/// A bounded set of heights or set ids.
#[derive(Default)]
pub struct MissingKeys(Mutex<BTreeSet<u64>>);

impl MissingKeys {
    /// Passes `value` on, and remembers `key` if it is `None`.
    pub(super) fn record_read<T>(&self, key: u64, value: Option<T>) -> Option<T> {
        if value.is_none() {
            let mut keys = self.0.lock();
            if keys.insert(key) && keys.len() > MAX_KEY_COUNT {
                keys.pop_last();
            }
        }
        value
    }

    /// Returns and forgets the keys.
    pub fn take_keys(&self) -> BTreeSet<u64> {
        std::mem::take(&mut self.0.lock())
    }
}
