//! Receives a request body in bounded memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use tokio::time::{Instant, timeout_at};
use zinvault_client::encryption::compute_stored_size;
use zinvault_client::wire::WireError;
use zinvault_client::{FileDigest, FlowId, SecretScanner};
use zinvault_ledger::ids::AccountId;

use super::Services;
use super::encryption::encrypt_body;
use super::index_filter::IndexFilter;
use crate::admission::{Quota, Reservation};
use crate::authorization::Grant;
use crate::spool::{Spool, SpoolWriter};
use crate::uploads::{ReceivedBody, ReceivedUpload, run_blocking};

/// A body up to this length stays in memory until it is spooled. A longer one goes to disk in parts of this length.
pub(super) const BUFFER_LENGTH: u64 = 1 << 20;
/// A body is slow once one of its parts has taken this long.
pub(super) const PART_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces [`BUFFER_LENGTH`] for a slow body.
pub(super) const SLOW_BUFFER_LENGTH: u64 = 32 << 10;

/// The chunks of a request body.
pub(super) type BodyChunks<'a> = dyn Stream<Item = Result<Bytes, WireError>> + Send + Unpin + 'a;

/// Splits a body into parts. A slow body gets short ones, and returns the rest of its memory to other uploads.
pub(super) struct PartReader<'a, 'b> {
    chunks: &'a mut BodyChunks<'b>,
    buffer_bytes: Reservation,
    /// The initial capacity of a part.
    capacity: u64,
    is_slow: bool,
    /// Set once the last part has been read.
    pub is_finished: bool,
}

impl<'a, 'b> PartReader<'a, 'b> {
    /// Reserves `buffer_length` bytes of `quota`.
    pub fn new(
        quota: &Arc<Quota>,
        account_id: AccountId,
        chunks: &'a mut BodyChunks<'b>,
        buffer_length: u64,
    ) -> Result<Self, WireError> {
        let (buffer_bytes, capacity) =
            (quota.try_reserve(account_id, buffer_length)?, buffer_length.min(BUFFER_LENGTH));
        Ok(Self { chunks, buffer_bytes, capacity, is_slow: false, is_finished: false })
    }

    /// Reads until the body ends or the part exceeds its length.
    pub async fn read_part(&mut self) -> Result<Vec<u8>, WireError> {
        let (mut buffer, deadline) = (Vec::with_capacity(self.capacity as usize), Instant::now() + PART_TIMEOUT);
        while !self.is_finished && buffer.len() as u64 <= if self.is_slow { SLOW_BUFFER_LENGTH } else { BUFFER_LENGTH }
        {
            let chunk = self.chunks.try_next();
            let result = if self.is_slow { Ok(chunk.await) } else { timeout_at(deadline, chunk).await };
            match result.ok().transpose()? {
                Some(Some(chunk)) => buffer.extend_from_slice(&chunk),
                Some(None) => self.is_finished = true,
                None => {
                    (self.is_slow, self.capacity) = (true, 0);
                    self.buffer_bytes.shrink_to(SLOW_BUFFER_LENGTH);
                    buffer.shrink_to_fit();
                }
            }
        }
        Ok(buffer)
    }
}

