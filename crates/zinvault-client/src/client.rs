//! The client handle, which owns the background tasks. Its operations are in the modules named after them.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;
use zinvault_ledger::ids::Height;

use crate::chain::{LightClient, ProofCache, StateReader};
use crate::config::ClientConfig;
use crate::known_deals::{self, KnownDeals};
use crate::log_reader::LogSources;
use crate::lookup::Lookup;
use crate::read::ReadState;
use crate::upload::{Sender, Subscriber, Tracker};
use crate::withholding::refresh_known_orders;
use crate::{ClientError, DealHistory, Network, SetupError};

const DELAY_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// A connection to one network. Share one client among all uploads and reads, so that their requests are batched.
pub struct Client {
    pub(crate) light_client: Arc<LightClient>,
    pub(crate) state: Arc<StateReader>,
    pub(crate) proofs: Arc<ProofCache>,
    pub(crate) lookup: Lookup,
    /// For the uploads of migrations. It has its own queues and batches, so that no other look-up waits behind them.
    pub(crate) bulk_lookup: Lookup,
    pub(crate) known_deals: KnownDeals,
    pub(crate) sender: Arc<Sender>,
    pub(crate) subscriber: Arc<Subscriber>,
    pub(crate) tracker: Arc<Tracker>,
    pub(crate) reads: ReadState,
    pub(crate) log_sources: LogSources,
    pub(crate) capacity_survey: crate::upload::archive_room::CapacitySurvey,
    pub(crate) deal_history: OnceLock<Box<dyn DealHistory>>,
    pub(crate) handle: Weak<Client>,
    pub(crate) data_directory: Option<PathBuf>,
    next_warning_time: Mutex<Instant>,
    /// Dropping the client aborts them.
    _tasks: JoinSet<()>,
}

impl Client {
    /// Starts a client on the current Tokio runtime, without waiting for the network.
    ///
    /// See [`ClientConfig`] for `node_urls` and `data_directory`.
    pub fn start(
        network: Network,
        node_urls: &[String],
        data_directory: Option<PathBuf>,
    ) -> Result<Arc<Self>, SetupError> {
        let light_client = Arc::new(LightClient::new(network, node_urls, data_directory.clone())?);
        let proofs = Arc::new(ProofCache::new(light_client.clone()));
        let subscriber = Arc::new(Subscriber::new(light_client.clone(), proofs.clone()));
        let (sender, mut tasks) = (Arc::new(Sender::new(light_client.clone())), JoinSet::new());
        let tracker = Arc::new(Tracker::new(light_client.clone(), subscriber.clone(), sender.clone()));
        light_client.spawn_tasks(&mut tasks);
        tasks.spawn(subscriber.clone().run_subscriptions());
        tasks.spawn(tracker.clone().follow_events());
        let state = Arc::new(StateReader::spawn(&light_client));
        Ok(Arc::new_cyclic(|client| {
            tasks.spawn(refresh_known_orders(client.clone(), light_client.network.time_unit()));
            tasks.spawn(known_deals::refresh_states(client.clone(), light_client.network.time_unit()));
            tasks.spawn(known_deals::import_histories(client.clone(), light_client.network.time_unit()));
            Self {
                known_deals: KnownDeals::default(),
                log_sources: LogSources::default(),
                capacity_survey: Default::default(),
                deal_history: OnceLock::new(),
                handle: client.clone(),
                data_directory,
                state: state.clone(),
                proofs,
                lookup: Lookup::spawn(&light_client, state.clone()),
                bulk_lookup: Lookup::spawn(&light_client, state),
                sender,
                subscriber,
                tracker,
                reads: ReadState::spawn(light_client.clone()),
                next_warning_time: Mutex::new(Instant::now()),
                light_client,
                _tasks: tasks,
            }
        }))
    }

    /// Like [`Client::start`], from a configuration.
    pub fn from_config(config: &ClientConfig) -> Result<Arc<Self>, SetupError> {
        Self::start(Network::read_genesis_file(&config.genesis)?, &config.nodes, config.data_dir.clone())
    }

    /// Returns the network's constants.
    pub fn network(&self) -> &Network {
        &self.light_client.network
    }

    /// Returns the height of the last block that is known to be final, without any I/O.
    pub fn get_finalized_height(&self) -> Height {
        self.light_client.get_finalized_height()
    }

    /// Stores the latest checkpoint in the data directory, if there is one. A running client also does so regularly.
    pub async fn save_checkpoint(&self) {
        self.light_client.save_data_directory().await;
    }

    /// Logs why an upload is being retried, at a bounded rate.
    pub(crate) fn report_delay(&self, error: &ClientError) {
        let (now, mut next_warning_time) = (Instant::now(), self.next_warning_time.lock());
        if now >= *next_warning_time {
            *next_warning_time = now + DELAY_WARNING_INTERVAL;
            tracing::warn!(%error, "an upload is delayed and will be retried");
        }
    }
}
