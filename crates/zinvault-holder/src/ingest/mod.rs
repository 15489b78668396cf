//! The decisions between an upload's request and a deal batch with three acknowledgements.
//!
//! Each open volume has one *entry holder*. It reserves sealing capacity, groups small uploads into batches and collects
//! its co-holders' acknowledgements. Any other operator relays an upload to an entry holder. The driver moves the bytes
//! and verifies digests and signatures.

mod co_holder_probes;
mod co_holders;
mod early_copies;
mod late_volumes;
mod probed_peer;
mod quorum_contact;
mod relay;
mod replication;
mod reservations;
mod sealer_limits;
mod slow_disk;
mod volume_selection;

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_consensus::PauseReason;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::error::DealError;
use zinvault_ledger::ids::{DealId, Height, OperatorId, VolumeId};
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::records::{Acknowledgement, DealBatch, KeyedDeal};
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::UploadVolume;
use zinvault_ledger::volume::Volume;
use zinvault_seal::Hash;
use zinvault_upload::Router;
use zinvault_wire::{ErrorCode, MAX_BUFFERED_FILE_SIZE, RetryScope, WireError};

use self::co_holders::CoHolders;
pub use self::early_copies::SegmentRoute;
use self::early_copies::find_sending_holder;
pub use self::probed_peer::{HolderCondition, ProbeResult};
pub use self::relay::Relay;
use self::replication::Replications;
use self::reservations::{Reservations, convert_deal_error};
pub use self::volume_selection::{CoHolder, Destination};
use crate::context::Context;

/// The least result of [`get_max_inline_size`].
pub const MAX_SMALL_FILE_SIZE: u64 = zinvault_seal::content::SEGMENT_LENGTH as u64;
/// The most deals in one [`DealOffer`].
pub const MAX_OFFERED_DEALS: usize = 1024;

/// The driver's number for one request of a client.
pub type UploadId = u64;

/// Returns the time allowed for one round trip to a co-holder, with its signature checks and its `fdatasync`.
pub fn get_request_timeout_ms(parameters: &Parameters) -> u64 {
    parameters.delay_bound_ms.saturating_mul(3).saturating_add(2_000)
}

/// Returns the size up to which a file travels inside a request between operators. A larger one is *streamed*: it is
/// staged first and then fetched, and has a batch of its own.
pub fn get_max_inline_size(state: &State) -> u64 {
    state.parameters().get_bulk_threshold().min(MAX_BUFFERED_FILE_SIZE)
}

/// The deals that an entry holder asks a co-holder to store and acknowledge.
#[derive(Debug, Clone, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct DealOffer {
    pub volume_id: VolumeId,
    /// The sender's tip. A co-holder that lags behind it may not know the volume yet.
    pub tip_height: Height,
    pub deals: Vec<KeyedDeal>,
}

/// Why a co-holder accepts none of the offered deals.
#[derive(Debug, Clone)]
pub struct OfferRefusal {
    /// Whether it may accept other deals.
    pub is_busy: bool,
    pub reason: String,
}

impl From<WireError> for OfferRefusal {
    fn from(error: WireError) -> Self {
        Self { is_busy: error.code == ErrorCode::Busy, reason: error.message }
    }
}

/// Names the request to one co-holder for one group of uploads.
#[derive(Debug, Clone, Copy)]
pub struct OfferId {
    group_id: u64,
    co_holder_id: OperatorId,
}

/// See [`crate::Action`]. Each upload ends in `AcceptUploads` or `RefuseUploads`.
#[derive(Debug, Clone)]
pub enum IngestAction {
    /// Durably stage the small files of these uploads. Report [`IngestEvent::UploadsStaged`].
    StageUploads {
        group_id: u64,
        volume_id: VolumeId,
        upload_ids: Vec<UploadId>,
    },
    /// Send `offer` and the files of `upload_ids` to each co-holder. Report [`IngestEvent::OfferAnswered`] for each.
    SendOffer {
        offer: Arc<DealOffer>,
        upload_ids: Vec<UploadId>,
        requests: Vec<(OfferId, CoHolder)>,
    },
    /// Add `batch` to the engine's pool, and then answer the clients.
    AcceptUploads {
        batch: VerifiedBatch,
        volume_id: VolumeId,
        upload_ids: Vec<UploadId>,
    },
    /// Ask a co-holder for its [`Ingest::measure_condition`]. Report [`IngestEvent::HolderProbed`].
    ProbeHolder {
        operator_id: OperatorId,
        transport_key: PublicKey,
        timeout_ms: u64,
    },
    RefuseUploads {
        error: WireError,
        upload_ids: Vec<UploadId>,
    },
}

