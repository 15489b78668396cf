//! The framing of direct messages, requests and responses: `length: u32, tag: u64, body`.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// The longest direct message, request or response.
pub const MAX_BODY_LENGTH: usize = 8 << 20;
const HEADER_LENGTH: usize = 12;
/// Shorter frames are joined into one write. It is Yamux's frame size.
const COALESCE_LENGTH: usize = 16 << 10;
/// The bytes that may wait for one stream.
const OUTBOX_CAPACITY_BYTES: usize = 2 * MAX_BODY_LENGTH;
const FRAME_OVERHEAD_BYTES: usize = 256;

/// A frame that waits to be written. Its permit bounds the channel that it waits in.
#[derive(Debug)]
pub(super) struct QueuedFrame {
    pub tag: u64,
    pub body: Bytes,
    pub _permit: OwnedSemaphorePermit,
}

pub(super) type FrameSender = mpsc::UnboundedSender<QueuedFrame>;
pub(super) type FrameReceiver = mpsc::UnboundedReceiver<QueuedFrame>;

/// The sending end of a frame queue that is bounded in bytes.
pub(super) struct FrameOutbox {
    pub frames: FrameSender,
    capacity: Arc<Semaphore>,
}

impl FrameOutbox {
    pub fn new() -> (Self, FrameReceiver) {
        let (frames, receiver) = mpsc::unbounded_channel();
        (Self { frames, capacity: Arc::new(Semaphore::new(OUTBOX_CAPACITY_BYTES)) }, receiver)
    }

    /// Queues a frame unless the queue is full or closed.
    pub fn try_push(&self, tag: u64, body: Bytes) -> bool {
        let permit = self.capacity.clone().try_acquire_many_owned(compute_cost(&body));
        permit.is_ok_and(|permit| self.frames.send(QueuedFrame { tag, body, _permit: permit }).is_ok())
    }

    /// Waits for room, and returns a frame that occupies it until it is written.
    pub async fn reserve_frame(&self, tag: u64, body: Bytes) -> QueuedFrame {
        let permit = self.capacity.clone().acquire_many_owned(compute_cost(&body)).await;
        QueuedFrame { tag, body, _permit: permit.expect("the semaphore is never closed") }
    }
}

pub(super) fn compute_cost(body: &Bytes) -> u32 {
    (body.len().min(MAX_BODY_LENGTH) + FRAME_OVERHEAD_BYTES) as u32
}

pub(super) fn encode_header(tag: u64, body: &[u8]) -> [u8; HEADER_LENGTH] {
    let mut header = [0; HEADER_LENGTH];
    let mut writer = &mut header[..];
    writer.put_u32_le(body.len() as u32);
    writer.put_u64_le(tag);
    header
}

/// Writes frames until the queue closes.
pub(super) async fn write_frames(mut writer: impl AsyncWrite + Unpin, mut frames: FrameReceiver) -> io::Result<()> {
    let mut buffer = Vec::new();
    while let Some(frame) = frames.recv().await {
        buffer.extend(encode_header(frame.tag, &frame.body));
        let (head, tail) = frame.body.split_at(frame.body.len().min(COALESCE_LENGTH.saturating_sub(buffer.len())));
        buffer.extend_from_slice(head);
        if buffer.len() >= COALESCE_LENGTH || frames.is_empty() {
            // The buffer is freed, since most of a node's streams are idle.
            writer.write_all(&std::mem::take(&mut buffer)).await?;
            writer.write_all(tail).await?;
            writer.flush().await?;
        }
    }
    Ok(())
}

/// Reads the tag and body of the next frame.
pub(super) async fn read_frame(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<(u64, Bytes)> {
    let mut header = [0; HEADER_LENGTH];
    reader.read_exact(&mut header).await?;
    let mut header = &header[..];
    let (length, tag) = (header.get_u32_le() as usize, header.get_u64_le());
    if length > MAX_BODY_LENGTH {
        return Err(io::Error::other(format!("frame has {length} bytes, above the limit of {MAX_BODY_LENGTH}")));
    }
    let mut body = vec![0; length];
    reader.read_exact(&mut body).await?;
    Ok((tag, body.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_round_trip_on_both_sides_of_the_coalescing_length() {
        let lengths = [0, 1, COALESCE_LENGTH - 40, 5, COALESCE_LENGTH - HEADER_LENGTH, 3 * COALESCE_LENGTH, 0];
        let make_body = |length: usize| (0..length).map(|index| (index % 251) as u8).collect::<Bytes>();
        let (outbox, frames) = FrameOutbox::new();
        assert!(lengths.iter().all(|&length| outbox.try_push(length as u64, make_body(length))));
        drop(outbox);
        let mut written = Vec::new();
        write_frames(&mut written, frames).await.unwrap();
        let mut reader = &written[..];
        for length in lengths {
            assert_eq!(read_frame(&mut reader).await.unwrap(), (length as u64, make_body(length)));
        }
        assert!(reader.is_empty());
    }

    #[tokio::test]
    async fn oversized_length_is_refused_before_the_body_is_read() {
        let error = read_frame(&mut &[0xff; HEADER_LENGTH][..]).await.unwrap_err();
        assert!(error.to_string().contains("above the limit"));
    }
}
