//! Version 1's ends of a recorded deal: it is saved unless a demand lands in time, or voided if nobody seals it.

use std::sync::Arc;

use crate::attestation::{RecordedVersion, UnsettledVersions};
use crate::chunk_proof::ReplicaVersion;
use crate::ids::REPLICA_COUNT;
use crate::outcome::Outcome;
use crate::saved::{RecordedSeal, Saved};
use crate::state::State;
use crate::transition::{Transition, to_recorded_seal};
use crate::volume::{Append, Replica, Volume};

/// The blocks after a seal record in which a demand holds back its receipts.
const SAVED_DELAY_BLOCKS: u64 = 2;

/// Gives seals to exactly those appends that three holders in good standing cover.
fn update_append_seals(volume: &mut Volume) {
    let get_covered_count =
        |holder: &Replica| if holder.is_in_good_standing() { holder.version.sealed_chunk_count } else { 0 };
    let covered_count = volume.holders().iter().map(get_covered_count).min().unwrap_or(0);
    let seals: [_; REPLICA_COUNT] = std::array::from_fn(|index| to_recorded_seal(&volume.replicas[index]));
    let get_ids = |seals: [RecordedSeal; REPLICA_COUNT]| seals.map(|seal| seal.operator_id);
    for append in &mut volume.appends {
        let current_seals = (append.prefix.chunk_count <= covered_count).then_some(seals);
        if append.seals.map(get_ids) != current_seals.map(get_ids) {
            let append = Arc::make_mut(append);
            (append.seals, append.is_demanded) = (current_seals, [false; REPLICA_COUNT]);
        }
    }
}

/// Makes waiting receipts name the version of copy `index` that a new demand obliges its holder to prove.
///
/// Otherwise a holder could record a faked root, replace it, and answer for the replacement. Each seal is replaced only
/// once, because a replacement restarts the delay and repeated demands must not defer receipts without limit.
pub(crate) fn pin_demanded_seals(volume: &mut Volume, index: usize) {
    let Some(seal) = volume.holders().get(index).map(to_recorded_seal) else { return };
    for append in volume.appends.iter_mut().filter(|append| !append.is_demanded[index]).map(Arc::make_mut) {
        if let Some(seals) = &mut append.seals {
            (seals[index], append.is_demanded[index]) = (seal, true);
        }
    }
}

impl Transition<'_> {
    pub(crate) fn save_sealed_deals(&mut self, volume: &mut Volume) {
        update_append_seals(volume);
        while let Some(saved) = volume.appends.first().and_then(|append| self.build_saved(volume, append)) {
            let append = volume.appends.remove(0);
            volume.saved_prefix = append.prefix;
            self.fund_escrow(volume, &append);
            // Appends under the same three seal records share one outcome.
            self.outcomes.pop_if(|outcome| {
                matches!(outcome, Outcome::Saved(last) if last.volume_id == volume.id && last.seals == saved.seals)
            });
            self.outcomes.push(Outcome::Saved(saved));
            let globals = &mut self.state.globals;
            globals.last_work_height = globals.last_work_height.max(globals.height - SAVED_DELAY_BLOCKS);
        }
    }

    fn build_saved(&self, volume: &Volume, append: &Append) -> Option<Saved> {
        let (prefix, seals) = (append.prefix, append.seals?);
        let saved = Saved { volume_id: volume.id, prefix, saved_chunk_count: prefix.chunk_count, seals };
        let due_height = saved.seal_height() + SAVED_DELAY_BLOCKS;
        let mut obligations = volume.holders().iter().flat_map(|holder| &holder.obligations);
        let is_held_back = obligations.any(|open| open.demander.is_some() && open.height <= due_height);
        (self.height() >= due_height && !is_held_back).then_some(saved)
    }

    /// Runs the deadline for deals that no copy covers. Progress by the longest copy restarts it.
    pub(crate) fn void_unsealed_deals(&mut self, volume: &mut Volume) {
        let sealed_count = volume.longest_copy_length();
        let first_unsealed = volume.appends.iter().position(|append| append.prefix.chunk_count > sealed_count);
        let Some(index) = first_unsealed.filter(|_| !volume.is_founding()) else {
            volume.void_deadline_ms = None;
            return;
        };
        let deadline_ms =
            self.now_ms() + self.parameters.version1.map_or(0, |old| old.void_intervals * old.block_interval_ms());
        if *volume.void_deadline_ms.get_or_insert(deadline_ms) <= self.now_ms() {
            self.void_appends(volume, index);
        }
    }

    /// Refunds the appends from `first_index` on and truncates the volume.
    pub(crate) fn void_appends(&mut self, volume: &mut Volume, first_index: usize) {
        let old_deal_count = volume.prefix.deal_count;
        let voided_appends = volume.truncate_appends(first_index);
        if voided_appends.is_empty() {
            return;
        }
        voided_appends.iter().for_each(|append| self.refund_charges(append));
        let (prefix, deal_count) = (volume.prefix, old_deal_count - volume.prefix.deal_count);
        volume.void_deadline_ms = None;
        // A version that names voided deals is no longer provable, so its holder records the copy again.
        for replica in &mut volume.replicas {
            if replica.version.prefix.deal_count > prefix.deal_count {
                self.reset_copy(replica);
                replica.seal_deadline_ms =
                    replica.fault.is_none().then(|| self.now_ms() + self.parameters.deadline_ms());
            }
        }
        self.outcomes.push(Outcome::DealsVoided { volume_id: volume.id, prefix, deal_count });
        self.require_burial();
    }
}

impl State {
    /// Migrates the seal records that no receipt or promotion has relied on yet, which now need attestations.
    pub(crate) fn require_attestations(&mut self) {
        self.recount_sealed_bytes();
        for mut volume in Vec::from_iter(self.list_busy_volumes().cloned()) {
            for replica in &mut volume.replicas {
                let prefix = if replica.is_holder() { volume.saved_prefix } else { Default::default() };
                if replica.version.sealed_chunk_count > prefix.chunk_count {
                    // The root of the saved part is unknown, so attesters check the whole copy.
                    let version =
                        ReplicaVersion { sealed_chunk_count: prefix.chunk_count, prefix, ..Default::default() };
                    let (attested, record) = (RecordedVersion { version, height: 0 }, replica.recorded());
                    let saved = if prefix.chunk_count > 0 { record } else { attested };
                    let (unattested, recorded_ms) = (vec![record], self.ledger_time_ms());
                    replica.unsettled = Some(
                        UnsettledVersions { saved, attested, unattested, recorded_ms, ..Default::default() }.into(),
                    );
                }
            }
            volume.void_deadline_ms = None;
            self.put_volume(volume);
        }
    }
}
