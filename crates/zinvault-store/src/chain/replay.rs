//! Reads the final blocks above the snapshot at a restart, with bounded memory.

use std::sync::Arc;

use zinvault_consensus::{FinalBlock, Snapshot, SnapshotAnchor};
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::light::FinalityProof;
use zinvault_ledger::transition::execute_block;

use super::ChainStore;
use super::stopped::{drop_uncertified_blocks, list_blocks_above};
use crate::StoreResult;

/// More than the blocks between two snapshots. Only lost deltas leave this much to replay.
pub(super) const MAX_LOADED_BYTES: usize = 256 << 20;

/// Returns the snapshot after `blocks`, or `None` if the last has no certificate or one does not apply.
fn apply_blocks(snapshot: &Snapshot, blocks: &[FinalBlock]) -> Option<Snapshot> {
    let (last, mut state) = (blocks.last()?, snapshot.state.clone());
    let certificate = last.certificate.as_deref()?.clone();
    for FinalBlock { stored, .. } in blocks {
        let batches = Vec::from_iter(stored.batches.iter().cloned().map(VerifiedBatch::assume_verified));
        state = execute_block(&state, &stored.block, &batches).ok()?.state;
    }
    let (signed_header, voters) = (last.stored.block.signed_header.clone(), state.voters().as_ref().into());
    let proof = Arc::new(FinalityProof { header: signed_header.header.clone(), voters, certificate });
    Some(Snapshot { anchor: SnapshotAnchor { signed_header, witness: last.stored.witness, proof }, state })
}

impl ChainStore {
    /// Returns the blocks above `snapshot`, which it advances in memory whenever they exceed `max_bytes`.
    ///
    /// From a block on that does not apply, such as the first after a restart without a quorum, the engine gets them all.
    pub(super) fn load_final_blocks(
        &self,
        snapshot: &mut Option<Arc<Snapshot>>,
        mut max_bytes: usize,
    ) -> StoreResult<Vec<FinalBlock>> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for block in list_blocks_above(&self.blocks, snapshot.as_ref().map_or(0, |snapshot| snapshot.state.height())) {
            let block = block?;
            // After a crash of the process, a readable block may be in the page cache only.
            self.blocks.mark_unsynced(block.stored.block.header().height);
            self.headers.write_header(&block.stored.block.signed_header)?;
            byte_count += borsh::object_length(&block.stored).unwrap_or(0);
            let is_certified = block.certificate.is_some();
            blocks.push(block);
            if let Some(snapshot) = snapshot.as_mut().filter(|_| is_certified && byte_count > max_bytes) {
                match apply_blocks(snapshot, &blocks) {
                    Some(advanced) => (*snapshot, blocks, byte_count) = (advanced.into(), Vec::new(), 0),
                    None => max_bytes = usize::MAX,
                }
            }
        }
        drop_uncertified_blocks(&mut blocks);
        Ok(blocks)
    }
}
