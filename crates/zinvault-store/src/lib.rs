//! Everything that a node keeps on disk.
//!
//! Every call blocks, so asynchronous callers run it on a blocking thread. Each method that writes states whether
//! its effect is durable or only visible when it returns.

pub mod chain;
pub mod durable;
mod error;
pub mod history;
pub mod index;
mod log_file;
pub mod replica;
pub mod staging;
#[cfg(test)]
mod tests;

pub use error::{IoContext, StoreError, StoreResult};
