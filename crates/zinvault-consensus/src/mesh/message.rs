//! The messages of the mesh. A node sends them only to a peer that has shown that it decodes them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::batch::Batch;
use zinvault_seal::Hash;

use crate::finality::VoteBatch;

/// A direct message between two nodes that have the mesh.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MeshMessage {
    /// Answers a marked [`crate::Message::Ping`] or a [`MeshMessage::Join`]. `legacy_distance` is the number of mesh
    /// links from the sender to a node that has a peer without the mesh.
    ProbeReply {
        nonce: u64,
        legacy_distance: Option<u8>,
    },
    /// Opens or renews a link, and measures its round trip.
    Join {
        nonce: u64,
    },
    /// Refuses a [`MeshMessage::Join`].
    Refusal,
    /// Withdraws the sender's [`MeshMessage::Join`].
    Leave,
    Flood(Arc<Flood>),
}

/// What the sender has verified since its last flood, without what the receiver has sent it meanwhile.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Flood {
    /// Deals and seals, each after its hash, so that a duplicate need not be hashed.
    pub batches: Vec<(Hash, Arc<Batch>)>,
    pub votes: Vec<VoteBatch>,
}
