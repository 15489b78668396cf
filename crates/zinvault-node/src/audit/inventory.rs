//! Compares the operator's recorded copies with its store, to find those that an empty or old disk has lost.

use std::collections::BTreeMap;

use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::state::State;
use zinvault_store::replica::ReplicaStore;

/// Remembers the versions that were found, so that an unchanged volume is loaded only once after each start.
#[derive(Default)]
pub(super) struct Inventory {
    found_versions: BTreeMap<VolumeId, ReplicaVersion>,
}

impl Inventory {
    /// Returns a loss report for each copy of which `state` expects a version that is not stored.
    ///
    /// Damaged chunks are not a loss: they are healed under the recorded root.
    pub fn list_loss_reports(
        &mut self,
        replicas: &ReplicaStore,
        state: &State,
        operator_id: &OperatorId,
    ) -> Vec<OperatorAction> {
        let previously_found = std::mem::take(&mut self.found_versions);
        let mut reports = Vec::new();
        for volume in state.list_operator_volumes(operator_id) {
            let volume_id = volume.id;
            let Some(replica) = volume.find_replica(operator_id).filter(|copy| copy.version.sealed_chunk_count > 0)
            else {
                continue;
            };
            let is_unchanged =
                replica.obligations.is_empty() && previously_found.get(&volume_id) == Some(&replica.version);
            let mut expected =
                replica.obligations.iter().map(|obligation| &obligation.version).chain([&replica.version]);
            // An I/O error may be transient. If it persists, demands follow, and the copy is examined again.
            if !is_unchanged && expected.any(|version| matches!(replicas.find_version(volume_id, version), Ok(None))) {
                reports.push(OperatorAction::ReportLoss { volume_id, replica_root: replica.version.replica_root });
            } else {
                self.found_versions.insert(volume_id, replica.version);
            }
        }
        reports
    }
}
