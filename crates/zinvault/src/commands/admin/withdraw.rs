//! `zinvault withdraw`.

use anyhow::Result;
use zinvault_ledger::ids::Credits;
use zinvault_ledger::records::AccountAction;

use super::{ConfigArguments, submit_action};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of credits.
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    amount: Credits,
    /// Tells the treasury where to pay, and identifies the withdrawal: each reference is paid once. It is public.
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    reference: String,
    #[command(flatten)]
    config: ConfigArguments,
}

pub fn run(Arguments { amount, reference, config }: Arguments, output: Output) -> Result<()> {
    let result = submit_action(&config, AccountAction::Withdraw { amount, reference })?;
    let balance = result.account.balance;
    let text = if result.already_applied {
        format!("Nothing changed: {amount} credits were already withdrawn under this reference; {balance} remain.")
    } else {
        format!("Withdrew {amount} credits; {balance} remain.")
    };
    output.print_result(&result, text)
}
