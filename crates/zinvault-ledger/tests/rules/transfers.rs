//! Mistaken deposits, repeated withdrawals, and the proven list of both.

use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::records::AccountAction;
use zinvault_ledger::state::{State, TransferCursor};
use zinvault_ledger::test_utils::*;

use crate::support::*;

fn withdraw_credit(chain: &mut TestChain, account_index: usize, reference: impl ToString) -> Result<(), BatchError> {
    let action = AccountAction::Withdraw { amount: 1, reference: reference.to_string() };
    let batch = chain.sign_account_action(derive_account_id(account_index), action);
    chain.state.check_batch(&batch)?;
    include_batch(chain, batch);
    Ok(())
}

#[test]
fn deposit_to_an_id_or_a_later_key_creates_no_account() {
    let (mut chain, account_id) = (start_chain(), derive_account_id(0));
    let [former_key, current_key] = [8, 9].map(|index| {
        let new_key = derive_account_keyring(index).public_key();
        let rotation = chain.sign_account_action(account_id, AccountAction::RotateKey { new_key });
        chain.add_keyring(derive_account_keyring(index));
        include_batch(&mut chain, rotation);
        new_key
    });
    let check_deposit = |key| chain.state.check_batch(&chain.sign_deposit(key, 5, 2));
    for key in [former_key, current_key] {
        assert_eq!(check_deposit(key), Err(BatchError::NotFirstKey { key, account_id }));
    }
    // Half of all ids are curve points, and so pass the check of a batch's format.
    let ids = (0..2).map(|index| derive_account_id(index).0).chain(chain.state.list_operators().map(|it| it.id.0));
    let ids = Vec::from_iter(ids.map(PublicKey).filter(PublicKey::is_valid));
    assert!(!ids.is_empty());
    for key in ids.into_iter().chain([derive_operator_keyring(0).public_key()]) {
        assert_matches!(check_deposit(key), Err(BatchError::NotFirstKey { .. }));
    }
    assert_eq!(check_deposit(derive_account_keyring(0).public_key()), Ok(()));
}

#[test]
fn deposit_to_the_id_of_a_future_account_joins_its_first_deposit() {
    let mut chain = start_chain();
    let to_id = |key: &PublicKey| AccountId::from_first_key(key);
    let keys = (10..).map(|index| derive_account_keyring(index).public_key());
    let key = keys.take(500).find(|key| PublicKey(to_id(key).0).has_prime_order()).unwrap();
    let id_as_key = PublicKey(to_id(&key).0);
    for (key, amount) in [(id_as_key, 700), (key, 1)] {
        let deposit = chain.sign_deposit(key, amount, 2);
        include_batch(&mut chain, deposit);
    }
    let account = chain.state.get_account(&to_id(&key)).unwrap();
    assert_eq!((account.key, account.balance), (key, 701));
    let transfers = chain.state.list_transfers(TransferCursor::Account(account.last_transfer_index.unwrap()));
    assert_eq!(Vec::from_iter(transfers.map(|transfer| transfer.amount)), [1, 700]);
    assert_matches!(chain.state.check_batch(&chain.sign_deposit(id_as_key, 5, 2)), Err(BatchError::NotFirstKey { .. }));
}

#[test]
fn account_can_neither_repeat_a_reference_nor_fill_the_state() {
    let mut chain = start_chain();
    (0..100).for_each(|reference| withdraw_credit(&mut chain, 0, reference).unwrap());
    assert_matches!(withdraw_credit(&mut chain, 0, 0), Err(BatchError::ReferenceUsed { .. }));
    assert_matches!(withdraw_credit(&mut chain, 0, 100), Err(BatchError::TooManyWithdrawals { .. }));
    assert_eq!(withdraw_credit(&mut chain, 1, 0), Ok(()), "another account is not affected");
}

#[test]
fn node_cannot_omit_or_alter_a_transfer() {
    let mut chain = start_chain();
    [(0, "a"), (1, "b"), (0, "c")]
        .into_iter()
        .for_each(|(index, text)| withdraw_credit(&mut chain, index, text).unwrap());
    let built = chain.produce_block(vec![chain.sign_deposit(derive_account_keyring(0).public_key(), 5, 2)]);
    let header = built.block.header();
    let state = State::from_snapshot(&chain.genesis, header, &chain.state.encode_snapshot()).unwrap();
    for (cursor, expected) in [(TransferCursor::Network(1), [1, 2, 3]), (TransferCursor::Account(3), [3, 2, 0])] {
        let proof = state.prove_transfers(cursor).unwrap();
        let page = proof.verify(&header.state_root, cursor).unwrap();
        assert_eq!((page.0.next_deposit_sequence, page.0.next_transfer_index), (1, 4));
        assert!(page.1.iter().map(|transfer| transfer.index).eq(expected));
        assert!(state.prove_transfers(TransferCursor::Network(3)).unwrap().verify(&header.state_root, cursor).is_err());

        let bytes = borsh::to_vec(&proof).unwrap();
        for offset in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[offset] ^= 1;
            let proof = borsh::from_slice::<zinvault_ledger::state::TransferProof>(&altered);
            // A transfer has the same encoding in every version from 2, so its proof may state any of them.
            let expected = (bytes[offset] == zinvault_ledger::version::PROTOCOL_VERSION).then_some(&page);
            let result = proof.ok().and_then(|proof| proof.verify(&header.state_root, cursor).ok());
            assert!(result.is_none() || result.as_ref() == expected, "offset {offset}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: a withdrawal of version 1 is paid again")]
fn reference_of_a_version_1_withdrawal_is_refused_after_the_upgrade() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 4);
    withdraw_credit(&mut chain, 0, "bank").unwrap();
    chain.activate_next_version();
    assert_eq!(chain.state.protocol_version(), 2);
    assert!(withdraw_credit(&mut chain, 0, "bank").is_err(), "known issue: a withdrawal of version 1 is paid again");
}
