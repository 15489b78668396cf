//! Headers and finality proofs that are older than the retained blocks.
//!
//! Each segment of them has a few keepers among the voters. Every node keeps the accumulator nodes over pages of headers, so it
//! can fetch any page or proof from a keeper when a request needs it, and verify it.

mod checks;
mod fetch;
mod keepers;
mod load;
mod retention;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use zinvault_store::chain::ChainStore;

pub(super) use self::fetch::{Urgency, fetch_items};
pub(super) use self::load::{fill_page_roots, fill_proofs};
pub(crate) use self::load::{list_restart_child_heights, load_headers, load_proof, read_final_headers};
pub(super) use self::retention::{find_recent_start, retain_segments};
use crate::{NodeContext, run_blocking};

/// The pages that a node fetches at a time.
const MAX_CONCURRENT_FETCHES: usize = 32;
const MAX_CONCURRENT_PROOF_FETCHES: usize = 4;
const MAX_USED_PAGE_COUNT: usize = 4096;

/// Bounds what is fetched on demand. It lies in the chain store until the next deletion of segments.
pub(crate) struct OldChainCache {
    page_permits: Semaphore,
    /// Separate, because the fetch of a proof waits for that of a page.
    proof_permits: Semaphore,
    /// The pages and proofs since that deletion.
    fetched_count: AtomicU64,
    /// The indices of the pages that were last fetched. A deletion spares them, since their requests may still run.
    used_pages: Mutex<VecDeque<u64>>,
}

impl Default for OldChainCache {
    fn default() -> Self {
        Self {
            page_permits: Semaphore::new(MAX_CONCURRENT_FETCHES),
            proof_permits: Semaphore::new(MAX_CONCURRENT_PROOF_FETCHES),
            fetched_count: AtomicU64::new(0),
            used_pages: Mutex::default(),
        }
    }
}

impl OldChainCache {
    fn mark_pages_used(&self, indices: impl IntoIterator<Item = u64>) {
        let mut used_pages = self.used_pages.lock();
        indices.into_iter().for_each(|index| used_pages.push_front(index));
        used_pages.truncate(MAX_USED_PAGE_COUNT);
    }
}

/// Runs `work` on a blocking thread.
pub(super) async fn use_store<T: Send + 'static>(
    context: &Arc<NodeContext>,
    work: impl FnOnce(&Arc<NodeContext>, &ChainStore) -> Result<T> + Send + 'static,
) -> Result<T> {
    let context = context.clone();
    run_blocking(move || work(&context, &context.chain_store)).await
}
