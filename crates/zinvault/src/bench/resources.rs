//! The CPU time and memory that a local network's processes use.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::devnet::cluster::{Cluster, ProcessInfo};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Resource use while uploads were sent.
#[derive(Serialize)]
pub struct Usage {
    /// Summed over all nodes.
    node_cpu_cores: f64,
    /// The highest resident memory of any node.
    node_max_memory_mib: u64,
    gateway_cpu_cores: f64,
    gateway_max_memory_mib: u64,
}

/// Samples the cluster's processes for `duration`.
pub async fn measure_usage(cluster: &Cluster, duration: Duration) -> Result<Usage> {
    let ((node_cpu_cores, node_max_memory_mib), (gateway_cpu_cores, gateway_max_memory_mib)) = tokio::join!(
        sample_processes(cluster.nodes.iter().map(|node| &node.process), duration),
        sample_processes(cluster.gateways.iter(), duration),
    );
    Ok(Usage { node_cpu_cores, node_max_memory_mib, gateway_cpu_cores, gateway_max_memory_mib })
}

/// Returns the cores that `processes` use together during `duration`, and the most MiB that one of them holds.
pub async fn sample_processes(processes: impl Iterator<Item = &ProcessInfo>, duration: Duration) -> (f64, u64) {
    let pids: Vec<_> = processes.map(|process| Pid::from_u32(process.pid)).collect();
    let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
    let mut system = System::new();
    let mut previous_cpu_ms = vec![None; pids.len()];
    let (mut total_cpu_ms, mut max_memory) = (0, 0);
    let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
    for _ in 0..=duration.as_secs() {
        ticks.tick().await;
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, refresh_kind);
        for (pid, previous_ms) in pids.iter().zip(&mut previous_cpu_ms) {
            let Some(process) = system.process(*pid) else { continue };
            let cpu_ms = process.accumulated_cpu_time();
            total_cpu_ms += cpu_ms.saturating_sub(previous_ms.replace(cpu_ms).unwrap_or(cpu_ms));
            max_memory = max_memory.max(process.memory());
        }
    }
    ((total_cpu_ms / duration.as_secs()) as f64 / 1e3, max_memory >> 20)
}
