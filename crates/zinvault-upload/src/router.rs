//! Selects the entry holder for an upload, from the ledger's order and from what each one has answered recently.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{AccountId, OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::upload_order::{MAX_OPEN_VOLUMES, MIN_ACTIVE_VOLUMES, UploadVolume, VolumeRole};
use zinvault_wire::{Retry, RetryScope, VolumeRateLimiter};

use crate::NodeHealth;
use crate::health::AcknowledgementTimes;
use crate::released_volumes::ReleasedVolumes;
use crate::volume_loads::VolumeLoads;

/// The bounds on the pause that a refusal can ask for.
const MIN_PAUSE_MS: u64 = 100;
const MAX_PAUSE_MS: u64 = 2_000;
/// A target that has refused is asked by one upload in this time, until it admits one.
const PROBE_INTERVAL_MS: u64 = 500;
/// After a refusal, even small files are announced before they are sent, for this long after the pause.
const ASKING_DURATION_MS: u64 = 2_000;
/// The same after an overload, for all targets of the class. An overload returns after short breaks.
const OVERLOAD_ASKING_DURATION_MS: u64 = 15_000;
/// The time units for which a target is avoided after it has acknowledged an upload that was then lost.
const LOSS_AVOIDANCE_UNITS: u64 = 12;
/// After this many refusals an upload prefers spare volumes, and asks no further operator to relay it.
const MAX_REFUSAL_COUNT: usize = 3;
/// After this many failures the order may be false, so every second attempt lets an operator select the volume.
const MAX_FAILURE_COUNT: usize = 3;
/// After this many waits an upload no longer believes that the whole network is behind, nor in earlier failures.
const MAX_WAIT_COUNT: u32 = 2;
/// A connection to a spare target is used again after this time, which is below the client's idle timeout.
const CONNECTION_REFRESH_MS: u64 = 60_000;
/// The last group of spare volumes that takes the filings of volumes with a sealing wait. Each further one adds batches.
const MAX_OVERFLOW_GROUP: u32 = 1;
/// A larger file always gets the same order of volumes, so that a later pass finds the bytes of an interrupted one.
const MAX_BALANCED_SIZE: u64 = 128 << 20;

/// An operator that is sent an upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target {
    pub operator_id: OperatorId,
    /// The volume whose entry holder it is. With `None` the operator selects one, and relays the upload if it must.
    pub volume_id: Option<VolumeId>,
}

impl From<&UploadVolume> for Target {
    fn from(volume: &UploadVolume) -> Self {
        Self { operator_id: volume.entry_holder_id, volume_id: Some(volume.volume_id) }
    }
}

/// What one upload has tried.
#[derive(Debug, Clone, Default)]
pub struct Attempts {
    /// The targets that failed or have not answered in time.
    pub failed_targets: Vec<Target>,
    /// The targets that were busy since the last wait.
    pub busy_targets: Vec<Target>,
    pub wait_count: u32,
    /// Whether the upload belongs to a migration, which uses the bulk volumes for files of any size.
    pub is_migrated: bool,
    /// An upload whose holders may have stalled it prefers the active volumes that have worked for longest.
    pub was_stalled: bool,
    /// Selects the operators that are asked to relay the upload.
    pub seed: u64,
}

/// The result of [`Router::select_target`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Selection {
    /// With `may_refuse`, the target should be asked before it is sent any bytes.
    Send {
        target: Target,
        may_refuse: bool,
    },
    /// Until then all usable targets are busy, or else the network is behind.
    Wait {
        end_ms: u64,
        are_all_busy: bool,
    },
    Exhausted,
}

