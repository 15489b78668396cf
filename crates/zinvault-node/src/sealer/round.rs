//! The seal records and the upload ticket that the operator signs on top of one tip and challenge.
//!
//! A round signs at most one record per volume, because two records that replace the same root exclude each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use zinvault_consensus::{ChainView, LocalTicket};
use zinvault_holder::sealing::build_seal_record;
use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS, VerifiedBatch};
use zinvault_ledger::block::{TicketKind, TicketProof};
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::{SealBatch, SealRecord, Signable};
use zinvault_seal::Hash;
use zinvault_wire::time::get_current_time_ms;

use super::Sealer;
use super::copy_job::Progress;

pub(super) struct Round {
    pub view: Arc<ChainView>,
    /// Until this time a copy that is still growing is not recorded, so that its one record covers the most.
    partial_record_time: Instant,
    records: BTreeMap<VolumeId, SealRecord>,
    best_leaf: Option<Hash>,
}

impl Round {
    pub fn new(sealer: &Sealer, view: Arc<ChainView>) -> Self {
        let window = sealer.get_sealing_window();
        // The cap limits the effect of clock skew.
        let tip_age = Duration::from_millis(get_current_time_ms().saturating_sub(view.tip.state.timestamp_ms()));
        let partial_record_time = Instant::now() + window * 5 / 6 - tip_age.min(window / 3);
        Self { view, partial_record_time, records: BTreeMap::new(), best_leaf: None }
    }

    pub fn is_current(&self, view: &ChainView) -> bool {
        (self.view.tip.block.hash, self.view.challenge) == (view.tip.block.hash, view.challenge)
    }

    /// If `copies` allow new records, submits a batch with all records of the round, and a better ticket if there is one.
    pub fn sign_records<'a>(&mut self, sealer: &Arc<Sealer>, copies: impl Iterator<Item = &'a Progress>) {
        let state = &self.view.tip.state;
        let allows_partial_records = Instant::now() >= self.partial_record_time;
        let previous_record_count = self.records.len();
        let mut winner = None;
        for Progress { version, ticket } in copies {
            let Some(volume) = state.get_volume(version.volume_id()) else { continue };
            let is_ready = allows_partial_records || version.chunk_count() >= volume.prefix.chunk_count;
            if !is_ready || self.records.contains_key(&volume.id) || self.records.len() == MAX_BATCH_RECORDS {
                continue;
            }
            let has_deals = |prefix: &_| version.deals().starts_with(prefix);
            let record =
                build_seal_record(volume, &sealer.operator_id, version.root(), version.chunk_count(), has_deals);
            let Some(record) = record else { continue };
            sealer.mark_active(volume.id, state.height());
            self.records.insert(volume.id, record);
            if let Some(ticket) = ticket.filter(|ticket| ticket.challenge == self.view.challenge)
                && self.best_leaf.is_none_or(|best_leaf| ticket.leaf < best_leaf)
            {
                self.best_leaf = Some(ticket.leaf);
                winner = Some((version.clone(), volume.prefix.deal_count, ticket.position));
            }
        }
        if self.records.len() == previous_record_count {
            return;
        }

        let context = sealer.context.clone();
        let records = self.records.values().copied().collect();
        let body = SealBatch { operator_id: sealer.operator_id, challenge: state.latest_challenge(), records };
        let batch = VerifiedBatch::assume_verified(Batch::Seals(body.sign(state.network_id(), &context.keyring)));
        context.chain.queue_batch(batch.clone());

        let Some((version, deal_count, position)) = winner else { return };
        let (parent_hash, challenge, volume_id) = (self.view.tip.block.hash, self.view.challenge, version.volume_id());
        tokio::task::spawn_blocking(move || match version.build_chunk_proofs(deal_count, &[position]) {
            Ok(mut proofs) => {
                let proof = TicketProof { kind: TicketKind::Upload, volume_id, proof: proofs.remove(0) };
                context.chain.submit_ticket(LocalTicket { parent_hash, challenge, proof, seal_batch: Some(batch) });
            }
            Err(error) => tracing::warn!(%error, volume_id, position, "cannot prove an upload ticket"),
        });
    }
}
