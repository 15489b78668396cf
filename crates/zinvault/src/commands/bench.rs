//! `zinvault bench` and `zinvault bench-reads`.

use anyhow::Result;
use zinvault_devnet::bench::Arguments;

use crate::output::Output;

pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let outcome = zinvault_devnet::bench::run(arguments)?;
    output.print_result(&outcome, outcome.format_time_table() + &serde_json::to_string(&outcome)?)?;
    outcome.require_success()
}

pub fn run_reads(arguments: zinvault_devnet::bench::reads::Arguments, output: Output) -> Result<()> {
    let figures = zinvault_devnet::bench::reads::run(arguments)?;
    output.print_result(&figures, &figures)
}
