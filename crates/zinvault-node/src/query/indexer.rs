//! Follows final blocks: indexes their deals, and stores the proofs of their outcomes for this node's volumes.
//!
//! A disk error never stops the node. The cursor stays at the block that failed, which is retried.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use zinvault_consensus::ChainView;
use zinvault_ledger::history::build_history_proofs;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::outcome::{AppendedDeals, Outcome};
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_store::StoreResult;

use super::saved_lengths::SavedLengths;
use crate::{NodeContext, run_blocking};

/// Bounds the blocks that are processed again after a crash.
const FLUSH_INTERVAL_BLOCKS: u32 = 30;
/// Blocks outlast a short `retained_block_count` in memory and until the next snapshot, so this many are always tried.
const MIN_SCANNED_BLOCK_COUNT: u64 = 4096;

pub(super) async fn follow_final_blocks(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let entry_count = context.metrics.register_gauge("file_index_entries", "Deals in the file index");
    let incomplete_count =
        context.metrics.register_gauge("file_index_incomplete_volumes", "Volumes with deals that the file index lacks");
    let mut views = context.chain.subscribe();
    let mut last_position: Option<(Height, u64)> = None;
    loop {
        let view = views.borrow_and_update().clone();
        let position = (view.finalized.block.height, context.file_locator.index.get_reset_count());
        if last_position != Some(position) || !context.file_locator.is_index_complete() {
            let (attempted_height, _) = last_position.replace(position).unwrap_or_default();
            let shared = context.clone();
            let indexed = run_blocking(move || {
                process_new_blocks(&shared, &view, attempted_height);
                shared.file_locator.publish_state(&view.finalized.state)
            });
            incomplete_count.set(indexed.await.incomplete_volume_ids.len() as i64);
            entry_count.set(context.file_locator.index.count_entries() as i64);
        }
        // The timeout notices backfills and resets while the chain is stalled.
        if let Ok(Err(_)) = tokio::time::timeout(context.time_unit() / 2, views.changed()).await {
            return Ok(());
        }
    }
}

/// Advances the cursor as far as it can, then makes one attempt at each later block above `attempted_height`.
fn process_new_blocks(context: &NodeContext, view: &ChainView, attempted_height: Height) {
    let (cursor, final_height) = (&context.file_locator.processed_height, view.finalized.block.height);
    let oldest_height = context.chain_store.find_retention_start(cursor.load(Ordering::SeqCst), &view.finalized.state);
    let oldest_height = oldest_height.min(final_height.saturating_sub(MIN_SCANNED_BLOCK_COUNT));
    let mut heights = cursor.load(Ordering::SeqCst).max(oldest_height) + 1..=final_height;
    let mut lengths = SavedLengths::default();
    if let Some(indexed) = context.file_locator.subscribe().borrow().as_ref() {
        lengths.reset_to(&indexed.state);
    }
    let mut process_height = |height| process_block(context, view, height, &mut lengths);
    let result = heights.try_for_each(|height| process_height(height).map(|()| cursor.store(height, Ordering::SeqCst)));
    if let Err(error) = result {
        let retried_heights = heights.filter(|&height| height > attempted_height);
        let failed_block_count = 1 + retried_heights.filter(|&height| process_height(height).is_err()).count();
        tracing::warn!(%error, failed_block_count, "cannot index final blocks");
    }
}

/// Skips a block that the node does not have. Its deals and proofs then come from peers.
fn process_block(
    context: &NodeContext,
    view: &ChainView,
    height: Height,
    lengths: &mut SavedLengths,
) -> StoreResult<()> {
    if let Some(parent) = view.find_recent_block(height - 1) {
        lengths.reset_to(&parent.applied.state);
    }
    let mut process_results = |appended: &[AppendedDeals], outcomes: &[Outcome]| {
        let stored = store_proofs(context, view, height, outcomes, &lengths.apply_block(height, outcomes));
        let insert_deals = |deals: &AppendedDeals| {
            context.file_locator.insert_entries(deals.volume_id, deals.first_deal_index, &deals.entries)
        };
        appended.iter().try_for_each(insert_deals).and(stored)
    };
    if let Some(block) = view.find_recent_block(height) {
        context.file_locator.recent_saves.add_block(&block.applied);
        return process_results(&block.applied.appended, &block.applied.outcomes);
    }
    context.chain_store.read_block(height)?.map_or(Ok(()), |record| process_results(&record.appended, &record.outcomes))
}

/// Decides for which volumes the node keeps proofs.
pub(super) struct KeptVolumes<'a> {
    context: &'a NodeContext,
    view: &'a ChainView,
}

impl<'a> KeptVolumes<'a> {
    pub(super) fn new(context: &'a NodeContext, view: &'a ChainView) -> Self {
        Self { context, view }
    }

