//! Who gets an operator's last free capacity: repair first, then parity, and then new volumes and standbys.

use zinvault_seal::count_chunks;

use super::Transition;
use super::assignment::Candidate;
use crate::deal::Deal;
use crate::error::{DealError, ensure};
use crate::ids::{CHUNK_BYTES, OperatorId, REPLICA_COUNT};
use crate::operator::Operator;
use crate::parameters::Parameters;
use crate::state::State;
use crate::volume::Volume;

/// Only repair takes the last tenth of a capacity, which suffices for the loss of a tenth of the operators.
const REPAIR_RESERVE_DIVISOR: u64 = 10;
/// Only repair and parity take the last eighth, so that the volumes of a full network still get shards.
const PARITY_RESERVE_DIVISOR: u64 = 8;
/// A volume may exceed `volume_bytes` by this fraction without a check, or else one on full holders could never close.
const UNCHECKED_EXCESS_DIVISOR: u64 = 8;
/// The operators that keep room for the repair of the largest volume. No volume has all of them as its holders.
const RESERVING_OPERATOR_COUNT: usize = REPLICA_COUNT + 1;
/// Bounds the work of one block.
const MAX_EVICTIONS_PER_BLOCK: usize = 1_024;

/// What a new copy is for.
#[derive(Clone, Copy)]
pub(crate) enum SpaceUse {
    Repair,
    Parity,
    /// A new volume or a standby.
    Growth,
}

impl SpaceUse {
    /// Computes the part of `capacity_bytes` that such a copy must leave free, in whole volumes.
    pub(crate) fn compute_reserve(self, capacity_bytes: u64, parameters: &Parameters) -> u64 {
        let reserve_bytes = match self {
            _ if !parameters.rules().reserves_capacity => 0,
            Self::Repair => 0,
            Self::Parity => capacity_bytes / REPAIR_RESERVE_DIVISOR,
            Self::Growth => capacity_bytes / PARITY_RESERVE_DIVISOR,
        };
        reserve_bytes - reserve_bytes % parameters.volume_bytes
    }
}

impl Candidate {
    /// Counts the free bytes that a copy for `space_use` may take.
    pub(crate) fn count_usable_bytes(&self, space_use: SpaceUse, parameters: &Parameters) -> u64 {
        self.free_bytes.saturating_sub(space_use.compute_reserve(self.capacity_bytes, parameters))
    }
}

impl Parameters {
    /// Returns whether a volume of `byte_count` bytes needs more room than the reserves provide for.
    pub(crate) fn is_oversized_volume(&self, byte_count: u64) -> bool {
        byte_count > self.volume_bytes + self.volume_bytes / UNCHECKED_EXCESS_DIVISOR
    }
}

impl State {
    /// Checks that the bonded capacities allow `volume` to take `deal` at the position `first_chunk`.
    ///
    /// The holders must stay within their limit for new copies, and the standbys within their capacity. If there are
    /// operators beside the holders, one of them must have room for a repair.
    pub fn check_capacity(&self, volume: &Volume, first_chunk: u64, deal: &Deal) -> Result<(), DealError> {
        let parameters = self.parameters();
        let entry_chunk_count = deal.to_entry_deal().map_or(0, |entry| count_chunks(entry.size));
        let byte_count = (first_chunk + count_chunks(deal.size) + entry_chunk_count).saturating_mul(CHUNK_BYTES);
        if !self.rules().checks_deal_capacity || !parameters.is_oversized_volume(byte_count) {
            return Ok(());
        }
        let has_room = |operator_id: &OperatorId, space_use: SpaceUse, evictable_bytes: u64| {
            self.get_operator(operator_id).is_some_and(|operator| {
                let capacity_bytes = operator.active_capacity_bytes;
                // `evictable_bytes` may include the operator's copy of `volume`.
                let reusable_bytes = self.count_reserved_bytes(volume, operator_id).max(evictable_bytes);
                let used_bytes = operator.usage.reserved_bytes.saturating_sub(reusable_bytes);
                used_bytes.saturating_add(byte_count)
                    <= capacity_bytes - space_use.compute_reserve(capacity_bytes, parameters)
            })
        };
        let holder_ids = volume.holder_ids();
        let mut others =
            self.list_operators().filter(|it| it.is_assignable() && !holder_ids.contains(&it.id)).peekable();
        ensure!(
            holder_ids.iter().all(|holder_id| has_room(holder_id, SpaceUse::Growth, 0))
                && volume.list_good_standbys(0).all(|standby| has_room(&standby.operator_id, SpaceUse::Repair, 0))
                && (others.peek().is_none()
                    || others.any(|it| has_room(&it.id, SpaceUse::Repair, self.get_evictable_bytes(&it.id)))),
            DealError::CapacityExceeded { volume_id: volume.id, byte_count }
        );
        Ok(())
    }
}

