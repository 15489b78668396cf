//! When a recorded parity group starts and stops protecting its members, and how its shards are paid.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::group_selection::list_repeated_volumes;
use super::{Transition, build_saved_proofs, to_recorded_seal};
use crate::ids::{Credits, REPLICA_COUNT, VolumeId};
use crate::outcome::Outcome;
use crate::parallel::map_in_parallel;
use crate::parameters::multiply_divide;
use crate::parity::{Coverage, GroupMember, MIN_SHARD_COUNT, get_settling_ticks, measure_members};
use crate::random::RandomStream;
use crate::saved::Saved;
use crate::state::{State, VolumeSummary};
use crate::volume::Volume;

/// The shards get this fraction of each member's escrow, so that all copies of a full group earn the same.
const PARITY_PAY_DIVISOR: u64 = 9;
/// The range of a member's random delay after an abandoned group doubles up to this many times.
const MAX_RETRY_DOUBLINGS: u8 = 6;
const GROUP_BATCH_LENGTH: usize = 128;

enum CoverageChange {
    Start,
    /// The group is unsound before its shards are sealed.
    Abandon,
    End,
    /// The loss of their holders would erase too many volumes. Any other member still survives the loss of its own.
    EndFor(Vec<VolumeId>),
}

/// The members that have left for other groups. The rest can be merged, and the shards go with the last.
enum Departures {
    All,
    Partial { chunk_count: u64 },
}

fn is_group_unchanged(state: &State, group_id: VolumeId) -> bool {
    state.find_group_members(group_id).is_none_or(|members| {
        find_coverage_change(state, group_id, members.len()).is_none()
            && find_departures(state, group_id, members).is_none()
    })
}

fn find_coverage_change(state: &State, group_id: VolumeId, member_count: usize) -> Option<CoverageChange> {
    let volumes = Vec::from_iter(state.list_group_summaries(group_id));
    let is_pending = volumes.iter().any(|volume| volume.sealing_group_id == Some(group_id));
    let is_sealed = volumes.iter().all(|volume| !volume.is_shard || volume.has_all_good_copies);
    let (is_sound, mut repeated_ids) =
        (is_group_sound(state, group_id, &volumes, member_count), find_repeated_ids(state, &volumes));
    if is_sound && !is_pending && state.rules().isolates_repeated_triples {
        let is_covering = |coverage: Coverage| coverage.group_id == group_id && !coverage.has_lapsed;
        repeated_ids.retain(|&id| state.get_volume(id).and_then(|it| it.parity.coverage).is_some_and(is_covering));
        return (!repeated_ids.is_empty()).then_some(CoverageChange::EndFor(repeated_ids));
    }
    match (is_sound && repeated_ids.is_empty(), is_pending) {
        (true, _) => (is_pending && is_sealed).then_some(CoverageChange::Start),
        (false, true) => Some(CoverageChange::Abandon),
        (false, false) => Some(CoverageChange::End),
    }
}

/// Returns whether a group has all its `volumes` and a holder for each shard, and can still decode one more member.
fn is_group_sound(state: &State, group_id: VolumeId, volumes: &[&VolumeSummary], member_count: usize) -> bool {
    let (members, shards) = volumes.split_at(member_count.min(volumes.len()));
    shards.len() == state.list_group_shard_ids(group_id).len()
        && shards.iter().all(|shard| shard.has_holder_in_good_standing)
        && (members.iter().filter(|member| member.is_lost).count() < shards.len() || !state.rules().counts_lost_members)
}

/// Does [`list_repeated_volumes`]. Equal holders have equal masks, so nearly no volume has to be decoded.
fn find_repeated_ids(state: &State, volumes: &[&VolumeSummary]) -> Vec<VolumeId> {
    let has_repeated_mask = |volume: &&&VolumeSummary| {
        volumes.iter().filter(|other| other.holder_mask == volume.holder_mask).count() > MIN_SHARD_COUNT
    };
    let suspects = volumes.iter().filter(has_repeated_mask).filter_map(|volume| state.get_volume(volume.id));
    list_repeated_volumes(&Vec::from_iter(suspects))
}

