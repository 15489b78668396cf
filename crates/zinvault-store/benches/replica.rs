//! Times the replica store on one volume of 256 MiB: appends, loading, chunk proofs, reads and scans.

use std::time::Instant;

use zinvault_store::replica::DEFAULT_CACHE_BYTES;
use zinvault_store::replica::test_utils::{SealedFile, open_store};

const FILE_LENGTH: usize = 32 << 10;
const FILES_PER_BLOCK: u32 = 512;
const BLOCK_COUNT: u32 = 16;
const PROOF_COUNT: u64 = 2_000;

fn measure_seconds<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let start = Instant::now();
    let result = work();
    (start.elapsed().as_secs_f64(), result)
}

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path(), DEFAULT_CACHE_BYTES);
    let files: Vec<_> = (0..FILES_PER_BLOCK).map(|seed| SealedFile::new(seed.into(), FILE_LENGTH, 1)).collect();
    let file_count = FILES_PER_BLOCK * BLOCK_COUNT;
    let megabytes = f64::from(file_count) * FILE_LENGTH as f64 / 1e6;

    let (append_s, _) = measure_seconds(|| {
        let mut base = None;
        for _ in 0..BLOCK_COUNT {
            let mut writer = store.begin_version(0, base.as_deref()).unwrap();
            files.iter().for_each(|file| file.append_to(&mut writer));
            base = Some(writer.commit().unwrap());
        }
    });
    let (load_s, volume) = measure_seconds(|| open_store(directory.path(), DEFAULT_CACHE_BYTES).get_volume(0));
    let version = volume.unwrap().unwrap().versions().last().unwrap().clone();
    let positions: Vec<u64> = (0..PROOF_COUNT).map(|index| index * version.chunk_count() / PROOF_COUNT).collect();
    let (proof_s, proofs) = measure_seconds(|| version.build_chunk_proofs(file_count, &positions).unwrap());
    let (read_s, ()) =
        measure_seconds(|| (0..file_count).for_each(|index| drop(version.read_segment(index, 0).unwrap())));
    let (scan_s, damage) = measure_seconds(|| version.find_damage(None).unwrap());
    assert!(damage.is_empty());

    println!("append and commit: {:.0} files/s", f64::from(file_count) / append_s);
    println!("open and load: {:.1} ms", load_s * 1e3);
    println!(
        "chunk proof: {:.0} us, {} bytes",
        proof_s * 1e6 / PROOF_COUNT as f64,
        borsh::object_length(&proofs[0]).unwrap()
    );
    println!("verified read: {:.0} MB/s", megabytes / read_s);
    println!("scan: {:.0} MB/s", megabytes / scan_s);
    println!("disk overhead: {:.2}%", store.get_usage().unwrap().used_bytes as f64 / megabytes / 1e4 - 100.0);
}
