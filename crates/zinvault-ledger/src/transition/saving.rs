//! Saves the deals that three attested copies and the standbys cover.

use super::Transition;
use crate::Hash;
use crate::attestation::RecordedVersion;
use crate::chunk_proof::ReplicaVersion;
use crate::outcome::Outcome;
use crate::saved::{RecordedSeal, Saved};
use crate::volume::{Replica, Volume};

/// Returns what a receipt states of the holder's copy.
pub(crate) fn to_recorded_seal(holder: &Replica) -> RecordedSeal {
    let RecordedVersion { version: ReplicaVersion { replica_root, sealed_chunk_count, .. }, height } =
        holder.attested();
    RecordedSeal { operator_id: holder.operator_id, replica_root, sealed_chunk_count, height }
}

impl Transition<'_> {
    /// Emits one `Saved` for all appends that are now covered, and forgets the versions that no release needs.
    pub(crate) fn save_attested_deals(&mut self, volume: &mut Volume) {
        let covered_count = self.count_savable_chunks(volume);
        let saved_count = volume.appends.partition_point(|append| append.prefix.chunk_count <= covered_count);
        for append in Vec::from_iter(volume.appends.drain(..saved_count)) {
            volume.saved_prefix = append.prefix;
            self.fund_escrow(volume, &append);
            self.settle_log_locations(&append, true);
        }
        let prefix = volume.saved_prefix;
        if saved_count > 0 {
            let seals = std::array::from_fn(|index| to_recorded_seal(&volume.replicas[index]));
            let saved = Saved { volume_id: volume.id, prefix, saved_chunk_count: prefix.chunk_count, seals };
            self.outcomes.push(Outcome::Saved(saved));
            self.require_burial();
        }
        for replica in &mut volume.replicas {
            let is_saved = saved_count > 0
                || replica.attested_chunk_count() <= prefix.chunk_count
                || replica.saved().version.sealed_chunk_count < prefix.chunk_count;
            if let Some(unsettled) = replica.unsettled.as_mut().filter(|_| is_saved) {
                // The migration from version 1 leaves a zero root as `attested`, beside the real saved version.
                if unsettled.attested.version.replica_root != Hash::ZERO {
                    unsettled.saved = unsettled.attested;
                }
                replica.unsettled.take_if(|unsettled| unsettled.unattested.is_empty());
            }
        }
    }
}
