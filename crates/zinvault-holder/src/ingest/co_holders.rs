//! Which co-holders are asked for acknowledgements, and when one that gives none is reported to the ledger.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::ids::OperatorId;

use crate::context::Context;

/// A co-holder is avoided for a time unit after a failure. Consecutive failures double that up to this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 3;
/// The consecutive failures before a co-holder can count as silent.
const MIN_FAILURE_COUNT: u32 = 3;
/// The time units of silence that suffice if the co-holder has stalled before, or blocks all of the operator's volumes.
const SHORT_SILENCE_UNITS: u64 = 3;

/// A co-holder's failures since its last acknowledgement.
struct Silence {
    start_ms: u64,
    failure_count: u32,
    backoff_count: u32,
}

#[derive(Default)]
pub(super) struct CoHolders {
    disconnected_ids: BTreeSet<OperatorId>,
    /// The time until which a co-holder is not asked to acknowledge bulk (`true`) or other files.
    backoff_ends_ms: BTreeMap<(OperatorId, bool), u64>,
    silences: BTreeMap<OperatorId, Silence>,
    /// The co-holders that have failed since the last call of [`Self::take_silent_ids`].
    failed_ids: BTreeSet<OperatorId>,
}

impl CoHolders {
    pub fn is_available(&self, now_ms: u64, id: &OperatorId, is_bulk: bool) -> bool {
        !self.disconnected_ids.contains(id) && self.backoff_ends_ms.get(&(*id, is_bulk)) <= Some(&now_ms)
    }

    pub fn set_disconnected_ids(&mut self, context: &Context, ids: BTreeSet<OperatorId>) {
        // A reboot is forgotten. Failed requests are not, or reconnecting would hide them.
        for reconnected_id in self.disconnected_ids.difference(&ids) {
            self.silences.retain(|id, silence| id != reconnected_id || silence.backoff_count > 0);
        }
        for &id in &ids {
            self.count_failure(context, id);
        }
        self.disconnected_ids = ids;
    }

    pub fn record_acknowledgement(&mut self, id: &OperatorId) {
        self.silences.remove(id);
    }

    /// A busy co-holder may have refused only one account, whose uploads must not exclude those of the others.
    pub fn record_refusal(&mut self, context: &Context, id: OperatorId, is_bulk: bool, is_busy: bool) {
        let was_available = self.is_available(context.now_ms, &id, is_bulk);
        let silence = self.count_failure(context, id);
        if was_available && !is_busy {
            let factor = 2u64.pow(silence.backoff_count.min(MAX_BACKOFF_DOUBLINGS));
            silence.backoff_count = silence.backoff_count.saturating_add(1);
            self.backoff_ends_ms
                .insert((id, is_bulk), context.add_delay(context.time_unit_ms().saturating_mul(factor)));
        }
    }

    fn count_failure(&mut self, context: &Context, id: OperatorId) -> &mut Silence {
        self.failed_ids.insert(id);
        let silence =
            self.silences.entry(id).or_insert(Silence { start_ms: context.now_ms, failure_count: 0, backoff_count: 0 });
        silence.failure_count = silence.failure_count.saturating_add(1);
        // While the chain is paused, this operator may be the one that is cut off.
        if context.view.pause_reason.is_some() {
            silence.start_ms = context.now_ms;
        }
        silence
    }

    /// Returns the co-holders whose latest failure makes them silent. That normally takes as long as a suspension, so
    /// that a reboot closes no volume.
    pub fn take_silent_ids(&mut self, context: &Context, is_blocked: impl Fn(&Self) -> bool) -> BTreeSet<OperatorId> {
        let mut ids = std::mem::take(&mut self.failed_ids);
        ids.retain(|id| {
            let is_urgent = context.tip().count_recent_stalls(id) > 0 || is_blocked(self);
            let short_ms = context.time_unit_ms().saturating_mul(SHORT_SILENCE_UNITS);
            let duration_ms = if is_urgent { short_ms } else { context.parameters().deadline_ms };
            self.silences.get(id).is_some_and(|silence| {
                silence.failure_count >= MIN_FAILURE_COUNT
                    && silence.start_ms.saturating_add(duration_ms) <= context.now_ms
            })
        });
        ids
    }
}
