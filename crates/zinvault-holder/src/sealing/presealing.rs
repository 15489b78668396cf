//! Which files are sealed on arrival, before a block records their deals. See `journal/sealing-on-arrival.md`.
//!
//! A chunk's key depends on its deal and not on its position, so only the tickets have to wait for the block and its
//! challenge. Presealing uses only threads that have no other work, and its loss costs only time.

use zinvault_ledger::ids::CHUNK_BYTES;
use zinvault_ledger::parameters::Parameters;
use zinvault_seal::Hash;

/// The salt of every presealed chunk. A ticket's salt is a challenge, so no such chunk is ever a ticket.
pub const PRESEALING_SALT: Hash = Hash::ZERO;
/// With tickets of up to this many bytes a block, sealing them a second time costs little.
const MAX_RESEALED_BYTES: u64 = 512 << 10;

/// What an operator is to the volume of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SealerRole {
    Holder,
    /// Its chunks are never tickets.
    Standby,
}

/// Returns whether a file of `size` bytes is presealed. It is not if the tickets would replace most of that work.
pub fn should_preseal(parameters: &Parameters, role: SealerRole, size: u64) -> bool {
    let ticket_bytes = parameters.upload_ticket_limit.saturating_mul(CHUNK_BYTES);
    role == SealerRole::Standby || ticket_bytes <= MAX_RESEALED_BYTES || size / 2 > ticket_bytes
}
