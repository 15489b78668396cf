//! Collects changes in memory, and writes them in as few entries as possible. No other process ever publishes them.

use futures::{FutureExt, StreamExt, TryStreamExt};
use zinvault_client::ClientError;
use zinvault_ledger::ids::Credits;

use crate::{Catalog, Change};

/// A reader downloads a listing's file as a whole, so a draft starts a new one at this length.
const TARGET_LISTING_BYTES: usize = 2 << 20;
const MAX_CONCURRENT_LISTINGS: usize = 16;

/// Changes, grouped by the write that carries them. Each group has its length.
#[derive(Clone, Default)]
pub struct Draft(Vec<(Change, usize)>);

impl Draft {
    /// Adds `change`, which stays in one write.
    pub fn add_change(&mut self, change: Change) {
        if !change.is_empty() {
            let (mut group, length) = self.0.pop_if(|(_, length)| *length < TARGET_LISTING_BYTES).unwrap_or_default();
            let length = length + change.count_bytes();
            group.append(change);
            self.0.push((group, length));
        }
    }
}

impl Catalog {
    /// Keeps `change` in memory for [`Catalog::publish_changes`]. Its order among other writes is that of its publication.
    pub fn queue_change(&self, change: Change) {
        self.queued_changes.lock().add_change(change);
    }

    /// Returns once the network has every change that was queued before the call, and those of an earlier release's outbox.
    ///
    /// It waits out an outage of the network, so apply a timeout if you need one. Dropping the future loses nothing.
    pub async fn publish_changes(&self) -> Result<(), ClientError> {
        let mut sent_changes = self.sent_changes.lock().await;
        Box::pin(self.import_outbox()).await?;
        sent_changes.0.append(&mut self.queued_changes.lock().0);
        let changes = Vec::from_iter(sent_changes.0.iter().map(|(change, _)| change.clone()));
        let write_change =
            |change: Change| async { self.apply_write(&self.begin_write(change.into()), None).await.map(drop) };
        let writes = futures::stream::iter(changes).map(write_change).buffered(MAX_CONCURRENT_LISTINGS);
        writes.map_ok(|()| drop(sent_changes.0.remove(0))).try_collect().boxed().await
    }

    /// Computes the price of publishing `draft`.
    pub fn quote_draft(&self, draft: Draft) -> Result<Credits, ClientError> {
        draft.0.into_iter().map(|(change, _)| self.quote_write(&change.into(), false)).sum()
    }
}
