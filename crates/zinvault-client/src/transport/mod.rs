//! Reaches nodes: single calls, the list of nodes, hedging across nodes, and batching across callers.

mod batcher;
pub(crate) mod clock;
mod connector;
mod directory;
mod downlink;
mod hedge;
mod holder_rank;
mod latency;
mod node;
mod pools;
mod progress;
mod transfer_hedge;
mod upload_groups;

pub(crate) use batcher::{Batcher, QueryBatch};
pub(crate) use directory::{Directory, OperatorUrls, sort_by_latency};
pub(crate) use downlink::{Downlink, Reservation};
pub(crate) use hedge::{Hedge, HedgeDelay};
pub(crate) use node::{CallError, Node, SealingWait};
use pools::ConnectionPools;
pub(crate) use pools::stream_body;
pub(crate) use transfer_hedge::{TransferHedge, TransferTimers};
