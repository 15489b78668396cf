//! The release of stalled deals, what a stall costs, and the clocks that limit backdating.

use std::collections::BTreeSet;

use zinvault_ledger::Hash;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::error::{BatchError, DealError};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{Acknowledgement, DealBatch, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::BuiltBlock;
use zinvault_ledger::volume::Volume;

use crate::support::*;

/// Starts a chain whose blocks are as fast, in time units, as those of the production profile on slow links.
fn start_fast_chain() -> TestChain {
    start_chain_with(
        Parameters { min_delay_ms: 200, lottery_mean_ms: 100, delay_bound_ms: 100, ..build_parameters() },
        7,
    )
}

fn run_until_resolved(chain: &mut TestChain, volume_id: VolumeId) -> Vec<BuiltBlock> {
    chain.run_until(|state| !state.get_volume(volume_id).is_some_and(Volume::has_waiting_receipts))
}

fn has_release(blocks: &[BuiltBlock]) -> bool {
    list_outcomes(blocks).any(|outcome| matches!(outcome, Outcome::DealsReleased { .. }))
}

#[test]
fn upload_with_a_dead_holder_waits_for_no_penalty() {
    let [old_wait_ms, wait_ms] = [build_parameters().to_version1(), build_parameters()].map(|parameters| {
        let mut chain = start_chain_with(parameters, 7);
        let (volume_id, [dead_id, ..]) = record_upload(&mut chain, 3_000);
        chain.offline_ids.insert(dead_id);
        let start_ms = chain.state.timestamp_ms();
        run_until_resolved(&mut chain, volume_id);
        chain.state.timestamp_ms() - start_ms
    });
    assert!(wait_ms < build_parameters().deadline_ms && old_wait_ms > build_parameters().deadline_ms);
}

#[test]
fn release_restores_the_saved_volume_and_the_same_deal_is_paid_once_elsewhere() {
    let (mut chain, account_id) = (start_fast_chain(), derive_account_id(0));
    let (volume_id, holder_ids @ [staller_id, audited_id, demander_id]) = save_upload(&mut chain, 2_000);
    let describe = |chain: &TestChain| {
        let copies = holder_ids
            .map(|id| (get_replica(chain, volume_id, id).version, get_operator(chain, id).usage.sealed_bytes));
        (get_volume(chain, volume_id).prefix, copies, get_balance(chain, account_id))
    };
    let before @ (_, copies, balance) = describe(&chain);
    let deal = chain.build_deal(account_id, b"filing");
    let send_to = |chain: &TestChain, id| {
        chain.verify_batch(Batch::Deals(chain.acknowledge_deals(id, vec![chain.sign_deal(deal)])))
    };
    chain.non_attester_ids.insert(staller_id);
    let first = chain.run_block(vec![send_to(&chain, volume_id)]).applied.appended[0].entries[0];
    chain.run_block(Vec::new());
    chain.offline_ids.insert(audited_id);
    chain.run_block(vec![sign_demand(&chain, demander_id, volume_id, audited_id)]);
    assert_eq!(describe(&chain).1.map(|(_, sealed_bytes)| sealed_bytes), copies.map(|(_, sealed_bytes)| sealed_bytes));

    let blocks = run_until_resolved(&mut chain, volume_id);
    assert!(has_release(&blocks));
    assert_eq!((describe(&chain), chain.state.height()), (before, first.height + 12));
    assert_eq!(get_replica(&chain, volume_id, audited_id).obligations.len(), 1);
    let expected = BatchError::NoDealApplies(DealError::VolumeClosed { volume_id });
    assert_eq!(chain.state.check_batch(&send_to(&chain, volume_id)), Err(expected));

    // Every open volume has an acknowledged batch for the deal. Some stall again.
    chain.offline_ids.clear();
    let mut entries = Vec::new();
    while entries.is_empty() || !chain.state.is_idle() {
        let batches = chain.state.list_open_volumes().map(|volume| send_to(&chain, volume.id)).collect();
        entries.extend(chain.run_block(batches).applied.appended.into_iter().flat_map(|deals| deals.entries));
    }
    assert!(
        entries
            .iter()
            .all(|entry| entry.recorded_at_ms == first.recorded_at_ms && entry.expires_at_ms > first.expires_at_ms)
    );
    assert_eq!(get_balance(&chain, account_id), balance - first.price);
    assert_eq!(get_volume(&chain, volume_id).count_good_copies(), 3);
}

#[test]
fn large_file_is_released_only_below_the_minimum_rate() {
    let results = [1, 16].map(|chunks_per_block| {
        let parameters = Parameters { volume_bytes: 1 << 20, ..build_parameters() };
        let min_sealing_rate = 4_096_000 / parameters.time_unit_ms();
        let mut chain = start_chain_with(Parameters { min_sealing_rate, ..parameters }, 7);
        let (volume_id, [slow_id, ..]) = record_upload(&mut chain, 400 << 10);
        chain.non_sealer_ids.insert(slow_id);
        let chunks = chain.holdings.extend_copy(&slow_id, get_volume(&chain, volume_id), Hash::ZERO);
        let mut blocks = Vec::new();
        while let Some(volume) = chain.state.get_volume(volume_id).filter(|it| it.has_waiting_receipts()).cloned() {
            let record =
                chain.holdings.store_copy(&slow_id, &volume, chunks[..(blocks.len() + 1) * chunks_per_block].to_vec());
            blocks.push(chain.run_block(vec![chain.sign_seals(slow_id, vec![record])]));
        }
        has_release(&blocks)
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn jump_in_time_releases_nothing() {
    let mut chain = start_chain();
    let (volume_id, _) = record_upload(&mut chain, 100);
    for _ in 0..=chain.state.parameters().confirmation_depth {
        let mut template = chain.run_lottery();
        template.timestamp_ms += 3_600_000;
        chain.produce_block_from(template, Vec::new());
    }
    assert!(!has_release(&run_until_resolved(&mut chain, volume_id)));
    assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 1);
}

#[test]
fn in_version_2_two_holders_close_a_volume_whose_third_is_silent() {
    let mut chain = start_chain_with(build_parameters().to_version2(), 7);
    let (volume_id, [silent_id, first_id, second_id]) = save_upload(&mut chain, 100);
    let mut report = |reporter_id, holder_id| {
        chain.run_block(vec![
            chain.sign_operator_action(reporter_id, OperatorAction::ReportSilentHolder { volume_id, holder_id }),
        ]);
        get_volume(&chain, volume_id).is_open()
    };
    assert!(report(first_id, silent_id) && report(first_id, silent_id) && report(silent_id, first_id));
    assert!(!report(second_id, silent_id));
    assert_eq!([silent_id, first_id, second_id].map(|id| get_operator(&chain, id).freeze.slot_count), [2, 1, 1]);
}

#[test]
fn stall_of_every_volume_leaves_the_network_with_open_volumes() {
    let mut chain = start_chain_with(build_parameters(), 4);
    chain.non_attester_ids.extend((0..4).map(derive_operator_id));
    for round in 0..4 {
        let volume_ids = Vec::from_iter(chain.state.list_open_volumes().map(|volume| volume.id));
        assert!(volume_ids.len() >= 4, "round {round} has the open volumes {volume_ids:?}");
        let uploads =
            volume_ids.iter().map(|id| chain.build_upload(derive_account_id(0), *id, &id.to_le_bytes())).collect();
        chain.run_block(uploads);
        assert!(has_release(&run_until_resolved(&mut chain, volume_ids[0])));
    }
}

/// Each upload fills a volume. A quarter of the operators holds and stands by only where it is all three holders.
#[test]
fn stalling_mixed_volumes_gains_a_coalition_no_whole_volumes() {
    const OPERATOR_COUNT: usize = 40;
    let parameters = Parameters {
        volume_bytes: 1 << 10,
        release_ms: 1,
        release_blocks: 3,
        refresh_window_chunks: 1,
        ..build_parameters()
    };
    let mut chain = start_chain_with(parameters, OPERATOR_COUNT);
    let coalition_ids: BTreeSet<OperatorId> = (0..OPERATOR_COUNT / 4).map(derive_operator_id).collect();
    let count_members = |holder_ids: [OperatorId; 3]| holder_ids.iter().filter(|id| coalition_ids.contains(id)).count();
    let mut saved_counts = [0; 4];
    while saved_counts[0] < 1_000 {
        assert!(chain.state.height() < 1_000, "volumes with 0 to 3 members were saved {saved_counts:?} times");
        let open_ids = Vec::from_iter(chain.state.list_open_volumes().map(|volume| volume.id));
        let template = chain.run_lottery();
        let mut batches = Vec::new();
        for operator_id in (0..OPERATOR_COUNT).map(derive_operator_id) {
            let mut records = chain.seal_volumes(&operator_id, template.ticket.proof.chunk.salt);
            records.extend(chain.build_standby_records(&operator_id));
            let is_served = |volume_id| count_members(get_volume(&chain, volume_id).holder_ids()) == 3;
            // A missing record costs the coalition fewer frozen slots than a missing attestation does.
            records.retain(|record| !coalition_ids.contains(&operator_id) || is_served(record.volume_id));
            batches.extend((!records.is_empty()).then(|| chain.sign_seals(operator_id, records)));
        }
        let attestations =
            Vec::from_iter(chain.state.list_operators().filter_map(|it| chain.attest_versions(it.id, &batches)));
        batches.extend(attestations);
        batches.extend(open_ids.iter().map(|id| chain.build_upload(derive_account_id(0), *id, &id.to_le_bytes())));
        for outcome in chain.produce_block_from(template, batches).applied.outcomes {
            if let Outcome::Saved(saved) = outcome {
                saved_counts[count_members(saved.seals.map(|seal| seal.operator_id))] += 1;
            }
        }
    }
    println!("after {} blocks, volumes with 0 to 3 members were saved {saved_counts:?} times", chain.state.height());
    assert!(saved_counts[3] * 20 <= saved_counts.iter().sum());
}

/// Returns the time units until the release of a deal of which `slow_count` holders seal one chunk in each block.
fn measure_release_units(slow_count: usize) -> Option<u64> {
    let parameters = Parameters { standby_count: 0, ..start_fast_chain().state.parameters().clone() };
    let mut chain = start_chain_with(parameters, 7);
    let (volume_id, holder_ids) = record_upload(&mut chain, 200 << 10);
    let start_ms = chain.state.ledger_time_ms();
    chain.non_sealer_ids.extend(&holder_ids[..slow_count]);
    for chunk_count in 1..=200 {
        let (volume, mut batches) = (get_volume(&chain, volume_id).clone(), Vec::new());
        for holder_id in &holder_ids[..slow_count] {
            let mut chunks = chain.holdings.extend_copy(holder_id, &volume, Default::default());
            chunks.truncate(chunk_count);
            let record = chain.holdings.store_copy(holder_id, &volume, chunks);
            batches.push(chain.sign_seals(*holder_id, vec![record]));
        }
        if has_release(&[chain.run_block(batches)]) {
            return Some((chain.state.ledger_time_ms() - start_ms) / chain.state.parameters().time_unit_ms);
        }
    }
    None
}

#[test]
fn deal_of_overloaded_holders_is_not_released() {
    assert_eq!(measure_release_units(3), None);
}

/// A holder records a longer copy in each block, and each record is attested 30 blocks later.
#[test]
fn attestations_that_lag_many_records_are_progress() {
    let is_released = |version| {
        let parameters = Parameters { standby_count: 0, release_blocks: 40, min_sealing_rate: 1, ..build_parameters() };
        let mut chain = start_chain_with(parameters.to_version(version), 7);
        let (volume_id, [holder_id, attester_ids @ ..]) = record_upload(&mut chain, 100 << 10);
        chain.non_sealer_ids.insert(holder_id);
        run_for_intervals(&mut chain, 2);
        chain.non_attester_ids.extend(attester_ids);
        let volume = get_volume(&chain, volume_id).clone();
        let chunks = chain.holdings.extend_copy(&holder_id, &volume, Hash::ZERO);
        let mut attestations = Vec::new();
        for chunk_count in 1..=100usize {
            let record = chain.holdings.store_copy(&holder_id, &volume, chunks[..chunk_count].to_vec());
            attestations.push(Attestation { volume_id, version_id: record.to_version().compute_id(&holder_id) });
            let mut batches = vec![chain.sign_seals(holder_id, vec![record])];
            if let Some(index) = chunk_count.checked_sub(31) {
                batches.extend(attester_ids.map(|id| chain.sign_seal_batch(id, Vec::new(), vec![attestations[index]])));
            }
            if has_release(&[chain.run_block(batches)]) {
                return true;
            }
        }
        chain.non_attester_ids.clear();
        has_release(&run_until_resolved(&mut chain, volume_id))
    };
    assert_eq!([3, 4].map(is_released), [true, false]);
}

#[test]
fn slow_progress_postpones_a_release_only_if_most_sealers_are_late() {
    let unit_counts = [1, 2].map(|slow_count| measure_release_units(slow_count).unwrap());
    assert!(unit_counts[0] < 6 && (7..12).contains(&unit_counts[1]), "released after {unit_counts:?} time units");
}

/// The network stalls for ten minutes, after which a file is uploaded. The next block claims the stall's start.
fn record_backdated_upload(chain: &mut TestChain, dishonest_holder_count: usize) -> (u64, BuiltBlock) {
    let upload_ms = chain.state.timestamp_ms() + 600_000;
    let deal = chain.build_deal(derive_account_id(0), b"late filing");
    let mut batch = chain.acknowledge_deals(chain.find_writable_volume().unwrap(), vec![chain.sign_deal(deal)]);
    let deals_hash = DealBatch::hash_deals(batch.volume_id, &batch.deals);
    for honest in &mut batch.acknowledgements[dishonest_holder_count..] {
        let keyring = chain.get_operator_keyring(&honest.operator_id);
        *honest = Acknowledgement::new(&chain.state, keyring, honest.operator_id, &deals_hash, &[true], upload_ms);
    }
    let batch = chain.verify_batch(Batch::Deals(batch));
    assert_eq!(chain.state.check_batch(&batch), Ok(()));
    (upload_ms, chain.produce_block(vec![batch]))
}

#[test]
fn two_honest_holders_keep_a_deal_out_of_a_backdated_block() {
    let (_, built) = record_backdated_upload(&mut start_chain_with(build_parameters().to_version1(), 7), 1);
    assert_eq!(built.skipped, []);
    let (_, built) = record_backdated_upload(&mut start_chain(), 1);
    assert_matches!(&built.skipped[..], [(_, BatchError::Backdated { .. })]);
}

#[test]
fn release_carries_no_backdated_time_to_honest_holders() {
    let mut chain = start_fast_chain();
    let (upload_ms, built) = record_backdated_upload(&mut chain, 2);
    let volume_id = built.applied.appended[0].volume_id;
    chain.offline_ids.insert(get_volume(&chain, volume_id).holder_ids()[0]);
    let mut template = chain.run_lottery();
    template.timestamp_ms = upload_ms;
    chain.produce_block_from(template, Vec::new());
    assert!(has_release(&run_until_resolved(&mut chain, volume_id)));
    let retry = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"late filing");
    let entry = chain.produce_block(vec![retry]).applied.appended[0].entries[0];
    assert!(entry.recorded_at_ms + 3 * chain.state.parameters().time_unit_ms >= upload_ms);
}

#[test]
fn report_in_a_backdated_block_carries_no_backdated_time_to_honest_holders() {
    let mut chain = start_fast_chain();
    let (upload_ms, built) = record_backdated_upload(&mut chain, 2);
    let volume_id = built.applied.appended[0].volume_id;
    let [reporter_id, _, holder_id] = get_volume(&chain, volume_id).holder_ids();
    let report = chain.sign_operator_action(reporter_id, OperatorAction::ReportSilentHolder { volume_id, holder_id });
    assert!(has_release(&[chain.produce_block(vec![report])]));
    produce_block_at(&mut chain, upload_ms);
    let max_backdating_ms = 2 * (chain.state.parameters().confirmation_depth + 1) * chain.state.pace().round_trip_ms;
    assert!(record_retry(&mut chain) + max_backdating_ms >= upload_ms);
}

fn produce_block_at(chain: &mut TestChain, timestamp_ms: u64) -> BuiltBlock {
    let mut template = chain.run_lottery();
    template.timestamp_ms = timestamp_ms;
    chain.produce_block_from(template, Vec::new())
}

/// Sends the deal of [`record_backdated_upload`] again, and returns its `recorded_at_ms`.
fn record_retry(chain: &mut TestChain) -> u64 {
    let retry = chain.build_upload(derive_account_id(0), chain.find_writable_volume().unwrap(), b"late filing");
    chain.produce_block(vec![retry]).applied.appended[0].entries[0].recorded_at_ms
}

/// Returns by how much the receipt precedes the upload, if the blocks with the seal records and attestations are
/// backdated too. `private_block_count` blocks precede those.
fn measure_backdating_ms(dishonest_holder_count: usize, private_block_count: usize) -> u64 {
    let mut chain = start_fast_chain();
    let (upload_ms, built) = record_backdated_upload(&mut chain, dishonest_holder_count);
    let appended = &built.applied.appended[0];
    let mut blocks = Vec::from_iter((0..private_block_count).map(|_| chain.produce_block(Vec::new())));
    blocks.extend((0..3).map(|_| chain.run_block(Vec::new())));
    blocks.push(produce_block_at(&mut chain, upload_ms));
    blocks.extend(run_until_resolved(&mut chain, appended.volume_id));
    let recorded_ms = if has_release(&blocks) { record_retry(&mut chain) } else { appended.entries[0].recorded_at_ms };
    upload_ms.saturating_sub(recorded_ms)
}

#[test]
fn one_honest_holder_prevents_a_backdated_receipt() {
    let state = start_fast_chain().state;
    let max_backdating_ms = 2 * (state.parameters().confirmation_depth + 1) * state.pace().round_trip_ms;
    // The longest private chain releases the deal.
    for private_block_count in [0, 10, 120] {
        let backdating_ms = measure_backdating_ms(2, private_block_count);
        assert!(backdating_ms <= max_backdating_ms, "{backdating_ms} ms, {private_block_count} blocks");
    }
}

#[test]
#[should_panic(expected = "known issue: three holders backdate a receipt after a stall")]
fn three_holders_cannot_backdate_a_receipt() {
    let is_timely = measure_backdating_ms(3, 0) <= 3 * build_parameters().time_unit_ms;
    assert!(is_timely, "known issue: three holders backdate a receipt after a stall");
}

#[test]
fn one_clock_that_is_ahead_only_delays_the_receipt() {
    let mut chain = start_fast_chain();
    let volume_id = record_backdated_upload(&mut chain, 2).1.applied.appended[0].volume_id;
    let built = chain.run_block(Vec::new());
    let restored = State::from_snapshot(&chain.genesis, built.block.header(), &chain.state.encode_snapshot()).unwrap();
    assert_eq!(restored.get_volume(volume_id), chain.state.get_volume(volume_id));
    assert!(!has_release(&run_until_resolved(&mut chain, volume_id)));
    assert!(get_volume(&chain, volume_id).time_disputes.is_empty());
}

#[test]
fn deal_that_is_released_across_a_stall_keeps_its_first_time() {
    let mut chain = start_fast_chain();
    let (resume_ms, built) = record_backdated_upload(&mut chain, 3);
    let appended = &built.applied.appended[0];
    chain.offline_ids.insert(get_volume(&chain, appended.volume_id).holder_ids()[0]);
    produce_block_at(&mut chain, resume_ms);
    assert!(has_release(&run_until_resolved(&mut chain, appended.volume_id)));
    assert_eq!(record_retry(&mut chain), appended.entries[0].recorded_at_ms);
}

#[test]
#[should_panic(expected = "known issue: a short outage freezes a slot")]
fn short_outage_during_an_upload_freezes_no_slot() {
    let mut chain = start_fast_chain();
    let (volume_id, [offline_id, ..]) = record_upload(&mut chain, 3_000);
    chain.offline_ids.insert(offline_id);
    run_until_resolved(&mut chain, volume_id);
    chain.offline_ids.clear();
    chain.run_block(Vec::new());
    let has_thawed = get_operator(&chain, offline_id).freeze.end_ms <= chain.state.ledger_time_ms();
    assert!(has_thawed, "known issue: a short outage freezes a slot");
}
