//! What a request may do. A token yields a [`Caller`], which gives no access to its account. Only a check of a scope
//! and a path or a file yields a [`Grant`], so a handler that omits the check has no more rights than the public.

use std::ops::Deref;
use std::sync::Arc;

use serde_json::{Value, json};
use zinvault_catalog::{Attributes, Catalog, ListedFile};
use zinvault_client::time::{format_timestamp, get_current_time_ms};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::ids::{AccountId, Credits, FileId};

use crate::accounts::Account;
use crate::tokens::budget::{BudgetReservation, Budgets};
use crate::tokens::{Rights, Scope};
use crate::uploads::Uploads;

pub(crate) struct Token {
    pub account: Arc<Account>,
    /// A token of the configuration is called `accounts[INDEX]`.
    pub name: String,
    /// `None` for a token of the configuration.
    pub id: Option<String>,
    pub rights: Rights,
    pub budgets: Arc<Budgets>,
}

/// The holder of a valid token.
#[derive(Clone)]
pub(crate) struct Caller(Arc<Token>);

/// The permission for one operation. It dereferences to the account.
#[derive(Clone)]
pub(crate) struct Grant(Caller);

impl From<Token> for Caller {
    fn from(token: Token) -> Self {
        Self(Arc::new(token))
    }
}

impl Caller {
    pub fn get_name(&self) -> &str {
        &self.0.name
    }

    pub fn get_account_id(&self) -> AccountId {
        self.0.account.key.id
    }

    pub fn get_rights(&self) -> &Rights {
        &self.0.rights
    }

    /// Returns what a token with a budget has spent or reserved in this month.
    pub fn get_spent(&self) -> Option<Credits> {
        self.0.rights.monthly_budget.and(self.0.id.as_ref()).map(|id| self.0.budgets.get_spent(id))
    }

    /// Describes the token to its holder.
    pub fn describe_token(&self) -> Value {
        let Rights { scopes, prefix, monthly_budget, expires_at_ms, encrypt } = &self.0.rights;
        json!({
            "name": self.0.name,
            "scopes": scopes,
            "prefix": prefix,
            "encrypt": encrypt,
            "monthly_budget": monthly_budget,
            "spent": self.get_spent(),
            "expires_at": expires_at_ms.map(format_timestamp),
        })
    }

    fn build_refusal(&self, reason: impl std::fmt::Display) -> WireError {
        WireError::new(ErrorCode::Forbidden, format!("the token {} {reason}", self.0.name))
    }

    fn build_prefix_refusal(&self, subject: impl std::fmt::Display) -> WireError {
        self.build_refusal(format_args!("is limited to the prefix {:?}, and {subject}", self.0.rights.prefix))
    }

    fn check_scope(&self, scope: Scope) -> Result<Grant, WireError> {
        match self.0.rights.scopes.contains(&scope) {
            true => Ok(Grant(self.clone())),
            false => Err(self.build_refusal(format_args!("lacks the scope `{scope}`"))),
        }
    }

    /// Permits what every token may do: to read its account's balance, and whether its own bucket exists.
    pub fn authorize_status(&self) -> Grant {
        Grant(self.clone())
    }

    /// Permits `scope` on `path`. The empty path stands for an upload without a name, which no prefix has.
    pub fn authorize_path(&self, scope: Scope, path: &[u8]) -> Result<Grant, WireError> {
        self.check_scope(scope).and_then(|grant| grant.check_path(path).map(|()| grant))
    }

    /// Permits `scope` on some paths that start with `prefix`. The operation must then pass each of its paths to
    /// [`Grant::check_path`], or its prefix to [`Grant::narrow_prefix`].
    pub fn authorize_prefix(&self, scope: Scope, prefix: &[u8]) -> Result<Grant, WireError> {
        let grant = self.check_scope(scope)?;
        grant.narrow_prefix(prefix)?;
        Ok(grant)
    }

    /// Permits `scope` on a file that has or had a path in the token's prefix. An order affects all paths of its
    /// file, so [`Scope::Withhold`] needs each of them.
    pub async fn authorize_file(&self, scope: Scope, file_id: FileId, uploads: &Uploads) -> Result<Grant, WireError> {
        let grant = self.check_scope(scope)?;
        let catalog = uploads.get_catalog(&self.get_account_id());
        if self.0.rights.prefix.is_empty() || Box::pin(grant.has_file(scope, file_id, catalog)).await? {
            return Ok(grant);
        }
        let problem = if scope == Scope::Withhold { "has a path outside it, or none" } else { "has no path in it" };
        Err(self.build_prefix_refusal(format_args!("file {file_id} {problem}")))
    }
}

