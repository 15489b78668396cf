//! Tokens with limited rights. Commands change their file while the gateway runs.

pub(crate) mod budget;
mod budget_log;
mod commands;
pub(crate) mod file;

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use zinvault_ledger::ids::Credits;

pub use commands::{CreatedToken, TokenDocument, TokenError, TokenState, create_token, list_tokens, revoke_token};

/// A kind of operation that a token may be allowed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Reads by path, and of the files that the public cannot read.
    Read,
    /// Listings and searches of the catalog.
    List,
    /// Uploads, copies and deletions of names.
    Write,
    /// Withholding and reinstating files.
    Withhold,
}

impl Scope {
    pub const ALL: [Self; 4] = [Self::Read, Self::List, Self::Write, Self::Withhold];
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for Scope {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let scope = Self::ALL.into_iter().find(|scope| scope.to_string() == text);
        scope.ok_or_else(|| "expected read, list, write or withhold".into())
    }
}

/// What a token may do. An unknown field is an error, since it may be a further restriction.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rights {
    pub scopes: BTreeSet<Scope>,
    /// The start of every path that the token may use. It is empty or ends with `/`.
    pub prefix: String,
    /// What the token's requests may cost in one calendar month in UTC.
    pub monthly_budget: Option<Credits>,
    pub expires_at_ms: Option<u64>,
    /// Whether each of its uploads is encrypted.
    pub encrypt: bool,
}

impl Rights {
    /// Returns the rights of a token in the gateway's configuration.
    pub fn new_unlimited() -> Self {
        Self { scopes: Scope::ALL.into(), ..Self::default() }
    }

    pub(crate) fn is_expired(&self, now_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|expiry_ms| expiry_ms <= now_ms)
    }
}
