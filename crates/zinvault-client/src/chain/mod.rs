//! The client's verified view of the ledger: its checkpoint, the tip, state proofs and shared chain proofs.

mod checkpoint;
mod follower;
mod parameters;
mod proof_cache;
mod quorum;
mod state;
mod verified_votes;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;
use zinvault_ledger::ids::{Height, Tick};
use zinvault_ledger::light::TrustedVoters;
use zinvault_ledger::version::UnsupportedVersion;

pub use checkpoint::read_checkpoint;
pub(crate) use follower::ChainStatus;
pub(crate) use proof_cache::ProofCache;
pub(crate) use quorum::Quorum;
pub(crate) use state::{
    AccountEntry, MAX_STATE_LAG_BLOCKS, StateOrigin, StateReader, list_distinct_keys, send_results, verify_entries,
};

use crate::transport::{CallError, Directory, Hedge, HedgeDelay, Node};
use crate::{Network, SetupError};

/// What every part of a client shares: the network's constants, its nodes, and how far its chain has come.
pub(crate) struct LightClient {
    pub network: Network,
    pub directory: Directory,
    /// The hedge delay of calls that a node answers from memory or its index.
    pub query_delay: HedgeDelay,
    /// The hedge delay of calls that a node keeps until a block is final.
    pub finality_delay: HedgeDelay,
    pub status: watch::Sender<ChainStatus>,
    /// Set once a node has sent a finality proof of a later protocol version. A hint.
    unsupported_version: std::sync::OnceLock<UnsupportedVersion>,
    data_directory: Option<PathBuf>,
    checkpoint: Mutex<Arc<TrustedVoters>>,
    /// When the checkpoint last advanced in this process.
    checkpoint_time: Mutex<Option<Instant>>,
    reports: follower::Reports,
    /// The highest tip and final height that pushed receipts have proven.
    proven_heights: Mutex<(Height, Height)>,
    verified_votes: verified_votes::VerifiedVotes,
    /// `None` until a header of at least the height of the stored checkpoint has been verified.
    final_tick: Mutex<Option<Tick>>,
    /// When a quorum of operators last knew no later final block. Held while they are asked.
    confirmation_time: tokio::sync::Mutex<Option<Instant>>,
    /// See [`crate::Client::allow_unconfirmed_accounts`].
    pub allows_unconfirmed_accounts: std::sync::atomic::AtomicBool,
    first_checkpoint_update: tokio::sync::OnceCell<()>,
    /// Held while a finality proof is fetched, so that the tip pollers do not all fetch the same one.
    finality_fetch_lock: tokio::sync::Mutex<()>,
    /// When the directory was last fetched. Held during a fetch.
    directory_fetch_time: tokio::sync::Mutex<Option<Instant>>,
    /// The same for the prices.
    price_fetch_time: tokio::sync::Mutex<Option<Instant>>,
}

impl LightClient {
    /// Starts from what `data_directory` holds, or else from genesis. Does no network I/O.
    pub fn new(network: Network, node_urls: &[String], data_directory: Option<PathBuf>) -> Result<Self, SetupError> {
        let light_client = Self {
            directory: Directory::new(&network, node_urls),
            query_delay: HedgeDelay::new(Duration::from_millis(150), Duration::from_secs(5)),
            finality_delay: HedgeDelay::new(network.time_unit() / 20, network.time_unit() / 4),
            status: watch::Sender::default(),
            data_directory,
            checkpoint: Mutex::new(Arc::new(network.founders().clone())),
            checkpoint_time: Mutex::default(),
            reports: Mutex::default(),
            proven_heights: Mutex::default(),
            verified_votes: Default::default(),
            final_tick: Mutex::default(),
            confirmation_time: Default::default(),
            allows_unconfirmed_accounts: Default::default(),
            first_checkpoint_update: Default::default(),
            finality_fetch_lock: Default::default(),
            directory_fetch_time: Default::default(),
            unsupported_version: Default::default(),
            price_fetch_time: Default::default(),
            network,
        };
        light_client.load_data_directory();
        Ok(light_client)
    }

    /// Prepares a call that any node can answer.
    pub fn hedge_across_nodes<'a, T, C, F>(&'a self, call_node: C) -> Hedge<'a, T, C>
    where
        C: Fn(Arc<Node>) -> F,
        F: Future<Output = Result<T, CallError>> + Send + 'a,
    {
        Hedge::new(self.directory.list_nodes(), &self.query_delay, call_node)
    }

    /// Like [`Self::hedge_across_nodes`], but first asks the nodes that the client follows.
    pub fn hedge_across_followed_nodes<'a, T, C, F>(&'a self, call_node: C) -> Hedge<'a, T, C>
    where
        C: Fn(Arc<Node>) -> F,
        F: Future<Output = Result<T, CallError>> + Send + 'a,
    {
        let mut hedge = self.hedge_across_nodes(call_node);
        hedge.prioritize_nodes(self.list_followed_nodes());
        hedge
    }

    /// Spawns the tasks that follow the tip and keep the directory and the stored checkpoint current.
    pub fn spawn_tasks(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        follower::spawn_pollers(self, tasks);
        let light_client = self.clone();
        tasks.spawn(async move {
            const REFRESH_BLOCK_COUNT: u32 = 30;
            loop {
                let is_refreshed = light_client.refresh_directory().await.is_ok();
                if is_refreshed {
                    light_client.save_data_directory().await;
                }
                let block_count = if is_refreshed { REFRESH_BLOCK_COUNT } else { 2 };
                tokio::time::sleep(block_count * light_client.network.time_unit()).await;
            }
        });
    }
}
