//! The counters behind `GET /metrics`.

use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type Label = [(&'static str, &'static str); 1];

/// The values come from the program and never from a request, so their number is bounded.
#[derive(Debug, Clone, PartialEq, Eq, Hash, EncodeLabelSet)]
pub(crate) struct OperationLabels {
    pub api: &'static str,
    pub operation: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, EncodeLabelSet)]
pub(crate) struct ResponseLabels {
    #[prometheus(flatten)]
    pub operation: OperationLabels,
    pub status: u16,
}

/// Has buckets from 1 ms to 17 minutes, as a node's histograms do.
fn create_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.001, 2.0, 21))
}

pub(crate) struct RequestMetrics {
    pub responses: Family<ResponseLabels, Counter>,
    pub durations: Family<OperationLabels, Histogram>,
    pub in_progress: Gauge,
    pub received_bytes: Family<Label, Counter>,
    pub sent_bytes: Family<Label, Counter>,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        Self {
            responses: Family::default(),
            durations: Family::new_with_constructor(create_histogram),
            in_progress: Gauge::default(),
            received_bytes: Family::default(),
            sent_bytes: Family::default(),
        }
    }
}

impl RequestMetrics {
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register("requests", "Ended requests; status 499 means that the client left", self.responses.clone());
        registry.register("request_duration_seconds", "From a request's head to its end", self.durations.clone());
        registry.register("requests_in_progress", "Requests that have not ended", self.in_progress.clone());
    }

    /// On a quiet gateway these reveal the exact size of a private file.
    pub fn register_byte_counts(&self, registry: &mut Registry) {
        registry.register("received_bytes", "Bytes of request bodies", self.received_bytes.clone());
        registry.register("sent_bytes", "Bytes of response bodies", self.sent_bytes.clone());
    }
}

pub(crate) struct UploadMetrics {
    saved: Counter,
    failed: Counter,
    results: Family<Label, Counter>,
    receipt_waits: Histogram,
}

impl Default for UploadMetrics {
    fn default() -> Self {
        let results = Family::<Label, Counter>::default();
        let [saved, failed] = ["saved", "failed"].map(|result| results.get_or_create_owned(&[("result", result)]));
        Self { saved, failed, results, receipt_waits: create_histogram() }
    }
}

impl UploadMetrics {
    /// Counts an upload that has ended after `wait`.
    pub fn record_result(&self, is_saved: bool, wait: std::time::Duration) {
        if is_saved {
            self.saved.inc();
            self.receipt_waits.observe(wait.as_secs_f64());
        } else {
            self.failed.inc();
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register("uploads", "Accepted uploads that have ended", self.results.clone());
        registry.register("receipt_wait_seconds", "From spooling an upload to its receipt", self.receipt_waits.clone());
    }
}
