//! Ties a reservation of the holder to the lifetime of a request.

use std::sync::Arc;

use zinvault_ledger::ids::DealId;

use crate::holder_handle::HolderHandle;

/// Releases its deal's reservation on drop. It must not be dropped during a call of the holder.
pub(super) struct Reservation {
    pub holder: Arc<HolderHandle>,
    pub deal_id: DealId,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.holder.call_ingest(|mut ingest| ingest.release_reservation(&self.deal_id));
    }
}
