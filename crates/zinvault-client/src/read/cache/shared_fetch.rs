//! Lets concurrent callers with the same key share one fetch.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

/// When a fetch began, and its result.
type Outcome<V> = Arc<OnceCell<(Instant, V)>>;

struct RunningFetch<V> {
    outcome: Outcome<V>,
    caller_count: usize,
    /// Its channel closes when the fetch ends, or has no caller left.
    end_signal: watch::Sender<()>,
}

/// The running fetches.
pub(super) struct SharedFetches<K, V>(Mutex<HashMap<K, RunningFetch<V>>>);

impl<K, V> Default for SharedFetches<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

/// One caller's part in a fetch.
pub(super) struct SharedFetch<'a, K: Hash + Eq, V> {
    fetches: &'a SharedFetches<K, V>,
    key: K,
    outcome: Outcome<V>,
    /// Whether no other caller was waiting for `key`.
    pub is_new: bool,
}

impl<K: Hash + Eq + Copy, V> SharedFetches<K, V> {
    /// Waits until the running fetch of `key`, if there is one, has ended.
    pub async fn wait_for_fetch(&self, key: K) {
        let receiver = self.0.lock().get(&key).map(|fetch| fetch.end_signal.subscribe());
        if let Some(mut receiver) = receiver {
            let _ = receiver.changed().await;
        }
    }

    pub fn join_fetch(&self, key: K) -> SharedFetch<'_, K, V> {
        let mut fetches = self.0.lock();
        let start_fetch = || RunningFetch { outcome: Arc::default(), caller_count: 0, end_signal: Default::default() };
        let RunningFetch { outcome, caller_count, .. } = fetches.entry(key).or_insert_with(start_fetch);
        *caller_count += 1;
        SharedFetch { fetches: self, key, outcome: outcome.clone(), is_new: *caller_count == 1 }
    }
}

impl<K: Hash + Eq, V: Clone> SharedFetch<'_, K, V> {
    /// Returns when the fetch began, and its result. If the caller that runs it is cancelled, the next one starts it anew.
    pub async fn run_once<F: Future<Output = V>>(self, start_fetch: impl FnOnce() -> F) -> (Instant, V) {
        let run_fetch = || async {
            let outcome = (Instant::now(), start_fetch().await);
            self.fetches.0.lock().remove(&self.key);
            outcome
        };
        self.outcome.get_or_init(run_fetch).await.clone()
    }
}

impl<K: Hash + Eq, V> Drop for SharedFetch<'_, K, V> {
    fn drop(&mut self) {
        let mut fetches = self.fetches.0.lock();
        if let Some(RunningFetch { caller_count, .. }) =
            fetches.get_mut(&self.key).filter(|it| Arc::ptr_eq(&it.outcome, &self.outcome))
        {
            *caller_count -= 1;
            if *caller_count == 0 {
                fetches.remove(&self.key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_a_fetch_and_leave_no_entry() {
        let (fetches, second) = (SharedFetches::default(), Duration::from_secs(1));
        let fetch_value =
            async |value: u8| fetches.join_fetch("key").run_once(async || (sleep(second).await, value).1).await.1;
        assert_eq!(tokio::join!(biased; fetch_value(1), fetch_value(2)), (1, 1));
        let (cancelled, value) = tokio::join!(biased; timeout(second / 2, fetch_value(3)), fetch_value(4));
        assert_eq!((cancelled.ok(), value), (None, 4));
        let (cancelled, ()) = tokio::join!(biased; timeout(second / 2, fetch_value(5)), fetches.wait_for_fetch("key"));
        assert!(cancelled.is_err());
        assert!(fetches.0.lock().is_empty());
    }
}
