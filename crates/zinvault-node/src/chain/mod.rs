//! Runs the consensus engine against the network, the clock and the chain store.
//!
//! ```text
//! network -> driver (engine) -> executor (disk, then sends) -> network, views
//! ```
//!
//! The driver and the executor each have a thread, so that a slow disk does not delay the relaying of gossip.

mod backfill;
mod clock;
mod driver;
mod executor;
mod inputs;
mod messages;
mod monitor;
mod old_chain;
mod peers;
mod sender;
mod serve;

use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio::sync::{mpsc, watch};
use zinvault_config::key_file::read_key_file;
use zinvault_consensus::{Engine, EngineConfig, RealBackend, RestoreError, SigningMark, StoredChain};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::state::State;
use zinvault_store::chain::{ChainStore, ValueFile};

use crate::chain_handle::{ChainHandle, LocalInput};
pub use zinvault_consensus::ChainView;

use crate::NodeContext;
use crate::config::{NodeConfig, Role};
use crate::keys::open_signing_mark;
use clock::EngineClock;
use driver::Driver;
use executor::Executor;
pub(crate) use old_chain::{OldChainCache, list_restart_child_heights, load_headers, load_proof, read_final_headers};

/// Local batches and tickets that wait for the engine.
const LOCAL_INPUT_QUEUE_LENGTH: usize = 4096;
/// The file in `data_dir` that holds two conflicting certificates. The node does not start while it exists.
pub(crate) const CONFLICT_FILE_NAME: &str = "conflict-evidence";

/// An engine that has its stored chain and does not run yet.
pub(crate) struct RestoredChain {
    engine: Engine,
    clock: EngineClock,
    mark_file: ValueFile<SigningMark>,
    local_inputs: mpsc::Receiver<LocalInput>,
}

/// Builds the engine from what the chain store and the signing mark hold.
pub(crate) fn restore_chain(
    config: &NodeConfig,
    genesis: &Arc<Genesis>,
    keyring: &Keyring,
    store: &ChainStore,
    stored_chain: StoredChain,
) -> Result<(ChainHandle, RestoredChain)> {
    check_no_conflict(config)?;
    let (mark_file, mark) = open_signing_mark(config)?;
    let engine_config = build_engine_config(config, genesis, keyring)?;
    let clock = EngineClock::start();
    let engine = Engine::new(clock.read_ms(), engine_config, RealBackend, stored_chain, mark).map_err(|error| {
        let directory = config.chain_directory();
        let message = match error {
            RestoreError::InvalidBlock { .. } => format!("cannot restore the chain in {}", directory.display()),
            RestoreError::Restart { .. } | RestoreError::WrongRestartBase { .. } => describe_wrong_restart(config),
            RestoreError::UncertifiedBaseDropped { .. } => "the entries of chain.restarts conflict".into(),
        };
        anyhow::Error::new(error).context(message)
    })?;
    check_restart_headers(config, store, engine.build_view().finalized.block.height)?;
    let (inputs, local_inputs) = mpsc::channel(LOCAL_INPUT_QUEUE_LENGTH);
    let handle = ChainHandle { views: watch::Sender::new(engine.build_view()), inputs };
    Ok((handle, RestoredChain { engine, clock, mark_file, local_inputs }))
}

pub(crate) fn check_no_conflict(config: &NodeConfig) -> Result<()> {
    let conflict_path = config.data_dir.join(CONFLICT_FILE_NAME);
    ensure!(
        !conflict_path.exists()
            || std::fs::read(&conflict_path).is_ok_and(|content| content == crate::data_upgrade::OLD_RELEASE_BLOCKER),
        "the node halted on two conflicting certificates; move {} away once the operators agree on one chain, and \
         keep {} unless this node has finalized the other chain",
        conflict_path.display(),
        config.chain_directory().display()
    );
    Ok(())
}

pub(crate) fn build_engine_config(
    config: &NodeConfig,
    genesis: &Arc<Genesis>,
    keyring: &Keyring,
) -> Result<EngineConfig> {
    let mut keyrings = Vec::new();
    if config.role == Role::Operator {
        keyrings.push(keyring.clone());
        keyrings.extend(config.chain.previous_key_file.as_deref().map(read_key_file).transpose()?);
    }
    let mut engine_config = EngineConfig::new(genesis.clone(), State::from_genesis(genesis)?, keyrings);
    if let Some(path) = &config.chain.checkpoint {
        let checkpoint = zinvault_config::read_checkpoint(path, genesis.compute_network_id())?;
        engine_config.checkpoint = Some(checkpoint.with_restart_sets(&genesis.restart_set_hashes));
    }
    engine_config.restarts.clone_from(&config.chain.restarts);
    engine_config.upgrade_notice_ms = config.chain.upgrade_notice_ms;
    engine_config.is_archive = config.storage.archive;
    Ok(engine_config)
}

fn describe_wrong_restart(config: &NodeConfig) -> String {
    format!("chain.restarts does not match the intact chain in {}", config.chain_directory().display())
}

/// Fails if the stored headers show that the final chain has passed the base of a restart without that restart.
fn check_restart_headers(config: &NodeConfig, store: &ChainStore, finalized_height: u64) -> Result<()> {
    for restart in config.chain.restarts.iter().filter(|restart| (1..finalized_height).contains(&restart.base.height)) {
        let height = restart.base.height;
        if let (Some(base), Some(child)) = (store.read_header(height)?, store.read_header(height + 1)?) {
            ensure!(
                !restart.is_contradicted_by(&base.header, &child.header),
                "{}: it is final up to height {finalized_height}, and has no such restart at height {height}",
                describe_wrong_restart(config)
            );
        }
    }
    Ok(())
}

impl RestoredChain {
    /// Starts the engine and the tasks around it.
    pub fn start(self, context: &Arc<NodeContext>) -> Result<()> {
        if let Some(proof) = context.chain.get_view().finality_proof.clone() {
            context.chain_store.set_latest_proof(proof);
        }
        let outputs = Executor::spawn(context, self.mark_file)?;
        let driver = Driver::new(context, self.engine, self.clock, self.local_inputs, outputs);
        context.spawn_thread("chain-driver", move || {
            // With a runtime of its own, the driver's timers wake no other thread.
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
            runtime.block_on(tokio::task::coop::unconstrained(driver.run()))
        })?;
        context.spawn_service("peer-selection", peers::follow_ledger(context.clone()));
        context.spawn_service("chain-monitor", monitor::report_progress(context.clone()));
        context.spawn_service("repair-capacity", monitor::report_repair_capacity(context.clone()));
        backfill::spawn(context);
        Ok(())
    }
}
