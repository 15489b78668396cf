//! The options of a local network, and where they put its files and ports.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use serde::{Deserialize, Serialize};
use zinvault_ledger::declaration::Declaration;
use zinvault_links::LinkModel;

/// The offset of the first gateway's port from the base port. Nodes skip the range of the gateways.
const GATEWAY_PORT_OFFSET: u16 = 100;
/// On one host.
const MAX_GATEWAY_COUNT: u16 = 100;

/// What a network is created with. Resuming it keeps these.
#[derive(Debug, Clone, Args, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Settings {
    /// Nodes that store files and vote.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(3..=1000))]
    pub operators: u16,
    /// Gives the first N operators one owner, the next M another, and so on. Each other operator has its own.
    #[arg(long, value_delimiter = ',', value_name = "N,M,...")]
    #[serde(default)]
    pub owner_sizes: Vec<NonZeroU16>,
    /// Makes the operators declare names and, in turn, this many sites: operator `i` is in `site-(i mod COUNT)`.
    #[arg(long, value_name = "COUNT")]
    #[serde(default)]
    pub sites: Option<NonZeroU16>,
    /// Nodes that only follow the chain.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    pub observers: u16,
    /// Funded accounts.
    #[arg(long, default_value_t = 4)]
    pub clients: u16,
    /// Gateways, each with every account's token. A host runs at most 100.
    #[arg(long, default_value_t = 1)]
    pub gateways: u16,
    /// Gives each gateway its own accounts instead, in turn, as separate organizations have.
    #[arg(long)]
    #[serde(default)]
    pub split_accounts: bool,
    /// `dev` divides every deadline of `production` by ten, and has small volumes and one sealing round.
    #[arg(long, default_value = "dev", value_parser = ["dev", "production"])]
    pub profile: String,
    /// The lowest port. All lie below this + 200 + 4 x nodes.
    #[arg(long, default_value_t = 9000, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// Each link between nodes gets a fixed one-way delay, drawn from 0 to N or from MIN to MAX.
    #[arg(long, default_value = "0", value_name = "N|MIN-MAX")]
    pub link_delay_ms: DelayRange,
    /// Each node gets a fixed one-way delay to the clients and gateways of each host, drawn in the same way.
    #[arg(long, value_name = "N|MIN-MAX")]
    #[serde(default)]
    pub client_delay_ms: Option<DelayRange>,
    /// `independent` draws each delay by itself. `sphere` derives them from distances between random points on a sphere.
    #[arg(long, default_value_t, value_name = "independent|sphere")]
    #[serde(default)]
    pub link_model: LinkModel,
    /// Limits each node's traffic with all other nodes together, in each direction. Clients' traffic is not limited.
    #[arg(long, value_name = "N")]
    #[serde(default)]
    pub link_rate_mbit: Option<std::num::NonZeroU32>,
    /// Overrides a parameter of the profile. `--help` lists them.
    #[arg(long, value_name = "PARAMETER=VALUE")]
    pub set: Vec<String>,
    /// Spreads the nodes in turn over these host names or IPv4 addresses.
    #[arg(long, value_delimiter = ',', value_name = "HOST,...", value_parser = parse_host)]
    #[serde(default)]
    pub hosts: Vec<String>,
    /// Spreads the gateways in turn over this many of --hosts, from the first.
    #[arg(long, default_value_t = NonZeroU16::MIN, requires = "hosts", value_name = "COUNT")]
    #[serde(default = "get_default_gateway_host_count")]
    pub gateway_hosts: NonZeroU16,
    /// Runs no node on the hosts of the gateways.
    #[arg(long, requires = "hosts")]
    #[serde(default)]
    pub dedicated_gateway_host: bool,
}

fn get_default_gateway_host_count() -> NonZeroU16 {
    NonZeroU16::MIN
}

fn parse_host(text: &str) -> Result<String> {
    let is_valid = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    ensure!(is_valid, "expected a host name or an IPv4 address, without a port");
    Ok(text.to_owned())
}

/// One listening socket of a process.
pub struct Endpoint {
    pub listen: SocketAddr,
    /// The `host:port` that other processes connect to.
    pub public_address: String,
}

