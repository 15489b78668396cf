//! Decides when a refresh window is sealed, and keeps a finished refresh until its record is final.

use std::collections::BTreeMap;

use zinvault_consensus::ChainView;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::state::State;
use zinvault_seal::Hash;

use super::SealedVersion;
use crate::Action;
use crate::context::Context;

/// The delay before a failed window is sealed again, as a divisor of the time unit.
const RETRY_DIVISOR: u64 = 10;

#[derive(Default)]
pub(crate) struct Refresh {
    /// When to seal the round's window, unless that has started.
    window_time_ms: Option<u64>,
    /// The refreshes that are being finished (`None`), or that wait for their record to become final.
    versions: BTreeMap<VolumeId, Option<SealedVersion>>,
    /// The last tip at which each volume had such a refresh, until its superseded version may be deleted. Another
    /// refresh before then would postpone that deletion, and repeated ones would fill the disk.
    active_heights: BTreeMap<VolumeId, Height>,
}

impl Refresh {
    pub(super) fn list_versions(&self) -> impl Iterator<Item = &SealedVersion> {
        self.versions.values().flatten()
    }

    /// Finishes the refresh job that ended after `previous_view`, and forgets the versions whose record is final.
    pub(super) fn start_round(&mut self, context: &mut Context, previous_view: &ChainView) {
        self.window_time_ms = Some(0);
        let (view, operator_id) = (context.view.clone(), context.operator_id);
        let (tip, finalized) = (&view.tip.state, &view.finalized.state);
        let find_recorded =
            |state: &State, volume_id| Some(state.get_volume(volume_id)?.find_replica(&operator_id)?.version);
        self.active_heights.retain(|_, height| !finalized.has_challenge_expired(height.saturating_add(1)));
        if let Some(job) = previous_view.tip.state.get_operator(&operator_id).and_then(|operator| operator.refresh)
            && job.is_finished(tip)
            && job.renews_copy(tip)
            && !self.versions.contains_key(&job.volume_id)
            && !self.active_heights.contains_key(&job.volume_id)
            && let Some(recorded) = find_recorded(tip, job.volume_id)
        {
            context.push_action(Action::FinishRefresh { volume_id: job.volume_id, recorded, salt: view.challenge });
            self.versions.insert(job.volume_id, None);
        }
        self.versions.retain(|&volume_id, version| {
            context.push_action(Action::RetainVersions { volume_id, tip_height: tip.height() });
            self.active_heights.insert(volume_id, tip.height());
            version.as_ref().is_none_or(|version| {
                find_recorded(tip, volume_id).is_some_and(|recorded| recorded.sealed_chunk_count == version.chunk_count)
                    && find_recorded(finalized, volume_id).is_none_or(|it| it.replica_root != version.replica_root)
            })
        });
    }

    pub(super) fn advance(&mut self, context: &mut Context) {
        if self.window_time_ms.take_if(|time_ms| context.is_due(*time_ms)).is_some() {
            context.push_action(Action::SealRefreshWindow { view: context.view.clone() });
        }
    }

    pub fn handle_window_failure(&mut self, context: &Context, challenge: Hash) {
        if challenge == context.view.challenge {
            self.window_time_ms = Some(context.add_delay(context.time_unit_ms() / RETRY_DIVISOR));
        }
    }

    /// Retries a failed window at once, since its volume may have been the one that was missing.
    pub(super) fn handle_new_version(&mut self) {
        self.window_time_ms = self.window_time_ms.map(|_| 0);
    }

    pub(super) fn handle_result(&mut self, volume_id: VolumeId, result: Result<SealedVersion, String>) {
        match result {
            Ok(version) => self.versions.insert(volume_id, Some(version)),
            Err(error) => {
                tracing::warn!(volume_id, "cannot finish the refresh: {error}");
                self.versions.remove(&volume_id)
            }
        };
    }
}
