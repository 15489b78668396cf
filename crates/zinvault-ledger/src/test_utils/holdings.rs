//! All operators' files and sealed copies, in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_seal::merkle::MerkleTree;
use zinvault_seal::{ChunkRun, Hash, SealKey, SealedChunk, pad_to_chunks, seal_runs};

use crate::chunk_proof::{ChunkProof, ReplicaVersion, derive_seal_key};
use crate::deal::{DealEntry, DealProof, VolumePrefix};
use crate::genesis::Genesis;
use crate::ids::{DealId, FileId, NetworkId, OperatorId, VolumeId};
use crate::obligation::{HitSelector, Obligation};
use crate::outcome::AppendedDeals;
use crate::preseal::PRESEALING_SALT;
use crate::records::{AuditAnswer, SealRecord};
use crate::state::State;
use crate::volume::Volume;

/// Seals and proves small files for any operator. Every version of every copy stays provable.
#[derive(Clone)]
pub struct Holdings {
    network_id: NetworkId,
    seal_rounds: u32,
    files: BTreeMap<FileId, Arc<[u8]>>,
    entries: BTreeMap<VolumeId, Vec<DealEntry>>,
    copies_by_root: BTreeMap<Hash, Arc<(Vec<SealedChunk>, MerkleTree)>>,
}

impl Holdings {
    /// Starts with the founding file.
    pub fn new(genesis: &Genesis) -> Self {
        let (network_id, seal_rounds) = (genesis.compute_network_id(), genesis.parameters.seal_rounds());
        let (files, entries, copies_by_root) = Default::default();
        let mut holdings = Self { network_id, seal_rounds, files, entries, copies_by_root };
        holdings.add_file(genesis.founding_file.content.as_bytes());
        holdings.add_deals(&genesis.list_founding_deals());
        holdings
    }

    /// Makes `content` available for sealing.
    pub fn add_file(&mut self, content: &[u8]) {
        self.files.insert(blake3::hash(content).into(), content.into());
    }

    /// Records the deals of one block.
    pub fn add_deals(&mut self, appended: &[AppendedDeals]) {
        appended.iter().for_each(|deals| self.entries.entry(deals.volume_id).or_default().extend(&deals.entries));
    }

    /// The founding deal stands in for the content of a volume from [`super::build_state_with_full_volumes`].
    fn get_entries(&self, volume_id: VolumeId) -> &[DealEntry] {
        self.entries.get(&volume_id).unwrap_or(&self.entries[&0])
    }

    fn find_entry(&self, volume_id: VolumeId, position: u64) -> (usize, DealEntry) {
        let entries = self.get_entries(volume_id);
        let index = entries.partition_point(|entry| entry.end_chunk() <= position);
        (index, entries[index])
    }

    /// Seals one chunk of a volume.
    pub fn seal_chunk(&self, operator_id: &OperatorId, volume_id: VolumeId, position: u64, salt: Hash) -> SealedChunk {
        let (_, entry) = self.find_entry(volume_id, position);
        let key = derive_seal_key(&self.network_id, operator_id, &entry);
        SealedChunk::from_file(&key, salt, &self.files[&entry.file_id], position - entry.first_chunk, self.seal_rounds)
            .expect("the position is inside the file")
    }

    /// Returns the tree over the leaves that the operator gets by sealing a file on arrival.
    pub fn preseal_file(&self, operator_id: &OperatorId, deal_id: &DealId, file_id: &FileId) -> MerkleTree {
        let (key, mut chunks) =
            (SealKey::new(&self.network_id, &operator_id.0, &deal_id.0, file_id), pad_to_chunks(&self.files[file_id]));
        let run = ChunkRun { key, salt: PRESEALING_SALT, first_index: 0, chunks: &mut chunks };
        seal_runs(&mut [run], self.seal_rounds).into_iter().collect()
    }

    /// Seals the ticket of one chunk, which is blank if `state` withholds its deal.
    pub fn seal_ticket(
        &self,
        state: &State,
        operator_id: &OperatorId,
        volume_id: VolumeId,
        position: u64,
        salt: Hash,
    ) -> SealedChunk {
        let (_, entry) = self.find_entry(volume_id, position);
        if !state.is_withheld(&entry) {
            return self.seal_chunk(operator_id, volume_id, position, salt);
        }
        let (key, zeros) = (derive_seal_key(&self.network_id, operator_id, &entry), vec![0; entry.size as usize]);
        let chunk = SealedChunk::from_file(&key, salt, &zeros, position - entry.first_chunk, self.seal_rounds);
        SealedChunk { content_path: Vec::new(), ..chunk.expect("the position is inside the file") }
    }

