//! The requests between the holders of a volume during an upload.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zinvault_holder::ingest::DealOffer;
use zinvault_ledger::ids::DealId;
use zinvault_ledger::records::Acknowledgement;

/// The limit on every message without file bytes.
pub(super) const MAX_CONTROL_LENGTH: usize = 4096;

/// Asks a co-holder to store files and to acknowledge their deals.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct AcknowledgeRequest {
    pub offer: Arc<DealOffer>,
    /// The bytes of each deal's file. Empty for a single large file, which the co-holder fetches by [`RangeRequest`].
    pub contents: Vec<Bytes>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum AcknowledgeResponse {
    /// The bitmap names the files that are on the co-holder's disk.
    Acknowledged(Acknowledgement),
    /// The co-holder accepts none of the deals. `is_busy` means that it may accept others.
    Refused { is_busy: bool, reason: String },
}

/// Asks the entry holder for one segment of a staged file. The response is the segment's bytes.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct RangeRequest {
    pub deal_id: DealId,
    pub segment_index: u64,
}
