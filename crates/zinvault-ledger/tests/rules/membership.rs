//! Deposits, withdrawals, and operators that join, change and leave.

use zinvault_ledger::error::{BatchError, FormatError, Rejection};
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::operator::Membership;
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, OperatorAction, ProvenKeys};
use zinvault_ledger::test_utils::*;

use crate::support::*;

fn prove_keys(chain: &mut TestChain, operator_index: usize, owner_id: AccountId) -> ProvenKeys {
    let keyring = derive_operator_keyring(operator_index);
    chain.add_keyring(keyring.clone());
    ProvenKeys::new(chain.state.network_id(), &keyring, &owner_id)
}

#[test]
fn credits_enter_by_threshold_deposits_and_leave_by_withdrawals_once_each() {
    let mut chain = start_chain();
    let (account_id, key, supply) =
        (derive_account_id(9), derive_account_keyring(9).public_key(), chain.state.supply());
    chain.add_keyring(derive_account_keyring(9));
    let expected = FormatError::BelowTreasuryThreshold { found: 1, threshold: 2 };
    assert_eq!(chain.state.check_batch(&chain.sign_deposit(key, 50, 1)), Err(expected.into()));
    assert_matches!(
        chain.state.check_batch(&chain.sign_deposit(key, u64::MAX, 2)),
        Err(BatchError::SupplyOverflow { .. })
    );
    let deposit = chain.sign_deposit(key, 50, 2);
    include_batch(&mut chain, deposit.clone());

    let [overdraft, withdrawal] = [51, 20].map(|amount| {
        chain.sign_account_action(account_id, AccountAction::Withdraw { amount, reference: String::new() })
    });
    assert_eq!(
        chain.state.check_batch(&overdraft),
        Err(BatchError::InsufficientCredits { available: 50, required: 51 })
    );
    include_batch(&mut chain, withdrawal.clone());
    for replay in [deposit, withdrawal] {
        assert_eq!(chain.state.check_batch(&replay).unwrap_err().classify_rejection(), Rejection::Obsolete);
    }
    assert_eq!((get_balance(&chain, account_id), chain.state.supply()), (30, supply + 30));
}

#[test]
fn new_operator_gains_capacity_at_the_growth_limit_and_weight_by_sealing() {
    let mut chain = start_chain_with(build_parameters(), 4);
    let (owner_id, operator_id) = (derive_account_id(1), derive_operator_id(4));
    let mut sign_registration = |operator_index, profile| {
        let keys = prove_keys(&mut chain, operator_index, owner_id);
        chain.sign_account_action(owner_id, AccountAction::RegisterOperator { keys, profile })
    };
    let reused_keys = sign_registration(0, build_profile(4));
    let zero_rate = sign_registration(4, OperatorProfile { sealing_rate: 0, ..build_profile(4) });
    let registration = sign_registration(4, build_profile(4));
    assert_matches!(chain.state.check_batch(&reused_keys), Err(BatchError::KeyInUse { .. }));
    assert_matches!(chain.state.check_batch(&zero_rate), Err(BatchError::Format(FormatError::OutOfRange { .. })));
    include_batch(&mut chain, registration);
    assert_eq!(get_balance(&chain, owner_id), INITIAL_BALANCE - 1_024 * 100_000_000);

    chain.run_until(|state| has_copies(state, operator_id));
    assert_eq!(get_operator(&chain, operator_id).active_capacity_bytes, (4 << 40) / 10);
    let volume_id = chain.state.list_operator_volumes(&operator_id).next().unwrap().id;
    let upload = chain.build_upload(derive_account_id(0), volume_id, &generate_file(0, 100 << 10));
    include_batch(&mut chain, upload);
    chain.run_until(|state| get_weight(state, operator_id) > 0);
    assert_eq!(get_weight(&chain.state, operator_id), 64, "a copy counts for at most one volume size");
}

#[test]
fn only_the_owner_changes_an_operator_and_more_capacity_needs_more_bond() {
    let mut chain = start_chain();
    let operator_id = derive_operator_id(0);
    let (owner_id, bond) = (get_operator(&chain, operator_id).owner_id, get_operator(&chain, operator_id).bond);
    let profile = OperatorProfile { capacity_bytes: 2 << 40, ..build_profile(9) };
    let action = AccountAction::UpdateOperator { operator_id, profile: profile.clone() };
    let [foreign_update, update] =
        [derive_account_id(0), owner_id].map(|id| chain.sign_account_action(id, action.clone()));
    assert_matches!(chain.state.check_batch(&foreign_update), Err(BatchError::NotOwner { .. }));
    assert_matches!(chain.state.check_batch(&update), Err(BatchError::InsufficientCredits { .. }));
    chain.produce_block(vec![update, chain.sign_deposit(derive_owner_keyring(0).public_key(), bond, 2)]);
    let operator = get_operator(&chain, operator_id);
    assert_eq!((&operator.profile, operator.bond), (&profile, 2 * bond));
}

