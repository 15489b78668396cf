//! Computes the shards of a parity group, and decodes a member from the rest of its group.
//!
//! Both work on stripes of verified plaintext, so their memory does not grow with the size of a volume.

mod code;
mod decoder;
mod decoder_pool;
mod encoder;
mod input;
mod peer_protocol;
mod stripe_decoder;
#[cfg(test)]
mod tests;

pub use self::code::encode_stripe;
pub(super) use self::decoder::Decoder;
pub(crate) use self::encoder::Encoder;
pub(crate) use self::peer_protocol::serve_stripes;

/// The most bytes of each volume that are fetched at a time. A stripe also fetches the rest of the segments at its ends.
const STRIPE_BYTES: u64 = 4 << 20;
/// The stripes that one encoder or decoder fetches at a time.
const CONCURRENT_STRIPES: usize = 2;
