//! Finds the token of a request, among those of the configuration and those of the token file.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::RwLock;
use zinvault_client::config::GatewayConfig;
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::Hash;

use crate::GatewayError;
use crate::accounts::Accounts;
use crate::authorization::{Caller, Token};
use crate::tokens::Rights;
use crate::tokens::budget::Budgets;
use crate::tokens::file::{StoredToken, TokenFile, derive_secret, get_path, hash_secret};

#[derive(Default)]
struct Index {
    /// The key is a hash, so that the time of a look-up reveals nothing about a token.
    by_secret_hash: HashMap<Hash, Caller>,
    /// Each caller with its secret, which is unknown if the account's key has changed since it was derived.
    by_access_key: HashMap<String, (Caller, Option<String>)>,
}

pub(crate) struct Credentials {
    accounts: Accounts,
    budgets: Arc<Budgets>,
    configured: Index,
    path: PathBuf,
    stored: RwLock<Arc<(TokenFile, Index)>>,
}

fn build_refusal(message: impl ToString) -> WireError {
    WireError::new(ErrorCode::Unauthorized, message)
}

fn check_unexpired(caller: Caller) -> Result<Caller, WireError> {
    let rights = caller.get_rights();
    match rights.expires_at_ms.filter(|_| rights.is_expired(get_current_time_ms())).map(format_timestamp) {
        Some(expiry) => Err(build_refusal(format!("the token {} expired at {expiry}", caller.get_name()))),
        None => Ok(caller),
    }
}

impl Credentials {
    /// Checks the tokens of `config`, and reads the token file.
    pub fn open(config: &GatewayConfig, accounts: &Accounts, budgets: Arc<Budgets>) -> Result<Self, GatewayError> {
        let mut configured = Index::default();
        for (index, (entry, account)) in config.accounts.iter().zip(accounts.list_configured()).enumerate() {
            let (name, rights) = (format!("accounts[{index}]"), Rights::new_unlimited());
            let caller =
                Caller::from(Token { account: account.clone(), name, id: None, rights, budgets: budgets.clone() });
            let is_repeated = configured.by_secret_hash.insert(hash_secret(&entry.token), caller.clone()).is_some();
            if entry.token.is_empty() || is_repeated {
                return Err(GatewayError::InvalidToken { index });
            }
            let access_key_id = entry.s3_access_key_id.clone().unwrap_or_else(|| account.key.id.to_string());
            let is_valid = !access_key_id.is_empty()
                && access_key_id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
            if is_valid && !configured.by_access_key.contains_key(&access_key_id) {
                configured.by_access_key.insert(access_key_id, (caller, Some(entry.token.clone())));
            } else if entry.s3_access_key_id.is_some() {
                return Err(GatewayError::InvalidAccessKeyId { index });
            }
        }
        let (accounts, path) = (accounts.clone(), get_path(&config.data_dir));
        let credentials = Self { accounts, budgets, configured, path: path.clone(), stored: RwLock::default() };
        credentials.refresh_stored().map_err(|cause| GatewayError::TokenFile { path, cause })?;
        Ok(credentials)
    }

    fn index_tokens(&self, tokens: &[StoredToken]) -> Index {
        let mut index = Index::default();
        for token in tokens.iter().filter(|token| token.revoked_at_ms.is_none()) {
            let Some(account) = self.accounts.find_by_id(&token.account_id).cloned() else { continue };
            let secret =
                Some(derive_secret(&account.key, &token.salt)).filter(|it| hash_secret(it) == token.secret_hash);
            let StoredToken { name, id, rights, secret_hash, .. } = token.clone();
            let caller =
                Caller::from(Token { account, name, id: Some(id.clone()), rights, budgets: self.budgets.clone() });
            index.by_secret_hash.insert(secret_hash, caller.clone());
            index.by_access_key.insert(id, (caller, secret));
        }
        index
    }

    /// Reads the token file again if it has changed, so that a revocation applies once its command has returned.
    fn refresh_stored(&self) -> io::Result<Arc<(TokenFile, Index)>> {
        let stored = self.stored.read().clone();
        if stored.0.is_current(&self.path)? {
            return Ok(stored);
        }
        let file = TokenFile::read_file(&self.path)?;
        let index = self.index_tokens(&file.tokens);
        let stored = Arc::new((file, index));
        *self.stored.write() = stored.clone();
        Ok(stored)
    }

    /// While the token file is unreadable, only the tokens of the configuration work.
    fn find_entry<T: Clone>(&self, select: impl Fn(&Index) -> Option<&T>) -> Result<Option<T>, WireError> {
        if let Some(entry) = select(&self.configured) {
            return Ok(Some(entry.clone()));
        }
        let stored = self.refresh_stored().map_err(|error| {
            tracing::error!(%error, path = %self.path.display(), "cannot read the token file");
            WireError::new(ErrorCode::Unavailable, "the gateway cannot read its token file")
        })?;
        Ok(select(&stored.1).cloned())
    }

    /// Lists the valid tokens of the token file.
    pub fn list_created_tokens(&self) -> Vec<Caller> {
        let stored = self.refresh_stored().unwrap_or_default();
        stored.1.by_secret_hash.values().filter_map(|caller| check_unexpired(caller.clone()).ok()).collect()
    }

    /// Finds the holder of the bearer token `secret`.
    pub fn find_by_secret(&self, secret: &str) -> Result<Caller, WireError> {
        let secret_hash = hash_secret(secret);
        let caller = self.find_entry(|index| index.by_secret_hash.get(&secret_hash))?;
        check_unexpired(caller.ok_or_else(|| build_refusal("the bearer token is unknown or revoked"))?)
    }

    /// Finds the token with `access_key_id`, and the secret that must have signed the request.
    pub fn find_by_access_key(&self, access_key_id: &str) -> Result<(Caller, String), WireError> {
        match self.find_entry(|index| index.by_access_key.get(access_key_id))? {
            Some((caller, Some(secret))) => Ok((check_unexpired(caller)?, secret)),
            Some((_, None)) => Err(build_refusal("the account's key has changed, so S3 needs a new token")),
            None => Err(build_refusal("the access key id is unknown or revoked")),
        }
    }
}
