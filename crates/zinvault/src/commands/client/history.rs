//! `zinvault history`.

use std::ffi::OsString;

use anyhow::Result;
use serde_json::json;
use zinvault_client::{FileHistory, HistoryDeal};
use zinvault_ledger::history::HistoryGap;
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::standby::StandbyStatus;

use super::selection::Selection;
use super::session::{ConfigArguments, open_optional_catalog};
use crate::output::Output;

const MAX_CONCURRENT_FILES: usize = 32;

/// Selects saved files and their deals.
#[derive(clap::Args)]
pub struct DealArguments {
    /// The file's BLAKE3 hash in hexadecimal, or a file or directory in the account's catalog. `.` is all of it.
    #[arg(value_name = "FILE_ID_OR_PATH")]
    pub source: OsString,
    /// Use only this account's deals [default: those of all accounts].
    #[arg(long, value_name = "ACCOUNT_ID")]
    pub account: Option<AccountId>,
    #[command(flatten)]
    pub config: ConfigArguments,
}

pub async fn show_history(arguments: DealArguments, output: Output) -> Result<()> {
    let DealArguments { source, account, config } = arguments;
    let operation = config.run_with_client(async |client, config| {
        // It has the first receipt of a renewed file.
        open_optional_catalog(client, config)?;
        let describe_file = async |file_id| {
            let history = client.get_file_history(file_id, account).await?;
            Ok((json!(history), format_history(&history)))
        };
        Selection::resolve(client, config, &source)
            .await?
            .print_results(output, MAX_CONCURRENT_FILES, describe_file)
            .await
    });
    operation.await
}

fn format_history(history: &FileHistory) -> String {
    let describe_deal = |HistoryDeal { account_id, price, height, recorded_at, expires_at, .. }: &HistoryDeal| {
        (
            *height,
            format!("account {account_id:.12} paid {price} credits ({recorded_at}) for a term until {expires_at}"),
        )
    };
    let mut rows: Vec<_> = history.deals.iter().map(describe_deal).collect();
    rows.extend(
        history.seals.map(|seal| (seal.height, format!("operator {:.12} recorded its sealed copy", seal.operator_id))),
    );
    for event in &history.events {
        rows.push((event.height, format!("{} ({})", describe_outcome(&event.outcome), event.recorded_at)));
    }
    for HistoryGap { first_height, last_height, missing_count } in &history.gaps {
        let text = format!(
            "GAP: no reachable node has {missing_count} of the events in blocks {first_height} to {last_height}"
        );
        rows.push((history.deal.height.max(*first_height), text));
    }
    rows.extend(history.orders.iter().map(|order| (order.height, order.to_string())));
    rows.sort_by_key(|(height, _)| *height);
    let FileHistory { file_id, volume_id, deal: HistoryDeal { size, recorded_at, .. }, .. } = history;
    let title = format!("{file_id}: {size} bytes in volume {volume_id}, first recorded at {recorded_at}");
    let verdict = match history.counted_from_height {
        _ if history.is_complete => "The ledger proves that no event is missing.".to_owned(),
        _ if !history.omissions.is_empty() => format!("The history is incomplete: {}.", history.omissions.join("; ")),
        _ if !history.gaps.is_empty() => "The history is incomplete.".to_owned(),
        Some(height) => format!("No event is missing from block {height} on. The ledger did not count earlier ones."),
        None => "This network's protocol version cannot prove that no event is missing.".to_owned(),
    };
    let rows: String = rows.iter().map(|(height, text)| format!("  block {height:>8}  {text}\n")).collect();
    format!("{title}\n{rows}{verdict}")
}

fn describe_outcome(outcome: &Outcome) -> String {
    let (operator_id, text) = match outcome {
        Outcome::AuditOpened { operator_id, demander: None, .. } => (operator_id, "was given a scheduled audit"),
        Outcome::AuditOpened { operator_id, .. } => (operator_id, "received an audit demand"),
        Outcome::AuditPassed { operator_id, .. } => (operator_id, "passed an audit"),
        Outcome::AuditFailed { operator_id, .. } => (operator_id, "failed an audit"),
        Outcome::FraudProven { operator_id, .. } => (operator_id, "was proven to have recorded a bad chunk"),
        Outcome::CopySuspended { operator_id, .. } => (operator_id, "had its copy suspended"),
        Outcome::CopyReinstated { operator_id, .. } => (operator_id, "had its copy reinstated"),
        Outcome::RepairAssigned { operator_id, .. } => (operator_id, "was assigned a repair"),
        Outcome::RepairCancelled { operator_id, .. } => (operator_id, "had its repair cancelled"),
        Outcome::RepairCompleted { operator_id, replaced_id, .. } => {
            (operator_id, &*format!("sealed a new copy and replaced {replaced_id:.12}"))
        }
        Outcome::StandbyStarted { operator_id, .. } => (operator_id, "recorded a standby copy"),
        Outcome::StandbyChanged { operator_id, status, .. } => match status {
            StandbyStatus::Active => (operator_id, "counts as a standby again"),
            StandbyStatus::Lapsed => (operator_id, "was late or unavailable as a standby"),
            StandbyStatus::Dismissed => (operator_id, "failed the holders' checks of its standby copy"),
        },
        Outcome::StandbyEnded { operator_id, .. } => (operator_id, "is no longer a standby"),
        Outcome::ParityStarted { group_id, .. } => return format!("parity group {group_id} covers the volume"),
        Outcome::ParityLapsed { group_id, .. } => {
            return format!("parity group {group_id} no longer protects it fully");
        }
        other => return format!("{other:?}"),
    };
    format!("operator {operator_id:.12} {text}")
}
