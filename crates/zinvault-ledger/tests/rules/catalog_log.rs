//! The catalog log, and the ways to profit from its rules.

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::catalog_log::*;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::error::{BatchError, DealError, FormatError};
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::{AccountAction, KeyedDeal};
use zinvault_ledger::test_utils::*;
use zinvault_ledger::{Hash, codec};

use crate::support::*;

fn build_named_deal(chain: &mut TestChain, content: &[u8], entry: &[u8]) -> Deal {
    chain.holdings.add_file(entry);
    Deal { catalog_entry: Some(AttachedEntry::from_bytes(entry)), ..chain.build_deal(derive_account_id(0), content) }
}

fn build_standalone_entry(chain: &mut TestChain, entry: &[u8]) -> Deal {
    Deal { sequence: STANDALONE_ENTRY_SEQUENCE, ..chain.build_deal(derive_account_id(0), entry) }
}

fn build_batch(chain: &TestChain, volume_id: VolumeId, deals: &[Deal]) -> VerifiedBatch {
    let deals = deals.iter().map(|deal| chain.sign_deal(*deal)).collect();
    chain.verify_batch(Batch::Deals(chain.acknowledge_deals(volume_id, deals)))
}

fn get_log(chain: &TestChain) -> CatalogLog {
    chain.state.get_account(&derive_account_id(0)).unwrap().catalog_log.clone()
}

fn run_until_settled(chain: &mut TestChain) {
    chain.run_until(|state| state.get_account(&derive_account_id(0)).unwrap().catalog_log.unsaved_count == 0);
}

fn record_entry(chain: &mut TestChain, number: usize) {
    let deal = build_standalone_entry(chain, &number.to_le_bytes());
    let batch = build_batch(chain, chain.find_writable_volume().unwrap(), &[deal]);
    chain.run_block(vec![batch]);
}

fn sign_commit(chain: &TestChain, absorbed_end: LogPosition) -> VerifiedBatch {
    let action = AccountAction::CommitCatalog { manifest: Hash::ZERO, absorbed_end, new_key: None };
    chain.sign_account_action(derive_account_id(0), action)
}

#[test]
fn entries_of_one_append_share_a_location_whose_digest_shows_any_omission() {
    let (mut chain, account_id) = (start_chain(), derive_account_id(0));
    let (volume_id, balance) = (chain.find_writable_volume().unwrap(), get_balance(&chain, account_id));
    let deals = [
        build_named_deal(&mut chain, b"deed", b"first entry"),
        chain.build_deal(account_id, b"unnamed"),
        build_standalone_entry(&mut chain, b"second entry"),
    ];
    let batch = build_batch(&chain, volume_id, &deals);
    assert_eq!(&codec::decode::<Batch>(&codec::encode(batch.batch()), usize::MAX).unwrap(), batch.batch());
    let appended = chain.produce_block(vec![batch]).applied.appended.remove(0);
    assert_eq!((get_log(&chain).unsaved_count, get_log(&chain).locations.len()), (1, 0));
    run_until_settled(&mut chain);

    let parameters = chain.state.parameters();
    let prices = Vec::from_iter(appended.entries.iter().map(|leaf| leaf.price));
    let (entry_price, standalone_price) = (11 * parameters.price_per_byte, parameters.compute_entry_price(12, false));
    assert_eq!(prices, [parameters.compute_price(4), entry_price, parameters.compute_price(7), standalone_price]);
    assert_eq!(balance - get_balance(&chain, account_id), prices.iter().sum::<u64>());
    let entries = Vec::from_iter(list_entries((appended.first_deal_index..).zip(&appended.entries)));
    let build_location = |indices: &[usize]| {
        let mut location = LogLocation::new(volume_id, appended.first_deal_index);
        indices.iter().for_each(|&index| location.add_entry(entries[index].0, &entries[index].1));
        location
    };
    assert_eq!(get_log(&chain).locations, [build_location(&[0, 1])]);
    for indices in [&[1][..], &[0], &[1, 0], &[0, 0, 1]] {
        assert_ne!(build_location(indices).digest, get_log(&chain).locations[0].digest, "{indices:?}");
    }
}

