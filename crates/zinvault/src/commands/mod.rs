//! The list of subcommands. Each module has an `Arguments` type and a `run` function.

mod admin;
mod bench;
mod client;
mod devnet;
mod gateway;
mod node;

use anyhow::Result;
use clap::Subcommand;

use crate::output::Output;

/// A subcommand with its arguments.
#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Client(client::Command),
    /// Run an organization's HTTP gateway.
    Gateway(gateway::Arguments),
    #[command(flatten)]
    Admin(admin::Command),
    Devnet(zinvault_devnet::Arguments),
    Bench(zinvault_devnet::bench::Arguments),
    BenchReads(zinvault_devnet::bench::reads::Arguments),
    /// Run an operator's or an observer's node.
    Node(node::Arguments),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Client(command) => command.run(output),
            Self::Admin(command) => command.run(output),
            Self::Devnet(arguments) => devnet::run(arguments, output),
            Self::Bench(arguments) => bench::run(arguments, output),
            Self::BenchReads(arguments) => bench::run_reads(arguments, output),
            Self::Gateway(arguments) => gateway::run(arguments, output),
            Self::Node(arguments) => node::run(arguments, output),
        }
    }
}
