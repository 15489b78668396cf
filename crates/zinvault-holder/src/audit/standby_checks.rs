//! A holder's checks of the standbys of its volumes, and its reports of those that keep failing.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::records::OperatorAction;

use super::spot_checks::sample_positions;
use super::{CheckFailure, SpotCheck, SpotCheckKind};
use crate::Action;
use crate::context::Context;
use crate::outbox::RecordOutbox;

/// The samples among the chunks that are new since the last passed check.
const NEW_CHUNK_SAMPLE_COUNT: u64 = 14;
const OLD_CHUNK_SAMPLE_COUNT: u64 = 2;
/// The mean time units between the checks of a copy that does not grow.
const ROUTINE_PERIOD_UNITS: u64 = 6;

struct WatchedStandby {
    assigned_height: Height,
    checked_chunk_count: u64,
    next_routine_ms: u64,
    is_running: bool,
    /// The time of the first failure in a row, and its samples. Retries repeat them, so that no gap passes by chance.
    failure: Option<(u64, Vec<u64>)>,
    /// Whether its operator has been in maintenance since the last check that it passed.
    is_in_maintenance: bool,
}

pub(crate) struct StandbyChecks {
    rng: ChaCha20Rng,
    standbys: BTreeMap<(VolumeId, OperatorId), WatchedStandby>,
    next_step_ms: u64,
}

impl StandbyChecks {
    pub fn new(secret_seed: [u8; 32]) -> Self {
        let rng = ChaCha20Rng::from_seed(hash_value("standby-check-seed", &secret_seed).0);
        Self { rng, standbys: BTreeMap::new(), next_step_ms: 0 }
    }

    /// Watches the active standbys with a record in those of `changed_ids` that the operator holds.
    pub fn handle_tip(&mut self, context: &Context, changed_ids: &BTreeSet<VolumeId>) {
        for &volume_id in changed_ids {
            let keys = (volume_id, OperatorId([0; 32]))..=(volume_id, OperatorId([u8::MAX; 32]));
            let mut previous: BTreeMap<_, _> = self.standbys.extract_if(keys, |_, _| true).collect();
            let volume =
                context.tip().get_volume(volume_id).filter(|it| it.holder_ids().contains(&context.operator_id));
            for standby in volume.into_iter().flat_map(|volume| volume.list_good_standbys(1)) {
                let (key, assigned_height) = ((volume_id, standby.operator_id), standby.assigned_height);
                let new = WatchedStandby {
                    assigned_height,
                    checked_chunk_count: 0,
                    next_routine_ms: 0,
                    is_running: false,
                    failure: None,
                    is_in_maintenance: false,
                };
                let watched = previous.remove(&key).filter(|watched| watched.assigned_height == assigned_height);
                self.standbys.insert(key, watched.unwrap_or(new));
            }
        }
    }

    /// Once a time unit, checks the copies that have grown, have failed, or are due for a routine check.
    pub fn advance(&mut self, context: &mut Context) {
        if self.standbys.is_empty() || !context.is_due(self.next_step_ms) {
            return;
        }
        self.next_step_ms = context.schedule_after(context.time_unit_ms());
        let (view, period_ms) = (context.view.clone(), context.time_unit_ms().saturating_mul(ROUTINE_PERIOD_UNITS));
        for (&(volume_id, holder_id), watched) in self.standbys.iter_mut().filter(|(_, it)| !it.is_running) {
            let standby = view.tip.state.get_volume(volume_id).and_then(|volume| volume.find_standby(&holder_id));
            let Some(version) = standby.map(|standby| standby.version) else { continue };
            let (boundary, end) =
                (watched.checked_chunk_count.min(version.sealed_chunk_count), version.sealed_chunk_count);
            let positions = match &watched.failure {
                Some((_, positions)) if positions.iter().all(|position| *position < end) => positions.clone(),
                None if boundary == end && context.now_ms < watched.next_routine_ms => continue,
                _ => [(0..boundary, OLD_CHUNK_SAMPLE_COUNT), (boundary..end, NEW_CHUNK_SAMPLE_COUNT)]
                    .map(|(positions, sample_count)| sample_positions(&mut self.rng, positions, sample_count))
                    .concat(),
            };
            let delay_ms = period_ms.saturating_mul(self.rng.random_range(75..=125)) / 100;
            (watched.is_running, watched.next_routine_ms) = (true, context.add_delay(delay_ms));
            let check = SpotCheck {
                kind: SpotCheckKind::Standby,
                volume_id,
                holder_id,
                version,
                positions,
                preseals: Vec::new(),
            };
            context.push_action(Action::RunSpotCheck { timeout_ms: check.get_timeout_ms(context.parameters()), check });
        }
    }

    /// Reports a wrong chunk at once. Other failures must last for `grace_ms`, so that a reboot moves no data.
    pub fn handle_result(
        &mut self,
        context: &Context,
        outbox: &mut RecordOutbox,
        check: SpotCheck,
        result: Result<(), CheckFailure>,
    ) {
        let SpotCheck { volume_id, holder_id: standby_id, version, positions, .. } = check;
        let Some(watched) = self.standbys.get_mut(&(volume_id, standby_id)).filter(|it| it.is_running) else { return };
        watched.is_running = false;
        let has_window = context.tip().get_operator(&standby_id).is_some_and(|it| it.maintenance.is_some());
        watched.is_in_maintenance = has_window || watched.is_in_maintenance && result.is_err();
        let Err(CheckFailure { cause, report }) = result else {
            (watched.checked_chunk_count, watched.failure) = (version.sealed_chunk_count, None);
            return;
        };
        // While the chain is paused, this operator may be the one that is cut off.
        let previous = watched.failure.take().filter(|_| context.view.pause_reason.is_none());
        let start_ms = previous.map_or(context.now_ms, |(start_ms, _)| start_ms);
        watched.failure = Some((start_ms, positions));
        let parameters = context.parameters();
        let grace_ms =
            if watched.is_in_maintenance { parameters.get_restart_timeout_ms() } else { parameters.grace_ms };
        if (report.is_some() || start_ms.saturating_add(grace_ms) <= context.now_ms)
            && outbox.push_record(OperatorAction::ReportStandby { volume_id, standby_id })
        {
            tracing::info!(volume_id, %standby_id, %cause, "reporting a standby that fails its checks");
        }
    }
}
