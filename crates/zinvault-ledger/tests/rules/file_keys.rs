//! A volume's commitment to the keys of its files.

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::file_keys::{FileKey, KeyDigest};
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::volume::Volume;

use crate::support::*;

/// Records one file for each of `seeds` in one block, and returns their keys.
fn record_files(chain: &mut TestChain, volume_id: VolumeId, seeds: std::ops::Range<u64>) -> Vec<FileKey> {
    let deals = Vec::from_iter(seeds.map(|seed| chain.build_deal(derive_account_id(0), &generate_file(seed, 100))));
    let batch = chain.acknowledge_deals(volume_id, deals.into_iter().map(|deal| chain.sign_deal(deal)).collect());
    let built = chain.produce_block(vec![VerifiedBatch::assume_verified(Batch::Deals(batch))]);
    built.applied.appended[0].entries.iter().map(FileKey::from).collect()
}

fn settle_deals(chain: &mut TestChain, volume_id: VolumeId) {
    chain.run_until(|state| !state.get_volume(volume_id).is_some_and(Volume::has_waiting_receipts));
}

#[test]
fn digest_covers_the_recorded_deals_in_order_and_follows_a_release() {
    let mut chain = start_chain();
    let volume = chain.state.list_open_volumes().next().unwrap();
    let (volume_id, [dead_id, ..]) = (volume.id, volume.holder_ids());
    let mut keys = record_files(&mut chain, volume_id, 0..3);
    keys.extend(record_files(&mut chain, volume_id, 3..5));
    settle_deals(&mut chain, volume_id);
    let saved_digest = KeyDigest::default().extend(keys.clone());
    assert_eq!(get_volume(&chain, volume_id).key_digests, [saved_digest]);
    assert_ne!(KeyDigest::default().extend(keys.into_iter().rev()), saved_digest);

    let released_keys = record_files(&mut chain, volume_id, 5..7);
    assert_eq!(get_volume(&chain, volume_id).get_key_digest(), Some(saved_digest.extend(released_keys)));
    chain.offline_ids.insert(dead_id);
    settle_deals(&mut chain, volume_id);
    assert_eq!(get_volume(&chain, volume_id).get_key_digest(), Some(saved_digest));
}

#[test]
fn volume_with_deals_of_version_4_gets_no_digest() {
    let mut chain = start_chain_with(build_parameters().to_version(4), 7);
    let volume_ids = Vec::from_iter(chain.state.list_open_volumes().take(2).map(|volume| volume.id));
    record_files(&mut chain, volume_ids[0], 0..2);
    chain.activate_next_version();
    record_files(&mut chain, volume_ids[0], 2..4);
    assert_eq!(get_volume(&chain, volume_ids[0]).key_digests, []);
    let keys = record_files(&mut chain, volume_ids[1], 4..6);
    assert_eq!(get_volume(&chain, volume_ids[1]).get_key_digest(), Some(KeyDigest::default().extend(keys)));
}
