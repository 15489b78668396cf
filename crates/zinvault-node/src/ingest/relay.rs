//! Passes an upload on to an entry holder, and takes the uploads that other operators pass on.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zinvault_holder::ingest::{Destination, Relay};
use zinvault_ledger::codec;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::{Deal, SignedDeal};
use zinvault_ledger::ids::VolumeId;
use zinvault_net::{InboundRequest, MAX_BODY_LENGTH, Protocol};
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::messages::{MAX_CONTROL_LENGTH, RelayRequest, is_streamed_request};
use super::range_transfer::{fetch_large_file, send_streamed_request};
use super::replication::UploadResult;
use super::upload::Upload;

/// The lowest rate at which an entry holder is expected to pass a streamed file on to its co-holders.
const MIN_REPLICATION_BYTES_PER_SECOND: u64 = 4 << 20;

/// Offers `upload` to one entry holder after another.
pub(super) async fn relay_upload(ingest: &Ingest, upload: Arc<Upload>) -> UploadResult {
    let (mut relay, mut last_error, deal) = (Relay::default(), None, &upload.deal.deal);
    loop {
        let (volume_id, entry_holder) =
            ingest.holder.call_ingest(|mut holder| holder.select_relay_target(&mut relay, deal, last_error))?;
        let result = if Some(entry_holder.id) == ingest.context.operator_id {
            async { ingest.replicate_upload(upload.clone(), admit_relayed_deal(ingest, deal, volume_id)?).await }.await
        } else {
            send_relay_request(ingest, entry_holder.keys.transport_key, &upload, volume_id).await
        };
        last_error = result.err();
        if last_error.is_none() {
            ingest.holder.call_ingest(|mut holder| holder.finish_relay(relay));
            ingest.relayed_count.inc();
            return Ok(volume_id);
        }
    }
}

async fn send_relay_request(ingest: &Ingest, peer: PublicKey, upload: &Upload, volume_id: VolumeId) -> UploadResult {
    let deal = SignedDeal { deal: upload.deal.deal, signature: upload.deal.signer.signature };
    let contents = upload.inline_files.iter().map(|file| file.content().clone()).collect();
    let body = Bytes::from(codec::encode(&RelayRequest { deal, volume_id, contents }));
    let replication_timeout =
        ingest.get_request_timeout() + Duration::from_secs(deal.deal.size / MIN_REPLICATION_BYTES_PER_SECOND);
    let response = if upload.is_streamed {
        send_streamed_request(ingest, peer, Protocol::Relay, &deal.deal, body, replication_timeout).await
    } else {
        let timeout = ingest.get_transfer_timeout(body.len()) + replication_timeout;
        ingest.context.network.request(peer, Protocol::Relay, body, timeout).await
    };
    let decode_result = |bytes: Bytes| serde_json::from_slice(&bytes[..bytes.len().min(MAX_CONTROL_LENGTH)]);
    let cause = match response.map(decode_result) {
        Ok(Ok(result)) => return result,
        Ok(Err(error)) => error.to_string(),
        Err(error) => error.to_string(),
    };
    let message = format!("cannot relay the upload to the entry holder of volume {volume_id}: {cause}");
    Err(WireError::new(ErrorCode::NoWritableVolume, message))
}

/// Each request either fails at once or is bounded by the quota for upload buffers.
pub(super) async fn serve_requests(ingest: Arc<Ingest>) -> anyhow::Result<()> {
    loop {
        let InboundRequest { peer, body, responder } = ingest.context.network.next_request(Protocol::Relay).await;
        let (ingest, admission) = (ingest.clone(), admit_request(&ingest, &body));
        tokio::spawn(async move {
            let result = async {
                let (mut upload, RelayRequest { volume_id, contents, .. }) = admission?;
                upload.add_inline_files(&ingest, contents).await?;
                if upload.is_streamed {
                    let route = ingest.holder.call_ingest(|holder| holder.plan_segment_route(None, volume_id));
                    fetch_large_file(&ingest, peer, upload.deal, route).await?;
                }
                ingest.replicate_upload(Arc::new(upload), volume_id).await
            };
            let result: UploadResult = result.await.inspect_err(|error| ingest.blame_sender(peer, error));
            responder.respond(serde_json::to_vec(&result).unwrap_or_default());
        });
    }
}

fn admit_request(ingest: &Ingest, body: &[u8]) -> Result<(Upload, RelayRequest), WireError> {
    let request: RelayRequest =
        codec::decode(body, MAX_BODY_LENGTH).map_err(|error| WireError::new(ErrorCode::BadRequest, error))?;
    let is_streamed = is_streamed_request(&[request.deal.deal], request.contents.len())?;
    let upload = Upload::reserve(ingest, request.deal, Some(request.volume_id), is_streamed)?;
    let volume_id = admit_relayed_deal(ingest, &request.deal.deal, request.volume_id)?;
    Ok((upload, RelayRequest { volume_id, ..request }))
}

/// An upload is relayed only once, so two operators with different tips cannot pass it back and forth.
fn admit_relayed_deal(ingest: &Ingest, deal: &Deal, volume_id: VolumeId) -> UploadResult {
    match ingest.admit_upload(deal, Some(volume_id))? {
        Destination::Volume(volume_id) => Ok(volume_id),
        Destination::Relay => Err(Destination::build_wrong_holder_error(volume_id)),
    }
}
