//! Follows the other replacements of this operator's volumes, so that no sealing goes into a copy that loses the race.

use std::collections::BTreeMap;

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::volume::{Replica, Volume};

use super::SealingTask;
use crate::context::Context;

/// A replacement is active for at most this many time units after its last record.
const MAX_ACTIVE_UNITS: u64 = 6;
/// It also has to keep the rate at which the volume takes this multiple of `deadline_ms`. Nothing checks a partial
/// record, so that bounds the delay which false ones cause.
const MAX_DURATION_FACTOR: u64 = 2;
/// Progress is compared in this many steps, so that two replacements with the same rate do not yield to each other.
const PROGRESS_STEP_COUNT: u64 = 8;

#[derive(Clone, Copy)]
struct Progress {
    chunk_count: u64,
    active_until_ms: u64,
}

#[derive(Default)]
pub(super) struct RepairProgress {
    replacements: BTreeMap<(VolumeId, OperatorId), Progress>,
}

impl RepairProgress {
    pub fn handle_tip(&mut self, context: &Context, tasks: &[SealingTask]) {
        let (previous, now_ms) = (std::mem::take(&mut self.replacements), context.now_ms);
        let max_active_ms = context.time_unit_ms().saturating_mul(MAX_ACTIVE_UNITS);
        let max_duration_ms = context.parameters().deadline_ms.saturating_mul(MAX_DURATION_FACTOR);
        for volume in tasks.iter().filter_map(|task| context.tip().get_volume(task.volume_id)) {
            for repairer in volume.repairers().iter().filter(|repairer| repairer.version.sealed_chunk_count > 0) {
                let (key, chunk_count) = ((volume.id, repairer.operator_id), repairer.version.sealed_chunk_count);
                let initial = Progress { chunk_count: 0, active_until_ms: context.add_delay(max_active_ms / 2) };
                let known = previous.get(&key).copied().unwrap_or(initial);
                let new_chunk_count = chunk_count.saturating_sub(known.chunk_count);
                let earned_ms = max_duration_ms.saturating_mul(new_chunk_count).checked_div(volume.prefix.chunk_count);
                let active_ms = known.active_until_ms.saturating_sub(now_ms).saturating_add(earned_ms.unwrap_or(0));
                let active_until_ms = now_ms.saturating_add(active_ms.min(max_active_ms));
                self.replacements.insert(key, Progress { chunk_count, active_until_ms });
            }
        }
    }

    /// Lists the active or finished replacements that are ahead of this operator, if it is one too.
    fn list_leaders<'a>(&self, context: &Context, volume: &'a Volume) -> Vec<&'a Replica> {
        let own = volume.find_replica(&context.operator_id).filter(|own| !own.is_holder());
        let rank_replica = |replica: &Replica| {
            let chunk_count = replica.version.sealed_chunk_count;
            let step = chunk_count.saturating_mul(PROGRESS_STEP_COUNT).div_ceil(volume.prefix.chunk_count.max(1));
            (step, hash_value("repair-order", &(replica.operator_id, volume.id)))
        };
        let is_active = |other: &&Replica| {
            let progress = self.replacements.get(&(volume.id, other.operator_id));
            volume.is_fully_attested(other) || progress.is_some_and(|it| context.now_ms < it.active_until_ms)
        };
        let is_ahead = |other: &&Replica| own.is_some_and(|own| rank_replica(other) > rank_replica(own));
        volume.repairers().iter().filter(is_active).filter(is_ahead).collect()
    }

    /// Returns whether this operator can expect to need no decoding: it is redundant, or will copy from a leader.
    pub fn is_decoded_by_other(&self, context: &Context, volume: &Volume) -> bool {
        self.is_redundant(context, volume.id)
            || self.list_leaders(context, volume).iter().any(|leader| !volume.is_fully_attested(leader))
    }

    /// Returns whether as many replacements as the volume needs have attested copies. Unlike progress, that is checked.
    pub fn is_repaired_by_others(&self, context: &Context, volume: &Volume) -> bool {
        let finished = self.list_leaders(context, volume).into_iter().filter(|leader| volume.is_fully_attested(leader));
        finished.count() >= volume.count_outgoing_holders().max(1)
    }

    /// Returns whether as many replacements as the volume needs are ahead of this operator.
    pub fn is_redundant(&self, context: &Context, volume_id: VolumeId) -> bool {
        let volume = context.tip().get_volume(volume_id);
        volume.is_some_and(|volume| self.list_leaders(context, volume).len() >= volume.count_outgoing_holders().max(1))
    }
}
