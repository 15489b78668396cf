//! `zinvault operator maintenance`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use zinvault_client::{AccountKey, Client};
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::maintenance::MaintenanceError;
use zinvault_ledger::operator::Membership;
use zinvault_ledger::records::AccountAction;

use super::super::action::{check_current_key, fetch_account};
use super::status::Roster;
use super::{OwnTarget, get_registered_operator};
use crate::output::Output;

/// Refusals in a row that the operators' entries do not explain.
const MAX_REFUSAL_COUNT: u32 = 3;
/// The time between attempts while other operators prevent the window.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: OwnTarget,
    /// How long the node may be down once the command has returned, such as `10m`. At most two hours in production.
    #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration, required_unless_present = "end")]
    duration: Option<Duration>,
    /// End the maintenance of a node that has not been restarted. A restarted node ends it by itself.
    #[arg(long, conflicts_with = "duration")]
    end: bool,
    /// Fail instead of waiting while other operators are in maintenance or being repaired.
    #[arg(long, conflicts_with = "end")]
    no_wait: bool,
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    let operation = arguments.target.config.run_with_client(async |client, config| {
        let (key, operator_id) = (AccountKey::from_config(config)?, arguments.target.resolve_id(client, config).await?);
        let operator = get_registered_operator(client, operator_id).await?;
        ensure!(operator.owner_id == key.id, BatchError::NotOwner { account_id: key.id, operator_id });
        ensure!(operator.membership == Membership::Active, BatchError::OperatorLeaving { operator_id });
        check_current_key(&key, &fetch_account(client, &key).await?)?;
        client.wait_until_state_is_visible().await;
        let Some(duration) = arguments.duration else {
            let roster = end_window(client, &key, operator_id).await?;
            return roster.print_status(roster.get_operator(operator_id)?, output);
        };
        let duration_ms = duration.as_millis().try_into().unwrap_or(u64::MAX);
        let is_new = start_window(client, &key, operator_id, duration_ms, !arguments.no_wait).await?;
        let roster = wait_for_handover(client, operator_id).await?;
        let operator = roster.get_operator(operator_id)?;
        let remaining_s = roster.get_remaining_maintenance_s(operator).unwrap_or(0);
        // A repeated command must not make its caller rely on more time than there is.
        ensure!(
            is_new || operator.maintenance.is_some_and(|it| it.duration_ms >= duration_ms) && remaining_s > 0,
            "the operator is already in a maintenance that ends in {remaining_s} s and cannot be extended; end it with --end"
        );
        match output.is_json() {
            true => roster.print_status(operator, output),
            false => output.print_result(&(), format!("The node may stop now, and must start within {remaining_s} s.")),
        }
    });
    operation.await
}

async fn submit_action(client: &Client, key: &AccountKey, action: AccountAction) -> Result<()> {
    client.submit_account_action(key, fetch_account(client, key).await?.nonce, action).await?;
    Ok(())
}

/// Returns once the final state has a window, and whether this call has started it.
async fn start_window(
    client: &Client,
    key: &AccountKey,
    operator_id: OperatorId,
    duration_ms: u64,
    may_wait: bool,
) -> Result<bool> {
    let (mut has_submitted, mut refusal_count, mut reported_error) = (false, 0, None);
    loop {
        let roster = Roster::fetch(client).await?;
        let (operator, parameters) = (roster.get_operator(operator_id)?, &roster.parameters);
        let version = parameters.protocol_version();
        ensure!(
            parameters.rules().has_maintenance,
            "the network runs protocol version {version}, which has no maintenance"
        );
        let error =
            match operator.check_maintenance(duration_ms, roster.list_voters(), parameters, roster.ledger_time_ms) {
                Err(MaintenanceError::AlreadyStarted) => return Ok(has_submitted),
                Err(error) => error,
                Ok(()) => {
                    has_submitted = true;
                    // Another operator may have been admitted since the last final block.
                    let result =
                        submit_action(client, key, AccountAction::StartMaintenance { operator_id, duration_ms }).await;
                    refusal_count += 1;
                    if result.is_err() && refusal_count >= MAX_REFUSAL_COUNT {
                        return result.map(|()| false);
                    }
                    continue;
                }
            };
        let is_transient = match error {
            MaintenanceError::WeightLimit { .. } | MaintenanceError::RepairRunning { .. } => may_wait,
            // A running node answers within a few blocks, and any other is suspended.
            MaintenanceError::OperatorSilent => !operator.is_suspended,
            _ => false,
        };
        ensure!(is_transient, error);
        if reported_error.replace(std::mem::discriminant(&error)) != Some(std::mem::discriminant(&error)) {
            tracing::info!("waiting, because {error}");
        }
        refusal_count = 0;
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn wait_for_handover(client: &Client, operator_id: OperatorId) -> Result<Roster> {
    tracing::info!("waiting until no upload depends on the node, and each of its volumes has two other live copies");
    loop {
        match get_registered_operator(client, operator_id).await?.maintenance {
            Some(window) if window.ready_ms.is_some() => {
                let roster = Roster::fetch(client).await?;
                if roster.get_remaining_maintenance_s(roster.get_operator(operator_id)?).is_some() {
                    return Ok(roster);
                }
            }
            Some(_) => {}
            None => bail!(
                "the maintenance has ended before its handover, because the node was restarted or some volume did not \
                 get two other live copies in time; keep the node running"
            ),
        }
        client.wait_for_final_block().await;
    }
}

async fn end_window(client: &Client, key: &AccountKey, operator_id: OperatorId) -> Result<Roster> {
    loop {
        let roster = Roster::fetch(client).await?;
        let operator = roster.get_operator(operator_id)?;
        if operator.maintenance.is_none() {
            return Ok(roster);
        }
        ensure!(!operator.is_suspended, "the node is down, and starting it ends the maintenance");
        if operator.must_resume() {
            client.wait_for_final_block().await;
        } else if let Err(error) = submit_action(client, key, AccountAction::EndMaintenance { operator_id }).await {
            // The node may have ended it first.
            ensure!(get_registered_operator(client, operator_id).await?.maintenance.is_none(), error);
        }
    }
}