#[derive(Debug, Clone, Copy, Default)]
struct TargetRecord {
    health: NodeHealth,
    /// Whether a request has started since the last failure.
    has_new_attempt: bool,
    loss_end_ms: u64,
    pause_end_ms: u64,
    /// Set from a refusal of all accounts to the next admission.
    refusal_scope: Option<RetryScope>,
    asking_end_ms: u64,
    /// Keeps this sender alone below the entry holder's limit.
    rate_limiter: VolumeRateLimiter,
    /// Spreads migrations and bulk files over the volumes, but makes none of them wait.
    bulk_limiter: VolumeRateLimiter,
    /// Until then a connection to the operator is probably open.
    connection_end_ms: u64,
}

/// Shared by all uploads of a client, or of an operator that relays.
#[derive(Debug, Default)]
pub struct Router {
    operator_ids: Arc<[OperatorId]>,
    volumes: Vec<UploadVolume>,
    records: BTreeMap<Target, TargetRecord>,
    account_pause_ends_ms: BTreeMap<(Target, AccountId), u64>,
    /// By class, so that a migration's overload costs no filing a round trip.
    asking_ends_ms: BTreeMap<bool, u64>,
    /// Of the small files.
    pub(crate) acknowledgement_times: AcknowledgementTimes,
    pub(crate) released_volumes: ReleasedVolumes,
    loads: VolumeLoads,
}

impl Router {
    /// Replaces the operators that may be asked to select a volume.
    pub fn set_operator_ids(&mut self, operator_ids: Arc<[OperatorId]>) {
        self.operator_ids = operator_ids;
    }

    pub(crate) fn count_operators(&self) -> usize {
        self.operator_ids.len()
    }

    /// Lists the entry holders that have not failed recently.
    pub(crate) fn list_healthy_operators(&self, now_ms: u64) -> impl Iterator<Item = OperatorId> {
        let targets = self.volumes.iter().filter(|volume| volume.role != VolumeRole::Skipped).map(Target::from);
        targets.filter(move |target| !self.get_record(target).health.is_backing_off(now_ms)).map(|it| it.operator_id)
    }

    /// Replaces the order, which is empty on a network whose operators all have open volumes.
    pub fn set_volumes(&mut self, mut volumes: Vec<UploadVolume>) {
        volumes.truncate(MAX_OPEN_VOLUMES);
        // One false order must not erase the records of the real targets.
        if self.records.len() > self.operator_ids.len().saturating_add(4 * MAX_OPEN_VOLUMES) {
            let is_listed = |target: &Target| volumes.iter().any(|volume| Target::from(volume) == *target);
            self.records.retain(|target, _| target.volume_id.is_none() || is_listed(target));
        }
        self.volumes = volumes;
    }

    /// Does [`Self::find_target`], and notes that a request to the result starts.
    pub fn select_target(
        &mut self,
        now_ms: u64,
        parameters: &Parameters,
        deal: &Deal,
        attempts: &Attempts,
    ) -> Selection {
        let selection = self.find_target(now_ms, parameters, deal, attempts);
        if let Selection::Send { target, .. } = selection {
            let record = self.records.entry(target).or_default();
            record.health.record_attempt(now_ms);
            (record.has_new_attempt, record.connection_end_ms) = (true, now_ms.saturating_add(CONNECTION_REFRESH_MS));
            if record.refusal_scope.is_some() {
                record.pause_end_ms = now_ms.saturating_add(PROBE_INTERVAL_MS);
            } else if attempts.is_migrated || parameters.is_bulk_file(deal.size) {
                record.bulk_limiter.add_excess_file(now_ms, deal.size.min(MAX_BALANCED_SIZE));
            } else if let Some(volume_id) = target.volume_id {
                record.rate_limiter.add_file(now_ms, deal.size);
                self.loads.add_file(now_ms, volume_id, deal.size);
            }
        }
        selection
    }

