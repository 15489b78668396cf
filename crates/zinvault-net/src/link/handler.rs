//! The libp2p behaviour that gives each connection a [`Link`] and hands it streams.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use libp2p::core::Endpoint;
use libp2p::core::transport::PortUse;
use libp2p::core::upgrade::ReadyUpgrade;
use libp2p::swarm::handler::ConnectionEvent;
use libp2p::swarm::{
    ConnectionClosed, ConnectionDenied, ConnectionHandler, ConnectionHandlerEvent, ConnectionId, FromSwarm,
    ListenFailure, NetworkBehaviour, SubstreamProtocol, ToSwarm,
};
use libp2p::{Multiaddr, PeerId, Stream, StreamProtocol};
use tokio::sync::{mpsc, oneshot};
use zinvault_ledger::crypto::PublicKey;

use super::Link;
use crate::config::HANDSHAKE_TIMEOUT;
use crate::network::Shared;
use crate::source_limits::{SourceSlots, parse_source};
use crate::transport::{to_public_key, to_socket_address};

pub(crate) const STREAM_PROTOCOL: StreamProtocol = StreamProtocol::new("/zinvault/link/1");
/// Allows one source address 8 concurrent handshakes, however low `max_connection_count` is.
const MIN_HANDSHAKE_SLOT_COUNT: usize = 64;

/// Receives a newly opened stream.
pub(super) type StreamRequest = oneshot::Sender<Stream>;

/// Emits the link of each new connection.
pub(crate) struct LinkBehaviour {
    shared: Arc<Shared>,
    new_links: VecDeque<Arc<Link>>,
    handshake_slots: SourceSlots,
    /// For sources that operators are known to use, so that strangers cannot keep those from connecting.
    reserved_handshake_slots: SourceSlots,
    /// The source of each operator's last connection.
    operator_sources: HashMap<PublicKey, IpAddr>,
    /// For the inbound connections of peers that are no operators. The rest of the hard limit is for operators.
    stranger_slots: SourceSlots,
}

impl LinkBehaviour {
    pub fn new(shared: Arc<Shared>, max_connection_count: usize) -> Self {
        Self {
            shared,
            new_links: VecDeque::new(),
            handshake_slots: SourceSlots::new(max_connection_count.max(MIN_HANDSHAKE_SLOT_COUNT), 8),
            reserved_handshake_slots: SourceSlots::new(max_connection_count.max(MIN_HANDSHAKE_SLOT_COUNT), 8),
            operator_sources: HashMap::new(),
            stranger_slots: SourceSlots::new(max_connection_count.saturating_mul(3) / 2, 1),
        }
    }

    fn is_operator_source(&self, source: IpAddr) -> bool {
        self.operator_sources.values().any(|&known| known == source)
            || self.shared.address_book.lock().is_recorded_source(source)
    }

    fn release_handshake_slot(&mut self, id: ConnectionId) {
        self.handshake_slots.release_slot(id);
        self.reserved_handshake_slots.release_slot(id);
    }

    fn create_handler(
        &mut self,
        id: ConnectionId,
        peer_id: PeerId,
        remote_address: &Multiaddr,
        endpoint: Endpoint,
    ) -> Result<LinkHandler, ConnectionDenied> {
        let peer = to_public_key(&peer_id).ok_or_else(|| ConnectionDenied::new("the peer's key is not Ed25519"))?;
        if self.shared.address_book.lock().is_banned(&peer) {
            return Err(ConnectionDenied::new("the peer is banned"));
        }
        if self.shared.address_book.lock().is_operator(&peer) {
            self.operator_sources.extend(parse_source(remote_address).map(|source| (peer, source)));
        }
        let (sender, stream_requests) = mpsc::unbounded_channel();
        let dial_address = to_socket_address(remote_address).filter(|_| endpoint.is_dialer());
        let link = Link::new(self.shared.clone(), peer, peer_id, id, dial_address, sender);
        self.new_links.push_back(link.clone());
        Ok(LinkHandler { link, stream_requests })
    }
}

impl NetworkBehaviour for LinkBehaviour {
    type ConnectionHandler = LinkHandler;
    type ToSwarm = Arc<Link>;

