//! Zinvault's command line.
//!
//! The library target exists for this crate's own cluster tests. Programs use `zinvault-client`, `zinvault-catalog` and `zinvault-archive`.

pub mod commands;
pub mod log_queue;
pub mod output;
pub mod process;
