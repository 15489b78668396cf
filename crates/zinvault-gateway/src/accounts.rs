//! The gateway's accounts, and the tokens that select them.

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
}

impl Account {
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
#[derive(Default)]
pub(crate) struct Accounts {
    /// The key is a hash, so that the time of a look-up reveals nothing about a token.
    by_token_hash: HashMap<blake3::Hash, Arc<Account>>,
    by_id: HashMap<AccountId, Arc<Account>>,
    /// Each account with the token that is the secret of that S3 access key id.
    by_access_key: HashMap<String, (Arc<Account>, String)>,
}

impl Accounts {
    /// Reads every key file. Several tokens may select one account.
    pub fn read_keys(configs: &[GatewayAccount]) -> Result<Self, GatewayError> {
        let mut accounts = Self::default();
        for (index, config) in configs.iter().enumerate() {
            let key = AccountKey::read_file(&config.key_file, config.account_id)?;
            let account = (accounts.by_id.entry(key.id)).or_insert_with(|| Arc::new(Account { key }));
            let token_hash = blake3::hash(config.token.as_bytes());
            if config.token.is_empty() || accounts.by_token_hash.insert(token_hash, account.clone()).is_some() {
                return Err(GatewayError::InvalidToken { index });
            }
            let access_key_id = config.s3_access_key_id.clone().unwrap_or_else(|| account.key.id.to_string());
            let is_valid = !access_key_id.is_empty()
                && access_key_id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
            if is_valid && !accounts.by_access_key.contains_key(&access_key_id) {
                accounts.by_access_key.insert(access_key_id, (account.clone(), config.token.clone()));
            } else if config.s3_access_key_id.is_some() {
                return Err(GatewayError::InvalidAccessKeyId { index });
            }
        }
        Ok(accounts)
    }

    /// Lists the key of each account.
    pub fn list_keys(&self) -> impl Iterator<Item = &Arc<AccountKey>> {
        self.by_id.values().map(|account| &account.key)
    }

    /// Finds the account that `token` selects.
    pub fn find_by_token(&self, token: &str) -> Option<&Arc<Account>> {
        self.by_token_hash.get(&blake3::hash(token.as_bytes()))
    }

    /// Lists each S3 access key id with its secret.
    pub fn list_s3_credentials(&self) -> impl Iterator<Item = (&str, &str)> {
        self.by_access_key.iter().map(|(access_key_id, (_, token))| (&**access_key_id, &**token))
    }

    /// Finds the account of an S3 request whose signature has been verified.
    pub fn find_by_access_key(&self, access_key_id: &str) -> Option<&Arc<Account>> {
        self.by_access_key.get(access_key_id).map(|(account, _)| account)
    }

    /// Finds the account with `account_id`.
    pub fn find_by_id(&self, account_id: &AccountId) -> Option<&Arc<Account>> {
        self.by_id.get(account_id)
    }
}
