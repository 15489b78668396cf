//! Kills operators during a load test and times the repair of their volumes.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::join_all;
use rand::seq::IteratorRandom;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use zinvault_ledger::ids::{FileId, OperatorId, REPLICA_COUNT};

use super::Run;
use crate::devnet::probe::get_json;
use crate::devnet::processes::signal_if_running;

/// Fifteen minutes at production timing.
const REPAIR_DEADLINE_INTERVALS: u32 = 90;

/// The outcome of the failure, judged by one saved file of each volume.
#[derive(Serialize)]
pub struct RepairReport {
    killed_operators: usize,
    /// Volumes that lost one or two holders.
    damaged_volumes: usize,
    /// Volumes that lost all three.
    lost_volumes: usize,
    /// From the failure until the last damaged volume has three final copies on live operators.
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

pub async fn kill_and_time_repair(run: &Run) -> Result<Option<RepairReport>> {
    if run.arguments.kill_operators == 0 {
        return Ok(None);
    }
    let offset = run.arguments.kill_after.map_or(run.duration() / 2, |seconds| Duration::from_secs(seconds.into()));
    sleep_until(run.start_time + offset).await;
    let operators = run.cluster.nodes.iter().filter(|node| node.operator_id.is_some());
    let mut killed_ids = BTreeSet::new();
    for node in operators.choose_multiple(&mut rand::rng(), run.arguments.kill_operators) {
        tracing::info!(index = node.index, "killing operator");
        signal_if_running(&node.process, Signal::KILL)?;
        killed_ids.extend(node.operator_id);
    }
    let failure_time = Instant::now();
    let deadline = failure_time + run.cluster.block_interval() * REPAIR_DEADLINE_INTERVALS;

    let (mut damaged_files, mut lost_volumes) = (Vec::new(), 0);
    for (file_id, holders) in run.statistics.lock().volume_samples.values() {
        match holders.iter().filter(|holder| killed_ids.contains(holder)).count() {
            0 => {}
            REPLICA_COUNT => lost_volumes += 1,
            _ => damaged_files.push(*file_id),
        }
    }
    join_all(damaged_files.iter().map(async |file_id| {
        if timeout_at(deadline, wait_for_repair(run, file_id, &killed_ids)).await.is_err() {
            run.record_violation(anyhow!("file {file_id} is not back at three copies by the repair deadline"));
        }
    }))
    .await;
    Ok(Some(RepairReport {
        killed_operators: killed_ids.len(),
        damaged_volumes: damaged_files.len(),
        lost_volumes,
        repair_s: failure_time.elapsed().as_millis() as f64 / 1e3,
    }))
}

async fn wait_for_repair(run: &Run, file_id: &FileId, killed_ids: &BTreeSet<OperatorId>) {
    let is_repaired = |status: FileStatus| {
        status.replicas.iter().filter(|replica| !killed_ids.contains(&replica.operator_id)).count() >= REPLICA_COUNT
    };
    let url = format!("{}/v1/files/{file_id}/status", run.cluster.gateways[0].url);
    while !get_json(&run.http, url.clone()).await.is_ok_and(is_repaired) {
        sleep(run.cluster.block_interval() / 2).await;
    }
}
