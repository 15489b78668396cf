//! The requests of an upload: from the client to its entry holder, and from there to the co-holders.

use std::sync::Arc;

use zinvault_holder::Event;
use zinvault_holder::ingest::{
    DealOffer, Destination, Ingest, IngestAction, IngestEvent, OfferId, OfferRefusal, ProbeResult, UploadId,
    get_max_inline_size, get_request_timeout_ms,
};
use zinvault_holder::sealing::SealerRole;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{DealId, OperatorId, VolumeId};
use zinvault_ledger::records::KeyedDeal;
use zinvault_wire::{ErrorCode, WireError};

use super::HolderInput;
use crate::world::events::{ActorTimer, Event as WorldEvent};
use crate::world::{NodeIndex, StreamKind, World};

/// The time that the `fdatasync` of staged files takes.
const STAGING_DURATION_MS: u64 = 3;
/// A real probe is answered as soon as its receiver continues. Here it fails after this long, and is repeated.
const UNANSWERED_PROBE_MS: u64 = 500;
/// The length of a deal in an offer, and of an acknowledgement.
const RECORD_BYTES: u64 = 212;

/// A client's request that the entry holder has not answered.
pub(super) struct PendingUpload {
    deal_id: DealId,
    deal: KeyedDeal,
    actor: usize,
}

/// An offer on its way to a co-holder.
pub(in crate::world) struct OfferRequest {
    sender: NodeIndex,
    sender_process_id: u64,
    offer_id: OfferId,
    offer: Arc<DealOffer>,
}

fn count_offer_bytes(offer: &DealOffer) -> u64 {
    offer.deals.iter().map(|keyed| keyed.deal.size + RECORD_BYTES).sum()
}

impl World {
    /// Gives an `AdmissionRequest` to node `index`.
    pub fn ask_admission(
        &mut self,
        index: NodeIndex,
        deal: &KeyedDeal,
        volume_id: Option<VolumeId>,
    ) -> Result<(), WireError> {
        self.call_ingest(index, |ingest, is_connected| {
            let deal_id = ingest.reserve_upload(&deal.deal, volume_id)?;
            let result = ingest.grant_admission(&deal.deal, volume_id, is_connected);
            ingest.release_reservation(&deal_id);
            result
        })
    }

    /// Gives a client's request with all its bytes to node `index`. `token` must be new for each request.
    ///
    /// If the node is the entry holder and keeps running, the current actor later gets a timer with `token`, and finds
    /// the answer in [`World::upload_results`].
    pub fn receive_upload(
        &mut self,
        index: NodeIndex,
        deal: KeyedDeal,
        volume_id: Option<VolumeId>,
        token: UploadId,
    ) -> Result<Destination, WireError> {
        let destination = self.call_ingest(index, |ingest, is_connected| {
            let deal_id = ingest.reserve_upload(&deal.deal, volume_id)?;
            let result = ingest.admit_upload(&deal.deal, volume_id, is_connected);
            if !matches!(result, Ok(Destination::Volume(_))) {
                ingest.release_reservation(&deal_id);
            }
            result
        })?;
        let (actor, is_streamed) = (self.current_actor, deal.deal.size > get_max_inline_size(&self.final_state));
        if let (Destination::Volume(volume_id), Some(process)) = (destination, self.get_holder_process(index)) {
            process.uploads.insert(token, PendingUpload { deal_id: deal.deal.compute_id(), deal, actor });
            let event = IngestEvent::UploadReceived { upload_id: token, deal, volume_id, is_streamed };
            self.deliver_holder_event(index, Event::Ingest(event));
        }
        Ok(destination)
    }

