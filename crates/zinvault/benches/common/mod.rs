//! What the benchmarks share: the ledger of a network at its real size, and a real node process.
#![allow(dead_code, reason = "each benchmark uses a part of this module")]

pub mod generator;
pub mod node_process;
