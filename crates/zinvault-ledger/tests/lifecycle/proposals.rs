//! Changes of parameters, and those who try to make one without two thirds of the weight.

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::error::{BatchError, FormatError};
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::proposal::ParameterChanges;
use zinvault_ledger::records::{AccountAction, ProvenKeys};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;

use crate::support::*;

const NOTICE_MS: u64 = 30_000;

fn start_chain() -> TestChain {
    start_chain_with(Parameters { notice_ms: NOTICE_MS, audit_period_ms: 100_000, ..build_parameters() }, 7)
}

fn build_changes(name: &str, value: u64) -> ParameterChanges {
    ParameterChanges([(name.to_owned(), value)].into())
}

fn sign_approval(chain: &TestChain, index: usize, changes: &ParameterChanges) -> VerifiedBatch {
    let (operator_id, changes) = (derive_operator_id(index), changes.clone());
    let action = AccountAction::ApproveChanges { operator_id, changes };
    chain.sign_account_action(get_operator(chain, operator_id).owner_id, action)
}

fn approve_changes(chain: &mut TestChain, indices: std::ops::Range<usize>, changes: &ParameterChanges) {
    let batches = indices.map(|index| sign_approval(chain, index, changes)).collect();
    assert_eq!(chain.produce_block(batches).skipped, []);
}

#[test]
fn price_and_retention_change_after_the_notice_and_earlier_deals_keep_their_terms() {
    let mut chain = start_chain();
    let changes = ParameterChanges([("price_per_byte".into(), 3), ("retention_ms".into(), 100_000)].into());
    approve_changes(&mut chain, 0..5, &changes);
    let effective_ms = chain.state.ledger_time_ms() + NOTICE_MS;
    let (volume_id, _) = save_upload(&mut chain, 1_000);
    let expires_at_ms = get_volume(&chain, volume_id).expires_at_ms;
    for built in chain.run_until(|state| state.proposals().is_empty()) {
        let (state, header) = (&built.applied.state, built.block.header());
        assert_eq!(state.parameters().price_per_byte == 3, state.ledger_time_ms() >= effective_ms);
        let restored = State::from_snapshot(&chain.genesis, header, &state.encode_snapshot()).unwrap();
        let mut proof = restored.prove_parameters().unwrap();
        assert_eq!((proof.verify(&header.state_root), &proof.parameters), (Ok(()), state.parameters()));
        proof.parameters.price_per_file += 1;
        assert!(proof.verify(&header.state_root).is_err());
    }

    let batch = chain.build_upload(derive_account_id(0), volume_id, &[7; 1_000]);
    include_batch(&mut chain, batch);
    run_for_intervals(&mut chain, 200);
    assert_eq!(get_balance(&chain, derive_account_id(0)), INITIAL_BALANCE - 11_000 - 13_000);
    assert_eq!(get_volume(&chain, volume_id).expires_at_ms, expires_at_ms);
}

#[test]
fn majority_below_two_thirds_changes_nothing_however_often_it_approves() {
    let mut chain = start_chain();
    (0..3).for_each(|_| approve_changes(&mut chain, 0..4, &build_changes("price_per_byte", 9)));
    chain.run_until(|state| state.proposals().is_empty());
    assert_eq!(*chain.state.parameters(), chain.genesis.parameters);
}

#[test]
fn treasury_cannot_approve_for_operators_or_with_operators_that_it_funds() {
    let mut chain = start_chain();
    let (key, keyring) = (derive_treasury_keyring(0).public_key(), derive_operator_keyring(9));
    let (account_id, changes) = (AccountId::from_first_key(&key), build_changes("price_per_byte", 0));
    chain.add_keyring(derive_treasury_keyring(0));
    chain.produce_block(vec![chain.sign_deposit(key, 1 << 50, 3)]);
    let keys = ProvenKeys::new(chain.state.network_id(), &keyring, &account_id);
    let registration = AccountAction::RegisterOperator { keys, profile: build_profile(9) };
    chain.produce_block(vec![chain.sign_account_action(account_id, registration)]);
    chain.run_until(|state| state.voters().set_id == 3);
    assert_matches!(chain.state.check_batch(&sign_approval(&chain, 9, &changes)), Err(BatchError::NotVoter { .. }));
    let action = AccountAction::ApproveChanges { operator_id: derive_operator_id(0), changes };
    let batch = chain.sign_account_action(account_id, action);
    assert_matches!(chain.state.check_batch(&batch), Err(BatchError::NotOwner { .. }));
}

#[test]
fn withdrawal_restarts_the_notice() {
    let (mut chain, changes) = (start_chain(), build_changes("price_per_file", 1));
    approve_changes(&mut chain, 0..5, &changes);
    let (operator_id, proposal_id) = (derive_operator_id(0), changes.compute_id());
    let action = AccountAction::WithdrawApproval { operator_id, proposal_id };
    let batch = chain.sign_account_action(get_operator(&chain, operator_id).owner_id, action);
    include_batch(&mut chain, batch);
    run_for_intervals(&mut chain, 60);
    approve_changes(&mut chain, 5..6, &changes);
    assert_eq!(chain.state.proposals()[0].effective_ms, Some(chain.state.ledger_time_ms() + NOTICE_MS));
    assert_eq!(*chain.state.parameters(), chain.genesis.parameters);
}

#[test]
fn flood_of_proposals_neither_grows_the_state_nor_cancels_a_scheduled_one() {
    let mut chain = start_chain();
    approve_changes(&mut chain, 0..5, &build_changes("price_per_file", 1));
    for value in 2..40 {
        approve_changes(&mut chain, 0..1, &build_changes("price_per_file", value));
        assert!(chain.state.proposals().len() <= 2);
    }
    chain.run_until(|state| state.parameters().price_per_file == 1);
}

#[test]
fn values_outside_the_fixed_ranges_are_refused() {
    let chain = start_chain();
    let cases = [("confirmation_depth", 2), ("notice_ms", 1), ("price_per_file", 0), ("retention_ms", 1), ("x", 1)];
    for changes in cases.map(|(name, value)| build_changes(name, value)).into_iter().chain([Default::default()]) {
        let result = chain.state.check_batch(&sign_approval(&chain, 0, &changes));
        assert_matches!(result, Err(BatchError::Format(FormatError::Parameter(_))));
    }
}

#[test]
fn longer_retention_does_not_keep_earlier_volumes_beyond_their_term() {
    let parameters = Parameters { retention_ms: 100_000, audit_period_ms: 100_000, ..build_parameters() };
    let mut chain = start_chain_with(parameters, 7);
    let (volume_id, _) = save_upload(&mut chain, 1_000);
    approve_changes(&mut chain, 0..5, &build_changes("retention_ms", 100_000_000));
    run_for_intervals(&mut chain, 200);
    assert_eq!((chain.state.parameters().retention_ms, chain.state.get_volume(volume_id)), (100_000_000, None));
}
