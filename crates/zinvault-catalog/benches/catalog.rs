//! Measures what 100 new files cost in a large catalog, and how long a page of a listing takes.
//!
//! Usage: `cargo bench -p zinvault-catalog --bench catalog -- [ENTRY_COUNT]...`. The files are in memory instead of on a
//! network, so a time excludes the waits for blocks. Prints one JSON object for each size.

use std::sync::Arc;
use std::time::Instant;

use peak_alloc::PeakAlloc;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use zinvault_catalog::memory_store::MemoryStore;
use zinvault_catalog::{Attributes, Catalog, Change, Entry, Naming, Write};
use zinvault_client::{AccountKey, FileDigest};
use zinvault_ledger::crypto::Keyring;
use zinvault_ledger::deal::DealEntry;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const FILES_PER_COMMIT: u64 = 100;
const COMMIT_COUNT: u64 = 200;
const PAGE_LENGTH: usize = 1000;
/// The catalog is filled in this many commits, which leaves a merge of nearly all of it unfinished.
const FILL_COMMIT_COUNT: u64 = 64;

/// The files of one commit share a directory, whose position among the others is random.
fn build_path(number: u64) -> Vec<u8> {
    let case_id = FileDigest::from_bytes(&(number / FILES_PER_COMMIT).to_be_bytes()).file_id;
    format!("records/district-court/{case_id:.12}/filing-{number:09}.pdf").into()
}

fn build_deal(number: u64) -> DealEntry {
    MemoryStore::build_deal(number)
}

fn summarize_samples(mut samples: Vec<f64>) -> Value {
    samples.sort_by(f64::total_cmp);
    let round_value = |value: f64| (value * 100.0).round() / 100.0;
    let (mean, max) = (samples.iter().sum::<f64>() / samples.len() as f64, samples[samples.len() - 1]);
    json!({"median": round_value(samples[samples.len() / 2]), "mean": round_value(mean), "max": round_value(max)})
}

struct Benchmark {
    store: Arc<MemoryStore>,
    entry_count: u64,
}

impl Benchmark {
    fn open_catalog(&self) -> Catalog {
        Catalog::open(self.store.clone(), AccountKey::new(Keyring::from_seed(&[1; 32]), None), None).unwrap()
    }

    async fn fill_catalog(&mut self, entry_count: u64) {
        for commit_number in 1..=FILL_COMMIT_COUNT {
            let catalog = self.open_catalog();
            while self.entry_count < entry_count * commit_number / FILL_COMMIT_COUNT {
                let (path, deal, mut change) =
                    (build_path(self.entry_count), build_deal(self.entry_count), Change::default());
                change.add_deal(&deal);
                change.set_entry(&Entry::new(path, &deal, Attributes::default(), 1));
                catalog.queue_change(change);
                self.entry_count += 1;
            }
            catalog.publish_changes().await.unwrap();
            catalog.fetch_view().await.unwrap();
            catalog.absorb_listings().await.unwrap();
            catalog.compact_if_due().await.unwrap();
        }
    }

    /// With `is_cold`, each commit starts with an empty cache, as on a new machine.
    async fn measure_commits(&mut self, is_cold: bool) -> Value {
        let (mut catalog, mut samples) = (self.open_catalog(), <[Vec<f64>; 4]>::default());
        let read_counters = |store: &MemoryStore| {
            let state = store.0.lock();
            (state.paid_credits as f64, state.read_byte_count as f64 / 1e6)
        };
        for _ in 0..COMMIT_COUNT {
            if is_cold {
                catalog = self.open_catalog();
            }
            ALLOCATOR.reset_peak_usage();
            let (start_time, start_memory, start) =
                (Instant::now(), ALLOCATOR.current_usage(), read_counters(&self.store));
            let (view, mut change) = (catalog.fetch_view().await.unwrap(), Change::default());
            for number in self.entry_count..self.entry_count + FILES_PER_COMMIT {
                let naming = Naming { path: Some(build_path(number)), ..Naming::default() };
                change.append(view.describe_upload(&build_deal(number), naming).await);
            }
            // As `put` does.
            change.add_revision();
            catalog.absorb_listings().await.unwrap();
            let write = catalog.begin_write(Write { guard: Some(view.get_guard()), is_atomic: true, ..change.into() });
            assert!(catalog.apply_write(&write, None).await.unwrap());
            self.entry_count += FILES_PER_COMMIT;
            let (end, memory_mb) = (read_counters(&self.store), (ALLOCATOR.peak_usage() - start_memory) as f64 / 1e6);
            let values = [start_time.elapsed().as_secs_f64() * 1e3, end.0 - start.0, end.1 - start.1, memory_mb];
            samples.iter_mut().zip(values).for_each(|(samples, value)| samples.push(value));
        }
        let [time_ms, credits, downloaded_mb, memory_mb] = samples.map(summarize_samples);
        json!({"ms": time_ms, "credits": credits, "downloaded_mb": downloaded_mb, "memory_mb": memory_mb})
    }

    /// Checks every entry, which also fills the cache on disk, and then times pages at random positions.
    async fn measure_listing(&self) -> Value {
        let (catalog, start_time, mut listed_count) = (self.open_catalog(), Instant::now(), 0);
        let view = catalog.fetch_view().await.unwrap();
        let mut entries = view.list_entries(b"");
        while let Some(entry) = entries.read_entry().await {
            let number = entry.digest.size;
            assert!(entry.path == build_path(number) && entry.digest == (&build_deal(number)).into());
            listed_count += 1;
        }
        assert_eq!((listed_count, view.check_complete()), (self.entry_count, Ok(())));
        let (all_s, mut random, mut samples) =
            (start_time.elapsed().as_secs_f32(), rand::rngs::StdRng::seed_from_u64(1), Vec::new());
        for _ in 0..COMMIT_COUNT {
            let (start_time, mut entries) = (Instant::now(), view.list_entries(b"records/"));
            entries.skip_past_path(&build_path(random.random_range(0..self.entry_count)));
            for _ in 0..PAGE_LENGTH {
                std::hint::black_box(entries.read_entry().await);
            }
            samples.push(start_time.elapsed().as_secs_f64() * 1e3);
        }
        json!({"all_s": all_s, "page_ms": summarize_samples(samples)})
    }
}

#[tokio::main]
async fn main() {
    let entry_counts: Vec<u64> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    for entry_count in if entry_counts.is_empty() { vec![10_000, 1_000_000] } else { entry_counts } {
        let mut benchmark = Benchmark { store: Arc::default(), entry_count: 0 };
        benchmark.fill_catalog(entry_count).await;
        let (cold, warm) = (benchmark.measure_commits(true).await, benchmark.measure_commits(false).await);
        let listing = benchmark.measure_listing().await;
        println!("{}", json!({"entry_count": entry_count, "cold": cold, "warm": warm, "listing": listing}));
    }
}
