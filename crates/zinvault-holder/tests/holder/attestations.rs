//! Three holders that seal real chunks, check each other and batch the results.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use zinvault_holder::attestation::{AppendCheck, AppendProof, PresealEvidence, PresealPath};
use zinvault_holder::audit::{CheckFailure, SpotCheck, SpotCheckKind};
use zinvault_holder::sealing::SealedVersion;
use zinvault_holder::{Action, Event};
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::test_utils::derive_account_id;
use zinvault_seal::{Hash, SealedChunk};

use crate::support::{TestHolder, ViewedChain};

struct Triple {
    viewed: ViewedChain,
    volume_id: VolumeId,
    holder_ids: [OperatorId; 3],
    holders: BTreeMap<OperatorId, TestHolder>,
    /// Edits the chunks of each version that the first holder seals.
    cheat: fn(&mut [SealedChunk]),
    loses_announcements: bool,
    /// Whether the first holder proves its samples under another tree than that of its acknowledgement.
    has_false_preseals: bool,
    /// Whether the checks of presealed appends are refused, as after a skipped deal.
    refuses_append_checks: bool,
    /// Edits the first holder's answers to those checks.
    edit_answer: fn(&mut AppendProof),
    /// Whether the first holder stores junk at the positions that those checks have not named.
    exploits_known_samples: bool,
    append_checks: Vec<(OperatorId, AppendCheck)>,
    versions: BTreeMap<OperatorId, ReplicaVersion>,
    /// The checks of the first holder's versions.
    checks: Vec<SpotCheck>,
    actions: VecDeque<(OperatorId, Action)>,
    /// While it is set, the holders' checks wait here for their results.
    delayed_checks: Option<Vec<(OperatorId, SpotCheck)>>,
}

impl Triple {
    fn start() -> Self {
        Self::start_with(Parameters { time_unit_ms: 10_000, ..Parameters::dev() })
    }

    fn start_with(parameters: Parameters) -> Self {
        let mut viewed = ViewedChain::start(parameters, 7);
        let volume_id = viewed.chain.find_writable_volume().unwrap();
        let holder_ids = viewed.chain.state.get_volume(volume_id).unwrap().holder_ids();
        viewed.chain.non_sealer_ids.extend(holder_ids);
        let holders = viewed.start_holders();
        Self {
            viewed,
            volume_id,
            holder_ids,
            holders,
            cheat: |_| {},
            loses_announcements: false,
            has_false_preseals: false,
            refuses_append_checks: false,
            edit_answer: |_| {},
            exploits_known_samples: false,
            append_checks: Vec::new(),
            versions: BTreeMap::new(),
            checks: Vec::new(),
            actions: VecDeque::new(),
            delayed_checks: None,
        }
    }

    /// Shows the tip to the holders, and performs their actions without letting time pass. Returns their batches.
    fn run_holders(&mut self) -> Vec<VerifiedBatch> {
        let (view, mut actions, mut batches) =
            (self.viewed.build_view(), std::mem::take(&mut self.actions), Vec::new());
        for id in self.holder_ids {
            actions.extend(self.holders.get_mut(&id).unwrap().give_view(view.clone()).into_iter().map(|it| (id, it)));
        }
        // The requests arrive before their holders have sealed.
        actions.retain(|(id, action)| {
            let Action::RunAppendCheck { check, .. } = action else { return true };
            self.append_checks.push((*id, check.clone()));
            false
        });
        while let Some((id, action)) = actions.pop_front().or_else(|| self.take_answerable_check()) {
            let (receiver_id, events) = match action {
                Action::StartSealing { .. } => (id, self.seal_volume(id)),
                Action::AnnounceVersion { volume_id, holder_id, version } if !self.loses_announcements => {
                    (holder_id, vec![Event::VersionAnnounced { volume_id, holder_id: id, version }])
                }
                Action::RunSpotCheck { check, .. } if matches!(check.kind, SpotCheckKind::Attestation { .. }) => {
                    if let Some(delayed_checks) = &mut self.delayed_checks {
                        delayed_checks.push((id, check));
                        continue;
                    }
                    (id, vec![self.run_check(check)])
                }
                Action::RunAppendCheck { check, .. } => (id, vec![self.run_append_check(check)]),
                Action::SubmitBatch(batch) => {
                    batches.push(batch);
                    continue;
                }
                _ => continue,
            };
            actions.extend(
                self.holders.get_mut(&receiver_id).unwrap().give_events(events).into_iter().map(|it| (receiver_id, it)),
            );
        }
        batches
    }