#[test]
fn holders_cannot_strip_swap_or_replay_an_entry() {
    let mut chain = start_chain();
    let (volume_id, deal) = (chain.find_writable_volume().unwrap(), build_named_deal(&mut chain, b"deed", b"entry"));
    for catalog_entry in [None, Some(AttachedEntry::from_bytes(b"older"))] {
        let altered = KeyedDeal { deal: Deal { catalog_entry, ..deal }, ..chain.sign_deal(deal) };
        let batch = Batch::Deals(chain.acknowledge_deals(volume_id, vec![altered]));
        assert_eq!(batch.verify(chain.state.network_id()), Err(FormatError::BadSignature));
    }
    let deals = [deal, build_standalone_entry(&mut chain, b"deletion")];
    let batch = build_batch(&chain, volume_id, &deals);
    include_batch(&mut chain, batch);
    assert_eq!(deals.map(|deal| chain.state.check_deal(&deal)), [Err(DealError::Replay), Err(DealError::Replay)]);
}

#[test]
fn file_cannot_pose_as_an_entry_beyond_the_size_limit_or_below_the_price_of_its_chunks() {
    let mut chain = start_chain();
    let oversized = generate_file(1, MAX_ENTRY_BYTES as usize + 1);
    let named = build_named_deal(&mut chain, b"deed", b"entry");
    let invalid_deals = [
        build_standalone_entry(&mut chain, &oversized),
        build_standalone_entry(&mut chain, b""),
        build_named_deal(&mut chain, b"deed", &oversized),
        Deal { sequence: STANDALONE_ENTRY_SEQUENCE, ..named },
        named.to_entry_deal().unwrap(),
    ];
    for deal in invalid_deals {
        assert_eq!(chain.state.check_deal(&deal), Err(DealError::InvalidCatalogEntry), "{deal:?}");
    }
    // Chunks are lottery tickets and weight, so entries must not be a cheaper source of them than a large file.
    let parameters = zinvault_ledger::parameters::Parameters::production();
    for size in [1, 1024, 1025, MAX_ENTRY_BYTES] {
        assert!(parameters.compute_entry_price(size, false) > size.next_multiple_of(1024) * parameters.price_per_byte);
    }
}

#[test]
fn version_2_has_no_entries() {
    let mut chain = start_chain_with(build_parameters().to_version2(), 7);
    let (volume_id, named) = (chain.find_writable_volume().unwrap(), build_named_deal(&mut chain, b"deed", b"entry"));
    let batch = build_batch(&chain, volume_id, &[named]);
    assert_matches!(chain.state.check_batch(&batch), Err(BatchError::WrongVersion { .. }));
    let deal = build_standalone_entry(&mut chain, b"file");
    assert_eq!(chain.state.check_deal(&deal), Ok(chain.state.parameters().compute_price(4)));
    record_entry(&mut chain, 0);
    assert_eq!(get_log(&chain), CatalogLog::default());
}

/// Releases of version 2 hash the id of every unsaved deal into the state root.
#[test]
fn version_2_keeps_the_ids_of_deals_with_the_sequences_of_entries() {
    let mut chain = start_chain_with(build_parameters().to_version2(), 7);
    let (volume_id, deal) = (chain.find_writable_volume().unwrap(), chain.build_deal(derive_account_id(0), b"deed"));
    let deals = [ATTACHED_ENTRY_SEQUENCE, STANDALONE_ENTRY_SEQUENCE].map(|sequence| Deal { sequence, ..deal });
    let batch = build_batch(&chain, volume_id, &deals);
    include_batch(&mut chain, batch);
    assert_eq!(get_volume(&chain, volume_id).appends[0].deal_ids, deals.map(|deal| deal.compute_id()));
}

