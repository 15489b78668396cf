//! The bytes of simulated files, the deals of every volume on every fork, and the ticket proofs built from both.
//!
//! Every uploaded file consists of zeros, so its size determines its id and no bytes are stored. Each copy still
//! seals differently, because the key covers the deal.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_consensus::ChainBlock;
use zinvault_ledger::block::TicketProof;
use zinvault_ledger::chunk_proof::{ChunkProof, derive_seal_key};
use zinvault_ledger::deal::{DealEntry, DealProof, VolumePrefix};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{FileId, OperatorId};
use zinvault_ledger::outcome::AppendedDeals;
use zinvault_ledger::state::State;
use zinvault_seal::content::{ContentDigest, Subtree, build_chunk_path, hash_content};
use zinvault_seal::merkle::{self, Accumulator, NodeId};
use zinvault_seal::{CHUNK_LENGTH, ChunkRun, Hash, SealedChunk, seal_runs};

/// The deals that one block appended to a volume.
#[derive(Debug)]
pub struct AppendRecord {
    /// The volume's content before these deals.
    pub previous: VolumePrefix,
    pub prefix: VolumePrefix,
    pub entries: Vec<DealEntry>,
    /// The complete subtrees of the accumulator that end within `entries`.
    nodes: Vec<(NodeId, Hash)>,
}

struct File {
    digest: ContentDigest,
    /// The leading bytes. The rest are zeros.
    leading_bytes: Vec<u8>,
}

/// All that any holder could know about files and deals.
pub struct Content {
    pub(super) founding_entry: DealEntry,
    files: BTreeMap<FileId, File>,
    file_ids_by_size: BTreeMap<u64, FileId>,
    /// By the deal root after the append.
    appends: BTreeMap<Hash, AppendRecord>,
    recorded_blocks: BTreeSet<Hash>,
}

