//! The submission of signed records other than deals.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::batch::Batch;

/// Asks a node to check `batch` against its tip and to relay it. Success is a hint: only the state shows the effect.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SubmitRequest {
    pub batch: Batch,
}
