//! Seal roots in acknowledgements, from which the k blocks of a receipt count.

use zinvault_ledger::Hash;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, MAX_VOLUME_RECORDS, VerifiedBatch};
use zinvault_ledger::codec;
use zinvault_ledger::error::{BatchError, FormatError};
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{OperatorAction, SealBatch, SealRecord, Signable};
use zinvault_ledger::saved::Saved;
use zinvault_ledger::state::State;
use zinvault_ledger::test_utils::*;
use zinvault_ledger::transition::BuiltBlock;

use crate::support::*;

const ALL: [bool; 3] = [true; 3];

/// One volume, whose holders record nothing until [`Self::save_deals`].
struct PresealedVolume {
    chain: TestChain,
    id: VolumeId,
    holder_ids: [OperatorId; 3],
    first_height: Height,
    file_count: u64,
    /// The height, operator and root of each seal record and preseal in the outcomes so far.
    recorded_roots: Vec<(Height, OperatorId, Hash)>,
}

impl PresealedVolume {
    fn start(parameters: Parameters) -> Self {
        Self::from_chain(start_chain_with(parameters, 7))
    }

    fn from_chain(mut chain: TestChain) -> Self {
        let id = chain.find_writable_volume().unwrap();
        let holder_ids = get_volume(&chain, id).holder_ids();
        chain.non_sealer_ids.extend(holder_ids);
        Self {
            id,
            holder_ids,
            first_height: chain.state.height() + 1,
            file_count: 0,
            recorded_roots: Vec::new(),
            chain,
        }
    }

    /// Builds a batch of a new file, in which the holders marked in `has_root` state a presealed root.
    fn build_upload(&mut self, has_root: [bool; 3]) -> VerifiedBatch {
        self.file_count += 1;
        let content = generate_file(self.file_count, 2 << 10);
        self.chain.build_presealed_upload(derive_account_id(0), self.id, &content, has_root)
    }

    fn record_uploads(&mut self, has_roots: &[[bool; 3]]) {
        let batches = has_roots.iter().map(|has_root| self.build_upload(*has_root)).collect();
        assert_eq!(self.produce_block(batches).skipped, []);
    }

    fn produce_block(&mut self, batches: Vec<VerifiedBatch>) -> BuiltBlock {
        let built = self.chain.produce_block(batches);
        self.recorded_roots.extend(list_recorded_roots(&built));
        built
    }

    fn sign_preseal_attestations(&self, attester_id: OperatorId) -> VerifiedBatch {
        let appends = &get_volume(&self.chain, self.id).appends;
        let ids = appends.iter().flat_map(|append| append.preseals.iter().map(|it| append.compute_preseal_id(it)));
        let attestations = ids.map(|version_id| Attestation { volume_id: self.id, version_id }).collect();
        self.chain.sign_seal_batch(attester_id, Vec::new(), attestations)
    }

    /// Produces a block in which the holders at `attester_indices` attest every preseal, their own included.
    fn attest_preseals(&mut self, attester_indices: &[usize]) -> Vec<Saved> {
        let mut batches = self.chain.sign_attested_standby_records();
        batches.extend(attester_indices.iter().map(|index| self.sign_preseal_attestations(self.holder_ids[*index])));
        list_saves(&self.chain.produce_block(batches).applied.outcomes)
    }

    /// Returns, for each `Saved`, its deal count and the distance of each seal from the first deal.
    fn save_deals(&mut self) -> Vec<(u32, [Height; 3])> {
        self.chain.non_sealer_ids.clear();
        let blocks = self.chain.run_until(State::is_idle);
        self.recorded_roots.extend(blocks.iter().flat_map(list_recorded_roots));
        let saves = blocks.iter().flat_map(|built| list_saves(&built.applied.outcomes));
        let describe_save = |saved: Saved| {
            assert!(saved.seals.iter().all(|seal| seal.sealed_chunk_count >= saved.saved_chunk_count));
            for seal in saved.seals {
                let is_recorded = self.recorded_roots.contains(&(seal.height, seal.operator_id, seal.replica_root));
                assert!(is_recorded, "no block has {seal:?}");
            }
            (saved.prefix.deal_count, saved.seals.map(|seal| seal.height - self.first_height))
        };
        saves.filter(|saved| saved.volume_id == self.id).map(describe_save).collect()
    }
}

