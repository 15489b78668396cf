//! The files that a benchmark reads.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use zinvault_ledger::ids::FileId;

use crate::cluster::Cluster;

/// Random files of one size. File `INDEX` has the path `NAME/INDEX`, in `directory` and in the account's catalog.
pub(super) struct Dataset {
    pub directory: PathBuf,
    /// A valid name for an S3 bucket.
    pub name: String,
    pub files: Vec<(FileId, Bytes)>,
}

impl Dataset {
    pub fn create(directory: &Path, file_count: usize, size: usize, seed: u64) -> Result<Self> {
        let name = format!("files-{file_count}-{size}-{seed}");
        let generate_file = |index| {
            let mut content = vec![0; size];
            blake3::Hasher::new().update(format!("{name}/{index}").as_bytes()).finalize_xof().fill(&mut content);
            (blake3::hash(&content).into(), content.into())
        };
        let files = (0..file_count).into_par_iter().map(generate_file).collect();
        Ok(Self { directory: std::path::absolute(directory)?, name, files })
    }

    pub fn count_bytes(&self) -> usize {
        self.files.iter().map(|(_, content)| content.len()).sum()
    }

    /// Writes the files and stores them, unless an earlier run has done so on this network.
    pub fn store_files(&self, cluster: &Cluster) -> Result<()> {
        let network_id = zinvault_client::Network::read_genesis_file(&cluster.genesis)?.id();
        let (tree, marker) =
            (self.directory.join(&self.name), self.directory.join(format!("{}.{network_id}", self.name)));
        if marker.exists() {
            return Ok(());
        }
        std::fs::create_dir_all(&tree)?;
        for (index, (_, content)) in self.files.iter().enumerate() {
            std::fs::write(tree.join(index.to_string()), content)?;
        }
        let receipt_directory = self.directory.join(format!("{}.receipts", self.name));
        run_command(build_client_command(cluster, "put")?.arg(tree).arg("--receipt-dir").arg(&receipt_directory))?;
        std::fs::remove_dir_all(receipt_directory)?;
        Ok(std::fs::write(marker, "")?)
    }
}

/// Builds a command of the program that the network runs.
pub(super) fn build_client_command(cluster: &Cluster, subcommand: &str) -> Result<Command> {
    let program = cluster.nodes.first().and_then(|node| node.process.command.first());
    let mut command = Command::new(program.context("the network has no node")?);
    command.arg(subcommand).arg("--config").arg(&cluster.clients.first().context("the network has no account")?.config);
    command.env("no_proxy", "*").stdout(Stdio::null());
    Ok(command)
}

pub(super) fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
