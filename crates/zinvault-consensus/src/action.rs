//! What the engine asks of its host.

use std::sync::Arc;

use zinvault_ledger::crypto::PublicKey;

use crate::finality::{Conflict, VoteBatch};
use crate::message::{Message, MessageError, Request};
use crate::storage::{SigningMark, StoreWrite};

/// A peer's transport key.
pub type PeerId = PublicKey;

/// One effect. The host performs actions in the order in which it polls them.
#[derive(Debug, Clone)]
pub enum Action {
    /// Send `message` to `peer`, and dial it if necessary. The message may be lost.
    Send { peer: PeerId, message: Message },
    /// Send `message` to those of the mesh `peers` that are connected. It has no signature that the signing mark must
    /// cover, so it need not wait for earlier writes.
    Relay { peers: Vec<PeerId>, message: Message },
    /// Count an invalid message against `peer`. It was verified after its verdict.
    Penalize { peer: PeerId, error: MessageError },
    /// Gossip the message on [`Message::get_topic`].
    Publish(Message),
    /// Dial the peer, because a message for it is likely to follow.
    Connect(PeerId),
    /// Write to the chain store. Writes need not be durable before the next [`Action::PersistMark`].
    Persist(StoreWrite),
    /// Make all earlier writes durable, then durably replace the mark beside the keys. Later actions carry signatures
    /// that depend on both, so they must wait.
    PersistMark(SigningMark),
    /// Send the result of [`crate::serve_request`] to `peer`. This may run on another thread, or be dropped under load.
    Serve { peer: PeerId, request: Request },
    /// Log two votes of one voter that contradict each other.
    ReportEquivocation(Box<[VoteBatch; 2]>),
    /// Save the evidence durably. The engine has stopped, because two certificates finalize different chains.
    Halt(Arc<Conflict>),
}
