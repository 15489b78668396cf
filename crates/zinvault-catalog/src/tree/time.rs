//! The time at the start of each value, which decides between the values of one key.
//!
//! A change gets its time from its position in the account's log. A writer does not know that position, so readers
//! assign the times.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The time of a change without a position. Earlier releases added their clock to it.
pub const UNASSIGNED_TIME: u64 = 1 << 62;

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
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RunTime {
    /// Every time is assigned.
    #[default]
    Stored,
    /// A listing, or the own changes of an earlier release's commit.
    Assigned {
        /// The time of its position. It is `None` in such a commit's own head.
        time_ms: Option<u64>,
        /// Set if that commit had the changes of a killed process, which keep the times of its clock.
        is_late: bool,
    },
}

impl RunTime {
    /// Returns the time that counts for a value with `stored_time_ms`.
    pub fn convert_time(self, stored_time_ms: u64) -> u64 {
        let Self::Assigned { time_ms, is_late } = self else { return stored_time_ms };
        let own_time_ms = if is_late { stored_time_ms & !UNASSIGNED_TIME } else { stored_time_ms };
        own_time_ms.min(time_ms.unwrap_or(u64::MAX))
    }
}
