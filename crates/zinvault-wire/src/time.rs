//! Wall-clock timestamps in milliseconds since the Unix epoch.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// The longest time that a node holds a [`crate::ChainProofRequest`] until it can answer.
pub const CHAIN_PROOF_WAIT_TIME_UNITS: u32 = 3;

/// Formats milliseconds since the Unix epoch in RFC 3339 form, which ends with the year 9999.
pub fn format_timestamp(timestamp_ms: u64) -> String {
    const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_999;
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms.min(MAX_TIMESTAMP_MS))).to_string()
}

/// Parses an RFC 3339 time in UTC to milliseconds since the Unix epoch.
pub fn parse_timestamp(text: &str) -> Option<u64> {
    Some(humantime::parse_rfc3339(text).ok()?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

/// Returns the local clock in milliseconds since the Unix epoch.
pub fn get_current_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}
