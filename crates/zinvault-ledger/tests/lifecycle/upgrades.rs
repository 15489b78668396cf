//! The first block of version 2, and what it keeps of version 1.

use zinvault_ledger::activation::{Activation, ActivationError, Readiness};
use zinvault_ledger::error::{BatchError, BlockError, DealError, Rejection};
use zinvault_ledger::proposal::ParameterChanges;
use zinvault_ledger::records::{AccountAction, Signable};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::{BlockTemplate, execute_block, verify_candidate};

use crate::support::*;

fn start_version1_chain() -> TestChain {
    start_chain_with(build_parameters().to_version1(), 7)
}

fn verify_activation(chain: &TestChain, activation: Activation) -> Result<(), BlockError> {
    let template = BlockTemplate { activation: Some(activation.into()), ..chain.run_lottery() };
    verify_candidate(&chain.state, &chain.build_block(template, Vec::new()).block)
}

#[test]
fn producer_cannot_activate_without_the_readiness_of_five_sixths_after_a_handover() {
    let mut chain = start_version1_chain();
    assert_eq!(verify_activation(&chain, chain.sign_activation(0)), Err(ActivationError::NotAfterHandover.into()));
    chain.run_until(State::is_handover);
    let (now_ms, network_id) = (chain.state.timestamp_ms(), chain.state.network_id());
    let verify_edited = |edit: &dyn Fn(&mut Activation)| {
        let mut activation = chain.sign_activation(now_ms);
        edit(&mut activation);
        verify_activation(&chain, activation).map_err(|error| match error {
            BlockError::Activation(cause) => cause,
            other => panic!("{other}"),
        })
    };
    assert_eq!(verify_edited(&|it| it.statements.truncate(6)), Ok(()));
    assert_matches!(verify_edited(&|it| it.statements.truncate(5)), Err(ActivationError::InsufficientWeight { .. }));
    assert_eq!(
        verify_edited(&|it| it.statements = vec![it.statements[0].clone(); 7]),
        Err(ActivationError::WrongSigner)
    );
    assert_matches!(
        verify_edited(&|it| *it = chain.sign_activation(now_ms + 1)),
        Err(ActivationError::DuringNotice { .. })
    );
    assert_eq!(verify_edited(&|it| it.statements[3].body.not_before_ms = 0), Err(ActivationError::BadSignature));
    assert_matches!(verify_edited(&|it| it.statements[0].body.version = 3), Err(ActivationError::WrongVersion { .. }));
    let add_outsider = |activation: &mut Activation| {
        activation.statements[0] =
            Readiness { version: 2, not_before_ms: 0 }.sign(network_id, &derive_treasury_keyring(0));
        activation.statements.sort_by_key(|signed| signed.signer.key);
    };
    assert_eq!(verify_edited(&add_outsider), Err(ActivationError::WrongSigner));
}

#[test]
fn version_changes_only_with_the_committed_activation_and_never_back() {
    let mut chain = start_version1_chain();
    chain.run_until(State::is_handover);
    let (parent, mut fork) = (chain.state.clone(), chain.clone());
    assert_eq!(fork.run_block(Vec::new()).block.header().protocol_version, 1);
    let mut block = chain.activate_next_version().block;
    block.activation = Some(fork.sign_activation(1).into());
    assert_eq!(verify_candidate(&parent, &block), Err(BlockError::BodyNotCommitted));
    block.activation = None;
    assert_eq!(verify_candidate(&parent, &block), Err(BlockError::BodyNotCommitted));

    for (chain, found, expected) in [(&chain, 1, 2), (&fork, 2, 1)] {
        let mut block = chain.clone().run_block(Vec::new()).block;
        block.signed_header.header.protocol_version = found;
        assert_eq!(verify_candidate(&chain.state, &block), Err(BlockError::WrongVersion { found, expected }));
    }
    while chain.state.protocol_version() < zinvault_ledger::version::PROTOCOL_VERSION {
        chain.activate_next_version();
    }
    chain.run_until(State::is_handover);
    assert_matches!(verify_activation(&chain, chain.sign_activation(0)), Err(BlockError::WrongVersion { .. }));
}

/// A released node bans the peer that relays a record of version 2.
#[test]
fn record_of_version_2_is_not_pooled_in_version_1() {
    let chain = start_version1_chain();
    let (operator_id, changes) = (derive_operator_id(0), ParameterChanges([("price_per_byte".into(), 2)].into()));
    let action = AccountAction::ApproveChanges { operator_id, changes };
    let batch = chain.sign_account_action(get_operator(&chain, operator_id).owner_id, action);
    let error = chain.state.check_batch(&batch).unwrap_err();
    assert_eq!((error.classify_rejection(), error), (Rejection::Obsolete, BatchError::WrongVersion { version: 1 }));
}

#[test]
fn signed_deals_keep_their_expiry_and_recorded_ones_stay_replays() {
    let mut chain = start_version1_chain();
    chain.run_until(|state| state.next_voters().is_some());
    let [recorded, unsent] = [b"first", b"other"].map(|content| chain.build_deal(derive_account_id(0), content));
    let batch = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"first");
    include_batch(&mut chain, batch);
    chain.activate_next_version();
    assert!(chain.state.tick() < unsent.expiry_tick);
    while chain.state.tick() <= unsent.expiry_tick {
        assert_eq!(chain.state.check_deal(&recorded), Err(DealError::Replay));
        assert_matches!(chain.state.check_deal(&unsent), Ok(_));
        chain.run_block(Vec::new());
    }
    chain.run_until(|state| !state.has_recent_deal(&recorded.compute_id()));
    assert_matches!(chain.state.check_deal(&recorded), Err(DealError::Expired { .. }));
}

/// An upload in each of the last blocks leaves deals at every stage, and a dead holder leaves repairs at every stage.
#[test]
fn pending_uploads_and_repairs_finish_in_version_2() {
    for outage_height in [10, 22, 25, 28, 40] {
        let mut chain = start_version1_chain();
        let (volume_id, [dead_id, demander_id, _]) = record_upload(&mut chain, 5_000);
        chain.run_until(|state| {
            state.height() >= outage_height && !state.get_volume(volume_id).unwrap().has_waiting_receipts()
        });
        chain.offline_ids.insert(dead_id);
        chain.run_block(vec![sign_demand(&chain, demander_id, volume_id, dead_id)]);
        while chain.state.height() < 48 {
            let (content, volume_id) =
                (generate_file(chain.state.height(), 100), chain.find_writable_volume().unwrap());
            let batch = chain.build_upload(derive_account_id(0), volume_id, &content);
            chain.run_block(vec![batch]);
        }
        let count_deals = |state: &State| state.list_volumes().map(|volume| volume.prefix.deal_count).sum::<u32>();
        let (balance, deal_count) = (get_balance(&chain, derive_account_id(0)), count_deals(&chain.state));
        assert!(chain.state.list_volumes().any(|volume| volume.has_waiting_receipts()));

        let first = chain.activate_next_version();
        let restored = State::from_snapshot(&chain.genesis, first.block.header(), &chain.state.encode_snapshot());
        let second = chain.run_block(Vec::new());
        execute_block(&restored.unwrap(), &second.block, &second.batches).unwrap();
        chain.run_until(|state| state.is_idle() && !has_copies(state, dead_id));
        assert_eq!(get_balance(&chain, derive_account_id(0)), balance);
        assert!(count_deals(&chain.state) >= deal_count);
        assert!(chain.state.list_volumes().all(|it| it.saved_prefix == it.prefix && it.count_good_copies() == 3));
    }
}
