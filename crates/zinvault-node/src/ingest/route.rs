//! The HTTP handler of an upload. Every check that needs no file bytes runs before the body is read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, BodyDataStream};
use axum::extract::State;
use axum::http::HeaderMap;
use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::BoxStream;
use zinvault_ledger::catalog_log::MAX_ENTRY_BYTES;
use zinvault_ledger::deal::SignedDeal;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::KeyedDeal;
use zinvault_seal::content::SEGMENT_LENGTH;
use zinvault_store::staging::{ContentMismatch, MAX_SMALL_FILE_SIZE, VerifiedSmallFile};
use zinvault_wire::server::Encoded;
use zinvault_wire::{ErrorCode, UploadResponse, WireError, decode_deal_header};

use super::errors::convert_content_mismatch;
use super::range_transfer::stage_large_file;
use super::replication::Upload;
use super::reservation::Reservation;
use super::{Ingest, REQUEST_OVERHEAD_BYTES};
use crate::run_blocking;

/// The time allowed for a segment of the body is this plus its length over [`MIN_BODY_BYTES_PER_SECOND`].
const BODY_BASE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_BODY_BYTES_PER_SECOND: u64 = 16 << 10;
/// How long the connection of a refused upload stays open, so that the client reads the error before a reset.
const REFUSAL_LINGER_TIME: Duration = Duration::from_secs(2);
/// Hashing a larger file would block a network thread for over 0.2 ms.
const MAX_INLINE_HASH_BYTES: usize = 128 << 10;

