//! Seals a large file into a temporary file while it arrives. A sealing job copies what is ready, and seals the rest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use zinvault_holder::sealing::SealerRole;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::DealId;
use zinvault_ledger::preseal::PRESEALING_SALT;
use zinvault_seal::content::{SEGMENT_CHUNK_COUNT, count_segments};
use zinvault_store::replica::SealedChunks;
use zinvault_store::staging::{MAX_SMALL_FILE_SIZE, PresealedFile};

use super::Sealer;
use super::part::Part;
use super::pool::IdleClass;
use crate::incoming_file::{FileProgress, IncomingFile};
use crate::run_blocking;

/// A job stops waiting for a file that is still arriving once a segment takes this much longer than a round trip.
const SEGMENT_TIMEOUT: Duration = Duration::from_secs(1);

struct LargePresealing {
    /// The segments are those of the deal's file only once this is [`FileProgress::Staged`].
    source_progress: watch::Receiver<FileProgress>,
    file: std::sync::OnceLock<PresealedFile>,
    cancellation: CancellationToken,
}

#[derive(Default)]
pub(super) struct PresealedFiles(HashMap<DealId, Arc<LargePresealing>>);

impl Sealer {
    /// Starts to preseal `source`, if that is useful and no other transfer of its deal is being presealed.
    pub fn preseal_large_file(self: &Arc<Self>, role: SealerRole, source: &Arc<IncomingFile>) {
        let (deal_id, mut files) = (source.deal.compute_id(), self.presealed_files.lock());
        let has_other = files.0.get(&deal_id).is_some_and(|it| *it.source_progress.borrow() != FileProgress::Failed);
        if has_other || !self.should_preseal(role, source.deal.size) {
            return;
        }
        let (source_progress, file, cancellation) = (source.subscribe(), Default::default(), Default::default());
        let presealing = Arc::new(LargePresealing { source_progress, file, cancellation });
        files.0.insert(deal_id, presealing.clone());
        let (sealer, source) = (self.clone(), source.clone());
        tokio::spawn(async move {
            let work = sealer.preseal_segments(&source, &presealing);
            if let Some(Err(error)) = presealing.cancellation.run_until_cancelled(work).await {
                tracing::debug!("cannot preseal a file: {error:#}");
            }
            if !source.wait_for_end().await {
                run_blocking(move || sealer.remove_stale_presealed_files()).await;
            }
        });
    }

    /// Drops the work for the files that have failed, or have left the staging store. It blocks.
    pub(super) fn remove_stale_presealed_files(&self) {
        let is_stale = |deal_id: &DealId, it: &mut Arc<LargePresealing>| match *it.source_progress.borrow() {
            FileProgress::Receiving { .. } => false,
            FileProgress::Staged => self.context.staging.get_file(deal_id).is_none(),
            FileProgress::Failed => true,
        };
        // Closing a file frees its space, which must happen after the lock is released.
        let stale_files = Vec::from_iter(self.presealed_files.lock().0.extract_if(is_stale));
        stale_files.iter().for_each(|(_, presealing)| presealing.cancellation.cancel());
    }

    async fn preseal_segments(
        self: &Arc<Self>,
        source: &Arc<IncomingFile>,
        presealing: &Arc<LargePresealing>,
    ) -> anyhow::Result<()> {
        let (context, key) = (self.context.clone(), self.derive_deal_key(&source.deal));
        let file = run_blocking(move || context.staging.create_presealed_file()).await?;
        presealing.file.get_or_init(|| file);
        let preseal_segment = |segment_index: u64| async move {
            anyhow::ensure!(source.wait_for_segment(segment_index).await, "its transfer has failed");
            let (sealer, reader, presealing) = (self.clone(), source.reader.clone(), presealing.clone());
            let work = move || {
                let (mut parts, mut sealed) = (Vec::new(), SealedChunks::default());
                let bytes = reader.read_segment(segment_index)?;
                Part::append_bytes(&mut parts, key, segment_index * SEGMENT_CHUNK_COUNT, &bytes);
                for part in parts {
                    sealer.pool.run_urgent_work(IdleClass::LargeFiles);
                    let SealedChunks { chunks, leaves } = part.seal(&sealer, PRESEALING_SALT);
                    sealed.chunks.extend(chunks);
                    sealed.leaves.extend(leaves);
                }
                presealing.file.get().map_or(Ok(()), |file| file.write_segment(segment_index, &sealed))
            };
            Ok(self.pool.submit_idle_work(IdleClass::LargeFiles, work).await?)
        };
        let results = futures::stream::iter(0..count_segments(source.deal.size)).map(preseal_segment);
        results.buffered(2 * self.pool.thread_count()).try_collect().await
    }

    /// Takes a presealed segment of the file of `entry`. At the first missing one, the caller's job takes over the rest.
    pub(super) fn take_presealed_segment(&self, entry: &DealEntry, segment_index: u64) -> Option<SealedChunks> {
        let presealing = self.find_large_presealing(entry)?;
        let file = presealing.file.get().filter(|_| *presealing.source_progress.borrow() == FileProgress::Staged);
        let result = file.map_or(Ok(None), |file| file.take_segment(segment_index));
        let sealed =
            result.inspect_err(|error| tracing::warn!(%error, "cannot use a presealed segment")).ok().flatten();
        if sealed.is_none() {
            presealing.cancellation.cancel();
        }
        sealed
    }

    /// Waits for those files of `entries` that are still arriving, so that a standby does not fetch them a second time.
    pub(super) async fn wait_for_incoming_files(&self, entries: &[DealEntry], round_trip: Duration) {
        for presealing in entries.iter().filter_map(|entry| self.find_large_presealing(entry)) {
            let mut receiver = presealing.source_progress.clone();
            let mut progress = *receiver.borrow();
            while let FileProgress::Receiving { .. } = progress {
                let next_progress = receiver.wait_for(|next| *next != progress);
                let Ok(Ok(next)) = tokio::time::timeout(round_trip + SEGMENT_TIMEOUT, next_progress).await else {
                    break;
                };
                progress = *next;
            }
        }
    }

    fn find_large_presealing(&self, entry: &DealEntry) -> Option<Arc<LargePresealing>> {
        (entry.size > MAX_SMALL_FILE_SIZE)
            .then(|| self.presealed_files.lock().0.get(&entry.compute_deal_id()).cloned())?
    }
}
