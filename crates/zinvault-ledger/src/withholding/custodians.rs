//! The operators that may have a volume's withheld bytes.

use std::collections::BTreeSet;

use crate::ids::{OperatorId, VolumeId};
use crate::state::State;
use crate::volume::Volume;

impl State {
    /// Lists the operators that need the volume's bytes: to keep a copy, or to encode or decode its parity group.
    pub fn list_custodian_ids(&self, volume_id: VolumeId) -> BTreeSet<OperatorId> {
        self.iterate_custodian_ids(volume_id).collect()
    }

    /// Yields [`Self::list_custodian_ids`], some repeatedly. The volume's own come first, so that a search for one of them
    /// decodes no other volume of its group.
    pub fn iterate_custodian_ids(&self, volume_id: VolumeId) -> impl Iterator<Item = OperatorId> {
        let list_keeper_ids = |volume: &Volume| {
            let standby_ids = volume.standbys.copies.iter().map(|standby| standby.operator_id);
            Vec::from_iter(volume.replicas.iter().map(|replica| replica.operator_id).chain(standby_ids))
        };
        self.peek_volume(volume_id).into_iter().flat_map(move |volume| {
            let forming_groups = self.forming_groups().iter();
            let forming_groups =
                forming_groups.filter(move |group| group.members.iter().any(|it| it.volume_id == volume_id));
            let signer_ids = forming_groups.flat_map(|group| &group.signers).map(|signer| signer.operator_id);
            let group_volume_ids = volume.list_group_ids().flat_map(|group_id| self.list_group_volume_ids(group_id));
            let group_keeper_ids =
                group_volume_ids.filter_map(|id| self.peek_volume(id)).flat_map(move |other| list_keeper_ids(&other));
            list_keeper_ids(&volume).into_iter().chain(signer_ids).chain(group_keeper_ids)
        })
    }
}
