//! Lists each saved upload in its account's catalog. The spool keeps the upload until that is durable.

use std::collections::HashMap;
use std::collections::hash_map;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use zinvault_client::catalog::{Attributes, Catalog, Change, Entry, Naming, compute_next_time};
use zinvault_ledger::codec;
use zinvault_ledger::deal::DealEntry;

const DISK_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Another writer's earlier change is expected within this many time units.
const WATCH_TIME_UNITS: u32 = 30;

/// How the catalog lists an upload.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Listing {
    Unnamed {
        content_type: Option<String>,
    },
    /// Versions of a path are ordered by `accepted_at_ms`, whichever is saved first.
    Named {
        path: String,
        content_type: Option<String>,
        accepted_at_ms: u64,
    },
    /// The request's handler adds the path, if it still waits when the receipt arrives.
    DealOnly,
}

impl Listing {
    /// Decodes a spool record's metadata. Records of release 0.1.0 have none.
    pub fn decode(metadata: &[u8]) -> Self {
        codec::decode(metadata, metadata.len()).unwrap_or(Self::Unnamed { content_type: None })
    }
}

/// One account's catalog, with the paths that pending uploads are about to set.
pub(crate) struct Lister {
    pub catalog: Arc<Catalog>,
    time_unit: Duration,
    pending_counts: Mutex<HashMap<String, usize>>,
    last_accepted_at_ms: AtomicU64,
}

impl Lister {
    pub fn new(catalog: Arc<Catalog>, time_unit: Duration) -> Arc<Self> {
        Arc::new(Self { catalog, time_unit, pending_counts: Mutex::default(), last_accepted_at_ms: AtomicU64::new(0) })
    }

    /// Returns the current time, which is later than every earlier result.
    pub fn allocate_time(&self) -> u64 {
        self.last_accepted_at_ms.fetch_max(compute_next_time(None), Ordering::Relaxed);
        self.last_accepted_at_ms.fetch_add(1, Ordering::Relaxed)
    }

    /// Handles a write of the content that its path already has, which is not recorded so that it costs nothing.
    ///
    /// If another writer's earlier change of the path arrives later, this write must still replace it.
    pub fn watch_unchanged_entry(&self, entry: Entry) {
        let (catalog, time_unit) = (Arc::downgrade(&self.catalog), self.time_unit);
        tokio::spawn(async move {
            for _ in 0..WATCH_TIME_UNITS {
                tokio::time::sleep(time_unit).await;
                let Some(catalog) = catalog.upgrade() else { return };
                let repeat_entry = async { catalog.get_recent_view().await.describe_entry(&entry).await };
                if let Err(error) = catalog.apply_change(Box::pin(repeat_entry).await).await {
                    tracing::error!(%error, "cannot record a repeated write");
                }
            }
        });
    }

    pub fn register_listing(self: &Arc<Self>, listing: Listing) -> PendingListing {
        if let Listing::Named { path, .. } = &listing {
            *self.pending_counts.lock().entry(path.clone()).or_default() += 1;
        }
        PendingListing { lister: self.clone(), listing }
    }
}

/// The listing of an upload that has no result yet.
pub(crate) struct PendingListing {
    lister: Arc<Lister>,
    listing: Listing,
}

impl PendingListing {
    /// Returns once the entry for `deal` is on the gateway's disk.
    pub async fn list_deal(&self, deal: &DealEntry) {
        let naming = self.build_naming();
        let (view, mut change) = (self.lister.catalog.get_recent_view().await, Change::default());
        match naming {
            Some(naming) => {
                change = view.describe_upload(deal, naming.clone()).await;
                if let Some((path, time_ms)) = naming.path.zip(naming.time_ms).filter(|_| change.is_empty()) {
                    self.lister.watch_unchanged_entry(Entry::new(path, deal, naming.attributes, time_ms));
                }
            }
            None if !view.has_deal(deal).await => change.add_deal(deal),
            None => {}
        }
        while let Err(error) = self.lister.catalog.apply_change(change.clone()).await {
            tracing::error!(%error, "cannot list a saved file yet");
            tokio::time::sleep(DISK_RETRY_DELAY).await;
        }
    }

    fn build_naming(&self) -> Option<Naming> {
        let (content_type, naming) = match self.listing.clone() {
            Listing::DealOnly => return None,
            Listing::Unnamed { content_type } => (content_type, Naming::default()),
            Listing::Named { path, content_type, accepted_at_ms } => {
                let is_contended = self.lister.pending_counts.lock().get(&path).is_some_and(|&count| count > 1);
                let (path, time_ms) = (Some(path.into()), Some(accepted_at_ms));
                (content_type, Naming { path, time_ms, is_contended, ..Naming::default() })
            }
        };
        Some(Naming { attributes: Attributes { content_type, ..Attributes::default() }, ..naming })
    }
}

impl Drop for PendingListing {
    fn drop(&mut self) {
        if let Listing::Named { path, .. } = &mut self.listing
            && let hash_map::Entry::Occupied(mut count) = self.lister.pending_counts.lock().entry(std::mem::take(path))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
