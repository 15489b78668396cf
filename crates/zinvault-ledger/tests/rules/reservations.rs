//! Groups of deals that reserve their whole price, against other spenders and against their holders.

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::catalog_log::AttachedEntry;
use zinvault_ledger::codec;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::error::{BatchError, DealError, FormatError};
use zinvault_ledger::ids::{AccountId, Credits};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, KeyedDeal};
use zinvault_ledger::reservation::{RESERVATION_LIFETIME_TICKS, ReservationId, ReservationTag};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;

use crate::support::*;

const FILE_SIZE: usize = 100;

fn get_account_id() -> AccountId {
    derive_account_id(0)
}

fn compute_file_price(chain: &TestChain) -> Credits {
    chain.state.parameters().compute_price(FILE_SIZE as u64)
}

fn sign_withdrawal(chain: &TestChain, amount: Credits) -> VerifiedBatch {
    let reference = format!("transfer at height {}", chain.state.height());
    chain.sign_account_action(get_account_id(), AccountAction::Withdraw { amount, reference })
}

/// Returns a chain whose first account can pay for `file_count` files.
fn start_funded_chain(parameters: Parameters, file_count: u64) -> TestChain {
    let mut chain = start_chain_with(parameters, 7);
    let withdrawal =
        sign_withdrawal(&chain, get_balance(&chain, get_account_id()) - file_count * compute_file_price(&chain));
    include_batch(&mut chain, withdrawal);
    chain
}

fn build_plain_deal(chain: &mut TestChain, seed: u64) -> Deal {
    chain.build_deal(get_account_id(), &generate_file(seed, FILE_SIZE))
}

fn build_group<const N: usize>(chain: &mut TestChain, id: ReservationId) -> [Deal; N] {
    let reservation = Some(ReservationTag { id, total_price: N as u64 * compute_file_price(chain) });
    std::array::from_fn(|index| Deal { reservation, ..build_plain_deal(chain, id * 10_000 + index as u64) })
}

fn build_batch(chain: &TestChain, deals: &[Deal]) -> VerifiedBatch {
    let deals = deals.iter().map(|deal| chain.sign_deal(*deal)).collect();
    chain.verify_batch(Batch::Deals(chain.acknowledge_deals(chain.find_writable_volume().unwrap(), deals)))
}

/// Offers `deals` to one block, and returns how many of them it records.
fn offer_deals(chain: &mut TestChain, deals: &[Deal]) -> usize {
    let block = chain.run_block(vec![build_batch(chain, deals)]);
    block.applied.appended.iter().map(|appended| appended.entries.len()).sum()
}

fn get_available_credits(state: &State) -> Credits {
    state.get_account(&get_account_id()).unwrap().compute_available_credits(None, state.tick())
}

#[test]
fn of_two_racing_groups_one_is_recorded_wholly_in_every_order() {
    for order in 0..8 {
        let mut chain = start_funded_chain(build_parameters(), 5);
        let groups: [[Deal; 3]; 2] = [build_group(&mut chain, 1), build_group(&mut chain, 2)];
        let mut recorded_counts = [0, 0];
        for (index, deals) in std::iter::zip(groups[0], groups[1]).map(<[Deal; 2]>::from).enumerate() {
            let first_group = order >> index & 1;
            for group in [first_group, 1 - first_group] {
                recorded_counts[group] += offer_deals(&mut chain, &[deals[group]]);
            }
        }
        assert_eq!((recorded_counts[order & 1], recorded_counts[1 - (order & 1)]), (3, 0));
        assert_eq!(get_available_credits(&chain.state), 2 * compute_file_price(&chain));
    }
}

#[test]
fn other_deals_and_withdrawals_get_only_the_unreserved_credits() {
    let mut chain = start_funded_chain(build_parameters(), 4);
    let (price, [first, second, third]) = (compute_file_price(&chain), build_group(&mut chain, 1));
    let plain_deals = [1, 2].map(|seed| build_plain_deal(&mut chain, seed));
    assert_eq!(offer_deals(&mut chain, &[first]), 1);
    let expected = BatchError::InsufficientCredits { available: price, required: price + 1 };
    assert_eq!(chain.state.check_batch(&sign_withdrawal(&chain, price + 1)), Err(expected));
    assert_eq!(offer_deals(&mut chain, &plain_deals), 1);
    assert_eq!(chain.state.check_deal(&plain_deals[1]), Err(DealError::InsufficientBalance { balance: 0, price }));
    assert_eq!((offer_deals(&mut chain, &[second, third]), get_balance(&chain, get_account_id())), (2, 0));
}

#[test]
fn understated_total_price_spends_no_credit_of_another_group() {
    let mut chain = start_funded_chain(build_parameters(), 3);
    let [first, second, third] = build_group(&mut chain, 1);
    assert_eq!(offer_deals(&mut chain, &[first]), 1);
    for total_price in [0, 1] {
        let deal = Deal { reservation: Some(ReservationTag { id: 2, total_price }), ..build_plain_deal(&mut chain, 1) };
        assert_matches!(chain.state.check_deal(&deal), Err(DealError::InsufficientBalance { balance: 0, .. }));
    }
    assert_eq!(offer_deals(&mut chain, &[second, third]), 2);
}

