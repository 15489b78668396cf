//! A chain store in memory, for simulations and tests.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use zinvault_ledger::ids::Height;
use zinvault_ledger::light::FinalityProof;

use super::{ChainReader, FinalBlock, JournalRecord, Snapshot, StoreWrite, StoredChain};
use crate::message::{LATEST_SET_ID, SnapshotInfo};

/// The reference for what a host's store does with each [`StoreWrite`]. A clone is a copy of the disk.
#[derive(Debug, Clone, Default)]
pub struct MemoryStore {
    snapshot: Option<Arc<Snapshot>>,
    final_blocks: BTreeMap<Height, Arc<FinalBlock>>,
    proofs_by_set: BTreeMap<u64, Arc<FinalityProof>>,
    journal: Vec<JournalRecord>,
}

impl MemoryStore {
    /// Performs `write`.
    pub fn apply_write(&mut self, write: StoreWrite) {
        match write {
            StoreWrite::Journal(record) => {
                if matches!(record, JournalRecord::Signer { .. }) {
                    self.journal.retain(|earlier| !matches!(earlier, JournalRecord::Signer { .. }));
                }
                self.journal.push(record);
            }
            StoreWrite::Finalize { blocks, proof } => {
                for (block, witness) in blocks {
                    let height = block.header().height;
                    let certificate = (height == proof.header.height).then(|| Arc::new(proof.certificate.clone()));
                    self.final_blocks
                        .insert(height, Arc::new(FinalBlock { stored: block.to_stored(witness), certificate }));
                }
                self.record_proof(proof);
            }
            StoreWrite::Snapshot(snapshot) => self.snapshot = Some(snapshot),
            StoreWrite::InstallSnapshot(snapshot) => {
                self.final_blocks.clear();
                self.record_proof(snapshot.anchor.proof.clone());
                self.snapshot = Some(snapshot);
            }
        }
    }

    /// Deletes the final blocks at or below `height` that a restart does not need.
    pub fn prune_blocks(&mut self, height: Height) {
        self.final_blocks = self.final_blocks.split_off(&(height.min(self.get_snapshot_height()) + 1));
    }

    /// Reads what an engine restarts from.
    pub fn load_chain(&self) -> StoredChain {
        let final_blocks = self.final_blocks.range(self.get_snapshot_height() + 1..);
        StoredChain {
            snapshot: self.snapshot.clone(),
            final_blocks: final_blocks.map(|(_, block)| FinalBlock::clone(block)).collect(),
            journal: self.journal.clone(),
        }
    }

    fn get_snapshot_height(&self) -> Height {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.state.height())
    }

    fn record_proof(&mut self, proof: Arc<FinalityProof>) {
        self.journal.retain(|record| match record {
            JournalRecord::Block(stored) => stored.block.header().height > proof.header.height,
            JournalRecord::Signer { .. } => true,
        });
        self.proofs_by_set.insert(proof.voters.set_id, proof);
    }
}

impl ChainReader for MemoryStore {
    type Error = Infallible;

    fn read_final_block(&self, height: Height) -> Result<Option<FinalBlock>, Infallible> {
        Ok(self.final_blocks.get(&height).map(|block| FinalBlock::clone(block)))
    }

    fn read_finality_proof(&self, set_id: u64) -> Result<Option<Arc<FinalityProof>>, Infallible> {
        let latest_proof = self.proofs_by_set.values().next_back().filter(|_| set_id == LATEST_SET_ID);
        Ok(latest_proof.or(self.proofs_by_set.get(&set_id)).cloned())
    }

    fn read_snapshot_info(&self) -> Result<Option<SnapshotInfo>, Infallible> {
        Ok(self.snapshot.as_ref().map(|snapshot| SnapshotInfo {
            anchor: snapshot.anchor.clone(),
            length: snapshot.state.encode_snapshot().len() as u64,
        }))
    }

    fn read_snapshot_bytes(
        &self,
        height: Height,
        offset: u64,
        max_length: usize,
    ) -> Result<Option<Vec<u8>>, Infallible> {
        let snapshot = self.snapshot.as_ref().filter(|snapshot| snapshot.state.height() == height);
        Ok(snapshot.map(|snapshot| {
            snapshot.state.encode_snapshot().into_iter().skip(offset as usize).take(max_length).collect()
        }))
    }
}
