//! One real node process. The environment variable `ZINVAULT_PROGRAM` selects another build of it.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};
use zinvault_client::config::write_toml_file;
use zinvault_client::key_file::create_key_file;
use zinvault_client::wire::Request;
use zinvault_consensus::SigningMark;
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::{ProcessSet, signal_if_running};
use zinvault_ledger::codec::{self, hash_value};
use zinvault_net::faults::FaultConfig;
use zinvault_node::config::{NodeConfig, PeerConfig, Role};
use zinvault_node::keys::get_mark_path;
use zinvault_store::chain::ValueFile;

/// The one-way delay of every link between peers. HTTP has none.
pub const LINK_DELAY_MS: u64 = 200;
const TIMEOUT: Duration = Duration::from_secs(1_800);

/// The process stops when this is dropped.
pub struct NodeProcess {
    pub config: NodeConfig,
    pub info: ProcessInfo,
    http: reqwest::Client,
    process: ProcessSet,
}

impl NodeProcess {
    /// Starts a node with the keys of test operator `key_index`.
    pub fn start(
        directory: &Path,
        name: &str,
        key_index: u64,
        role: Role,
        bootstrap: impl IntoIterator<Item = SocketAddr>,
    ) -> Result<Self> {
        let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
        let [http_listen, p2p_listen] = listeners.map(|listener| listener.local_addr().expect("the socket is bound"));
        let partition_file = directory.join("partition.json");
        let (min_link_delay_ms, max_link_delay_ms) = (LINK_DELAY_MS, LINK_DELAY_MS);
        let config = NodeConfig {
            genesis: directory.join("genesis.json"),
            key_file: directory.join(name).with_extension("key"),
            mark_dir: None,
            data_dir: directory.join(name),
            role,
            operator_id: None,
            http_listen,
            private_listen: None,
            bandwidth: Default::default(),
            p2p: PeerConfig {
                bootstrap: bootstrap.into_iter().map(|address| address.to_string()).collect(),
                ..PeerConfig::new(p2p_listen)
            },
            chain: Default::default(),
            storage: Default::default(),
            threads: Default::default(),
            devnet: Some(FaultConfig { min_link_delay_ms, max_link_delay_ms, partition_file, ..Default::default() }),
        };
        create_key_file(&config.key_file, &hash_value("test-seed", &("operator", key_index)).0)?;
        ValueFile::open(&get_mark_path(&config.key_file))?.0.write_value(&SigningMark::default())?;
        let config_path = config.data_dir.with_extension("toml");
        write_toml_file(&config_path, &config)?;
        let program = std::env::var("ZINVAULT_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_zinvault").to_owned());
        let command = [&program, "node", "--config", &config_path.to_string_lossy()].map(String::from);
        let log = config.data_dir.with_extension("log");
        let mut info = ProcessInfo { pid: 0, url: format!("http://{http_listen}"), command: command.into(), log };
        let mut process = ProcessSet::default();
        process.start_process(&mut info)?;
        Ok(Self { config, info, http: reqwest::Client::builder().no_proxy().build()?, process })
    }

    pub async fn get_metric(&self, name: &str) -> Option<f64> {
        let text = self.http.get(format!("{}/metrics", self.info.url)).send().await.ok()?.text().await.ok()?;
        text.lines().find_map(|line| line.strip_prefix("zinvault_")?.strip_prefix(name)?.trim().parse().ok())
    }

    pub async fn wait_for_metric(&self, name: &str, expected: u64) -> Result<()> {
        let is_reached = async || self.get_metric(name).await.filter(|&value| value >= expected as f64).map(drop);
        self.poll_until(is_reached).await.with_context(|| format!("metric {name} stays below {expected}"))
    }

    /// Waits until the node answers `request`, and returns the length of the response.
    pub async fn wait_for_response<R: Request>(&self, request: R) -> Result<usize> {
        self.poll_until(async || Some(self.post_request(&request).await.ok()?.len())).await
    }

    /// Sends `request` once.
    pub async fn send_request<R: Request>(&self, request: &R) -> Result<R::Response> {
        Ok(codec::decode(&self.post_request(request).await?, R::MAX_RESPONSE_LENGTH)?)
    }

    async fn post_request<R: Request>(&self, request: &R) -> Result<Bytes> {
        let response = self.http.post(format!("{}{}", self.info.url, R::PATH)).body(codec::encode(request)).send();
        Ok(response.await?.error_for_status()?.bytes().await?)
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_process(&mut self) -> Result<()> {
        signal_if_running(&self.info, Signal::KILL)?;
        self.process = ProcessSet::default();
        Ok(())
    }

    /// Runs the command of the killed process again.
    pub fn restart_process(&mut self) -> Result<()> {
        self.process.start_process(&mut self.info)
    }

    async fn poll_until<T>(&self, get_result: impl AsyncFn() -> Option<T>) -> Result<T> {
        let started_at = Instant::now();
        loop {
            if let Some(result) = get_result().await {
                return Ok(result);
            }
            ensure!(
                started_at.elapsed() < TIMEOUT,
                "timeout; the log is:\n{}",
                std::fs::read_to_string(&self.info.log)?
            );
            sleep(Duration::from_millis(100)).await;
        }
    }
}
