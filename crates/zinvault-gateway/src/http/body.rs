//! Receives a request body in bounded memory.

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use zinvault_client::wire::WireError;
use zinvault_client::{FileDigest, SecretScanner};
use zinvault_ledger::ids::AccountId;

use super::Services;
use crate::admission::Reservation;
use crate::spool::SpoolWriter;
use crate::uploads::{ReceivedBody, ReceivedUpload, run_blocking};

/// A body up to this length stays in memory until it is spooled. A longer one goes to disk in parts of this length.
pub(super) const BUFFER_LENGTH: u64 = 1 << 20;

/// The chunks of a request body.
pub(super) type BodyChunks<'a> = dyn Stream<Item = Result<Bytes, WireError>> + Send + Unpin + 'a;

/// Reserves all that an upload occupies, and then reads its body.
pub(super) async fn receive_upload(
    services: &Services,
    account_id: AccountId,
    chunks: &mut BodyChunks<'_>,
    declared_size: Option<u64>,
) -> Result<ReceivedUpload, WireError> {
    services.client.network().check_file_size(declared_size.unwrap_or(0))?;
    let mut admission = services.uploads.admit_upload(account_id, declared_size.unwrap_or(0))?;
    // A body that goes to disk has one part being written while the next is read.
    let buffer_length = declared_size.unwrap_or(u64::MAX).min(2 * BUFFER_LENGTH);
    let buffer_bytes = services.buffer_quota.try_reserve(account_id, buffer_length)?;
    let (digest, body) = receive_body(services, chunks, declared_size, &mut admission.spool_bytes).await?;
    Ok(ReceivedUpload { digest, body, admission, buffer_bytes })
}

/// Reads `body` to its end and hashes it. `spool_bytes` grows with it, for a request without `Content-Length`.
async fn receive_body(
    services: &Services,
    body: &mut BodyChunks<'_>,
    declared_size: Option<u64>,
    spool_bytes: &mut Reservation,
) -> Result<(FileDigest, ReceivedBody), WireError> {
    let mut buffer = read_part(body, declared_size.unwrap_or(0).min(BUFFER_LENGTH)).await?;
    let mut scanner = SecretScanner::default();
    if buffer.len() as u64 <= BUFFER_LENGTH {
        check_size(services, spool_bytes, buffer.len() as u64)?;
        scanner.scan_bytes(&buffer);
        scanner.check_no_secret()?;
        return Ok((FileDigest::from_bytes(&buffer), ReceivedBody::Memory(buffer)));
    }
    let uploads = services.uploads.clone();
    let mut writer = run_blocking(move || uploads.spool.create_writer().map(Box::new)).await?;
    let mut size = 0;
    while !buffer.is_empty() {
        size += buffer.len() as u64;
        check_size(services, spool_bytes, size)?;
        scanner.scan_bytes(&buffer);
        scanner.check_no_secret()?;
        (writer, buffer) = tokio::try_join!(write_part(writer, buffer), read_part(body, BUFFER_LENGTH))?;
    }
    Ok((writer.compute_digest(), ReceivedBody::File(writer)))
}

fn check_size(services: &Services, spool_bytes: &mut Reservation, size: u64) -> Result<(), WireError> {
    services.client.network().check_file_size(size)?;
    spool_bytes.try_grow_to(size)
}

async fn write_part(mut writer: Box<SpoolWriter>, bytes: Vec<u8>) -> Result<Box<SpoolWriter>, WireError> {
    run_blocking(move || writer.write_bytes(&bytes).map(|()| writer)).await
}

/// Reads until the body ends or more than [`BUFFER_LENGTH`] bytes have arrived.
pub(super) async fn read_part(body: &mut BodyChunks<'_>, capacity: u64) -> Result<Vec<u8>, WireError> {
    let mut buffer = Vec::with_capacity(capacity as usize);
    while buffer.len() as u64 <= BUFFER_LENGTH
        && let Some(chunk) = body.try_next().await?
    {
        buffer.extend_from_slice(&chunk);
    }
    Ok(buffer)
}
