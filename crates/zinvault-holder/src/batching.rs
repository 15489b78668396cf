//! How often an entry holder sends its waiting uploads as one batch of deals.

use zinvault_ledger::state::State;

/// Every node receives and verifies every batch, so all active volumes together aim at no more than this rate.
const NETWORK_BATCHES_PER_SECOND: u64 = 90;
const MIN_BATCH_INTERVAL_MS: u64 = 50;
/// Each append is checked by itself, and the ledger keeps only so many records of a copy until they are attested.
const MAX_BATCHES_PER_ROUND_TRIP: u64 = 6;
/// Bounds the latency that batching adds.
const MIN_BATCHES_PER_TIME_UNIT: u64 = 3;

/// Computes the least time between two of a volume's batches that are not full.
pub fn compute_batch_interval_ms(state: &State) -> u64 {
    let interval_ms = (state.count_required_volumes(false) as u64).saturating_mul(1000) / NETWORK_BATCHES_PER_SECOND;
    let interval_ms = interval_ms.max(state.pace().round_trip_ms / MAX_BATCHES_PER_ROUND_TRIP);
    interval_ms.min(state.parameters().time_unit_ms() / MIN_BATCHES_PER_TIME_UNIT).max(MIN_BATCH_INTERVAL_MS)
}
