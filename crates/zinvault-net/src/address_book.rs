//! Where peers listen, which of them this node keeps connections to, and when each may be dialed again.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::IteratorRandom;
use zinvault_config::address::to_source;
use zinvault_ledger::crypto::PublicKey;

use crate::config::Timing;
use crate::rate_limit::TokenBucket;

/// The most peers in one Hello message.
pub(crate) const MAX_EXCHANGED_PEER_COUNT: usize = 16;
/// The random peers that this node keeps connections to, so that the gossip graph is connected.
const OVERLAY_PEER_COUNT: usize = 10;
/// Above this, a new address from peer exchange replaces a random one.
const MAX_LEARNED_ADDRESS_COUNT: usize = 2048;
const MAX_ADDRESS_LENGTH: usize = 260;
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
/// Invalid messages that a peer may send in a burst. One more is forgiven each second.
const MAX_OFFENSE_COUNT: f64 = 32.0;

pub(crate) struct AddressBook {
    local_key: PublicKey,
    timing: Timing,
    /// Operators' addresses from the ledger.
    recorded_addresses: HashMap<PublicKey, String>,
    /// Addresses from peer exchange, which nobody vouches for.
    learned_addresses: HashMap<PublicKey, String>,
    pinned_peers: HashSet<PublicKey>,
    data_peers: HashSet<PublicKey>,
    overlay_peers: HashSet<PublicKey>,
    backoffs: HashMap<PublicKey, Backoff>,
    offenders: HashMap<PublicKey, Offender>,
}

struct Backoff {
    failure_count: u32,
    retry_at: Instant,
}

struct Offender {
    allowance: TokenBucket,
    last_offense_at: Instant,
    is_banned: bool,
}

impl AddressBook {
    pub fn new(local_key: PublicKey, timing: Timing) -> Self {
        Self {
            local_key,
            timing,
            recorded_addresses: HashMap::new(),
            learned_addresses: HashMap::new(),
            pinned_peers: HashSet::new(),
            data_peers: HashSet::new(),
            overlay_peers: HashSet::new(),
            backoffs: HashMap::new(),
            offenders: HashMap::new(),
        }
    }

    pub fn set_recorded_addresses(&mut self, mut addresses: HashMap<PublicKey, String>) {
        addresses.remove(&self.local_key);
        self.recorded_addresses = addresses;
    }

    pub fn set_pinned_peers(&mut self, mut peers: HashSet<PublicKey>) {
        peers.remove(&self.local_key);
        self.pinned_peers = peers;
    }

    pub fn set_data_peers(&mut self, peers: HashSet<PublicKey>) {
        self.data_peers = peers;
    }

    pub fn is_data_peer(&self, peer: &PublicKey) -> bool {
        self.data_peers.contains(peer)
    }

    /// Takes in a Hello message. Only `sender` itself can change an address that is already known.
    pub fn learn_addresses(&mut self, sender: PublicKey, address: Option<String>, peers: Vec<(PublicKey, String)>) {
        let own_entry = address.map(|address| (sender, address));
        for (peer, address) in peers.into_iter().take(MAX_EXCHANGED_PEER_COUNT).chain(own_entry) {
            let is_known = peer != sender && self.learned_addresses.contains_key(&peer);
            if is_known || peer == self.local_key || address.len() > MAX_ADDRESS_LENGTH {
                continue;
            }
            if self.learned_addresses.len() >= MAX_LEARNED_ADDRESS_COUNT
                && let Some(&evicted) = self.learned_addresses.keys().choose(&mut rand::rng())
            {
                self.learned_addresses.remove(&evicted);
            }
            self.learned_addresses.insert(peer, address);
        }
    }

    /// Returns the address to try. After failures it alternates, because an old ledger may hold an old address.
    pub fn get_address(&self, peer: &PublicKey) -> Option<&String> {
        let (recorded, learned) = (self.recorded_addresses.get(peer), self.learned_addresses.get(peer));
        let prefers_learned = self.backoffs.get(peer).is_some_and(|backoff| backoff.failure_count % 2 == 1);
        if prefers_learned { learned.or(recorded) } else { recorded.or(learned) }
    }

