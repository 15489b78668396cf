//! Authenticated, encrypted connections between nodes (libp2p: TCP, Noise, Yamux). Payloads are opaque bytes.
//!
//! [`PeerNetwork`] offers three kinds of traffic:
//!
//! - gossip, which is relayed only after the application's [`Verdict`];
//! - direct messages, which cost one link delay and may be lost;
//! - requests, which cost one round trip. Each [`Protocol`] has its own stream and its own queue. Between operators,
//!   long requests and responses travel on separate data connections, so requests may arrive in any order.
//!
//! Every inbound queue is bounded for each peer and serves peers in turn, so a flooding peer delays only itself.

mod address_book;
pub mod bandwidth;
mod coalescing_stream;
mod config;
mod counted_stream;
pub mod faults;
mod gossip;
mod gossip_meter;
mod inbox;
mod link;
mod message;
mod muxer;
mod network;
mod rate_limit;
mod runtime;
mod service;
mod socket;
mod source_limits;
mod topic_filter;
mod transport;

pub use config::NetworkConfig;
pub use gossip::{GossipValidation, Topic, Verdict};
pub use link::LINK_REVISION;
pub use message::*;
pub use network::{NetworkStatistics, PeerNetwork, StartError};