impl Content {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let leading_bytes = genesis.founding_file.content.clone().into_bytes();
        let founding_file = File { digest: hash_content(&leading_bytes), leading_bytes };
        let founding_deals = genesis.list_founding_deals();
        let mut content = Self {
            founding_entry: founding_deals[0].entries[0],
            files: BTreeMap::from([(genesis.founding_file.file_id, founding_file)]),
            file_ids_by_size: BTreeMap::new(),
            appends: BTreeMap::new(),
            recorded_blocks: BTreeSet::new(),
        };
        founding_deals.iter().for_each(|deals| content.record_append(Accumulator::default(), &deals.entries));
        content
    }

    /// Returns the digest of the file of `size` zeros.
    pub fn get_file_digest(&mut self, size: u64) -> &ContentDigest {
        let file_id = self.file_ids_by_size.entry(size).or_insert_with(|| {
            let digest = hash_content(&vec![0; size as usize]);
            let file_id = digest.file_id;
            self.files.insert(file_id, File { digest, leading_bytes: Vec::new() });
            file_id
        });
        &self.files[file_id].digest
    }

    /// Records the deals of `block`, and returns whether the block is new.
    pub fn record_block(&mut self, block: &ChainBlock) -> bool {
        if !self.recorded_blocks.insert(block.hash) {
            return false;
        }
        for AppendedDeals { volume_id, first_deal_index, entries, .. } in &block.applied.appended {
            let appends = block.state().get_volume(*volume_id).into_iter().flat_map(|volume| &volume.appends);
            for append in appends.filter(|append| append.height == block.header().height) {
                let start = append.previous_accumulator.leaf_count() as u32 - first_deal_index;
                let end = append.prefix.deal_count - first_deal_index;
                self.record_append(append.previous_accumulator.clone(), &entries[start as usize..end as usize]);
            }
        }
        true
    }

    fn record_append(&mut self, mut accumulator: Accumulator, entries: &[DealEntry]) {
        let to_prefix = |accumulator: &Accumulator, chunk_count| VolumePrefix {
            deal_root: accumulator.compute_root(),
            deal_count: accumulator.leaf_count() as u32,
            chunk_count,
        };
        let previous = to_prefix(&accumulator, entries[0].first_chunk);
        let mut nodes = Vec::new();
        for entry in entries {
            accumulator.push_and_report(entry.compute_leaf(), |id, hash| nodes.push((id, hash)));
        }
        let prefix = to_prefix(&accumulator, entries[entries.len() - 1].end_chunk());
        self.appends.insert(prefix.deal_root, AppendRecord { previous, prefix, entries: entries.to_vec(), nodes });
    }

    /// Lists the appends that make up `prefix`, newest first. A volume that was full at genesis has none.
    pub fn list_appends(&self, prefix: &VolumePrefix) -> impl Iterator<Item = &AppendRecord> + use<'_> {
        std::iter::successors(self.appends.get(&prefix.deal_root), |append| {
            self.appends.get(&append.previous.deal_root)
        })
    }

    /// Proves the deal of `prefix` that contains the chunk at `position`.
    pub fn prove_deal(&self, prefix: &VolumePrefix, position: u64) -> Option<DealProof> {
        let append = self.list_appends(prefix).find(|append| append.previous.chunk_count <= position)?;
        let offset = append.entries.partition_point(|entry| entry.end_chunk() <= position);
        let deal_index = append.previous.deal_count + offset as u32;
        let get_node = |id: NodeId| {
            let last_index = ((id.index + 1) << id.level) - 1;
            let append = self.list_appends(prefix).find(|append| u64::from(append.previous.deal_count) <= last_index);
            append.and_then(|append| append.nodes.iter().find(|node| node.0 == id)).map(|node| node.1).ok_or(())
        };
        let path = merkle::build_path(deal_index.into(), prefix.deal_count.into(), get_node).ok()?;
        Some(DealProof { entry: *append.entries.get(offset)?, deal_index, path })
    }

    /// Returns chunk `chunk_index` of a file with its path, not sealed yet.
    fn load_chunk(&self, file_id: &FileId, chunk_index: u64, salt: Hash) -> Option<SealedChunk> {
        let File { digest, leading_bytes } = self.files.get(file_id)?;
        let copy_bytes = |subtree: Subtree, output: &mut [u8]| {
            let input = leading_bytes.iter().skip(subtree.byte_range().start as usize);
            output.iter_mut().zip(input).for_each(|(output_byte, &byte)| *output_byte = byte);
        };
        let group = Subtree::for_group(digest.size, chunk_index / zinvault_seal::content::GROUP_CHUNK_COUNT).ok()?;
        let (mut group_bytes, mut sealed) = (vec![0; group.byte_count()], Box::new([0; CHUNK_LENGTH]));
        copy_bytes(group, &mut group_bytes);
        copy_bytes(Subtree::for_chunk(digest.size, chunk_index).ok()?, sealed.as_mut_slice());
        let content_path = build_chunk_path(digest.size, chunk_index, &group_bytes, digest.outboard.as_slice()).ok()?;
        Some(SealedChunk { sealed, salt, content_path })
    }

    /// Seals every ticket of `operator_ids` for the child of `state`'s tip. Upload tickets lack their replica paths.
    pub fn seal_tickets(
        &self,
        state: &State,
        challenge: Hash,
        operator_ids: impl IntoIterator<Item = OperatorId>,
    ) -> Vec<(OperatorId, TicketProof)> {
        let mut tickets = Vec::new();
        for operator_id in operator_ids {
            for range in state.list_ticket_ranges(&operator_id) {
                tickets.extend(range.positions.filter_map(|position| {
                    let deal = self.prove_deal(&range.prefix, position)?;
                    let chunk = self.load_chunk(&deal.entry.file_id, position - deal.entry.first_chunk, challenge)?;
                    let proof = ChunkProof { position, chunk, deal, replica_path: Vec::new() };
                    Some((operator_id, TicketProof { kind: range.kind, volume_id: range.volume_id, proof }))
                }));
            }
        }
        let mut runs: Vec<_> = (tickets.iter_mut())
            .map(|(operator_id, TicketProof { proof, .. })| ChunkRun {
                key: derive_seal_key(state.network_id(), operator_id, &proof.deal.entry),
                salt: challenge,
                first_index: proof.position - proof.deal.entry.first_chunk,
                chunks: std::slice::from_mut(&mut *proof.chunk.sealed),
            })
            .collect();
        seal_runs(&mut runs, state.parameters().seal_rounds());
        tickets
    }
}