/// The bounds of the link delays.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayRange {
    pub min_ms: u32,
    pub max_ms: u32,
}

impl DelayRange {
    /// Returns the mean delay, which is the same in both link models.
    pub fn get_mean_ms(self) -> f64 {
        f64::from(self.min_ms).midpoint(self.max_ms.into())
    }
}

impl FromStr for DelayRange {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (min, max) = text.split_once('-').unwrap_or(("0", text));
        let (min_ms, max_ms) = (min.parse()?, max.parse()?);
        ensure!(min_ms <= max_ms, "MIN {min_ms} is above MAX {max_ms}");
        Ok(Self { min_ms, max_ms })
    }
}

impl Settings {
    /// Fails if no host is left for the nodes, or if the highest port is not a port number.
    pub fn check_addresses(&self) -> Result<()> {
        let min_host_count = usize::from(self.gateway_hosts.get()) + usize::from(self.dedicated_gateway_host);
        ensure!(
            self.hosts.len().max(1) >= min_host_count,
            "--gateway-hosts {}{} needs at least {min_host_count} --hosts",
            self.gateway_hosts,
            if self.dedicated_gateway_host { " with --dedicated-gateway-host" } else { "" }
        );
        ensure!(
            self.count_gateways_per_host() <= MAX_GATEWAY_COUNT,
            "--gateways {} on --gateway-hosts {} exceeds the limit of {MAX_GATEWAY_COUNT} on a host",
            self.gateways,
            self.gateway_hosts
        );
        let port_count = GATEWAY_PORT_OFFSET + MAX_GATEWAY_COUNT + 2 * (self.operators + self.observers);
        let base_port = self.base_port;
        ensure!(
            base_port.checked_add(port_count).is_some(),
            "--base-port {base_port} leaves no room for {port_count} ports"
        );
        Ok(())
    }

    /// Fails if an option other than its default contradicts the `saved` settings of an existing network.
    pub fn check_resumable(&self, saved: &Self) -> Result<()> {
        let defaults = Self::from_arg_matches(&Self::augment_args(clap::Command::default()).get_matches_from([""]))?;
        let [requested, saved, defaults] = [self, saved, &defaults].map(|settings| serde_json::json!(settings));
        for (name, value) in requested.as_object().into_iter().flatten() {
            ensure!(
                *value == saved[name] || *value == defaults[name],
                "the network in this directory was created with --{name} {}, not {value}",
                saved[name]
            );
        }
        Ok(())
    }

    /// Lists, for each operator, the index of the first operator of its owner. That one's directory has the owner's key.
    pub fn list_owner_indices(&self) -> Result<Vec<u16>> {
        let operator_count = self.operators;
        let total: u64 = self.owner_sizes.iter().map(|size| u64::from(size.get())).sum();
        ensure!(total <= operator_count.into(), "--owner-sizes adds up to {total}, above --operators {operator_count}");
        let mut owner_indices = Vec::new();
        for size in &self.owner_sizes {
            owner_indices.extend(std::iter::repeat_n(owner_indices.len() as u16, size.get().into()));
        }
        owner_indices.extend(owner_indices.len() as u16..operator_count);
        Ok(owner_indices)
    }

    /// Builds what operator `index` declares.
    pub fn build_declaration(&self, index: u16) -> Declaration {
        let build_for_sites = |site_count| Declaration {
            name: format!("operator-{index}"),
            site: format!("site-{}", index % site_count),
            region: "local".to_owned(),
        };
        self.sites.map(build_for_sites).unwrap_or_default()
    }

    fn count_gateways_per_host(&self) -> u16 {
        self.gateways.div_ceil(self.gateway_hosts.get())
    }

    fn get_first_node_host_index(&self) -> usize {
        if self.dedicated_gateway_host { self.gateway_hosts.get().into() } else { 0 }
    }

    /// Returns the index of the host that runs gateway `index`.
    pub fn get_gateway_host_index(&self, index: u16) -> usize {
        (index % self.gateway_hosts).into()
    }

