//! Zinvault's records, blocks and state transition, without I/O.

#![cfg_attr(not(test), deny(clippy::expect_used, clippy::panic, clippy::unreachable, clippy::unwrap_used))]

pub mod account;
pub mod activation;
pub mod attestation;
pub mod balance;
pub mod batch;
pub mod block;
pub mod catalog_log;
pub mod certificate;
pub mod chunk_proof;
pub mod codec;
pub mod crypto;
pub mod data_upgrade;
pub mod deal;
pub mod declaration;
pub mod earnings;
pub mod error;
pub mod file_keys;
mod founding_ticket;
pub mod genesis;
pub mod header;
pub mod history;
pub mod idle_reason;
pub mod ids;
mod layout;
pub mod light;
pub mod lottery;
pub mod maintenance;
pub mod obligation;
pub mod operator;
pub mod outcome;
pub mod pace;
mod parallel;
pub mod parameters;
pub mod parity;
pub mod preseal;
pub mod proposal;
mod random;
pub mod records;
pub mod renewal_quota;
mod replica;
pub mod reservation;
pub mod rules;
pub mod salvage;
pub mod saved;
pub mod signers;
pub mod standby;
pub mod state;
pub mod storage_estimate;
#[cfg(feature = "test-utils")]
#[allow(clippy::expect_used, clippy::panic, clippy::unreachable, clippy::unwrap_used, reason = "only tests use it")]
pub mod test_utils;
mod ticket_schedule;
pub mod transition;
pub mod upload_order;
pub mod version;
#[cfg(feature = "test-utils")]
pub mod version1;
#[cfg(not(feature = "test-utils"))]
mod version1;
mod version2;
mod version3;
mod version4;
pub mod volume;
pub mod voters;
pub mod withholding;

pub use zinvault_seal::Hash;
