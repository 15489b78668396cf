//! `zinvault withhold` and `zinvault reinstate`.

use anyhow::Result;
use zinvault_client::{AccountKey, Client, OrderDocument};
use zinvault_ledger::ids::FileId;
use zinvault_ledger::withholding::OrderKind;

use super::session::ConfigArguments;
use crate::output::Output;

#[derive(clap::Args)]
pub struct OrderArguments {
    /// The file's BLAKE3 hash, as its receipt and `zinvault ls` show it.
    pub file_id: FileId,
    /// Why, such as the number of a court's order, in up to 256 bytes. It is public. Only `withhold` needs one.
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    pub reason: String,
}

impl OrderArguments {
    /// Fails if `kind` needs a reason and there is none.
    pub fn check_reason(&self, kind: OrderKind) -> Result<()> {
        anyhow::ensure!(kind == OrderKind::Reinstate || !self.reason.trim().is_empty(), "--reason TEXT is required");
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    order: OrderArguments,
    #[command(flatten)]
    config: ConfigArguments,
}

pub async fn issue_order(kind: OrderKind, Arguments { order, config }: Arguments, output: Output) -> Result<()> {
    order.check_reason(kind)?;
    let operation = config.run_with_client(async |client, config| {
        let account = AccountKey::from_config(config)?;
        client.check_account_id(&account).await?;
        print_order(client, client.issue_order(&account, order.file_id, kind, order.reason).await?, output).await
    });
    operation.await
}

/// Prints a final order, and warns if other deals or orders defeat its purpose.
pub async fn print_order(client: &Client, order: OrderDocument, output: Output) -> Result<()> {
    let result = client.describe_order_effect(order).await;
    let effect = match (result.order.order.kind, result.is_public) {
        (OrderKind::Withhold, Some(false)) => "Only the accounts that stored it can read it.",
        (OrderKind::Withhold, Some(true)) => {
            "IT IS STILL PUBLIC, because another account has stored the same bytes. The treasury can withhold all copies."
        }
        (OrderKind::Reinstate, Some(true)) => "Anybody can read it.",
        (OrderKind::Reinstate, Some(false)) => "Another order still withholds it; `zinvault history` shows which.",
        (_, None) => "Too few operators answer to show whether other deals or orders apply to it.",
    };
    let text = format!("File {} is {}\n{effect}", result.order.order.file_id, result.order);
    output.print_result(&result, text)
}
