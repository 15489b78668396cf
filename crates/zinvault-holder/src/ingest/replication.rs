//! The entry holder's side of an acknowledgement.
//!
//! Small uploads form groups, which share requests, `fdatasync` calls, signatures and one gossip message. A group is
//! offered to the co-holders of one volume after another, while the entry holder stages its own files.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::batch::Batch;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_wire::{ErrorCode, WireError};

use super::volume_selection::{build_no_volume_error, is_bulk};
use super::{
    CoHolder, DealOffer, Ingest, IngestAction, IngestEvent, MAX_OFFERED_DEALS, MAX_SMALL_FILE_SIZE, OfferId,
    OfferRefusal, UploadId,
};
use crate::Action;
use crate::batching::compute_batch_interval_ms;
use crate::outbox::Outbox;

/// A group is sent early at this size.
const TARGET_GROUP_BYTES: u64 = 3 << 20;
/// After this many volumes the client tries another operator.
const MAX_VOLUME_ATTEMPTS: usize = 3;

/// The offer of a group to the co-holders of one volume.
struct Attempt {
    offer: Arc<DealOffer>,
    unanswered: Vec<CoHolder>,
    acknowledgements: Vec<Acknowledgement>,
}

struct Group {
    id: u64,
    uploads: Vec<(UploadId, KeyedDeal)>,
    is_staged: bool,
    tried_volume_ids: Vec<VolumeId>,
}

impl Group {
    fn list_upload_ids(&self) -> Vec<UploadId> {
        self.uploads.iter().map(|(upload_id, _)| *upload_id).collect()
    }
}

#[derive(Default)]
pub(super) struct Replications {
    queued_uploads: Vec<(UploadId, KeyedDeal)>,
    queued_bytes: u64,
    /// When the next group that is not full may start. An upload that finds the holder idle does not wait.
    next_group_ms: u64,
    group_count: u64,
    groups: BTreeMap<u64, (Group, Attempt)>,
}

