//! Settings of the network layer, and the timeouts that follow from the time unit.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use zinvault_ledger::ids::NetworkId;

use crate::Topic;
use crate::faults::FaultConfig;

/// A handshake takes three round trips, and a link may have a delay of 2 s.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

/// What [`crate::PeerNetwork::start`] needs.
#[derive(Debug, Clone)]
pub struct NetworkConfig {
    /// Nodes of different networks fail the handshake.
    pub network_id: NetworkId,
    pub listen_address: SocketAddr,
    /// The `host:port` that peers pass on to others. `None` keeps this node out of peer exchange.
    pub advertise_address: Option<String>,
    /// `host:port` of nodes to ask for further peers.
    pub bootstrap_addresses: Vec<String>,
    /// `host:port` of the founders. These and `bootstrap_addresses` decide which private addresses are dialed.
    pub founder_addresses: Vec<String>,
    /// Above this count, the least recently used connections that this node does not need are closed.
    pub max_connection_count: usize,
    /// The gossip that this node receives and relays.
    pub topics: Vec<Topic>,
    /// A peer whose gossip exceeds this rate after a burst of 64 MiB is banned. `None` is 32 MiB a second.
    pub max_gossip_bytes_per_second: Option<NonZeroU32>,
    /// The unit of every timeout.
    pub time_unit: Duration,
    pub faults: Option<FaultConfig>,
}

/// Intervals and timeouts. The comments give their values for 10 s blocks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    /// Between two heartbeats on a connection, and the cap of the reconnect back-off (2.5 s).
    pub heartbeat_interval: Duration,
    /// The silence after which a peer counts as not connected (7.5 s).
    pub unresponsive_timeout: Duration,
    /// The silence after which a connection is closed (25 s).
    pub silence_timeout: Duration,
    /// How long an unused connection that neither side needs stays open (90 s), which outlasts a spot check period.
    pub idle_timeout: Duration,
    /// How long a misbehaving peer is refused (60 s).
    pub ban_duration: Duration,
}

impl Timing {
    pub fn new(time_unit: Duration) -> Self {
        let heartbeat_interval = (time_unit / 4).max(Duration::from_millis(500));
        Self {
            heartbeat_interval,
            unresponsive_timeout: heartbeat_interval * 3,
            silence_timeout: heartbeat_interval * 10,
            idle_timeout: heartbeat_interval * 36,
            ban_duration: heartbeat_interval * 24,
        }
    }
}
