//! Times each kernel against the `sloth256-189` crate on one core and one round. The last line is a JSON object.
//!
//! Our times include key derivation, and for encoding the leaf hashes. Samples are short and interleaved, and each
//! figure is a median, so load on the machine affects all contestants alike.
//!
//! With the arguments `THREAD_COUNT ROUND_COUNT`, it prints only the sealing rate of that many threads together.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Mutex;
use std::time::Instant;

use zinvault_seal::content::{self, OutboardHasher, SEGMENT_LENGTH, Subtree};
use zinvault_seal::test_data::generate_bytes;
use zinvault_seal::{CHUNK_LENGTH, Chunk, ChunkRun, Hash, Kernel, SealKey, SealedChunk, pad_to_chunks, seal_runs};

const SAMPLE_COUNT: u64 = 101;
const SAMPLE_LENGTH: usize = 64 * CHUNK_LENGTH;
const PEER_PIECE_LENGTH: usize = 4096;
const SCALING_THREAD_COUNT: usize = 8;

/// Throughput samples in MB/s, by measurement name.
#[derive(Default)]
struct Samples(BTreeMap<String, Vec<f64>>);

impl Samples {
    fn measure<T>(&mut self, name: &str, byte_count: usize, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let output = black_box(work());
        let rate = byte_count as f64 / start.elapsed().as_secs_f64() / 1e6;
        self.0.entry(name.to_owned()).or_default().push(rate);
        output
    }

    fn compute_medians(mut self) -> BTreeMap<String, f64> {
        self.0.values_mut().for_each(|rates| rates.sort_by(f64::total_cmp));
        self.0.into_iter().map(|(name, rates)| (name, rates[rates.len() / 2])).collect()
    }
}

/// Treats `chunks` as files of `file_chunk_count` chunks each.
fn build_runs(chunks: &mut [Chunk], file_chunk_count: usize) -> Vec<ChunkRun<'_>> {
    (chunks.chunks_mut(file_chunk_count).enumerate())
        .map(|(index, chunks)| {
            let key = SealKey::new(&Hash([1; 32]), &[2; 32], &[index as u8; 32], &Hash([3; 32]));
            ChunkRun { key, salt: Hash([4; 32]), first_index: 0, chunks }
        })
        .collect()
}

fn measure_peer(samples: &mut Samples, plaintext: &[u8]) {
    let mut bytes = plaintext.to_vec();
    for piece in bytes.chunks_mut(PEER_PIECE_LENGTH) {
        samples.measure("encode/peer", piece.len(), || sloth256_189::cpu::encode(piece, &[5; 32], 1).unwrap());
    }
    samples.measure("decode/peer", plaintext.len(), || {
        bytes.chunks_mut(PEER_PIECE_LENGTH).for_each(|piece| sloth256_189::cpu::decode(piece, &[5; 32], 1).unwrap());
    });
    assert!(bytes == plaintext, "the peer decoded wrong bytes");
}

fn measure_kernels(samples: &mut Samples, plaintext: &[u8], file_chunk_count: usize, suffix: &str) {
    let mut first_leaves = None;
    for kernel in Kernel::list_supported() {
        let name = kernel.name();
        let mut chunks = pad_to_chunks(plaintext);
        let leaves = samples.measure(&format!("encode/{name}{suffix}"), plaintext.len(), || {
            kernel.seal_runs(&mut build_runs(&mut chunks, file_chunk_count), 1)
        });
        assert!(*first_leaves.get_or_insert(leaves.clone()) == leaves, "kernel {name} sealed different bytes");
        samples.measure(&format!("decode/{name}{suffix}"), plaintext.len(), || {
            kernel.unseal_runs(&mut build_runs(&mut chunks, file_chunk_count), 1);
        });
        assert!(chunks.as_flattened() == plaintext, "kernel {name} decoded wrong bytes");
    }
}

