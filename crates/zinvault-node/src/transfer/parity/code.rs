//! The Reed-Solomon code. It acts on each block of 64 bytes alone, so any run of whole chunks can be coded by itself.

use anyhow::Context;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

/// The bytes of each input that the library handles in one call, which keeps its buffers in the CPU cache.
const SLICE_LENGTH: usize = 32 << 10;

fn list_slices(length: usize) -> impl Iterator<Item = std::ops::Range<usize>> {
    (0..length).step_by(SLICE_LENGTH).map(move |start| start..length.min(start + SLICE_LENGTH))
}

/// Computes the shards' bytes from the same range of all `members`.
pub fn encode_stripe(members: &[Vec<u8>], shard_count: usize) -> anyhow::Result<Vec<Vec<u8>>> {
    let length = members.first().map_or(0, Vec::len);
    let mut shards = Vec::from_iter((0..shard_count).map(|_| Vec::with_capacity(length)));
    let mut encoder = ReedSolomonEncoder::new(members.len(), shard_count, SLICE_LENGTH)?;
    for slice in list_slices(length) {
        encoder.reset(members.len(), shard_count, slice.len())?;
        members.iter().try_for_each(|member| encoder.add_original_shard(&member[slice.clone()]))?;
        let result = encoder.encode()?;
        shards.iter_mut().zip(result.recovery_iter()).for_each(|(shard, bytes)| shard.extend_from_slice(bytes));
    }
    Ok(shards)
}

/// Computes the bytes of the member at `target_index` from `member_count` inputs. The shards follow the members.
pub(super) fn decode_stripe(
    member_count: usize,
    shard_count: usize,
    target_index: usize,
    inputs: &[(usize, Vec<u8>)],
) -> anyhow::Result<Vec<u8>> {
    let length = inputs.first().map_or(0, |(_, bytes)| bytes.len());
    let mut target = Vec::with_capacity(length);
    let mut decoder = ReedSolomonDecoder::new(member_count, shard_count, SLICE_LENGTH)?;
    for slice in list_slices(length) {
        decoder.reset(member_count, shard_count, slice.len())?;
        for (index, bytes) in inputs {
            match index.checked_sub(member_count) {
                None => decoder.add_original_shard(*index, &bytes[slice.clone()])?,
                Some(shard_index) => decoder.add_recovery_shard(shard_index, &bytes[slice.clone()])?,
            }
        }
        let result = decoder.decode()?;
        target.extend_from_slice(result.restored_original(target_index).context("target_index is among the inputs")?);
    }
    Ok(target)
}
