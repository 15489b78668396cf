//! Zinvault's lottery, witnesses, fork choice, finality and sync, without I/O.

#![cfg_attr(not(test), deny(clippy::expect_used, clippy::panic, clippy::unreachable, clippy::unwrap_used))]

mod action;
mod backend;
mod chain_block;
mod config;
mod delay_probe;
mod engine;
pub mod finality;
mod lag;
mod mesh;
mod message;
mod peers;
mod storage;
mod sync;
mod view;
mod voter_grid;
mod voter_sets;

pub use self::action::{Action, PeerId};
pub use self::backend::{Backend, RealBackend};
pub use self::chain_block::{ChainBlock, StoredBlock};
pub use self::config::{EngineConfig, LocalTicket, Restart};
pub use self::engine::{
    Engine, PlanError, PoolUsage, RestoreError, StoppedChain, UpgradePlan, UpgradeStatus, UpgradeWrites, VerifiedPlan,
};
pub use self::finality::Delivery;
pub use self::mesh::{Flood, MeshMessage};
pub use self::message::{
    LATEST_SET_ID, MAX_MESSAGE_LENGTH, Message, MessageError, Request, Response, SnapshotAnchor, SnapshotInfo, Status,
    Topic, Verdict,
};
pub use self::storage::{
    ChainReader, FinalBlock, JournalRecord, MemoryStore, SigningMark, Snapshot, StoreWrite, StoredChain, serve_request,
};
pub use self::view::{ChainPoint, ChainView, NodeFault, PauseReason, PeerProgress, UnsyncedReason};
pub use self::voter_grid::list_grid_neighbors;