impl Ingest<'_> {
    pub(crate) fn handle_event(&mut self, event: IngestEvent) {
        let replications = &mut self.state.replications;
        match event {
            IngestEvent::UploadReceived { upload_id, deal } if deal.deal.size > MAX_SMALL_FILE_SIZE => {
                self.start_group(vec![(upload_id, deal)], true);
            }
            IngestEvent::UploadReceived { upload_id, deal } => {
                replications.queued_uploads.push((upload_id, deal));
                replications.queued_bytes = replications.queued_bytes.saturating_add(deal.deal.size);
                if replications.queued_uploads.len() >= MAX_OFFERED_DEALS
                    || replications.queued_bytes >= TARGET_GROUP_BYTES
                {
                    self.start_queued_group();
                }
            }
            IngestEvent::UploadsStaged { group_id, result } => match (replications.groups.remove(&group_id), result) {
                (Some((group, attempt)), Ok(())) => self.continue_attempt(Group { is_staged: true, ..group }, attempt),
                (Some((group, _)), Err(error)) => self.refuse_group(&group, error),
                (None, _) => {}
            },
            IngestEvent::OfferAnswered { offer_id, result } => self.handle_answer(offer_id, result),
        }
    }

    pub(crate) fn advance(&mut self, outbox: &mut Outbox) {
        self.state.selector.report_silent_co_holders(self.context, outbox);
        let Replications { queued_uploads, next_group_ms, .. } = &self.state.replications;
        if !queued_uploads.is_empty() && self.context.is_due(*next_group_ms) {
            self.start_queued_group();
        }
    }

    fn push_action(&mut self, action: IngestAction) {
        self.context.push_action(Action::Ingest(action));
    }

    fn start_queued_group(&mut self) {
        let replications = &mut self.state.replications;
        replications.queued_bytes = 0;
        replications.next_group_ms = self.context.add_delay(compute_batch_interval_ms(self.context.tip()));
        let uploads = std::mem::take(&mut replications.queued_uploads);
        self.start_group(uploads, false);
    }

    fn start_group(&mut self, uploads: Vec<(UploadId, KeyedDeal)>, is_staged: bool) {
        let id = self.state.replications.group_count;
        self.state.replications.group_count = id.wrapping_add(1);
        let group = Group { id, uploads, is_staged, tried_volume_ids: Vec::new() };
        if !is_staged {
            self.push_action(IngestAction::StageUploads { group_id: id, upload_ids: group.list_upload_ids() });
        }
        self.start_attempt(group, build_no_volume_error());
    }

    /// Offers `group` to the holders of another volume, or refuses it with `last_error` if there is none.
    fn start_attempt(&mut self, mut group: Group, last_error: WireError) {
        let Some(&(_, KeyedDeal { deal: first_deal, .. })) = group.uploads.first() else { return };
        self.update_for_tip();
        let volume = self.state.selector.select_volume(self.context, &first_deal, &group.tried_volume_ids);
        let Some(volume) = volume.filter(|_| group.tried_volume_ids.len() < MAX_VOLUME_ATTEMPTS) else {
            return self.refuse_group(&group, last_error);
        };
        let (volume_id, co_holders) = (volume.id, volume.co_holders.clone());
        self.state.selector.register_transfer(self.context, volume_id, &first_deal);
        group.tried_volume_ids.push(volume_id);
        let deals = group.uploads.iter().map(|(_, deal)| *deal).collect();
        let offer = Arc::new(DealOffer { volume_id, tip_height: self.context.tip().height(), deals });
        let build_request = |it: &CoHolder| (OfferId { group_id: group.id, volume_id, co_holder_id: it.id }, *it);
        let (upload_ids, requests) = (group.list_upload_ids(), co_holders.iter().map(build_request).collect());
        self.push_action(IngestAction::SendOffer { offer: offer.clone(), upload_ids, requests });
        self.continue_attempt(group, Attempt { offer, unanswered: co_holders, acknowledgements: Vec::new() });
    }

    fn handle_answer(&mut self, offer_id: OfferId, result: Result<Acknowledgement, OfferRefusal>) {
        let OfferId { group_id, volume_id, co_holder_id } = offer_id;
        let is_current = |_: &u64, (_, attempt): &mut (Group, Attempt)| attempt.offer.volume_id == volume_id;
        let current = self.state.replications.groups.extract_if(group_id..=group_id, is_current).next();
        let Some((_, (group, mut attempt))) = current else { return };
        let Some(co_holder) = attempt.unanswered.extract_if(.., |it| it.id == co_holder_id).next() else {
            return self.continue_attempt(group, attempt);
        };
        let OfferRefusal { is_busy, reason } = match result {
            Ok(acknowledgement) if is_answer_of(&acknowledgement, &co_holder, &attempt.offer) => {
                if (0..attempt.offer.deals.len()).any(|index| acknowledgement.is_accepted(index)) {
                    self.state.selector.co_holders.record_acknowledgement(&co_holder_id);
                } else {
                    self.state.selector.co_holders.record_refusal(self.context, co_holder_id, false, true);
                }
                attempt.acknowledgements.push(acknowledgement);
                return self.continue_attempt(group, attempt);
            }
            Ok(_) => OfferRefusal { is_busy: false, reason: "its acknowledgement is invalid".to_owned() },
            Err(refusal) => refusal,
        };
        let is_bulk = attempt.offer.deals.first().is_some_and(|keyed| is_bulk(self.context, &keyed.deal));
        self.state.selector.co_holders.record_refusal(self.context, co_holder_id, is_bulk, is_busy);
        let message = format!("holder {co_holder_id} of volume {volume_id} did not acknowledge: {reason}");
        tracing::debug!("{message}");
        let code = if is_busy { ErrorCode::Busy } else { ErrorCode::NoWritableVolume };
        self.start_attempt(group, WireError::new(code, message));
    }

    /// Once the files are staged and all co-holders have answered, accepts the uploads that they all acknowledge.
    fn continue_attempt(&mut self, mut group: Group, attempt: Attempt) {
        if !group.is_staged || !attempt.unanswered.is_empty() {
            self.state.replications.groups.insert(group.id, (group, attempt));
            return;
        }
        let Attempt { offer, mut acknowledgements, .. } = attempt;
        let (volume_id, mut deal_ids, mut upload_ids) = (offer.volume_id, Vec::new(), Vec::new());
        for (index, (upload_id, keyed)) in std::mem::take(&mut group.uploads).into_iter().enumerate() {
            let is_accepted = acknowledgements.iter().all(|acknowledgement| acknowledgement.is_accepted(index));
            deal_ids.push(is_accepted.then(|| keyed.deal.compute_id()));
            if is_accepted { upload_ids.push(upload_id) } else { group.uploads.push((upload_id, keyed)) }
        }
        if !upload_ids.is_empty() {
            acknowledgements.insert(0, self.acknowledge_offer(&offer, &deal_ids));
            self.push_action(match acknowledgements.try_into() {
                Ok(acknowledgements) => {
                    let batch = Batch::Deals(DealBatch { volume_id, deals: offer.deals.clone(), acknowledgements });
                    IngestAction::AcceptUploads { batch: self.context.signer.trust_batch(batch), volume_id, upload_ids }
                }
                Err(_) => IngestAction::RefuseUploads { error: build_no_volume_error(), upload_ids },
            });
        }
        self.start_attempt(group, WireError::new(ErrorCode::Busy, format!("a holder of volume {volume_id} is busy")));
    }

    fn refuse_group(&mut self, group: &Group, error: WireError) {
        self.push_action(IngestAction::RefuseUploads { error, upload_ids: group.list_upload_ids() });
    }
}

fn is_answer_of(acknowledgement: &Acknowledgement, co_holder: &CoHolder, offer: &DealOffer) -> bool {
    acknowledgement.operator_id == co_holder.id
        && acknowledgement.signer.key == co_holder.keys.signing_key
        && acknowledgement.accepted_bitmap.len() == offer.deals.len().div_ceil(8)
}
