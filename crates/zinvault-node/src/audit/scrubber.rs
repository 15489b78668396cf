//! Decides when each volume is scanned for damage: at once after a failed read, and otherwise in turn at a set pace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use tokio::time::Instant;
use zinvault_holder::interim;
use zinvault_ledger::ids::VolumeId;

use super::healing::{HealingSummary, heal_volume};
use crate::NodeContext;
use crate::transfer::VolumeSource;

/// The pace of routine scans. It covers 600 GB in 20 hours.
const SCAN_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// The least number of time units that one pass over all volumes takes.
const MIN_PASS_INTERVALS: u32 = 15;
/// The volumes that are scanned or healed at a time.
const MAX_ACTIVE_COUNT: usize = 4;
/// The cap of the back-off after failed healing, in time units.
const MAX_RETRY_INTERVALS: u32 = 8;
/// The operators that are asked for an interim copy, besides the holders.
const INTERIM_SOURCE_COUNT: usize = 4;

struct DamagedVolume {
    next_attempt: Instant,
    failure_count: u32,
}

pub(super) async fn run_scrubber(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let damaged_gauge = context.metrics.register_gauge("damaged_volumes", "Own copies with damage that is not healed");
    let healed_counter = context.metrics.register_counter("healed_chunks", "Damaged chunks that were rewritten");
    let interval = context.time_unit();
    let mut damaged = BTreeMap::<VolumeId, DamagedVolume>::new();
    let (mut active_ids, mut tasks) = (BTreeSet::new(), FuturesUnordered::new());
    let mut pass = ScanPass { remaining_ids: Vec::new(), spacing: interval, next_start: Instant::now() + interval };
    loop {
        let now = Instant::now();
        for volume_id in context.replicas.take_damaged_volumes() {
            damaged.entry(volume_id).or_insert(DamagedVolume { next_attempt: now, failure_count: 0 });
        }
        damaged_gauge.set(damaged.len() as i64);
        let routine_id = (tasks.len() < MAX_ACTIVE_COUNT / 2).then(|| pass.take_due_volume(&context, now)).flatten();
        let due_ids = damaged.iter().filter(|(_, volume)| volume.next_attempt <= now).map(|(volume_id, _)| *volume_id);
        for volume_id in routine_id.into_iter().chain(due_ids) {
            if tasks.len() < MAX_ACTIVE_COUNT && active_ids.insert(volume_id) {
                tasks.push(scrub_volume(&context, volume_id));
            }
        }

        let (volume_id, result) = tokio::select! {
            Some(finished) = tasks.next() => finished,
            () = tokio::time::sleep(interval / 4) => continue,
        };
        active_ids.remove(&volume_id);
        let failure_count = damaged.remove(&volume_id).map_or(1, |volume| volume.failure_count + 1);
        match result {
            Ok(HealingSummary { scanned_bytes, healed_chunk_count: 0, healed_metadata_count: 0 }) => {
                pass.charge_bytes(scanned_bytes);
            }
            Ok(HealingSummary { healed_chunk_count, healed_metadata_count, .. }) => {
                healed_counter.inc_by(healed_chunk_count);
                tracing::warn!(volume_id, healed_chunk_count, healed_metadata_count, "healed a damaged copy");
            }
            Err(error) => {
                tracing::warn!(volume_id, failure_count, error = format!("{error:#}"), "cannot heal a damaged copy");
                let next_attempt = Instant::now() + interval * failure_count.min(MAX_RETRY_INTERVALS);
                damaged.insert(volume_id, DamagedVolume { next_attempt, failure_count });
            }
        }
    }
}

async fn scrub_volume(context: &NodeContext, volume_id: VolumeId) -> (VolumeId, anyhow::Result<HealingSummary>) {
    let create_source = || {
        let state = &context.chain.get_view().tip.state;
        let Some(volume) = state.get_volume(volume_id) else {
            return VolumeSource::new(&context.network, state, volume_id, &[]);
        };
        let mut holder_ids = volume.list_source_ids();
        holder_ids.extend(interim::list_candidates(state, volume).take(INTERIM_SOURCE_COUNT));
        VolumeSource::new(&context.network, state, volume_id, &holder_ids).with_parity(context, state, volume, false)
    };
    let result = heal_volume(&context.replicas, volume_id, create_source).await;
    let saved_prefix =
        context.require_synced().ok().and_then(|view| Some(view.finalized.state.get_volume(volume_id)?.saved_prefix));
    let replicas = context.replicas.clone();
    if let Some(prefix) = saved_prefix.filter(|_| result.is_ok())
        && let Err(error) = crate::run_blocking(move || replicas.remove_unreferenced_files(volume_id, &prefix)).await
    {
        tracing::warn!(%error, volume_id, "cannot delete unreferenced files");
    }
    (volume_id, result)
}

/// One pass over all volumes. The order is random, so that frequent restarts leave no volume unscanned.
struct ScanPass {
    remaining_ids: Vec<VolumeId>,
    /// The least time between the starts of two scans.
    spacing: Duration,
    next_start: Instant,
}

impl ScanPass {
    fn take_due_volume(&mut self, context: &NodeContext, now: Instant) -> Option<VolumeId> {
        if now < self.next_start {
            return None;
        }
        if self.remaining_ids.is_empty() {
            self.remaining_ids = context.replicas.list_volumes();
            self.remaining_ids.shuffle(&mut rand::rng());
            self.spacing = context.time_unit() * MIN_PASS_INTERVALS / (self.remaining_ids.len() as u32).max(1);
        }
        self.next_start = now + self.spacing;
        self.remaining_ids.pop()
    }

    /// Delays the next scan as far as reading `byte_count` bytes at the set pace takes longer than `spacing`.
    fn charge_bytes(&mut self, byte_count: u64) {
        self.next_start +=
            Duration::from_secs_f64(byte_count as f64 / SCAN_BYTES_PER_SECOND).saturating_sub(self.spacing);
    }
}
