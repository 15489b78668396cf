//! Brings a volume in line with the clock and with its operators' standing, at the end of a block.

use std::collections::BTreeSet;

use super::Transition;
use crate::ids::{REPLICA_COUNT, VolumeId};
use crate::operator::{Membership, Operator};
use crate::outcome::{AppendedDeals, Outcome};
use crate::volume::{Replica, ReplicaStatus, SuspensionReason, Volume};

impl Transition<'_> {
    /// Reconciles the dirty volumes and those that are due. Returns the ones that need a replacement.
    pub(crate) fn reconcile_volumes(&mut self) -> Vec<VolumeId> {
        for &AppendedDeals { volume_id, first_deal_index, prefix, .. } in self.appended.values() {
            self.outcomes.push(Outcome::DealsAppended { volume_id, first_deal_index, prefix });
            let volume = self.state.get_volume(volume_id);
            self.outcomes.extend(volume.into_iter().flat_map(|it| it.list_preseal_records(self.state.height())));
        }
        self.retire_lost_operators();
        self.expire_maintenance();
        self.suspend_silent_operators();
        (self.state.rules().update_unresponsive_holders)(self);
        let mut remaining_visit_count = self.mark_due_volumes_dirty();
        self.state.prefetch_volumes(self.dirty_volume_ids.iter().copied());

        // Suspending an operator marks its volumes dirty again, which happens once per operator.
        let mut short_volume_ids = BTreeSet::new();
        let mut group_ids = BTreeSet::new();
        while let Some(volume_id) = self.take_dirty_volume_id(&mut remaining_visit_count) {
            let Ok(mut volume) = self.load_volume(volume_id) else { continue };
            let volume_group_ids = volume.list_group_ids();
            // Ledger time cannot jump, so one block with a false timestamp cannot expire the archive.
            let is_expired =
                volume.find_removal_ms(self.parameters).is_some_and(|it| it <= self.state.get_expiry_time_ms())
                    && volume.opened_ms + self.state.get_retention_at(volume.opened_ms) / 2 <= self.now_ms();
            if !is_expired {
                self.reconcile_volume(&mut volume);
            }
            if is_expired || !self.is_intermediate_repair_step(&volume) {
                group_ids.extend(volume_group_ids);
            }
            if is_expired || (!volume.is_open() && volume.prefix.deal_count == 0) {
                self.remove_volume(volume);
                continue;
            }
            if volume.needs_repairer() {
                short_volume_ids.insert(volume_id);
            }
            if self.state.get_volume(volume_id) != Some(&volume) {
                self.state.put_volume(volume);
            }
        }
        self.reconcile_groups(group_ids);
        short_volume_ids.into_iter().collect()
    }

    /// Returns whether `volume` is in repair, and the block has changed nothing of it on which its parity groups depend.
    fn is_intermediate_repair_step(&self, volume: &Volume) -> bool {
        let is_same_member = |old: &Volume| {
            (old.holder_ids(), old.parity.coverage, old.parity.pending_group)
                == (volume.holder_ids(), volume.parity.coverage, volume.parity.pending_group)
        };
        self.state.rules().defers_volume_visits
            && !volume.is_shard()
            && volume.count_outgoing_holders() > 0
            && volume.count_good_copies() > 0
            && self.parent.get_volume(volume.id).is_some_and(is_same_member)
    }

    fn reconcile_volume(&mut self, volume: &mut Volume) {
        if self.is_version1() {
            self.void_unsealed_deals(volume);
            self.fail_overdue_obligations(volume);
            self.update_seal_deadlines(volume);
        } else {
            self.count_attestations(volume);
            self.update_salvaged_copies(volume);
            self.fail_overdue_obligations(volume);
            self.update_faults(volume);
        }
        self.advance_returns(volume);
        for holder in &mut volume.replicas[..REPLICA_COUNT] {
            self.update_holder_status(volume.id, holder);
        }
        self.mark_overlapping_absences(volume);
        self.advance_repairs(volume);
        self.update_standbys(volume);
        if self.is_version1() {
            self.save_sealed_deals(volume);
        } else {
            self.save_attested_deals(volume);
            self.release_abandoned_deals(volume);
            if volume.standbys.timeout.is_none() {
                self.release_stalled_deals(volume);
            }
            self.settle_standbys(volume);
            self.audit_unattested_copies(volume);
        }
        if volume.is_open() && self.should_close(volume) {
            self.close_volume(volume);
        }
        if volume.count_good_copies() == REPLICA_COUNT {
            volume.former_holder_ids.clear();
        }
    }

    pub(crate) fn find_suspension_reason(&self, replica: &Replica) -> Option<SuspensionReason> {
        let operator = self.get_operator(&replica.operator_id);
        (operator.is_expelled.then_some(SuspensionReason::BadChunk))
            .or_else(|| self.find_absence_reason(replica))
            .or(operator.is_suspended.then_some(SuspensionReason::OperatorSilent))
            .or(replica.fault)
            .or(replica.has_overdue_obligation().then_some(SuspensionReason::MissedAudit))
    }

    fn update_holder_status(&mut self, volume_id: VolumeId, holder: &mut Replica) {
        let operator_id = holder.operator_id;
        holder.status = match (self.find_suspension_reason(holder), holder.status) {
            (Some(reason), ReplicaStatus::Suspended { since_ms, .. }) => ReplicaStatus::Suspended { reason, since_ms },
            (Some(reason), _) => {
                self.outcomes.push(Outcome::CopySuspended { volume_id, operator_id, reason });
                // A late visit lengthens neither the grace period nor the wait for a spare.
                let Operator { is_suspended, suspension_ms: start_ms, .. } = *self.get_operator(&operator_id);
                let is_backdated = is_suspended && reason != SuspensionReason::BadChunk && start_ms > 0;
                ReplicaStatus::Suspended { reason, since_ms: if is_backdated { start_ms } else { self.now_ms() } }
            }
            (None, ReplicaStatus::Unresponsive) if !self.state.rules().defers_volume_visits => holder.status,
            (None, _) => {
                if !holder.is_in_good_standing() {
                    self.outcomes.push(Outcome::CopyReinstated { volume_id, operator_id });
                    self.require_burial();
                }
                let is_staying = self.get_operator(&operator_id).membership == Membership::Active
                    && !self.is_copy_moving(volume_id, operator_id);
                match is_staying {
                    true if self.state.globals.deferred_work.unresponsive_ids.contains(&operator_id) => {
                        ReplicaStatus::Unresponsive
                    }
                    true => ReplicaStatus::Active,
                    false => ReplicaStatus::Draining,
                }
            }
        };
    }

    fn should_close(&self, volume: &Volume) -> bool {
        let parameters = self.parameters;
        let is_unwritable = |holder: &Replica| {
            holder.status != ReplicaStatus::Active || self.get_operator(&holder.operator_id).is_disk_full
        };
        volume.is_truncated
            || volume.is_full(parameters)
            || parameters.rules().has_upload_order && !self.state.globals.volume_queue.has_volume(volume.id)
            || self.now_ms() >= volume.opened_ms + parameters.volume_age_ms
            || volume.holders().iter().any(is_unwritable)
            || self.lacks_standby_for_uploads(volume)
            || volume.has_excessive_standby_draws(parameters)
    }

    fn remove_volume(&mut self, mut volume: Volume) {
        if self.is_version1() {
            self.void_appends(&mut volume, 0);
        } else {
            self.release_deals(&mut volume);
        }
        self.remove_standbys(&mut volume, |_| true);
        let has_saved_files = !volume.is_shard() && volume.saved_prefix.deal_count > 0;
        for replica in volume.replicas {
            self.state.globals.producer_pool += self.settle_copy(replica, volume.expires_at_ms);
        }
        if has_saved_files && self.state.rules().closes_histories {
            self.outcomes.push(volume.history.build_final_outcome(volume.id, &self.outcomes));
        }
        self.state.remove_volume(volume.id);
        self.outcomes.push(Outcome::VolumeRemoved { volume_id: volume.id });
    }
}
