//! The faults of a local network: signals, and the files that its nodes poll.
//!
//! Each acts on the nodes of this host, so a network on several hosts needs the same command on each.

pub mod injection;
mod ledger;
pub mod repair;
mod repair_rate;
mod throttle;

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_net::faults::{PARTITION_POLL_INTERVAL, Partition};
use zinvault_node::emulated_slowness::Slowness;

use crate::Definition;
use crate::PrintResult;
use crate::cluster::{Cluster, NodeInfo};
use crate::processes::signal_if_running;
use crate::settings::Layout;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Cut the links between groups of nodes. This replaces any earlier partition.
    Partition {
        /// The directory of the network.
        #[arg(long)]
        data_dir: PathBuf,
        /// Cut only what a group sends to the groups after it.
        #[arg(long)]
        one_way: bool,
        /// Comma-separated node indices or ranges, such as 0-3,7. A node in no group reaches all.
        #[arg(required = true, num_args = 2.., value_parser = parse_group)]
        groups: Vec<BTreeSet<u32>>,
    },
    /// Restore all links.
    Heal {
        /// The directory of the network.
        #[arg(long)]
        data_dir: PathBuf,
    },
    /// End nodes with SIGKILL. Nodes on other hosts are skipped.
    Kill(NodeSelection),
    /// Stop nodes with SIGSTOP. Nodes on other hosts are skipped.
    Freeze(NodeSelection),
    /// Make the disks or links of nodes slow. This replaces their earlier slowness.
    Slow {
        #[command(flatten)]
        selection: NodeSelection,
        /// Added to every sync, in milliseconds.
        #[arg(long, default_value_t = 0)]
        sync_ms: u64,
        /// Limits the traffic with other nodes, in Mbit/s each way.
        #[arg(long)]
        link_mbit: Option<NonZeroU32>,
    },
    /// End `freeze` and `slow` for nodes.
    Resume(NodeSelection),
}

#[derive(clap::Args)]
pub struct NodeSelection {
    /// The directory of the network.
    #[arg(long)]
    data_dir: PathBuf,
    /// Comma-separated node indices or ranges, such as 0-3,7.
    #[arg(value_parser = parse_group)]
    nodes: BTreeSet<u32>,
}

fn parse_group(text: &str) -> Result<BTreeSet<u32>> {
    let mut indices = BTreeSet::new();
    for range in text.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last): (u16, u16) = (first.trim().parse()?, last.trim().parse()?);
        ensure!(first <= last, "range {range} is empty");
        indices.extend((first..=last).map(u32::from));
    }
    Ok(indices)
}

/// Runs the command.
pub fn run(command: Command, print_result: PrintResult<'_>) -> Result<()> {
    match command {
        Command::Partition { data_dir, one_way, groups } => {
            set_partition(&data_dir, Partition { groups, is_one_way: one_way }, print_result)
        }
        Command::Heal { data_dir } => set_partition(&data_dir, Partition::default(), print_result),
        Command::Kill(selection) => {
            selection.change_nodes("killed", print_result, |node| signal_if_running(&node.process, Signal::KILL))
        }
        Command::Freeze(selection) => {
            selection.change_nodes("frozen", print_result, |node| signal_if_running(&node.process, Signal::STOP))
        }
        Command::Slow { selection, sync_ms, link_mbit } => {
            let link_bytes_per_second = link_mbit.map(|mbit| u64::from(mbit.get()) * 1_000_000 / 8);
            let slowness = Slowness { sync_delay_ms: sync_ms, link_bytes_per_second };
            selection
                .change_nodes("slowed", print_result, |node| write_slowness(&selection.data_dir, node.index, slowness))
        }
        Command::Resume(selection) => selection.change_nodes("resumed", print_result, |node| {
            write_slowness(&selection.data_dir, node.index, Slowness::default())?;
            signal_if_running(&node.process, Signal::CONT)
        }),
    }
}

fn check_node_index(index: u32, node_count: usize) -> Result<()> {
    ensure!((index as usize) < node_count, "node index {index} is not below the node count {node_count}");
    Ok(())
}

impl NodeSelection {
    /// Changes the selected nodes of this host. A node that has exited is an error, but the others are changed first.
    fn change_nodes(
        &self,
        result_key: &str,
        print_result: PrintResult<'_>,
        change_node: impl Fn(&NodeInfo) -> Result<()>,
    ) -> Result<()> {
        let cluster = Cluster::read_file(&Layout::new(&self.data_dir)?.cluster_file())?;
        self.nodes.iter().try_for_each(|&index| check_node_index(index, cluster.nodes.len()))?;
        let nodes =
            self.nodes.iter().map(|&index| &cluster.nodes[index as usize]).filter(|node| node.process.is_local());
        let results: Vec<_> = nodes.map(|node| change_node(node).map(|()| node.index)).collect();
        let indices = results.into_iter().collect::<Result<Vec<_>>>()?;
        print_result(serde_json::json!({ result_key: indices }), format!("Nodes {indices:?} are {result_key}."))
    }
}

fn write_slowness(directory: &Path, node_index: usize, slowness: Slowness) -> Result<()> {
    replace_file(&Slowness::get_path(directory, node_index), &serde_json::to_vec(&slowness)?, DEFAULT_MODE)
        .with_context(|| format!("cannot write the slowness file of node {node_index}"))
}

fn write_partition(directory: &Path, partition: &Partition) -> Result<()> {
    replace_file(&Layout::new(directory)?.partition_file(), &serde_json::to_vec(partition)?, DEFAULT_MODE)
        .context("cannot write the partition file")
}

/// Returns once every running node has had time to apply the change.
fn set_partition(data_dir: &Path, partition: Partition, print_result: PrintResult<'_>) -> Result<()> {
    let layout = Layout::new(data_dir)?;
    let definition = Definition::read_file(&layout)?;
    let node_count =
        definition.with_context(|| format!("{} holds no network", data_dir.display()))?.cluster.nodes.len();
    let mut seen_indices = BTreeSet::new();
    for &index in partition.groups.iter().flatten() {
        check_node_index(index, node_count)?;
        ensure!(seen_indices.insert(index), "node index {index} is in two groups");
    }
    write_partition(data_dir, &partition)?;
    std::thread::sleep(3 * PARTITION_POLL_INTERVAL);
    let text =
        if partition.groups.is_empty() { "All links are restored." } else { "The links between the groups are cut." };
    print_result(serde_json::json!(partition), text.to_owned())
}
