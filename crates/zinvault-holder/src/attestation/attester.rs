//! Decides which versions of co-holders' replicas to check, and which attestations the ledger still lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::records::{BadChunkReport, OperatorAction};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::{Append, Replica, Volume};
use zinvault_seal::Hash;

use super::append_checks::AppendChecks;
use super::samples::{MAX_ATTESTATION_POSITIONS, sample_new_chunks, sample_older_chunks};
use super::{AppendCheck, PresealCheck, RootExtension, SealBatcher, get_check_timeout_ms};
use crate::Action;
use crate::audit::{CheckFailure, SpotCheck, SpotCheckKind};
use crate::context::Context;
use crate::outbox::RecordOutbox;

/// Announcements are ignored while this many versions of the replica have not passed. Records are still checked.
const MAX_UNPASSED_VERSIONS: usize = 16;
/// The first delay before a failed check runs again, as a divisor of the time unit.
const RETRY_DIVISOR: u64 = 20;
const MAX_RETRY_DOUBLINGS: u32 = 12;
/// A check that times out runs again unchanged, with twice the timeout, up to this many times. Treating congestion as a
/// failure would add samples to this check and to all later ones, and so deepen it.
const MAX_TIMEOUT_COUNT: u32 = 2;

type ReplicaKey = (VolumeId, OperatorId);

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckStatus {
    Waiting {
        start_ms: u64,
    },
    Running {
        timeout_ms: u64,
    },
    /// The attestation is sent, or sent again, at `send_ms` unless the ledger has it.
    Passed {
        send_ms: u64,
    },
}

/// A version that a co-holder has announced or recorded.
struct Candidate {
    version: ReplicaVersion,
    /// It is remembered up to this height even if the tip does not need it, since a reorg may.
    last_height: Height,
    status: CheckStatus,
    /// The version that this one should extend, and the samples that have not passed. A retry keeps them, or a
    /// holder could refuse requests until one misses its gaps.
    plan: Option<(ReplicaVersion, Vec<u64>)>,
    /// Set while the base of `plan` has not passed itself: a checked version, and the samples from there to that base.
    /// They are requested only if the base cannot be used, so overlapping checks do not repeat each other's work.
    fallback_plan: Option<(ReplicaVersion, Vec<u64>)>,
    /// The checks that the holder has answered wrongly or refused, and those beyond [`MAX_TIMEOUT_COUNT`].
    failure_count: u32,
    timeout_count: u32,
    /// A fraud proof, which applies once the version is recorded.
    report: Option<Box<BadChunkReport>>,
    /// The preseals within the range of the first plan that no answer has refuted, until they are attested.
    preseals: Vec<PresealCheck>,
    /// The ids of all preseals within that range. No other candidate checks them, so a false one has one chance.
    preseal_ids: Vec<Hash>,
}

impl Candidate {
    fn has_passed(&self) -> bool {
        matches!(self.status, CheckStatus::Passed { .. }) && self.fallback_plan.is_none()
    }

    fn use_fallback_plan(&mut self) {
        let Some((base, mut positions)) = self.fallback_plan.take() else { return };
        match self.status {
            CheckStatus::Passed { .. } => self.status = CheckStatus::Waiting { start_ms: 0 },
            _ => positions.extend(self.plan.iter().flat_map(|(_, positions)| positions)),
        }
        self.plan = Some((base, positions));
    }

    /// Removes the samples of one request from the plan. The first stays, because its path proves the base.
    fn record_passed_request(&mut self) {
        self.status = match &mut self.plan {
            Some((_, positions)) if positions.len() > MAX_ATTESTATION_POSITIONS => {
                positions.drain(1..MAX_ATTESTATION_POSITIONS);
                CheckStatus::Waiting { start_ms: 0 }
            }
            _ => CheckStatus::Passed { send_ms: 0 },
        };
    }
}

