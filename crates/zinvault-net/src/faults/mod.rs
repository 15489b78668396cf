//! Link delays, rates and partitions for a local test network.
//!
//! Faults act on the byte stream below Noise, at the receiver. A cut link holds its bytes back, as TCP does while it
//! retransmits, so the peers notice only silence.

mod delayed_stream;
mod paced_stream;

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use zinvault_links::{Endpoint, LinkDelays, LinkModel};

use crate::counted_stream::CountedStream;
use delayed_stream::DelayedStream;
use paced_stream::{AccessLink, PacedStream};

/// How often the partition file is read. A change takes effect within twice this time.
pub const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The `[devnet]` section of a node's configuration. Links to nodes without one have no faults.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultConfig {
    /// This node's number in the partition file.
    pub node_index: u32,
    /// Draws the delay of each link. All nodes have the same seed.
    pub seed: u64,
    pub min_link_delay_ms: u64,
    pub max_link_delay_ms: u64,
    #[serde(default, skip_serializing_if = "LinkModel::is_independent")]
    pub link_model: LinkModel,
    /// The rate of this node's traffic with all other nodes together, in each direction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_rate_mbit: Option<NonZeroU32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_delay_ms: Option<ClientDelay>,
    /// A [`Partition`] in JSON, to be replaced atomically. A missing file cuts nothing.
    pub partition_file: PathBuf,
}

/// The one-way delay between a node and its HTTP clients, in milliseconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ClientDelay {
    /// The same for all clients.
    Fixed(u64),
    /// The bounds within which the link model draws a delay for each client address.
    Range(u64, u64),
}

impl FaultConfig {
    /// Computes the one-way delay to and from node `peer_index`.
    pub fn compute_link_delay(&self, peer_index: u32) -> Duration {
        self.compute_delay(Endpoint::Node(peer_index), self.min_link_delay_ms, self.max_link_delay_ms)
    }

    /// Computes the one-way delay to and from the clients at `address`.
    pub fn compute_client_delay(&self, address: IpAddr) -> Duration {
        let number = match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        match self.client_delay_ms {
            None => Duration::ZERO,
            Some(ClientDelay::Fixed(delay_ms)) => Duration::from_millis(delay_ms),
            Some(ClientDelay::Range(min_ms, max_ms)) => self.compute_delay(Endpoint::Client(number), min_ms, max_ms),
        }
    }

    fn compute_delay(&self, peer: Endpoint, min_ms: u64, max_ms: u64) -> Duration {
        let delays = LinkDelays { model: self.link_model, seed: self.seed, min_ms, max_ms };
        Duration::from_millis(delays.compute_delay_ms(Endpoint::Node(self.node_index), peer))
    }
}

/// The content of the partition file. The default cuts nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Partition {
    /// Groups of node indices. Links between groups are cut, and a node in no group reaches all.
    pub groups: Vec<BTreeSet<u32>>,
    /// Cuts only what a group sends to the groups after it.
    pub is_one_way: bool,
}

impl Partition {
    /// Returns whether bytes from `sender_index` to `receiver_index` are held back.
    pub fn is_cut(&self, sender_index: u32, receiver_index: u32) -> bool {
        let find_group = |index| self.groups.iter().position(|group| group.contains(&index));
        find_group(sender_index)
            .zip(find_group(receiver_index))
            .is_some_and(|(sender, receiver)| sender < receiver || (sender > receiver && !self.is_one_way))
    }
}

/// Applies a [`FaultConfig`] to connections.
pub(crate) struct FaultInjector {
    config: FaultConfig,
    partition: RwLock<Partition>,
    access_link: Arc<AccessLink>,
}

impl FaultInjector {
    /// Reads the partition file now, and again periodically for as long as the injector is in use.
    pub fn start(config: FaultConfig) -> Arc<Self> {
        let injector = Arc::new(Self { config, partition: RwLock::default(), access_link: Arc::default() });
        injector.override_link_rate(None);
        injector.reload_partition();
        let weak_injector = Arc::downgrade(&injector);
        tokio::spawn(async move {
            while weak_injector.upgrade().map(|injector| injector.reload_partition()).is_some() {
                tokio::time::sleep(PARTITION_POLL_INTERVAL).await;
            }
        });
        injector
    }

    /// Sets the link rate, or restores the configured one if `bytes_per_second` is `None`.
    pub fn override_link_rate(&self, bytes_per_second: Option<NonZeroU64>) {
        let configured_rate =
            self.config.link_rate_mbit.and_then(|mbit| NonZeroU64::new(u64::from(mbit.get()) * 125_000));
        self.access_link.set_rate(bytes_per_second.or(configured_rate));
    }

    fn reload_partition(&self) {
        let partition = match std::fs::read(&self.config.partition_file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Partition::default()),
            content => content.and_then(|content| Ok(serde_json::from_slice(&content)?)),
        };
        match partition {
            Ok(partition) => *self.partition.write() = partition,
            Err(error) => tracing::warn!(%error, path = ?self.config.partition_file, "cannot read the partition file"),
        }
    }

    fn is_cut_from(&self, peer_index: u32) -> bool {
        self.partition.read().is_cut(peer_index, self.config.node_index)
    }

    /// Applies the faults of the link to node `peer_index` to `stream`.
    pub fn wrap_stream<S: AsyncRead + AsyncWrite + Unpin>(
        self: Arc<Self>,
        stream: S,
        peer_index: u32,
    ) -> DelayedStream<PacedStream<S>> {
        DelayedStream::new(PacedStream::new(stream, self.access_link.clone()), self, peer_index)
    }
}

/// Returns the peer's node index if both ends of a new connection have one.
///
/// A dialer with `faults` sends its index before the handshake, and every listener answers that. Any other dialer
/// starts the handshake at once.
pub(crate) async fn exchange_node_indices<S: AsyncRead + AsyncWrite + Unpin>(
    stream: &mut CountedStream<S>,
    faults: Option<&FaultInjector>,
    is_dialer: bool,
) -> io::Result<Option<u32>> {
    const HANDSHAKE_PREFIX: [u8; 4] = *b"\x13/mu";
    const NO_INDEX: [u8; 4] = [u8::MAX; 4];
    let (own_index, mut peer_index) = (faults.map_or(NO_INDEX, |it| it.config.node_index.to_le_bytes()), NO_INDEX);
    if !is_dialer {
        stream.read_exact(&mut peer_index).await?;
        if [HANDSHAKE_PREFIX, crate::link::DATA_PREFIX].contains(&peer_index) {
            stream.unread_bytes.extend(peer_index);
            return Ok(None);
        }
        stream.write_all(&own_index).await?;
    } else if faults.is_some() {
        stream.write_all(&own_index).await?;
        stream.read_exact(&mut peer_index).await?;
    }
    Ok((own_index != NO_INDEX && peer_index != NO_INDEX).then(|| u32::from_le_bytes(peer_index)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_way_partition_cuts_only_toward_later_groups() {
        let mut partition = Partition { groups: vec![[0, 1].into(), [2].into()], is_one_way: false };
        assert!(partition.is_cut(0, 2) && partition.is_cut(2, 0));
        assert!(!partition.is_cut(0, 1) && !partition.is_cut(0, 3));
        partition.is_one_way = true;
        assert!(partition.is_cut(0, 2) && !partition.is_cut(2, 0));
    }
}
