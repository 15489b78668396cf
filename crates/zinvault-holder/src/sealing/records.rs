//! The seal records and the upload ticket that the operator signs in one round.
//!
//! A round signs at most one record per volume, because two records that replace the same root exclude each other.
//! Only the record that completes an upload may follow a shorter one.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_consensus::LocalTicket;
use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS, VerifiedBatch};
use zinvault_ledger::block::{TicketKind, TicketProof};
use zinvault_ledger::chunk_proof::{ChunkProof, ReplicaVersion};
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::records::{SealBatch, SealRecord};
use zinvault_ledger::volume::Volume;
use zinvault_seal::Hash;

use super::scheduler::Scheduler;
use super::{build_seal_record, get_sealing_window_ms};
use crate::Action;
use crate::context::Context;

/// The time units between the records of unfinished repairs. In a mass failure every operator sends those, and they
/// only tell spare replacements who is ahead.
const REPAIR_PROGRESS_UNITS: u64 = 3;
/// The same while the operator decodes a volume. Other replacements duplicate that work until they see its progress.
const DECODING_PROGRESS_UNITS: u64 = 1;

/// The lowest leaf hash among the tickets that a version contains.
#[derive(Debug, Clone, Copy)]
pub struct UploadTicket {
    pub challenge: Hash,
    pub leaf: Hash,
    pub position: u64,
}

/// A durable version of one of the operator's replicas.
#[derive(Clone)]
pub struct SealedVersion {
    pub volume_id: VolumeId,
    pub replica_root: Hash,
    pub chunk_count: u64,
    /// Tells, without I/O, whether the version's deal entries start with a prefix.
    pub has_deals: Arc<dyn Fn(&VolumePrefix) -> bool + Send + Sync>,
    pub ticket: Option<UploadTicket>,
}

impl std::fmt::Debug for SealedVersion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} chunks of volume {} under root {}", self.chunk_count, self.volume_id, self.replica_root)
    }
}

/// The best upload ticket of a round so far.
#[derive(Debug, Clone)]
pub struct TicketOffer {
    pub view: Arc<ChainView>,
    /// The record of the version that contains the ticket.
    pub record: SealRecord,
    /// The length of the prefix to which the ticket's deal proof must lead.
    pub deal_count: u32,
    pub position: u64,
    seal_batch: VerifiedBatch,
}

impl TicketOffer {
    /// Completes the ticket with the `proof` of its chunk.
    pub fn into_ticket(self, proof: ChunkProof) -> LocalTicket {
        let proof = TicketProof { kind: TicketKind::Upload, volume_id: self.record.volume_id, proof };
        let (parent_hash, challenge) = (self.view.tip.block.hash, self.view.challenge);
        LocalTicket { parent_hash, challenge, proof, seal_batch: Some(self.seal_batch) }
    }
}

/// Returns whether a record for the volume may name the challenge of the last final block, which no reorg removes.
///
/// The ledger refuses a record that is older than the assignment of its copy, or than the loss of it.
fn accepts_final_challenge(view: &ChainView, operator_id: &OperatorId, volume_id: VolumeId) -> bool {
    let Some(volume) = view.tip.state.get_volume(volume_id) else { return true };
    let min_height = match volume.find_replica(operator_id) {
        Some(replica) if replica.version.sealed_chunk_count == 0 => replica.assigned_height.max(replica.seal_height),
        Some(replica) => replica.assigned_height,
        None => volume.find_standby(operator_id).map_or(0, |standby| standby.assigned_height),
    };
    view.tip.state.find_challenge_height(&view.finalized.state.latest_challenge()) >= Some(min_height)
}

/// Signs a batch that stays valid across reorgs, unless one of `records` needs the tip's challenge.
pub(crate) fn sign_seal_batch(
    context: &Context,
    records: Vec<SealRecord>,
    attestations: Vec<Attestation>,
) -> VerifiedBatch {
    let Context { view, operator_id, .. } = context;
    let is_final = records.iter().all(|record| accepts_final_challenge(view, operator_id, record.volume_id));
    let challenge = if is_final { &view.finalized } else { &view.tip }.state.latest_challenge();
    let body = SealBatch { operator_id: *operator_id, challenge, records, attestations };
    context.signer.trust_batch(Batch::Seals(context.sign_record(body)))
}

