//! What the engine persists, and what it reads back through its host.

mod memory;
mod serve;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_ledger::certificate::Certificate;
use zinvault_ledger::header::WitnessProof;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

pub use self::memory::MemoryStore;
pub use self::serve::{ChainReader, serve_request};
use crate::chain_block::{ChainBlock, StoredBlock};
use crate::finality::{RoundSnapshot, VoteMark};
use crate::message::SnapshotAnchor;

/// The signing high-water mark, which lies beside the keys. The default value is created with the keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningMark {
    /// Counts the marks written, from the time in ms if a mark was lost. A chain store with a lower count has lost writes.
    pub sequence: u64,
    pub vote: VoteMark,
    /// The highest height at which the node has witnessed a block.
    pub witness_height: Height,
    /// The node is not synced before its last final block is at least this high.
    pub finalized_height: Height,
    /// Up to this height the node may have witnessed blocks that its chain store has lost, so it witnesses none.
    pub lost_witness_height: Height,
    /// The hash of the voter set and the base of the last restart after a lost quorum, or zero.
    pub restart_voters_hash: Hash,
}

/// State that is not final yet.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum JournalRecord {
    /// Obsolete once a block of its height is final.
    Block(StoredBlock),
    /// Replaces the previous record of this kind.
    Signer { mark: SigningMark, rounds: Option<Arc<RoundSnapshot>> },
}

/// One write to the chain store.
#[derive(Debug, Clone)]
pub enum StoreWrite {
    /// Append to the journal.
    Journal(JournalRecord),
    /// Append `blocks` to the final chain. `proof` is that of the last one: its certificate is kept with that block,
    /// and it replaces the stored proof of its voter set.
    Finalize { blocks: Vec<(Arc<ChainBlock>, WitnessProof)>, proof: Arc<FinalityProof> },
    /// Replace the snapshot. The host may encode and write it in the background, or skip it while it writes the last.
    /// Final blocks above the latest durable snapshot must be retained.
    Snapshot(Arc<Snapshot>),
    /// Replace the snapshot before any later write, and continue the final chain from its block. The blocks between
    /// the previous final block and this one are missing.
    InstallSnapshot(Arc<Snapshot>),
}

/// The state after a final block.
#[derive(Debug, Clone)]
pub struct Snapshot {
    pub anchor: SnapshotAnchor,
    pub state: State,
}

/// A final block as it is stored and served.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    pub stored: StoredBlock,
    /// Present on the last block of each [`StoreWrite::Finalize`].
    pub certificate: Option<Arc<Certificate>>,
}

/// Everything from which an engine restarts. The default is an empty disk.
#[derive(Debug, Clone, Default)]
pub struct StoredChain {
    pub snapshot: Option<Arc<Snapshot>>,
    /// The final blocks above the snapshot, lowest first.
    pub final_blocks: Vec<FinalBlock>,
    /// In the order of writing. Obsolete records are skipped.
    pub journal: Vec<JournalRecord>,
}
