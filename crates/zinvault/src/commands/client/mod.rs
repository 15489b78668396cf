//! The commands of an account holder or a reader.

mod account;
mod audit;
mod file_key;
mod history;
mod listing;
mod put;
mod read;
mod renewal;
mod report;
mod selection;
pub(super) mod session;
mod statement;
mod status;
mod verify;
pub(super) mod withholding;

use anyhow::{Result, bail};
use zinvault_ledger::withholding::OrderKind;

use crate::output::Output;
use crate::process::{build_runtime, listen_for_shutdown};

/// The allocator keeps freed memory for each thread, so these bound memory too. See journal/decisions/client-memory.md.
const WORKER_THREAD_COUNT: usize = 4;
/// Covers the concurrent receipt writes and hashes of `put`, and leaves threads for the reads of its uploads.
const MAX_BLOCKING_THREAD_COUNT: usize = 48;

/// A client subcommand with its arguments.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Upload files and directories, wait for their receipts, and verify and save them.
    Put(put::Arguments),
    /// Download a file and verify every byte of it.
    Get(read::GetArguments),
    /// Check a receipt, offline or against the current voters, and explain what it proves.
    Verify(verify::Arguments),
    /// Show the state of the network, of one file or of a directory's files.
    Status(status::StatusArguments),
    /// Show a file's deal, seals, audits and repairs, each proven against the ledger.
    History(history::DealArguments),
    /// Check each holder's copy of a file or of a directory's files, and write a fixity report.
    Audit(audit::Arguments),
    /// Save the latest verified checkpoint, for `verify --checkpoint`.
    Checkpoint(status::CheckpointArguments),
    /// List the files in the account's catalog.
    Ls(listing::ListArguments),
    /// Download the files in the account's catalog, with their receipts.
    Restore(listing::RestoreArguments),
    /// Store a public manifest of some of the catalog's paths. It cannot be recalled.
    Publish(listing::PublishArguments),
    /// Write one file's receipt so that it needs no other file.
    ExportReceipt(read::ExportArguments),
    /// Write the key of one private file, with which anyone can read that file and no other.
    ExportKey(file_key::ExportArguments),
    /// Show the account's balance.
    Balance(account::Arguments),
    /// List the account's deals, refunds, deposits and withdrawals.
    Statement(statement::Arguments),
    /// List the account's files whose paid term ends soon.
    Expiries(renewal::ExpiriesArguments),
    /// Pay for a new term for some of the account's files, or stop renewing a path.
    Renew(renewal::RenewArguments),
    /// Stop the serving of the account's file or directory to others, for a fee for each file. Nothing is erased.
    Withhold(withholding::Arguments),
    /// Undo `withhold`.
    Reinstate(withholding::Arguments),
}

impl Command {
    /// Runs the subcommand. A signal cancels it, which deletes its temporary files.
    pub fn run(self, output: Output) -> Result<()> {
        build_runtime(WORKER_THREAD_COUNT, MAX_BLOCKING_THREAD_COUNT)?.block_on(async {
            tokio::select! {
                result = self.dispatch(output) => result,
                () = listen_for_shutdown()? => bail!("interrupted by a signal"),
            }
        })
    }

    async fn dispatch(self, output: Output) -> Result<()> {
        match self {
            Self::Put(arguments) => put::put_files(arguments, output).await,
            Self::Get(arguments) => read::get_file(arguments, output).await,
            Self::Verify(arguments) => verify::verify_receipt(arguments, output).await,
            Self::Status(arguments) => status::show_status(arguments, output).await,
            Self::History(arguments) => history::show_history(arguments, output).await,
            Self::Audit(arguments) => audit::audit_files(arguments, output).await,
            Self::Checkpoint(arguments) => status::save_checkpoint(arguments, output).await,
            Self::Ls(arguments) => listing::list_files(arguments, output).await,
            Self::Restore(arguments) => listing::restore_files(arguments, output).await,
            Self::Publish(arguments) => listing::publish_listing(arguments, output).await,
            Self::ExportReceipt(arguments) => read::export_receipt(arguments, output).await,
            Self::ExportKey(arguments) => file_key::export_key(arguments, output).await,
            Self::Balance(arguments) => account::show_balance(arguments, output).await,
            Self::Statement(arguments) => statement::show_statement(arguments, output).await,
            Self::Expiries(arguments) => renewal::list_expiries(arguments, output).await,
            Self::Renew(arguments) => renewal::renew_files(arguments, output).await,
            Self::Withhold(arguments) => withholding::issue_orders(OrderKind::Withhold, arguments, output).await,
            Self::Reinstate(arguments) => withholding::issue_orders(OrderKind::Reinstate, arguments, output).await,
        }
    }
}
