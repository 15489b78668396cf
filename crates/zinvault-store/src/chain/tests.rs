use std::ops::RangeInclusive;

use tempfile::TempDir;
use zinvault_consensus::{JournalRecord, SigningMark, SnapshotAnchor};
use zinvault_ledger::light::verify_ancestor;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::TestChain;

use super::*;

/// A real chain with unsigned certificates, which the store does not check.
struct Fixture {
    directory: TempDir,
    genesis: Genesis,
    blocks: Vec<(Arc<ChainBlock>, WitnessProof)>,
}

impl Fixture {
    fn new(block_count: usize) -> Self {
        // Retention counts ticks, so each block takes one.
        let parameters = Parameters {
            min_delay_ms: 1_000,
            lottery_mean_ms: 1,
            witness_timeout_ms: 1,
            delay_bound_ms: 0,
            idle_delay_ms: 1_000,
            ..Parameters::dev()
        };
        let mut chain = TestChain::new(parameters, 3, 1);
        let produce_block = |_| {
            let built = chain.produce_block(Vec::new());
            (ChainBlock::new(Arc::new(built.block), built.batches, built.applied), chain.witness_tip(0).unwrap())
        };
        let blocks = (0..block_count).map(produce_block).collect();
        Self { directory: tempfile::tempdir().unwrap(), genesis: chain.genesis, blocks }
    }

    fn open_store(&self, retained_block_count: Option<u64>) -> (ChainStore, StoredChain) {
        ChainStore::open(self.directory.path(), &self.genesis, retained_block_count).unwrap()
    }

    fn build_snapshot(&self, height: usize) -> Arc<Snapshot> {
        let (block, witness) = &self.blocks[height - 1];
        let voters = block.state().voters().as_ref();
        let certificate =
            Certificate { set_id: voters.set_id, round: 1, target: block.to_ref(), groups: vec![], ancestry: vec![] };
        let proof = Arc::new(FinalityProof { header: block.header().clone(), voters: voters.into(), certificate });
        let anchor = SnapshotAnchor { signed_header: block.block.signed_header.clone(), witness: *witness, proof };
        Arc::new(Snapshot { anchor, state: block.state().clone() })
    }

    fn finalize_blocks(&self, store: &ChainStore, heights: RangeInclusive<usize>) {
        let blocks = self.blocks[heights.start() - 1..*heights.end()].to_vec();
        let proof = self.build_snapshot(*heights.end()).anchor.proof.clone();
        store.apply_write(&StoreWrite::Finalize { blocks, proof }).unwrap();
    }

    fn remove_last_byte(&self, name: &str) {
        let file = std::fs::File::options().write(true).open(self.directory.path().join(name)).unwrap();
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    }

    fn assert_history_paths(&self, store: &ChainStore, anchor_height: Height) {
        let anchor = store.read_header(anchor_height).unwrap().unwrap().header;
        for height in 1..=anchor_height {
            let path = store.build_history_path(height, anchor_height).unwrap().unwrap();
            verify_ancestor(&anchor, &store.read_header(height).unwrap().unwrap().header, &path).unwrap();
        }
    }
}

#[test]
fn restart_keeps_only_complete_finalizations_and_complete_journal_records() {
    let fixture = Fixture::new(6);
    let (store, _) = fixture.open_store(None);
    let make_signer =
        |sequence| JournalRecord::Signer { mark: SigningMark { sequence, ..Default::default() }, rounds: None };
    let block_records = fixture.blocks.iter().map(|(block, witness)| JournalRecord::Block(block.to_stored(*witness)));
    let records: Vec<_> = block_records.chain((1..=3).map(make_signer)).collect();
    records.iter().for_each(|record| store.apply_write(&StoreWrite::Journal(record.clone())).unwrap());
    fixture.finalize_blocks(&store, 1..=2);
    fixture.finalize_blocks(&store, 3..=5);
    drop(store);
    // The last record is followed by the second copy of its frame, of 40 bytes.
    (0..=40).for_each(|_| fixture.remove_last_byte("journal"));
    fixture.remove_last_byte("blocks/000000000000");
    std::fs::remove_file(fixture.directory.path().join("headers")).unwrap();

    let (store, chain) = fixture.open_store(None);
    assert_eq!(chain.final_blocks.len(), 2);
    let expected = [&records[2..6], &[make_signer(2)]].concat();
    assert_eq!(borsh::to_vec(&chain.journal).unwrap(), borsh::to_vec(&expected).unwrap());
    fixture.finalize_blocks(&store, 3..=6);
    fixture.assert_history_paths(&store, 6);
    assert_eq!(fixture.open_store(None).1.final_blocks.len(), 6);
}

