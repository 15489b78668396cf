//! Copies with gaps: they count for the intact files, and free nobody from the damaged one.

use std::collections::BTreeSet;
use std::ops::Range;

use zinvault_ledger::Hash;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::error::BatchError;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{BadChunkReport, OperatorAction, OperatorRecord, Signable};
use zinvault_ledger::salvage::{OutcomeProof, PrefixProof, SalvageRecord};
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::{BuiltBlock, build_saved_proofs};
use zinvault_seal::merkle::MerkleTree;

use crate::support::*;

const GAP: Range<u64> = 10..20;
const INTACT_POSITIONS: Range<u64> = 20..40;

/// A volume of 40 chunks with one live holder and two replacements that have sealed nothing.
struct Fixture {
    chain: TestChain,
    volume_id: VolumeId,
    holder_ids: [OperatorId; 3],
    repairer_ids: [OperatorId; 2],
    content: Vec<u8>,
}

impl Fixture {
    fn start(version: u8) -> Self {
        Self::start_with(version, 12)
    }

    fn start_with(version: u8, operator_count: usize) -> Self {
        let parameters = Parameters { standby_count: 0, parity_group_size: 0, ..build_parameters() };
        let mut chain = start_chain_with(parameters.to_version(version), operator_count);
        let content = generate_file(chain.state.height(), 40 << 10);
        let (volume_id, holder_ids @ [survivor_id, dead_ids @ ..]) = save_upload(&mut chain, content.len());
        chain.offline_ids.extend(dead_ids);
        chain.run_block(vec![sign_heartbeat_requests(&chain, survivor_id, &dead_ids)]);
        chain.run_until(|state| state.get_volume(volume_id).unwrap().repairers().len() == 2);
        let repairer_ids = [0, 1].map(|index| get_volume(&chain, volume_id).repairers()[index].operator_id);
        Self { chain, volume_id, holder_ids, repairer_ids, content }
    }

    fn seal_with_gap(&mut self, operator_id: OperatorId, zeroed: Range<u64>) -> SalvageRecord {
        let volume = get_volume(&self.chain, self.volume_id).clone();
        let mut chunks = self.chain.holdings.extend_copy(&operator_id, &volume, Hash::ZERO);
        zeroed.for_each(|position| chunks[position as usize].sealed.fill(0));
        let version = self.chain.holdings.store_copy(&operator_id, &volume, chunks).to_version();
        SalvageRecord { volume_id: self.volume_id, version, gaps: vec![GAP] }
    }

    fn sign_record(&self, operator_id: OperatorId, record: SalvageRecord) -> VerifiedBatch {
        self.chain.sign_operator_action(
            operator_id,
            OperatorAction::RecordSalvage { record: record.into(), prefix_proof: None },
        )
    }

    fn record_salvage(&mut self, operator_id: OperatorId, zeroed: Range<u64>) -> SalvageRecord {
        let record = self.seal_with_gap(operator_id, zeroed);
        let batch = self.sign_record(operator_id, record.clone());
        include_batch(&mut self.chain, batch);
        record
    }

    /// Lets the online operators answer their audits, but seal nothing.
    fn answer_audits_for(&mut self, duration_ms: u64) {
        let chain = &mut self.chain;
        let end_ms = chain.state.ledger_time_ms() + duration_ms;
        while chain.state.ledger_time_ms() < end_ms {
            let online_ids = chain.state.list_operators().map(|it| it.id).filter(|id| !chain.offline_ids.contains(id));
            let mut batches = Vec::new();
            for operator_id in online_ids {
                for (volume_id, obligation) in chain.state.list_obligations(&operator_id) {
                    let exemption = chain.state.find_audit_exemption(volume_id, obligation);
                    let answer =
                        chain.holdings.build_partial_answer(volume_id, obligation, |it| !exemption.contains(it));
                    batches.push(chain.sign_operator_action(operator_id, OperatorAction::AnswerAudit(answer)));
                }
            }
            chain.produce_block(batches);
        }
    }

    fn list_copy_ids(&self, positions: Range<u64>) -> Vec<OperatorId> {
        get_volume(&self.chain, self.volume_id).list_file_copy_ids(positions).collect()
    }
}

#[test]
fn audited_salvaged_copies_count_for_intact_files_and_outlast_stalled_replacements() {
    let mut fixture = Fixture::start(4);
    let ([survivor_id, ..], [first_id, second_id]) = (fixture.holder_ids, fixture.repairer_ids);
    for operator_id in fixture.repairer_ids {
        fixture.record_salvage(operator_id, GAP);
    }
    assert_eq!(fixture.list_copy_ids(INTACT_POSITIONS), [survivor_id]);

    fixture.answer_audits_for(6 * fixture.chain.state.parameters().deadline_ms);
    assert_eq!(fixture.list_copy_ids(INTACT_POSITIONS), [survivor_id, first_id, second_id]);
    assert_eq!(fixture.list_copy_ids(19..21), [survivor_id]);

    let chain = &mut fixture.chain;
    let built = chain.produce_block(Vec::new());
    let restored = State::from_snapshot(&chain.genesis, built.block.header(), &chain.state.encode_snapshot()).unwrap();
    assert_eq!(restored.get_volume(fixture.volume_id), chain.state.get_volume(fixture.volume_id));
}

