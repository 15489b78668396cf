//! Outbound connections: name resolution, dials in progress, and what waits for them.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{ConnectionId, DialError};
use rand::seq::IteratorRandom;
use zinvault_config::address::AddressPolicy;
use zinvault_ledger::crypto::PublicKey;

use super::{LinkWaiter, Service};
use crate::link::Link;
use crate::transport::{to_multiaddr, to_peer_id};

/// Messages and requests that may wait for one dial. Further ones fail at once.
const MAX_WAITER_COUNT: usize = 256;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum DialTarget {
    Peer(PublicKey),
    /// An address whose key is not known in advance.
    Bootstrap(String),
}

#[derive(Default)]
pub(super) struct Dialer {
    pub lookups: FuturesUnordered<BoxFuture<'static, (DialTarget, Option<SocketAddr>)>>,
    pub bootstrapped_at: Option<Instant>,
    warned_at: Option<Instant>,
    policy: Arc<AddressPolicy>,
    /// Targets that are being resolved or dialed.
    active_targets: HashSet<DialTarget>,
    dials: HashMap<ConnectionId, DialTarget>,
    waiters: HashMap<PublicKey, Vec<LinkWaiter>>,
}

impl Dialer {
    pub fn new(policy: AddressPolicy) -> Self {
        Self { policy: Arc::new(policy), ..Self::default() }
    }

    /// Resolves `address` and then dials it, unless that is already under way for `target`.
    pub fn start_dial(&mut self, target: DialTarget, address: String) {
        if self.active_targets.insert(target.clone()) {
            let policy = self.policy.clone();
            self.lookups.push(Box::pin(async move {
                let result = policy.resolve_address(&address).await;
                let addresses = result.inspect_err(|error| tracing::debug!(%error, ?address, "not dialing")).ok();
                (target, addresses.and_then(|addresses| addresses.into_iter().choose(&mut rand::rng())))
            }));
        }
    }
}

impl Service {
    /// Gives `waiter` a link to `peer`, now or after a dial.
    pub(super) fn connect_peer(&mut self, peer: PublicKey, waiter: Option<LinkWaiter>) {
        if let Some(waiter) = waiter {
            let waiters = self.dialer.waiters.entry(peer).or_default();
            waiters.push(waiter);
            waiters.truncate(MAX_WAITER_COUNT);
        }
        if let Some(link) = self.shared.find_link(&peer) {
            return self.release_waiters(&peer, Some(&link));
        }
        let address = self.shared.address_book.lock().get_dialable_address(&peer).cloned();
        if let Some(address) = address {
            self.dialer.start_dial(DialTarget::Peer(peer), address);
        } else {
            self.shared.address_book.lock().release_overlay_peer(&peer);
            self.release_waiters(&peer, None);
        }
    }

    pub(super) fn dial_address(&mut self, target: DialTarget, address: Option<SocketAddr>) {
        let options = address.map(to_multiaddr).and_then(|address| match &target {
            DialTarget::Peer(peer) => {
                // The swarm may still count a connection whose link has failed.
                let options = DialOpts::peer_id(to_peer_id(peer)?).condition(PeerCondition::Always);
                Some(options.addresses(vec![address]).allocate_new_port().build())
            }
            DialTarget::Bootstrap(_) => Some(DialOpts::unknown_peer_id().address(address).allocate_new_port().build()),
        });
        match options.map(|options| (options.connection_id(), self.swarm.dial(options))) {
            Some((connection_id, Ok(()))) => drop(self.dialer.dials.insert(connection_id, target)),
            _ => self.fail_dial(target),
        }
    }

    pub(super) fn finish_dial(&mut self, connection_id: ConnectionId, is_established: bool) {
        match self.dialer.dials.remove(&connection_id) {
            Some(target) if is_established => drop(self.dialer.active_targets.remove(&target)),
            Some(target) => self.fail_dial(target),
            None => {}
        }
    }

    /// Logs `error`. A node that has no peer at all warns, once in each idle timeout.
    pub(super) fn report_dial_error(&mut self, error: &DialError) {
        // The network id is the Noise prologue. libp2p erases the type of the resulting error.
        if format!("{error:?}").contains("Decrypt") {
            self.shared.has_foreign_peers.store(true, Ordering::Relaxed);
        }
        let is_due =
            self.dialer.warned_at.get_or_insert_with(Instant::now).elapsed() >= self.shared.timing.idle_timeout;
        if is_due && self.peers.is_empty() {
            self.dialer.warned_at = Some(Instant::now());
            tracing::warn!(%error, "no peer is reachable; check the network and the genesis file, or list a running node in p2p.bootstrap");
        } else {
            tracing::trace!(%error, "dial failed");
        }
    }

    fn fail_dial(&mut self, target: DialTarget) {
        self.dialer.active_targets.remove(&target);
        if let DialTarget::Peer(peer) = target {
            self.shared.address_book.lock().record_dial_failure(peer);
            self.release_waiters(&peer, None);
        }
    }

    /// Hands `link` to everything that waits for `peer`, or fails it.
    pub(super) fn release_waiters(&mut self, peer: &PublicKey, link: Option<&Arc<Link>>) {
        for waiter in self.dialer.waiters.remove(peer).into_iter().flatten() {
            match (waiter, link) {
                (LinkWaiter::Message(body), _) => {
                    self.shared.count_outbound_message(link.is_some_and(|link| link.send_message(body)));
                }
                (LinkWaiter::Request(sender), Some(link)) => drop(sender.send(link.clone())),
                (LinkWaiter::Request(_), None) => {}
            }
        }
    }
}
