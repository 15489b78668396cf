//! Forms parity groups, and records their shards once all signers agree. See `journal/decisions/parity.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use zinvault_seal::Hash;

use super::Transition;
use super::assignment::{Candidate, prefer_candidates, restrict_to_band};
use super::placement::CopyRole;
use super::seals::compute_sealing_ms;
use crate::codec::hash_value;
use crate::deal::{DealEntry, VolumePrefix};
use crate::error::{BatchError, ensure};
use crate::ids::{OperatorId, REPLICA_COUNT};
use crate::parity::{
    FormingGroup, FormingGroups, GroupMember, MAX_SHARD_COUNT, MAX_SIGNER_REPLACEMENTS, MIN_SHARD_COUNT, PendingGroup,
    SHARD_ACCOUNT_ID, Shard, ShardDigest, ShardDigests, ShardSigner, compute_shard_size,
};
use crate::volume::Volume;

fn count_equal<T: PartialEq>(items: &[T], item: &T) -> usize {
    items.iter().filter(|other| *other == item).count()
}

impl Transition<'_> {
    pub(crate) fn get_forming_groups_mut(&mut self) -> &mut FormingGroups {
        Arc::make_mut(&mut self.state.globals.forming_groups)
    }

    pub(crate) fn apply_shard_signature(
        &mut self,
        operator_id: &OperatorId,
        group_hash: Hash,
        digests: ShardDigests,
    ) -> Result<(), BatchError> {
        let groups = self.state.forming_groups();
        let group_index = groups.iter().position(|group| group.hash == group_hash).ok_or(BatchError::Stale)?;
        let signer_index = groups[group_index].find_signer_index(operator_id).ok_or(BatchError::Stale)?;
        let (group, is_unsigned) = (&groups[group_index], groups[group_index].signers[signer_index].digests.is_none());
        ensure!(is_unsigned && digests.len() == group.count_shards(), BatchError::Stale);
        self.get_forming_groups_mut().groups[group_index].signers[signer_index].digests = Some(digests);
        Ok(())
    }

    pub(crate) fn settle_forming_groups(&mut self, candidates: &mut [Candidate]) {
        for index in (0..self.state.forming_groups().len()).rev() {
            let mut group = self.get_forming_groups_mut().groups.remove(index);
            if !self.replace_failed_signers(&mut group, candidates) {
                group.members.iter().for_each(|member| self.requeue_member(member.volume_id));
            } else if let Some(digests) = &group.signers[0].digests
                && group.signers.iter().all(|signer| signer.digests.as_ref() == Some(digests))
            {
                self.record_shards(&group, digests);
                group.signers.iter().for_each(|signer| self.update_candidate(candidates, &signer.operator_id));
            } else {
                self.get_forming_groups_mut().groups.insert(index, group);
            }
        }
    }

    /// Replaces the signers that are silent or gone. Returns `false` if the group must be abandoned.
    ///
    /// A majority never overrules a signature: a majority of dishonest signers could then replace the honest ones.
    fn replace_failed_signers(&mut self, group: &mut FormingGroup, candidates: &[Candidate]) -> bool {
        let statements = Vec::from_iter(group.signers.iter().filter_map(|signer| signer.digests.clone()));
        let signer_count = group.signers.len();
        let is_over = statements.len() == signer_count || self.state.confirmed_time_ms() >= group.deadline_ms;
        if is_over {
            let Some(majority) = statements.iter().find(|it| 2 * count_equal(&statements, it) > signer_count) else {
                return false;
            };
            for signer in group.signers.iter().filter(|signer| signer.digests.as_ref() != Some(majority)) {
                if self.state.get_operator(&signer.operator_id).is_some() {
                    self.start_probation(&signer.operator_id);
                }
            }
            if count_equal(&statements, majority) < statements.len() {
                return false;
            }
        }
        for (index, ShardSigner { operator_id, digests }) in group.signers.clone().into_iter().enumerate() {
            let is_assignable = self.state.get_operator(&operator_id).is_some_and(|it| it.is_assignable());
            if !is_assignable || is_over && digests.is_none() {
                group.replacement_count += 1;
                let idle = self.list_idle_signers(candidates);
                if group.replacement_count > MAX_SIGNER_REPLACEMENTS || !self.draw_signer(group, index, &idle) {
                    return false;
                }
            }
        }
        group.members.iter().all(|member| self.state.get_volume(member.volume_id).is_some())
    }

    /// Counts the shards of a new group. Only in a large network can the loss of a tenth erase three volumes of one.
    pub(crate) fn count_new_shards(&self, candidates: &[Candidate]) -> usize {
        if candidates.len() >= self.state.rules().wide_group_operator_count { MAX_SHARD_COUNT } else { MIN_SHARD_COUNT }
    }

    /// Returns whether enough of `candidates` may be idle to sign one more group.
    pub(crate) fn has_idle_signers(&self, candidates: &[Candidate]) -> bool {
        let busy_count: usize = self.state.forming_groups().iter().map(|group| group.signers.len()).sum();
        let required_count = busy_count + self.count_new_shards(candidates) * REPLICA_COUNT;
        self.parameters.parity_group_size > 0 && required_count <= candidates.len()
    }

    /// Returns `false` if too few operators can sign.
    pub(crate) fn start_group(&mut self, members: Vec<GroupMember>, candidates: &[Candidate]) -> bool {
        let first_sequence = self.state.globals.forming_groups.next_sequence;
        let hash = hash_value("parity-group", &(first_sequence, &members));
        let signers = vec![ShardSigner::default(); self.count_new_shards(candidates) * REPLICA_COUNT];
        let mut group = FormingGroup { hash, first_sequence, members, signers, deadline_ms: 0, replacement_count: 0 };
        let idle = self.list_idle_signers(candidates);
        if !(0..group.signers.len()).all(|index| self.draw_signer(&mut group, index, &idle)) {
            return false;
        }
        for member in &group.members {
            self.edit_volume(member.volume_id, |volume| volume.parity.pending_group = Some(PendingGroup::Forming));
            self.repeat_version1_saved(member.volume_id);
        }
        let forming = self.get_forming_groups_mut();
        forming.next_sequence = first_sequence.wrapping_add(group.count_shards() as u32);
        forming.groups.push(group);
        true
    }

    /// Lists the `candidates` that sign none of the state's forming groups.
    fn list_idle_signers<'a>(&self, candidates: &'a [Candidate]) -> Vec<&'a Candidate> {
        let signers = self.state.forming_groups().iter().flat_map(|group| &group.signers);
        let busy_ids = BTreeSet::from_iter(signers.map(|signer| signer.operator_id));
        candidates.iter().filter(|candidate| !busy_ids.contains(&candidate.id)).collect()
    }

    /// Draws the signer at `index` among those of `idle` that do not sign `group`, and restarts the deadline.
    fn draw_signer(&mut self, group: &mut FormingGroup, index: usize, idle: &[&Candidate]) -> bool {
        let mut excluded_ids = BTreeSet::from_iter(group.signers.iter().map(|signer| signer.operator_id));
        let volumes = group.members.iter().filter_map(|member| self.state.get_volume(member.volume_id));
        let triples = Vec::from_iter(volumes.map(Volume::get_sorted_holder_ids));
        for triple in triples.iter().filter(|triple| count_equal(&triples, triple) >= MIN_SHARD_COUNT) {
            let mut shard_indices = (index - index % REPLICA_COUNT..).take(REPLICA_COUNT);
            if shard_indices.all(|other| other == index || triple.contains(&group.signers[other].operator_id)) {
                excluded_ids.extend(triple);
            }
        }
        let shard_size = compute_shard_size(&group.members);
        let is_eligible = |it: &&Candidate| it.free_bytes >= shard_size && !excluded_ids.contains(&it.id);
        let mut choices = Vec::from_iter(idle.iter().copied().filter(is_eligible));
        prefer_candidates(&mut choices, 1, |candidate| !candidate.is_unreliable);
        let mut band = choices.clone();
        let reference = restrict_to_band(&mut band);
        let Some(drawn_id) = self.draw_candidate(&band, reference) else { return false };
        let peer_indices = (index - index % REPLICA_COUNT..).take(REPLICA_COUNT).filter(|other| *other != index);
        let peers = self.list_peer_copies(CopyRole::Holder, peer_indices.map(|it| group.signers[it].operator_id));
        let &Candidate { id: operator_id, domains, .. } = self.place_copy(drawn_id, &peers, &band, &choices);
        // A new group waits for the signers of the others.
        let may_wait = group.replacement_count == 0 && !self.state.forming_groups().is_empty();
        if may_wait && !self.is_placement_allowed(&peers, domains) {
            return false;
        }
        group.signers[index] = ShardSigner { operator_id, digests: None };
        group.deadline_ms = self.now_ms() + group.compute_timeout_ms(self.parameters);
        true
    }

    /// Creates the shards as closed volumes whose one deal is saved and whose three copies are still empty.
    fn record_shards(&mut self, group: &FormingGroup, digests: &[ShardDigest]) {
        let (group_id, height, size) = (self.state.next_volume_id(), self.height(), compute_shard_size(&group.members));
        let volumes = group.members.iter().filter_map(|member| self.state.get_volume(member.volume_id));
        let expires_at_ms = volumes.map(|volume| volume.expires_at_ms).max().unwrap_or(0);
        let sealing_ms = self.parameters.deadline_ms + compute_sealing_ms(size, self.parameters.min_sealing_rate);
        for (shard_index, &ShardDigest { file_id, sha256 }) in digests.iter().enumerate() {
            let entry = DealEntry {
                account_id: SHARD_ACCOUNT_ID,
                file_id,
                sha256,
                size,
                sequence: group.first_sequence + shard_index as u32,
                price: 0,
                first_chunk: 0,
                height,
                recorded_at_ms: self.state.timestamp_ms(),
                expires_at_ms,
            };
            let holder_ids =
                std::array::from_fn(|index| group.signers[shard_index * REPLICA_COUNT + index].operator_id);
            let mut volume = Volume::new(self.state.next_volume_id(), holder_ids, height, self.now_ms());
            volume.accumulator.push(entry.compute_leaf());
            let deal_root = volume.accumulator.compute_root();
            volume.prefix = VolumePrefix { deal_root, deal_count: 1, chunk_count: entry.chunk_count() };
            (volume.saved_prefix, volume.closed_height) = (volume.prefix, Some(height));
            volume.expires_at_ms = expires_at_ms;
            volume.parity.shard = Some(Arc::new(Shard { group_id, members: group.members.clone(), entry }));
            volume.set_group_shard_count(group_id, digests.len());
            volume.replicas.iter_mut().for_each(|holder| holder.seal_deadline_ms = Some(self.now_ms() + sealing_ms));
            self.state.globals.volume_count += 1;
            self.state.put_volume(volume);
        }
        let pending_group = Some(PendingGroup::Sealing { group_id });
        for member in &group.members {
            self.edit_volume(member.volume_id, |volume| {
                volume.parity.pending_group = pending_group;
                volume.set_group_shard_count(group_id, digests.len());
            });
        }
    }
}
