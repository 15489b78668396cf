//! The time at the start of each value, which decides between the values of one key.
//!
//! A change gets its time from its position in the account's log. A commit's position is unknown while its files are
//! written, so its values have *provisional* times, and readers replace them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Marks a provisional time, whose other bits are the writer's clock.
pub const PROVISIONAL_TIME_FLAG: u64 = 1 << 62;

/// Splits `value` into its time and the rest.
pub fn split_time(value: &[u8]) -> (u64, &[u8]) {
    value.split_first_chunk().map_or((0, value), |(time, rest)| (u64::from_be_bytes(*time), rest))
}

/// Returns `value` with the time that `convert_time` gives for its own.
pub fn replace_time(value: &Bytes, convert_time: impl FnOnce(u64) -> u64) -> Bytes {
    let (old_time_ms, rest) = split_time(value);
    match convert_time(old_time_ms) {
        time_ms if time_ms == old_time_ms => value.clone(),
        time_ms => [&time_ms.to_be_bytes(), rest].concat().into(),
    }
}

/// How the times in a run are read.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RunTime {
    /// No time is provisional.
    #[default]
    Stored,
    Commit {
        /// The time of the commit's position. It is `None` in that commit's own head.
        time_ms: Option<u64>,
        /// Set for the changes of a process that ended before it published them. They keep its clock's times, so
        /// that they replace nothing newer.
        is_late: bool,
    },
}

impl RunTime {
    /// Returns the time that counts for a value with `stored_time_ms`.
    pub fn convert_time(self, stored_time_ms: u64) -> u64 {
        let Self::Commit { time_ms, is_late } = self else { return stored_time_ms };
        let own_time_ms = if is_late { stored_time_ms & !PROVISIONAL_TIME_FLAG } else { stored_time_ms };
        own_time_ms.min(time_ms.unwrap_or(u64::MAX))
    }
}
