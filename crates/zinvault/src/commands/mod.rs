//! The list of subcommands. Each module has an `Arguments` type and a `run` function.

use anyhow::Result;
use clap::Subcommand;

use crate::output::Output;

/// A subcommand with its arguments.
#[derive(Subcommand)]
pub enum Command {}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self, _output: Output) -> Result<()> {
        match self {}
    }
}
