//! Deals: signatures, acknowledgements, payment, replays and voiding.

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::error::{BatchError, DealError, FormatError, Rejection};
use zinvault_ledger::operator::OperatorProfile;
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, Acknowledgement, DealBatch, KeyedDeal};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;

use crate::support::*;

fn batch_deals(chain: &TestChain, deals: &[KeyedDeal]) -> VerifiedBatch {
    chain.verify_batch(Batch::Deals(chain.acknowledge_deals(chain.find_writable_volume().unwrap(), deals.to_vec())))
}

#[test]
fn each_deal_rule_has_its_own_error() {
    let mut chain = start_chain();
    let withdrawal = AccountAction::Withdraw { amount: INITIAL_BALANCE - 1, reference: String::new() };
    let withdrawal = chain.sign_account_action(derive_account_id(1), withdrawal);
    include_batch(&mut chain, withdrawal);
    let deal = chain.build_deal(derive_account_id(0), b"file");
    let check = |deal| chain.state.check_deal(&deal);
    assert_eq!(check(deal), Ok(10_004));
    assert_matches!(check(Deal { size: u64::MAX, ..deal }), Err(DealError::TooLarge { .. }));
    assert_matches!(check(Deal { expiry_tick: chain.state.tick() - 1, ..deal }), Err(DealError::Expired { .. }));
    assert_matches!(check(Deal { expiry_tick: deal.expiry_tick + 2, ..deal }), Err(DealError::ExpiryTooFar { .. }));
    assert_matches!(check(Deal { account_id: derive_account_id(9), ..deal }), Err(DealError::UnknownAccount { .. }));
    let expected = DealError::InsufficientBalance { balance: 1, price: 10_004 };
    assert_eq!(check(Deal { account_id: derive_account_id(1), ..deal }), Err(expected));
}

#[test]
fn batch_needs_every_signature_and_three_distinct_holders() {
    let mut chain = start_chain();
    let deal = chain.build_deal(derive_account_id(0), b"file");
    let volume_id = chain.find_writable_volume().unwrap();
    let valid = chain.acknowledge_deals(volume_id, vec![chain.sign_deal(deal)]);
    let verify_edited = |edit: &dyn Fn(&mut DealBatch)| {
        let mut batch = valid.clone();
        edit(&mut batch);
        Batch::Deals(batch).verify(chain.state.network_id())
    };
    assert_eq!(verify_edited(&|batch| batch.volume_id += 1), Err(FormatError::BadSignature));
    assert_eq!(verify_edited(&|batch| batch.deals[0].signer.signature.0[0] ^= 1), Err(FormatError::BadSignature));
    assert_eq!(
        verify_edited(&|batch| batch.acknowledgements[2].accepted_bitmap[0] = 3),
        Err(FormatError::BadSignature)
    );
    assert_matches!(verify_edited(&|batch| batch.deals.clear()), Err(FormatError::WrongLength { .. }));
    let repeated = verify_edited(&|batch| batch.acknowledgements[1] = batch.acknowledgements[0].clone());
    assert_matches!(repeated, Err(FormatError::Duplicate { .. }));

    let check_with_acknowledgement = |operator_id, signer_id, is_accepted| {
        let (keyring, deals_hash) =
            (chain.get_operator_keyring(&signer_id), DealBatch::hash_deals(volume_id, &valid.deals));
        let replacement = Acknowledgement::new(&chain.state, keyring, operator_id, &deals_hash, &[is_accepted], 0);
        chain.state.check_batch(&verify_edited(&|batch| batch.acknowledgements[0] = replacement.clone()).unwrap())
    };
    let holder_ids = get_volume(&chain, volume_id).holder_ids();
    let (holder_id, outsider_id) =
        (holder_ids[0], (0..7).map(derive_operator_id).find(|id| !holder_ids.contains(id)).unwrap());
    assert_eq!(check_with_acknowledgement(holder_id, holder_id, true), Ok(()));
    assert_matches!(check_with_acknowledgement(outsider_id, outsider_id, true), Err(BatchError::NotHolder { .. }));
    assert_matches!(check_with_acknowledgement(holder_id, outsider_id, true), Err(BatchError::WrongKey { .. }));
    let expected = BatchError::NoDealApplies(DealError::NotAcknowledged);
    assert_eq!(check_with_acknowledgement(holder_id, holder_id, false), Err(expected));
}

