//! Applies the admission rules to the node's current tip, sealing rate and free disk space.

use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_holder::admission::{Capacity, ReservationTable};
use zinvault_ledger::deal::Deal;
use zinvault_ledger::ids::{DealId, OperatorId};
use zinvault_seal::Hash;
use zinvault_wire::WireError;

use super::errors::{convert_admission_error, convert_deal_error};
use crate::NodeContext;
use crate::holder_handle::HolderHandle;

pub(super) struct Admission {
    context: Arc<NodeContext>,
    operator_id: OperatorId,
    holder: Arc<HolderHandle>,
    tip_table: Mutex<TipTable>,
}

/// The reservations and the capacity as of one tip, so that no deal counts both as reserved and as recorded.
#[derive(Default)]
struct TipTable {
    tip_hash: Hash,
    capacity: Capacity,
    reservations: ReservationTable,
}

impl Admission {
    pub fn new(context: Arc<NodeContext>, operator_id: OperatorId, holder: Arc<HolderHandle>) -> Self {
        Self { context, operator_id, holder, tip_table: Mutex::default() }
    }

    /// Checks `deal` against the ledger, and reserves its price, its sealing time and its disk space.
    pub fn reserve_deal(self: &Arc<Self>, deal: &Deal, is_entry_holder: bool) -> Result<Reservation, WireError> {
        let mut table = self.tip_table.lock();
        let TipTable { tip_hash, capacity, reservations } = &mut *table;
        let view = self.context.require_synced()?;
        let state = &view.tip.state;
        if *tip_hash != view.tip.block.hash {
            *tip_hash = view.tip.block.hash;
            *capacity = Capacity::new(state, &self.operator_id, self.holder.query(|holder, _| holder.get_rate_limit()));
            reservations.release_settled_deals(state.height(), |deal| state.check_deal(deal).is_err());
        }
        let price = state.check_deal(deal).map_err(convert_deal_error)?;
        let balance = state.get_account(&deal.account_id).map_or(0, |account| account.balance);
        let capacity = Capacity { free_disk_bytes: self.holder.get_free_disk_bytes(), ..*capacity };
        let capacity = if is_entry_holder { capacity.reduce_for_entry_holder() } else { capacity };
        let deal_id = reservations.reserve_deal(deal, price, balance, &capacity).map_err(convert_admission_error)?;
        Ok(Reservation { admission: self.clone(), deal_id })
    }
}

/// Releases its deal's reservation on drop, unless the node has acknowledged the deal.
pub(super) struct Reservation {
    admission: Arc<Admission>,
    deal_id: DealId,
}

impl Reservation {
    /// Keeps the reservation until a block records the deal.
    pub fn mark_acknowledged(&self) {
        let height = self.admission.context.chain.get_view().tip.block.height;
        self.admission.tip_table.lock().reservations.mark_acknowledged(&self.deal_id, height);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.admission.tip_table.lock().reservations.finish_transfer(&self.deal_id);
    }
}
