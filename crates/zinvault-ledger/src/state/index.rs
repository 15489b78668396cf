//! Look-up structures that are functions of the state, and therefore neither hashed nor stored.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{self, Unbounded};

use imbl::{OrdMap, OrdSet};

use super::State;
use super::operator_timers::OperatorTimers;
use super::repair_queue::RepairRequest;
use super::replica_set::{AssignedCopy, KeySet, ReplicaSet};
use crate::ids::{CHUNK_BYTES, OperatorId, REPLICA_COUNT, VolumeId};
use crate::obligation::{Demander, ObligationId};
use crate::parameters::Parameters;
use crate::parity::GroupRequest;
use crate::standby::{ProtectionCounts, StandbyRequest};
use crate::transition::find_scan_time_ms;
use crate::volume::{Replica, ReplicaStatus, Volume};

/// With more busy volumes than this, a block changes more of them than a typical operator has.
const MASS_FAILURE_VOLUME_COUNT: usize = 1_024;

#[derive(Clone, Default)]
pub(crate) struct VolumeIndex {
    pub(super) operators: OperatorTimers,
    pub(crate) assigned: ReplicaSet<AssignedCopy>,
    pub(crate) unsealed: ReplicaSet,
    pub(crate) obligated: ReplicaSet,
    /// The replacements, the incomplete standbys, and all copies of open volumes.
    growing: ReplicaSet,
    /// All copies of the volumes for which [`has_uploads`] holds.
    uploading: ReplicaSet,
    standbys: ReplicaSet,
    /// [`Volume::list_evictable_standbys`], each with whether it is the volume's last current one.
    evictable_standbys: OrdSet<(OperatorId, bool, VolumeId)>,
    /// Their bytes.
    evictable_bytes: OrdMap<OperatorId, u64>,
    /// The volumes far beyond `volume_bytes`, by their bytes.
    oversized: OrdSet<(u64, VolumeId)>,
    incomplete_standbys: ReplicaSet,
    standby_requests: OrdSet<StandbyRequest>,
    protection_counts: ProtectionCounts,
    /// The sum of [`Volume::compute_storage_margin`].
    pub(super) storage_margin: i128,
    /// The demands that are not overdue.
    pub(crate) demands: OrdSet<(Demander, ObligationId)>,
    pub(crate) open: OrdSet<VolumeId>,
    /// The volumes with something to seal, repair or answer.
    pub(crate) busy: OrdSet<VolumeId>,
    /// The recorded bytes of the volumes with clients' files.
    pub(super) client_bytes: u64,
    /// The volumes with a suspended holder that has no substitute.
    short_count: u64,
    /// The busy volumes whose saved files have fewer than three good copies.
    degraded_count: u64,
    /// The ledger time of each volume's oldest unsaved deal.
    unsaved_times: OrdSet<(u64, VolumeId)>,
    /// The copies that are [`ReplicaStatus::Unresponsive`].
    unresponsive: ReplicaSet,
    pub(crate) repair_requests: OrdSet<RepairRequest>,
    pub(crate) group_requests: OrdSet<GroupRequest>,
    /// The sum of [`Volume::count_window_bytes`] over each operator's running repairs.
    repair_bytes: OrdMap<OperatorId, u64>,
    /// Rises with each change of `repair_requests`, `repair_bytes` or `standby_requests`. Nodes agree only on its
    /// difference between a block and its parent.
    request_change_count: u64,
    /// The ledger time at which each volume that [`has_uploads`] may next change without a record.
    pub(super) upload_timers: OrdSet<(u64, VolumeId)>,
    /// The same for the other volumes.
    pub(crate) timers: OrdSet<(u64, VolumeId)>,
    /// The block timestamp at which each volume expires.
    pub(crate) expiries: OrdSet<(u64, VolumeId)>,
    /// Each [`Volume::min_removal_ms`].
    pub(super) min_removal_times: OrdSet<(u64, VolumeId)>,
}

impl VolumeIndex {
    /// Replaces the entries of `old` by those of `new`, two versions of one volume.
    pub(crate) fn update(&mut self, old: Option<&Volume>, new: Option<&Volume>, parameters: &Parameters) {
        update_set(&mut self.assigned, [old, new], |volume| AssignedCopy::list_for(volume, parameters));
        self.update_all_but_assigned([old, new], parameters);
    }

