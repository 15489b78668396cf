//! The versions of the protocol that this release executes.

use crate::state::State;

/// Selects the rules and encodings of a block and of the state after it.
pub type ProtocolVersion = u8;

/// The version of new networks, and the one to which older networks upgrade.
pub const PROTOCOL_VERSION: ProtocolVersion = 5;

/// The oldest version that a node runs. An older chain is migrated offline.
pub const MIN_LIVE_VERSION: ProtocolVersion = 4;

/// Returns whether a node of this release runs `version`.
pub fn is_live(version: ProtocolVersion) -> bool {
    (MIN_LIVE_VERSION..=PROTOCOL_VERSION).contains(&version)
}

/// Returns whether this release has no version after `version`.
pub fn is_latest(version: ProtocolVersion) -> bool {
    version == PROTOCOL_VERSION
}

/// Returns whether the state of `version` lists deposits and withdrawals. Otherwise only its blocks show them.
pub fn lists_transfers(version: ProtocolVersion) -> bool {
    version > 1
}

impl State {
    /// Returns whether the state has another protocol version than `earlier`.
    pub fn is_upgraded_since(&self, earlier: &State) -> bool {
        self.protocol_version() != earlier.protocol_version()
    }
}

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