fn measure_content(samples: &mut Samples, file: &[u8]) {
    let size = file.len() as u64;
    let file_id: Hash = samples.measure("content/blake3", file.len(), || blake3::hash(file).into());
    let (outboard_root, _) = samples.measure("content/outboard", file.len(), || {
        let mut hasher = OutboardHasher::default();
        hasher.update(file);
        hasher.finalize()
    });
    assert_eq!(outboard_root, file_id);
    samples.measure("content/outboard-and-sha256", file.len(), || content::hash_content(file));
    let segment = Subtree::for_segment(size, 0).unwrap();
    samples.measure("content/verify-segment", file.len(), || segment.verify(&file_id, file, &[]).unwrap());
    let key = SealKey::new(&Hash::ZERO, &[0; 32], &[0; 32], &file_id);
    let proof = SealedChunk::from_file(&key, Hash::ZERO, file, 7, 4).unwrap();
    samples.measure("verify-chunk-proof", CHUNK_LENGTH, || proof.verify(&key, size, 7, 4).unwrap());
}

/// Seals one large buffer with threads that take 256 KiB at a time.
fn measure_threads(samples: &mut Samples, chunks: &mut [Chunk], thread_count: usize, round_count: u32) {
    samples.measure(&format!("encode/threads-{thread_count}"), size_of_val(chunks), || {
        let jobs = Mutex::new(chunks.chunks_mut(256));
        std::thread::scope(|scope| {
            for _ in 0..thread_count {
                scope.spawn(|| {
                    for job in std::iter::from_fn(|| jobs.lock().unwrap().next()) {
                        black_box(seal_runs(&mut build_runs(job, usize::MAX), round_count));
                    }
                });
            }
        });
    });
}

fn main() {
    let mut samples = Samples::default();
    let mut chunks = pad_to_chunks(&generate_bytes(SAMPLE_COUNT, 128 << 20));
    if let [thread_count, round_count] = Vec::from_iter(std::env::args().filter_map(|it| it.parse::<u32>().ok()))[..] {
        (0..3).for_each(|_| measure_threads(&mut samples, &mut chunks, thread_count as usize, round_count));
        return samples.compute_medians().values().for_each(|rate| println!("{rate:.1} MB/s"));
    }
    for seed in 0..SAMPLE_COUNT {
        let plaintext = generate_bytes(seed, SAMPLE_LENGTH);
        measure_peer(&mut samples, &plaintext);
        measure_kernels(&mut samples, &plaintext, usize::MAX, "");
        measure_kernels(&mut samples, &plaintext, 1, "/1-kib-files");
        measure_content(&mut samples, &generate_bytes(seed, SEGMENT_LENGTH));
    }
    for thread_count in [1, SCALING_THREAD_COUNT].repeat(3) {
        measure_threads(&mut samples, &mut chunks, thread_count, 1);
    }

    let rates = samples.compute_medians();
    rates.iter().for_each(|(name, rate)| eprintln!("{name:<36}{rate:>10.1} MB/s"));
    let compare =
        |operation: &str, kernel: &str| rates[&format!("{operation}/{kernel}")] / rates[&format!("{operation}/peer")];
    let kernel = Kernel::detect().name();
    let compare_kernels = |operation: &str, suffix: &str| -> BTreeMap<_, _> {
        let names = Kernel::list_supported().iter().map(Kernel::name);
        names.map(|name| (name, compare(operation, &format!("{name}{suffix}")))).collect()
    };
    let report = serde_json::json!({
        "kernel": kernel,
        "encode_ratio": compare("encode", kernel),
        "decode_ratio": compare("decode", kernel),
        "encode_ratio_by_kernel": compare_kernels("encode", ""),
        "decode_ratio_by_kernel": compare_kernels("decode", ""),
        "small_file_decode_ratio_by_kernel": compare_kernels("decode", "/1-kib-files"),
        "small_file_encode_ratio": compare("encode", &format!("{kernel}/1-kib-files")),
        "speedup_on_8_threads": rates[&format!("encode/threads-{SCALING_THREAD_COUNT}")] / rates["encode/threads-1"],
        "chunk_proof_verify_us": CHUNK_LENGTH as f64 / rates["verify-chunk-proof"],
    });
    println!("{report}");
}
