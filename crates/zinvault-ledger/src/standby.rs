//! Standbys: further copies that protect a volume until parity does. See `docs/protocol/standbys.md`.

use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::chunk_proof::ReplicaVersion;
use crate::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::parameters::Parameters;
use crate::state::State;
use crate::volume::{ProgressMark, Replica, Volume};

/// Whether a standby's copy counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StandbyStatus {
    Active,
    /// It missed a timeout, or its operator is suspended or leaving. It can return while it has no replacement.
    Lapsed,
    /// The holders reported that it fails their checks.
    Dismissed,
}

/// A copy beyond those of the holders. It gives no tickets and no weight, and no receipt names it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standby {
    pub operator_id: OperatorId,
    pub status: StandbyStatus,
    /// What the last seal record states.
    pub version: ReplicaVersion,
    pub assigned_height: Height,
    /// The ledger time by which the copy must reach the volume's saved length. A lapsed one is not replaced before.
    pub catch_up_deadline_ms: Option<u64>,
    /// The ledger time up to which the copy has been paid.
    pub paid_until_ms: u64,
    /// The holders whose checks it fails, with the heights of their reports.
    pub reports: Vec<(OperatorId, Height)>,
}

impl Standby {
    /// Returns whether the standby counts and has the first `chunk_count` chunks.
    pub fn covers(&self, chunk_count: u64) -> bool {
        self.status == StandbyStatus::Active && self.version.sealed_chunk_count >= chunk_count
    }
}

/// The standbys of one volume.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VolumeStandbys {
    /// Those that are not active stay as sources until their replacements have caught up.
    pub copies: Vec<Standby>,
    /// The chunks that wait only for the last standby, with the height and the ledger time at which that wait ends.
    pub timeout: Option<ProgressMark>,
    /// Seeds the next draw.
    pub assignment_count: u32,
    pub dismissal_count: u8,
}

/// What keeps saved files if all three holders are lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protection {
    Parity,
    Standbys,
    None,
}

/// The number of volumes with each [`Protection`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectionCounts {
    pub parity: u64,
    pub standbys: u64,
    pub none: u64,
}

impl ProtectionCounts {
    pub(crate) fn get_count_mut(&mut self, protection: Protection) -> &mut u64 {
        match protection {
            Protection::Parity => &mut self.parity,
            Protection::Standbys => &mut self.standbys,
            Protection::None => &mut self.none,
        }
    }
}

/// A volume that lacks a standby. The order is that of urgency.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StandbyRequest {
    /// Whether no upload depends on it.
    pub(crate) is_background: bool,
    active_count: usize,
    pub(crate) volume_id: VolumeId,
}

impl State {
    /// Finds the first request from `start` on, among those on which no upload depends.
    pub(crate) fn find_background_standby_request(&self, start: Bound<StandbyRequest>) -> Option<StandbyRequest> {
        let first = StandbyRequest { is_background: true, active_count: 0, volume_id: 0 };
        self.list_standby_requests(if start == Bound::Unbounded { Bound::Included(first) } else { start }).next()
    }
}

impl Volume {
    /// Finds the operator's standby copy.
    pub fn find_standby(&self, operator_id: &OperatorId) -> Option<&Standby> {
        self.standbys.copies.iter().find(|standby| standby.operator_id == *operator_id)
    }

    /// Finds what the operator last recorded as a holder or replacement, or else as a standby.
    pub fn find_recorded_version(&self, operator_id: &OperatorId) -> Option<ReplicaVersion> {
        let replica_version = self.find_replica(operator_id).map(|replica| replica.version);
        replica_version.or_else(|| Some(self.find_standby(operator_id)?.version))
    }

    /// Lists the active standbys that have the first `chunk_count` chunks.
    pub fn list_good_standbys(&self, chunk_count: u64) -> impl Iterator<Item = &Standby> {
        self.standbys.copies.iter().filter(move |standby| standby.covers(chunk_count))
    }

    /// Lists the active standbys that have every saved file.
    pub fn list_current_standbys(&self) -> impl Iterator<Item = &Standby> {
        self.list_good_standbys(self.saved_prefix.chunk_count)
    }

    /// Lists the current standbys, and those that have fallen behind and still have time to catch up.
    pub fn list_following_standbys(&self) -> impl Iterator<Item = &Standby> {
        self.list_expected_standbys()
            .filter(|it| it.version.sealed_chunk_count > 0 || it.covers(self.saved_prefix.chunk_count))
    }

    /// Counts the chunks of `standby` that have been checked, as a standby's or as a replacement's.
    ///
    /// A record from before protocol version 4 has had only spot checks, and counts.
    pub(crate) fn count_checked_chunks(&self, standby: &Standby) -> u64 {
        let is_own = |replica: &&Replica| replica.operator_id == standby.operator_id;
        let standby_count = self.standby_replicas.iter().find(is_own).map_or(u64::MAX, Replica::attested_chunk_count);
        let repaired_count = self.replicas.iter().find(is_own).map_or(0, Replica::attested_chunk_count);
        standby_count.max(repaired_count).min(standby.version.sealed_chunk_count)
    }

    /// Lists the active standbys whose first `chunk_count` chunks have been checked. The others are only sources.
    pub fn list_checked_standbys(&self, chunk_count: u64) -> impl Iterator<Item = &Standby> {
        self.list_good_standbys(chunk_count).filter(move |standby| self.count_checked_chunks(standby) >= chunk_count)
    }

