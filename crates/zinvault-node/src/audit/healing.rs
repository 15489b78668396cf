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
        let heal_version = async {
            for positions in damage.position_ranges {
                heal_positions(replicas, &version, &create_source(), positions.clone()).await?;
                summary.healed_chunk_count += positions.end - positions.start;
            }
            for deal_indices in damage.outboard_indices.chunks(WRITE_OUTBOARD_COUNT) {
                heal_outboards(replicas, &version, &create_source(), deal_indices).await?;
                summary.healed_metadata_count += deal_indices.len() as u64;
            }
            anyhow::Ok(())
        };
        // No peer may have the deals of an abandoned fork's version, which must not keep the others damaged.
        match heal_version.await {
            Ok(()) => intact_version = Some(version),
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    first_error.map_or(Ok(summary), Err)
}

async fn heal_positions(
    replicas: &Arc<ReplicaStore>,
    version: &Arc<StoredVersion>,
    source: &VolumeSource,
    positions: Range<u64>,
) -> anyhow::Result<()> {
    let mut stream = source.fetch_segments(list_segment_ranges(version, &positions));
    let (mut first_position, mut plaintext) = (positions.start, Vec::new());
    while first_position < positions.end {
        let chunk_count = WRITE_CHUNK_COUNT.min((positions.end - first_position) as usize);
        while plaintext.len() < chunk_count {
            let segment = stream.next_segment().await?.context("the deals end before the damaged positions")?;
            let segment_position = segment.entry.first_chunk + segment.segment_index * SEGMENT_CHUNK_COUNT;
            let skipped_count = positions.start.saturating_sub(segment_position) as usize;
            plaintext.extend_from_slice(&pad_to_chunks(&segment.content)[skipped_count..]);
        }
        let (replicas, version, chunks) = (replicas.clone(), version.clone(), plaintext.drain(..chunk_count).collect());
        run_blocking(move || replicas.heal_chunks(&version, first_position, chunks)).await?;
        first_position += chunk_count as u64;
    }
    Ok(())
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
    let mut outboards = Vec::new();
    for &deal_index in deal_indices {
        let (entry, version) = (*version.deals().get(deal_index).context("the deal is not stored")?, version.clone());
        let outboard = if entry.end_chunk() <= version.chunk_count() {
            run_blocking(move || version.compute_outboard(deal_index)).await?
        } else {
            source.fetch_outboard(deal_index, entry).await?
        };
        outboards.push((deal_index, outboard));
    }
    let (replicas, version) = (replicas.clone(), version.clone());
    Ok(run_blocking(move || replicas.heal_outboards(&version, &outboards)).await?)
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
}
