//! `zinvault withdraw`.

use anyhow::Result;
use zinvault_ledger::ids::Credits;
use zinvault_ledger::records::AccountAction;

use super::{ConfigArguments, submit_action};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of credits.
    amount: Credits,
    /// Tells the treasury where to pay. It is public.
    #[arg(long)]
    reference: String,
    #[command(flatten)]
    config: ConfigArguments,
}

pub fn run(Arguments { amount, reference, config }: Arguments, output: Output) -> Result<()> {
    let account = submit_action(&config, AccountAction::Withdraw { amount, reference })?;
    output.print_result(&account, format_args!("Withdrew {amount} credits; {} remain.", account.balance))
}
