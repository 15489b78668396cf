//! Identifiers and scalar types shared by all ledger formats.

use zinvault_seal::{Hash, define_byte_array};

use crate::codec::hash_value;
use crate::crypto::PublicKey;

/// The genesis hash, which is also the hash of block 0.
pub type NetworkId = Hash;
/// The plain BLAKE3 hash of a file.
pub type FileId = Hash;
/// The number of a volume, in order of creation.
pub type VolumeId = u32;
/// The number of blocks between genesis and a block.
pub type Height = u64;
/// Ledger time in whole time units. In version 1, each block is one tick.
pub type Tick = u64;
/// An amount of money.
pub type Credits = u64;

/// The number of sealed copies of every volume.
pub const REPLICA_COUNT: usize = 3;
/// The length of a chunk in bytes.
pub const CHUNK_BYTES: u64 = zinvault_seal::CHUNK_LENGTH as u64;

define_byte_array!(
    /// Identifies an account. It is derived from the account's first key and survives key rotation.
    AccountId,
    32
);
define_byte_array!(
    /// Identifies an operator. It is derived from the key that registered it and survives key rotation.
    OperatorId,
    32
);
define_byte_array!(
    /// Identifies a deal, whatever its expiry tick and volume.
    DealId,
    32
);

impl AccountId {
    /// Derives the id of the account whose first key is `first_key`.
    pub fn from_first_key(first_key: &PublicKey) -> Self {
        Self(hash_value("account-id", first_key).0)
    }
}

impl OperatorId {
    /// Derives the id of the operator that was registered with `first_key`.
    pub fn from_first_key(first_key: &PublicKey) -> Self {
        Self(hash_value("operator-id", first_key).0)
    }
}

impl DealId {
    /// Derives the id of the deal number `sequence` that `account_id` makes for `file_id`.
    pub fn new(account_id: &AccountId, file_id: &FileId, sequence: u32) -> Self {
        Self(hash_value("deal-id", &(account_id, file_id, sequence)).0)
    }
}
