//! The request of the sync protocol. Its response is a list of `SignedHeader`s or `FinalityProof`s.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::ids::Height;

/// Asks for the items from `last` down to `first`. The response may end early.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum BackfillRequest {
    Headers { first: Height, last: Height },
    Proofs { first: u64, last: u64 },
}