fn list_recorded_roots(built: &BuiltBlock) -> impl Iterator<Item = (Height, OperatorId, Hash)> {
    let height = built.applied.state.height();
    built.applied.outcomes.iter().filter_map(move |outcome| match *outcome {
        Outcome::SealRecorded { operator_id, version, .. } => Some((height, operator_id, version.replica_root)),
        Outcome::PresealRecorded { operator_id, replica_root, .. } => Some((height, operator_id, replica_root)),
        _ => None,
    })
}

fn list_saves(outcomes: &[Outcome]) -> Vec<Saved> {
    outcomes.iter().filter_map(|it| if let Outcome::Saved(saved) = it { Some(*saved) } else { None }).collect()
}

#[test]
fn attested_preseals_save_nothing_but_date_the_seals_from_the_block_of_their_deals() {
    let mut volume = PresealedVolume::start(build_parameters());
    volume.record_uploads(&[ALL, ALL]);
    volume.record_uploads(&[ALL]);
    assert_eq!(volume.attest_preseals(&[0, 1, 2]), []);
    assert_eq!(volume.save_deals(), [(2, [0; 3]), (3, [1; 3])]);
    assert_eq!(get_volume(&volume.chain, volume.id).saved_seals, []);
}

#[test]
fn preseal_needs_the_attestations_of_both_other_holders() {
    let mut volume = PresealedVolume::start(build_parameters());
    volume.record_uploads(&[ALL]);
    let mut operator_ids = volume.chain.state.list_operators().map(|operator| operator.id);
    let outsider_id = operator_ids.find(|id| !volume.holder_ids.contains(id)).unwrap();
    drop(operator_ids);
    let result = volume.chain.state.check_batch(&volume.sign_preseal_attestations(outsider_id));
    assert_matches!(result, Err(BatchError::NotHolder { .. }));
    // Two colluders attest all three preseals, and repeat that.
    volume.attest_preseals(&[0, 1]);
    volume.attest_preseals(&[0, 1]);
    let [(1, [first, second, 0])] = volume.save_deals()[..] else { panic!("expected one preseal to count") };
    assert!(first > 0 && second > 0);
}

#[test]
fn one_batch_without_a_root_voids_that_holders_preseal_of_the_block() {
    for has_roots in [[ALL, [true, false, true]], [[true, false, true], ALL]] {
        let mut volume = PresealedVolume::start(build_parameters());
        volume.record_uploads(&has_roots);
        volume.attest_preseals(&[0, 1, 2]);
        assert_matches!(&volume.save_deals()[..], [(2, [0, (1..), 0])]);
    }
}

#[test]
fn later_preseals_never_date_an_earlier_deal_before_its_own_record() {
    let mut volume = PresealedVolume::start(build_parameters());
    volume.record_uploads(&[[false; 3]]);
    volume.record_uploads(&[ALL]);
    volume.attest_preseals(&[0, 1, 2]);
    let saves = volume.save_deals();
    assert_matches!(&saves[..], [(2, heights)] if heights.iter().max() == Some(&3));
}

#[test]
fn preseal_that_precedes_a_late_record_is_dated_by_that_record() {
    let mut volume = PresealedVolume::start(build_parameters());
    volume.record_uploads(&[[false; 3]]);
    let sign_record = |holder_id| {
        let records = volume.chain.seal_volumes(&holder_id, Hash::ZERO);
        volume.chain.sign_seals(holder_id, records)
    };
    let batches = volume.holder_ids.map(sign_record).into();
    volume.record_uploads(&[ALL]);
    volume.produce_block(batches);
    volume.attest_preseals(&[0, 1, 2]);
    assert_matches!(volume.save_deals().last(), Some((2, heights)) if heights.iter().all(|it| *it >= 2));
}

