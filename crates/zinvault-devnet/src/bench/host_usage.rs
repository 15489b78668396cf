//! What one host's CPUs, network, disks and threads did during a load, from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;

/// A thread that ends loses at most this much of its time.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The order of [`HostUsage::cpu_ticks`]. Sealing threads have a low priority, and `stolen` time went to other tenants.
pub const CPU_STATES: [&str; 7] = ["user", "low_priority", "kernel", "interrupts", "stolen", "disk_wait", "idle"];

/// The mean number of threads that ran, and that were ready but waited for a CPU.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadLoad {
    pub running: f64,
    pub waiting: f64,
}

impl std::ops::AddAssign for ThreadLoad {
    fn add_assign(&mut self, other: Self) {
        self.running += other.running;
        self.waiting += other.waiting;
    }
}

/// One process's use of its host.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// By thread name, without the numbers in it.
    pub threads: BTreeMap<String, ThreadLoad>,
    pub max_memory_mib: u64,
}

/// One host's figures for the time in which uploads were sent.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HostUsage {
    pub cpu_ticks: [u64; CPU_STATES.len()],
    /// The busiest interface other than the loopback interface.
    pub sent_mbit_s: f64,
    /// What the nodes and gateways wrote to disks.
    pub written_mb_s: f64,
    /// By node index.
    pub nodes: BTreeMap<usize, ProcessUsage>,
    pub gateways: Vec<ProcessUsage>,
}

impl HostUsage {
    /// Returns the share of the CPUs' time in which no further thread could have run.
    pub fn get_busy_share(&self) -> f64 {
        let [.., disk_wait, idle] = self.cpu_ticks;
        1.0 - (disk_wait + idle) as f64 / self.cpu_ticks.iter().sum::<u64>().max(1) as f64
    }

    /// Returns the share of the CPUs' time that went to other tenants.
    pub fn get_stolen_share(&self) -> f64 {
        let [.., stolen, _, _] = self.cpu_ticks;
        stolen as f64 / self.cpu_ticks.iter().sum::<u64>().max(1) as f64
    }
}

/// Sums the growth of one process's counters.
#[derive(Default)]
struct ProcessMeter {
    /// The nanoseconds that each thread had run and waited at the last sample.
    thread_totals: HashMap<i32, [u64; 2]>,
    /// The growth of those since the first sample, by thread name.
    thread_growth: BTreeMap<String, [u64; 2]>,
    /// The first and the latest total.
    written_bytes: Option<[u64; 2]>,
    max_memory_bytes: u64,
}

impl ProcessMeter {
    /// Fails if the process has ended.
    fn add_sample(&mut self, pid: u32) -> procfs::ProcResult<()> {
        let process = Process::new(pid as i32)?;
        for task in process.tasks()?.flatten() {
            let (Ok(stat), Ok(schedule)) = (task.stat(), task.schedstat()) else { continue };
            let totals = [schedule.sum_exec_runtime, schedule.run_delay];
            let first_totals = if self.written_bytes.is_some() { [0; 2] } else { totals };
            let previous = self.thread_totals.insert(task.tid, totals).unwrap_or(first_totals);
            let name = stat.comm.trim_end_matches(|character: char| !character.is_alphabetic());
            let growth = self.thread_growth.entry(name.to_owned()).or_default();
            *growth = [0, 1].map(|index| growth[index] + totals[index].saturating_sub(previous[index]));
        }
        let written_bytes = process.io().map_or(0, |io| io.write_bytes);
        self.written_bytes.get_or_insert([written_bytes; 2])[1] = written_bytes;
        self.max_memory_bytes = self.max_memory_bytes.max(process.statm()?.resident * procfs::page_size());
        Ok(())
    }

    fn to_usage(&self, duration_s: f64) -> ProcessUsage {
        let threads = self.thread_growth.iter().map(|(name, growth)| {
            let [running, waiting] = growth.map(|nanoseconds| nanoseconds as f64 / 1e9 / duration_s);
            (name.clone(), ThreadLoad { running, waiting })
        });
        ProcessUsage { threads: threads.collect(), max_memory_mib: self.max_memory_bytes >> 20 }
    }
}

fn read_cpu_ticks() -> Result<[u64; CPU_STATES.len()]> {
    let time = KernelStats::current().context("cannot read /proc/stat")?.total;
    let interrupts = time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
    Ok([time.user, time.nice, time.system, interrupts, time.steal.unwrap_or(0), time.iowait.unwrap_or(0), time.idle])
}

fn read_sent_bytes() -> Result<HashMap<String, u64>> {
    let devices = procfs::net::dev_status().context("cannot read /proc/net/dev")?.into_iter();
    Ok(devices.filter(|(name, _)| name != "lo").map(|(name, device)| (name, device.sent_bytes)).collect())
}

/// Samples this host and its processes of `cluster` for `duration`.
pub async fn measure_host(cluster: &Cluster, duration: Duration) -> Result<HostUsage> {
    let nodes = cluster.nodes.iter().map(|node| (Some(node.index), node.process.pid));
    let processes = nodes.chain(cluster.gateways.iter().map(|gateway| (None, gateway.pid)));
    let mut meters: Vec<_> = processes.filter(|&(_, pid)| pid != 0).map(|it| (it, ProcessMeter::default())).collect();
    let (start_time, first_ticks, first_sent_bytes) = (Instant::now(), read_cpu_ticks()?, read_sent_bytes()?);
    loop {
        let sample_processes = move || {
            meters.iter_mut().for_each(|((_, pid), meter)| drop(meter.add_sample(*pid)));
            meters
        };
        meters = tokio::task::spawn_blocking(sample_processes).await?;
        let Some(remaining) = duration.checked_sub(start_time.elapsed()) else { break };
        tokio::time::sleep(remaining.min(SAMPLE_INTERVAL)).await;
    }
    let (duration_s, last_ticks) = (start_time.elapsed().as_secs_f64(), read_cpu_ticks()?);
    let sent_bytes = read_sent_bytes()?.into_iter();
    let sent_bytes = sent_bytes.filter_map(|(name, bytes)| bytes.checked_sub(*first_sent_bytes.get(&name)?)).max();
    let written_bytes = meters.iter().filter_map(|(_, meter)| meter.written_bytes);
    let written_bytes: u64 = written_bytes.map(|[first, last]| last.saturating_sub(first)).sum();
    let mut usage = HostUsage {
        cpu_ticks: std::array::from_fn(|index| last_ticks[index].saturating_sub(first_ticks[index])),
        sent_mbit_s: sent_bytes.unwrap_or(0) as f64 * 8e-6 / duration_s,
        written_mb_s: written_bytes as f64 / 1e6 / duration_s,
        ..HostUsage::default()
    };
    for ((node_index, _), meter) in &meters {
        match node_index {
            Some(index) => drop(usage.nodes.insert(*index, meter.to_usage(duration_s))),
            None => usage.gateways.push(meter.to_usage(duration_s)),
        }
    }
    Ok(usage)
}
