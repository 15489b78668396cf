//! Decides when an operator's seal records and attestations leave.
//!
//! Every node verifies every batch, so each one starts a *slot* in which its operator sends no other. Slots are short for
//! attestations, and for a holder's record of deals without a preseal, from which their k blocks count. Other records
//! have until their attestations are made. See `journal/decisions/preseal-records.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS, MAX_VOLUME_RECORDS, VerifiedBatch};
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::records::{SealBatch, SealRecord};
use zinvault_ledger::upload_order::MIN_ACTIVE_VOLUMES;
use zinvault_ledger::volume::Volume;

use crate::Action;
use crate::context::Context;
use crate::saving_lag::find_median_wait_ms;
use crate::sealing::{NewRecord, Sealing, get_sealing_window_ms, sign_seal_batch};

/// The length of a short slot, for each active volume. That is 120 batches a second in the network.
const SHORT_SLOT_MS: u64 = 25;
/// The same for records, which is 50 a second from standbys, and for bulk volumes.
const LONG_SLOT_MS: u64 = 60;
/// The volumes for filings that count. Shorter slots would gain nothing, and longer ones would delay the receipts.
const SLOT_VOLUME_COUNTS: RangeInclusive<u64> = 8..=14;
/// Keeps a slot far below the timeouts of standbys and of releases.
const MIN_BATCHES_PER_TIME_UNIT: u64 = 8;
/// A batch that is due waits at most this fraction of the sealing window for an urgent record.
const GROUPING_DIVISOR: u64 = 2;
/// A node whose inputs wait spaces its batches by this multiple of their delay, so that it causes less work.
const QUEUE_DELAY_FACTOR: u64 = 8;
const MAX_OVERLOAD_SPACING_MS: u64 = 2_000;
/// Beyond this many pending batches, the oldest is forgotten, and its contents may be signed again.
const MAX_PENDING_BATCHES: usize = 64;

/// A submitted batch that the best chain does not include.
struct PendingBatch {
    batch: VerifiedBatch,
    /// Only a block above this height can include it.
    final_height: Height,
}

#[derive(Default)]
pub(crate) struct SealBatcher {
    /// The records of each volume, in increasing order of length. The holders check and attest each of them.
    records: BTreeMap<VolumeId, Vec<SealRecord>>,
    attestations: BTreeSet<Attestation>,
    /// Whether a receipt's k blocks wait for one of `records`.
    is_urgent: bool,
    /// The same of the last batch. Its deals have more time for their attestations than presealed ones.
    was_urgent: bool,
    /// Since when the next batch has been due.
    due_ms: Option<u64>,
    /// When the last batch left.
    submission_ms: Option<u64>,
    /// Oldest first.
    pending_batches: VecDeque<PendingBatch>,
}

/// Finds the volume if the operator is one of its holders and receipts wait for it.
fn find_awaited_volume(context: &Context, volume_id: VolumeId) -> Option<&Volume> {
    let volume = context.tip().get_volume(volume_id);
    volume.filter(|volume| volume.has_waiting_receipts() && volume.holder_ids().contains(&context.operator_id))
}

/// Returns whether a record of `chunk_count` chunks is the first to cover some deals that this holder has not presealed.
///
/// The receipts of a migration, which keeps many bulk volumes busy, are not urgent.
fn starts_confirmation(context: &Context, volume_id: VolumeId, chunk_count: u64) -> bool {
    let tip = context.tip();
    let is_migration = tip.is_bulk_volume(volume_id) && tip.count_required_volumes(true) > MIN_ACTIVE_VOLUMES;
    find_awaited_volume(context, volume_id).filter(|_| !is_migration).is_some_and(|volume| {
        let recorded_count = volume.find_recorded_version(&context.operator_id).unwrap_or_default().sealed_chunk_count;
        let is_new = |end| recorded_count < end && end <= chunk_count;
        volume.appends.iter().any(|it| is_new(it.prefix.chunk_count) && it.find_preseal(&context.operator_id).is_none())
    })
}

/// Computes the slot of a node whose inputs wait. It relieves the network and not that node, so it is at most half of the
/// time for which the median volume has been waiting.
fn compute_overload_spacing_ms(context: &Context) -> u64 {
    match context.view.queue_delay_ms.saturating_mul(QUEUE_DELAY_FACTOR).min(MAX_OVERLOAD_SPACING_MS) {
        0 => 0,
        spacing_ms => find_median_wait_ms(context.tip()).map_or(spacing_ms, |wait_ms| spacing_ms.min(wait_ms / 2)),
    }
}

/// Asks the holders to check the version of `record`, if receipts may wait for it.
fn announce_version(context: &mut Context, record: &SealRecord) {
    let (volume_id, version) = (record.volume_id, record.to_version());
    let is_standby = |volume: &&Volume| volume.standby_replicas.iter().any(|it| it.operator_id == context.operator_id);
    let volume = find_awaited_volume(context, volume_id).or(context.tip().get_volume(volume_id).filter(is_standby));
    for holder_id in volume.map(Volume::holder_ids).into_iter().flatten() {
        if holder_id != context.operator_id {
            context.push_action(Action::AnnounceVersion { volume_id, holder_id, version });
        }
    }
}

