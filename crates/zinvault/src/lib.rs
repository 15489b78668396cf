//! Zinvault's command line, local network and load generator.
//!
//! The library target exists for this crate's own cluster tests. Programs use `zinvault-client`.

pub mod bench;
pub mod commands;
pub mod devnet;
pub mod output;
mod parameters;
pub mod process;