pub(crate) struct Attester {
    rng: ChaCha20Rng,
    candidates: BTreeMap<ReplicaKey, Vec<Candidate>>,
    /// The replicas with no candidate that the tip needs. Only a new tip or an input for the replica can change that,
    /// so [`Self::advance`] skips them. A mass failure leaves one for each recent repair.
    idle_candidates: BTreeMap<ReplicaKey, Vec<Candidate>>,
    append_checks: BTreeMap<ReplicaKey, AppendChecks>,
}

/// Finds another operator's replica in a volume that `own_id` holds.
fn find_replica<'a>(state: &'a State, own_id: &OperatorId, key: ReplicaKey) -> Option<(&'a Volume, &'a Replica)> {
    let (volume_id, holder_id) = key;
    let volume = state.get_volume(volume_id).filter(|it| holder_id != *own_id && it.holder_ids().contains(own_id))?;
    Some((volume, volume.list_attestable_replicas().find(|replica| replica.operator_id == holder_id)?))
}

/// A standby needs the attestations of two holders. The third one checks it only if those do not come.
fn is_spare_attester(context: &Context, (volume_id, sealer_id): ReplicaKey) -> bool {
    context.tip().get_volume(volume_id).is_some_and(|volume| {
        let standby_index = volume.standby_replicas.iter().position(|it| it.operator_id == sealer_id);
        let spare = standby_index.and_then(|index| volume.holders().iter().cycle().nth(index));
        spare.is_some_and(|holder| holder.operator_id == context.operator_id)
            && volume.find_replica(&sealer_id).is_none()
            && volume.holders().iter().all(Replica::is_in_good_standing)
    })
}

fn is_recorded(replica: &Replica, version: &ReplicaVersion) -> bool {
    replica.unattested().iter().any(|record| record.version == *version)
}

fn is_sampled(preseal: &PresealCheck, positions: &[u64]) -> bool {
    positions.iter().any(|position| preseal.positions.contains(position))
}

/// Lists the preseals of `replica` that lie within `positions`.
fn list_preseals(volume: &Volume, replica: &Replica, positions: Range<u64>) -> impl Iterator<Item = PresealCheck> {
    let is_within =
        move |it: &&Arc<Append>| positions.start <= it.first_chunk && it.prefix.chunk_count <= positions.end;
    volume.appends.iter().filter(is_within).filter_map(|append| PresealCheck::new(append, &replica.operator_id))
}

/// Returns whether an attestation of `version` can count. That of an unfinished repair would serve nothing.
fn needs_attestation(volume: &Volume, replica: &Replica, version: &ReplicaVersion) -> bool {
    let is_recordable =
        version.sealed_chunk_count > replica.version.sealed_chunk_count && volume.has_prefix(&version.prefix);
    version.sealed_chunk_count >= volume.saved_prefix.chunk_count && (is_recordable || is_recorded(replica, version))
}

