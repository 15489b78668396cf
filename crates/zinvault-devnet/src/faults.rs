//! `zinvault devnet partition` and `heal`, which rewrite the file that the nodes poll, and `kill`.
//!
//! Each acts on the nodes of this host, so a network on several hosts needs the same command on each.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_net::faults::{PARTITION_POLL_INTERVAL, Partition};

use crate::Definition;
use crate::PrintResult;
use crate::cluster::Cluster;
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
    Kill {
        /// The directory of the network.
        #[arg(long)]
        data_dir: PathBuf,
        /// Comma-separated node indices or ranges, such as 0-3,7.
        #[arg(value_parser = parse_group)]
        nodes: BTreeSet<u32>,
    },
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
        Command::Kill { data_dir, nodes } => kill_nodes(&data_dir, &nodes, print_result),
    }
}

fn check_node_index(index: u32, node_count: usize) -> Result<()> {
    ensure!((index as usize) < node_count, "node index {index} is not below the node count {node_count}");
    Ok(())
}

/// A node that has already exited is an error, but the others are killed first.
fn kill_nodes(data_dir: &Path, indices: &BTreeSet<u32>, print_result: PrintResult<'_>) -> Result<()> {
    let cluster = Cluster::read_file(&Layout::new(data_dir)?.cluster_file())?;
    indices.iter().try_for_each(|&index| check_node_index(index, cluster.nodes.len()))?;
    let nodes = indices.iter().map(|&index| &cluster.nodes[index as usize]).filter(|node| node.process.is_local());
    let results: Vec<_> =
        nodes.map(|node| signal_if_running(&node.process, Signal::KILL).map(|()| node.index)).collect();
    let killed_indices = results.into_iter().collect::<Result<Vec<_>>>()?;
    print_result(serde_json::json!({ "killed": killed_indices }), format!("Killed nodes {killed_indices:?}."))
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
    replace_file(&layout.partition_file(), &serde_json::to_vec(&partition)?, DEFAULT_MODE)
        .context("cannot write the partition file")?;
    std::thread::sleep(3 * PARTITION_POLL_INTERVAL);
    let text =
        if partition.groups.is_empty() { "All links are restored." } else { "The links between the groups are cut." };
    print_result(serde_json::json!(partition), text.to_owned())
}
