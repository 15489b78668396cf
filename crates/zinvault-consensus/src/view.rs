//! What the engine knows, for the rest of the node.

use std::sync::Arc;

use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::header::SignedHeader;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

use crate::chain_block::ChainBlock;

/// A block and the state after it.
#[derive(Debug, Clone)]
pub struct ChainPoint {
    pub block: BlockRef,
    /// `None` at genesis.
    pub signed_header: Option<SignedHeader>,
    pub state: State,
}

/// Why a node is not synced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnsyncedReason {
    #[error("waiting for the status of peers")]
    WaitingForPeers,
    #[error("catching up to final height {target_height}")]
    CatchingUp { target_height: Height },
    #[error("stopped, because two certificates finalize different chains")]
    Halted,
    /// Set by the host.
    #[error("the disk is full")]
    DiskFull,
}

/// Why no new block can be buried.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PauseReason {
    #[error(
        "the tip is confirmation_depth blocks above final height {finalized_height}, and waits for votes from two \
         thirds of the weight"
    )]
    NoQuorum { finalized_height: Height },
    #[error("no witnessed block has followed height {tip_height} for two idle intervals")]
    NoBlocks { tip_height: Height },
    #[error("cannot follow the blocks of peers: {0}")]
    UnsupportedVersion(zinvault_ledger::version::UnsupportedVersion),
}

/// A consistent copy of the engine's chain.
#[derive(Debug, Clone)]
pub struct ChainView {
    pub unsynced_reason: Option<UnsyncedReason>,
    pub pause_reason: Option<PauseReason>,
    /// Whether the node neither votes nor witnesses, because its signing mark is missing or stale.
    pub is_abstaining: bool,
    /// `None` while no voter is ready for the next protocol version.
    pub upgrade: Option<crate::UpgradeStatus>,
    pub tip: ChainPoint,
    /// The salt under which the tickets for the tip's child are sealed.
    pub challenge: Hash,
    /// The rank of the witness whose proof gave `challenge`.
    pub witness_rank: u16,
    pub finalized: ChainPoint,
    /// The proof of `finalized`. `None` at genesis.
    pub finality_proof: Option<Arc<FinalityProof>>,
    /// Consecutive blocks that end at the tip: all that are not final, and up to `2 * confirmation_depth` final ones.
    pub recent_blocks: Vec<Arc<ChainBlock>>,
}

impl ChainView {
    /// Returns whether the node may acknowledge uploads and answer queries.
    pub fn is_synced(&self) -> bool {
        self.unsynced_reason.is_none()
    }

    /// Finds the block at `height` in `recent_blocks`.
    pub fn find_recent_block(&self, height: Height) -> Option<&Arc<ChainBlock>> {
        let index = height.checked_sub(self.recent_blocks.first()?.header().height)?;
        self.recent_blocks.get(usize::try_from(index).ok()?)
    }
}
