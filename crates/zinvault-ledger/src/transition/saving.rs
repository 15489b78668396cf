//! Saves the deals that three attested copies and the standbys cover.

use super::Transition;
use crate::Hash;
use crate::attestation::RecordedVersion;
use crate::chunk_proof::ReplicaVersion;
use crate::outcome::Outcome;
use crate::saved::{RecordedSeal, Saved};
use crate::volume::{Append, Replica, Volume};

/// Returns what a receipt states of the holder's last attested record.
pub(crate) fn to_recorded_seal(holder: &Replica) -> RecordedSeal {
    find_first_seal(holder, u64::MAX)
}

/// Returns what a receipt for the first `chunk_count` chunks states of the holder's copy.
fn find_first_seal(holder: &Replica, chunk_count: u64) -> RecordedSeal {
    convert_record(holder, holder.find_first_attested(chunk_count))
}

fn convert_record(holder: &Replica, record: RecordedVersion) -> RecordedSeal {
    let RecordedVersion { version: ReplicaVersion { replica_root, sealed_chunk_count, .. }, height } = record;
    RecordedSeal { operator_id: holder.operator_id, replica_root, sealed_chunk_count, height }
}

/// Returns what a receipt for `append` states of the holder's copy: its preseal, or its record if that is not later.
fn find_earliest_seal(volume: &Volume, holder: &Replica, append: &Append) -> RecordedSeal {
    let recorded = find_first_seal(holder, append.prefix.chunk_count);
    let previous = volume.saved_seals.iter().find(|seal| seal.operator_id == holder.operator_id).copied();
    let presealed = volume.extend_seal(previous.unwrap_or_else(|| convert_record(holder, holder.saved())), append);
    presealed.filter(|presealed| presealed.height < recorded.height).unwrap_or(recorded)
}

impl Transition<'_> {
    /// Saves the appends that are now covered, and forgets the versions that no release or receipt needs.
    ///
    /// A receipt's k blocks count from its last seal record, so appends share a `Saved` only if that height is equal.
    pub(crate) fn save_attested_deals(&mut self, volume: &mut Volume) {
        let covered_count = self.count_savable_chunks(volume);
        let saved_count = (volume.appends.iter())
            .take_while(|it| it.prefix.chunk_count <= covered_count && !self.has_open_time_dispute(volume, it))
            .count();
        let mut saves: Vec<Saved> = Vec::new();
        for append in Vec::from_iter(volume.appends.drain(..saved_count)) {
            let prefix = append.prefix;
            volume.saved_prefix = prefix;
            self.fund_escrow(volume, &append);
            self.settle_log_locations(&append, true);
            let seals = std::array::from_fn(|index| find_earliest_seal(volume, &volume.replicas[index], &append));
            volume.saved_seals = seals.into();
            let saved = Saved { volume_id: volume.id, prefix, saved_chunk_count: prefix.chunk_count, seals };
            saves.pop_if(|last| last.seal_height() == saved.seal_height());
            saves.push(saved);
            self.require_burial();
        }
        if volume.appends.is_empty() || !self.state.rules().has_preseals {
            volume.saved_seals = Vec::new();
        }
        volume.time_disputes.retain(|height, _| volume.appends.iter().any(|append| append.height == *height));
        self.outcomes.extend(saves.into_iter().map(Outcome::Saved));
        let prefix = volume.saved_prefix;
        for replica in &mut volume.replicas {
            let is_saved = saved_count > 0
                || replica.attested_chunk_count() <= prefix.chunk_count
                || replica.saved().version.sealed_chunk_count < prefix.chunk_count;
            if let Some(unsettled) = replica.unsettled.as_mut().filter(|_| is_saved) {
                // The migration from version 1 leaves a zero root as `attested`, beside the real saved version.
                if unsettled.attested.version.replica_root != Hash::ZERO {
                    unsettled.saved = unsettled.attested;
                }
                unsettled.superseded.retain(|record| record.version.sealed_chunk_count > prefix.chunk_count);
                replica.unsettled.take_if(|it| it.unattested.is_empty() && it.superseded.is_empty());
            }
        }
    }
}
