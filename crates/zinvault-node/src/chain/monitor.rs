//! Reports the chain's progress in logs and metrics.

use std::sync::Arc;

use prometheus_client::metrics::histogram::linear_buckets;
use zinvault_consensus::{ChainView, UpgradeStatus};
use zinvault_ledger::state::State;

use crate::NodeContext;
use crate::metrics::Histogram;

/// The least time between two log lines about the height.
const SUMMARY_INTERVAL: std::time::Duration = std::time::Duration::from_secs(60);

pub(super) async fn report_progress(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let metrics = &context.metrics;
    let synced = metrics.register_gauge("synced", "1 if the node has caught up with its peers");
    let tip_height = metrics.register_gauge("tip_height", "Height of the best block");
    let finalized_height = metrics.register_gauge("finalized_height", "Height of the last final block");
    let finality_lag = metrics.register_gauge("finality_lag_blocks", "Blocks above the last final block");
    let reorg_count = metrics.register_counter("reorgs", "Tips that left the best chain");
    let reorg_depths = Histogram::new(linear_buckets(1.0, 1.0, 8));
    let reorg_depths = metrics.register_metric("reorg_depth_blocks", "Blocks that one reorg replaced", reorg_depths);
    let last_reorg_height =
        metrics.register_gauge("last_reorg_height", "Height of the last tip that left the best chain");
    let block_interval = metrics.register_histogram("block_interval_seconds", "Time from a block to its child");
    let short_volumes = metrics.register_gauge("volumes_short_of_copies", "Volumes with a suspended copy");
    let parity_volumes = metrics.register_gauge("volumes_with_parity", "Volumes that parity covers");
    let standby_volumes = metrics.register_gauge("volumes_with_standbys", "Volumes that only standbys cover");
    let unprotected_volumes =
        metrics.register_gauge("volumes_unprotected", "Volumes with neither parity nor a standby");
    let receipt_wait = metrics.register_gauge("receipt_wait_seconds", "Ledger time since the oldest unsaved deal");
    let protocol_version = metrics.register_gauge("protocol_version", "Protocol version of the last final block");
    let release_outdated = metrics.register_gauge(
        "release_outdated",
        "1 if a third of the weight is ready for a version that this release lacks",
    );
    let mut last_summary_time = tokio::time::Instant::now();
    let mut views = context.chain.subscribe();
    let mut previous = views.borrow_and_update().clone();
    loop {
        let view = views.borrow_and_update().clone();
        synced.set(context.is_healthy(&view).into());
        tip_height.set(view.tip.block.height as i64);
        finalized_height.set(view.finalized.block.height as i64);
        finality_lag.set(tip_height.get() - finalized_height.get());
        short_volumes.set(view.tip.state.count_short_volumes() as i64);
        let protection_counts = view.finalized.state.count_volumes_by_protection();
        parity_volumes.set(protection_counts.parity as i64);
        standby_volumes.set(protection_counts.standbys as i64);
        unprotected_volumes.set(protection_counts.none as i64);
        receipt_wait.set((compute_receipt_wait_ms(&view.tip.state) / 1000) as i64);
        let old_tip = previous.tip.block;
        let reorg_depth = count_replaced_blocks(&previous, &view);
        if reorg_depth > 0 {
            reorg_count.inc();
            reorg_depths.observe(reorg_depth as f64);
            last_reorg_height.set(old_tip.height as i64);
            tracing::debug!(old_height = old_tip.height, new_height = view.tip.block.height, "reorganized the chain");
        } else if view.tip.block.height == old_tip.height + 1 && old_tip.height > 0 {
            let interval_ms = view.tip.state.timestamp_ms().saturating_sub(previous.tip.state.timestamp_ms());
            block_interval.observe(interval_ms as f64 / 1000.0);
        }
        protocol_version.set(view.finalized.state.protocol_version().into());
        release_outdated.set(view.upgrade.is_some_and(|upgrade| upgrade.is_release_outdated()).into());
        if last_summary_time.elapsed() >= SUMMARY_INTERVAL {
            last_summary_time = tokio::time::Instant::now();
            let (height, finalized_height) = (tip_height.get(), finalized_height.get());
            tracing::info!(height, finalized_height, reorg_count = reorg_count.get(), "following the chain");
        }
        log_changes(&previous, &view);
        log_upgrade(&previous, &view);
        previous = view;
        views.changed().await?;
    }
}