    /// Lists the active standbys whose copies of all saved files have been checked.
    pub fn list_protecting_standbys(&self) -> impl Iterator<Item = &Standby> {
        self.list_checked_standbys(self.saved_prefix.chunk_count)
    }

    /// Lists the active standbys on which no upload and no repair depends.
    pub(crate) fn list_evictable_standbys(&self) -> impl Iterator<Item = OperatorId> {
        let is_settled = !self.is_open() && !self.has_waiting_receipts() && self.count_outgoing_holders() == 0;
        self.list_good_standbys(0).filter(move |_| is_settled).map(|standby| standby.operator_id)
    }

    /// Lists the operators that are only standbys and may have a copy.
    pub(crate) fn list_standby_source_ids(&self) -> impl Iterator<Item = &OperatorId> {
        let has_bytes =
            |it: &&Standby| it.version.sealed_chunk_count > 0 || self.former_holder_ids.contains(&it.operator_id);
        self.standbys
            .copies
            .iter()
            .filter(has_bytes)
            .map(|standby| &standby.operator_id)
            .filter(|id| self.find_replica(id).is_none())
    }

    /// Returns the holders in the order in which a standby asks them. One that does not answer delays only one standby.
    pub fn order_holders_for_standby(&self, operator_id: &OperatorId) -> [OperatorId; REPLICA_COUNT] {
        let index = self.list_good_standbys(0).position(|standby| standby.operator_id == *operator_id);
        let mut holder_ids = self.holder_ids();
        holder_ids.rotate_left(index.unwrap_or(0) % REPLICA_COUNT);
        holder_ids
    }

    /// Returns whether the ledger expects `operator_id` to extend a standby copy to the volume's length.
    pub fn needs_standby_copy_by(&self, operator_id: &OperatorId) -> bool {
        let is_short = |standby: &Standby| {
            standby.status != StandbyStatus::Dismissed && standby.version.sealed_chunk_count < self.prefix.chunk_count
        };
        self.find_standby(operator_id).is_some_and(is_short) && self.find_replica(operator_id).is_none()
    }

    /// Finds what protects all saved files. Returns `None` if no client has a saved file in the volume.
    pub fn find_protection(&self) -> Option<Protection> {
        let deal_count = self.saved_prefix.deal_count;
        if deal_count == 0 || self.is_founding() || self.is_shard() {
            None
        } else if self.parity.coverage.is_some_and(|it| !it.has_lapsed && it.deal_count == deal_count) {
            Some(Protection::Parity)
        } else {
            Some(self.list_protecting_standbys().next().map_or(Protection::None, |_| Protection::Standbys))
        }
    }

    /// Counts the chunks that the longest standby copy allows to be saved.
    ///
    /// In a network that is too small for two standbys, the failure of the only one must not stop uploads.
    pub(crate) fn count_standby_chunks(&self) -> u64 {
        if self.standbys.copies.len() < 2 {
            return u64::MAX;
        }
        let counts = |it: &&Standby| it.status == StandbyStatus::Active && !self.holder_ids().contains(&it.operator_id);
        self.standbys.copies.iter().filter(counts).map(|it| self.count_checked_chunks(it)).max().unwrap_or(0)
    }

    /// Counts the standbys that the volume should have. Every node has the founding file.
    pub(crate) fn count_required_standbys(&self, parameters: &Parameters) -> usize {
        let is_exempt = self.is_founding() || self.is_shard() || self.is_protected_by_parity();
        // The other two holders may be shielding the reported standby.
        let is_disputed = parameters.rules().supplements_reported_standbys
            && self.list_good_standbys(0).any(|standby| !standby.reports.is_empty());
        let extra_count =
            usize::from(self.has_extra_standby && self.parity.coverage.is_none()) + usize::from(is_disputed);
        if is_exempt || parameters.protocol_version() == 1 {
            0
        } else {
            parameters.standby_count as usize + extra_count
        }
    }

    /// Returns whether so many standbys were drawn that the holders may be evicting honest ones to get their own.
    pub(crate) fn has_excessive_standby_draws(&self, parameters: &Parameters) -> bool {
        let initial_count = parameters.standby_count as u32 + u32::from(self.has_extra_standby);
        self.standbys.assignment_count.saturating_sub(initial_count) > parameters.rules().max_standby_redraws
    }

    /// Lists the active standbys, and the lapsed ones that still have time to catch up.
    fn list_expected_standbys(&self) -> impl Iterator<Item = &Standby> {
        self.standbys.copies.iter().filter(|standby| standby.covers(0) || standby.catch_up_deadline_ms.is_some())
    }

    pub(crate) fn find_standby_request(&self, parameters: &Parameters) -> Option<StandbyRequest> {
        let (active_count, is_background) =
            (self.list_expected_standbys().count(), !self.is_open() && !self.has_waiting_receipts());
        (active_count < self.count_required_standbys(parameters) && self.has_live_source()).then_some(StandbyRequest {
            is_background,
            active_count,
            volume_id: self.id,
        })
    }

    /// Lists the ledger times of the standbys' deadlines and payments.
    pub(crate) fn list_standby_timers(&self, parameters: &Parameters) -> impl Iterator<Item = u64> {
        let period_ms = parameters.audit_period_ms;
        self.list_expected_standbys().map(move |it| it.catch_up_deadline_ms.unwrap_or(it.paid_until_ms + period_ms))
    }
}
