use std::fs;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zinvault_ledger::ids::AccountId;
use zinvault_seal::content::count_segments;

use super::*;
use crate::StoreError;

const LARGE_FILE_SIZE: usize = 2 * SEGMENT_LENGTH + 5;

pub(crate) fn generate_file(size: usize, expiry_tick: Tick) -> (Deal, Vec<u8>) {
    let mut content = vec![0; size];
    ChaCha8Rng::seed_from_u64(size as u64).fill_bytes(&mut content);
    let ContentDigest { file_id, sha256, size, .. } = hash_content(&content);
    (
        Deal {
            account_id: AccountId::ZERO,
            file_id,
            sha256,
            size,
            sequence: 0,
            expiry_tick,
            catalog_entry: None,
            reservation: None,
        },
        content,
    )
}

pub(crate) fn stage_file(store: &StagingStore, size: usize, expiry_tick: Tick) -> (Deal, Vec<u8>) {
    let (deal, content) = generate_file(size, expiry_tick);
    if deal.size <= MAX_SMALL_FILE_SIZE {
        store.add_small_files(&[VerifiedSmallFile::new(deal, content.clone().into()).unwrap()]).unwrap();
    } else {
        let mut writer = store.create_large_file(deal).unwrap();
        content.chunks(100_000).for_each(|piece| writer.append(piece).unwrap());
        store.add_large_file(writer.verify().unwrap()).unwrap();
    }
    (deal, content)
}