    fn seal_volume(&mut self, operator_id: OperatorId) -> Vec<Event> {
        let (chain, volume_id) = (&mut self.viewed.chain, self.volume_id);
        let mut volume = chain.state.get_volume(volume_id).unwrap().clone();
        volume.prefix = chain.state.get_upload_target(&volume);
        volume.appends.retain(|append| append.prefix.deal_count <= volume.prefix.deal_count);
        let volume = &volume;
        let mut chunks = chain.holdings.extend_copy(&operator_id, volume, Default::default());
        // Like a ticket, the first chunk of each presealed append is sealed again under another salt.
        for append in volume.appends.iter().filter(|append| !append.preseals.is_empty()) {
            chunks[append.first_chunk as usize] =
                chain.holdings.seal_chunk(&operator_id, volume_id, append.first_chunk, Hash([1; 32]));
        }
        if operator_id == self.holder_ids[0] {
            (self.cheat)(&mut chunks);
        }
        if operator_id == self.holder_ids[0] && self.exploits_known_samples {
            let is_known = |position: &u64| {
                self.append_checks.iter().any(|(_, it)| it.holder_id == operator_id && it.positions.contains(position))
            };
            (0..volume.prefix.chunk_count).filter(|it| !is_known(it)).for_each(|it| chunks[it as usize].sealed.fill(0));
        }
        let record = chain.holdings.store_copy(&operator_id, volume, chunks);
        self.versions.insert(operator_id, record.to_version());
        let (replica_root, chunk_count) = (record.replica_root, record.sealed_chunk_count);
        let has_deals = Arc::new(move |prefix: &_| *prefix == record.prefix);
        let version = SealedVersion { volume_id, replica_root, chunk_count, has_deals, ticket: None };
        vec![Event::VersionSealed(version), Event::SealingFinished { volume_id, result: Ok(()) }]
    }

    /// Takes a waiting check whose holder has sealed its append, as the attester and its action.
    fn take_answerable_check(&mut self) -> Option<(OperatorId, Action)> {
        let is_sealed = |check: &AppendCheck| {
            self.versions.get(&check.holder_id).is_some_and(|it| it.sealed_chunk_count >= check.prefix.chunk_count)
        };
        let index = self.append_checks.iter().position(|(_, check)| is_sealed(check))?;
        let (id, check) = self.append_checks.remove(index);
        Some((id, Action::RunAppendCheck { check, timeout_ms: 0 }))
    }

    /// The append must have one file.
    fn run_append_check(&self, check: AppendCheck) -> Event {
        let (chain, is_first) = (&self.viewed.chain, check.holder_id == self.holder_ids[0]);
        let version = ReplicaVersion { prefix: check.prefix, ..self.versions[&check.holder_id] };
        let proofs =
            Vec::from_iter(check.positions.iter().map(|it| chain.holdings.prove_chunk(check.volume_id, &version, *it)));
        let sealer_id = if is_first && self.has_false_preseals { &self.holder_ids[1] } else { &check.holder_id };
        let entry = proofs[0].deal.entry;
        let presealed_leaves =
            vec![chain.holdings.preseal_file(sealer_id, &entry.compute_deal_id(), &entry.file_id).leaves().to_vec()];
        let ReplicaVersion { replica_root, sealed_chunk_count, .. } = version;
        let mut answer = AppendProof { replica_root, sealed_chunk_count, presealed_leaves, proofs };
        if is_first {
            (self.edit_answer)(&mut answer);
        }
        let result = check.verify_answer(chain.state.network_id(), 1, &answer).filter(|_| !self.refuses_append_checks);
        Event::AppendCheckFinished { check, result }
    }

