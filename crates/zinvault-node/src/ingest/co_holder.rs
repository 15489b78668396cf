//! Takes offers: a co-holder acknowledges them, and a standby only stages their files. Neither trusts the sender's checks.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zinvault_holder::ingest::{DealOffer, OfferRefusal};
use zinvault_holder::sealing::SealerRole;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::{PublicKey, verify_signatures};
use zinvault_ledger::ids::NetworkId;
use zinvault_ledger::records::{Acknowledgement, KeyedDeal};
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
        if let Some(response) = ingest.answer_probe(&body) {
            responder.respond(response);
            continue;
        }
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
    let network_id = ingest.context.network_id;
    if let Some(accepted) = ingest.holder.call_ingest(|mut holder| holder.reserve_standby_copies(&peer, &offer)) {
        let (_, files) = run_blocking(move || verify_deals(&network_id, &request, is_streamed, &accepted)).await?;
        ingest.sealer.preseal_small_files(SealerRole::Standby, offer.volume_id, &files);
        ingest.stage_small_files(files).await?;
        return Err(WireError::new(ErrorCode::Busy, "the node is a standby of the volume, and acknowledges no deal"));
    }
    let deal_ids = ingest.holder.call_ingest(|mut holder| holder.reserve_offer(&peer, &offer))?;
    let _reservations: Vec<_> =
        deal_ids.iter().flatten().map(|&deal_id| Reservation { holder: ingest.holder.clone(), deal_id }).collect();
    let accepted = Vec::from_iter(deal_ids.iter().map(Option::is_some));
    let (verified_deals, small_files) =
        run_blocking(move || verify_deals(&network_id, &request, is_streamed, &accepted)).await?;
    if !small_files.is_empty() {
        forward_to_standbys(ingest, peer, DealOffer { deals: verified_deals, ..*offer }, &small_files);
    }
    let presealed_root = ingest.stage_and_preseal_files(offer.volume_id, small_files).await?.filter(|_| !is_streamed);
    if is_streamed {
        drop(byte_permit);
        let route = ingest.holder.call_ingest(|holder| holder.plan_segment_route(Some(&peer), offer.volume_id));
        fetch_large_file(ingest, peer, offer.deals[0], route).await?;
    }
    Ok(ingest.holder.call_ingest(|mut holder| holder.acknowledge_offer(&offer, &deal_ids, presealed_root)))
}

/// Sends the verified `offer` of the entry holder `sender` on to the standbys that this co-holder supplies.
///
/// Nothing waits for the result, since a standby fetches what it lacks.
fn forward_to_standbys(ingest: &Ingest, sender: PublicKey, offer: DealOffer, files: &[VerifiedSmallFile]) {
    let network = &ingest.context.network;
    let standbys = ingest.holder.call_ingest(|holder| holder.list_supplied_standbys(&sender, offer.volume_id));
    let contents = files.iter().map(|file| file.content().clone()).collect();
    let request = AcknowledgeRequest { offer: Arc::new(offer), contents };
    for peer in standbys.into_iter().map(|standby| standby.keys.transport_key) {
        let byte_count = request.contents.iter().map(Bytes::len).sum::<usize>() as u32;
        if ingest.takes_early_copies(&peer)
            && let Ok(permit) = ingest.forwarding_permits.clone().try_acquire_many_owned(byte_count)
        {
            let (network, body, timeout) =
                (network.clone(), codec::encode(&request), ingest.get_transfer_timeout(byte_count as usize));
            tokio::spawn(async move {
                let _ = network.request(peer, Protocol::Ingest, body, timeout).await;
                drop(permit);
            });
        }
    }
}

/// Verifies the signatures and the small files of the deals that are `accepted`, and returns those deals and files.
fn verify_deals(
    network_id: &NetworkId,
    request: &AcknowledgeRequest,
    is_streamed: bool,
    accepted: &[bool],
) -> Result<(Vec<KeyedDeal>, Vec<VerifiedSmallFile>), WireError> {
    let (mut deals, mut small_files, mut contents) = (Vec::new(), Vec::new(), request.contents.iter());
    for (keyed, &is_accepted) in request.offer.deals.iter().zip(accepted) {
        deals.extend(is_accepted.then_some(*keyed));
        for (deal, content) in list_inline_deals(keyed.deal, is_streamed).zip(&mut contents).filter(|_| is_accepted) {
            small_files.push(VerifiedSmallFile::new(deal, content.clone()).map_err(convert_content_mismatch)?);
        }
    }
    if !verify_signatures(&Vec::from_iter(deals.iter().map(|keyed| keyed.to_check(network_id)))) {
        return Err(WireError::new(ErrorCode::BadRequest, "the signature of a deal is invalid"));
    }
    Ok((deals, small_files))
}
