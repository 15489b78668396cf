//! The requests between the holders of a volume during an upload.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zinvault_holder::ingest::{DealOffer, MAX_SMALL_FILE_SIZE};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::DealId;
use zinvault_ledger::records::Acknowledgement;

/// The limit on every message without file bytes.
pub(super) const MAX_CONTROL_LENGTH: usize = 4096;

/// Asks a co-holder to store files and to acknowledge their deals.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct AcknowledgeRequest {
    pub offer: Arc<DealOffer>,
    /// The bytes of each deal's [`list_inline_deals`]. The co-holder fetches a large file by [`RangeRequest`].
    pub contents: Vec<Bytes>,
}

/// Lists what travels inside an [`AcknowledgeRequest`] for `deal`: its file if that is small, then its catalog entry.
pub(super) fn list_inline_deals(deal: Deal) -> impl Iterator<Item = Deal> {
    (deal.size <= MAX_SMALL_FILE_SIZE).then_some(deal).into_iter().chain(deal.to_entry_deal())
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
