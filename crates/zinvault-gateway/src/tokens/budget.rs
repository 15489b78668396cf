//! The monthly budgets of tokens. A request reserves its maximum price before anything is paid.
//!
//! The reservation of an upload is durable before its spool record is, and is settled before that record is released.
//! A start therefore takes over each reservation that has a record, and returns the others.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::Credits;

use super::budget_log::{Append, BudgetLog, Entry, Hold, Period, add_amount};

/// What all tokens of a gateway have spent or reserved.
pub(crate) struct Budgets {
    totals: Mutex<HashMap<Period, Credits>>,
    /// The gateway's limits on requests and on pending uploads bound this queue.
    append_sender: Sender<Append>,
    /// The holds of the last process that no spool record has claimed yet.
    recovered_holds: Mutex<HashMap<Hash, Hold>>,
}

/// Completes once an entry is durable.
pub(crate) struct PendingSync(oneshot::Receiver<io::Result<()>>);

impl PendingSync {
    pub async fn wait_until_durable(self) -> Result<(), WireError> {
        let result = self.0.await.map_err(io::Error::other).flatten();
        result.map_err(|error| {
            WireError::new(ErrorCode::Unavailable, format!("cannot record the token's budget: {error}"))
        })
    }
}

impl Budgets {
    pub fn open(data_directory: &Path) -> io::Result<Arc<Self>> {
        let (log, (append_sender, receiver)) = (BudgetLog::open(data_directory)?, std::sync::mpsc::channel());
        let (mut totals, holds) = (log.usage.settled.clone(), log.usage.holds.clone());
        holds.values().for_each(|hold| add_amount(&mut totals, &hold.period, hold.amount.into()));
        std::thread::Builder::new().name("budgets".into()).spawn(move || log.write_groups(&receiver))?;
        Ok(Arc::new(Self { totals: totals.into(), append_sender, recovered_holds: holds.into() }))
    }

    /// Returns what `token_id` has spent or reserved in this month.
    pub fn get_spent(&self, token_id: &str) -> Credits {
        self.totals.lock().get(&Period::new(token_id, get_current_time_ms())).copied().unwrap_or(0)
    }

    /// Reserves `amount`, unless that takes `token_id` above `limit` in the month of `time_ms`.
    pub fn try_reserve(
        self: &Arc<Self>,
        token_id: &str,
        limit: Credits,
        amount: Credits,
        time_ms: u64,
    ) -> Result<BudgetReservation, WireError> {
        let (period, mut totals) = (Period::new(token_id, time_ms), self.totals.lock());
        let remainder = limit.saturating_sub(totals.get(&period).copied().unwrap_or(0));
        if amount > remainder {
            let message = format!(
                "the request costs up to {amount} credits, but the token has {remainder} left of its budget of {limit} for {}",
                period.month
            );
            return Err(WireError::new(ErrorCode::BudgetExceeded, message));
        }
        add_amount(&mut totals, &period, amount.into());
        Ok(BudgetReservation {
            budgets: self.clone(),
            hold: Hold { period, amount, time_ms },
            key: None,
            is_kept: false,
        })
    }

    /// Takes over the reservation of the spool record with `metadata`, if it has one.
    pub fn resume_reservation(self: &Arc<Self>, metadata: &[u8]) -> Option<BudgetReservation> {
        let (key, hold) = self.recovered_holds.lock().remove_entry(&blake3::hash(metadata).into())?;
        Some(BudgetReservation { budgets: self.clone(), hold, key: Some(key), is_kept: true })
    }

    /// Returns the reservations of the last process whose uploads were never spooled, or have failed.
    pub fn cancel_unresumed_reservations(self: &Arc<Self>) {
        for (key, hold) in std::mem::take(&mut *self.recovered_holds.lock()) {
            drop(BudgetReservation { budgets: self.clone(), hold, key: Some(key), is_kept: false });
        }
    }

    fn append_entry(&self, entry: Entry) -> PendingSync {
        let (sender, receiver) = oneshot::channel();
        let _ = self.append_sender.send((entry, sender));
        PendingSync(receiver)
    }
}

/// A part of a budget. Dropping it returns that part, except after [`BudgetReservation::mark_spooled`].
pub(crate) struct BudgetReservation {
    budgets: Arc<Budgets>,
    hold: Hold,
    /// Set once the log has the hold.
    key: Option<Hash>,
    is_kept: bool,
}

impl BudgetReservation {
    pub fn get_time_ms(&self) -> u64 {
        self.hold.time_ms
    }

    /// Makes the reservation durable, for the spool record with `metadata`, which no other record may have.
    pub async fn persist_for_record(&mut self, metadata: &[u8]) -> Result<(), WireError> {
        let key = *self.key.insert(blake3::hash(metadata).into());
        self.budgets.append_entry(Entry::Held { key, hold: self.hold.clone() }).wait_until_durable().await
    }

    /// Keeps the reservation for the next start if it is dropped.
    pub fn mark_spooled(&mut self) {
        self.is_kept = true;
    }

    /// Replaces the reservation by `price`, at once in memory.
    pub fn settle_price(mut self, price: Credits) -> PendingSync {
        self.is_kept = true;
        let (Hold { period, amount, .. }, budgets) = (&self.hold, &self.budgets);
        add_amount(&mut budgets.totals.lock(), period, i128::from(price) - i128::from(*amount));
        budgets.append_entry(Entry::Spent { key: self.key, period: period.clone(), amount: price.into() })
    }

