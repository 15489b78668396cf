//! `zinvault status` and `zinvault checkpoint`.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use zinvault_client::{Availability, FileStatus, NetworkStatus, ReplicaStatus, write_checkpoint};
use zinvault_ledger::ids::REPLICA_COUNT;
use zinvault_ledger::standby::{Protection, ProtectionCounts};
use zinvault_ledger::state::{REPAIR_TARGET_SECONDS, RepairCapacity};

use super::report::{describe_path, format_path, merge_fields};
use super::selection::Selection;
use super::session::ConfigArguments;
use crate::output::{Output, format_declaration};

/// Each holds a segment.
const MAX_CONCURRENT_FILES: usize = 64;

#[derive(clap::Args)]
pub struct StatusArguments {
    /// Show this file, or each file of this directory of the catalog, instead of the network.
    #[arg(value_name = "FILE_ID_OR_PATH")]
    source: Option<OsString>,
    #[command(flatten)]
    config: ConfigArguments,
}

pub async fn show_status(arguments: StatusArguments, output: Output) -> Result<()> {
    let operation = arguments.config.run_with_client(async |client, config| match &arguments.source {
        Some(source) => {
            let describe_file = async |file_id| {
                let status = client.get_deal_status(&client.find_status_deal(file_id).await?).await?;
                Ok((json!(status), format_file_status(&status)))
            };
            Selection::resolve(client, config, source)
                .await?
                .print_results(output, MAX_CONCURRENT_FILES, describe_file)
                .await
        }
        None => {
            let status = client.get_network_status().await?;
            output.print_result(&status, format_network_status(&status))
        }
    });
    operation.await
}

fn format_file_status(status: &FileStatus) -> String {
    let state = match status.availability {
        None => "pending".into(),
        Some(Availability::Available) => "saved".into(),
        Some(Availability::Unreachable) => "unreachable (it has a receipt, but no holder answers)".into(),
        Some(Availability::Withheld) => "withheld (`zinvault history` shows why)".into(),
        Some(Availability::Expired) => format!("expired at {}", status.expires_at.as_deref().unwrap_or_default()),
    };
    let (file_id, size, replica_count) = (status.file_id, status.size, status.replicas.len());
    let summary = format!("{file_id}: {state}, {size} bytes, {replica_count} of {REPLICA_COUNT} sealed copies");
    let protection = match status.protection {
        Some(Protection::Parity) => ", covered by parity",
        Some(Protection::Standbys) => ", covered by standbys",
        Some(Protection::None) => ", covered by neither standbys nor parity",
        None => "",
    };
    let holders = status.replicas.iter().map(|replica| format_copy("operator", replica));
    let standbys = status.standbys.iter().map(|standby| format_copy("standby", standby));
    let owner_ids = Vec::from_iter(status.replicas.iter().map(|replica| replica.owner_id));
    let has_shared_owner = (1..owner_ids.len()).any(|index| owner_ids[..index].contains(&owner_ids[index]));
    let warning = has_shared_owner.then(|| "\n  warning: some of the holders have the same owner".to_owned());
    let omission =
        status.may_be_renewed.then(|| "\n  warning: a renewal may be missing, since the search failed".into());
    std::iter::once(summary + protection).chain(holders).chain(standbys).chain(warning).chain(omission).collect()
}

fn format_copy(role: &str, copy: &ReplicaStatus) -> String {
    format!("\n  {role:8} {}{}", copy.operator_id, format_declaration(&copy.declaration))
}

fn format_network_status(status: &NetworkStatus) -> String {
    let NetworkStatus { network_id, tip_height, finalized_height, voter_count, synced_voter_count, .. } = status;
    let receipts = status.pause_reason.as_ref().map_or("being issued".into(), |reason| format!("paused: {reason}"));
    let describe_counts = |ProtectionCounts { parity, standbys, none }| {
        format!("\nvolumes    {parity} covered by parity, {standbys} by standbys, {none} by neither")
    };
    let volumes = status.volumes_by_protection.map(describe_counts).unwrap_or_default();
    let repair = status.repair_capacity.map(format_repair_capacity).unwrap_or_default();
    let size_limit = match voter_count.saturating_sub(REPLICA_COUNT) {
        0 => " (too few for standbys or parity)",
        1 => " (too few for a second standby or parity)",
        2 => " (too few for parity)",
        _ => "",
    };
    format!(
        "network    {network_id}\n\
         blocks     tip {tip_height}, final {finalized_height}\n\
         operators  {synced_voter_count} of {voter_count} voters are reachable and up to date{size_limit}\n\
         receipts   {receipts}{volumes}{repair}"
    )
}

fn format_repair_capacity(capacity: RepairCapacity) -> String {
    let [minutes, target_minutes] =
        [capacity.repair_seconds, REPAIR_TARGET_SECONDS].map(|seconds| seconds.div_ceil(60));
    let [stored_gb, room_gb] = [capacity.stored_bytes, capacity.get_room_bytes()].map(|bytes| bytes as f64 / 1e9);
    let warning = capacity.find_warning().map(|warning| format!("\nwarning    {warning}")).unwrap_or_default();
    format!(
        "\nrepair     about {minutes} minutes after the loss of a tenth of the operators, at their tested or declared rates\n\
         room       {stored_gb:.1} GB stored; {room_gb:.1} GB more can be repaired in {target_minutes} minutes{warning}"
    )
}

#[derive(clap::Args)]
pub struct CheckpointArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// The checkpoint file to write.
    #[arg(long, short, value_name = "PATH")]
    output: PathBuf,
}

pub async fn save_checkpoint(arguments: CheckpointArguments, output: Output) -> Result<()> {
    let CheckpointArguments { config, output: path } = arguments;
    let checkpoint = config.run_with_client(async |client, _| Ok(client.fetch_checkpoint().await?)).await?;
    write_checkpoint(&path, &checkpoint).with_context(|| format!("cannot write {}", format_path(&path)))?;
    let block = checkpoint.block;
    let fields = merge_fields(describe_path(&path), json!({"block_height": block.height, "block_hash": block.hash}));
    output
        .print_result(&fields, format_args!("wrote the checkpoint of block {} to {}", block.height, format_path(&path)))
}
