//! Data connections: further TCP connections of a link between two operators, for long requests and responses.
//!
//! They have no multiplexer, and so no window but TCP's. Gossip, direct messages and short frames stay on the control
//! connection, where no file data is ahead of them. Each side states in a [`DataOffer`] how many data connections it
//! permits and needs, and the side that dialed the control connection opens and closes them. See
//! journal/decisions/data-connections.md.

mod connection;
mod queue;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

pub(crate) use connection::{DATA_PREFIX, DataContext, accept_connection};

use super::Link;
use super::control_message::{ControlMessage, DataOffer};
use super::frame::{FrameSender, QueuedFrame};
use crate::Protocol;
use queue::{DataFrame, FairQueue};

/// A longer frame is for a data connection.
pub(super) const MAX_SHORT_FRAME_LENGTH: usize = 16 << 10;
/// Long frames of up to this many bytes in all use the control connection of a link that has no data connection. That
/// is faster than a handshake, and spares an occasional spot check a connection of its own.
const MAX_UNCONNECTED_BYTES: usize = 512 << 10;
/// Linux lets a connection have 4 MiB unacknowledged by default, so these carry 32 MiB in each round trip.
const MAX_CONNECTION_COUNT: usize = 8;
/// A link gets one connection for each such part of its round trip, which allows about 200 MB/s.
const ROUND_TRIP_PER_CONNECTION: Duration = Duration::from_millis(20);
/// The connection of index `n` takes a frame only above `n` times this backlog. A light load thus stays on the first
/// one, whose congestion window is open, and does not pay for the slow start of others.
const BACKLOG_BYTES_PER_CONNECTION: usize = 2 << 20;

/// The padding for a data peer is what this rate sends in one round trip, up to the maximum.
const PADDING_BYTES_PER_SECOND: f64 = 10e6;
const MAX_PADDING_LENGTH: usize = 2 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameKind {
    Request(Protocol),
    Response(Protocol),
}

/// A link's data connections, and the frames that wait for them.
pub(super) struct DataChannel {
    /// The peer's listener, if this node dialed the control connection.
    dial_address: Option<SocketAddr>,
    /// Names this link in the first bytes of a connection that the peer dials.
    token: u64,
    /// One for each socket, from its handshake to its end.
    socket_permits: Arc<Semaphore>,
    state: Mutex<State>,
    /// Wakes the writers when the queue or the list of connections changes.
    changed: Notify,
}

#[derive(Default)]
struct State {
    queue: FairQueue,
    /// The connections that take frames, oldest first.
    connection_ids: Vec<u64>,
    /// Only the first [`MAX_CONNECTION_COUNT`] less this many connections take frames.
    paused_count: usize,
    next_connection_id: u64,
    dial_count: usize,
    sent_offer: DataOffer,
    peer_offer: DataOffer,
    is_operator: bool,
    is_pinned: bool,
    /// Index `n` has the last time at which the load called for more than `n` connections.
    demand_times: [Option<Instant>; MAX_CONNECTION_COUNT],
    /// The long frames that used the control connection since the last data connection opened.
    unconnected_bytes: usize,
    dial_failed_at: Option<Instant>,
}

impl State {
    fn get_permitted_count(&self) -> usize {
        self.sent_offer.permitted_count.min(self.peer_offer.permitted_count).into()
    }

    /// Halves the connections that write while the path has a queue, and adds one otherwise.
    ///
    /// On a full link, further connections add little throughput, and together they keep a queue that delays consensus.
    fn adjust_writer_count(&mut self, has_queue: bool) {
        let writer_count = MAX_CONNECTION_COUNT - self.paused_count;
        let writer_count = if has_queue { writer_count / 2 } else { writer_count + 1 };
        self.paused_count = MAX_CONNECTION_COUNT - writer_count.clamp(1, MAX_CONNECTION_COUNT);
    }

    /// Returns whether the connection at `index` should take a frame when `backlog_bytes` wait.
    fn can_write(&self, index: usize, backlog_bytes: usize) -> bool {
        index < MAX_CONNECTION_COUNT - self.paused_count && backlog_bytes > index * BACKLOG_BYTES_PER_CONNECTION
    }

    fn is_usable(&self) -> bool {
        !self.connection_ids.is_empty() || self.get_permitted_count() > 0
    }
}

impl DataChannel {
    pub fn new(dial_address: Option<SocketAddr>) -> Self {
        Self {
            dial_address,
            token: rand::random(),
            socket_permits: Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)),
            state: Mutex::default(),
            changed: Notify::new(),
        }
    }

    /// Waits for a frame that connection `id` should write. Returns `None` once that connection is to be closed.
    async fn next_frame(&self, id: u64) -> Option<DataFrame> {
        loop {
            let changed = self.changed.notified();
            {
                let mut state = self.state.lock();
                let index = state.connection_ids.iter().position(|&other| other == id)?;
                if state.can_write(index, state.queue.get_byte_count()) {
                    return state.queue.pop();
                }
            }
            changed.await;
        }
    }
}

