//! Generated deals and timing helpers for the benchmarks of the index. Linux only.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{FileId, VolumeId};

use super::{FileIndex, FileKey};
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
