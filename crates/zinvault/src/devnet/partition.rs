//! `zinvault devnet partition` and `heal`, which rewrite the file that the nodes poll.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_net::faults::{PARTITION_POLL_INTERVAL, Partition};

use super::Definition;
use super::settings::Layout;
use crate::output::Output;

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
        /// Comma-separated node indices. A node in no group reaches all.
        #[arg(required = true, num_args = 2.., value_parser = parse_group)]
        groups: Vec<BTreeSet<u32>>,
    },
    /// Restore all links.
    Heal {
        /// The directory of the network.
        #[arg(long)]
        data_dir: PathBuf,
    },
}

fn parse_group(text: &str) -> Result<BTreeSet<u32>, std::num::ParseIntError> {
    text.split(',').map(|index| index.trim().parse()).collect()
}

/// Returns once every running node has had time to apply the change.
pub fn run(command: Command, output: Output) -> Result<()> {
    let (data_dir, partition) = match command {
        Command::Partition { data_dir, one_way, groups } => (data_dir, Partition { groups, is_one_way: one_way }),
        Command::Heal { data_dir } => (data_dir, Partition::default()),
    };
    let layout = Layout::new(&data_dir)?;
    let definition = Definition::read_file(&layout)?;
    let node_count =
        definition.with_context(|| format!("{} holds no network", data_dir.display()))?.cluster.nodes.len();
    let mut seen_indices = BTreeSet::new();
    for &index in partition.groups.iter().flatten() {
        ensure!((index as usize) < node_count, "node index {index} is not below the node count {node_count}");
        ensure!(seen_indices.insert(index), "node index {index} is in two groups");
    }
    replace_file(&layout.partition_file(), &serde_json::to_vec(&partition)?, DEFAULT_MODE)
        .context("cannot write the partition file")?;
    std::thread::sleep(3 * PARTITION_POLL_INTERVAL);
    let text =
        if partition.groups.is_empty() { "All links are restored." } else { "The links between the groups are cut." };
    output.print_result(&partition, text)
}
