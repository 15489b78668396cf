//! Performs the entry holder's actions: stages files, sends them to co-holders and submits the signed batch.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use zinvault_holder::Event;
use zinvault_holder::ingest::{CoHolder, DealOffer, IngestAction, IngestEvent, OfferRefusal, UploadId};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::{Acknowledgement, DealBatch};
use zinvault_net::Protocol;
use zinvault_seal::Hash;
use zinvault_store::staging::{MAX_SMALL_FILE_SIZE, VerifiedSmallFile};
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::errors::convert_store_error;
use super::messages::{AcknowledgeRequest, AcknowledgeResponse, MAX_CONTROL_LENGTH};
use super::range_transfer::send_streamed_request;
use super::upload::Upload;
use crate::run_blocking;

const _: () = assert!(MAX_SMALL_FILE_SIZE == zinvault_holder::ingest::MAX_SMALL_FILE_SIZE);

pub(super) type UploadResult = Result<VolumeId, WireError>;

/// The uploads that the holder has neither accepted nor refused.
#[derive(Default)]
pub(super) struct PendingUploads {
    uploads: HashMap<UploadId, (Arc<Upload>, oneshot::Sender<UploadResult>)>,
    last_id: UploadId,
}

impl Ingest {
    /// Hands `upload` to the holder, and waits for its decision. Dropping the future does not withdraw the upload.
    pub(super) async fn replicate_upload(&self, upload: Arc<Upload>, volume_id: VolumeId) -> UploadResult {
        let (deal, is_streamed) = (upload.deal, upload.is_streamed);
        let (result_sender, result_receiver) = oneshot::channel();
        let upload_id = {
            let PendingUploads { uploads, last_id } = &mut *self.pending_uploads.lock();
            *last_id += 1;
            uploads.insert(*last_id, (upload, result_sender));
            *last_id
        };
        self.holder.send_event(Event::Ingest(IngestEvent::UploadReceived { upload_id, deal, volume_id, is_streamed }));
        result_receiver.await.map_err(|_| WireError::new(ErrorCode::Unavailable, "the node is shutting down"))?
    }

    /// Returns the jobs that perform `action`.
    pub(crate) fn start_action(self: Arc<Self>, action: IngestAction) -> Vec<BoxFuture<'static, Option<IngestEvent>>> {
        match action {
            IngestAction::StageUploads { group_id, volume_id, upload_ids } => {
                let files = self.list_small_files(&upload_ids);
                let staging = async move { self.stage_and_preseal_files(volume_id, files).await };
                vec![staging.map(move |result| Some(IngestEvent::UploadsStaged { group_id, result })).boxed()]
            }
            IngestAction::SendOffer { offer, upload_ids, requests } => {
                let contents = self.list_small_files(&upload_ids).iter().map(|file| file.content().clone()).collect();
                let body = Bytes::from(codec::encode(&AcknowledgeRequest { offer: offer.clone(), contents }));
                let is_streamed = (upload_ids.first())
                    .and_then(|id| Some(self.pending_uploads.lock().uploads.get(id)?.0.is_streamed));
                let streamed_deal = offer.deals.first().map(|keyed| keyed.deal).filter(|_| is_streamed == Some(true));
                let start_request = |(offer_id, co_holder)| {
                    let request =
                        self.clone().request_acknowledgement(co_holder, offer.clone(), streamed_deal, body.clone());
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
            IngestAction::ProbeHolder { operator_id, transport_key, timeout_ms } => {
                vec![self.probe_holder(operator_id, transport_key, timeout_ms).boxed()]
            }
            IngestAction::RefuseUploads { error, upload_ids } => {
                self.finish_uploads(&upload_ids, &Err(error));
                Vec::new()
            }
        }
    }

    /// Does what a holder's acknowledgement of `files` waits for, and returns its presealed root.
    pub(super) async fn stage_and_preseal_files(
        &self,
        volume_id: VolumeId,
        files: Vec<VerifiedSmallFile>,
    ) -> Result<Option<Hash>, WireError> {
        let (root, result) =
            tokio::join!(self.sealer.build_presealed_root(volume_id, &files), self.stage_small_files(files.clone()));
        result.map(|()| root)
    }

    /// Durably stages `files`. Those that are too large for the log have syncs of their own, which run in parallel.
    pub(super) async fn stage_small_files(&self, mut files: Vec<VerifiedSmallFile>) -> Result<(), WireError> {
        let larger_files = files.extract_if(.., |file| file.content().len() as u64 > MAX_SMALL_FILE_SIZE);
        let mut groups = Vec::from_iter(larger_files.map(|file| vec![file]));
        groups.extend((!files.is_empty()).then_some(files));
        let stage_group = |files: Vec<_>| {
            let context = self.context.clone();
            run_blocking(move || context.staging.add_small_files(&files))
        };
        futures::future::try_join_all(groups.into_iter().map(stage_group)).await.map(drop).map_err(convert_store_error)
    }

    fn list_small_files(&self, upload_ids: &[UploadId]) -> Vec<VerifiedSmallFile> {
        let pending = self.pending_uploads.lock();
        upload_ids.iter().filter_map(|id| pending.uploads.get(id)).flat_map(|it| it.0.inline_files.clone()).collect()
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
        streamed_deal: Option<Deal>,
        body: Bytes,
    ) -> Result<Acknowledgement, OfferRefusal> {
        let peer = co_holder.keys.transport_key;
        let response = match streamed_deal {
            Some(deal) => send_streamed_request(&self, peer, Protocol::Ingest, &deal, body, Duration::ZERO).await,
            None => {
                let timeout = self.get_transfer_timeout(body.len());
                self.context.network.request(peer, Protocol::Ingest, body, timeout).await
            }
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
