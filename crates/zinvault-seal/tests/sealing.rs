//! Sealing and chunk proofs through the public API.

use zinvault_seal::test_data::{BOUNDARY_SIZES, generate_bytes};
use zinvault_seal::*;

const SALT: Hash = Hash([4; 32]);

fn derive_key(file: &[u8]) -> SealKey {
    SealKey::new(&Hash([1; 32]), &[2; 32], &[3; 32], &blake3::hash(file).into())
}

#[test]
fn all_kernels_seal_identically_and_round_trip() {
    for size in BOUNDARY_SIZES {
        let file = generate_bytes(1, size);
        let (key, plaintext) = (derive_key(&file), pad_to_chunks(&file));
        let mut first_leaves = None;
        for kernel in Kernel::list_supported() {
            let mut chunks = plaintext.clone();
            let mut runs = [ChunkRun { key, salt: SALT, first_index: 0, chunks: &mut chunks }];
            let leaves = kernel.seal_runs(&mut runs, 2);
            assert!(runs[0].chunks.iter().map(|chunk| hash_leaf(&SALT, chunk)).eq(leaves.iter().copied()));
            assert!(*first_leaves.get_or_insert(leaves.clone()) == leaves, "kernel {}, size {size}", kernel.name());
            kernel.unseal_runs(&mut runs, 2);
            assert!(chunks == plaintext, "kernel {}, size {size}", kernel.name());
        }
    }
}

#[test]
fn files_sealed_in_one_call_match_their_single_chunk_proofs() {
    let files: Vec<_> = (0..40).map(|seed| generate_bytes(seed, seed as usize * 97)).collect();
    let mut buffers: Vec<_> = files.iter().map(|file| pad_to_chunks(file)).collect();
    let mut runs: Vec<_> = (files.iter().zip(&mut buffers))
        .map(|(file, chunks)| ChunkRun {
            key: derive_key(file),
            salt: Hash([file.len() as u8; 32]),
            first_index: 0,
            chunks,
        })
        .collect();
    let mut leaves = seal_runs(&mut runs, 4).into_iter();
    for (file, run) in files.iter().zip(&runs) {
        for index in 0..run.chunks.len() as u64 {
            let proof = SealedChunk::from_file(&run.key, run.salt, file, index, 4).unwrap();
            assert_eq!(proof.verify(&run.key, file.len() as u64, index, 4), Ok(leaves.next().unwrap()));
        }
    }
    assert_eq!(leaves.next(), None);
}

#[test]
fn proof_is_bound_to_every_key_part_and_parameter() {
    let file = vec![0; 4 * CHUNK_LENGTH];
    let (key, size) = (derive_key(&file), file.len() as u64);
    let proof = SealedChunk::from_file(&key, SALT, &file, 1, 2).unwrap();
    assert!(proof.verify(&key, size, 1, 2).is_ok());
    for (network, operator, deal) in [(9, 2, 3), (1, 9, 3), (1, 2, 9)] {
        let other_key = SealKey::new(&Hash([network; 32]), &[operator; 32], &[deal; 32], key.file_id());
        assert!(proof.verify(&other_key, size, 1, 2).is_err());
    }
    assert!(proof.verify(&key, size, 1, 1).is_err());
    assert!(proof.verify(&key, size, u64::MAX, 2).is_err());
    let moved = SealedChunk { sealed: proof.sealed, ..SealedChunk::from_file(&key, SALT, &file, 2, 2).unwrap() };
    assert!(moved.verify(&key, size, 2, 2).is_err());
}

#[test]
fn encoded_proof_has_no_free_byte() {
    for (size, index) in [(0, 0), (1, 0), (2 * CHUNK_LENGTH + 1, 2), (3 * CHUNK_LENGTH, 1)] {
        let file = generate_bytes(2, size);
        let key = derive_key(&file);
        let encoded = borsh::to_vec(&SealedChunk::from_file(&key, SALT, &file, index, 1).unwrap()).unwrap();
        for offset in 0..encoded.len() {
            let mut altered = encoded.clone();
            altered[offset] ^= 1 << (offset % 8);
            let proof = borsh::from_slice::<SealedChunk>(&altered);
            assert!(!proof.is_ok_and(|proof| proof.verify(&key, size as u64, index, 1).is_ok()), "offset {offset}");
        }
    }
}

#[test]
fn correctly_sealed_non_zero_padding_is_rejected() {
    let key = derive_key(b"abc");
    let mut chunks = pad_to_chunks(b"abc\0nonce");
    seal_runs(&mut [ChunkRun { key, salt: SALT, first_index: 0, chunks: &mut chunks }], 1);
    let proof = SealedChunk { sealed: Box::new(chunks[0]), salt: SALT, content_path: Vec::new() };
    assert_eq!(proof.verify(&key, 3, 0, 1), Err(ChunkProofError::NonZeroPadding { content_length: 3 }));
}
