//! Admission control: a holder acknowledges only what its accounts can pay and what it can store and seal in time.
//!
//! Files have two classes with a budget each. Ordinary files are limited to what the holder declares that it seals in one
//! admission window. *Bulk* files, and all files of bulk volumes, may take several windows. Within a class, an account
//! may reserve a multiple of the capacity that is still free, so a busy account always leaves room for a new one.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, Credits, DealId, Height, OperatorId, Tick, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::DEAL_OVERHEAD_BYTES;

use crate::backlog::list_unsealed_appends;

/// An account alone can reserve 8/9 of a budget, and each of `n` busy accounts 8/(8n + 1).
const ACCOUNT_SHARE_FACTOR: u64 = 8;
/// The bulk budget, in admission windows. One bulk file or volume counts for at most one window.
const BULK_WINDOW_COUNT: u64 = 8;
/// On slow links the window is this many round trips, since a deal counts against it for three or four.
const MIN_WINDOW_ROUND_TRIPS: u64 = 6;
/// An acknowledged deal that is not recorded within these many ticks probably lacks another holder's acknowledgement.
const RESERVATION_LIFETIME_TICKS: u64 = 3;
/// A deal is *delayed* if the block that records it is at least this many round trips after its acknowledgement.
const DELAYED_ROUND_TRIP_COUNT: u64 = 8;

/// Finds the greatest height at which a deal was acknowledged that is delayed if the tip records it.
pub(crate) fn find_max_delayed_height(state: &State) -> Option<Height> {
    state.height().checked_sub(state.pace().count_blocks(DELAYED_ROUND_TRIP_COUNT))
}

/// Computes what an operator seals in one admission window at its declared rate.
pub(crate) fn compute_window_bytes(state: &State, operator_id: &OperatorId) -> u64 {
    let window_ms = (state.parameters().time_unit_ms() / 5).saturating_mul(3);
    let window_ms = window_ms.max(state.pace().round_trip_ms.saturating_mul(MIN_WINDOW_ROUND_TRIPS));
    state.get_operator(operator_id).map_or(0, |it| (it.get_sealing_rate() / 1000).saturating_mul(window_ms))
}

/// Why a holder refuses a deal that the ledger would accept.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    #[error("the balance is {balance} credits, below the price of {price} plus {pending_price} for pending uploads")]
    PendingCharges { balance: Credits, price: Credits, pending_price: Credits },
    #[error("the operator has {used_bytes} bytes to seal, and its limit is {budget_bytes}")]
    SealingBacklog { used_bytes: u64, budget_bytes: u64 },
    #[error("the account has {account_bytes} bytes pending at this operator, and its share is {share_bytes}")]
    AccountShare { account_bytes: u64, share_bytes: u64 },
    #[error("the operator's disk is full: pending uploads need {required_bytes} bytes, and {free_bytes} are free")]
    DiskFull { required_bytes: u64, free_bytes: u64 },
}

/// What a holder can take on top of one tip. Arrays are indexed by class: ordinary, then bulk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Capacity {
    /// Larger files use the bulk budget.
    pub bulk_threshold: u64,
    pub budget_bytes: [u64; 2],
    /// The part of each budget that recorded deals use.
    pub backlog_bytes: [u64; 2],
    /// The disk space that recorded deals and assigned repairs will take.
    pub unsealed_bytes: u64,
    pub free_disk_bytes: u64,
}

