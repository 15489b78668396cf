//! The order of open volumes, and what holders and paying clients can do to it.

use zinvault_ledger::batch::Batch;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::upload_order::{BASE_OPEN_VOLUMES, TARGET_VOLUME_RATE, UploadVolume, VolumeRole};

use crate::support::*;

fn list_ordinary_ids(chain: &TestChain, role: VolumeRole) -> Vec<VolumeId> {
    let volumes = chain.state.list_upload_volumes().into_iter();
    volumes.filter(|volume| !volume.is_bulk && volume.role == role).map(|volume| volume.volume_id).collect()
}

fn find_upload_volume(chain: &TestChain, volume_id: VolumeId) -> Option<UploadVolume> {
    chain.state.list_upload_volumes().into_iter().find(|volume| volume.volume_id == volume_id)
}

/// Runs a block with one small deal for each of `volume_ids`.
fn run_uploads(chain: &mut TestChain, volume_ids: &[VolumeId]) {
    let seeds = chain.state.height() << 16..;
    let build_upload = |(seed, &id)| chain.build_upload(derive_account_id(0), id, &generate_file(seed, 8));
    let batches = seeds.zip(volume_ids).map(build_upload).collect();
    chain.run_block(batches);
}

fn start_chain_with_large_volumes() -> TestChain {
    start_chain_with(Parameters { volume_bytes: 1 << 30, ..build_parameters() }, 7)
}

#[test]
fn migration_leaves_a_short_queue_and_keeps_every_saved_file() {
    let mut chain = start_chain_with(Parameters { refresh_window_chunks: 1, ..build_parameters() }.to_version2(), 60);
    let volume_ids = Vec::from_iter(chain.state.list_open_volumes().map(|volume| volume.id));
    assert_eq!((volume_ids.len(), chain.state.list_upload_volumes()), (120, Vec::new()));
    run_uploads(&mut chain, &volume_ids[100..]);
    chain.activate_next_version();
    chain.run_block(Vec::new());
    assert!(chain.state.list_open_volumes().map(|volume| volume.id).eq(volume_ids[..BASE_OPEN_VOLUMES].to_vec()));
    assert!(volume_ids[100..].iter().all(|&id| get_volume(&chain, id).saved_prefix.deal_count == 1));
    assert_eq!([VolumeRole::Active, VolumeRole::Spare].map(|role| list_ordinary_ids(&chain, role).len()), [4, 28]);
}

#[test]
fn full_volume_is_followed_by_the_first_spare_and_takes_late_deals_briefly() {
    let mut chain = start_chain();
    let [active_ids, spare_ids] = [VolumeRole::Active, VolumeRole::Spare].map(|role| list_ordinary_ids(&chain, role));
    let (volume_id, _) = record_upload(&mut chain, 64 << 10);
    assert_eq!(list_ordinary_ids(&chain, VolumeRole::Active), [&active_ids[1..], &spare_ids[..1]].concat());
    let (mut volume, parameters) = (get_volume(&chain, volume_id).clone(), chain.state.parameters());
    let tick = chain.state.tick();
    let results = [(1, 6), (1, 7), (2 << 20, 7)].map(|(size, age)| volume.can_append(size, tick + age, parameters));
    assert_eq!(results, [true, false, true]);
    volume.prefix.chunk_count += 128 << 10;
    assert_eq!([1, 32 << 20].map(|size| volume.can_append(size, tick, parameters)), [false, true]);
}

#[test]
fn load_activates_further_volumes_until_it_ends() {
    let mut chain = start_chain_with_large_volumes();
    let volume_id = chain.find_writable_volume().unwrap();
    chain.non_sealer_ids.extend(get_volume(&chain, volume_id).holder_ids());
    let small_deal = chain.build_deal(derive_account_id(0), b"file");
    let deals = (0..60 * TARGET_VOLUME_RATE as u32 / (1 << 19))
        .map(|sequence| chain.sign_deal(Deal { size: 1 << 19, sequence, ..small_deal }));
    let batch = Batch::Deals(chain.acknowledge_deals(volume_id, deals.collect()));
    chain.run_block(vec![chain.verify_batch(batch)]);
    assert_matches!(list_ordinary_ids(&chain, VolumeRole::Active).len(), 6..=8);
    chain.run_until(|state| state.get_volume(volume_id).is_none());
    assert_eq!(list_ordinary_ids(&chain, VolumeRole::Active).len(), 4);
}

#[test]
fn volume_is_skipped_while_a_seal_record_or_a_heartbeat_is_overdue() {
    for requests_heartbeat in [false, true] {
        let mut chain = start_chain();
        let (volume_id, [late_id, other_id, _]) = save_upload(&mut chain, 100);
        chain.offline_ids.insert(late_id);
        if requests_heartbeat {
            chain.run_block(vec![sign_heartbeat_requests(&chain, other_id, &[late_id])]);
        } else {
            run_uploads(&mut chain, &[volume_id]);
        }
        for _ in 0..6 {
            assert_eq!(find_upload_volume(&chain, volume_id).unwrap().role, VolumeRole::Active);
            chain.run_block(Vec::new());
        }
        assert_eq!(find_upload_volume(&chain, volume_id).unwrap().role, VolumeRole::Skipped);
        let active_ids = list_ordinary_ids(&chain, VolumeRole::Active);
        assert_eq!(active_ids.iter().filter(|&&id| !get_volume(&chain, id).holder_ids().contains(&late_id)).count(), 4);
        chain.offline_ids.clear();
        chain.run_block(Vec::new());
        assert_eq!(list_ordinary_ids(&chain, VolumeRole::Active)[0], volume_id);
    }
}

