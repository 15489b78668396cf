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
/// A decoding behind a leader must be expected to take less than this percentage of the leader's remaining time.
const MAX_SPECULATIVE_DURATION_PERCENT: u64 = 67;
/// A leader's rate counts for this many time units after its last record. A decoding has a record in each.
const LEADER_RATE_LIFETIME_UNITS: u64 = 3;

fn get_max_duration_ms(context: &Context) -> u64 {
    context.parameters().deadline_ms.saturating_mul(MAX_DURATION_FACTOR)
}

/// The chunks that a replacement has recorded in `duration_ms`.
#[derive(Clone, Copy, Default)]
struct Rate {
    chunk_count: u64,
    duration_ms: u64,
}

impl Rate {
    /// Returns `None` if `chunk_count` is 0.
    fn estimate_remaining_ms(self, volume: &Volume, replica: &Replica) -> Option<u64> {
        let remaining_count = volume.prefix.chunk_count.saturating_sub(replica.version.sealed_chunk_count);
        remaining_count.saturating_mul(self.duration_ms).checked_div(self.chunk_count)
    }
}

#[derive(Clone, Copy, Default)]
struct Progress {
    chunk_count: u64,
    active_until_ms: u64,
    last_record_ms: u64,
    /// The mean since the first record, or since the last time that the replacement was not active.
    rate: Rate,
}

impl Progress {
    fn update_rate(&mut self, new_chunk_count: u64, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.last_record_ms, now_ms));
        self.rate = if self.chunk_count > 0 && now_ms < self.active_until_ms {
            Rate {
                chunk_count: self.rate.chunk_count.saturating_add(new_chunk_count),
                duration_ms: self.rate.duration_ms.saturating_add(elapsed_ms),
            }
        } else {
            Rate::default()
        };
    }
}

#[derive(Default)]
pub(super) struct RepairProgress {
    replacements: BTreeMap<(VolumeId, OperatorId), Progress>,
    /// The rate of this operator's latest decoding, and the time at which that measurement expires.
    decoding_rate: Option<(Rate, u64)>,
}

impl RepairProgress {
    /// `decoding_id` is the volume that this operator is decoding.
    pub fn handle_tip(&mut self, context: &Context, tasks: &[SealingTask], decoding_id: Option<VolumeId>) {
        let (previous, now_ms) = (std::mem::take(&mut self.replacements), context.now_ms);
        let max_active_ms = context.time_unit_ms().saturating_mul(MAX_ACTIVE_UNITS);
        let max_duration_ms = get_max_duration_ms(context);
        for volume in tasks.iter().filter_map(|task| context.tip().get_volume(task.volume_id)) {
            for repairer in volume.repairers().iter().filter(|repairer| repairer.version.sealed_chunk_count > 0) {
                let (key, chunk_count) = ((volume.id, repairer.operator_id), repairer.version.sealed_chunk_count);
                let initial = Progress { active_until_ms: context.add_delay(max_active_ms / 2), ..Progress::default() };
                let mut known = previous.get(&key).copied().unwrap_or(initial);
                let new_chunk_count = chunk_count.saturating_sub(known.chunk_count);
                if new_chunk_count > 0 {
                    known.update_rate(new_chunk_count, now_ms);
                    if decoding_id.map(|id| (id, context.operator_id)) == Some(key) && known.rate.chunk_count > 0 {
                        self.decoding_rate = Some((known.rate, context.add_delay(max_active_ms)));
                    }
                }
                let earned_ms = max_duration_ms.saturating_mul(new_chunk_count).checked_div(volume.prefix.chunk_count);
                let active_ms = known.active_until_ms.saturating_sub(now_ms).saturating_add(earned_ms.unwrap_or(0));
                let active_until_ms = now_ms.saturating_add(active_ms.min(max_active_ms));
                self.replacements.insert(key, Progress { chunk_count, active_until_ms, ..known });
            }
        }
        self.decoding_rate.take_if(|(_, expiry_ms)| *expiry_ms <= now_ms);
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

    /// Returns whether an unattested leader would finish about as soon as this operator, at its latest decoding rate.
    ///
    /// All decodings share the peers' links, so a second one of the volume would only slow the leader and the others.
    pub fn has_faster_leader(&self, context: &Context, volume: &Volume) -> bool {
        let own = self.decoding_rate.zip(volume.find_replica(&context.operator_id));
        let Some(own_ms) = own.and_then(|((rate, _), own)| rate.estimate_remaining_ms(volume, own)) else {
            return false;
        };
        // A leader whose rate is unknown counts as the slowest that stays active.
        let min_rate = Rate { chunk_count: volume.prefix.chunk_count, duration_ms: get_max_duration_ms(context) };
        let max_age_ms = context.time_unit_ms().saturating_mul(LEADER_RATE_LIFETIME_UNITS);
        let is_faster = |leader: &Replica| {
            let Some(progress) = self.replacements.get(&(volume.id, leader.operator_id)) else { return false };
            let leader_ms =
                [progress.rate, min_rate].into_iter().find_map(|it| it.estimate_remaining_ms(volume, leader));
            context.now_ms.saturating_sub(progress.last_record_ms) < max_age_ms
                && own_ms >= leader_ms.unwrap_or(0).saturating_mul(MAX_SPECULATIVE_DURATION_PERCENT) / 100
        };
        self.list_leaders(context, volume).into_iter().any(|it| !volume.is_fully_attested(it) && is_faster(it))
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
