//! Times the repair of every volume on the ledger that has saved files and a failed holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use zinvault_ledger::ids::{CHUNK_BYTES, OperatorId, REPLICA_COUNT, VolumeId};
use zinvault_ledger::volume::Volume;

use super::ledger::LedgerReader;
use super::repair_rate::{RateReport, SealedCopy};
use crate::cluster::Cluster;

/// Fifteen minutes at production timing.
const DEADLINE_UNITS: u32 = 90;

/// The operators that are down, each with the time of its failure.
pub type Failures = BTreeMap<OperatorId, Instant>;

/// One affected volume.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct VolumeRepair {
    failed_holder_ids: BTreeSet<OperatorId>,
    /// From the failure to three final copies on other operators. `None` if the timing ended before.
    duration: Option<Duration>,
    has_missed_deadline: bool,
    /// The holders and standbys at the failure, which have nothing to seal.
    earlier_ids: BTreeSet<OperatorId>,
    sealed_copies: Vec<SealedCopy>,
}

/// The repairs after the failures on one host, or on all after [`Self::merge`].
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Repairs {
    failed_ids: BTreeSet<OperatorId>,
    volumes: BTreeMap<VolumeId, VolumeRepair>,
    operator_count: usize,
}

/// The summary of [`Repairs`].
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct RepairReport {
    /// Operators that were killed or frozen.
    killed_operators: usize,
    /// Volumes that lost one or two holders.
    damaged_volumes: usize,
    /// Volumes that lost all three, and that standbys or parity must restore by the same deadline.
    lost_volumes: usize,
    /// Those that were not repaired when the fault or their deadline ended.
    unrepaired_volumes: usize,
    repair_p50_s: f64,
    /// The longest time from a holder's failure until its volume has three final copies on live operators.
    repair_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    repair_rate: Option<RateReport>,
}

impl std::fmt::Display for RepairReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            killed_operators, damaged_volumes, lost_volumes, unrepaired_volumes, repair_p50_s, repair_s, ..
        } = self;
        write!(
            formatter,
            "{killed_operators} failed operators damaged {damaged_volumes} volumes and lost {lost_volumes}. The median \
             repair took {repair_p50_s:.0} s, the last {repair_s:.0} s, and {unrepaired_volumes} did not end."
        )?;
        self.repair_rate.iter().try_for_each(|rate| write!(formatter, " {rate}"))
    }
}

impl Repairs {
    /// Adds the results of another host. A volume with failed holders on both is repaired when both have seen that.
    pub fn merge(&mut self, other: Self) {
        self.failed_ids.extend(other.failed_ids);
        self.operator_count = other.operator_count;
        for (volume_id, repair) in other.volumes {
            let merged = self.volumes.entry(volume_id).or_insert_with(|| repair.clone());
            merged.duration = merged.duration.zip(repair.duration).map(|(left, right)| left.max(right));
            merged.has_missed_deadline |= repair.has_missed_deadline;
            merged.failed_holder_ids.extend(repair.failed_holder_ids);
        }
    }

    pub fn summarize(&self) -> RepairReport {
        let mut durations = Vec::from_iter(self.volumes.values().filter_map(|repair| repair.duration));
        durations.sort_unstable();
        let to_seconds = |duration: Option<&Duration>| duration.map_or(0.0, |it| it.as_millis() as f64 / 1e3);
        let lost_volumes = self.volumes.values().filter(|it| it.failed_holder_ids.len() >= REPLICA_COUNT).count();
        RepairReport {
            killed_operators: self.failed_ids.len(),
            damaged_volumes: self.volumes.len() - lost_volumes,
            lost_volumes,
            unrepaired_volumes: self.volumes.len() - durations.len(),
            repair_p50_s: to_seconds(durations.get(durations.len() / 2)),
            repair_s: to_seconds(durations.last()),
            repair_rate: RateReport::new(
                self.volumes.values().flat_map(|repair| &repair.sealed_copies),
                self.operator_count.saturating_sub(self.failed_ids.len()),
            ),
        }
    }

    /// Fails if a volume was not back at three copies by its deadline.
    pub fn require_timely(&self) -> Result<()> {
        let late_ids = Vec::from_iter(self.volumes.iter().filter(|(_, it)| it.has_missed_deadline).map(|(id, _)| id));
        ensure!(late_ids.is_empty(), "volumes {late_ids:?} are not back at three copies by the repair deadline");
        Ok(())
    }
}

/// Follows the ledger. Dropping [`Self::run`] keeps the results so far.
#[derive(Default)]
pub struct RepairTimer {
    pub repairs: Repairs,
    /// The volumes that lack a copy, each with the time of its first failure.
    pending: BTreeMap<VolumeId, Instant>,
    /// The volumes with a failed holder and no saved file. They may still save one.
    unsaved_ids: BTreeSet<VolumeId>,
    /// The volumes below this have been read since the failures last changed.
    next_volume_id: VolumeId,
}

