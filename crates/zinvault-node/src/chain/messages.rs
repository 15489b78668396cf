//! The request of the sync protocol. Its response is a list of `SignedHeader`s, `FinalityProof`s or hashes.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::Height;

/// Asks for the items from `last` down to `first`. The response may end early.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum BackfillRequest {
    Headers {
        first: Height,
        last: Height,
    },
    Proofs {
        first: u64,
        last: u64,
    },
    /// Nodes of one level of the block accumulator, by index.
    Nodes {
        level: u32,
        first: u64,
        last: u64,
    },
}