impl Capacity {
    /// Computes the capacity of a holder with unlimited disk space.
    pub fn new(state: &State, operator_id: &OperatorId) -> Self {
        let Some(operator) = state.get_operator(operator_id) else { return Self::default() };
        let (window_bytes, mut backlog_bytes) = (compute_window_bytes(state, operator_id), [0u64, 0]);
        for volume in state.list_waiting_volumes(*operator_id) {
            let (mut volume_bytes, is_bulk_volume) = (0u64, state.is_bulk_volume(volume.id));
            for unsealed in list_unsealed_appends(volume, *operator_id) {
                volume_bytes = volume_bytes.saturating_add(unsealed.cost_bytes);
                // A bulk file must not exhaust the ordinary budget.
                if !is_bulk_volume && !state.parameters().is_bulk_file(unsealed.mean_file_bytes) {
                    backlog_bytes[0] = backlog_bytes[0].saturating_add(unsealed.cost_bytes);
                }
            }
            backlog_bytes[1] = backlog_bytes[1].saturating_add(volume_bytes.min(window_bytes));
        }
        Self {
            bulk_threshold: state.parameters().get_bulk_threshold(),
            budget_bytes: [window_bytes, window_bytes.saturating_mul(BULK_WINDOW_COUNT)],
            backlog_bytes,
            unsealed_bytes: operator.usage.backlog_bytes,
            free_disk_bytes: u64::MAX,
        }
    }

    /// Gives an entry holder half of each budget, and a co-holder twice the budget. A co-holder serves several entry
    /// holders, and its refusal wastes bytes that have already been sent.
    pub fn scale_for_role(self, is_entry_holder: bool) -> Self {
        let half_count = if is_entry_holder { 1 } else { 4 };
        Self { budget_bytes: self.budget_bytes.map(|bytes| bytes.saturating_mul(half_count) / 2), ..self }
    }
}

pub(crate) fn select_class<T>([ordinary, bulk]: [T; 2], is_bulk: bool) -> T {
    if is_bulk { bulk } else { ordinary }
}

#[derive(Debug)]
struct Reservation {
    deal: Deal,
    price: Credits,
    is_bulk: bool,
    cost_bytes: u64,
    transfer_count: u32,
    /// The tip's tick and height at the last acknowledgement.
    acknowledged_at: Option<(Tick, Height)>,
    /// Set once this operator has admitted the deal as an entry holder.
    volume_id: Option<VolumeId>,
}

/// Sums over reservations.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Totals {
    deal_count: u64,
    price: Credits,
    size: u64,
    cost_bytes: [u64; 2],
    acknowledged_bytes: [u64; 2],
}

/// A volume's deals that no block has recorded.
#[derive(Debug, Clone, Copy)]
pub struct UnrecordedDeals {
    /// Of both classes.
    pub deal_count: u64,
    pub admitted_bytes: u64,
    /// The part that the holders have acknowledged.
    pub acknowledged_bytes: u64,
    /// What the asking account has reserved at this holder, in any volume and beside the deal that it asks for.
    pub account_bytes: u64,
}

impl Totals {
    fn combine_with(&mut self, reservation: &Reservation, operation: fn(u64, u64) -> u64) {
        self.deal_count = operation(self.deal_count, 1);
        self.price = operation(self.price, reservation.price);
        self.size = operation(self.size, reservation.deal.size);
        let cost_bytes = select_class(self.cost_bytes.each_mut(), reservation.is_bulk);
        *cost_bytes = operation(*cost_bytes, reservation.cost_bytes);
        if reservation.acknowledged_at.is_some() {
            let acknowledged_bytes = select_class(self.acknowledged_bytes.each_mut(), reservation.is_bulk);
            *acknowledged_bytes = operation(*acknowledged_bytes, reservation.cost_bytes);
        }
    }
}

/// The deals that a holder is receiving or has acknowledged, and that no block has recorded yet.
#[derive(Debug, Default)]
pub struct ReservationTable {
    reservations: BTreeMap<DealId, Reservation>,
    account_totals: BTreeMap<AccountId, Totals>,
    volume_totals: BTreeMap<VolumeId, Totals>,
    totals: Totals,
}

