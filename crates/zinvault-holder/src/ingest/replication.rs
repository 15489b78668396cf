//! The entry holder's side of an acknowledgement.
//!
//! A volume's small uploads form groups, which share requests, `fdatasync` calls, signatures and one gossip message. A
//! group is offered to both co-holders while the entry holder stages its own files.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_ledger::state::State;
use zinvault_seal::Hash;
use zinvault_wire::{ErrorCode, RetryScope, VolumeRateLimiter, WireError};

use super::late_volumes::compute_allowance_ms;
use super::volume_selection::{get_writable_volume, list_co_holders};
use super::{
    CoHolder, DealOffer, Ingest, IngestAction, IngestEvent, MAX_OFFERED_DEALS, OfferId, OfferRefusal, UploadId,
};
use crate::Action;
use crate::batching::compute_batch_interval_ms;
use crate::context::Context;
use crate::outbox::RecordOutbox;

/// The most file bytes in one request to a co-holder.
const MAX_GROUP_BYTES: u64 = 7 << 20;
/// A volume takes no uploads while an offer has been unanswered for this long plus two block intervals, or plus
/// [`ROUND_TRIP_LINK_DELAYS`] if that is longer.
const MAX_ANSWER_DELAY_MS: u64 = 1_000;
/// The round trip of a slow link, as a multiple of the median one-way delay.
const ROUND_TRIP_LINK_DELAYS: u64 = 4;
/// A node whose inputs wait lengthens its batch interval by this multiple of their delay, so that it causes less work.
const QUEUE_DELAY_FACTOR: u64 = 2;
/// At this delay it takes no uploads.
const MAX_QUEUE_DELAY_MS: u64 = 500;
/// All bulk volumes together aim at this rate of batches with small files, since every node verifies each batch.
const BULK_BATCHES_PER_SECOND: u64 = 16;
/// Bounds the latency that this adds.
const MIN_BULK_BATCHES_PER_TIME_UNIT: u64 = 10;

/// Uploads that have been offered to the co-holders of one volume.
struct Group {
    upload_ids: Vec<UploadId>,
    offer: Arc<DealOffer>,
    start_ms: u64,
    /// When the co-holders should have the bytes.
    arrival_ms: u64,
    is_streamed: bool,
    is_staged: bool,
    presealed_root: Option<Hash>,
    unanswered: Vec<CoHolder>,
    acknowledgements: Vec<Acknowledgement>,
}

/// The uploads that wait for one volume's next group.
#[derive(Default)]
struct VolumeQueue {
    uploads: Vec<(UploadId, KeyedDeal)>,
    byte_count: u64,
    /// When the next group that is not full may start. An upload that finds the volume idle does not wait.
    next_group_ms: u64,
    rate_limiter: VolumeRateLimiter,
    /// Until then the volume takes no uploads, because a co-holder has been busy.
    pause_end_ms: u64,
}

#[derive(Default)]
pub(super) struct Replications {
    queues: BTreeMap<VolumeId, VolumeQueue>,
    group_count: u64,
    groups: BTreeMap<u64, Group>,
}

impl Replications {
    /// Lists the unanswered offers of small files: the volume, the co-holder, and when the bytes should have arrived.
    fn list_owed_offers(&self) -> impl Iterator<Item = (VolumeId, OperatorId, u64)> {
        self.groups.values().filter(|group| !group.is_streamed).flat_map(|group| {
            group.unanswered.iter().map(|co_holder| (group.offer.volume_id, co_holder.id, group.arrival_ms))
        })
    }

