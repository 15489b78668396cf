//! The holders' attestations of standbys. No standby's copy counts before two holders have checked it.

use super::Transition;
use crate::attestation::RecordedVersion;
use crate::ids::REPLICA_COUNT;
use crate::volume::{Replica, ReplicaStatus, Volume};

impl Transition<'_> {
    /// Makes `standby_replicas` follow the standbys' records. Closed volumes leave out the complete copies of
    /// earlier protocol versions.
    pub(super) fn update_standby_replicas(&self, volume: &mut Volume) {
        let mut previous = std::mem::take(&mut volume.standby_replicas);
        if !self.state.rules().attests_standbys {
            return;
        }
        for standby in &volume.standbys.copies {
            let (operator_id, assigned_height) = (standby.operator_id, standby.assigned_height);
            let is_same = |it: &mut Replica| (it.operator_id, it.assigned_height) == (operator_id, assigned_height);
            let known = previous.extract_if(.., is_same).next();
            let is_complete = standby.version.sealed_chunk_count >= volume.prefix.chunk_count;
            if known.is_none() && is_complete && !volume.is_open() && !volume.has_waiting_receipts() {
                continue;
            }
            let mut replica = known.unwrap_or(Replica::new(operator_id, ReplicaStatus::Repairing, assigned_height));
            if replica.version != standby.version {
                let record = RecordedVersion { version: standby.version, height: self.height() };
                replica.push_unattested(record, self.now_ms(), self.state.rules());
            }
            volume.standby_replicas.push(replica);
        }
    }

    pub(super) fn count_standby_attestations(&self, volume: &mut Volume) {
        for index in 0..volume.standby_replicas.len() {
            let replica = &volume.standby_replicas[index];
            let mut versions = replica.unattested().iter().map(|record| record.version);
            if let Some(version) =
                versions.rfind(|it| volume.list_missing_attesters(replica, it).len() < REPLICA_COUNT - 1)
            {
                volume.standby_replicas[index].mark_attested(&version);
            }
        }
    }
}