#[test]
fn bad_deal_is_skipped_and_the_rest_take_consecutive_positions() {
    let mut chain = start_chain();
    let [empty, expired, long] =
        [0, 5, 1_025].map(|size| chain.build_deal(derive_account_id(0), &generate_file(1, size)));
    let deals = [empty, Deal { expiry_tick: 0, ..expired }, empty, long].map(|deal| chain.sign_deal(deal));
    let appended = chain.produce_block(vec![batch_deals(&chain, &deals)]).applied.appended;
    let positions: Vec<_> = appended[0].entries.iter().map(|entry| entry.first_chunk..entry.end_chunk()).collect();
    assert_eq!(positions, [0..1, 1..3]);
    assert_eq!(get_balance(&chain, derive_account_id(0)), INITIAL_BALANCE - 21_025);
}

#[test]
fn retry_signed_within_a_lifetime_is_never_charged_again() {
    let mut chain = start_chain_with(Parameters { deal_lifetime_ms: 4_000, ..build_parameters() }, 4);
    let volume_ids: Vec<_> = chain.state.list_open_volumes().map(|volume| volume.id).collect();
    let mut attempts = vec![chain.build_upload(derive_account_id(0), volume_ids[0], b"file")];
    include_batch(&mut chain, attempts[0].clone());
    let start_tick = chain.state.tick();
    while chain.state.tick() < start_tick + 20 {
        if chain.state.tick() <= start_tick + 4 {
            let volume_id = volume_ids[attempts.len() % volume_ids.len()];
            attempts.push(chain.build_upload(derive_account_id(0), volume_id, b"file"));
        }
        let skipped = chain.run_block(attempts.clone()).skipped;
        assert!(skipped.iter().all(|(_, error)| error.classify_rejection() == Rejection::Obsolete));
    }
    assert_eq!(get_balance(&chain, derive_account_id(0)), INITIAL_BALANCE - 10_004);
}

#[test]
fn deal_verified_under_a_rotated_key_is_skipped() {
    let mut chain = start_chain();
    let deal = chain.build_deal(derive_account_id(0), b"file");
    let old_batch = batch_deals(&chain, &[chain.sign_deal(deal)]);
    let new_key = derive_account_keyring(9).public_key();
    chain.add_keyring(derive_account_keyring(9));
    let rotation = chain.sign_account_action(deal.account_id, AccountAction::RotateKey { new_key });
    include_batch(&mut chain, rotation);
    assert_matches!(chain.state.check_batch(&old_batch), Err(BatchError::NoDealApplies(DealError::WrongKey { .. })));
    assert_eq!(chain.state.check_batch(&batch_deals(&chain, &[chain.sign_deal(deal)])), Ok(()));
}

#[test]
fn full_volume_closes_and_takes_acknowledged_deals_for_one_lifetime() {
    let mut chain = start_chain_with(Parameters { deal_lifetime_ms: 3_000, ..build_parameters() }, 7);
    let open_count = chain.state.list_open_volumes().count();
    let (volume_id, _) = record_upload(&mut chain, 64 << 10);
    assert!(!get_volume(&chain, volume_id).is_open());
    assert_eq!(chain.state.list_open_volumes().count(), open_count);
    let last_tick = chain.state.tick() + 3;
    while chain.state.tick() <= last_tick {
        let batch = chain.build_upload(derive_account_id(0), volume_id, &chain.state.height().to_le_bytes());
        let is_recorded = chain.produce_block(vec![batch]).skipped.is_empty();
        assert_eq!(is_recorded, chain.state.tick() <= last_tick);
    }
    let batch = chain.build_upload(derive_account_id(0), volume_id, b"4");
    assert_eq!(chain.state.check_batch(&batch), Err(BatchError::NoDealApplies(DealError::VolumeClosed { volume_id })));
}

#[test]
fn builder_defers_batches_beyond_the_block_limit() {
    let mut chain = start_chain_with(Parameters { max_block_deals: 1, ..build_parameters() }, 4);
    let volume_id = chain.find_writable_volume().unwrap();
    let batches = [b"1", b"2"].map(|content| chain.build_upload(derive_account_id(0), volume_id, content));
    assert_eq!(chain.produce_block(batches.to_vec()).skipped, [(batches[1].hash(), BatchError::BlockFull)]);
}

