//! Admission control: bounds what uploads occupy, and shares it fairly among accounts.
//!
//! An account may take more of a resource only while it holds less than what is free. One busy account thus stops at
//! half of a limit, two at a third each, and there is room left for an account that holds nothing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_ledger::ids::AccountId;
use zinvault_wire::{ErrorCode, WireError};

/// One bounded resource.
pub struct Quota {
    /// Names the resource in errors, in the plural.
    unit_name: &'static str,
    limit: u64,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    total: u64,
    by_account: HashMap<AccountId, u64>,
}

impl Usage {
    fn add_amount(&mut self, account_id: AccountId, amount: u64) {
        self.total += amount;
        *self.by_account.entry(account_id).or_default() += amount;
    }
}

/// An amount of a resource, which is returned on drop.
pub struct Reservation {
    quota: Arc<Quota>,
    account_id: AccountId,
    amount: u64,
}

impl Quota {
    /// Creates an unused resource.
    pub fn new(unit_name: &'static str, limit: u64) -> Arc<Self> {
        Arc::new(Self { unit_name, limit, usage: Mutex::default() })
    }

    /// Returns the amount that all accounts together may reserve.
    pub fn get_limit(&self) -> u64 {
        self.limit
    }

    /// Returns the amount in use.
    pub fn get_usage(&self) -> u64 {
        self.usage.lock().total
    }

    /// Reserves `amount`, or fails at once with [`ErrorCode::Busy`].
    pub fn try_reserve(self: &Arc<Self>, account_id: AccountId, amount: u64) -> Result<Reservation, WireError> {
        let mut reservation = Reservation { quota: self.clone(), account_id, amount: 0 };
        reservation.try_grow_to(amount)?;
        Ok(reservation)
    }

    /// Reserves `amount` whatever the limit, for an upload that was accepted before a restart.
    pub fn force_reserve(self: &Arc<Self>, account_id: AccountId, amount: u64) -> Reservation {
        self.usage.lock().add_amount(account_id, amount);
        Reservation { quota: self.clone(), account_id, amount }
    }
}

impl Reservation {
    /// Raises the reservation to at least `amount`.
    pub fn try_grow_to(&mut self, amount: u64) -> Result<(), WireError> {
        if amount <= self.amount {
            return Ok(());
        }
        let Quota { unit_name, limit, usage } = &*self.quota;
        let mut usage = usage.lock();
        let held_amount = usage.by_account.get(&self.account_id).map_or(0, |held| held - self.amount);
        let free_amount = limit.saturating_sub(usage.total - self.amount);
        if amount > free_amount || held_amount >= free_amount {
            let message = format!(
                "the server is busy: {} of at most {limit} {unit_name} are in use, {held_amount} by this account",
                usage.total
            );
            return Err(WireError::new(ErrorCode::Busy, message));
        }
        usage.add_amount(self.account_id, amount - self.amount);
        self.amount = amount;
        Ok(())
    }

    /// Returns whether the account could reserve `amount` beside this reservation.
    pub fn has_room_for(&self, amount: u64) -> bool {
        self.quota.try_reserve(self.account_id, amount).is_ok()
    }

    /// Lowers the reservation to at most `amount`.
    pub fn shrink_to(&mut self, amount: u64) {
        let (excess, mut usage) = (self.amount.saturating_sub(amount), self.quota.usage.lock());
        self.amount -= excess;
        usage.total -= excess;
        if let Entry::Occupied(mut entry) = usage.by_account.entry(self.account_id) {
            *entry.get_mut() -= excess;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_account_leaves_room_for_others() {
        let quota = Quota::new("uploads", 100);
        let reserve_all =
            |index| -> Vec<_> { std::iter::from_fn(|| quota.try_reserve(AccountId([index; 32]), 1).ok()).collect() };
        let (first, second) = (reserve_all(1), reserve_all(2));
        assert_eq!((first.len(), second.len()), (50, 25));
        drop((first, second));
        assert_eq!(quota.get_usage(), 0);
    }

    #[test]
    fn single_reservation_may_grow_to_the_limit() {
        let quota = Quota::new("bytes", 100);
        let mut reservation = quota.try_reserve(AccountId::ZERO, 60).unwrap();
        reservation.try_grow_to(100).unwrap();
        assert_eq!(reservation.try_grow_to(101).unwrap_err().code, ErrorCode::Busy);
        assert_eq!(quota.get_usage(), 100);
    }
}
