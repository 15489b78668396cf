//! Limits what an entry holder admits to what the volume's slowest sealer records in a few seconds.
//!
//! A sealer that is late has been busy, so its recent records show its real rate, whatever it has declared. Every entry
//! holder reads them from the ledger, and needs no message from the sealer. See `journal/decisions/admission-control.md`.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, Credits, OperatorId, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::{MIN_ACTIVE_VOLUMES, TARGET_VOLUME_RATE, UploadVolume};
use zinvault_ledger::volume::Volume;
use zinvault_wire::{RetryScope, WireError};

use crate::admission::{UnrecordedDeals, compute_window_bytes, select_class};
use crate::backlog::{RecentPeriod, count_waited_intervals, get_interval_ms, list_unsealed_appends};
use crate::context::Context;

/// A sealer is late if a small file has waited this many block intervals for its record.
const LATE_INTERVAL_COUNT: u64 = 7;
/// A standby gets these in addition, since it fetches the files first and spaces its records.
const STANDBY_INTERVAL_COUNT: u64 = 5;
/// A bulk volume gets these in addition, since its files yield to the others and its records are rare.
const BULK_INTERVAL_COUNT: u64 = 5;
/// For the same reasons, a late sealer's limit for its small files in bulk volumes is this many times as high.
const MIGRATION_LIMIT_FACTOR: u64 = 2;
/// A late sealer's limit is what it records in this many. Twice that wait halves the limit, so that old deals get ahead.
const LIMIT_INTERVAL_COUNT: u64 = 10;
/// Afterwards the limit grows with the square of the time, and has doubled after this many.
const DOUBLING_INTERVAL_COUNT: u64 = 20;
/// It is forgotten when it has grown by this factor.
const MAX_GROWTH_FACTOR: u64 = 32;
/// Any other sealer's limit is four times what it has just recorded, but at least this, which suffices for an active volume.
const INITIAL_LIMIT_BYTES_PER_MS: u64 = 2 * TARGET_VOLUME_RATE / 1_000;
/// The least limit on the holders' sealing wait, since a loaded machine is no faster in a profile with short intervals.
const MIN_WAIT_LIMIT_MS: u64 = 3_500;
/// The rest of a limit is for light accounts.
const HEAVY_ACCOUNT_PERCENT: u64 = 60;

#[derive(Clone, Copy, PartialEq, Eq)]
enum FileClass {
    Ordinary,
    /// A small file in a bulk volume.
    Migrated,
    Bulk,
}

/// A sealer's limit when it was last late.
struct MeasuredLimit {
    time_ms: u64,
    limit_bytes: u64,
}

/// What waits for one sealer at the tip.
struct SealerLoad {
    /// By class, ordinary and then bulk: the backlog in each volume that has one, or that senders are using.
    volume_bytes: [BTreeMap<VolumeId, u64>; 2],
    limit_bytes: u64,
    /// Whether the limit follows from a recent lateness.
    is_overloaded: bool,
}

#[derive(Default)]
pub(super) struct SealerLimits {
    measured_limits: BTreeMap<OperatorId, MeasuredLimit>,
    /// The volumes that have recently got deals.
    grown_volume_count: usize,
    /// Computed for the tip when an upload needs them.
    loads: BTreeMap<OperatorId, SealerLoad>,
    heavy_account_ids: Option<BTreeSet<AccountId>>,
}

impl SealerLimits {
    /// Measures the sealers that are late at a new tip, and all those of `delayed_ids`, whose deals were recorded late.
    pub fn handle_tip(&mut self, context: &Context, delayed_ids: &BTreeSet<VolumeId>) {
        (self.loads, self.heavy_account_ids) = Default::default();
        let tip = context.tip();
        let period = RecentPeriod::new(&context.view, get_period_ms(context.tip()));
        self.grown_volume_count = period.grown_ids.len();
        let list_volume_sealers = |ids: &BTreeSet<_>| {
            BTreeSet::from_iter(ids.iter().filter_map(|id| tip.get_volume(*id)).flat_map(Volume::list_sealer_ids))
        };
        let (mut sealer_ids, delayed_sealer_ids) =
            (list_volume_sealers(&period.grown_ids), list_volume_sealers(delayed_ids));
        self.measured_limits
            .retain(|_, measured| measured.compute_current_bytes(context) / MAX_GROWTH_FACTOR < measured.limit_bytes);
        sealer_ids.extend(self.measured_limits.keys());
        for sealer_id in sealer_ids {
            let divisor = (measure_longest_wait(tip, sealer_id) / LATE_INTERVAL_COUNT)
                .max(delayed_sealer_ids.contains(&sealer_id).into());
            if divisor > 0 {
                let bytes_per_ms = period.measure_bytes_per_ms(sealer_id).div_ceil(divisor);
                let limit_bytes = bytes_per_ms
                    .max(tip.parameters().min_sealing_rate.div_ceil(1_000))
                    .saturating_mul(get_period_ms(tip));
                self.measured_limits.insert(sealer_id, MeasuredLimit { time_ms: context.now_ms, limit_bytes });
            }
        }
    }

