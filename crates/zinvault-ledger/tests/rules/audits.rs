//! Demands, scheduled audits, pay and proven fraud.

use zinvault_ledger::Hash;
use zinvault_ledger::batch::Batch;
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::error::{BatchError, BlockError};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{AuditAnswer, BadChunkReport, OperatorAction, SealBatch, SealRecord, Signable};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::execute_block;

use crate::support::*;

fn assert_saved_without(chain: &mut TestChain, volume_id: VolumeId, cheater_id: OperatorId) {
    let blocks = chain.run_until(State::is_idle);
    let saved: Vec<_> = list_outcomes(&blocks).filter(|outcome| matches!(outcome, Outcome::Saved(_))).collect();
    assert_matches!(&saved[..], [Outcome::Saved(saved)] if saved.seals.iter().all(|seal| seal.operator_id != cheater_id));
    assert!(get_volume(chain, volume_id).find_replica(&cheater_id).is_none());
    assert_eq!(get_operator(chain, cheater_id).storage_earnings, 0);
}

#[test]
fn demand_in_the_second_block_keeps_a_faked_seal_out_of_receipts_in_version_1() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 7);
    let (volume_id, [cheater_id, demander_id, _]) = record_faked_seal(&mut chain);
    let bond = get_operator(&chain, demander_id).bond;
    chain.run_block(Vec::new());
    chain.run_block(vec![sign_demand(&chain, demander_id, volume_id, cheater_id)]);
    assert_saved_without(&mut chain, volume_id, cheater_id);
    assert_eq!([cheater_id, demander_id].map(|id| get_operator(&chain, id).bond), [bond; 2]);
}

#[test]
fn receipt_names_the_proven_root_when_a_faked_one_was_replaced_before_the_demand() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 7);
    let (volume_id, [cheater_id, demander_id, _]) = record_faked_seal(&mut chain);
    let volume = get_volume(&chain, volume_id).clone();
    let chunks =
        (0..5).map(|position| chain.holdings.seal_chunk(&cheater_id, volume_id, position, Hash::ZERO)).collect();
    let record = chain.holdings.store_copy(&cheater_id, &volume, chunks);
    chain.run_block(vec![
        chain.sign_seals(cheater_id, vec![record]),
        sign_demand(&chain, demander_id, volume_id, cheater_id),
    ]);
    let blocks = chain.run_until(State::is_idle);
    let saved = list_outcomes(&blocks).find(|outcome| matches!(outcome, Outcome::Saved(_)));
    assert_matches!(saved, Some(Outcome::Saved(saved)) if saved.seals[0].replica_root == record.replica_root);
}

#[test]
fn loss_report_and_new_record_in_one_block_do_not_evade_a_demand() {
    let mut chain = start_chain();
    let (volume_id, [operator_id, demander_id, _]) = record_faked_seal(&mut chain);
    chain.produce_block(vec![sign_demand(&chain, demander_id, volume_id, operator_id)]);
    let ReplicaVersion { replica_root, sealed_chunk_count, prefix } =
        get_replica(&chain, volume_id, operator_id).version;
    let records = vec![SealRecord { volume_id, prefix, sealed_chunk_count, previous_root: Hash::ZERO, replica_root }];
    let template = chain.run_lottery();
    let seals =
        SealBatch { operator_id, challenge: template.ticket.proof.chunk.salt, records, attestations: Vec::new() };
    let batches = [
        chain.sign_operator_action(operator_id, OperatorAction::ReportLoss { volume_id, replica_root }),
        chain
            .verify_batch(Batch::Seals(seals.sign(chain.state.network_id(), chain.get_operator_keyring(&operator_id)))),
    ];
    let mut block = chain.build_block(template, Vec::new()).block;
    block.batch_hashes = batches.iter().map(|batch| batch.hash()).collect();
    assert_matches!(execute_block(&chain.state, &block, &batches), Err(BlockError::Batch { index: 1, .. }));
}