#[test]
fn pruning_deletes_old_blocks_and_keeps_headers_and_proofs() {
    let fixture = Fixture::new(140);
    let (store, _) = fixture.open_store(None);
    (1..=140).for_each(|height| fixture.finalize_blocks(&store, height..=height));
    store.apply_write(&StoreWrite::Snapshot(fixture.build_snapshot(135))).unwrap();
    assert!(store.read_block(1).unwrap().is_some());

    let (store, chain) = fixture.open_store(Some(8));
    assert_eq!((chain.snapshot.unwrap().state.height(), chain.final_blocks.len()), (135, 5));
    store.apply_write(&StoreWrite::Snapshot(fixture.build_snapshot(138))).unwrap();
    assert!(store.read_block(127).unwrap().is_none() && store.read_block(130).unwrap().is_some());
    fixture.assert_history_paths(&store, 140);
    let mut handovers = fixture.blocks.iter().filter(|(block, _)| block.state().is_handover());
    assert_eq!(store.read_finality_proof(1).unwrap().unwrap().header, *handovers.nth(1).unwrap().0.header());
    assert!(store.read_block(u64::MAX).unwrap().is_none() && store.read_header(u64::MAX).unwrap().is_none());
    assert_eq!(store.read_snapshot_bytes(135, u64::MAX, 10).unwrap(), Some(Vec::new()));
}

#[test]
fn installed_snapshot_proves_new_blocks_at_once_and_old_ones_after_backfill() {
    let fixture = Fixture::new(20);
    let (store, _) = fixture.open_store(None);
    fixture.finalize_blocks(&store, 1..=2);
    store.apply_write(&StoreWrite::InstallSnapshot(fixture.build_snapshot(13))).unwrap();
    // A background write of an older snapshot may finish later.
    store.apply_write(&StoreWrite::Snapshot(fixture.build_snapshot(2))).unwrap();
    fixture.finalize_blocks(&store, 14..=20);

    let (store, chain) = fixture.open_store(None);
    assert_eq!((chain.snapshot.unwrap().state.height(), chain.final_blocks.len()), (13, 7));
    assert!(store.build_history_path(14, 20).unwrap().is_some() && store.build_history_path(2, 20).unwrap().is_none());
    fixture.blocks[2..12]
        .iter()
        .rev()
        .for_each(|(block, _)| store.write_old_header(&block.block.signed_header).unwrap());
    fixture.assert_history_paths(&store, 20);

    let path = fixture.directory.path().join("snapshot");
    crate::tests::flip_bits(&path, 97, |offset| {
        assert!(fixture.open_store(None).1.snapshot.is_none(), "offset {offset}")
    });
    fixture.remove_last_byte("snapshot");
    let (_, chain) = fixture.open_store(None);
    assert!(chain.snapshot.is_none() && chain.final_blocks.len() == 2);
}

#[test]
fn directory_of_another_network_is_refused() {
    let mut fixture = Fixture::new(0);
    fixture.open_store(None);
    fixture.genesis.timestamp_ms += 1;
    let error = ChainStore::open(fixture.directory.path(), &fixture.genesis, None).err().unwrap();
    assert!(error.to_string().contains("holds network"), "{error}");
}

#[test]
fn torn_write_leaves_the_previous_value() {
    let fixture = Fixture::new(0);
    let path = fixture.directory.path().join("value");
    let (mut file, value) = ValueFile::<u32>::open(&path).unwrap();
    assert_eq!(value, None);
    (1..=4).for_each(|value| file.write_value(&value).unwrap());
    assert_eq!(ValueFile::<u32>::open(&path).unwrap().1, Some(4));
    std::fs::File::options().write(true).open(&path).unwrap().set_len(3 * 4096 + 20).unwrap();
    assert_eq!(ValueFile::<u32>::open(&path).unwrap().1, Some(3));
}

