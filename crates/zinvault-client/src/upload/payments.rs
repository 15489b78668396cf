//! Counts the payments that a client has in progress, so that none of them takes the credits of a group of deals, and
//! none is sent that the balance covers only without the others.
//!
//! The ledger's [reservations](zinvault_ledger::reservation) do the same between processes, from a group's first
//! recorded deal on.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use zinvault_ledger::account::Account;
use zinvault_ledger::ids::{AccountId, Credits, Height};
use zinvault_ledger::reservation::{ReservationId, ReservationTag};

use super::funds::check_account_key;
use crate::chain::{LightClient, MAX_STATE_LAG_BLOCKS, StateOrigin};
use crate::wire::{ErrorCode, WireError};
use crate::{AccountKey, Client, ClientError};

/// The wait for the nearest node's state, which can admit a payment but not refuse one.
const NEAR_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The balance is read again at this interval while the result depends on other payments.
const RECHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A single deal waits this long for the groups whose credits it might take.
const MAX_WAIT_TIME_UNITS: u32 = 6;

/// The payments of one account. The sums only grow, so that a balance can be related to the time of its read.
#[derive(Debug, Default)]
struct PaymentTotals {
    started_credits: u128,
    finished_credits: u128,
    /// The part of the unfinished credits that belongs to groups.
    group_credits: u128,
    /// The value up to which `started_credits` may grow according to the last read.
    credit_limit: u128,
    /// Whether the estimate of the balance has ever run out.
    has_low_balance: bool,
    /// The state of this block shows all finished payments.
    min_height: Height,
}

impl PaymentTotals {
    /// Counts a payment of `price` if the last read covers it. A single deal needs that only beside a group,
    /// or with a low balance.
    fn try_start(&mut self, price: Credits, is_group: bool) -> bool {
        let started_credits = self.started_credits + u128::from(price);
        if started_credits > self.credit_limit && (is_group || self.group_credits > 0 || self.has_low_balance) {
            return false;
        }
        self.started_credits = started_credits;
        self.group_credits += if is_group { price.into() } else { 0 };
        true
    }
}

#[derive(Default)]
pub(crate) struct Payments(Mutex<HashMap<AccountId, Arc<Mutex<PaymentTotals>>>>);

impl Payments {
    fn get_totals(&self, account_id: AccountId) -> Arc<Mutex<PaymentTotals>> {
        self.0.lock().entry(account_id).or_default().clone()
    }

    /// Call it before a read of the balance. The result takes that read's height and available credits, and from then on
    /// limits single deals too.
    pub(super) fn prepare_limit(&self, account_id: AccountId) -> impl FnOnce(Height, Credits) + use<> {
        let totals = self.get_totals(account_id);
        let PaymentTotals { finished_credits, min_height, .. } = *totals.lock();
        move |height, available| {
            if height >= min_height {
                let mut totals = totals.lock();
                (totals.credit_limit, totals.has_low_balance) = (finished_credits + u128::from(available), true);
            }
        }
    }

    /// Returns the price of the account's unfinished groups.
    pub(super) fn get_group_credits(&self, account_id: AccountId) -> Credits {
        self.get_totals(account_id).lock().group_credits.try_into().unwrap_or(Credits::MAX)
    }
}

/// A payment that counts as in progress until it is dropped.
pub(super) struct Payment {
    totals: Arc<Mutex<PaymentTotals>>,
    light_client: Arc<LightClient>,
    price: Credits,
    is_group: bool,
}

impl Drop for Payment {
    fn drop(&mut self) {
        let (height, mut totals) = (self.light_client.get_finalized_height(), self.totals.lock());
        totals.finished_credits += u128::from(self.price);
        totals.group_credits -= if self.is_group { self.price.into() } else { 0 };
        totals.min_height = totals.min_height.max(height.saturating_sub(MAX_STATE_LAG_BLOCKS));
    }
}

/// The price of a group of deals, which this client's other uploads leave alone until it is dropped.
pub struct CreditReservation {
    /// The value of [`UploadRequest::reservation`](super::UploadRequest::reservation) for the group's deals.
    pub tag: ReservationTag,
    _payment: Payment,
}

/// Builds the refusal of a payment of `price`, for which `account` has `available` credits.
pub(super) fn build_balance_error(
    account_id: AccountId,
    balance: Credits,
    available: Credits,
    price: Credits,
) -> WireError {
    let reserved = match balance - available {
        0 => String::new(),
        credits => format!(", of which {credits} are reserved for unfinished bundles"),
    };
    let message =
        format!("account {account_id} has a balance of {balance} credits{reserved}, below the price of {price}");
    WireError::new(ErrorCode::InsufficientBalance, message)
}