#[test]
fn deal_that_nobody_seals_is_refunded_and_saved_deals_remain() {
    let mut chain = start_chain();
    let (volume_id, _) = save_upload(&mut chain, 2_000);
    let (saved_prefix, balance) = (get_volume(&chain, volume_id).prefix, get_balance(&chain, derive_account_id(0)));
    let (_, holder_ids) = record_upload(&mut chain, 3_000);
    chain.offline_ids.extend(holder_ids);
    let blocks: Vec<_> = (0..62).map(|_| chain.produce_block(Vec::new())).collect();
    let expected = Outcome::DealsReleased { volume_id, prefix: saved_prefix, deal_count: 1 };
    assert!(list_outcomes(&blocks).any(|outcome| *outcome == expected));
    assert_eq!(get_balance(&chain, derive_account_id(0)), balance);

    chain.offline_ids.clear();
    chain.run_until(State::is_idle);
    let volume = get_volume(&chain, volume_id);
    assert_eq!((volume.prefix, volume.count_good_copies()), (saved_prefix, 3));
}

/// Offers a file to a volume whose holders, and whose other operators, have the given capacities. All are in volumes.
fn is_large_file_accepted(file_size: u64, holder_capacity: u64, other_capacity: u64, standby_count: u64) -> bool {
    let volume_bytes = 16 << 10;
    let mut chain = start_chain_with(Parameters { volume_bytes, standby_count, ..build_parameters() }, 7);
    let volume_id = chain.find_writable_volume().unwrap();
    let holder_ids = get_volume(&chain, volume_id).holder_ids();
    for operator in Vec::from_iter(chain.state.list_operators().cloned()) {
        let capacity = if holder_ids.contains(&operator.id) { holder_capacity } else { other_capacity };
        let profile = OperatorProfile { capacity_bytes: capacity * volume_bytes, ..operator.profile };
        let action = AccountAction::UpdateOperator { operator_id: operator.id, profile };
        chain.run_block(vec![chain.sign_account_action(operator.owner_id, action)]);
    }
    let content = generate_file(0, (file_size * volume_bytes) as usize);
    let upload = chain.build_upload(derive_account_id(0), volume_id, &content);
    let result = chain.state.check_batch(&upload);
    assert_matches!(result, Ok(()) | Err(BatchError::NoDealApplies(DealError::CapacityExceeded { .. })));
    result.is_ok()
}

#[test]
fn large_file_needs_capacity_at_its_holders_and_standbys_and_for_a_repair() {
    for standby_count in [0, 2] {
        assert!(is_large_file_accepted(100, 160, 160, standby_count));
        assert!(!is_large_file_accepted(141, 160, 1_000, standby_count), "the holders' last eighth was used");
        assert!(!is_large_file_accepted(100, 1_000, 99, standby_count), "no other operator has room");
    }
}

#[test]
fn file_above_the_capacity_of_every_operator_is_refused() {
    let mut genesis = build_genesis(build_parameters(), 7, 1);
    let capacity_bytes = 16 * genesis.parameters.volume_bytes;
    genesis.founders.iter_mut().for_each(|founder| founder.profile.capacity_bytes = capacity_bytes);
    let mut chain = TestChain::from_genesis(genesis);
    let volume_id = chain.find_writable_volume().unwrap();
    let upload = chain.build_upload(derive_account_id(0), volume_id, &generate_file(0, capacity_bytes as usize + 1));
    let result = chain.state.check_batch(&upload);
    assert_matches!(result, Err(BatchError::NoDealApplies(DealError::CapacityExceeded { .. })));
}

#[test]
fn volume_drops_its_accumulator_only_when_no_file_can_follow_and_then_never_takes_one() {
    let mut chain =
        start_chain_with(Parameters { volume_deal_limit: 1, max_file_bytes: 2 << 20, ..build_parameters() }, 7);
    let (volume_id, _) = save_upload(&mut chain, 3_000);
    let may_append = |state: &zinvault_ledger::state::State, parameters: &Parameters| {
        state.get_volume(volume_id).unwrap().can_append(parameters.max_file_bytes, state.tick(), parameters)
    };
    let count_leaves = |chain: &mut TestChain| {
        let volume = get_volume(chain, volume_id).clone();
        replace_volume(&mut chain.state, volume);
        get_volume(chain, volume_id).accumulator.leaf_count()
    };
    assert!(!get_volume(&chain, volume_id).is_open() && may_append(&chain.state, chain.state.parameters()));
    assert_eq!(count_leaves(&mut chain), 1);
    chain.run_until(|state| !may_append(state, state.parameters()));
    let raised = Parameters { max_file_bytes: 1 << 34, ..chain.state.parameters().clone() };
    assert!(may_append(&chain.state, &raised));
    assert_eq!(count_leaves(&mut chain), 0);
    assert!(!may_append(&chain.state, &raised));
}