impl Attester {
    pub fn new(secret_seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha20Rng::from_seed(hash_value("attester-seed", &secret_seed).0),
            candidates: BTreeMap::new(),
            idle_candidates: BTreeMap::new(),
            append_checks: BTreeMap::new(),
        }
    }

    pub fn handle_announcement(&mut self, context: &Context, key: ReplicaKey, version: ReplicaVersion) {
        self.candidates.extend(self.idle_candidates.remove_entry(&key));
        let unpassed_count = self.candidates.get(&key).into_iter().flatten().filter(|it| !it.has_passed()).count();
        let is_plausible =
            version.sealed_chunk_count <= version.prefix.chunk_count && unpassed_count < MAX_UNPASSED_VERSIONS;
        if is_plausible && find_replica(context.tip(), &context.operator_id, key).is_some() {
            self.add_candidate(context, key, version);
        }
    }

    /// Finds the records that no announcement has named: those of repairs and refreshes, and of lost messages.
    /// Also starts the checks of presealed appends.
    pub fn handle_tip(&mut self, context: &mut Context, changed_ids: &BTreeSet<VolumeId>) {
        let (view, own_id) = (context.view.clone(), context.operator_id);
        self.candidates.append(&mut self.idle_candidates);
        let mut previous_checks =
            BTreeMap::from_iter(self.append_checks.extract_if(.., |key, _| changed_ids.contains(&key.0)));
        for volume in changed_ids.iter().filter_map(|volume_id| view.tip.state.get_volume(*volume_id)) {
            for holder in
                volume.holders().iter().filter(|it| it.operator_id != own_id && volume.holder_ids().contains(&own_id))
            {
                let key = (volume.id, holder.operator_id);
                let mut checks = previous_checks.remove(&key).unwrap_or_default();
                checks.handle_tip(&mut self.rng, context, volume, holder);
                self.append_checks.extend((!checks.is_empty()).then_some((key, checks)));
            }
            for replica in volume.list_attestable_replicas().filter(|replica| replica.operator_id != own_id) {
                for record in replica.unattested().iter().filter(|it| needs_attestation(volume, replica, &it.version)) {
                    self.add_candidate(context, (volume.id, replica.operator_id), record.version);
                }
            }
        }
    }

    fn add_candidate(&mut self, context: &Context, key: ReplicaKey, version: ReplicaVersion) {
        let candidates = self.candidates.entry(key).or_default();
        if candidates.iter().all(|candidate| candidate.version != version) {
            let block_count = context.tip().pace().count_blocks(context.parameters().release_blocks);
            let last_height = context.tip().height().saturating_add(block_count);
            let delay_ms = get_check_timeout_ms(context.parameters());
            let status = CheckStatus::Waiting {
                start_ms: if is_spare_attester(context, key) { context.add_delay(delay_ms) } else { 0 },
            };
            candidates.push(Candidate {
                version,
                last_height,
                status,
                plan: None,
                fallback_plan: None,
                failure_count: 0,
                timeout_count: 0,
                report: None,
                preseals: Vec::new(),
                preseal_ids: Vec::new(),
            });
        }
    }

    pub fn handle_append_result(&mut self, check: &AppendCheck, result: Option<RootExtension>) {
        if let Some(checks) = self.append_checks.get_mut(&(check.volume_id, check.holder_id)) {
            checks.handle_result(check, result);
        }
    }

    pub fn handle_result(&mut self, context: &Context, check: &SpotCheck, result: Result<(), CheckFailure>) {
        let SpotCheck { volume_id, holder_id, version, .. } = *check;
        self.candidates.extend(self.idle_candidates.remove_entry(&(volume_id, holder_id)));
        let mut candidates = self.candidates.get_mut(&(volume_id, holder_id)).into_iter().flatten();
        let Some(candidate) = candidates.find(|candidate| candidate.version == version) else { return };
        let Err(CheckFailure { cause, report }) = result else {
            candidate.preseals.retain(|it| !is_sampled(it, &check.positions) || check.preseals.contains(it));
            return candidate.record_passed_request();
        };
        if matches!(candidate.status, CheckStatus::Running { timeout_ms } if timeout_ms <= context.now_ms)
            && candidate.timeout_count < MAX_TIMEOUT_COUNT
        {
            candidate.timeout_count = candidate.timeout_count.saturating_add(1);
            candidate.status = CheckStatus::Waiting { start_ms: 0 };
            return;
        }
        // The usual cause of a first failure is a reorg, after which the root does not extend the checked one.
        let factor = 2u64.pow(candidate.failure_count.min(MAX_RETRY_DOUBLINGS)) / 2;
        let start_ms = context.now_ms.saturating_add((context.time_unit_ms() / RETRY_DIVISOR).saturating_mul(factor));
        candidate.status = CheckStatus::Waiting { start_ms };
        (candidate.failure_count, candidate.report) = (candidate.failure_count.saturating_add(1), report);
        if candidate.failure_count == 2 {
            tracing::info!(volume_id, %holder_id, %cause, "not attesting a version that fails its checks");
        }
    }

    /// Starts the checks that are due, and hands on the resulting attestations and fraud proofs.
    pub fn advance(&mut self, context: &mut Context, outbox: &mut RecordOutbox, batcher: &mut SealBatcher) {
        let (view, own_id) = (context.view.clone(), context.operator_id);
        let state = &view.tip.state;
        self.candidates.retain(|&key, candidates| {
            let Some((volume, replica)) = find_replica(state, &own_id, key) else { return false };
            let is_needed = |candidate: &Candidate| needs_attestation(volume, replica, &candidate.version);
            resolve_bases(candidates, is_needed);
            candidates.retain(|candidate| state.height() <= candidate.last_height || is_needed(candidate));
            let append_checks = self.append_checks.get(&key);
            let is_ready =
                |it: &Candidate| !append_checks.is_some_and(|checks| checks.is_running(it.version.sealed_chunk_count));
            while let Some(index) = candidates.iter().position(|it| it.plan.is_none() && is_needed(it) && is_ready(it))
            {
                plan_check(&mut self.rng, volume, replica, candidates, index, append_checks);
            }
            for candidate in candidates.iter_mut().filter(|it| matches!(it.status, CheckStatus::Passed { .. })) {
                for preseal in
                    candidate.preseals.drain(..).filter(|it| it.positions.end > volume.saved_prefix.chunk_count)
                {
                    batcher.push_attestation(context, Attestation { volume_id: volume.id, version_id: preseal.id });
                }
            }
            for candidate in candidates.iter_mut().filter(|candidate| is_needed(candidate)) {
                let version = candidate.version;
                if let Some(report) = candidate.report.take_if(|_| is_recorded(replica, &version)) {
                    outbox.push_record(OperatorAction::ReportFraud { version, report });
                }
                match candidate.status {
                    CheckStatus::Waiting { start_ms } if context.is_due(start_ms) => {
                        start_check(&mut self.rng, context, volume, replica, candidate);
                    }
                    CheckStatus::Passed { send_ms } if candidate.has_passed() && context.is_due(send_ms) => {
                        let version_id = version.compute_id(&replica.operator_id);
                        if !volume.find_replica(&own_id).is_some_and(|own| own.has_attested(&version_id)) {
                            batcher.push_attestation(context, Attestation { volume_id: volume.id, version_id });
                        }
                        let send_ms = context.schedule_after(context.get_resubmit_delay_ms());
                        candidate.status = CheckStatus::Passed { send_ms };
                    }
                    _ => {}
                }
            }
            let is_active = candidates.iter().any(is_needed);
            if !is_active && !candidates.is_empty() {
                self.idle_candidates.insert(key, std::mem::take(candidates));
            }
            is_active
        });
    }
}

