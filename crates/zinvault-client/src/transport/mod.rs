//! Reaches nodes: single calls, the list of nodes, hedging across nodes, and batching across callers.

mod batcher;
pub(crate) mod clock;
mod directory;
mod hedge;
mod latency;
mod node;
mod pools;
#[allow(dead_code)]
mod progress;

pub(crate) use batcher::{Batch, Batcher};
pub(crate) use directory::{Directory, OperatorUrls, sort_by_health, sort_by_latency};
pub(crate) use hedge::{Hedge, HedgeDelay};
pub(crate) use node::{CallError, Node};
use pools::ConnectionPools;
