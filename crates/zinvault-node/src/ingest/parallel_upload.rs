//! The route of the segments of a large file that a client sends over several connections.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt};
use tokio::time::timeout;
use tokio_util::io::StreamReader;
use zinvault_http::Encoded;
use zinvault_seal::content::{SEGMENT_LENGTH, Subtree};
use zinvault_wire::{ErrorCode, UploadOffsetRequest, WireError, decode_upload_header};

use super::Ingest;
use super::body_reader::compute_body_timeout;
use super::transfers::Sender;

pub(super) async fn handle_segments(
    State(ingest): State<Arc<Ingest>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Encoded<()>, WireError> {
    let UploadOffsetRequest { deal_id, token } = decode_upload_header(&headers)?;
    let mut reader = StreamReader::new(body.into_data_stream().map_err(std::io::Error::other));
    // The other connections may have completed the file.
    if reader.fill_buf().await.map_err(convert_read_error)?.is_empty() {
        return Ok(Encoded(()));
    }
    // The request with the deal travels on another connection, and may arrive later.
    let transfer = timeout(ingest.get_request_timeout(), ingest.wait_for_transfer(Sender::Client { token }, deal_id));
    let transfer = transfer.await.map_err(|_| {
        WireError::new(ErrorCode::Unavailable, format!("no upload of deal {deal_id} runs under this token"))
    })?;
    let deal = transfer.file.deal;
    let _reservation = ingest.connection_quota.try_reserve(deal.account_id, 1)?;
    ingest.segment_request_count.inc();
    while !reader.fill_buf().await.map_err(convert_read_error)?.is_empty() {
        let segment = timeout(compute_body_timeout(SEGMENT_LENGTH as u64), read_segment(&mut reader, deal.size)).await;
        let (index, bytes) = segment.unwrap_or_else(|error| Err(error.into())).map_err(convert_read_error)?;
        ingest.write_segment(&transfer, index, bytes).await?;
    }
    Ok(Encoded(()))
}

/// Reads an index, and then that segment of a file of `file_size` bytes.
async fn read_segment(reader: &mut (impl AsyncRead + Unpin), file_size: u64) -> std::io::Result<(u64, Bytes)> {
    let index = reader.read_u64_le().await?;
    let mut bytes = vec![0; Subtree::for_segment(file_size, index).map_err(std::io::Error::other)?.byte_count()];
    reader.read_exact(&mut bytes).await?;
    Ok((index, bytes.into()))
}

fn convert_read_error(error: std::io::Error) -> WireError {
    WireError::new(ErrorCode::BadRequest, format!("cannot read a segment from the request body: {error}"))
}
