//! Reads the body of an upload request.

use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use zinvault_ledger::catalog_log::MAX_ENTRY_BYTES;
use zinvault_seal::content::SEGMENT_LENGTH;
use zinvault_store::staging::ContentMismatch;
use zinvault_wire::{ErrorCode, MAX_BUFFERED_FILE_SIZE, MIN_BODY_BYTES_PER_SECOND, WireError};

use super::errors::convert_content_mismatch;

/// The time allowed for a segment of the body is this plus its length over [`MIN_BODY_BYTES_PER_SECOND`].
const BODY_BASE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the connection of a refused upload stays open, so that the client reads the error before a reset.
const REFUSAL_LINGER_TIME: Duration = Duration::from_secs(2);

/// Computes the time that a client has for `length` bytes of a body.
pub(super) fn compute_body_timeout(length: u64) -> Duration {
    BODY_BASE_TIMEOUT + Duration::from_secs(length / MIN_BODY_BYTES_PER_SECOND)
}

/// Splits a request body into segments, and checks its length against the deal's size.
pub(super) struct BodyReader {
    stream: BodyDataStream,
    file_size: u64,
    /// Includes `unread_bytes`.
    received_length: u64,
    unread_bytes: Bytes,
}

impl BodyReader {
    pub fn new(body: Body, file_size: u64) -> Self {
        Self { stream: body.into_data_stream(), file_size, received_length: 0, unread_bytes: Bytes::new() }
    }

    pub async fn read_segment(&mut self) -> Result<Bytes, WireError> {
        self.read_bytes(SEGMENT_LENGTH as u64).await
    }

    pub async fn read_bytes(&mut self, max_length: u64) -> Result<Bytes, WireError> {
        let offset = self.received_length - self.unread_bytes.len() as u64;
        let length = (self.file_size - offset).min(max_length);
        let timeout = compute_body_timeout(length);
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
    pub async fn discard_remainder(mut self) {
        if self.file_size <= MAX_BUFFERED_FILE_SIZE + MAX_ENTRY_BYTES {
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
