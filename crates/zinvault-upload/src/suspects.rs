//! The entry holders whose acknowledged uploads were released or never recorded.

use std::collections::BTreeMap;

use zinvault_ledger::ids::OperatorId;

use crate::Candidate;

/// The time units for which an operator is avoided after its first lost upload.
const AVOIDANCE_UNITS: u64 = 12;
const MAX_DOUBLINGS: u32 = 6;

#[derive(Debug, Default)]
pub(crate) struct Suspects {
    /// The end of each operator's avoidance, and how often it has been avoided since its last saved upload.
    avoidances: BTreeMap<OperatorId, (u64, u32)>,
}

impl Suspects {
    pub fn record_loss(&mut self, now_ms: u64, time_unit_ms: u64, operator_id: OperatorId) {
        let (end_ms, count) = self.avoidances.entry(operator_id).or_default();
        if *end_ms <= now_ms {
            let unit_count = AVOIDANCE_UNITS.saturating_mul(2u64.pow(MAX_DOUBLINGS.min(*count)));
            (*end_ms, *count) =
                (now_ms.saturating_add(time_unit_ms.saturating_mul(unit_count)), count.saturating_add(1));
        }
    }

    pub fn record_saved_upload(&mut self, now_ms: u64, operator_id: OperatorId) {
        self.avoidances.extract_if(operator_id..=operator_id, |_, (end_ms, _)| *end_ms <= now_ms).for_each(drop);
    }

    /// Marks the avoided operators as backing off. If they are the majority, the fault was not theirs.
    pub fn mark_candidates(&self, now_ms: u64, candidates: &[Candidate]) -> Vec<Candidate> {
        let is_avoided =
            |it: &Candidate| self.avoidances.get(&it.operator_id).is_some_and(|(end_ms, _)| now_ms < *end_ms);
        let are_few = candidates.iter().filter(|candidate| is_avoided(candidate)).count() <= candidates.len() / 2;
        let mark = |it: &Candidate| Candidate { is_backing_off: it.is_backing_off || are_few && is_avoided(it), ..*it };
        candidates.iter().map(mark).collect()
    }
}
