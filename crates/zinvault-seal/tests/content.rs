//! Content proofs against the reference BLAKE3 and SHA-256 implementations.

use sha2::{Digest, Sha256};
use zinvault_seal::content::*;
use zinvault_seal::test_data::{BOUNDARY_SIZES, generate_bytes};
use zinvault_seal::{Hash, count_chunks};

fn slice_file<'a>(file: &'a [u8], subtree: &Subtree) -> &'a [u8] {
    &file[subtree.byte_range().start as usize..][..subtree.byte_count()]
}

#[test]
fn digest_matches_reference_hashes_for_any_write_length() {
    for size in BOUNDARY_SIZES {
        let file = generate_bytes(1, size);
        for write_length in [1000, GROUP_LENGTH, 3 * GROUP_LENGTH + 5, usize::MAX] {
            let mut hasher = ContentHasher::new();
            file.chunks(write_length).for_each(|bytes| hasher.update(bytes));
            hasher.update(&[]);
            let digest = hasher.finalize();
            assert_eq!(digest.file_id, blake3::hash(&file).into(), "size {size}");
            assert_eq!(digest.sha256, Hash(Sha256::digest(&file).into()));
            assert_eq!(digest.size, size as u64);
            verify_outboard(&digest.file_id, digest.size, &digest.outboard).unwrap();
        }
    }
}

#[test]
fn every_segment_and_chunk_verifies() {
    for size in BOUNDARY_SIZES {
        let file = generate_bytes(2, size);
        let ContentDigest { file_id, size, outboard, .. } = hash_content(&file);
        for index in 0..count_segments(size) {
            let segment = Subtree::for_segment(size, index).unwrap();
            let path = segment.build_path(&outboard[..]).unwrap();
            assert_eq!(path, segment.build_path_from_file(&file));
            segment.verify(&file_id, slice_file(&file, &segment), &path).unwrap();
        }
        for index in 0..count_chunks(size) {
            let chunk = Subtree::for_chunk(size, index).unwrap();
            let group = Subtree::for_group(size, index / GROUP_CHUNK_COUNT).unwrap();
            let path = build_chunk_path(size, index, slice_file(&file, &group), &outboard[..]).unwrap();
            chunk.verify(&file_id, slice_file(&file, &chunk), &path).unwrap();
        }
        assert!(Subtree::for_segment(size, count_segments(size)).is_err());
        assert!(Subtree::for_chunk(size, count_chunks(size)).is_err());
    }
}

#[test]
fn altered_content_path_index_or_size_is_rejected() {
    let file = vec![0; 4 * GROUP_LENGTH];
    let ContentDigest { file_id, size, outboard, .. } = hash_content(&file);
    let group = Subtree::for_group(size, 3).unwrap();
    let (content, path) = (slice_file(&file, &group), group.build_path(&outboard[..]).unwrap());
    let altered = [&[1], &content[1..]].concat();
    assert!(matches!(group.verify(&file_id, &altered, &path), Err(ContentError::WrongFileId { .. })));
    assert!(matches!(group.verify(&file_id, &content[1..], &path), Err(ContentError::WrongContentLength { .. })));
    assert!(matches!(group.verify(&file_id, content, &path[1..]), Err(ContentError::WrongPathLength { .. })));
    assert!(group.verify(&file_id, content, &[path[1], path[0]]).is_err());
    assert!(Subtree::for_group(size, 2).unwrap().verify(&file_id, content, &path).is_err());
    assert!(Subtree::for_group(size - 1, 3).unwrap().verify(&file_id, &content[1..], &path).is_err());
    assert!(Subtree::for_group(size + 1, 3).unwrap().verify(&file_id, content, &path).is_err());
}

#[test]
fn largest_claimed_size_is_rejected_without_overflow() {
    let segment = Subtree::for_segment(u64::MAX, count_segments(u64::MAX) - 1).unwrap();
    let result = segment.verify(&Hash::ZERO, &vec![0; segment.byte_count()], &[Hash::ZERO; 44]);
    assert!(matches!(result, Err(ContentError::WrongFileId { .. })));
    assert!(Subtree::for_segment(u64::MAX, u64::MAX).is_err());
}

#[test]
fn outboard_with_any_altered_node_is_rejected() {
    let ContentDigest { file_id, size, outboard, .. } = hash_content(&generate_bytes(3, 10 * GROUP_LENGTH + 1));
    for offset in (0..outboard.len()).step_by(32) {
        let mut altered = outboard.clone();
        altered[offset] ^= 1;
        assert!(verify_outboard(&file_id, size, &altered).is_err(), "offset {offset}");
    }
    assert!(verify_outboard(&file_id, size, &outboard[32..]).is_err());
}
