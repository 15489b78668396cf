//! The only writes to volumes. They keep the index and the operators' sums consistent.

use std::sync::Arc;

use super::{State, VolumeEntry};
use crate::ids::{CHUNK_BYTES, OperatorId, VolumeId};
use crate::operator::Usage;
use crate::parameters::{Parameters, multiply_divide};
use crate::saved::SavedProof;
use crate::volume::Volume;

/// Computes how far `assigned_bytes` advance the queue position of an operator with `capacity_bytes`.
pub(crate) fn compute_queue_distance(assigned_bytes: u64, capacity_bytes: u64) -> u64 {
    if capacity_bytes == 0 { 0 } else { multiply_divide(assigned_bytes, 1 << 32, capacity_bytes) }
}

/// Computes one copy's part of its operator's usage, and the bytes for which it counts in the queue.
fn measure_copy(volume: &Volume, operator_id: &OperatorId, parameters: &Parameters) -> Option<(Usage, u64)> {
    let Some(replica) = volume.find_replica(operator_id) else {
        let usage = Usage { reserved_bytes: volume.prefix.chunk_count * CHUNK_BYTES, ..Usage::default() };
        // The operator of an inactive standby can leave the ledger and register again.
        return volume.find_standby(operator_id).filter(|standby| standby.covers(0)).map(|_| (usage, 0));
    };
    let (chunk_count, sealed_chunk_count) = (volume.prefix.chunk_count, replica.version.sealed_chunk_count);
    let weighted_chunk_count = match parameters.protocol_version() {
        _ if !replica.is_holder() || volume.is_shard() => 0,
        1 => sealed_chunk_count,
        _ => replica.attested_chunk_count().min(volume.saved_prefix.chunk_count),
    };
    let usage = Usage {
        reserved_bytes: (chunk_count * CHUNK_BYTES).max(if volume.is_open() { parameters.volume_bytes } else { 0 }),
        sealed_bytes: parameters.compute_counted_bytes(weighted_chunk_count),
        backlog_bytes: chunk_count.saturating_sub(sealed_chunk_count) * CHUNK_BYTES,
        open_volume_count: volume.is_open().into(),
        founding_copy_count: (volume.is_founding() && replica.assigned_height == 0).into(),
    };
    Some((usage, parameters.compute_counted_bytes(chunk_count)))
}

impl State {
    /// Counts the part of the operator's `reserved_bytes` that is for `volume`.
    pub(crate) fn count_reserved_bytes(&self, volume: &Volume, operator_id: &OperatorId) -> u64 {
        measure_copy(volume, operator_id, self.parameters()).map_or(0, |(usage, _)| usage.reserved_bytes)
    }

    pub(crate) fn put_volume(&mut self, mut volume: Volume) {
        volume.closed_tick =
            volume.closed_height.map(|height| volume.closed_tick.unwrap_or_else(|| self.get_tick_at(height)));
        if self.rules().counts_history_events {
            volume.history.first_height.get_or_insert(0);
        }
        volume.prune_key_digests();
        volume.drop_final_accumulator(self.tick(), self.parameters());
        let new = Arc::new(VolumeEntry::new(volume));
        let old = self.volumes.insert(new.summary.id, new.clone());
        self.account_for_change(old.as_deref().map(VolumeEntry::get_volume), Some(new.get_volume()));
    }

    /// No index or sum depends on the count.
    pub(crate) fn get_event_count_mut(&mut self, volume_id: VolumeId) -> Option<&mut crate::history::EventCount> {
        Some(&mut self.volumes.get_mut(volume_id)?.get_volume_mut().history)
    }

    /// No index or sum depends on the proof.
    pub(crate) fn set_last_saved(&mut self, proof: Arc<SavedProof>) {
        let volume_id = proof.saved.volume_id;
        let prefixes =
            if self.rules().keeps_group_saved_proofs { self.list_group_prefixes(volume_id) } else { Vec::new() };
        if let Some(volume) = self.volumes.get_mut(volume_id).map(VolumeEntry::get_volume_mut) {
            let (prefix, proofs) = (proof.saved.prefix, &mut volume.group_saved_proofs);
            proofs.extend(volume.parity.last_saved.replace(proof).filter(|previous| previous.saved.prefix != prefix));
            proofs.retain(|proof| prefixes.contains(&proof.saved.prefix));
        }
    }

    pub(crate) fn remove_volume(&mut self, volume_id: VolumeId) {
        let old = self.volumes.remove(volume_id).inspect(|old| self.remove_located_deals(old.get_volume()));
        self.account_for_change(old.as_deref().map(VolumeEntry::get_volume), None);
    }

    /// Sums each operator's `sealed_bytes` anew, after a change of the rule for them.
    pub(crate) fn recount_sealed_bytes(&mut self) {
        for operator_id in Vec::from_iter(self.list_operators().map(|operator| operator.id)) {
            let measure_volume = |volume| measure_copy(volume, &operator_id, self.parameters());
            let usages = self.list_operator_volumes(&operator_id).filter_map(measure_volume);
            let sealed_bytes = usages.map(|(usage, _)| usage.sealed_bytes).sum();
            if let Some(operator) = self.operators.get_mut(operator_id) {
                operator.usage.sealed_bytes = sealed_bytes;
            }
        }
    }

    fn account_for_change(&mut self, old: Option<&Volume>, new: Option<&Volume>) {
        let parameters = &self.globals.parameters;
        self.index.update(old, new, parameters);

        let replicas = old.into_iter().chain(new).flat_map(|volume| &volume.replicas);
        let mut operator_ids: Vec<_> = replicas.map(|replica| replica.operator_id).collect();
        let standbys = old.into_iter().chain(new).flat_map(|volume| &volume.standbys.copies);
        operator_ids.extend(standbys.map(|standby| standby.operator_id));
        operator_ids.sort_unstable();
        operator_ids.dedup();
        for operator_id in operator_ids {
            let [before, after] = [old, new].map(|volume| {
                volume.and_then(|volume| measure_copy(volume, &operator_id, parameters)).unwrap_or_default()
            });
            if before != after
                && let Some(operator) = self.operators.get_mut(operator_id)
            {
                let ((old_usage, old_bytes), (new_usage, new_bytes)) = (before, after);
                let adjust = |get: fn(&Usage) -> u64| get(&operator.usage) + get(&new_usage) - get(&old_usage);
                operator.usage = Usage {
                    reserved_bytes: adjust(|usage| usage.reserved_bytes),
                    sealed_bytes: adjust(|usage| usage.sealed_bytes),
                    backlog_bytes: adjust(|usage| usage.backlog_bytes),
                    open_volume_count: adjust(|usage| usage.open_volume_count),
                    founding_copy_count: adjust(|usage| usage.founding_copy_count),
                };
                let distance =
                    compute_queue_distance(new_bytes.saturating_sub(old_bytes), operator.active_capacity_bytes);
                operator.queue_position = operator.queue_position.saturating_add(distance);
            }
        }
    }
}