/// A record that waits for a batch.
pub(crate) struct NewRecord {
    pub record: SealRecord,
    /// Whether it completes the deals of a block.
    pub completes_append: bool,
    /// Whether its version has been submitted before.
    pub is_repeat: bool,
}

#[derive(Default)]
pub(super) struct SealRecords {
    /// The records of this round.
    records: BTreeMap<VolumeId, SealRecord>,
    /// The records for the batcher.
    pub unbatched_records: Vec<NewRecord>,
    best_leaf: Option<Hash>,
    /// The records that the engine is probably still gossiping, each with the time at which it is submitted again.
    submitted_records: BTreeMap<VolumeId, (SealRecord, u64)>,
    /// Until this time a version that is still growing is not recorded, so that its one record covers the most.
    partial_record_ms: u64,
    /// When the progress of unfinished repairs was last recorded.
    last_progress_ms: Option<u64>,
    /// When the versions may next allow a record.
    search_ms: Option<u64>,
}

impl SealRecords {
    pub fn start_round(&mut self, context: &Context, previous_view: &ChainView) {
        let window_ms = get_sealing_window_ms(context.tip());
        // The cap limits the effect of clock skew.
        let tip_age_ms = context.get_unix_ms().saturating_sub(context.tip().timestamp_ms()).min(window_ms / 3);
        self.partial_record_ms = context.add_delay((window_ms / 6).saturating_mul(5).saturating_sub(tip_age_ms));
        self.records.clear();
        (self.best_leaf, self.search_ms) = (None, Some(0));
        let previous_tip = previous_view.tip.block;
        let is_extension =
            context.view.find_recent_block(previous_tip.height).is_some_and(|block| block.hash == previous_tip.hash);
        self.submitted_records.retain(|&volume_id, (record, resubmit_ms)| {
            let is_valid = is_extension || accepts_final_challenge(previous_view, &context.operator_id, volume_id);
            let is_missing = |it: ReplicaVersion| it.sealed_chunk_count < record.sealed_chunk_count;
            let volume = context.tip().get_volume(volume_id);
            let recorded = volume.and_then(|volume| volume.find_recorded_version(&context.operator_id));
            is_valid && (context.now_ms < *resubmit_ms || recorded.is_some_and(is_missing))
        });
    }

    pub fn handle_new_version(&mut self) {
        self.search_ms = Some(0);
    }