    /// Selects the target that `deal` would go to if `target` failed, unless a connection to it is probably open.
    pub(crate) fn select_cold_spare(
        &mut self,
        now_ms: u64,
        parameters: &Parameters,
        deal: &Deal,
        target: Target,
    ) -> Option<OperatorId> {
        let attempts = Attempts { failed_targets: vec![target], ..Attempts::default() };
        let Selection::Send { target: spare, .. } = self.find_target(now_ms, parameters, deal, &attempts) else {
            return None;
        };
        let record = self.records.entry(spare.volume_id.map(|_| spare)?).or_default();
        (record.connection_end_ms <= now_ms).then(|| {
            record.connection_end_ms = now_ms.saturating_add(CONNECTION_REFRESH_MS);
            spare.operator_id
        })
    }

    /// Returns whether a block has recently released the volume of `target`.
    pub(crate) fn is_released(&self, now_ms: u64, target: &Target) -> bool {
        target.volume_id.is_some_and(|volume_id| self.released_volumes.has_volume(now_ms, volume_id))
    }

    /// Finds where to send `deal` next.
    ///
    /// A full volume's uploads go to the other active ones, so that few volumes grow. Those of a volume that fails go to
    /// a spare one, which shows the ledger that it is bypassed.
    pub fn find_target(&self, now_ms: u64, parameters: &Parameters, deal: &Deal, attempts: &Attempts) -> Selection {
        let Attempts { failed_targets, busy_targets, wait_count, is_migrated, was_stalled, seed } = attempts;
        let relay_hash = compute_hash((seed, failed_targets.len(), busy_targets.len(), wait_count));
        let relay_index = (relay_hash as usize).checked_rem(self.operator_ids.len()).unwrap_or(0);
        let is_bulk = *is_migrated || parameters.is_bulk_file(deal.size);
        let mut volumes = self.rank_volumes(now_ms, deal, is_bulk, *was_stalled);
        let has_lost_upload = |target: &Target| now_ms < self.get_record(target).loss_end_ms;
        let is_first_released = volumes.first().is_some_and(|&first| self.is_released(now_ms, &first.into()));
        volumes.retain(|&volume| !self.is_released(now_ms, &volume.into()));
        // If most volumes have lost uploads, the network was the cause, and the few others cannot carry the load alone.
        let loss_count = volumes.iter().filter(|&&volume| has_lost_upload(&volume.into())).count();
        let avoids_losses = loss_count <= volumes.len().div_ceil(2);
        let is_failing = |target: &Target| {
            failed_targets.contains(target)
                || self.get_record(target).health.is_backing_off(now_ms)
                || avoids_losses && has_lost_upload(target)
        };
        let is_first_failing =
            if is_first_released { !was_stalled } else { volumes.first().is_some_and(|&it| is_failing(&it.into())) };
        if is_first_failing || busy_targets.len() >= MAX_REFUSAL_COUNT {
            volumes.sort_by_key(|volume| volume.role != VolumeRole::Spare);
        }
        let count_relays = |targets: &[Target]| targets.iter().filter(|target| target.volume_id.is_none()).count();
        let has_relays = count_relays(busy_targets) < MAX_REFUSAL_COUNT
            && (self.volumes.is_empty() || count_relays(failed_targets) < MAX_FAILURE_COUNT);
        let list_relays = |is_listed: bool| {
            let relay_count = if is_listed && has_relays { self.operator_ids.len() } else { 0 };
            let operator_ids = self.operator_ids.iter().cycle().skip(relay_index).take(relay_count);
            operator_ids.map(|&operator_id| Target { operator_id, volume_id: None })
        };
        let doubts_order = failed_targets.len() >= MAX_FAILURE_COUNT && failed_targets.len() % 2 == 1;
        let list_volumes = || volumes.iter().map(|&volume| Target::from(volume));

        let is_network_pause = |target: &Target| self.get_record(target).refusal_scope == Some(RetryScope::Network);
        // One operator's word does not make an upload wait.
        let is_network_behind = *wait_count < MAX_WAIT_COUNT && list_volumes().filter(is_network_pause).count() >= 2;
        let mut wait_end_ms = busy_targets.iter().map(|target| self.get_ready_ms(target, deal)).min();
        for target in list_relays(doubts_order || self.volumes.is_empty()).chain(list_volumes()) {
            let ready_ms = self.get_ready_ms(&target, deal);
            if is_failing(&target) {
                continue;
            } else if ready_ms <= now_ms && !busy_targets.contains(&target) {
                return self.describe_target(now_ms, target);
            } else if is_network_behind && is_network_pause(&target) {
                return Selection::Wait { end_ms: ready_ms, are_all_busy: false };
            }
            wait_end_ms = Some(wait_end_ms.map_or(ready_ms, |end_ms| end_ms.min(ready_ms)));
        }

        // A file enters a volume of the other class, or is relayed, only if none of its own class works.
        let other_class = self.volumes.iter().rev().filter(|it| it.is_bulk != is_bulk && wait_end_ms.is_none());
        let mut fallbacks =
            list_volumes().chain(other_class.map(Target::from)).chain(list_relays(wait_end_ms.is_none()));
        let is_untried = |target: &Target| {
            !failed_targets.contains(target) && !busy_targets.contains(target) && !self.is_released(now_ms, target)
        };
        let fallback = fallbacks.find(|target| is_untried(target) && self.get_ready_ms(target, deal) <= now_ms);
        match (fallback.filter(|_| wait_end_ms.is_none() || *wait_count >= MAX_WAIT_COUNT), wait_end_ms) {
            (Some(target), _) => self.describe_target(now_ms, target),
            (None, Some(end_ms)) => Selection::Wait { end_ms, are_all_busy: true },
            (None, None) => Selection::Exhausted,
        }
    }

