//! Snapshots of both releases, and the data directory of a node of commit 09a35f1 that was killed. Never regenerate them.
//!
//! That node's blocks below its snapshot are removed, and its journal is cut after 40,000 bytes.

use zinvault_consensus::{JournalRecord, SigningMark};
use zinvault_ledger::light::verify_ancestor;

use super::*;
use crate::chain::{ChainReader, ChainStore, ValueFile};
use crate::history::HistoryStore;
use crate::index::FileIndex;
use crate::replica::ReplicaStore;

#[test]
fn snapshots_of_both_releases_load_and_encode_to_the_same_bytes() {
    for (name, version) in [("release-0.1.0/with-snapshot", 1), ("release-09a35f1", 2)] {
        let directory = copy_fixture(name);
        let (store, chain) =
            ChainStore::open(&directory.path().join("chain"), &read_genesis(directory.path()), None).unwrap();
        let state = &chain.snapshot.unwrap().state;
        assert_eq!(state.protocol_version(), version);
        assert!(store.read_snapshot_bytes(state.height(), 0, usize::MAX).unwrap() == Some(state.encode_snapshot()));
    }
}

#[test]
fn node_of_version_2_keeps_its_chain_mark_files_index_and_histories() {
    let directory = copy_fixture("release-09a35f1");
    let get_path = |name| directory.path().join(name);
    let (store, chain) = ChainStore::open(&get_path("chain"), &read_genesis(directory.path()), None).unwrap();
    let anchor = chain.final_blocks.last().unwrap().stored.block.header();
    let read_header = |height| store.read_header(height).unwrap().unwrap().header;
    for height in 1..anchor.height {
        let path = store.build_history_path(height, anchor.height).unwrap().unwrap();
        verify_ancestor(anchor, &read_header(height), &path).unwrap();
    }
    assert!(store.read_finality_proof(0).unwrap().is_some());
    assert!(chain.journal.iter().any(|record| matches!(record, JournalRecord::Signer { rounds: Some(_), .. })));
    let mark = ValueFile::<SigningMark>::open(&get_path("node.key.mark")).unwrap().1.unwrap();
    assert!(mark.finalized_height + 1 >= anchor.height);

    let index = FileIndex::open(&get_path("index")).unwrap();
    let replicas = ReplicaStore::open(replica::build_released_config(directory.path())).unwrap();
    let histories = HistoryStore::open(&get_path("history")).unwrap();
    for content in [&b"A filing.\n"[..], b"A second filing.\n"] {
        let entry = index.look_up(&blake3::hash(content).into()).unwrap()[0];
        let volume = replicas.get_volume(entry.volume_id).unwrap().unwrap();
        assert_eq!(volume.versions().last().unwrap().read_segment(entry.deal_index, 0).unwrap().content, content);
    }
    let (position, proof) = histories.read_history(8).unwrap().pop_first().unwrap();
    assert!(proof.verify(8, &read_header(position.height)));
}
