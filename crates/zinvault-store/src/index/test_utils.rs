//! Generated deals and timing helpers for the benchmarks of the index. Linux only.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{FileId, VolumeId};

use super::{FileIndex, FileKey, IndexEntry};
use crate::durable::ignore_not_found;

/// The deals between two of a node's flushes, at 2,000 uploads a minute.
const DEALS_PER_FLUSH: u32 = 10_000;
/// The last volumes, which are flushed that often, so that the index has the small runs of a running node.
const RECENT_VOLUME_COUNT: usize = 150;

/// Generates the id of the file in one deal.
pub fn generate_file_id(volume_id: VolumeId, deal_index: u32) -> FileId {
    blake3::Hash::from(hash_value("test-file", &(volume_id, deal_index)).0).into()
}

/// Writes the index of `volumes`, which are pairs of volume id and deal count.
pub fn fill_index(directory: &Path, volumes: &[(VolumeId, u32)]) -> crate::StoreResult<()> {
    let (index, mut unflushed_count) = (FileIndex::open(directory)?, 0);
    for (position, &(volume_id, deal_count)) in volumes.iter().enumerate() {
        let keys = (0..deal_count).map(|deal_index| FileKey::from(&generate_file_id(volume_id, deal_index)));
        index.insert(volume_id, 0, &keys.collect::<Vec<_>>())?;
        unflushed_count = deal_count.saturating_add(unflushed_count);
        if volumes.len() - position <= RECENT_VOLUME_COUNT && unflushed_count >= DEALS_PER_FLUSH {
            index.flush()?;
            unflushed_count = 0;
        }
        index.compact(|| false)?;
    }
    index.flush()?;
    index.compact(|| false)
}

/// Adds one run of `entry_count` entries with uniform keys, in volumes that no ledger has. It needs no merge.
pub fn pad_index(index: &FileIndex, entry_count: u64) -> crate::StoreResult<()> {
    const BUCKET_ENTRY_COUNT: u64 = 1 << 16;

    if entry_count == 0 {
        return Ok(());
    }
    // The keys of each bucket are independent, so a page is as far from its interpolated position as in a real run.
    let bucket_width = u64::MAX / entry_count.div_ceil(BUCKET_ENTRY_COUNT);
    let generate_bucket = |first_index: u64| {
        let first_key = first_index / BUCKET_ENTRY_COUNT * bucket_width;
        let mut bytes = vec![0; 8 * BUCKET_ENTRY_COUNT.min(entry_count - first_index) as usize];
        blake3::Hasher::new().update(&first_index.to_le_bytes()).finalize_xof().fill(&mut bytes);
        let offsets = bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it).carrying_mul(bucket_width, 0).1);
        let mut keys = Vec::from_iter(offsets.map(|offset| first_key + offset));
        keys.sort_unstable();
        (0..)
            .zip(keys)
            .map(|(deal_index, key)| Ok(IndexEntry { key: FileKey(key), volume_id: VolumeId::MAX, deal_index }))
    };
    let run = index.create_run((0..entry_count).step_by(BUCKET_ENTRY_COUNT as usize).flat_map(generate_bucket))?;
    index.contents.write().runs.push(run);
    index.flush()
}

/// Drops the synced files under `directory`, at any depth, from the page cache.
pub fn evict_directory(directory: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            evict_directory(&path)?;
        } else if let Some(file) = ignore_not_found(File::open(path))? {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

/// Reads the number after `field` in `/proc/PID/FILE_NAME`.
pub fn read_process_counter(pid: u32, file_name: &str, field: &str) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/{file_name}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'))?.split_whitespace().next()?.parse().ok()
}

/// Returns the median and the 99th percentile of the non-empty `durations`, in milliseconds.
pub fn compute_percentiles_ms(mut durations: Vec<Duration>) -> [f64; 2] {
    durations.sort_unstable();
    [50, 99].map(|percent| durations[durations.len() * percent / 100].as_micros() as f64 / 1e3)
}
