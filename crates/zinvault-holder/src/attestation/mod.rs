//! Checks the new versions of co-holders' replicas, and sends the attestations with the operator's own seal records.
//!
//! A holder announces each root to its co-holders as soon as it is durable. Their checks, and the batches with the record
//! and the attestations, run while the deals' block is being confirmed. See `journal/attestations.md`.

mod attester;
mod batcher;
mod preseals;
mod samples;

pub(crate) use self::attester::Attester;
pub(crate) use self::batcher::SealBatcher;
pub use self::preseals::{MAX_REQUESTED_ROOTS, PresealCheck, PresealEvidence, PresealPath};
pub use self::samples::MAX_ATTESTATION_POSITIONS;
