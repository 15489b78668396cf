//! Gets an upload's bytes to the volume's sealers early: to its standbys before the deal's block, and those of a large
//! file to everybody before its offer.
//!
//! Each co-holder forwards the files that it accepts to one standby, so no holder sends a file more than twice. A
//! standby signs nothing for them, and fetches whatever it lacks after the block. See `journal/decisions/sealing-on-arrival.md`.

use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::{DealId, OperatorId, VolumeId};
use zinvault_ledger::records::KeyedDeal;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;

use super::volume_selection::list_co_holders;
use super::{CoHolder, DealOffer, Ingest};
use crate::sealing::SealerRole;

/// Finds the holder of `volume` whose transport key is `sender`.
pub(super) fn find_sending_holder(state: &State, volume: &Volume, sender: &PublicKey) -> Option<OperatorId> {
    let is_sender = |id: &_| state.get_operator(id).is_some_and(|it| it.keys.transport_key == *sender);
    volume.holder_ids().into_iter().find(is_sender)
}

/// What an operator does with the segments of a large file as they arrive.
#[derive(Debug, Clone)]
pub struct SegmentRoute {
    pub volume_id: VolumeId,
    pub role: SealerRole,
    /// Each of them gets every segment.
    pub receivers: Vec<CoHolder>,
}

impl Ingest<'_> {
    /// Plans the route of a file that comes from the holder `sender`, or that this entry holder has admitted.
    ///
    /// Returns `None` unless the operator is a sealer of the volume, and `sender` is a holder of it.
    pub fn plan_segment_route(&self, sender: Option<&PublicKey>, volume_id: VolumeId) -> Option<SegmentRoute> {
        let (state, operator_id) = (self.context.tip(), self.context.operator_id);
        let volume = state.get_volume(volume_id)?;
        let (role, receivers) = match (sender, volume.holder_ids().contains(&operator_id)) {
            (None, true) => (SealerRole::Holder, list_co_holders(self.context, volume)),
            (Some(sender), _) if find_sending_holder(state, volume, sender).is_none() => return None,
            (Some(sender), true) => (SealerRole::Holder, self.list_supplied_standbys(sender, volume_id)),
            (Some(_), false) if volume.find_standby(&operator_id).is_some() => (SealerRole::Standby, Vec::new()),
            (_, false) => return None,
        };
        Some(SegmentRoute { volume_id, role, receivers })
    }

    /// Reserves a file that another holder sends without an offer, until [`Self::finish_early_copy`] and then until its
    /// deal is recorded or stale. Returns `None` if the operator does not take it.
    ///
    /// A co-holder's limits apply, which bounds the work for deals that no block records. The table is a separate one,
    /// so such deals cannot make the operator refuse an upload.
    pub fn reserve_early_copy(&mut self, keyed: &KeyedDeal, volume_id: VolumeId) -> Option<DealId> {
        self.state.reservations.reserve_early_copy(self.context, keyed, volume_id).ok()
    }

    /// Ends the transfer that [`Self::reserve_early_copy`] has started.
    pub fn finish_early_copy(&mut self, deal_id: &DealId, is_staged: bool) {
        self.state.reservations.finish_early_copy(self.context, deal_id, is_staged);
    }

    /// Lists the standbys to which this co-holder forwards the files that the entry holder `sender` offers.
    pub fn list_supplied_standbys(&self, sender: &PublicKey, volume_id: VolumeId) -> Vec<CoHolder> {
        let state = self.context.tip();
        let Some(volume) = state.get_volume(volume_id) else { return Vec::new() };
        let entry_holder_id = find_sending_holder(state, volume, sender);
        let supplier_ids = volume.holder_ids().into_iter().filter(|id| Some(*id) != entry_holder_id).cycle();
        (volume.list_following_standbys().zip(supplier_ids))
            .filter(|(_, supplier_id)| *supplier_id == self.context.operator_id)
            .filter_map(|(it, _)| {
                Some(CoHolder { id: it.operator_id, keys: state.get_operator(&it.operator_id)?.keys })
            })
            .collect()
    }

    /// Returns for each deal of `offer` whether this standby stages its file, or `None` if the operator is no standby
    /// of the volume or `sender` is no holder of it.
    pub fn reserve_standby_copies(&mut self, sender: &PublicKey, offer: &DealOffer) -> Option<Vec<bool>> {
        self.plan_segment_route(Some(sender), offer.volume_id).filter(|route| route.role == SealerRole::Standby)?;
        let reserve_copy = |keyed| {
            self.reserve_early_copy(keyed, offer.volume_id).map(|id| self.finish_early_copy(&id, true)).is_some()
        };
        Some(offer.deals.iter().map(reserve_copy).collect())
    }
}
