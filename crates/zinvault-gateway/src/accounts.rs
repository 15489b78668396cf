//! The gateway's accounts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use zinvault_client::config::GatewayAccount;
use zinvault_client::wire::WireError;
use zinvault_client::{AccountKey, Client, FileDigest};
use zinvault_ledger::ids::AccountId;

use crate::GatewayError;

/// After this time an upload is accepted unchecked. The holders and the ledger check the balance in any case.
pub(crate) const QUOTE_TIMEOUT: Duration = Duration::from_secs(2);

/// One paying account.
pub(crate) struct Account {
    pub key: Arc<AccountKey>,
    /// Those of all of its entries in the configuration.
    pub encrypt_prefixes: Vec<String>,
}

impl Account {
    /// Returns whether the configuration makes an upload to `path` private.
    pub fn has_private_prefix(&self, path: &[u8]) -> bool {
        zinvault_client::encryption::has_private_prefix(&self.encrypt_prefixes, path)
    }

    /// Refuses an upload that the account provably cannot pay for, or that the archive has no room for. Returns `true` if only the account's earlier deal
    /// for the file prevents that.
    pub async fn check_balance(
        &self,
        client: &Client,
        digest: &FileDigest,
        name_price: u64,
    ) -> Result<bool, WireError> {
        let price = client.network().compute_price(digest.size).saturating_add(name_price);
        let Err(refusal) = client.check_new_file(&self.key, digest.size, price).await else { return Ok(false) };
        // A file that the account has stored before costs nothing.
        match tokio::time::timeout(QUOTE_TIMEOUT, Box::pin(client.quote_price(self.key.id, digest))).await {
            Ok(Ok(1..)) => Err(refusal),
            result => Ok(matches!(result, Ok(Ok(0)))),
        }
    }
}

/// All accounts of the configuration.
#[derive(Clone, Default)]
pub(crate) struct Accounts {
    configured: Vec<Arc<Account>>,
    by_id: HashMap<AccountId, Arc<Account>>,
}

impl Accounts {
    /// Reads every key file. Several entries may have one account.
    pub fn read_keys(configs: &[GatewayAccount]) -> Result<Self, GatewayError> {
        let mut accounts = Self::default();
        let read_key = |config: &GatewayAccount| AccountKey::read_file(&config.key_file, config.account_id);
        let keys = configs.iter().map(read_key).collect::<Result<Vec<_>, _>>()?;
        for key in &keys {
            let account = accounts.by_id.entry(key.id).or_insert_with(|| {
                let own_configs = configs.iter().zip(&keys).filter(|(_, other)| other.id == key.id);
                let encrypt_prefixes = own_configs.flat_map(|(config, _)| config.encrypt_prefixes.clone()).collect();
                Arc::new(Account { key: key.clone(), encrypt_prefixes })
            });
            accounts.configured.push(account.clone());
        }
        Ok(accounts)
    }

    /// Lists the account of each entry of the configuration.
    pub fn list_configured(&self) -> &[Arc<Account>] {
        &self.configured
    }

    /// Lists the key of each account.
    pub fn list_keys(&self) -> impl Iterator<Item = &Arc<AccountKey>> {
        self.by_id.values().map(|account| &account.key)
    }

    /// Finds the account with `account_id`.
    pub fn find_by_id(&self, account_id: &AccountId) -> Option<&Arc<Account>> {
        self.by_id.get(account_id)
    }
}
