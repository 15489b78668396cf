//! Tells from the ledger whether one volume is late with its deals, or many are.
//!
//! An operator with a slow link or CPU may answer short probes in time and still delay every file. In an overload many
//! volumes are late at once, and a release would only add to the work. See `journal/decisions/release-on-report.md`.

use std::collections::BTreeMap;

use zinvault_ledger::ids::{CHUNK_BYTES, OperatorId, REPLICA_COUNT};
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::TARGET_VOLUME_RATE;
use zinvault_ledger::volume::Volume;

/// A volume is late if a deal has been unsaved for this many round trips, beyond the time for its bytes.
const LATE_ROUND_TRIP_COUNT: u64 = 6;
/// It is reported after this many, so that the other volumes of an overload have become late by then.
const OVERDUE_ROUND_TRIP_COUNT: u64 = 8;
/// The time units after an overload in which no deal becomes overdue.
const RECOVERY_UNITS: u64 = 2;
/// The time units for which a holder counts as late.
const LATE_HOLDER_UNITS: u64 = 6;
/// For profiles with a short round trip, since a loaded machine is no faster in those.
const MIN_ROUND_TRIP_MS: u64 = 375;

#[derive(Default)]
pub(super) struct LateVolumes {
    /// The ledger time of the last tip at which the network was late.
    last_overload_ms: Option<u64>,
    /// The holders whose seal records were recently late, each with the last ledger time of that.
    late_holders: BTreeMap<OperatorId, u64>,
}

impl LateVolumes {
    /// Returns whether at least half as many volumes for small files are late as are active.
    pub fn handle_tip(&mut self, tip: &State) -> bool {
        let late = tip.list_open_volumes().filter(|volume| has_waited(tip, volume, LATE_ROUND_TRIP_COUNT));
        let late = Vec::from_iter(late.filter(|volume| !tip.is_bulk_volume(volume.id)));
        for volume in &late {
            let end_chunk = volume.appends.first().map_or(0, |oldest| oldest.prefix.chunk_count);
            let holders = volume.holders().iter().filter(|holder| holder.version.sealed_chunk_count < end_chunk);
            self.late_holders.extend(holders.map(|holder| (holder.operator_id, tip.ledger_time_ms())));
        }
        let memory_ms = tip.parameters().time_unit_ms().saturating_mul(LATE_HOLDER_UNITS);
        self.late_holders.retain(|_, time_ms| tip.ledger_time_ms() < time_ms.saturating_add(memory_ms));
        let is_overloaded = late.len() >= tip.count_required_volumes(false).div_ceil(2);
        self.last_overload_ms = is_overloaded.then_some(tip.ledger_time_ms()).or(self.last_overload_ms);
        is_overloaded
    }

    /// Finds the one sealer on which most of what an overdue deal of `volume` lacks is blamed.
    ///
    /// No deal from an overload or shortly after it is overdue, since the last backlog drains alone.
    pub fn find_late_sealer(&self, tip: &State, volume: &Volume) -> Option<OperatorId> {
        let recovery_ms = tip.parameters().time_unit_ms().saturating_mul(RECOVERY_UNITS);
        let recovery_end_ms = self.last_overload_ms.map_or(0, |time_ms| time_ms.saturating_add(recovery_ms));
        if volume.appends.first()?.ledger_time_ms < recovery_end_ms
            || !has_waited(tip, volume, OVERDUE_ROUND_TRIP_COUNT)
        {
            return None;
        }
        // When sealing capacity is short, the holders are late in turn.
        let holder_count = tip.count_required_volumes(false).saturating_mul(REPLICA_COUNT);
        if self.late_holders.len() >= (tip.list_operators().take(holder_count).count() / 4).max(2) {
            return None;
        }
        let blamed_ids = volume.list_stalling_ids();
        let count_blame = |sealer_id: &OperatorId| blamed_ids.iter().filter(|id| *id == sealer_id).count();
        let sealer_id = blamed_ids.iter().copied().max_by_key(count_blame)?;
        blamed_ids.iter().all(|id| *id == sealer_id || count_blame(id) < count_blame(&sealer_id)).then_some(sealer_id)
    }
}

/// Computes the time that the sealers of a volume may take for `byte_count` bytes.
pub(super) fn compute_allowance_ms(byte_count: u64) -> u64 {
    byte_count.saturating_mul(1_000).div_ceil(TARGET_VOLUME_RATE)
}

fn has_waited(tip: &State, volume: &Volume, round_trip_count: u64) -> bool {
    volume.appends.first().is_some_and(|oldest| {
        let byte_count = oldest.prefix.chunk_count.saturating_sub(oldest.first_chunk).saturating_mul(CHUNK_BYTES);
        let timeout_ms = tip.pace().round_trip_ms.max(MIN_ROUND_TRIP_MS).saturating_mul(round_trip_count);
        let wait_ms = tip.ledger_time_ms().saturating_sub(oldest.ledger_time_ms);
        wait_ms >= timeout_ms.saturating_add(compute_allowance_ms(byte_count))
    })
}
