//! `zinvault balance`.

use anyhow::Result;
use zinvault_client::AccountKey;

use super::session::ConfigArguments;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
}

pub async fn show_balance(arguments: Arguments, output: Output) -> Result<()> {
    let operation = arguments.config.run_with_client(async |client, config| {
        let key = AccountKey::from_config(config)?;
        client.check_account_id(&key).await?;
        let account = client.get_account(key.id).await?;
        output.print_result(&account, format_args!("account {} has {} credits", account.account_id, account.balance))
    });
    operation.await
}