    /// Notes that `target` has room again.
    pub fn record_admission(&mut self, target: Target) {
        let record = self.records.entry(target).or_default();
        (record.pause_end_ms, record.refusal_scope) = (0, None);
    }

    /// Notes that `target` has reported three acknowledgements.
    pub fn record_success(&mut self, target: Target) {
        self.records.entry(target).or_default().health.record_success();
    }

    /// Takes the sealing wait that `target` has reported with its acknowledgements.
    pub fn record_sealing_wait(&mut self, now_ms: u64, target: Target, wait_ms: u64) {
        if let Some(volume) = self.find_volume(target).filter(|volume| !volume.is_bulk) {
            self.loads.record_wait(now_ms, volume.volume_id, wait_ms);
        }
    }

    /// Estimates how long a filing waits for the sealers of a typical volume. That needs several recent reports.
    pub fn estimate_sealing_wait_ms(&self, now_ms: u64) -> Option<u64> {
        self.loads.estimate_wait_ms(now_ms)
    }

    /// Notes that `target` is unreachable, slow, or unable to take uploads.
    pub fn record_failure(&mut self, now_ms: u64, target: Target) {
        let record = self.records.entry(target).or_default();
        // The requests that were under way together count as one failure.
        if std::mem::replace(&mut record.has_new_attempt, false) {
            record.health.record_failure(now_ms);
        } else {
            record.health.record_attempt(now_ms);
        }
    }

    /// Notes that an upload which `target` had acknowledged was released or never recorded.
    pub(crate) fn record_loss(&mut self, now_ms: u64, time_unit_ms: u64, target: Target) {
        let duration_ms = time_unit_ms.saturating_mul(LOSS_AVOIDANCE_UNITS);
        self.records.entry(target).or_default().loss_end_ms = now_ms.saturating_add(duration_ms);
    }

    /// Notes that `target` is too busy for a deal of `account_id`.
    pub fn record_refusal(&mut self, now_ms: u64, target: Target, account_id: AccountId, retry: Retry) {
        let end_ms = now_ms.saturating_add(retry.after_ms.clamp(MIN_PAUSE_MS, MAX_PAUSE_MS));
        let record = self.records.entry(target).or_default();
        record.health.record_success();
        record.asking_end_ms = end_ms.saturating_add(ASKING_DURATION_MS);
        if retry.scope == RetryScope::Account {
            (record.pause_end_ms, record.refusal_scope) = (0, None);
            self.account_pause_ends_ms.retain(|_, end_ms| now_ms < *end_ms);
            self.account_pause_ends_ms.insert((target, account_id), end_ms);
        } else {
            (record.pause_end_ms, record.refusal_scope) = (end_ms, Some(retry.scope));
        }
        if retry.scope != RetryScope::Volume {
            let is_bulk = self.find_volume(target).is_some_and(|volume| volume.is_bulk);
            self.asking_ends_ms.insert(is_bulk, end_ms.saturating_add(OVERLOAD_ASKING_DURATION_MS));
        }
    }