    /// Proves the deal that contains `position`.
    pub fn prove_deal(&self, volume_id: VolumeId, position: u64, prefix: &VolumePrefix) -> DealProof {
        let (index, entry) = self.find_entry(volume_id, position);
        let entries = &self.get_entries(volume_id)[..prefix.deal_count as usize];
        let tree: MerkleTree = entries.iter().map(DealEntry::compute_leaf).collect();
        DealProof {
            entry,
            deal_index: index as u32,
            path: tree.build_path(index as u64).expect("the prefix has the deal"),
        }
    }

    /// Returns the operator's recorded chunks, followed by the rest of the volume sealed under `salt`.
    pub fn extend_copy(&self, operator_id: &OperatorId, volume: &Volume, salt: Hash) -> Vec<SealedChunk> {
        let recorded =
            volume.find_replica(operator_id).and_then(|copy| self.copies_by_root.get(&copy.version.replica_root));
        let mut chunks = recorded.map_or_else(Vec::new, |copy| copy.0.clone());
        let new_positions = chunks.len() as u64..volume.prefix.chunk_count;
        chunks.extend(new_positions.map(|position| self.seal_chunk(operator_id, volume.id, position, salt)));
        chunks
    }

    /// Keeps `chunks`, whether correctly sealed or not, and builds the record that claims them.
    pub fn store_copy(&mut self, operator_id: &OperatorId, volume: &Volume, chunks: Vec<SealedChunk>) -> SealRecord {
        let tree: MerkleTree = chunks.iter().map(SealedChunk::compute_leaf).collect();
        let recorded = volume.find_replica(operator_id).map(|replica| replica.version).unwrap_or_default();
        let has_released_chunks = chunks.len() as u64 > volume.prefix.chunk_count;
        let record = SealRecord {
            volume_id: volume.id,
            prefix: if has_released_chunks { recorded.prefix } else { volume.prefix },
            sealed_chunk_count: chunks.len() as u64,
            previous_root: recorded.replica_root,
            replica_root: tree.compute_root(),
        };
        self.copies_by_root.insert(record.replica_root, Arc::new((chunks, tree)));
        record
    }

    /// Returns whether `version` is stored, and each of its chunks decodes to the file's bytes.
    pub fn is_sealed(&self, operator_id: &OperatorId, volume_id: VolumeId, version: &ReplicaVersion) -> bool {
        let is_chunk_sealed = |(position, chunk): (u64, &SealedChunk)| {
            let (_, entry) = self.find_entry(volume_id, position);
            let key = derive_seal_key(&self.network_id, operator_id, &entry);
            chunk.verify(&key, entry.size, position - entry.first_chunk, self.seal_rounds).is_ok()
        };
        self.copies_by_root.get(&version.replica_root).is_some_and(|copy| (0..).zip(&copy.0).all(is_chunk_sealed))
    }

    /// Proves one chunk of a stored copy.
    pub fn prove_chunk(&self, volume_id: VolumeId, version: &ReplicaVersion, position: u64) -> ChunkProof {
        let (chunks, tree) = &*self.copies_by_root[&version.replica_root];
        ChunkProof {
            position,
            chunk: chunks[position as usize].clone(),
            deal: self.prove_deal(volume_id, position, &version.prefix),
            replica_path: tree.build_path(position).expect("the copy has the position"),
        }
    }

    /// Answers an obligation on a stored copy.
    pub fn build_answer(&self, volume_id: VolumeId, obligation: &Obligation) -> AuditAnswer {
        self.build_partial_answer(volume_id, obligation, |_| true)
    }

    /// Answers like a holder that scans only the positions for which `is_stored` holds, and seals samples on request.
    pub fn build_partial_answer(
        &self,
        volume_id: VolumeId,
        obligation: &Obligation,
        is_stored: impl Fn(u64) -> bool,
    ) -> AuditAnswer {
        let (chunks, _) = &*self.copies_by_root[&obligation.version.replica_root];
        let hit_positions = obligation.scan.iter().flat_map(|scan| {
            let mut selector = HitSelector::new(scan);
            for position in scan.positions.clone().filter(|&position| is_stored(position)) {
                selector.push_chunks(position, std::slice::from_ref(&*chunks[position as usize].sealed));
            }
            selector.into_positions()
        });
        let prove_chunk = |position| self.prove_chunk(volume_id, &obligation.version, position);
        AuditAnswer {
            volume_id,
            obligation_id: obligation.id,
            samples: obligation.positions.iter().copied().map(prove_chunk).collect(),
            hits: hit_positions.map(prove_chunk).collect(),
        }
    }
}
