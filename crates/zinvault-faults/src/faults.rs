//! Draws a fault schedule from a seed, and applies it to a cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;
use crate::history::{Event, Process};

pub const GATEWAY_COUNT: usize = 2;
const FAULT_KIND_COUNT: usize = 10;

#[derive(Debug, Clone, PartialEq)]
pub enum Fault {
    Kill(Vec<Process>),
    Pause(Vec<Process>),
    PermanentKill(usize),
    KillAll,
    Partition { groups: [Vec<usize>; 2], is_one_way: bool },
    OldDisk(usize),
    EmptyDisk(usize),
    ClockSkew { node: usize, offset_s: i64 },
}

/// A gap without faults, then faults that are active together.
#[derive(Debug, PartialEq)]
pub struct Episode {
    gap: Duration,
    duration: Duration,
    faults: Vec<Fault>,
}

/// Draws episodes of two faults each, so that every five episodes contain every kind.
///
/// Only two nodes ever lose data, so one of every three copies survives. Other process faults spare those two.
pub fn draw_schedule(seed: u64, operator_count: usize, total_duration: Duration) -> Vec<Episode> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut nodes: Vec<usize> = (0..operator_count).collect();
    nodes.shuffle(&mut rng);
    let (killed_node, disk_node, mut intact_nodes) = (nodes[0], nodes[1], nodes[2..].to_vec());
    let (mut schedule, mut kinds, mut elapsed) = (Vec::new(), Vec::<usize>::new(), Duration::ZERO);
    while elapsed < total_duration {
        // Kinds 0 and 1 both replace the disk of `disk_node`, so they cannot share an episode.
        while kinds.is_empty() || kinds.chunks(2).any(|pair| pair[0] + pair[1] == 1) {
            kinds = (0..FAULT_KIND_COUNT).collect();
            kinds.shuffle(&mut rng);
        }
        let mut pair = kinds.split_off(kinds.len() - 2);
        pair.sort_unstable();
        intact_nodes.shuffle(&mut rng);
        let mut faults = Vec::new();
        for (kind, targets) in pair.into_iter().zip(intact_nodes.chunks(2)) {
            let processes = targets[..rng.random_range(1..=2)].iter().map(|&node| Process::Node(node)).collect();
            faults.push(match kind {
                0 => Fault::OldDisk(disk_node),
                1 => Fault::EmptyDisk(disk_node),
                2 => Fault::Kill(processes),
                3 => Fault::Pause(processes),
                4 => Fault::PermanentKill(killed_node),
                5 | 6 => {
                    nodes.shuffle(&mut rng);
                    let (first, second) = nodes.split_at(rng.random_range(1..operator_count));
                    Fault::Partition { groups: [first.to_vec(), second.to_vec()], is_one_way: kind == 6 }
                }
                7 => Fault::ClockSkew {
                    node: targets[0],
                    offset_s: [-3600, -30, -2, 2, 30, 3600][rng.random_range(0..6)],
                },
                8 => Fault::Kill(vec![Process::Gateway(rng.random_range(0..GATEWAY_COUNT))]),
                // The highest kind starts last and ends first, so it restarts only what it killed.
                _ => Fault::KillAll,
            });
        }
        let gap = Duration::from_secs(rng.random_range(6..=14));
        let duration = Duration::from_secs(rng.random_range(2..=26));
        elapsed += gap + duration;
        schedule.push(Episode { gap, duration, faults });
    }
    schedule
}

/// Applies `schedule`. On return only permanent kills are still in effect.
pub fn run_schedule(cluster: &mut Cluster, schedule: &[Episode], faketime_library: &Path) -> Result<()> {
    for episode in schedule {
        for fault in &episode.faults {
            if let Fault::OldDisk(node) = *fault {
                snapshot_disk(cluster, node)?;
            }
        }
        sleep(episode.gap);
        eprintln!("{episode:?}");
        cluster.recorder.record_event(Event::Fault(format!("{episode:?}")));
        let mut killed_processes = Vec::new();
        for fault in &episode.faults {
            killed_processes.push(start_fault(cluster, fault, faketime_library)?);
        }
        sleep(episode.duration);
        for (fault, processes) in episode.faults.iter().zip(killed_processes).rev() {
            match fault {
                Fault::Pause(paused) => paused.iter().for_each(|&process| cluster.set_paused(process, false)),
                Fault::Partition { .. } => cluster.run_subcommand("heal", &[])?,
                Fault::ClockSkew { .. } => cluster.kill_processes(&processes)?,
                _ => {}
            }
            cluster.restart_processes(&processes, &[])?;
        }
    }
    Ok(())
}

