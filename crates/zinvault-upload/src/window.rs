//! Limits the bytes that a client has in transfer to what it has recently delivered in a few seconds.
//!
//! The limit follows acknowledgements alone, so one rule serves a slow uplink and a busy network. Bulk files have a lane
//! of their own, and so do the first few files of each flow, which thus wait for no busy one. A flow with a long backlog
//! is a *migration*, and its files yield to those of the other flows. Within a lane, accounts get equal bytes.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::ids::AccountId;
use zinvault_ledger::upload_order::MIN_ACTIVE_VOLUMES;
use zinvault_wire::MIN_BODY_BYTES_PER_SECOND;

use crate::LatencyEstimate;

/// A link of 1 Mbit/s carries this within the time that a node allows for a request body.
const INITIAL_LIMIT_BYTES: u64 = 1 << 20;
const MIN_LIMIT_BYTES: u64 = 256 << 10;
/// Bounds the memory, since small files are held during their transfer.
const MAX_LIMIT_BYTES: u64 = 384 << 20;
/// The rate that is assumed before any acknowledgement, in bytes a second.
const INITIAL_RATE: u64 = 100_000;
/// The length of a request without its body.
const REQUEST_OVERHEAD_BYTES: u64 = 1 << 10;
/// The limit is what is delivered in twice the lowest latency, within these bounds.
const MIN_TARGET_LATENCY_MS: u64 = 3_000;
const MAX_TARGET_LATENCY_MS: u64 = 8_000;
/// Keeps the answers that follow a long stall from delaying later hedges as long.
const MAX_RESPONSE_TIMEOUT_MS: u64 = 30_000;
/// For this long after an overload, the limit grows by at most this fraction in a round trip.
const CAUTION_DURATION_MS: u64 = 20_000;
const CAUTIOUS_INCREASE_DIVISOR: u64 = 8;
/// On slow links, the four link delays of a transfer take up to this many typical round trips.
const TRANSFER_ROUND_TRIP_COUNT: u64 = 4;
/// Bounds the latency that counts as the network's own, so that a request body stays within a node's timeout.
const MAX_UNLOADED_LATENCY_MS: u64 = 6_000;
/// The bulk lane's multiple of the limit. The link is idle while a bulk file's holders copy it.
const BULK_LIMIT_FACTOR: u64 = 4;
/// The most that one file counts for, so that several of the largest share a fast link.
const MAX_COUNTED_BYTES: u64 = 128 << 20;
/// The longest gap between two paced starts, which covers an ordinary acknowledgement.
const MAX_PACING_GAP_US: u64 = 300_000;
/// A flow's further files leave the light lane.
const MAX_LIGHT_SLOT_COUNT: u64 = 4;
/// The most files of one account that pass its others, however many flows it has.
const MAX_PASSING_SLOT_COUNT: u64 = 16;
/// A flow is a migration while its small files in the window exceed these bytes for each active ordinary volume.
const MIGRATION_BYTES_PER_VOLUME: u64 = 4 << 20;
/// Further volumes do not count, since a flow's own load adds some.
const MAX_COUNTED_VOLUMES: usize = 12;
/// It also is one while this many of those files wait.
const MIGRATION_WAITING_COUNT: u64 = 256;
/// Migrations keep this fraction of their limit, however busy the other flows are.
const MIGRATION_SHARE_DIVISOR: u64 = 4;
/// Each transfer has a connection.
const MAX_TRANSFER_COUNT: u64 = 4_096;
const MAX_BULK_TRANSFER_COUNT: u64 = 32;

/// Tells apart the sources of one account's uploads, such as its filings and a migration.
pub type FlowId = u64;
/// The flow that is always a migration, and whose files pass no others.
pub const BACKGROUND_FLOW_ID: FlowId = FlowId::MAX;

/// One upload's position in the window, from [`Window::enqueue_upload`] to [`Window::release_slot`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    /// The position in start-time fair queuing.
    start_bytes: u64,
    number: u64,
    account_id: AccountId,
    flow_id: FlowId,
    /// Whether it goes ahead of the queue of its account.
    is_passing: bool,
    lane_kind: LaneKind,
    counted_bytes: u64,
}

