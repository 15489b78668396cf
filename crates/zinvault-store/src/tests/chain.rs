use zinvault_consensus::{JournalRecord, SigningMark, StoredChain};

use super::*;
use crate::chain::{ChainStore, ValueFile};

fn open_store(directory: &TempDir) -> (ChainStore, StoredChain) {
    ChainStore::open(&directory.path().join("chain"), &read_genesis(directory.path()), None).unwrap()
}

#[test]
fn flipped_bit_in_the_journal_costs_at_most_one_block_and_then_the_later_signer_state() {
    let directory = copy_released_files();
    fs::remove_dir_all(directory.path().join("chain/blocks")).unwrap();
    let count_records = || {
        let journal = open_store(&directory).1.journal;
        let block_count = journal.iter().filter(|record| matches!(record, JournalRecord::Block(_))).count();
        (block_count, journal.iter().position(|record| matches!(record, JournalRecord::Signer { .. })))
    };
    let (block_count, signer_index) = count_records();
    assert_eq!((block_count, signer_index.is_some()), (9, true));
    assert_eq!(count_records(), (block_count, signer_index), "after the conversion");
    flip_bits(&directory.path().join("chain/journal"), 307, |offset| {
        let (found_count, found_index) = count_records();
        assert!(found_count + 1 >= block_count && [None, signer_index].contains(&found_index), "offset {offset}");
    });
}

#[test]
fn flipped_bit_costs_at_most_one_final_block_or_header_and_no_history_path() {
    let directory = copy_released_files();
    let (store, chain) = open_store(&directory);
    let height = chain.final_blocks.len() as u64;
    assert_eq!(height, 8);
    let read_blocks = || {
        Vec::from_iter(
            (1..=height).filter_map(|key| store.read_block(key).unwrap().zip(store.read_header(key).unwrap())),
        )
    };
    let read_paths = || Vec::from_iter((1..height).map(|key| store.build_history_path(key, height).unwrap().unwrap()));
    let (blocks, paths) = (read_blocks(), read_paths());
    for name in ["chain/blocks/000000000000", "chain/headers"] {
        flip_bits(&directory.path().join(name), 23, |offset| {
            let found = read_blocks();
            assert!(found.len() >= 7 && found.iter().all(|block| blocks.contains(block)), "offset {offset} of {name}");
        });
    }
    assert!(store.missing_headers.take_keys().into_iter().eq(1..=height));
    flip_bits(&directory.path().join("chain/accumulator"), 5, |offset| {
        // The first node is the network id, which a start restores.
        if offset < 32 {
            open_store(&directory);
        }
        assert_eq!(read_paths(), paths, "offset {offset}");
    });
}

#[test]
fn flipped_bit_never_brings_back_an_earlier_signing_mark() {
    let directory = copy_released_files();
    let path = directory.path().join("node.key.mark");
    let (mut file, mark) = ValueFile::<SigningMark>::open(&path).unwrap();
    let mut mark = mark.unwrap();
    assert!(mark.sequence > 0);
    mark.sequence += 1;
    file.write_value(&mark).unwrap();
    flip_bits(&path, 3, |offset| assert!(ValueFile::open(&path).unwrap().1 == Some(mark.clone()), "offset {offset}"));
}
