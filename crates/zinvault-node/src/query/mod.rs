//! Answers clients' queries about files and the chain, and keeps the file index that they need.
//!
//! `routes` is the HTTP side. The answers come from the [`FileLocator`] (files) and [`proofs`] (the chain). `indexer` feeds
//! the file locator with final blocks, and `backfill` fills what no retained block covers.

mod backfill;
mod bulk_backfill;
mod catalog_log;
mod deal_proofs;
mod events;
mod first_proofs;
mod history_sync;
mod index_copy;
mod index_repair;
mod indexer;
mod messages;
mod peer_protocol;
mod proof_recovery;
mod proofs;
mod recovery;
mod rejected_blocks;
mod routes;
mod saved_deals;
mod saved_lengths;
mod segments;
mod subscriptions;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use zinvault_ledger::ids::Height;
use zinvault_wire::{ErrorCode, WireError};

pub(crate) use self::proof_recovery::recover_or_replace_proofs;
use self::proofs::TrustPath;
pub(crate) use self::rejected_blocks::start_cleanup;
use crate::file_locator::{FileLocator, IndexedState};
use crate::{NodeContext, run_blocking};

/// Further queries wait for a permit, so clients cannot take the blocking threads that other services need.
const MAX_BLOCKING_QUERIES: usize = 32;

/// What the tasks and routes of this module share.
struct QueryService {
    context: Arc<NodeContext>,
    trust_path: Mutex<TrustPath>,
    blocking_permits: Arc<Semaphore>,
    recovery: recovery::Recovery,
    subscriptions: subscriptions::Subscriptions,
    lookup_count: crate::metrics::Counter,
}

/// Starts the tasks that maintain the file index.
pub fn spawn(context: &Arc<NodeContext>) {
    context.spawn_service("indexer", indexer::follow_final_blocks(context.clone()));
    context.spawn_service("index-flush", indexer::flush_periodically(context.clone()));
    context.spawn_service("index-compaction", indexer::compact_periodically(context.clone()));
    context.spawn_service("index-backfill", backfill::fill_gaps(context.clone()));
    context.spawn_service("index-repair", index_repair::repair_damaged_ranges(context.clone()));
    context.spawn_service("history-sync", history_sync::sync_histories(context.clone()));
    context.spawn_service("index-server", peer_protocol::serve_requests(context.clone()));
}

/// Builds the routes of all client calls except uploads and record submission.
pub fn build_router(context: &Arc<NodeContext>) -> axum::Router {
    routes::build_router().with_state(Arc::new(QueryService {
        context: context.clone(),
        trust_path: Mutex::new(TrustPath::for_node(context.clone())),
        recovery: Default::default(),
        subscriptions: subscriptions::Subscriptions::new(&context.metrics),
        lookup_count: context.metrics.register_counter("lookup_requests", "Requests for the volumes of files"),
        blocking_permits: Arc::new(Semaphore::new(MAX_BLOCKING_QUERIES)),
    }))
}

impl QueryService {
    /// Runs `work`, which reads the disk, on a blocking thread.
    async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, WireError> + Send + 'static,
    ) -> Result<T, WireError> {
        let (service, permit) = (self.clone(), self.blocking_permits.clone().acquire_owned().await);
        run_blocking(move || {
            let _permit = permit;
            work(&service)
        })
        .await
    }

    /// Waits up to one time unit for the indexer to reach `min_height` and the node's last final block.
    async fn wait_for_index(&self, min_height: Height) -> Result<Arc<IndexedState>, WireError> {
        let height = min_height.max(self.context.require_synced()?.finalized.block.height);
        let indexed = wait_for_state(self.context.file_locator.subscribe(), |indexed| indexed.state.height() >= height);
        let indexed = tokio::time::timeout(self.context.time_unit(), indexed).await;
        indexed.map_err(|_| WireError::new(ErrorCode::Syncing, format!("final height {height} is not indexed yet")))
    }
}

async fn wait_for_state(
    mut receiver: watch::Receiver<Option<Arc<IndexedState>>>,
    condition: impl Fn(&IndexedState) -> bool,
) -> Arc<IndexedState> {
    let indexed = receiver.wait_for(|indexed| indexed.as_deref().is_some_and(&condition)).await;
    indexed.ok().and_then(|indexed| indexed.clone()).expect("the caller's context keeps the file locator alive")
}
