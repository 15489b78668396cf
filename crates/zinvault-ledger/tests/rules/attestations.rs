//! Holders that claim copies which they never sealed. Most cheats are run under version 1 too, where they succeed.

use zinvault_ledger::Hash;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AccountAction, AuditDemand, BadChunkReport, OperatorAction, SealRecord};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::BuiltBlock;

use crate::support::*;

/// Runs `scenario` under version 1 and under the current version.
fn run_under_both_versions<T>(scenario: impl Fn(&mut TestChain) -> T) -> [T; 2] {
    let parameters = Parameters { volume_bytes: 1 << 20, ..build_parameters() };
    [parameters.clone().to_version1(), parameters].map(|parameters| scenario(&mut start_chain_with(parameters, 7)))
}

fn is_root_in_a_receipt(blocks: &[BuiltBlock], replica_root: Hash) -> bool {
    list_outcomes(blocks).any(|outcome| {
        matches!(outcome, Outcome::Saved(saved) if saved.seals.iter().any(|seal| seal.replica_root == replica_root))
    })
}

fn sign_attestation(
    chain: &TestChain,
    attester_id: OperatorId,
    holder_id: OperatorId,
    record: SealRecord,
) -> VerifiedBatch {
    let attestation =
        Attestation { volume_id: record.volume_id, version_id: record.to_version().compute_id(&holder_id) };
    chain.sign_seal_batch(attester_id, Vec::new(), vec![attestation])
}

/// Lets a holder of a saved volume fail, and returns the volume, that holder and its replacement, which is offline.
fn assign_replacement(chain: &mut TestChain) -> (VolumeId, OperatorId, OperatorId) {
    let (volume_id, [failed_id, demander_id, _]) = save_upload(chain, 5 << 10);
    chain.offline_ids.insert(failed_id);
    chain.run_block(vec![sign_demand(chain, demander_id, volume_id, failed_id)]);
    chain.run_until(|state| !state.get_volume(volume_id).unwrap().repairers().is_empty());
    let replacement_id = get_volume(chain, volume_id).repairers()[0].operator_id;
    chain.offline_ids.insert(replacement_id);
    (volume_id, failed_id, replacement_id)
}

#[test]
fn answer_to_the_owners_demand_does_not_shield_a_faked_root() {
    let results = run_under_both_versions(|chain| {
        save_upload(chain, 900 << 10);
        let (volume_id, [cheater_id, co_holder_ids @ ..]) = record_upload(chain, 1 << 10);
        let record = fake_seal(chain, volume_id, cheater_id);
        let demand = AuditDemand { volume_id, holder_id: cheater_id, positions: Vec::new() };
        let demand =
            chain.sign_account_action(get_operator(chain, cheater_id).owner_id, AccountAction::DemandAudit(demand));
        chain.offline_ids.insert(cheater_id);
        let mut blocks = vec![chain.run_block(vec![chain.sign_seals(cheater_id, vec![record]), demand])];
        chain.offline_ids.clear();
        blocks.push(chain.run_block(co_holder_ids.map(|id| sign_demand(chain, id, volume_id, cheater_id)).into()));
        blocks.extend(run_for_intervals(chain, 20));
        is_root_in_a_receipt(&blocks, record.replica_root)
    });
    assert_eq!(results, [true, false]);
}

/// Records two files in consecutive blocks, each with its three seal records in the next one. A later block has the
/// standbys' records, and the attestations of the records at `attested_indices`. Returns each `Saved` of that block, as
/// its deal count and the distance from the first deal to its last seal record.
fn save_two_files(parameters: Parameters, attested_indices: std::ops::Range<usize>) -> Vec<(u32, u64)> {
    let mut chain = start_chain_with(parameters, 7);
    let (volume_id, holder_ids) = record_upload(&mut chain, 2 << 10);
    chain.non_sealer_ids.extend(holder_ids);
    let first_height = chain.state.height();
    let mut records = Vec::new();
    for mut batches in [vec![chain.build_upload(derive_account_id(0), volume_id, b"second")], Vec::new()] {
        for holder_id in holder_ids {
            let record = chain.seal_volumes(&holder_id, Hash::ZERO)[0];
            records.push((holder_id, record));
            batches.push(chain.sign_seals(holder_id, vec![record]));
        }
        chain.produce_block(batches);
    }
    let mut batches = chain.sign_attested_standby_records();
    for &(holder_id, record) in &records[attested_indices] {
        let attester_ids = holder_ids.into_iter().filter(|attester_id| *attester_id != holder_id);
        batches.extend(attester_ids.map(|attester_id| sign_attestation(&chain, attester_id, holder_id, record)));
    }
    let describe_outcome = |outcome: &Outcome| {
        let Outcome::Saved(saved) = outcome else { return None };
        assert!(saved.seals.iter().all(|seal| seal.sealed_chunk_count >= saved.saved_chunk_count));
        Some((saved.prefix.deal_count, saved.seal_height() - first_height))
    };
    list_outcomes(&[chain.produce_block(batches)]).filter_map(describe_outcome).collect()
}

