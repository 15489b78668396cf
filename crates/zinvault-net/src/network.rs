//! The application's handle, and the state that it shares with the service and the links.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use libp2p::identity::Keypair;
use libp2p::noise;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use zinvault_ledger::crypto::{Keyring, PublicKey};

use crate::address_book::AddressBook;
use crate::bandwidth::{Bandwidth, Direction};
use crate::config::Timing;
use crate::faults::FaultInjector;
use crate::inbox::Inbox;
use crate::link::{DataContext, Link};
use crate::runtime::PeerRuntime;
use crate::service::{Command, LinkWaiter, Service};
use crate::socket::reserve_port;
use crate::{InboundMessage, InboundRequest, MAX_BODY_LENGTH, NetworkConfig, Protocol, RequestError, Topic};

/// Publications and dials that wait for the service. Further messages are dropped, and further requests wait.
const COMMAND_QUEUE_LENGTH: usize = 4096;

/// The listening socket could not be opened.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen for peers on {address}: {cause}")]
pub struct StartError {
    pub address: SocketAddr,
    pub cause: std::io::Error,
}

/// Counters since the start.
#[derive(Debug, Default)]
pub struct NetworkStatistics {
    /// All bytes read from sockets, gossip duplicates included.
    pub received_bytes: AtomicU64,
    pub sent_bytes: AtomicU64,
    /// The application adds the bytes of its HTTP clients, which count toward the bandwidth limits too.
    pub http_received_bytes: AtomicU64,
    pub http_sent_bytes: AtomicU64,
    /// Direct and gossip messages, without duplicates.
    pub received_message_count: AtomicU64,
    pub received_request_count: AtomicU64,
    /// Inbound messages and requests that found their queue full.
    pub dropped_inbound_count: AtomicU64,
    /// Outbound messages that found their queue full or their peer unreachable.
    pub dropped_outbound_count: AtomicU64,
    pub ban_count: AtomicU64,
    /// Accepted gossip that was not relayed, because it had left gossipsub's cache before its verdict.
    pub expired_gossip_count: AtomicU64,
}

pub(crate) struct Shared {
    pub timing: Timing,
    /// Each connected peer's links, oldest first. There are two after both sides dialed at once.
    pub links: RwLock<HashMap<PublicKey, Vec<Arc<Link>>>>,
    /// When each operator last had a responsive link, if that was within `silence_timeout`.
    pub contact_times: Mutex<HashMap<PublicKey, Instant>>,
    pub address_book: Mutex<AddressBook>,
    pub statistics: Arc<NetworkStatistics>,
    pub bandwidth: Bandwidth,
    /// The bytes of all gossip that this node has published or accepted for relaying.
    pub offered_gossip_bytes: Arc<AtomicU64>,
    /// A dial has failed the handshake of this network, and no connection has been made since.
    pub has_foreign_peers: AtomicBool,
    pub faults: Option<Arc<FaultInjector>>,
    pub data_context: DataContext,
    direct_inbox: Inbox<InboundMessage>,
    deferred_prefix: OnceLock<Vec<u8>>,
    deferred_inbox: Inbox<InboundMessage>,
    gossip_inboxes: [Inbox<InboundMessage>; Topic::ALL.len()],
    request_inboxes: [Inbox<(InboundRequest, OwnedSemaphorePermit)>; Protocol::ALL.len()],
}

impl Shared {
    /// Finds the newest open link, since an older one may lead to a process that has restarted.
    pub fn find_link(&self, peer: &PublicKey) -> Option<Arc<Link>> {
        self.links.read().get(peer)?.iter().rfind(|link| !link.is_closed()).cloned()
    }

    pub fn list_responsive_peers(&self) -> Vec<PublicKey> {
        let links = self.links.read();
        links.iter().filter(|(_, links)| links.iter().any(|link| link.is_responsive())).map(|(peer, _)| *peer).collect()
    }

