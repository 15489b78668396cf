//! The requests between operators during an upload.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zinvault_holder::ingest::{DealOffer, MAX_OFFERED_DEALS, MAX_SMALL_FILE_SIZE};
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_ledger::ids::{DealId, VolumeId};
use zinvault_ledger::records::{Acknowledgement, KeyedDeal};
use zinvault_wire::{ErrorCode, MAX_BUFFERED_FILE_SIZE, WireError};

/// The limit on every message without file bytes.
pub(super) const MAX_CONTROL_LENGTH: usize = 4096;

/// Asks a co-holder to store files and to acknowledge their deals. A request without deals is padding.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct AcknowledgeRequest {
    pub offer: Arc<DealOffer>,
    /// The bytes of each deal's [`list_inline_deals`]. The co-holder fetches a large file by [`RangeRequest`].
    pub contents: Vec<Bytes>,
}

/// Asks the entry holder of a volume to take an upload. The response is a `Result<VolumeId, WireError>` in JSON.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct RelayRequest {
    pub deal: SignedDeal,
    pub volume_id: VolumeId,
    /// See [`AcknowledgeRequest::contents`].
    pub contents: Vec<Bytes>,
}

/// Lists what travels inside a request for `deal`: its file unless that is streamed, then its catalog entry.
pub(super) fn list_inline_deals(deal: Deal, is_streamed: bool) -> impl Iterator<Item = Deal> {
    (!is_streamed).then_some(deal).into_iter().chain(deal.to_entry_deal())
}

/// Returns whether a request with `content_count` contents has one streamed file, or else only inline ones.
pub(super) fn is_streamed_request(deals: &[Deal], content_count: usize) -> Result<bool, WireError> {
    let count_contents = |is_streamed| deals.iter().flat_map(|deal| list_inline_deals(*deal, is_streamed)).count();
    let can_be_inline = deals.len() <= MAX_OFFERED_DEALS && deals.iter().all(|it| it.size <= MAX_BUFFERED_FILE_SIZE);
    match deals {
        [_, ..] if can_be_inline && content_count == count_contents(false) => Ok(false),
        [deal] if deal.size > MAX_SMALL_FILE_SIZE && content_count == count_contents(true) => Ok(true),
        _ => {
            let message = format!(
                "the request has {} deals and {content_count} contents; expected one large deal, or up to \
                 {MAX_OFFERED_DEALS} of at most {MAX_BUFFERED_FILE_SIZE} bytes with their contents",
                deals.len()
            );
            Err(WireError::new(ErrorCode::BadRequest, message))
        }
    }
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

/// One step of sending a large file ahead of its offer or its block.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct PushRequest {
    pub deal_id: DealId,
    /// Differs for each file that the sender has started to receive, since an abandoned one may have had wrong bytes.
    pub source_id: u64,
    pub step: PushStep,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum PushStep {
    /// Starts or resumes the push.
    Begin {
        volume_id: VolumeId,
        keyed: Box<KeyedDeal>,
    },
    /// The sender has verified the whole file before it sends the last one.
    Segment {
        segment_index: u64,
        bytes: Bytes,
    },
    Cancel,
}

/// The number of the file's first segments that the receiver has, or `None` if it takes no more.
pub(super) type PushResponse = Option<u64>;
