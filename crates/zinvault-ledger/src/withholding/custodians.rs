//! The operators that may have a volume's withheld bytes.

use std::collections::BTreeSet;

use crate::ids::{OperatorId, VolumeId};
use crate::state::State;

impl State {
    /// Lists the operators that need the volume's bytes: to keep a copy, or to encode or decode its parity group.
    pub fn list_custodian_ids(&self, volume_id: VolumeId) -> BTreeSet<OperatorId> {
        let Some(volume) = self.get_volume(volume_id) else { return BTreeSet::new() };
        let group_volumes = volume.list_group_ids().flat_map(|group_id| self.list_group_volumes(group_id));
        let keeper_ids = group_volumes.chain([volume]).flat_map(|volume| {
            let standby_ids = volume.standbys.copies.iter().map(|standby| standby.operator_id);
            volume.replicas.iter().map(|replica| replica.operator_id).chain(standby_ids)
        });
        let forming_groups = self.forming_groups().iter();
        let forming_groups = forming_groups.filter(|group| group.members.iter().any(|it| it.volume_id == volume_id));
        forming_groups.flat_map(|group| &group.signers).map(|signer| signer.operator_id).chain(keeper_ids).collect()
    }
}