    /// Queues a message of `topic`, or a direct message if that is `None`.
    pub fn deliver_message(&self, topic: Option<Topic>, message: InboundMessage) {
        self.statistics.received_message_count.fetch_add(1, Ordering::Relaxed);
        let is_deferred = self.deferred_prefix.get().is_some_and(|prefix| message.body.starts_with(prefix));
        let direct_inbox = if is_deferred { &self.deferred_inbox } else { &self.direct_inbox };
        let inbox = topic.map_or(direct_inbox, |topic| &self.gossip_inboxes[topic as usize]);
        if !inbox.push(message.peer, message.body.len(), message) {
            self.count_dropped_inbound();
        }
    }

    /// Queues `request`, and holds `permit` until the application takes it.
    pub fn deliver_request(&self, protocol: Protocol, request: InboundRequest, permit: OwnedSemaphorePermit) {
        self.statistics.received_request_count.fetch_add(1, Ordering::Relaxed);
        if !self.request_inboxes[protocol as usize].push(request.peer, request.body.len(), (request, permit)) {
            self.count_dropped_inbound();
        }
    }

    pub fn count_dropped_inbound(&self) {
        self.statistics.dropped_inbound_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn count_outbound_message(&self, is_queued: bool) {
        if !is_queued {
            self.statistics.dropped_outbound_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Counts an offense against `peer`, and closes its links if that bans it.
    pub fn penalize_peer(&self, peer: PublicKey, bans_at_once: bool) {
        let is_new_ban = self.address_book.lock().record_offense(peer, bans_at_once);
        if is_new_ban {
            tracing::warn!(%peer, "banning a peer that floods or sends invalid messages");
            self.statistics.ban_count.fetch_add(1, Ordering::Relaxed);
            self.links.read().get(&peer).into_iter().flatten().for_each(|link| link.close());
        }
    }
}

/// A handle to this node's connections. Peers are named by their transport key.
#[derive(Clone)]
pub struct PeerNetwork {
    shared: Arc<Shared>,
    commands: mpsc::Sender<Command>,
    local_key: PublicKey,
    listen_address: SocketAddr,
}

impl PeerNetwork {
    /// Opens the listening socket. Spawn the returned future, which serves the connections on threads of their own
    /// until it or the last handle is dropped.
    pub fn start(
        mut config: NetworkConfig,
        keyring: &Keyring,
    ) -> Result<(Self, impl Future<Output = ()> + Send + use<>), StartError> {
        let address = config.listen_address;
        let to_error = |cause| StartError { address, cause };
        let port_reservation = reserve_port(address).map_err(to_error)?;
        let listen_address = port_reservation.local_addr().map_err(to_error)?;
        config.listen_address = listen_address;
        let (local_key, timing) = (keyring.transport_public_key(), Timing::new(config.time_unit));
        let runtime = PeerRuntime::start("peers", 1).map_err(to_error)?;
        let data_runtime = PeerRuntime::start("peer-data", 2).map_err(to_error)?;
        let runtime_guard = runtime.handle().enter();
        let keypair = Keypair::ed25519_from_bytes(keyring.transport_secret()).expect("the secret has 32 bytes");
        let noise = noise::Config::new(&keypair).expect("an Ed25519 key can sign");
        let data_handle = data_runtime.handle().clone();
        let statistics = Arc::new(NetworkStatistics::default());
        let shared = Arc::new(Shared {
            timing,
            links: RwLock::default(),
            contact_times: Mutex::default(),
            address_book: Mutex::new(AddressBook::new(local_key, timing)),
            bandwidth: Bandwidth::new(statistics.clone()),
            statistics,
            offered_gossip_bytes: Arc::default(),
            has_foreign_peers: AtomicBool::new(false),
            faults: config.faults.clone().map(FaultInjector::start),
            data_context: DataContext::new(noise.clone(), &config.network_id, data_handle, config.max_connection_count),
            direct_inbox: Inbox::default(),
            deferred_prefix: OnceLock::new(),
            deferred_inbox: Inbox::default(),
            gossip_inboxes: Default::default(),
            request_inboxes: Default::default(),
        });
        let (commands, command_receiver) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let service =
            Service::listen(config, keypair.public().to_peer_id(), noise, shared.clone()).map_err(to_error)?;
        drop((runtime_guard, port_reservation));
        let service_future = async move {
            runtime.run_task(service.run(command_receiver)).await;
            drop(data_runtime);
        };
        Ok((Self { shared, commands, local_key, listen_address }, service_future))
    }

    /// Returns this node's transport key.
    pub fn local_key(&self) -> PublicKey {
        self.local_key
    }

    /// Returns the address of the listening socket.
    pub fn listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Returns the traffic counters.
    pub fn statistics(&self) -> &NetworkStatistics {
        &self.shared.statistics
    }

    /// Returns the limits on the node's traffic.
    pub fn bandwidth(&self) -> &Bandwidth {
        &self.shared.bandwidth
    }

    /// Gossips `body`. Bytes that were published or received during the last few seconds are not sent again.
    pub fn publish(&self, topic: Topic, body: Vec<u8>) {
        self.shared.count_outbound_message(self.commands.try_send(Command::Publish(topic, body)).is_ok());
    }

    /// Sends a direct message, dialing `peer` if necessary. The message is lost if the peer is unreachable.
    pub fn send(&self, peer: PublicKey, body: impl Into<Bytes>) {
        let body = body.into();
        let is_queued = body.len() <= MAX_BODY_LENGTH
            && match self.shared.find_link(&peer) {
                Some(link) => link.send_message(body),
                None => self.commands.try_send(Command::Connect(peer, Some(LinkWaiter::Message(body)))).is_ok(),
            };
        self.shared.count_outbound_message(is_queued);
    }

    /// Sends a request, dialing `peer` if necessary. `timeout` includes the dial, which takes two round trips more,
    /// and excludes the waits for this node's own bandwidth limits.
    pub async fn request(
        &self,
        peer: PublicKey,
        protocol: Protocol,
        body: impl Into<Bytes>,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let body = body.into();
        if body.len() > MAX_BODY_LENGTH {
            return Err(RequestError::TooLong { length: body.len() });
        }
        self.shared.bandwidth.wait_for_message(Direction::Outbound, protocol, body.len()).await;
        let exchange =
            async { self.obtain_link(peer).await.ok_or(RequestError::Unreachable)?.request(protocol, body).await };
        let response = tokio::time::timeout(timeout, exchange).await.unwrap_or(Err(RequestError::Timeout))?;
        self.shared.bandwidth.wait_for_message(Direction::Inbound, protocol, response.len()).await;
        Ok(response)
    }

    async fn obtain_link(&self, peer: PublicKey) -> Option<Arc<Link>> {
        if let Some(link) = self.shared.find_link(&peer) {
            return Some(link);
        }
        let (sender, receiver) = oneshot::channel();
        self.commands.send(Command::Connect(peer, Some(LinkWaiter::Request(sender)))).await.ok()?;
        receiver.await.ok()
    }

    /// Waits for the next gossip message of `topic`. Cancellation loses nothing.
    pub async fn next_gossip(&self, topic: Topic) -> InboundMessage {
        self.shared.gossip_inboxes[topic as usize].pop().await
    }

    /// Waits for the next direct message. Cancellation loses nothing.
    pub async fn next_direct_message(&self) -> InboundMessage {
        self.shared.direct_inbox.pop().await
    }

    /// Queues the direct messages that start with `prefix` for [`Self::next_deferred_message`], so that they do not
    /// wake the reader of the others. Only the first call counts.
    pub fn defer_direct_messages(&self, prefix: Vec<u8>) {
        self.shared.deferred_prefix.get_or_init(|| prefix);
    }

    /// Waits for the next deferred direct message. Cancellation loses nothing.
    pub async fn next_deferred_message(&self) -> InboundMessage {
        self.shared.deferred_inbox.pop().await
    }

    /// Waits for the next request of `protocol`. Several tasks may wait, and cancellation loses nothing.
    pub async fn next_request(&self, protocol: Protocol) -> InboundRequest {
        self.shared.request_inboxes[protocol as usize].pop().await.0
    }

    /// Starts to dial `peer` unless it is connected. The connection closes again when it stays unused.
    pub fn connect(&self, peer: PublicKey) {
        if self.shared.find_link(&peer).is_none() {
            let _ = self.commands.try_send(Command::Connect(peer, None));
        }
    }

    /// Returns whether bytes currently flow to and from `peer`. A frozen or cut-off peer is not connected.
    pub fn is_connected(&self, peer: &PublicKey) -> bool {
        self.shared.links.read().get(peer).is_some_and(|links| links.iter().any(|link| link.is_responsive()))
    }

    /// Returns whether `peer` is connected, or is an operator that was within the last 2.5 time units.
    ///
    /// With a [`Self::connect`] in each time unit, this holds for any number of operators, whatever the connection limit.
    pub fn was_recently_connected(&self, peer: &PublicKey) -> bool {
        self.is_connected(peer) || self.shared.contact_times.lock().contains_key(peer)
    }

    /// Returns the least of the last few round trips to `peer`, which excludes time in queues.
    ///
    /// It is `None` without a connection, during a connection's first round trips, and for a peer of link revision 1.
    pub fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.shared.links.read().get(peer)?.iter().rev().find_map(|link| link.get_round_trip())
    }

    /// Returns the [`crate::LINK_REVISION`] of a connected `peer`, once its first message has arrived.
    pub fn get_link_revision(&self, peer: &PublicKey) -> Option<u64> {
        self.shared.links.read().get(peer)?.iter().rev().find_map(|link| link.get_peer_revision())
    }

    /// Counts the open data connections to all peers.
    pub fn count_data_connections(&self) -> usize {
        self.shared.links.read().values().flatten().map(|link| link.count_data_connections()).sum()
    }

    /// Lists the peers for which [`Self::is_connected`] holds, in no particular order.
    pub fn list_peers(&self) -> Vec<PublicKey> {
        self.shared.list_responsive_peers()
    }

    /// Returns whether this node has no peer, and has reached nodes with a different network id.
    pub fn has_only_foreign_peers(&self) -> bool {
        self.shared.has_foreign_peers.load(Ordering::Relaxed) && self.shared.links.read().is_empty()
    }

    /// Replaces the operators' addresses (`host:port`).
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = (PublicKey, String)>) {
        let addresses = addresses.into_iter().collect();
        self.shared.address_book.lock().set_recorded_addresses(addresses);
    }

    /// Replaces the peers to which connections are kept open and restored.
    pub fn set_pinned_peers(&self, peers: impl IntoIterator<Item = PublicKey>) {
        let peers = peers.into_iter().collect();
        self.shared.address_book.lock().set_pinned_peers(peers);
    }

    /// Replaces the operators to which a data connection is kept open, so that no long frame waits for a handshake.
    ///
    /// It applies to peers that are connected. Other operators get data connections on demand.
    pub fn set_data_peers(&self, peers: impl IntoIterator<Item = PublicKey>) {
        let peers = peers.into_iter().collect();
        self.shared.address_book.lock().set_data_peers(peers);
    }

    /// Limits a devnet node's traffic with all peers to `bytes_per_second` each way. `None` restores the configured rate.
    pub fn set_emulated_link_rate(&self, bytes_per_second: Option<NonZeroU64>) {
        self.shared.faults.iter().for_each(|faults| faults.override_link_rate(bytes_per_second));
    }

    /// Counts an invalid direct message or request against `peer`. A burst of them causes a temporary ban.
    pub fn report_misbehavior(&self, peer: PublicKey) {
        self.shared.penalize_peer(peer, false);
    }
}
