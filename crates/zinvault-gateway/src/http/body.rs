//! Receives a request body in bounded memory.

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use zinvault_client::FileDigest;
use zinvault_client::wire::WireError;

use super::Services;
use crate::admission::Reservation;
use crate::spool::SpoolWriter;
use crate::uploads::{ReceivedBody, run_blocking};

/// A body up to this length stays in memory until it is spooled. A longer one goes to disk in parts of this length.
pub(super) const BUFFER_LENGTH: u64 = 1 << 20;

/// The chunks of a request body.
pub(super) type BodyChunks<'a> = dyn Stream<Item = Result<Bytes, WireError>> + Send + Unpin + 'a;

/// Reads `body` to its end and hashes it. `spool_bytes` grows with it, for a request without `Content-Length`.
pub(super) async fn receive_body(
    services: &Services,
    body: &mut BodyChunks<'_>,
    declared_size: Option<u64>,
    spool_bytes: &mut Reservation,
) -> Result<(FileDigest, ReceivedBody), WireError> {
    let mut buffer = read_part(body, declared_size.unwrap_or(0).min(BUFFER_LENGTH)).await?;
    if buffer.len() as u64 <= BUFFER_LENGTH {
        check_size(services, spool_bytes, buffer.len() as u64)?;
        return Ok((FileDigest::from_bytes(&buffer), ReceivedBody::Memory(buffer)));
    }
    let uploads = services.uploads.clone();
    let mut writer = run_blocking(move || uploads.spool.create_writer().map(Box::new)).await?;
    let mut size = 0;
    while !buffer.is_empty() {
        size += buffer.len() as u64;
        check_size(services, spool_bytes, size)?;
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
async fn read_part(body: &mut BodyChunks<'_>, capacity: u64) -> Result<Vec<u8>, WireError> {
    let mut buffer = Vec::with_capacity(capacity as usize);
    while buffer.len() as u64 <= BUFFER_LENGTH
        && let Some(chunk) = body.try_next().await?
    {
        buffer.extend_from_slice(&chunk);
    }
    Ok(buffer)
}
