//! Takes the segments of a large file that a holder of its volume pushes. It signs nothing for them.

use std::sync::Arc;

use tokio::sync::Semaphore;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::{PublicKey, verify_signatures};
use zinvault_ledger::ids::{DealId, VolumeId};
use zinvault_ledger::records::KeyedDeal;
use zinvault_net::{InboundRequest, MAX_BODY_LENGTH, Protocol};
use zinvault_seal::content::count_segments;
use zinvault_store::staging::MAX_SMALL_FILE_SIZE;
use zinvault_wire::{ErrorCode, WireError};

use super::Ingest;
use super::messages::{PushRequest, PushResponse, PushStep};
use super::transfers::Sender;

/// Further requests wait in the network's fair queue.
const MAX_CONCURRENT_REQUESTS: usize = 16;

pub(super) async fn serve_requests(ingest: Arc<Ingest>) -> anyhow::Result<()> {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
    loop {
        let permit = permits.clone().acquire_owned().await?;
        let InboundRequest { peer, body, responder } = ingest.context.network.next_request(Protocol::IngestPush).await;
        let Ok(request) = codec::decode(&body, MAX_BODY_LENGTH) else {
            ingest.context.network.report_misbehavior(peer);
            continue;
        };
        let ingest = ingest.clone();
        tokio::spawn(async move {
            let result = answer_request(&ingest, peer, request).await;
            responder.respond(codec::encode(&result.inspect_err(|it| ingest.blame_sender(peer, it)).unwrap_or(None)));
            drop(permit);
        });
    }
}

async fn answer_request(
    ingest: &Arc<Ingest>,
    peer: PublicKey,
    request: PushRequest,
) -> Result<PushResponse, WireError> {
    let PushRequest { deal_id, source_id, step } = request;
    let transfer = ingest.find_transfer(Sender::Peer(peer), deal_id).filter(|it| it.source_id == Some(source_id));
    let file = match (step, transfer) {
        (PushStep::Begin { volume_id, keyed }, None) => {
            return begin_transfer(ingest, peer, (deal_id, source_id), volume_id, *keyed).await;
        }
        (_, None) => return Ok(None),
        (PushStep::Begin { .. }, Some(transfer)) => transfer.file.clone(),
        (PushStep::Segment { segment_index, bytes }, Some(transfer)) => {
            ingest.write_segment(&transfer, segment_index, bytes).await?;
            transfer.file.clone()
        }
        (PushStep::Cancel, Some(transfer)) => {
            transfer.file.clone().abandon();
            return Ok(None);
        }
    };
    Ok(file.count_readable_segments())
}

async fn begin_transfer(
    ingest: &Arc<Ingest>,
    peer: PublicKey,
    (deal_id, source_id): (DealId, u64),
    volume_id: VolumeId,
    keyed: KeyedDeal,
) -> Result<PushResponse, WireError> {
    let Some(route) = ingest.holder.call_ingest(|holder| holder.plan_segment_route(Some(&peer), volume_id)) else {
        return Ok(None);
    };
    let is_valid = keyed.deal.compute_id() == deal_id
        && keyed.deal.size > MAX_SMALL_FILE_SIZE
        && verify_signatures(&[keyed.to_check(&ingest.context.network_id)]);
    if !is_valid {
        return Err(WireError::new(ErrorCode::BadRequest, "the push is not for the signed deal of a large file"));
    }
    if ingest.context.staging.get_file(&deal_id).is_some() {
        return Ok(Some(count_segments(keyed.deal.size)));
    }
    if ingest.holder.call_ingest(|mut holder| holder.reserve_early_copy(&keyed, volume_id)).is_none() {
        return Ok(None);
    }
    let result = ingest.start_transfer(Sender::Peer(peer), Some(source_id), keyed, Some(route)).await;
    let (holder, file) = (ingest.holder.clone(), result.as_ref().ok().map(|transfer| transfer.file.clone()));
    tokio::spawn(async move {
        let is_staged = if let Some(file) = file { file.wait_for_end().await } else { false };
        holder.call_ingest(|mut holder| holder.finish_early_copy(&deal_id, is_staged));
    });
    result.map(|_| Some(0))
}