impl Slot {
    /// Returns whether the upload is small and among the first few of its flow.
    pub fn is_light(&self) -> bool {
        self.lane_kind == LaneKind::Light
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LaneKind {
    Light,
    Ordinary,
    Migration,
    Bulk,
}

impl LaneKind {
    /// Selects the lane of a file that does not pass its account's others.
    pub(crate) fn select(is_bulk: bool, is_migrated: bool) -> Self {
        match (is_bulk, is_migrated) {
            (true, _) => Self::Bulk,
            (false, true) => Self::Migration,
            (false, false) => Self::Ordinary,
        }
    }
}

/// The waiting and running slots of one flow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Flow {
    slot_count: u64,
    /// Of its small files, like `waiting_count`.
    counted_bytes: u64,
    waiting_count: u64,
}

/// The bytes that may be in transfer to one class of volumes. An overload of that class lowers them.
#[derive(Debug)]
struct Limit {
    bytes: u64,
    next_decrease_ms: u64,
    caution_end_ms: u64,
}

impl Default for Limit {
    fn default() -> Self {
        Self { bytes: INITIAL_LIMIT_BYTES, next_decrease_ms: 0, caution_end_ms: 0 }
    }
}

#[derive(Debug, Default)]
struct Lane {
    waiting_slots: BTreeSet<Slot>,
    /// The position after each account's last waiting slot.
    account_end_bytes: BTreeMap<AccountId, u64>,
    /// The position of the slot that started last.
    current_bytes: u64,
    running_bytes: u64,
    running_count: u64,
    next_start_us: u64,
}

impl Lane {
    fn start_next_slot(&mut self, limit_bytes: u64, max_count: u64) -> Option<Slot> {
        let has_room = self.running_bytes < limit_bytes && self.running_count < max_count;
        let slot = *self.waiting_slots.first().filter(|_| has_room)?;
        self.remove_waiting_slot(&slot);
        self.current_bytes = slot.start_bytes;
        self.running_bytes = self.running_bytes.saturating_add(slot.counted_bytes);
        self.running_count = self.running_count.saturating_add(1);
        Some(slot)
    }

    fn remove_waiting_slot(&mut self, slot: &Slot) -> bool {
        let account_id = slot.account_id;
        if self.account_end_bytes.get(&account_id) == Some(&slot.start_bytes.saturating_add(slot.counted_bytes)) {
            self.account_end_bytes.remove(&account_id);
        }
        self.waiting_slots.remove(slot)
    }
}

/// The time and the client's delivered bytes at the start of a pass.
#[derive(Debug, Clone, Copy)]
pub struct DeliveryMark {
    pub(crate) time_ms: u64,
    delivered_bytes: u64,
}

/// The flow control of all uploads of one client.
#[derive(Debug)]
pub struct Window {
    light_lane: Lane,
    lane: Lane,
    migration_lane: Lane,
    bulk_lane: Lane,
    slot_count: u64,
    flows: BTreeMap<(AccountId, FlowId), Flow>,
    /// The slots of each account that pass its others.
    passing_slot_counts: BTreeMap<AccountId, u64>,
    limit: Limit,
    /// For migrations and bulk files.
    bulk_limit: Limit,
    delivered_bytes: u64,
    /// In bytes a second. The link is at least this fast.
    delivery_rate: u64,
    /// From sending a small file to its acknowledgement.
    latency: LatencyEstimate,
    min_latency_ms: u64,
    /// The last latency at the lowest limit, which a lower limit could not have reduced.
    unloaded_latency_ms: u64,
    /// Grows with the delays between the holders.
    pub(crate) round_trip_ms: u64,
    /// Of the ordinary class.
    pub(crate) active_volume_count: usize,
    /// The latest start of a transfer that has been acknowledged.
    acknowledged_start_ms: u64,
    next_hedge_ms: u64,
    /// While passes take most of the target latency, the bytes a second at which new ones start.
    pacing_rate: Option<u64>,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            lane: Lane::default(),
            migration_lane: Lane::default(),
            bulk_lane: Lane::default(),
            light_lane: Lane::default(),
            slot_count: 0,
            flows: BTreeMap::new(),
            passing_slot_counts: BTreeMap::new(),
            limit: Limit::default(),
            bulk_limit: Limit::default(),
            delivered_bytes: 0,
            delivery_rate: INITIAL_RATE,
            latency: LatencyEstimate::default(),
            min_latency_ms: u64::MAX,
            unloaded_latency_ms: 0,
            round_trip_ms: 0,
            active_volume_count: 0,
            acknowledged_start_ms: 0,
            next_hedge_ms: 0,
            pacing_rate: None,
        }
    }
}

