//! `zinvault treasury`. Every listed line is proven against a final block.

use anyhow::Result;
use zinvault_client::time::format_timestamp;
use zinvault_ledger::ids::FileId;
use zinvault_ledger::state::{Transfer, TransferCursor, TransferIndex, TransferKind};
use zinvault_ledger::withholding::{Order, OrderKind, WithholdingRecord};

use super::ConfigArguments;
use super::signatures::{SignArguments, SubmitArguments};
use super::treasury_submission::submit_order;
use crate::commands::client::withholding::ReasonArguments;
use crate::output::Output;
use crate::process::run_async;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the sequence number of the next deposit.
    Status(ConfigArguments),
    /// List the withdrawals that the treasury is to pay out, oldest first.
    Withdrawals(ListArguments),
    /// List the credited deposits, oldest first.
    Deposits(ListArguments),
    /// Sign an order that withholds a file under every account, with one treasury key, offline.
    Withhold(OrderSignArguments),
    /// Sign an order that undoes the treasury's `withhold`, with one treasury key, offline.
    Reinstate(OrderSignArguments),
    /// Submit such an order with enough treasury signatures, and wait until it is final.
    Submit(SubmitArguments),
}

#[derive(clap::Args)]
pub struct OrderSignArguments {
    /// The file's BLAKE3 hash, as its receipt and `zinvault ls` show it.
    file_id: FileId,
    #[command(flatten)]
    reason: ReasonArguments,
    /// The number of the treasury's earlier orders for the file [default: 0 to withhold, 1 to reinstate].
    #[arg(long)]
    sequence: Option<u64>,
    #[command(flatten)]
    signer: SignArguments,
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// Skip the entries with a lower index, such as those that are already paid.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    from_index: TransferIndex,
    #[command(flatten)]
    config: ConfigArguments,
}

pub fn run(command: Command, output: Output) -> Result<()> {
    let lists_withdrawals = matches!(command, Command::Withdrawals(_));
    match command {
        Command::Withhold(arguments) => sign_order(OrderKind::Withhold, arguments, output),
        Command::Reinstate(arguments) => sign_order(OrderKind::Reinstate, arguments, output),
        Command::Submit(arguments) => {
            let signed_order = arguments.combine_signatures()?;
            run_async(arguments.config.run_with_client(async |client, config| {
                submit_order(client, config.data_dir.as_deref(), signed_order, output).await
            }))
        }
        Command::Status(config) => run_async(config.run_with_client(async |client, _| {
            let (counters, _) = client.fetch_transfer_page(TransferCursor::Network(TransferIndex::MAX)).await?;
            output.print_result(
                &counters,
                format_args!("The next deposit has --sequence {}.", counters.next_deposit_sequence),
            )
        })),
        Command::Withdrawals(arguments) | Command::Deposits(arguments) => {
            run_async(arguments.config.run_with_client(async |client, _| {
                let mut next_index = Some(arguments.from_index);
                while let Some(index) = next_index {
                    let (_, page) = client.fetch_transfer_page(TransferCursor::Network(index)).await?;
                    let mut selected =
                        page.iter().filter(|it| (it.kind == TransferKind::Withdrawal) == lists_withdrawals);
                    selected.try_for_each(|transfer| print_transfer(transfer, output))?;
                    next_index = page.last().map(|transfer| transfer.index + 1);
                }
                Ok(())
            }))
        }
    }
}

fn sign_order(kind: OrderKind, arguments: OrderSignArguments, output: Output) -> Result<()> {
    let OrderSignArguments { file_id, reason, sequence, signer } = arguments;
    let reason = reason.get_reason(kind)?;
    let sequence = sequence.unwrap_or((kind == OrderKind::Reinstate).into());
    let order = Order { kind, file_id, account_id: None, sequence, reason };
    order.validate_format()?;
    signer.write_signature(order.clone(), WithholdingRecord::Order(order), output)
}

fn print_transfer(transfer: &Transfer, output: Output) -> Result<()> {
    let (Transfer { index, account_id, amount, reference, .. }, time) =
        (transfer, format_timestamp(transfer.timestamp_ms));
    // The debug format escapes control characters in a reference.
    output.print_result(transfer, format_args!("{index:>6}  {time}  {account_id}  {amount:>16}  {reference:?}"))
}
