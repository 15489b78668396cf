//! Fills a file index with generated deals, reopens it, and times look-ups. Prints one JSON object.
//!
//! `cargo bench -p zinvault-store --bench file_index -- [DEAL_COUNT]`. The files go under `TMPDIR`. Linux only.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use zinvault_ledger::file_keys::{FileKey, KeyDigest};
use zinvault_store::index::FileIndex;
use zinvault_store::index::test_utils::*;

/// 100 million files in 40,000 volumes.
const DEALS_PER_VOLUME: u32 = 2500;
/// A node writes the keys of this many volumes as one run.
const BACKFILL_BATCH_LENGTH: usize = 420;
const DEFAULT_DEAL_COUNT: u64 = 10_000_000;

/// Times look-ups, half of them of absent files. Each starts with `evicted_directory` outside the page cache.
fn measure_lookups(
    index: &FileIndex,
    volume_count: u32,
    sample_count: u32,
    evicted_directory: Option<&Path>,
) -> serde_json::Value {
    let count_reads = || read_process_counter(std::process::id(), "io", "syscr");
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(sample_count.into());
    let (mut durations, initial_read_count) = (Vec::new(), count_reads());
    for _ in 0..sample_count {
        evicted_directory.map(evict_directory).transpose().unwrap();
        let deal @ (volume_id, deal_index) =
            (rng.random_range(0..volume_count), rng.random_range(0..2 * DEALS_PER_VOLUME));
        let start = Instant::now();
        let entries = index.look_up(&generate_file_id(volume_id, deal_index)).unwrap();
        durations.push(start.elapsed());
        let found = entries.iter().map(|entry| (entry.volume_id, entry.deal_index));
        assert!(found.eq((deal_index < DEALS_PER_VOLUME).then_some(deal)), "wrong entries {entries:?} for {deal:?}");
    }
    let reads = count_reads().zip(initial_read_count).map(|(end, start)| (end - start) as f64 / sample_count as f64);
    let [p50_ms, p99_ms] = compute_percentiles_ms(durations);
    serde_json::json!({ "p50_ms": p50_ms, "p99_ms": p99_ms, "reads_per_lookup": reads })
}

/// Does what a new node does with its holders' responses: it verifies and indexes their keys, while it merges runs.
fn measure_backfill_s(volume_count: u32) -> f64 {
    let (directory, is_filled) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
    let (index, start) = (FileIndex::open(directory.path()).unwrap(), Instant::now());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_filled.load(Ordering::Relaxed) {
                index.compact(|| false).unwrap();
                std::thread::sleep(Duration::from_millis(100));
            }
        });
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for volume_ids in Vec::from_iter(0..volume_count).chunks(BACKFILL_BATCH_LENGTH) {
            let volumes = Vec::from_iter(volume_ids.iter().map(|&volume_id| {
                let keys = Vec::from_iter((0..DEALS_PER_VOLUME).map(|_| FileKey(rng.random())));
                std::hint::black_box(KeyDigest::default().extend(keys.iter().copied()));
                (volume_id, keys)
            }));
            index.fill_gaps(&volumes).unwrap();
        }
        is_filled.store(true, Ordering::Relaxed);
    });
    index.compact(|| false).unwrap();
    assert_eq!(index.count_entries(), u64::from(volume_count) * u64::from(DEALS_PER_VOLUME));
    start.elapsed().as_secs_f64()
}

fn main() {
    let requested_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(DEFAULT_DEAL_COUNT);
    let volume_count = requested_count.div_ceil(DEALS_PER_VOLUME.into()) as u32;
    let volumes: Vec<_> = (0..volume_count).map(|volume_id| (volume_id, DEALS_PER_VOLUME)).collect();
    let directory = tempfile::tempdir().unwrap();

    let start = Instant::now();
    fill_index(directory.path(), &volumes).unwrap();
    let fill_s = start.elapsed().as_secs_f64();

    // The index does nothing at shutdown, so this is also the path after a power loss.
    evict_directory(directory.path()).unwrap();
    let start = Instant::now();
    let index = FileIndex::open(directory.path()).unwrap();
    let open_ms = start.elapsed().as_secs_f64() * 1e3;

    // The same seed then repeats these look-ups from the page cache.
    measure_lookups(&index, volume_count, 50_000, None);
    let files = std::fs::read_dir(directory.path()).unwrap();
    let file_sizes: Vec<u64> = files.map(|entry| entry.unwrap().metadata().unwrap().len()).collect();
    let mut report = serde_json::json!({
        "deal_count": index.count_entries(),
        "run_count": file_sizes.len() - 1,
        "bytes_per_deal": file_sizes.iter().sum::<u64>() as f64 / index.count_entries() as f64,
        "fill_s": fill_s,
        "open_ms": open_ms,
        "cached_lookup": measure_lookups(&index, volume_count, 50_000, None),
        "uncached_lookup": measure_lookups(&index, volume_count, 3000, Some(directory.path())),
        "peak_memory_kib": read_process_counter(std::process::id(), "status", "VmHWM"),
    });
    drop((index, directory));
    report["backfill_s"] = measure_backfill_s(volume_count).into();
    println!("{report}");
}
