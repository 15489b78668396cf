//! Decides whether an upload enters one of this operator's volumes, is relayed, or is refused.

use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::operator::OperatorKeys;
use zinvault_ledger::upload_order::{BASE_OPEN_VOLUMES, UploadVolume, VolumeRole};
use zinvault_ledger::volume::{Replica, Volume};
use zinvault_wire::{ErrorCode, RetryScope, WireError};

use super::Ingest;
use super::reservations::convert_deal_error;
use crate::backlog::count_waited_intervals;
use crate::context::Context;

/// A closed volume takes the uploads of senders whose order is up to this many round trips old.
const MAX_CLOSED_ROUND_TRIPS: u64 = 8;
/// A volume takes no small files while a deal has been unsaved for this many round trips.
const MAX_UNSAVED_INTERVAL_COUNT: u64 = 16;

/// Another holder of a volume, or one of its standbys.
#[derive(Debug, Clone, Copy)]
pub struct CoHolder {
    pub id: OperatorId,
    pub keys: OperatorKeys,
}

/// Where an admitted upload goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    /// This operator is the entry holder.
    Volume(VolumeId),
    /// See [`Ingest::select_relay_target`].
    Relay,
}

impl Destination {
    /// Builds the answer to a sender that requires the entry holder of `volume_id` and has reached another operator.
    pub fn build_wrong_holder_error(volume_id: VolumeId) -> WireError {
        let message = format!("the operator is not the entry holder of volume {volume_id}");
        WireError::new(ErrorCode::NoWritableVolume, message)
    }
}

pub(super) fn list_co_holders(context: &Context, volume: &Volume) -> Vec<CoHolder> {
    let other_ids = volume.holder_ids().into_iter().filter(|id| *id != context.operator_id);
    other_ids.filter_map(|id| Some(CoHolder { id, keys: context.tip().get_operator(&id)?.keys })).collect()
}

/// Returns the volume if the next block could append a file of `size` bytes that this operator has acknowledged.
pub(super) fn get_writable_volume(context: &Context, volume_id: VolumeId, size: u64) -> Result<&Volume, WireError> {
    let state = context.tip();
    let volume = state.get_volume(volume_id).filter(|volume| {
        volume.holder_ids().contains(&context.operator_id)
            && volume.holders().iter().all(Replica::is_in_good_standing)
            && volume.can_append(size, state.min_child_tick(), state.parameters())
    });
    volume.ok_or_else(|| WireError::new(ErrorCode::NoWritableVolume, format!("volume {volume_id} takes no more deals")))
}

impl Ingest<'_> {
    pub(super) fn select_destination(
        &mut self,
        deal: &Deal,
        requested_id: Option<VolumeId>,
        is_connected: impl Fn(&PublicKey) -> bool,
    ) -> Result<Destination, WireError> {
        let view = self.context.view.clone();
        let state = &view.tip.state;
        let volume_id = requested_id.filter(|&id| get_writable_volume(self.context, id, deal.size).is_ok());
        let Some(volume) = volume_id.and_then(|id| state.get_volume(id)) else { return self.admit_relay(deal) };
        let listed = self.state.order.iter().find(|listed| listed.volume_id == volume.id).copied();
        let has_just_closed = volume.closed_height
            >= Some(state.height().saturating_sub(state.pace().count_blocks(MAX_CLOSED_ROUND_TRIPS)))
            && volume.closed_tick >= Some(state.tick().saturating_sub(2));
        if !listed.map_or(has_just_closed, |listed| listed.entry_holder_id == self.context.operator_id) {
            return self.admit_relay(deal);
        }

        state.check_capacity(volume, volume.prefix.chunk_count, deal).map_err(convert_deal_error)?;
        let is_bulk = state.parameters().is_bulk_file(deal.size);
        self.check_co_holders(volume, is_bulk, &is_connected)?;
        // In a small network, the active volumes may be the only ones whose holders are all up.
        let is_reserved_for_small_files = self.state.order.len() >= BASE_OPEN_VOLUMES
            && matches!(listed, Some(UploadVolume { is_bulk: false, role: VolumeRole::Active, .. }));
        let wait_ms = self.estimate_sealing_wait_ms(volume.id);
        self.state.reservations.check_sealers(self.context, &self.state.order, volume, deal, wait_ms)?;
        if !is_bulk {
            self.check_lag(volume)?;
            self.state.replications.admit_file(self.context, volume.id, deal.size)?;
        } else if is_reserved_for_small_files {
            let message = format!("volume {} takes no file of {} bytes", volume.id, deal.size);
            return Err(WireError::new(ErrorCode::NoWritableVolume, message));
        }
        Ok(Destination::Volume(volume.id))
    }

    /// Covers what the limits on sealers do not, such as missing attestations.
    fn check_lag(&self, volume: &Volume) -> Result<(), WireError> {
        let state = self.context.tip();
        if volume
            .appends
            .first()
            .is_none_or(|oldest| count_waited_intervals(state, oldest) < MAX_UNSAVED_INTERVAL_COUNT)
        {
            return Ok(());
        }
        let message = format!("the holders of volume {} are behind with earlier deals", volume.id);
        Err(WireError::new_busy(RetryScope::Volume, state.pace().round_trip_ms, message))
    }

    fn check_co_holders(
        &mut self,
        volume: &Volume,
        is_bulk: bool,
        is_connected: impl Fn(&PublicKey) -> bool,
    ) -> Result<(), WireError> {
        self.state.co_holders.check_conditions(self.context, volume)?;
        for CoHolder { id, keys } in list_co_holders(self.context, volume) {
            if !self.state.co_holders.check_availability(self.context, id, is_bulk, is_connected(&keys.transport_key)) {
                let message = format!("holder {id} of volume {} is unavailable", volume.id);
                return Err(WireError::new(ErrorCode::NoWritableVolume, message));
            }
        }
        Ok(())
    }
}