#[test]
fn preseals_count_again_once_their_blocks_follow_the_last_late_record() {
    let mut volume = PresealedVolume::start(build_parameters());
    volume.record_uploads(&[[false; 3]]);
    let sign_record = |holder_id| {
        let records = volume.chain.seal_volumes(&holder_id, Hash::ZERO);
        volume.chain.sign_seals(holder_id, records)
    };
    let batches = volume.holder_ids.map(sign_record).into();
    volume.produce_block(batches);
    volume.record_uploads(&[ALL]);
    volume.attest_preseals(&[0, 1, 2]);
    assert_eq!(volume.save_deals(), [(1, [1; 3]), (2, [2; 3])]);
}

#[test]
fn attestation_does_not_cover_a_batch_that_the_block_appends_after_it() {
    let mut volume = PresealedVolume::start(build_parameters());
    let (first, second) = (volume.build_upload(ALL), volume.build_upload(ALL));
    let mut fork = PresealedVolume { chain: volume.chain.clone(), recorded_roots: Vec::new(), ..volume };
    fork.chain.produce_block(vec![first.clone()]);
    let attestations = fork.holder_ids.map(|attester_id| fork.sign_preseal_attestations(attester_id));
    volume.produce_block(vec![first, second]);
    for batch in attestations {
        let Batch::Seals(signed) = batch.batch() else { panic!("expected a seal batch") };
        let batch = volume.chain.sign_seal_batch(signed.body.operator_id, Vec::new(), signed.body.attestations.clone());
        volume.chain.produce_block(vec![batch]);
    }
    assert_matches!(&volume.save_deals()[..], [(2, heights)] if !heights.contains(&0));
}

#[test]
fn release_removes_the_preseals() {
    let mut volume = PresealedVolume::start(build_parameters());
    volume.record_uploads(&[ALL]);
    volume.attest_preseals(&[0, 1, 2]);
    volume.chain.non_attester_ids.extend(volume.holder_ids);
    let blocks = volume.chain.run_until(|state| state.get_volume(volume.id).is_none());
    assert!(blocks.iter().all(|built| list_saves(&built.applied.outcomes).is_empty()));
}

#[test]
fn root_is_signed_and_survives_the_encodings_of_its_batch_and_of_the_state() {
    let mut volume = PresealedVolume::start(build_parameters());
    let batch = volume.build_upload([true, false, true]).batch().clone();
    assert_eq!(codec::decode::<Batch>(&codec::encode(&batch), usize::MAX).unwrap(), batch);
    let Batch::Deals(deals) = batch else { panic!("expected a deal batch") };
    for (index, presealed_root) in [(0, None), (0, Some(Hash::ZERO)), (1, Some(Hash::ZERO))] {
        let mut edited = deals.clone();
        edited.acknowledgements[index].presealed_root = presealed_root;
        assert_eq!(Batch::Deals(edited).verify(volume.chain.state.network_id()), Err(FormatError::BadSignature));
    }
    volume.record_uploads(&[ALL]);
    let built = volume.chain.produce_block(vec![volume.sign_preseal_attestations(volume.holder_ids[1])]);
    let TestChain { genesis, state, .. } = &volume.chain;
    let loaded = State::from_snapshot(genesis, built.block.header(), &state.encode_snapshot()).unwrap();
    assert_eq!(loaded.get_volume(volume.id), state.get_volume(volume.id));
}

