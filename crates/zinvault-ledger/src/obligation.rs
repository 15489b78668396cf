//! What a holder must prove on the ledger. Scheduled audits and demands are both obligations.

use std::collections::BinaryHeap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::{Chunk, Hash, hash_leaf, hash_leaves};

use crate::chunk_proof::ReplicaVersion;
use crate::ids::{AccountId, Credits, Height, OperatorId};
use crate::random::read_u64;

/// The number of an obligation, in order of creation on one chain. Another fork may use it for another obligation.
pub type ObligationId = u64;

/// Who made a demand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Demander {
    Operator(OperatorId),
    Account(AccountId),
}

impl Demander {
    /// Returns the demander's id if it is an operator.
    pub fn to_operator_id(self) -> Option<OperatorId> {
        match self {
            Self::Operator(operator_id) => Some(operator_id),
            Self::Account(_) => None,
        }
    }
}

/// The part of a scheduled audit that only reading the sealed bytes can answer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Scan {
    pub positions: Range<u64>,
    pub key: Hash,
    pub threshold: u64,
    pub required_hit_count: u32,
    /// Only these count in the storage estimate, because a holder can cause the other scans on copies of its choice.
    pub is_scheduled: bool,
}

impl Scan {
    /// Returns the length of `positions`.
    pub fn chunk_count(&self) -> u64 {
        self.positions.end - self.positions.start
    }

    /// Computes the keyed hash of `sealed`. A chunk is a hit if that is at most `threshold`.
    pub fn hash_chunk(&self, sealed: &Chunk) -> u64 {
        read_u64(&hash_leaf(&self.key, sealed))
    }
}

/// Selects the hits of a scan that have the lowest keyed hashes.
#[derive(Debug)]
pub struct HitSelector<'a> {
    scan: &'a Scan,
    /// Pairs of keyed hash and position.
    lowest_hits: BinaryHeap<(u64, u64)>,
}

impl<'a> HitSelector<'a> {
    /// Starts without hits.
    pub fn new(scan: &'a Scan) -> Self {
        Self { scan, lowest_hits: BinaryHeap::new() }
    }

    /// Examines the sealed `chunks` from `first_position` on.
    pub fn push_chunks(&mut self, first_position: u64, chunks: &[Chunk]) {
        let keyed_hashes = hash_leaves(&self.scan.key, chunks);
        let hits = keyed_hashes.iter().map(read_u64).zip(first_position..);
        self.lowest_hits.extend(hits.filter(|&(keyed_hash, _)| keyed_hash <= self.scan.threshold));
        while self.lowest_hits.len() > self.scan.required_hit_count as usize {
            self.lowest_hits.pop();
        }
    }

    /// Returns at most `required_hit_count` positions, in increasing order.
    pub fn into_positions(self) -> Vec<u64> {
        let mut positions: Vec<_> = self.lowest_hits.into_iter().map(|(_, position)| position).collect();
        positions.sort_unstable();
        positions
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
