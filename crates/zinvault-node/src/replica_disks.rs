//! Reports the state of the disks in `[[storage.disks]]`, and moves copies off those that are drained or full.

use std::sync::Arc;

use prometheus_client::metrics::family::Family;
use zinvault_store::replica::DiskStatus;

use crate::metrics::Gauge;
use crate::{NodeContext, run_blocking};

/// Disks are labelled by their index in the configuration, since the metrics may be public.
type DiskGauges = Family<[(&'static str, usize); 1], Gauge>;

/// The name, the help text and the value of a metric. The value may depend on the disk's number of packs.
type DiskMetric = (&'static str, &'static str, fn(&DiskStatus, usize) -> u64);

const METRICS: [DiskMetric; 5] = [
    ("replica_disk_fault", "1 if the disk is unavailable, unwritable or hung", |disk, _| disk.fault.is_some().into()),
    ("replica_disk_used_bytes", "Space that the disk's copies take", |disk, _| disk.used_bytes),
    ("replica_disk_free_bytes", "Space that the disk and its quota leave", |disk, _| disk.free_bytes),
    ("replica_disk_packs", "Files of sealed copies on the disk", |_, pack_count| pack_count as u64),
    ("replica_disk_sync_milliseconds", "Recent time to sync one byte", |disk, _| disk.sync_duration.as_millis() as u64),
];

pub(crate) fn spawn_services(context: &Arc<NodeContext>) {
    if !context.config.storage.disks.is_empty() {
        context.spawn_service("replica disks", report_disks(context.clone()));
        context.spawn_service("pack moves", move_packs(context.clone()));
    }
}

async fn report_disks(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let gauges = METRICS.map(|(name, help, _)| context.metrics.register_metric(name, help, DiskGauges::default()));
    let mut reported = vec![(None, false); context.replicas.list_disks().len()];
    loop {
        let disks = context.replicas.list_disks().into_iter().zip(context.replicas.count_disk_packs());
        for (index, (disk, pack_count)) in disks.enumerate() {
            for (family, (_, _, get_value)) in gauges.iter().zip(METRICS) {
                family
                    .get_or_create(&[("disk", index)])
                    .set(get_value(&disk, pack_count).try_into().unwrap_or(i64::MAX));
            }
            let (path, fault) = (disk.config.path.display(), disk.fault.map(|(fault, _)| fault));
            let is_drained = disk.config.drain && pack_count == 0 && fault.is_none();
            let (old_fault, was_drained) = std::mem::replace(&mut reported[index], (fault.clone(), is_drained));
            match fault {
                _ if fault == old_fault => {}
                Some(fault) => tracing::error!(%path, "a disk takes no copies, because {fault}"),
                None => tracing::info!(%path, "a disk works again"),
            }
            if is_drained && !was_drained {
                tracing::info!(%path, "a disk is drained, and can be removed from the configuration");
            }
        }
        tokio::time::sleep(context.time_unit() / 4).await;
    }
}

async fn move_packs(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let moved_counter = context.metrics.register_counter("moved_packs", "Files of sealed copies moved to another disk");
    loop {
        let shared = context.clone();
        moved_counter
            .inc_by(run_blocking(move || shared.replicas.move_packs(&|| shared.shutdown.is_cancelled())).await as u64);
        tokio::time::sleep(context.time_unit()).await;
    }
}
