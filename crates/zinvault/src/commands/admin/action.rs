//! Submits an account's record so that it takes effect exactly once, however often its command is repeated.

use anyhow::{Result, bail, ensure};
use zinvault_client::{AccountKey, AccountStatus, Client};
use zinvault_ledger::account::Account;
use zinvault_ledger::crypto::verify_signatures;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::{AccountId, Credits, OperatorId};
use zinvault_ledger::operator::{Membership, Operator};
use zinvault_ledger::proposal::{ParameterStatus, ProposalId};
use zinvault_ledger::records::AccountAction;
use zinvault_ledger::state::TransferKind;

use super::ConfigArguments;
use super::unlisted_withdrawal::UnlistedWithdrawal;
use crate::process::run_async;

/// The account after an action.
#[derive(serde::Serialize)]
pub struct ActionResult {
    #[serde(flatten)]
    pub account: AccountStatus,
    /// Whether the action had taken effect before the command began.
    pub already_applied: bool,
}

/// Signs `action` with the configured account's key unless it is in effect already, and waits until it is final.
pub fn submit_action(config: &ConfigArguments, action: AccountAction) -> Result<ActionResult> {
    submit_built_action(config, |_| (), async |_| Ok(action.clone()))
}

/// Like [`submit_action`], for an action that depends on the state. `build_action` runs after each read of the nonce,
/// so no other record of the account lies between what it has read and the action.
pub fn submit_built_action(
    config: &ConfigArguments,
    configure_client: impl Fn(&Client),
    build_action: impl AsyncFn(&Client) -> Result<AccountAction>,
) -> Result<ActionResult> {
    run_async(config.run_with_client(async |client, config| {
        configure_client(client);
        let key = AccountKey::from_config(config)?;
        let (mut already_applied, mut has_used_nonce, mut unlisted) = (true, false, None);
        loop {
            let entry = fetch_account(client, &key).await?;
            let action = build_action(client).await?;
            let mut is_applied = has_effect(client, key.id, &action).await?;
            if let AccountAction::Withdraw { amount, reference } = &action
                && !is_applied
            {
                let load = || UnlistedWithdrawal::load(client, config.data_dir.as_deref(), key.id, reference);
                let unlisted = match &mut unlisted {
                    Some(unlisted) => unlisted,
                    None => unlisted.insert(load()?),
                };
                is_applied = unlisted.is_applied(client, *amount, entry.nonce).await?
                    || already_applied && unlisted.is_in_recent_blocks(client, *amount, entry.nonce).await?;
            }
            // A killed command's pending record could revert the effect.
            let is_reversible = !matches!(action, AccountAction::Withdraw { .. } | AccountAction::ExitOperator { .. });
            if !std::mem::replace(&mut has_used_nonce, true) && is_applied && is_reversible {
                check_current_key(&key, &entry)?;
                client.consume_nonce(&key, entry.nonce).await?;
                continue;
            }
            if is_applied {
                return Ok(ActionResult { account: client.get_account(key.id).await?, already_applied });
            }
            check_action(client, &key, &entry, &action).await?;
            tracing::info!("waiting until the record is final");
            client.submit_account_action(&key, entry.nonce, action).await?;
            already_applied = false;
        }
    }))
}

/// Reads the account of `key`, which must exist.
pub async fn fetch_account(client: &Client, key: &AccountKey) -> Result<Account> {
    Ok(client.check_account_id(key).await?.ok_or(BatchError::UnknownAccount { account_id: key.id })?)
}

pub fn check_current_key(key: &AccountKey, entry: &Account) -> Result<()> {
    ensure!(
        entry.key == key.keyring.public_key(),
        "key_file is not the current key of account {}, which is {}",
        key.id,
        entry.key
    );
    Ok(())
}

/// Returns whether the final state shows the effect of `action`. A used nonce does not, since any record may use it.
async fn has_effect(client: &Client, account_id: AccountId, action: &AccountAction) -> Result<bool> {
    let operator = fetch_own_operator(client, account_id, action).await?;
    Ok(match action {
        AccountAction::Withdraw { amount, reference } => {
            let transfers = client.list_transfers(account_id).await?;
            let Some(earlier) =
                transfers.iter().find(|it| it.kind == TransferKind::Withdrawal && it.reference == *reference)
            else {
                return Ok(false);
            };
            ensure!(earlier.amount == *amount, BatchError::ReferenceUsed { height: earlier.height });
            true
        }
        AccountAction::RegisterOperator { profile, .. } | AccountAction::UpdateOperator { profile, .. } => {
            operator.is_some_and(|operator| operator.membership == Membership::Active && operator.profile == *profile)
        }
        AccountAction::RegisterDeclaredOperator { profile, declaration, .. }
        | AccountAction::UpdateDeclaredOperator { profile, declaration, .. } => operator.is_some_and(|operator| {
            operator.membership == Membership::Active
                && operator.profile == *profile
                && operator.declaration == *declaration
        }),
        AccountAction::RotateOperatorKeys { keys, .. } => operator.is_some_and(|operator| operator.keys == keys.keys),
        AccountAction::ExitOperator { .. } => {
            operator.is_some_and(|operator| operator.membership != Membership::Active)
        }
        AccountAction::ApproveChanges { operator_id, changes } => {
            let status = client.fetch_parameters().await?;
            has_approved(&status, operator_id, changes.compute_id())
                || changes.apply_to(&status.parameters)? == status.parameters
        }
        AccountAction::WithdrawApproval { operator_id, proposal_id } => {
            !has_approved(&client.fetch_parameters().await?, operator_id, *proposal_id)
        }
        _ => bail!("the state does not show the effect of {action:?}"),
    })
}