    fn update_all_but_assigned(&mut self, change @ [old, new]: [Option<&Volume>; 2], parameters: &Parameters) {
        update_set(&mut self.unsealed, change, |volume| {
            list_replica_keys(volume, |replica| volume.needs_sealing_by(&replica.operator_id))
        });
        update_set(&mut self.obligated, change, |volume| {
            list_replica_keys(volume, |replica| !replica.obligations.is_empty())
        });
        update_set(&mut self.standbys, change, |volume| list_standby_keys(volume, |_| true));
        update_set(&mut self.incomplete_standbys, change, |volume| {
            list_standby_keys(volume, |operator_id| volume.needs_standby_copy_by(operator_id))
        });
        update_set(&mut self.growing, change, |volume| {
            list_replica_keys(volume, |replica| volume.is_open() || !replica.is_holder())
                .chain(list_standby_keys(volume, |id| volume.is_open() || volume.needs_standby_copy_by(id)))
        });
        update_set(&mut self.evictable_standbys, change, |volume| {
            let is_last = |id| volume.list_protecting_standbys().map(|standby| standby.operator_id).eq([id]);
            Vec::from_iter(volume.list_evictable_standbys().map(|id| (id, is_last(id), volume.id)))
        });
        update_sums(&mut self.evictable_bytes, change, |volume| {
            Vec::from_iter(volume.list_evictable_standbys().map(|id| (id, volume.prefix.chunk_count * CHUNK_BYTES)))
        });
        update_set(&mut self.oversized, change, |volume| {
            let byte_count = volume.prefix.chunk_count * CHUNK_BYTES;
            Vec::from_iter(parameters.is_oversized_volume(byte_count).then_some((byte_count, volume.id)))
        });
        let compute_margin = |volume: Option<&Volume>| volume.map_or(0, |it| it.compute_storage_margin(parameters));
        self.storage_margin += compute_margin(new) - compute_margin(old);
        let [old_bytes, new_bytes] = change.map(|volume| {
            let client_volume = volume.filter(|volume| !volume.is_shard() && !volume.is_founding());
            client_volume.map_or(0, |volume| volume.prefix.chunk_count * CHUNK_BYTES)
        });
        self.client_bytes = self.client_bytes + new_bytes - old_bytes;
        if let Some(protection) = old.and_then(Volume::find_protection) {
            *self.protection_counts.get_count_mut(protection) -= 1;
        }
        if let Some(protection) = new.and_then(Volume::find_protection) {
            *self.protection_counts.get_count_mut(protection) += 1;
        }
        update_set(&mut self.demands, change, |volume| {
            let pending = volume.replicas.iter().flat_map(|replica| &replica.obligations).filter(|it| !it.is_overdue);
            Vec::from_iter(pending.filter_map(|obligation| Some((obligation.demander?, obligation.id))))
        });
        update_set(&mut self.open, change, |volume| volume.is_open().then_some(volume.id));
        update_set(&mut self.busy, change, |volume| is_busy(volume).then_some(volume.id));
        update_count(&mut self.short_count, change, |volume| !volume.has_three_holders_or_substitutes());
        update_count(&mut self.degraded_count, change, |volume| {
            let copy_count = volume.count_good_copies() + volume.list_substitutes().count();
            volume.saved_prefix.deal_count > 0 && copy_count < REPLICA_COUNT && is_busy(volume)
        });
        update_set(&mut self.unsaved_times, change, |volume| Some((volume.appends.first()?.ledger_time_ms, volume.id)));
        update_set(&mut self.unresponsive, change, |volume| {
            list_replica_keys(volume, |replica| replica.status == ReplicaStatus::Unresponsive)
        });
        update_set(&mut self.group_requests, change, |it| (parameters.rules().find_group_request)(it, parameters));
        let changes = [
            update_set(&mut self.standby_requests, change, |volume| volume.find_standby_request(parameters)),
            update_set(&mut self.repair_requests, change, |volume| volume.find_repair_request(parameters)),
            update_sums(&mut self.repair_bytes, change, |volume| {
                let byte_count = volume.count_window_bytes(parameters);
                Vec::from_iter(volume.list_working_repairers().map(|repairer| (repairer.operator_id, byte_count)))
            }),
        ];
        self.request_change_count += u64::from(changes.contains(&true));
        let find_timer_key = |volume: &Volume| find_next_timer(volume, parameters).zip(Some(volume.id));
        let upload_change = change.map(|volume| volume.filter(|volume| has_uploads(volume)));
        update_set(&mut self.upload_timers, upload_change, find_timer_key);
        update_set(&mut self.timers, change.map(|volume| volume.filter(|volume| !has_uploads(volume))), find_timer_key);
        update_set(&mut self.uploading, upload_change, |volume| {
            list_replica_keys(volume, |_| true).chain(list_standby_keys(volume, |_| true))
        });
        update_set(&mut self.min_removal_times, change, |volume| volume.min_removal_ms.zip(Some(volume.id)));
        update_set(&mut self.expiries, change, |volume| volume.find_removal_ms(parameters).zip(Some(volume.id)));
    }
}

