//! The registry behind `GET /metrics`. Each service registers its own metrics when it starts.

use parking_lot::Mutex;
pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::{Metric, Registry};
use zinvault_http::ProcessCollector;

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
