//! The task that owns the libp2p swarm: it relays gossip, dials peers and closes connections.

mod dialer;
mod maintenance;

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::StreamExt;
use libp2p::connection_limits::{self, ConnectionLimits};
use libp2p::core::upgrade::Version;
use libp2p::swarm::{self, NetworkBehaviour, SwarmEvent};
use libp2p::{PeerId, Swarm, gossipsub, noise};
use rand::seq::IteratorRandom;
use tokio::sync::{mpsc, oneshot};
use tokio::time::MissedTickBehavior;
use zinvault_config::address::AddressPolicy;
use zinvault_ledger::crypto::PublicKey;

use crate::address_book::MAX_EXCHANGED_PEER_COUNT;
use crate::gossip::{VerdictReport, build_gossip};
use crate::link::{ControlMessage, Link, LinkBehaviour};
use crate::network::Shared;
use crate::rate_limit::TokenBucket;
use crate::topic_filter::TopicFilter;
use crate::transport::{build_transport, to_multiaddr, to_public_key};
use crate::{GossipValidation, InboundMessage, NetworkConfig, Topic, Verdict};
use dialer::Dialer;

/// Both sides may dial at once, and again after a restart that left the old connections half open.
const MAX_CONNECTIONS_PER_PEER: u32 = 4;

/// What a [`crate::PeerNetwork`] handle asks of the service.
pub(crate) enum Command {
    Publish(Topic, Vec<u8>),
    Connect(PublicKey, Option<LinkWaiter>),
}

/// Something that waits for a connection.
pub(crate) enum LinkWaiter {
    Message(Bytes),
    Request(oneshot::Sender<Arc<Link>>),
}

#[derive(NetworkBehaviour)]
struct Behaviour {
    // A behaviour that may deny a connection precedes those that keep state about it.
    limits: connection_limits::Behaviour,
    links: LinkBehaviour,
    filtered: TopicFilter,
}

struct ConnectedPeer {
    key: PublicKey,
    gossip_rate_limit: TokenBucket,
}

pub(crate) struct Service {
    config: NetworkConfig,
    shared: Arc<Shared>,
    swarm: Swarm<Behaviour>,
    dialer: Dialer,
    peers: HashMap<PeerId, ConnectedPeer>,
    /// The length of each gossip message that awaits its verdict.
    unvalidated_lengths: HashMap<gossipsub::MessageId, usize>,
}

impl Service {
    pub fn listen(
        config: NetworkConfig,
        peer_id: PeerId,
        noise: noise::Config,
        shared: Arc<Shared>,
    ) -> io::Result<Self> {
        let transport = build_transport(noise.with_prologue(config.network_id.0.to_vec()), shared.clone());
        // Maintenance enforces `max_connection_count` by eviction, so that strangers cannot lock operators out.
        let hard_limit = u32::try_from(config.max_connection_count.saturating_mul(2)).ok();
        let limits = ConnectionLimits::default()
            .with_max_established_incoming(hard_limit)
            .with_max_established_per_peer(Some(MAX_CONNECTIONS_PER_PEER));
        let behaviour = Behaviour {
            limits: connection_limits::Behaviour::new(limits),
            links: LinkBehaviour::new(shared.clone(), config.max_connection_count),
            filtered: TopicFilter { gossip: build_gossip(&config.topics, config.time_unit), shared: shared.clone() },
        };
        let swarm_config =
            swarm::Config::with_tokio_executor().with_substream_upgrade_protocol_override(Version::V1Lazy);
        let mut swarm = Swarm::new(transport, behaviour, peer_id, swarm_config);
        swarm.listen_on(to_multiaddr(config.listen_address)).map_err(io::Error::other)?;
        // libp2p's IPv6 sockets accept only IPv6.
        if config.listen_address.ip() == Ipv6Addr::UNSPECIFIED {
            let ipv4_address = (Ipv4Addr::UNSPECIFIED, config.listen_address.port()).into();
            swarm.listen_on(to_multiaddr(ipv4_address)).map_err(io::Error::other)?;
        }
        let dialer =
            Dialer::new(AddressPolicy::new(config.founder_addresses.clone(), config.bootstrap_addresses.clone()));
        Ok(Self { config, shared, swarm, dialer, peers: HashMap::new(), unvalidated_lengths: HashMap::new() })
    }