    fn call_ingest<T>(
        &mut self,
        index: NodeIndex,
        call: impl FnOnce(&mut Ingest<'_>, &dyn Fn(&PublicKey) -> bool) -> Result<T, WireError>,
    ) -> Result<T, WireError> {
        let process = self.nodes[index].process.as_mut().and_then(|process| process.holder.take());
        let mut process = process.ok_or_else(|| WireError::new(ErrorCode::Syncing, "the node is starting"))?;
        let is_connected = |peer: &_| self.network.is_connected(index, self.get_peer_index(peer));
        let result = call(&mut process.holder.access_ingest(self.now_ms()), &is_connected);
        self.nodes[index].process.as_mut().expect("the holder was taken from it").holder = Some(process);
        result
    }

    pub(super) fn perform_ingest_action(&mut self, index: NodeIndex, action: IngestAction) {
        let Some(process) = self.get_holder_process(index) else { return };
        match action {
            IngestAction::StageUploads { group_id, volume_id, upload_ids } => {
                let deals = Vec::from_iter(upload_ids.iter().map(|upload_id| process.uploads[upload_id].deal));
                let (delay_ms, presealed_root) = self.build_presealed_root(index, volume_id, &deals);
                let event = Event::Ingest(IngestEvent::UploadsStaged { group_id, result: Ok(presealed_root) });
                self.schedule_holder_event(index, STAGING_DURATION_MS.max(delay_ms), event);
            }
            IngestAction::SendOffer { offer, requests, .. } => {
                let sender_process_id = process.id;
                self.preseal_files(index, SealerRole::Holder, &offer.deals);
                for (offer_id, co_holder) in requests {
                    let request = OfferRequest { sender: index, sender_process_id, offer_id, offer: offer.clone() };
                    self.send_offer(self.get_operator_index(&co_holder.id), request);
                }
            }
            IngestAction::AcceptUploads { batch, upload_ids, .. } => {
                let sequences: Vec<_> =
                    upload_ids.iter().map(|upload_id| process.uploads[upload_id].deal.deal.sequence).collect();
                self.nodes[index].disk.files.staged_deals.extend(sequences);
                let result = self.call_engine(index, |engine, now_ms| engine.submit_batch(now_ms, batch));
                let result = result.unwrap_or(Ok(())).map_err(|error| WireError::new(ErrorCode::Unavailable, error));
                self.answer_uploads(index, &upload_ids, &result);
            }
            IngestAction::ProbeHolder { operator_id, timeout_ms, .. } => {
                self.probe_holder(index, operator_id, timeout_ms)
            }
            IngestAction::RefuseUploads { error, upload_ids } => self.answer_uploads(index, &upload_ids, &Err(error)),
        }
    }

    /// The condition is read when the probe is sent, which is one link delay early.
    fn probe_holder(&mut self, index: NodeIndex, operator_id: OperatorId, timeout_ms: u64) {
        let (peer, now_ms) = (self.get_operator_index(&operator_id), self.now_ms());
        let process = self.can_exchange(index, peer).then(|| self.get_holder_process(peer)).flatten();
        let (delay_ms, result) = match process.map(|it| it.holder.access_ingest(now_ms).measure_condition()) {
            Some(condition) => (2 * self.network.get_delay_ms(index, peer), ProbeResult::Answered(Some(condition))),
            None => (timeout_ms.min(UNANSWERED_PROBE_MS), ProbeResult::Failed),
        };
        self.schedule_holder_event(index, delay_ms, Event::Ingest(IngestEvent::HolderProbed { operator_id, result }));
    }

    fn answer_uploads(&mut self, index: NodeIndex, upload_ids: &[UploadId], result: &Result<(), WireError>) {
        for &token in upload_ids {
            let Some(upload) = self.get_holder_process(index).and_then(|it| it.uploads.remove(&token)) else {
                continue;
            };
            self.call_holder(index, |holder, now_ms| holder.access_ingest(now_ms).release_reservation(&upload.deal_id));
            self.upload_results.insert(token, result.clone());
            self.events.schedule(0, WorldEvent::Actor(ActorTimer { actor: upload.actor, token }));
        }
    }

    /// The sender always gets a timeout, which its holder ignores after an answer.
    fn send_offer(&mut self, receiver: NodeIndex, request: OfferRequest) {
        let OfferRequest { sender, offer_id, .. } = request;
        let mut timeout_ms = get_request_timeout_ms(&self.config.parameters);
        if let Some(mut delay_ms) =
            self.send_bytes(sender, receiver, StreamKind::Ingest, count_offer_bytes(&request.offer))
        {
            // The receiver fetches a large file, which takes another round trip and times out only without progress.
            if request.offer.deals[0].deal.size > get_max_inline_size(&self.final_state) {
                delay_ms += 2 * self.network.get_delay_ms(sender, receiver);
                timeout_ms += delay_ms;
            }
            self.schedule_holder_input(receiver, delay_ms, HolderInput::Offer(Box::new(request)));
        }
        let result = Err(OfferRefusal { is_busy: false, reason: "the request timed out".to_owned() });
        self.schedule_holder_event(sender, timeout_ms, Event::Ingest(IngestEvent::OfferAnswered { offer_id, result }));
    }

    fn forward_to_standbys(&mut self, index: NodeIndex, entry_holder_key: &PublicKey, offer: &DealOffer) {
        let standbys = self.call_holder(index, |holder, now_ms| {
            holder.access_ingest(now_ms).list_supplied_standbys(entry_holder_key, offer.volume_id)
        });
        for standby in standbys.into_iter().flatten() {
            let receiver = self.get_operator_index(&standby.id);
            if let Some(delay_ms) = self.send_bytes(index, receiver, StreamKind::Ingest, count_offer_bytes(offer)) {
                let input = HolderInput::StandbyCopy { sender: index, offer: offer.clone() };
                self.schedule_holder_input(receiver, delay_ms + STAGING_DURATION_MS, input);
            }
        }
    }

    pub(super) fn receive_standby_copy(&mut self, index: NodeIndex, sender: NodeIndex, offer: &DealOffer) {
        let sender_key = self.nodes[sender].peer_id;
        let accepted = self.call_holder(index, |holder, now_ms| {
            holder.access_ingest(now_ms).reserve_standby_copies(&sender_key, offer)
        });
        let deals =
            offer.deals.iter().zip(accepted.flatten().unwrap_or_default()).filter(|(_, is_accepted)| *is_accepted);
        let deals = Vec::from_iter(deals.map(|(keyed, _)| *keyed));
        self.nodes[index].disk.files.staged_deals.extend(deals.iter().map(|keyed| keyed.deal.sequence));
        self.preseal_files(index, SealerRole::Standby, &deals);
    }

    pub(super) fn receive_offer(&mut self, index: NodeIndex, request: OfferRequest) {
        let OfferRequest { sender, sender_process_id, offer_id, offer } = request;
        let sender_key = self.nodes[sender].peer_id;
        let result =
            self.call_holder(index, |holder, now_ms| holder.access_ingest(now_ms).reserve_offer(&sender_key, &offer));
        let Some(result) = result else { return };
        let mut duration_ms = STAGING_DURATION_MS;
        let result = result.map_err(OfferRefusal::from).map(|deal_ids| {
            let accepted = offer.deals.iter().zip(&deal_ids).filter_map(|(keyed, deal_id)| deal_id.and(Some(*keyed)));
            let accepted = DealOffer { deals: accepted.collect(), ..*offer };
            self.nodes[index].disk.files.staged_deals.extend(accepted.deals.iter().map(|keyed| keyed.deal.sequence));
            let (delay_ms, presealed_root) = self.build_presealed_root(index, offer.volume_id, &accepted.deals);
            duration_ms = duration_ms.max(delay_ms);
            self.forward_to_standbys(index, &sender_key, &accepted);
            let acknowledgement = self.call_holder(index, |holder, now_ms| {
                let mut ingest = holder.access_ingest(now_ms);
                let acknowledgement = ingest.acknowledge_offer(&offer, &deal_ids, presealed_root);
                deal_ids.iter().flatten().for_each(|deal_id| ingest.release_reservation(deal_id));
                acknowledgement
            });
            acknowledgement.expect("the holder has just reserved the offer")
        });
        if let Some(delay_ms) = self.send_bytes(index, sender, StreamKind::Ingest, RECORD_BYTES) {
            let input = HolderInput::Event(Box::new(Event::Ingest(IngestEvent::OfferAnswered { offer_id, result })));
            let answer = WorldEvent::Holder { index: sender, process_id: sender_process_id, input };
            self.events.schedule(duration_ms + delay_ms, answer);
        }
    }
}
