//! Pins the sealed format. Run with `ZINVAULT_UPDATE_VECTORS=1` only to change that format on purpose.

use serde_json::{Value, json};
use zinvault_seal::content::hash_content;
use zinvault_seal::*;

const VECTORS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.json");

/// Byte `i` of the file is `i % 251`. The network id, operator id, deal id and salt are 32 bytes of 1, 2, 3 and 4.
fn compute_vector(kernel: &Kernel, size: usize, rounds: u32) -> Value {
    let file: Vec<u8> = (0..size).map(|offset| (offset % 251) as u8).collect();
    let digest = hash_content(&file);
    let key = SealKey::new(&Hash([1; 32]), &[2; 32], &[3; 32], &digest.file_id);
    let mut chunks = pad_to_chunks(&file);
    let run = ChunkRun { key, salt: Hash([4; 32]), first_index: 0, chunks: &mut chunks };
    let leaves = kernel.seal_runs(&mut [run], rounds);
    json!({
        "size": size,
        "rounds": rounds,
        "file_id": digest.file_id,
        "outboard_blake3": Hash::from(blake3::hash(&digest.outboard)),
        "first_sealed_word": hex::encode(&chunks[0][..32]),
        "sealed_blake3": Hash::from(blake3::hash(chunks.as_flattened())),
        "replica_root": merkle::compute_root(leaves),
    })
}

#[test]
fn every_kernel_reproduces_the_committed_vectors() {
    for kernel in Kernel::list_supported() {
        let cases = [(0, 1), (0, 4), (1, 1), (1024, 1), (1025, 4), (16_385, 2), (100_000, 4)];
        let vectors = cases.map(|(size, rounds)| compute_vector(kernel, size, rounds));
        if std::env::var_os("ZINVAULT_UPDATE_VECTORS").is_some() {
            std::fs::write(VECTORS_PATH, serde_json::to_string_pretty(&vectors).unwrap() + "\n").unwrap();
        }
        let expected: Vec<Value> = serde_json::from_slice(&std::fs::read(VECTORS_PATH).unwrap()).unwrap();
        assert_eq!(vectors[..], expected, "kernel {}", kernel.name());
    }
}
