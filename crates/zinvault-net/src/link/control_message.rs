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
    /// From link revision 2 on, like the following ones. The receiver answers with a `Pong` of the same nonce.
    Ping(u64),
    Pong(u64),
    /// Replaces the sender's previous offer.
    DataOffer(DataOffer),
}

/// The sender's terms for the link's data connections.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DataOffer {
    /// Names the link when the receiver dials a data connection.
    pub token: u64,
    pub permitted_count: u8,
    pub needed_count: u8,
}

/// The sender's view of the connection.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heartbeat {
    /// False when the receiver's bytes do not arrive, as in a one-way partition.
    pub is_receiving: bool,
    /// Asks the receiver to keep the connection although it is unused.
    pub is_needed: bool,
}
