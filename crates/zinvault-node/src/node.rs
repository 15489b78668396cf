//! Starts and stops a node.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio_util::sync::{CancellationToken, DropGuard};
use zinvault_config::key_file::read_key_file;
use zinvault_http::bind_listener;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{NetworkId, OperatorId};
use zinvault_net::bandwidth::Direction;
use zinvault_net::{NetworkConfig, PeerNetwork, Topic};
use zinvault_store::chain::ChainStore;
use zinvault_store::replica::{DEFAULT_CACHE_BYTES, ReplicaStoreConfig};
use zinvault_store::staging::StagingStore;

use crate::config::{BandwidthConfig, NodeConfig, Role};
use crate::data_directory::{lock_data_directory, open_own_replicas};
use crate::file_locator::FileLocator;
use crate::http::serve_http;
use crate::keys::check_mark_directory;
use crate::metrics::Metrics;
use crate::tasks::Supervisor;
use crate::{NodeContext, chain, services};

/// A running node. Dropping it stops its services without waiting for them.
pub struct Node {
    context: Arc<NodeContext>,
    _shutdown_guard: DropGuard,
    _locks: [File; 2],
}

impl Node {
    /// Opens the stores and the sockets and starts every service. It blocks, and needs a Tokio runtime's context.
    pub fn start(mut config: NodeConfig) -> Result<Self> {
        let genesis = Arc::new(zinvault_config::read_genesis(&config.genesis)?);
        let network_id = genesis.compute_network_id();
        let keyring = read_key_file(&config.key_file)?;
        crate::data_upgrade::check_stored_version(&mut config, &genesis)?;
        config.bandwidth.check_limits()?;
        check_mark_directory(&config)?;
        let mount_record_path = config.get_key_record_path(&config.key_file, "mount");
        let locks = [lock_data_directory(&config.data_dir, &mount_record_path)?, lock_key_file(&config.key_file)?];
        let bind = |address| bind_listener(address).with_context(|| format!("cannot listen for HTTP on {address}"));
        let (listener, private_listener) = (bind(config.http_listen)?, config.private_listen.map(bind).transpose()?);
        let (network, network_service) =
            PeerNetwork::start(build_network_config(&config, &genesis, network_id), &keyring)?;
        let BandwidthConfig { send_bytes_per_second, receive_bytes_per_second } = config.bandwidth;
        for (direction, limit) in
            [(Direction::Outbound, send_bytes_per_second), (Direction::Inbound, receive_bytes_per_second)]
        {
            limit.into_iter().for_each(|limit| network.bandwidth().set_limit(direction, limit));
        }

        let derived_id = OperatorId::from_first_key(&keyring.public_key());
        let operator_id = (config.role == Role::Operator).then(|| config.operator_id.unwrap_or(derived_id));
        let replicas = Arc::new(open_own_replicas(
            &config.data_dir,
            keyring.public_key(),
            ReplicaStoreConfig {
                replica_directory: config.replica_directory(),
                disks: config.list_disks()?,
                metadata_directory: config.data_dir.join("volumes"),
                network_id,
                operator_id: operator_id.unwrap_or(derived_id),
                seal_rounds: genesis.parameters.seal_rounds(),
                cache_bytes: DEFAULT_CACHE_BYTES,
            },
        )?);
        let retained_block_count = (!config.storage.archive).then_some(config.storage.retained_block_count.get());
        let (chain_store, stored_chain) = ChainStore::open(&config.chain_directory(), &genesis, retained_block_count)?;
        let (chain, restored_chain) = chain::restore_chain(&config, &genesis, &keyring, &chain_store, stored_chain)?;
        let file_locator = FileLocator::open(&config.data_dir, replicas.clone(), &genesis)?;
        let shutdown = CancellationToken::new();
        let context = Arc::new(NodeContext {
            staging: StagingStore::open(&config.data_dir.join("staging"))?,
            saving_trace: config.devnet.is_some().then(Default::default),
            config,
            genesis,
            network_id,
            keyring,
            operator_id,
            network,
            chain,
            chain_store: Arc::new(chain_store),
            replicas,
            file_locator,
            metrics: Metrics::default(),
            shutdown: shutdown.clone(),
            disk_health: Default::default(),
            scan_requests: Default::default(),
            missed_orders: Default::default(),
            stall_probe: Default::default(),
            old_chain: Default::default(),
            stop_request: Default::default(),
            supervisor: Supervisor::new(shutdown.clone()),
        });
        let http_address = listener.local_addr()?;
        let node = Self { context, _shutdown_guard: shutdown.clone().drop_guard(), _locks: locks };

        let context = &node.context;
        context.spawn_service("network", async {
            network_service.await;
            Ok(())
        });
        crate::query::start_cleanup(context);
        restored_chain.start(context)?;
        let router = crate::http::add_monitoring(context, services::start_services(context)?, private_listener);
        let router = crate::http::add_archive_room_header(router, context.clone());
        context.spawn_service(
            "http",
            serve_http(listener, router, network_id, context.network.clone(), context.config.devnet.clone()),
        );
        let (p2p_address, operator_id) = (context.network.listen_address(), operator_id.map(tracing::field::display));
        tracing::info!(%network_id, operator_id, %http_address, %p2p_address, "node started");
        Ok(node)
    }