impl Window {
    /// Queues an upload. It may start its pass once [`Self::poll_slot`] has returned the result.
    pub(crate) fn enqueue_upload(&mut self, account_id: AccountId, flow_id: FlowId, size: u64, is_bulk: bool) -> Slot {
        self.slot_count = self.slot_count.wrapping_add(1);
        let (number, counted_bytes) = (self.slot_count, count_request_bytes(size).min(MAX_COUNTED_BYTES));
        let is_migrated = self.is_migrating(account_id, flow_id);
        let flow = self.flows.entry((account_id, flow_id)).or_default();
        flow.slot_count = flow.slot_count.saturating_add(1);
        if !is_bulk {
            flow.counted_bytes = flow.counted_bytes.saturating_add(counted_bytes);
            flow.waiting_count = flow.waiting_count.saturating_add(1);
        }
        let may_pass = self.passing_slot_counts.get(&account_id).is_none_or(|&count| count < MAX_PASSING_SLOT_COUNT);
        let is_passing = may_pass
            && flow_id != BACKGROUND_FLOW_ID
            && flow.slot_count <= if is_bulk { 1 } else { MAX_LIGHT_SLOT_COUNT };
        if is_passing {
            let count = self.passing_slot_counts.entry(account_id).or_default();
            *count = count.saturating_add(1);
        }
        let lane_kind = if is_passing && !is_bulk { LaneKind::Light } else { LaneKind::select(is_bulk, is_migrated) };
        let lane = self.get_lane(lane_kind);
        let end_bytes = lane.account_end_bytes.entry(account_id).or_default();
        // A bulk file passes within its lane.
        let start_bytes = if is_bulk && is_passing { lane.current_bytes } else { lane.current_bytes.max(*end_bytes) };
        let slot = Slot { start_bytes, number, account_id, flow_id, is_passing, lane_kind, counted_bytes };
        *end_bytes = start_bytes.saturating_add(counted_bytes).max(*end_bytes);
        lane.waiting_slots.insert(slot);
        slot
    }

    /// Returns whether the flow's backlog is so long that its files go to the bulk volumes, away from the filings.
    pub fn is_migrating(&self, account_id: AccountId, flow_id: FlowId) -> bool {
        let flow = self.flows.get(&(account_id, flow_id));
        let volume_count = self.active_volume_count.clamp(MIN_ACTIVE_VOLUMES, MAX_COUNTED_VOLUMES) as u64;
        let max_bytes = volume_count.saturating_mul(MIGRATION_BYTES_PER_VOLUME);
        flow_id == BACKGROUND_FLOW_ID
            || flow.is_some_and(|flow| flow.counted_bytes > max_bytes || flow.waiting_count >= MIGRATION_WAITING_COUNT)
    }

    /// Returns the next slot that may start. Call it until it returns `None` after each queued or released slot.
    pub fn poll_slot(&mut self) -> Option<Slot> {
        let (limit_bytes, bulk_bytes) = (self.limit.bytes, self.bulk_limit.bytes);
        let migration_bytes = limit_bytes.max(bulk_bytes).saturating_sub(self.lane.running_bytes).min(bulk_bytes);
        let has_migration = !self.migration_lane.waiting_slots.is_empty();
        let reserved_bytes = if has_migration { limit_bytes.min(bulk_bytes) / MIGRATION_SHARE_DIVISOR } else { 0 };
        let slot = (self.light_lane.start_next_slot(limit_bytes, MAX_TRANSFER_COUNT))
            .or_else(|| self.lane.start_next_slot(limit_bytes.saturating_sub(reserved_bytes), MAX_TRANSFER_COUNT))
            .or_else(|| self.migration_lane.start_next_slot(migration_bytes, MAX_TRANSFER_COUNT));
        let Some(slot) = slot else {
            return self
                .bulk_lane
                .start_next_slot(bulk_bytes.saturating_mul(BULK_LIMIT_FACTOR), MAX_BULK_TRANSFER_COUNT);
        };
        self.update_flow(&slot, |flow| flow.waiting_count = flow.waiting_count.saturating_sub(1));
        Some(slot)
    }

