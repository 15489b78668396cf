//! Why the ledger gives an operator no new copies, for its status and its metrics.

use crate::operator::{Membership, Operator};
use crate::parameters::Parameters;
use crate::state::compute_queue_distance;
use crate::transition::assignment::find_reference_position;
use crate::transition::capacity::SpaceUse;

macro_rules! define_reasons {
    ($($variant:ident: $name:literal, $explanation:literal;)*) => {
        /// One cause for which an operator gets no new volumes, or fewer than its share.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum IdleReason {
            $(#[doc = $explanation] $variant,)*
        }

        impl IdleReason {
            /// Every reason, the most serious first.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name in JSON and in metrics, and the explanation for the operator.
            pub fn get_texts(self) -> (&'static str, &'static str) {
                match self {
                    $(Self::$variant => ($name, $explanation),)*
                }
            }
        }
    };
}

define_reasons! {
    Expelled: "expelled", "a wrongly sealed chunk was proven, and the operator is expelled";
    Leaving: "leaving", "the operator is leaving the network";
    Maintenance: "maintenance", "the operator is in maintenance until its node restarts, or until `operator maintenance --end`";
    Suspended: "suspended", "the node missed a deadline; start it, and check its log and that its ports are reachable";
    HeartbeatLate: "heartbeat_late", "the node has not answered a request for a heartbeat, and will be suspended";
    DiskFull: "disk_full", "the node reports that its disks are full, faulty or slow, or that its bandwidth limit is below the least sealing rate";
    CapacityInactive: "capacity_inactive", "the network admits new capacity gradually, and has admitted less than one volume of it so far";
    CapacityUsed: "capacity_used", "the declared capacity is used, except for the reserve for repairs; raise it with `operator update --capacity`";
    Probation: "probation", "the operator recently lost a copy or raised false alarms, so others are preferred for one audit period";
    Stalls: "stalls", "uploads recently stalled in its volumes, so it may hold fewer open volumes for a time";
    AheadOfShare: "ahead_of_share", "it has had more than its share by capacity, and gets more when the others have caught up";
}

impl Operator {
    /// Lists the reasons that apply at ledger time `now_ms`. `operators` are all on the ledger.
    pub fn list_idle_reasons<'a>(
        &self,
        operators: impl IntoIterator<Item = &'a Operator>,
        parameters: &Parameters,
        now_ms: u64,
    ) -> Vec<IdleReason> {
        let assignable = operators.into_iter().filter(|operator| operator.is_assignable());
        let reference =
            find_reference_position(assignable.map(|it| (it.queue_position, it.active_capacity_bytes)).collect());
        let (capacity_bytes, volume_bytes) = (self.active_capacity_bytes, parameters.volume_bytes);
        let lead = compute_queue_distance(parameters.assignment_band_volumes * volume_bytes, capacity_bytes);
        let required_bytes =
            self.usage.reserved_bytes + SpaceUse::Growth.compute_reserve(capacity_bytes, parameters) + volume_bytes;
        let lacks_room = self.membership == Membership::Active && capacity_bytes < required_bytes;
        let is_growing = capacity_bytes < self.profile.capacity_bytes;
        let applies = |reason: &IdleReason| match reason {
            IdleReason::Expelled => self.is_expelled,
            IdleReason::Leaving => self.membership != Membership::Active && !self.is_expelled,
            IdleReason::Maintenance => self.maintenance.is_some(),
            IdleReason::Suspended => self.is_suspended && self.maintenance.is_none(),
            IdleReason::HeartbeatLate => self.maintenance.is_none() && self.has_late_heartbeat(parameters, now_ms),
            IdleReason::DiskFull => self.is_disk_full,
            IdleReason::CapacityInactive => lacks_room && is_growing,
            IdleReason::CapacityUsed => lacks_room && !is_growing,
            IdleReason::Probation => now_ms < self.probation_end_ms,
            IdleReason::Stalls => self.freeze.count_slots(now_ms) > 0,
            IdleReason::AheadOfShare => self.is_assignable() && self.queue_position.saturating_sub(lead) > reference,
        };
        IdleReason::ALL.iter().copied().filter(applies).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operator::HeartbeatRequest;
    use crate::state::State;
    use crate::test_utils::build_genesis;

    #[test]
    fn each_condition_that_keeps_an_operator_from_new_volumes_has_its_own_reason() {
        let state = State::from_genesis(&build_genesis(Parameters::production(), 8, 1)).unwrap();
        let list_reasons = |edit: fn(&mut Operator)| {
            let mut operator = state.list_operators().next().unwrap().clone();
            edit(&mut operator);
            operator.list_idle_reasons(state.list_operators(), state.parameters(), 60_000)
        };
        assert_eq!(list_reasons(|_| {}), []);
        let cases: [(fn(&mut Operator), _); 9] = [
            (|it| it.membership = Membership::Draining, IdleReason::Leaving),
            (|it| it.is_suspended = true, IdleReason::Suspended),
            (
                |it| it.last_heartbeat_request = Some(HeartbeatRequest { height: 1, time_ms: 0, is_answered: false }),
                IdleReason::HeartbeatLate,
            ),
            (|it| it.is_disk_full = true, IdleReason::DiskFull),
            (|it| it.active_capacity_bytes = 0, IdleReason::CapacityInactive),
            (|it| it.usage.reserved_bytes = it.active_capacity_bytes / 8 * 7, IdleReason::CapacityUsed),
            (|it| it.probation_end_ms = 60_001, IdleReason::Probation),
            (|it| (it.freeze.slot_count, it.freeze.end_ms) = (1, 60_001), IdleReason::Stalls),
            (|it| it.queue_position += 1 << 32, IdleReason::AheadOfShare),
        ];
        for (edit, expected) in cases {
            assert_eq!(list_reasons(edit), [expected]);
        }
    }
}
