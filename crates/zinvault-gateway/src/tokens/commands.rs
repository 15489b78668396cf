//! Creates, lists and revokes tokens. Each change applies to the running gateway's next request.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use serde::Serialize;
use zinvault_catalog::ArchivePath;
use zinvault_client::config::GatewayConfig;
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::{AccountKey, SetupError};
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{AccountId, Credits};

use super::budget_log::{Period, Usage};
use super::file::{StoredToken, TokenFile, derive_secret, get_path, hash_secret};
use super::{Rights, Scope};

const MAX_NAME_LENGTH: usize = 64;

/// Why a token command failed. It has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error("{0}")]
    InvalidArgument(String),
    #[error("cannot use {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenState {
    Active,
    Expired,
    Revoked,
}

/// The JSON form of a token, without its secret. Times are RFC 3339.
#[derive(Debug, Serialize)]
pub struct TokenDocument {
    pub name: String,
    pub state: TokenState,
    pub account_id: AccountId,
    pub s3_access_key_id: String,
    pub scopes: Vec<Scope>,
    pub prefix: String,
    pub encrypt: bool,
    pub monthly_budget: Option<Credits>,
    /// In this month, with the reservations of pending requests. It is counted only for a token with a budget.
    pub spent: Option<Credits>,
    pub created_at: String,
    pub expires_at: Option<String>,
    pub revoked_at: Option<String>,
}

/// A new token.
#[derive(Serialize)]
pub struct CreatedToken {
    /// The bearer token, and the S3 secret access key.
    pub token: String,
    #[serde(flatten)]
    pub document: TokenDocument,
}

impl StoredToken {
    fn get_state(&self) -> TokenState {
        match self.revoked_at_ms {
            Some(_) => TokenState::Revoked,
            None if self.rights.is_expired(get_current_time_ms()) => TokenState::Expired,
            None => TokenState::Active,
        }
    }

    fn to_document(&self, usage: &Usage) -> TokenDocument {
        let Rights { scopes, prefix, monthly_budget, expires_at_ms, encrypt } = self.rights.clone();
        TokenDocument {
            name: self.name.clone(),
            state: self.get_state(),
            account_id: self.account_id,
            s3_access_key_id: self.id.clone(),
            scopes: Vec::from_iter(scopes),
            prefix,
            encrypt,
            monthly_budget,
            spent: monthly_budget.map(|_| usage.get_spent(&Period::new(&self.id, get_current_time_ms()))),
            created_at: format_timestamp(self.created_at_ms),
            expires_at: expires_at_ms.map(format_timestamp),
            revoked_at: self.revoked_at_ms.map(format_timestamp),
        }
    }
}

fn build_file_error(config: &GatewayConfig) -> impl Fn(io::Error) -> TokenError {
    |cause| TokenError::File { path: get_path(&config.data_dir), cause }
}

fn select_account(config: &GatewayConfig, account_id: Option<AccountId>) -> Result<Arc<AccountKey>, TokenError> {
    let keys = config.accounts.iter().map(|account| AccountKey::read_file(&account.key_file, account.account_id));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    let mut matches = keys.iter().filter(|key| account_id.is_none_or(|id| id == key.id));
    match matches.next() {
        Some(key) if matches.all(|other| other.id == key.id) => Ok(key.clone()),
        _ => {
            let ids = Vec::from_iter(keys.iter().map(|key| key.id.to_string())).join(", ");
            Err(TokenError::InvalidArgument(format!("--account must name one of the configured accounts: [{ids}]")))
        }
    }
}

/// Checks the arguments of a new token, and ends the prefix of `rights` with a `/`.
fn normalize_arguments(name: &str, rights: &mut Rights) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
    if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || !name.bytes().all(is_allowed) {
        return Err(format!("the name is {name:?}, expected 1 to {MAX_NAME_LENGTH} ASCII letters, digits or `-_.@`"));
    } else if rights.scopes.is_empty() {
        return Err("a token needs at least one scope".into());
    } else if let Some(expiry_ms) = rights.expires_at_ms.filter(|_| rights.is_expired(get_current_time_ms())) {
        return Err(format!("the expiry {} has passed", format_timestamp(expiry_ms)));
    } else if !rights.prefix.is_empty() {
        let directory = rights.prefix.strip_suffix('/').unwrap_or(&rights.prefix);
        ArchivePath::new(directory.into()).map_err(|error| format!("invalid prefix {:?}: {error}", rights.prefix))?;
        rights.prefix = format!("{directory}/");
    }
    Ok(())
}

/// Creates a token of `account_id`, which may be omitted if `config` has one account.
pub fn create_token(
    config: &GatewayConfig,
    account_id: Option<AccountId>,
    name: &str,
    mut rights: Rights,
) -> Result<CreatedToken, TokenError> {
    normalize_arguments(name, &mut rights).map_err(TokenError::InvalidArgument)?;
    let (account, salt) = (select_account(config, account_id)?, Hash(rand::random()));
    let secret = derive_secret(&account, &salt);
    let token = StoredToken {
        name: name.to_owned(),
        id: format!("ZV{}", hex::encode_upper(rand::random::<[u8; 9]>())),
        account_id: account.id,
        salt,
        secret_hash: hash_secret(&secret),
        rights,
        created_at_ms: get_current_time_ms(),
        revoked_at_ms: None,
    };
    let add_token = |tokens: &mut Vec<StoredToken>| {
        if tokens.iter().any(|other| other.name == name && other.get_state() == TokenState::Active) {
            return Err(TokenError::InvalidArgument(format!("an active token has the name {name:?}; revoke it first")));
        }
        let document = token.to_document(&Usage::default());
        tokens.push(token);
        Ok(CreatedToken { token: secret, document })
    };
    zinvault_fs::create_leaf_directory(&config.data_dir).map_err(build_file_error(config))?;
    TokenFile::update_file(&config.data_dir, add_token).map_err(build_file_error(config))?
}

/// Lists the tokens that [`create_token`] has made, oldest first.
pub fn list_tokens(config: &GatewayConfig) -> Result<Vec<TokenDocument>, TokenError> {
    let file = TokenFile::read_file(&get_path(&config.data_dir)).map_err(build_file_error(config))?;
    let path = super::budget_log::get_path(&config.data_dir);
    let (usage, _) = Usage::read_file(&path).map_err(|cause| TokenError::File { path, cause })?;
    Ok(file.tokens.iter().map(|token| token.to_document(&usage)).collect())
}

/// Revokes the token `name`. Repeating it changes nothing.
pub fn revoke_token(config: &GatewayConfig, name: &str) -> Result<(), TokenError> {
    let mark_revoked = |tokens: &mut Vec<StoredToken>| {
        let matches = tokens.iter_mut().filter(|token| token.name == name);
        match matches.map(|token| *token.revoked_at_ms.get_or_insert(get_current_time_ms())).max() {
            Some(_) => Ok(()),
            None => Err(TokenError::InvalidArgument(format!("there is no token with the name {name:?}"))),
        }
    };
    TokenFile::update_file(&config.data_dir, mark_revoked).map_err(build_file_error(config))?
}
