//! Which files are sealed on arrival, before a block records their deals. See `journal/decisions/sealing-on-arrival.md`.
//!
//! A chunk's key depends on its deal and not on its position, so only the tickets have to wait for the block and its
//! challenge. The loss of presealed chunks costs only time.

use zinvault_consensus::ChainView;
use zinvault_ledger::ids::{CHUNK_BYTES, VolumeId};
use zinvault_ledger::parameters::Parameters;

/// Waiting is always faster than a later record, which needs the same sealing. The limit keeps an offer within the time
/// after which its volume pauses. See `journal/decisions/preseal-records.md`.
const PRESEAL_TIMEOUT_MS: u64 = 900;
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

/// Returns how long an acknowledgement waits for the root of its presealed files, or `None` if it carries no root.
///
/// A reorg cannot take the last final block's rules back. The files of a bulk volume must not compete with filings.
pub fn find_preseal_timeout_ms(view: &ChainView, volume_id: VolumeId) -> Option<u64> {
    (view.finalized.state.rules().has_preseals && !view.tip.state.is_bulk_volume(volume_id))
        .then_some(PRESEAL_TIMEOUT_MS)
}
