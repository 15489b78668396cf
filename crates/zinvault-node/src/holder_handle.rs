//! Shares the operator's [`Holder`] between its driver and the handlers of requests.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use zinvault_holder::ingest::Ingest;
use zinvault_holder::{Action, Event, Holder};

/// The longest single sleep. It keeps a holder's timeout of `u64::MAX` within the range of [`Instant`].
const MAX_SLEEP_MS: u64 = 3_600_000;

pub(crate) struct HolderHandle {
    holder: Mutex<Holder>,
    /// Time 0 of the holder's clock.
    start_time: Instant,
    input_given: Notify,
}

impl HolderHandle {
    /// Wraps `holder`, which must have been created at time 0.
    pub fn new(holder: Holder) -> Self {
        Self { holder: Mutex::new(holder), start_time: Instant::now(), input_given: Notify::new() }
    }

    /// Calls the holder with its time, in a way that causes no action.
    pub fn query<T>(&self, query: impl FnOnce(&mut Holder, u64) -> T) -> T {
        query(&mut self.holder.lock(), self.start_time.elapsed().as_millis() as u64)
    }

    /// See [`Holder::access_ingest`].
    pub fn call_ingest<T>(&self, call: impl FnOnce(Ingest<'_>) -> T) -> T {
        self.query(|holder, now_ms| call(holder.access_ingest(now_ms)))
    }

    /// Gives `event` to the holder, and has the driver perform the resulting actions.
    pub fn send_event(&self, event: Event) {
        self.query(|holder, now_ms| holder.handle_event(now_ms, event));
        self.input_given.notify_one();
    }

    pub fn get_free_disk_bytes(&self) -> u64 {
        self.holder.lock().get_free_disk_bytes()
    }

    /// Takes the actions that are due, and returns them with a future that completes when there may be more.
    pub fn take_actions(&self) -> (Vec<Action>, impl Future<Output = ()>) {
        let (actions, sleep_ms) = self.query(|holder, now_ms| {
            holder.handle_timeout(now_ms);
            let actions = std::iter::from_fn(|| holder.poll_action()).collect();
            (actions, holder.poll_timeout().saturating_sub(now_ms).min(MAX_SLEEP_MS))
        });
        let next_input = tokio::time::timeout(Duration::from_millis(sleep_ms), self.input_given.notified());
        (actions, futures::FutureExt::map(next_input, drop))
    }
}