/// The censor records one deal of its own in every block, while the five that it refuses go to a spare volume.
#[test]
fn entry_holder_that_censors_loses_its_turn_and_its_role() {
    let mut chain = start_chain_with_large_volumes();
    let [active_ids, spare_ids] = [VolumeRole::Active, VolumeRole::Spare].map(|role| list_ordinary_ids(&chain, role));
    let censored = find_upload_volume(&chain, active_ids[0]).unwrap();
    let honest_ids = [&active_ids[1..], &spare_ids[..1]].concat();
    for _ in 0..16 {
        assert_eq!(list_ordinary_ids(&chain, VolumeRole::Active), active_ids);
        run_uploads(&mut chain, &[honest_ids.repeat(5), vec![censored.volume_id]].concat());
    }
    assert_eq!(list_ordinary_ids(&chain, VolumeRole::Active), honest_ids);
    assert_eq!(list_ordinary_ids(&chain, VolumeRole::Spare).last(), Some(&censored.volume_id));
    assert_ne!(find_upload_volume(&chain, censored.volume_id).unwrap().entry_holder_id, censored.entry_holder_id);
}

#[test]
fn small_deals_in_spare_volumes_buy_no_new_draw_and_displace_no_busy_volume() {
    for has_honest_load in [false, true] {
        let mut chain = start_chain_with_large_volumes();
        let (active_ids, next_volume_id) =
            (list_ordinary_ids(&chain, VolumeRole::Active), chain.state.next_volume_id());
        for _ in 0..100 {
            let mut volume_ids = list_ordinary_ids(&chain, VolumeRole::Spare)[..1].to_vec();
            volume_ids.extend(active_ids.iter().filter(|_| has_honest_load));
            run_uploads(&mut chain, &volume_ids);
            assert!(!has_honest_load || list_ordinary_ids(&chain, VolumeRole::Active) == active_ids);
        }
        assert_eq!(chain.state.next_volume_id(), next_volume_id);
        assert!(chain.state.list_operators().all(|operator| operator.freeze.slot_count == 0));
    }
}

#[test]
fn report_of_a_silent_holder_closes_the_volume_and_costs_the_reporter_as_much() {
    let mut chain = start_chain();
    let (volume_id, holder_ids @ [reporter_id, holder_id, _]) = save_upload(&mut chain, 100);
    let report = chain.sign_operator_action(reporter_id, OperatorAction::ReportSilentHolder { volume_id, holder_id });
    include_batch(&mut chain, report);
    assert_eq!(find_upload_volume(&chain, volume_id), None);
    assert_eq!(holder_ids.map(|id| get_operator(&chain, id).freeze.slot_count), [1, 1, 0]);
}

/// Runs a block that gives the first volume of a class `file_count` deals of `size` bytes, which nobody seals.
fn run_burst(chain: &mut TestChain, is_bulk: bool, file_count: u32, size: u64) {
    let volume_id =
        chain.state.list_upload_volumes().iter().find(|volume| volume.is_bulk == is_bulk).unwrap().volume_id;
    chain.non_sealer_ids.extend(get_volume(chain, volume_id).holder_ids());
    let small_deal = chain.build_deal(derive_account_id(0), &chain.state.height().to_le_bytes());
    let deals = (0..file_count).map(|sequence| chain.sign_deal(Deal { size, sequence, ..small_deal }));
    let batch = Batch::Deals(chain.acknowledge_deals(volume_id, deals.collect()));
    chain.run_block(vec![chain.verify_batch(batch)]);
}

/// Counts the open and the active volumes of each class.
fn count_volumes(chain: &TestChain) -> [(usize, usize); 2] {
    let order = chain.state.list_upload_volumes();
    [false, true].map(|is_bulk| {
        let roles = || order.iter().filter(|volume| volume.is_bulk == is_bulk).map(|volume| volume.role);
        (roles().count(), roles().filter(|&role| role == VolumeRole::Active).count())
    })
}

fn build_large_parameters() -> Parameters {
    Parameters { volume_bytes: 4 << 30, refresh_window_chunks: 1, price_per_byte: 0, ..build_parameters() }
}

#[test]
fn migration_adds_bulk_volumes_and_leaves_those_of_the_filings_alone() {
    let mut chain = start_chain_with(build_large_parameters().to_version(4), 100);
    let filing_ids = list_ordinary_ids(&chain, VolumeRole::Active);
    run_burst(&mut chain, true, 1, 100);
    chain.activate_next_version();
    assert_eq!(count_volumes(&chain), [(32, 4), (8, 4)]);

    run_burst(&mut chain, true, 3_900, 1 << 20);
    let [ordinary_counts, (open_count, active_count)] = count_volumes(&chain);
    assert!(active_count > BASE_OPEN_VOLUMES && open_count == 2 * active_count, "{open_count}, {active_count}");
    assert_eq!((ordinary_counts, list_ordinary_ids(&chain, VolumeRole::Active)), ((32, 4), filing_ids));

    // The end of the load closes no volume, since that would give a new draw of holders.
    let next_volume_id = chain.state.next_volume_id();
    chain.run_until(|state| state.count_required_volumes(true) == 4);
    assert_matches!(count_volumes(&chain), [(32, 4), (count, 4)] if count >= open_count - 10);
    assert!(chain.state.next_volume_id() <= next_volume_id + 10);
}

#[test]
fn version_4_opens_no_further_volume_and_one_large_file_opens_few() {
    let mut chain = start_chain_with(build_large_parameters().to_version(4), 100);
    run_burst(&mut chain, false, 3_000, 1 << 20);
    assert_eq!(count_volumes(&chain), [(32, 32), (8, 4)]);

    let mut chain = start_chain_with(build_large_parameters(), 100);
    run_burst(&mut chain, true, 1, 3 << 30);
    assert_matches!(count_volumes(&chain), [(32, 4), (8..=16, _)]);
}