/// Returns `None` if the group's first shard already states its departures.
fn find_departures(state: &State, group_id: VolumeId, members: &[GroupMember]) -> Option<Departures> {
    let has_departed =
        |member: &GroupMember| !state.get_volume_summary(member.volume_id).is_some_and(|it| it.uses_group(group_id));
    let departed = Vec::from_iter(members.iter().copied().filter(has_departed));
    if departed.len() == members.len() {
        return Some(Departures::All);
    }
    let (chunk_count, _) = measure_members(&departed);
    let is_new = state.rules().merges_groups && state.get_volume(group_id)?.departed_chunk_count != chunk_count;
    is_new.then_some(Departures::Partial { chunk_count })
}

impl Transition<'_> {
    /// Changes a volume, if it exists, without reconciling it.
    pub(crate) fn edit_volume(&mut self, volume_id: VolumeId, edit: impl FnOnce(&mut Volume)) {
        if let Ok(mut volume) = self.load_volume(volume_id) {
            edit(&mut volume);
            self.state.put_volume(volume);
        }
    }

    /// Brings the members' coverage in line with the groups' copies, and removes the shards that no member uses.
    pub(crate) fn reconcile_groups(&mut self, mut group_ids: BTreeSet<VolumeId>) {
        // A mass failure touches thousands of groups in a block and changes few, so several threads find the others.
        let (state, mut unchanged_ids) = (&self.state, BTreeSet::new());
        let find_unchanged = |&group_id: &VolumeId| is_group_unchanged(state, group_id).then_some(group_id);
        map_in_parallel(group_ids.iter().copied(), GROUP_BATCH_LENGTH, find_unchanged, |it| unchanged_ids.extend(*it));
        // Reconciling a group changes only its own members and shards.
        let mut edited_ids = BTreeSet::new();
        while let Some(group_id) = group_ids.pop_first() {
            let is_edited = |volume_id| edited_ids.contains(&volume_id);
            if unchanged_ids.contains(&group_id)
                && (edited_ids.is_empty() || !self.state.list_group_volume_ids(group_id).any(is_edited))
            {
                continue;
            }
            let Some(members) = self.state.find_group_members(group_id).map(<[_]>::to_vec) else { continue };
            edited_ids.extend(self.state.list_group_volume_ids(group_id));
            match find_coverage_change(&self.state, group_id, members.len()) {
                None => {}
                Some(CoverageChange::Start) => group_ids.extend(self.start_coverage(group_id, &members)),
                Some(CoverageChange::Abandon) => members.iter().for_each(|it| self.requeue_member(it.volume_id)),
                Some(CoverageChange::End) => members.iter().for_each(|it| self.end_coverage(group_id, it.volume_id)),
                Some(CoverageChange::EndFor(ids)) => ids.into_iter().for_each(|id| self.end_coverage(group_id, id)),
            }
            match find_departures(&self.state, group_id, &members) {
                None => {}
                Some(Departures::All) => self.remove_shards(group_id, &members),
                Some(Departures::Partial { chunk_count }) => {
                    self.edit_volume(group_id, |shard| shard.departed_chunk_count = chunk_count);
                }
            }
        }
    }

    /// Holds each member until the group expires, and pays the shards. Returns the members' previous groups.
    fn start_coverage(&mut self, group_id: VolumeId, members: &[GroupMember]) -> Vec<VolumeId> {
        let expires_at_ms = self.state.get_volume(group_id).map_or(0, |shard| shard.expires_at_ms);
        let (mut previous_ids, mut payment) = (Vec::new(), 0);
        for &GroupMember { volume_id, prefix } in members {
            self.edit_volume(volume_id, |volume| {
                let coverage = Coverage { group_id, deal_count: prefix.deal_count, has_lapsed: false };
                previous_ids.extend(volume.parity.coverage.replace(coverage).map(|previous| previous.group_id));
                (volume.parity.pending_group, volume.parity.failure_count) = (None, 0);
                volume.expires_at_ms = volume.expires_at_ms.max(expires_at_ms);
                for holder in &mut volume.replicas[..REPLICA_COUNT] {
                    payment += holder.escrow / PARITY_PAY_DIVISOR;
                    holder.escrow -= holder.escrow / PARITY_PAY_DIVISOR;
                }
            });
            if let Ok(mut volume) = self.load_volume(volume_id) {
                self.settle_standbys(&mut volume);
                self.state.put_volume(volume);
            }
            self.outcomes.push(Outcome::ParityStarted { volume_id, group_id });
        }
        self.distribute_escrow(payment, self.state.list_group_shard_ids(group_id).collect());
        self.require_burial();
        previous_ids
    }

    /// Makes the member wait for a new group. The old one stays until then.
    fn end_coverage(&mut self, group_id: VolumeId, volume_id: VolumeId) {
        let coverage = self.state.get_volume(volume_id).and_then(|volume| volume.parity.coverage);
        if let Some(coverage) = coverage.filter(|it| it.group_id == group_id && !it.has_lapsed) {
            let tick = self.state.tick();
            self.edit_volume(volume_id, |volume| {
                volume.parity.coverage = Some(Coverage { has_lapsed: true, ..coverage });
                volume.parity.ready_tick = tick;
            });
            self.outcomes.push(Outcome::ParityLapsed { volume_id, group_id });
        }
    }

    /// Takes a member out of an abandoned group. Random delays part it from a member that no holder serves.
    pub(crate) fn requeue_member(&mut self, volume_id: VolumeId) {
        let (tick, settling_ticks) = (self.state.tick(), get_settling_ticks(self.parameters));
        self.edit_volume(volume_id, |Volume { parity, .. }| {
            let mut random = RandomStream::new("parity-retry", &(volume_id, tick));
            parity.ready_tick = tick + random.draw_below(settling_ticks << parity.failure_count);
            (parity.pending_group, parity.failure_count) = (None, MAX_RETRY_DOUBLINGS.min(parity.failure_count + 1));
        });
    }

    /// Returns what the shards have not earned to the members.
    fn remove_shards(&mut self, group_id: VolumeId, members: &[GroupMember]) {
        let mut refund = 0;
        for volume_id in self.state.list_group_shard_ids(group_id) {
            let Ok(shard) = self.load_volume(volume_id) else { continue };
            refund += shard.replicas.into_iter().map(|it| self.settle_copy(it, shard.expires_at_ms)).sum::<Credits>();
            self.state.remove_volume(volume_id);
            self.outcomes.push(Outcome::VolumeRemoved { volume_id });
        }
        let member_ids = members.iter().map(|member| member.volume_id);
        self.distribute_escrow(refund, member_ids.filter(|id| self.state.get_volume(*id).is_some()).collect());
    }

    /// Divides `amount` among the holders of `volume_ids` by length. The remainder goes to the producers' pool.
    fn distribute_escrow(&mut self, amount: Credits, volume_ids: Vec<VolumeId>) {
        let get_weight = |volume_id: &VolumeId| {
            let volume = self.state.get_volume(*volume_id).filter(|_| self.state.rules().merges_groups);
            volume.map_or(1, |volume| volume.prefix.chunk_count)
        };
        let (weights, start_ms) = (Vec::from_iter(volume_ids.iter().map(get_weight)), self.state.get_expiry_time_ms());
        let total_weight = weights.iter().sum::<u64>() * REPLICA_COUNT as u64;
        self.state.globals.producer_pool += amount;
        for (volume_id, weight) in volume_ids.into_iter().zip(weights) {
            let share = multiply_divide(amount, weight, total_weight);
            self.state.globals.producer_pool -= share * REPLICA_COUNT as u64;
            self.edit_volume(volume_id, |volume| {
                for holder in &mut volume.replicas[..REPLICA_COUNT] {
                    holder.paid_until_ms = if holder.escrow == 0 { start_ms } else { holder.paid_until_ms };
                    holder.escrow += share;
                }
            });
        }
    }

    /// Emits `Saved` again for a volume with three good copies whose last one precedes version 2, so that the state
    /// has a proof.
    pub(crate) fn repeat_version1_saved(&mut self, volume_id: VolumeId) {
        if let Some(volume) = self.state.get_volume(volume_id).filter(|volume| volume.parity.last_saved.is_none()) {
            let (prefix, seals) =
                (volume.saved_prefix, std::array::from_fn(|it| to_recorded_seal(&volume.replicas[it])));
            let saved = Saved { volume_id, prefix, saved_chunk_count: prefix.chunk_count, seals };
            self.outcomes.extend((saved.seal_height() > 0).then_some(Outcome::Saved(saved)));
        }
    }

    /// Keeps the proof of each `Saved` of this block in its volume. The block's outcomes must be complete.
    pub(crate) fn store_saved_proofs(&mut self) {
        if self.is_version1() || !self.outcomes.iter().any(|outcome| matches!(outcome, Outcome::Saved(_))) {
            return;
        }
        for proof in build_saved_proofs(self.height(), &self.outcomes) {
            self.state.set_last_saved(Arc::new(proof));
        }
    }
}
