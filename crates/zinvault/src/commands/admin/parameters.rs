//! `zinvault parameters`. An operator's owner signs, with the weight that the operator has in finality.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use zinvault_client::AccountKey;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::proposal::{CHANGEABLE_PARAMETERS, ParameterChanges, ParameterStatus, Proposal, ProposalId};
use zinvault_ledger::records::AccountAction;

use super::action::{check_current_key, fetch_account, has_approved};
use super::{ConfigArguments, submit_action};
use crate::output::Output;
use crate::process::run_async;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the protocol version, the current parameters and the proposals to change them.
    Show(ConfigArguments),
    /// Propose new values, and approve them. They apply a notice period after two thirds of the weight approve.
    Propose {
        #[arg(required = true, value_name = "PARAMETER=VALUE", value_parser = parse_assignment)]
        changes: Vec<(String, u64)>,
        #[command(flatten)]
        voter: Voter,
    },
    /// Approve a proposal. This withdraws the operator's approval of any other open one.
    Approve {
        proposal_id: ProposalId,
        #[command(flatten)]
        voter: Voter,
    },
    /// Withdraw an approval, also during the notice period.
    Withdraw {
        proposal_id: ProposalId,
        #[command(flatten)]
        voter: Voter,
    },
}

#[derive(clap::Args)]
pub struct Voter {
    /// An operator that the configured account owns.
    #[arg(long = "operator", value_name = "OPERATOR_ID")]
    operator_id: OperatorId,
    #[command(flatten)]
    config: ConfigArguments,
}

fn parse_assignment(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').context("expected PARAMETER=VALUE")?;
    Ok((name.to_owned(), value.parse().context("expected an unsigned integer after `=`")?))
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Show(config) => print_status(&fetch_status(&config)?, output),
        Command::Propose { changes, voter } => {
            let values = BTreeMap::from_iter(changes.iter().cloned());
            ensure!(values.len() == changes.len(), "a parameter is listed twice");
            submit_vote(&voter, ParameterChanges(values), true, output)
        }
        Command::Approve { proposal_id, voter } => {
            submit_vote(&voter, fetch_changes(&voter, proposal_id)?, true, output)
        }
        Command::Withdraw { proposal_id, voter } => {
            settle_pending_approval(&voter, proposal_id)?;
            submit_vote(&voter, fetch_changes(&voter, proposal_id)?, false, output)
        }
    }
}

fn fetch_status(config: &ConfigArguments) -> Result<ParameterStatus> {
    run_async(config.run_with_client(async |client, _| Ok(client.fetch_parameters().await?)))
}

fn fetch_changes(voter: &Voter, proposal_id: ProposalId) -> Result<ParameterChanges> {
    let mut changes = fetch_status(&voter.config)?.proposals.into_iter().map(|proposal| proposal.changes);
    let found = changes.find(|changes| changes.compute_id() == proposal_id);
    found.with_context(|| format!("proposal {proposal_id} is not on the ledger: it may have expired or been applied"))
}

/// If the final state lacks the approval, waits until a pending one is either final or invalid.
fn settle_pending_approval(Voter { operator_id, config }: &Voter, proposal_id: ProposalId) -> Result<()> {
    run_async(config.run_with_client(async |client, config| {
        let key = AccountKey::from_config(config)?;
        let entry = fetch_account(client, &key).await?;
        if !has_approved(&client.fetch_parameters().await?, operator_id, proposal_id) {
            check_current_key(&key, &entry)?;
            client.consume_nonce(&key, entry.nonce).await?;
        }
        Ok(())
    }))
}

/// The ledger checks all of this too, but its refusal is certain only after many blocks.
fn check_vote(Voter { operator_id, config }: &Voter, changes: &ParameterChanges, is_approval: bool) -> Result<()> {
    run_async(config.run_with_client(async |client, config| {
        let (status, account_id) = (client.fetch_parameters().await?, AccountKey::from_config(config)?.id);
        let changed = changes.apply_to(&status.parameters)?;
        let operator = client.get_operator(*operator_id).await?;
        let operator = operator.with_context(|| format!("operator {operator_id} is not on the ledger"))?;
        ensure!(operator.owner_id == account_id, "account {account_id} does not own operator {operator_id}");
        ensure!(
            is_approval || has_approved(&status, operator_id, changes.compute_id()),
            "operator {operator_id} has not approved the proposal"
        );
        ensure!(!is_approval || changed != status.parameters, "the parameters already have these values");
        Ok(())
    }))
}

fn submit_vote(voter: &Voter, changes: ParameterChanges, is_approval: bool, output: Output) -> Result<()> {
    check_vote(voter, &changes, is_approval)?;
    let (operator_id, proposal_id) = (voter.operator_id, changes.compute_id());
    let action = if is_approval {
        AccountAction::ApproveChanges { operator_id, changes: changes.clone() }
    } else {
        AccountAction::WithdrawApproval { operator_id, proposal_id }
    };
    submit_action(&voter.config, action)?;
    let status = fetch_status(&voter.config)?;
    if let Some(proposal) = status.proposals.iter().find(|proposal| proposal.changes == changes) {
        let (document, text) = describe_proposal(proposal, status.ledger_time_ms);
        return output.print_result(&document, text);
    }
    let state = if changes.apply_to(&status.parameters)? == status.parameters { "applied" } else { "dropped" };
    ensure!(is_approval || state != "applied", "proposal {proposal_id} was applied before the approval was withdrawn");
    let document = json!({"proposal_id": proposal_id, "changes": changes, "state": state});
    output.print_result(&document, format!("Proposal {proposal_id} is {state}."))
}

fn describe_proposal(proposal: &Proposal, now_ms: u64) -> (Value, String) {
    let Proposal { changes, approver_ids, approval_ppm, expiry_ms, effective_ms } = proposal;
    let (state, event) = if effective_ms.is_some() { ("scheduled", "applies") } else { ("open", "expires") };
    let (proposal_id, remaining_s) =
        (changes.compute_id(), effective_ms.unwrap_or(*expiry_ms).saturating_sub(now_ms) / 1_000);
    let weight_share = *approval_ppm as f64 / 1e6;
    let values: Vec<_> = changes.0.iter().map(|(name, value)| format!("{name}={value}")).collect();
    let text = format!(
        "Proposal {proposal_id} is {state}: {}\n  approved by {:.1}% of the weight, of 66.7% required; {event} in {}",
        values.join(" "),
        100.0 * weight_share,
        humantime::format_duration(Duration::from_secs(remaining_s)),
    );
    let document = json!({
        "proposal_id": proposal_id, "changes": changes, "state": state, "approver_ids": approver_ids,
        "weight_share": weight_share, "remaining_s": remaining_s,
    });
    (document, text)
}

fn print_status(
    ParameterStatus { parameters, proposals, ledger_time_ms }: &ParameterStatus,
    output: Output,
) -> Result<()> {
    let protocol_version = parameters.protocol_version();
    let mut lines =
        vec![format!("Protocol version {protocol_version}. A proposal can change the parameters marked with *.")];
    lines.extend(parameters.list_descriptions().iter().map(|parameter| {
        let mark = if CHANGEABLE_PARAMETERS.contains(&parameter.name) { '*' } else { ' ' };
        format!("{mark} {:32}{}", parameter.name, parameter.value)
    }));
    let (documents, texts): (Vec<_>, Vec<_>) =
        proposals.iter().map(|it| describe_proposal(it, *ledger_time_ms)).unzip();
    lines.extend(texts);
    let document = json!({"protocol_version": protocol_version, "parameters": parameters, "proposals": documents});
    output.print_result(&document, lines.join("\n"))
}