impl ReservationTable {
    /// Starts a transfer of `deal`, whose account has `balance` on the ledger. Transfers of one deal share a reservation.
    pub fn reserve_deal(
        &mut self,
        deal: &Deal,
        price: Credits,
        balance: Credits,
        capacity: &Capacity,
    ) -> Result<DealId, AdmissionError> {
        let deal_id = deal.compute_id();
        let is_bulk = deal.size > capacity.bulk_threshold;
        let cost_bytes = deal.body_length().saturating_add(DEAL_OVERHEAD_BYTES).min(capacity.budget_bytes[0]);
        let mut reservation = Reservation {
            deal: *deal,
            price,
            is_bulk,
            cost_bytes,
            transfer_count: 1,
            acknowledged_at: None,
            volume_id: None,
        };
        // The id does not cover the size, so only a deal of the same size is a retry.
        if self.reservations.get(&deal_id).is_none_or(|existing| existing.deal.body_length() != deal.body_length()) {
            self.check_limits(&reservation, balance, capacity)?;
        }
        if let Some(existing) = self.remove_reservation(&deal_id) {
            let (transfer_count, acknowledged_at, volume_id) =
                (existing.transfer_count.saturating_add(1), existing.acknowledged_at, existing.volume_id);
            let larger = std::cmp::max_by_key(existing, reservation, |reservation| reservation.deal.body_length());
            reservation = Reservation { transfer_count, acknowledged_at, volume_id, ..larger };
        }
        self.update_totals(&reservation, u64::wrapping_add);
        self.reservations.insert(deal_id, reservation);
        Ok(deal_id)
    }

    /// Counts the reserved deal for `volume_id`, whose entry holder this operator is.
    pub fn assign_volume(&mut self, deal_id: &DealId, volume_id: VolumeId) {
        self.update_reservation(deal_id, |reservation| reservation.volume_id = Some(volume_id));
    }

    /// Returns the cost of the deals of one class that are assigned to `volume_id`. `deal` is the one to be admitted.
    pub fn get_volume_bytes(&self, volume_id: VolumeId, deal: &Deal, is_bulk: bool) -> UnrecordedDeals {
        let totals = self.volume_totals.get(&volume_id).copied().unwrap_or_default();
        let account_bytes =
            self.account_totals.get(&deal.account_id).map_or(0, |it| select_class(it.cost_bytes, is_bulk));
        UnrecordedDeals {
            account_bytes: account_bytes.saturating_sub(deal.body_length().saturating_add(DEAL_OVERHEAD_BYTES)),
            deal_count: totals.deal_count,
            admitted_bytes: select_class(totals.cost_bytes, is_bulk),
            acknowledged_bytes: select_class(totals.acknowledged_bytes, is_bulk),
        }
    }

    /// Keeps the reservation after its transfers have ended. `tick` and `height` are those of the tip.
    pub fn mark_acknowledged(&mut self, deal_id: &DealId, tick: Tick, height: Height) {
        self.update_reservation(deal_id, |reservation| reservation.acknowledged_at = Some((tick, height)));
    }

    /// Returns whether the deal is in transfer, or is acknowledged and not yet recorded.
    pub fn is_empty(&self) -> bool {
        self.reservations.is_empty()
    }

    pub fn is_reserved(&self, deal_id: &DealId) -> bool {
        self.reservations.contains_key(deal_id)
    }

    /// Ends a transfer that [`Self::reserve_deal`] started.
    pub fn finish_transfer(&mut self, deal_id: &DealId) {
        let Some(reservation) = self.reservations.get_mut(deal_id) else { return };
        reservation.transfer_count = reservation.transfer_count.saturating_sub(1);
        if reservation.transfer_count == 0 && reservation.acknowledged_at.is_none() {
            self.remove_reservation(deal_id);
        }
    }

