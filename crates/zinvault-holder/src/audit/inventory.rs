//! Compares the operator's recorded replicas with its store, to report those that an empty or old disk has lost.
//!
//! Damaged chunks are not a loss: they are healed under the recorded root.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::OperatorAction;
use zinvault_seal::Hash;

use crate::Action;
use crate::context::Context;
use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) struct Inventory {
    /// The recorded root of each replica when it was last searched, so that an unchanged one is loaded only once.
    searched_roots: BTreeMap<VolumeId, Hash>,
    unsearched_ids: BTreeSet<VolumeId>,
    /// These are searched again at the next tip, since a reorg may drop their reports.
    lost_ids: BTreeSet<VolumeId>,
    is_searching: bool,
}

impl Inventory {
    pub fn handle_tip(&mut self, context: &Context, changed_ids: &BTreeSet<VolumeId>) {
        self.unsearched_ids.append(&mut self.lost_ids);
        for &volume_id in changed_ids {
            let versions = list_expected_versions(context, volume_id);
            let Some(&ReplicaVersion { replica_root, .. }) = versions.first() else {
                self.searched_roots.remove(&volume_id);
                continue;
            };
            if self.searched_roots.insert(volume_id, replica_root) != Some(replica_root) || versions.len() > 1 {
                self.request_search(volume_id);
            }
        }
    }

    pub fn request_search(&mut self, volume_id: VolumeId) {
        self.unsearched_ids.insert(volume_id);
    }

    pub fn handle_result(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        missing_versions: Vec<(VolumeId, ReplicaVersion)>,
    ) {
        self.is_searching = false;
        for (volume_id, missing) in missing_versions {
            let versions = list_expected_versions(context, volume_id);
            if let Some(&ReplicaVersion { replica_root, .. }) = versions.first().filter(|_| versions.contains(&missing))
            {
                self.lost_ids.insert(volume_id);
                if outbox.push_record(OperatorAction::ReportLoss { volume_id, replica_root }) {
                    tracing::warn!(volume_id, %replica_root, "reporting the loss of a recorded replica");
                }
            }
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        if self.is_searching {
            return;
        }
        let mut versions = Vec::new();
        for volume_id in std::mem::take(&mut self.unsearched_ids) {
            versions.extend(list_expected_versions(context, volume_id).into_iter().map(|version| (volume_id, version)));
        }
        if !versions.is_empty() {
            self.is_searching = true;
            context.push_action(Action::FindVersions(versions));
        }
    }
}

/// Lists the version that the ledger has of the operator's copy, and then those against which it may ask for proofs.
fn list_expected_versions(context: &Context, volume_id: VolumeId) -> Vec<ReplicaVersion> {
    let Some(volume) = context.tip().get_volume(volume_id) else { return Vec::new() };
    let replica = volume.find_replica(&context.operator_id);
    let is_reportable = replica.is_some() || context.tip().rules().accepts_standby_losses;
    let recorded = volume.find_recorded_version(&context.operator_id);
    let Some(recorded) = recorded.filter(|it| is_reportable && it.sealed_chunk_count > 0) else { return Vec::new() };
    let obligations = replica.into_iter().flat_map(|replica| &replica.obligations);
    std::iter::once(recorded).chain(obligations.map(|obligation| obligation.version)).collect()
}