    /// Counts a small file against the volume's rate limit, unless that is reached or a holder is behind.
    pub fn admit_file(&mut self, context: &Context, volume_id: VolumeId, size: u64) -> Result<(), WireError> {
        let (now_ms, interval_ms) = (context.now_ms, context.tip().pace().round_trip_ms);
        if let queue_delay_ms @ MAX_QUEUE_DELAY_MS.. = context.view.queue_delay_ms {
            let message = format!("the node is {queue_delay_ms} ms behind with blocks and batches");
            return Err(WireError::new_busy(RetryScope::Network, queue_delay_ms, message));
        }
        let oldest = self.groups.values().find(|group| group.offer.volume_id == volume_id && !group.is_streamed);
        let delay_ms = oldest.map_or(0, |group| now_ms.saturating_sub(group.start_ms));
        let round_trip_ms = context.tip().pace().link_delay_ms.saturating_mul(ROUND_TRIP_LINK_DELAYS);
        if delay_ms > interval_ms.saturating_mul(2).max(round_trip_ms).saturating_add(MAX_ANSWER_DELAY_MS) {
            let message = format!("a batch of volume {volume_id} has waited {delay_ms} ms for its acknowledgements");
            return Err(WireError::new_busy(RetryScope::Volume, interval_ms, message));
        }
        let VolumeQueue { rate_limiter, pause_end_ms, .. } = self.queues.entry(volume_id).or_default();
        if let wait_ms @ 1.. = pause_end_ms.saturating_sub(now_ms) {
            return Err(WireError::new_busy(
                RetryScope::Holder,
                wait_ms,
                format!("a holder of volume {volume_id} is busy"),
            ));
        }
        // Only the backlog of its sealers limits a bulk volume.
        if context.tip().is_bulk_volume(volume_id) {
            return Ok(());
        }
        if let wait_ms @ 1.. = rate_limiter.get_ready_ms().saturating_sub(now_ms) {
            let message = format!("volume {volume_id} is at its rate limit");
            return Err(WireError::new_busy(RetryScope::Volume, wait_ms.max(interval_ms), message));
        }
        rate_limiter.add_file(now_ms, size);
        Ok(())
    }
}