impl Link {
    /// Queues `frame` for a data connection, or for `stream` of the control connection.
    pub(super) fn route_frame(self: &Arc<Self>, kind: FrameKind, frame: QueuedFrame, stream: &FrameSender) {
        let length = frame.body.len();
        if length > MAX_SHORT_FRAME_LENGTH {
            let mut state = self.data.state.lock();
            let is_connected = !state.connection_ids.is_empty();
            state.unconnected_bytes += if is_connected { 0 } else { length };
            if is_connected || (state.is_usable() && state.unconnected_bytes > MAX_UNCONNECTED_BYTES) {
                state.queue.push(DataFrame { kind, frame, fallback: stream.clone() });
                let demand_count = state.queue.get_byte_count().div_ceil(BACKLOG_BYTES_PER_CONNECTION);
                state.demand_times.iter_mut().take(demand_count).for_each(|time| *time = Some(Instant::now()));
                return self.adjust_connections(&mut state);
            }
        }
        // Fails only if the link has closed.
        let _ = stream.send(frame);
    }

    /// Applies what the ledger says of the peer, and closes data connections that have become idle.
    pub fn maintain_data_connections(self: &Arc<Self>, is_newest_link: bool) {
        let (is_operator, is_pinned) = {
            let address_book = self.shared.address_book.lock();
            (address_book.is_operator(&self.peer), is_newest_link && address_book.is_data_peer(&self.peer))
        };
        self.update_data_state(|state| (state.is_operator, state.is_pinned) = (is_operator, is_pinned));
    }

    pub(super) fn receive_data_offer(self: &Arc<Self>, offer: DataOffer) {
        self.update_data_state(|state| state.peer_offer = offer);
    }

    pub(super) fn adjust_writer_count(self: &Arc<Self>, has_queue: bool) {
        self.update_data_state(|state| state.adjust_writer_count(has_queue));
    }

    /// Returns how much padding opens the congestion window of new connection `id`, if it is the first to a data peer.
    ///
    /// TCP starts with 14 KB in a round trip, so the first file of 280 KB would otherwise take five round trips.
    fn compute_padding_length(&self, id: u64) -> usize {
        let state = self.data.state.lock();
        let round_trip = self.get_round_trip().filter(|_| state.is_pinned && state.connection_ids.first() == Some(&id));
        ((round_trip.unwrap_or_default().as_secs_f64() * PADDING_BYTES_PER_SECOND) as usize).min(MAX_PADDING_LENGTH)
    }

    pub fn count_data_connections(&self) -> usize {
        self.data.state.lock().connection_ids.len()
    }

    fn update_data_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.data.state.lock();
        let result = update(&mut state);
        self.adjust_connections(&mut state);
        result
    }

    /// Sends this side's offer if it has changed, and opens or closes connections to match both offers.
    fn adjust_connections(self: &Arc<Self>, state: &mut State) {
        if !self.is_peer_current() || self.is_closed() {
            return;
        }
        let offer = self.build_data_offer(state);
        if offer != state.sent_offer {
            state.sent_offer = offer;
            self.send_control(&ControlMessage::DataOffer(offer));
        }
        if let Some(address) = self.data.dial_address {
            let needed_count = usize::from(offer.needed_count.max(state.peer_offer.needed_count));
            state.connection_ids.truncate(if state.is_operator { needed_count } else { 0 });
            while state.connection_ids.len() + state.dial_count < needed_count.min(state.get_permitted_count())
                && connection::start_dial(self, address, state.peer_offer.token)
            {
                state.dial_count += 1;
            }
        }
        if state.connection_ids.len() > 1 && state.queue.get_byte_count() > BACKLOG_BYTES_PER_CONNECTION {
            self.send_ping();
        }
        if !state.is_usable() {
            std::iter::from_fn(|| state.queue.pop()).for_each(|it| drop(it.fallback.send(it.frame)));
        }
        self.data.changed.notify_waiters();
    }

    fn build_data_offer(&self, state: &State) -> DataOffer {
        let timing = self.shared.timing;
        let is_recent = |time: &Option<Instant>, duration| time.is_some_and(|time| time.elapsed() < duration);
        let socket_count = MAX_CONNECTION_COUNT - self.data.socket_permits.available_permits();
        let permitted_count = if state.is_operator && !is_recent(&state.dial_failed_at, timing.silence_timeout) {
            socket_count.max(self.shared.data_context.get_link_allowance())
        } else {
            0
        };
        let useful_count =
            self.get_round_trip().unwrap_or_default().div_duration_f32(ROUND_TRIP_PER_CONNECTION) as usize;
        let demand_count = state.demand_times.iter().filter(|time| is_recent(time, timing.idle_timeout)).count();
        let is_needed = state.is_pinned || state.queue.get_byte_count() > 0;
        let needed_count = demand_count.min(useful_count + 1).max(is_needed.into());
        DataOffer { token: self.data.token, permitted_count: permitted_count as u8, needed_count: needed_count as u8 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_follow_the_backlog_and_back_off_to_one_on_a_full_path() {
        let count_writers =
            |state: &State, backlog_bytes| (0..20).filter(|&it| state.can_write(it, backlog_bytes)).count();
        let mut state = State::default();
        assert_eq!([0, 1, 2 << 20, 3 << 20, 1 << 30].map(|bytes| count_writers(&state, bytes)), [0, 1, 1, 2, 8]);
        let writer_counts = [false, true, true, true, true, false, false].map(|has_queue| {
            state.adjust_writer_count(has_queue);
            count_writers(&state, 1 << 30)
        });
        assert_eq!(writer_counts, [8, 4, 2, 1, 1, 2, 3]);
    }
}
