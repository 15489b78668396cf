//! Fills a new devnet with an archive, so that it starts aged. Linux only. See `docs/guide/devnet.md`.
//!
//! The files, sealed copies, parity shards and receipt proofs are real, and the ledger's rules have placed them. One
//! made-up block stands for their history. Index entries beyond those files are random, and name no volume.

#[path = "../common/mod.rs"]
mod common;
mod content;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{CommandFactory, Parser, ValueEnum};
use rayon::prelude::*;
use zinvault_client::key_file::read_key_file;
use zinvault_devnet::cluster::{Cluster, NodeInfo};
use zinvault_ledger::chunk_proof::derive_seal_key;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{OperatorId, REPLICA_COUNT};
use zinvault_ledger::parity::ShardDigest;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{SealedCopy, TestChain, plan_stored_archive};
use zinvault_ledger::transition::BlockTemplate;
use zinvault_ledger::volume::Volume;
use zinvault_ledger::{Hash, codec};
use zinvault_seal::{ChunkRun, pad_to_chunks, seal_runs};
use zinvault_store::chain::ChainStore;
use zinvault_store::index::test_utils::pad_index;
use zinvault_store::index::{FileIndex, FileKey};
use zinvault_store::replica::{ReplicaStore, ReplicaStoreConfig};

use self::common::generator::Generator;
use self::content::{Archive, File};

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Step {
    /// Writes the copies and indexes of this host's nodes, and the copies' roots to `DATA_DIR/sealed-copies/HOST_INDEX`.
    Seal,
    /// Writes their chains and receipt proofs. It needs the files that `seal` has written on all hosts.
    Record,
}

#[derive(Parser)]
struct Arguments {
    /// A network from `zinvault devnet --create-only` that has never run.
    #[arg(long)]
    data_dir: Option<PathBuf>,
    /// The closed volumes with clients' files.
    #[arg(long, default_value_t = 40_000)]
    volumes: u64,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=65_536))]
    files_per_volume: u64,
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    file_bytes: u64,
    /// The random entries in the file index, of 16 bytes each. The nodes of a host share their file.
    #[arg(long, default_value_t = 0)]
    extra_index_entries: u64,
    #[arg(long, default_value_t = 0)]
    host_index: usize,
    /// By default both, which suffices for a network on one host.
    #[arg(long)]
    step: Option<Step>,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

/// What every host derives from the network's directory and the arguments.
struct Plan {
    genesis: Genesis,
    archive: Archive,
    state: State,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    // `cargo bench` without arguments runs every benchmark.
    let Some(directory) = &arguments.data_dir else { return Ok(Arguments::command().print_help()?) };
    let cluster = zinvault_devnet::read_created_cluster(directory)?;
    let genesis = zinvault_config::read_genesis(&cluster.genesis)?;
    let archive = Archive::generate(&genesis, arguments.volumes, arguments.files_per_volume, arguments.file_bytes);
    let state = plan_stored_archive(&genesis, arguments.volumes as usize, |volume_id| archive.list_entries(volume_id));
    let (plan, roots_directory) = (Plan { genesis, archive, state }, directory.join("sealed-copies"));
    let nodes = Vec::from_iter(cluster.nodes.iter().filter(|node| node.host_index == arguments.host_index));
    if arguments.step != Some(Step::Record) {
        ensure!(nodes.iter().all(|node| !node.data_dir.exists()), "the network in {directory:?} already has data");
        let seal_copies = || nodes.par_iter().map(|node| plan.seal_copies(node)).collect::<Result<Vec<_>>>();
        let (copies, index_result) =
            rayon::join(seal_copies, || plan.write_indexes(&nodes, arguments.extra_index_entries));
        index_result?;
        std::fs::create_dir_all(&roots_directory)?;
        std::fs::write(roots_directory.join(arguments.host_index.to_string()), codec::encode(&copies?.concat()))?;
    }
    if arguments.step != Some(Step::Seal) {
        plan.record_copies(&cluster, &nodes, &read_sealed_copies(&roots_directory)?)?;
    }
    Ok(())
}

fn read_sealed_copies(directory: &Path) -> Result<Vec<SealedCopy>> {
    let mut copies = Vec::new();
    for entry in std::fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
        copies.extend(codec::decode::<Vec<SealedCopy>>(&std::fs::read(entry?.path())?, usize::MAX)?);
    }
    Ok(copies)
}

fn is_generated(volume: &&Volume) -> bool {
    !volume.is_founding() && !volume.is_open()
}

impl Plan {
    fn open_replicas(&self, node: &NodeInfo, operator_id: OperatorId) -> Result<ReplicaStore> {
        Ok(ReplicaStore::open(ReplicaStoreConfig {
            replica_directory: node.replica_dir.clone(),
            disks: Vec::new(),
            metadata_directory: node.data_dir.join("volumes"),
            network_id: *self.state.network_id(),
            operator_id,
            seal_rounds: self.genesis.parameters.seal_rounds(),
            cache_bytes: 0,
        })?)
    }

    fn seal_copies(&self, node: &NodeInfo) -> Result<Vec<SealedCopy>> {
        let Some(operator_id) = node.operator_id else { return Ok(Vec::new()) };
        let replicas = self.open_replicas(node, operator_id)?;
        let volumes = Vec::from_iter(self.state.list_operator_volumes(&operator_id).filter(is_generated));
        volumes.into_par_iter().map(|volume| self.seal_copy(&replicas, volume, operator_id)).collect()
    }

