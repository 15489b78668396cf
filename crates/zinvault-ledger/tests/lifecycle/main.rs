//! How a network changes while it runs: its block rate, its parameters and its protocol version.

mod durations;
mod proposals;
#[allow(dead_code, reason = "the tests of the rules use the rest")]
#[path = "../rules/support.rs"]
mod support;
mod upgrades;
