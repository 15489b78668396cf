//! The canonical binary encoding (Borsh) behind every hash, stored value and message.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::version::UnsupportedVersion;

/// The first byte of every stored value and message.
pub const FORMAT_VERSION: u8 = 1;
/// The length of the item count that precedes a string or a collection.
pub(crate) const COUNT_PREFIX_LENGTH: u64 = 4;

/// Why bytes did not decode.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input is longer than the caller allows.
    #[error("encoded value has {length} bytes, above the limit of {max_length}")]
    TooLong { length: usize, max_length: usize },
    /// The input was written by another release.
    #[error("format version is {found}, expected {FORMAT_VERSION}")]
    UnsupportedVersion { found: u8 },
    /// The input has a header or a proof of a later protocol version.
    #[error(transparent)]
    Protocol(UnsupportedVersion),
    /// The input is truncated, has trailing bytes or holds an invalid value.
    #[error("malformed encoding: {0}")]
    Malformed(String),
}

/// Encodes `value` after the format version.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    serialize_to_vec(&(FORMAT_VERSION, value))
}

/// Decodes the output of [`encode`]. Input above `max_length` and trailing bytes are errors.
pub fn decode<T: BorshDeserialize>(bytes: &[u8], max_length: usize) -> Result<T, DecodeError> {
    if bytes.len() > max_length {
        return Err(DecodeError::TooLong { length: bytes.len(), max_length });
    }
    match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => borsh::from_slice(body).map_err(|error| {
            error.downcast().map_or_else(|error| DecodeError::Malformed(error.to_string()), DecodeError::Protocol)
        }),
        Some((&found, _)) => Err(DecodeError::UnsupportedVersion { found }),
        None => Err(DecodeError::Malformed("input is empty".to_owned())),
    }
}

/// Hashes `value` under `domain`, a short constant that no other kind of value uses.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &'static str, value: &T) -> Hash {
    hash_and_measure(domain, value).0
}

/// Returns [`hash_value`] and the length of the Borsh encoding of `value`.
pub(crate) fn hash_and_measure<T: BorshSerialize + ?Sized>(domain: &'static str, value: &T) -> (Hash, u64) {
    // Keyed mode keeps these hashes apart from file ids, whose input users choose.
    const KEY: &[u8; 32] = b"zinvault/v1/domain-tagged-value\0";
    let bytes = serialize_to_vec(&(domain, value));
    (blake3::keyed_hash(KEY, &bytes).into(), (bytes.len() - domain.len()) as u64 - COUNT_PREFIX_LENGTH)
}

#[expect(clippy::expect_used, reason = "no value has a NaN or over u32::MAX items")]
fn serialize_to_vec<T: BorshSerialize>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("Borsh fails only on NaN and on collections above u32::MAX items")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_names_each_kind_of_bad_input() {
        let bytes = encode(&7u32);
        assert_eq!(decode::<u32>(&bytes, 5), Ok(7));
        assert_eq!(decode::<u32>(&bytes, 4), Err(DecodeError::TooLong { length: 5, max_length: 4 }));
        assert_eq!(decode::<u8>(&[2, 0], 5), Err(DecodeError::UnsupportedVersion { found: 2 }));
        assert!(matches!(decode::<u16>(&bytes, 5), Err(DecodeError::Malformed(_))));
        assert!(matches!(decode::<u16>(&[], 5), Err(DecodeError::Malformed(_))));
    }
}
