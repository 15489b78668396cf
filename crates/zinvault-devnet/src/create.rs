//! Writes the keys, genesis document and configuration files of a new local network.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use zinvault_client::config::{ClientConfig, GatewayAccount, GatewayConfig, write_toml_file};
use zinvault_client::key_file::{generate_key_file, read_key_file};
use zinvault_client::time::get_current_time_ms;
use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_ledger::Hash;
use zinvault_ledger::crypto::{Keyring, PublicKey};
use zinvault_ledger::genesis::{Founder, FoundingFile, Genesis, GenesisAccount, Treasury};
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::version::PROTOCOL_VERSION;
use zinvault_net::faults::{ClientDelay, FaultConfig};
use zinvault_node::config::{NodeConfig, PeerConfig, Role, ThreadConfig};
use zinvault_node::keys::generate_node_key;

use crate::cluster::{ClientInfo, Cluster, GatewayInfo, NodeInfo, ProcessInfo};
use crate::settings::{Endpoint, Layout, Settings};

/// What each account can pay for, and what even three operators can hold.
const FUNDED_BYTES: u64 = 200 << 30;
const FUNDED_FILE_COUNT: u64 = 100_000_000;
/// The rate that each operator declares for one sealing round. Admission control uses it until sealing is late.
const SEALING_RATE: u64 = 96 << 20;

/// Creates the network, and returns its description without pids.
pub fn create_network(layout: &Layout, settings: &Settings) -> Result<Cluster> {
    let parameters = zinvault_config::parameters::build_parameters(&settings.profile, &settings.set)?;
    settings.check_addresses()?;
    let delay_seed = rand::random::<u32>().into();
    let owner_keys = create_owners(layout, settings)?;
    let node_indices = (0..settings.operators + settings.observers).into_par_iter();
    let (nodes, founders): (Vec<_>, Vec<_>) = node_indices
        .map(|index| create_node(layout, settings, index, delay_seed, parameters.seal_rounds, &owner_keys))
        .collect::<Result<_>>()?;
    let (clients, account_keys): (Vec<_>, Vec<_>) = (0..settings.clients)
        .into_par_iter()
        .map(|index| create_client(layout, settings, index))
        .collect::<Result<_>>()?;
    let gateways = (0..settings.gateways).map(|index| create_gateway(layout, settings, index, &clients));
    let gateways = gateways.collect::<Result<_>>()?;

    let treasury_key = layout.directory().join("treasury.key");
    let balance = parameters.compute_price(0).saturating_mul(FUNDED_FILE_COUNT);
    let balance = balance.saturating_add(parameters.compute_price(FUNDED_BYTES));
    let genesis = Genesis {
        version: PROTOCOL_VERSION,
        timestamp_ms: get_current_time_ms(),
        restart_set_hashes: Vec::new(),
        parameters,
        founding_file: FoundingFile::new("This Zinvault network is for development and tests.\n"),
        treasury: Treasury { keys: vec![create_account_key(&treasury_key)?], threshold: 1 },
        founders: founders.into_iter().flatten().collect(),
        accounts: account_keys.into_iter().map(|key| GenesisAccount { key, balance }).collect(),
    };
    genesis.validate()?;
    replace_file(&layout.genesis_file(), genesis.to_json().as_bytes(), DEFAULT_MODE)
        .context("cannot write the genesis file")?;
    Ok(Cluster {
        genesis: layout.genesis_file(),
        confirmation_depth: genesis.parameters.confirmation_depth,
        block_interval_ms: genesis.parameters.time_unit_ms(),
        hosts: settings.hosts.clone(),
        link_delay_ms: settings.link_delay_ms,
        client_delay_ms: settings.client_delay_ms.unwrap_or_default(),
        nodes,
        gateways,
        clients,
        treasury_key,
    })
}

/// A key file exists already if an earlier attempt to create the network was interrupted.
fn read_or_generate_key(path: &Path, generate: impl FnOnce() -> Result<Keyring>) -> Result<Keyring> {
    if path.exists() { Ok(read_key_file(path)?) } else { generate() }
}

