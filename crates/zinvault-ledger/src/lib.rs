//! Zinvault's records, blocks and state transition, without I/O.

pub mod certificate;
pub mod codec;
pub mod crypto;
pub mod deal;
pub mod header;
pub mod ids;
pub mod light;
pub mod saved;
pub mod voters;

pub use zinvault_seal::Hash;
