//! Stages a large file from a client's request, which may continue an interrupted one.

use std::sync::Arc;

use zinvault_holder::ingest::SegmentRoute;
use zinvault_ledger::records::KeyedDeal;
use zinvault_seal::Hash;
use zinvault_seal::content::{SEGMENT_LENGTH, count_segments};
use zinvault_wire::{ErrorCode, Resumption, UploadOffsetRequest, WireError};

use super::Ingest;
use super::body_reader::{BodyReader, compute_body_timeout};
use super::transfers::{Sender, Transfer};

pub(super) async fn handle_offset_request(ingest: Arc<Ingest>, request: UploadOffsetRequest) -> Result<u64, WireError> {
    let UploadOffsetRequest { deal_id, token } = request;
    let transfer = ingest.find_transfer(Sender::Client { token }, deal_id);
    let offset =
        transfer.and_then(|it| Some(it.file.deal.size.min(it.file.count_readable_segments()? * SEGMENT_LENGTH as u64)));
    Ok(ingest.context.staging.get_file(&deal_id).map(|file| file.size()).or(offset).unwrap_or(0))
}

/// Abandons the file of a request that no later one can resume, also if the request is dropped.
struct AbandonOnDrop(Arc<Transfer>);

impl Drop for AbandonOnDrop {
    fn drop(&mut self) {
        self.0.file.clone().abandon();
    }
}

/// Reads the rest of the body, checks the whole file against its deal, and makes it durable.
///
/// Without a `reader`, other requests bring the segments.
pub(super) async fn stage_streamed_body(
    ingest: &Arc<Ingest>,
    keyed: KeyedDeal,
    resumption: Option<Resumption>,
    route: Option<SegmentRoute>,
    reader: Option<&mut BodyReader>,
) -> Result<(), WireError> {
    let (deal, _reservation) = (keyed.deal, ingest.stream_quota.try_reserve(keyed.deal.account_id, 1)?);
    let Resumption { token, offset } = resumption.unwrap_or(Resumption { token: Hash(rand::random()), offset: 0 });
    let (sender, first_index) = (Sender::Client { token }, offset / SEGMENT_LENGTH as u64);
    let is_resumable = |transfer: &Arc<Transfer>| {
        offset == first_index * SEGMENT_LENGTH as u64
            && (transfer.file.deal.size, transfer.file.deal.sha256) == (deal.size, deal.sha256)
            && transfer.file.count_readable_segments() >= Some(first_index)
    };
    // Requests with segments may already be using the transfer of an earlier attempt.
    let transfer = match ingest.find_transfer(sender, deal.compute_id()).filter(is_resumable) {
        transfer if offset > 0 || transfer.is_some() && reader.is_none() => transfer,
        _ => Some(ingest.start_transfer(sender, None, keyed, route).await?),
    };
    let is_parallel = reader.is_none();
    if let Some(transfer) = transfer.as_ref().filter(|_| is_parallel) {
        transfer.wait_for_segments(compute_body_timeout(SEGMENT_LENGTH as u64)).await?;
    } else if let Some((transfer, reader)) = transfer.zip(reader) {
        let _guard = resumption.is_none().then(|| AbandonOnDrop(transfer.clone()));
        let (segment_count, mut segment) = (count_segments(deal.size), reader.read_segment().await?);
        for index in first_index..segment_count {
            let read_next =
                async { if index + 1 < segment_count { reader.read_segment().await } else { Ok(Default::default()) } };
            let (written, next_segment) = tokio::join!(ingest.write_segment(&transfer, index, segment), read_next);
            segment = written.and(next_segment)?;
        }
    }
    // The first request may have had an earlier expiry.
    if (offset > 0 || is_parallel) && !ingest.extend_staged_file(deal).await? {
        let message = format!("the offset is {offset}, but the operator does not have that many bytes of the upload");
        return Err(WireError::new(ErrorCode::Unavailable, message));
    }
    Ok(())
}