fn create_account_key(path: &Path) -> Result<PublicKey> {
    Ok(read_or_generate_key(path, || Ok(generate_key_file(path)?))?.public_key())
}

/// Writes `NAME.key` and the client configuration `NAME.toml` that uses it.
fn create_account(layout: &Layout, settings: &Settings, directory: &Path, name: &str) -> Result<(PathBuf, PublicKey)> {
    let path = directory.join(name);
    let public_key = create_account_key(&path.with_extension("key"))?;
    let config = ClientConfig {
        encrypt_prefixes: Vec::new(),
        genesis: layout.to_config_path(settings, layout.genesis_file()),
        key_file: Some(layout.to_config_path(settings, path.with_extension("key"))),
        data_dir: Some(layout.to_config_path(settings, directory.join(format!("{name}-data")))),
        ..ClientConfig::default()
    };
    write_toml_file(&path.with_extension("toml"), &config)?;
    Ok((path.with_extension("toml"), public_key))
}

fn create_client(layout: &Layout, settings: &Settings, index: u16) -> Result<(ClientInfo, PublicKey)> {
    let (config, key) = create_account(layout, settings, &layout.member_directory("client", index), "client")?;
    let token = Hash(rand::random()).to_string();
    let account_id = AccountId::from_first_key(&key);
    let (s3_access_key_id, s3_secret_access_key) = (account_id.to_string(), token.clone());
    let gateway_index = settings.get_client_gateway_index(index);
    Ok((ClientInfo { account_id, token, s3_access_key_id, s3_secret_access_key, gateway_index, config }, key))
}

/// Creates the owners' accounts, and returns the owner's key of each operator.
fn create_owners(layout: &Layout, settings: &Settings) -> Result<Vec<PublicKey>> {
    let owner_indices = settings.list_owner_indices()?;
    let create_owner =
        |index| Ok((index, create_account(layout, settings, &layout.member_directory("node", index), "owner")?.1));
    let first_indices = BTreeSet::from_iter(owner_indices.iter().copied());
    let keys: BTreeMap<_, _> = first_indices.into_par_iter().map(create_owner).collect::<Result<_>>()?;
    Ok(owner_indices.iter().map(|index| keys[index]).collect())
}

fn create_node(
    layout: &Layout,
    settings: &Settings,
    index: u16,
    delay_seed: u64,
    seal_rounds: u64,
    owner_keys: &[PublicKey],
) -> Result<(NodeInfo, Option<Founder>)> {
    let directory = layout.member_directory("node", index);
    let [http, p2p] = settings.get_node_endpoints(index);
    let (key_file, data_dir) = (directory.join("node.key"), directory.join("data"));
    let config = NodeConfig {
        genesis: layout.to_config_path(settings, layout.genesis_file()),
        key_file: layout.to_config_path(settings, key_file.clone()),
        mark_dir: None,
        data_dir: layout.to_config_path(settings, data_dir.clone()),
        role: if index < settings.operators { Role::Operator } else { Role::Observer },
        operator_id: None,
        http_listen: http.listen,
        private_listen: None,
        bandwidth: Default::default(),
        p2p: PeerConfig::new(p2p.listen),
        storage: Default::default(),
        chain: Default::default(),
        threads: divide_threads(usize::from(settings.operators).div_ceil(settings.count_node_hosts())),
        devnet: Some(FaultConfig {
            node_index: index.into(),
            seed: delay_seed,
            min_link_delay_ms: settings.link_delay_ms.min_ms.into(),
            max_link_delay_ms: settings.link_delay_ms.max_ms.into(),
            link_model: settings.link_model,
            link_rate_mbit: settings.link_rate_mbit,
            client_delay_ms: settings
                .client_delay_ms
                .map(|range| ClientDelay::Range(range.min_ms.into(), range.max_ms.into())),
            partition_file: layout.to_config_path(settings, layout.partition_file()),
        }),
    };
    let config_path = directory.join("node.toml");
    write_toml_file(&config_path, &config)?;
    let config = NodeConfig { key_file, data_dir, ..config };
    let keyring = read_or_generate_key(&config.key_file, || generate_node_key(&config.key_file))?;
    let process = describe_process("node", &config_path, &http)?;
    let founder = match config.role {
        Role::Observer => None,
        Role::Operator => Some(Founder {
            owner_key: owner_keys[usize::from(index)],
            declaration: settings.build_declaration(index),
            keys: (&keyring).into(),
            profile: OperatorProfile {
                p2p_address: p2p.public_address,
                url: process.url.clone(),
                capacity_bytes: FUNDED_BYTES,
                sealing_rate: SEALING_RATE / seal_rounds,
            },
        }),
    };
    let node = NodeInfo {
        index: index.into(),
        host_index: settings.get_node_host_index(index),
        role: config.role,
        operator_id: founder.as_ref().map(Founder::compute_id),
        process,
        p2p_port: p2p.listen.port(),
        config: config_path,
        replica_dir: config.replica_directory(),
        data_dir: config.data_dir,
    };
    Ok((node, founder))
}