    /// Returns whether the node has a copy of the volume or is assigned one.
    fn is_held(&self, volume_id: VolumeId) -> bool {
        let assignment = self.view.tip.state.peek_volume(volume_id).zip(self.context.operator_id);
        assignment.is_some_and(|(volume, operator_id)| volume.find_recorded_version(&operator_id).is_some())
            || self.context.replicas.contains_volume(volume_id)
    }

    /// Like [`Self::has_history`], and also true for an expired volume, whose files may have been renewed.
    pub(super) fn retains_history(&self, volume_id: VolumeId) -> bool {
        self.has_history(volume_id) || self.is_removed(volume_id)
    }

    fn is_removed(&self, volume_id: VolumeId) -> bool {
        let state = &self.view.finalized.state;
        volume_id < state.next_volume_id() && state.get_volume(volume_id).is_none()
    }

    pub(super) fn has_history(&self, volume_id: VolumeId) -> bool {
        let is_keeper = |state: &zinvault_ledger::state::State| {
            let assignment = state.peek_volume(volume_id).zip(self.context.operator_id);
            assignment.is_some_and(|(volume, operator_id)| state.list_history_keepers(&volume).contains(&operator_id))
        };
        self.context.config.storage.archive || self.is_held(volume_id) || is_keeper(&self.view.finalized.state)
    }
}

/// A failure for one volume does not keep the proofs of the others from being stored.
fn store_proofs(
    context: &NodeContext,
    view: &ChainView,
    height: Height,
    outcomes: &[Outcome],
    previous_counts: &[u64],
) -> StoreResult<()> {
    let kept_volumes = KeptVolumes::new(context, view);
    // The state no longer names the keepers of a removed volume, which must store its last events.
    let has_log = |volume_id| context.file_locator.history.read_history(volume_id).is_ok_and(|log| !log.is_empty());
    let is_kept = |id| kept_volumes.has_history(id) || kept_volumes.is_removed(id) && has_log(id);
    if !outcomes.iter().filter_map(Outcome::volume_id).any(is_kept) {
        return Ok(());
    }
    let mut result = Ok(());
    for (proof, &previous_count) in build_saved_proofs(height, outcomes).into_iter().zip(previous_counts) {
        if kept_volumes.is_held(proof.saved.volume_id) {
            result = result.and(context.replicas.add_saved_proofs(proof.saved.volume_id, previous_count, &[proof]));
        }
    }
    for (volume_id, proof) in build_history_proofs(height, outcomes, is_kept) {
        result = result.and(context.file_locator.history.add_proofs(volume_id, [proof]));
    }
    result
}

pub(super) async fn flush_periodically(context: Arc<NodeContext>) -> anyhow::Result<()> {
    run_periodically(context, FLUSH_INTERVAL_BLOCKS, |context| context.file_locator.flush()).await
}

pub(super) async fn compact_periodically(context: Arc<NodeContext>) -> anyhow::Result<()> {
    run_periodically(context, 1, |context| context.file_locator.index.compact(|| context.shutdown.is_cancelled())).await
}

/// Runs `work` every `block_count` time units. After a failure, such as a full disk, it waits longer.
async fn run_periodically(
    context: Arc<NodeContext>,
    block_count: u32,
    work: fn(&NodeContext) -> StoreResult<()>,
) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(context.time_unit() * block_count).await;
        let shared = context.clone();
        if let Err(error) = run_blocking(move || work(&shared)).await {
            tracing::warn!(%error, "cannot write the file index");
            tokio::time::sleep(context.time_unit() * FLUSH_INTERVAL_BLOCKS).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use zinvault_consensus::{ChainBlock, ChainPoint};
    use zinvault_ledger::parameters::Parameters;

    use super::*;
    use crate::SealerFixture;

    #[tokio::test(flavor = "multi_thread")]
    async fn proofs_are_stored_when_more_blocks_become_final_at_once_than_are_retained() {
        let mut fixture = SealerFixture::start(Parameters::dev(), 1);
        let (context, volume_id) = (fixture.get_context().clone(), fixture.volume_id);
        assert_eq!(context.config.storage.retained_block_count.get(), 1);
        let batch = fixture.build_upload(b"saved");
        let mut blocks = vec![fixture.chain.produce_block(vec![batch])];
        blocks.extend(fixture.chain.run_until(|state| state.is_idle()));
        let recent_blocks =
            Vec::from_iter(blocks.into_iter().map(|it| ChainBlock::new(Arc::new(it.block), it.batches, it.applied)));
        let block = recent_blocks.last().unwrap().to_ref();
        let tip = ChainPoint { block, signed_header: None, state: fixture.chain.state.clone() };
        let view =
            ChainView { finalized: tip.clone(), tip, recent_blocks, ..ChainView::clone(&context.chain.get_view()) };

        process_new_blocks(&context, &view, 0);
        let volume = context.replicas.get_volume(volume_id).unwrap();
        assert_eq!(volume.map_or(0, |volume| volume.list_stored_proofs().count()), 1);
    }
}