    fn find_volume(&self, target: Target) -> Option<&UploadVolume> {
        self.volumes.iter().find(|&volume| Target::from(volume) == target)
    }

    fn get_record(&self, target: &Target) -> TargetRecord {
        self.records.get(target).copied().unwrap_or_default()
    }

    /// Returns the time from which `target` may have room for `deal`.
    fn get_ready_ms(&self, target: &Target, deal: &Deal) -> u64 {
        let record = self.get_record(target);
        let account_end_ms = self.account_pause_ends_ms.get(&(*target, deal.account_id)).copied().unwrap_or(0);
        record.pause_end_ms.max(account_end_ms).max(record.rate_limiter.get_sender_ready_ms())
    }

    fn describe_target(&self, now_ms: u64, target: Target) -> Selection {
        let record = self.get_record(&target);
        let (is_skipped, is_bulk) =
            self.find_volume(target).map_or((false, false), |it| (it.role == VolumeRole::Skipped, it.is_bulk));
        let asking_end_ms = self.asking_ends_ms.get(&is_bulk).copied().unwrap_or(0);
        let has_refused = record.refusal_scope.is_some() || now_ms < record.asking_end_ms.max(asking_end_ms);
        Selection::Send { target, may_refuse: is_skipped || has_refused || record.health.is_backing_off(now_ms) }
    }

    /// Orders the volumes of one class: the active ones, the spare ones in groups that double in size, and the rest.
    ///
    /// Within a group the order is that of a rendezvous hash, so an account keeps its volume while others come and go.
    /// Bulk volumes that this sender keeps busy come after all others but the skipped ones, the least busy first.
    /// Ordinary volumes with a sealing wait follow the first spare ones, and a busy sender spreads over its group.
    fn rank_volumes(&self, now_ms: u64, deal: &Deal, is_bulk: bool, was_stalled: bool) -> Vec<&UploadVolume> {
        let key = if is_bulk { &deal.file_id.0 } else { &deal.account_id.0 };
        let (mut ranked, mut spare_index) = (Vec::new(), 0usize);
        for volume in self.volumes.iter().filter(|volume| volume.is_bulk == is_bulk) {
            let group = match volume.role {
                VolumeRole::Active => None,
                VolumeRole::Spare => Some((spare_index / MIN_ACTIVE_VOLUMES).saturating_add(1).ilog2()),
                VolumeRole::Skipped => Some(u32::MAX),
            };
            spare_index = spare_index.saturating_add(usize::from(volume.role == VolumeRole::Spare));
            let hash = (group.is_some() || !was_stalled).then(|| compute_hash((key, volume.volume_id)));
            let is_balanced = is_bulk && deal.size <= MAX_BALANCED_SIZE;
            let ready_ms =
                is_balanced.then(|| self.get_record(&volume.into()).bulk_limiter.get_sender_ready_ms().max(now_ms));
            let (excess_wait_ms, usage) = self.loads.rank_volume(now_ms, volume.volume_id);
            let usage = (!was_stalled).then_some(usage);
            let is_distant = !is_bulk && group > Some(MAX_OVERFLOW_GROUP);
            let is_skipped = volume.role == VolumeRole::Skipped;
            ranked.push(((is_skipped, ready_ms, is_distant, excess_wait_ms, group, usage, hash), volume));
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.into_iter().map(|(_, volume)| volume).collect()
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