/// See [`crate::Event`].
#[derive(Debug)]
pub enum IngestEvent {
    /// The bytes of a reserved deal have arrived and match it. A streamed file is already staged.
    UploadReceived {
        upload_id: UploadId,
        deal: KeyedDeal,
        volume_id: VolumeId,
        is_streamed: bool,
    },
    HolderProbed {
        operator_id: OperatorId,
        result: ProbeResult,
    },
    UploadsStaged {
        group_id: u64,
        /// See [`Ingest::acknowledge_offer`] for the root.
        result: Result<Option<Hash>, WireError>,
    },
    /// The driver has verified the signature of an acknowledgement.
    OfferAnswered {
        offer_id: OfferId,
        result: Result<Acknowledgement, OfferRefusal>,
    },
}

/// An admission whose bytes have yet to arrive. It holds one reservation of its deal.
struct Grant {
    deal: Deal,
    destination: Destination,
    end_ms: u64,
}

#[derive(Default)]
pub(crate) struct IngestState {
    /// The tip that `order` is from.
    tip_hash: Hash,
    order: Vec<UploadVolume>,
    router: Router,
    reservations: Reservations,
    grants: BTreeMap<DealId, Grant>,
    co_holders: CoHolders,
    replications: Replications,
}

/// The calls of a holder that answer a request at once. See [`crate::Holder::access_ingest`].
pub struct Ingest<'a> {
    pub(crate) context: &'a mut Context,
    pub(crate) state: &'a mut IngestState,
}

