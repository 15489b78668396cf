//! The registry behind `GET /metrics`. Each service registers its own metrics when it starts.

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
pub use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::ConstGauge;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::{Metric, Registry};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Reads this process's CPU time and memory at each scrape.
#[derive(Debug)]
struct ProcessCollector;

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

/// All of a node's metrics. Every name gets the prefix `zinvault_`.
pub struct Metrics(Mutex<Registry>);

impl Default for Metrics {
    fn default() -> Self {
        let mut registry = Registry::with_prefix("zinvault");
        registry.register_collector(Box::new(ProcessCollector));
        Self(Mutex::new(registry))
    }
}

impl Metrics {
    /// Registers a counter, whose name gets the suffix `_total`.
    pub fn register_counter(&self, name: &str, help: &str) -> Counter {
        self.register_metric(name, help, Counter::default())
    }

    /// Registers a gauge.
    pub fn register_gauge(&self, name: &str, help: &str) -> Gauge {
        self.register_metric(name, help, Gauge::default())
    }

    /// Registers a histogram of seconds, with buckets from 1 ms to 17 minutes.
    pub fn register_histogram(&self, name: &str, help: &str) -> Histogram {
        self.register_metric(name, help, Histogram::new(exponential_buckets(0.001, 2.0, 21)))
    }

    /// Registers any metric, such as a labelled family, and returns a handle to it.
    pub fn register_metric<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.0.lock().register(name, help, metric.clone());
        metric
    }

    /// Registers metrics that are computed at each scrape.
    pub(crate) fn register_collector(&self, collector: impl prometheus_client::collector::Collector) {
        self.0.lock().register_collector(Box::new(collector));
    }

    /// Encodes all metrics as Prometheus text.
    pub fn encode_text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0.lock()).expect("writing to a String cannot fail");
        text
    }
}