/// Divides a host's network threads among its nodes. Few nodes seal at a time, so each may use up to eight cores for it.
fn divide_threads(operators_per_host: usize) -> ThreadConfig {
    const MIN_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(2).unwrap();
    const MAX_SEALING_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
    let defaults = ThreadConfig::default();
    let divide = |divisor| NonZeroUsize::new(defaults.sealing.get().div_ceil(divisor)).unwrap_or(NonZeroUsize::MIN);
    let sealing = defaults.sealing.clamp(MIN_THREAD_COUNT, MAX_SEALING_THREAD_COUNT);
    ThreadConfig { network: divide(operators_per_host).max(MIN_THREAD_COUNT), sealing }
}

fn create_gateway(layout: &Layout, settings: &Settings, index: u16, clients: &[ClientInfo]) -> Result<GatewayInfo> {
    let directory = layout.member_directory("gateway", index);
    let clients = clients.iter().zip(0..=u16::MAX);
    let clients = clients.filter(|(client, _)| client.gateway_index.is_none_or(|owner| owner == usize::from(index)));
    let accounts = clients.map(|(client, client_index)| GatewayAccount {
        encrypt_prefixes: Vec::new(),
        token: client.token.clone(),
        key_file: layout.to_config_path(settings, layout.member_directory("client", client_index).join("client.key")),
        account_id: None,
        s3_access_key_id: None,
    });
    let (endpoint, s3_endpoint) = (settings.get_gateway_endpoint(index), settings.get_s3_endpoint(index));
    let config = GatewayConfig {
        sites: Vec::new(),
        listen: endpoint.listen,
        s3_listen: s3_endpoint.as_ref().map(|endpoint| endpoint.listen),
        s3_domains: Vec::new(),
        private_listen: None,
        access_log: Default::default(),
        auto_renew: false,
        tls: None,
        genesis: layout.to_config_path(settings, layout.genesis_file()),
        data_dir: layout.to_config_path(settings, directory.join("data")),
        nodes: Vec::new(),
        limits: Default::default(),
        accounts: accounts.collect(),
    };
    let config_path = directory.join("gateway.toml");
    write_toml_file(&config_path, &config)?;
    let s3_url = s3_endpoint.map(|endpoint| format!("http://{}", endpoint.public_address));
    let host_index = settings.get_gateway_host_index(index);
    Ok(GatewayInfo { host_index, process: describe_process("gateway", &config_path, &endpoint)?, s3_url })
}

fn describe_process(subcommand: &str, config_path: &Path, endpoint: &Endpoint) -> Result<ProcessInfo> {
    let url = format!("http://{}", endpoint.public_address);
    let config = config_path.to_str().context("--data-dir is not valid UTF-8")?;
    let command = ["zinvault", subcommand, "--config", config].map(str::to_owned).into();
    Ok(ProcessInfo { pid: 0, url, command, log: config_path.with_extension("log") })
}
