//! Fetches the parts of a read ahead of its consumer, as far as the link's window and the consumer's speed justify.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinError;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::transport::{Downlink, Reservation};

/// Bounds the parts that all reads of a client hold ahead of their consumers.
pub(super) const MAX_READ_AHEAD_PARTS: usize = 256;
/// A read gets further permits while it holds fewer than this many times the free ones.
const MAX_PERMIT_SHARE: usize = 3;
/// Each consumed part allows this many more to be fetched ahead, so a consumer that stops early wastes little.
const DEPTH_PER_CONSUMED_PART: usize = 16;
/// The parts that may be fetched before the consumer has taken any.
const INITIAL_DEPTH: usize = 8;

/// Whether the part that a consumer waits for also waits for the link's window.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    /// It never waits for another read.
    Immediate,
    /// For one of many reads that the same consumer has started.
    Queued,
}

impl Priority {
    pub async fn reserve(self, downlink: &Arc<Downlink>, length: u64) -> Reservation {
        match self {
            Self::Immediate => downlink.force_reserve(length),
            Self::Queued => downlink.reserve(length).await,
        }
    }
}

/// What bounds a read.
pub(super) struct ReadLimits {
    pub downlink: Arc<Downlink>,
    /// Each fetch that runs ahead of the consumer holds one.
    pub permits: Arc<Semaphore>,
    pub priority: Priority,
}

type RunningFetch<T> = (AbortOnDropHandle<(T, Duration)>, Option<OwnedSemaphorePermit>);

struct Pipeline<I: Iterator, T> {
    fetches: Peekable<I>,
    running_fetches: VecDeque<RunningFetch<T>>,
    limits: ReadLimits,
    consumed_count: usize,
    /// The smoothed duration of a fetch, and that of the consumer's work on a part.
    fetch_duration: Duration,
    use_duration: Duration,
    delivery_time: Option<Instant>,
}

impl<I, S, F, T> Pipeline<I, T>
where
    I: Iterator<Item = (u64, S)>,
    S: FnOnce(Reservation) -> F,
    F: Future<Output = T> + Send + 'static,
    T: Send + 'static,
{
    /// Returns how many fetches may run: twice as many as the consumer could use while one runs.
    fn compute_depth(&self) -> usize {
        let needed_count = 2.0 * self.fetch_duration.as_secs_f64() / self.use_duration.as_secs_f64().max(1e-6);
        let max_count = INITIAL_DEPTH + DEPTH_PER_CONSUMED_PART * self.consumed_count;
        if self.consumed_count == 0 { max_count } else { max_count.min(1 + needed_count as usize) }
    }

    fn start_fetch(&mut self, reservation: Reservation, permit: Option<OwnedSemaphorePermit>) {
        if let Some((_, start_fetch)) = self.fetches.next() {
            let (fetch, start_time) = (start_fetch(reservation), Instant::now());
            let task = tokio::spawn(async move { (fetch.await, start_time.elapsed()) });
            self.running_fetches.push_back((AbortOnDropHandle::new(task), permit));
        }
    }

    /// Returns the length of the next part and its permit, if that part may be fetched ahead.
    fn admit_next_part(&mut self) -> Option<(u64, OwnedSemaphorePermit)> {
        let max_count = self.compute_depth().min(1 + MAX_PERMIT_SHARE * self.limits.permits.available_permits());
        let (length, _) = self.fetches.peek().filter(|_| self.running_fetches.len() < max_count)?;
        Some((*length, self.limits.permits.clone().try_acquire_owned().ok()?))
    }

    async fn take_part(&mut self) -> Option<Result<T, JoinError>> {
        if let Some(delivery_time) = self.delivery_time {
            self.use_duration = smooth_duration(self.use_duration, delivery_time.elapsed(), self.consumed_count);
        }
        let downlink = self.limits.downlink.clone();
        if self.running_fetches.is_empty() {
            let length = self.fetches.peek()?.0;
            let reservation = self.limits.priority.reserve(&downlink, length).await;
            self.start_fetch(reservation, None);
        }
        let result = loop {
            let next_part = self.admit_next_part();
            let (first_fetch, _) = self.running_fetches.front_mut()?;
            let Some((length, permit)) = next_part else { break first_fetch.await };
            tokio::select! {
                biased;
                reservation = downlink.reserve(length) => self.start_fetch(reservation, Some(permit)),
                result = first_fetch => break result,
            }
        };
        self.running_fetches.pop_front();
        self.consumed_count += 1;
        self.delivery_time = Some(Instant::now());
        Some(result.map(|(part, duration)| {
            self.fetch_duration = smooth_duration(self.fetch_duration, duration, self.consumed_count);
            part
        }))
    }
}

/// Returns the mean of the first samples, and then a moving average.
fn smooth_duration(average: Duration, sample: Duration, sample_count: usize) -> Duration {
    let count = sample_count.clamp(1, 8) as u32;
    (average * (count - 1) + sample) / count
}

/// Yields the results of `fetches` in order. Each item has a part's length and the function that starts its fetch.
pub(super) fn read_ahead<S, F, T>(
    fetches: impl Iterator<Item = (u64, S)> + Send,
    limits: ReadLimits,
) -> impl Stream<Item = Result<T, JoinError>> + Send + Unpin
where
    S: FnOnce(Reservation) -> F + Send,
    F: Future<Output = T> + Send + 'static,
    T: Send + 'static,
{
    let pipeline = Pipeline {
        fetches: fetches.peekable(),
        running_fetches: VecDeque::new(),
        limits,
        consumed_count: 0,
        fetch_duration: Duration::ZERO,
        use_duration: Duration::ZERO,
        delivery_time: None,
    };
    Box::pin(futures::stream::unfold(pipeline, |mut it| async move { Some((it.take_part().await?, it)) }))
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use tokio::time::sleep;

    use super::*;

    /// Reads 200 parts that take 100 ms each. Returns the milliseconds taken, and the most permits in use after the
    /// initial depth.
    async fn measure_read(use_duration_ms: u64, permit_count: usize) -> (u128, usize) {
        let (permits, start_time) = (Arc::new(Semaphore::new(permit_count)), Instant::now());
        let fetch_part = async |index, _reservation| (sleep(Duration::from_millis(100)).await, index).1;
        let fetches = (0..200).map(|index| (0, move |reservation: Reservation| fetch_part(index, reservation)));
        let limits = ReadLimits { downlink: Downlink::new(), permits: permits.clone(), priority: Priority::Immediate };
        let (mut parts, mut max_used_count) = (read_ahead(fetches, limits), 0);
        for index in 0..200 {
            assert_eq!(parts.next().await.unwrap().unwrap(), index);
            if index >= INITIAL_DEPTH {
                max_used_count = max_used_count.max(permit_count - permits.available_permits());
            }
            sleep(Duration::from_millis(use_duration_ms)).await;
        }
        (start_time.elapsed().as_millis(), max_used_count)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_fast_consumer_reads_ahead_and_none_waits_for_permits() {
        let (duration_ms, used_count) = measure_read(1, 100).await;
        assert!(duration_ms < 600 && (60..=75).contains(&used_count), "{duration_ms} ms, {used_count} permits");
        assert_eq!(measure_read(1000, 100).await.1, 0);
        assert_eq!(measure_read(1, 0).await, (200 * 101, 0));
    }
}