/// Builds the index of many volumes. `assigned` is its largest part, and is built last, on several threads.
#[derive(Default)]
pub(super) struct IndexBuilder {
    index: VolumeIndex,
    assigned: BTreeMap<OperatorId, Vec<AssignedCopy>>,
}

impl IndexBuilder {
    pub(super) fn add_volume(&mut self, volume: &Volume, parameters: &Parameters) {
        self.index.update_all_but_assigned([None, Some(volume)], parameters);
        for (operator_id, copy) in AssignedCopy::list_for(volume, parameters) {
            self.assigned.entry(operator_id).or_default().push(copy);
        }
    }

    pub(super) fn build_index(self) -> VolumeIndex {
        VolumeIndex { assigned: ReplicaSet::from_lists(self.assigned), ..self.index }
    }
}

impl State {
    /// Lists the volumes in which the operator is a standby.
    pub fn list_standby_volumes(&self, operator_id: &OperatorId) -> impl Iterator<Item = &Volume> + use<'_> {
        self.list_indexed_volumes(&self.index.standbys, *operator_id)
    }

    /// Lists the ids of the volumes in which the operator is a holder or a replacement, and then a standby.
    pub fn list_copy_volume_ids(&self, operator_id: &OperatorId) -> impl Iterator<Item = VolumeId> + use<'_> {
        let volume_ids = self.list_operator_copies(operator_id).map(|copy| copy.volume_id);
        volume_ids.chain(self.index.standbys.list_copies(operator_id))
    }

    /// Finds the lowest of those ids from `min_id` on.
    pub(super) fn find_next_copy_volume_id(&self, operator_id: &OperatorId, min_id: VolumeId) -> Option<VolumeId> {
        let copy = self.index.assigned.find_next_copy(operator_id, AssignedCopy::build_lower_bound(min_id));
        copy.map(|it| it.volume_id).into_iter().chain(self.index.standbys.find_next_copy(operator_id, min_id)).min()
    }

    /// Lists those of the ids whose volume is open or has unsaved deals.
    pub(crate) fn list_upload_volume_ids(&self, operator_id: &OperatorId) -> impl Iterator<Item = VolumeId> + use<'_> {
        self.index.uploading.list_copies(operator_id)
    }

    /// Lists the volumes for which [`Volume::needs_standby_copy_by`] holds.
    pub fn list_incomplete_standby_volumes(&self, operator_id: &OperatorId) -> impl Iterator<Item = &Volume> + use<'_> {
        self.list_indexed_volumes(&self.index.incomplete_standbys, *operator_id)
    }

    /// Counts the volumes with clients' saved files by [`Volume::find_protection`].
    pub fn count_volumes_by_protection(&self) -> ProtectionCounts {
        self.index.protection_counts
    }

    /// Counts the volumes with a suspended holder that has no substitute.
    pub fn count_short_volumes(&self) -> u64 {
        self.index.short_count
    }

    /// Counts the volumes whose saved files wait for a third good copy.
    pub fn count_degraded_volumes(&self) -> u64 {
        self.index.degraded_count
    }

    /// Finds the ledger time at which the oldest unsaved deal was recorded.
    pub fn find_oldest_unsaved_time_ms(&self) -> Option<u64> {
        self.index.unsaved_times.get_min().map(|&(time_ms, _)| time_ms)
    }

    /// Lists the volumes that lack a standby from `start` on, the most urgent first.
    pub(crate) fn list_standby_requests(&self, start: Bound<StandbyRequest>) -> impl Iterator<Item = StandbyRequest> {
        self.index.standby_requests.range((start, Unbounded)).copied()
    }

    /// Lists what waits for a parity group from `start` on, class by class.
    pub(crate) fn list_group_requests(&self, start: Bound<GroupRequest>) -> impl Iterator<Item = GroupRequest> {
        self.index.group_requests.range((start, Unbounded)).copied()
    }

    /// Returns whether a request for a replacement or a standby, or a running repair, has changed since `parent`.
    pub(crate) fn has_request_changes(&self, parent: &Self) -> bool {
        self.index.request_change_count != parent.index.request_change_count
    }

    /// Returns the sum of [`Volume::count_window_bytes`] over the operator's running repairs.
    pub(crate) fn get_repair_bytes(&self, operator_id: &OperatorId) -> u64 {
        self.index.repair_bytes.get(operator_id).copied().unwrap_or(0)
    }

    /// Finds the bytes and the id of the largest volume that is far beyond `volume_bytes`.
    pub(crate) fn find_largest_oversized_volume(&self) -> Option<(u64, VolumeId)> {
        self.index.oversized.get_max().copied()
    }

    /// Returns the bytes of the operator's standby copies that may be evicted.
    pub(crate) fn get_evictable_bytes(&self, operator_id: &OperatorId) -> u64 {
        self.index.evictable_bytes.get(operator_id).copied().unwrap_or(0)
    }

    /// Finds the volume of one of those copies, if possible one that has another standby.
    pub(crate) fn find_evictable_volume(&self, operator_id: OperatorId) -> Option<&Volume> {
        let mut keys =
            self.index.evictable_standbys.range((operator_id, false, 0)..=(operator_id, true, VolumeId::MAX));
        self.get_volume(keys.next()?.2)
    }

    /// Lists the volumes in which the operator is a replacement, an incomplete standby, or any copy of an open volume.
    pub(crate) fn list_growing_volumes(&self, operator_id: OperatorId) -> impl Iterator<Item = &Volume> {
        self.list_indexed_volumes(&self.index.growing, operator_id)
    }

    /// Lists the volumes in which the operator is [`ReplicaStatus::Unresponsive`].
    pub(crate) fn list_unresponsive_volumes(&self, operator_id: OperatorId) -> impl Iterator<Item = &Volume> {
        self.list_indexed_volumes(&self.index.unresponsive, operator_id)
    }

    /// Lists the operators that have such a volume.
    pub(crate) fn list_unresponsive_holder_ids(&self) -> impl Iterator<Item = OperatorId> {
        self.index.unresponsive.list_operator_ids()
    }

    /// Lists the operator's volumes, in this state or in `other`, that may differ between the two.
    ///
    /// For states with a recent common ancestor, the time grows with the volumes that changed since that ancestor. In
    /// a mass failure, where thousands do, it grows with the operator's own volumes instead.
    pub fn list_changed_volumes(&self, other: &Self, operator_id: &OperatorId) -> BTreeSet<VolumeId> {
        if self.index.busy.len() > MASS_FAILURE_VOLUME_COUNT {
            let volume_ids = self.list_copy_volume_ids(operator_id).chain(other.list_copy_volume_ids(operator_id));
            let mut volume_ids = BTreeSet::from_iter(volume_ids);
            volume_ids.retain(|&volume_id| self.volumes.may_differ_at(&other.volumes, volume_id));
            return volume_ids;
        }
        let mut volume_ids = BTreeSet::new();
        let collect_id =
            |volume: &Volume| volume_ids.extend(volume.find_recorded_version(operator_id).map(|_| volume.id));
        self.visit_changed_volumes(other, collect_id);
        volume_ids
    }

    /// Visits the volumes of this state and of `other` that differ between the two, and possibly some equal ones.
    pub fn visit_changed_volumes(&self, other: &Self, mut visit: impl FnMut(&Volume)) {
        self.volumes.visit_differences(&other.volumes, |entry| visit(&entry.peek_volume()));
    }

    /// Lists the ids of the volumes that [`Self::visit_changed_volumes`] visits, without decoding them.
    pub fn list_changed_volume_ids(&self, other: &Self) -> BTreeSet<VolumeId> {
        let mut volume_ids = Vec::new();
        self.volumes.visit_differences(&other.volumes, |entry| volume_ids.push(entry.summary.id));
        BTreeSet::from_iter(volume_ids)
    }
}

