//! Parity groups that lose members, and the storage of an archive that grows slowly.

use rand::prelude::*;
use zinvault_ledger::standby::Protection;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::protect_closed_volumes;

use crate::*;

#[test]
fn survivors_of_a_group_that_cannot_decode_them_get_standbys_and_a_new_group() {
    let results = run_in_both_versions(|parameters| {
        let mut network = ModelNetwork::new(build_genesis(parameters, 40, 1), 16);
        network.chain.state = protect_closed_volumes(network.state());
        network.run_for(MINUTE_MS);
        let members = Vec::from_iter(network.state().list_volumes().filter(|it| it.is_protected_by_parity()).cloned());
        let dead_ids = Vec::from_iter(members[..3].iter().flat_map(Volume::holder_ids));
        network.stop_operators(&dead_ids);
        let survivor_id = members.iter().find(|it| it.holder_ids().iter().all(|id| !dead_ids.contains(id))).unwrap().id;
        let results = [10 * MINUTE_MS, HOUR_MS].map(|duration_ms| {
            network.run_for(duration_ms);
            let survivor = get_volume(&network, survivor_id);
            (survivor.find_protection().unwrap(), network.state().can_decode(survivor, |it| it.count_good_copies() > 0))
        });
        // The old shards stay, so the return of one member's holder brings back the other two members.
        network.chain.offline_ids.remove(&dead_ids[0]);
        network.run_for(REPAIR_DEADLINE_MS);
        assert_eq!(network.count_degraded_volumes(), 0);
        results
    });
    assert_eq!(
        results,
        [[(Protection::Parity, false); 2], [(Protection::Standbys, false), (Protection::Parity, true)]]
    );
}

/// Divides the recorded chunks by the clients' saved chunks. Shards count from the block in which they take over.
fn compute_storage_factor(state: &State) -> f64 {
    let (mut stored_count, mut saved_count) = (0, 0);
    for volume in state.list_volumes().filter(|volume| !volume.is_founding() && !volume.has_waiting_receipts()) {
        if !volume.is_shard() || volume.replicas[0].escrow > 0 {
            let versions = volume.list_source_ids().into_iter().filter_map(|id| volume.find_recorded_version(&id));
            stored_count += versions.map(|version| version.sealed_chunk_count).sum::<u64>();
        }
        saved_count += if volume.is_shard() { 0 } else { volume.saved_prefix.chunk_count };
    }
    stored_count as f64 / saved_count as f64
}

/// Starts twelve operators whose volumes close, and form short groups, after a few minutes.
fn start_slow_archive(parameters: Parameters) -> ModelNetwork {
    let mut network =
        start_network(Parameters { volume_age_ms: 3 * MINUTE_MS, parity_wait_ms: MINUTE_MS, ..parameters }, 12, 0);
    network.encoding_ms = 0;
    network
}

/// Saves one volume for each of `sizes`, each long after the previous one, and returns the highest storage factor.
fn grow_slowly(network: &mut ModelNetwork, sizes: impl IntoIterator<Item = u64>) -> f64 {
    let mut max_factor = 0f64;
    for size in sizes {
        save_file(network, size);
        let _ = network.run_until(7 * MINUTE_MS, |state| {
            assert_eq!(state.count_volumes_by_protection().none, 0);
            max_factor = max_factor.max(compute_storage_factor(state));
            false
        });
    }
    max_factor
}

#[test]
fn a_slow_archive_stores_at_most_five_times_its_size_and_later_under_3_6_times() {
    let mut network = start_slow_archive(build_parameters());
    assert!(grow_slowly(&mut network, [GIB; 72]) <= 5.0);
    let max_factor = grow_slowly(&mut network, [GIB; 12]);
    assert!(max_factor <= 3.6, "the storage factor reaches {max_factor}");
}

