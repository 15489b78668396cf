//! The decisions of a Zinvault holder, without I/O.
//!
//! The node and the simulator both drive one [`Holder`] for each operator. A driver passes it chain views, [`Event`]s
//! and the time of a monotonic clock, performs the [`Action`]s that it returns, and makes no decision itself.

#![cfg_attr(
    not(test),
    deny(
        clippy::arithmetic_side_effects,
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

pub mod admission;
pub mod attestation;
pub mod audit;
mod backlog;
pub mod batching;
mod context;
mod holder;
pub mod ingest;
mod interface;
pub mod interim;
mod outbox;
pub mod retention;
mod saving_lag;
pub mod sealing;
mod shard_signer;

pub use self::holder::{Holder, HolderConfig};
pub use self::interface::{Action, Event, Signer};
pub use self::shard_signer::EncodingTask;
