//! Replays chains that commits 223d6c2, 09a35f1, 0e3fdce and fe01e26 recorded from random records and outages.
//!
//! A failure means that this code cannot replay a stored chain, or would leave a network of version 4.
//! Never record the chains again.

use std::collections::HashSet;
use std::path::PathBuf;

use zinvault_ledger::Hash;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::block::Block;
use zinvault_ledger::codec::{decode, encode, hash_value};
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{derive_account_id, derive_operator_id};
use zinvault_ledger::transition::apply_block;

/// The genesis document, and each block with its batches and the result of [`hash_encodings`] after it.
type RecordedChain = (String, Vec<(Block, Vec<Batch>, Hash)>);

/// Hashes the snapshot and one state proof of each kind.
fn hash_encodings(state: &State) -> Hash {
    let account_proof = state.prove_account(&derive_account_id(0));
    let operator_proof = state.prove_operator(&derive_operator_id(1));
    let volume_proof = state.prove_volume(state.height() as u32 % 16);
    hash_value("test", &(state.encode_snapshot(), (account_proof, operator_proof, volume_proof)))
}

/// Replays the chain at `path` in this directory, and returns the number of kinds of outcome in it.
fn replay_chain(path: &str) -> usize {
    println!("{path}");
    let bytes = std::fs::read(PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests").join(path)).unwrap();
    let recorded: RecordedChain = decode(&bytes, bytes.len()).unwrap();
    assert!(encode(&recorded) == bytes, "blocks or batches have another encoding");
    let (json, blocks) = recorded;
    let genesis = Genesis::from_json(&json).unwrap();
    assert_eq!(genesis.to_json(), json);
    let (mut state, mut outcome_kinds) = (State::from_genesis(&genesis).unwrap(), HashSet::new());
    for (block, batches, expected_hash) in blocks {
        let height = block.header().height;
        let batches: Vec<_> = batches.into_iter().map(|batch| batch.verify(state.network_id()).unwrap()).collect();
        let applied = apply_block(&state, &block, &batches).unwrap_or_else(|error| panic!("height {height}: {error}"));
        outcome_kinds.extend(applied.outcomes.iter().map(std::mem::discriminant));
        state = applied.state;
        assert_eq!(hash_encodings(&state), expected_hash, "snapshot or state proofs at height {height}");

        // An old version does not store later fields, so a rule that wrote one would make nodes disagree at the upgrade.
        let restored = State::from_snapshot(&genesis, block.header(), &state.encode_snapshot()).unwrap();
        let migrated = state.migrate();
        assert_eq!(restored.migrate().compute_root(), migrated.compute_root(), "migration at height {height}");
        assert_eq!(migrated.sum_credits(), state.supply());
    }
    outcome_kinds.len()
}

#[test]
fn chains_of_version_1_replay_with_identical_commitments() {
    for name in ["optional-rules-a.bin", "optional-rules-b.bin", "no-optional-rules.bin"] {
        assert_eq!(replay_chain(&format!("version1-chains/{name}")), 22);
    }
}

#[test]
fn chains_of_version_2_replay_with_identical_commitments() {
    assert_eq!(replay_chain("version2-chains/all-outcomes.bin"), 28);
    assert_eq!(replay_chain("version2-chains/short-deadlines.bin"), 27);
    assert_eq!(replay_chain("version2-chains/upgraded.bin"), 26);
}

#[test]
fn chains_of_version_3_replay_with_identical_commitments() {
    for name in ["random-records.bin", "upgraded.bin", "withheld-demand.bin"] {
        assert!(replay_chain(&format!("version3-chains/{name}")) >= 5, "{name} has too few kinds of outcome");
    }
}

#[test]
fn chains_of_version_4_replay_with_identical_commitments() {
    assert_eq!(replay_chain("version4-chains/lost-shard.bin"), 30);
    assert_eq!(replay_chain("version4-chains/random-records.bin"), 26);
    assert_eq!(replay_chain("version4-chains/upgraded.bin"), 28);
}
