//! The genesis document, parameters, state proofs, snapshots, and decoders under corrupted input.

use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngSeed};
use zinvault_ledger::batch::{Batch, MAX_BATCH_LENGTH};
use zinvault_ledger::block::{Block, MAX_BLOCK_LENGTH};
use zinvault_ledger::codec::{decode, encode};
use zinvault_ledger::error::FormatError;
use zinvault_ledger::genesis::{Genesis, GenesisError};
use zinvault_ledger::parameters::{ParameterError, Parameters};
use zinvault_ledger::records::AccountAction;
use zinvault_ledger::state::{State, VolumeProof};
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::{BuiltBlock, apply_block};

use crate::support::*;

static SAMPLE: LazyLock<(TestChain, BuiltBlock)> = LazyLock::new(|| build_sample(build_parameters()));

/// Builds a chain, and a child of its tip with every kind of batch.
fn build_sample(parameters: Parameters) -> (TestChain, BuiltBlock) {
    let mut chain = start_chain_with(parameters, 4);
    chain.produce_block(vec![sign_demand(&chain, derive_operator_id(0), 0, derive_operator_id(1))]);
    let (volume_id, _) = record_upload(&mut chain, 3_000);
    let batches = vec![
        chain.build_upload(derive_account_id(0), volume_id, b"file"),
        chain.sign_deposit(derive_account_keyring(9).public_key(), 1, 2),
        chain
            .sign_account_action(derive_account_id(1), AccountAction::SetManifest { manifest: chain.state.tip_hash() }),
    ];
    let built = chain.clone().run_block(batches);
    (chain, built)
}

fn corrupt_bytes(mut bytes: Vec<u8>, index: Index, mask: u8) -> Vec<u8> {
    *index.get_mut(&mut bytes) ^= mask;
    bytes
}

proptest! {
    #![proptest_config(Config { cases: 1_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn corrupted_batch_is_rejected(batch_index: Index, index: Index, mask in 1u8..) {
        let (chain, built) = &*SAMPLE;
        let bytes = corrupt_bytes(encode(batch_index.get(&built.batches).batch()), index, mask);
        let decoded = decode::<Batch>(&bytes, MAX_BATCH_LENGTH);
        prop_assert!(!decoded.is_ok_and(|batch| batch.verify(chain.state.network_id()).is_ok()));
    }

    #[test]
    fn corrupted_block_is_rejected(index: Index, mask in 1u8..) {
        let (chain, built) = &*SAMPLE;
        let decoded = decode::<Block>(&corrupt_bytes(encode(&built.block), index, mask), MAX_BLOCK_LENGTH);
        prop_assert!(!decoded.is_ok_and(|block| apply_block(&chain.state, &block, &built.batches).is_ok()));
    }

    #[test]
    fn corrupted_snapshot_is_rejected(index: Index, mask in 1u8..) {
        let (chain, built) = &*SAMPLE;
        let bytes = corrupt_bytes(built.applied.state.encode_snapshot(), index, mask);
        prop_assert!(State::from_snapshot(&chain.genesis, built.block.header(), &bytes).is_err());
    }

    #[test]
    fn corrupted_state_proof_never_proves_another_value(index: Index, mask in 1u8..) {
        let state = &SAMPLE.0.state;
        if let Ok(proof) = decode::<VolumeProof>(&corrupt_bytes(encode(&state.prove_volume(0)), index, mask), 1 << 20)
            && let Ok(volume) = proof.verify(&state.compute_root(), &0)
        {
            prop_assert_eq!(volume, state.get_volume(0));
        }
    }
}

