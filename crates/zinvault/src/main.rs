//! The `zinvault` program.

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;
use zinvault::commands::Command;
use zinvault::output::{Output, format_error};
use zinvault::process;

/// A public archive network: upload a file, get a receipt that anyone can verify.
#[derive(Parser)]
#[command(name = "zinvault", version)]
struct Arguments {
    /// Print one JSON object a line on stdout, and JSON logs on stderr.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let output = Output::new(arguments.json);
    process::initialize_logging(arguments.json);
    process::raise_file_limit();
    match arguments.command.run(output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let _ = writeln!(std::io::stderr(), "error: {}", format_error(&error));
            ExitCode::FAILURE
        }
    }
}
