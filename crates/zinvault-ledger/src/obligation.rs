//! What a holder must prove on the ledger. Scheduled audits and demands are both obligations.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::{Chunk, Hash, hash_leaf};

use crate::chunk_proof::ReplicaVersion;
use crate::ids::{AccountId, Credits, Height, OperatorId};

/// The number of an obligation, in order of creation on one chain. Another fork may use it for another obligation.
pub type ObligationId = u64;

/// Who made a demand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Demander {
    Operator(OperatorId),
    Account(AccountId),
}

/// The part of a scheduled audit that only reading the sealed bytes can answer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Scan {
    pub positions: Range<u64>,
    pub key: Hash,
    pub threshold: u64,
    pub required_hit_count: u32,
}

impl Scan {
    /// Returns whether `sealed` is a hit.
    pub fn is_hit(&self, sealed: &Chunk) -> bool {
        self.is_hit_hash(&hash_leaf(&self.key, sealed))
    }

    /// Returns whether one result of `zinvault_seal::hash_leaves(&self.key, chunks)` is a hit.
    pub fn is_hit_hash(&self, keyed_hash: &Hash) -> bool {
        crate::random::read_u64(keyed_hash) <= self.threshold
    }
}

/// A holder's duty to prove chunks of one copy.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Obligation {
    pub id: ObligationId,
    /// The height of the block that created it.
    pub height: Height,
    /// The holder must keep this version provable while the obligation is open, also after later seal records.
    pub version: ReplicaVersion,
    /// The chunks to prove, in increasing order.
    pub positions: Vec<u64>,
    /// Present in a scheduled audit.
    pub scan: Option<Scan>,
    /// Present in a demand.
    pub demander: Option<Demander>,
    pub deposit: Credits,
    /// In ledger time.
    pub deadline_ms: u64,
    /// Whether the deadline has passed. The copy is then suspended until a late answer or its replacement.
    pub is_overdue: bool,
}