    /// Returns the only gateway that has the account of client `index`, or `None` if all have it.
    pub fn get_client_gateway_index(&self, index: u16) -> Option<usize> {
        index.checked_rem(self.gateways).filter(|_| self.split_accounts).map(usize::from)
    }

    /// Returns the number of hosts that run nodes.
    pub fn count_node_hosts(&self) -> usize {
        self.hosts.len().max(1) - self.get_first_node_host_index()
    }

    /// Returns the index of the host that runs node `index`.
    pub fn get_node_host_index(&self, index: u16) -> usize {
        self.get_first_node_host_index() + usize::from(index) % self.count_node_hosts()
    }

    /// Checks the value of `--host-index`, which only a network on one host may omit.
    pub fn resolve_host_index(&self, host_index: Option<usize>) -> Result<usize> {
        let host_count = self.hosts.len().max(1);
        let host_index = host_index.or((host_count == 1).then_some(0));
        let host_index =
            host_index.with_context(|| format!("the network has {host_count} hosts, so --host-index is required"))?;
        ensure!(host_index < host_count, "--host-index {host_index} is not below the host count {host_count}");
        Ok(host_index)
    }

    /// Returns the HTTP and peer endpoints of node `index`.
    pub fn get_node_endpoints(&self, index: u16) -> [Endpoint; 2] {
        let offset = if 2 * index < GATEWAY_PORT_OFFSET { 2 * index } else { 2 * index + MAX_GATEWAY_COUNT };
        [offset, offset + 1].map(|offset| self.get_endpoint(self.get_node_host_index(index), offset))
    }

    /// Returns the endpoint of gateway `index`.
    pub fn get_gateway_endpoint(&self, index: u16) -> Endpoint {
        self.get_endpoint(self.get_gateway_host_index(index), GATEWAY_PORT_OFFSET + index / self.gateway_hosts)
    }

    /// Returns the S3 endpoint of gateway `index`, if the gateways' ports suffice for two each.
    pub fn get_s3_endpoint(&self, index: u16) -> Option<Endpoint> {
        let port_offset = GATEWAY_PORT_OFFSET + MAX_GATEWAY_COUNT / 2 + index / self.gateway_hosts;
        let has_ports = 2 * self.count_gateways_per_host() <= MAX_GATEWAY_COUNT;
        has_ports.then(|| self.get_endpoint(self.get_gateway_host_index(index), port_offset))
    }

    /// A host name need not resolve where the network is created, so its processes listen on all interfaces.
    fn get_endpoint(&self, host_index: usize, port_offset: u16) -> Endpoint {
        let host = self.hosts.get(host_index).map_or("127.0.0.1", String::as_str);
        let port = self.base_port + port_offset;
        Endpoint {
            listen: (host.parse().unwrap_or(Ipv4Addr::UNSPECIFIED), port).into(),
            public_address: format!("{host}:{port}"),
        }
    }
}

/// The files at the top of a network's directory.
pub struct Layout {
    directory: PathBuf,
}

impl Layout {
    /// Makes `directory` absolute, since the paths in `cluster.json` must work from anywhere.
    pub fn new(directory: &Path) -> Result<Self> {
        Ok(Self { directory: std::path::absolute(directory).context("invalid --data-dir")? })
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Holds the settings and the processes to start. It is written last when a network is created.
    pub fn definition_file(&self) -> PathBuf {
        self.directory.join("devnet.json")
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.directory.join("cluster.json")
    }

    pub fn genesis_file(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    pub fn partition_file(&self) -> PathBuf {
        self.directory.join("partition.json")
    }

    /// Returns `path` as a member's configuration names it: relative if the directory is to be copied to other hosts.
    pub fn to_config_path(&self, settings: &Settings, path: PathBuf) -> PathBuf {
        match path.strip_prefix(&self.directory) {
            Ok(relative_path) if !settings.hosts.is_empty() => Path::new("../..").join(relative_path),
            _ => path,
        }
    }

    /// Returns the directory of the `node`, `gateway` or `client` with `index`.
    pub fn member_directory(&self, kind: &str, index: u16) -> PathBuf {
        self.directory.join(format!("{kind}s/{index}"))
    }
}
