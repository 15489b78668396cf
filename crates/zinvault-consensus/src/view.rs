//! What the engine knows, for the rest of the node.

use std::sync::Arc;

use zinvault_ledger::certificate::{BlockRef, Certificate};
use zinvault_ledger::header::SignedHeader;
use zinvault_ledger::ids::Height;
use zinvault_ledger::light::{FinalityProof, TrustedVoters};
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

use crate::chain_block::ChainBlock;
use crate::finality::Precommit;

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

/// A fault of the node's own setup. The node keeps working as far as it can, but must not be reported as synced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NodeFault {
    #[error("this node's clock is {seconds} s ahead of the network's, or blocks reach it that late")]
    ClockAhead { seconds: u64 },
    #[error("this node's clock is {seconds} s behind the network's")]
    ClockBehind { seconds: u64 },
    #[error("another process signs votes with this node's key; stop one of the two")]
    DuplicateKey,
    #[error(
        "peers are connected, but their replies do not arrive; another process may be running with this node's key"
    )]
    NoReplies,
}

/// A consistent copy of the engine's chain.
#[derive(Debug, Clone)]
pub struct ChainView {
    pub unsynced_reason: Option<UnsyncedReason>,
    pub pause_reason: Option<PauseReason>,
    pub fault: Option<NodeFault>,
    /// Whether the node neither votes nor witnesses, because its signing mark is missing or stale.
    pub is_abstaining: bool,
    /// `None` while no voter is ready for the next protocol version.
    pub upgrade: Option<crate::UpgradeStatus>,
    /// How long inputs have recently waited for the engine, in steps of 50 ms. It is zero on a node that keeps up, and
    /// slow finality does not raise it.
    pub queue_delay_ms: u64,
    pub peer_progress: PeerProgress,
    pub tip: ChainPoint,
    /// The salt under which the tickets for the tip's child are sealed.
    pub challenge: Hash,
    /// The rank of the witness whose proof gave `challenge`.
    pub witness_rank: u16,
    pub finalized: ChainPoint,
    /// The proof of `finalized`. `None` at genesis.
    pub finality_proof: Option<Arc<FinalityProof>>,
    /// The highest certificates of each voter set for blocks above `finalized`.
    pub certificates: Vec<Arc<Certificate>>,
    /// The node's latest precommit, if it is above the certified block. It is current only while `pause_reason` is set.
    pub uncertified_precommit: Option<Precommit>,
    /// Consecutive blocks that end at the tip: all that are not final, and up to `2 * confirmation_depth` final ones.
    pub recent_blocks: Vec<Arc<ChainBlock>>,
}

/// What a node that is not synced knows of its peers' chains.
#[derive(Debug, Clone, Default)]
pub struct PeerProgress {
    /// Some peer has sent its status, and none claims a higher final block than this node has.
    pub has_all_peer_blocks: bool,
    /// The voters of the highest block that a peer or the configured checkpoint has proven final.
    pub proven_voters: Option<TrustedVoters>,
}

impl ChainView {
    /// Returns whether the node may acknowledge uploads and answer queries.
    pub fn is_synced(&self) -> bool {
        self.unsynced_reason.is_none()
    }

    /// Returns the highest block with a certificate.
    pub fn get_certified_block(&self) -> BlockRef {
        self.certificates.iter().map(|certificate| certificate.target).fold(self.finalized.block, BlockRef::max)
    }

    /// Builds the proof of the block at `height`, if that is certified and not final yet.
    pub fn prove_certified_block(&self, height: Height) -> Option<FinalityProof> {
        let block = self.find_recent_block(height)?;
        let voters = block.state().voters();
        let mut certificates = self.certificates.iter();
        let certificate = certificates.find(|it| it.set_id == voters.set_id && it.target.height >= height)?;
        // The voter set of a restart keeps its id, and certifies no block up to the base by itself.
        let target = self.find_recent_block(certificate.target.height)?;
        if target.header().voter_set_hash != block.header().voter_set_hash {
            return None;
        }
        let certificate =
            certificate.lower_target(height, |block| Some(self.find_recent_block(block.height)?.header()))?;
        Some(FinalityProof { header: block.header().clone(), voters: voters.as_ref().into(), certificate })
    }

    /// Finds the block at `height` in `recent_blocks`.
    pub fn find_recent_block(&self, height: Height) -> Option<&Arc<ChainBlock>> {
        let index = height.checked_sub(self.recent_blocks.first()?.header().height)?;
        self.recent_blocks.get(usize::try_from(index).ok()?)
    }
}
