//! The connection stack, and conversions between our keys and addresses and libp2p's.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::Either;
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::Boxed;
use libp2p::core::upgrade::Version;
use libp2p::identity::{self, Keypair};
use libp2p::{Multiaddr, PeerId, Transport, multiaddr, noise, tcp};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::NetworkId;

use crate::config::HANDSHAKE_TIMEOUT;
use crate::counted_stream::CountedStream;
use crate::faults::{FaultInjector, exchange_node_indices};
use crate::muxer::MuxerUpgrade;
use crate::network::Shared;

/// Builds TCP, Noise and Yamux, with the devnet's link faults below Noise if `faults` is given.
pub(crate) fn build_transport(
    keypair: &Keypair,
    network_id: &NetworkId,
    shared: Arc<Shared>,
    faults: Option<Arc<FaultInjector>>,
) -> Boxed<(PeerId, StreamMuxerBox)> {
    let noise = noise::Config::new(keypair).expect("an Ed25519 key can sign").with_prologue(network_id.0.to_vec());
    let muxer = MuxerUpgrade { offered_gossip_bytes: shared.offered_gossip_bytes.clone() };
    tcp::tokio::Transport::new(tcp::Config::new().nodelay(true))
        .and_then(move |socket, endpoint| async move {
            limit_unsent_bytes(&socket.0);
            let mut socket = CountedStream { inner: socket, unread_bytes: Default::default(), shared };
            let peer_index = exchange_node_indices(&mut socket, faults.as_deref(), endpoint.is_dialer()).await?;
            std::io::Result::Ok(match faults.zip(peer_index) {
                Some((faults, peer_index)) => Either::Left(faults.wrap_stream(socket, peer_index)),
                None => Either::Right(socket),
            })
        })
        .upgrade(Version::V1Lazy)
        .authenticate(noise)
        .multiplex(muxer)
        .timeout(HANDSHAKE_TIMEOUT)
        .boxed()
}

/// Keeps a backlog of bulk bytes in Yamux, which alternates between streams, and out of the kernel's FIFO buffer.
fn limit_unsent_bytes(socket: &tokio::net::TcpStream) {
    #[cfg(target_os = "linux")]
    if let Err(error) = socket2::SockRef::from(socket).set_tcp_notsent_lowat(128 << 10) {
        tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT");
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