    fn seal_copy(&self, replicas: &ReplicaStore, volume: &Volume, operator_id: OperatorId) -> Result<SealedCopy> {
        let mut writer = replicas.begin_version(volume.id, None)?;
        let mut append_deal = |entry: DealEntry, file: &File| {
            let key = derive_seal_key(self.state.network_id(), &operator_id, &entry);
            let (salt, mut chunks) = (Hash::ZERO, pad_to_chunks(&file.content));
            let run = ChunkRun { key, salt, first_index: 0, chunks: &mut chunks };
            let leaves = seal_runs(&mut [run], self.genesis.parameters.seal_rounds());
            writer.push_deal(entry, &file.digest.outboard)?;
            writer.append_sealed(salt, &chunks, &leaves)
        };
        let shard_digest = if let Some(shard) = &volume.parity.shard {
            let (shard_count, shard_index) = (volume.count_group_shards(shard.group_id), volume.id - shard.group_id);
            let file = self.archive.encode_shard(&shard.members, shard_count, shard_index as usize)?;
            let (file_id, sha256) = (file.digest.file_id, file.digest.sha256);
            append_deal(DealEntry { file_id, sha256, ..shard.entry }, &file)?;
            Some(ShardDigest { file_id, sha256 })
        } else {
            self.archive.list_deals(volume.id).try_for_each(|(entry, file)| append_deal(entry, file))?;
            None
        };
        Ok(SealedCopy { volume_id: volume.id, operator_id, replica_root: writer.commit()?.root(), shard_digest })
    }

    fn write_indexes(&self, nodes: &[&NodeInfo], extra_entry_count: u64) -> Result<()> {
        let Some((first_node, other_nodes)) = nodes.split_first() else { return Ok(()) };
        let directory = first_node.data_dir.join("index");
        let index = FileIndex::open(&directory)?;
        pad_index(&index, extra_entry_count)?;
        let volumes = self.state.list_volumes().filter(is_generated).filter(|volume| !volume.is_shard());
        let list_keys =
            |volume_id| self.archive.list_deals(volume_id).map(|(entry, _)| FileKey::from(&entry)).collect();
        index.fill_gaps(&Vec::from_iter(volumes.map(|volume| (volume.id, list_keys(volume.id)))))?;
        index.flush()?;
        // No file of an index is ever modified, so hard links serve as copies.
        for node in other_nodes {
            let link_directory = node.data_dir.join("index");
            std::fs::create_dir_all(&link_directory)?;
            for entry in std::fs::read_dir(&directory)? {
                let entry = entry?;
                std::fs::hard_link(entry.path(), link_directory.join(entry.file_name()))?;
            }
        }
        Ok(())
    }

    /// The result is equal on all hosts, since signatures and witness proofs are deterministic.
    fn record_copies(&self, cluster: &Cluster, nodes: &[&NodeInfo], copies: &[SealedCopy]) -> Result<()> {
        let expected_count = REPLICA_COUNT * self.state.list_volumes().filter(is_generated).count();
        let count = BTreeSet::from_iter(copies.iter().map(|copy| (copy.volume_id, copy.operator_id))).len();
        ensure!(
            count == expected_count,
            "sealed-copies lists {count} copies, expected {expected_count} from all hosts"
        );
        let mut chain = TestChain::from_genesis(self.genesis.clone());
        for node in &cluster.nodes {
            chain.add_keyring(read_key_file(&node.config.with_file_name("node.key"))?);
        }
        let template = BlockTemplate { timestamp_ms: self.genesis.timestamp_ms + 1, ..chain.run_lottery() };
        chain.state = self.state.clone();
        let first_header = chain.save_stored_archive(copies, template.clone());
        let mut generator = Generator::from_chain(chain);
        let snapshot_height = 2 * self.genesis.parameters.confirmation_depth;
        let mut pruned_chain = generator.build_pruned_chain(&template, snapshot_height);
        pruned_chain.headers.insert(0, first_header);
        let state = &pruned_chain.snapshot.state;
        nodes.par_iter().try_for_each(|node| {
            let (store, _) = ChainStore::open(&node.data_dir.join("chain"), &self.genesis, None)?;
            pruned_chain.write_to(&store)?;
            store.sync()?;
            let Some(operator_id) = node.operator_id else { return Ok(()) };
            let replicas = self.open_replicas(node, operator_id)?;
            for proof in state.list_operator_volumes(&operator_id).filter_map(|it| it.parity.last_saved.as_deref()) {
                replicas.add_saved_proofs(proof.saved.volume_id, 0, std::slice::from_ref(proof))?;
            }
            replicas.sync()?;
            // The first read of a copy that is not loaded writes its look-up file, which an old node has already.
            drop(replicas);
            let replicas = self.open_replicas(node, operator_id)?;
            for volume in state.list_operator_volumes(&operator_id).filter(is_generated) {
                let version = volume.find_recorded_version(&operator_id).unwrap_or_default();
                ensure!(replicas.has_version(volume.id, &version)?, "node {} lacks volume {}", node.index, volume.id);
            }
            Ok(())
        })
    }
}