    pub async fn run(mut self, mut commands: mpsc::Receiver<Command>) {
        let (report_sender, mut reports) = mpsc::unbounded_channel();
        let mut maintenance_timer = tokio::time::interval(self.shared.timing.heartbeat_interval / 4);
        maintenance_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                command = commands.recv() => match command {
                    Some(Command::Publish(topic, body)) => self.publish_message(topic, body),
                    Some(Command::Connect(peer, waiter)) => self.connect_peer(peer, waiter),
                    None => return,
                },
                Some(report) = reports.recv() => {
                    self.apply_verdict(report);
                    std::iter::from_fn(|| reports.try_recv().ok()).for_each(|report| self.apply_verdict(report));
                }
                event = self.swarm.select_next_some() => self.handle_swarm_event(event, &report_sender),
                Some((target, address)) = self.dialer.lookups.next() => self.dial_address(target, address),
                _ = maintenance_timer.tick() => self.maintain_connections(),
            }
            // libp2p's channels do not yield to the runtime.
            tokio::task::coop::consume_budget().await;
        }
    }

    fn publish_message(&mut self, topic: Topic, body: Vec<u8>) {
        self.shared.offered_gossip_bytes.fetch_add(body.len() as u64, Ordering::Relaxed);
        match self.swarm.behaviour_mut().filtered.gossip.publish(topic.to_gossipsub(), body) {
            Ok(_) | Err(gossipsub::PublishError::Duplicate) => {}
            Err(error) => {
                tracing::debug!(?topic, %error, "cannot publish a message");
                self.shared.count_outbound_message(false);
            }
        }
    }

    fn apply_verdict(&mut self, (message_id, source, verdict): VerdictReport) {
        if let (Some(length), Verdict::Accept) = (self.unvalidated_lengths.remove(&message_id), verdict) {
            self.shared.offered_gossip_bytes.fetch_add(length as u64, Ordering::Relaxed);
        }
        let gossip = &mut self.swarm.behaviour_mut().filtered.gossip;
        let was_cached = gossip.report_message_validation_result(&message_id, &source, verdict.into());
        if !was_cached && verdict == Verdict::Accept {
            let expired_count = self.shared.statistics.expired_gossip_count.fetch_add(1, Ordering::Relaxed) + 1;
            if expired_count.is_power_of_two() {
                tracing::warn!(expired_count, "gossip was validated too late to be relayed; the node is overloaded");
            }
        }
        // The sender may have disconnected since.
        if verdict == Verdict::Reject
            && let Some(peer) = to_public_key(&source)
        {
            self.shared.penalize_peer(peer, false);
        }
    }

    fn handle_swarm_event(
        &mut self,
        event: SwarmEvent<BehaviourEvent>,
        reports: &mpsc::UnboundedSender<VerdictReport>,
    ) {
        match event {
            SwarmEvent::Behaviour(BehaviourEvent::Filtered(gossipsub::Event::Message {
                propagation_source,
                message_id,
                message,
            })) => {
                self.unvalidated_lengths.insert(message_id.clone(), message.data.len());
                let validation = GossipValidation::new(message_id, propagation_source, reports.clone());
                self.receive_gossip(&propagation_source, message, validation);
            }
            SwarmEvent::Behaviour(BehaviourEvent::Links(link)) => self.add_link(link),
            SwarmEvent::OutgoingConnectionError { connection_id, error, .. } => {
                self.report_dial_error(&error);
                self.finish_dial(connection_id, false);
            }
            SwarmEvent::ConnectionClosed { peer_id, num_established: 0, cause, .. } => {
                if let Some(peer) = self.peers.remove(&peer_id) {
                    tracing::debug!(peer = %peer.key, ?cause, "disconnected");
                }
            }
            SwarmEvent::ListenerError { error, .. } => tracing::warn!(%error, "cannot accept a peer's connection"),
            _ => {}
        }
    }

    fn receive_gossip(&mut self, source: &PeerId, message: gossipsub::Message, validation: GossipValidation) {
        let (Some(peer), Some(topic)) = (self.peers.get_mut(source), Topic::from_hash(&message.topic)) else {
            return;
        };
        // The message is still delivered: gossipsub has marked it as seen and will drop the honest copies.
        if !peer.gossip_rate_limit.consume_message(message.data.len()).is_zero() {
            self.shared.penalize_peer(peer.key, true);
        }
        let (body, received_at) = (message.data.into(), std::time::Instant::now());
        let message = InboundMessage { peer: peer.key, body, validation: Some(validation), received_at };
        self.shared.deliver_message(Some(topic), message);
    }

    fn add_link(&mut self, link: Arc<Link>) {
        tracing::debug!(peer = %link.peer, "connected");
        self.shared.has_foreign_peers.store(false, Ordering::Relaxed);
        link.send_control(&self.build_hello());
        if self.swarm.is_connected(&link.peer_id) {
            let gossip_rate_limit = TokenBucket::for_gossip(self.config.max_gossip_bytes_per_second);
            self.peers.entry(link.peer_id).or_insert(ConnectedPeer { key: link.peer, gossip_rate_limit });
        }
        self.shared.address_book.lock().record_connection(&link.peer);
        // A peer above its own limit may close the link before the next maintenance.
        if self.shared.address_book.lock().is_operator(&link.peer) {
            self.shared.contact_times.lock().insert(link.peer, std::time::Instant::now());
        }
        // Finishing the dial at the swarm's earlier `ConnectionEstablished` would allow a second one in between.
        self.finish_dial(link.connection_id, true);
        self.release_waiters(&link.peer, Some(&link));
        self.shared.links.write().entry(link.peer).or_default().push(link);
    }

    fn build_hello(&self) -> ControlMessage {
        let responsive_peers = self.shared.list_responsive_peers().into_iter();
        let address_book = self.shared.address_book.lock();
        let entries = responsive_peers.filter_map(|peer| Some((peer, address_book.get_address(&peer)?.clone())));
        let peers = entries.choose_multiple(&mut rand::rng(), MAX_EXCHANGED_PEER_COUNT);
        ControlMessage::Hello { advertise_address: self.config.advertise_address.clone(), peers }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        // Links and the shared state refer to each other.
        self.shared.links.write().drain().flat_map(|(_, links)| links).for_each(|link| link.close());
    }
}