fn read_file(store: &StagingStore, deal: &Deal) -> Option<Vec<u8>> {
    let file = store.get_file(&deal.compute_id())?;
    Some((0..count_segments(deal.size)).flat_map(|index| file.read_segment(index).unwrap()).collect())
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn files_survive_a_restart_and_their_removal_empties_the_directory() {
    let directory = tempfile::tempdir().unwrap();
    let store = StagingStore::open(directory.path()).unwrap();
    let sizes = [0, 1, 1025, 40_000, SEGMENT_LENGTH, SEGMENT_LENGTH + 1, LARGE_FILE_SIZE];
    let files = std::thread::scope(|scope| {
        let store = &store;
        sizes.map(|size| scope.spawn(move || stage_file(store, size, 10))).map(|thread| thread.join().unwrap())
    });
    drop(store);

    let store = StagingStore::open(directory.path()).unwrap();
    assert_eq!(store.get_staged_bytes(), sizes.iter().sum::<usize>() as u64);
    for (deal, content) in &files {
        assert_eq!(read_file(&store, deal).as_ref(), Some(content));
        let outboard = store.get_file(&deal.compute_id()).unwrap().read_outboard().unwrap();
        assert_eq!(outboard, hash_content(content).outboard);
    }
    store.remove_files(&files.map(|(deal, _)| deal.compute_id()));
    assert_eq!((store.get_staged_bytes(), list_paths(directory.path())), (0, vec![]));
}

#[test]
fn recovery_discards_a_torn_record_and_a_partial_file() {
    let directory = tempfile::tempdir().unwrap();
    let store = StagingStore::open(directory.path()).unwrap();
    let (intact_deal, content) = stage_file(&store, 3000, 10);
    // The torn record repeats the intact deal under a later expiry, so it must not shadow the intact one.
    stage_file(&store, 3000, 20);
    let log_path = list_paths(directory.path()).remove(0);
    std::mem::forget(store.create_large_file(generate_file(LARGE_FILE_SIZE, 10).0).unwrap());
    drop(store);
    let log_file = fs::File::options().write(true).open(&log_path).unwrap();
    log_file.set_len(log_file.metadata().unwrap().len() - 1000).unwrap();

    let store = StagingStore::open(directory.path()).unwrap();
    assert_eq!(read_file(&store, &intact_deal), Some(content));
    assert_eq!(list_paths(directory.path()), [log_path]);
}

#[test]
fn the_latest_expiry_of_a_deal_is_durable() {
    let directory = tempfile::tempdir().unwrap();
    let store = StagingStore::open(directory.path()).unwrap();
    let [small_deal, _, _] = [10, 30, 20].map(|expiry_tick| stage_file(&store, 100, expiry_tick).0);
    let (large_deal, _) = stage_file(&store, LARGE_FILE_SIZE, 10);
    assert!(store.extend_large_file(&Deal { expiry_tick: 30, ..large_deal }).unwrap());
    assert!(!store.extend_large_file(&Deal { sha256: Hash::ZERO, ..large_deal }).unwrap());
    drop(store);

    let store = StagingStore::open(directory.path()).unwrap();
    store.remove_expired_files(30);
    assert!(read_file(&store, &small_deal).is_some() && read_file(&store, &large_deal).is_some());
    store.remove_expired_files(31);
    assert_eq!(list_paths(directory.path()), Vec::<PathBuf>::new());
}

#[test]
fn a_flipped_byte_fails_the_read() {
    for size in [5000, LARGE_FILE_SIZE] {
        let directory = tempfile::tempdir().unwrap();
        let store = StagingStore::open(directory.path()).unwrap();
        let (deal, _) = stage_file(&store, size, 10);
        let path = list_paths(directory.path()).remove(0);
        let mut stored_bytes = fs::read(&path).unwrap();
        stored_bytes[1000] ^= 1;
        fs::write(&path, stored_bytes).unwrap();
        let result = store.get_file(&deal.compute_id()).unwrap().read_segment(0);
        assert!(matches!(result, Err(StoreError::Corrupt { .. })), "size {size}");
    }
}

#[test]
fn content_must_match_all_three_fields_of_the_deal() {
    let (deal, content) = generate_file(100, 10);
    let verify_content = |deal| VerifiedSmallFile::new(deal, content.clone().into()).unwrap_err();
    assert!(matches!(verify_content(Deal { size: 99, ..deal }), ContentMismatch::Size { .. }));
    assert!(matches!(verify_content(Deal { file_id: Hash::ZERO, ..deal }), ContentMismatch::FileId { .. }));
    assert!(matches!(verify_content(Deal { sha256: Hash::ZERO, ..deal }), ContentMismatch::Sha256 { .. }));
}

#[test]
fn a_release_keeps_a_file_that_was_acknowledged_with_a_later_expiry() {
    let directory = tempfile::tempdir().unwrap();
    let store = StagingStore::open(directory.path()).unwrap();
    let (deal, _) = stage_file(&store, 100, 20);
    for (max_expiry_tick, expected_bytes) in [(19, 100), (20, 0)] {
        store.release_files(vec![(deal.compute_id(), max_expiry_tick)]);
        assert_eq!(store.get_staged_bytes(), expected_bytes);
    }
}

#[test]
fn compaction_frees_the_log_files_that_a_few_records_retain() {
    let directory = tempfile::tempdir().unwrap();
    let store = StagingStore::open(directory.path()).unwrap();
    let stage_and_remove = |index| {
        let retained_file = stage_file(&store, index * 2000, 10);
        store.remove_files(&[stage_file(&store, SEGMENT_LENGTH - index, 10).0.compute_id()]);
        retained_file
    };
    let retained_files: Vec<_> = (0..12).map(stage_and_remove).collect();
    let measure_directory =
        || list_paths(directory.path()).iter().map(|path| path.metadata().unwrap().len()).sum::<u64>();
    store.compact_log().unwrap();
    assert!(measure_directory() > 12_000_000);
    store.compact_log().unwrap();
    assert!(measure_directory() < 140_000);
    drop(store);

    let store = StagingStore::open(directory.path()).unwrap();
    for (deal, content) in retained_files {
        assert_eq!(read_file(&store, &deal), Some(content));
    }
}

#[test]
fn segments_arrive_in_any_order_and_are_readable_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let store = StagingStore::open(directory.path()).unwrap();
    let (deal, content) = generate_file(3 * SEGMENT_LENGTH + 5, 10);
    let segments = Vec::from_iter(content.chunks(SEGMENT_LENGTH));
    let mut file = PartialFile::new(store.create_large_file(deal).unwrap()).unwrap();
    let reader = file.reader().clone();
    for (index, bytes) in [(4, segments[3]), (3, segments[0]), (0, segments[3])] {
        assert!(matches!(file.write_segment(index, bytes), Err(StoreError::InvalidArgument(_))));
        assert!(reader.read_segment(index).is_err());
    }
    for (index, expected_count) in [(3, 0), (0, 1), (2, 1), (0, 1), (1, 4)] {
        file.write_segment(index, segments[index as usize]).unwrap();
        assert_eq!(file.segment_count(), expected_count);
        assert_eq!(reader.read_segment(index).unwrap(), segments[index as usize]);
    }
    store.add_large_file(file.verify().unwrap()).unwrap();
    drop(store);
    let staged = StagingStore::open(directory.path()).unwrap().get_file(&deal.compute_id()).unwrap();
    assert_eq!((0..4).flat_map(|index| staged.read_segment(index).unwrap()).collect::<Vec<_>>(), content);
}
