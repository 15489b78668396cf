//! An HTTP proxy that limits a client's downlink. It connects only to the nodes of its network.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::connection::get_authority;
use crate::cluster::Cluster;

/// What each connection has in the link's queue: TCP's initial window. It is sent even if the client has closed.
const WINDOW_LENGTH: usize = 14_600;
/// The link may catch up on this much idle time, which hides the granularity of timers.
const TIMER_SLACK: Duration = Duration::from_millis(10);

struct Link {
    bytes_per_second: f64,
    node_authorities: HashSet<String>,
    /// When the queued bytes will have been sent, and all bytes so far.
    queue: Mutex<(Instant, u64)>,
}

/// All connections share one queue and one rate toward the client, without loss.
pub(super) struct SlowLink {
    pub url: String,
    pub bytes_per_second: f64,
    link: Arc<Link>,
    _task: AbortOnDropHandle<()>,
}

impl SlowLink {
    pub fn start(cluster: &Cluster, bytes_per_second: f64) -> Result<Self> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let (url, listener) = (format!("http://{}", listener.local_addr()?), TcpListener::from_std(listener)?);
        let node_authorities = cluster.nodes.iter().map(|node| get_authority(&node.process.url).to_owned()).collect();
        let link = Arc::new(Link { bytes_per_second, node_authorities, queue: Mutex::new((Instant::now(), 0)) });
        let shared_link = link.clone();
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(shared_link.clone().forward_connection(client));
            }
        });
        Ok(Self { url, bytes_per_second, link, _task: AbortOnDropHandle::new(task) })
    }

    pub fn count_received_bytes(&self) -> u64 {
        self.link.queue.lock().1
    }
}

impl Link {
    /// A client uses a connection for one node only, so the first request line names the node for all.
    async fn forward_connection(self: Arc<Self>, mut client: TcpStream) -> Result<()> {
        client.set_nodelay(true)?;
        let (client_reader, mut client_writer) = client.split();
        let (mut client_reader, mut line) = (BufReader::new(client_reader), String::new());
        client_reader.read_line(&mut line).await?;
        let authority = line.split('/').nth(2).filter(|it| self.node_authorities.contains(*it));
        let mut node = TcpStream::connect(authority.context("the request names no node of the network")?).await?;
        node.set_nodelay(true)?;
        node.write_all(line.as_bytes()).await?;
        let (mut node_reader, mut node_writer) = node.split();
        let forward_responses = async {
            let mut buffer = vec![0; WINDOW_LENGTH];
            while let length @ 1.. = node_reader.read(&mut buffer).await? {
                sleep_until(self.queue_bytes(length)).await;
                client_writer.write_all(&buffer[..length]).await?;
            }
            Ok(())
        };
        tokio::select! {
            result = tokio::io::copy_buf(&mut client_reader, &mut node_writer) => Ok(result.map(drop)?),
            result = forward_responses => result,
        }
    }

    /// Returns when `length` further bytes will have been sent.
    fn queue_bytes(&self, length: usize) -> Instant {
        let (end_time, byte_count) = &mut *self.queue.lock();
        *byte_count += length as u64;
        *end_time = (*end_time).max(Instant::now() - TIMER_SLACK)
            + Duration::from_secs_f64(length as f64 / self.bytes_per_second);
        *end_time
    }
}
