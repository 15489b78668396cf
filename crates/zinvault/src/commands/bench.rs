//! `zinvault bench`.

use anyhow::Result;
use zinvault_devnet::bench::Arguments;

use crate::output::Output;

pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let outcome = zinvault_devnet::bench::run(arguments)?;
    output.print_result(&outcome, outcome.format_time_table() + &serde_json::to_string(&outcome)?)?;
    outcome.require_success()
}
