//! An HTTP proxy that stands for a client's slow link to the network.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep_until};

const ONE_WAY_DELAY: Duration = Duration::from_millis(50);
/// What one connection may have queued on the link. It hides the granularity of timers.
const QUEUE_DURATION: Duration = Duration::from_millis(20);
/// A read with this marker belongs to a file, and not to a query or a catalog.
const PAYLOAD_MARKER: &[u8] = b"<payload>";
const MARKER_INTERVAL_BYTES: usize = 512;
/// A poll is shorter than this.
const MIN_LARGE_READ_LENGTH: usize = 1_200;

/// What the link has carried toward the network.
#[derive(Debug, Default)]
pub struct UplinkUsage {
    pub sent_bytes: u64,
    /// The first and the last time at which it carried a file's bytes.
    pub payload_times: Option<(Instant, Instant)>,
    /// The last time at which it carried more than a poll.
    pub last_large_read_time: Option<Instant>,
    /// The bytes of such reads after the last byte of a file.
    pub trailing_bytes: u64,
    free_time: Option<Instant>,
}

/// Its connections share one rate toward the network. Both directions have [`ONE_WAY_DELAY`].
pub struct Uplink {
    pub url: String,
    usage: Arc<Mutex<UplinkUsage>>,
    _runtime: Runtime,
}

impl Uplink {
    pub fn start(bytes_per_second: u64) -> Self {
        Self::start_with_connection_limit(bytes_per_second, u64::MAX)
    }

    /// Cuts each connection after it has carried `max_connection_bytes` toward the network.
    pub fn start_with_connection_limit(bytes_per_second: u64, max_connection_bytes: u64) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).unwrap();
        let (url, usage) = (format!("http://{}", listener.local_addr().unwrap()), Arc::<Mutex<UplinkUsage>>::default());
        let shared_usage = usage.clone();
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serve_connection(client, bytes_per_second, max_connection_bytes, shared_usage.clone()));
            }
        });
        Self { url, usage, _runtime: runtime }
    }

    /// Makes `content` count in [`UplinkUsage::payload_times`].
    pub fn mark_payload(mut content: Vec<u8>) -> Vec<u8> {
        for chunk in content.rchunks_exact_mut(MARKER_INTERVAL_BYTES) {
            chunk[MARKER_INTERVAL_BYTES - PAYLOAD_MARKER.len()..].copy_from_slice(PAYLOAD_MARKER);
        }
        content
    }

    /// Returns the usage since the last call.
    pub fn take_usage(&self) -> UplinkUsage {
        std::mem::take(&mut self.usage.lock())
    }
}

/// A client uses a connection for one node only, so the first request line names the port for all.
async fn serve_connection(
    client: TcpStream,
    bytes_per_second: u64,
    max_bytes: u64,
    usage: Arc<Mutex<UplinkUsage>>,
) -> Option<()> {
    client.set_nodelay(true).ok()?;
    let (client_reader, client_writer) = client.into_split();
    let (mut client_reader, mut line) = (BufReader::new(client_reader), String::new());
    client_reader.read_line(&mut line).await.ok()?;
    let address: SocketAddr = line.split('/').nth(2)?.parse().ok()?;
    // The handshake of a real connection takes a round trip.
    tokio::time::sleep(2 * ONE_WAY_DELAY).await;
    let node = TcpStream::connect((Ipv4Addr::LOCALHOST, address.port())).await.ok()?;
    node.set_nodelay(true).ok()?;
    let (node_reader, node_writer) = node.into_split();
    let reserve_link = |chunk: &[u8]| {
        let (mut usage, length) = (usage.lock(), chunk.len());
        let start_time = usage.free_time.into_iter().fold(Instant::now(), Instant::max);
        let end_time = start_time + Duration::from_secs_f64(length as f64 / bytes_per_second as f64);
        if chunk.windows(PAYLOAD_MARKER.len()).any(|window| window == PAYLOAD_MARKER) {
            usage.payload_times.get_or_insert((start_time, end_time)).1 = end_time;
            usage.trailing_bytes = 0;
        } else if length >= MIN_LARGE_READ_LENGTH {
            usage.trailing_bytes += length as u64;
        }
        if length >= MIN_LARGE_READ_LENGTH {
            usage.last_large_read_time = Some(end_time);
        }
        usage.sent_bytes += length as u64;
        *usage.free_time.insert(end_time)
    };
    let chunk_length = bytes_per_second as usize / 100;
    let mut request_reader = line.as_bytes().chain(client_reader).take(max_bytes);
    let copy_requests = async {
        copy_delayed(&mut request_reader, node_writer, chunk_length, reserve_link).await;
        if request_reader.limit() > 0 { Ok(()) } else { Err(()) }
    };
    let copy_responses = async {
        copy_delayed(node_reader, client_writer, 64 << 10, |_| Instant::now()).await;
        Ok(())
    };
    tokio::try_join!(copy_requests, copy_responses).map(drop).ok()
}

/// `reserve_link` returns the time at which a chunk has left the sender.
async fn copy_delayed(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    chunk_length: usize,
    reserve_link: impl Fn(&[u8]) -> Instant,
) {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let read_chunks = async move {
        let mut buffer = vec![0; chunk_length];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let sent_time = reserve_link(&buffer[..length]);
            sender.send((sent_time + ONE_WAY_DELAY, buffer[..length].to_vec())).ok()?;
            sleep_until(sent_time - QUEUE_DURATION).await;
        }
        Some(())
    };
    let write_chunks = async move {
        while let Some((arrival_time, chunk)) = receiver.recv().await {
            sleep_until(arrival_time).await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    let _ = tokio::join!(read_chunks, write_chunks);
}
