//! Version 1's seal records, which count unchecked, and its deadlines for sealing uploads.

use super::repair::RATE_SLACK_FACTOR;
use crate::chunk_proof::ReplicaVersion;
use crate::ids::CHUNK_BYTES;
use crate::transition::Transition;
use crate::transition::seals::{clear_seal_fault, compute_sealing_ms};
use crate::volume::Volume;

impl Transition<'_> {
    /// Makes `version` that of the copy at `index`, and extends the deadlines for its progress.
    pub(crate) fn record_version1_seal(&self, volume: &mut Volume, index: usize, version: ReplicaVersion) {
        if version.sealed_chunk_count > volume.longest_copy_length() {
            volume.void_deadline_ms = None;
        }
        let replica = &mut volume.replicas[index];
        let progress_bytes = (version.sealed_chunk_count - replica.version.sealed_chunk_count) * CHUNK_BYTES;
        let progress_ms =
            compute_sealing_ms(progress_bytes, self.get_operator(&replica.operator_id).profile.sealing_rate);
        (replica.version, replica.seal_height) = (version, self.height());
        if let Some(deadline_ms) = &mut replica.seal_deadline_ms {
            // An operator divides its rate among its open volumes, so progress on one earns a multiple of its time.
            let earned_ms = progress_ms.saturating_mul(RATE_SLACK_FACTOR * self.parameters.max_open_volumes);
            let extended_ms = deadline_ms.saturating_add(earned_ms).min(self.now_ms() + self.parameters.deadline_ms);
            *deadline_ms = extended_ms.max(*deadline_ms);
        }
    }

    /// Clears the deadlines and faults of complete copies, sets those of short ones, and records misses.
    pub(crate) fn update_seal_deadlines(&mut self, volume: &mut Volume) {
        let has_repairer = !volume.repairers().is_empty();
        let has_source = volume.count_good_copies() > 0;
        let base_ms = self.parameters.deadline_ms();
        for replica in &mut volume.replicas {
            let sealed_chunk_count = replica.version.sealed_chunk_count;
            if sealed_chunk_count >= volume.prefix.chunk_count {
                clear_seal_fault(replica, has_repairer);
                continue;
            }
            if replica.fault.is_some() {
                continue;
            }
            let oldest_unsealed = (volume.appends.iter())
                .find(|append| (append.first_chunk..append.prefix.chunk_count).contains(&sealed_chunk_count));
            if let Some(append) = oldest_unsealed {
                // The cap stops an operator from deferring its deadline by acknowledging ever more.
                let allowance_ms = self.compute_backlog_allowance_ms(&replica.operator_id, 0).min(base_ms);
                let deadline_ms = append.ledger_time_ms + base_ms + allowance_ms;
                replica.seal_deadline_ms = replica.seal_deadline_ms.max(Some(deadline_ms));
            }
            if !replica.is_holder() && !has_source {
                replica.seal_deadline_ms = replica.seal_deadline_ms.max(Some(self.now_ms() + base_ms));
            }
            replica.seal_deadline_ms.get_or_insert(self.now_ms() + base_ms);
            self.enforce_seal_deadline(replica);
        }
    }
}