    fn run_check(&mut self, mut check: SpotCheck) -> Event {
        let (chain, SpotCheck { volume_id, holder_id, version, positions, .. }) = (&self.viewed.chain, &check.clone());
        let proofs = Vec::from_iter(positions.iter().map(|it| chain.holdings.prove_chunk(*volume_id, version, *it)));
        let are_valid =
            proofs.iter().all(|proof| proof.verify(chain.state.network_id(), holder_id, version, 1).is_ok());
        let failure = CheckFailure { cause: String::new(), report: None };
        self.checks.extend((*holder_id == self.holder_ids[0]).then(|| check.clone()));
        let is_false = self.has_false_preseals && *holder_id == self.holder_ids[0];
        let build_path = |proof: &ChunkProof| {
            let (entry, leaf_index) = (proof.deal.entry, proof.get_chunk_index().unwrap());
            let tree = chain.holdings.preseal_file(
                if is_false { &self.holder_ids[1] } else { holder_id },
                &entry.compute_deal_id(),
                &entry.file_id,
            );
            Some(PresealPath { leaf_index, leaf_count: tree.leaf_count(), siblings: tree.build_path(leaf_index)? })
        };
        let paths = if check.preseals.is_empty() { Vec::new() } else { proofs.iter().map(build_path).collect() };
        let evidence = PresealEvidence {
            network_id: chain.state.network_id(),
            holder_id,
            seal_rounds: 1,
            proofs: &proofs,
            paths: &paths,
        };
        check.preseals.retain(|preseal| evidence.confirms_preseal(preseal));
        Event::SpotCheckFinished {
            result: (are_valid && check.matches_proofs(&proofs)).then_some(()).ok_or(failure),
            check,
        }
    }

    /// Returns the numbers of batches in the blocks after the deal's, until it is saved or released.
    fn upload_file(&mut self, size: usize) -> Vec<usize> {
        self.viewed.record_upload(size);
        let mut batch_counts = Vec::new();
        while self.viewed.chain.state.get_volume(self.volume_id).is_some_and(|volume| volume.has_waiting_receipts()) {
            batch_counts.push(self.run_block(Vec::new()));
        }
        batch_counts
    }

    /// Produces a block with `batches` and those of the holders and standbys. Returns the number of the holders' ones.
    fn run_block(&mut self, mut batches: Vec<VerifiedBatch>) -> usize {
        let holder_batches = self.run_holders();
        batches.extend(holder_batches.iter().cloned());
        batches.extend(self.viewed.chain.sign_attested_standby_records());
        self.viewed.produce_block(batches);
        holder_batches.len()
    }

    /// Gives the holders the results of `checks`, and runs three blocks.
    fn finish_checks(&mut self, checks: Vec<(OperatorId, SpotCheck)>) {
        for (id, check) in checks {
            let event = self.run_check(check);
            let actions = self.holders.get_mut(&id).unwrap().give_events(vec![event]);
            self.actions.extend(actions.into_iter().map(|action| (id, action)));
        }
        for _ in 0..3 {
            let content = self.viewed.chain.state.height().to_le_bytes();
            let upload = self.viewed.chain.build_upload(derive_account_id(0), self.volume_id, &content);
            self.run_block(vec![upload]);
        }
    }

    /// Uploads a presealed file in each of six blocks. Returns, for each file, the distance of each seal from its deal.
    fn upload_presealed_files(&mut self) -> Vec<[u64; 3]> {
        let first_height = self.viewed.chain.state.height() + 1;
        for index in 0..6 {
            let upload = self.viewed.chain.build_presealed_upload(
                derive_account_id(0),
                self.volume_id,
                &[index; 3_000],
                [true; 3],
            );
            self.run_block(vec![upload]);
        }
        while self.count_saved_deals() < 6 {
            self.run_block(Vec::new());
        }
        let saves =
            self.viewed.blocks.iter().flat_map(|block| &block.applied.outcomes).filter_map(|outcome| match outcome {
                Outcome::Saved(saved) if saved.volume_id == self.volume_id => Some(saved),
                _ => None,
            });
        let find_distances = |index: u32| {
            let saved = saves.clone().find(|saved| saved.prefix.deal_count > index).unwrap();
            saved.seals.map(|seal| seal.height - first_height - u64::from(index))
        };
        (0..6).map(find_distances).collect()
    }