fn get_snapshot_path(cluster: &Cluster, node: usize) -> PathBuf {
    cluster.info.nodes[node].data_dir.with_extension("snapshot")
}

/// Copies the data directory while the node is paused, which gives the state that a crash would leave.
fn snapshot_disk(cluster: &mut Cluster, node: usize) -> Result<()> {
    cluster.set_paused(Process::Node(node), true);
    // System calls that are in progress finish before their threads stop.
    sleep(Duration::from_millis(300));
    let data_directory = &cluster.info.nodes[node].data_dir;
    let status = Command::new("cp").arg("-a").arg(data_directory).arg(get_snapshot_path(cluster, node)).status()?;
    ensure!(status.success(), "cannot copy {}: {status}", data_directory.display());
    cluster.set_paused(Process::Node(node), false);
    Ok(())
}

/// Starts `fault` and returns the processes to restart at its end.
fn start_fault(cluster: &mut Cluster, fault: &Fault, faketime_library: &Path) -> Result<Vec<Process>> {
    let processes = match fault {
        Fault::Kill(processes) => processes.clone(),
        Fault::KillAll => cluster.list_processes(),
        Fault::OldDisk(node) | Fault::EmptyDisk(node) | Fault::ClockSkew { node, .. } => vec![Process::Node(*node)],
        Fault::Pause(_) | Fault::PermanentKill(_) | Fault::Partition { .. } => Vec::new(),
    };
    cluster.kill_processes(&processes)?;
    match fault {
        Fault::Kill(_) | Fault::KillAll => {}
        Fault::Pause(paused) => paused.iter().for_each(|&process| cluster.set_paused(process, true)),
        Fault::PermanentKill(node) => cluster.kill_processes(&[Process::Node(*node)])?,
        Fault::Partition { groups, is_one_way } => {
            let format_group = |group: &Vec<usize>| group.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
            let arguments = groups.iter().map(format_group).chain(is_one_way.then(|| "--one-way".to_owned()));
            cluster.run_subcommand("partition", &arguments.collect::<Vec<_>>())?;
        }
        &Fault::OldDisk(node) | &Fault::EmptyDisk(node) => {
            cluster.recorder.record_event(Event::DataLoss { node });
            let data_directory = &cluster.info.nodes[node].data_dir;
            fs::remove_dir_all(data_directory)?;
            match fault {
                Fault::OldDisk(_) => fs::rename(get_snapshot_path(cluster, node), data_directory)?,
                _ => fs::create_dir(data_directory)?,
            }
        }
        Fault::ClockSkew { offset_s, .. } => {
            let environment = [
                ("LD_PRELOAD", faketime_library.display().to_string()),
                ("FAKETIME", format!("{offset_s:+}")),
                ("FAKETIME_DONT_FAKE_MONOTONIC", "1".to_owned()),
            ];
            cluster.restart_processes(&processes, &environment)?;
        }
    }
    Ok(processes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn schedule_is_reproducible_and_destroys_the_data_of_two_nodes() {
        for seed in 0..200 {
            let schedule = draw_schedule(seed, 7, Duration::from_secs(600));
            assert_eq!(schedule, draw_schedule(seed, 7, Duration::from_secs(600)));
            let nodes = schedule.iter().flat_map(|episode| &episode.faults).filter_map(|fault| match fault {
                Fault::PermanentKill(node) | Fault::OldDisk(node) | Fault::EmptyDisk(node) => Some(node),
                _ => None,
            });
            assert_eq!(nodes.collect::<BTreeSet<_>>().len(), 2, "seed {seed}");
        }
    }
}
