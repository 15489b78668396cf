//! The messages and requests that the application receives.

use bytes::Bytes;
use zinvault_ledger::crypto::PublicKey;

use crate::GossipValidation;
pub use crate::link::{MAX_BODY_LENGTH, Responder};

/// The longest gossip message: a batch of the greatest length in its envelope.
pub const MAX_GOSSIP_LENGTH: usize = zinvault_ledger::batch::MAX_BATCH_LENGTH + 256;

/// A kind of request. Requests of one protocol never wait behind those of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Protocol {
    /// Blocks, headers and snapshots.
    Sync,
    /// Upload batches for co-holders to acknowledge.
    Ingest,
    /// Ranges of large uploads.
    IngestRange,
    /// Deals and file bytes for repair.
    Replica,
    /// Spot checks.
    Audit,
    /// The file index.
    Index,
    /// New roots and their checks among a volume's holders.
    Attestation,
    /// Uploads for an entry holder.
    Relay,
    /// New withholding orders, and audits of withheld chunks. Peers have it from protocol version 4 on.
    Withholding,
    /// Stripes that are decoded from parity for a replacement. Peers have it from protocol version 4 on.
    Decoding,
    /// Segments of a large upload, while its sender still receives it. Peers have it from link revision 2 on.
    IngestPush,
}

impl Protocol {
    /// All protocols. The index in this list is the number on the wire.
    pub const ALL: [Self; 11] = [
        Self::Sync,
        Self::Ingest,
        Self::IngestRange,
        Self::Replica,
        Self::Audit,
        Self::Index,
        Self::Attestation,
        Self::Relay,
        Self::Withholding,
        Self::Decoding,
        Self::IngestPush,
    ];
}

/// A gossip message or a direct message.
#[derive(Debug)]
pub struct InboundMessage {
    /// The transport key of the neighbor that sent or relayed the message.
    pub peer: PublicKey,
    pub body: Bytes,
    /// `None` for a direct message.
    pub validation: Option<GossipValidation>,
    /// When the message entered its queue.
    pub received_at: std::time::Instant,
}

/// A request that awaits its response.
#[derive(Debug)]
pub struct InboundRequest {
    /// The authenticated transport key of the sender.
    pub peer: PublicKey,
    pub body: Bytes,
    pub responder: Responder,
}

/// Why a request got no response. Unless it is `TooLong` or `Unreachable`, the peer may have processed the request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("request has {length} bytes, above the limit of {MAX_BODY_LENGTH}")]
    TooLong { length: usize },
    #[error("the peer has no known address or did not accept a connection")]
    Unreachable,
    #[error("the connection closed before the response")]
    Disconnected,
    #[error("the peer refused the request")]
    Refused,
    #[error("no response within the timeout")]
    Timeout,
}
