//! The rules of protocol version 2 that version 3 replaces. A change here splits a running network.
//!
//! [`crate::rules`] selects between the two.

mod migration;
pub(crate) mod parameters;
pub(crate) mod parity;
pub(crate) mod records;
pub(crate) mod repair;