    /// Refuses `deal` if a sealer of `volume` is at its limit. No block has the volume's `unrecorded` deals yet.
    ///
    /// `sealing_wait_ms` is what its holders have measured. That shows an overload seconds before the ledger does.
    pub fn check_deal(
        &mut self,
        context: &Context,
        order: &[UploadVolume],
        volume: &Volume,
        deal: &Deal,
        unrecorded: UnrecordedDeals,
        sealing_wait_ms: u64,
    ) -> Result<(), WireError> {
        let tip = context.tip();
        let class = match context.parameters().is_bulk_file(deal.size) {
            true => FileClass::Bulk,
            false if tip.is_bulk_volume(volume.id) => FileClass::Migrated,
            false => FileClass::Ordinary,
        };
        let (mut max_used_percent, mut admitted_percents, mut is_overloaded) = (0, Vec::new(), false);
        for sealer_id in volume.list_sealer_ids() {
            let measure_load = || SealerLoad::new(context, order, sealer_id, self.measured_limits.get(&sealer_id));
            let load = self.loads.entry(sealer_id).or_insert_with(measure_load);
            // A holder could refuse anyway. A standby's declared rate must not slow the volume.
            let is_holder = volume.holder_ids().contains(&sealer_id);
            let limit_bytes =
                load.limit_bytes.min(if is_holder { compute_window_bytes(tip, &sealer_id) } else { u64::MAX });
            let has_long_queue = class == FileClass::Migrated && load.is_overloaded;
            let limit_bytes = limit_bytes.saturating_mul(if has_long_queue { MIGRATION_LIMIT_FACTOR } else { 1 });
            let compute_percent = |unrecorded_bytes| {
                load.estimate_used_bytes(volume.id, class, unrecorded_bytes)
                    .saturating_mul(100)
                    .div_ceil(limit_bytes.max(1))
            };
            max_used_percent = compute_percent(unrecorded.acknowledged_bytes).max(max_used_percent);
            // A reservation costs nothing and may last for seconds, so it counts only against heavy accounts.
            admitted_percents.push(compute_percent(unrecorded.admitted_bytes));
            is_overloaded |= load.is_overloaded;
        }
        // The mean favors the volumes whose other sealers have time to spare.
        let mean_percent =
            admitted_percents.iter().copied().fold(0, u64::saturating_add).div_ceil(admitted_percents.len() as u64);
        let admitted_percent = admitted_percents.into_iter().max().unwrap_or(0).midpoint(mean_percent);
        // Deals that wait for room in a block are sent again by their clients, and the repeats take room too.
        let deal_count = unrecorded.deal_count.saturating_mul(self.grown_volume_count.max(MIN_ACTIVE_VOLUMES) as u64);
        let block_percent = deal_count
            .saturating_mul(100)
            .div_ceil(tip.parameters().max_block_deals.saturating_mul(LIMIT_INTERVAL_COUNT));
        // A migration can outrun a sealer before that is late.
        let counts_admitted_bytes = is_overloaded || class == FileClass::Migrated;
        let min_percent =
            block_percent.max(sealing_wait_ms.saturating_mul(100).div_ceil(get_period_ms(tip).max(MIN_WAIT_LIMIT_MS)));
        let admitted_percent = min_percent.max(if counts_admitted_bytes { admitted_percent } else { 0 });
        let max_used_percent = min_percent.max(max_used_percent);
        let mut is_heavy = || {
            unrecorded.account_bytes > 0
                || self.heavy_account_ids.get_or_insert_with(|| list_heavy_accounts(tip)).contains(&deal.account_id)
        };
        let (scope, percent) = if admitted_percent > HEAVY_ACCOUNT_PERCENT && is_heavy() {
            (RetryScope::Account, admitted_percent)
        } else if max_used_percent >= 100 {
            (RetryScope::Volume, max_used_percent)
        } else {
            return Ok(());
        };
        let message = format!("the backlog of volume {} is at {percent}% of its limit", volume.id);
        Err(WireError::new_busy(scope, get_interval_ms(tip), message))
    }
}

impl MeasuredLimit {
    fn compute_current_bytes(&self, context: &Context) -> u64 {
        let doubling_ms = get_interval_ms(context.tip()).saturating_mul(DOUBLING_INTERVAL_COUNT).max(1);
        let scale =
            |bytes: u64| bytes.saturating_mul(context.now_ms.saturating_sub(self.time_ms)).div_ceil(doubling_ms);
        self.limit_bytes.saturating_add(scale(scale(self.limit_bytes)))
    }
}

