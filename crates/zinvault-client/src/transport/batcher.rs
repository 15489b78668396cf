//! Merges concurrent queries into batches. A query that arrives alone is sent at once.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::ClientError;
use crate::wire::MAX_BATCH_LENGTH;

/// The least mean time between two batches that are not full.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// This many batches may follow each other without that interval, so that occasional queries never wait.
const BURST_BATCH_COUNT: u32 = 6;
/// When this many batches are running, queries wait in a bounded queue, and then callers wait.
const MAX_RUNNING_BATCHES: usize = 16;

/// Queries, each with the channel for its result.
pub(crate) type QueryBatch<Q, R> = Vec<(Q, oneshot::Sender<Result<R, ClientError>>)>;

/// A queue of queries of type `Q` with results of type `R`. Its task ends when it is dropped.
pub(crate) struct Batcher<Q, R> {
    sender: mpsc::Sender<(Q, oneshot::Sender<Result<R, ClientError>>)>,
}

impl<Q: Send + 'static, R: Send + 'static> Batcher<Q, R> {
    /// Spawns the task that passes batches to `handle_batch`.
    pub fn spawn<F>(handle_batch: impl Fn(QueryBatch<Q, R>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        Self::spawn_with_interval(|| BATCH_INTERVAL, handle_batch)
    }

    /// Like [`Self::spawn`], for batches that are costly. `get_interval` can lengthen the time between them.
    pub fn spawn_with_interval<F>(
        get_interval: impl Fn() -> Duration + Send + 'static,
        handle_batch: impl Fn(QueryBatch<Q, R>) -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (sender, mut receiver) = mpsc::channel(4 * MAX_BATCH_LENGTH);
        let batch_permits = Arc::new(Semaphore::new(MAX_RUNNING_BATCHES));
        tokio::spawn(async move {
            // The time at which the batches so far would have ended at the mean interval.
            let mut drain_time = Instant::now();
            while let Ok(permit) = batch_permits.clone().acquire_owned().await {
                let mut batch = Vec::new();
                let query_count = receiver.recv_many(&mut batch, MAX_BATCH_LENGTH).await;
                if query_count == 0 {
                    break;
                }
                let handler = handle_batch(batch);
                tokio::spawn(async move {
                    handler.await;
                    drop(permit);
                });
                if query_count < MAX_BATCH_LENGTH {
                    let (interval, now) = (get_interval().max(BATCH_INTERVAL), Instant::now());
                    drain_time = drain_time.max(now) + interval;
                    if let Some(delay) = (drain_time - now).checked_sub((BURST_BATCH_COUNT - 1) * interval) {
                        tokio::time::sleep(delay).await;
                    }
                }
            }
        });
        Self { sender }
    }

    /// Adds `query` to the next batch and waits for its result.
    pub async fn run_query(&self, query: Q) -> Result<R, ClientError> {
        let build_error = || ClientError::Unavailable("the client is shutting down".into());
        let (sender, receiver) = oneshot::channel();
        self.sender.send((query, sender)).await.map_err(|_| build_error())?;
        receiver.await.map_err(|_| build_error())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn occasional_queries_do_not_wait_and_constant_ones_keep_the_interval() {
        let batcher = Batcher::spawn(|batch: QueryBatch<(), ()>| async {
            batch.into_iter().for_each(|(_, it)| drop(it.send(Ok(()))))
        });
        let start_time = Instant::now();
        for batch_count in 1..=20u32 {
            batcher.run_query(()).await.unwrap();
            assert_eq!(start_time.elapsed(), batch_count.saturating_sub(BURST_BATCH_COUNT) * BATCH_INTERVAL);
        }
    }
}
