//! Calls about an account's catalog log.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::catalog_log::EntryLeaves;
use zinvault_ledger::ids::{AccountId, VolumeId};

/// Asks a holder for an account's catalog entries in one volume. The answer is the first of them, in order.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogLogRequest {
    pub account_id: AccountId,
    pub volume_id: VolumeId,
    /// Ascending and disjoint.
    pub deal_indices: Vec<Range<u32>>,
    /// Lets a node without a copy fetch the entries from an operator that it reaches, or decode them from parity.
    pub may_recover: bool,
}

/// A catalog entry. The digest of its location proves it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredEntry {
    pub deal_index: u32,
    pub leaves: EntryLeaves,
    pub bytes: Vec<u8>,
}

/// Asks for the lowest final or later block at which an account's catalog is that of the tip. The answer is a hint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogChangeRequest {
    pub account_id: AccountId,
}

/// Like [`CatalogChangeRequest`]. The answer also has that block's state root, and the account's proof under it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogTipRequest {
    pub account_id: AccountId,
}
