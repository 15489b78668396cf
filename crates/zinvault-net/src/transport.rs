//! The connection stack, and conversions between our keys and addresses and libp2p's.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::Boxed;
use libp2p::core::upgrade::Version;
use libp2p::identity;
use libp2p::{Multiaddr, PeerId, Transport, multiaddr, noise, tcp};
use zinvault_ledger::crypto::PublicKey;

use crate::config::HANDSHAKE_TIMEOUT;
use crate::link::{DATA_PREFIX, accept_connection};
use crate::muxer::MuxerUpgrade;
use crate::network::Shared;
use crate::socket::PeerSocket;

/// Builds TCP, Noise and Yamux, with the devnet's link faults below Noise. Data connections leave it before Noise.
pub(crate) fn build_transport(noise: noise::Config, shared: Arc<Shared>) -> Boxed<(PeerId, StreamMuxerBox)> {
    let muxer = MuxerUpgrade { offered_gossip_bytes: shared.offered_gossip_bytes.clone() };
    tcp::tokio::Transport::default()
        .and_then(move |socket, endpoint| async move {
            let mut socket = PeerSocket::open(socket.0, shared.clone(), endpoint.is_dialer()).await?;
            if endpoint.is_listener() && socket.strip_prefix(DATA_PREFIX).await? {
                accept_connection(socket, &shared).await?;
                return Err(io::Error::other("the socket is a data connection"));
            }
            Ok(socket.apply_faults())
        })
        .upgrade(Version::V1Lazy)
        .authenticate(noise)
        .multiplex(muxer)
        .timeout(HANDSHAKE_TIMEOUT)
        .boxed()
}

/// Returns `None` unless `address` starts with an IP address and a TCP port.
pub(crate) fn to_socket_address(address: &Multiaddr) -> Option<SocketAddr> {
    let mut protocols = address.iter();
    match (protocols.next()?, protocols.next()?) {
        (multiaddr::Protocol::Ip4(ip), multiaddr::Protocol::Tcp(port)) => Some((ip, port).into()),
        (multiaddr::Protocol::Ip6(ip), multiaddr::Protocol::Tcp(port)) => Some((ip, port).into()),
        _ => None,
    }
}

pub(crate) fn to_multiaddr(address: SocketAddr) -> Multiaddr {
    Multiaddr::from(address.ip()).with(multiaddr::Protocol::Tcp(address.port()))
}

/// Returns `None` if `key` is not a curve point.
pub(crate) fn to_peer_id(key: &PublicKey) -> Option<PeerId> {
    let key = identity::ed25519::PublicKey::try_from_bytes(&key.0).ok()?;
    Some(identity::PublicKey::from(key).to_peer_id())
}

/// Returns `None` unless `peer_id` embeds an Ed25519 key.
pub(crate) fn to_public_key(peer_id: &PeerId) -> Option<PublicKey> {
    let key = identity::PublicKey::try_decode_protobuf(peer_id.as_ref().digest()).ok()?;
    Some(PublicKey(key.try_into_ed25519().ok()?.to_bytes()))
}