    /// Releases, at a new tip, the deals that are stale or that `is_settled` reports as recorded or invalid.
    ///
    /// Returns the assigned volumes whose settled deals were all delayed. One account's deals thus cannot mark a busy one.
    pub fn release_settled_deals(
        &mut self,
        tick: Tick,
        max_delayed_height: Option<Height>,
        is_settled: impl Fn(&Deal) -> bool,
    ) -> BTreeSet<VolumeId> {
        let mut are_all_delayed = BTreeMap::new();
        let should_release = |_: &DealId, reservation: &mut Reservation| {
            if !is_settled(&reservation.deal) {
                let is_stale = |(start_tick, _)| tick.saturating_sub(start_tick) >= RESERVATION_LIFETIME_TICKS;
                return reservation.transfer_count == 0 && reservation.acknowledged_at.is_some_and(is_stale);
            }
            if let Some((volume_id, (_, start_height))) = reservation.volume_id.zip(reservation.acknowledged_at) {
                *are_all_delayed.entry(volume_id).or_insert(true) &= Some(start_height) <= max_delayed_height;
            }
            true
        };
        for (_, reservation) in self.reservations.extract_if(.., should_release).collect::<Vec<_>>() {
            self.update_totals(&reservation, u64::wrapping_sub);
        }
        are_all_delayed.into_iter().filter_map(|(volume_id, is_delayed)| is_delayed.then_some(volume_id)).collect()
    }

    fn check_limits(&self, new: &Reservation, balance: Credits, capacity: &Capacity) -> Result<(), AdmissionError> {
        let account = self.account_totals.get(&new.deal.account_id).copied().unwrap_or_default();
        if account.price.saturating_add(new.price) > balance {
            return Err(AdmissionError::PendingCharges { balance, price: new.price, pending_price: account.price });
        }
        // A file is on disk twice until its seal is final: staged and sealed.
        let required_bytes =
            self.totals.size.saturating_add(new.deal.size).saturating_mul(2).saturating_add(capacity.unsealed_bytes);
        if required_bytes >= capacity.free_disk_bytes {
            return Err(AdmissionError::DiskFull { required_bytes, free_bytes: capacity.free_disk_bytes });
        }
        let budget_bytes = select_class(capacity.budget_bytes, new.is_bulk);
        let used_bytes = select_class(capacity.backlog_bytes, new.is_bulk)
            .saturating_add(select_class(self.totals.cost_bytes, new.is_bulk));
        if used_bytes >= budget_bytes {
            return Err(AdmissionError::SealingBacklog { used_bytes, budget_bytes });
        }
        let account_bytes = select_class(account.cost_bytes, new.is_bulk);
        let share_bytes = budget_bytes.saturating_sub(used_bytes).saturating_mul(ACCOUNT_SHARE_FACTOR);
        if account_bytes >= share_bytes {
            return Err(AdmissionError::AccountShare { account_bytes, share_bytes });
        }
        Ok(())
    }

    fn update_reservation(&mut self, deal_id: &DealId, update: impl FnOnce(&mut Reservation)) {
        if let Some(mut reservation) = self.remove_reservation(deal_id) {
            update(&mut reservation);
            self.update_totals(&reservation, u64::wrapping_add);
            self.reservations.insert(*deal_id, reservation);
        }
    }

    fn remove_reservation(&mut self, deal_id: &DealId) -> Option<Reservation> {
        self.reservations.remove(deal_id).inspect(|reservation| self.update_totals(reservation, u64::wrapping_sub))
    }

    fn update_totals(&mut self, reservation: &Reservation, operation: fn(u64, u64) -> u64) {
        self.totals.combine_with(reservation, operation);
        update_entry(&mut self.account_totals, reservation.deal.account_id, reservation, operation);
        if let Some(volume_id) = reservation.volume_id {
            update_entry(&mut self.volume_totals, volume_id, reservation, operation);
        }
    }
}

