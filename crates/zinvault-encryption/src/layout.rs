//! The lengths of a private file's parts.

pub(crate) const TAG_LENGTH: usize = 16;
/// A STREAM block with its tag. Only the body's last one may be shorter. The network's segments have whole blocks.
pub const BLOCK_LENGTH: usize = 64 << 10;
/// The plaintext bytes in a full block.
pub const PLAINTEXT_BLOCK_LENGTH: usize = BLOCK_LENGTH - TAG_LENGTH;
/// The length of a [`Trailer`](crate::Trailer).
pub const TRAILER_LENGTH: usize = 104;
/// A body's length is a multiple of this, so the trailer crosses no multiple of [`BLOCK_LENGTH`].
const MIN_PADDING_UNIT: u64 = 1 << 10;
/// STREAM numbers its blocks with 32 bits, and the trailer has one.
pub(crate) const MAX_BODY_LENGTH: u64 = 1 << 47;

/// Rounds `length` up as Padmé does (Nikitin et al., PETS 2019), and at least to a multiple of [`MIN_PADDING_UNIT`].
fn pad_length(length: u64) -> u64 {
    let exponent = length.max(MIN_PADDING_UNIT).ilog2();
    length.next_multiple_of(MIN_PADDING_UNIT.max(1 << (exponent - exponent.ilog2() - 1)))
}

/// Computes the size of the private file with `plaintext_size` bytes. It saturates above any network's limit.
pub fn compute_stored_size(plaintext_size: u64) -> u64 {
    if plaintext_size > MAX_BODY_LENGTH {
        return u64::MAX;
    }
    let block_count = plaintext_size.div_ceil(PLAINTEXT_BLOCK_LENGTH as u64).max(1);
    pad_length(plaintext_size + block_count * TAG_LENGTH as u64) + TRAILER_LENGTH as u64
}

/// Returns whether a private file can have `size` bytes. At most one size in 1,024 qualifies, and no round one.
pub fn is_possible_stored_size(size: u64) -> bool {
    let body_length = size.saturating_sub(TRAILER_LENGTH as u64);
    (1..=MAX_BODY_LENGTH).contains(&body_length) && pad_length(body_length) == body_length
}
