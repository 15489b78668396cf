//! Fetches the parts of a read ahead of its consumer, but only as far as the consumer's speed justifies.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::Stream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinError;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// The most parts that one read fetches at once.
pub(crate) const MAX_WINDOW_LENGTH: usize = 8;

struct Window<I, T> {
    fetches: I,
    running_fetches: VecDeque<(AbortOnDropHandle<T>, Option<OwnedSemaphorePermit>)>,
    permits: Arc<Semaphore>,
    /// The parts for which the read still fetches ahead. Each notable wait of the consumer renews it.
    read_ahead_credit: usize,
    /// When the consumer asked for the previous part, and when it got it.
    previous_times: Option<(Instant, Instant)>,
}

impl<I: Iterator<Item: Future<Output = T> + Send + 'static>, T: Send + 'static> Window<I, T> {
    async fn take_part(&mut self) -> Option<Result<T, JoinError>> {
        let request_time = Instant::now();
        if let Some((previous_request_time, delivery_time)) = self.previous_times {
            let (wait_duration, use_duration) = (delivery_time - previous_request_time, request_time - delivery_time);
            let is_consumer_waiting = 4 * wait_duration >= use_duration;
            self.read_ahead_credit =
                if is_consumer_waiting { 4 * MAX_WINDOW_LENGTH } else { self.read_ahead_credit.saturating_sub(1) };
        }
        let window_length = if self.read_ahead_credit > 0 { MAX_WINDOW_LENGTH } else { 1 };
        while self.running_fetches.len() < window_length {
            // The part that the consumer waits for needs no permit, so a read never waits for another read.
            let permit = match self.running_fetches.is_empty() {
                true => None,
                false => match self.permits.clone().try_acquire_owned() {
                    Ok(permit) => Some(permit),
                    Err(_) => break,
                },
            };
            let Some(fetch) = self.fetches.next() else { break };
            self.running_fetches.push_back((AbortOnDropHandle::new(tokio::spawn(fetch)), permit));
        }
        let part = self.running_fetches.pop_front()?.0.await;
        self.previous_times = Some((request_time, Instant::now()));
        Some(part)
    }
}

/// Yields the results of `fetches` in order. Each fetch that runs ahead of the consumer holds one of `permits`.
pub(crate) fn read_ahead<T: Send + 'static>(
    fetches: impl Iterator<Item: Future<Output = T> + Send + 'static> + Send,
    permits: Arc<Semaphore>,
) -> impl Stream<Item = Result<T, JoinError>> + Send + Unpin {
    let window =
        Window { fetches, running_fetches: VecDeque::new(), permits, read_ahead_credit: 0, previous_times: None };
    Box::pin(futures::stream::unfold(window, |mut window| async move { Some((window.take_part().await?, window)) }))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::StreamExt;
    use tokio::time::sleep;

    use super::*;

    /// Reads 65 parts that take 100 ms each. Returns the milliseconds taken and the most permits in use.
    async fn measure_read(use_duration_ms: u64, permit_count: usize) -> (u128, usize) {
        let (permits, start_time) = (Arc::new(Semaphore::new(permit_count)), Instant::now());
        let fetches = (0..65).map(|index| async move { (sleep(Duration::from_millis(100)).await, index).1 });
        let (mut parts, mut max_used_count) = (read_ahead(fetches, permits.clone()), 0);
        for index in 0..65 {
            assert_eq!(parts.next().await.unwrap().unwrap(), index);
            max_used_count = max_used_count.max(permit_count - permits.available_permits());
            sleep(Duration::from_millis(use_duration_ms)).await;
        }
        (start_time.elapsed().as_millis(), max_used_count)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_fast_consumer_reads_ahead_and_none_waits_for_permits() {
        let (duration_ms, used_count) = measure_read(1, 100).await;
        assert!(duration_ms < 1000 && used_count == MAX_WINDOW_LENGTH - 1, "{duration_ms} ms, {used_count} permits");
        assert_eq!(measure_read(1000, 100).await.1, 0);
        assert_eq!(measure_read(1, 0).await, (65 * 101, 0));
    }
}
