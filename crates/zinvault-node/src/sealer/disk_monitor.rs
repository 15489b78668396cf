//! Measures the free disk space for the holder, and updates the gauges of its work.

use std::sync::Arc;

use zinvault_holder::Event;
use zinvault_store::{StoreResult, durable};

use super::Sealer;
use crate::{NodeContext, run_blocking};

/// Left free for the chain store and the file index, so that a node with a full disk still votes and restarts.
const RESERVED_BYTES: u64 = 256 << 20;

pub(super) async fn monitor_disk(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    let context = &sealer.context;
    let free_gauge = context.metrics.register_gauge("free_disk_bytes", "Space left for staged files and replicas");
    let backlog_gauge = context.metrics.register_gauge("sealing_backlog_bytes", "Assigned bytes without a seal record");
    let interim_gauge =
        context.metrics.register_gauge("interim_copies", "Interim copies sealed during the current stall");
    loop {
        let operator = context.chain.get_view().tip.state.get_operator(&sealer.operator_id).cloned();
        backlog_gauge.set(operator.map_or(0, |operator| operator.usage.backlog_bytes as i64));
        interim_gauge.set(sealer.holder.query(|holder, _| holder.get_interim_copy_count()) as i64);
        let measured_context = context.clone();
        match run_blocking(move || measure_free_bytes(&measured_context)).await {
            Ok(free_bytes) => {
                sealer.holder.send_event(Event::DiskMeasured { free_bytes });
                free_gauge.set(free_bytes.try_into().unwrap_or(i64::MAX));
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
