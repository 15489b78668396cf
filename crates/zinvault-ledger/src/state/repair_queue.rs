//! Which volumes wait for a replacement, and in which order.

use std::ops::Bound::{self, Excluded, Unbounded};

use super::State;
use crate::ids::{CHUNK_BYTES, VolumeId};
use crate::parameters::Parameters;
use crate::volume::{Replica, ReplicaStatus, Volume};

/// The most replacements that work on a volume beyond those that it needs.
const MAX_SPARE_COUNT: usize = 2;
/// The most stalled replacements that a volume keeps, in case they still finish.
pub(crate) const MAX_STALLED_COUNT: usize = 2;
/// A repair counts as at least this fraction of `volume_bytes`, for its round trips.
const MIN_REPAIR_DIVISOR: u64 = 8;

/// Why a volume gets another replacement. The order is that of urgency.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RepairNeed {
    /// No holder is left, and the volume is decoded from its parity group.
    Decoding,
    /// A failed holder has no working replacement. See [`Volume::get_repair_priority`].
    Failure { priority: u8 },
    /// The same after several stalls, which suggest that no holder serves the bytes.
    RepeatedStall,
    /// The repair is behind, and has `spare_count` spare replacements so far.
    Spare { spare_count: usize },
    /// A holder is leaving, and its copy still counts.
    Exit,
}

/// A volume that can use another replacement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RepairRequest {
    pub(crate) need: RepairNeed,
    /// The ledger time from which the request holds.
    due_ms: u64,
    /// Makes the volumes with the same need take turns.
    pub(crate) last_assigned_height: u64,
    pub(crate) volume_id: VolumeId,
}

impl Volume {
    /// Returns whether `repairer` has a complete copy that has been checked.
    pub(crate) fn is_repair_finished(&self, repairer: &Replica) -> bool {
        repairer.attested_chunk_count() >= self.prefix.chunk_count.max(1)
    }

    /// Counts the replacements that wait only for their promotion.
    pub(crate) fn count_finished_repairers(&self) -> usize {
        self.repairers().iter().filter(|repairer| repairer.fault.is_none() && self.is_repair_finished(repairer)).count()
    }

    pub(crate) fn count_stalled_repairers(&self) -> usize {
        self.repairers().iter().filter(|repairer| repairer.fault.is_some()).count()
    }

    /// Returns whether a holder or a standby that is not known to be silent has all saved files.
    pub(crate) fn has_live_source(&self) -> bool {
        self.list_good_copies(self.saved_prefix.chunk_count).any(|holder| holder.status != ReplicaStatus::Unresponsive)
            || self.list_current_standbys().next().is_some()
    }

    /// Counts the bytes that one repair of the volume takes in its deadline.
    pub(crate) fn count_repair_bytes(&self, parameters: &Parameters) -> u64 {
        (self.prefix.chunk_count * CHUNK_BYTES).max(parameters.volume_bytes / MIN_REPAIR_DIVISOR)
    }

    /// Counts the bytes that one repair of the volume takes in its operator's window. Each stall makes it likelier that
    /// no holder serves the volume, and such repairs must not keep others from idle operators.
    pub(crate) fn count_window_bytes(&self, parameters: &Parameters) -> u64 {
        let stalled_count = self.count_stalled_repairers().min(MAX_STALLED_COUNT) as u32;
        self.count_repair_bytes(parameters) / parameters.rules().stalled_window_divisor.pow(stalled_count)
    }

    /// Lists the replacements that are at work. One without a source cannot be.
    pub(crate) fn list_working_repairers(&self) -> impl Iterator<Item = &Replica> {
        let is_working = |it: &&Replica| it.fault.is_none() && !self.is_repair_finished(it) && self.has_repair_source();
        self.repairers().iter().filter(is_working)
    }

    pub(crate) fn find_repair_request(&self, parameters: &Parameters) -> Option<RepairRequest> {
        let (outgoing_count, stalled_count) = (self.count_outgoing_holders(), self.count_stalled_repairers());
        if parameters.protocol_version() == 1
            || self.count_finished_repairers() >= outgoing_count
            || self.has_enough_salvages()
        {
            return None;
        }
        let is_counted = |holder: &Replica| matches!(holder.status, ReplicaStatus::Active | ReplicaStatus::Draining);
        let is_exit = self.holders().iter().all(is_counted);
        let (need, due_ms) = match (self.repairers().len() - stalled_count).checked_sub(outgoing_count) {
            None if is_exit => (RepairNeed::Exit, 0),
            None if stalled_count >= MAX_STALLED_COUNT => (RepairNeed::RepeatedStall, 0),
            None if self.needs_decoding() => (RepairNeed::Decoding, 0),
            None => (RepairNeed::Failure { priority: self.get_repair_priority() }, 0),
            Some(spare_count) if is_exit || spare_count >= MAX_SPARE_COUNT => return None,
            Some(_) if !self.has_live_source() && !self.needs_decoding() => return None,
            Some(spare_count) if spare_count < stalled_count => (RepairNeed::Spare { spare_count }, 0),
            Some(spare_count) => {
                // With the deadline before the suspension, that is about 9 and 11 minutes after the failure.
                let delay_ms = parameters.deadline_ms * (3 + spare_count as u64) / 2;
                (RepairNeed::Spare { spare_count }, self.find_first_suspension_ms()? + delay_ms)
            }
        };
        let last_assigned_height = self.repairers().iter().map(|repairer| repairer.assigned_height).max().unwrap_or(0);
        Some(RepairRequest { need, last_assigned_height, volume_id: self.id, due_ms })
    }

    pub(crate) fn find_first_suspension_ms(&self) -> Option<u64> {
        let find_start_ms = |holder: &Replica| match holder.status {
            ReplicaStatus::Suspended { since_ms, .. } => Some(since_ms),
            _ => None,
        };
        self.holders().iter().filter_map(find_start_ms).min()
    }
}

impl State {
    /// Lists the requests that are due from `start` on, the most urgent first.
    pub(crate) fn list_repair_requests(&self, start: Bound<RepairRequest>) -> impl Iterator<Item = RepairRequest> {
        let mut requests = self.index.repair_requests.range((start, Unbounded));
        std::iter::from_fn(move || {
            loop {
                let request = *requests.next()?;
                if request.due_ms <= self.ledger_time_ms() {
                    return Some(request);
                }
                let end_of_need = RepairRequest { due_ms: u64::MAX, ..request };
                requests = self.index.repair_requests.range((Excluded(end_of_need), Unbounded));
            }
        })
    }
}
