//! Decides when an operator's seal records and attestations leave, in about one batch a block.
//!
//! A receipt's k blocks count from the block of its last seal record, so a holder's record of an upload leaves at once.
//! Attestations and standbys' records only have to be final when those blocks have passed. They join the next such
//! batch, or else leave as soon as a block has the previous one. See `journal/prompt-records.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS, VerifiedBatch};
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::records::{SealBatch, SealRecord};
use zinvault_ledger::volume::Volume;

use crate::Action;
use crate::context::Context;
use crate::sealing::{NewRecord, Sealing, get_sealing_window_ms, sign_seal_batch};

/// A batch that no block includes delays the next one by at most this many block intervals.
const INCLUSION_INTERVAL_COUNT: u64 = 2;
/// A batch that is due waits at most this fraction of the sealing window for the uploads of other volumes.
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
    inclusion_timeout_ms: u64,
}

#[derive(Default)]
pub(crate) struct SealBatcher {
    /// The last record of each volume.
    records: BTreeMap<VolumeId, SealRecord>,
    attestations: BTreeSet<Attestation>,
    /// Since when the next batch has been due.
    due_ms: Option<u64>,
    /// A node whose inputs wait sends no batch before this time, unless it completes an upload.
    overload_end_ms: u64,
    /// Oldest first.
    pending_batches: VecDeque<PendingBatch>,
}

/// Finds the volume if the operator is one of its holders and receipts wait for it.
fn find_awaited_volume(context: &Context, volume_id: VolumeId) -> Option<&Volume> {
    let volume = context.tip().get_volume(volume_id);
    volume.filter(|volume| volume.has_waiting_receipts() && volume.holder_ids().contains(&context.operator_id))
}

impl SealBatcher {
    pub fn push_record(&mut self, context: &mut Context, new_record: NewRecord) {
        let NewRecord { record, completes_append, is_repeat } = new_record;
        let is_same = |it: &SealRecord| (it.volume_id, it.to_version()) == (record.volume_id, record.to_version());
        if is_repeat && self.resubmit_batch(context, |body| body.records.iter().any(is_same)) {
            return;
        }
        self.records.insert(record.volume_id, record);
        if completes_append && find_awaited_volume(context, record.volume_id).is_some() {
            self.due_ms.get_or_insert(context.now_ms);
        }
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
        let previous_end_ms = self.pending_batches.back().map_or(0, |pending| pending.inclusion_timeout_ms);
        if self.due_ms.is_none() && !context.is_due(previous_end_ms.max(self.overload_end_ms)) {
            return;
        }
        let due_ms = *self.due_ms.get_or_insert(context.now_ms);
        let expects_records = sealing.list_new_upload_volumes().any(|volume_id| !self.records.contains_key(&volume_id));
        let grouping_ms = if expects_records { get_sealing_window_ms(context.tip()) / GROUPING_DIVISOR } else { 0 };
        if context.is_due(due_ms.saturating_add(grouping_ms)) {
            self.announce_versions(context);
            self.submit_batches(context);
        }
    }

    /// Asks the co-holders to check the records for which receipts wait.
    fn announce_versions(&self, context: &mut Context) {
        for (&volume_id, record) in &self.records {
            let is_standby =
                |volume: &&Volume| volume.standby_replicas.iter().any(|it| it.operator_id == context.operator_id);
            let volume =
                find_awaited_volume(context, volume_id).or(context.tip().get_volume(volume_id).filter(is_standby));
            for holder_id in volume.map(Volume::holder_ids).into_iter().flatten() {
                if holder_id != context.operator_id {
                    context.push_action(Action::AnnounceVersion { volume_id, holder_id, version: record.to_version() });
                }
            }
        }
    }

    fn submit_batches(&mut self, context: &mut Context) {
        let overload_ms = context.view.queue_delay_ms.saturating_mul(QUEUE_DELAY_FACTOR).min(MAX_OVERLOAD_SPACING_MS);
        (self.due_ms, self.overload_end_ms) = (None, context.now_ms.saturating_add(overload_ms));
        let (final_height, interval_ms) = (context.view.finalized.block.height, context.tip().pace().round_trip_ms);
        let inclusion_timeout_ms = context.add_delay(interval_ms.saturating_mul(INCLUSION_INTERVAL_COUNT));
        while !(self.records.is_empty() && self.attestations.is_empty()) {
            let records = std::iter::from_fn(|| self.records.pop_first()).map(|(_, record)| record);
            let attestations = std::iter::from_fn(|| self.attestations.pop_first()).take(MAX_BATCH_RECORDS);
            let batch = sign_seal_batch(context, records.take(MAX_BATCH_RECORDS).collect(), attestations.collect());
            context.push_action(Action::SubmitBatch(batch.clone()));
            self.pending_batches.push_back(PendingBatch { batch, final_height, inclusion_timeout_ms });
        }
        self.pending_batches.drain(..self.pending_batches.len().saturating_sub(MAX_PENDING_BATCHES));
    }
}
