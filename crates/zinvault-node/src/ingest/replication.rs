//! The entry holder's side of an acknowledgement: sends files to both co-holders and submits the signed batch.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::oneshot;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_net::Protocol;
use zinvault_seal::Hash;
use zinvault_store::staging::VerifiedSmallFile;
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::admission::Reservation;
use super::errors::convert_store_error;
use super::messages::{AcknowledgeRequest, AcknowledgeResponse, MAX_CONTROL_LENGTH};
use super::range_transfer::request_large_acknowledgement;
use super::volume_selection::{CoHolder, SelectedVolume};
use crate::run_blocking;

/// After this many volumes the client tries another operator.
const MAX_VOLUME_ATTEMPTS: usize = 3;

type UploadResult = Result<VolumeId, WireError>;

/// An upload that has passed all of the entry holder's checks.
pub(super) struct Upload {
    deal: KeyedDeal,
    /// `None` for a large file, which is already staged and is replicated alone.
    small_file: Option<VerifiedSmallFile>,
    reservation: Reservation,
    result_sender: oneshot::Sender<UploadResult>,
}

impl Upload {
    pub fn new(
        deal: KeyedDeal,
        small_file: Option<VerifiedSmallFile>,
        reservation: Reservation,
    ) -> (Self, oneshot::Receiver<UploadResult>) {
        let (result_sender, result_receiver) = oneshot::channel();
        (Self { deal, small_file, reservation, result_sender }, result_receiver)
    }

    pub fn get_size(&self) -> u64 {
        self.deal.deal.size
    }

    fn send_result(self, result: UploadResult) {
        // The client may have disconnected.
        let _ = self.result_sender.send(result);
    }
}

/// Gets each of `uploads` acknowledged in one of the node's volumes, and sends its result.
pub(super) async fn replicate_uploads(ingest: &Arc<Ingest>, mut uploads: Vec<Upload>) {
    let small_files = uploads.iter().filter_map(|upload| upload.small_file.clone()).collect();
    // The local write runs once, concurrently with the first round trip.
    let staging = futures::FutureExt::shared(stage_small_files(ingest, small_files));
    let mut tried_volume_ids = Vec::new();
    let mut last_error = None;
    while let Some(first) = uploads.first()
        && tried_volume_ids.len() < MAX_VOLUME_ATTEMPTS
    {
        let (view, network) = (ingest.context.chain.get_view(), &ingest.context.network);
        let volume =
            ingest.selector.lock().select_volume(&view.tip.state, network, first.get_size(), &tried_volume_ids);
        let Some(volume) = volume else { break };
        tried_volume_ids.push(volume.id);
        let request = AcknowledgeRequest {
            volume_id: volume.id,
            tip_height: view.tip.block.height,
            deals: uploads.iter().map(|upload| upload.deal).collect(),
            contents: uploads.iter().filter_map(|upload| Some(upload.small_file.as_ref()?.content().clone())).collect(),
        };
        drop(view);
        let deals_hash = DealBatch::hash_deals(volume.id, &request.deals);
        match tokio::join!(staging.clone(), request_acknowledgements(ingest, &volume, &request, &deals_hash)) {
            (Ok(()), Ok(acknowledgements)) => {
                uploads = submit_acknowledged_uploads(ingest, uploads, request, &deals_hash, acknowledgements).await;
                last_error = Some(WireError::new(ErrorCode::Busy, format!("a holder of volume {} is busy", volume.id)));
            }
            (Ok(()), Err(error)) => last_error = Some(error),
            (Err(error), _) => {
                last_error = Some(error);
                break;
            }
        }
    }
    let error = last_error.unwrap_or_else(super::volume_selection::build_no_volume_error);
    uploads.into_iter().for_each(|upload| upload.send_result(Err(error.clone())));
}

/// Durably stages `files`.
pub(super) async fn stage_small_files(ingest: &Ingest, files: Vec<VerifiedSmallFile>) -> Result<(), WireError> {
    let context = ingest.context.clone();
    run_blocking(move || context.staging.add_small_files(&files)).await.map_err(convert_store_error)
}

