//! The CPU time and memory that processes on this host use.

use std::time::Duration;

use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::cluster::{Cluster, ProcessInfo};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The resource use of the gateways and of the load generator while uploads were sent.
#[derive(Serialize)]
pub(super) struct LocalUsage {
    gateway_cpu_cores: f64,
    gateway_max_memory_mib: u64,
    gateway_max_memory_by_third_mib: [u64; 3],
    generator_cpu_cores: f64,
    generator_memory_mib: u64,
}

/// The resource use of a set of processes.
struct Usage {
    /// Summed over the processes.
    cpu_cores: f64,
    /// The highest resident memory of any process, in each third of the time.
    max_memory_by_third_mib: [u64; 3],
}

impl Usage {
    fn get_max_memory_mib(&self) -> u64 {
        self.max_memory_by_third_mib.into_iter().fold(0, u64::max)
    }
}

/// Samples the gateways and this process for `duration`.
pub(super) async fn measure_local_usage(cluster: &Cluster, duration: Duration) -> LocalUsage {
    let gateway_pids = cluster.gateways.iter().filter(|gateway| gateway.is_local()).map(|gateway| gateway.pid);
    let (gateways, generator) =
        tokio::join!(sample_pids(gateway_pids, duration), sample_pids([std::process::id()], duration));
    LocalUsage {
        gateway_cpu_cores: gateways.cpu_cores,
        gateway_max_memory_mib: gateways.get_max_memory_mib(),
        gateway_max_memory_by_third_mib: gateways.max_memory_by_third_mib,
        generator_cpu_cores: generator.cpu_cores,
        generator_memory_mib: generator.get_max_memory_mib(),
    }
}

/// Returns the cores that `processes` use together during `duration`, and the most MiB that one of them holds.
pub async fn sample_processes(processes: impl Iterator<Item = &ProcessInfo>, duration: Duration) -> (f64, u64) {
    let usage = sample_pids(processes.map(|process| process.pid), duration).await;
    (usage.cpu_cores, usage.get_max_memory_mib())
}

async fn sample_pids(pids: impl IntoIterator<Item = u32>, duration: Duration) -> Usage {
    let pids: Vec<_> = pids.into_iter().map(Pid::from_u32).collect();
    let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
    let mut system = System::new();
    let mut previous_cpu_ms = vec![None; pids.len()];
    let (mut total_cpu_ms, mut max_memory_by_third_mib) = (0, [0; 3]);
    let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
    for second in 0..=duration.as_secs() {
        let max_memory_mib = &mut max_memory_by_third_mib[(3 * second / (duration.as_secs() + 1)) as usize];
        ticks.tick().await;
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, refresh_kind);
        for (pid, previous_ms) in pids.iter().zip(&mut previous_cpu_ms) {
            let Some(process) = system.process(*pid) else { continue };
            let cpu_ms = process.accumulated_cpu_time();
            total_cpu_ms += cpu_ms.saturating_sub(previous_ms.replace(cpu_ms).unwrap_or(cpu_ms));
            *max_memory_mib = (process.memory() >> 20).max(*max_memory_mib);
        }
    }
    Usage { cpu_cores: (total_cpu_ms / duration.as_secs()) as f64 / 1e3, max_memory_by_third_mib }
}
