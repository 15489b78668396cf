//! The control stream: direct messages, heartbeats, pings, peer exchange and offers of data connections.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use libp2p::Stream;
use zinvault_ledger::codec;

use super::Link;
use super::control_message::ControlMessage;
use super::frame::read_frame;
use crate::InboundMessage;
use crate::rate_limit::TokenBucket;

/// The tag of a frame whose body is the application's.
pub(super) const MESSAGE_TAG: u64 = 0;
/// What this release understands on a link. Revision 2 added pings and data connections.
///
/// A frame with any tag but [`MESSAGE_TAG`] is a [`ControlMessage`], and the tag is its sender's revision. A peer closes
/// the link on a control message or a [`crate::Protocol`] that it does not know.
pub const LINK_REVISION: u64 = 2;
const MAX_CONTROL_LENGTH: usize = 8 << 10;

/// Reads the peer's control stream. A peer above its rate limit is slowed down by not being read.
pub(super) async fn serve_control(link: &Arc<Link>, mut stream: Stream) -> io::Result<()> {
    let mut rate_limit = TokenBucket::for_messages();
    loop {
        let (tag, body) = read_frame(&mut stream).await?;
        let delay = rate_limit.consume_message(body.len());
        if tag == MESSAGE_TAG {
            link.record_use();
            let message = InboundMessage { peer: link.peer, body, validation: None, received_at: Instant::now() };
            link.shared.deliver_message(None, message);
        } else {
            match codec::decode(&body, MAX_CONTROL_LENGTH).map_err(io::Error::other)? {
                ControlMessage::Hello { advertise_address, peers } => {
                    link.peer_revision.set(tag).map_err(|_| io::Error::other("second Hello message"))?;
                    link.shared.address_book.lock().learn_addresses(link.peer, advertise_address, peers);
                    link.send_ping();
                    link.maintain_data_connections(true);
                }
                ControlMessage::Heartbeat(heartbeat) => {
                    let mut activity = link.activity.lock();
                    (activity.received_at, activity.peer_heartbeat) = (Instant::now(), heartbeat);
                }
                ControlMessage::Ping(nonce) => link.send_control(&ControlMessage::Pong(nonce)),
                ControlMessage::Pong(nonce) => link.receive_pong(nonce),
                ControlMessage::DataOffer(offer) => link.receive_data_offer(offer),
            }
        }
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}