/// Signs and submits the batch, completes the uploads that both co-holders accept, and returns the others.
async fn submit_acknowledged_uploads(
    ingest: &Ingest,
    uploads: Vec<Upload>,
    AcknowledgeRequest { volume_id, deals, .. }: AcknowledgeRequest,
    deals_hash: &Hash,
    (first, second): (Acknowledgement, Acknowledgement),
) -> Vec<Upload> {
    let accepted: Vec<bool> =
        (0..deals.len()).map(|index| first.is_accepted(index) && second.is_accepted(index)).collect();
    if !accepted.contains(&true) {
        return uploads;
    }
    let own = ingest.sign_acknowledgement(deals_hash, &accepted);
    // The route has verified each account's signature, and `request_acknowledgement` those of the co-holders.
    let batch = DealBatch { volume_id, deals, acknowledgements: [own, first, second] };
    // The engine gossips the batch until a final block records it or it no longer applies, across reorgs too.
    let submission = ingest.context.chain.submit_batch(VerifiedBatch::assume_verified(Batch::Deals(batch))).await;
    let result = submission.map(|()| volume_id).map_err(|error| WireError::new(ErrorCode::Unavailable, error));
    let mut refused_uploads = Vec::new();
    for (upload, is_accepted) in uploads.into_iter().zip(accepted) {
        if is_accepted {
            upload.reservation.mark_acknowledged();
            upload.send_result(result.clone());
        } else {
            refused_uploads.push(upload);
        }
    }
    refused_uploads
}

async fn request_acknowledgements(
    ingest: &Ingest,
    volume: &SelectedVolume,
    request: &AcknowledgeRequest,
    deals_hash: &Hash,
) -> Result<(Acknowledgement, Acknowledgement), WireError> {
    let body = Bytes::from(codec::encode(request));
    let [first, second] = volume
        .co_holders
        .map(|co_holder| request_acknowledgement(ingest, co_holder, request, body.clone(), deals_hash));
    tokio::try_join!(first, second)
}

async fn request_acknowledgement(
    ingest: &Ingest,
    co_holder: CoHolder,
    request: &AcknowledgeRequest,
    body: Bytes,
    deals_hash: &Hash,
) -> Result<Acknowledgement, WireError> {
    let (peer, first_deal) = (co_holder.keys.transport_key, &request.deals[0].deal);
    let response = if request.contents.is_empty() {
        request_large_acknowledgement(ingest, peer, first_deal, body).await
    } else {
        ingest.context.network.request(peer, Protocol::Ingest, body, ingest.get_request_timeout()).await
    };
    let is_valid = |acknowledgement: &Acknowledgement| {
        acknowledgement.operator_id == co_holder.id
            && acknowledgement.signer.key == co_holder.keys.signing_key
            && acknowledgement.accepted_bitmap.len() == request.deals.len().div_ceil(8)
            && verify_signatures(&[acknowledgement.to_check(&ingest.context.network_id, deals_hash)])
    };
    let (is_busy, reason) = match response.map(|bytes| codec::decode(&bytes, MAX_CONTROL_LENGTH)) {
        Ok(Ok(AcknowledgeResponse::Acknowledged(signed))) if is_valid(&signed) => return Ok(signed),
        Ok(Ok(AcknowledgeResponse::Acknowledged(_))) => (false, "its acknowledgement is invalid".to_owned()),
        Ok(Ok(AcknowledgeResponse::Refused { is_busy, reason })) => (is_busy, reason),
        Ok(Err(error)) => (false, error.to_string()),
        Err(error) => (false, error.to_string()),
    };
    ingest.selector.lock().record_failure(co_holder.id, first_deal.size, is_busy);
    let message = format!("holder {} of volume {} did not acknowledge: {reason}", co_holder.id, request.volume_id);
    tracing::debug!("{message}");
    Err(WireError::new(if is_busy { ErrorCode::Busy } else { ErrorCode::NoWritableVolume }, message))
}