fn update_entry<K: Ord + Copy>(
    map: &mut BTreeMap<K, Totals>,
    key: K,
    reservation: &Reservation,
    operation: fn(u64, u64) -> u64,
) {
    let totals = map.entry(key).or_default();
    totals.combine_with(reservation, operation);
    if *totals == Totals::default() {
        map.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use zinvault_seal::Hash;

    use super::*;

    const FILE_SIZE: u64 = 10_000 - DEAL_OVERHEAD_BYTES;
    const CAPACITY: Capacity = Capacity {
        bulk_threshold: 1 << 20,
        budget_bytes: [900_000, 7_200_000],
        backlog_bytes: [0, 0],
        unsealed_bytes: 0,
        free_disk_bytes: u64::MAX,
    };

    fn build_deal(account_index: u8, sequence: u32, size: u64) -> Deal {
        let account_id = AccountId([account_index; 32]);
        Deal {
            account_id,
            file_id: Hash::ZERO,
            sha256: Hash::ZERO,
            size,
            sequence,
            expiry_tick: 100,
            catalog_entry: None,
            reservation: None,
        }
    }

    fn reserve_until_refused(table: &mut ReservationTable, account_index: u8, size: u64) -> usize {
        let mut reserve_deal =
            |sequence| table.reserve_deal(&build_deal(account_index, sequence, size), 0, 0, &CAPACITY);
        (0..).take_while(|sequence| reserve_deal(*sequence).is_ok()).count()
    }

    #[test]
    fn a_busy_account_leaves_room_for_others_and_the_total_is_bounded() {
        let mut table = ReservationTable::default();
        let counts = [0, 1, 2, 3].map(|account_index| reserve_until_refused(&mut table, account_index, FILE_SIZE));
        assert_eq!(counts, [80, 9, 1, 0]);
    }

    #[test]
    fn bulk_files_do_not_use_the_ordinary_budget() {
        let mut table = ReservationTable::default();
        assert_eq!(reserve_until_refused(&mut table, 0, 16 << 30), BULK_WINDOW_COUNT as usize);
        assert_eq!(reserve_until_refused(&mut table, 1, FILE_SIZE), 80);
    }

    #[test]
    fn pending_deals_count_against_the_balance_once() {
        let mut table = ReservationTable::default();
        let [first, second] = [0, 1].map(|sequence| build_deal(0, sequence, FILE_SIZE));
        let deal_id = table.reserve_deal(&first, 60, 100, &CAPACITY).unwrap();
        assert_eq!(table.reserve_deal(&Deal { expiry_tick: 101, ..first }, 60, 100, &CAPACITY), Ok(deal_id));
        let expected = Err(AdmissionError::PendingCharges { balance: 100, price: 60, pending_price: 60 });
        table.finish_transfer(&deal_id);
        assert_eq!(table.reserve_deal(&second, 60, 100, &CAPACITY), expected);
        table.finish_transfer(&deal_id);
        assert!(table.reserve_deal(&second, 60, 100, &CAPACITY).is_ok());
    }

    #[test]
    fn acknowledged_deals_are_released_when_recorded_or_stale() {
        let mut table = ReservationTable::default();
        for sequence in 0..2 {
            let deal_id = table.reserve_deal(&build_deal(0, sequence, FILE_SIZE), 1, 2, &CAPACITY).unwrap();
            table.mark_acknowledged(&deal_id, 10, 0);
            table.finish_transfer(&deal_id);
        }
        table.release_settled_deals(11, None, |deal| deal.sequence == 0);
        assert_eq!(table.totals.size, FILE_SIZE);
        table.release_settled_deals(10 + RESERVATION_LIFETIME_TICKS, None, |_| false);
        assert_eq!((table.totals, table.account_totals.len()), (Totals::default(), 0));
    }

    #[test]
    fn disk_space_must_suffice_for_the_staged_and_the_sealed_copy() {
        let capacity = Capacity { unsealed_bytes: 500, free_disk_bytes: 2500, ..CAPACITY };
        let reserve_deal = |size| ReservationTable::default().reserve_deal(&build_deal(0, 0, size), 0, 0, &capacity);
        assert!(reserve_deal(999).is_ok());
        assert_eq!(reserve_deal(1000), Err(AdmissionError::DiskFull { required_bytes: 2500, free_bytes: 2500 }));
    }
}
