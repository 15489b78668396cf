//! Applies the admission rules to the current tip and free disk space.

use zinvault_ledger::deal::Deal;
use zinvault_ledger::error::DealError;
use zinvault_ledger::ids::{Credits, DealId, VolumeId};
use zinvault_ledger::records::KeyedDeal;
use zinvault_ledger::state::State;
use zinvault_ledger::upload_order::UploadVolume;
use zinvault_ledger::volume::Volume;
use zinvault_seal::Hash;
use zinvault_wire::{ErrorCode, Retry, RetryScope, WireError};

use super::sealer_limits::SealerLimits;
use crate::admission::{AdmissionError, Capacity, ReservationTable, find_max_delayed_height};
use crate::context::Context;

/// The reservations and the capacity as of one tip, so that no deal counts both as reserved and as recorded.
#[derive(Default)]
pub(super) struct Reservations {
    tip_hash: Hash,
    /// Computed when an upload needs it.
    capacity: Option<Capacity>,
    sealer_limits: SealerLimits,
    pub table: ReservationTable,
    /// The files that this operator has taken without an offer.
    early_table: ReservationTable,
    /// Whether the node is about to stop, and takes no new deal.
    pub is_stopping: bool,
}

impl Reservations {
    pub fn update_for_tip(&mut self, context: &Context) {
        let state = context.tip();
        if std::mem::replace(&mut self.tip_hash, state.tip_hash()) != state.tip_hash() {
            self.capacity = None;
            let is_settled = |deal: &Deal| state.check_deal(deal).is_err();
            let max_delayed_height = find_max_delayed_height(state);
            let delayed_ids = self.table.release_settled_deals(state.tick(), max_delayed_height, is_settled);
            self.early_table.release_settled_deals(state.tick(), max_delayed_height, is_settled);
            self.sealer_limits.handle_tip(context, &delayed_ids);
        }
    }

    /// Refuses `deal` if a holder or a standby of `volume` has enough to seal.
    pub fn check_sealers(
        &mut self,
        context: &Context,
        order: &[UploadVolume],
        volume: &Volume,
        deal: &Deal,
        sealing_wait_ms: u64,
    ) -> Result<(), WireError> {
        let is_bulk = context.parameters().is_bulk_file(deal.size) || context.tip().is_bulk_volume(volume.id);
        let unrecorded_bytes = self.table.get_volume_bytes(volume.id, deal, is_bulk);
        self.sealer_limits.check_deal(context, order, volume, deal, unrecorded_bytes, sealing_wait_ms)
    }

    /// `volume_id` is the volume that the sender has named, and selects the budget.
    pub fn reserve_deal(
        &mut self,
        context: &Context,
        deal: &Deal,
        volume_id: Option<VolumeId>,
        is_entry_holder: bool,
    ) -> Result<DealId, WireError> {
        if self.is_stopping {
            return Err(WireError::new(ErrorCode::NoWritableVolume, "the node is stopping"));
        }
        let (price, balance, capacity) = self.find_limits(context, deal, volume_id, is_entry_holder)?;
        self.table.reserve_deal(deal, price, balance, &capacity).map_err(convert_admission_error)
    }

    pub fn reserve_early_copy(
        &mut self,
        context: &Context,
        keyed: &KeyedDeal,
        volume_id: VolumeId,
    ) -> Result<DealId, WireError> {
        check_signing_key(context.tip(), keyed)?;
        let (price, balance, capacity) = self.find_limits(context, &keyed.deal, Some(volume_id), false)?;
        self.early_table.reserve_deal(&keyed.deal, price, balance, &capacity).map_err(convert_admission_error)
    }

    pub fn finish_early_copy(&mut self, context: &Context, deal_id: &DealId, is_staged: bool) {
        if is_staged {
            self.early_table.mark_acknowledged(deal_id, context.tip().tick(), context.tip().height());
        }
        self.early_table.finish_transfer(deal_id);
    }

    /// Checks `deal` against the tip, and returns its price, its account's balance and the operator's capacity.
    fn find_limits(
        &mut self,
        context: &Context,
        deal: &Deal,
        volume_id: Option<VolumeId>,
        is_entry_holder: bool,
    ) -> Result<(Credits, Credits, Capacity), WireError> {
        require_synced(context)?;
        self.update_for_tip(context);
        let price = context.tip().check_deal(deal).map_err(convert_deal_error)?;
        let balance = context.tip().get_account(&deal.account_id).map_or(0, |account| account.balance);
        let capacity = *self.capacity.get_or_insert_with(|| Capacity::new(context.tip(), &context.operator_id));
        let is_bulk_volume = volume_id.is_some_and(|volume_id| context.tip().is_bulk_volume(volume_id));
        let bulk_threshold = if is_bulk_volume { 0 } else { capacity.bulk_threshold };
        let capacity = Capacity { free_disk_bytes: context.free_disk_bytes, bulk_threshold, ..capacity };
        Ok((price, balance, capacity.scale_for_role(is_entry_holder)))
    }
}

pub(super) fn check_signing_key(state: &State, keyed: &KeyedDeal) -> Result<(), WireError> {
    if state.get_account(&keyed.deal.account_id).is_some_and(|account| account.key != keyed.signer.key) {
        return Err(convert_deal_error(DealError::WrongKey { key: keyed.signer.key }));
    }
    Ok(())
}

pub(super) fn require_synced(context: &Context) -> Result<(), WireError> {
    let build_error = |reason| WireError::new(ErrorCode::Syncing, format!("the node is not synced: {reason}"));
    context.view.unsynced_reason.map(build_error).map_or(Ok(()), Err)
}

pub(super) fn convert_deal_error(error: DealError) -> WireError {
    let code = match error {
        DealError::TooLarge { .. } => ErrorCode::FileTooLarge,
        DealError::Expired { .. } | DealError::ExpiryTooFar { .. } => ErrorCode::BadExpiry,
        DealError::InvalidCatalogEntry | DealError::UnsupportedReservation => ErrorCode::BadRequest,
        DealError::CatalogLogFull { .. } | DealError::TooManyReservations { .. } => {
            return build_refusal(RetryScope::Deal, error);
        }
        DealError::ArchiveFull(_) | DealError::RenewalQuotaExceeded { .. } => ErrorCode::ArchiveFull,
        DealError::Replay => ErrorCode::AlreadyRecorded,
        DealError::UnknownAccount { .. } | DealError::InsufficientBalance { .. } => ErrorCode::InsufficientBalance,
        DealError::WrongKey { .. } => ErrorCode::BadSignature,
        DealError::VolumeClosed { .. } | DealError::CapacityExceeded { .. } | DealError::NotAcknowledged => {
            ErrorCode::NoWritableVolume
        }
    };
    WireError::new(code, error)
}

fn build_refusal(scope: RetryScope, cause: impl ToString) -> WireError {
    WireError::new_busy(scope, Retry::default().after_ms, cause)
}

fn convert_admission_error(error: AdmissionError) -> WireError {
    let code = match error {
        AdmissionError::PendingCharges { .. } => ErrorCode::InsufficientBalance,
        AdmissionError::SealingBacklog { .. } => return build_refusal(RetryScope::Holder, error),
        AdmissionError::AccountShare { .. } => return build_refusal(RetryScope::Account, error),
        AdmissionError::DiskFull { .. } => ErrorCode::NoWritableVolume,
    };
    WireError::new(code, error)
}