#[test]
fn client_audits_salvaged_copies_in_place_of_failed_holders() {
    let mut fixture = Fixture::start(4);
    let salvager_id = fixture.repairer_ids[0];
    let version = fixture.record_salvage(salvager_id, GAP).version;
    fixture.answer_audits_for(fixture.chain.state.parameters().deadline_ms);
    let volume = get_volume(&fixture.chain, fixture.volume_id);
    let holders = Vec::from_iter(volume.holders().iter().map(|holder| (holder.operator_id, holder.version)));
    assert_eq!(volume.list_auditable_copies(INTACT_POSITIONS), [holders[0], (salvager_id, version), holders[2]]);
    assert_eq!(volume.list_auditable_copies(GAP), holders);
}

#[test]
fn false_gaps_replace_no_holder_and_do_not_stop_the_repair() {
    let mut fixture = Fixture::start(4);
    for operator_id in fixture.repairer_ids {
        fixture.record_salvage(operator_id, GAP);
    }
    fixture.answer_audits_for(2 * fixture.chain.state.parameters().deadline_ms);
    let (mut chain, volume_id) = (fixture.chain, fixture.volume_id);
    assert_eq!(get_volume(&chain, volume_id).holder_ids(), fixture.holder_ids);

    chain.offline_ids.extend(fixture.repairer_ids);
    chain.run_until(|state| state.get_volume(volume_id).unwrap().count_good_copies() == 3);
    let volume = get_volume(&chain, volume_id);
    assert!(volume.salvaged_copies.is_empty() && volume.repairers().is_empty());
}

#[test]
fn holder_cannot_record_a_gap_and_gains_no_exemption_from_a_record_of_its_root() {
    let mut fixture = Fixture::start(4);
    let (volume_id, survivor_id, repairer_id) = (fixture.volume_id, fixture.holder_ids[0], fixture.repairer_ids[0]);
    let version = get_replica(&fixture.chain, volume_id, survivor_id).version;
    let record = SalvageRecord { volume_id, version, gaps: vec![GAP] };
    let [own_batch, other_batch] = [survivor_id, repairer_id].map(|id| fixture.sign_record(id, record.clone()));
    let chain = &mut fixture.chain;
    assert_eq!(chain.state.check_batch(&own_batch), Err(BatchError::Stale));

    include_batch(chain, other_batch);
    chain.produce_block(vec![sign_demand(chain, repairer_id, volume_id, survivor_id)]);
    let demand = get_replica(chain, volume_id, survivor_id).obligations.last().unwrap();
    assert!(chain.state.find_audit_exemption(volume_id, demand).is_empty());
}

#[test]
fn salvaged_copy_that_lacks_more_than_its_gaps_is_cancelled() {
    let mut fixture = Fixture::start(4);
    let cheater_id = fixture.repairer_ids[0];
    fixture.record_salvage(cheater_id, 10..30);
    fixture.answer_audits_for(3 * fixture.chain.state.parameters().deadline_ms);
    assert_eq!(fixture.list_copy_ids(30..40), [fixture.holder_ids[0]]);
    assert!(get_volume(&fixture.chain, fixture.volume_id).salvaged_copies.is_empty());
}

#[test]
fn gap_is_no_fraud() {
    let mut fixture = Fixture::start(4);
    let (volume_id, [holder_id, reporter_id]) = (fixture.volume_id, fixture.repairer_ids);
    let version = fixture.record_salvage(holder_id, GAP).version;
    let chain = &mut fixture.chain;
    chain.produce_block(Vec::new());
    assert_eq!(get_replica(chain, volume_id, holder_id).obligations[0].version, version);
    let (proof, plaintext) = (chain.holdings.prove_chunk(volume_id, &version, 10), fixture.content[..1_024].to_vec());
    let report = BadChunkReport { volume_id, holder_id, replica_root: version.replica_root, proof, plaintext };
    let batch = chain.sign_operator_action(reporter_id, OperatorAction::ReportFraud { version, report: report.into() });
    assert_matches!(chain.state.check_batch(&batch), Err(BatchError::WrongReplicaRoot { .. }));
}

#[test]
fn malformed_gaps_and_version_3_are_refused() {
    let mut fixture = Fixture::start(3);
    let operator_id = fixture.repairer_ids[0];
    let record = fixture.seal_with_gap(operator_id, GAP);
    let (chain, network_id) = (&fixture.chain, fixture.chain.state.network_id());
    let result = chain.state.check_batch(&fixture.sign_record(operator_id, record.clone()));
    assert_eq!(result, Err(BatchError::WrongVersion { version: 3 }));
    for bounds in [&[][..], &[(0, 40)], &[(30, 41)], &[(5, 5)], &[(9, 3)], &[(0, 9), (8, 12)]] {
        let gaps = bounds.iter().map(|&(start, end)| start..end).collect();
        let action = OperatorAction::RecordSalvage {
            record: SalvageRecord { gaps, ..record.clone() }.into(),
            prefix_proof: None,
        };
        let body = OperatorRecord { operator_id, challenge: chain.state.latest_challenge(), action };
        let batch = Batch::Operator(body.sign(network_id, chain.get_operator_keyring(&operator_id)));
        assert!(batch.verify(network_id).is_err(), "{bounds:?}");
    }
}

