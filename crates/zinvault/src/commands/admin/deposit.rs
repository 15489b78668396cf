//! `zinvault deposit`. Each treasurer signs offline, and anyone submits the signatures.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use zinvault_client::{Client, ClientError};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{AccountId, Credits};
use zinvault_ledger::records::{Deposit, SignedDeposit};
use zinvault_ledger::state::{TransferCursor, TransferKind};

use super::parse_public_key;
use super::signatures::{SignArguments, SubmitArguments};
use crate::output::Output;
use crate::process::run_async;

const TIMEOUT_INTERVALS: u32 = 90;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign a deposit with one treasury key, offline.
    Sign {
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        signer: SignArguments,
    },
    /// Submit a deposit with enough treasury signatures, and wait until it is final.
    Submit(SubmitArguments),
}

#[derive(Clone, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The number of earlier deposits on this network, as `zinvault treasury status` shows. Each number is credited once.
    #[arg(long)]
    sequence: u64,
    /// The first public key of the account to credit.
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
    account_key: PublicKey,
    /// The number of credits.
    #[arg(long)]
    amount: Credits,
    /// Identifies the outside payment. It is public.
    #[arg(long)]
    reference: String,
}

impl From<Terms> for Deposit {
    fn from(Terms { sequence, account_key, amount, reference }: Terms) -> Self {
        Self { sequence, first_key: account_key, amount, reference }
    }
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Sign { terms, signer } => signer.write_signature(terms.clone(), Deposit::from(terms), output),
        Command::Submit(arguments) => {
            let (terms, signers) = arguments.combine_signatures::<Terms>()?;
            let signed = SignedDeposit { deposit: terms.into(), signers };
            run_async(arguments.config.run_with_client(async |client, _| {
                let account = client.get_account(submit_deposit(client, signed).await?).await?;
                let text = format!("Account {} now has {} credits.", account.account_id, account.balance);
                output.print_result(&account, text)
            }))
        }
    }
}

async fn submit_deposit(client: &Client, signed: SignedDeposit) -> Result<AccountId> {
    let (account_id, sequence) = (AccountId::from_first_key(&signed.deposit.first_key), signed.deposit.sequence);
    let (deposit, batch) = (signed.deposit.clone(), Batch::Deposit(signed));
    check_recipient(client, deposit.first_key).await?;
    if let Some(verdict) = describe_earlier_credit(client, &deposit).await? {
        bail!("deposit {sequence} {verdict}");
    }
    let mut submission = client.submit_batch(batch.clone()).await;
    if submission.is_err() {
        // Nodes also refuse the deposit while a block that is not final yet holds it.
        client.wait_until_tip_is_visible().await?;
        if is_credited(client, &deposit).await? {
            return Ok(account_id);
        }
        submission = client.submit_batch(batch.clone()).await;
    }
    match submission {
        Err(error @ ClientError::Refused(_)) => return Err(error).context(format!("deposit {sequence} is refused")),
        Err(error) => {
            return Err(error).context(format!("deposit {sequence} may be pending; submit the same files again"));
        }
        Ok(()) => {}
    }
    for _ in 0..TIMEOUT_INTERVALS {
        tokio::time::sleep(client.network().time_unit()).await;
        if is_credited(client, &deposit).await.unwrap_or(false) {
            client.wait_until_state_is_visible().await;
            return Ok(account_id);
        }
        // This is refused while a block that is not final yet holds the deposit.
        let _ = client.submit_batch(batch.clone()).await;
    }
    bail!("deposit {sequence} is not final after {TIMEOUT_INTERVALS} time units; check that all earlier ones are")
}

/// Tells a treasurer who repeats `deposit` that it is credited, or that it may be.
async fn describe_earlier_credit(client: &Client, deposit: &Deposit) -> Result<Option<String>> {
    let (account_id, sequence) = (AccountId::from_first_key(&deposit.first_key), deposit.sequence);
    let last_sequence = client.get_account_entry(account_id).await?.and_then(|account| account.last_deposit_sequence);
    if last_sequence < Some(sequence) {
        return Ok(None);
    }
    if is_listed(client, sequence).await? {
        return Ok(is_credited(client, deposit).await?.then(|| "is already credited, so do not sign it again".into()));
    }
    let verb = if last_sequence == Some(sequence) { "is" } else { "may be" };
    Ok(Some(format!(
        "{verb} already credited to account {account_id} under protocol version 1, which lists no amounts; check the balance before signing it again"
    )))
}

/// Returns whether the ledger's list of deposits, which starts with protocol version 2, reaches back to `sequence`.
async fn is_listed(client: &Client, sequence: u64) -> Result<bool> {
    let mut index = 0;
    while let (_, page) = client.fetch_transfer_page(TransferCursor::Network(index)).await?
        && let Some(last) = page.last()
    {
        for transfer in &page {
            if let TransferKind::Deposit { sequence: first_sequence } = transfer.kind {
                return Ok(first_sequence <= sequence);
            }
        }
        index = last.index + 1;
    }
    Ok(false)
}

/// Refuses an account's id or later key, with a more specific message than the ledger's.
async fn check_recipient(client: &Client, key: PublicKey) -> Result<()> {
    if client.get_account_entry(AccountId::from_first_key(&key)).await?.is_some() {
        return Ok(());
    }
    let is_id = client.get_account_entry(AccountId(key.0)).await?.is_some();
    ensure!(!is_id, "--account-key {key} is an account id; sign again with that account's first public key");
    if let Some(account_id) = client.find_key_owner(key).await? {
        bail!("--account-key {key} is a later key of account {account_id}; sign again with its first public key");
    }
    Ok(())
}

/// Returns whether a final block has credited `deposit` itself, and not another one under its sequence number.
async fn is_credited(client: &Client, Deposit { sequence, first_key, amount, reference }: &Deposit) -> Result<bool> {
    let (account_id, kind) = (AccountId::from_first_key(first_key), TransferKind::Deposit { sequence: *sequence });
    let Some(account) = client.get_account_entry(account_id).await? else { return Ok(false) };
    Ok(match client.list_transfers(account_id).await?.into_iter().find(|transfer| transfer.kind == kind) {
        Some(transfer) => transfer.amount == *amount && transfer.reference == *reference,
        // The ledger does not list a deposit of protocol version 1.
        None if account.last_transfer_index.is_none() => account.last_deposit_sequence >= Some(*sequence),
        None => account.last_deposit_sequence == Some(*sequence),
    })
}