    /// Submits the new records that `versions` allow.
    pub fn advance<'a>(
        &mut self,
        context: &mut Context,
        versions: impl Iterator<Item = &'a SealedVersion>,
        scheduler: &Scheduler,
    ) {
        if self.search_ms.take_if(|time_ms| context.is_due(*time_ms)).is_none() {
            return;
        }
        let free_count = MAX_BATCH_RECORDS.saturating_sub(self.records.len());
        let unit_count = scheduler.find_decoding_volume_id().map_or(REPAIR_PROGRESS_UNITS, |_| DECODING_PROGRESS_UNITS);
        let interval_ms = context.time_unit_ms().saturating_mul(unit_count);
        let progress_due_ms = self.last_progress_ms.map_or(0, |time_ms| time_ms.saturating_add(interval_ms));
        let new_records: Vec<_> = versions
            .filter_map(|it| Some((self.build_record(context, it, progress_due_ms)?, it.ticket)))
            .take(free_count)
            .collect();
        self.submit_records(context, new_records);
    }

    /// Builds the record of `version` if it is due, and otherwise schedules a search for the time when it is.
    fn build_record(
        &mut self,
        context: &mut Context,
        version: &SealedVersion,
        progress_due_ms: u64,
    ) -> Option<SealRecord> {
        let volume =
            context.tip().get_volume(version.volume_id).filter(|it| !context.unrecordable_ids.contains(&it.id))?;
        let SealedVersion { replica_root, chunk_count, has_deals, .. } = version;
        let record = build_seal_record(volume, &context.operator_id, *replica_root, *chunk_count, has_deals.as_ref())?;
        let is_standby = volume.find_replica(&context.operator_id).is_none();
        let is_upload = is_standby || volume.is_upload_record(&context.operator_id, *chunk_count);
        let completes_upload = is_upload && self.completes_append(volume, &context.operator_id, *chunk_count);
        if self
            .records
            .get(&volume.id)
            .is_some_and(|signed| !completes_upload || signed.sealed_chunk_count == *chunk_count)
        {
            return None;
        }
        let is_same = |other: &SealRecord| *other == record || is_upload && other.to_version() == record.to_version();
        let has_ticket = version.ticket.is_some_and(|ticket| ticket.challenge == context.view.challenge);
        let due_ms = match self.submitted_records.get(&volume.id) {
            Some((submitted, resubmit_ms)) if is_same(submitted) && !has_ticket => *resubmit_ms,
            _ if completes_upload || *chunk_count >= volume.prefix.chunk_count => 0,
            _ if *chunk_count >= volume.saved_prefix.chunk_count => self.partial_record_ms,
            _ => self.partial_record_ms.max(progress_due_ms),
        };
        let is_due = context.is_due(due_ms);
        if !is_due {
            self.search_ms = Some(self.search_ms.map_or(due_ms, |search_ms| search_ms.min(due_ms)));
        }
        is_due.then_some(record)
    }

    /// Returns whether `chunk_count` chunks end with a block's deals, or cover some that no earlier record does.
    fn completes_append(&self, volume: &Volume, operator_id: &OperatorId, chunk_count: u64) -> bool {
        let submitted = self.submitted_records.get(&volume.id).map(|(record, _)| record.to_version());
        let versions = submitted.into_iter().chain(volume.find_recorded_version(operator_id));
        let previous_count = versions.map(|version| version.sealed_chunk_count).max().unwrap_or(0);
        let new_ends = previous_count.saturating_add(1).min(chunk_count)..=chunk_count;
        let mut prefixes = volume.appends.iter().map(|append| &append.prefix).chain([&volume.prefix]);
        prefixes.any(|prefix| new_ends.contains(&prefix.chunk_count))
    }

    /// Hands on `new_records`. A better ticket is offered at once, with a batch of all records of the round.
    fn submit_records(&mut self, context: &mut Context, new_records: Vec<(SealRecord, Option<UploadTicket>)>) {
        let view = context.view.clone();
        let repeat_ms = context.add_delay(context.get_resubmit_delay_ms());
        let mut winner = None;
        for (record, ticket) in new_records {
            let Some(volume) = view.tip.state.get_volume(record.volume_id) else { continue };
            context.push_action(Action::RetainVersions { volume_id: volume.id, tip_height: view.tip.block.height });
            self.records.insert(volume.id, record);
            let completes_append = self.completes_append(volume, &context.operator_id, record.sealed_chunk_count);
            let previous = self.submitted_records.insert(volume.id, (record, repeat_ms));
            let is_repeat = previous.is_some_and(|(previous, _)| previous.to_version() == record.to_version());
            self.unbatched_records.push(NewRecord { record, completes_append, is_repeat });
            if record.sealed_chunk_count < volume.saved_prefix.chunk_count {
                self.last_progress_ms = Some(context.now_ms);
            }
            if let Some(ticket) = ticket.filter(|ticket| ticket.challenge == view.challenge)
                && self.best_leaf.is_none_or(|best_leaf| ticket.leaf < best_leaf)
            {
                self.best_leaf = Some(ticket.leaf);
                winner = Some((record, view.tip.state.get_upload_target(volume).deal_count, ticket.position));
            }
        }
        if let Some((record, deal_count, position)) = winner {
            let seal_batch = sign_seal_batch(context, self.records.values().copied().collect(), Vec::new());
            context.push_action(Action::OfferTicket(TicketOffer { view, record, deal_count, position, seal_batch }));
        }
    }
}