#[test]
fn unspent_credits_are_freed_by_the_closing_deal_or_by_expiry() {
    let mut chain = start_funded_chain(build_parameters(), 6);
    let (price, [first, second, _]) = (compute_file_price(&chain), build_group(&mut chain, 1));
    let closing_deal = Deal { reservation: second.reservation.map(ReservationTag::to_closing), ..second };
    assert_eq!((offer_deals(&mut chain, &[first, closing_deal]), get_available_credits(&chain.state)), (2, 4 * price));
    assert_eq!(chain.state.get_account(&get_account_id()).unwrap().reservations, []);

    let [abandoned_deal, _, _] = build_group(&mut chain, 2);
    assert_eq!((offer_deals(&mut chain, &[abandoned_deal]), get_available_credits(&chain.state)), (1, price));
    let (account, last_tick) =
        (chain.state.get_account(&get_account_id()).unwrap(), chain.state.tick() + RESERVATION_LIFETIME_TICKS);
    assert_eq!(
        [last_tick, last_tick + 1].map(|tick| account.compute_available_credits(None, tick)),
        [price, 3 * price]
    );
}

#[test]
fn released_deal_is_recorded_again_without_a_second_reservation() {
    let mut chain = start_funded_chain(build_parameters(), 2);
    let [first, second] = build_group(&mut chain, 1);
    assert_eq!(offer_deals(&mut chain, &[first]), 1);
    chain.run_until(State::is_idle);
    let volume_id = chain.find_writable_volume().unwrap();
    chain.offline_ids.insert(get_volume(&chain, volume_id).holder_ids()[0]);
    let deals = vec![chain.sign_deal(second)];
    chain.run_block(vec![chain.verify_batch(Batch::Deals(chain.acknowledge_deals(volume_id, deals)))]);
    assert_eq!(get_balance(&chain, get_account_id()), 0);
    chain.run_until(|state| get_available_credits(state) > 0);
    let resent_deal = Deal { expiry_tick: chain.state.tick() + 10, ..second };
    assert_eq!((offer_deals(&mut chain, &[resent_deal]), get_balance(&chain, get_account_id())), (1, 0));
}

#[test]
fn account_has_a_bounded_number_of_reservations() {
    let mut chain = start_chain_with(Parameters { volume_bytes: 16 << 20, ..build_parameters() }, 7);
    let max_reservations = chain.state.rules().max_reservations;
    let deals = Vec::from_iter((0..=max_reservations as u64).map(|id| build_group::<1>(&mut chain, id)[0]));
    assert_eq!(offer_deals(&mut chain, &deals), max_reservations);
    let expected = DealError::TooManyReservations { account_id: get_account_id(), max_reservations };
    assert_eq!(chain.state.check_deal(&deals[max_reservations]), Err(expected));
    let plain_deal = build_plain_deal(&mut chain, 1);
    assert!(chain.state.check_deal(&plain_deal).is_ok());
}

#[test]
fn holders_cannot_strip_or_alter_a_tag() {
    let mut chain = start_chain();
    let (volume_id, [deal, other_deal]) = (chain.find_writable_volume().unwrap(), build_group(&mut chain, 1));
    for reservation in [None, deal.reservation.map(ReservationTag::to_closing)] {
        let altered = KeyedDeal { deal: Deal { reservation, ..deal }, ..chain.sign_deal(deal) };
        let batch = Batch::Deals(chain.acknowledge_deals(volume_id, vec![altered]));
        assert_eq!(batch.verify(chain.state.network_id()), Err(FormatError::BadSignature));
    }
    let named_deal = Deal { catalog_entry: Some(AttachedEntry::from_bytes(b"entry")), ..other_deal };
    let deals = [deal, named_deal, Deal { reservation: None, ..named_deal }, build_plain_deal(&mut chain, 1)];
    assert_eq!(codec::decode::<[Deal; 4]>(&codec::encode(&deals), usize::MAX).unwrap(), deals);
    let batch = build_batch(&chain, &deals);
    assert_eq!(&codec::decode::<Batch>(&codec::encode(batch.batch()), usize::MAX).unwrap(), batch.batch());
}

#[test]
fn version_4_rejects_a_tag_and_a_group_continues_after_the_upgrade() {
    let mut chain = start_funded_chain(build_parameters().to_version(4), 3);
    let [first, second, _] = build_group(&mut chain, 1);
    assert_eq!(chain.state.check_deal(&first), Err(DealError::UnsupportedReservation));
    assert_eq!(chain.state.check_batch(&build_batch(&chain, &[first])), Err(BatchError::WrongVersion { version: 4 }));
    assert_eq!(offer_deals(&mut chain, &[Deal { reservation: None, ..first }]), 1);
    chain.activate_next_version();
    let reservation = Some(ReservationTag { id: 1, total_price: 2 * compute_file_price(&chain) });
    let deal = Deal { reservation, expiry_tick: chain.state.tick() + 10, ..second };
    assert_eq!((offer_deals(&mut chain, &[deal]), get_available_credits(&chain.state)), (1, 0));
}
