//! Fills a file index with generated deals, reopens it, and times look-ups. Prints one JSON object.
//!
//! `cargo bench -p zinvault-store --bench file_index -- [DEAL_COUNT]`. The files go under `TMPDIR`. Linux only.

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use zinvault_ledger::ids::FileId;
use zinvault_store::index::{FileIndex, FileKey};

/// 100 million files in 40,000 volumes.
const DEALS_PER_VOLUME: u64 = 2500;
const DEFAULT_DEAL_COUNT: u64 = 10_000_000;

fn generate_file_id(deal_number: u64) -> FileId {
    blake3::hash(&deal_number.to_le_bytes()).into()
}

fn fill_index(directory: &Path, volume_count: u64) {
    let index = FileIndex::open(directory).unwrap();
    for volume_id in 0..volume_count {
        let deal_numbers = volume_id * DEALS_PER_VOLUME..(volume_id + 1) * DEALS_PER_VOLUME;
        let keys: Vec<FileKey> = deal_numbers.map(|number| (&generate_file_id(number)).into()).collect();
        index.insert(volume_id as u32, 0, &keys).unwrap();
        index.compact(|| false).unwrap();
    }
    index.flush().unwrap();
}

/// Times look-ups, half of them of absent files. Each starts with `evicted_files` outside the page cache.
fn measure_lookups(
    index: &FileIndex,
    deal_count: u64,
    sample_count: usize,
    evicted_files: &[File],
) -> serde_json::Value {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(sample_count as u64);
    let mut times_ms = Vec::new();
    for _ in 0..sample_count {
        evicted_files.iter().for_each(|file| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap());
        let number = rng.random_range(0..2 * deal_count);
        let start = Instant::now();
        let entries = index.look_up(&generate_file_id(number)).unwrap();
        times_ms.push(start.elapsed().as_secs_f64() * 1e3);
        let found =
            entries.iter().map(|entry| u64::from(entry.volume_id) * DEALS_PER_VOLUME + u64::from(entry.deal_index));
        assert!(found.eq((number < deal_count).then_some(number)), "wrong entries {entries:?} for deal {number}");
    }
    times_ms.sort_by(f64::total_cmp);
    serde_json::json!({ "p50_ms": times_ms[sample_count / 2], "p99_ms": times_ms[sample_count * 99 / 100] })
}

fn read_peak_memory_kib() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?.parse().ok()
}

fn main() {
    let requested_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(DEFAULT_DEAL_COUNT);
    let volume_count = requested_count.div_ceil(DEALS_PER_VOLUME);
    let deal_count = volume_count * DEALS_PER_VOLUME;
    let directory = tempfile::tempdir().unwrap();

    let start = Instant::now();
    fill_index(directory.path(), volume_count);
    let fill_s = start.elapsed().as_secs_f64();

    // The index does nothing at shutdown, so this is also the path after SIGKILL.
    let start = Instant::now();
    let index = FileIndex::open(directory.path()).unwrap();
    let open_ms = start.elapsed().as_secs_f64() * 1e3;

    let paths = std::fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<File> = paths.map(|path| File::open(path).unwrap()).collect();
    let disk_bytes: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
    let report = serde_json::json!({
        "deal_count": deal_count,
        "run_count": files.len() - 1,
        "bytes_per_deal": disk_bytes as f64 / deal_count as f64,
        "fill_s": fill_s,
        "open_ms": open_ms,
        "cached_lookup": measure_lookups(&index, deal_count, 50_000, &[]),
        "uncached_lookup": measure_lookups(&index, deal_count, 3000, &files),
        "peak_memory_kib": read_peak_memory_kib(),
    });
    println!("{report}");
}
