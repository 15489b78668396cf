//! Finds the damage in one volume and rewrites it in place, so that the recorded replica root stays valid.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use zinvault_ledger::ids::VolumeId;
use zinvault_seal::content::SEGMENT_CHUNK_COUNT;
use zinvault_seal::{CHUNK_LENGTH, pad_to_chunks};
use zinvault_store::replica::{ReplicaStore, STRIPE_CHUNK_COUNT, StoredVersion};

use crate::run_blocking;
use crate::transfer::{SegmentRange, VolumeSource};

/// The chunks that are sealed and synced at a time.
const WRITE_CHUNK_COUNT: usize = 64 * STRIPE_CHUNK_COUNT as usize;
/// The outboards that are synced at a time.
const WRITE_OUTBOARD_COUNT: usize = 256;

/// What [`heal_volume`] did.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct HealingSummary {
    pub scanned_bytes: u64,
    pub healed_chunk_count: u64,
    /// The number of rewritten outboards, plus one for a rewritten log.
    pub healed_metadata_count: u64,
}

/// Scans every version of the volume and heals it. `create_source` is called only if there is damage.
pub(super) async fn heal_volume(
    replicas: &Arc<ReplicaStore>,
    volume_id: VolumeId,
    create_source: impl Fn() -> VolumeSource,
) -> anyhow::Result<HealingSummary> {
    let store = replicas.clone();
    let (is_log_healed, volume) = run_blocking(move || (store.heal_log(volume_id), store.get_volume(volume_id))).await;
    let mut summary = HealingSummary { healed_metadata_count: is_log_healed?.into(), ..HealingSummary::default() };
    let (mut intact_version, mut first_error) = (None::<Arc<StoredVersion>>, None);
    for version in volume?.map(|volume| volume.versions().to_vec()).unwrap_or_default().into_iter().rev() {
        summary.scanned_bytes = summary.scanned_bytes.max(version.chunk_count() * CHUNK_LENGTH as u64);
        let (scanned, shared) = (version.clone(), intact_version.clone());
        let damage = run_blocking(move || scanned.find_damage(shared.as_deref())).await?;
        // A part that no peer has, such as the deals of an abandoned fork, must not keep the others damaged.
        let mut errors = Vec::new();
        if !damage.position_ranges.is_empty() {
            let result = heal_positions(replicas, &version, &create_source(), &damage.position_ranges).await;
            errors.extend(result.map(|chunk_count| summary.healed_chunk_count += chunk_count).err());
        }
        for deal_indices in damage.outboard_indices.chunks(WRITE_OUTBOARD_COUNT) {
            let result = heal_outboards(replicas, &version, &create_source(), deal_indices).await;
            errors.extend(result.map(|()| summary.healed_metadata_count += deal_indices.len() as u64).err());
        }
        match errors.into_iter().next() {
            None => intact_version = Some(version),
            error => first_error = first_error.or(error),
        }
    }
    first_error.map_or(Ok(summary), Err)
}

/// Rewrites each segment in `damaged_ranges` that a source supplies, and returns the number of chunks.
async fn heal_positions(
    replicas: &Arc<ReplicaStore>,
    version: &Arc<StoredVersion>,
    source: &VolumeSource,
    damaged_ranges: &[Range<u64>],
) -> anyhow::Result<u64> {
    let (mut healed_count, mut first_error) = (0, None);
    for positions in damaged_ranges {
        let mut stream = source.fetch_segments(list_segment_ranges(version, positions));
        let (mut first_position, mut plaintext) = (positions.start, Vec::new());
        loop {
            let result = stream.next_segment().await;
            let segment = result.as_ref().ok().and_then(Option::as_ref).and_then(|segment| {
                let start = segment.entry.first_chunk + segment.segment_index * SEGMENT_CHUNK_COUNT;
                let mut chunks = pad_to_chunks(&segment.content);
                chunks.truncate((positions.end - start) as usize);
                chunks.drain(..positions.start.saturating_sub(start) as usize);
                let start = start.max(positions.start);
                (!version.has_gap(start..start + 1)).then_some((start, chunks))
            });
            if !plaintext.is_empty() && (segment.is_none() || plaintext.len() >= WRITE_CHUNK_COUNT) {
                let (replicas, version, chunks) = (replicas.clone(), version.clone(), std::mem::take(&mut plaintext));
                healed_count += chunks.len() as u64;
                run_blocking(move || replicas.heal_chunks(&version, first_position, chunks)).await?;
            }
            if let Some((start, chunks)) = segment {
                first_position = start - plaintext.len() as u64;
                plaintext.extend(chunks);
            }
            match result {
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(error) if error.is_unreadable() => first_error = first_error.or(Some(error)),
                // No source answers, or none has the rest of the version.
                Err(error) => return Err(error.into()),
            }
        }
    }
    first_error.map_or(Ok(healed_count), |error| Err(error.into()))
}