/// Reserves all that an upload occupies, and then reads its body. With `is_private`, the result has its ciphertext.
pub(super) async fn receive_upload(
    services: &Services,
    grant: &Grant,
    flow_id: FlowId,
    chunks: &mut BodyChunks<'_>,
    declared_size: Option<u64>,
    is_private: bool,
) -> Result<ReceivedUpload, WireError> {
    let (account_id, mut filter) = (grant.key.id, IndexFilter::new(grant));
    let chunks = &mut chunks.and_then(move |chunk| std::future::ready(filter.check_bytes(&chunk).map(|()| chunk)));
    // The spool's usage is public, so it never counts a plaintext's exact size.
    let to_stored_size = if is_private { compute_stored_size } else { std::convert::identity };
    services.uploads.check_file_size(to_stored_size(declared_size.unwrap_or(0)))?;
    let mut admission =
        services.uploads.admit_upload(account_id, flow_id, to_stored_size(declared_size.unwrap_or(0)))?;
    // A body that goes to disk has one part being written while the next is read.
    let buffer_length = declared_size.unwrap_or(u64::MAX).min(2 * BUFFER_LENGTH);
    let mut reader = PartReader::new(&services.buffer_quota, account_id, chunks, buffer_length)?;
    if declared_size.is_none() {
        reader.capacity = 0;
    }
    let (mut digest, mut body) =
        receive_body(services, &mut reader, &mut admission.spool_bytes, to_stored_size, is_private).await?;
    let plaintext = is_private.then_some(digest);
    if is_private {
        (digest, body) = Box::pin(encrypt_body(services, account_id, digest, body)).await?;
    }
    Ok(ReceivedUpload { digest, body, plaintext, admission, buffer_bytes: reader.buffer_bytes })
}

/// Reads `body` to its end and hashes it. `spool_bytes` grows with it, for a request without `Content-Length`.
///
/// With `is_private` the bytes are a plaintext, so nothing here may send them or make them durable.
async fn receive_body(
    services: &Services,
    body: &mut PartReader<'_, '_>,
    spool_bytes: &mut Reservation,
    to_stored_size: fn(u64) -> u64,
    is_private: bool,
) -> Result<(FileDigest, ReceivedBody), WireError> {
    let mut buffer = body.read_part().await?;
    let mut scanner = SecretScanner::new(is_private);
    if body.is_finished {
        check_size(services, spool_bytes, to_stored_size(buffer.len() as u64))?;
        scanner.scan_bytes(&buffer);
        scanner.check_no_secret()?;
        return Ok((FileDigest::from_bytes(&buffer), ReceivedBody::Memory(buffer)));
    }
    let uploads = services.uploads.clone();
    let create_writer = if is_private { Spool::create_plaintext_writer } else { Spool::create_writer };
    let mut writer = run_blocking(move || create_writer(&uploads.spool).map(Box::new)).await?;
    let mut size = 0;
    while !buffer.is_empty() {
        size += buffer.len() as u64;
        check_size(services, spool_bytes, to_stored_size(size))?;
        scanner.scan_bytes(&buffer);
        scanner.check_no_secret()?;
        (writer, buffer) = tokio::try_join!(write_part(writer, buffer), body.read_part())?;
    }
    Ok((writer.compute_digest(), ReceivedBody::File(writer)))
}

fn check_size(services: &Services, spool_bytes: &mut Reservation, size: u64) -> Result<(), WireError> {
    services.uploads.check_file_size(size)?;
    spool_bytes.try_grow_to(size)
}

async fn write_part(mut writer: Box<SpoolWriter>, bytes: Vec<u8>) -> Result<Box<SpoolWriter>, WireError> {
    run_blocking(move || writer.write_bytes(&bytes).map(|()| writer)).await
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_body_returns_its_buffer_and_loses_no_byte() {
        let (quota, start_time) = (Quota::new("bytes", 1 << 30), Instant::now());
        let lengths = [(0, 900_000), (60, 1), (60, 40_000), (60, 1)];
        let mut chunks = (stream::iter(lengths).then(async |(delay_s, length)| {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            Ok(vec![0; length].into())
        }))
        .boxed();
        let mut reader = PartReader::new(&quota, AccountId::default(), &mut chunks, 2 * BUFFER_LENGTH).unwrap();
        assert_eq!(reader.read_part().await.unwrap().len(), 900_000);
        assert_eq!((start_time.elapsed(), quota.get_usage()), (PART_TIMEOUT, SLOW_BUFFER_LENGTH));
        for (expected_length, is_last) in [(40_001, false), (1, true)] {
            assert_eq!((reader.read_part().await.unwrap().len(), reader.is_finished), (expected_length, is_last));
        }
    }
}
