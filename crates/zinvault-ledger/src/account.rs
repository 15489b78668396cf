//! An account's entry in the state.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::balance::BalanceTotals;
use crate::catalog_log::CatalogLog;
use crate::crypto::PublicKey;
use crate::ids::{AccountId, Credits, FileId};
use crate::renewal_quota::RenewalQuota;
use crate::reservation::Reservation;
use crate::state::{State, TransferIndex};

/// A client, or the owner of operators.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Account {
    pub key: PublicKey,
    pub balance: Credits,
    /// The nonce of the account's next record. Deals use none.
    pub nonce: u64,
    /// The file that lists what the account has archived.
    pub manifest: Option<FileId>,
    /// The `sequence` of the last deposit to this account.
    pub last_deposit_sequence: Option<u64>,
    /// The account's newest deposit or withdrawal, which links to the earlier ones.
    pub last_transfer_index: Option<TransferIndex>,
    /// The ledger time at which the account's budget of withdrawals is full again.
    pub withdrawal_refill_ms: u64,
    /// The keys before `key`, newest first, so that no deposit mistakes one for the first key of a new account.
    pub former_keys: [Option<PublicKey>; 4],
    #[serde(skip)]
    pub catalog_log: CatalogLog,
    #[serde(skip)]
    pub balance_totals: BalanceTotals,
    #[borsh(skip)]
    #[serde(skip)]
    pub renewal_quota: RenewalQuota,
    /// The next deal removes those that have expired.
    #[borsh(skip)]
    #[serde(skip)]
    pub reservations: Vec<Reservation>,
}

impl Account {
    /// Creates an account without credits.
    pub fn new(key: PublicKey) -> Self {
        Self {
            key,
            balance: 0,
            nonce: 0,
            manifest: None,
            last_deposit_sequence: None,
            last_transfer_index: None,
            withdrawal_refill_ms: 0,
            former_keys: Default::default(),
            catalog_log: CatalogLog::default(),
            balance_totals: BalanceTotals::default(),
            renewal_quota: RenewalQuota::default(),
            reservations: Vec::new(),
        }
    }

    /// Returns whether `key` is the account's current key or one of its recent ones.
    pub fn has_used_key(&self, key: &PublicKey) -> bool {
        self.key == *key || self.former_keys.contains(&Some(*key))
    }
}

impl State {
    /// Finds an account for which [`Account::has_used_key`] holds. It visits every account.
    pub fn find_key_owner(&self, key: &PublicKey) -> Option<AccountId> {
        self.accounts.iter().find_map(|(account_id, account)| account.has_used_key(key).then_some(*account_id))
    }
}

impl PublicKey {
    /// Returns whether some secret yields this key. One in 16 hashes, such as ids, also passes.
    pub fn has_prime_order(&self) -> bool {
        let point = curve25519_dalek::edwards::CompressedEdwardsY(self.0).decompress();
        self.is_valid() && point.is_some_and(|point| point.is_torsion_free())
    }
}
