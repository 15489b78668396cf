//! Where the time of a load test's uploads went, as their gateways measured it.

use std::collections::BTreeMap;

use serde::Serialize;
use zinvault_client::Stage;

use super::statistics::{Latencies, SavedFile};

/// Lists the stages in the order of [`SavedFile::list_stage_durations`].
pub fn list_stage_names() -> impl Iterator<Item = &'static str> {
    Stage::NAMES.into_iter().chain(["generator"])
}

#[derive(Serialize)]
struct StageFigures {
    stage: &'static str,
    mean_s: f64,
    p50_s: Option<f64>,
    p99_s: Option<f64>,
}

/// The stages of the uploads of one period.
#[derive(Serialize)]
pub struct StageReport {
    /// In order. The last, `generator`, is the time outside the gateway: late sends, refusals and the receipt's fetch.
    stages: Vec<StageFigures>,
    /// The number of uploads for each distance from the deal's block to the block that the receipt names.
    uploads_by_seal_distance: BTreeMap<u64, u64>,
}

impl StageReport {
    pub fn new<'a>(files: impl Iterator<Item = &'a SavedFile>) -> Self {
        let mut stages: Vec<_> = list_stage_names().map(|name| (name, Latencies::default())).collect();
        let mut uploads_by_seal_distance = BTreeMap::new();
        for file in files {
            *uploads_by_seal_distance.entry(file.seal_distance).or_default() += 1;
            for ((_, latencies), duration) in stages.iter_mut().zip(file.list_stage_durations().into_iter().flatten()) {
                latencies.record(duration);
            }
        }
        let stages = stages.iter().map(|(stage, latencies)| StageFigures {
            stage,
            mean_s: latencies.get_mean_s(),
            p50_s: latencies.get_quantile_s(0.5),
            p99_s: latencies.get_quantile_s(0.99),
        });
        Self { stages: stages.collect(), uploads_by_seal_distance }
    }
}