pub(super) async fn handle_upload(
    State(ingest): State<Arc<Ingest>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Encoded<UploadResponse>, WireError> {
    let start_time = Instant::now();
    let signed_deal = decode_deal_header(&headers)?;
    let mut reader = BodyReader::new(body, signed_deal.deal.body_length());
    match accept_upload(&ingest, signed_deal, &mut reader).await {
        Ok(volume_id) => {
            ingest.accepted_count.inc();
            ingest.acknowledgement_seconds.observe(start_time.elapsed().as_secs_f64());
            Ok(Encoded(UploadResponse { volume_id }))
        }
        Err(error) => {
            ingest.refused_count.inc();
            tracing::debug!(%error, size = signed_deal.deal.size, "refusing an upload");
            reader.discard_remainder().await;
            Err(error)
        }
    }
}

async fn accept_upload(
    ingest: &Arc<Ingest>,
    signed_deal: SignedDeal,
    reader: &mut BodyReader,
) -> Result<VolumeId, WireError> {
    let deal = signed_deal.deal;
    // The reservation precedes the signature check, so that a refusal under overload costs no curve arithmetic.
    let deal_id = ingest.holder.call_ingest(|mut holder| holder.reserve_upload(&deal))?;
    let reservation = Reservation { holder: ingest.holder.clone(), deal_id };
    let keyed_deal = {
        let view = ingest.context.require_synced()?;
        let account_key = view.tip.state.get_account(&deal.account_id).map(|account| account.key).unwrap_or_default();
        if !account_key.verify(&deal.compute_digest(&ingest.context.network_id), &signed_deal.signature) {
            let message = format!("the deal is not signed by {account_key}, the key of account {}", deal.account_id);
            return Err(WireError::new(ErrorCode::BadSignature, message));
        }
        let is_connected = |peer: &_| ingest.context.network.is_connected(peer);
        ingest.holder.call_ingest(|mut holder| holder.check_entry_holder(&deal, is_connected))?;
        KeyedDeal::new(signed_deal, account_key)
    };

    let is_small = deal.size <= MAX_SMALL_FILE_SIZE;
    let buffered_bytes = if is_small { deal.body_length() } else { deal.entry_size() } + REQUEST_OVERHEAD_BYTES;
    let (buffer_permit, mut small_files) = (ingest.buffer_quota.try_reserve(deal.account_id, buffered_bytes)?, vec![]);
    if let Some(entry_deal) = deal.to_entry_deal() {
        let content = reader.read_bytes(entry_deal.size).await?;
        small_files.push(VerifiedSmallFile::new(entry_deal, content).map_err(convert_content_mismatch)?);
    }
    if is_small {
        let content = reader.read_segment().await?;
        let file = if content.len() <= MAX_INLINE_HASH_BYTES {
            VerifiedSmallFile::new(deal, content)
        } else {
            run_blocking(move || VerifiedSmallFile::new(deal, content)).await
        };
        small_files.insert(0, file.map_err(convert_content_mismatch)?);
    } else {
        stage_large_file(ingest, deal, reader.stream_segments()).await?;
        ingest.stage_small_files(small_files.clone()).await?;
    }
    let upload = Upload { small_files, _buffer_permit: buffer_permit, _reservation: reservation };
    ingest.replicate_upload(keyed_deal, upload).await
}

/// Splits a request body into segments, and checks its length against the deal's size.
struct BodyReader {
    stream: BodyDataStream,
    file_size: u64,
    /// Includes `unread_bytes`.
    received_length: u64,
    unread_bytes: Bytes,
}

impl BodyReader {
    fn new(body: Body, file_size: u64) -> Self {
        Self { stream: body.into_data_stream(), file_size, received_length: 0, unread_bytes: Bytes::new() }
    }

    fn stream_segments(&mut self) -> BoxStream<'_, Result<Bytes, WireError>> {
        futures::stream::unfold(self, |reader| async { Some((reader.read_segment().await, reader)) }).boxed()
    }

    async fn read_segment(&mut self) -> Result<Bytes, WireError> {
        self.read_bytes(SEGMENT_LENGTH as u64).await
    }

    async fn read_bytes(&mut self, max_length: u64) -> Result<Bytes, WireError> {
        let offset = self.received_length - self.unread_bytes.len() as u64;
        let length = (self.file_size - offset).min(max_length);
        let timeout = BODY_BASE_TIMEOUT + Duration::from_secs(length / MIN_BODY_BYTES_PER_SECOND);
        let read_bytes = async {
            let mut segment = BytesMut::with_capacity(length as usize);
            while segment.len() < length as usize {
                if self.unread_bytes.is_empty() {
                    self.receive_frame().await?;
                }
                let copy_length = self.unread_bytes.len().min(length as usize - segment.len());
                segment.extend_from_slice(&self.unread_bytes.split_to(copy_length));
            }
            while offset + length == self.file_size && self.receive_frame().await? {}
            Ok(segment.freeze())
        };
        tokio::time::timeout(timeout, read_bytes).await.unwrap_or_else(|_| {
            let message = format!("the {length} bytes at offset {offset} did not arrive within {timeout:?}");
            Err(WireError::new(ErrorCode::BadRequest, message))
        })
    }

    /// Returns `false` at the end of a body of the expected length.
    async fn receive_frame(&mut self) -> Result<bool, WireError> {
        let frame = (self.stream.next().await.transpose())
            .map_err(|error| WireError::new(ErrorCode::BadRequest, format!("cannot read the request body: {error}")))?;
        let has_frame = frame.is_some();
        self.unread_bytes = frame.unwrap_or_default();
        self.received_length += self.unread_bytes.len() as u64;
        let (actual, expected) = (self.received_length, self.file_size);
        if actual > expected || (!has_frame && actual < expected) {
            return Err(convert_content_mismatch(ContentMismatch::Size { actual, expected }));
        }
        Ok(has_frame)
    }

    /// Reads a small body to its end without buffering it, which keeps the connection usable.
    async fn discard_remainder(mut self) {
        if self.file_size <= MAX_SMALL_FILE_SIZE + MAX_ENTRY_BYTES {
            let read_to_end = async { while self.receive_frame().await == Ok(true) {} };
            let _ = tokio::time::timeout(REFUSAL_LINGER_TIME, read_to_end).await;
        } else {
            tokio::spawn(async move {
                tokio::time::sleep(REFUSAL_LINGER_TIME).await;
                drop(self);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_reader(body_length: usize, file_size: usize) -> BodyReader {
        let frames: Vec<std::io::Result<Vec<u8>>> =
            vec![7; body_length].chunks(300_000).map(|frame| Ok(frame.to_vec())).collect();
        BodyReader::new(Body::from_stream(futures::stream::iter(frames)), file_size as u64)
    }

    #[tokio::test]
    async fn body_is_split_at_segment_boundaries() {
        let mut reader = build_reader(SEGMENT_LENGTH + 5, SEGMENT_LENGTH + 5);
        assert_eq!(reader.read_segment().await.unwrap().len(), SEGMENT_LENGTH);
        assert_eq!(reader.read_segment().await.unwrap().len(), 5);
        assert!(build_reader(0, 0).read_segment().await.unwrap().is_empty());
    }

    #[tokio::test]
    async fn body_of_another_length_than_the_deal_is_refused() {
        for (body_length, file_size) in [(9, 10), (11, 10), (1, 0), (300_001, 300_000)] {
            let error = build_reader(body_length, file_size).read_segment().await.unwrap_err();
            assert_eq!(error.code, ErrorCode::DigestMismatch, "{error}");
        }
    }
}