impl Deref for Grant {
    type Target = Account;

    fn deref(&self) -> &Account {
        &self.0.0.account
    }
}

impl Grant {
    /// Returns the caller, which may need a further grant.
    pub fn get_caller(&self) -> &Caller {
        &self.0
    }

    fn get_prefix(&self) -> &[u8] {
        self.0.get_rights().prefix.as_bytes()
    }

    async fn has_file(&self, scope: Scope, file_id: FileId, catalog: &Catalog) -> Result<bool, WireError> {
        let count_paths = |file: Option<ListedFile>| {
            let versions = file.unwrap_or_default().versions;
            (versions.iter().filter(|version| version.path.starts_with(self.get_prefix())).count(), versions.len())
        };
        if scope != Scope::Withhold && count_paths(catalog.get_local_view().find_file(&file_id).await).0 > 0 {
            return Ok(true);
        }
        let view = catalog.get_recent_view().await;
        let (own_count, path_count) = count_paths(view.find_file(&file_id).await);
        view.check_complete()?;
        Ok(own_count > 0 && (scope != Scope::Withhold || own_count == path_count))
    }

    /// Fails unless `path` is in the token's prefix.
    pub fn check_path(&self, path: &[u8]) -> Result<(), WireError> {
        match path {
            _ if path.starts_with(self.get_prefix()) => Ok(()),
            [] => Err(self.0.build_prefix_refusal("the request has no name")),
            _ => Err(self.0.build_prefix_refusal(format_args!("{:?} is outside it", String::from_utf8_lossy(path)))),
        }
    }

    /// Returns the start of the paths that have both `prefix` and the token's prefix, and fails if none can.
    pub fn narrow_prefix<'a>(&'a self, prefix: &'a [u8]) -> Result<&'a [u8], WireError> {
        if self.get_prefix().starts_with(prefix) {
            Ok(self.get_prefix())
        } else {
            self.check_path(prefix).map(|()| prefix)
        }
    }

    /// Returns whether the token or the account's `encrypt_prefixes` make an upload to `path` private.
    pub fn requires_encryption(&self, path: &[u8]) -> bool {
        self.0.get_rights().encrypt || self.has_private_prefix(path)
    }

    /// Lists the prefixes under which [`Grant::requires_encryption`] holds, as far as the token may write to them.
    pub fn list_private_prefixes(&self) -> Vec<&str> {
        let prefixes = self.encrypt_prefixes.iter().filter(|prefix| self.narrow_prefix(prefix.as_bytes()).is_ok());
        if self.0.get_rights().encrypt { vec![""] } else { prefixes.map(String::as_str).collect() }
    }

    /// Returns whether an upload to `path` is private. It refuses one that `is_requested` as public but must not be.
    pub fn select_encryption(&self, path: &[u8], is_requested: Option<bool>) -> Result<bool, WireError> {
        match (is_requested, self.requires_encryption(path)) {
            (Some(false), true) => Err(self.0.build_refusal("may store only an encrypted file under this name")),
            (is_requested, is_required) => Ok(is_requested.unwrap_or(is_required)),
        }
    }

    /// Returns the name that the catalog keeps with each change. Tokens of the configuration have none.
    pub fn get_label(&self) -> Option<&str> {
        self.0.0.id.as_ref().map(|_| self.0.get_name())
    }

    /// Names the token in the version with `attributes`.
    pub fn label_attributes(&self, attributes: &mut Attributes) {
        attributes.headers.remove(Attributes::TOKEN_KEY);
        attributes.headers.extend(self.get_label().map(|label| (Attributes::TOKEN_KEY.into(), label.into())));
    }

    /// Reserves `price` of the token's budget. Returns `None` for a token without one.
    pub fn reserve_budget(&self, price: Credits) -> Result<Option<BudgetReservation>, WireError> {
        let Token { id, rights, budgets, .. } = &*self.0.0;
        let budget = id.as_ref().zip(rights.monthly_budget);
        budget.map(|(id, limit)| budgets.try_reserve(id, limit, price, get_current_time_ms())).transpose()
    }

    /// Runs `operation` if the token's budget covers its `price`. A failed operation costs nothing.
    pub async fn pay_for<T, E: Into<WireError>>(
        &self,
        price: Credits,
        operation: impl Future<Output = Result<T, E>>,
    ) -> Result<T, WireError> {
        match self.reserve_budget(price)? {
            Some(reservation) => reservation.pay_for(operation, Result::is_ok).await?.map_err(Into::into),
            None => operation.await.map_err(Into::into),
        }
    }
}
