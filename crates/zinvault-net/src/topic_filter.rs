//! Gossipsub behind a filter of topics.
//!
//! Gossipsub caches a message of a topic that it has not subscribed to and reports nothing, so such messages would
//! escape the rate limit. It also stores the name of every topic to which a peer subscribes.

use std::sync::Arc;
use std::task::{Context, Poll};

use libp2p::core::Endpoint;
use libp2p::core::transport::PortUse;
use libp2p::swarm::behaviour::ConnectionEstablished;
use libp2p::swarm::{
    ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, THandler, THandlerInEvent, THandlerOutEvent, ToSwarm,
};
use libp2p::{Multiaddr, PeerId, gossipsub};

use crate::Topic;
use crate::network::Shared;
use crate::transport::to_public_key;

type HandlerEvent = THandlerOutEvent<gossipsub::Behaviour>;

pub(crate) struct TopicFilter {
    pub gossip: gossipsub::Behaviour,
    pub shared: Arc<Shared>,
}

impl NetworkBehaviour for TopicFilter {
    type ConnectionHandler = THandler<gossipsub::Behaviour>;
    type ToSwarm = gossipsub::Event;

    fn on_connection_handler_event(&mut self, peer_id: PeerId, id: ConnectionId, mut event: HandlerEvent) {
        if let HandlerEvent::Message { rpc, .. } = &mut event {
            // A later release may subscribe to further topics, but sends their messages only to other subscribers.
            rpc.subscriptions.retain(|subscription| Topic::from_hash(&subscription.topic_hash).is_some());
            for _ in rpc.messages.extract_if(.., |message| self.gossip.topics().all(|topic| *topic != message.topic)) {
                to_public_key(&peer_id).into_iter().for_each(|peer| self.shared.penalize_peer(peer, false));
            }
        }
        self.gossip.on_connection_handler_event(peer_id, id, event);
    }

    fn handle_established_inbound_connection(
        &mut self,
        id: ConnectionId,
        peer_id: PeerId,
        local_address: &Multiaddr,
        remote_address: &Multiaddr,
    ) -> Result<THandler<Self>, ConnectionDenied> {
        self.gossip.handle_established_inbound_connection(id, peer_id, local_address, remote_address)
    }

    fn handle_established_outbound_connection(
        &mut self,
        id: ConnectionId,
        peer_id: PeerId,
        address: &Multiaddr,
        role: Endpoint,
        port_use: PortUse,
    ) -> Result<THandler<Self>, ConnectionDenied> {
        self.gossip.handle_established_outbound_connection(id, peer_id, address, role, port_use)
    }

    fn on_swarm_event(&mut self, event: FromSwarm<'_>) {
        self.gossip.on_swarm_event(event);
        // Gossipsub sends its subscriptions only for a peer's first connection. They may have been lost with the closed
        // one, or the peer may have discarded them before it reconnected. This event only sends them again.
        if let FromSwarm::ConnectionClosed(closed) = event
            && closed.remaining_established > 0
        {
            self.gossip.on_swarm_event(FromSwarm::ConnectionEstablished(ConnectionEstablished {
                peer_id: closed.peer_id,
                connection_id: closed.connection_id,
                endpoint: closed.endpoint,
                failed_addresses: &[],
                other_established: 0,
            }));
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<ToSwarm<gossipsub::Event, THandlerInEvent<Self>>> {
        self.gossip.poll(context)
    }
}
