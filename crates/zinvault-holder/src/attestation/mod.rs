//! Checks the new versions of co-holders' replicas, and sends the attestations with the operator's own seal records.
//!
//! A holder gossips its record and announces the root to its co-holders as soon as it is durable. Their checks and
//! attestations run while the record's block is being confirmed. See `journal/attestations.md`.

mod attester;
mod batcher;
mod samples;

pub(crate) use self::attester::Attester;
pub(crate) use self::batcher::SealBatcher;
pub use self::samples::MAX_ATTESTATION_POSITIONS;
