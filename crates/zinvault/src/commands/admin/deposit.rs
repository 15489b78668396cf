//! `zinvault deposit`. Each treasurer signs offline, and anyone submits the signatures.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use zinvault_client::key_file::read_key_file;
use zinvault_client::{Client, Network};
use zinvault_ledger::batch::Batch;
use zinvault_ledger::crypto::{PublicKey, Signature};
use zinvault_ledger::ids::{AccountId, Credits};
use zinvault_ledger::records::{Deposit, KeyedSignature, Signable, SignedDeposit};

use super::{ConfigArguments, read_json_file, write_json_file};
use crate::output::Output;
use crate::process::run_async;

const TIMEOUT_INTERVALS: u32 = 90;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign a deposit with one treasury key, offline.
    Sign {
        #[command(flatten)]
        terms: Terms,
        /// The treasury key file.
        #[arg(long, value_name = "FILE")]
        treasury_key: PathBuf,
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The signature file to write. It holds no secret.
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
    /// Submit a deposit with enough treasury signatures, and wait until it is final.
    Submit {
        /// The files from `sign`.
        #[arg(required = true)]
        signatures: Vec<PathBuf>,
        #[command(flatten)]
        config: ConfigArguments,
    },
}

#[derive(Clone, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The number of earlier deposits on this network. Each number is credited once.
    #[arg(long)]
    sequence: u64,
    /// The first public key of the account to credit.
    #[arg(long, value_name = "PUBLIC_KEY")]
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

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignatureFile {
    terms: Terms,
    treasury_key: PublicKey,
    signature: Signature,
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Sign { terms, treasury_key, genesis, output_path } => {
            let network_id = Network::read_genesis_file(&genesis)?.id();
            let signer = Deposit::from(terms.clone()).sign(&network_id, &read_key_file(&treasury_key)?).signer;
            let file = SignatureFile { terms, treasury_key: signer.key, signature: signer.signature };
            write_json_file(&output_path, &file)?;
            output.print_result(&file, format_args!("Wrote {}.", output_path.display()))
        }
        Command::Submit { signatures, config } => {
            let signed = combine_signatures(&signatures)?;
            run_async(config.run_with_client(async |client, _| {
                let account = client.get_account(submit_deposit(client, signed).await?).await?;
                let text = format!("Account {} now has {} credits.", account.account_id, account.balance);
                output.print_result(&account, text)
            }))
        }
    }
}

fn combine_signatures(paths: &[PathBuf]) -> Result<SignedDeposit> {
    let (mut first_terms, mut signers) = (None, Vec::new());
    for path in paths {
        let SignatureFile { terms, treasury_key, signature } = read_json_file(path)?;
        let is_same_deposit = *first_terms.get_or_insert_with(|| terms.clone()) == terms;
        ensure!(is_same_deposit, "{} signs another deposit than the first file", path.display());
        signers.push(KeyedSignature { key: treasury_key, signature });
    }
    Ok(SignedDeposit { deposit: first_terms.context("no signature file is given")?.into(), signers })
}

async fn submit_deposit(client: &Client, signed: SignedDeposit) -> Result<AccountId> {
    let (account_id, sequence) = (AccountId::from_first_key(&signed.deposit.first_key), signed.deposit.sequence);
    let batch = Batch::Deposit(signed);
    client.submit_batch(batch.clone()).await.with_context(|| format!("cannot submit deposit {sequence}"))?;
    for _ in 0..TIMEOUT_INTERVALS {
        tokio::time::sleep(client.network().time_unit()).await;
        if let Ok(Some(account)) = client.get_account_entry(account_id).await
            && account.last_deposit_sequence >= Some(sequence)
        {
            client.wait_until_state_is_visible().await;
            return Ok(account_id);
        }
        // This is refused while a block that is not final yet holds the deposit.
        let _ = client.submit_batch(batch.clone()).await;
    }
    bail!("deposit {sequence} is not final after {TIMEOUT_INTERVALS} time units; check that all earlier ones are")
}
