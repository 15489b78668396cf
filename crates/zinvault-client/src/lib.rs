//! Uploads, verified reads and receipt verification, for programs that trust no operator.
//!
//! Files have ids only. `zinvault-catalog` adds names, and lists an account's uploads.
//!
//! ```no_run
//! # async fn store_and_read() -> Result<(), Box<dyn std::error::Error>> {
//! use zinvault_client::config::ClientConfig;
//! use zinvault_client::{AccountKey, Client, UploadRequest};
//!
//! let config = ClientConfig::read_file("client.toml".as_ref())?;
//! let (client, account) = (Client::from_config(&config)?, AccountKey::from_config(&config)?);
//! let receipt = client.upload_unlisted_file(&UploadRequest::from_bytes(account, "a filing")).await?;
//! let bytes = client.open_file(receipt.entry().file_id).await?.read_to_vec().await?;
//! assert_eq!(bytes, b"a filing");
//! # Ok(())
//! # }
//! ```

mod account;
mod audit;
pub mod bundle;
mod chain;
mod client;
pub mod config;
mod deal_history;
mod decayed_count;
pub mod encryption;
mod error;
mod file_status;
mod history;
mod known_deals;
mod log_reader;
mod lookup;
mod network;
mod network_status;
mod read;
pub mod receipt;
mod secrets;
pub mod term;
mod transport;
mod upload;
mod withholding;

pub use account::{AccountKey, AccountStatus};
pub use audit::{AuditScope, AuditVerdict, CopyAudit, FileAudit};
pub use chain::read_checkpoint;
pub use client::Client;
pub use deal_history::{DealHistory, PastDeals};
pub use decayed_count::DecayedCount;
pub use error::{ClientError, SetupError};
pub use file_status::{Availability, DeclaredFields, FileDeal, FileState, FileStatus, ReplicaStatus};
pub use history::{FileHistory, HistoryDeal, HistoryEvent};
pub use log_reader::{AccountHint, AccountState, LocationResult};
pub use network::Network;
pub use network_status::{ChainPosition, NetworkStatus};
pub use read::{CacheStatistics, FileReader, ReadCache};
pub use secrets::{SecretScanner, check_content};
pub use upload::stages::{SERVER_TIMING_HEADER, Stage, StageDurations, StageTimer};
pub use upload::{
    Content, CreditReservation, EarlyLookup, FileDigest, FileHasher, FileVersion, Progress, ProgressObserver,
    UploadRequest,
};
pub use withholding::{OrderDocument, OrderResult};
pub use zinvault_config::{key_file, read_genesis, write_checkpoint};
pub use zinvault_http::run_blocking;
pub use zinvault_upload::{BACKGROUND_FLOW_ID, FlowId};
pub use zinvault_wire::{self as wire, time};
