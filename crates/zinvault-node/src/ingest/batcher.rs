//! Groups small uploads, so that they share requests, `fdatasync` calls, signatures and one gossip message.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, timeout_at};
use zinvault_holder::batching::compute_batch_interval_ms;

use super::Ingest;
use super::messages::MAX_REQUEST_DEALS;
use super::replication::{Upload, replicate_uploads};

/// A batch is sent early at this size.
const TARGET_BATCH_BYTES: u64 = 3 << 20;

/// A small upload with its share of the memory limit.
pub(super) struct QueuedUpload {
    pub upload: Upload,
    pub buffer_permit: OwnedSemaphorePermit,
}

/// Starts the replication of one batch per interval. An upload that finds the node idle does not wait.
pub(super) async fn run_batcher(ingest: Arc<Ingest>, mut queue: mpsc::Receiver<QueuedUpload>) -> anyhow::Result<()> {
    let mut send_time = Instant::now();
    while let Some(first) = queue.recv().await {
        let mut batch_bytes = first.upload.get_size();
        let mut batch = vec![first];
        while batch.len() < MAX_REQUEST_DEALS
            && batch_bytes < TARGET_BATCH_BYTES
            && let Ok(Some(next)) = timeout_at(send_time, queue.recv()).await
        {
            batch_bytes += next.upload.get_size();
            batch.push(next);
        }
        let interval_ms = compute_batch_interval_ms(&ingest.context.chain.get_view().tip.state);
        send_time = Instant::now() + Duration::from_millis(interval_ms);
        let (uploads, buffer_permits): (Vec<_>, Vec<_>) =
            batch.into_iter().map(|queued| (queued.upload, queued.buffer_permit)).unzip();
        let ingest = ingest.clone();
        tokio::spawn(async move {
            replicate_uploads(&ingest, uploads).await;
            drop(buffer_permits);
        });
    }
    Ok(())
}
