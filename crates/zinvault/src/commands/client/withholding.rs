//! `zinvault withhold` and `zinvault reinstate`.

use std::collections::HashSet;
use std::ffi::OsString;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use serde_json::{Value, json};
use zinvault_client::{AccountKey, Client, ClientError, OrderDocument};
use zinvault_ledger::ids::{AccountId, Credits, FileId};
use zinvault_ledger::withholding::{Order, OrderKind};

use super::selection::Selection;
use super::session::ConfigArguments;
use crate::output::Output;

/// Each order is submitted again after every block, until it is final.
const MAX_CONCURRENT_ORDERS: usize = 128;

#[derive(clap::Args)]
pub struct ReasonArguments {
    /// Why, such as the number of a court's order, in up to 256 bytes. It is public. Only `withhold` needs one.
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    reason: String,
}

impl ReasonArguments {
    /// Fails if `kind` needs a reason and there is none.
    pub fn get_reason(&self, kind: OrderKind) -> Result<String> {
        ensure!(kind == OrderKind::Reinstate || !self.reason.trim().is_empty(), "--reason TEXT is required");
        Ok(self.reason.clone())
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The file's BLAKE3 hash, or a file or directory in the account's catalog. A path names only its current version.
    #[arg(value_name = "FILE_ID_OR_PATH")]
    source: OsString,
    #[command(flatten)]
    reason: ReasonArguments,
    /// Count the files and quote the fee, and send and pay nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    config: ConfigArguments,
}

pub async fn issue_orders(kind: OrderKind, arguments: Arguments, output: Output) -> Result<()> {
    let Arguments { source, reason, dry_run, config } = arguments;
    let reason = reason.get_reason(kind)?;
    let operation = config.run_with_client(async |client, config| {
        let account = AccountKey::from_config(config)?;
        client.check_account_id(&account).await?;
        let selection = match source.to_string_lossy().parse::<FileId>() {
            Ok(file_id) => Selection::File(Box::new(file_id.into())),
            Err(_) => Selection::resolve(client, config, &source).await?,
        };
        let is_tree = matches!(selection, Selection::Tree { .. });
        if dry_run || is_tree {
            let (file_count, price) = quote_orders(client, &selection, account.id, kind).await?;
            let balance = client.get_account(account.id).await?.balance;
            let text = format!("the orders for {file_count} files cost {price} credits, and the balance is {balance}");
            if dry_run {
                return output
                    .print_result(&json!({"file_count": file_count, "price": price, "balance": balance}), text);
            }
            ensure!(price <= balance, "{text}; nothing was withheld");
        }
        let issue_order = async |file_id| match client.issue_order(&account, file_id, kind, reason.clone()).await {
            Ok(order) => Ok(describe_order(client, order).await),
            // The attempt has cancelled any pending order.
            Err(ClientError::Refused(_))
                if is_tree
                    && kind == OrderKind::Reinstate
                    && client.get_order_status(file_id, Some(account.id)).await?.orders.is_empty() =>
            {
                Ok((
                    json!({"file_id": file_id, "type": null}),
                    format!("File {file_id} was not withheld by this account"),
                ))
            }
            Err(error) => Err(error.into()),
        };
        selection.print_results(output, MAX_CONCURRENT_ORDERS, issue_order).await
    });
    operation.await
}

/// Returns the number of distinct files in `selection`, and the fee for their orders.
async fn quote_orders(
    client: &Client,
    selection: &Selection,
    account_id: AccountId,
    kind: OrderKind,
) -> Result<(usize, Credits)> {
    let file_ids: HashSet<_> = selection.list_files(None).map(|file| file.file_id).collect().await;
    selection.check_complete()?;
    let quote_order = async |&file_id| {
        client
            .quote_order(&Order { kind, file_id, account_id: Some(account_id), sequence: 0, reason: String::new() })
            .await
    };
    let prices = futures::stream::iter(&file_ids).map(quote_order).buffer_unordered(MAX_CONCURRENT_ORDERS);
    Ok((file_ids.len(), prices.try_fold(0, async |sum: Credits, price| Ok(sum.saturating_add(price))).await?))
}

/// Describes a final order in JSON and as text, which warns if other deals or orders defeat its purpose.
pub async fn describe_order(client: &Client, order: OrderDocument) -> (Value, String) {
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
    (json!(result), text)
}