#[test]
fn batch_may_have_several_records_of_a_volume_only_in_increasing_order() {
    let mut volume = PresealedVolume::start(build_parameters());
    let holder_id = volume.holder_ids[0];
    let records = [0, 1].map(|_| {
        volume.record_uploads(&[ALL]);
        volume.chain.seal_volumes(&holder_id, Hash::ZERO)[0]
    });
    let chain = &mut volume.chain;
    let verify_records = |records| {
        let (challenge, network_id) = (chain.state.latest_challenge(), chain.state.network_id());
        let batch = SealBatch { operator_id: holder_id, challenge, records, attestations: Vec::new() };
        Batch::Seals(batch.sign(network_id, chain.get_operator_keyring(&holder_id))).verify(network_id)
    };
    assert_matches!(verify_records(vec![records[1], records[0]]), Err(FormatError::Duplicate { .. }));
    let prefix = zinvault_ledger::deal::VolumePrefix { chunk_count: 100, ..records[0].prefix };
    let counts = 1..=MAX_VOLUME_RECORDS as u64 + 1;
    let long_run = counts.map(|sealed_chunk_count| SealRecord { sealed_chunk_count, prefix, ..records[0] });
    assert_matches!(verify_records(long_run.collect()), Err(FormatError::WrongLength { .. }));
    let batch = verify_records(records.into()).unwrap();
    assert!(!batch.batch().is_in_version(4));
    chain.produce_block(vec![batch]);
    let versions = Vec::from_iter(get_replica(chain, volume.id, holder_id).unattested().iter().map(|it| it.version));
    assert!(records.iter().all(|record| versions.contains(&record.to_version())));
}

#[test]
fn upgrade_lowers_the_ticket_limit_and_dates_preseals_after_the_records_of_waiting_deals() {
    let mut chain = start_chain_with(Parameters { upload_ticket_limit: 8_192, ..build_parameters() }.to_version(4), 7);
    chain.run_until(State::is_handover);
    let mut volume = PresealedVolume::from_chain(chain);
    let upload = volume.build_upload(ALL);
    assert_eq!(volume.chain.state.check_batch(&upload), Err(BatchError::WrongVersion { version: 4 }));

    let mut parameters = volume.chain.state.parameters().clone();
    (parameters.release_ms, parameters.release_blocks) = (1 << 30, 1 << 19);
    let mut volume = PresealedVolume::start(parameters);
    volume.chain.non_attester_ids.extend(volume.holder_ids);
    volume.record_uploads(&[[false; 3]]);
    volume.chain.activate_next_version();
    assert_eq!(volume.chain.state.parameters().upload_ticket_limit, Parameters::production().upload_ticket_limit);
    volume.chain.non_attester_ids.clear();
    volume.record_uploads(&[ALL]);
    let deal_distance = volume.chain.state.height() - volume.first_height;
    volume.attest_preseals(&[0, 1, 2]);
    assert_matches!(volume.save_deals().last(), Some((2, heights)) if heights.iter().all(|it| *it >= deal_distance));
}

#[test]
fn receipt_names_the_new_record_of_a_holder_that_has_lost_its_presealed_copy() {
    let mut volume = PresealedVolume::start(Parameters { release_ms: 30_000, ..build_parameters() });
    volume.record_uploads(&[ALL]);
    volume.attest_preseals(&[0, 1, 2]);
    let (volume_id, holder_id) = (volume.id, volume.holder_ids[1]);
    let records = volume.chain.seal_volumes(&holder_id, Hash::ZERO);
    let replica_root = records[0].replica_root;
    volume.produce_block(vec![volume.chain.sign_seals(holder_id, records)]);
    // The report must be signed at or after the record's block.
    volume.produce_block(Vec::new());
    let report = volume.chain.sign_operator_action(holder_id, OperatorAction::ReportLoss { volume_id, replica_root });
    assert_eq!(volume.produce_block(vec![report]).skipped, []);
    let loss_distance = volume.chain.state.height() - volume.first_height;
    let [(1, [0, distance, 0])] = volume.save_deals()[..] else { panic!("expected one deal with two preseals") };
    assert!(distance > loss_distance);
}