impl RepairTimer {
    /// Returns once `is_load_finished` holds and every affected volume is repaired or past its deadline.
    pub async fn run(
        &mut self,
        cluster: &Cluster,
        list_failures: impl Fn() -> Failures,
        is_load_finished: impl Fn() -> bool,
    ) -> Result<()> {
        let (time_unit, mut reader) = (cluster.block_interval(), LedgerReader::new(cluster, &BTreeSet::new())?);
        self.repairs.operator_count = cluster.nodes.iter().filter(|node| node.operator_id.is_some()).count();
        loop {
            let (was_load_finished, failures) = (is_load_finished(), list_failures());
            if !failures.keys().eq(&self.repairs.failed_ids) {
                (self.repairs.failed_ids, self.next_volume_id) = (failures.keys().copied().collect(), 0);
                reader = LedgerReader::new(cluster, &self.repairs.failed_ids)?;
            }
            let result = self.read_ledger(&mut reader, &failures).await;
            let deadline = time_unit * DEADLINE_UNITS;
            for (volume_id, _) in self.pending.extract_if(.., |_, start_time| start_time.elapsed() > deadline) {
                self.repairs.volumes.entry(volume_id).or_default().has_missed_deadline = true;
            }
            match result {
                Ok(()) if was_load_finished && self.pending.is_empty() => return Ok(()),
                Err(error) if failures.values().all(|time| time.elapsed() > deadline) => return Err(error),
                Err(error) => tracing::warn!("cannot time the repair: {error:#}"),
                Ok(()) => {}
            }
            sleep(time_unit / 2).await;
        }
    }

    async fn read_ledger(&mut self, reader: &mut LedgerReader, failures: &Failures) -> Result<()> {
        let watched_ids = Vec::from_iter(self.pending.keys().chain(&self.unsaved_ids).copied());
        let mut volumes = reader.fetch_volumes(&watched_ids).await?;
        // A volume that has expired needs no repair.
        for volume_id in watched_ids.into_iter().filter(|id| volumes.iter().all(|volume| volume.id != *id)) {
            self.unsaved_ids.remove(&volume_id);
            self.pending.remove(&volume_id).and_then(|_| self.repairs.volumes.remove(&volume_id));
        }
        if !failures.is_empty() {
            volumes.extend(reader.fetch_volumes_from(self.next_volume_id).await?);
        }
        for volume in volumes {
            self.next_volume_id = self.next_volume_id.max(volume.id + 1);
            let mut copies = self.update_volume(&volume, failures);
            for SealedCopy { period, .. } in &mut copies {
                let [start_ms, end_ms] = reader.fetch_timestamps([period.start, period.end]).await?;
                *period = start_ms..end_ms;
            }
            self.repairs.volumes.get_mut(&volume.id).into_iter().for_each(|it| it.sealed_copies.append(&mut copies));
        }
        Ok(())
    }

    /// Returns the new copies of a volume whose repair has just ended, with heights for their periods.
    fn update_volume(&mut self, volume: &Volume, failures: &Failures) -> Vec<SealedCopy> {
        let failed_holders = Vec::from_iter(failures.iter().filter(|(id, _)| volume.holder_ids().contains(id)));
        self.unsaved_ids.remove(&volume.id);
        if let Some(failure_time) = failed_holders.iter().map(|(_, time)| **time).min() {
            if volume.saved_prefix.deal_count == 0 {
                self.unsaved_ids.insert(volume.id);
                return Vec::new();
            }
            let repair = self.repairs.volumes.entry(volume.id).or_default();
            repair.failed_holder_ids.extend(failed_holders.iter().map(|(id, _)| **id));
            repair.duration = None;
            if repair.earlier_ids.is_empty() {
                let standby_ids = volume.list_current_standbys().map(|standby| standby.operator_id);
                repair.earlier_ids.extend(standby_ids.chain(volume.holder_ids()));
            }
            self.pending.entry(volume.id).or_insert(failure_time);
        } else if volume.count_good_copies() == REPLICA_COUNT
            && let Some(failure_time) = self.pending.remove(&volume.id)
        {
            let repair = self.repairs.volumes.entry(volume.id).or_default();
            repair.duration = Some(failure_time.elapsed());
            let new_holders = volume.holders().iter().filter(|holder| repair.earlier_ids.insert(holder.operator_id));
            return Vec::from_iter(new_holders.map(|holder| SealedCopy {
                operator_id: holder.operator_id,
                byte_count: holder.version.sealed_chunk_count * CHUNK_BYTES,
                period: holder.assigned_height..holder.seal_height,
            }));
        }
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_repairs(operator_bytes: &[u8], volumes: &[(VolumeId, Option<u64>)]) -> Repairs {
        let failed_ids = BTreeSet::from_iter(operator_bytes.iter().map(|&byte| OperatorId([byte; 32])));
        let build_repair = |&(volume_id, seconds): &(VolumeId, Option<u64>)| {
            let (failed_holder_ids, duration) = (failed_ids.clone(), seconds.map(Duration::from_secs));
            (volume_id, VolumeRepair { failed_holder_ids, duration, ..VolumeRepair::default() })
        };
        Repairs { volumes: volumes.iter().map(build_repair).collect(), failed_ids, operator_count: 10 }
    }

    #[test]
    fn volume_with_failed_holders_on_two_hosts_takes_the_later_result() {
        let mut repairs = build_repairs(&[1], &[(1, Some(10)), (2, Some(20)), (3, Some(5))]);
        repairs.merge(build_repairs(&[2, 3], &[(2, Some(30)), (3, None), (4, Some(15))]));
        let expected = RepairReport {
            killed_operators: 3,
            damaged_volumes: 2,
            lost_volumes: 2,
            unrepaired_volumes: 1,
            repair_p50_s: 15.0,
            repair_s: 30.0,
            repair_rate: None,
        };
        assert_eq!(repairs.summarize(), expected);
    }
}