/// Ends each candidate's dependence on its base once that has passed, or once either of them has failed.
fn resolve_bases(candidates: &mut [Candidate], is_needed: impl Fn(&Candidate) -> bool) {
    candidates.sort_by_key(|candidate| candidate.version.sealed_chunk_count);
    for index in 0..candidates.len() {
        let (shorter, [candidate, ..]) = candidates.split_at_mut(index) else { continue };
        let Some((base, _)) = candidate.plan.as_ref().filter(|_| candidate.fallback_plan.is_some()) else { continue };
        match shorter.iter().find(|it| it.version == *base && candidate.failure_count == 0) {
            Some(base) if base.has_passed() => candidate.fallback_plan = None,
            Some(base)
                if base.failure_count == 0
                    && (is_needed(base) || !matches!(base.status, CheckStatus::Waiting { .. })) => {}
            _ if matches!(candidate.status, CheckStatus::Running { .. }) => {}
            _ => candidate.use_fallback_plan(),
        }
    }
}

/// Draws the samples of the candidate at `index`, after the longest shorter version that is checked or being checked.
///
/// The prefixes of both are on the tip's chain, so the positions that they share belong to the same files. The
/// samples are not needed if `append_checks` cover them.
fn plan_check(
    rng: &mut ChaCha20Rng,
    volume: &Volume,
    replica: &Replica,
    candidates: &mut [Candidate],
    index: usize,
    append_checks: Option<&AppendChecks>,
) {
    let chunk_count = candidates.get(index).map_or(0, |candidate| candidate.version.sealed_chunk_count);
    let find_base = |is_usable: fn(&Candidate) -> bool| {
        let usable = candidates.iter().filter(|it| is_usable(it) && volume.has_prefix(&it.version.prefix));
        (usable.map(|candidate| candidate.version).chain([replica.attested().version]))
            .filter(|version| version.sealed_chunk_count < chunk_count)
            .max_by_key(|version| version.sealed_chunk_count)
            .unwrap_or_default()
    };
    let passed_base = find_base(Candidate::has_passed);
    let pending_base = Some(find_base(|it| it.plan.is_some() && it.failure_count == 0))
        .filter(|base| base.sealed_chunk_count > passed_base.sealed_chunk_count);
    let unpassed_count = candidates.iter().filter(|it| it.plan.is_some() && !it.has_passed()).count();
    let version_ends = candidates.iter().map(|candidate| candidate.version.sealed_chunk_count);
    let boundaries = volume.appends.iter().map(|append| append.first_chunk).chain(version_ends).collect();
    let mut draw_plan = |base: ReplicaVersion, end| {
        (base, sample_new_chunks(rng, base.sealed_chunk_count..end, &boundaries, unpassed_count))
    };
    let base = pending_base.unwrap_or(passed_base);
    let is_new = |preseal: &PresealCheck| candidates.iter().all(|it| !it.preseal_ids.contains(&preseal.id));
    let preseals = Vec::from_iter(list_preseals(volume, replica, base.sealed_chunk_count..chunk_count).filter(is_new));
    if let Some(candidate) = candidates.get_mut(index) {
        (candidate.preseal_ids, candidate.preseals) = (preseals.iter().map(|it| it.id).collect(), preseals);
        candidate.plan = Some(draw_plan(base, chunk_count));
        if append_checks.is_some_and(|checks| checks.proves_extension(&base, &candidate.version)) {
            candidate.status = CheckStatus::Passed { send_ms: 0 };
        }
        candidate.fallback_plan = pending_base.map(|base| draw_plan(passed_base, base.sealed_chunk_count));
    }
}

