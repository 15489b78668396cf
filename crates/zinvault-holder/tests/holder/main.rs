//! Runs holders against the real ledger.

mod attestations;
mod audits;
mod decoding;
mod ingest;
mod plans;
mod probes;
mod saving_lag;
mod sealing;
mod standbys;
mod support;