    /// Returns the address of `peer` unless it is banned or its back-off is running.
    pub fn get_dialable_address(&self, peer: &PublicKey) -> Option<&String> {
        let is_waiting = self.backoffs.get(peer).is_some_and(|backoff| backoff.retry_at > Instant::now());
        self.get_address(peer).filter(|_| !is_waiting && !self.is_banned(peer))
    }

    pub fn record_connection(&mut self, peer: &PublicKey) {
        self.backoffs.remove(peer);
    }

    pub fn record_dial_failure(&mut self, peer: PublicKey) {
        let failure_count = self.backoffs.get(&peer).map_or(0, |backoff| backoff.failure_count);
        let delay = (FIRST_BACKOFF * (1 << failure_count.min(10))).min(self.timing.heartbeat_interval);
        let retry_at = Instant::now() + delay.mul_f64(rand::rng().random_range(0.5..1.0));
        self.backoffs.insert(peer, Backoff { failure_count: failure_count.wrapping_add(1), retry_at });
        self.overlay_peers.remove(&peer);
    }

    /// Counts an invalid message against `peer`, or bans it at once. Returns whether this starts a ban.
    pub fn record_offense(&mut self, peer: PublicKey, bans_at_once: bool) -> bool {
        let now = Instant::now();
        let offender = self.offenders.entry(peer).or_insert_with(|| Offender {
            allowance: TokenBucket::new(1.0, MAX_OFFENSE_COUNT),
            last_offense_at: now,
            is_banned: false,
        });
        offender.last_offense_at = now;
        let is_over_limit = bans_at_once || !offender.allowance.consume(1.0, now).is_zero();
        is_over_limit && !std::mem::replace(&mut offender.is_banned, true)
    }

    pub fn is_banned(&self, peer: &PublicKey) -> bool {
        self.offenders.get(peer).is_some_and(|offender| offender.is_banned)
    }

    pub fn is_operator(&self, peer: &PublicKey) -> bool {
        self.recorded_addresses.contains_key(peer)
    }

    /// Returns whether the ledger gives an operator an IP address of `source`.
    pub fn is_recorded_source(&self, source: IpAddr) -> bool {
        let mut addresses = self.recorded_addresses.values().filter_map(|address| address.parse::<SocketAddr>().ok());
        addresses.any(|address| to_source(address.ip()) == source)
    }

    /// Forgets expired bans and back-offs, refills the overlay, and returns the peers to stay connected to.
    pub fn select_needed_peers(&mut self) -> HashSet<PublicKey> {
        self.offenders.retain(|_, offender| offender.last_offense_at.elapsed() < self.timing.ban_duration);
        self.backoffs.retain(|_, backoff| backoff.retry_at.elapsed() < self.timing.idle_timeout);
        // Operators come first: identities from peer exchange cost nothing, so they must not crowd them out.
        for addresses in [&self.recorded_addresses, &self.learned_addresses] {
            let missing_count = OVERLAY_PEER_COUNT.saturating_sub(self.overlay_peers.len());
            if missing_count > 0 {
                let is_candidate =
                    |peer: &PublicKey| !self.overlay_peers.contains(peer) && self.get_dialable_address(peer).is_some();
                let candidates = addresses.keys().copied().filter(is_candidate);
                let selected = candidates.choose_multiple(&mut rand::rng(), missing_count);
                self.overlay_peers.extend(selected);
            }
        }
        &self.pinned_peers | &self.overlay_peers
    }

    /// Draws `count` peers that are known from peer exchange.
    pub fn sample_learned_peers(&self, count: usize) -> Vec<PublicKey> {
        self.learned_addresses.keys().copied().choose_multiple(&mut rand::rng(), count)
    }

    /// Frees the overlay slot of a peer that has no address any more or is banned.
    pub fn release_overlay_peer(&mut self, peer: &PublicKey) {
        self.overlay_peers.remove(peer);
    }
}
