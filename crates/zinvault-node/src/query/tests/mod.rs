//! Answers to queries, checked with the verifiers that clients use.

mod files;
pub(crate) mod proofs;
mod recovery;
