//! The metadata of a spool record.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_catalog::BundlePlan;
use zinvault_ledger::codec;

/// Precedes the encoding. The metadata of earlier releases is only a listing, which never starts with this byte.
const MARKER: u8 = u8::MAX;

/// An accepted request.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SpooledRequest {
    File {
        /// Unknown for the record of an earlier release.
        accepted_at_ms: Option<u64>,
        /// See [`Listing::encode_metadata`](super::Listing::encode_metadata).
        listing: Vec<u8>,
    },
    /// The record has the digest of the bundle's index, and as its content the files in their order.
    Bundle(Box<BundlePlan>),
}

impl SpooledRequest {
    pub fn encode(&self) -> Vec<u8> {
        [&[MARKER], &codec::encode(self)[..]].concat()
    }

    pub fn decode(metadata: &[u8]) -> std::io::Result<Self> {
        match metadata.strip_prefix(&[MARKER]) {
            Some(bytes) => codec::decode(bytes, bytes.len()).map_err(std::io::Error::other),
            None => Ok(Self::File { accepted_at_ms: None, listing: metadata.to_vec() }),
        }
    }
}
