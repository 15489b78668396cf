//! Starts `zinvault devnet`, and kills, pauses and restarts its processes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::history::{Event, Process, Recorder};

const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, Deserialize)]
pub struct ProcessInfo {
    pid: u32,
    pub url: String,
    command: Vec<String>,
    log: PathBuf,
}

impl ProcessInfo {
    /// Returns the `host:port` of `url`.
    pub fn get_address(&self) -> &str {
        self.url.trim_start_matches("http://")
    }

    pub fn find_config_path(&self) -> Result<&String> {
        let path = self.command.iter().skip_while(|argument| *argument != "--config").nth(1);
        path.with_context(|| format!("command {:?} has no --config", self.command))
    }
}

#[derive(Debug, Clone, Deserialize)]
pub struct NodeInfo {
    #[serde(flatten)]
    pub process: ProcessInfo,
    pub operator_id: String,
    pub data_dir: PathBuf,
}

#[derive(Debug, Clone, Deserialize)]
pub struct ClientInfo {
    pub account_id: String,
    pub token: String,
    pub config: PathBuf,
    /// A gateway that accepts `token`.
    #[serde(skip)]
    pub gateway: usize,
}

/// The content of `cluster.json`.
#[derive(Debug, Clone, Default, Deserialize)]
pub struct ClusterInfo {
    pub genesis: PathBuf,
    pub confirmation_depth: u64,
    pub block_interval_ms: u64,
    pub nodes: Vec<NodeInfo>,
    pub gateways: Vec<ProcessInfo>,
    pub clients: Vec<ClientInfo>,
    pub treasury_key: PathBuf,
}

/// A running network. Dropping it ends all of its processes.
pub struct Cluster<'a> {
    pub info: ClusterInfo,
    pub recorder: &'a Recorder,
    binary: &'a Path,
    network_directory: PathBuf,
    devnet: Child,
    /// The processes that have not been killed.
    pids: BTreeMap<Process, u32>,
    /// Reaped only on drop, so that no pid in `pids` can be reused.
    restarted_children: Vec<Child>,
}

/// Polls `condition` and returns whether it became true within `timeout`.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(Duration::from_millis(250));
    }
    true
}

/// Runs `command` to its successful end, and returns its stdout.
pub fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

/// A process has released its files once it is a zombie with no other thread.
fn has_exited(pid: u32) -> bool {
    let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    status.contains("State:\tZ") && status.contains("Threads:\t1\n")
}

fn send_signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        // This fails only for a process that has exited, which `record_crashes` reports.
        let _ = kill_process(pid, signal);
    }
}

impl<'a> Cluster<'a> {
    pub fn start_devnet(
        binary: &'a Path,
        directory: &Path,
        options: &[String],
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let network_directory = directory.join("net");
        let (info_path, log_path) = (network_directory.join("cluster.json"), directory.join("devnet.log"));
        let mut command = Command::new(binary);
        command.args(["devnet", "--data-dir"]).arg(&network_directory).args(options);
        let devnet = command.stdout(Stdio::null()).stderr(File::create(&log_path)?).spawn()?;
        let (info, pids, restarted_children) = Default::default();
        let mut cluster = Self { info, recorder, binary, network_directory, devnet, pids, restarted_children };
        wait_until(START_TIMEOUT, || info_path.exists() || has_exited(cluster.devnet.id()));
        let json = fs::read(&info_path).with_context(|| format!("devnet did not start; see {}", log_path.display()))?;
        cluster.info = serde_json::from_slice(&json)?;
        for (index, node) in cluster.info.nodes.iter().enumerate() {
            cluster.pids.insert(Process::Node(index), node.process.pid);
        }
        for (index, gateway) in cluster.info.gateways.iter().enumerate() {
            cluster.pids.insert(Process::Gateway(index), gateway.pid);
        }
        Ok(cluster)
    }

    pub fn list_processes(&self) -> Vec<Process> {
        self.pids.keys().copied().collect()
    }

    fn get_info(&self, process: Process) -> &ProcessInfo {
        match process {
            Process::Node(index) => &self.info.nodes[index].process,
            Process::Gateway(index) => &self.info.gateways[index],
        }
    }

    /// Records each process that has exited although the runner did not kill it.
    pub fn record_crashes(&mut self) {
        for process in self.list_processes() {
            if has_exited(self.pids[&process]) {
                self.pids.remove(&process);
                let reason = format!("exited; see {}", self.get_info(process).log.display());
                self.recorder.record_event(Event::ProcessFailure { process, reason });
                self.recorder.record_event(Event::Availability { process, is_up: false });
            }
        }
    }

    pub fn set_paused(&mut self, process: Process, is_paused: bool) {
        self.record_crashes();
        if let Some(&pid) = self.pids.get(&process) {
            self.recorder.record_event(Event::Availability { process, is_up: !is_paused });
            send_signal(pid, if is_paused { Signal::STOP } else { Signal::CONT });
        }
    }

    pub fn kill_processes(&mut self, processes: &[Process]) -> Result<()> {
        self.record_crashes();
        let mut pids = Vec::new();
        for &process in processes {
            self.recorder.record_event(Event::Availability { process, is_up: false });
            pids.extend(self.pids.remove(&process));
        }
        pids.iter().for_each(|&pid| send_signal(pid, Signal::KILL));
        ensure!(wait_until(START_TIMEOUT, || pids.iter().all(|&pid| has_exited(pid))), "{pids:?} outlived SIGKILL");
        Ok(())
    }

    /// Restarts killed processes with the variables in `environment`, and waits until they accept connections.
    pub fn restart_processes(&mut self, processes: &[Process], environment: &[(&str, String)]) -> Result<()> {
        for &process in processes {
            let info = self.get_info(process);
            let log = File::options().append(true).create(true).open(&info.log)?;
            let mut command = Command::new(self.binary);
            command.args(&info.command[1..]).envs(environment.iter().cloned());
            let child = command.stdout(Stdio::null()).stderr(log).spawn()?;
            self.pids.insert(process, child.id());
            self.restarted_children.push(child);
        }
        for &process in processes {
            let address = self.get_info(process).get_address();
            if !wait_until(START_TIMEOUT, || TcpStream::connect(address).is_ok() || has_exited(self.pids[&process])) {
                let reason = format!("does not listen {START_TIMEOUT:?} after its start");
                self.recorder.record_event(Event::ProcessFailure { process, reason });
            }
            self.recorder.record_event(Event::Availability { process, is_up: true });
        }
        self.record_crashes();
        Ok(())
    }

    /// Runs `zinvault devnet partition` or `zinvault devnet heal`.
    pub fn run_subcommand(&self, subcommand: &str, arguments: &[String]) -> Result<()> {
        let mut command = Command::new(self.binary);
        run_command(command.args(["devnet", subcommand, "--data-dir"]).arg(&self.network_directory).args(arguments))
            .map(drop)
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        for child in &mut self.restarted_children {
            let _ = child.kill();
            let _ = child.wait();
        }
        send_signal(self.devnet.id(), Signal::TERM);
        let _ = self.devnet.wait();
    }
}