impl SealerLoad {
    fn new(context: &Context, order: &[UploadVolume], sealer_id: OperatorId, measured: Option<&MeasuredLimit>) -> Self {
        let (tip, period, mut volume_bytes) = (
            context.tip(),
            RecentPeriod::new(&context.view, get_period_ms(context.tip())),
            <[BTreeMap<_, u64>; 2]>::default(),
        );
        for listed in order.iter().filter(|it| period.grown_ids.contains(&it.volume_id)) {
            if tip.get_volume(listed.volume_id).is_some_and(|volume| volume.list_sealer_ids().any(|id| id == sealer_id))
            {
                select_class(volume_bytes.each_mut(), listed.is_bulk).insert(listed.volume_id, 0);
            }
        }
        for volume in tip.list_waiting_volumes(sealer_id) {
            let is_bulk_volume = tip.is_bulk_volume(volume.id);
            for unsealed in list_unsealed_appends(volume, sealer_id) {
                let is_bulk = is_bulk_volume || tip.parameters().is_bulk_file(unsealed.mean_file_bytes);
                let cost_bytes = select_class(volume_bytes.each_mut(), is_bulk).entry(volume.id).or_default();
                *cost_bytes = cost_bytes.saturating_add(unsealed.cost_bytes);
            }
        }
        let bytes_per_ms = period.measure_bytes_per_ms(sealer_id).saturating_mul(4).max(INITIAL_LIMIT_BYTES_PER_MS);
        let normal_bytes = bytes_per_ms.saturating_mul(get_period_ms(tip));
        let limit_bytes = measured.map_or(u64::MAX, |it| it.compute_current_bytes(context)).min(normal_bytes);
        Self { volume_bytes, limit_bytes, is_overloaded: limit_bytes < normal_bytes }
    }

    fn estimate_used_bytes(&self, volume_id: VolumeId, class: FileClass, unrecorded_bytes: u64) -> u64 {
        let volume_bytes = select_class(self.volume_bytes.each_ref(), class != FileClass::Ordinary);
        let (own_bytes, volume_count) = (volume_bytes.get(&volume_id).copied(), volume_bytes.len() as u64);
        let scale = |bytes: u64| bytes.saturating_mul(volume_count.saturating_add(own_bytes.is_none().into()));
        let (own_bytes, total_bytes) =
            (own_bytes.unwrap_or(0), volume_bytes.values().copied().fold(0, u64::saturating_add));
        // The entry holders of the sealer's other volumes have probably admitted as much as this one.
        let add_unrecorded = |bytes: u64| bytes.saturating_add(scale(unrecorded_bytes));
        match (self.is_overloaded, class == FileClass::Bulk) {
            (false, false) => add_unrecorded(total_bytes),
            // One very large file keeps others only from its own volume.
            (false, true) => own_bytes,
            // Volumes share a sealer equally, so the one with the longest queue waits longest.
            (true, false) => add_unrecorded(total_bytes.max(scale(own_bytes))),
            // Bulk files get less than half of a busy sealer.
            (true, true) => add_unrecorded(total_bytes.max(scale(own_bytes))).saturating_mul(2),
        }
    }
}

fn get_period_ms(tip: &State) -> u64 {
    get_interval_ms(tip).saturating_mul(LIMIT_INTERVAL_COUNT)
}

/// Returns the most block intervals for which a small file has been waiting for the sealer's record.
fn measure_longest_wait(tip: &State, sealer_id: OperatorId) -> u64 {
    let measure_wait = |volume: &Volume| {
        let oldest = list_unsealed_appends(volume, sealer_id)
            .next()
            .filter(|it| !tip.parameters().is_bulk_file(it.mean_file_bytes))?;
        let extra_count = if volume.holder_ids().contains(&sealer_id) { 0 } else { STANDBY_INTERVAL_COUNT };
        let bulk_count = if tip.is_bulk_volume(volume.id) { BULK_INTERVAL_COUNT } else { 0 };
        count_waited_intervals(tip, oldest.append).checked_sub(extra_count.saturating_add(bulk_count))
    };
    tip.list_waiting_volumes(sealer_id).filter_map(measure_wait).max().unwrap_or(0)
}

/// Lists the accounts that have paid at least half of the mean for the unsaved deals of open volumes.
fn list_heavy_accounts(tip: &State) -> BTreeSet<AccountId> {
    let (mut charges, mut total) = (BTreeMap::<AccountId, Credits>::new(), 0u64);
    for (account_id, price) in tip.list_open_volumes().flat_map(|volume| &volume.appends).flat_map(|it| &it.charges) {
        let charge = charges.entry(*account_id).or_default();
        (*charge, total) = (charge.saturating_add(*price), total.saturating_add(*price));
    }
    let min_charge = (total / 2).checked_div(charges.len() as u64).unwrap_or(0);
    charges.into_iter().filter(|(_, charge)| *charge >= min_charge).map(|(account_id, _)| account_id).collect()
}