#[test]
fn released_entry_is_refunded_and_leaves_no_gap() {
    let (mut chain, account_id) = (start_chain(), derive_account_id(0));
    let (volume_id, balance) = (chain.find_writable_volume().unwrap(), get_balance(&chain, account_id));
    let deal = build_named_deal(&mut chain, b"deed", b"entry");
    let batch = build_batch(&chain, volume_id, &[deal]);
    include_batch(&mut chain, batch);
    chain.offline_ids.insert(get_volume(&chain, volume_id).holder_ids()[0]);
    run_until_settled(&mut chain);
    assert_eq!((get_log(&chain), get_balance(&chain, account_id)), (CatalogLog::default(), balance));
}

#[test]
fn commit_drops_only_the_locations_that_it_names() {
    let mut chain = start_chain();
    let new_key = derive_account_keyring(9).public_key();
    for number in 0..3 {
        record_entry(&mut chain, number);
        for action in [AccountAction::SetManifest { manifest: Hash::ZERO }, AccountAction::RotateKey { new_key }] {
            let batch = chain.sign_account_action(derive_account_id(0), action);
            assert_matches!(chain.state.check_batch(&batch), Err(BatchError::CatalogLogNotEmpty { .. }));
        }
        run_until_settled(&mut chain);
    }
    let (locations, commit) = (get_log(&chain).locations, sign_commit(&chain, 2));
    include_batch(&mut chain, commit.clone());
    let last_commit = CommitMark { position: 3, time_ms: chain.state.timestamp_ms() };
    let locations = locations[2..].to_vec();
    assert_eq!(get_log(&chain), CatalogLog { start_position: 2, locations, unsaved_count: 0, last_commit });
    assert_matches!(chain.state.check_batch(&commit), Err(BatchError::WrongNonce { .. }));
    for absorbed_end in [1, 4, u64::MAX] {
        let result = chain.state.check_batch(&sign_commit(&chain, absorbed_end));
        assert_matches!(result, Err(BatchError::OutsideCatalogLog { .. }));
    }
}

#[test]
fn version_5_raises_the_limit_of_locations() {
    assert_eq!(
        [4, 5].map(|version| zinvault_ledger::rules::Rules::for_version(version).max_log_locations),
        [512, 4096]
    );
}

#[test]
fn full_log_refuses_only_its_own_entries_until_a_commit() {
    let (mut chain, account_id) = (start_chain(), derive_account_id(0));
    let max_location_count = chain.state.rules().max_log_locations;
    let mut account = chain.state.get_account(&account_id).unwrap().clone();
    account.catalog_log.locations = vec![LogLocation::new(0, 0); max_location_count - 100];
    replace_account(&mut chain.state, account_id, account);
    (0..102).for_each(|number| record_entry(&mut chain, number));
    run_until_settled(&mut chain);
    assert_eq!(get_log(&chain).locations.len(), max_location_count);
    let deal = build_named_deal(&mut chain, b"deed", b"entry");
    assert_eq!(chain.state.check_deal(&deal), Err(DealError::CatalogLogFull { account_id }));
    assert!(chain.state.check_deal(&Deal { catalog_entry: None, ..deal }).is_ok());
    let commit = sign_commit(&chain, 1);
    include_batch(&mut chain, commit);
    assert!(chain.state.check_deal(&deal).is_ok());
}

#[test]
fn commit_of_the_whole_log_applies_only_without_a_later_entry() {
    let mut chain = start_chain();
    let is_applied = |chain: &mut TestChain, absorbed_end| {
        let action = AccountAction::CommitWholeLog { manifest: Hash::ZERO, absorbed_end };
        let batch = chain.sign_account_action(derive_account_id(0), action);
        include_batch(chain, batch);
        chain.state.get_account(&derive_account_id(0)).unwrap().manifest.is_some()
    };
    record_entry(&mut chain, 0);
    assert_eq!(get_log(&chain).unsaved_count, 1);
    assert!(!is_applied(&mut chain, 0));
    run_until_settled(&mut chain);
    assert!(!is_applied(&mut chain, 0));
    assert!(is_applied(&mut chain, 1));
}
