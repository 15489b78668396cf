//! A standby's way from its first record to its promotion or removal. See `journal/decisions/standbys.md`.

use zinvault_seal::Hash;

use super::Transition;
use super::seals::compute_sealing_ms;
use crate::error::{BatchError, ensure};
use crate::ids::{CHUNK_BYTES, Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::operator::{Membership, Operator};
use crate::outcome::Outcome;
use crate::parameters::multiply_divide;
use crate::records::SealRecord;
use crate::standby::{Standby, StandbyStatus};
use crate::volume::{ProgressMark, Volume};

/// Deals that lack only the last standby wait for this percentage of the time unit, and for [`TIMEOUT_BLOCKS`].
const TIMEOUT_PERCENT: u64 = 25;
const TIMEOUT_BLOCKS: u64 = 3;
/// The timeout adds the time that those deals take at this multiple of `min_sealing_rate`.
const TIMEOUT_RATE_FACTOR: u64 = 16;
/// The round trips for which deals wait for a standby that may trail.
const TRAILING_ROUND_TRIP_COUNT: u64 = 1;
/// The time units for which a standby that has missed the timeout may catch up.
const GRACE_UNITS: u64 = 3;
/// The most standbys that stay as sources although they do not count.
const MAX_INACTIVE_COUNT: usize = 2;
/// The same after excessive draws. It covers all standbys that the volume has when they become excessive.
const MAX_RETAINED_COUNT: usize = 6;
/// After this many dismissals a volume's next one takes all three holders, or two could draw until they get their own.
const MAX_MAJORITY_DISMISSALS: u8 = 2;
/// A report costs this fraction of `demand_deposit`.
const REPORT_FEE_DIVISOR: u64 = 100;

impl Volume {
    /// Returns whether the waiting deals need a standby that has yet to copy the saved files.
    pub(super) fn lacks_standby_for_waiting_deals(&self) -> bool {
        self.has_releasable_deals()
            && self.list_current_standbys().next().is_none()
            && self.count_standby_chunks() < self.prefix.chunk_count
    }

    fn find_standby_index(&self, operator_id: OperatorId) -> Result<usize, BatchError> {
        let is_match = |it: &Standby| it.operator_id == operator_id && it.status != StandbyStatus::Dismissed;
        self.standbys.copies.iter().position(is_match).ok_or(BatchError::NotHolder { operator_id, volume_id: self.id })
    }
}

impl Transition<'_> {
    /// Applies the seal record by which a standby acknowledges a durable copy of all saved files, and possibly more.
    pub(crate) fn apply_standby_record(
        &mut self,
        mut volume: Volume,
        operator_id: OperatorId,
        record: &SealRecord,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let (volume_id, index) = (volume.id, volume.find_standby_index(operator_id)?);
        let Standby { version: old, assigned_height, .. } = volume.standbys.copies[index];
        let min_chunk_count = volume.saved_prefix.chunk_count.max(old.sealed_chunk_count + 1);
        ensure!(record.sealed_chunk_count >= min_chunk_count && signing_height >= assigned_height, BatchError::Stale);
        ensure!(volume.has_prefix(&record.prefix), BatchError::UnknownPrefix { volume_id });
        self.update_standby_replicas(&mut volume);
        let standby = &mut volume.standbys.copies[index];
        (standby.version, standby.catch_up_deadline_ms) = (record.to_version(), None);
        if old.sealed_chunk_count == 0 {
            standby.paid_until_ms = self.now_ms();
            self.outcomes.push(Outcome::StandbyStarted { volume_id, operator_id });
        }
        self.store_volume(volume);
        Ok(())
    }

    /// Empties the copy of a standby that has lost it. The standby lapses, so it is replaced unless it seals a new one first.
    pub(super) fn apply_standby_loss(
        &mut self,
        mut volume: Volume,
        operator_id: OperatorId,
        expected_root: Hash,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let index = volume.find_standby_index(operator_id)?;
        let standby = &mut volume.standbys.copies[index];
        let is_current = standby.version.sealed_chunk_count > 0 && standby.version.replica_root == expected_root;
        ensure!(is_current && signing_height >= standby.assigned_height, BatchError::Stale);
        if standby.status == StandbyStatus::Active {
            self.set_standby_status(&mut volume, index, StandbyStatus::Lapsed);
        }
        let standby = &mut volume.standbys.copies[index];
        // Records and reports that were signed before this block are stale.
        (standby.version, standby.assigned_height) = (Default::default(), self.height());
        standby.reports.clear();
        self.store_volume(volume);
        Ok(())
    }

    /// Dismisses the standby once enough holders have reported that it fails their checks.
    pub(crate) fn apply_standby_report(
        &mut self,
        reporter_id: OperatorId,
        volume_id: VolumeId,
        standby_id: OperatorId,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let mut volume = self.load_volume(volume_id)?;
        let is_holder = volume.list_good_copies(0).any(|holder| holder.operator_id == reporter_id);
        ensure!(is_holder, BatchError::NotHolder { operator_id: reporter_id, volume_id });
        let index = volume.find_standby_index(standby_id)?;
        let standby = &mut volume.standbys.copies[index];
        standby.reports.retain(|(_, height)| !self.state.has_challenge_expired(*height));
        let is_new = signing_height > standby.assigned_height && standby.reports.iter().all(|it| it.0 != reporter_id);
        ensure!(is_new && standby.version.sealed_chunk_count > 0, BatchError::Stale);
        self.charge_bond(&reporter_id, self.parameters.demand_deposit / REPORT_FEE_DIVISOR)?;
        standby.reports.push((reporter_id, self.height()));
        let allows_majority = volume.standbys.dismissal_count < MAX_MAJORITY_DISMISSALS;
        if standby.reports.len() >= REPLICA_COUNT - usize::from(allows_majority) {
            volume.standbys.dismissal_count = volume.standbys.dismissal_count.saturating_add(1);
            self.set_standby_status(&mut volume, index, StandbyStatus::Dismissed);
        }
        self.store_volume(volume);
        Ok(())
    }

    fn set_standby_status(&mut self, volume: &mut Volume, index: usize, status: StandbyStatus) {
        // Holders report a failure once it has lasted for `grace_ms`, so no check had failed before.
        let unpaid_ms = if status == StandbyStatus::Dismissed { self.parameters.grace_ms } else { 0 };
        let checked_until_ms = self.now_ms().saturating_sub(unpaid_ms);
        let Standby { operator_id, paid_until_ms, .. } = volume.standbys.copies[index];
        if self.state.rules().pays_failed_standbys
            && paid_until_ms < checked_until_ms
            && self.state.get_operator(&operator_id).is_some_and(|operator| !operator.is_expelled)
        {
            self.pay_standby(volume, index, checked_until_ms);
        }
        let (volume_id, standby) = (volume.id, &mut volume.standbys.copies[index]);
        (standby.status, standby.catch_up_deadline_ms, standby.paid_until_ms) = (status, None, self.now_ms());
        self.outcomes.push(Outcome::StandbyChanged { volume_id, operator_id, status });
    }

    /// Brings the standbys in line with their operators' standing, and makes them the first replacements.
    pub(crate) fn update_standbys(&mut self, volume: &mut Volume) {
        self.expire_failure_reports(volume);
        for index in 0..volume.standbys.copies.len() {
            let operator_id = volume.standbys.copies[index].operator_id;
            let has_vacancy = volume.list_good_standbys(0).count() < volume.count_required_standbys(self.parameters);
            let is_available = self.state.get_operator(&operator_id).is_some_and(|operator| {
                let lacks_space =
                    operator.is_disk_full && (volume.is_open() || volume.needs_standby_copy_by(&operator_id));
                operator.membership == Membership::Active && !operator.is_suspended && !lacks_space
            });
            let repaired = volume.find_replica(&operator_id).map(|repairer| repairer.version);
            let is_reported = volume.is_reported_by_all(operator_id);
            let standby = &mut volume.standbys.copies[index];
            if let Some(version) = repaired.filter(|version| version.sealed_chunk_count >= volume.prefix.chunk_count) {
                (standby.version, standby.catch_up_deadline_ms) = (version, None);
            }
            let is_overdue = standby.catch_up_deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.now_ms());
            let is_current = standby.version.sealed_chunk_count >= volume.saved_prefix.chunk_count;
            match standby.status {
                StandbyStatus::Active if !is_available || is_overdue => {
                    self.set_standby_status(volume, index, StandbyStatus::Lapsed);
                }
                StandbyStatus::Lapsed if is_available && is_current && has_vacancy && !is_reported => {
                    self.set_standby_status(volume, index, StandbyStatus::Active);
                }
                _ if !is_available || is_overdue => standby.catch_up_deadline_ms = None,
                _ => {}
            }
        }
        let current_ids = Vec::from_iter(volume.list_current_standbys().map(|standby| standby.operator_id));
        for operator_id in current_ids {
            let is_usable = |operator: &Operator| {
                let is_available = !operator.is_disk_full && operator.maintenance.is_none();
                !self.is_unresponsive(operator) && operator.probation_end_ms <= self.now_ms() && is_available
            };
            // After a stall the replacements are drawn, so that a standby cannot take the repair again.
            if volume.needs_repairer()
                && volume.count_stalled_repairers() == 0
                && volume.saved_prefix.deal_count > 0
                && volume.find_replica(&operator_id).is_none()
                && is_usable(self.get_operator(&operator_id))
                && self.may_replace_holder(volume, self.get_operator(&operator_id))
            {
                // The copy is sealed already, so the time is for its record and its check.
                self.add_repairer(volume, operator_id, self.parameters.deadline_ms / 2);
            }
        }
    }

    fn lapse_late_standby(&mut self, volume: &mut Volume, index: usize) {
        self.set_standby_status(volume, index, StandbyStatus::Lapsed);
        let standby = &mut volume.standbys.copies[index];
        // A replacement seals the whole volume, which would feed the overload that has made this one late.
        if standby.version.sealed_chunk_count > 0 && volume.standby_grace_count < self.state.rules().max_standby_graces
        {
            volume.standby_grace_count += 1;
            standby.catch_up_deadline_ms = Some(self.now_ms() + GRACE_UNITS * self.parameters.time_unit_ms);
        }
    }

    /// Treats a standby that all holders report like one that has missed the timeout.
    pub(super) fn lapse_reported_standby(&mut self, volume: &mut Volume, operator_id: OperatorId) {
        if let Ok(index) = volume.find_standby_index(operator_id) {
            self.lapse_late_standby(volume, index);
        }
    }

    /// Counts the chunks that may be saved now. A standby that alone has held them back for the timeout lapses.
    ///
    /// One standby must be attested. The others need only a record, since a false one gains nothing over the timeout.
    pub(crate) fn count_savable_chunks(&mut self, volume: &mut Volume) -> u64 {
        let (covered_count, saved_count) = (volume.count_covered_chunks(), volume.saved_prefix.chunk_count);
        let is_due = |timeout: &mut ProgressMark| timeout.height <= self.height() && timeout.time_ms <= self.now_ms();
        if let Some(timeout) = volume.standbys.timeout.take_if(is_due) {
            let is_late = |standby: &Standby| standby.covers(saved_count) && !standby.covers(timeout.chunk_count);
            while let Some(index) = volume.standbys.copies.iter().position(is_late) {
                self.lapse_late_standby(volume, index);
            }
        }
        let trailing_id = self.let_last_standby_trail(volume);
        let awaited_standbys = volume.list_current_standbys().filter(|it| Some(it.operator_id) != trailing_id);
        let savable_count = awaited_standbys.map(|it| it.version.sealed_chunk_count).fold(covered_count, u64::min);
        // One timeout applies to all waiting deals, so that acknowledging them one at a time gains nothing.
        let append_ends = volume.appends.iter().map(|append| append.prefix.chunk_count);
        let waiting_end = append_ends.filter(|end| (savable_count + 1..=covered_count).contains(end)).max();
        let running = volume.standbys.timeout.filter(|timeout| timeout.chunk_count > savable_count);
        volume.standbys.timeout = waiting_end.map(|chunk_count| {
            let rate = TIMEOUT_RATE_FACTOR * self.parameters.min_sealing_rate;
            let timeout_ms = self.parameters.time_unit_ms * TIMEOUT_PERCENT / 100
                + compute_sealing_ms((chunk_count - savable_count) * CHUNK_BYTES, rate);
            let (height, time_ms) = (
                self.height() + TIMEOUT_BLOCKS,
                self.now_ms() + timeout_ms.max(self.state.compute_min_wait_ms(TIMEOUT_BLOCKS)),
            );
            running.unwrap_or(ProgressMark { height, time_ms, chunk_count })
        });
        savable_count
    }

    /// Ends the wait for one late standby if all the others have the deals. It stays active, and must catch up like a new one.
    ///
    /// The slowest of a volume's sealers would otherwise set the time of every receipt. See `journal/decisions/tail-of-saved.md`.
    fn let_last_standby_trail(&mut self, volume: &mut Volume) -> Option<OperatorId> {
        let block_count = self.state.pace().count_blocks(TRAILING_ROUND_TRIP_COUNT);
        let is_due = |timeout: &ProgressMark| timeout.height + block_count <= self.height() + TIMEOUT_BLOCKS;
        let ProgressMark { chunk_count, .. } = volume.standbys.timeout.filter(is_due)?;
        let prompt_count = volume.list_good_standbys(chunk_count).count();
        let may_trail = self.state.rules().lets_one_standby_trail
            && !self.state.is_bulk_volume(volume.id)
            && prompt_count + 1 == volume.list_current_standbys().count()
            && prompt_count >= volume.count_required_standbys(self.parameters).saturating_sub(1).max(1);
        // One that has no record yet is cheap to replace.
        let is_late = |it: &Standby| it.covers(volume.saved_prefix.chunk_count.max(1)) && !it.covers(chunk_count);
        let index = volume.standbys.copies.iter().position(is_late).filter(|_| may_trail)?;
        self.pay_standby(volume, index, self.now_ms());
        let standby = &mut volume.standbys.copies[index];
        standby.catch_up_deadline_ms.get_or_insert(self.now_ms() + GRACE_UNITS * self.parameters.time_unit_ms);
        Some(standby.operator_id)
    }

    /// Returns whether no standby could catch up before the release of a new deal.
    pub(crate) fn lacks_standby_for_uploads(&self, volume: &Volume) -> bool {
        let missing_bytes = volume.saved_prefix.chunk_count.saturating_sub(volume.count_standby_chunks()) * CHUNK_BYTES;
        compute_sealing_ms(missing_bytes, self.parameters.min_sealing_rate) > self.parameters.release_ms
    }

    /// Makes the payments that are due, and removes the standbys that are holders now or no longer needed.
    pub(crate) fn settle_standbys(&mut self, volume: &mut Volume) {
        let required_count = volume.count_required_standbys(self.parameters);
        let holder_ids = volume.holder_ids();
        self.remove_standbys(volume, |standby| required_count == 0 || holder_ids.contains(&standby.operator_id));
        let is_replaced = volume.list_protecting_standbys().count() >= required_count;
        let mut inactive = Vec::from_iter(volume.standbys.copies.iter().filter(|standby| !standby.covers(0)));
        let mut retained_count = if is_replaced { 0 } else { MAX_INACTIVE_COUNT };
        if volume.has_excessive_standby_draws(self.parameters) {
            // The earliest copies stay, because the holders decide which later ones count.
            inactive.sort_by_key(|standby| standby.version.sealed_chunk_count == 0);
            let copy_count = inactive.partition_point(|standby| standby.version.sealed_chunk_count > 0);
            retained_count = copy_count.clamp(retained_count, MAX_RETAINED_COUNT);
        } else {
            inactive.sort_by_key(|standby| std::cmp::Reverse(standby.version.sealed_chunk_count));
        }
        let surplus = inactive.iter().skip(retained_count);
        let surplus_ids = Vec::from_iter(surplus.map(|standby| standby.operator_id));
        self.remove_standbys(volume, |standby| surplus_ids.contains(&standby.operator_id));
        for index in 0..volume.standbys.copies.len() {
            if volume.standbys.copies[index].paid_until_ms + self.parameters.audit_period_ms <= self.now_ms() {
                self.pay_standby(volume, index, self.now_ms());
            }
        }
    }

    /// Pays and removes the standbys that satisfy `predicate`.
    pub(crate) fn remove_standbys(&mut self, volume: &mut Volume, predicate: impl Fn(&Standby) -> bool) {
        while let Some(index) = volume.standbys.copies.iter().position(&predicate) {
            self.pay_standby(volume, index, self.now_ms());
            let Standby { operator_id, version, .. } = volume.standbys.copies.remove(index);
            if version.sealed_chunk_count > 0 {
                self.outcomes.push(Outcome::StandbyEnded { volume_id: volume.id, operator_id });
            }
        }
    }

    /// Pays a current standby up to `until_ms` what a holder earns in the same time, from the three holders' escrows.
    fn pay_standby(&mut self, volume: &mut Volume, index: usize, until_ms: u64) {
        let is_checked = volume.count_checked_chunks(&volume.standbys.copies[index]) > 0;
        let standby = &mut volume.standbys.copies[index];
        let duration_ms = until_ms - std::mem::replace(&mut standby.paid_until_ms, until_ms);
        if !is_checked || !standby.covers(volume.saved_prefix.chunk_count.max(1)) {
            return;
        }
        let (operator_id, mut payment) = (standby.operator_id, 0);
        for holder in &mut volume.replicas[..REPLICA_COUNT] {
            let term_ms = volume.expires_at_ms.saturating_sub(holder.paid_until_ms).max(duration_ms);
            // Each standby that is still to be paid for this time shares the escrow with the holders' whole terms.
            let unpaid = volume.standbys.copies.iter().filter(|it| it.covers(1) && it.paid_until_ms < until_ms);
            let total_ms =
                term_ms.saturating_mul(REPLICA_COUNT as u64).saturating_add(duration_ms * (1 + unpaid.count() as u64));
            let share = multiply_divide(holder.escrow, duration_ms, total_ms);
            holder.escrow -= share;
            payment += share;
        }
        self.pay_holder(&operator_id, payment);
    }
}
