//! The engine's intervals and timeouts, derived from the network's parameters.

use zinvault_ledger::parameters::Parameters;

#[derive(Debug, Clone, Copy)]
pub(super) struct Timing {
    pub time_unit_ms: u64,
    pub idle_interval_ms: u64,
    /// The time after which a small request counts as lost.
    pub round_trip_ms: u64,
    /// How far a candidate's timestamp may be from a witness's clock, beyond the wait for the witness's rank.
    pub clock_tolerance_ms: u64,
    pub status_interval_ms: u64,
    /// The first timeout of a request for stored data.
    pub download_timeout_ms: u64,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let time_unit_ms = parameters.time_unit_ms();
        let round_trip_ms = (2 * parameters.delay_bound_ms).max(time_unit_ms.div_ceil(10));
        Self {
            time_unit_ms,
            idle_interval_ms: parameters.idle_interval_ms(),
            round_trip_ms,
            clock_tolerance_ms: time_unit_ms + round_trip_ms,
            status_interval_ms: time_unit_ms.div_ceil(2),
            download_timeout_ms: 2 * time_unit_ms.max(round_trip_ms),
        }
    }
}
