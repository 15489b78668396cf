//! Compares the operator's recorded replicas with its store, to report those that an empty or old disk has lost.
//!
//! Damaged chunks are not a loss: they are healed under the recorded root. A copy that cannot be healed is one. Its
//! versions are still stored, so a lost copy is recorded again only after a scan, also by a later process.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::OperatorAction;
use zinvault_ledger::standby::StandbyStatus;
use zinvault_seal::Hash;

use crate::Action;
use crate::context::Context;
use crate::outbox::RecordOutbox;

#[derive(Default)]
pub(crate) struct Inventory {
    /// The recorded root of each replica when it was last searched, so that an unchanged one is loaded only once.
    searched_roots: BTreeMap<VolumeId, Hash>,
    unsearched_ids: BTreeSet<VolumeId>,
    /// These are searched again at the next tip, since a reorg may drop their reports.
    lost_ids: BTreeSet<VolumeId>,
    is_searching: bool,
    /// The copies that the own disk keeps from being read or healed.
    unusable_ids: BTreeSet<VolumeId>,
    /// Set at each tip, since a reorg may drop a report, and by a new unusable copy.
    needs_reports: bool,
    /// The copies that the ledger shows as lost, and whose scan has been requested.
    scanned_ids: BTreeSet<VolumeId>,
}

impl Inventory {
    pub fn handle_tip(&mut self, context: &mut Context, changed_ids: &BTreeSet<VolumeId>) {
        self.unsearched_ids.append(&mut self.lost_ids);
        self.needs_reports = true;
        for &volume_id in changed_ids {
            if !is_recorded_as_lost(context, volume_id) {
                self.scanned_ids.remove(&volume_id);
            } else if self.scanned_ids.insert(volume_id) && context.unrecordable_ids.insert(volume_id) {
                context.push_action(Action::ScanCopy { volume_id });
            }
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
        outbox: &mut RecordOutbox,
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

    pub fn handle_scan(&mut self, context: &mut Context, volume_id: VolumeId, is_usable: bool) {
        if is_usable {
            self.unusable_ids.remove(&volume_id);
            context.unrecordable_ids.remove(&volume_id);
        } else {
            self.needs_reports |= self.unusable_ids.insert(volume_id);
            context.unrecordable_ids.insert(volume_id);
        }
    }

    pub fn report_unusable_copies(&mut self, context: &Context, outbox: &mut RecordOutbox) {
        if !std::mem::take(&mut self.needs_reports) {
            return;
        }
        for &volume_id in &self.unusable_ids {
            if let Some(&ReplicaVersion { replica_root, .. }) = list_expected_versions(context, volume_id).first()
                && outbox.push_record(OperatorAction::ReportLoss { volume_id, replica_root })
            {
                tracing::warn!(volume_id, %replica_root, "reporting the loss of a copy that cannot be read or healed");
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

/// Returns whether the operator's copy is empty on the ledger, as a loss report leaves it.
fn is_recorded_as_lost(context: &Context, volume_id: VolumeId) -> bool {
    let Some(volume) = context.tip().get_volume(volume_id) else { return false };
    match (volume.find_replica(&context.operator_id), volume.find_standby(&context.operator_id)) {
        (Some(replica), _) => replica.last_loss_ms.is_some() && replica.version.sealed_chunk_count == 0,
        (None, Some(standby)) => standby.status == StandbyStatus::Lapsed && standby.version.sealed_chunk_count == 0,
        (None, None) => false,
    }
}

/// Lists the version that the ledger has of the operator's copy, and then those against which it may ask for proofs.
fn list_expected_versions(context: &Context, volume_id: VolumeId) -> Vec<ReplicaVersion> {
    let Some(volume) = context.tip().get_volume(volume_id) else { return Vec::new() };
    let replica = volume.find_replica(&context.operator_id);
    let recorded = volume.find_recorded_version(&context.operator_id);
    let Some(recorded) = recorded.filter(|it| it.sealed_chunk_count > 0) else { return Vec::new() };
    let obligations = replica.into_iter().flat_map(|replica| &replica.obligations);
    std::iter::once(recorded).chain(obligations.map(|obligation| obligation.version)).collect()
}
