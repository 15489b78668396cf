use zinvault_ledger::ids::{AccountId, DealId};
use zinvault_seal::content::count_segments;

use super::*;
use crate::history::HistoryStore;
use crate::index::{FileIndex, FileKey};
use crate::staging::StagingStore;
use crate::staging::tests::{generate_file, stage_file};

#[test]
fn staged_files_of_the_release_are_read_and_a_flipped_bit_costs_at_most_one() {
    let directory = copy_released_files();
    let (staging, contents) = (directory.path().join("staging"), [vec![3; 300], vec![4; 400], vec![5; (1 << 20) + 1]]);
    let account_id = AccountId::from_first_key(&read_genesis(directory.path()).accounts[0].key);
    let count_readable_files = || {
        let store = StagingStore::open(&staging).unwrap();
        let read_file = |content: &Vec<u8>| {
            let file = store.get_file(&DealId::new(&account_id, &blake3::hash(content).into(), 0))?;
            let segments =
                (0..count_segments(content.len() as u64)).flat_map(|index| file.read_segment(index).unwrap());
            file.read_outboard().unwrap();
            segments.eq(content.iter().copied()).then_some(())
        };
        contents.iter().filter_map(read_file).count()
    };
    let mut lost_count = 0;
    flip_bits(&list_paths(&staging)[0], 1, |_| lost_count += 2 - count_readable_files());
    assert_eq!(lost_count, 300 + 400);

    let [header, outboard] =
        ["large-file.header", "large-file.outboard"].map(|name| fs::read(directory.path().join(name)).unwrap());
    fs::write(staging.join("0123456789abcdef.file"), [header, contents[2].clone(), outboard].concat()).unwrap();
    assert_eq!(count_readable_files(), 3);
}

#[test]
fn flipped_bit_costs_only_the_staged_file_whose_bytes_it_is_in() {
    let directory = tempfile::tempdir().unwrap();
    let store = StagingStore::open(directory.path()).unwrap();
    let files = [stage_file(&store, 10, 1), stage_file(&store, 20, 1), generate_file(30, 1)];
    let mut writer = store.create_large_file(files[2].0).unwrap();
    writer.append(&files[2].1).unwrap();
    store.add_large_file(writer.verify().unwrap()).unwrap();
    let mut lost_counts = [0; 3];
    for path in list_paths(directory.path()) {
        flip_bits(&path, 1, |_| {
            let store = StagingStore::open(directory.path()).unwrap();
            for ((deal, content), lost_count) in files.iter().zip(&mut lost_counts) {
                match store.get_file(&deal.compute_id()).and_then(|file| file.read_segment(0).ok()) {
                    Some(found) => assert_eq!(found, *content),
                    None => *lost_count += 1,
                }
            }
        });
    }
    assert_eq!(lost_counts, [10, 20, 30]);
}

#[test]
fn history_of_either_version_loses_nothing_to_a_flipped_bit() {
    let directory = copy_released_files();
    let store = HistoryStore::open(&directory.path().join("history")).unwrap();
    let [volume_id] = store.list_volumes().unwrap().try_into().unwrap();
    let (expected, path) =
        (store.read_history(volume_id).unwrap(), directory.path().join(format!("history/{volume_id}.log")));
    assert!(expected.len() > 1);
    for _ in 0..2 {
        flip_bits(&path, 5, |offset| assert_eq!(store.read_history(volume_id).unwrap(), expected, "offset {offset}"));
        store.add_proofs(volume_id, []).unwrap();
    }
}

#[test]
fn index_with_a_flipped_bit_is_complete_or_reports_its_gap() {
    let directory = copy_released_files();
    let path = directory.path().join("index");
    let scan_index = |index: &FileIndex| index.scan(FileKey(0)..=FileKey(u64::MAX), |_| true).unwrap();
    let expected = scan_index(&FileIndex::open(&path).unwrap());
    let files = Vec::from_iter(list_paths(&path).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    for (bytes, file_path) in &files {
        flip_bits(file_path, bytes.len() / 100, |offset| {
            let index = FileIndex::open(&path).unwrap();
            assert!(
                scan_index(&index) == expected || !index.list_gaps(expected[0].volume_id, 1).is_empty(),
                "offset {offset}"
            );
            files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        });
    }
}