    /// Spends the reservation on `operation`, which has no spool record. It is refunded unless `is_paid` accepts the
    /// result. If the future is dropped or the gateway stops, the operation may take effect, so it stays spent.
    pub async fn pay_for<T>(
        self,
        operation: impl Future<Output = T>,
        is_paid: impl FnOnce(&T) -> bool,
    ) -> Result<T, WireError> {
        let (budgets, Hold { period, amount, .. }) = (self.budgets.clone(), self.hold.clone());
        let result = match self.settle_price(amount).wait_until_durable().await {
            Ok(()) => Ok(operation.await),
            Err(error) => Err(error),
        };
        if !result.as_ref().is_ok_and(is_paid) {
            add_amount(&mut budgets.totals.lock(), &period, -i128::from(amount));
            let refund = budgets.append_entry(Entry::Spent { key: None, period, amount: -i128::from(amount) });
            let _ = refund.wait_until_durable().await;
        }
        result
    }
}

impl Drop for BudgetReservation {
    fn drop(&mut self) {
        let Hold { period, amount, .. } = &self.hold;
        if !self.is_kept {
            add_amount(&mut self.budgets.totals.lock(), period, -i128::from(*amount));
            if self.key.is_some() {
                self.budgets.append_entry(Entry::Spent { key: self.key, period: period.clone(), amount: 0 });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_now(budgets: &Arc<Budgets>, amount: Credits) -> Result<BudgetReservation, WireError> {
        budgets.try_reserve("a", 100, amount, get_current_time_ms())
    }

    #[test]
    fn each_month_and_each_token_has_its_own_total() {
        const FEBRUARY_1970_MS: u64 = 31 * 24 * 3600 * 1000;
        let directory = tempfile::tempdir().unwrap();
        let budgets = Budgets::open(directory.path()).unwrap();
        let january_reservation = budgets.try_reserve("a", 100, 100, 0).unwrap();
        let error = budgets.try_reserve("a", 100, 1, FEBRUARY_1970_MS - 1).err().unwrap();
        assert_eq!(error.code, ErrorCode::BudgetExceeded);
        let _february_reservation = budgets.try_reserve("a", 100, 100, FEBRUARY_1970_MS).unwrap();
        assert!(budgets.try_reserve("b", 100, 100, 0).is_ok());
        drop(january_reservation);
        assert!(budgets.try_reserve("a", 100, 100, 0).is_ok());
        assert!(budgets.try_reserve("a", 100, 1, FEBRUARY_1970_MS).is_err());
    }

    #[tokio::test]
    async fn start_keeps_exactly_the_settled_and_the_spooled_amounts() {
        let directory = tempfile::tempdir().unwrap();
        let budgets = Budgets::open(directory.path()).unwrap();
        let mut reservations = Vec::new();
        for (metadata, amount) in [("settled", 40), ("spooled", 20), ("never spooled", 10)] {
            let mut reservation = reserve_now(&budgets, amount).unwrap();
            reservation.persist_for_record(metadata.as_bytes()).await.unwrap();
            reservation.mark_spooled();
            reservations.push(reservation);
        }
        reservations.remove(0).settle_price(4).wait_until_durable().await.unwrap();
        for (amount, is_paid) in [(1, true), (2, false)] {
            reserve_now(&budgets, amount).unwrap().pay_for(async {}, |()| is_paid).await.unwrap();
        }
        assert_eq!(budgets.get_spent("a"), 35);
        drop((reservations, budgets));

        let budgets = Budgets::open(directory.path()).unwrap();
        assert!(budgets.resume_reservation(b"settled").is_none());
        let reservation = budgets.resume_reservation(b"spooled").unwrap();
        budgets.cancel_unresumed_reservations();
        assert_eq!(budgets.get_spent("a"), 25);
        reservation.settle_price(19).wait_until_durable().await.unwrap();
        assert_eq!(Budgets::open(directory.path()).unwrap().get_spent("a"), 24);
    }

    #[tokio::test]
    async fn failed_write_runs_nothing_and_spends_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let (budgets, obstacle) = (Budgets::open(directory.path()).unwrap(), directory.path().join("budgets.log"));
        std::fs::create_dir(&obstacle).unwrap();
        let mut has_run = false;
        let result = reserve_now(&budgets, 60).unwrap().pay_for(async { has_run = true }, |()| true).await;
        assert_eq!((result.unwrap_err().code, has_run), (ErrorCode::Unavailable, false));
        std::fs::remove_dir(&obstacle).unwrap();
        reserve_now(&budgets, 70).unwrap().pay_for(async {}, |()| true).await.unwrap();
        assert_eq!(Budgets::open(directory.path()).unwrap().get_spent("a"), 70);
    }

    #[tokio::test]
    async fn log_stays_short() {
        let directory = tempfile::tempdir().unwrap();
        let budgets = Budgets::open(directory.path()).unwrap();
        let spend_credit = || budgets.try_reserve("a", Credits::MAX, 1, get_current_time_ms()).unwrap().settle_price(1);
        for _ in 0..30 {
            Vec::from_iter((0..1000).map(|_| spend_credit())).pop().unwrap().wait_until_durable().await.unwrap();
        }
        assert!(directory.path().join("budgets.log").metadata().unwrap().len() < 3 << 19);
        assert_eq!(Budgets::open(directory.path()).unwrap().get_spent("a"), 30_000);
    }
}
