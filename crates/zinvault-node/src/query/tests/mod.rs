//! Answers to queries, checked with the verifiers that clients use.

mod files;
mod proofs;
mod recovery;