impl Transition<'_> {
    /// Lists the `candidates` in which a new volume would take the room for the repair of the largest oversized one.
    pub(super) fn list_reserved_operators(&self, candidates: &[Candidate]) -> Vec<OperatorId> {
        let largest = self.state.find_largest_oversized_volume().filter(|_| self.state.rules().checks_deal_capacity);
        let Some((byte_count, volume_id)) = largest else { return Vec::new() };
        let holder_ids = self.state.get_volume(volume_id).map(Volume::holder_ids).unwrap_or_default();
        let count_room = |candidate: &Candidate, space_use| {
            candidate
                .count_usable_bytes(space_use, self.parameters)
                .saturating_add(self.state.get_evictable_bytes(&candidate.id))
        };
        let can_repair =
            |it: &&Candidate| !holder_ids.contains(&it.id) && count_room(it, SpaceUse::Repair) >= byte_count;
        let mut reserving = Vec::from_iter(candidates.iter().filter(can_repair));
        reserving.sort_by_cached_key(|candidate| std::cmp::Reverse(count_room(candidate, SpaceUse::Repair)));
        reserving.truncate(RESERVING_OPERATOR_COUNT);
        // The room comes on top of the ordinary reserve, which the failed holder's other volumes take.
        reserving.retain(|it| count_room(it, SpaceUse::Growth) < byte_count + self.parameters.volume_bytes);
        reserving.into_iter().map(|candidate| candidate.id).collect()
    }

    /// Removes standbys of closed volumes, where that gives their operator room for `byte_count` bytes of `space_use`.
    ///
    /// An operator with a full disk gives up that many bytes too, if too few `candidates` have room.
    pub(super) fn evict_standbys(&mut self, candidates: &[Candidate], space_use: SpaceUse, byte_count: u64) {
        let parameters = self.parameters;
        let has_room = |candidate: &&Candidate| candidate.count_usable_bytes(space_use, parameters) >= byte_count;
        let needs_full_disks =
            candidates.iter().filter(has_room).nth(self.count_new_shards(candidates) * REPLICA_COUNT - 1).is_none();
        let count_missing_bytes = |operator: &Operator| {
            let capacity_bytes = operator.active_capacity_bytes;
            let required_bytes = space_use.compute_reserve(capacity_bytes, parameters) + byte_count;
            match operator.is_assignable() {
                true => (operator.usage.reserved_bytes + required_bytes).saturating_sub(capacity_bytes),
                false if operator.is_disk_full && needs_full_disks => byte_count,
                false => 0,
            }
        };
        let (state, mut eviction_count) = (self.state.clone(), 0);
        for operator in state.list_operators() {
            let mut missing_bytes = count_missing_bytes(operator);
            while missing_bytes > 0
                && missing_bytes <= self.state.get_evictable_bytes(&operator.id)
                && eviction_count < MAX_EVICTIONS_PER_BLOCK
                && let Some(mut volume) = self.state.find_evictable_volume(operator.id).cloned()
            {
                missing_bytes = missing_bytes.saturating_sub(volume.prefix.chunk_count * CHUNK_BYTES);
                eviction_count += 1;
                self.remove_standbys(&mut volume, |standby| standby.operator_id == operator.id);
                self.state.put_volume(volume);
            }
        }
    }
}