/// Publishes the repair capacity of the last final block once in each time unit, and logs each change of its warning.
pub(super) async fn report_repair_capacity(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let metrics = &context.metrics;
    let repair_time = metrics.register_gauge("repair_time_seconds", "Estimated time to repair the loss of a tenth");
    let stored_bytes = metrics.register_gauge("archive_bytes", "Recorded bytes of clients, counted once");
    let room_bytes = metrics.register_gauge("archive_room_bytes", "Further bytes that can be repaired in 15 minutes");
    let is_near_limit =
        metrics.register_gauge("archive_near_limit", "1 from 80% of what can be repaired in 15 minutes");
    let is_full = metrics.register_gauge("archive_full", "1 if the ledger refuses a new file of one volume's size");
    let mut previous_warning = None;
    loop {
        let capacity = context.chain.get_view().finalized.state.estimate_repair_capacity();
        let values = capacity.map_or([0; 3], |it| [it.repair_seconds, it.stored_bytes, it.get_room_bytes()]);
        for (gauge, value) in [&repair_time, &stored_bytes, &room_bytes].into_iter().zip(values) {
            gauge.set(value.try_into().unwrap_or(i64::MAX));
        }
        let warning = capacity.and_then(|capacity| capacity.find_warning());
        is_near_limit.set(warning.is_some().into());
        is_full.set(capacity.is_some_and(|it| it.check_new_file(context.parameters().volume_bytes).is_err()).into());
        if let Some((warning, capacity)) = warning.zip(capacity).filter(|_| warning != previous_warning) {
            tracing::warn!(capacity.repair_seconds, capacity.stored_bytes, capacity.max_stored_bytes, "{warning}");
        }
        previous_warning = warning;
        tokio::time::sleep(context.time_unit()).await;
    }
}

fn count_replaced_blocks(previous: &ChainView, view: &ChainView) -> usize {
    let replaced_blocks = previous.recent_blocks.iter().rev().take_while(|block| {
        let height = block.header().height;
        view.find_recent_block(height).map_or(height > view.tip.block.height, |current| current.hash != block.hash)
    });
    replaced_blocks.count()
}

fn compute_receipt_wait_ms(state: &State) -> u64 {
    state.find_oldest_unsaved_time_ms().map_or(0, |time_ms| state.ledger_time_ms().saturating_sub(time_ms))
}

fn log_changes(previous: &ChainView, view: &ChainView) {
    let (height, finalized_height) = (view.tip.block.height, view.finalized.block.height);
    let get_sync_state = |view: &ChainView| view.unsynced_reason.as_ref().map(std::mem::discriminant);
    if get_sync_state(view) != get_sync_state(previous) {
        match view.unsynced_reason {
            Some(reason) => tracing::info!(height, finalized_height, %reason, "not synced"),
            None => tracing::info!(height, finalized_height, is_abstaining = view.is_abstaining, "synced"),
        }
    }
    if view.fault.as_ref().map(std::mem::discriminant) != previous.fault.as_ref().map(std::mem::discriminant) {
        match view.fault {
            Some(fault) => tracing::warn!(%fault, "this node has a fault"),
            None => tracing::info!("this node's fault has ended"),
        }
    }
    if view.pause_reason != previous.pause_reason {
        match view.pause_reason {
            Some(reason) => tracing::warn!(%reason, "receipts are paused"),
            None => tracing::info!("receipts are no longer paused"),
        }
    }
    if view.is_synced() && view.tip.block != previous.tip.block {
        let batch_count = view.recent_blocks.last().map(|block| block.batches.len());
        let (hash, witness_rank) = (view.tip.block.hash, view.witness_rank);
        tracing::debug!(height, finalized_height, batch_count, witness_rank, %hash, "new tip");
    }
}

fn log_upgrade(previous: &ChainView, view: &ChainView) {
    if view.finalized.state.is_upgraded_since(&previous.finalized.state) {
        let version = view.finalized.state.protocol_version();
        tracing::info!(version, "the network has changed its protocol version");
    }
    let Some(upgrade) = view.upgrade.filter(|_| view.upgrade != previous.upgrade) else { return };
    let UpgradeStatus { version, ready_weight, required_weight, not_before_ms, .. } = upgrade;
    if upgrade.is_release_outdated() {
        tracing::warn!(
            version,
            ready_weight,
            required_weight,
            not_before_ms,
            "this release lacks the next protocol version: install a newer release"
        );
    } else {
        tracing::info!(version, ready_weight, required_weight, not_before_ms, "voters are ready for an upgrade");
    }
}
