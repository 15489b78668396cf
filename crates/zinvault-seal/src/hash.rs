//! The 32-byte hash type, and the macro that defines it and every other fixed-length identifier.

/// A string that is not the hexadecimal form of an identifier.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[error("expected {expected_length} hexadecimal characters: {cause}")]
pub struct ParseHexError {
    expected_length: usize,
    cause: hex::FromHexError,
}

/// Parses exactly `LENGTH` bytes from hexadecimal `text`.
pub fn parse_hex<const LENGTH: usize>(text: &str) -> Result<[u8; LENGTH], ParseHexError> {
    let mut bytes = [0; LENGTH];
    hex::decode_to_slice(text, &mut bytes).map_err(|cause| ParseHexError { expected_length: 2 * LENGTH, cause })?;
    Ok(bytes)
}

/// Defines a newtype over a byte array that is raw bytes in Borsh and lower-case hexadecimal as text.
///
/// The calling crate must depend on `borsh`, `hex` and `serde`.
#[macro_export]
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[repr(transparent)]
        pub struct $name(pub [u8; $length]);

        impl $name {
            /// The all-zero value.
            pub const ZERO: Self = Self([0; $length]);

            /// Returns the raw bytes.
            pub const fn as_bytes(&self) -> &[u8; $length] {
                &self.0
            }
        }

        /// The order is that of the bytes. The first eight almost always decide it, without a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let read_prefix = |value: &Self| value.0.first_chunk().map(|bytes| u64::from_be_bytes(*bytes));
                read_prefix(self).cmp(&read_prefix(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl From<$name> for [u8; $length] {
            fn from(value: $name) -> Self {
                value.0
            }
        }

        impl Default for $name {
            fn default() -> Self {
                Self::ZERO
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::parse_hex(text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

define_byte_array!(
    /// A BLAKE3 hash.
    Hash,
    32
);

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}
