//! The messages of the control stream.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::crypto::PublicKey;

/// What the network layers of two nodes tell each other.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum ControlMessage {
    /// The first message: the sender's own address, and some of its responsive peers.
    Hello {
        advertise_address: Option<String>,
        peers: Vec<(PublicKey, String)>,
    },
    Heartbeat(Heartbeat),
}

/// The sender's view of the connection.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heartbeat {
    /// False when the receiver's bytes do not arrive, as in a one-way partition.
    pub is_receiving: bool,
    /// Asks the receiver to keep the connection although it is unused.
    pub is_needed: bool,
}