#[test]
fn state_proofs_show_presence_and_absence_under_the_header() {
    let (chain, built) = &*SAMPLE;
    let (state, root) = (&built.applied.state, &built.block.header().state_root);
    for index in [0, 99] {
        let (account_id, operator_id, volume_id) = (derive_account_id(index), derive_operator_id(index), index as u32);
        assert_eq!(state.prove_account(&account_id).verify(root, &account_id), Ok(state.get_account(&account_id)));
        assert_eq!(state.prove_operator(&operator_id).verify(root, &operator_id), Ok(state.get_operator(&operator_id)));
        assert_eq!(state.prove_volume(volume_id).verify(root, &volume_id), Ok(state.get_volume(volume_id)));
        assert!(chain.state.prove_account(&account_id).verify(root, &account_id).is_err());
    }
}

/// The hash covers sealing, every kind of batch and the state. A change to it splits a running network.
#[test]
fn block_hash_matches_the_committed_vector() {
    assert_eq!(
        build_sample(build_parameters().to_version1()).1.block.compute_hash().to_string(),
        "7f3dbccd0a8fd44de3c7682afeabaadaf8e262d5500fb5f4e11d1fec13128d36"
    );
}

#[test]
fn genesis_without_optional_parameters_keeps_its_network_id_and_block_hashes() {
    let (chain, built) = build_sample(disable_optional_rules(build_parameters()));
    let json = chain.genesis.to_json();
    assert!(!json.contains("early_repair_intervals"), "{json}");
    assert_eq!(Genesis::from_json(&json), Ok(chain.genesis));
    assert_eq!(
        built.block.compute_hash().to_string(),
        "d59e72ce420836de2a9aeba7af69a8961811eb7a35428e041efbbc0581aa42de"
    );
}

#[test]
fn genesis_survives_json_and_each_defect_is_named() {
    let genesis = build_genesis(Parameters::production(), 3, 2);
    assert!(genesis.to_json().contains(&genesis.founding_file.file_id.to_string()));
    assert_eq!(Genesis::from_json(&genesis.to_json()).as_ref(), Ok(&genesis));
    assert_matches!(Genesis::from_json("{}"), Err(GenesisError::Json(_)));
    let reject = |edit: fn(&mut Genesis)| {
        let mut genesis = genesis.clone();
        edit(&mut genesis);
        State::from_genesis(&genesis).unwrap_err()
    };
    assert_matches!(reject(|genesis| genesis.version += 1), GenesisError::UnsupportedVersion { .. });
    assert_matches!(reject(|genesis| genesis.parameters.epoch_ms = 0), GenesisError::Parameter(_));
    assert_matches!(reject(|genesis| genesis.founding_file.content.clear()), GenesisError::WrongFileId { .. });
    assert_matches!(
        reject(|genesis| genesis.founders.truncate(2)),
        GenesisError::Format(FormatError::WrongLength { .. })
    );
    assert_matches!(
        reject(|genesis| genesis.treasury.threshold = 0),
        GenesisError::Format(FormatError::OutOfRange { .. })
    );
    assert_eq!(reject(|genesis| genesis.accounts[0].balance = u64::MAX), GenesisError::SupplyOverflow);
    assert_eq!(reject(|genesis| genesis.accounts[0].key.0 = [0; 32]), FormatError::InvalidKey.into());
    let duplicate = reject(|genesis| genesis.founders[1].keys = genesis.founders[0].keys);
    assert_eq!(duplicate, FormatError::Duplicate { field: "founders" }.into());
}

#[test]
fn parameters_are_set_by_name() {
    let mut parameters = Parameters::from_profile("dev").unwrap();
    assert_eq!(Parameters::production().time_unit_ms(), 10 * parameters.time_unit_ms());
    assert_matches!(Parameters::from_profile("fast"), Err(ParameterError::UnknownProfile(_)));
    assert_matches!(parameters.set_by_name("rounds", "2"), Err(ParameterError::UnknownName(_)));
    assert_matches!(parameters.set_by_name("seal_rounds", "-1"), Err(ParameterError::NotAnInteger { .. }));
    parameters.set_by_name("seal_rounds", "0").unwrap();
    assert_eq!(parameters.validate().unwrap_err().to_string(), "parameter seal_rounds is 0, expected 1 to 64");
}