#[test]
fn rotated_keys_sign_records_at_once_and_blocks_from_the_next_set() {
    let mut chain = start_chain();
    let operator_id = derive_operator_id(0);
    let owner_id = get_operator(&chain, operator_id).owner_id;
    let old_record = chain.sign_operator_action(operator_id, OperatorAction::SetDiskFull(true));
    let keys = prove_keys(&mut chain, 9, owner_id);
    chain.produce_block(vec![
        chain.sign_account_action(owner_id, AccountAction::RotateOperatorKeys { operator_id, keys }),
    ]);
    assert_matches!(chain.state.check_batch(&old_record), Err(BatchError::WrongKey { .. }));
    assert_ne!(chain.state.voters().voters[0].signing_key, keys.keys.signing_key);
    chain.run_until(|state| state.voters().set_id == 1);
    assert_eq!(chain.state.voters().voters[0].signing_key, keys.keys.signing_key);
}

#[test]
fn draining_operator_rotates_its_keys() {
    let mut chain = start_chain();
    let (_, [operator_id, ..]) = save_upload(&mut chain, 3_000);
    let owner_id = get_operator(&chain, operator_id).owner_id;
    let exit = chain.sign_account_action(owner_id, AccountAction::ExitOperator { operator_id });
    include_batch(&mut chain, exit);
    let keys = prove_keys(&mut chain, 9, owner_id);
    let rotation = chain.sign_account_action(owner_id, AccountAction::RotateOperatorKeys { operator_id, keys });
    assert_eq!(chain.state.check_batch(&rotation), Ok(()));
    include_batch(&mut chain, rotation);
    let operator = get_operator(&chain, operator_id);
    assert_eq!((operator.membership, operator.keys), (Membership::Draining, keys.keys));
    chain.run_until(|state| state.get_operator(&operator_id).unwrap().membership != Membership::Draining);
}

#[test]
fn exit_drains_without_losing_a_copy_and_returns_the_bond_after_unbonding() {
    let mut chain = start_chain_with(Parameters { unbonding_ms: 15_000, ..build_parameters() }, 7);
    let (_, [operator_id, ..]) = save_upload(&mut chain, 3_000);
    let (owner_id, bond) = (get_operator(&chain, operator_id).owner_id, get_operator(&chain, operator_id).bond);
    chain.produce_block(vec![chain.sign_account_action(owner_id, AccountAction::ExitOperator { operator_id })]);
    let blocks = chain.run_until(|state| get_weight(state, operator_id) == 0);
    assert!(
        blocks.iter().all(|built| built.applied.state.list_volumes().all(|volume| volume.count_good_copies() == 3))
    );

    let last_duty_ms = chain.state.ledger_time_ms();
    let blocks = chain.run_until(|state| state.get_operator(&operator_id).is_none());
    assert!(chain.state.ledger_time_ms() >= last_duty_ms + 15_000);
    assert!(
        list_outcomes(&blocks).any(|outcome| *outcome == Outcome::OperatorRemoved { operator_id, returned_bond: bond })
    );
    assert!(get_balance(&chain, owner_id) >= bond);
}

/// Registers three operators, has all three founders exit, and runs until all of their copies are sealed again.
fn replace_all_founders(parameters: Parameters) -> TestChain {
    let mut chain = start_chain_with(parameters, 3);
    for index in 0..3 {
        let (account_id, operator_id) = (derive_account_id(index), derive_operator_id(index));
        let (keys, profile) = (prove_keys(&mut chain, 3 + index, account_id), build_profile(3 + index));
        chain.produce_block(vec![
            chain.sign_account_action(account_id, AccountAction::RegisterOperator { keys, profile }),
            chain.sign_account_action(
                get_operator(&chain, operator_id).owner_id,
                AccountAction::ExitOperator { operator_id },
            ),
        ]);
    }
    chain.run_until(|state| state.get_operator(&derive_operator_id(3)).unwrap().usage.sealed_bytes > 0);
    chain
}

#[test]
fn chain_continues_when_all_voters_exit_at_once() {
    let has_tickets =
        |chain: &TestChain| (0..3).any(|it| get_operator(chain, derive_operator_id(it)).refresh.is_some());
    assert!(!has_tickets(&replace_all_founders(disable_optional_rules(build_parameters()))));

    let mut chain = replace_all_founders(build_parameters());
    let start_ms = chain.state.timestamp_ms();
    chain.run_until(|state| (0..3).map(derive_operator_id).all(|id| !has_copies(state, id)));
    run_for_intervals(&mut chain, 10);
    assert!(chain.state.timestamp_ms() - start_ms < chain.state.parameters().intervals_to_ms(90));
}
