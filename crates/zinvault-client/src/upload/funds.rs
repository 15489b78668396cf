//! Refuses an upload that its account provably cannot pay for, before a deal is signed.
//!
//! An operator's refusal is certain only once the deal has expired, which takes minutes.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{AccountId, Credits};

use crate::wire::{ErrorCode, WireError};
use crate::{AccountKey, Client, ClientError};

/// After this time an upload goes on unchecked. The holders and the ledger check the balance in any case.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// For each account and key, the last proven balance less the prices that have been checked since.
#[derive(Default)]
pub(crate) struct BalanceEstimates(Mutex<HashMap<(AccountId, PublicKey), Credits>>);

impl Client {
    /// Fails if a final state shows that `account` cannot sign or pay for a file of `size` bytes. The network is asked
    /// only if the estimated balance is short.
    pub async fn check_funds(&self, account: &AccountKey, size: u64) -> Result<(), WireError> {
        self.check_price(account, self.network().compute_price(size)).await
    }

    /// Like [`Client::check_price`], without relying on the estimate, which misses other processes' payments.
    pub async fn check_price_now(&self, account: &AccountKey, price: Credits) -> Result<(), WireError> {
        self.sender.balance_estimates.0.lock().remove(&(account.id, account.keyring.public_key()));
        self.check_price(account, price).await
    }

    /// Like [`Client::check_funds`], for a payment of `price`.
    pub async fn check_price(&self, account: &AccountKey, price: Credits) -> Result<(), WireError> {
        let (account_id, key) = (account.id, account.keyring.public_key());
        let estimates = &self.sender.balance_estimates.0;
        if let Some(estimate) = estimates.lock().get_mut(&(account_id, key)).filter(|estimate| **estimate >= price) {
            *estimate -= price;
            return Ok(());
        }
        let check = async {
            let Ok(entry) = self.get_account_entry(account_id).await else { return Ok(()) };
            let (balance, account_key) = entry.map_or((0, key), |entry| (entry.balance, entry.key));
            if account_key != key {
                let message = format!("the deal is not signed by {account_key}, the key of account {account_id}");
                return Err(WireError::new(ErrorCode::BadSignature, message));
            }
            if let Some(remainder) = balance.checked_sub(price) {
                estimates.lock().insert((account_id, key), remainder);
                return Ok(());
            }
            if let Err(ClientError::Refused(refusal)) = self.check_account_id(account).await {
                return Err(refusal);
            }
            let message =
                format!("account {account_id} has a balance of {balance} credits, below the price of {price}");
            Err(WireError::new(ErrorCode::InsufficientBalance, message))
        };
        tokio::time::timeout(CHECK_TIMEOUT, Box::pin(check)).await.unwrap_or(Ok(()))
    }
}
