//! Zinvault's sealing permutation, Merkle trees and chunk proofs.

mod hash;
pub mod merkle;

pub use hash::{Hash, ParseHexError, parse_hex};
