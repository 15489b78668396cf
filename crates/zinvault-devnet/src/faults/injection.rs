//! Selects the operators that a fault hits, and applies it to those of this host.
//!
//! The selection is a function of the seed and of the active volumes, so hosts need no coordination.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use zinvault_fs::get_parent_directory;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_net::faults::Partition;
use zinvault_node::emulated_slowness::Slowness;

use super::ledger::LedgerReader;
use super::throttle::{CpuLimit, CpuMeter, Throttle};
use super::{write_partition, write_slowness};
use crate::cluster::{Cluster, NodeInfo, ProcessInfo};
use crate::processes::signal_if_running;

const SLOW_CPU_SHARE: f64 = 0.2;
const SLOW_DISK: Slowness = Slowness { sync_delay_ms: 1_000, link_bytes_per_second: None };
const SLOW_LINK: Slowness = Slowness { sync_delay_ms: 0, link_bytes_per_second: Some(10_000_000 / 8) };
/// The active volumes are read this long before the fault.
const SELECTION_LEAD: Duration = Duration::from_secs(2);
/// The CPU time that the nodes need is measured for this long before an overload.
const DEMAND_PERIOD: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL.
    Kill,
    /// SIGSTOP, and SIGCONT at the end.
    Freeze,
    /// The operators run for a fifth of the time.
    SlowCpu,
    /// Each sync takes 1 s more.
    SlowDisk,
    /// 10 Mbit/s to and from the other nodes.
    SlowLink,
    /// A third of the operators get each of the three slow kinds.
    SlowMix,
    /// Cuts the links between the nodes with even and with odd indices.
    Partition,
    /// All nodes get half of the CPU time that they used before.
    Overload,
}

impl FaultKind {
    /// Returns whether the operators stop answering, so that their copies are repaired.
    pub fn needs_repair(self) -> bool {
        matches!(self, Self::Kill | Self::Freeze)
    }
}

/// The operators that a fault hits.
#[derive(Debug, Clone, Copy)]
pub enum Victims {
    /// This fraction of all operators, and of the holders of the active volumes.
    Fraction(f64),
    /// This many of the operators of this host, in the same way.
    LocalCount(usize),
}

/// What a fault has hit on one host, or on all after [`Self::merge`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Impact {
    pub node_indices: BTreeSet<usize>,
    pub active_volume_ids: BTreeSet<VolumeId>,
    /// Those of them with a holder among the nodes.
    pub hit_volume_ids: BTreeSet<VolumeId>,
}

impl Impact {
    pub fn merge(&mut self, other: Self) {
        self.node_indices.extend(other.node_indices);
        self.active_volume_ids.extend(other.active_volume_ids);
        self.hit_volume_ids.extend(other.hit_volume_ids);
    }
}

/// A fault in effect. Dropping it ends the fault, but restarts no killed node.
#[derive(Default)]
pub struct ActiveFault {
    pub impact: Impact,
    directory: PathBuf,
    frozen: Vec<ProcessInfo>,
    slow_indices: Vec<usize>,
    is_partitioned: bool,
    throttle: Option<Throttle>,
}

impl ActiveFault {
    /// Applies the fault at `start_time`.
    pub async fn start(
        cluster: &Cluster,
        (kind, victims, seed): (FaultKind, Victims, u64),
        start_time: Instant,
    ) -> Result<Self> {
        let mut fault = Self::default();
        get_parent_directory(&cluster.genesis).clone_into(&mut fault.directory);
        let wait_until_before = |lead| sleep_until(start_time.checked_sub(lead).unwrap_or(start_time));
        let local_nodes = Vec::from_iter(cluster.nodes.iter().filter(|node| node.process.is_local()));
        wait_until_before(DEMAND_PERIOD).await;
        let mut meter = CpuMeter::start(local_nodes.iter().map(|node| node.process.pid));
        wait_until_before(SELECTION_LEAD).await;
        let volumes = LedgerReader::new(cluster, &BTreeSet::new())?.fetch_active_volumes().await?;
        let active_ids = volumes.iter().flat_map(|volume| volume.holder_ids()).collect();
        sleep_until(start_time).await;
        let mut nodes = local_nodes;
        match kind {
            FaultKind::Partition => {
                let list_group = |first: u32| (first..cluster.nodes.len() as u32).step_by(2).collect();
                let partition = Partition { groups: vec![list_group(0), list_group(1)], is_one_way: false };
                write_partition(&fault.directory, &partition)?;
                fault.is_partitioned = true;
            }
            FaultKind::Overload => {
                let limit = CpuLimit::Cores(meter.measure_cores() / 2.0);
                fault.throttle = Some(Throttle::start(meter, limit)?);
            }
            _ => {
                nodes = select_operators(&cluster.nodes, &active_ids, victims, seed)?;
                fault.apply_to_operators(kind, &nodes)?;
                nodes.retain(|node| node.process.is_local());
            }
        }
        let is_hit = |id: &OperatorId| nodes.iter().any(|node| node.operator_id == Some(*id));
        fault.impact = Impact {
            node_indices: nodes.iter().map(|node| node.index).collect(),
            active_volume_ids: volumes.iter().map(|volume| volume.id).collect(),
            hit_volume_ids: volumes.iter().filter(|it| it.holder_ids().iter().any(is_hit)).map(|it| it.id).collect(),
        };
        tracing::info!(?kind, node_indices = ?fault.impact.node_indices, "started the fault");
        Ok(fault)
    }

