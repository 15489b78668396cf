//! The peer protocol by which holders serve a volume to its repairers and to each other.
//!
//! A [`VolumeSource`] trusts no peer. It checks deal entries against the ledger's accumulator, plaintext and outboards
//! against the file id, and receipt proofs against final headers, and it asks another holder after any failure.

mod messages;
mod segments;
mod server;
mod source;
#[cfg(test)]
pub(crate) mod tests;

pub(crate) use messages::send_request;
pub use messages::{PeerError, Refusal};
pub use segments::{FetchedSegment, SegmentRange, SegmentStream};
pub(crate) use server::serve_protocol;
pub use server::serve_volumes;
pub(crate) use source::verify_saved_proofs;
pub use source::{TransferError, VolumeSource};
