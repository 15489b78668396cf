//! The index against an in-memory model, across flushes, merges, crashes and damage.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

fn scan_all(index: &FileIndex) -> StoreResult<Vec<IndexEntry>> {
    index.scan(FileKey(0)..=FileKey(u64::MAX), |_| true)
}

fn list_files(directory: &Path) -> BTreeSet<PathBuf> {
    std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Creates an index with one run of 1,000 deals for each of the volumes 0 and 1.
fn create_two_runs(directory: &Path) -> FileIndex {
    let index = FileIndex::open(directory).unwrap();
    for volume_id in 0..2 {
        index.insert(volume_id, 0, &(0..1000).map(|key| FileKey(key << 50)).collect::<Vec<_>>()).unwrap();
        index.set_height(7);
        index.flush().unwrap();
    }
    index
}

#[test]
fn random_operations_match_the_model() {
    const DEAL_COUNT: u32 = 2000;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    // Keys are uniform, clustered, or one of three values that fill several pages.
    let mut draw_key = || match rng.random_range(0..4) {
        0 => FileKey([0, 1 << 63, u64::MAX][rng.random_range(0..3)]),
        1 => FileKey(rng.random_range(0..5000)),
        _ => FileKey(rng.random()),
    };
    let volumes: Vec<Vec<_>> = (0..10).map(|_| (0..DEAL_COUNT).map(|_| draw_key()).collect()).collect();
    let build_entry = |volume_id: VolumeId, deal_index: u32| IndexEntry {
        key: volumes[volume_id as usize][deal_index as usize],
        volume_id,
        deal_index,
    };
    let directory = tempfile::tempdir().unwrap();
    let mut index = FileIndex::open(directory.path()).unwrap();
    let (mut visible, mut durable) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..250 {
        let volume_id = rng.random_range(0..10);
        match rng.random_range(0..10) {
            0 => {
                index = FileIndex::open(directory.path()).unwrap();
                visible = durable.clone();
            }
            1 => index.compact(|| false).unwrap(),
            2 | 3 => {
                index.flush().unwrap();
                durable = visible.clone();
            }
            _ => {
                let start = rng.random_range(0..DEAL_COUNT);
                let end = DEAL_COUNT.min(start + rng.random_range(0..600));
                index.insert(volume_id, start, &volumes[volume_id as usize][start as usize..end as usize]).unwrap();
                visible.extend((start..end).map(|deal_index| build_entry(volume_id, deal_index)));
            }
        }
        let missing = (0..DEAL_COUNT).filter(|&deal_index| !visible.contains(&build_entry(volume_id, deal_index)));
        assert!(missing.eq(index.list_gaps(volume_id, DEAL_COUNT).into_iter().flatten()));
        for _ in 0..8 {
            let key = build_entry(volume_id, rng.random_range(0..DEAL_COUNT)).key;
            let expected: Vec<_> = visible.iter().copied().filter(|entry| entry.key == key).collect();
            assert_eq!(index.scan(key..=key, |_| true).unwrap(), expected);
        }
    }
    assert!(scan_all(&index).unwrap().into_iter().eq(visible));
}

#[test]
fn damaged_page_is_an_error_and_turns_the_index_into_gaps() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_two_runs(directory.path());
    let path = index.contents.read().runs[0].path.clone();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[5000] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(matches!(scan_all(&index), Err(StoreError::Corrupt { .. })));
    assert_eq!(index.get_reset_count(), 1);
    for index in [index, FileIndex::open(directory.path()).unwrap()] {
        assert_eq!((index.get_height(), index.list_gaps(0, 1000).pop()), (0, Some(0..1000)));
    }
}

#[test]
fn index_with_a_missing_or_truncated_file_opens_empty() {
    for (file_index, is_removed) in (0..3).flat_map(|file_index| [(file_index, false), (file_index, true)]) {
        let directory = tempfile::tempdir().unwrap();
        drop(create_two_runs(directory.path()));
        let path = list_files(directory.path()).into_iter().nth(file_index).unwrap();
        if is_removed { std::fs::remove_file(path) } else { std::fs::write(path, [1; 20]) }.unwrap();
        let index = FileIndex::open(directory.path()).unwrap();
        assert_eq!((index.count_entries(), index.list_gaps(1, 1000).pop()), (0, Some(0..1000)));
    }
}

#[test]
fn cancelled_or_crashed_merge_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_two_runs(directory.path());
    let (files, entries) = (list_files(directory.path()), scan_all(&index).unwrap());
    assert!(index.compact(|| true).is_err());
    assert_eq!(list_files(directory.path()), files);

    let inputs = index.contents.read().runs.clone();
    index.merge_runs(&inputs, || false).unwrap();
    let index = FileIndex::open(directory.path()).unwrap();
    assert_eq!((list_files(directory.path()), index.get_height()), (files, 7));

    index.compact(|| false).unwrap();
    assert_eq!((list_files(directory.path()).len(), scan_all(&index).unwrap()), (2, entries));
}

#[test]
fn flush_during_a_merge_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_two_runs(directory.path());
    index.compact(|| index.insert(2, 0, &[FileKey(5)]).and_then(|()| index.flush()).is_err()).unwrap();
    assert_eq!(scan_all(&FileIndex::open(directory.path()).unwrap()).unwrap().len(), 2001);
}