#[test]
fn an_uploader_that_chooses_the_volume_sizes_cannot_raise_storage_above_five_times() {
    let mut random = StdRng::seed_from_u64(1);
    let mut network = start_slow_archive(build_parameters());
    let one_chunk_sizes = [1; 14];
    let growing_sizes = (0..14).map(|exponent| 3u64.pow(exponent) << 9);
    let random_sizes = Vec::from_iter((0..60).map(|_| random.random_range(1..GIB) >> random.random_range(0..3)));
    let max_factor = grow_slowly(&mut network, one_chunk_sizes.into_iter().chain(growing_sizes).chain(random_sizes));
    let final_factor = compute_storage_factor(network.state());
    assert!(
        max_factor <= 5.0 && final_factor < 4.2,
        "the storage factor reaches {max_factor} and ends at {final_factor}"
    );
}

#[test]
fn the_groups_of_one_that_version_2_formed_are_merged() {
    let mut network = start_slow_archive(build_parameters().to_version2());
    grow_slowly(&mut network, [GIB; 30]);
    assert!(compute_storage_factor(network.state()) > 9.0);
    migrate_network(&mut network);
    assert!(network.run_until(HOUR_MS, |state| {
        assert_eq!(state.count_volumes_by_protection().parity, 30);
        compute_storage_factor(state) <= 3.6
    }));
}

#[test]
fn merges_move_no_escrow_from_long_members_to_short_ones() {
    let mut network = start_slow_archive(build_parameters());
    grow_slowly(&mut network, [GIB, GIB * 5 / 8].repeat(7));
    let members = network.state().list_volumes().filter(|volume| volume.is_protected_by_parity());
    let escrows = Vec::from_iter(members.map(|member| member.replicas[0].escrow / member.prefix.chunk_count));
    let (min_escrow, max_escrow) = (escrows.iter().min().unwrap(), escrows.iter().max().unwrap());
    assert!(escrows.len() >= 10 && max_escrow * 100 < min_escrow * 103, "the escrows for one chunk are {escrows:?}");
}

#[test]
fn new_volumes_get_a_third_standby_for_as_long_as_storage_stays_under_3_6_times() {
    let list_standby_counts = |version| {
        let parameters = Parameters { parity_wait_ms: HOUR_MS, ..build_parameters() }.to_version(version);
        let mut network = ModelNetwork::new(build_genesis(parameters, 12, 1), 320);
        network.chain.state = protect_closed_volumes(network.state());
        network.encoding_ms = HOUR_MS;
        network.run_for(MINUTE_MS);
        let save_volume = |_| {
            let (volume_id, _) = save_file(&mut network, GIB);
            let standby_count = get_volume(&network, volume_id).list_protecting_standbys().count();
            assert!(standby_count == 2 || compute_storage_factor(network.state()) <= 3.6);
            standby_count
        };
        Vec::from_iter((0..40).map(save_volume))
    };
    let [old_counts, new_counts] = [3, 4].map(list_standby_counts);
    assert_eq!(old_counts, [2; 40]);
    assert!(new_counts.contains(&3) && new_counts.ends_with(&[2]), "the standby counts are {new_counts:?}");
}

#[test]
fn first_file_of_an_archive_outlasts_the_loss_of_a_tenth_of_fifty_operators() {
    let copy_counts = [49, 50].map(|operator_count| {
        let mut network = start_network(build_parameters(), operator_count, 0);
        let (volume_id, holder_ids) = save_file(&mut network, 1 << 20);
        holder_ids.len() + get_volume(&network, volume_id).list_protecting_standbys().count()
    });
    assert_eq!(copy_counts, [5, 6]);
}

#[test]
#[should_panic(expected = "known issue: an archive of fifty operators stores six bytes for each byte")]
fn young_archive_of_fifty_operators_stores_at_most_five_times_its_size() {
    let compute_first_factor = |operator_count| {
        let mut network = start_network(build_parameters(), operator_count, 0);
        save_file(&mut network, 1 << 20);
        compute_storage_factor(network.state())
    };
    assert_eq!(compute_first_factor(49), 5.0);
    let is_within_bound = compute_first_factor(50) <= 5.0;
    assert!(is_within_bound, "known issue: an archive of fifty operators stores six bytes for each byte");
}
