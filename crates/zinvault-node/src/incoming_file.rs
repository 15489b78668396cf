//! A large file on its way into the staging store. Others follow its progress, and pass it on or seal it meanwhile.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use zinvault_ledger::deal::Deal;
use zinvault_seal::content::count_segments;
use zinvault_store::staging::{ContentMismatch, PartialFile, PartialFileReader};
use zinvault_store::{StoreError, StoreResult};

use crate::{NodeContext, run_blocking};

/// How much of the file can be read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum FileProgress {
    /// The first segments, which are not verified yet. They never include the last one, so whoever receives the whole
    /// file from this node receives the right bytes.
    Receiving {
        segment_count: u64,
    },
    /// The file matches its deal, and is durable.
    Staged,
    Failed,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum WriteError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Mismatch(#[from] ContentMismatch),
    #[error("the transfer has been abandoned")]
    Abandoned,
}

pub(crate) struct IncomingFile {
    pub deal: Deal,
    pub reader: Arc<PartialFileReader>,
    /// `None` once the file is staged or has failed.
    partial_file: Arc<Mutex<Option<PartialFile>>>,
    progress: watch::Sender<FileProgress>,
}

impl IncomingFile {
    pub async fn create(context: &Arc<NodeContext>, deal: Deal) -> StoreResult<Arc<Self>> {
        let context = context.clone();
        let file = run_blocking(move || PartialFile::new(context.staging.create_large_file(deal)?)).await?;
        let (reader, progress) =
            (file.reader().clone(), watch::Sender::new(FileProgress::Receiving { segment_count: 0 }));
        Ok(Arc::new(Self { deal, reader, partial_file: Arc::new(Mutex::new(Some(file))), progress }))
    }

    pub fn subscribe(&self) -> watch::Receiver<FileProgress> {
        self.progress.subscribe()
    }

    /// Counts the first segments that can be read, or returns `None` if the file has failed.
    pub fn count_readable_segments(&self) -> Option<u64> {
        match *self.progress.borrow() {
            FileProgress::Receiving { segment_count } => Some(segment_count),
            FileProgress::Staged => Some(count_segments(self.deal.size)),
            FileProgress::Failed => None,
        }
    }

    /// Waits until the segment can be read. Returns `false` if the file fails first.
    pub async fn wait_for_segment(&self, segment_index: u64) -> bool {
        let is_decided =
            |it: &_| !matches!(*it, FileProgress::Receiving { segment_count } if segment_count <= segment_index);
        self.subscribe().wait_for(is_decided).await.is_ok_and(|progress| *progress != FileProgress::Failed)
    }

    /// Waits until the file is staged or has failed, and returns whether it is staged.
    pub async fn wait_for_end(&self) -> bool {
        self.wait_for_segment(u64::MAX).await
    }

    /// Writes one segment. The one that completes the file also verifies and stages it. Any error fails the file.
    pub async fn write_segment(
        self: &Arc<Self>,
        context: &Arc<NodeContext>,
        segment_index: u64,
        bytes: Bytes,
    ) -> Result<(), WriteError> {
        let (incoming, context, mut slot) =
            (self.clone(), context.clone(), self.partial_file.clone().lock_owned().await);
        run_blocking(move || {
            let Some(mut file) = slot.take() else {
                return incoming.count_readable_segments().map(drop).ok_or(WriteError::Abandoned);
            };
            let write_segment = || {
                file.write_segment(segment_index, &bytes)?;
                let segment_count = file.segment_count();
                if segment_count < count_segments(incoming.deal.size) {
                    *slot = Some(file);
                    return Ok(FileProgress::Receiving { segment_count });
                }
                context.staging.add_large_file(file.verify()?)?;
                Ok(FileProgress::Staged)
            };
            let result: Result<_, WriteError> = write_segment();
            incoming.progress.send_replace(*result.as_ref().unwrap_or(&FileProgress::Failed));
            result.map(drop)
        })
        .await
    }

    /// Deletes the file in the background, unless it is staged.
    pub fn abandon(self: Arc<Self>) {
        tokio::spawn(async move {
            let mut slot = self.partial_file.lock().await;
            if let Some(file) = slot.take() {
                self.progress.send_replace(FileProgress::Failed);
                run_blocking(move || drop(file)).await;
            }
        });
    }
}
