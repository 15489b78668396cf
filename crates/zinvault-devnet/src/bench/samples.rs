//! What one host measured in a load test. The samples of all hosts give the [`super::time_table::TimeTable`].

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use zinvault_client::Stage;
use zinvault_ledger::Hash;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_node::{BlockArrival, SavingEvent};

use super::Run;
use super::failure::FaultSamples;
use super::host_usage::HostUsage;
use super::saving_path::SavingSeries;
use super::statistics::{SavedFile, Violations};
use crate::DelayRange;
use crate::probe::get_json;

/// The gateway's stages, and the time outside the gateway.
pub const STAGE_COUNT: usize = Stage::NAMES.len() + 1;

/// An upload with a verified receipt.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct UploadSample {
    /// The scheduled send, from the start of the run.
    pub send_ms: u64,
    pub wait_ms: u64,
    pub client_index: usize,
    pub size: usize,
    pub stage_ms: Option<[u64; STAGE_COUNT]>,
    pub volume_id: VolumeId,
    pub end_chunk: u64,
}

impl UploadSample {
    /// Returns the arrival of the receipt, from the start of the run.
    pub fn get_receipt_ms(&self) -> u64 {
        self.send_ms + self.wait_ms
    }
}

impl From<&SavedFile> for UploadSample {
    fn from(file: &SavedFile) -> Self {
        let to_ms = |duration: Duration| duration.as_millis() as u64;
        Self {
            send_ms: to_ms(file.send_offset),
            wait_ms: to_ms(file.get_latency()),
            client_index: file.client_index,
            size: file.size,
            stage_ms: file.list_stage_durations().map(|durations| durations.map(to_ms)),
            volume_id: file.volume_id,
            end_chunk: file.end_chunk,
        }
    }
}

/// A block that is final on a node of this host, or that a receipt names.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BlockSample {
    pub height: Height,
    pub hash: Hash,
    /// A node's index, and the milliseconds from the start of the run until it adopted and finalized the block.
    pub arrivals: Vec<(usize, u64, u64)>,
}

/// The content of a `--samples` file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HostSamples {
    /// The time in which uploads were sent.
    pub duration_ms: u64,
    pub link_delay_ms: DelayRange,
    pub client_delay_ms: DelayRange,
    pub upload_count: u64,
    pub refusal_count: u64,
    pub migration_refusal_count: u64,
    /// The account of each filing that was still refused after its last retry.
    pub abandoned_client_indices: Vec<usize>,
    pub violations: Violations,
    /// The filings.
    pub uploads: Vec<UploadSample>,
    pub migrated_files: Vec<UploadSample>,
    pub bundles: Vec<UploadSample>,
    pub blocks: Vec<BlockSample>,
    pub saving_series: Vec<SavingSeries>,
    pub usage: HostUsage,
    pub failure: FaultSamples,
}

impl HostSamples {
    /// Collects the samples of a finished run. A local node that does not answer contributes no blocks.
    pub(super) async fn collect(run: &Run, usage: HostUsage, failure: FaultSamples) -> Self {
        let nodes = run.cluster.nodes.iter().filter(|node| node.process.is_local());
        let responses = join_all(nodes.map(async |node| {
            let arrivals = get_json::<Vec<BlockArrival>>(&run.http, format!("{}/v1/arrivals", node.process.url));
            (node.index, arrivals.await.unwrap_or_default())
        }));
        let (responses, saving_series) = tokio::join!(responses, collect_saving_series(run));
        let statistics = run.statistics.lock();
        let mut blocks: BTreeMap<_, _> =
            statistics.receipt_blocks.iter().map(|(&height, block)| ((height, block.hash), Vec::new())).collect();
        for (node_index, arrivals) in responses {
            for BlockArrival { height, hash, adopted_at_ms, finalized_at_ms } in arrivals {
                let to_offset = |time_ms: u64| time_ms.checked_sub(run.start_timestamp_ms);
                if let Some((adopted_ms, final_ms)) = to_offset(adopted_at_ms).zip(finalized_at_ms.and_then(to_offset))
                {
                    blocks.entry((height, hash)).or_default().push((node_index, adopted_ms, final_ms));
                }
            }
        }
        Self {
            duration_ms: run.schedule.get_duration().as_millis() as u64,
            link_delay_ms: run.cluster.link_delay_ms,
            client_delay_ms: run.cluster.client_delay_ms,
            upload_count: statistics.upload_count,
            refusal_count: statistics.refusal_count,
            abandoned_client_indices: statistics.abandoned_client_indices.clone(),
            violations: statistics.violations.clone(),
            uploads: statistics.saved_files.iter().map(UploadSample::from).collect(),
            migration_refusal_count: statistics.migration_refusal_count,
            migrated_files: statistics.migrated_files.iter().map(UploadSample::from).collect(),
            bundles: statistics.bundles.iter().map(UploadSample::from).collect(),
            blocks: blocks
                .into_iter()
                .map(|((height, hash), arrivals)| BlockSample { height, hash, arrivals })
                .collect(),
            saving_series,
            usage,
            failure,
        }
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read samples file {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("invalid samples file {}", path.display()))
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write samples file {}", path.display()))
    }
}

/// Fetches the traces of this host's operators.
async fn collect_saving_series(run: &Run) -> Vec<SavingSeries> {
    let operators = || run.cluster.nodes.iter().filter_map(|node| Some((node.operator_id?, node)));
    let node_indices = BTreeMap::from_iter(operators().map(|(operator_id, node)| (operator_id, node.index)));
    let responses = join_all(operators().filter(|(_, node)| node.process.is_local()).map(async |(_, node)| {
        let events = get_json::<Vec<SavingEvent>>(&run.http, format!("{}/v1/saving-events", node.process.url));
        (node.index, events.await.unwrap_or_default())
    }));
    let mut series = BTreeMap::<_, Vec<_>>::new();
    for (tracer_index, events) in responses.await {
        for SavingEvent { time_ms, volume_id, sealer_id, step, chunk_count } in events {
            if let Some((offset_ms, &sealer_index)) =
                time_ms.checked_sub(run.start_timestamp_ms).zip(node_indices.get(&sealer_id))
            {
                series.entry((volume_id, step, sealer_index, tracer_index)).or_default().push((offset_ms, chunk_count));
            }
        }
    }
    Vec::from_iter(series.into_iter().map(|((volume_id, step, sealer_index, tracer_index), points)| SavingSeries {
        volume_id,
        step,
        sealer_index,
        tracer_index,
        points,
    }))
}