impl SealBatcher {
    pub fn push_record(&mut self, context: &mut Context, new_record: NewRecord) {
        let NewRecord { record, completes_append, is_repeat } = new_record;
        let is_same = |it: &SealRecord| (it.volume_id, it.to_version()) == (record.volume_id, record.to_version());
        if is_repeat && self.resubmit_batch(context, |body| body.records.iter().any(is_same)) {
            return;
        }
        announce_version(context, &record);
        let (records, volume) =
            (self.records.entry(record.volume_id).or_default(), context.tip().get_volume(record.volume_id));
        let is_awaited = |earlier: &SealRecord| {
            earlier.sealed_chunk_count < record.sealed_chunk_count
                && volume.is_some_and(|it| it.appends.iter().any(|append| append.prefix == earlier.prefix))
        };
        records.retain(|earlier| context.view.finalized.state.rules().has_preseals && is_awaited(earlier));
        records.truncate(MAX_VOLUME_RECORDS - 1);
        records.push(record);
        self.is_urgent |= completes_append && starts_confirmation(context, record.volume_id, record.sealed_chunk_count);
    }

    pub fn push_attestation(&mut self, context: &mut Context, attestation: Attestation) {
        if !self.resubmit_batch(context, |body| body.attestations.contains(&attestation)) {
            self.attestations.insert(attestation);
        }
    }

    /// Submits a pending batch again that satisfies `predicate` and still applies. Returns whether there is one.
    ///
    /// That costs nothing if the engine has it, whereas every node would verify and relay a newly signed batch.
    fn resubmit_batch(&self, context: &mut Context, predicate: impl Fn(&SealBatch) -> bool) -> bool {
        let is_usable = |batch: &&VerifiedBatch| {
            matches!(batch.batch(), Batch::Seals(signed) if predicate(&signed.body))
                && context.tip().check_batch(batch).is_ok()
        };
        let batch = self.pending_batches.iter().map(|pending| &pending.batch).rfind(is_usable);
        batch.map(|batch| context.push_action(Action::SubmitBatch(batch.clone()))).is_some()
    }

    /// Forgets the batches that the best chain includes. After a reorg, the engine offers them to blocks again.
    pub fn handle_tip(&mut self, context: &Context) {
        self.pending_batches.retain(|pending| {
            let mut blocks =
                context.view.recent_blocks.iter().rev().take_while(|it| it.header().height > pending.final_height);
            !context.tip().has_challenge_expired(pending.final_height)
                && !blocks.any(|block| block.block.batch_hashes.contains(&pending.batch.hash()))
        });
    }

    pub fn advance(&mut self, context: &mut Context, sealing: &Sealing) {
        if self.records.is_empty() && self.attestations.is_empty() {
            return;
        }
        let slot_start_ms =
            self.submission_ms.map_or(0, |time_ms| time_ms.saturating_add(self.compute_slot_ms(context)));
        if !context.is_due(slot_start_ms) {
            return;
        }
        let due_ms = *self.due_ms.get_or_insert(context.now_ms);
        let expects_urgent_record =
            |volume_id| !self.records.contains_key(&volume_id) && starts_confirmation(context, volume_id, u64::MAX);
        let is_grouping = sealing.list_new_upload_volumes().any(expects_urgent_record);
        let grouping_ms = if is_grouping { get_sealing_window_ms(context.tip()) / GROUPING_DIVISOR } else { 0 };
        if context.is_due(due_ms.saturating_add(grouping_ms)) {
            self.submit_batches(context);
        }
    }

    /// Computes the shortest slot among those of the waiting records and attestations.
    fn compute_slot_ms(&self, context: &Context) -> u64 {
        let tip = context.tip();
        let attested_ids = self.attestations.iter().map(|attestation| (attestation.volume_id, !self.was_urgent));
        let compute_volume_slot_ms = |(volume_id, has_short_slots): (VolumeId, bool)| {
            let is_bulk = tip.is_bulk_volume(volume_id);
            let is_short = self.is_urgent || has_short_slots && !is_bulk;
            let (min_count, max_count) = if is_bulk { 0..=u64::MAX } else { SLOT_VOLUME_COUNTS }.into_inner();
            let volume_count = (tip.count_required_volumes(is_bulk) as u64).clamp(min_count, max_count);
            volume_count.saturating_mul(if is_short { SHORT_SLOT_MS } else { LONG_SLOT_MS })
        };
        let slot_ms = self.records.keys().map(|id| (*id, false)).chain(attested_ids).map(compute_volume_slot_ms).min();
        let slot_ms = slot_ms.unwrap_or(0).min(context.time_unit_ms() / MIN_BATCHES_PER_TIME_UNIT);
        if self.is_urgent { slot_ms } else { slot_ms.max(compute_overload_spacing_ms(context)) }
    }

    fn submit_batches(&mut self, context: &mut Context) {
        (self.was_urgent, self.due_ms, self.submission_ms) =
            (std::mem::take(&mut self.is_urgent), None, Some(context.now_ms));
        let final_height = context.view.finalized.block.height;
        while !(self.records.is_empty() && self.attestations.is_empty()) {
            let runs = std::iter::from_fn(|| self.records.pop_first()).take(MAX_BATCH_RECORDS / MAX_VOLUME_RECORDS);
            let attestations = std::iter::from_fn(|| self.attestations.pop_first()).take(MAX_BATCH_RECORDS);
            let batch = sign_seal_batch(context, runs.flat_map(|(_, run)| run).collect(), attestations.collect());
            context.push_action(Action::SubmitBatch(batch.clone()));
            self.pending_batches.push_back(PendingBatch { batch, final_height });
        }
        self.pending_batches.drain(..self.pending_batches.len().saturating_sub(MAX_PENDING_BATCHES));
    }
}