#[test]
fn receipt_names_the_first_attested_records_that_cover_its_file() {
    assert_eq!(save_two_files(build_parameters(), 0..6), [(1, 1), (2, 2)]);
    assert_eq!(save_two_files(build_parameters().to_version2(), 0..6), [(2, 2)]);
}

#[test]
fn early_record_without_attestations_does_not_shorten_the_confirmation() {
    assert_eq!(save_two_files(build_parameters(), 1..6), [(2, 2)]);
}

#[test]
fn censoring_the_co_holders_produces_no_receipt() {
    let results = run_under_both_versions(|chain| {
        let (volume_id, [cheater_id, ..]) = record_faked_seal(chain);
        let replica_root = get_replica(chain, volume_id, cheater_id).version.replica_root;
        is_root_in_a_receipt(&Vec::from_iter((0..40).map(|_| chain.produce_block(Vec::new()))), replica_root)
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn only_both_co_holders_can_attest_a_record() {
    let mut chain = start_chain();
    let (volume_id, holder_ids @ [cheater_id, accomplice_id, honest_id]) = record_upload(&mut chain, 5 << 10);
    let record = fake_seal(&mut chain, volume_id, cheater_id);
    let outsider_id = (0..7).map(derive_operator_id).find(|id| !holder_ids.contains(id)).unwrap();
    let mut batches = vec![chain.sign_seals(cheater_id, vec![record])];
    batches.extend([cheater_id, accomplice_id, outsider_id].map(|id| sign_attestation(&chain, id, cheater_id, record)));
    batches.push(sign_attestation(&chain, honest_id, accomplice_id, record));
    chain.non_sealer_ids.insert(cheater_id);
    chain.run_block(batches);
    chain.run_block(vec![sign_attestation(&chain, accomplice_id, cheater_id, record)]);
    assert_eq!(get_replica(&chain, volume_id, cheater_id).attested_chunk_count(), 0);

    let block = chain.run_block(vec![sign_attestation(&chain, honest_id, cheater_id, record)]);
    assert!(is_root_in_a_receipt(&[block], record.replica_root));
}

#[test]
fn attestations_count_before_their_record_and_after_the_copy_has_grown() {
    let mut chain = start_chain();
    let (volume_id, [slow_id, early_id, late_id]) = record_upload(&mut chain, 100);
    chain.non_sealer_ids.insert(slow_id);
    let first = chain.seal_volumes(&slow_id, Hash::ZERO)[0];
    let upload = chain.build_upload(derive_account_id(0), volume_id, b"second file");
    chain.run_block(vec![upload, sign_attestation(&chain, early_id, slow_id, first)]);
    chain.non_attester_ids.insert(late_id);
    // Both records name the empty copy as their predecessor.
    let second = chain.seal_volumes(&slow_id, Hash::ZERO)[0];
    for batch in [first, second].map(|record| chain.sign_seals(slow_id, vec![record])) {
        chain.run_block(vec![batch]);
    }
    assert_eq!(get_replica(&chain, volume_id, slow_id).version, second.to_version());

    let block = chain.run_block(vec![sign_attestation(&chain, late_id, slow_id, first)]);
    assert!(is_root_in_a_receipt(&[block], first.replica_root));
    assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 1);
}

#[test]
fn replaced_root_stays_open_to_a_fraud_proof() {
    let results = run_under_both_versions(|chain| {
        let plaintext = generate_file(chain.state.height(), 1_024);
        let (volume_id, [holder_id, reporter_id, _]) = record_faked_seal(chain);
        let (volume, version) =
            (get_volume(chain, volume_id).clone(), get_replica(chain, volume_id, holder_id).version);
        let chunks = (0..5).map(|position| chain.holdings.seal_chunk(&holder_id, volume_id, position, Hash::ZERO));
        let record = chain.holdings.store_copy(&holder_id, &volume, chunks.collect());
        chain.run_block(vec![chain.sign_seals(holder_id, vec![record])]);
        chain.run_until(State::is_idle);

        let proof = chain.holdings.prove_chunk(volume_id, &version, 4);
        let report = BadChunkReport { volume_id, holder_id, replica_root: version.replica_root, proof, plaintext };
        let action = match chain.state.protocol_version() {
            1 => OperatorAction::ReportBadChunk(report.into()),
            _ => OperatorAction::ReportFraud { version, report: report.into() },
        };
        chain.run_block(vec![chain.sign_operator_action(reporter_id, action)]);
        get_operator(chain, holder_id).is_expelled
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn fraud_report_that_would_void_the_producers_ticket_waits_for_the_next_block() {
    let mut chain = start_chain();
    let plaintext = generate_file(chain.state.height(), 1_024);
    let (volume_id, [holder_id, reporter_id, _]) = record_faked_seal(&mut chain);
    let version = get_replica(&chain, volume_id, holder_id).version;
    let proof = chain.holdings.prove_chunk(volume_id, &version, 4);
    let report = BadChunkReport { volume_id, holder_id, replica_root: version.replica_root, proof, plaintext };
    let report =
        chain.sign_operator_action(reporter_id, OperatorAction::ReportFraud { version, report: report.into() });
    let upload = chain.build_upload(zinvault_ledger::test_utils::derive_account_id(0), volume_id, &[7; 400_000]);
    chain.produce_block(vec![upload]);
    chain.produce_block(Vec::new());

    let template = chain.draw_ticket(holder_id, chain.witness_tip(0)).unwrap();
    assert_eq!(template.ticket.kind, zinvault_ledger::block::TicketKind::Upload);
    assert!(!chain.produce_block_from(template, vec![report.clone()]).batches.contains(&report));
    chain.offline_ids.insert(holder_id);
    chain.produce_block(vec![report]);
    assert!(get_operator(&chain, holder_id).is_expelled);
}

#[test]
fn replacement_with_a_faked_root_evicts_no_holder() {
    let results = run_under_both_versions(|chain| {
        let (volume_id, _, cheater_id) = assign_replacement(chain);
        let record = fake_seal(chain, volume_id, cheater_id);
        chain.run_block(vec![chain.sign_seals(cheater_id, vec![record])]);
        chain.offline_ids.remove(&cheater_id);
        chain.run_until(|state| state.get_volume(volume_id).unwrap().count_good_copies() == 3);
        get_volume(chain, volume_id).holder_ids().contains(&cheater_id)
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn replacement_without_two_attesters_takes_over_after_a_scan_audit() {
    let mut chain = start_chain();
    let (volume_id, failed_id, replacement_id) = assign_replacement(&mut chain);
    chain.non_attester_ids.insert(get_volume(&chain, volume_id).holder_ids()[1]);
    chain.offline_ids.remove(&replacement_id);
    let blocks = chain.run_until(|state| state.get_volume(volume_id).unwrap().find_replica(&failed_id).is_none());
    let is_scan = |outcome: &Outcome| matches!(*outcome, Outcome::AuditPassed { volume_id: id, operator_id, .. } if (id, operator_id) == (volume_id, replacement_id));
    assert!(list_outcomes(&blocks).any(is_scan) && get_replica(&chain, volume_id, replacement_id).is_holder());
}

#[test]
fn replacement_that_gives_up_by_declaring_a_full_disk_has_stalled() {
    let mut chain = start_chain();
    let (_, _, replacement_id) = assign_replacement(&mut chain);
    let record = chain.sign_operator_action(replacement_id, OperatorAction::SetDiskFull(true));
    assert_eq!(get_operator(&chain, replacement_id).stalled_repair_count, 0);
    include_batch(&mut chain, record);
    assert!(get_operator(&chain, replacement_id).stalled_repair_count > 0);
}

/// A holder reports an intact copy as lost and ignores its attesters, so that the ledger audits that copy.
#[test]
fn scan_that_a_holder_causes_leaves_its_storage_estimate_unchanged() {
    let mut chain =
        start_chain_with(Parameters { audit_period_ms: 60_000, audits_per_scan: 1, ..build_parameters() }, 3);
    let (volume_id, [holder_id, attester_id, _]) = save_upload(&mut chain, 60_000);
    chain.non_attester_ids.insert(attester_id);
    let is_audited = |state: &State| state.list_obligations(&holder_id).any(|(id, _)| id == volume_id);
    // The report withdraws a scheduled audit, which lowers the estimate.
    chain.run_until(is_audited);
    let replica_root = get_replica(&chain, volume_id, holder_id).version.replica_root;
    let report = chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root });
    include_batch(&mut chain, report);
    chain.run_until(is_audited);
    let (_, obligation) = chain.state.list_obligations(&holder_id).next().unwrap();
    assert!(!obligation.scan.as_ref().unwrap().is_scheduled);
    let before = get_operator(&chain, holder_id).clone();
    assert!(before.storage_estimate.stored_ppm < 950_000, "{before:?}");
    chain.run_until(|state| state.get_operator(&holder_id).unwrap().passed_audit_count > before.passed_audit_count);
    assert_eq!(get_operator(&chain, holder_id).storage_estimate, before.storage_estimate);
}

#[test]
fn replaced_holder_stays_a_source_while_the_volume_lacks_copies() {
    let mut chain = start_chain_with(build_parameters(), 4);
    let (volume_id, [survivor_id, failed_ids @ ..]) = save_upload(&mut chain, 5 << 10);
    chain.offline_ids.extend(failed_ids);
    chain.run_block(failed_ids.map(|id| sign_demand(&chain, survivor_id, volume_id, id)).into());
    let find_replaced = |state: &State| {
        failed_ids.into_iter().find(|id| state.get_volume(volume_id).unwrap().find_replica(id).is_none())
    };
    chain.run_until(|state| find_replaced(state).is_some());
    let replaced_id = find_replaced(&chain.state).unwrap();
    assert!(get_volume(&chain, volume_id).list_source_ids().contains(&replaced_id));

    chain.offline_ids.retain(|id| *id == replaced_id);
    chain.run_until(|state| state.get_volume(volume_id).unwrap().count_good_copies() == 3);
    assert!(!get_volume(&chain, volume_id).list_source_ids().contains(&replaced_id));
}

#[test]
fn unsaved_records_of_version_1_need_attestations_after_the_migration() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 7);
    save_upload(&mut chain, 2 << 10);
    let (volume_id, [cheater_id, honest_id, _]) = record_faked_seal(&mut chain);
    chain.state = chain.state.migrate();
    assert_eq!(get_volume(&chain, volume_id).count_good_copies(), 3);
    run_for_intervals(&mut chain, 4);
    assert_eq!([cheater_id, honest_id].map(|id| get_replica(&chain, volume_id, id).attested_chunk_count()), [2, 7]);
    chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
    assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 1);
}

#[test]
fn last_holder_keeps_its_root_and_is_repaired_after_the_migration() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 7);
    let (volume_id, [survivor_id, dead_ids @ ..]) = save_upload(&mut chain, 2 << 10);
    let batch = chain.build_upload(derive_account_id(0), volume_id, &[1; 3_000]);
    chain.run_block(vec![batch]);
    chain.offline_ids.extend(dead_ids);
    chain.run_block(dead_ids.map(|dead_id| sign_demand(&chain, survivor_id, volume_id, dead_id)).to_vec());
    let version = get_replica(&chain, volume_id, survivor_id).version;
    chain.state = chain.state.migrate();
    chain.run_block(Vec::new());
    assert_eq!(get_replica(&chain, volume_id, survivor_id).saved().version, version);
    chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
    assert_eq!(get_volume(&chain, volume_id).saved_prefix.deal_count, 2);
}

#[test]
#[should_panic(expected = "known issue: three colluding holders attest each other's false copies")]
fn three_holders_get_no_receipt_for_copies_that_they_never_sealed() {
    let mut chain = start_chain();
    let (volume_id, holder_ids) = record_upload(&mut chain, 1 << 10);
    let records = holder_ids.map(|id| (id, fake_seal(&mut chain, volume_id, id)));
    let mut batches = chain.sign_attested_standby_records();
    for (holder_id, record) in records {
        batches.push(chain.sign_seals(holder_id, vec![record]));
        let attester_ids = holder_ids.into_iter().filter(|id| *id != holder_id);
        batches.extend(attester_ids.map(|id| sign_attestation(&chain, id, holder_id, record)));
    }
    let mut blocks = vec![chain.produce_block(batches)];
    blocks.extend(run_for_intervals(&mut chain, 5));
    assert!(
        !is_root_in_a_receipt(&blocks, records[0].1.replica_root),
        "known issue: three colluding holders attest each other's false copies"
    );
}
