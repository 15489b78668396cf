//! Gets an upload's bytes to the volume's standbys before a block records its deal.
//!
//! Each co-holder forwards the files that it accepts to one standby, so no holder sends a file more than twice. A
//! standby signs nothing for them, and fetches whatever it lacks after the block. See `journal/sealing-on-arrival.md`.

use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;

use super::{CoHolder, DealOffer, Ingest};

/// Finds the holder of `volume` whose transport key is `sender`.
pub(super) fn find_sending_holder(state: &State, volume: &Volume, sender: &PublicKey) -> Option<OperatorId> {
    let is_sender = |id: &_| state.get_operator(id).is_some_and(|it| it.keys.transport_key == *sender);
    volume.holder_ids().into_iter().find(is_sender)
}

impl Ingest<'_> {
    /// Lists the standbys to which this co-holder forwards the files that the entry holder `sender` offers.
    pub fn list_supplied_standbys(&self, sender: &PublicKey, volume_id: VolumeId) -> Vec<CoHolder> {
        let state = self.context.tip();
        let Some(volume) = state.get_volume(volume_id) else { return Vec::new() };
        let entry_holder_id = find_sending_holder(state, volume, sender);
        let supplier_ids = volume.holder_ids().into_iter().filter(|id| Some(*id) != entry_holder_id).cycle();
        (volume.list_current_standbys().zip(supplier_ids))
            .filter(|(_, supplier_id)| *supplier_id == self.context.operator_id)
            .filter_map(|(it, _)| {
                Some(CoHolder { id: it.operator_id, keys: state.get_operator(&it.operator_id)?.keys })
            })
            .collect()
    }

    /// Returns for each deal of `offer` whether this standby stages its file, or `None` if the operator is no standby
    /// of the volume or `sender` is no holder of it.
    ///
    /// A file counts against a co-holder's limits until its deal is recorded or stale, which bounds the work for deals
    /// that no block records. The table is a separate one, so such deals cannot make the operator refuse an upload.
    pub fn reserve_standby_copies(&mut self, sender: &PublicKey, offer: &DealOffer) -> Option<Vec<bool>> {
        let (state, operator_id) = (self.context.tip(), self.context.operator_id);
        let volume = state.get_volume(offer.volume_id).filter(|it| !it.holder_ids().contains(&operator_id))?;
        volume.find_standby(&operator_id).and(find_sending_holder(state, volume, sender))?;
        let reservations = &mut self.state.reservations;
        Some(offer.deals.iter().map(|keyed| reservations.reserve_standby_copy(self.context, keyed).is_ok()).collect())
    }
}
