//! Performs the entry holder's actions: stages files, sends them to co-holders and submits the signed batch.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use zinvault_holder::Event;
use zinvault_holder::ingest::{CoHolder, DealOffer, IngestAction, IngestEvent, OfferRefusal, UploadId};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_net::Protocol;
use zinvault_store::staging::{MAX_SMALL_FILE_SIZE, VerifiedSmallFile};
use zinvault_wire::server::quota;
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::errors::convert_store_error;
use super::messages::{AcknowledgeRequest, AcknowledgeResponse, MAX_CONTROL_LENGTH};
use super::range_transfer::request_large_acknowledgement;
use super::reservation::Reservation;
use crate::run_blocking;

const _: () = assert!(MAX_SMALL_FILE_SIZE == zinvault_holder::ingest::MAX_SMALL_FILE_SIZE);

type UploadResult = Result<VolumeId, WireError>;

/// An upload that has passed all of the entry holder's checks.
pub(super) struct Upload {
    /// The contents of [`list_inline_deals`](super::messages::list_inline_deals). A large upload is already staged.
    pub small_files: Vec<VerifiedSmallFile>,
    pub _buffer_permit: quota::Reservation,
    pub _reservation: Reservation,
}

/// The uploads that the holder has neither accepted nor refused.
#[derive(Default)]
pub(super) struct PendingUploads {
    uploads: HashMap<UploadId, (Upload, oneshot::Sender<UploadResult>)>,
    last_id: UploadId,
}

impl Ingest {
    /// Hands `upload` to the holder, and waits for its decision. Dropping the future does not withdraw the upload.
    pub(super) async fn replicate_upload(&self, deal: KeyedDeal, upload: Upload) -> UploadResult {
        let (result_sender, result_receiver) = oneshot::channel();
        let upload_id = {
            let PendingUploads { uploads, last_id } = &mut *self.pending_uploads.lock();
            *last_id += 1;
            uploads.insert(*last_id, (upload, result_sender));
            *last_id
        };
        self.holder.send_event(Event::Ingest(IngestEvent::UploadReceived { upload_id, deal }));
        result_receiver.await.map_err(|_| WireError::new(ErrorCode::Unavailable, "the node is shutting down"))?
    }

    /// Returns the jobs that perform `action`.
    pub(crate) fn start_action(self: Arc<Self>, action: IngestAction) -> Vec<BoxFuture<'static, Option<IngestEvent>>> {
        match action {
            IngestAction::StageUploads { group_id, upload_ids } => {
                let files = self.list_small_files(&upload_ids);
                let staging = async move { self.stage_small_files(files).await };
                vec![staging.map(move |result| Some(IngestEvent::UploadsStaged { group_id, result })).boxed()]
            }
            IngestAction::SendOffer { offer, upload_ids, requests } => {
                let contents = self.list_small_files(&upload_ids).iter().map(|file| file.content().clone()).collect();
                let body = Bytes::from(codec::encode(&AcknowledgeRequest { offer: offer.clone(), contents }));
                let start_request = |(offer_id, co_holder)| {
                    let request = self.clone().request_acknowledgement(co_holder, offer.clone(), body.clone());
                    request.map(move |result| Some(IngestEvent::OfferAnswered { offer_id, result })).boxed()
                };
                requests.into_iter().map(start_request).collect()
            }
            IngestAction::AcceptUploads { batch, volume_id, upload_ids } => {
                let submit_batch = async move {
                    // The engine gossips the batch until a final block records it or it no longer applies.
                    let result = self.context.chain.submit_batch(batch).await.map(|()| volume_id);
                    self.finish_uploads(&upload_ids, &result.map_err(|it| WireError::new(ErrorCode::Unavailable, it)));
                    None
                };
                vec![submit_batch.boxed()]
            }
            IngestAction::RefuseUploads { error, upload_ids } => {
                self.finish_uploads(&upload_ids, &Err(error));
                Vec::new()
            }
        }
    }

    /// Durably stages `files`.
    pub(super) async fn stage_small_files(&self, files: Vec<VerifiedSmallFile>) -> Result<(), WireError> {
        if files.is_empty() {
            return Ok(());
        }
        let context = self.context.clone();
        run_blocking(move || context.staging.add_small_files(&files)).await.map_err(convert_store_error)
    }

    fn list_small_files(&self, upload_ids: &[UploadId]) -> Vec<VerifiedSmallFile> {
        let pending = self.pending_uploads.lock();
        upload_ids.iter().filter_map(|id| pending.uploads.get(id)).flat_map(|it| it.0.small_files.clone()).collect()
    }

    fn finish_uploads(&self, upload_ids: &[UploadId], result: &UploadResult) {
        for upload_id in upload_ids {
            let pending = self.pending_uploads.lock().uploads.remove(upload_id);
            // The client may have disconnected.
            let _ = pending.map(|(_, result_sender)| result_sender.send(result.clone()));
        }
    }

    async fn request_acknowledgement(
        self: Arc<Self>,
        co_holder: CoHolder,
        offer: Arc<DealOffer>,
        body: Bytes,
    ) -> Result<Acknowledgement, OfferRefusal> {
        let peer = co_holder.keys.transport_key;
        let response = match offer.deals.first().filter(|keyed| keyed.deal.size > MAX_SMALL_FILE_SIZE) {
            Some(keyed) => request_large_acknowledgement(&self, peer, &keyed.deal, body).await,
            None => self.context.network.request(peer, Protocol::Ingest, body, self.get_request_timeout()).await,
        };
        let is_signed = |acknowledgement: &Acknowledgement| {
            let deals_hash = DealBatch::hash_deals(offer.volume_id, &offer.deals);
            verify_signatures(&[acknowledgement.to_check(&self.context.network_id, &deals_hash)])
        };
        let (is_busy, reason) = match response.map(|bytes| codec::decode(&bytes, MAX_CONTROL_LENGTH)) {
            Ok(Ok(AcknowledgeResponse::Acknowledged(signed))) if is_signed(&signed) => return Ok(signed),
            Ok(Ok(AcknowledgeResponse::Acknowledged(_))) => (false, "its signature is invalid".to_owned()),
            Ok(Ok(AcknowledgeResponse::Refused { is_busy, reason })) => (is_busy, reason),
            Ok(Err(error)) => (false, error.to_string()),
            Err(error) => (false, error.to_string()),
        };
        Err(OfferRefusal { is_busy, reason })
    }
}
