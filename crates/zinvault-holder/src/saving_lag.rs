//! Compares how long the volumes for filings have been waiting for `Saved`. See `journal/decisions/tail-of-saved.md`.
//!
//! Every operator reads that from the ledger, so it shows whether one volume is slow or the whole network.

use std::collections::BTreeMap;

use zinvault_ledger::ids::{CHUNK_BYTES, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::TARGET_VOLUME_RATE;
use zinvault_ledger::volume::Volume;

use crate::backlog::get_interval_ms;
use crate::context::Context;

/// A volume lags if it has waited this many round trips longer than the median one, and half as long again.
const LAG_ROUND_TRIP_COUNT: u64 = 2;
/// From this median on, the network is overloaded, and no other volume would be faster for long.
const OVERLOAD_ROUND_TRIP_COUNT: u64 = 6;
/// A volume that has lagged is avoided for this many round trips, in which the ledger moves it behind the spare ones.
const AVOIDANCE_ROUND_TRIP_COUNT: u64 = 8;
/// The median of fewer volumes may be that of the lagging one.
const MIN_VOLUME_COUNT: usize = 3;

/// Lists the open volumes for filings that have unsaved deals, each with the age of the oldest one.
fn list_waits_ms(tip: &State) -> impl Iterator<Item = (&Volume, u64)> {
    let volumes =
        tip.list_open_volumes().filter(|volume| volume.has_waiting_receipts() && !tip.is_bulk_volume(volume.id));
    volumes.filter_map(|it| Some((it, tip.ledger_time_ms().saturating_sub(it.appends.first()?.ledger_time_ms))))
}

/// Finds the median age of those volumes' oldest unsaved deals, unless too few of them have one.
pub(crate) fn find_median_wait_ms(tip: &State) -> Option<u64> {
    let mut waits_ms = Vec::from_iter(list_waits_ms(tip).map(|(_, wait_ms)| wait_ms));
    waits_ms.sort_unstable();
    waits_ms.get(waits_ms.len() / 2).copied().filter(|_| waits_ms.len() >= MIN_VOLUME_COUNT)
}

/// The operator's volumes in which a new filing would wait much longer than in the others.
#[derive(Default)]
pub(crate) struct LaggingVolumes {
    avoidance_ends_ms: BTreeMap<VolumeId, u64>,
}

impl LaggingVolumes {
    pub fn handle_tip(&mut self, context: &Context) {
        let (tip, round_trip_ms) = (context.tip(), get_interval_ms(context.tip()));
        self.avoidance_ends_ms.retain(|_, end_ms| context.now_ms < *end_ms);
        let overload_ms = round_trip_ms.saturating_mul(OVERLOAD_ROUND_TRIP_COUNT);
        let Some(median_ms) = find_median_wait_ms(tip).filter(|median_ms| *median_ms < overload_ms) else { return };
        let max_ms = median_ms.saturating_add(round_trip_ms.saturating_mul(LAG_ROUND_TRIP_COUNT).max(median_ms / 2));
        for (volume, wait_ms) in list_waits_ms(tip).filter(|(it, _)| it.holder_ids().contains(&context.operator_id)) {
            let chunk_count = volume.appends.first().map_or(0, |oldest| oldest.positions().count() as u64);
            let allowance_ms = chunk_count.saturating_mul(CHUNK_BYTES * 1_000).div_ceil(2 * TARGET_VOLUME_RATE);
            if wait_ms > max_ms.saturating_add(allowance_ms) {
                let end_ms = context.add_delay(round_trip_ms.saturating_mul(AVOIDANCE_ROUND_TRIP_COUNT));
                self.avoidance_ends_ms.insert(volume.id, end_ms);
            }
        }
    }

    pub fn is_avoided(&self, context: &Context, volume_id: VolumeId) -> bool {
        self.avoidance_ends_ms.get(&volume_id) > Some(&context.now_ms)
    }
}
