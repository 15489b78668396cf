//! What a sealing task has to seal and fetch, and the versions that it leaves on the disk.

use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_holder::Event;
use zinvault_holder::sealing::{
    SealedVersion, SealingTask, TaskKind, UploadTicket, WorkClass, list_decoding_peers, list_sources,
};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{CHUNK_BYTES, VolumeId};
use zinvault_seal::Hash;

use super::pool::FetchPlan;
use super::tickets::compute_ticket_root;
use crate::world::{NodeIndex, World};

/// The time that the `fsync` calls of a new version take.
pub(super) const SYNC_DURATION_MS: u64 = 10;

/// What the versions of one task have in common.
pub(super) struct VersionTemplate {
    pub volume_id: VolumeId,
    pub target: VolumePrefix,
    /// The ledger's prefixes of `target`.
    prefixes: Arc<[VolumePrefix]>,
    salt: Hash,
    ticket: Option<UploadTicket>,
}

/// The part of a prefix that a node has not sealed.
pub(super) struct MissingPart {
    pub first_chunk: u64,
    /// Whether the node has all of it in plain form.
    pub is_staged: bool,
    max_file_bytes: u64,
    /// The `sequence` of each of its deals.
    sequences: Vec<u32>,
}

impl World {
    pub(super) fn find_missing_part(&self, index: NodeIndex, prefix: &VolumePrefix) -> MissingPart {
        let files = &self.nodes[index].disk.files;
        let is_sealed = |prefix: &VolumePrefix| files.sealed_prefixes.contains(&prefix.deal_root);
        let (mut base, mut is_staged, mut max_file_bytes) = (*prefix, true, 0);
        let mut sequences = Vec::new();
        for append in self.content.list_appends(prefix).take_while(|append| !is_sealed(&append.prefix)) {
            base = append.previous;
            for entry in &append.entries {
                is_staged &=
                    entry.height == 0 || entry.is_attached_entry() || files.staged_deals.contains(&entry.sequence);
                max_file_bytes = entry.size.max(max_file_bytes);
                sequences.push(entry.sequence);
            }
        }
        let has_base = base.chunk_count == 0 || is_sealed(&base);
        MissingPart {
            first_chunk: base.chunk_count * u64::from(has_base),
            is_staged: is_staged && has_base,
            max_file_bytes,
            sequences,
        }
    }

    pub(super) fn start_sealing(&mut self, index: NodeIndex, task: &SealingTask, view: &ChainView, is_retry: bool) {
        let (volume_id, target, salt) = (task.volume_id, task.target, view.challenge);
        let state = &view.tip.state;
        let volume = state.get_volume(volume_id).expect("a task's volume is in the state of its view");
        let ticket = (!task.ticket_positions.is_empty()).then(|| self.find_upload_ticket(index, view, volume_id));
        let ticket = (ticket.flatten()).map(|it| UploadTicket {
            challenge: salt,
            leaf: it.compute_ticket(),
            position: it.proof.position,
        });
        let prefixes = volume.appends.iter().map(|append| append.prefix).chain([volume.saved_prefix]);
        let prefixes = prefixes.filter(|prefix| prefix.deal_count <= target.deal_count).collect();
        let template = VersionTemplate { volume_id, target, prefixes, salt, ticket };

        let MissingPart { mut first_chunk, is_staged, max_file_bytes, sequences } =
            self.find_missing_part(index, &target);
        let latest = self.nodes[index].disk.files.latest_versions.get(&volume_id).copied();
        let is_start_of_target =
            |prefix| prefix == target || self.content.list_appends(&target).any(|append| append.previous == prefix);
        if let Some((partial, _)) = latest
            && partial.sealed_chunk_count > first_chunk
            && is_start_of_target(partial.prefix)
        {
            first_chunk = partial.sealed_chunk_count;
        }
        if !task.ticket_positions.is_empty() && latest.is_none_or(|(_, latest_salt)| latest_salt != salt) {
            first_chunk = first_chunk.min(task.ticket_positions.start);
        }
        if let Some((version, _)) = latest
            && (first_chunk, version.sealed_chunk_count, version.prefix) == (target.chunk_count, first_chunk, target)
        {
            self.deliver_holder_event(index, Event::VersionSealed(template.describe_version(&version)));
            return self.deliver_holder_event(index, Event::SealingFinished { volume_id, result: Ok(()) });
        }
        let class = WorkClass::select(state, task, !is_staged, max_file_bytes);
        let source_ids = if task.kind == TaskKind::Standby && !is_retry {
            volume.order_holders_for_standby(&self.nodes[index].operator_id.unwrap_or_default()).into()
        } else {
            list_sources(state, volume, is_retry)
        };
        let peers = source_ids.iter().map(|id| self.get_operator_index(id)).filter(|&peer| peer != index).collect();
        let decoding_peers = (is_retry || volume.needs_decoding()).then(|| {
            let peer_ids = list_decoding_peers(state, volume, &self.nodes[index].operator_id.unwrap_or_default());
            peer_ids.iter().map(|id| self.get_operator_index(id)).collect()
        });
        let fetch_plan =
            (!is_staged && !self.has_staged_shard(index, volume)).then_some(FetchPlan { peers, decoding_peers });
        let ticket_bytes = (task.ticket_positions.end - task.ticket_positions.start) * CHUNK_BYTES;
        let presealed_bytes = self.take_presealed_bytes(index, &sequences).saturating_sub(ticket_bytes);
        self.add_pool_job(index, template, task.kind, class, (first_chunk, presealed_bytes), fetch_plan);
    }

