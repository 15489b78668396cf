//! Zinvault's sealing permutation, Merkle trees and chunk proofs. The crate does no I/O and starts no threads.
//!
//! - [`seal_runs`] and [`unseal_runs`] convert chunks between plaintext and one operator's copy.
//! - [`SealedChunk`] proves to a verifier without the file that a chunk of such a copy is correct.
//! - [`content`] hashes plaintext and proves parts of it against the file id.
//! - [`merkle`] is the tree behind replica roots and accumulators.

#![warn(missing_docs)]

mod batch_hash;
mod chunk;
pub mod content;
mod field;
mod hash;
pub mod merkle;
mod proof;
mod sealing;
mod sloth;
pub mod test_data;

pub use chunk::{CHUNK_LENGTH, Chunk, count_chunks, pad_to_chunks};
pub use field::Kernel;
pub use hash::{Hash, ParseHexError, parse_hex};
pub use proof::{ChunkProofError, SealedChunk};
pub use sealing::{ChunkRun, SealKey, hash_leaf, hash_leaves, seal_runs, unseal_runs};
