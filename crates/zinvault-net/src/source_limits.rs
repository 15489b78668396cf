//! Shares handshakes, and the connections of peers that are no operators, among source addresses.
//!
//! A key costs nothing, so limits by peer do not bound what one host occupies.

use std::collections::HashMap;
use std::net::IpAddr;

use libp2p::Multiaddr;
use libp2p::swarm::{ConnectionDenied, ConnectionId};
use zinvault_config::address::to_source;

use crate::transport::to_socket_address;

pub(crate) fn parse_source(address: &Multiaddr) -> Option<IpAddr> {
    to_socket_address(address).map(|address| to_source(address.ip()))
}

/// A source may take a slot while it holds less than one `divisor`th of the free ones.
pub(crate) struct SourceSlots {
    slot_count: usize,
    divisor: usize,
    sources: HashMap<ConnectionId, IpAddr>,
}

impl SourceSlots {
    pub fn new(slot_count: usize, divisor: usize) -> Self {
        Self { slot_count, divisor, sources: HashMap::new() }
    }

    pub fn take_slot(&mut self, id: ConnectionId, remote_address: &Multiaddr) -> Result<(), ConnectionDenied> {
        let source = parse_source(remote_address).ok_or_else(|| ConnectionDenied::new("the peer has no IP address"))?;
        let held_count = self.sources.values().filter(|&&holder| holder == source).count();
        if held_count * self.divisor >= self.slot_count - self.sources.len() {
            return Err(ConnectionDenied::new(format!("{source} holds {held_count} of {} slots", self.slot_count)));
        }
        self.sources.insert(id, source);
        Ok(())
    }

    pub fn release_slot(&mut self, id: ConnectionId) {
        self.sources.remove(&id);
    }
}
