//! The versions of the protocol that this release executes.

/// Selects the rules and encodings of a block and of the state after it.
pub type ProtocolVersion = u8;

/// The version of new networks, and the one to which older networks upgrade.
pub const PROTOCOL_VERSION: ProtocolVersion = 5;

/// Data belongs to a protocol version that this release does not execute.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("protocol version is {found}, but this release supports 1 to {PROTOCOL_VERSION}: install a newer release")]
pub struct UnsupportedVersion {
    pub found: ProtocolVersion,
}

impl From<UnsupportedVersion> for std::io::Error {
    fn from(error: UnsupportedVersion) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}
