//! Times `restore` and `get`, also behind a slow downlink.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::dataset::{build_client_command, run_command};
use super::slow_link::SlowLink;
use super::{Dataset, round_figure};
use crate::cluster::Cluster;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// Sends the command's traffic through a proxy that limits the rate toward it.
    #[arg(long, value_name = "RATE")]
    downlink_mbit: Option<f64>,
    /// The directory in which the output is written and then deleted [default: --directory].
    #[arg(long, value_name = "DIR")]
    output_parent: Option<PathBuf>,
}

impl Arguments {
    fn create_output_directory(&self, dataset: &Dataset) -> Result<tempfile::TempDir> {
        Ok(tempfile::tempdir_in(self.output_parent.as_ref().unwrap_or(&dataset.directory))?)
    }

    /// Runs `command`, which downloads `file_count` files with `byte_count` bytes in all.
    async fn time_command(
        &self,
        cluster: &Cluster,
        mut command: Command,
        file_count: usize,
        byte_count: usize,
    ) -> Result<Value> {
        let link = self.downlink_mbit.map(|mbit| SlowLink::start(cluster, mbit * 125_000.0)).transpose()?;
        if let Some(link) = &link {
            command.env("http_proxy", &link.url).env_remove("no_proxy").env_remove("NO_PROXY").env_remove("HTTP_PROXY");
        }
        let start_time = Instant::now();
        tokio::task::spawn_blocking(move || run_command(&mut command)).await??;
        let (seconds, byte_count) = (start_time.elapsed().as_secs_f64(), byte_count as f64);
        let mut result = json!({
            "seconds": round_figure(seconds),
            "files_per_second": round_figure(file_count as f64 / seconds),
            "mb_per_second": round_figure(byte_count / 1e6 / seconds),
        });
        if let Some(link) = link {
            result["received_per_byte"] = round_figure(link.count_received_bytes() as f64 / byte_count).into();
            result["link_share"] = round_figure(byte_count / seconds / link.bytes_per_second).into();
        }
        Ok(result)
    }
}

fn check_file(path: &Path, expected: &[u8]) -> Result<()> {
    ensure!(std::fs::read(path)? == expected, "{} has wrong bytes", path.display());
    Ok(())
}

pub(super) async fn measure_restore(cluster: &Cluster, dataset: &Dataset, arguments: Arguments) -> Result<Value> {
    let (output, mut command) =
        (arguments.create_output_directory(dataset)?, build_client_command(cluster, "restore")?);
    let receipt_directory = output.path().join("receipts");
    command.arg(&dataset.name).arg("--output").arg(output.path()).arg("--receipt-dir").arg(&receipt_directory);
    let result = arguments.time_command(cluster, command, dataset.files.len(), dataset.count_bytes()).await?;
    for (index, (_, content)) in dataset.files.iter().enumerate() {
        check_file(&output.path().join(format!("{}/{index}", dataset.name)), content)?;
    }
    ensure!(receipt_directory.read_dir()?.count() >= dataset.files.len(), "some files have no receipt");
    Ok(result)
}

pub(super) async fn measure_get(cluster: &Cluster, dataset: &Dataset, arguments: Arguments) -> Result<Value> {
    let (output, mut command) = (arguments.create_output_directory(dataset)?, build_client_command(cluster, "get")?);
    let ((file_id, content), path) = (&dataset.files[0], output.path().join("file"));
    command.arg(file_id.to_string()).arg("--output").arg(&path);
    let result = arguments.time_command(cluster, command, 1, content.len()).await?;
    check_file(&path, content).map(|()| result)
}