#[test]
fn filter_of_a_reopened_run_passes_all_present_keys_and_few_absent_ones() {
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(2));
    let keys: Vec<_> = (0..20_000).map(|_| FileKey(rng.random())).collect();
    let (present_keys, absent_keys) = keys.split_at(10_000);
    let index = FileIndex::open(directory.path()).unwrap();
    index.insert(0, 0, present_keys).and_then(|()| index.flush()).unwrap();

    let run = FileIndex::open(directory.path()).unwrap().contents.read().runs[0].clone();
    assert!(present_keys.iter().all(|&key| run.may_contain(key)));
    let false_positive_count = absent_keys.iter().filter(|&&key| run.may_contain(key)).count();
    assert!(false_positive_count < 250, "{false_positive_count} of 10,000 absent keys pass the filter");
}

#[test]
fn damaged_pages_of_a_large_index_fail_only_their_range_until_it_is_restored() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let volumes = Vec::from_iter((0..3).map(|id| (id, Vec::from_iter((0..70_000).map(|_| FileKey(rng.random()))))));
    // The first page, two in the middle, and the last one of the first run.
    for (pages, is_reopened) in [(0..1, false), (300..302, false), (300..302, true), (549..550, true)] {
        let directory = tempfile::tempdir().unwrap();
        let mut index = FileIndex::open(directory.path()).unwrap();
        index.fill_gaps(&volumes[..2]).and_then(|()| index.fill_gaps(&volumes)).and_then(|()| index.flush()).unwrap();
        assert_eq!(index.take_extended_volumes(), [0, 1, 2].into());
        let (entries, path) = (scan_all(&index).unwrap(), index.contents.read().runs[0].path.clone());
        assert_eq!(entries.len(), 210_000);
        let mut bytes = std::fs::read(&path).unwrap();
        pages.for_each(|page_index: usize| bytes[page_index * 4096 + 20] ^= 1);
        std::fs::write(&path, bytes).unwrap();
        if is_reopened {
            index = FileIndex::open(directory.path()).unwrap();
        } else {
            assert!(index.compact(|| false).is_err());
        }
        index.compact(|| false).unwrap();

        let keys = index.find_damaged_range().unwrap();
        let start = entries.partition_point(|entry| entry.key < *keys.start());
        let end = entries.partition_point(|entry| entry.key <= *keys.end());
        assert!(end - start < 1_000, "the range has {} entries", end - start);
        let nearby_entries = &entries[start.saturating_sub(600)..entries.len().min(end + 600)];
        for entry in nearby_entries {
            match index.scan(entry.key..=entry.key, |_| true) {
                Ok(found) => assert_eq!(found, [*entry]),
                Err(_) => assert!(keys.contains(&entry.key)),
            }
        }
        assert!(scan_all(&index).is_err() && index.list_gaps(0, 70_000).is_empty() && index.get_reset_count() == 0);

        index.insert_entries(&entries[start..end]).and_then(|()| index.mark_range_restored(&keys)).unwrap();
        assert!(nearby_entries.iter().all(|it| index.scan(it.key..=it.key, |_| true).unwrap() == [*it]));
        index.compact(|| false).unwrap();
        let index = FileIndex::open(directory.path()).unwrap();
        assert!(index.find_damaged_range().is_none() && scan_all(&index).unwrap() == entries);
    }
}

#[test]
fn random_damage_repairs_merges_and_restarts_never_hide_an_entry() {
    let (mut rng, directory) = (ChaCha8Rng::seed_from_u64(4), tempfile::tempdir().unwrap());
    let mut volumes = vec![(0, Vec::from_iter((0..140_000).map(|_| FileKey(rng.random()))))];
    let mut index = FileIndex::open(directory.path()).unwrap();
    let mut model = BTreeSet::from_iter(list_entries(0, 0, &volumes[0].1));
    let list_range = |model: &BTreeSet<IndexEntry>, keys: &RangeInclusive<FileKey>| {
        let entries = model.range(IndexEntry { key: *keys.start(), volume_id: 0, deal_index: 0 }..);
        Vec::from_iter(entries.copied().take_while(|entry| entry.key <= *keys.end()))
    };
    for volume_id in 1..60 {
        index.fill_gaps(&volumes).and_then(|()| index.flush()).unwrap();
        match rng.random_range(0..6) {
            0 => {
                let runs = index.contents.read().runs.clone();
                let path = &runs[rng.random_range(0..runs.len())].path;
                let mut bytes = std::fs::read(path).unwrap();
                let page_count = bytes.len() / 4096;
                let page_index = [0, 1, page_count / 2, page_count / 2 + 1, page_count - 1][rng.random_range(0..5)];
                bytes[page_index % page_count * 4096..][..100].fill(7);
                std::fs::write(path, bytes).unwrap();
            }
            1 => index = FileIndex::open(directory.path()).unwrap(),
            2 => drop(index.compact(|| false)),
            3 => {
                volumes.push((volume_id, Vec::from_iter((0..30_000).map(|_| FileKey(rng.random())))));
                model.extend(list_entries(volume_id, 0, &volumes[volumes.len() - 1].1));
            }
            _ => {
                if let Some(keys) = index.find_damaged_range() {
                    index.insert_entries(&list_range(&model, &keys)).unwrap();
                    index.mark_range_restored(&keys).unwrap();
                }
            }
        }
        index.fill_gaps(&volumes).unwrap();
        let reset_count = index.get_reset_count();
        for first_key in [0, u64::MAX / 2 - (1 << 56), u64::MAX - (1 << 56)].repeat(20) {
            let first_key = first_key + rng.random_range(0..1 << 56);
            let keys = FileKey(first_key)..=FileKey(first_key.saturating_add(1 << 53));
            match index.scan(keys.clone(), |_| true) {
                _ if index.get_reset_count() != reset_count => break,
                Ok(entries) => assert_eq!(entries, list_range(&model, &keys)),
                Err(_) => assert!(index.find_damaged_range().is_some()),
            }
        }
    }
}
