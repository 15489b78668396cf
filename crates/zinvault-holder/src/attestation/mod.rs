//! Checks the new versions of co-holders' replicas, and sends the attestations with the operator's own seal records.
//!
//! This is the critical path of a receipt. A holder announces a root to its co-holders as soon as it is durable, they
//! check it at once, and each of the three then gossips one batch. See `journal/attestations.md`.

mod attester;
mod batcher;
mod samples;

pub(crate) use self::attester::Attester;
pub(crate) use self::batcher::SealBatcher;
pub use self::samples::MAX_ATTESTATION_POSITIONS;