#[test]
fn only_a_really_bad_chunk_costs_the_bond() {
    let mut chain = start_chain();
    let plaintext = generate_file(chain.state.height(), 1_024);
    let (volume_id, [cheater_id, reporter_id, _]) = record_faked_seal(&mut chain);
    let version = get_replica(&chain, volume_id, cheater_id).version;
    let sign_report = |position, edit: fn(&mut BadChunkReport)| {
        let (proof, plaintext) = (chain.holdings.prove_chunk(volume_id, &version, position), plaintext.clone());
        let mut report =
            BadChunkReport { volume_id, holder_id: cheater_id, replica_root: version.replica_root, proof, plaintext };
        edit(&mut report);
        chain.sign_operator_action(reporter_id, OperatorAction::ReportFraud { version, report: report.into() })
    };
    let accuse_good_chunk = |edit| chain.state.check_batch(&sign_report(3, edit)).unwrap_err();
    let not_proven = BatchError::FraudNotProven { position: 3 };
    assert_eq!(accuse_good_chunk(|_| {}), not_proven);
    assert_eq!(accuse_good_chunk(|report| report.proof.chunk.content_path[0] = Hash::ZERO), not_proven);
    assert_matches!(accuse_good_chunk(|report| report.proof.chunk.sealed[0] ^= 1), BatchError::Proof(_));
    assert_matches!(accuse_good_chunk(|report| report.proof.chunk.salt.0[0] ^= 1), BatchError::Proof(_));
    assert_matches!(accuse_good_chunk(|report| report.proof.deal.entry.sequence += 1), BatchError::Proof(_));

    let report = sign_report(4, |_| {});
    include_batch(&mut chain, report);
    assert_saved_without(&mut chain, volume_id, cheater_id);
    assert_eq!((get_operator(&chain, cheater_id).bond, has_copies(&chain.state, cheater_id)), (0, false));
}

#[test]
fn answer_releases_held_receipts_and_the_demand_cannot_be_replayed_in_version_1() {
    let mut chain = start_chain_with(build_parameters().to_version1(), 7);
    let (volume_id, [holder_id, demander_id, _]) = record_upload(&mut chain, 5_000);
    chain.run_block(Vec::new());
    chain.offline_ids.insert(holder_id);
    let demand = sign_demand(&chain, demander_id, volume_id, holder_id);
    include_batch(&mut chain, demand.clone());
    assert_eq!(chain.state.check_batch(&demand), Err(BatchError::Stale));
    run_for_intervals(&mut chain, 8);
    assert!(get_volume(&chain, volume_id).has_waiting_receipts());
    chain.offline_ids.clear();
    chain.run_block(Vec::new());
    assert!(!get_volume(&chain, volume_id).has_waiting_receipts() && !chain.state.is_idle());
    assert_eq!(chain.state.check_batch(&demand), Err(BatchError::Stale));
}

