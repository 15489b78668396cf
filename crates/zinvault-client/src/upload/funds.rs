//! Refuses an upload that its account provably cannot pay for, before a deal is signed.
//!
//! An operator's refusal is certain only once the deal has expired, which takes minutes.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use zinvault_ledger::account::Account;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{AccountId, Credits};

use super::payments::build_balance_error;
use crate::wire::{ErrorCode, WireError};
use crate::{AccountKey, Client, ClientError};

/// After this time an upload goes on unchecked. The holders and the ledger check the balance in any case.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// For each account and key, the last proven balance less the prices that have been checked since.
#[derive(Default)]
pub(crate) struct BalanceEstimates(Mutex<HashMap<(AccountId, PublicKey), Credits>>);

/// Fails unless `account` has the key of its `entry` on the ledger.
pub(super) fn check_account_key(account: &AccountKey, entry: &Account) -> Result<(), WireError> {
    if entry.key != account.keyring.public_key() {
        let message = format!("the deal is not signed by {}, the key of account {}", entry.key, account.id);
        return Err(WireError::new(ErrorCode::BadSignature, message));
    }
    Ok(())
}

impl Client {
    /// Fails if a final state shows that `account` cannot sign or pay for a file of `size` bytes. The network is asked
    /// only if the estimated balance is short.
    pub async fn check_funds(&self, account: &AccountKey, size: u64) -> Result<(), WireError> {
        self.check_price(account, self.network().compute_price(size)).await
    }

    /// Like [`Client::check_price`], without relying on the estimate, which misses other processes' payments.
    pub async fn check_price_now(&self, account: &AccountKey, price: Credits) -> Result<(), WireError> {
        self.sender.balance_estimates.0.lock().insert((account.id, account.keyring.public_key()), 0);
        tokio::time::timeout(CHECK_TIMEOUT, Box::pin(self.check_current_balance(account, price)))
            .await
            .unwrap_or(Ok(()))
    }

    /// Gives `account` an estimate if it has none. That takes one round trip to a near node, whose state may be a time
    /// unit old. It suffices for accepting an upload, but not for refusing one.
    pub(super) async fn prefetch_balance(&self, account: &AccountKey) {
        let (estimates, key) = (&self.sender.balance_estimates.0, account.keyring.public_key());
        if !estimates.lock().contains_key(&(account.id, key)) {
            let read = tokio::time::timeout(PREFETCH_TIMEOUT, self.state.unconfirmed_accounts.run_query(account.id));
            let entry = read.await.ok().and_then(|result| result.ok()?.1).filter(|entry| entry.key == key);
            estimates.lock().entry((account.id, key)).or_insert(entry.map_or(0, |entry| entry.balance));
        }
    }

    /// Like [`Client::check_funds`], for a payment of `price`.
    pub async fn check_price(&self, account: &AccountKey, price: Credits) -> Result<(), WireError> {
        Box::pin(self.prefetch_balance(account)).await;
        let key = (account.id, account.keyring.public_key());
        if let Some(estimate) = self.sender.balance_estimates.0.lock().get_mut(&key).filter(|it| **it >= price) {
            *estimate -= price;
            return Ok(());
        }
        self.check_price_now(account, price).await
    }

    pub(super) fn reduce_balance_estimate(&self, account: &AccountKey, price: Credits) {
        let mut estimates = self.sender.balance_estimates.0.lock();
        let estimate = estimates.entry((account.id, account.keyring.public_key())).or_default();
        *estimate = estimate.saturating_sub(price);
    }

    async fn check_current_balance(&self, account: &AccountKey, price: Credits) -> Result<(), WireError> {
        let (account_id, key) = (account.id, account.keyring.public_key());
        let estimates = &self.sender.balance_estimates.0;
        let set_limit = self.sender.payments.prepare_limit(account_id);
        let Ok((origin, entry)) = self.state.accounts.run_query(account_id).await else { return Ok(()) };
        let entry = entry.unwrap_or_else(|| Account::new(key));
        check_account_key(account, &entry)?;
        let available = entry.compute_available_credits(None, origin.tick);
        set_limit(origin.height, available);
        if let Some(remainder) = available.checked_sub(price) {
            let group_credits = self.sender.payments.get_group_credits(account_id);
            estimates.lock().insert((account_id, key), remainder.saturating_sub(group_credits));
            return Ok(());
        }
        if let Err(ClientError::Refused(refusal)) = self.check_account_id(account).await {
            return Err(refusal);
        }
        Err(build_balance_error(account_id, entry.balance, available, price))
    }
}