    /// Checks `config` and the files that it names. It changes no file and opens no socket, so the node may be running.
    pub fn check_config(mut config: NodeConfig) -> Result<()> {
        let genesis = Arc::new(zinvault_config::read_genesis(&config.genesis)?);
        chain::build_engine_config(&config, &genesis, &read_key_file(&config.key_file)?)?;
        let parent = zinvault_fs::get_parent_directory(&config.data_dir);
        anyhow::ensure!(
            parent.is_dir(),
            "the parent directory of data_dir {} does not exist",
            config.data_dir.display()
        );
        config.list_disks()?;
        crate::data_upgrade::check_stored_version(&mut config, &genesis)?;
        config.bandwidth.check_limits()?;
        check_mark_directory(&config)?;
        chain::check_no_conflict(&config)
    }

    /// Returns what the services share.
    pub fn context(&self) -> &Arc<NodeContext> {
        &self.context
    }

    /// Runs until a service fails, or until `stop` has completed and the accepted uploads are saved, and then waits for every service to end.
    pub async fn run_until(&self, stop: impl Future<Output = ()>) -> Result<()> {
        self.context.shutdown.run_until_cancelled(stop).await;
        self.context.stop_request.cancel();
        self.context.shutdown.cancelled().await;
        self.context.supervisor.join_services().await?;
        tracing::info!("node stopped");
        Ok(())
    }
}

fn lock_key_file(path: &Path) -> Result<File> {
    zinvault_fs::lock_path(path).with_context(|| format!("cannot lock key_file {}", path.display()))
}

pub(crate) fn build_network_config(config: &NodeConfig, genesis: &Genesis, network_id: NetworkId) -> NetworkConfig {
    NetworkConfig {
        network_id,
        listen_address: config.p2p.listen,
        advertise_address: config.p2p.advertise.clone(),
        bootstrap_addresses: config.p2p.bootstrap.clone(),
        founder_addresses: genesis.founders.iter().map(|founder| founder.profile.p2p_address.clone()).collect(),
        // Handshakes and the connections that await eviction can triple this count.
        max_connection_count: zinvault_config::fit_to_file_limit(config.p2p.max_connections.get(), 8),
        max_gossip_bytes_per_second: None,
        topics: Topic::ALL
            .into_iter()
            .filter(|&topic| topic != Topic::Votes || config.role == Role::Operator)
            .collect(),
        time_unit: Duration::from_millis(genesis.parameters.time_unit_ms()),
        faults: config.devnet.clone(),
    }
}