/// Returns the items of the old and of the new volume, or `None` if they are equal, which most are.
fn find_changed_items<'a, T: PartialEq, I: IntoIterator<Item = T>>(
    change: [Option<&'a Volume>; 2],
    list_items: impl Fn(&'a Volume) -> I,
) -> Option<[Vec<T>; 2]> {
    let list_both = || change.map(|volume| volume.into_iter().flat_map(&list_items));
    let [old_items, new_items] = list_both();
    old_items.ne(new_items).then(|| list_both().map(Vec::from_iter))
}

/// Leaves unchanged keys alone, because each write copies a node that other states share. Returns whether the
/// volume's keys have changed.
fn update_set<'a, K: Ord + Copy, I: IntoIterator<Item = K>>(
    set: &mut impl KeySet<K>,
    change: [Option<&'a Volume>; 2],
    list_keys: impl Fn(&'a Volume) -> I,
) -> bool {
    let Some([old_keys, new_keys]) = find_changed_items(change, list_keys) else { return false };
    old_keys.iter().filter(|key| !new_keys.contains(key)).for_each(|key| set.remove_key(key));
    new_keys.iter().filter(|key| !old_keys.contains(key)).for_each(|key| set.insert_key(*key));
    true
}

fn update_count(count: &mut u64, change: [Option<&Volume>; 2], is_counted: impl Fn(&Volume) -> bool) {
    let [old_count, new_count] = change.map(|volume| u64::from(volume.is_some_and(&is_counted)));
    *count = *count + new_count - old_count;
}

/// Returns whether the volume's terms have changed.
fn update_sums(
    sums: &mut OrdMap<OperatorId, u64>,
    change: [Option<&Volume>; 2],
    list_terms: impl Fn(&Volume) -> Vec<(OperatorId, u64)>,
) -> bool {
    let Some([old_terms, new_terms]) = find_changed_items(change, list_terms) else { return false };
    for (operator_id, amount) in new_terms.iter().filter(|term| !old_terms.contains(term)) {
        *sums.entry(*operator_id).or_default() += amount;
    }
    for (operator_id, amount) in old_terms.iter().filter(|term| !new_terms.contains(term)) {
        let sum = sums.remove(operator_id).unwrap_or(0) - amount;
        sums.extend((sum > 0).then_some((*operator_id, sum)));
    }
    true
}

fn list_replica_keys(
    volume: &Volume,
    predicate: impl Fn(&&Replica) -> bool,
) -> impl Iterator<Item = (OperatorId, VolumeId)> {
    volume.replicas.iter().filter(predicate).map(|replica| (replica.operator_id, volume.id))
}

fn list_standby_keys(
    volume: &Volume,
    predicate: impl Fn(&OperatorId) -> bool,
) -> impl Iterator<Item = (OperatorId, VolumeId)> {
    volume.standbys.copies.iter().map(|it| it.operator_id).filter(predicate).map(|id| (id, volume.id))
}

fn has_uploads(volume: &Volume) -> bool {
    volume.is_open() || volume.has_waiting_receipts()
}

fn is_busy(volume: &Volume) -> bool {
    volume.has_waiting_receipts()
        || volume.replicas.iter().any(|replica| {
            replica.status != ReplicaStatus::Active && !volume.waits_for_absent_holders()
                || replica.seal_deadline_ms.is_some()
                || replica.obligations.iter().any(|obligation| obligation.demander.is_some())
        })
}

fn find_next_timer(volume: &Volume, parameters: &Parameters) -> Option<u64> {
    let is_waiting_for_blocks = match parameters.protocol_version() {
        1 => volume.appends.first().is_some_and(|append| append.seals.is_some()),
        _ => volume.has_releasable_deals(),
    };
    if (parameters.protocol_version() == 1 && volume.needs_repairer()) || is_waiting_for_blocks {
        return Some(0);
    }
    let closing_ms = volume.opened_ms + parameters.volume_age_ms;
    let has_finished_repairer = volume.repairers().iter().any(|replica| {
        !volume.needs_sealing_by(&replica.operator_id)
            && (volume.is_repair_finished(replica) || !parameters.rules().bounds_block_work)
    });
    let is_draining = volume.holders().iter().any(|holder| holder.status == ReplicaStatus::Draining);
    if has_finished_repairer && is_draining && parameters.retains_last_tickets() {
        return Some(0);
    }
    let replica_timers = volume.replicas.iter().flat_map(|replica| {
        let grace_end_ms = replica.find_grace_end_ms(parameters).filter(|_| has_finished_repairer);
        let pending_obligations = replica.obligations.iter().filter(|obligation| !obligation.is_overdue);
        pending_obligations.map(|obligation| obligation.deadline_ms).chain(replica.seal_deadline_ms).chain(grace_end_ms)
    });
    let scan_timers = volume.replicas.iter().filter_map(|replica| find_scan_time_ms(volume, replica, parameters));
    let copy_timers = replica_timers.chain(scan_timers).chain(volume.list_standby_timers(parameters));
    let copy_timers = copy_timers.chain(volume.list_salvage_timers());
    copy_timers.chain(volume.void_deadline_ms).chain(volume.is_open().then_some(closing_ms)).min()
}
