//! Which deals a recovery tries, and which entries it fetches for them.

use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::{TestChain, derive_account_id, protect_closed_volumes};
use zinvault_store::index::{FileKey, IndexEntry};

use crate::query::recovery::{list_saved_proofs, select_saved_deals};

fn save_file(chain: &mut TestChain, volume_id: VolumeId, content: &[u8]) {
    let upload = chain.build_upload(derive_account_id(0), volume_id, content);
    chain.produce_block(vec![upload]);
    chain.run_until(State::is_idle);
}

/// Returns the `deal_count` of the prefix that is fetched for each tried location.
fn list_tried_prefixes(state: &State, locations: &[(VolumeId, u32)]) -> Vec<u32> {
    let build_entry = |&(volume_id, deal_index): &_| IndexEntry { key: FileKey(0), volume_id, deal_index };
    let candidates = Vec::from_iter(locations.iter().map(build_entry));
    select_saved_deals(state, &candidates).into_iter().map(|(_, _, prefix)| prefix.deal_count).collect()
}

#[test]
fn released_deals_and_removed_volumes_do_not_hide_an_older_saved_deal() {
    let mut chain = TestChain::new(Parameters::dev(), 7, 1);
    let volume_id = chain.find_writable_volume().unwrap();
    save_file(&mut chain, volume_id, b"file");
    let locations = [(volume_id, 0), (volume_id, 1), (volume_id, 2), (volume_id, 3), (900, 0), (901, 0), (902, 0)];
    assert_eq!(list_tried_prefixes(&chain.state, &locations), [1]);
}

fn save_late_upload() -> (State, VolumeId) {
    let parameters = Parameters { volume_bytes: 4 << 10, parity_group_size: 3, standby_count: 0, ..Parameters::dev() };
    let mut chain = TestChain::new(Parameters { deal_lifetime_ms: 400_000, ..parameters }, 12, 1);
    let volume_ids = [1, 2, 3].map(|byte| {
        let volume_id = chain.find_writable_volume().unwrap();
        save_file(&mut chain, volume_id, &[byte; 4 << 10]);
        volume_id
    });
    chain.run_until(|state| !state.forming_groups().is_empty());
    chain.state = protect_closed_volumes(&chain.state);
    save_file(&mut chain, volume_ids[0], &vec![4; (1 << 20) + 1]);
    (chain.state, volume_ids[0])
}

#[test]
fn file_before_a_late_upload_needs_only_the_entries_that_parity_covers() {
    let (state, volume_id) = save_late_upload();
    assert_eq!(list_tried_prefixes(&state, &[(volume_id, 0), (volume_id, 1)]), [2, 1]);
}

#[test]
fn receipt_before_a_late_upload_needs_only_the_entries_that_parity_covers() {
    let (state, volume_id) = save_late_upload();
    let volume = state.get_volume(volume_id).unwrap();
    let prefixes =
        Vec::from_iter(list_saved_proofs(volume).into_iter().map(|(indices, it)| (indices, it.saved.prefix)));
    let parity_prefix = state.find_parity_prefix(volume_id).unwrap();
    assert_eq!(prefixes, [(0..1, parity_prefix), (1..2, volume.saved_prefix)]);
}
