//! The two clocks of a node.

/// Every local duration is measured on the monotonic clock. The Unix clock only meets the timestamps of blocks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    /// The monotonic time.
    pub now_ms: u64,
    /// The Unix time less the monotonic time.
    pub unix_offset_ms: i64,
}

impl Clock {
    pub fn get_unix_ms(&self) -> u64 {
        self.now_ms.saturating_add_signed(self.unix_offset_ms)
    }

    /// Returns the monotonic time at which the Unix clock reads `unix_ms`, unless it is stepped before.
    pub fn to_monotonic_ms(self, unix_ms: u64) -> u64 {
        unix_ms.saturating_add_signed(self.unix_offset_ms.saturating_neg())
    }
}
