//! Tests of the ledger's rules through its public interface, on chains with really sealed tickets.

mod assignment;
mod attestations;
mod audits;
mod blocks;
mod catalog_log;
mod conservation;
mod deals;
mod demands;
mod formats;
mod history;
mod membership;
mod optional_rules;
mod pace;
mod parity;
mod refresh;
mod release;
mod repair;
mod repair_windows;
mod seals;
mod standbys;
mod storage_estimate;
mod support;
mod transfers;
mod upload_order;
mod withholding;