impl Ingest<'_> {
    /// Checks a client's `deal` against the ledger, and reserves its price, its sealing time and its disk space.
    pub fn reserve_upload(&mut self, deal: &Deal, requested_id: Option<VolumeId>) -> Result<DealId, WireError> {
        self.update_for_tip();
        self.state.reservations.reserve_deal(self.context, deal, requested_id, true)
    }

    /// Refuses every further deal of clients and of entry holders, before the node stops.
    pub fn refuse_new_deals(&mut self) {
        self.state.reservations.is_stopping = true;
    }

    /// Returns whether a deal is being received, or is acknowledged and not recorded.
    pub fn has_reservations(&mut self) -> bool {
        self.update_for_tip();
        !self.state.reservations.table.is_empty()
    }

    /// Returns the answer to a co-holder's probe.
    pub fn measure_condition(&self) -> HolderCondition {
        HolderCondition::measure(self.context)
    }

    /// Notes how long a new filing would wait for this operator's sealing threads.
    pub fn set_sealing_wait(&mut self, wait_ms: u64) {
        self.context.sealing_wait_ms = wait_ms;
    }

    /// Returns the longest such wait among the holders of `volume_id`, as far as this operator probes them.
    pub fn estimate_sealing_wait_ms(&self, volume_id: VolumeId) -> u64 {
        let holder_ids = self.context.tip().get_volume(volume_id).into_iter().flat_map(Volume::holder_ids);
        let waits_ms = holder_ids.map(|id| self.state.co_holders.probes.get_sealing_wait_ms(&id));
        waits_ms.fold(self.context.sealing_wait_ms, u64::max)
    }

    /// Ends one reservation of `deal_id`. The capacity stays reserved if the holder has acknowledged the deal.
    pub fn release_reservation(&mut self, deal_id: &DealId) {
        self.state.reservations.table.finish_transfer(deal_id);
    }

    /// Decides, before the body of the reserved and authenticated `deal` is read, where it goes.
    ///
    /// `requested_id` is the volume that the sender named. `is_connected` takes a transport key.
    pub fn admit_upload(
        &mut self,
        deal: &Deal,
        requested_id: Option<VolumeId>,
        is_connected: impl Fn(&PublicKey) -> bool,
    ) -> Result<Destination, WireError> {
        let deal_id = deal.compute_id();
        if let Some(grant) = self.state.grants.remove(&deal_id) {
            self.release_reservation(&deal_id);
            if grant.deal == *deal && requested_id.is_none_or(|id| grant.destination == Destination::Volume(id)) {
                return Ok(grant.destination);
            }
        }
        // Clients resend deals that are not recorded. New batches for them would only add to what delays the blocks.
        if let Some(reason @ PauseReason::NoBlocks { .. }) = self.context.view.pause_reason {
            return Err(WireError::new_busy(RetryScope::Network, self.context.time_unit_ms() / 5, reason));
        }
        self.update_for_tip();
        let destination = self.select_destination(deal, requested_id, is_connected)?;
        if let Destination::Volume(volume_id) = destination {
            self.state.reservations.table.assign_volume(&deal_id, volume_id);
        }
        Ok(destination)
    }

    /// Does [`Self::admit_upload`] for a sender that asks first. The answer and the reservation hold for a few seconds.
    pub fn grant_admission(
        &mut self,
        deal: &Deal,
        requested_id: Option<VolumeId>,
        is_connected: impl Fn(&PublicKey) -> bool,
    ) -> Result<(), WireError> {
        let destination = self.admit_upload(deal, requested_id, is_connected)?;
        if let (Some(volume_id), Destination::Relay) = (requested_id, destination) {
            return Err(Destination::build_wrong_holder_error(volume_id));
        }
        let (deal_id, timeout_ms) =
            (self.reserve_upload(deal, requested_id)?, get_request_timeout_ms(self.context.parameters()));
        self.state
            .grants
            .insert(deal_id, Grant { deal: *deal, destination, end_ms: self.context.add_delay(timeout_ms) });
        Ok(())
    }

    /// Reserves the deals that this co-holder accepts from the peer `sender`. At least one result is `Some`.
    pub fn reserve_offer(&mut self, sender: &PublicKey, offer: &DealOffer) -> Result<Vec<Option<DealId>>, WireError> {
        reservations::require_synced(self.context)?;
        self.update_for_tip();
        let view = self.context.view.clone();
        let is_shared = |volume: &&Volume| {
            volume.holder_ids().contains(&self.context.operator_id)
                && find_sending_holder(&view.tip.state, volume, sender).is_some()
        };
        let volume = view.tip.state.get_volume(offer.volume_id).filter(is_shared).ok_or_else(|| {
            let message = format!("the sender and the receiver are not both holders of volume {}", offer.volume_id);
            // The block that opened the volume may still be on its way, so the sender must not avoid this node for it.
            let is_behind = view.tip.block.height < offer.tip_height;
            WireError::new(if is_behind { ErrorCode::Busy } else { ErrorCode::NoWritableVolume }, message)
        })?;

        let mut refusal = WireError::new(ErrorCode::BadRequest, "the request has no deal");
        let mut deal_ids = Vec::new();
        for keyed in &offer.deals {
            deal_ids.push(self.reserve_offered_deal(volume, keyed).map_err(|error| refusal = error).ok());
        }
        match refusal.code {
            _ if deal_ids.iter().any(Option::is_some) => Ok(deal_ids),
            // Only a full disk or a closed volume says that the node will refuse the sender's other deals too.
            ErrorCode::NoWritableVolume | ErrorCode::BadRequest => Err(refusal),
            _ => Err(WireError { code: ErrorCode::Busy, ..refusal }),
        }
    }

    /// Signs for those deals of `offer` that are `Some` in `deal_ids`, which must be reserved and durably staged.
    ///
    /// `presealed_root` covers their sealed chunks, if those were ready within [`crate::sealing::find_preseal_timeout_ms`].
    pub fn acknowledge_offer(
        &mut self,
        offer: &DealOffer,
        deal_ids: &[Option<DealId>],
        presealed_root: Option<Hash>,
    ) -> Acknowledgement {
        let Context { view, operator_id, signer, .. } = &*self.context;
        for deal_id in deal_ids.iter().flatten() {
            self.state.reservations.table.mark_acknowledged(deal_id, view.tip.state.tick(), view.tip.block.height);
        }
        let accepted: Vec<bool> = deal_ids.iter().map(Option::is_some).collect();
        let deals_hash = DealBatch::hash_deals(offer.volume_id, &offer.deals);
        let unsigned =
            Acknowledgement::new_unsigned(&view.tip.state, *operator_id, &accepted, self.context.get_unix_ms());
        let unsigned = Acknowledgement { presealed_root, ..unsigned };
        let digest = unsigned.to_check(view.tip.state.network_id(), &deals_hash).digest;
        Acknowledgement { signer: signer.sign_digest(&digest), ..unsigned }
    }

    fn reserve_offered_deal(&mut self, volume: &Volume, keyed: &KeyedDeal) -> Result<DealId, WireError> {
        let state = self.context.tip();
        if !volume.can_append(keyed.deal.size, state.min_child_tick(), state.parameters()) {
            return Err(convert_deal_error(DealError::VolumeClosed { volume_id: volume.id }));
        }
        reservations::check_signing_key(state, keyed)?;
        self.state.reservations.reserve_deal(self.context, &keyed.deal, Some(volume.id), false)
    }

    /// Runs only when an upload needs it, so that an idle holder does little work for a block.
    fn update_for_tip(&mut self) {
        self.state.reservations.update_for_tip(self.context);
        let (state, now_ms) = (self.context.tip(), self.context.now_ms);
        if std::mem::replace(&mut self.state.tip_hash, state.tip_hash()) != state.tip_hash() {
            self.state.order = state.list_upload_volumes();
            self.state.router.set_volumes(self.state.order.clone());
            for (deal_id, _) in self.state.grants.extract_if(.., |_, grant| grant.end_ms <= now_ms) {
                self.state.reservations.table.finish_transfer(&deal_id);
            }
        }
    }
}