    /// Ends `slot`, whether or not it has started.
    pub fn release_slot(&mut self, slot: Slot) {
        if slot.is_passing
            && let Some(count @ 2..) = self.passing_slot_counts.remove(&slot.account_id)
        {
            self.passing_slot_counts.insert(slot.account_id, count.saturating_sub(1));
        }
        let lane = self.get_lane(slot.lane_kind);
        let was_waiting = lane.remove_waiting_slot(&slot);
        if !was_waiting {
            lane.running_bytes = lane.running_bytes.saturating_sub(slot.counted_bytes);
            lane.running_count = lane.running_count.saturating_sub(1);
        }
        self.update_flow(&slot, |flow| {
            flow.slot_count = flow.slot_count.saturating_sub(1);
            if slot.lane_kind != LaneKind::Bulk {
                flow.counted_bytes = flow.counted_bytes.saturating_sub(slot.counted_bytes);
                flow.waiting_count = flow.waiting_count.saturating_sub(was_waiting.into());
            }
        });
    }

    fn update_flow(&mut self, slot: &Slot, update: impl FnOnce(&mut Flow)) {
        if let Entry::Occupied(mut entry) = self.flows.entry((slot.account_id, slot.flow_id)) {
            update(entry.get_mut());
            if entry.get().slot_count == 0 {
                entry.remove();
            }
        }
    }

    /// Notes the start of a transfer.
    pub fn mark_delivery(&self, now_ms: u64) -> DeliveryMark {
        DeliveryMark { time_ms: now_ms, delivered_bytes: self.delivered_bytes }
    }

    /// Takes the acknowledgement of a pass that began at `mark`, and whose last transfer began at `start_ms`.
    pub(crate) fn record_delivery(
        &mut self,
        now_ms: u64,
        mark: DeliveryMark,
        start_ms: u64,
        size: u64,
        kind: LaneKind,
    ) {
        let (latency_ms, is_bulk) = (now_ms.saturating_sub(start_ms), kind == LaneKind::Bulk);
        if !is_bulk {
            self.latency.record_latency(latency_ms);
        }
        if self.get_limit(kind).bytes == MIN_LIMIT_BYTES && size < MIN_LIMIT_BYTES {
            self.unloaded_latency_ms = latency_ms.min(MAX_UNLOADED_LATENCY_MS);
        }
        self.min_latency_ms = self.min_latency_ms.min(latency_ms);
        self.acknowledged_start_ms = self.acknowledged_start_ms.max(start_ms);
        self.delivered_bytes = self.delivered_bytes.saturating_add(count_request_bytes(size));

        let target_ms = (self.min_latency_ms.saturating_mul(2).clamp(MIN_TARGET_LATENCY_MS, MAX_TARGET_LATENCY_MS))
            .max(self.unloaded_latency_ms.saturating_mul(2))
            .max(self.round_trip_ms.saturating_mul(TRANSFER_ROUND_TRIP_COUNT));
        let duration_ms = now_ms.saturating_sub(mark.time_ms);
        let rate = compute_rate(self.delivered_bytes.saturating_sub(mark.delivered_bytes), duration_ms);
        let is_slow = latency_ms > target_ms;
        let waiting_lanes = [&self.lane, &self.migration_lane].map(|lane| !lane.waiting_slots.is_empty());
        for (limit, has_waiting_slots) in [&mut self.limit, &mut self.bulk_limit].into_iter().zip(waiting_lanes) {
            // Slots also spend time in look-ups and waits, so the rate alone may be too low to raise a limit that binds.
            let binding_bytes = if has_waiting_slots && !is_bulk { count_request_bytes(size) } else { 0 };
            let headroom_bytes = binding_bytes.saturating_mul(target_ms.saturating_sub(latency_ms)).div_ceil(target_ms);
            let raised_bytes = if headroom_bytes > 0 { limit.bytes.saturating_add(headroom_bytes) } else { 0 };
            let sampled_bytes =
                (rate.saturating_mul(target_ms) / 1_000).max(raised_bytes).clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
            // A quick pass at a low rate shows only that there was little to send. A round of slow ones halves the limit.
            let decrease_bytes = if is_slow { count_request_bytes(size) / 2 } else { 0 };
            // Holders acknowledge much faster than they seal, so a fast increase would only fill their backlog again.
            let is_cautious = now_ms < limit.caution_end_ms;
            let increase_bytes =
                if is_cautious { count_request_bytes(size) / CAUTIOUS_INCREASE_DIVISOR } else { u64::MAX };
            let sampled_bytes = sampled_bytes.min(limit.bytes.saturating_add(increase_bytes));
            limit.bytes = limit.bytes.saturating_sub(decrease_bytes).max(sampled_bytes);
        }
        self.delivery_rate = rate.max(if is_slow { self.delivery_rate / 2 } else { self.delivery_rate });
        let paced_bytes = self.get_limit(kind).bytes.saturating_mul(3) / 2;
        self.pacing_rate = (duration_ms > target_ms / 2).then(|| compute_rate(paced_bytes, target_ms));
    }

