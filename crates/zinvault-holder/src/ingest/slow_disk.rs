//! Withdraws an operator from new work while its disk is much slower than those of its co-holders.
//!
//! The ledger knows only a full disk. That report also ends the operator's standby copies of open volumes, which no
//! holder can do, and costs the other holders nothing. See `journal/decisions/silent-and-slow-holders.md`.

use zinvault_ledger::operator::Membership;

use super::co_holder_probes::{CoHolderProbes, MIN_OPERATOR_COUNT};
use crate::context::Context;

/// The disk must be slow for this long, so that one stall withdraws nobody.
const MIN_SLOW_MS: u64 = 2_500;
/// The operator returns after its syncs have taken less than [`FAST_SYNC_MS`] for this many time units.
const RECOVERY_UNITS: u64 = 6;
const FAST_SYNC_MS: u64 = 300;
/// No further operator withdraws once one in this many reports a full disk.
const MAX_WITHDRAWN_DIVISOR: usize = 5;

#[derive(Default, Clone, Copy)]
pub(super) enum SlowDisk {
    #[default]
    Fast,
    Slow {
        since_ms: u64,
    },
    Withdrawn {
        last_slow_ms: u64,
    },
}

impl SlowDisk {
    pub fn is_withdrawn(self) -> bool {
        matches!(self, Self::Withdrawn { .. })
    }

    pub fn advance(&mut self, context: &mut Context, probes: &CoHolderProbes) {
        let now_ms = context.now_ms;
        *self = match *self {
            Self::Withdrawn { last_slow_ms } => {
                let last_slow_ms = if context.sync_ms >= FAST_SYNC_MS { now_ms } else { last_slow_ms };
                let end_ms = last_slow_ms.saturating_add(context.time_unit_ms().saturating_mul(RECOVERY_UNITS));
                let assignable = context.tip().list_operators().filter(|operator| operator.is_assignable());
                let is_needed = assignable.take(MIN_OPERATOR_COUNT).count() < MIN_OPERATOR_COUNT - 1;
                if is_needed || context.is_due(end_ms) { Self::Fast } else { Self::Withdrawn { last_slow_ms } }
            }
            _ if !probes.is_slow_disk(context.sync_ms) => Self::Fast,
            Self::Fast => Self::Slow { since_ms: now_ms },
            Self::Slow { since_ms }
                if context.is_due(since_ms.saturating_add(MIN_SLOW_MS)) && may_withdraw(context) =>
            {
                tracing::warn!(sync_ms = context.sync_ms, "taking no new work, because the disk is slow");
                Self::Withdrawn { last_slow_ms: now_ms }
            }
            slow => slow,
        };
    }
}

/// A withdrawal would cancel the operator's repairs, and costs a fee unless its budget for disruptions has room.
fn may_withdraw(context: &Context) -> bool {
    let (state, own_id) = (context.tip(), &context.operator_id);
    let members = || state.list_operators().filter(|operator| operator.membership == Membership::Active);
    let mut replicas = state.list_unsealed_volumes(own_id).filter_map(|volume| volume.find_replica(own_id));
    state.get_operator(own_id).is_some_and(|operator| operator.disruption_refill_ms <= state.ledger_time_ms())
        && replicas.all(|replica| replica.is_holder())
        && members().filter(|operator| operator.is_disk_full).count() < members().count() / MAX_WITHDRAWN_DIVISOR
}
