//! Times one access to a full production volume that is not loaded: 1 GiB, 2,700 files, 170 blocks.
//!
//! Each access uses a newly opened store, with the files in the page cache.

use std::time::{Duration, Instant};

use rand::Rng;
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_store::replica::test_utils::{SealedFile, open_store};
use zinvault_store::replica::{DEFAULT_CACHE_BYTES, ReplicaStore};

const BLOCK_COUNT: usize = 170;
/// The first is the one that is read.
const FILE_LENGTHS: [usize; 4] = [32 << 10, 100_000, 300_000, 1_150_000];
const FILES_PER_BLOCK: usize = 16;
const ACCESS_COUNT: usize = 201;

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), DEFAULT_CACHE_BYTES);
    let files =
        Vec::from_iter((0..).zip(FILE_LENGTHS).map(|(seed, length)| SealedFile::new(seed.into(), length, seed)));
    let mut newest = None;
    for _ in 0..BLOCK_COUNT {
        let mut writer = store.begin_version(0, newest.as_deref()).unwrap();
        files.iter().cycle().take(FILES_PER_BLOCK).for_each(|file| file.append_to(&mut writer));
        newest = Some(writer.commit().unwrap());
    }
    let version = newest.unwrap();
    store.retain_versions(0, |other| other.number() == version.number()).and_then(|()| store.heal_log(0)).unwrap();
    let prefix = version.deals().get_prefix(version.deals().deal_count()).unwrap();
    let recorded = ReplicaVersion { replica_root: version.root(), sealed_chunk_count: version.chunk_count(), prefix };

    let report_times = |name: &str, access: &dyn Fn(&ReplicaStore)| {
        let mut durations = Vec::<Duration>::from_iter((0..ACCESS_COUNT).map(|_| {
            let (store, start) = (open_store(directory.path(), DEFAULT_CACHE_BYTES), Instant::now());
            access(&store);
            start.elapsed()
        }));
        durations.sort_unstable();
        let [median, p99] = [50, 99].map(|percent| durations[(ACCESS_COUNT - 1) * percent / 100]);
        println!("{name:<36} median {median:.2?}, p99 {p99:.2?}");
    };
    let draw_position = || [rand::rng().random_range(0..recorded.sealed_chunk_count)];
    report_times("chunk proof after a log replay", &|store| {
        let version = store.find_version(0, &recorded).unwrap().unwrap();
        version.build_chunk_proofs(prefix.deal_count, &draw_position()).unwrap();
    });
    report_times("chunk proof from the look-up file", &|store| {
        store.build_chunk_proofs(0, &recorded, &draw_position()).unwrap().unwrap();
    });
    report_times("file of 32 KiB from the look-up file", &|store| {
        let deal_index = rand::rng().random_range(0..prefix.deal_count / 4) * 4;
        let segment = store.read_version(0, |version| version.read_segment(deal_index, 0).map(Some)).unwrap();
        assert!(segment.is_some_and(|segment| segment.content == files[0].content));
    });
    report_times("check of the copy at a restart", &|store| assert!(store.is_settled_copy(0, &recorded, 0)));
    for extension in ["log", "lookup"] {
        let length = directory.path().join("volumes/0").with_extension(extension).metadata().unwrap().len();
        println!("{extension} file: {length} bytes");
    }
}