    /// Notes that all volumes for the lane of `kind` are busy, which halves its limit at most once in the target latency.
    ///
    /// One long pause counts once, or the limit would be at its minimum when the volumes have room again.
    pub(crate) fn record_overload(&mut self, now_ms: u64, kind: LaneKind) {
        let acknowledged_start_ms = self.acknowledged_start_ms;
        let limit = self.get_limit(kind);
        limit.caution_end_ms = now_ms.saturating_add(CAUTION_DURATION_MS);
        if limit.next_decrease_ms <= now_ms
            && acknowledged_start_ms >= limit.next_decrease_ms.saturating_sub(MIN_TARGET_LATENCY_MS)
        {
            limit.next_decrease_ms = now_ms.saturating_add(MIN_TARGET_LATENCY_MS);
            limit.bytes = (limit.bytes / 2).max(MIN_LIMIT_BYTES);
        }
    }

    /// Returns the time at which a pass should begin.
    ///
    /// Transfers that start together on a full link also end together, and leave it idle until they are acknowledged.
    pub(crate) fn reserve_start_time(&mut self, now_ms: u64, size: u64, kind: LaneKind) -> u64 {
        let (rate, lane) = (self.pacing_rate, self.get_lane(kind));
        let Some(rate) = rate.filter(|_| !lane.waiting_slots.is_empty()) else { return now_ms };
        let gap_us = count_request_bytes(size).saturating_mul(1_000_000).div_ceil(rate).min(MAX_PACING_GAP_US);
        let start_us = lane.next_start_us.max(now_ms.saturating_mul(1_000));
        lane.next_start_us = start_us.saturating_add(gap_us);
        start_us / 1_000
    }

    /// Returns the time that an acknowledgement should not exceed, apart from the transmission of the file.
    pub(crate) fn get_response_timeout_ms(&self) -> u64 {
        self.latency
            .get_hedge_delay_ms()
            .min(MAX_RESPONSE_TIMEOUT_MS)
            .max(self.round_trip_ms.saturating_mul(TRANSFER_ROUND_TRIP_COUNT))
    }

    /// Returns one transfer's equal share of the delivery rate, in bytes a second.
    pub(crate) fn get_transfer_rate(&self) -> u64 {
        let lanes = [&self.light_lane, &self.lane, &self.migration_lane, &self.bulk_lane];
        let transfer_count = lanes.iter().map(|it| it.running_count).sum();
        self.delivery_rate.checked_div(transfer_count).unwrap_or(self.delivery_rate).max(MIN_BODY_BYTES_PER_SECOND)
    }

    /// Returns whether the overdue transfer that began at `start_ms` may be repeated elsewhere.
    ///
    /// Unless a later transfer has succeeded, the client's own link may be the cause. One transfer in `interval_ms` is
    /// then repeated, to find out. That interval is the current hedge delay, which later transfers may have extended.
    pub(crate) fn permit_hedge(&mut self, now_ms: u64, start_ms: u64, interval_ms: u64) -> bool {
        if self.acknowledged_start_ms > start_ms {
            return true;
        }
        let is_permitted = self.next_hedge_ms.max(start_ms.saturating_add(interval_ms)) <= now_ms;
        if is_permitted {
            self.next_hedge_ms = now_ms.saturating_add(interval_ms);
        }
        is_permitted
    }

    fn get_limit(&mut self, kind: LaneKind) -> &mut Limit {
        if kind <= LaneKind::Ordinary { &mut self.limit } else { &mut self.bulk_limit }
    }

    fn get_lane(&mut self, kind: LaneKind) -> &mut Lane {
        match kind {
            LaneKind::Light => &mut self.light_lane,
            LaneKind::Ordinary => &mut self.lane,
            LaneKind::Migration => &mut self.migration_lane,
            LaneKind::Bulk => &mut self.bulk_lane,
        }
    }
}

fn count_request_bytes(size: u64) -> u64 {
    size.saturating_add(REQUEST_OVERHEAD_BYTES)
}

/// Computes bytes a second.
pub(crate) fn compute_rate(byte_count: u64, duration_ms: u64) -> u64 {
    byte_count.saturating_mul(1_000).div_ceil(duration_ms.max(1))
}
