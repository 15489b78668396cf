//! A Zinvault node: the services that connect the consensus engine, the stores and the network.
//!
//! [`Node::start`] builds one [`NodeContext`] and hands it to each service in `services.rs`.

mod audit;
pub mod chain;
mod chain_handle;
pub mod config;
mod context;
mod data_directory;
pub mod data_upgrade;
mod disk_health;
pub mod emulated_slowness;
mod file_locator;
mod handover;
mod holder_driver;
mod holder_handle;
mod http;
mod incoming_file;
mod ingest;
pub mod keys;
pub mod metrics;
mod node;
mod operator_metrics;
pub mod query;
mod replica_disks;
mod saving_trace;
mod sealer;
mod services;
mod tasks;
pub mod transfer;
mod withholding;

pub use self::audit::AttestationRequest;
pub use context::{NodeContext, report_store_error};
pub use http::arrivals::BlockArrival;
pub use node::Node;
pub use saving_trace::{SavingEvent, SavingStep};
#[cfg(any(test, feature = "test-utils"))]
pub use sealer::test_utils::SealerFixture;
pub use zinvault_http::run_blocking;
