//! Which operators this node reaches while the ledger is stalled. That shows who makes the interim copies.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use zinvault_ledger::ids::{Height, OperatorId};

#[derive(Default)]
pub(crate) struct StallProbe {
    /// The last final height at the last probe, and the result, which the first probe of a stall does not have.
    last_probe: Mutex<Option<(Height, Option<ReachableIds>)>>,
}

pub(crate) type ReachableIds = Arc<BTreeSet<OperatorId>>;

impl StallProbe {
    /// Records a probe. The first at `finalized_height` only dials, so its `reachable_ids` are incomplete.
    pub fn record_result(&self, finalized_height: Height, reachable_ids: BTreeSet<OperatorId>) {
        let mut last_probe = self.last_probe.lock();
        let has_dialed = last_probe.as_ref().is_some_and(|(height, _)| *height == finalized_height);
        *last_probe = Some((finalized_height, has_dialed.then(|| reachable_ids.into())));
    }

    /// Returns `None` unless the ledger is stalled at `finalized_height`.
    pub(crate) fn get_reachable_ids(&self, finalized_height: Height) -> Option<ReachableIds> {
        self.last_probe.lock().clone().filter(|(height, _)| *height == finalized_height)?.1
    }
}
