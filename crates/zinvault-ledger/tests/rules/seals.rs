//! Seal records and the `Saved` outcome.

use zinvault_ledger::Hash;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::records::SealRecord;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{derive_account_id, derive_operator_id};
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_seal::merkle::verify_path;

use crate::support::*;

#[test]
fn lone_upload_is_saved_and_buried_and_then_the_chain_idles() {
    let mut chain = start_chain();
    let (volume_id, holder_ids) = record_upload(&mut chain, 5_000);
    let deal_height = chain.state.height();
    assert_eq!(chain.state.min_delay_ms(), 800);
    let blocks = chain.run_until(State::is_idle);
    assert_eq!((blocks.len(), chain.state.min_delay_ms()), (1 + 6, 3_000));

    let (header, outcomes) = (blocks[0].block.header(), &blocks[0].applied.outcomes);
    let [proof] = &build_saved_proofs(header.height, outcomes)[..] else { panic!("outcomes are {outcomes:?}") };
    let (saved, leaf_count) = (proof.saved, header.outcome_count.into());
    assert!(verify_path(
        &header.outcomes_root,
        saved.compute_leaf(),
        proof.outcome_index.into(),
        leaf_count,
        &proof.path
    ));
    assert_eq!((saved.volume_id, saved.saved_chunk_count, saved.seal_height()), (volume_id, 5, deal_height + 1));
    assert_eq!(saved.seals.map(|seal| seal.operator_id), holder_ids);
}

#[test]
fn file_is_not_saved_until_the_third_copy_passes_its_end() {
    let mut chain = start_chain();
    let (volume_id, [slow_id, ..]) = record_upload(&mut chain, 5_000);
    chain.non_sealer_ids.insert(slow_id);
    let volume = get_volume(&chain, volume_id).clone();
    let chunks = chain.holdings.extend_copy(&slow_id, &volume, Hash::ZERO);
    let partial_record = chain.holdings.store_copy(&slow_id, &volume, chunks[..4].to_vec());
    chain.run_block(vec![chain.sign_seals(slow_id, vec![partial_record])]);
    assert_eq!(get_replica(&chain, volume_id, slow_id).version.sealed_chunk_count, 4);
    assert!(!list_outcomes(&run_for_intervals(&mut chain, 8)).any(|outcome| matches!(outcome, Outcome::Saved(_))));
}

#[test]
fn late_record_may_name_an_earlier_accumulator() {
    let mut chain = start_chain();
    let (volume_id, [slow_id, ..]) = record_upload(&mut chain, 100);
    chain.non_sealer_ids.insert(slow_id);
    let records = chain.seal_volumes(&slow_id, Hash::ZERO);
    let late_batch = chain.sign_seals(slow_id, records);
    let upload = chain.build_upload(derive_account_id(0), volume_id, b"second file");
    chain.run_block(vec![upload]);
    include_batch(&mut chain, late_batch.clone());
    assert_eq!(chain.state.check_batch(&late_batch), Err(BatchError::Stale));
    run_for_intervals(&mut chain, 4);
    assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 1);
}

#[test]
fn record_must_match_the_holder_the_accumulator_and_the_previous_root() {
    let mut chain = start_chain();
    let (_, holder_ids) = record_upload(&mut chain, 100);
    let (holder_id, record) = (holder_ids[0], chain.seal_volumes(&holder_ids[0], Hash::ZERO)[0]);
    let check = |operator_id, record| chain.state.check_batch(&chain.sign_seals(operator_id, vec![record]));
    let outsider_id = (0..7)
        .map(derive_operator_id)
        .find(|id| get_volume(&chain, record.volume_id).find_recorded_version(id).is_none())
        .unwrap();
    let (prefix, previous_root) = (get_volume(&chain, 0).prefix, Hash([1; 32]));
    assert_eq!(check(holder_id, record), Ok(()));
    assert_matches!(check(outsider_id, record), Err(BatchError::NotHolder { .. }));
    assert_matches!(check(holder_id, SealRecord { volume_id: 999, ..record }), Err(BatchError::UnknownVolume { .. }));
    assert_matches!(check(holder_id, SealRecord { prefix, ..record }), Err(BatchError::UnknownPrefix { .. }));
    let founder_id = get_volume(&chain, 0).holder_ids()[0];
    let refresh = SealRecord { volume_id: 0, prefix, sealed_chunk_count: prefix.chunk_count, previous_root, ..record };
    assert_matches!(check(founder_id, refresh), Err(BatchError::WrongReplicaRoot { .. }));
}

#[test]
fn record_of_a_dead_fork_does_not_apply() {
    let mut chain = start_chain();
    let (_, holder_ids) = record_upload(&mut chain, 100);
    chain.offline_ids.extend(holder_ids);
    let mut fork = chain.clone();
    let producer_id = chain.produce_block(Vec::new()).block.header().producer_id;
    fork.produce_block_from(fork.draw_ticket(producer_id, fork.witness_tip(1)).unwrap(), Vec::new());
    let records = fork.seal_volumes(&holder_ids[0], Hash::ZERO);
    let batch = fork.sign_seals(holder_ids[0], records);
    assert_eq!(fork.state.check_batch(&batch), Ok(()));
    assert_matches!(chain.state.check_batch(&batch), Err(BatchError::UnknownChallenge { .. }));
}