#[test]
fn loss_of_two_adjacent_pages_never_restores_the_previous_value() {
    let directory = tempfile::tempdir().unwrap();
    let (path, damaged_path) = (directory.path().join("value"), directory.path().join("damaged"));
    let (mut file, _) = ValueFile::open(&path).unwrap();
    for length in [100, 101, 3_000, 102, 5_000] {
        file.write_value(&vec![7u8; length]).unwrap();
        let bytes = std::fs::read(&path).unwrap();
        for offset in (0..bytes.len()).step_by(4096) {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[offset..bytes.len().min(offset + 8192)].fill(0);
            std::fs::write(&damaged_path, damaged_bytes).unwrap();
            let value = ValueFile::<Vec<u8>>::open(&damaged_path).unwrap().1;
            assert_eq!(value.map(|value| value.len()), Some(length), "offset {offset}");
        }
    }
}

#[test]
fn value_file_returns_the_last_value_while_its_length_grows_and_shrinks() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("value");
    for length in [10, 3_000, 10, 20_000, 20_001, 3_000, 2_020, 0] {
        ValueFile::open(&path).unwrap().0.write_value(&vec![7u8; length]).unwrap();
        assert_eq!(ValueFile::open(&path).unwrap().1, Some(vec![7u8; length]));
    }
}

#[test]
fn deleted_segment_frees_its_space_and_one_restored_page_has_its_paths_again() {
    use std::os::unix::fs::MetadataExt;

    let mut fixture = Fixture::new(200);
    let (mut store, _) = fixture.open_store(None);
    fixture.finalize_blocks(&store, 1..=200);
    // This gives segments of 64 headers.
    store.genesis_parameters.epoch_ms = 1;
    let get_used_bytes = || fixture.directory.path().join("headers").metadata().unwrap().blocks() * 512;
    let used_bytes = get_used_bytes();
    store.keep_segment(store.get_segment(SegmentKind::Headers, 64)).unwrap();
    store
        .delete_segments_before(store.get_segment(SegmentKind::Headers, 192), &[32..64, 64..96, 32..64, 288..320])
        .unwrap();
    assert!(get_used_bytes() < used_bytes * 2 / 3);
    assert!((1..=200).filter(|&height| store.read_header(height).unwrap().is_some()).eq((32..128).chain(192..=200)));
    assert_eq!(store.build_history_path(130, 200).unwrap(), None);

    let anchor = fixture.blocks.pop().unwrap().0;
    fixture.blocks[127..159].iter().for_each(|(block, _)| store.write_old_header(&block.block.signed_header).unwrap());
    for (block, _) in &fixture.blocks[63..159] {
        let path = store.build_history_path(block.header().height, 200).unwrap().unwrap();
        verify_ancestor(anchor.header(), block.header(), &path).unwrap();
    }
}

#[test]
fn deletion_of_proofs_leaves_kept_spared_and_recent_segments() {
    let fixture = Fixture::new(1);
    let (store, _) = fixture.open_store(None);
    let (mut proof, set_ids) = (FinalityProof::clone(&fixture.build_snapshot(1).anchor.proof), [5, 37, 69, 101]);
    for set_id in set_ids {
        proof.voters.set_id = set_id;
        store.write_old_proof(&proof).unwrap();
    }
    let get_segment = |set_id| store.get_segment(SegmentKind::Proofs, set_id);
    store.keep_segment(get_segment(5)).unwrap();
    store.delete_segments_before(get_segment(101), &[store.get_segment_keys(get_segment(69))]).unwrap();
    assert_eq!(set_ids.map(|set_id| store.read_finality_proof(set_id).unwrap().is_some()), [true, false, true, true]);
}

