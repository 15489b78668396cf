//! Joins an operator's seal records and attestations for the uploads of one block into one batch.
//!
//! Every node receives and verifies every batch. A receipt needs both kinds of record, so waiting for the later one
//! delays nothing.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::records::{SealBatch, SealRecord};
use zinvault_ledger::volume::{Replica, Volume};

use super::Attester;
use crate::Action;
use crate::context::Context;

/// A batch waits at most this fraction of the time unit, so one slow co-holder delays other volumes little.
const MAX_WAIT_DIVISOR: u64 = 10;

#[derive(Default)]
pub(crate) struct SealBatcher {
    records: BTreeMap<VolumeId, SealRecord>,
    attestations: BTreeSet<Attestation>,
    /// The lowest block whose uploads the batch completes. It waits for the other uploads of that block.
    awaited_height: Option<Height>,
    deadline_ms: Option<u64>,
    /// The operator's volumes with unsaved deals, each with the length of its last record that was passed here.
    sealed_counts: BTreeMap<VolumeId, u64>,
}

impl SealBatcher {
    pub fn handle_tip(&mut self, context: &Context, changed_ids: &BTreeSet<VolumeId>) {
        for &volume_id in changed_ids {
            let volume = context.tip().get_volume(volume_id);
            if volume.is_some_and(|it| it.has_waiting_receipts() && it.holder_ids().contains(&context.operator_id)) {
                self.sealed_counts.entry(volume_id).or_default();
            } else {
                self.sealed_counts.remove(&volume_id);
            }
        }
    }

    /// Queues `record`, and asks the co-holders to check it if receipts wait for it.
    pub fn push_record(&mut self, context: &mut Context, record: SealRecord) {
        let (volume_id, version) = (record.volume_id, record.to_version());
        if self.records.contains_key(&volume_id) {
            self.submit_batches(context);
        }
        if let Some((sealed_count, volume)) =
            self.sealed_counts.get_mut(&volume_id).zip(context.tip().get_volume(volume_id))
        {
            *sealed_count = record.sealed_chunk_count;
            let own_id = context.operator_id;
            for holder_id in volume.holder_ids().into_iter().filter(|holder_id| *holder_id != own_id) {
                context.push_action(Action::AnnounceVersion { volume_id, holder_id, version });
            }
        }
        self.records.insert(volume_id, record);
        self.start_waiting(context, volume_id, &version);
    }

    pub fn push_attestation(&mut self, context: &Context, attestation: Attestation, version: &ReplicaVersion) {
        self.attestations.insert(attestation);
        self.start_waiting(context, attestation.volume_id, version);
    }

    fn start_waiting(&mut self, context: &Context, volume_id: VolumeId, version: &ReplicaVersion) {
        self.deadline_ms.get_or_insert(context.add_delay(context.time_unit_ms() / MAX_WAIT_DIVISOR));
        let mut appends = context.tip().get_volume(volume_id).into_iter().flat_map(|volume| &volume.appends);
        let completed = appends.find(|append| append.prefix.chunk_count == version.sealed_chunk_count);
        self.awaited_height = completed.map(|append| append.height).into_iter().chain(self.awaited_height).min();
    }

    pub fn advance(&mut self, context: &mut Context, attester: &Attester) {
        if self
            .deadline_ms
            .is_some_and(|deadline_ms| self.is_complete(context, attester) || context.is_due(deadline_ms))
        {
            self.submit_batches(context);
        }
    }

    fn is_complete(&self, context: &Context, attester: &Attester) -> bool {
        let is_volume_complete = |volume: &Volume, sealed_count: u64| {
            let awaited = volume.appends.iter().rfind(|append| Some(append.height) == self.awaited_height);
            let end_chunk = awaited.map_or(0, |append| append.prefix.chunk_count);
            let is_covered = |holder: &Replica| match holder.operator_id {
                _ if holder.attested_chunk_count() >= end_chunk => true,
                own_id if own_id == context.operator_id => sealed_count >= end_chunk,
                holder_id => attester.has_checked((volume.id, holder_id), end_chunk),
            };
            volume.holders().iter().all(is_covered)
        };
        (self.sealed_counts.iter())
            .all(|(id, count)| context.tip().get_volume(*id).is_none_or(|volume| is_volume_complete(volume, *count)))
    }

    fn submit_batches(&mut self, context: &mut Context) {
        (self.awaited_height, self.deadline_ms) = (None, None);
        while !(self.records.is_empty() && self.attestations.is_empty()) {
            let records = std::iter::from_fn(|| self.records.pop_first()).map(|(_, record)| record);
            let body = SealBatch {
                operator_id: context.operator_id,
                challenge: context.tip().latest_challenge(),
                records: records.take(MAX_BATCH_RECORDS).collect(),
                attestations: std::iter::from_fn(|| self.attestations.pop_first()).take(MAX_BATCH_RECORDS).collect(),
            };
            context
                .push_action(Action::SubmitBatch(context.signer.trust_batch(Batch::Seals(context.sign_record(body)))));
        }
    }
}
