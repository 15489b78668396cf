//! The offline migration of a chain whose protocol version this release does not run.
//!
//! Only the chain takes part. Replicas, staged uploads and the file index are converted when the node opens them.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use zinvault_config::key_file::read_key_file;
pub use zinvault_consensus::UpgradePlan;
use zinvault_consensus::{Restart, StoppedChain, UpgradeWrites};
use zinvault_fs::{lock_path, replace_single_writer_file};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::data_upgrade::UpgradeApproval;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::records::Signed;
use zinvault_ledger::version::is_live;
use zinvault_store::chain::{ChainStore, find_certified_header, read_stopped_chain};

use crate::chain::{CONFLICT_FILE_NAME, build_engine_config};
use crate::config::NodeConfig;
use crate::keys::{check_mark_directory, get_configured_mark_path, open_signing_mark};

/// Every earlier release refuses to start while [`CONFLICT_FILE_NAME`] exists. This release ignores it with this content.
pub(crate) const OLD_RELEASE_BLOCKER: &[u8] =
    b"This is no conflict. `zinvault upgrade-data` wrote this file, so that no earlier release votes again. Keep it.\n";

/// The content of `data_dir/upgrade-base`, whose creation completes the migration.
#[derive(Serialize, Deserialize)]
struct AppliedUpgrade {
    base: BlockRef,
    is_base_uncertified: bool,
}

fn get_base_path(config: &NodeConfig) -> PathBuf {
    config.data_dir.join("upgrade-base")
}

fn read_applied_upgrade(config: &NodeConfig) -> Result<Option<AppliedUpgrade>> {
    let path = get_base_path(config);
    let read_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    let upgrade = path.exists().then(read_file).transpose();
    upgrade
        .with_context(|| format!("cannot read {}; delete it, and repeat `zinvault upgrade-data apply`", path.display()))
}

/// Fails if the stored chain needs the migration, without changing any file. After the migration, it adds the restart from
/// the base to `config`, until a snapshot of the new version has made that unnecessary.
pub(crate) fn check_stored_version(config: &mut NodeConfig, genesis: &Genesis) -> Result<()> {
    if is_live(genesis.version) {
        return Ok(());
    }
    let directory = config.chain_directory();
    if find_certified_header(&directory, |_| true)?.is_some_and(|first| is_live(first.protocol_version)) {
        return Ok(());
    }
    if let Some(AppliedUpgrade { base, is_base_uncertified }) = read_applied_upgrade(config)? {
        let index = config.chain.restarts.partition_point(|restart| restart.base.height < base.height);
        config.chain.restarts.insert(index, Restart::for_upgrade(base, is_base_uncertified));
    } else if let Some(header) = find_certified_header(&directory, |header| is_live(header.protocol_version))?
        && !is_live(header.protocol_version)
    {
        bail!(
            "the chain in {} has protocol version {}, which this release does not run; migrate it with `zinvault \
             upgrade-data`, or if the network has upgraded without that command, delete that directory",
            directory.display(),
            header.protocol_version
        );
    }
    Ok(())
}

/// The locked data of a node that is not running.
pub struct StoppedNode {
    config: NodeConfig,
    genesis: Arc<Genesis>,
    pub chain: StoppedChain,
    _locks: [File; 2],
}

impl StoppedNode {
    /// Returns the base to which the node has been migrated, if it has.
    pub fn read_applied_base(config: &NodeConfig) -> Result<Option<BlockRef>> {
        Ok(read_applied_upgrade(config)?.map(|upgrade| upgrade.base))
    }

    /// Reads and replays the chain, and changes no file.
    pub fn open(config: NodeConfig) -> Result<Self> {
        let lock = |path: &PathBuf| {
            lock_path(path).with_context(|| format!("cannot lock {}; stop the node first", path.display()))
        };
        let locks = [lock(&config.data_dir)?, lock(&config.key_file)?];
        if let Some(BlockRef { height, hash }) = Self::read_applied_base(&config)? {
            bail!("the node has been migrated already, from block {hash} at height {height}");
        }
        crate::chain::check_no_conflict(&config)?;
        let genesis = Arc::new(zinvault_config::read_genesis(&config.genesis)?);
        let engine_config = build_engine_config(&config, &genesis, &read_key_file(&config.key_file)?)?;
        check_mark_directory(&config)?;
        let mark = match get_configured_mark_path(&config, &config.key_file).exists() {
            true => open_signing_mark(&config)?.1,
            false => None,
        };
        let stored = read_stopped_chain(&config.chain_directory(), &genesis)?;
        let chain = StoppedChain::new(engine_config, stored, mark).context("cannot replay this node's chain")?;
        let version = chain.final_state().protocol_version();
        ensure!(!is_live(version), "the chain has protocol version {version}, which needs no upgrade-data");
        Ok(Self { config, genesis, chain, _locks: locks })
    }

    /// Signs the base of `plan`, and durably keeps earlier releases from running on this `data_dir`.
    pub fn approve_plan(&self, plan: &UpgradePlan) -> Result<Vec<Signed<UpgradeApproval>>> {
        let approvals = self.chain.approve_plan(&self.chain.verify_plan(plan)?)?;
        self.block_old_releases()?;
        Ok(approvals)
    }

    /// Brings the chain to the base of `plan`, and returns that. After an interruption, the same call completes it.
    pub fn apply_plan(&self, plan: &UpgradePlan, approvals: &[Signed<UpgradeApproval>]) -> Result<BlockRef> {
        let UpgradeWrites { previous_proof, writes, restart } =
            self.chain.list_writes(&self.chain.verify_plan(plan)?, approvals)?;
        self.block_old_releases()?;
        let (store, _) = ChainStore::open(&self.config.chain_directory(), &self.genesis, None)?;
        previous_proof.into_iter().for_each(|proof| store.set_latest_proof(proof));
        writes.iter().try_for_each(|write| store.apply_write(write))?;
        store.sync()?;
        store.sync_history()?;
        let applied = AppliedUpgrade { base: restart.base, is_base_uncertified: restart.is_base_uncertified };
        write_file(get_base_path(&self.config), &serde_json::to_vec(&applied)?)?;
        Ok(restart.base)
    }

    fn block_old_releases(&self) -> Result<()> {
        write_file(self.config.data_dir.join(CONFLICT_FILE_NAME), OLD_RELEASE_BLOCKER)
    }
}

fn write_file(path: PathBuf, content: &[u8]) -> Result<()> {
    replace_single_writer_file(&path, content).with_context(|| format!("cannot write {}", path.display()))
}
