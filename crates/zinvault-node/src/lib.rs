//! A Zinvault node: the services that connect the consensus engine, the stores and the network.

pub mod config;
pub mod metrics;
mod tasks;
pub mod transfer;

pub use tasks::run_blocking;
