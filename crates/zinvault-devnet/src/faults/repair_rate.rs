//! How fast the survivors sealed the copies of a repair, and what they did for the rest of its time.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zinvault_ledger::ids::OperatorId;

/// A replacement that fetched and sealed its copy and became a holder.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SealedCopy {
    pub operator_id: OperatorId,
    pub byte_count: u64,
    /// From the block that assigned the copy to the block that recorded it: first as heights, then as timestamps.
    pub period: Range<u64>,
}

/// The time from the first assignment to the last seal record.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct RateReport {
    copy_count: usize,
    sealed_gb: f64,
    survivor_count: usize,
    /// When half, 90% and all of the survivors with a copy had recorded their last one.
    finish_s: [f64; 3],
    /// The copies of the survivor that got the most.
    max_copy_count: usize,
    /// The mean for each survivor over the whole time. Compare it with the machines' sealing rate.
    survivor_mb_s: f64,
    /// The same over the time in which a survivor had an unrecorded copy.
    working_mb_s: f64,
    /// The shares of the survivors' time: with an unrecorded copy, waiting for one, and after their last one.
    working_percent: f64,
    waiting_percent: f64,
    finished_percent: f64,
}

impl RateReport {
    /// Returns `None` without `copies`.
    pub fn new<'a>(copies: impl Iterator<Item = &'a SealedCopy>, survivor_count: usize) -> Option<Self> {
        let mut copies = Vec::from_iter(copies);
        copies.sort_by_key(|copy| copy.period.start);
        let (start_ms, mut working_ms) = (copies.first()?.period.start, 0);
        let mut ends_and_counts = BTreeMap::<OperatorId, (u64, usize)>::new();
        for SealedCopy { operator_id, period, .. } in &copies {
            let (end_ms, count) = ends_and_counts.entry(*operator_id).or_default();
            working_ms += period.end.saturating_sub(period.start.max(*end_ms));
            (*end_ms, *count) = (period.end.max(*end_ms), *count + 1);
        }
        let mut finishes_ms = Vec::from_iter(ends_and_counts.values().map(|(end_ms, _)| end_ms - start_ms));
        finishes_ms.sort_unstable();
        let total_ms = (finishes_ms.last()? * survivor_count as u64).max(1);
        let (byte_count, used_ms) =
            (copies.iter().map(|it| it.byte_count).sum::<u64>(), finishes_ms.iter().sum::<u64>());
        let divide = |amount: u64, divisor: u64| (10.0 * amount as f64 / divisor.max(1) as f64).round() / 10.0;
        Some(Self {
            copy_count: copies.len(),
            sealed_gb: divide(byte_count, 1_000_000_000),
            survivor_count,
            finish_s: [50, 90, 100].map(|percent| divide(finishes_ms[(finishes_ms.len() - 1) * percent / 100], 1_000)),
            max_copy_count: ends_and_counts.values().map(|(_, count)| *count).max()?,
            survivor_mb_s: divide(byte_count, 1_000 * total_ms),
            working_mb_s: divide(byte_count, 1_000 * working_ms),
            working_percent: divide(100 * working_ms, total_ms),
            waiting_percent: divide(100 * (used_ms - working_ms), total_ms),
            finished_percent: divide(100 * total_ms.saturating_sub(used_ms), total_ms),
        })
    }
}

impl std::fmt::Display for RateReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { copy_count, sealed_gb, survivor_count, finish_s: [half_s, most_s, last_s], .. } = self;
        let Self { survivor_mb_s, working_mb_s, working_percent, waiting_percent, finished_percent, .. } = self;
        write!(
            formatter,
            "{survivor_count} survivors sealed {copy_count} copies of {sealed_gb} GB at {survivor_mb_s} MB/s each. From \
             the first assignment, half had finished after {half_s} s, 90% after {most_s} s and all after {last_s} s. They \
             worked for {working_percent}% of that time at {working_mb_s} MB/s, waited for an assignment for \
             {waiting_percent}%, and had finished for {finished_percent}%."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_copies_count_once_and_idle_survivors_count_as_finished() {
        let copies = [(1, 1_000..5_000), (1, 3_000..7_000), (1, 9_000..11_000), (2, 2_000..4_000)]
            .map(|(byte, period)| SealedCopy { operator_id: OperatorId([byte; 32]), byte_count: 50_000_000, period });
        let report = RateReport::new(copies.iter(), 4).unwrap();
        assert_eq!((report.survivor_mb_s, report.working_mb_s, report.finish_s), (5.0, 20.0, [3.0, 3.0, 10.0]));
        assert_eq!([report.working_percent, report.waiting_percent, report.finished_percent], [25.0, 7.5, 67.5]);
    }
}