    fn handle_pending_inbound_connection(
        &mut self,
        id: ConnectionId,
        _: &Multiaddr,
        remote_address: &Multiaddr,
    ) -> Result<(), ConnectionDenied> {
        match self.handshake_slots.take_slot(id, remote_address) {
            Err(_) if parse_source(remote_address).is_some_and(|source| self.is_operator_source(source)) => {
                self.reserved_handshake_slots.take_slot(id, remote_address)
            }
            result => result,
        }
    }

    fn handle_established_inbound_connection(
        &mut self,
        id: ConnectionId,
        peer_id: PeerId,
        _: &Multiaddr,
        remote_address: &Multiaddr,
    ) -> Result<LinkHandler, ConnectionDenied> {
        self.release_handshake_slot(id);
        if !to_public_key(&peer_id).is_some_and(|peer| self.shared.address_book.lock().is_operator(&peer)) {
            self.stranger_slots.take_slot(id, remote_address)?;
        }
        self.create_handler(id, peer_id, remote_address, Endpoint::Listener)
    }

    fn handle_established_outbound_connection(
        &mut self,
        id: ConnectionId,
        peer_id: PeerId,
        remote_address: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<LinkHandler, ConnectionDenied> {
        self.create_handler(id, peer_id, remote_address, Endpoint::Dialer)
    }

    fn on_swarm_event(&mut self, event: FromSwarm<'_>) {
        if let FromSwarm::ListenFailure(ListenFailure { connection_id, .. })
        | FromSwarm::ConnectionClosed(ConnectionClosed { connection_id, .. }) = event
        {
            self.release_handshake_slot(connection_id);
            self.stranger_slots.release_slot(connection_id);
        }
    }

    fn on_connection_handler_event(&mut self, _: PeerId, _: ConnectionId, event: Infallible) {
        match event {}
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Arc<Link>, Infallible>> {
        self.new_links.pop_front().map_or(Poll::Pending, |link| Poll::Ready(ToSwarm::GenerateEvent(link)))
    }
}

/// Lives as long as its connection.
pub(crate) struct LinkHandler {
    link: Arc<Link>,
    /// Gets at most one request for each kind of stream.
    stream_requests: mpsc::UnboundedReceiver<StreamRequest>,
}

impl Drop for LinkHandler {
    fn drop(&mut self) {
        self.link.close();
    }
}

fn build_upgrade<T>(info: T) -> SubstreamProtocol<ReadyUpgrade<StreamProtocol>, T> {
    SubstreamProtocol::new(ReadyUpgrade::new(STREAM_PROTOCOL), info).with_timeout(HANDSHAKE_TIMEOUT)
}

impl ConnectionHandler for LinkHandler {
    type FromBehaviour = Infallible;
    type ToBehaviour = Infallible;
    type InboundProtocol = ReadyUpgrade<StreamProtocol>;
    type OutboundProtocol = ReadyUpgrade<StreamProtocol>;
    type InboundOpenInfo = ();
    type OutboundOpenInfo = StreamRequest;

    fn listen_protocol(&self) -> SubstreamProtocol<Self::InboundProtocol> {
        build_upgrade(())
    }

    /// The service decides when a connection closes.
    fn connection_keep_alive(&self) -> bool {
        true
    }

    fn poll(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<ConnectionHandlerEvent<Self::OutboundProtocol, StreamRequest, Infallible>> {
        let Poll::Ready(Some(request)) = self.stream_requests.poll_recv(context) else {
            return Poll::Pending;
        };
        Poll::Ready(ConnectionHandlerEvent::OutboundSubstreamRequest { protocol: build_upgrade(request) })
    }

    fn on_behaviour_event(&mut self, event: Infallible) {
        match event {}
    }

    fn on_connection_event(
        &mut self,
        event: ConnectionEvent<'_, Self::InboundProtocol, Self::OutboundProtocol, (), StreamRequest>,
    ) {
        match event {
            ConnectionEvent::FullyNegotiatedInbound(inbound) => {
                self.link.spawn_task(self.link.clone().serve_stream(inbound.protocol));
            }
            ConnectionEvent::FullyNegotiatedOutbound(outbound) => drop(outbound.info.send(outbound.protocol)),
            // A failed outbound stream drops its request, which closes the link.
            _ => {}
        }
    }
}