impl Ingest<'_> {
    pub(crate) fn handle_event(&mut self, event: IngestEvent) {
        match event {
            IngestEvent::UploadReceived { upload_id, deal, volume_id, is_streamed: true } => {
                self.start_group(volume_id, vec![(upload_id, deal)], true);
            }
            IngestEvent::UploadReceived { upload_id, deal, volume_id, is_streamed: false } => {
                let queue = self.state.replications.queues.entry(volume_id).or_default();
                if queue.uploads.len() >= MAX_OFFERED_DEALS.min(self.context.parameters().max_block_deals as usize)
                    || queue.byte_count.saturating_add(deal.deal.body_length()) > MAX_GROUP_BYTES
                {
                    self.start_queued_group(volume_id);
                }
                let queue = self.state.replications.queues.entry(volume_id).or_default();
                queue.uploads.push((upload_id, deal));
                queue.byte_count = queue.byte_count.saturating_add(deal.deal.body_length());
            }
            IngestEvent::HolderProbed { operator_id, result } => {
                self.state.co_holders.probes.handle_result(self.context, &operator_id, result);
            }
            IngestEvent::UploadsStaged { group_id, result } => {
                let Some(group) = self.state.replications.groups.remove(&group_id) else { return };
                match result {
                    Ok(presealed_root) => {
                        self.continue_group(group_id, Group { is_staged: true, presealed_root, ..group })
                    }
                    Err(error) => self.refuse_uploads(group.upload_ids, error),
                }
            }
            IngestEvent::OfferAnswered { offer_id, result } => self.handle_answer(offer_id, result),
        }
    }

    pub(crate) fn advance(&mut self, outbox: &mut RecordOutbox) {
        self.state.reservations.update_for_tip(self.context);
        self.state.co_holders.probes.set_owed_offers(self.state.replications.list_owed_offers());
        self.state.co_holders.advance(self.context, outbox);
        self.fail_offers_to_silent_holders();
        let (now_ms, mut due_ids) = (self.context.now_ms, Vec::new());
        self.state.replications.queues.retain(|&volume_id, queue| {
            let has_uploads = !queue.uploads.is_empty();
            due_ids.extend((has_uploads && self.context.is_due(queue.next_group_ms)).then_some(volume_id));
            has_uploads || now_ms < queue.next_group_ms.max(queue.pause_end_ms) || !queue.rate_limiter.is_idle(now_ms)
        });
        due_ids.into_iter().for_each(|volume_id| self.start_queued_group(volume_id));
    }

    /// The senders can then use another volume long before the offers time out.
    fn fail_offers_to_silent_holders(&mut self) {
        let mut failures = Vec::new();
        for (&group_id, group) in self.state.replications.groups.iter().filter(|(_, group)| !group.is_streamed) {
            let silent =
                group.unanswered.iter().find(|it| self.state.co_holders.probes.is_silent(self.context, &it.id));
            failures.extend(silent.map(|co_holder| (group_id, co_holder.id)));
        }
        for (group_id, co_holder_id) in failures {
            let Some(Group { upload_ids, offer, .. }) = self.state.replications.groups.remove(&group_id) else {
                continue;
            };
            let message = format!("holder {co_holder_id} of volume {} answers no probe", offer.volume_id);
            self.refuse_uploads(upload_ids, WireError::new(ErrorCode::NoWritableVolume, message));
        }
    }

    fn push_action(&mut self, action: IngestAction) {
        self.context.push_action(Action::Ingest(action));
    }

    fn start_queued_group(&mut self, volume_id: VolumeId) {
        let queue = self.state.replications.queues.entry(volume_id).or_default();
        queue.byte_count = 0;
        let lag_ms = self.context.view.queue_delay_ms.min(MAX_QUEUE_DELAY_MS).saturating_mul(QUEUE_DELAY_FACTOR);
        let interval_ms = match self.context.tip() {
            tip if tip.is_bulk_volume(volume_id) => compute_bulk_interval_ms(tip),
            tip => compute_batch_interval_ms(tip),
        };
        queue.next_group_ms = self.context.add_delay(interval_ms.saturating_add(lag_ms));
        let uploads = std::mem::take(&mut queue.uploads);
        self.start_group(volume_id, uploads, false);
    }

    fn start_group(&mut self, volume_id: VolumeId, uploads: Vec<(UploadId, KeyedDeal)>, is_streamed: bool) {
        let (upload_ids, deals): (Vec<_>, Vec<_>) = uploads.into_iter().unzip();
        let min_size = deals.iter().map(|keyed| keyed.deal.size).min().unwrap_or(0);
        let byte_count = deals.iter().map(|keyed| keyed.deal.size).fold(0, u64::saturating_add);
        let co_holders = match get_writable_volume(self.context, volume_id, min_size) {
            Ok(volume) => list_co_holders(self.context, volume),
            Err(error) => return self.refuse_uploads(upload_ids, error),
        };
        let group_id = self.state.replications.group_count;
        self.state.replications.group_count = group_id.wrapping_add(1);
        let offer = Arc::new(DealOffer { volume_id, tip_height: self.context.tip().height(), deals });
        let requests = co_holders.iter().map(|it| (OfferId { group_id, co_holder_id: it.id }, *it)).collect();
        if !is_streamed {
            self.push_action(IngestAction::StageUploads { group_id, volume_id, upload_ids: upload_ids.clone() });
        }
        self.push_action(IngestAction::SendOffer { offer: offer.clone(), upload_ids: upload_ids.clone(), requests });
        let group = Group {
            upload_ids,
            offer,
            start_ms: self.context.now_ms,
            arrival_ms: self.context.add_delay(compute_allowance_ms(byte_count)),
            is_streamed,
            is_staged: is_streamed,
            presealed_root: None,
            unanswered: co_holders,
            acknowledgements: Vec::new(),
        };
        self.continue_group(group_id, group);
    }

    fn handle_answer(&mut self, offer_id: OfferId, result: Result<Acknowledgement, OfferRefusal>) {
        let OfferId { group_id, co_holder_id } = offer_id;
        let Some(mut group) = self.state.replications.groups.remove(&group_id) else { return };
        let Some(co_holder) = group.unanswered.extract_if(.., |it| it.id == co_holder_id).next() else {
            return self.continue_group(group_id, group);
        };
        let DealOffer { volume_id, deals, .. } = &*group.offer;
        let OfferRefusal { is_busy, reason } = match result {
            Ok(acknowledgement) if !is_answer_of(&acknowledgement, &co_holder, &group.offer) => {
                OfferRefusal { is_busy: false, reason: "its acknowledgement is invalid".to_owned() }
            }
            Ok(acknowledgement) if (0..deals.len()).any(|index| acknowledgement.is_accepted(index)) => {
                self.state.co_holders.record_acknowledgement(&co_holder_id);
                group.acknowledgements.push(acknowledgement);
                return self.continue_group(group_id, group);
            }
            Ok(_) => OfferRefusal { is_busy: true, reason: "it accepts none of the deals".to_owned() },
            Err(refusal) => refusal,
        };
        let is_bulk = deals.iter().any(|keyed| self.context.parameters().is_bulk_file(keyed.deal.size));
        self.state.co_holders.record_refusal(self.context, co_holder_id, group.start_ms, is_bulk, is_busy);
        let message = format!("holder {co_holder_id} of volume {volume_id} did not acknowledge: {reason}");
        tracing::debug!("{message}");
        // A batch of one account may have been refused for that account's sake.
        if is_busy
            && deals
                .windows(2)
                .any(|pair| matches!(pair, [left, right] if left.deal.account_id != right.deal.account_id))
        {
            self.state.replications.queues.entry(*volume_id).or_default().pause_end_ms =
                self.context.add_delay(MAX_ANSWER_DELAY_MS);
        }
        let code = if is_busy { ErrorCode::Busy } else { ErrorCode::NoWritableVolume };
        self.refuse_uploads(group.upload_ids, WireError::new(code, message));
    }

    /// Once the files are staged and all co-holders have answered, accepts the uploads that they all acknowledge.
    fn continue_group(&mut self, group_id: u64, group: Group) {
        if !group.is_staged || !group.unanswered.is_empty() {
            self.state.replications.groups.insert(group_id, group);
            return;
        }
        let Group { upload_ids, offer, mut acknowledgements, presealed_root, .. } = group;
        let (mut deal_ids, mut accepted_ids, mut refused_ids) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (upload_id, keyed)) in upload_ids.into_iter().zip(&offer.deals).enumerate() {
            let is_accepted = acknowledgements.iter().all(|acknowledgement| acknowledgement.is_accepted(index));
            deal_ids.push(is_accepted.then(|| keyed.deal.compute_id()));
            if is_accepted { accepted_ids.push(upload_id) } else { refused_ids.push(upload_id) }
        }
        let volume_id = offer.volume_id;
        acknowledgements.insert(0, self.acknowledge_offer(&offer, &deal_ids, presealed_root));
        match acknowledgements.try_into() {
            Ok(acknowledgements) if !accepted_ids.is_empty() => {
                let batch = Batch::Deals(DealBatch { volume_id, deals: offer.deals.clone(), acknowledgements });
                let batch = self.context.signer.trust_batch(batch);
                self.push_action(IngestAction::AcceptUploads { batch, volume_id, upload_ids: accepted_ids });
            }
            _ => refused_ids.append(&mut accepted_ids),
        }
        if !refused_ids.is_empty() {
            let message = format!("a holder of volume {volume_id} is busy");
            self.refuse_uploads(refused_ids, WireError::new(ErrorCode::Busy, message));
        }
    }

    fn refuse_uploads(&mut self, upload_ids: Vec<UploadId>, error: WireError) {
        self.push_action(IngestAction::RefuseUploads { error, upload_ids });
    }
}

/// Computes the least time between two batches of a bulk volume that are not full.
fn compute_bulk_interval_ms(tip: &State) -> u64 {
    let interval_ms = (tip.count_required_volumes(true) as u64).saturating_mul(1000) / BULK_BATCHES_PER_SECOND;
    interval_ms.min(tip.parameters().time_unit_ms() / MIN_BULK_BATCHES_PER_TIME_UNIT)
}

fn is_answer_of(acknowledgement: &Acknowledgement, co_holder: &CoHolder, offer: &DealOffer) -> bool {
    acknowledgement.operator_id == co_holder.id
        && acknowledgement.signer.key == co_holder.keys.signing_key
        && acknowledgement.accepted_bitmap.len() == offer.deals.len().div_ceil(8)
}