#[test]
fn replacements_of_a_damaged_last_copy_stop_changing() {
    let mut fixture = Fixture::start_with(4, 20);
    let (volume_id, deadline_ms) = (fixture.volume_id, fixture.chain.state.parameters().deadline_ms);
    let (mut assignments, end_ms) = (BTreeSet::new(), fixture.chain.state.ledger_time_ms() + 12 * deadline_ms);
    while fixture.chain.state.ledger_time_ms() < end_ms {
        for repairer in get_volume(&fixture.chain, volume_id).repairers().to_vec() {
            if assignments.insert((repairer.operator_id, repairer.assigned_height)) {
                fixture.record_salvage(repairer.operator_id, GAP);
            }
        }
        assert!(assignments.len() <= 14, "{} replacements have been assigned", assignments.len());
        fixture.answer_audits_for(1);
    }
    assert!(assignments.len() >= 10);
    // The gap becomes readable.
    fixture.chain.run_until(|state| state.get_volume(volume_id).unwrap().count_good_copies() == 3);
    assert!(get_volume(&fixture.chain, volume_id).repairers().is_empty());
}

#[test]
fn copy_of_an_earlier_saved_prefix_is_recorded() {
    let mut chain = TestChain::new(Parameters { standby_count: 0, ..build_parameters() }, 7, 1);
    let mut blocks = chain.run_until(State::is_idle);
    let volume_id = chain.find_writable_volume().unwrap();
    let content = generate_file(0, 20 << 10);
    let upload = chain.build_upload(derive_account_id(0), volume_id, &content);
    blocks.push(chain.produce_block(vec![upload]));
    blocks.extend(chain.run_until(State::is_idle));
    let earlier_volume = get_volume(&chain, volume_id).clone();
    let find_proof = |built: &BuiltBlock| {
        let header = built.block.header().clone();
        Some((build_saved_proofs(header.height, &built.applied.outcomes).pop()?, header))
    };
    let (saved_proof, header) = blocks.iter().rev().find_map(find_proof).unwrap();
    let upload = chain.build_upload(derive_account_id(0), volume_id, &generate_file(1, 20 << 10));
    blocks.push(chain.produce_block(vec![upload]));
    blocks.extend(chain.run_until(State::is_idle));

    let holder_ids @ [survivor_id, dead_id, _] = earlier_volume.holder_ids();
    chain.offline_ids.insert(dead_id);
    blocks.push(chain.run_block(vec![sign_heartbeat_requests(&chain, survivor_id, &[dead_id])]));
    blocks.extend(chain.run_until(|state| state.get_volume(volume_id).unwrap().count_good_copies() == 2));
    let repairer_id = get_volume(&chain, volume_id).repairers()[0].operator_id;
    let chunks = chain.holdings.extend_copy(&repairer_id, &earlier_volume, Hash::ZERO);
    let version = chain.holdings.store_copy(&repairer_id, &earlier_volume, chunks).to_version();
    let record = SalvageRecord { volume_id, version, gaps: Vec::new() };
    let (heights, _) = chain.state.find_history_peak(header.height).unwrap();
    let children = &blocks[heights.start as usize..heights.end as usize];
    let tree = MerkleTree::from_iter(children.iter().map(|built| built.block.header().parent_hash));
    let proof =
        OutcomeProof { history_path: tree.build_path(header.height - heights.start).unwrap(), saved_proof, header };

    let sign_record = |record: &SalvageRecord, proof: &OutcomeProof| {
        let action = OperatorAction::RecordSalvage {
            record: record.clone().into(),
            prefix_proof: Some(PrefixProof::Outcome(proof.clone().into())),
        };
        chain.sign_operator_action(repairer_id, action)
    };
    let (mut false_record, mut false_outcome) = (record.clone(), proof.clone());
    false_record.version.prefix.deal_root = Hash::ZERO;
    false_outcome.saved_proof.saved.prefix = false_record.version.prefix;
    let mut false_header = false_outcome.clone();
    (false_header.header.outcomes_root, false_header.header.outcome_count) =
        (false_header.saved_proof.saved.compute_leaf(), 1);
    (false_header.saved_proof.outcome_index, false_header.saved_proof.path) = (0, Vec::new());
    for proof in [&proof, &false_outcome, &false_header] {
        assert_eq!(
            chain.state.check_batch(&sign_record(&false_record, proof)),
            Err(BatchError::UnknownPrefix { volume_id })
        );
    }
    let batch = sign_record(&record, &proof);
    include_batch(&mut chain, batch);
    let mut fixture = Fixture { chain, volume_id, holder_ids, repairer_ids: [repairer_id; 2], content };
    fixture.answer_audits_for(fixture.chain.state.parameters().deadline_ms);
    assert_eq!([0..20, 20..40].map(|positions| fixture.list_copy_ids(positions).contains(&repairer_id)), [true, false]);
}
