//! An account's entry in the state.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::crypto::PublicKey;
use crate::ids::{Credits, FileId};

/// A client, or the owner of operators.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Account {
    pub key: PublicKey,
    pub balance: Credits,
    /// The nonce of the account's next record. Deals use none.
    pub nonce: u64,
    /// The file that lists what the account has archived.
    pub manifest: Option<FileId>,
    /// The `sequence` of the last deposit to this account.
    pub last_deposit_sequence: Option<u64>,
}

impl Account {
    /// Creates an account without credits.
    pub fn new(key: PublicKey) -> Self {
        Self { key, balance: 0, nonce: 0, manifest: None, last_deposit_sequence: None }
    }
}
