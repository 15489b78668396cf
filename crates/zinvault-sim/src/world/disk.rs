//! A node's disk, which loses writes that were not synced.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use zinvault_consensus::{MemoryStore, StoreWrite};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::Hash;

/// The files of a holder. They are synced before the holder acts on them, so only the loss of the disk removes them.
#[derive(Debug, Clone, Default)]
pub struct HolderFiles {
    /// The `sequence` of each deal whose bytes the holder has acknowledged. Simulated clients make it unique.
    pub staged_deals: BTreeSet<u32>,
    /// The file id of each parity shard that the holder has computed.
    pub staged_shard_ids: BTreeSet<Hash>,
    /// The deal root of each volume prefix that the holder has sealed in full.
    pub sealed_prefixes: BTreeSet<Hash>,
    /// The root of each version that the holder has sealed.
    pub replica_roots: BTreeSet<Hash>,
    /// The last version of each replica, with the salt of its newest chunks.
    pub(super) latest_versions: BTreeMap<VolumeId, (ReplicaVersion, Hash)>,
}

impl HolderFiles {
    /// Returns whether the holder can prove the chunks of `version`.
    pub fn has_version(&self, version: &ReplicaVersion) -> bool {
        self.replica_roots.contains(&version.replica_root)
    }
}

/// A data directory. A clone is a backup, and the default is an empty disk.
#[derive(Debug, Clone, Default)]
pub struct Disk {
    pub files: HolderFiles,
    /// The chain store as the running process sees it.
    visible: MemoryStore,
    durable: MemoryStore,
    unsynced_writes: Vec<StoreWrite>,
}

impl Disk {
    pub(crate) fn chain_store(&self) -> &MemoryStore {
        &self.visible
    }

    pub(super) fn write(&mut self, write: StoreWrite, retained_block_count: u64) {
        self.visible.apply_write(write.clone());
        if let StoreWrite::Finalize { proof, .. } = &write {
            let height = proof.header.height.saturating_sub(retained_block_count);
            self.visible.prune_blocks(height);
            self.durable.prune_blocks(height);
        }
        self.unsynced_writes.push(write);
    }

    pub(super) fn sync(&mut self) {
        self.unsynced_writes.drain(..).for_each(|write| self.durable.apply_write(write));
    }

    /// Keeps a random prefix of the unsynced writes, as a transactional store does after a power loss.
    pub(super) fn lose_power(&mut self, random: &mut impl Rng) {
        let kept_count = if random.random() { 0 } else { random.random_range(0..=self.unsynced_writes.len()) };
        self.unsynced_writes.truncate(kept_count);
        self.sync();
        self.visible = self.durable.clone();
    }
}
