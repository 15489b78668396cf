//! The options of a local network, and where they put its files and ports.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use serde::{Deserialize, Serialize};

/// The offset of the first gateway's port from the base port. Nodes skip the range of the gateways.
const GATEWAY_PORT_OFFSET: u16 = 100;
const MAX_GATEWAY_COUNT: u16 = 100;

/// What a network is created with. Resuming it keeps these.
#[derive(Debug, Clone, Args, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Settings {
    /// Nodes that store files and vote.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(3..=1000))]
    pub operators: u16,
    /// Nodes that only follow the chain.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    pub observers: u16,
    /// Funded accounts.
    #[arg(long, default_value_t = 4)]
    pub clients: u16,
    /// Gateways, each with every account's token.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(..=i64::from(MAX_GATEWAY_COUNT)))]
    pub gateways: u16,
    /// `production` has 10 s blocks; `dev` divides every protocol time by ten.
    #[arg(long, default_value = "dev", value_parser = ["dev", "production"])]
    pub profile: String,
    /// The lowest port. All lie below this + 200 + 4 x nodes.
    #[arg(long, default_value_t = 9000, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// Each link between nodes gets a fixed one-way delay, drawn from 0 to N or from MIN to MAX.
    #[arg(long, default_value = "0", value_name = "N|MIN-MAX")]
    pub link_delay_ms: DelayRange,
    /// Overrides a parameter of the profile. `--help` lists them.
    #[arg(long, value_name = "PARAMETER=VALUE")]
    pub set: Vec<String>,
}

/// The bounds of the link delays.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayRange {
    pub min_ms: u32,
    pub max_ms: u32,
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
    /// Fails if the highest port is not a port number.
    pub fn check_port_range(&self) -> Result<()> {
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

    /// Returns the HTTP and peer addresses of node `index`.
    pub fn get_node_addresses(&self, index: u16) -> (SocketAddr, SocketAddr) {
        let offset = if 2 * index < GATEWAY_PORT_OFFSET { 2 * index } else { 2 * index + MAX_GATEWAY_COUNT };
        (self.get_address(offset), self.get_address(offset + 1))
    }

    /// Returns the address of gateway `index`.
    pub fn get_gateway_address(&self, index: u16) -> SocketAddr {
        self.get_address(GATEWAY_PORT_OFFSET + index)
    }

    fn get_address(&self, port_offset: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.base_port + port_offset).into()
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

    /// Returns the directory of the `node`, `gateway` or `client` with `index`.
    pub fn member_directory(&self, kind: &str, index: u16) -> PathBuf {
        self.directory.join(format!("{kind}s/{index}"))
    }
}
