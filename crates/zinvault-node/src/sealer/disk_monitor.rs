//! Measures the free disk space for the holder, and updates the gauges of its work. A faulty disk has no space.

use std::sync::Arc;

use tokio::time::{Instant, sleep_until, timeout_at};
use zinvault_holder::Event;
use zinvault_store::{StoreResult, durable};

use super::Sealer;
use crate::disk_health::DiskHealth;
use crate::{NodeContext, run_blocking};

/// Left free for the chain store and the file index, so that a node with a full disk still votes and restarts.
const RESERVED_BYTES: u64 = 256 << 20;
const SYNC_STEP_MS: u64 = 50;

pub(super) async fn monitor_disk(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    let context = &sealer.context;
    let free_gauge = context.metrics.register_gauge("free_disk_bytes", "Space left for staged files and replicas");
    let backlog_gauge = context.metrics.register_gauge("sealing_backlog_bytes", "Assigned bytes without a seal record");
    let interim_gauge =
        context.metrics.register_gauge("interim_copies", "Interim copies sealed during the current stall");
    let (mut running_measurement, mut free_bytes) = (None, None);
    loop {
        let operator = context.chain.get_view().tip.state.get_operator(&sealer.operator_id).cloned();
        backlog_gauge.set(operator.map_or(0, |operator| operator.usage.backlog_bytes as i64));
        interim_gauge.set(sealer.holder.query(|holder, _| holder.get_interim_copy_count()) as i64);
        let measured_context = context.clone();
        let measurement = running_measurement
            .get_or_insert_with(|| Box::pin(run_blocking(move || measure_free_bytes(&measured_context))));
        let interval_end = Instant::now() + context.time_unit() / 2;
        // The measurement of a hung disk does not return, and must not delay the report of its fault.
        if let Ok(result) = timeout_at(interval_end, measurement).await {
            running_measurement = None;
            match result {
                Ok(measured_bytes) => free_bytes = Some(measured_bytes),
                Err(error) => tracing::warn!(%error, "cannot measure the free disk space"),
            }
        }
        if let Some(free_bytes) = context.disk_health.borrow().fault.as_ref().map(|_| 0).or(free_bytes) {
            sealer.holder.send_event(Event::DiskMeasured { free_bytes });
            free_gauge.set(free_bytes.try_into().unwrap_or(i64::MAX));
        }
        sleep_until(interval_end).await;
    }
}

/// Tells the holder of each change of the disk's sync time by [`SYNC_STEP_MS`].
pub(super) async fn forward_sync_durations(sealer: Arc<Sealer>) -> anyhow::Result<()> {
    let round_duration = |health: &DiskHealth| health.sync_duration.as_millis() as u64 / SYNC_STEP_MS * SYNC_STEP_MS;
    let (mut health, mut duration_ms) = (sealer.context.disk_health.subscribe(), 0);
    loop {
        duration_ms = round_duration(&*health.wait_for(|health| round_duration(health) != duration_ms).await?);
        sealer.holder.send_event(Event::SyncMeasured { duration_ms });
    }
}

fn measure_free_bytes(context: &NodeContext) -> StoreResult<u64> {
    // The replica directory may be a mount point or a link. If it is missing, the store creates it in `data_dir`.
    let replica_bytes = context.replicas.measure_free_bytes().unwrap_or(u64::MAX);
    let data_bytes = durable::get_available_bytes(&context.config.data_dir)?.saturating_sub(RESERVED_BYTES);
    let available_bytes = data_bytes.min(replica_bytes);
    let Some(quota_bytes) = context.config.storage.disk_quota_bytes else { return Ok(available_bytes) };
    let used_bytes = context.replicas.get_usage()?.used_bytes + context.staging.get_staged_bytes();
    Ok(available_bytes.min(quota_bytes.saturating_sub(used_bytes)))
}
