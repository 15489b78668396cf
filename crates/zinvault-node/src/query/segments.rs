//! The HTTP handlers that serve the bytes of files from this node's own copies.

use std::cell::Cell;
use std::sync::Arc;

use zinvault_ledger::deal::DealEntry;
use zinvault_seal::content::{ContentError, Subtree, count_segments};
use zinvault_seal::count_chunks;
use zinvault_store::StoreResult;
use zinvault_wire::*;

use super::routes::handle_lookup;
use super::{QueryService, recovery};
use crate::NodeContext;
use crate::context::report_store_error;
use crate::transfer::Refusal;
use crate::withholding::{Access, Reader};

type Service = Arc<QueryService>;

pub(super) async fn handle_owner_segment(
    service: Service,
    signed: SignedOwnerRequest<SegmentRequest>,
) -> Result<SegmentResponse, WireError> {
    let reader = Reader::authenticate_owner(&service.context, &signed)?;
    handle_segment(service, signed.body.request, None, reader).await
}

pub(super) async fn handle_owner_deal_segment(
    service: Service,
    signed: SignedOwnerRequest<DealSegmentRequest>,
) -> Result<SegmentResponse, WireError> {
    let reader = Reader::authenticate_owner(&service.context, &signed)?;
    handle_deal_segment(service, signed.body.request, reader).await
}

pub(super) async fn handle_deal_segment(
    service: Service,
    DealSegmentRequest { segment, deal, is_recovery }: DealSegmentRequest,
    reader: Reader,
) -> Result<SegmentResponse, WireError> {
    match is_recovery {
        true => recovery::handle_segment(service, segment, Some(deal), reader).await.map(SegmentResponse::Segment),
        false => handle_segment(service, segment, Some(deal), reader).await,
    }
}

/// Reads from the copy of `deal`, or of any deal if it is `None`.
pub(super) async fn handle_segment(
    service: Service,
    request: SegmentRequest,
    deal: Option<DealAddress>,
    reader: Reader,
) -> Result<SegmentResponse, WireError> {
    let request = ReadRequest { file_id: request.file_id, part: FilePart::Segment(request.segment_index) };
    Ok(read_part(service, request, deal, reader).await?.content)
}

pub(super) async fn handle_read(service: Service, request: ReadRequest) -> Result<ReadResponse, WireError> {
    read_part(service, request, None, Reader::Public).await
}

async fn read_part(
    service: Service,
    ReadRequest { file_id, part }: ReadRequest,
    deal: Option<DealAddress>,
    reader: Reader,
) -> Result<ReadResponse, WireError> {
    let access = Access::wait_until_current(&service.context, reader).await?;
    let read = move |service: &QueryService| {
        let segment_index = if let FilePart::Segment(index) = part { index } else { u64::MAX };
        let (request, expiry) = (SegmentRequest { file_id, segment_index }, Cell::new(None));
        let segment =
            match read_own_segment(&service.context, request, deal, &access, &expiry).map_err(report_store_error)? {
                Err(Refusal::NotStored) => return Ok(None),
                Ok(segment) if part == FilePart::LastChunk => {
                    select_last_chunk(segment).map_err(|error| report_store_error(error.into()))?
                }
                result => result?,
            };
        Ok(Some(ReadResponse { content: SegmentResponse::Segment(segment), expires_at_ms: expiry.get() }))
    };
    if let Some(response) = service.run_query(read).await? {
        return Ok(response);
    }
    let LookupResponse { indexed_height, mut files } =
        handle_lookup(service, LookupRequest { file_ids: vec![file_id] }).await?;
    let content = SegmentResponse::NotHeld { indexed_height, volumes: files.pop().unwrap_or_default() };
    Ok(ReadResponse { content, expires_at_ms: None })
}

/// Reduces a file's last segment to its last chunk.
fn select_last_chunk(Segment { file_size, path, bytes }: Segment) -> Result<Segment, ContentError> {
    let chunk = Subtree::for_chunk(file_size, count_chunks(file_size) - 1)?;
    let inner_path =
        chunk.build_path_within(Subtree::for_segment(file_size, count_segments(file_size) - 1)?, &bytes)?;
    Ok(Segment {
        file_size,
        path: [inner_path, path].concat(),
        bytes: bytes[bytes.len() - chunk.byte_count()..].to_vec(),
    })
}

/// Also works on a node that has no peer to sync with, because readers verify the bytes.
///
/// Sets `expiry` to that of the deal that it reads, if that is saved.
fn read_own_segment(
    context: &NodeContext,
    request: SegmentRequest,
    deal: Option<DealAddress>,
    access: &Access,
    expiry: &Cell<Option<u64>>,
) -> StoreResult<Result<Segment, Refusal>> {
    let (file_locator, SegmentRequest { file_id, segment_index }) = (&context.file_locator, request);
    if file_id == context.genesis.founding_file.file_id {
        // The genesis document limits this file to one segment.
        let bytes = context.genesis.founding_file.content.clone().into_bytes();
        return Ok(Ok(Segment { file_size: bytes.len() as u64, path: Vec::new(), bytes }));
    }
    let view = context.chain.get_view();
    // The file locator reads the last deal that it has checked.
    let check_access = |volume_id, entry: &DealEntry, positions| {
        if deal.is_some_and(|deal| deal != DealAddress { volume_id, first_chunk: entry.first_chunk }) {
            return Err(Refusal::NotStored);
        }
        let volume = view.finalized.state.get_volume(volume_id);
        let is_saved = volume.is_some_and(|volume| entry.end_chunk() <= volume.saved_prefix.chunk_count);
        expiry.set(is_saved.then_some(entry.expires_at_ms));
        access.check_chunks(volume_id, entry, positions)
    };
    let indexed_deals = file_locator.index.look_up(&file_id)?;
    let segment = file_locator.read_segment(&indexed_deals, &file_id, segment_index, &check_access)?;
    let can_refer_to_holders = !indexed_deals.is_empty() && view.is_synced() && view.pause_reason.is_none();
    if segment != Err(Refusal::NotStored) || can_refer_to_holders {
        return Ok(segment);
    }
    file_locator.read_segment(
        &file_locator.search_unindexed_deals(&view.finalized.state, &file_id)?,
        &file_id,
        segment_index,
        &check_access,
    )
}

#[cfg(test)]
mod tests {
    use zinvault_seal::content::hash_content;
    use zinvault_seal::test_data::{BOUNDARY_SIZES, generate_bytes};

    use super::*;

    #[test]
    fn last_chunk_proves_the_size_of_every_file() {
        for size in BOUNDARY_SIZES {
            let (file, file_size) = (generate_bytes(1, size), size as u64);
            let subtree = Subtree::for_segment(file_size, count_segments(file_size) - 1).unwrap();
            let bytes = file[subtree.byte_range().start as usize..].to_vec();
            let chunk =
                select_last_chunk(Segment { file_size, path: subtree.build_path_from_file(&file), bytes }).unwrap();
            let subtree = Subtree::for_chunk(file_size, count_chunks(file_size) - 1).unwrap();
            assert_eq!(subtree.verify(&hash_content(&file).file_id, &chunk.bytes, &chunk.path), Ok(()), "{size} bytes");
        }
    }
}
