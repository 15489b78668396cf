//! What follows a failed routine check: a request for a heartbeat, and a demand only if a live holder keeps failing.
//!
//! A partition, a reboot or a slow link thus causes no chunk proofs on the ledger. See `journal/decisions/demand-budgets.md`.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IteratorRandom;
use zinvault_ledger::batch::MAX_HEARTBEAT_REQUESTS;
use zinvault_ledger::ids::OperatorId;
use zinvault_ledger::operator::HeartbeatRequest;
use zinvault_ledger::records::OperatorAction;

use super::SpotCheck;
use super::spot_checks::{ReplicaKey, find_checkable_replica};
use crate::context::Context;
use crate::outbox::RecordOutbox;

/// The consecutive failures, each after a new heartbeat, that lead to a demand. One can be a check that was under way
/// when the holder returned.
const FAILURES_PER_DEMAND: u32 = 2;

/// The failures of one replica since it last passed a check.
struct FailureStreak {
    /// The holder's `last_heartbeat_request` at the latest failure.
    request: Option<HeartbeatRequest>,
    /// The failures that followed a heartbeat.
    live_failure_count: u32,
}

#[derive(Default)]
pub(super) struct Escalation {
    streaks: BTreeMap<ReplicaKey, FailureStreak>,
    /// The one replica outside the operator's volumes that keeps its streak, since its co-holders may excuse it.
    outside_suspect: Option<ReplicaKey>,
    /// A holder can refuse checks and answer the demand, so an outsider risks one deposit in each `audit_period_ms`.
    next_outside_suspect_ms: u64,
    /// The operators that failed a check and are not yet obliged to a heartbeat.
    suspect_ids: BTreeSet<OperatorId>,
    next_request_ms: u64,
}

impl Escalation {
    /// Returns the replica outside the operator's volumes that needs further checks.
    pub fn outside_suspect(&self) -> Option<ReplicaKey> {
        self.outside_suspect
    }

    pub fn handle_success(&mut self, check: &SpotCheck) {
        let key = (check.volume_id, check.holder_id);
        self.streaks.remove(&key);
        self.outside_suspect.take_if(|suspect| *suspect == key);
    }

    /// Returns whether the failure deserves a demand. Each further demand takes twice the failures, because its sender
    /// pays if the holder answers it.
    pub fn handle_failure(&mut self, context: &Context, check: &SpotCheck) -> bool {
        let (state, key) = (context.tip(), (check.volume_id, check.holder_id));
        self.suspect_ids.insert(check.holder_id);
        let request = state.get_operator(&check.holder_id).and_then(|holder| holder.last_heartbeat_request);
        let streak = self.streaks.entry(key).or_insert(FailureStreak { request, live_failure_count: 0 });
        let previous = std::mem::replace(&mut streak.request, request);
        let has_new_heartbeat = previous != request
            && (previous.is_some_and(|it| !it.is_answered) || request.is_some_and(|it| it.is_answered));
        streak.live_failure_count = streak.live_failure_count.saturating_add(has_new_heartbeat.into());
        let deserves_demand = has_new_heartbeat
            && streak.live_failure_count >= FAILURES_PER_DEMAND
            && streak.live_failure_count.is_power_of_two();
        if !shares_volume(context, key) && self.next_outside_suspect_ms <= context.now_ms {
            self.outside_suspect.get_or_insert(key);
        }
        if self.outside_suspect.take_if(|suspect| deserves_demand && *suspect == key).is_some() {
            self.next_outside_suspect_ms = context.add_delay(context.parameters().audit_period_ms);
        }
        deserves_demand
    }

    /// Requests heartbeats at most once a time unit. Each checker names other suspects, so a few records cover all.
    pub fn advance(&mut self, context: &Context, outbox: &mut RecordOutbox, rng: &mut impl Rng) {
        if context.now_ms < self.next_request_ms {
            return;
        }
        let state = context.tip();
        self.outside_suspect.take_if(|key| find_checkable_replica(state, *key).is_none());
        self.streaks.retain(|key, _| shares_volume(context, *key) || self.outside_suspect == Some(*key));
        self.suspect_ids.retain(|id| {
            let has_volumes = state.list_operator_volumes(id).next().is_some();
            has_volumes && state.get_operator(id).is_some_and(|suspect| !suspect.must_resume())
        });
        let allowed_ids = self.suspect_ids.iter().copied().filter(|id| state.may_request_heartbeat(id, state.height()));
        let operator_ids = allowed_ids.choose_multiple(rng, MAX_HEARTBEAT_REQUESTS);
        if !operator_ids.is_empty() {
            tracing::info!(?operator_ids, "requesting heartbeats after failed spot checks");
            self.suspect_ids.retain(|id| !operator_ids.contains(id));
            outbox.push_record(OperatorAction::RequestHeartbeats(operator_ids));
            self.next_request_ms = context.add_delay(context.time_unit_ms());
        }
    }
}

/// Returns whether the replica exists, and the operator has a copy of its volume too.
fn shares_volume(context: &Context, (volume_id, holder_id): ReplicaKey) -> bool {
    let volume = context.tip().get_volume(volume_id);
    volume.is_some_and(|it| it.find_replica(&holder_id).and(it.find_recorded_version(&context.operator_id)).is_some())
}
