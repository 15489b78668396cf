//! Times a node's copy job for one large file: read or fetch, verify, seal, hash, write the pack, and sync.
//!
//! Each run starts a new node, and every sealed byte is read back afterwards. The last line is a JSON object.

use std::sync::Arc;
use std::time::Instant;

use clap::Parser;
use zinvault_ledger::parameters::Parameters;
use zinvault_node::SealerFixture;
use zinvault_seal::Hash;
use zinvault_seal::content::SEGMENT_LENGTH;
use zinvault_store::replica::test_utils::{SealedFile, open_store};
use zinvault_store::replica::{DEFAULT_CACHE_BYTES, ReplicaStore, StoredVersion};

#[derive(Parser)]
struct Options {
    /// The sealing thread counts to compare. Speedups are relative to the first.
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    threads: Vec<usize>,
    /// The size of the file.
    #[arg(long, default_value_t = 1024)]
    size_mib: usize,
    /// Passes of the sealing permutation. One leaves the largest share to the serial parts.
    #[arg(long, default_value_t = 1)]
    seal_rounds: u64,
    /// Runs for each source and thread count.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn verify_content(version: &StoredVersion, file: &SealedFile) {
    for (index, expected) in (0..).zip(file.content.chunks(SEGMENT_LENGTH)) {
        assert!(version.read_segment(0, index).unwrap().content == expected, "segment {index} has wrong bytes");
    }
}

/// Returns the job's rate in MB/s. The file comes from two holders that serve `peer_store`, or else from staging.
async fn measure_job(mut fixture: SealerFixture, file: &SealedFile, peer_store: Option<&Arc<ReplicaStore>>) -> f64 {
    let upload = if let Some(store) = peer_store {
        if store.get_volume(fixture.volume_id).unwrap().is_none() {
            let mut writer = store.begin_version(fixture.volume_id, None).unwrap();
            file.append_to(&mut writer);
            writer.commit().unwrap();
        }
        // This loads the holders' pack into the page cache, since real holders do not share the node's disk.
        verify_content(&store.get_volume(fixture.volume_id).unwrap().unwrap().versions()[0], file);
        fixture.start_co_holders(store).await;
        fixture.build_upload(&file.content)
    } else {
        fixture.stage_content(&file.content)
    };
    let view = fixture.build_view(&[&upload], Hash([1; 32]));
    let start_time = Instant::now();
    let version = fixture.seal_volume(view).await;
    let rate = file.content.len() as f64 / start_time.elapsed().as_secs_f64() / 1e6;
    verify_content(&version, file);
    rate
}

#[tokio::main]
async fn main() {
    let options = Options::parse();
    let parameters = Parameters { seal_rounds: options.seal_rounds, ..Parameters::production() };
    let file = SealedFile::new(1, options.size_mib << 20, 1);
    let peer_directory = tempfile::tempdir().unwrap();
    let peer_store = Arc::new(open_store(peer_directory.path(), DEFAULT_CACHE_BYTES));
    let mut results = Vec::new();
    for (source, peer_store) in [("staging", None), ("peers", Some(&peer_store))] {
        let mut samples = vec![Vec::new(); options.threads.len()];
        for _ in 0..options.repeats {
            for (rates, &thread_count) in samples.iter_mut().zip(&options.threads) {
                let fixture = SealerFixture::start(parameters.clone(), thread_count);
                rates.push(measure_job(fixture, &file, peer_store).await);
            }
        }
        samples.iter_mut().for_each(|rates| rates.sort_by(f64::total_cmp));
        for (rates, thread_count) in samples.iter().zip(&options.threads) {
            let median = rates[options.repeats / 2];
            let speedup = median / samples[0][options.repeats / 2];
            eprintln!("from {source}, {thread_count} threads: {rates:.1?} MB/s, {speedup:.2}x");
            results.push(
                serde_json::json!({ "source": source, "threads": thread_count, "mb_per_s": median, "speedup": speedup }),
            );
        }
    }
    println!("{}", serde_json::json!({ "results": results }));
}