pub fn has_approved(status: &ParameterStatus, operator_id: &OperatorId, proposal_id: ProposalId) -> bool {
    status.proposals.iter().any(|it| it.approver_ids.contains(operator_id) && it.changes.compute_id() == proposal_id)
}

/// Fails at once where the ledger would refuse `action`. A refusal by nodes counts only after many blocks.
async fn check_action(client: &Client, key: &AccountKey, entry: &Account, action: &AccountAction) -> Result<()> {
    check_current_key(key, entry)?;
    if let AccountAction::RegisterDeclaredOperator { .. } | AccountAction::UpdateDeclaredOperator { .. } = action {
        let parameters = client.fetch_parameters().await?.parameters;
        ensure!(
            parameters.rules().spreads_copies,
            "the network runs protocol version {}, in which an operator has no name, site or region",
            parameters.protocol_version()
        );
    }
    if let AccountAction::RegisterOperator { keys, .. }
    | AccountAction::RegisterDeclaredOperator { keys, .. }
    | AccountAction::RotateOperatorKeys { keys, .. } = action
    {
        ensure!(
            verify_signatures(&[keys.to_check(&client.network().id(), &key.id)]),
            "the description is not for account {} on this network; pass that account's first key as --owner-key",
            key.id
        );
    }
    let compute_bond = |capacity_bytes| client.network().parameters().compute_bond(capacity_bytes);
    let required: Credits = match (action, fetch_own_operator(client, key.id, action).await?) {
        (AccountAction::RotateOperatorKeys { .. }, Some(operator)) if operator.membership == Membership::Draining => 0,
        (_, Some(operator)) if operator.membership != Membership::Active => {
            bail!(BatchError::OperatorLeaving { operator_id: operator.id })
        }
        (AccountAction::RegisterOperator { .. } | AccountAction::RegisterDeclaredOperator { .. }, Some(operator)) => {
            bail!(BatchError::KeyInUse { operator_id: operator.id })
        }
        (
            AccountAction::RegisterOperator { profile, .. } | AccountAction::RegisterDeclaredOperator { profile, .. },
            None,
        ) => compute_bond(profile.capacity_bytes),
        (
            AccountAction::UpdateOperator { profile, .. } | AccountAction::UpdateDeclaredOperator { profile, .. },
            Some(operator),
        ) if profile.capacity_bytes > operator.profile.capacity_bytes => {
            compute_bond(profile.capacity_bytes).saturating_sub(operator.bond)
        }
        (AccountAction::Withdraw { amount, .. }, _) => *amount,
        _ => 0,
    };
    ensure!(required <= entry.balance, BatchError::InsufficientCredits { available: entry.balance, required });
    Ok(())
}

/// Reads the operator that `action` names. It fails if another account owns it, or if it must exist and does not.
async fn fetch_own_operator(
    client: &Client,
    account_id: AccountId,
    action: &AccountAction,
) -> Result<Option<Operator>> {
    let (operator_id, must_exist) = match *action {
        AccountAction::RegisterOperator { keys, .. } | AccountAction::RegisterDeclaredOperator { keys, .. } => {
            (OperatorId::from_first_key(&keys.keys.signing_key), false)
        }
        AccountAction::UpdateOperator { operator_id, .. }
        | AccountAction::UpdateDeclaredOperator { operator_id, .. }
        | AccountAction::RotateOperatorKeys { operator_id, .. }
        | AccountAction::ExitOperator { operator_id } => (operator_id, true),
        _ => return Ok(None),
    };
    match client.get_operator(operator_id).await? {
        None if must_exist => bail!(BatchError::UnknownOperator { operator_id }),
        Some(operator) if operator.owner_id != account_id => bail!(BatchError::NotOwner { account_id, operator_id }),
        operator => Ok(operator),
    }
}
