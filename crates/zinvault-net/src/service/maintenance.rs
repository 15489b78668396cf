//! The periodic pass over all connections: heartbeats, timeouts, the connection limit and new dials.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use libp2p::PeerId;
use rand::seq::IndexedRandom;

use super::Service;
use super::dialer::DialTarget;
use crate::link::Link;

/// With fewer responsive peers than this, a node turns to its bootstrap addresses and to exchanged peers.
const MIN_PEER_COUNT: usize = 4;

impl Service {
    pub(super) fn maintain_connections(&mut self) {
        self.update_contact_times();
        let needed_peers = self.shared.address_book.lock().select_needed_peers();
        let mesh_peers: HashSet<PeerId> = self.swarm.behaviour().filtered.gossip.all_mesh_peers().copied().collect();
        let timing = self.shared.timing;
        let mut evictable_links = Vec::new();
        let mut link_count = 0;
        for links in self.shared.links.read().values() {
            for (index, link) in links.iter().enumerate() {
                let is_newest = index + 1 == links.len();
                let is_needed = is_newest && (needed_peers.contains(&link.peer) || mesh_peers.contains(&link.peer_id));
                let is_idle = !is_needed && !link.is_needed_by_peer() && link.idle_duration() > timing.idle_timeout;
                if is_idle || link.silence_duration() > timing.silence_timeout {
                    link.close();
                    continue;
                }
                link.send_heartbeat(is_needed);
                link.maintain_data_connections(is_newest);
                link_count += 1;
                if !is_needed {
                    evictable_links.push(link.clone());
                }
            }
        }
        self.evict_links(evictable_links, link_count);
        self.remove_closed_links();
        needed_peers.into_iter().for_each(|peer| self.connect_peer(peer, None));
        self.discover_peers();
    }

    fn update_contact_times(&self) {
        let mut peers = self.shared.list_responsive_peers();
        peers.retain(|peer| self.shared.address_book.lock().is_operator(peer));
        let (mut contact_times, now) = (self.shared.contact_times.lock(), Instant::now());
        contact_times.extend(peers.into_iter().map(|peer| (peer, now)));
        contact_times.retain(|_, time| now - *time < self.shared.timing.silence_timeout);
    }

    /// Closes links above the limit: strangers before operators, and the least recently used first.
    fn evict_links(&self, mut links: Vec<Arc<Link>>, link_count: usize) {
        let excess_count = link_count.saturating_sub(self.config.max_connection_count);
        if excess_count > 0 {
            let address_book = self.shared.address_book.lock();
            links.sort_by_cached_key(|link| (!address_book.is_operator(&link.peer), link.idle_duration()));
            links.iter().rev().take(excess_count).for_each(|link| link.close());
        }
    }

    fn remove_closed_links(&mut self) {
        self.shared.links.write().retain(|_, links| {
            for link in links.extract_if(.., |link| link.is_closed()) {
                self.swarm.close_connection(link.connection_id);
            }
            !links.is_empty()
        });
    }

    fn discover_peers(&mut self) {
        let peer_count = self.shared.list_responsive_peers().len();
        if peer_count >= MIN_PEER_COUNT {
            return;
        }
        let learned_peers = self.shared.address_book.lock().sample_learned_peers(1);
        learned_peers.into_iter().for_each(|peer| self.connect_peer(peer, None));
        let timing = self.shared.timing;
        let retry_interval = if peer_count == 0 { timing.heartbeat_interval } else { timing.idle_timeout };
        if self.dialer.bootstrapped_at.is_none_or(|time| time.elapsed() >= retry_interval) {
            self.dialer.bootstrapped_at = Some(Instant::now());
            for address in self.config.bootstrap_addresses.choose_multiple(&mut rand::rng(), MIN_PEER_COUNT) {
                self.dialer.start_dial(DialTarget::Bootstrap(address.clone()), address.clone());
            }
        }
    }
}
