//! A local network's delay between a node and its HTTP clients. It acts on every byte, so also on streamed bodies.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

const BUFFER_LENGTH: usize = 64 << 10;
/// The most bytes in flight in each direction. At a delay of 200 ms it allows 330 MB/s.
const MAX_DELAYED_BYTES: usize = 64 << 20;

/// Waits for the round trip of TCP's handshake, and returns a stream that lags `socket` by `delay` in each direction.
pub(super) async fn delay_socket(
    socket: impl AsyncRead + AsyncWrite + Send + 'static,
    delay: Duration,
) -> DuplexStream {
    sleep(2 * delay).await;
    let (server_end, socket_end) = tokio::io::duplex(4 * BUFFER_LENGTH);
    let ((socket_reader, socket_writer), (server_reader, server_writer)) =
        (tokio::io::split(socket), tokio::io::split(socket_end));
    tokio::spawn(async move {
        let forward_requests = async {
            // A response may still be in flight after the server has stopped reading.
            let _ = copy_with_delay(socket_reader, server_writer, delay).await;
            std::future::pending().await
        };
        tokio::select! {
            () = forward_requests => {}
            _ = copy_with_delay(server_reader, socket_writer, delay) => {}
        }
    });
    server_end
}

/// Copies until the end of `reader`, or until an error of either side.
async fn copy_with_delay(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    delay: Duration,
) -> io::Result<()> {
    let byte_permits = &Semaphore::new(MAX_DELAYED_BYTES);
    let (sender, mut receiver) = mpsc::unbounded_channel::<(Instant, Bytes)>();
    let read_segments = async move {
        let mut buffer = BytesMut::new();
        loop {
            // An idle connection keeps a small buffer only.
            buffer.reserve(1 << 10);
            let length = reader.read_buf(&mut buffer).await.unwrap_or(0);
            let is_full = length == buffer.capacity();
            byte_permits.acquire_many(length as u32).await.map_err(io::Error::other)?.forget();
            sender.send((Instant::now() + delay, buffer.split().freeze())).map_err(io::Error::other)?;
            if length == 0 {
                return Ok(());
            } else if is_full {
                buffer.reserve(BUFFER_LENGTH);
            }
        }
    };
    let write_segments = async {
        while let Some((delivery_time, segment)) = receiver.recv().await {
            sleep_until(delivery_time).await;
            writer.write_all(&segment).await?;
            byte_permits.add_permits(segment.len());
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_segments, write_segments).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_byte_lags_in_both_directions_and_a_last_response_outlives_the_server() {
        const DELAY: Duration = Duration::from_millis(100);
        let (mut client, socket) = tokio::io::duplex(1024);
        let start_time = Instant::now();
        let mut server = delay_socket(socket, DELAY).await;
        for (byte, expected_delay_count) in [(1, 3), (2, 4)] {
            client.write_u8(byte).await.unwrap();
            assert_eq!(server.read_u8().await.unwrap(), byte);
            assert_eq!(start_time.elapsed(), DELAY * expected_delay_count);
        }
        let expected: Vec<u8> = (0..1_000_000u32).map(|index| (index % 251) as u8).collect();
        server.write_all(&expected).await.unwrap();
        drop(server);
        let mut response = Vec::new();
        client.read_to_end(&mut response).await.unwrap();
        assert_eq!(response, expected);
        assert_eq!(start_time.elapsed(), DELAY * 5);
    }
}
