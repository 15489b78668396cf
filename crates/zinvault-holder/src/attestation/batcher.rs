//! Decides when an operator's seal records and attestations leave, in about one batch a block.
//!
//! A receipt's k blocks count from the block of its last seal record, so a holder's record of an upload waits for no
//! check. Attestations and standbys' records only have to be final when those blocks have passed. They join the next
//! such batch, or else leave at a bounded rate.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::attestation::Attestation;
use zinvault_ledger::batch::MAX_BATCH_RECORDS;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::SealRecord;
use zinvault_ledger::volume::Volume;

use crate::Action;
use crate::context::Context;
use crate::sealing::{Sealing, get_sealing_window_ms, sign_seal_batch};

/// A batch without a holder's record of an upload follows the previous batch by at least this fraction of the time unit.
const SPACING_DIVISOR: u64 = 10;
/// A batch that is due waits at most this fraction of the sealing window for the uploads of other volumes.
const GROUPING_DIVISOR: u64 = 2;

#[derive(Default)]
pub(crate) struct SealBatcher {
    /// The last record of each volume.
    records: BTreeMap<VolumeId, SealRecord>,
    attestations: BTreeSet<Attestation>,
    /// When the next batch is due. `None` while it would be empty.
    due_ms: Option<u64>,
    spacing_end_ms: u64,
}

/// Finds the volume if the operator is one of its holders and receipts wait for it.
fn find_awaited_volume(context: &Context, volume_id: VolumeId) -> Option<&Volume> {
    let volume = context.tip().get_volume(volume_id);
    volume.filter(|volume| volume.has_waiting_receipts() && volume.holder_ids().contains(&context.operator_id))
}

impl SealBatcher {
    pub fn push_record(&mut self, context: &Context, record: SealRecord, completes_append: bool) {
        let completes_upload = completes_append && find_awaited_volume(context, record.volume_id).is_some();
        self.records.insert(record.volume_id, record);
        self.schedule_batch(context, if completes_upload { 0 } else { self.spacing_end_ms });
    }

    pub fn push_attestation(&mut self, context: &Context, attestation: Attestation) {
        self.attestations.insert(attestation);
        self.schedule_batch(context, self.spacing_end_ms);
    }

    fn schedule_batch(&mut self, context: &Context, time_ms: u64) {
        self.due_ms = Some(time_ms.max(context.now_ms).min(self.due_ms.unwrap_or(u64::MAX)));
    }

    pub fn advance(&mut self, context: &mut Context, sealing: &Sealing) {
        let Some(due_ms) = self.due_ms else { return };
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
        (self.due_ms, self.spacing_end_ms) = (None, context.add_delay(context.time_unit_ms() / SPACING_DIVISOR));
        while !(self.records.is_empty() && self.attestations.is_empty()) {
            let records = std::iter::from_fn(|| self.records.pop_first()).map(|(_, record)| record);
            let attestations = std::iter::from_fn(|| self.attestations.pop_first()).take(MAX_BATCH_RECORDS);
            let batch = sign_seal_batch(context, records.take(MAX_BATCH_RECORDS).collect(), attestations.collect());
            context.push_action(Action::SubmitBatch(batch));
        }
    }
}
