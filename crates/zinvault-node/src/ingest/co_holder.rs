//! A co-holder's side of an acknowledgement. It trusts none of the entry holder's checks.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::{PublicKey, verify_signatures};
use zinvault_ledger::error::DealError;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_net::{InboundRequest, MAX_BODY_LENGTH, Protocol};
use zinvault_store::staging::{MAX_SMALL_FILE_SIZE, VerifiedSmallFile};
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::admission::Reservation;
use super::errors::{convert_content_mismatch, convert_deal_error};
use super::messages::{AcknowledgeRequest, AcknowledgeResponse, MAX_REQUEST_DEALS};
use super::range_transfer::fetch_large_file;
use super::replication::stage_small_files;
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
                Err(WireError { code, message }) => {
                    if matches!(code, ErrorCode::BadRequest | ErrorCode::DigestMismatch) {
                        ingest.context.network.report_misbehavior(peer);
                    }
                    AcknowledgeResponse::Refused { is_busy: code == ErrorCode::Busy, reason: message }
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
    let request = Arc::new(decode_request(body)?);
    let view = ingest.context.require_synced()?;
    let admitted = {
        let (ingest, request) = (ingest.clone(), request.clone());
        run_blocking(move || admit_deals(&ingest, &view.tip.state, peer, &request)).await?
    };
    if request.contents.is_empty() {
        drop(byte_permit);
        let deal = request.deals[0].deal;
        let _bulk_transfer = ingest.selector.lock().register_transfer(request.volume_id, deal.size);
        fetch_large_file(ingest, peer, deal).await?;
    } else {
        stage_small_files(ingest, admitted.small_files).await?;
    }
    admitted.reservations.iter().for_each(Reservation::mark_acknowledged);
    let deals_hash = DealBatch::hash_deals(request.volume_id, &request.deals);
    Ok(ingest.sign_acknowledgement(&deals_hash, &admitted.accepted))
}

fn decode_request(body: Bytes) -> Result<AcknowledgeRequest, WireError> {
    let request: AcknowledgeRequest =
        codec::decode(&body, MAX_BODY_LENGTH).map_err(|error| WireError::new(ErrorCode::BadRequest, error))?;
    let (deal_count, content_count) = (request.deals.len(), request.contents.len());
    let small_count = request.deals.iter().filter(|keyed| keyed.deal.size <= MAX_SMALL_FILE_SIZE).count();
    if content_count != small_count || deal_count != small_count.max(1) || deal_count > MAX_REQUEST_DEALS {
        let message = format!(
            "the request has {deal_count} deals, {small_count} of them small, and {content_count} contents; \
             expected one large deal, or up to {MAX_REQUEST_DEALS} small ones with their contents"
        );
        return Err(WireError::new(ErrorCode::BadRequest, message));
    }
    Ok(request)
}

/// The deals of a request that this node accepts. There is at least one.
#[derive(Default)]
struct AdmittedDeals {
    /// One entry for each deal of the request.
    accepted: Vec<bool>,
    reservations: Vec<Reservation>,
    small_files: Vec<VerifiedSmallFile>,
}

fn admit_deals(
    ingest: &Ingest,
    state: &State,
    peer: PublicKey,
    request: &AcknowledgeRequest,
) -> Result<AdmittedDeals, WireError> {
    let is_sender = |id: &_| state.get_operator(id).is_some_and(|operator| operator.keys.transport_key == peer);
    let is_shared = |volume: &&Volume| {
        let holder_ids = volume.holder_ids();
        holder_ids.contains(&ingest.operator_id) && holder_ids.iter().any(is_sender)
    };
    let volume = state.get_volume(request.volume_id).filter(is_shared).ok_or_else(|| {
        let message = format!("the sender and the receiver are not both holders of volume {}", request.volume_id);
        // The block that opened the volume may still be on its way, so the sender must not avoid this node for it.
        let code = if state.height() < request.tip_height { ErrorCode::Busy } else { ErrorCode::NoWritableVolume };
        WireError::new(code, message)
    })?;

    let mut admitted = AdmittedDeals::default();
    let (mut signature_checks, mut refusal) = (Vec::new(), Ok(()));
    for (index, keyed) in request.deals.iter().enumerate() {
        let result = reserve_deal(ingest, state, volume, keyed);
        admitted.accepted.push(result.is_ok());
        match result {
            Ok(reservation) => {
                admitted.reservations.push(reservation);
                signature_checks.push(keyed.to_check(&ingest.context.network_id));
                let file = request.contents.get(index).map(|bytes| VerifiedSmallFile::new(keyed.deal, bytes.clone()));
                admitted.small_files.extend(file.transpose().map_err(convert_content_mismatch)?);
            }
            // Only a full disk or a lost sync says that the node will refuse the sender's other deals too.
            Err(error) if matches!(error.code, ErrorCode::NoWritableVolume | ErrorCode::Syncing) => {
                refusal = Err(error)
            }
            Err(error) => refusal = Err(WireError { code: ErrorCode::Busy, ..error }),
        }
    }
    if admitted.reservations.is_empty() {
        refusal?;
    }
    if !verify_signatures(&signature_checks) {
        return Err(WireError::new(ErrorCode::BadRequest, "the signature of a deal is invalid"));
    }
    Ok(admitted)
}

fn reserve_deal(ingest: &Ingest, state: &State, volume: &Volume, keyed: &KeyedDeal) -> Result<Reservation, WireError> {
    if !volume.can_append(keyed.deal.size, state.min_child_tick(), state.parameters()) {
        return Err(convert_deal_error(DealError::VolumeClosed { volume_id: volume.id }));
    }
    if state.get_account(&keyed.deal.account_id).is_some_and(|account| account.key != keyed.signer.key) {
        return Err(convert_deal_error(DealError::WrongKey { key: keyed.signer.key }));
    }
    ingest.admission.reserve_deal(&keyed.deal, false)
}
