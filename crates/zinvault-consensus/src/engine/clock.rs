//! The clocks of a node.

/// While the chain is ahead of the system clock, its time advances this many quarters as fast as the monotonic clock.
const SLEW_RATE_QUARTERS: u64 = 3;

/// Every local duration is measured on the monotonic clock. The Unix clock only meets the timestamps of blocks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    /// The monotonic time.
    pub now_ms: u64,
    /// The system time less the monotonic time.
    pub unix_offset_ms: i64,
    pub slew: Option<Slew>,
}

/// Continues the time of a final block that is ahead of the system clock, at a rate that lets that clock catch up.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Slew {
    /// The monotonic time at which the Unix clock reads `timestamp_ms`.
    pub start_ms: u64,
    pub timestamp_ms: u64,
    /// The time stops this far beyond `timestamp_ms`, which bounds the difference between nodes that start far apart.
    pub max_advance_ms: u64,
}

impl Clock {
    pub fn get_system_ms(&self) -> u64 {
        self.now_ms.saturating_add_signed(self.unix_offset_ms)
    }

    /// Returns the system time, or the slewed time if that is later.
    pub fn get_unix_ms(&self) -> u64 {
        let slewed_ms = self.slew.map_or(0, |slew| {
            let advance_ms = self.now_ms.saturating_sub(slew.start_ms) * SLEW_RATE_QUARTERS / 4;
            slew.timestamp_ms.saturating_add(advance_ms.min(slew.max_advance_ms))
        });
        self.get_system_ms().max(slewed_ms)
    }

    /// Returns the monotonic time at which the Unix clock reads `unix_ms`, unless it is stepped before.
    pub fn to_monotonic_ms(self, unix_ms: u64) -> u64 {
        let slewed_ms = self.slew.and_then(|slew| match unix_ms.checked_sub(slew.timestamp_ms) {
            Some(advance_ms) if advance_ms > slew.max_advance_ms => None,
            Some(advance_ms) => Some(slew.start_ms + (4 * advance_ms).div_ceil(SLEW_RATE_QUARTERS)),
            None => Some(slew.start_ms.saturating_sub(slew.timestamp_ms - unix_ms)),
        });
        unix_ms.saturating_add_signed(self.unix_offset_ms.saturating_neg()).min(slewed_ms.unwrap_or(u64::MAX))
    }
}
