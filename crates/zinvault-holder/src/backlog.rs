//! What the ledger shows of a *sealer*, which is a holder or a standby: the uploads that wait for it, and its progress.
//!
//! All amounts are *costs*: a file's bytes plus [`DEAL_OVERHEAD_BYTES`].

use std::collections::BTreeSet;

use zinvault_consensus::ChainView;
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::DEAL_OVERHEAD_BYTES;
use zinvault_ledger::volume::{Append, Volume};

const MAX_INTERVALS_PER_TIME_UNIT: u64 = 26;

/// The deals of one block in one volume, of which a sealer has not recorded all.
pub(crate) struct UnsealedAppend<'a> {
    pub append: &'a Append,
    pub mean_file_bytes: u64,
    pub cost_bytes: u64,
}

/// Lists the appends of `volume` that the last record of `sealer_id` does not cover, oldest first.
pub(crate) fn list_unsealed_appends(
    volume: &Volume,
    sealer_id: OperatorId,
) -> impl Iterator<Item = UnsealedAppend<'_>> {
    let sealed_count = volume.find_recorded_version(&sealer_id).unwrap_or_default().sealed_chunk_count;
    volume.appends.iter().filter(move |append| append.prefix.chunk_count > sealed_count).map(move |append| {
        let count_chunks = |start: u64| append.prefix.chunk_count.saturating_sub(start);
        let (chunk_count, deal_count) = (count_chunks(append.first_chunk), append.deal_ids.len().max(1) as u64);
        UnsealedAppend {
            append,
            mean_file_bytes: chunk_count.saturating_mul(CHUNK_BYTES).div_ceil(deal_count),
            cost_bytes: compute_cost(count_chunks(sealed_count).min(chunk_count), chunk_count, deal_count),
        }
    })
}

/// Returns the round trip between operators, with a floor, because faster links do not make sealers faster.
pub(crate) fn get_interval_ms(tip: &State) -> u64 {
    tip.pace().round_trip_ms.max(tip.parameters().time_unit_ms() / MAX_INTERVALS_PER_TIME_UNIT)
}

/// Returns the age of `append` in such intervals. A slow block counts for at most two.
pub(crate) fn count_waited_intervals(tip: &State, append: &Append) -> u64 {
    let interval_count = tip.ledger_time_ms().saturating_sub(append.ledger_time_ms).checked_div(get_interval_ms(tip));
    interval_count.unwrap_or(0).min(tip.height().saturating_sub(append.height).saturating_mul(2))
}

/// The blocks of the last few seconds.
pub(crate) struct RecentPeriod<'a> {
    start: &'a State,
    tip: &'a State,
    /// The volumes to which those blocks have appended deals.
    pub grown_ids: BTreeSet<VolumeId>,
}

impl<'a> RecentPeriod<'a> {
    /// Covers at least `duration_ms`, or else all blocks of `view`.
    pub fn new(view: &'a ChainView, duration_ms: u64) -> Self {
        let (tip, mut start, mut grown_ids) = (&view.tip.state, &view.tip.state, BTreeSet::new());
        for block in view.recent_blocks.iter().rev() {
            start = block.state();
            if start.ledger_time_ms().saturating_add(duration_ms) <= tip.ledger_time_ms() {
                break;
            }
            grown_ids.extend(block.applied.appended.iter().map(|appended| appended.volume_id));
        }
        Self { start, tip, grown_ids }
    }

    /// Measures the rate at which `sealer_id` has recorded uploads.
    pub fn measure_bytes_per_ms(&self, sealer_id: OperatorId) -> u64 {
        let mut volume_ids = self.grown_ids.clone();
        volume_ids.extend(self.start.list_waiting_volumes(sealer_id).map(|volume| volume.id));
        let find_sealed_bytes = |state: &State, volume_id| {
            let Some(volume) = state.get_volume(volume_id) else { return Some(0) };
            let ReplicaVersion { sealed_chunk_count, prefix, .. } = volume.find_recorded_version(&sealer_id)?;
            let cost_bytes = compute_cost(sealed_chunk_count, prefix.chunk_count, prefix.deal_count.into());
            volume.list_sealer_ids().any(|id| id == sealer_id).then_some(cost_bytes)
        };
        let find_gain = |id| Some(find_sealed_bytes(self.tip, id)?.saturating_sub(find_sealed_bytes(self.start, id)?));
        let sealed_bytes = volume_ids.into_iter().filter_map(find_gain).fold(0, u64::saturating_add);
        sealed_bytes.checked_div(self.tip.ledger_time_ms().saturating_sub(self.start.ledger_time_ms())).unwrap_or(0)
    }
}

/// Computes the cost of `chunk_count` among `total_chunk_count` chunks, which together have `deal_count` deals.
fn compute_cost(chunk_count: u64, total_chunk_count: u64, deal_count: u64) -> u64 {
    let deal_count = deal_count.saturating_mul(chunk_count).checked_div(total_chunk_count).unwrap_or(0);
    chunk_count.saturating_mul(CHUNK_BYTES).saturating_add(deal_count.saturating_mul(DEAL_OVERHEAD_BYTES))
}