#[test]
fn page_roots_are_copied_from_the_accumulator_of_an_earlier_release() {
    let fixture = Fixture::new(140);
    let (store, _) = fixture.open_store(None);
    fixture.finalize_blocks(&store, 1..=140);
    store.apply_write(&StoreWrite::Snapshot(fixture.build_snapshot(140))).unwrap();
    let (mut accumulator, mut nodes) = (zinvault_seal::merkle::Accumulator::default(), [[0; 32]; 282]);
    for hash in [fixture.genesis.compute_network_id()].into_iter().chain(fixture.blocks.iter().map(|it| it.0.hash)) {
        nodes[2 * accumulator.leaf_count() as usize] = hash.0;
        accumulator.push_and_report(hash, |id, node| nodes[((2 * id.index as usize + 1) << id.level) - 1] = node.0);
    }
    std::fs::write(fixture.directory.path().join("accumulator"), nodes.as_flattened()).unwrap();
    std::fs::remove_file(fixture.directory.path().join("page-roots")).unwrap();
    fixture.assert_history_paths(&fixture.open_store(None).0, 140);
}

#[test]
fn set_without_a_certified_handover_keeps_the_proof_of_its_last_certified_block() {
    let fixture = Fixture::new(70);
    let handover_height = fixture.blocks.iter().position(|(block, _)| block.state().is_handover()).unwrap() + 1;
    let (store, _) = fixture.open_store(None);
    fixture.finalize_blocks(&store, 1..=handover_height - 2);
    fixture.finalize_blocks(&store, handover_height - 1..=handover_height + 1);

    let expected = fixture.build_snapshot(handover_height - 2).anchor.proof.clone();
    assert_eq!(fixture.open_store(None).0.read_finality_proof(0).unwrap(), Some(expected));
}

#[test]
fn restart_begins_at_the_last_intact_delta_and_peers_get_a_recent_whole_snapshot() {
    let fixture = Fixture::new(12);
    let (mut store, _) = fixture.open_store(None);
    fixture.finalize_blocks(&store, 1..=12);
    let write_snapshots = |store: &mut ChainStore, heights: RangeInclusive<usize>| {
        store.min_delta_base_length = 0;
        for height in heights {
            store.apply_write(&StoreWrite::Snapshot(fixture.build_snapshot(height))).unwrap();
            // Each of these deltas is nearly as long as the snapshot.
            let mut snapshots = store.snapshots.write();
            Arc::get_mut(&mut snapshots[0]).unwrap().info.length *= 2;
        }
    };
    let assert_restart_height = |height: usize| {
        let (store, chain) = fixture.open_store(None);
        let expected = fixture.build_snapshot(height).state.encode_snapshot();
        assert_eq!(
            (chain.snapshot.unwrap().state.encode_snapshot(), chain.final_blocks.len()),
            (expected, 12 - height)
        );
        store
    };
    let get_served_height =
        |store: &ChainStore| store.read_snapshot_info().unwrap().unwrap().anchor.proof.header.height;
    write_snapshots(&mut store, 1..=4);
    assert_eq!(get_served_height(&assert_restart_height(4)), 1);
    let delta_path = fixture.directory.path().join("snapshot-deltas");
    let old_deltas = std::fs::read(&delta_path).unwrap();
    fixture.remove_last_byte("snapshot-deltas");
    assert_restart_height(3);

    // The running store notices the truncation.
    write_snapshots(&mut store, 5..=9);
    assert_eq!((store.get_snapshot_height(), get_served_height(&assert_restart_height(9))), (5, 9));
    // A crash may leave the deltas of the previous snapshot.
    std::fs::write(&delta_path, old_deltas).unwrap();
    let mut store = assert_restart_height(9);
    write_snapshots(&mut store, 10..=10);
    assert_eq!(assert_restart_height(10).get_snapshot_height(), 9);
}

/// Writes the snapshot at `height` as a delta if the store has a snapshot file, however short that is.
fn write_delta(fixture: &Fixture, store: &mut ChainStore, height: usize) {
    store.min_delta_base_length = 0;
    if let Some(file) = store.snapshots.write().front_mut() {
        Arc::get_mut(file).unwrap().info.length = 1 << 30;
    }
    store.apply_write(&StoreWrite::Snapshot(fixture.build_snapshot(height))).unwrap();
}

