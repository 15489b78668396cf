//! Runs holders against the real ledger.

mod audits;
mod plans;
mod sealing;
mod support;
