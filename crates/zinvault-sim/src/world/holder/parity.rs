//! How long it takes to compute parity shards, and to decode a volume from its group.

use zinvault_holder::{EncodingTask, Event};
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{CHUNK_BYTES, VolumeId};
use zinvault_ledger::test_utils::derive_shard_digests;
use zinvault_ledger::volume::Volume;

use crate::world::{NodeIndex, World};

/// The rate at which a node fetches the volumes of a group: what 1 Gbit/s leaves beside 48 MiB/s of other repairs,
/// less a fifth for the segments that cross a stripe's ends.
const GROUP_FETCH_BYTES_PER_MS: u64 = 60_000;

impl World {
    /// Returns whether node `index` gets the files of `prefix` if it asks `peer`, which may be itself.
    pub(super) fn can_fetch_from(&self, index: NodeIndex, peer: NodeIndex, prefix: &VolumePrefix) -> bool {
        (peer == index || self.nodes[peer].serves_repairs && self.can_exchange(index, peer))
            && self.find_missing_part(peer, prefix).is_staged
    }

    fn can_fetch_volume(&self, index: NodeIndex, volume: &Volume) -> bool {
        let mut peers = volume.list_source_ids().into_iter().map(|id| self.get_operator_index(&id));
        peers.any(|peer| self.can_fetch_from(index, peer, &volume.saved_prefix))
    }

    pub(super) fn encode_shards(&mut self, index: NodeIndex, task: EncodingTask) {
        let mut volumes = task.members.iter().map(|member| self.final_state.get_volume(member.volume_id));
        let (delay_ms, result) = if volumes.all(|volume| volume.is_some_and(|it| self.can_fetch_volume(index, it))) {
            let digests = derive_shard_digests(&task.group_hash, task.shard_count);
            self.nodes[index].disk.files.staged_shard_ids.insert(digests[task.shard_index].file_id);
            let input_bytes: u64 = task.members.iter().map(|member| member.prefix.chunk_count * CHUNK_BYTES).sum();
            (input_bytes / GROUP_FETCH_BYTES_PER_MS, Ok(digests))
        } else {
            (self.final_state.parameters().time_unit_ms(), Err("no reachable peer has one of the members".to_owned()))
        };
        self.schedule_holder_event(index, delay_ms, Event::ShardsEncoded { task, result });
    }

    /// Returns whether `volume` is a shard that node `index` has computed.
    pub(super) fn has_staged_shard(&self, index: NodeIndex, volume: &Volume) -> bool {
        let shard_ids = &self.nodes[index].disk.files.staged_shard_ids;
        volume.parity.shard.as_ref().is_some_and(|shard| shard_ids.contains(&shard.entry.file_id))
    }

    /// Counts the volumes that node `index` fetches to decode the volume, if enough of its group is reachable.
    fn count_decoding_inputs(&self, index: NodeIndex, volume_id: VolumeId) -> Option<u64> {
        let (state, volume) = (&self.final_state, self.final_state.get_volume(volume_id)?);
        let (group_id, operator_id) = (volume.parity.coverage?.group_id, self.nodes[index].operator_id?);
        let is_local = |other: &&Volume| {
            other.holder_ids().contains(&operator_id) && self.can_fetch_from(index, index, &other.saved_prefix)
        };
        let local_count = state.list_group_volumes(group_id).filter(is_local).count();
        let input_count = (state.find_group_members(group_id)?.len() + 1).saturating_sub(local_count).max(1);
        state.can_decode(volume, |other| self.can_fetch_volume(index, other)).then_some(input_count as u64)
    }

    /// Returns the bytes per millisecond that node `index` and `peers` decode of the volume until `end_ms`. Each of them
    /// divides its link evenly among the jobs that it serves.
    pub(super) fn reserve_decoding_rate(
        &mut self,
        (index, volume_id): (NodeIndex, VolumeId),
        peers: &[NodeIndex],
        end_ms: u64,
    ) -> Option<u64> {
        // The node decodes the deal entries and the outboards itself.
        self.count_decoding_inputs(index, volume_id)?;
        let mut bytes_per_ms = 0;
        for &decoder in peers.iter().chain([&index]) {
            if (decoder == index || self.nodes[decoder].serves_repairs && self.can_exchange(index, decoder))
                && let Some(input_count) = self.count_decoding_inputs(decoder, volume_id)
            {
                let served_decodings = &mut self.nodes[decoder].served_decodings;
                served_decodings.insert((index, volume_id), end_ms);
                // A peer also sends what it has decoded.
                let transfer_count = input_count + u64::from(decoder != index);
                bytes_per_ms += GROUP_FETCH_BYTES_PER_MS / transfer_count / served_decodings.len() as u64;
            }
        }
        Some(bytes_per_ms)
    }
}
