//! The queue of future events, and the virtual clock.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::NodeIndex;
use super::holder::HolderInput;
use super::inbox::Packet;

/// The events that may share one millisecond. More mean that some timer fires without end.
const MAX_SIMULTANEOUS_EVENT_COUNT: u64 = 1_000_000;

/// A timer that an actor has set.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ActorTimer {
    pub actor: usize,
    pub token: u64,
}

pub(super) enum Event {
    Packet { sender: NodeIndex, receiver: NodeIndex, packet: Arc<Packet> },
    Inbox { index: NodeIndex },
    ParallelStep,
    EngineTimeout { index: NodeIndex },
    Holder { index: NodeIndex, process_id: u64, input: HolderInput },
    OverlayUpdate,
    BulkTick,
    Actor(ActorTimer),
}

/// Events ordered by time, and then by the order in which they were scheduled.
#[derive(Default)]
pub(super) struct EventQueue {
    now_ms: u64,
    scheduled_count: u64,
    simultaneous_count: u64,
    events: BTreeMap<(u64, u64), Event>,
}

impl EventQueue {
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    pub fn schedule(&mut self, delay_ms: u64, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((self.now_ms.saturating_add(delay_ms), self.scheduled_count), event);
    }

    /// Advances the clock to the next event and returns it, or to `end_ms` if that comes first.
    pub fn pop_until(&mut self, end_ms: u64) -> Option<Event> {
        let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_ms) else {
            self.now_ms = end_ms;
            return None;
        };
        let is_simultaneous = std::mem::replace(&mut self.now_ms, entry.key().0) == self.now_ms;
        self.simultaneous_count = if is_simultaneous { self.simultaneous_count + 1 } else { 0 };
        assert!(
            self.simultaneous_count < MAX_SIMULTANEOUS_EVENT_COUNT,
            "time does not advance past {} ms",
            self.now_ms
        );
        Some(entry.remove())
    }
}
