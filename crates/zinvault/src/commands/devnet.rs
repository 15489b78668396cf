//! `zinvault devnet`.

use anyhow::Result;
use zinvault_devnet::Arguments;

use crate::output::Output;
use crate::process::{listen_for_shutdown, run_async};

pub fn run(arguments: Arguments, output: Output) -> Result<()> {
    let print_result = |value, text| output.print_result(&value, text);
    run_async(zinvault_devnet::run(arguments, listen_for_shutdown, &print_result))
}