/// Lists the segments that overlap `positions`.
fn list_segment_ranges(version: &StoredVersion, positions: &Range<u64>) -> Vec<SegmentRange> {
    let first_index = version.deals().find_by_position(positions.start).map_or(u32::MAX, |(index, _)| index);
    let deals = version.deals().iter_from(first_index).take_while(|(_, entry)| entry.first_chunk < positions.end);
    let ranges = deals.map(|(deal_index, &entry)| {
        let start = positions.start.saturating_sub(entry.first_chunk) / SEGMENT_CHUNK_COUNT;
        let end = (positions.end.min(entry.end_chunk()) - entry.first_chunk).div_ceil(SEGMENT_CHUNK_COUNT);
        SegmentRange { deal_index, entry, segments: start..end, needs_outboard: false }
    });
    ranges.collect()
}

async fn heal_outboards(
    replicas: &Arc<ReplicaStore>,
    version: &Arc<StoredVersion>,
    source: &VolumeSource,
    deal_indices: &[u32],
) -> anyhow::Result<()> {
    let (mut outboards, mut result) = (Vec::new(), Ok(()));
    for &deal_index in deal_indices {
        let (entry, version) = (*version.deals().get(deal_index).context("the deal is not stored")?, version.clone());
        let outboard = if entry.end_chunk() <= version.chunk_count() {
            run_blocking(move || version.compute_outboard(deal_index)).await.map_err(anyhow::Error::from)
        } else {
            source.fetch_outboard(deal_index, entry).await.map_err(anyhow::Error::from)
        };
        result = result.and(outboard.map(|outboard| outboards.push((deal_index, outboard))));
    }
    let (replicas, version) = (replicas.clone(), version.clone());
    run_blocking(move || replicas.heal_outboards(&version, &outboards)).await?;
    result
}

#[cfg(test)]
mod tests {
    use std::fs;

    use zinvault_seal::test_data::BOUNDARY_SIZES;
    use zinvault_store::replica::DEFAULT_CACHE_BYTES;
    use zinvault_store::replica::test_utils::{open_store, seal_files};

    use super::*;
    use crate::transfer::tests::TestHolder;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_flipped_byte_costs_one_stripe_and_a_deleted_directory_is_restored() {
        let files = seal_files(&BOUNDARY_SIZES, 1);
        let (holder, peer) = (TestHolder::start(1, &files), TestHolder::start(2, &files));
        let create_source = || holder.create_source(&[&peer.network]);
        let pack_path = holder.directory.path().join("replicas/0.0.pack");
        let original = fs::read(&pack_path).unwrap();

        let mut altered = original.clone();
        altered[3_000_000] ^= 1;
        fs::write(&pack_path, altered).unwrap();
        assert!(heal_volume(&holder.replicas, 0, || holder.create_source(&[])).await.is_err());
        let summary = heal_volume(&holder.replicas, 0, create_source).await.unwrap();
        assert_eq!((summary.healed_chunk_count, summary.healed_metadata_count), (STRIPE_CHUNK_COUNT, 0));
        assert!(fs::read(&pack_path).unwrap() == original);

        fs::remove_dir_all(holder.directory.path()).unwrap();
        heal_volume(&holder.replicas, 0, create_source).await.unwrap();
        let volume = open_store(holder.directory.path(), DEFAULT_CACHE_BYTES).get_volume(0).unwrap().unwrap();
        assert_eq!(volume.versions()[0].root(), holder.version.root());
        assert!(volume.versions()[0].find_damage(None).unwrap().is_empty());
    }

    /// Files of 40 chunks share their stripes.
    const FILE_SIZE: usize = 40 << 10;

    fn list_unreadable_files(holder: &TestHolder) -> Vec<u32> {
        let deal_indices = 0..holder.version.deals().deal_count();
        deal_indices.filter(|index| holder.version.read_segment(*index, 0).is_err()).collect()
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn file_that_no_source_can_read_keeps_no_other_file_damaged() {
        let files = seal_files(&[FILE_SIZE; 8], 1);
        let (holder, peer) = (TestHolder::start(1, &files), TestHolder::start(2, &files));
        [0, 1, 2, 7].into_iter().for_each(|index| holder.flip_pack_bit(index * FILE_SIZE));
        peer.flip_pack_bit(FILE_SIZE);
        assert!(heal_volume(&holder.replicas, 0, || holder.create_source(&[&peer.network])).await.is_err());
        assert_eq!(list_unreadable_files(&holder), [1]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn saved_file_is_healed_in_a_stripe_with_a_released_deal() {
        let files = seal_files(&[FILE_SIZE; 3], 1);
        let (holder, peer) = (TestHolder::start(1, &files), TestHolder::start(2, &files[..2]));
        holder.flip_pack_bit(2 * FILE_SIZE - 1);
        drop(heal_volume(&holder.replicas, 0, || holder.create_source(&[&peer.network])).await);
        assert!(holder.version.find_damage(None).unwrap().is_empty());
    }
}
