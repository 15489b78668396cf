//! Finds the operators for which something is due, without reading the others.

use std::collections::BTreeSet;

use imbl::OrdSet;

use super::State;
use super::merkle_map::MerkleMap;
use crate::ids::{OperatorId, Tick};
use crate::operator::{Membership, Operator, RefreshJob};
use crate::parameters::Parameters;

/// Each query first applies the differences between `indexed` and the current operators.
#[derive(Clone, Default)]
pub(super) struct OperatorTimers {
    indexed: MerkleMap<OperatorId, Operator>,
    /// The result of [`find_timer_ms`].
    timers: OrdSet<(u64, OperatorId)>,
    /// The `end_tick` of each refresh job, until it is reached.
    refresh_ticks: OrdSet<(Tick, OperatorId)>,
    /// From then on, the refresh offset at which the job's windows have covered its volume.
    refresh_offsets: OrdSet<(u64, OperatorId)>,
}

/// Finds the ledger time of the operator's next audit, late heartbeat, or step of its maintenance or exit.
fn find_timer_ms(operator: &Operator, parameters: &Parameters) -> u64 {
    let exit_ms = match operator.membership {
        Membership::Active => u64::MAX,
        Membership::Draining => 0,
        Membership::Unbonding { release_ms } => release_ms,
    };
    let timeout_ms = parameters.early_repair_ms().min(parameters.deadline_ms);
    let heartbeat_ms = operator.find_open_heartbeat_request().map_or(u64::MAX, |request| request.time_ms + timeout_ms);
    let own_ms = operator.maintenance.map_or(operator.next_audit_ms, |window| window.get_timer_ms(parameters));
    own_ms.min(exit_ms).min(heartbeat_ms)
}

fn get_end_offset(job: RefreshJob) -> u64 {
    job.start_offset + job.prefix.chunk_count
}

fn list_due_ids(timers: &OrdSet<(u64, OperatorId)>, now: u64) -> BTreeSet<OperatorId> {
    timers.iter().take_while(|(due, _)| *due <= now).map(|(_, operator_id)| *operator_id).collect()
}

impl State {
    fn update_operator_timers(&mut self) -> &mut OperatorTimers {
        let (index, parameters) = (&mut self.index.operators, &self.globals.parameters);
        let mut changed_ids = BTreeSet::new();
        self.operators.visit_changes(&index.indexed, |operator| changed_ids.extend([operator.id]));
        for operator_id in changed_ids {
            let [old, new] = [&index.indexed, &self.operators]
                .map(|operators| operators.get(operator_id).map(|it| (find_timer_ms(it, parameters), it.refresh)));
            if let Some((timer_ms, job)) = old.filter(|_| old != new) {
                index.timers.remove(&(timer_ms, operator_id));
                if let Some(job) = job {
                    index.refresh_ticks.remove(&(job.end_tick, operator_id));
                    index.refresh_offsets.remove(&(get_end_offset(job), operator_id));
                }
            }
            if let Some((timer_ms, job)) = new.filter(|_| old != new) {
                index.timers.insert((timer_ms, operator_id));
                index.refresh_ticks.extend(job.map(|job| (job.end_tick, operator_id)));
            }
        }
        index.indexed = self.operators.clone();
        index
    }

    /// Lists the operators whose audit is due, whose heartbeat is late or whose exit may advance.
    pub(crate) fn list_due_operator_ids(&mut self) -> BTreeSet<OperatorId> {
        let now_ms = self.ledger_time_ms();
        list_due_ids(&self.update_operator_timers().timers, now_ms)
    }

    /// Lists the operators whose refresh job is finished, and those of the volumes that differ from `parent`'s.
    pub(crate) fn list_refresh_candidate_ids(&mut self, parent: &Self) -> BTreeSet<OperatorId> {
        let (tick, offset) = (self.tick(), self.globals.clock.refresh_offsets.start);
        let index = self.update_operator_timers();
        while let Some(&(_, operator_id)) = index.refresh_ticks.get_min().filter(|(end_tick, _)| *end_tick <= tick) {
            index.refresh_ticks.remove_min();
            let job = index.indexed.get(operator_id).and_then(|operator| operator.refresh);
            index.refresh_offsets.extend(job.map(|job| (get_end_offset(job), operator_id)));
        }
        let mut operator_ids = list_due_ids(&index.refresh_offsets, offset);
        self.volumes.visit_changes(&parent.volumes, |entry| operator_ids.extend(entry.get_volume().holder_ids()));
        operator_ids
    }
}