impl Client {
    /// Reserves `price` for the deals of the group `id`, or refuses it.
    ///
    /// It waits while the result depends on this client's other uploads. It fails with [`ClientError::Unavailable`] if
    /// a read of the balance takes longer than `read_timeout`.
    pub async fn reserve_credits(
        &self,
        account: &AccountKey,
        id: ReservationId,
        price: Credits,
        read_timeout: Duration,
    ) -> Result<CreditReservation, ClientError> {
        let payment = self.wait_for_payment(account, Some(id), price, read_timeout).await?;
        self.reduce_balance_estimate(account, price);
        Ok(CreditReservation { tag: ReservationTag { id, total_price: price }, _payment: payment })
    }

    /// Starts a payment of `price` without any I/O, unless it may take the credits of other payments.
    pub(super) fn try_start_payment(&self, account_id: AccountId, price: Credits, is_group: bool) -> Option<Payment> {
        let totals = self.sender.payments.get_totals(account_id);
        let is_started = totals.lock().try_start(price, is_group);
        is_started.then(|| Payment { totals, light_client: self.light_client.clone(), price, is_group })
    }

    /// Starts the payment of a single deal, for which [`Self::try_start_payment`] has failed.
    pub(super) async fn start_contended_payment(
        &self,
        account: &AccountKey,
        price: Credits,
    ) -> Result<Payment, WireError> {
        let (timeout, mut last_height) =
            (MAX_WAIT_TIME_UNITS * self.network().time_unit(), self.get_finalized_height());
        loop {
            match tokio::time::timeout(timeout, self.wait_for_payment(account, None, price, Duration::MAX)).await {
                Ok(Ok(payment)) => return Ok(payment),
                Ok(Err(ClientError::Refused(refusal))) => return Err(refusal),
                Ok(Err(_)) => tokio::time::sleep(RECHECK_INTERVAL).await,
                // An outage refuses nothing.
                Err(_) if std::mem::replace(&mut last_height, self.get_finalized_height()) == last_height => {}
                // The other deals may still fail, so the ledger decides.
                Err(_) if self.sender.payments.get_group_credits(account.id) == 0 => {
                    self.sender.payments.get_totals(account.id).lock().has_low_balance = false;
                    if let Some(payment) = self.try_start_payment(account.id, price, false) {
                        return Ok(payment);
                    }
                }
                Err(_) => {
                    let (account_id, credits) = (account.id, self.sender.payments.get_group_credits(account.id));
                    let message = format!(
                        "account {account_id} cannot pay the price of {price} beside the {credits} credits that are \
                         reserved for unfinished bundles"
                    );
                    return Err(WireError::new(ErrorCode::InsufficientBalance, message));
                }
            }
        }
    }

    async fn wait_for_payment(
        &self,
        account: &AccountKey,
        group_id: Option<ReservationId>,
        price: Credits,
        read_timeout: Duration,
    ) -> Result<Payment, ClientError> {
        let (totals, key) = (self.sender.payments.get_totals(account.id), account.keyring.public_key());
        let mut is_confirmed = false;
        loop {
            let (finished_credits, min_height) = {
                let totals = totals.lock();
                (totals.finished_credits, totals.min_height)
            };
            let read = match is_confirmed {
                true => tokio::time::timeout(read_timeout, self.state.accounts.run_query(account.id)).await,
                false => {
                    tokio::time::timeout(NEAR_READ_TIMEOUT, self.state.unconfirmed_accounts.run_query(account.id)).await
                }
            };
            let build_timeout_error = |_| ClientError::Unavailable(format!("cannot read account {}", account.id));
            let may_refuse = std::mem::replace(&mut is_confirmed, true);
            let (StateOrigin { height, tick }, entry) = match read.map_err(build_timeout_error).flatten() {
                Err(_) if !may_refuse => continue,
                result => result?,
            };
            let entry = entry.unwrap_or_else(|| Account::new(key));
            let available = entry.compute_available_credits(group_id, tick);
            if height >= min_height && entry.key == key {
                totals.lock().credit_limit = finished_credits + u128::from(available);
                if let Some(payment) = self.try_start_payment(account.id, price, group_id.is_some()) {
                    return Ok(payment);
                }
            }
            if may_refuse {
                check_account_key(account, &entry).map_err(ClientError::Refused)?;
                let has_other_payments = totals.lock().started_credits > finished_credits;
                if price > entry.balance || price > available && !has_other_payments {
                    return Err(ClientError::Refused(build_balance_error(account.id, entry.balance, available, price)));
                }
                tokio::time::sleep(RECHECK_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn single_deal_is_limited_only_beside_a_group_or_with_a_low_balance() {
        let mut totals = PaymentTotals { credit_limit: 100, ..PaymentTotals::default() };
        assert!(totals.try_start(30, false));
        assert!(!totals.try_start(71, true));
        assert!(totals.try_start(60, true));
        assert!(!totals.try_start(11, false));
        assert!(totals.try_start(10, false));
        totals.group_credits = 0;
        assert!(totals.try_start(1_000, false));
        totals.has_low_balance = true;
        assert!(!totals.try_start(1, false));
    }
}
