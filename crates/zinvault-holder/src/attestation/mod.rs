//! Checks the new versions of co-holders' replicas, and sends the attestations with the operator's own seal records.
//!
//! A holder announces each root to its co-holders as soon as it is durable. Their checks, and the batches with the record
//! and the attestations, run while the deals' block is being confirmed. See `journal/decisions/attestations.md`.

mod append_checks;
mod attester;
mod batcher;
mod preseals;
mod samples;

use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;

pub use self::append_checks::{
    AppendCheck, AppendProof, MAX_CHECKED_APPEND_CHUNKS, MAX_RESEALED_CHUNKS, RootExtension,
};
pub(crate) use self::attester::Attester;
pub(crate) use self::batcher::SealBatcher;
pub use self::preseals::{MAX_REQUESTED_ROOTS, PresealCheck, PresealEvidence, PresealPath};
pub use self::samples::MAX_ATTESTATION_POSITIONS;

/// Returns the time after which silence fails an attestation's check. A retry must still precede the release. The
/// holders are connected, since they have acknowledged the deals.
pub(crate) fn get_check_timeout_ms(parameters: &Parameters) -> u64 {
    parameters.delay_bound_ms.saturating_mul(4).max(parameters.time_unit_ms())
}

/// Returns how long the answer to an [`AppendCheck`] waits for a version with the append.
pub fn get_append_wait_ms(tip: &State) -> u64 {
    tip.pace().round_trip_ms.saturating_mul(3).min(get_check_timeout_ms(tip.parameters()) / 4)
}
