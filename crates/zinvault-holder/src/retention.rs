//! When a holder may delete plaintext, old versions of a replica, and whole replicas.
//!
//! Every rule reads the state after the last final block, so no reorg can make a deletion wrong.

use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::{Height, OperatorId, REPLICA_COUNT, Tick, VolumeId};
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

/// Computes the lowest expiry tick of a deal whose plaintext the operator may still have to seal.
///
/// A deal with a lower one can no longer be recorded, and if it was, the operator's seal of it is final.
pub fn compute_min_staged_expiry(finalized: &State, operator_id: &OperatorId) -> Tick {
    let oldest_unsealed_heights = finalized.list_unsealed_volumes(operator_id).filter_map(|volume| {
        let sealed_chunk_count = volume.find_replica(operator_id)?.version.sealed_chunk_count;
        volume.appends.iter().find(|append| append.prefix.chunk_count > sealed_chunk_count).map(|append| append.height)
    });
    finalized.get_tick_at(oldest_unsealed_heights.min().unwrap_or(finalized.height().saturating_add(1)))
}

/// What one operator has to keep of one volume.
#[derive(Debug, Clone, Copy)]
pub struct ReplicaRetention<'a> {
    pub finalized: &'a State,
    pub tip: &'a State,
    pub operator_id: &'a OperatorId,
    pub volume_id: VolumeId,
    /// At least the height of every tip at which the operator has sealed or signed anything for the volume.
    pub last_active_height: Height,
}

impl ReplicaRetention<'_> {
    /// Returns whether no block that is not final can contain a seal record that the operator has signed so far.
    pub fn is_settled(&self) -> bool {
        self.finalized.has_challenge_expired(self.last_active_height.saturating_add(1))
    }

    /// Returns the operator's version in the final state, as a holder, a replacement or a standby.
    pub fn find_final_version(&self) -> Option<ReplicaVersion> {
        self.finalized.get_volume(self.volume_id)?.find_recorded_version(self.operator_id)
    }

    /// Returns whether the ledger may ask for proofs against the version with `replica_root` and `chunk_count`.
    pub fn must_keep_version(&self, replica_root: &Hash, chunk_count: u64) -> bool {
        let Some(volume) = self.finalized.get_volume(self.volume_id) else { return true };
        // After a release, a promotion records a version that is shorter than the standby's.
        let standby_chunk_count = (volume.find_standby(self.operator_id))
            .map(|standby| standby.version.sealed_chunk_count.min(volume.prefix.chunk_count));
        if standby_chunk_count.is_some_and(|min_chunk_count| chunk_count >= min_chunk_count) {
            return true;
        }
        let Some(replica) = volume.find_replica(self.operator_id) else { return standby_chunk_count.is_none() };
        let final_chunk_count = replica.version.sealed_chunk_count;
        // A longer version is progress that is not final yet. One of equal length is a refresh or a dead fork's.
        chunk_count > final_chunk_count
            || (chunk_count == final_chunk_count && !self.is_settled())
            || replica.list_provable_versions().any(|version| version.replica_root == *replica_root)
    }

    /// Returns whether the replica is not assigned, and its volume has expired or has three final replicas without it.
    pub fn may_remove_replica(&self) -> bool {
        let is_dispensable = |state: &State| {
            state.get_volume(self.volume_id).is_none_or(|volume| {
                let is_suspended = |id| state.get_operator(id).is_none_or(|it| it.has_suspended_copies());
                volume.find_recorded_version(self.operator_id).is_none()
                    && volume.count_good_copies() == REPLICA_COUNT
                    && !volume.holders().iter().any(|holder| is_suspended(&holder.operator_id))
            })
        };
        self.is_settled() && is_dispensable(self.finalized) && is_dispensable(self.tip)
    }
}