    fn count_saved_deals(&self) -> u32 {
        self.viewed.chain.state.get_volume(self.volume_id).map_or(0, |volume| volume.saved_prefix.deal_count)
    }
}

#[test]
fn steady_uploads_are_recorded_two_blocks_later_by_one_batch_of_each_holder() {
    let Parameters { min_delay_ms, lottery_mean_ms, witness_timeout_ms, delay_bound_ms, .. } = Parameters::dev();
    let scaled = Parameters::dev().scale_durations(100_000);
    let mut triple =
        Triple::start_with(Parameters { min_delay_ms, lottery_mean_ms, witness_timeout_ms, delay_bound_ms, ..scaled });
    triple.viewed.record_upload(1 << 10);
    triple.viewed.record_upload(1_001);
    for index in 1..8 {
        let upload = triple.viewed.chain.build_upload(derive_account_id(0), triple.volume_id, &[index; 1_000]);
        assert_eq!(triple.run_block(vec![upload]), 3);
        let volume = triple.viewed.chain.state.get_volume(triple.volume_id).unwrap();
        assert!(volume.holders().iter().all(|holder| holder.version.sealed_chunk_count == u64::from(index)));
        // Each batch has the attestations of the previous block's records.
        assert_eq!(triple.count_saved_deals(), u32::from(index) - 1);
    }
}

#[test]
fn lone_upload_takes_one_batch_of_each_holder_for_its_record_and_one_for_its_attestations() {
    let mut triple = Triple::start();
    for size in [200 << 10, 3 << 10] {
        let batch_counts = triple.upload_file(size);
        assert_eq!((batch_counts[1], batch_counts.iter().sum()), (3, 6));
    }
    assert_eq!(triple.count_saved_deals(), 2);
    assert_eq!(Vec::from_iter(triple.checks.iter().map(|check| check.positions.len())), [65, 65, 3, 3]);
}

#[test]
fn attestations_leave_with_the_block_of_the_previous_batch_and_are_never_signed_twice() {
    let mut triple = Triple::start_with(Parameters { release_blocks: 100, time_unit_ms: 10_000, ..Parameters::dev() });
    triple.viewed.record_upload(3 << 10);
    triple.viewed.produce_block(Vec::new());
    let record_batches = triple.run_holders();
    triple.viewed.produce_block(record_batches);
    let attestation_hashes = BTreeSet::from_iter(triple.run_holders().iter().map(VerifiedBatch::hash));
    assert_eq!(attestation_hashes.len(), 3);
    let mut repeated_hashes = BTreeSet::new();
    for _ in 0..20 {
        triple.viewed.produce_block(Vec::new());
        repeated_hashes.extend(triple.run_holders().iter().map(VerifiedBatch::hash));
    }
    assert_eq!(repeated_hashes, attestation_hashes);
}

#[test]
fn overlapping_checks_sample_each_block_once_and_count_only_after_the_earlier_ones() {
    let omit_first_file: fn(&mut [SealedChunk]) = |chunks| chunks[1..100].iter_mut().for_each(|it| it.sealed.fill(0));
    for is_honest in [true, false] {
        let mut triple = Triple::start_with(Parameters { release_blocks: 100, ..Parameters::dev() });
        triple.cheat = if is_honest { |_| {} } else { omit_first_file };
        triple.delayed_checks = Some(Vec::new());
        for index in 0..7 {
            let content = vec![index; 100 << 10];
            let upload = triple.viewed.chain.build_upload(derive_account_id(0), triple.volume_id, &content);
            triple.run_block(vec![upload]);
        }
        let checks = triple.delayed_checks.take().unwrap();
        assert!(checks.len() == 5 * 6 && checks.iter().all(|(_, check)| check.positions.len() <= 97));
        let (first_checks, later_checks) = checks.into_iter().partition(|(_, check)| check.positions[0] == 0);
        triple.finish_checks(later_checks);
        assert_eq!(triple.count_saved_deals(), 0);
        triple.finish_checks(first_checks);
        assert_eq!(triple.count_saved_deals() > 0, is_honest);
    }
}

