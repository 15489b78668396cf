//! The HTTP and S3 APIs that an organization runs on its own side.
//!
//! A gateway holds the organization's keys, signs deals and verifies everything that operators send, so that plain
//! HTTP clients trust no operator. An accepted upload is on the gateway's disk until it has a receipt or has failed.

mod access_log;
mod accounts;
mod activity;
mod authorization;
mod credentials;
mod http;
mod metrics;
mod renewal;
mod server;
mod shutdown;
mod spool;
mod tls;
pub mod tokens;
mod uploads;

pub use server::{Gateway, GatewayError};
use zinvault_http::quota as admission;
