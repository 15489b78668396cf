//! The files of the generated archive, and its parity shards.

use anyhow::Result;
use rand::{RngCore, SeedableRng};
use rayon::prelude::*;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{AccountId, VolumeId};
use zinvault_ledger::parity::{GroupMember, Region};
use zinvault_ledger::test_utils::STORED_ARCHIVE_HEIGHT;
use zinvault_node::transfer::encode_stripe;
use zinvault_seal::content::{ContentDigest, hash_content};
use zinvault_seal::{count_chunks, pad_to_chunks};

/// Beyond this, files repeat under a higher `sequence`, so that no host hashes the whole archive. Their copies differ.
const MAX_DISTINCT_BYTES: u64 = 256 << 20;

pub struct File {
    pub content: Vec<u8>,
    pub digest: ContentDigest,
}

/// Every volume has the same number of files, and all files have one size.
pub struct Archive {
    files: Vec<File>,
    files_per_volume: u64,
    /// Has the fields that all deals share.
    template: DealEntry,
}

impl Archive {
    pub fn generate(genesis: &Genesis, volume_count: u64, files_per_volume: u64, file_bytes: u64) -> Self {
        // Volume ids start after the founding volumes, and skip those that stay open.
        let file_count = (2 * volume_count * files_per_volume).min(MAX_DISTINCT_BYTES / file_bytes);
        let generate_file = |seed| {
            let mut content = vec![0; file_bytes as usize];
            rand_chacha::ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut content);
            File { digest: hash_content(&content), content }
        };
        let template = DealEntry {
            account_id: AccountId::from_first_key(&genesis.treasury.keys[0]),
            file_id: Default::default(),
            sha256: Default::default(),
            size: file_bytes,
            sequence: 0,
            price: genesis.parameters.compute_price(file_bytes),
            first_chunk: 0,
            height: STORED_ARCHIVE_HEIGHT,
            recorded_at_ms: genesis.timestamp_ms + 1,
            expires_at_ms: genesis.timestamp_ms + 1 + genesis.parameters.retention_ms,
        };
        Self { files: (0..file_count).into_par_iter().map(generate_file).collect(), files_per_volume, template }
    }

    fn get_deal(&self, volume_id: VolumeId, deal_index: u64) -> (DealEntry, &File) {
        let (number, file_count) = (u64::from(volume_id) * self.files_per_volume + deal_index, self.files.len() as u64);
        let file = &self.files[(number % file_count) as usize];
        let (ContentDigest { file_id, sha256, size, .. }, sequence) = (&file.digest, (number / file_count) as u32);
        let first_chunk = deal_index * count_chunks(*size);
        (DealEntry { file_id: *file_id, sha256: *sha256, sequence, first_chunk, ..self.template }, file)
    }

    pub fn list_deals(&self, volume_id: VolumeId) -> impl Iterator<Item = (DealEntry, &File)> {
        (0..self.files_per_volume).map(move |deal_index| self.get_deal(volume_id, deal_index))
    }

    pub fn list_entries(&self, volume_id: VolumeId) -> Vec<DealEntry> {
        self.list_deals(volume_id).map(|(entry, _)| entry).collect()
    }

    /// Computes the shard at `shard_index` of the `shard_count` over `members`.
    pub fn encode_shard(&self, members: &[GroupMember], shard_count: usize, shard_index: usize) -> Result<File> {
        let encode = |read_member: &dyn Fn(VolumeId) -> Vec<u8>| {
            let inputs = Vec::from_iter(members.iter().map(|member| read_member(member.volume_id)));
            anyhow::Ok(encode_stripe(&inputs, shard_count)?.swap_remove(shard_index))
        };
        let mut content = Vec::new();
        for deal_index in 0..self.files_per_volume {
            let read_file = |volume_id| pad_to_chunks(&self.get_deal(volume_id, deal_index).1.content).into_flattened();
            content.extend(encode(&read_file)?);
        }
        // A file of one segment has no outboard in a shard.
        content.resize(Region::Entries.compute_offset(members) as usize, 0);
        content.extend(encode(&|volume_id| {
            let entries = self
                .list_deals(volume_id)
                .flat_map(|(entry, _)| borsh::to_vec(&entry).expect("a vector takes any length"));
            pad_to_chunks(&Vec::from_iter(entries)).into_flattened()
        })?);
        Ok(File { digest: hash_content(&content), content })
    }
}
