//! The `zinvault` program.

use std::io::Write;
use std::process::ExitCode;

use clap::Parser;
use zinvault::commands::Command;
use zinvault::log_queue::LogWriter;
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
    let is_server = matches!(arguments.command, Command::Node(_) | Command::Gateway(_));
    if is_server {
        zinvault_http::limit_arenas();
    }
    // Without a thread for the queue, logs are written directly.
    let log_writer = is_server.then(|| LogWriter::start(std::io::stderr()).ok()).flatten();
    process::initialize_logging(arguments.json, log_writer.as_ref().map(LogWriter::clone_queue));
    process::raise_file_limit();
    let Err(error) = arguments.command.run(output) else { return ExitCode::SUCCESS };
    let line = format!("error: {}\n", format_error(&error));
    match &log_writer {
        Some(log_writer) => log_writer.clone_queue().push_line(line.as_bytes()),
        None => drop(std::io::stderr().write_all(line.as_bytes())),
    }
    ExitCode::FAILURE
}
