//! Starts `zinvault devnet` and injects faults into it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use zinvault_devnet::cluster::{Cluster, ProcessInfo};
use zinvault_devnet::processes::{ProcessSet, signal_if_running};

use super::{build_command, run_command, wait_until};

const BUILT_BINARY: &str = env!("CARGO_BIN_EXE_zinvault");
const PORTS_PER_SLOT: usize = 500;

/// A running network. A failed test keeps its directory, which has the logs.
pub struct Devnet {
    pub cluster: Cluster,
    pub http: reqwest::blocking::Client,
    /// The first of 100 ports that the test may use for processes of its own.
    pub unused_port: u16,
    processes: ProcessSet,
    directory: TempDir,
    _slot_lock: File,
}

/// Networks run in real time, so only one runs for every two cores. Each slot has its own ports.
pub fn acquire_slot() -> (usize, File) {
    let slot_count = std::thread::available_parallelism().unwrap().get().div_ceil(2).min(16);
    loop {
        for slot in 0..slot_count {
            let lock = File::create(std::env::temp_dir().join(format!("zinvault-test-slot-{slot}.lock"))).unwrap();
            if lock.try_lock().is_ok() {
                return (20_000 + slot * PORTS_PER_SLOT, lock);
            }
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

impl Devnet {
    /// Starts a network with the `zinvault devnet` options in `options`, and waits until it is ready.
    pub fn start(options: &str) -> Self {
        Self::start_with_binary(BUILT_BINARY.as_ref(), options)
    }

    /// Does [`Devnet::start`] with another release.
    pub fn start_with_binary(binary: &Path, options: &str) -> Self {
        let (base_port, slot_lock) = acquire_slot();
        let directory = tempfile::Builder::new().prefix("zinvault-test-").tempdir().unwrap();
        let mut processes = ProcessSet::default();
        let cluster = run_devnet(binary, &mut processes, &directory, &format!("--base-port {base_port} {options}"));
        let http = reqwest::blocking::Client::builder().no_proxy().timeout(Duration::from_secs(300)).build().unwrap();
        let unused_port = (base_port + PORTS_PER_SLOT - 100) as u16;
        Self { cluster, http, unused_port, processes, directory, _slot_lock: slot_lock }
    }

    /// Stops all processes and runs `zinvault devnet` again on the same directory.
    pub fn resume_network(&mut self) {
        self.processes = ProcessSet::default();
        self.cluster = start_network(&mut self.processes, &self.directory, "");
    }

    /// Returns a path in the test's directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the length of `count` block intervals.
    pub fn get_intervals(&self, count: u32) -> Duration {
        self.cluster.block_interval() * count
    }

    /// After SIGSTOP, it returns once the node runs no further instruction.
    pub fn signal_node(&self, index: usize, signal: Signal) {
        let process = &self.cluster.nodes[index].process;
        signal_if_running(process, signal).unwrap();
        // All threads keep running until one of them has received the signal.
        let (start_time, is_running) = (Instant::now(), |state: &char| !"TZ".contains(*state));
        while signal == Signal::STOP && list_thread_states(process).first().is_some_and(is_running) {
            assert!(start_time.elapsed() < Duration::from_secs(60), "node {index} does not stop");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Sends SIGKILL to all of `indices` at once, and waits until their ports are closed.
    pub fn kill_nodes(&self, indices: &[usize]) {
        indices.iter().for_each(|&index| self.signal_node(index, Signal::KILL));
        indices.iter().for_each(|&index| self.wait_until_closed(&self.cluster.nodes[index].process));
    }

    /// Runs the commands of killed nodes again.
    pub fn restart_nodes(&mut self, indices: &[usize]) {
        for &index in indices {
            self.processes.start_process(&mut self.cluster.nodes[index].process).unwrap();
        }
    }

    /// Sends SIGKILL to the first gateway, runs it again with the built binary and waits until it answers.
    pub fn crash_and_restart_gateway(&mut self) {
        signal_if_running(&self.cluster.gateways[0], Signal::KILL).unwrap();
        self.wait_until_closed(&self.cluster.gateways[0]);
        BUILT_BINARY.clone_into(&mut self.cluster.gateways[0].command[0]);
        self.processes.start_process(&mut self.cluster.gateways[0]).unwrap();
        wait_until("the gateway answers", Duration::from_secs(30), || self.build_get("/v1/status").send().is_ok());
    }

    pub fn wait_until_closed(&self, process: &ProcessInfo) {
        // A killed process closes its socket before it releases the lock on its `data_dir`.
        let is_closed =
            || has_exited(process) && self.http.get(&process.url).send().is_err_and(|error| error.is_connect());
        wait_until("the killed process closes its port", Duration::from_secs(30), is_closed);
    }

    /// Cuts the links between two groups of nodes.
    pub fn partition_nodes(&self, left: &[usize], right: &[usize]) {
        let format_group = |group: &[usize]| group.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let directory = self.directory.path();
        run_command(&[&"devnet", &"partition", &"--data-dir", &directory, &format_group(left), &format_group(right)]);
    }

    pub fn heal_partition(&self) {
        run_command(&[&"devnet", &"heal", &"--data-dir", &self.directory.path()]);
    }

    /// Fetches `path` from a node. Returns `None` unless it answers with a success status.
    pub fn get_node_json(&self, index: usize, path: &str) -> Option<Value> {
        let request = self.http.get(format!("{}{path}", self.cluster.nodes[index].process.url));
        request.timeout(Duration::from_secs(5)).send().ok()?.error_for_status().ok()?.json().ok()
    }

    pub fn get_tip_height(&self, index: usize) -> u64 {
        self.get_node_json(index, "/v1/status").unwrap()["tip_height"].as_u64().unwrap()
    }

    /// Lists the node indices of the `replicas` of a receipt or file status.
    pub fn list_holders(&self, document: &Value) -> Vec<usize> {
        let find_node = |replica: &Value| {
            let operator_id = replica["operator_id"].as_str().unwrap().parse().ok();
            self.cluster.nodes.iter().position(|node| node.operator_id == operator_id).unwrap()
        };
        document["replicas"].as_array().unwrap().iter().map(find_node).collect()
    }

    /// Starts `zinvault bench` with `options`. Pass its output to [`super::parse_success`].
    pub fn start_bench(&self, options: &str) -> Child {
        let mut command = build_command(&[&"bench", &"--cluster", &self.get_path("cluster.json")]);
        command.args(options.split_whitespace()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }
}

/// Runs `zinvault devnet` on `directory` with `options`, and waits until it is ready.
pub fn start_network(processes: &mut ProcessSet, directory: &TempDir, options: &str) -> Cluster {
    run_devnet(BUILT_BINARY.as_ref(), processes, directory, options)
}

fn run_devnet(binary: &Path, processes: &mut ProcessSet, directory: &TempDir, options: &str) -> Cluster {
    let cluster_file = directory.path().join("cluster.json");
    zinvault_store::durable::remove_optional_file(&cluster_file).unwrap();
    let command = [binary.to_str().unwrap(), "devnet", "--data-dir", directory.path().to_str().unwrap()];
    let command = command.into_iter().chain(options.split_whitespace()).map(str::to_owned).collect();
    let log = directory.path().join("devnet.log");
    processes.start_process(&mut ProcessInfo { pid: 0, url: "devnet".to_owned(), command, log }).unwrap();
    wait_until("the network is ready", Duration::from_secs(120), || {
        assert_eq!(processes.collect_exited(), [""; 0]);
        cluster_file.exists()
    });
    Cluster::read_file(&cluster_file).unwrap()
}

impl Drop for Devnet {
    fn drop(&mut self) {
        // A node that is slow to stop would outlive `zinvault devnet`, and keep its ports from the slot's next test.
        self.cluster.list_processes().for_each(|process| drop(signal_if_running(process, Signal::KILL)));
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the network's logs are in {}", self.directory.path().display());
        }
    }
}

/// Lists the state of each thread, the main one first: `T` if it is stopped, and `Z` if it has ended. Needs `/proc`.
fn list_thread_states(process: &ProcessInfo) -> Vec<char> {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", process.pid)).into_iter().flatten().flatten();
    let statuses = tasks.filter_map(|task| std::fs::read_to_string(task.path().join("status")).ok());
    statuses.filter_map(|status| status.split_once("State:\t")?.1.chars().next()).collect()
}

/// Returns whether every thread of `process` has ended. Without `/proc`, it is always true.
fn has_exited(process: &ProcessInfo) -> bool {
    list_thread_states(process).iter().all(|&state| state == 'Z') || is_pid_reused(process)
}

/// The tests start so many threads that ids repeat within seconds. An exiting process has an empty command line.
fn is_pid_reused(process: &ProcessInfo) -> bool {
    let read_entry = |name| std::fs::read_to_string(format!("/proc/{}/{name}", process.pid)).unwrap_or_default();
    let (command_line, is_kernel_thread) = (read_entry("cmdline"), read_entry("status").contains("\nPPid:\t2\n"));
    is_kernel_thread || !command_line.is_empty() && !command_line.split_terminator('\0').eq(&process.command)
}

/// Stops `processes`, and waits until their system calls have returned. SIGKILL alone can cut a write short.
pub fn stop_between_writes(processes: &[&ProcessInfo]) {
    processes.iter().for_each(|process| signal_if_running(process, Signal::STOP).unwrap());
    let is_stopped = |process: &&ProcessInfo| list_thread_states(process).iter().all(|&state| "TZ".contains(state));
    wait_until("all threads are stopped", Duration::from_secs(60), || processes.iter().all(is_stopped));
}
