//! The peer protocol by which holders serve a volume to its repairers and to each other.
//!
//! A [`VolumeSource`] trusts no peer. It checks deal entries against the ledger's accumulator, plaintext and outboards
//! against the file id, and receipt proofs against final headers, and it asks another holder after any failure.

mod messages;
mod parity;
mod request;
mod segments;
mod server;
mod short_copies;
mod source;
#[cfg(test)]
pub(crate) mod tests;
mod window;

pub use messages::{FileRef, MAX_ITEM_COUNT, Query, Refusal, Request};
pub use parity::encode_stripe;
pub(crate) use parity::{Encoder, serve_stripes};
pub use request::PeerError;
pub(crate) use request::send_request;
pub use segments::{FetchedSegment, SegmentRange, SegmentStream};
pub use server::serve_volumes;
#[cfg(any(test, feature = "test-utils"))]
pub(crate) use server::serve_volumes_unchecked;
pub(crate) use server::{serve_chunks, serve_protocol};
pub(crate) use source::verify_saved_proofs;
pub use source::{TransferError, VolumeSource};
pub(crate) use window::RequestWindow;