    fn apply_to_operators(&mut self, kind: FaultKind, nodes: &[&NodeInfo]) -> Result<()> {
        let mix = [FaultKind::SlowDisk, FaultKind::SlowLink, FaultKind::SlowCpu];
        let mut throttled_pids = Vec::new();
        for (rank, node) in nodes.iter().enumerate().filter(|(_, node)| node.process.is_local()) {
            match if kind == FaultKind::SlowMix { mix[rank % mix.len()] } else { kind } {
                FaultKind::Kill => signal_if_running(&node.process, Signal::KILL)?,
                FaultKind::Freeze => {
                    signal_if_running(&node.process, Signal::STOP)?;
                    self.frozen.push(node.process.clone());
                }
                FaultKind::SlowDisk => self.slow_node(node.index, SLOW_DISK)?,
                FaultKind::SlowLink => self.slow_node(node.index, SLOW_LINK)?,
                _ => {
                    // This fails if the pid now belongs to another program.
                    signal_if_running(&node.process, Signal::CONT)?;
                    throttled_pids.push(node.process.pid);
                }
            }
        }
        if !throttled_pids.is_empty() {
            let meter = CpuMeter::start(throttled_pids.into_iter());
            self.throttle = Some(Throttle::start(meter, CpuLimit::Share(SLOW_CPU_SHARE))?);
        }
        Ok(())
    }

    fn slow_node(&mut self, index: usize, slowness: Slowness) -> Result<()> {
        self.slow_indices.push(index);
        write_slowness(&self.directory, index, slowness)
    }
}

impl Drop for ActiveFault {
    fn drop(&mut self) {
        let directory: &Path = &self.directory;
        let results = (self.frozen.iter().map(|process| signal_if_running(process, Signal::CONT)))
            .chain(self.slow_indices.iter().map(|&index| write_slowness(directory, index, Slowness::default())))
            .chain(self.is_partitioned.then(|| write_partition(directory, &Partition::default())));
        results.filter_map(Result::err).for_each(|error| tracing::warn!("cannot end the fault: {error:#}"));
    }
}

/// Draws operators, those of `active_ids` first, of which it takes at least their share.
fn select_operators<'a>(
    nodes: &'a [NodeInfo],
    active_ids: &BTreeSet<OperatorId>,
    victims: Victims,
    seed: u64,
) -> Result<Vec<&'a NodeInfo>> {
    let mut operators = Vec::from_iter(nodes.iter().filter(|node| node.operator_id.is_some()));
    let count = match victims {
        Victims::Fraction(fraction) => ((fraction * operators.len() as f64).round() as usize).max(1),
        Victims::LocalCount(count) => {
            operators.retain(|node| node.process.is_local());
            count
        }
    };
    ensure!(count <= operators.len(), "the fault needs {count} operators, but only {} can be hit", operators.len());
    let is_active = |node: &&NodeInfo| node.operator_id.is_some_and(|id| active_ids.contains(&id));
    Ok(select_indices(&operators, is_active, count, seed).into_iter().map(|index| operators[index]).collect())
}

fn select_indices<T>(items: &[T], is_active: impl Fn(&T) -> bool, count: usize, seed: u64) -> Vec<usize> {
    let mut indices = Vec::from_iter(0..items.len());
    indices.sort_by_cached_key(|&index| *blake3::hash(&[seed, index as u64].map(u64::to_le_bytes).concat()).as_bytes());
    let (active, others): (Vec<_>, Vec<_>) = indices.into_iter().partition(|&index| is_active(&items[index]));
    let active_count = (active.len() * count).div_ceil(items.len().max(1));
    active.into_iter().take(active_count).chain(others).take(count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selection_has_the_share_of_the_active_holders() {
        let operators = Vec::from_iter(0..600);
        for (active_count, count, expected) in [(36, 60, 4), (12, 30, 1), (600, 120, 120), (0, 60, 0), (599, 600, 599)]
        {
            let indices = BTreeSet::from_iter(select_indices(&operators, |index| *index < active_count, count, 1));
            assert_eq!((indices.len(), indices.range(..active_count).count()), (count, expected));
        }
    }
}