#[test]
fn failed_snapshot_for_a_peer_is_retried_only_after_the_next_delta() {
    let fixture = Fixture::new(6);
    let (mut store, _) = fixture.open_store(None);
    fixture.finalize_blocks(&store, 1..=6);
    (1..=5).for_each(|height| write_delta(&fixture, &mut store, height));
    let get_served_height =
        |store: &ChainStore| store.read_snapshot_info().unwrap().unwrap().anchor.proof.header.height;
    let temporary_path = fixture.directory.path().join("snapshot.tmp");
    std::fs::create_dir(&temporary_path).unwrap();
    assert_eq!(get_served_height(&store), 1);
    std::fs::remove_dir(&temporary_path).unwrap();
    assert_eq!(get_served_height(&store), 1);
    write_delta(&fixture, &mut store, 6);
    assert_eq!(get_served_height(&store), 6);
}

#[test]
fn delta_refills_the_reserve() {
    let fixture = Fixture::new(2);
    let (mut store, _) = fixture.open_store(None);
    fixture.finalize_blocks(&store, 1..=2);
    write_delta(&fixture, &mut store, 1);
    let get_reserve_length = || fixture.directory.path().join("reserve").metadata().unwrap().len();
    let full_length = get_reserve_length();
    assert!(store.free_space().unwrap() && get_reserve_length() < full_length);
    write_delta(&fixture, &mut store, 2);
    assert_eq!((store.get_snapshot_height(), get_reserve_length()), (1, full_length));
}

#[test]
fn any_truncation_or_damage_of_the_deltas_restores_the_same_chain_despite_pruning() {
    let fixture = Fixture::new(140);
    let (mut store, _) = fixture.open_store(Some(1));
    (1..=140).for_each(|height| fixture.finalize_blocks(&store, height..=height));
    [60, 100, 130, 139].into_iter().for_each(|height| write_delta(&fixture, &mut store, height));
    while store.free_space().unwrap() {}
    drop(store);
    let delta_path = fixture.directory.path().join("snapshot-deltas");
    let (deltas, mut restart_heights) = (std::fs::read(&delta_path).unwrap(), std::collections::BTreeSet::new());
    for offset in (0..deltas.len()).step_by(deltas.len() / 16) {
        let mut damaged = deltas.clone();
        damaged[offset] ^= 1;
        for bytes in [&deltas[..offset], &damaged] {
            std::fs::write(&delta_path, bytes).unwrap();
            let (_, StoredChain { snapshot, final_blocks, .. }) = fixture.open_store(Some(1));
            let state = &snapshot.unwrap().state;
            let height = state.height() as usize;
            assert_eq!(state.encode_snapshot(), fixture.build_snapshot(height).state.encode_snapshot());
            assert_eq!(height + final_blocks.len(), 140);
            restart_heights.insert(height);
        }
    }
    assert_eq!(restart_heights, [60, 100, 130].into());
}

#[test]
fn restart_after_a_damaged_delta_holds_the_blocks_of_few_snapshot_intervals_in_memory() {
    let fixture = Fixture::new(32);
    let (mut store, _) = fixture.open_store(None);
    (1..=32).for_each(|height| fixture.finalize_blocks(&store, height..=height));
    (1..=32).for_each(|height| write_delta(&fixture, &mut store, height));
    let interval_bytes = borsh::object_length(&store.read_final_block(32).unwrap().unwrap().stored).unwrap();
    drop(store);
    std::fs::write(fixture.directory.path().join("snapshot-deltas"), [1; 100]).unwrap();
    let (store, StoredChain { snapshot, final_blocks, .. }) =
        ChainStore::open_with_limit(fixture.directory.path(), &fixture.genesis, None, 3 * interval_bytes).unwrap();
    assert!(final_blocks.len() <= 4, "a restart holds the blocks of {} intervals in memory", final_blocks.len());
    let (snapshot, expected) = (snapshot.unwrap(), fixture.build_snapshot(32 - final_blocks.len()));
    assert_eq!(
        (&snapshot.anchor, snapshot.state.encode_snapshot()),
        (&expected.anchor, expected.state.encode_snapshot())
    );
    store.apply_write(&StoreWrite::Snapshot(fixture.build_snapshot(32))).unwrap();
    drop(store);
    assert_eq!(fixture.open_store(None).1.snapshot.unwrap().state.height(), 32);
}
