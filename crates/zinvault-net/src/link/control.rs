//! The control stream: direct messages, heartbeats and peer exchange.

use std::io;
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
/// The tag of a frame whose body is a [`ControlMessage`].
pub(super) const CONTROL_TAG: u64 = 1;
const MAX_CONTROL_LENGTH: usize = 8 << 10;

/// Reads the peer's control stream. A peer above its rate limit is slowed down by not being read.
pub(super) async fn serve_control(link: &Link, mut stream: Stream) -> io::Result<()> {
    let mut rate_limit = TokenBucket::for_messages();
    let mut has_hello = false;
    loop {
        let (tag, body) = read_frame(&mut stream).await?;
        let delay = rate_limit.consume_message(body.len());
        if tag == MESSAGE_TAG {
            link.record_use();
            let message = InboundMessage { peer: link.peer, body, validation: None, received_at: Instant::now() };
            link.shared.deliver_message(None, message);
        } else {
            match codec::decode(&body, MAX_CONTROL_LENGTH).map_err(io::Error::other)? {
                ControlMessage::Hello { .. } if has_hello => return Err(io::Error::other("second Hello message")),
                ControlMessage::Hello { advertise_address, peers } => {
                    has_hello = true;
                    link.shared.address_book.lock().learn_addresses(link.peer, advertise_address, peers);
                }
                ControlMessage::Heartbeat(heartbeat) => {
                    let mut activity = link.activity.lock();
                    (activity.received_at, activity.peer_heartbeat) = (Instant::now(), heartbeat);
                }
            }
        }
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}