#[test]
fn scheduled_audit_needs_its_samples_and_real_hits_and_pays() {
    let parameters =
        Parameters { audit_period_ms: 40_000, audits_per_scan: 1, retention_ms: 1_000_000, ..build_parameters() };
    let mut chain = start_chain_with(parameters, 4);
    let (volume_id, [holder_id, ..]) = save_upload(&mut chain, 512 << 10);
    let find_long_scan = |state: &State| {
        let mut obligations = state.list_obligations(&holder_id).map(|(_, obligation)| obligation.clone());
        obligations.find(|obligation| obligation.scan.as_ref().unwrap().positions.clone().count() >= 400)
    };
    chain.run_until(|state| find_long_scan(state).is_some());
    assert!(chain.state.is_idle());
    let obligation = find_long_scan(&chain.state).unwrap();
    let scan = obligation.scan.as_ref().unwrap();
    let mut proofs =
        scan.positions.clone().map(|position| chain.holdings.prove_chunk(volume_id, &obligation.version, position));
    let misses: Vec<_> = proofs
        .by_ref()
        .filter(|proof| scan.hash_chunk(&proof.chunk.sealed) > scan.threshold)
        .take(scan.required_hit_count as usize)
        .collect();
    let sign_answer = |edit: &dyn Fn(&mut AuditAnswer)| {
        let mut answer = chain.holdings.build_answer(volume_id, &obligation);
        edit(&mut answer);
        chain.sign_operator_action(holder_id, OperatorAction::AnswerAudit(answer))
    };
    let reject = |edit: &dyn Fn(&mut AuditAnswer)| chain.state.check_batch(&sign_answer(edit)).unwrap_err();
    assert_matches!(reject(&|answer| answer.obligation_id += 999), BatchError::UnknownObligation { .. });
    assert_matches!(reject(&|answer| answer.samples.truncate(1)), BatchError::WrongSamples { .. });
    assert_matches!(reject(&|answer| answer.samples[0].chunk.sealed[0] ^= 1), BatchError::Proof(_));
    assert_matches!(reject(&|answer| answer.hits.truncate(2)), BatchError::WrongHits { .. });
    assert_matches!(reject(&|answer| answer.hits[1] = answer.hits[0].clone()), BatchError::WrongHits { .. });
    assert_matches!(reject(&|answer| answer.hits = misses.clone()), BatchError::WrongHits { .. });

    let answer = sign_answer(&|_| {});
    assert_eq!(chain.state.find_answer_deadline_ms(answer.batch()), Some(obligation.deadline_ms));
    assert_matches!(&include_batch(&mut chain, answer)[0], Outcome::AuditPassed { payment: 1.., .. });
}

#[test]
fn holders_have_earned_all_but_the_producer_cut_at_expiry() {
    let mut chain =
        start_chain_with(Parameters { retention_ms: 60_000, audit_period_ms: 12_000, ..build_parameters() }, 3);
    run_for_intervals(&mut chain, 60);
    chain
        .run_until(|state| state.list_volumes().flat_map(|volume| &volume.replicas).all(|replica| replica.escrow == 0));
    let price = chain.state.parameters().compute_price(3_100);
    assert!(chain.state.list_operators().all(|operator| operator.storage_earnings == price * 9 / 10));
    let block_earnings: u64 = chain.state.list_operators().map(|operator| operator.block_earnings).sum();
    assert!(block_earnings > 0);
    assert_eq!(block_earnings + chain.state.producer_pool(), 3 * price / 10);
}

#[test]
fn stalled_chain_or_false_timestamps_suspend_nobody_and_expire_nothing() {
    let mut chain = start_chain();
    let [holder_id, demander_id, _] = get_volume(&chain, 0).holder_ids();
    chain.offline_ids.insert(holder_id);
    chain.produce_block(vec![sign_demand(&chain, demander_id, 0, holder_id)]);
    for _ in 0..chain.state.parameters().confirmation_depth + 3 {
        let mut template = chain.run_lottery();
        template.timestamp_ms += chain.state.parameters().retention_ms;
        assert_eq!(chain.produce_block_from(template, Vec::new()).applied.outcomes, []);
    }
}

#[test]
fn false_timestamps_remove_no_volume_that_is_past_half_of_its_term() {
    let is_volume_kept = |version| {
        let mut chain =
            start_chain_with(Parameters { retention_ms: 400_000, ..build_parameters() }.to_version(version), 7);
        let (volume_id, _) = save_upload(&mut chain, 100);
        chain.run_until(|state| state.ledger_time_ms() > 250_000);
        let mut template = chain.run_lottery();
        template.timestamp_ms += 1 << 38;
        chain.produce_block_from(template, Vec::new());
        run_for_intervals(&mut chain, 30);
        let is_kept = chain.state.get_volume(volume_id).is_some();
        chain.run_until(|state| state.get_volume(volume_id).is_none());
        is_kept
    };
    assert_eq!([3, 4].map(is_volume_kept), [false, true]);
}