    pub(super) fn finish_refresh(
        &mut self,
        index: NodeIndex,
        volume_id: VolumeId,
        recorded: ReplicaVersion,
        salt: Hash,
    ) {
        let target = recorded.prefix;
        let template = VersionTemplate { volume_id, target, prefixes: [target].into(), salt, ticket: None };
        let is_stored = self.nodes[index].disk.files.has_version(&recorded);
        let version = is_stored.then(|| self.commit_version(index, &template, recorded.sealed_chunk_count));
        let result = version.ok_or_else(|| "the recorded version is not stored".to_owned());
        self.schedule_holder_event(index, SYNC_DURATION_MS, Event::RefreshFinished { volume_id, result });
    }

    /// Writes the version with the first `sealed_chunk_count` chunks of the template's target.
    pub(super) fn commit_version(
        &mut self,
        index: NodeIndex,
        template: &VersionTemplate,
        sealed_chunk_count: u64,
    ) -> SealedVersion {
        let VersionTemplate { volume_id, target, salt, ticket, .. } = *template;
        let replica_root = (ticket.and_then(|ticket| compute_ticket_root(&ticket, sealed_chunk_count)))
            .unwrap_or_else(|| hash_value("simulated-replica", &(index as u64, target, sealed_chunk_count, salt)));
        let version = ReplicaVersion { replica_root, sealed_chunk_count, prefix: target };
        self.record_provable_version(index, volume_id, &version);
        self.nodes[index].sealing_log.record_version(volume_id, replica_root, sealed_chunk_count);
        let files = &mut self.nodes[index].disk.files;
        files.replica_roots.insert(replica_root);
        files.latest_versions.insert(volume_id, (version, salt));
        let prefixes = std::iter::once(target).chain(self.content.list_appends(&target).map(|append| append.previous));
        let mut sealed_prefixes = prefixes.filter(|prefix| prefix.chunk_count <= sealed_chunk_count);
        sealed_prefixes.all(|prefix| files.sealed_prefixes.insert(prefix.deal_root));
        template.describe_version(&version)
    }
}

impl VersionTemplate {
    fn describe_version(&self, version: &ReplicaVersion) -> SealedVersion {
        let prefixes = self.prefixes.clone();
        SealedVersion {
            volume_id: self.volume_id,
            replica_root: version.replica_root,
            chunk_count: version.sealed_chunk_count,
            has_deals: Arc::new(move |prefix| prefixes.contains(prefix)),
            ticket: self.ticket.filter(|ticket| ticket.position < version.sealed_chunk_count),
        }
    }
}
