//! A co-holder's side of an acknowledgement. It trusts none of the entry holder's checks.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zinvault_holder::ingest::OfferRefusal;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::{PublicKey, verify_signatures};
use zinvault_ledger::ids::{DealId, NetworkId};
use zinvault_ledger::records::Acknowledgement;
use zinvault_net::{InboundRequest, MAX_BODY_LENGTH, Protocol};
use zinvault_store::staging::VerifiedSmallFile;
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::errors::convert_content_mismatch;
use super::messages::{AcknowledgeRequest, AcknowledgeResponse, is_streamed_request, list_inline_deals};
use super::range_transfer::fetch_large_file;
use super::reservation::Reservation;
use crate::run_blocking;

/// The bytes of requests that are being checked and written. Further requests wait in the network's fair queue.
const MAX_ACTIVE_BYTES: usize = 4 * MAX_BODY_LENGTH;
/// Added to each request's length, so that [`MAX_ACTIVE_BYTES`] also bounds the blocking threads in use.
const REQUEST_OVERHEAD_BYTES: usize = 512 << 10;

pub(super) async fn serve_requests(ingest: Arc<Ingest>) -> anyhow::Result<()> {
    let byte_permits = Arc::new(Semaphore::new(MAX_ACTIVE_BYTES));
    loop {
        let InboundRequest { peer, body, responder } = ingest.context.network.next_request(Protocol::Ingest).await;
        let permit = byte_permits.clone().acquire_many_owned((body.len() + REQUEST_OVERHEAD_BYTES) as u32).await?;
        let ingest = ingest.clone();
        tokio::spawn(async move {
            let response = match acknowledge_deals(&ingest, peer, body, permit).await {
                Ok(acknowledgement) => AcknowledgeResponse::Acknowledged(acknowledgement),
                Err(error) => {
                    ingest.blame_sender(peer, &error);
                    let OfferRefusal { is_busy, reason } = error.into();
                    AcknowledgeResponse::Refused { is_busy, reason }
                }
            };
            responder.respond(codec::encode(&response));
        });
    }
}

async fn acknowledge_deals(
    ingest: &Arc<Ingest>,
    peer: PublicKey,
    body: Bytes,
    byte_permit: OwnedSemaphorePermit,
) -> Result<Acknowledgement, WireError> {
    let request: AcknowledgeRequest =
        codec::decode(&body, MAX_BODY_LENGTH).map_err(|error| WireError::new(ErrorCode::BadRequest, error))?;
    drop(body);
    let offer = request.offer.clone();
    let deals = Vec::from_iter(offer.deals.iter().map(|keyed| keyed.deal));
    if deals.is_empty() {
        return Err(WireError::new(ErrorCode::NoWritableVolume, "the request is padding"));
    }
    let is_streamed = is_streamed_request(&deals, request.contents.len())?;
    let deal_ids = ingest.holder.call_ingest(|mut holder| holder.reserve_offer(&peer, &offer))?;
    let _reservations: Vec<_> =
        deal_ids.iter().flatten().map(|&deal_id| Reservation { holder: ingest.holder.clone(), deal_id }).collect();
    let (network_id, reserved_ids) = (ingest.context.network_id, deal_ids.clone());
    let small_files = run_blocking(move || verify_deals(&network_id, &request, is_streamed, &reserved_ids)).await?;
    ingest.stage_small_files(small_files).await?;
    if is_streamed {
        drop(byte_permit);
        fetch_large_file(ingest, peer, deals[0]).await?;
    }
    Ok(ingest.holder.call_ingest(|mut holder| holder.acknowledge_offer(&offer, &deal_ids)))
}

/// Verifies the signatures and the small files of the deals that are `Some` in `reserved_ids`.
fn verify_deals(
    network_id: &NetworkId,
    request: &AcknowledgeRequest,
    is_streamed: bool,
    reserved_ids: &[Option<DealId>],
) -> Result<Vec<VerifiedSmallFile>, WireError> {
    let (mut signature_checks, mut small_files, mut contents) = (Vec::new(), Vec::new(), request.contents.iter());
    for (keyed, reserved_id) in request.offer.deals.iter().zip(reserved_ids) {
        signature_checks.extend(reserved_id.map(|_| keyed.to_check(network_id)));
        for (deal, content) in
            list_inline_deals(keyed.deal, is_streamed).zip(&mut contents).filter(|_| reserved_id.is_some())
        {
            small_files.push(VerifiedSmallFile::new(deal, content.clone()).map_err(convert_content_mismatch)?);
        }
    }
    if !verify_signatures(&signature_checks) {
        return Err(WireError::new(ErrorCode::BadRequest, "the signature of a deal is invalid"));
    }
    Ok(small_files)
}
