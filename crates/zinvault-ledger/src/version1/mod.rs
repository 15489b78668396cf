//! All that distinguishes protocol version 1 from the current version. A change here splits a running network.
//!
//! The types in memory are always those of the current version. While a network runs version 1, the fields that it
//! lacks keep the values that `encoding` gives them.

mod audits;
pub(crate) mod encoding;
mod extensions;
mod migration;
mod parameters;
mod records;
mod refresh;
mod repair;
pub(crate) mod saving;
mod seals;

pub use self::parameters::Parameters;
