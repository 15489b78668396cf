//! Measures the free disk space, and tells the ledger when the operator can take no more copies.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::records::{OperatorAction, OperatorRecord, Signable};
use zinvault_store::{StoreResult, durable};

use super::Sealer;
use crate::{NodeContext, run_blocking};

/// Left free for the chain store and the file index, so that a node with a full disk still votes and restarts.
const RESERVED_BYTES: u64 = 256 << 20;
/// The disk is reported as full below this fraction of a volume, and as free again at a whole volume.
const FULL_THRESHOLD_DIVISOR: u64 = 8;

pub(super) async fn monitor_disk(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    let context = &sealer.context;
    let free_gauge = context.metrics.register_gauge("free_disk_bytes", "Space left for staged files and copies");
    loop {
        let measured_context = context.clone();
        match run_blocking(move || measure_free_bytes(&measured_context)).await {
            Ok(free_bytes) => {
                context.sealing.free_disk_bytes.store(free_bytes, Ordering::Relaxed);
                free_gauge.set(free_bytes.try_into().unwrap_or(i64::MAX));
                report_disk_status(&sealer, free_bytes);
            }
            Err(error) => tracing::warn!(%error, "cannot measure the free disk space"),
        }
        tokio::time::sleep(sealer.context.time_unit() / 2).await;
    }
}

fn measure_free_bytes(context: &NodeContext) -> StoreResult<u64> {
    let available_bytes = durable::get_available_bytes(&context.config.data_dir)?.saturating_sub(RESERVED_BYTES);
    let Some(quota_bytes) = context.config.storage.disk_quota_bytes else { return Ok(available_bytes) };
    let used_bytes = context.replicas.get_usage()?.used_bytes + context.staging.get_staged_bytes();
    Ok(available_bytes.min(quota_bytes.saturating_sub(used_bytes)))
}

fn report_disk_status(sealer: &Sealer, free_bytes: u64) {
    let Ok(view) = sealer.context.require_synced() else { return };
    let (state, operator_id) = (&view.tip.state, sealer.operator_id);
    let Some(operator) = state.get_operator(&operator_id) else { return };
    let margin_divisor = if operator.is_disk_full { 1 } else { FULL_THRESHOLD_DIVISOR };
    let is_full = free_bytes < operator.usage.backlog_bytes + sealer.parameters().volume_bytes / margin_divisor;
    if is_full != operator.is_disk_full {
        tracing::warn!(free_bytes, is_full, "reporting a change of the disk status to the ledger");
        let action = OperatorAction::SetDiskFull(is_full);
        let record = OperatorRecord { operator_id, challenge: state.latest_challenge(), action };
        let batch = Batch::Operator(record.sign(state.network_id(), &sealer.context.keyring));
        sealer.context.chain.queue_batch(VerifiedBatch::assume_verified(batch));
    }
}