#[test]
fn lost_announcements_cost_only_blocks() {
    let mut triple = Triple { loses_announcements: true, ..Triple::start() };
    triple.upload_file(3 << 10);
    assert_eq!(triple.count_saved_deals(), 1);
}

#[test]
fn a_holder_that_omits_a_fifth_is_asked_for_the_same_chunks_until_the_release() {
    let cheat = |chunks: &mut [SealedChunk]| chunks.iter_mut().skip(4).step_by(5).for_each(|it| it.sealed.fill(0));
    let mut triple = Triple { cheat, ..Triple::start() };
    triple.upload_file(200 << 10);
    assert_eq!(triple.count_saved_deals(), 0);
    let samples = BTreeSet::from_iter(triple.checks.iter().map(|check| &check.positions));
    assert!(triple.checks.len() > 4 && samples.len() == 2);
}

#[test]
fn a_root_that_drops_one_saved_chunk_is_not_taken_for_an_extension() {
    let mut triple = Triple::start();
    triple.upload_file(50 << 10);
    triple.cheat = |chunks| chunks[17].sealed.fill(0);
    triple.upload_file(3 << 10);
    assert_eq!(triple.count_saved_deals(), 1);
}

#[test]
fn presealed_files_count_from_the_block_of_their_deals_although_their_tickets_are_sealed_again() {
    for refuses_append_checks in [false, true] {
        let mut triple = Triple { refuses_append_checks, ..Triple::start() };
        assert_eq!(triple.upload_presealed_files(), [[0; 3]; 6]);
        assert_eq!(triple.checks.len(), if refuses_append_checks { 2 * 6 } else { 0 });
    }
}

#[test]
fn wrong_answer_to_the_check_of_an_append_leads_to_an_ordinary_check() {
    let edits: [fn(&mut AppendProof); 7] = [
        |answer| drop(answer.proofs.pop()),
        |answer| drop(answer.proofs.remove(0)),
        |answer| answer.proofs[1].chunk.sealed[0] ^= 1,
        |answer| answer.proofs[0].replica_path.iter_mut().for_each(|sibling| sibling.0[0] ^= 1),
        |answer| answer.presealed_leaves[0].swap(1, 2),
        |answer| answer.presealed_leaves.push(Vec::new()),
        |answer| answer.sealed_chunk_count = 0,
    ];
    for edit_answer in edits {
        let mut triple = Triple { edit_answer, ..Triple::start() };
        assert_eq!(triple.upload_presealed_files(), [[0; 3]; 6]);
        assert_eq!(triple.checks.len(), 2 * 6);
    }
}

#[test]
fn holder_that_stores_only_the_samples_that_it_knows_gets_no_attestation() {
    let mut triple = Triple { exploits_known_samples: true, ..Triple::start() };
    let (account_id, content) = (derive_account_id(0), vec![7; 600 << 10]);
    let upload = triple.viewed.chain.build_presealed_upload(account_id, triple.volume_id, &content, [true; 3]);
    triple.run_block(vec![upload]);
    for _ in 0..6 {
        triple.run_block(Vec::new());
    }
    assert!(triple.append_checks.is_empty() && !triple.checks.is_empty());
    assert_eq!(triple.count_saved_deals(), 0);
}

#[test]
fn false_preseal_is_checked_once_and_delays_only_its_own_seal() {
    let mut triple = Triple { has_false_preseals: true, ..Triple::start() };
    let distances = triple.upload_presealed_files();
    assert!(distances.iter().all(|distances| matches!(distances, [(1..), 0, 0])), "{distances:?}");
    assert_eq!(triple.checks.iter().map(|check| check.preseals.len()).sum::<usize>(), 2 * 6);
}