/// Sends the next request of the planned check. A retry also samples the older chunks, and so does not rely on the base.
fn start_check(
    rng: &mut ChaCha20Rng,
    context: &mut Context,
    volume: &Volume,
    replica: &Replica,
    candidate: &mut Candidate,
) {
    let Some((base, positions)) = &mut candidate.plan else { return };
    if candidate.failure_count > 0 {
        let older_end = std::mem::take(base).sealed_chunk_count;
        positions.splice(..0, sample_older_chunks(rng, volume.saved_prefix.chunk_count, older_end));
    }
    let positions = Vec::from_iter(positions.iter().copied().take(MAX_ATTESTATION_POSITIONS));
    let preseals = candidate.preseals.iter().filter(|it| is_sampled(it, &positions)).cloned().collect();
    let (kind, version) = (SpotCheckKind::Attestation { base: *base }, candidate.version);
    let check = SpotCheck { kind, volume_id: volume.id, holder_id: replica.operator_id, version, positions, preseals };
    let timeout_ms = check.get_timeout_ms(context.parameters()).saturating_mul(2u64.pow(candidate.timeout_count));
    context.push_action(Action::RunSpotCheck { timeout_ms, check });
    candidate.status = CheckStatus::Running { timeout_ms: context.add_delay(timeout_ms) };
}
