//! Reading and discarding request bodies.

use std::error::Error;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::{HeaderMap, header};
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use zinvault_wire::{ErrorCode, WireError};

/// A body that is read into memory has this time, plus that of its bytes so far at [`MIN_BYTES_PER_SECOND`].
const BASE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_BYTES_PER_SECOND: u64 = 16 << 10;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads a whole body of at most `max_length` bytes.
pub async fn read_body(body: Body, max_length: usize) -> Result<Vec<u8>, WireError> {
    let (mut chunks, mut bytes, start_time) = (body.into_data_stream(), Vec::new(), Instant::now());
    let message = loop {
        let time_limit = BASE_TIMEOUT + Duration::from_secs(bytes.len() as u64 / MIN_BYTES_PER_SECOND);
        let Ok(chunk) = timeout_at(start_time + time_limit, chunks.try_next()).await else {
            break format!("the request body is incomplete: {} bytes arrived within {time_limit:?}", bytes.len());
        };
        match chunk.map_err(convert_body_error)? {
            None => return Ok(bytes),
            Some(chunk) if bytes.len() + chunk.len() <= max_length => bytes.extend_from_slice(&chunk),
            Some(_) => break format!("the request body exceeds the limit of {max_length} bytes"),
        }
    };
    Err(WireError::new(ErrorCode::BadRequest, message))
}

/// Converts the error of a request body's stream into the response to send.
pub fn convert_body_error(error: axum::Error) -> WireError {
    let refusal = std::iter::successors(error.source(), |&cause| cause.source()).find_map(|cause| cause.downcast_ref());
    let build_error = || WireError::new(ErrorCode::BadRequest, format!("the request body is incomplete: {error}"));
    refusal.cloned().unwrap_or_else(build_error)
}

/// Reads and drops the rest of a refused body. Many clients see a response only after they have sent their whole body.
pub fn discard_body(headers: &HeaderMap, mut body: BodyDataStream) {
    // Reading the body would make a client that sent `Expect: 100-continue` start to send it.
    if !headers.contains_key(header::EXPECT) {
        tokio::spawn(timeout(DISCARD_TIMEOUT, async move { while let Some(Ok(_)) = body.next().await {} }));
    }
}
