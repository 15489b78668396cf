//! Kills operators during a load test, and times the repair of the volumes of operators that stop answering.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, sleep_until};
use zinvault_ledger::ids::{FileId, OperatorId, REPLICA_COUNT};

use super::Run;
use crate::probe::get_json;
use crate::processes::signal_if_running;

/// Fifteen minutes at production timing.
const REPAIR_DEADLINE_INTERVALS: u32 = 90;
const MAX_CONCURRENT_STATUS_REQUESTS: usize = 256;

/// The outcome of the failure, judged by one saved file of each volume.
#[derive(Serialize)]
pub struct RepairReport {
    /// Operators that do not answer at the end of the run.
    killed_operators: usize,
    /// Volumes that lost one or two holders.
    damaged_volumes: usize,
    /// Volumes that lost all three, and that standbys or parity must restore by the same deadline.
    lost_volumes: usize,
    /// The longest time from a holder's failure until its volume has three final copies on live operators.
    repair_s: f64,
}

#[derive(Deserialize)]
struct FileStatus {
    replicas: Vec<Replica>,
}

#[derive(Deserialize)]
struct Replica {
    operator_id: OperatorId,
}

/// The operators that do not answer, with the times of their failures from the start of the run.
type Failures = BTreeMap<OperatorId, Duration>;

/// A volume with a failed holder.
struct DamagedVolume {
    file_id: FileId,
    holders: [OperatorId; REPLICA_COUNT],
    failure_offset: Duration,
    /// Set once the volume is repaired or its deadline has passed.
    repair_time: Option<Duration>,
}

impl DamagedVolume {
    fn has_lost_all_holders(&self, failures: &Failures) -> bool {
        self.holders.iter().all(|holder| failures.contains_key(holder))
    }

    /// A holder that missed one scrape must not hide a later failure of the same volume.
    fn was_repaired_before(&self, offset: Duration) -> bool {
        self.repair_time.is_some_and(|repair_time| self.failure_offset + repair_time < offset)
    }

    async fn check_repair(&mut self, run: &Run, failures: &Failures) {
        let url = format!("{}/v1/files/{}/status", run.cluster.gateways[0].url, self.file_id);
        let replicas = get_json(&run.http, url).await.map_or(Vec::new(), |status: FileStatus| status.replicas);
        let live_count = replicas.iter().filter(|replica| !failures.contains_key(&replica.operator_id)).count();
        let elapsed = run.start_time.elapsed() - self.failure_offset;
        let is_late = elapsed > run.cluster.block_interval() * REPAIR_DEADLINE_INTERVALS;
        if is_late {
            run.record_violation(anyhow!("file {} is not back at three copies by the repair deadline", self.file_id));
        }
        self.repair_time = (is_late || live_count >= REPLICA_COUNT).then_some(elapsed);
    }
}

/// Returns once all uploads have ended and no damaged volume awaits its repair.
pub async fn kill_and_time_repair(run: &Run) -> Result<Option<RepairReport>> {
    if run.arguments.kill_operators > 0 {
        kill_operators(run, run.arguments.kill_operators).await?;
    } else if !run.arguments.measure_repair {
        return Ok(None);
    }
    let (mut volumes, mut earlier_repair_time) = (BTreeMap::<_, DamagedVolume>::new(), None);
    loop {
        let (are_uploads_finished, failures) = (run.are_uploads_finished(), list_failures(run));
        let samples = run.statistics.lock().volume_samples.clone();
        for (volume_id, (file_id, holders)) in samples {
            let is_new_failure =
                |offset: &&Duration| volumes.get(&volume_id).is_none_or(|volume| volume.was_repaired_before(**offset));
            let failure_offsets = holders.iter().filter_map(|holder| failures.get(holder));
            if let Some(&failure_offset) = failure_offsets.filter(is_new_failure).min() {
                let earlier =
                    volumes.insert(volume_id, DamagedVolume { file_id, holders, failure_offset, repair_time: None });
                earlier_repair_time = earlier_repair_time.max(earlier.and_then(|volume| volume.repair_time));
            }
        }
        stream::iter(volumes.values_mut().filter(|volume| volume.repair_time.is_none()))
            .for_each_concurrent(MAX_CONCURRENT_STATUS_REQUESTS, |volume| volume.check_repair(run, &failures))
            .await;
        if are_uploads_finished && volumes.values().all(|volume| volume.repair_time.is_some()) {
            let lost_volumes = volumes.values().filter(|volume| volume.has_lost_all_holders(&failures)).count();
            let repair_time = volumes
                .values()
                .filter_map(|volume| volume.repair_time)
                .chain(earlier_repair_time)
                .max()
                .unwrap_or_default();
            return Ok(Some(RepairReport {
                killed_operators: failures.len(),
                damaged_volumes: volumes.len() - lost_volumes,
                lost_volumes,
                repair_s: repair_time.as_millis() as f64 / 1e3,
            }));
        }
        sleep(run.cluster.block_interval() / 2).await;
    }
}

async fn kill_operators(run: &Run, count: usize) -> Result<()> {
    let operators = run.cluster.nodes.iter().filter(|node| node.operator_id.is_some() && node.process.is_local());
    let nodes = operators.choose_multiple(&mut rand::rng(), count);
    ensure!(nodes.len() == count, "--kill-operators is {count}, but this host runs {} operators", nodes.len());
    let offset = run.arguments.kill_after.map(|seconds| Duration::from_secs(seconds.into()));
    sleep_until(run.start_time + offset.unwrap_or(run.schedule.get_duration() / 2)).await;
    for node in nodes {
        tracing::info!(index = node.index, "killing operator");
        signal_if_running(&node.process, Signal::KILL)?;
        run.node_histories.lock()[node.index].failure_offset = Some(run.start_time.elapsed());
    }
    Ok(())
}

fn list_failures(run: &Run) -> Failures {
    let histories = run.node_histories.lock();
    run.cluster.nodes.iter().filter_map(|node| node.operator_id.zip(histories[node.index].failure_offset)).collect()
}
