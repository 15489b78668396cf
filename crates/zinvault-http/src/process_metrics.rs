//! The metrics that nodes and gateways have in common.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Reads this process's CPU time and memory at each scrape.
#[derive(Debug)]
pub struct ProcessCollector;

impl Collector for ProcessCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let (mut system, pid) = (System::new(), Pid::from_u32(std::process::id()));
        let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh_kind);
        let Some(process) = system.process(pid) else { return Ok(()) };
        let mut encode_metric = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let cpu_seconds = ConstCounter::new(process.accumulated_cpu_time() as f64 / 1e3);
        encode_metric("process_cpu_seconds", "User and system CPU time", &cpu_seconds)?;
        encode_metric("process_resident_memory_bytes", "Resident memory", &ConstGauge::new(process.memory() as i64))
    }
}
