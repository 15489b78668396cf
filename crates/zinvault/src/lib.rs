//! Zinvault's command line.
//!
//! The library target exists for this crate's own cluster tests. Programs use `zinvault-client`.

pub mod commands;
pub mod output;
pub mod process;
