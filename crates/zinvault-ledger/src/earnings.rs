//! An operator's earnings in each recent month. They lie in the state, since nodes do not keep a month of blocks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chrono::{DateTime, Datelike};
use serde::Serialize;

use crate::ids::{Credits, OperatorId};
use crate::transition::Transition;

/// Two whole years and the current month.
pub const MAX_MONTH_COUNT: usize = 25;

/// What an operator has earned and paid in one calendar month of the blocks' timestamps, in UTC.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct MonthlyEarnings {
    pub year: u16,
    /// From 1 to 12.
    pub month: u8,
    pub storage: Credits,
    pub blocks: Credits,
    /// What was taken from the bond for requests, reports, lost demands, disruptions and substitutes.
    pub fees: Credits,
}

/// Returns the entry for `timestamp_ms`. A new entry displaces the one that was added first.
fn get_month_mut(months: &mut Vec<MonthlyEarnings>, timestamp_ms: u64) -> &mut MonthlyEarnings {
    let time = i64::try_from(timestamp_ms).ok().and_then(DateTime::from_timestamp_millis).unwrap_or_default();
    let (year, month) = (time.year() as u16, time.month() as u8);
    let index = months.iter().rposition(|entry| (entry.year, entry.month) == (year, month)).unwrap_or_else(|| {
        months.drain(..(months.len() + 1).saturating_sub(MAX_MONTH_COUNT));
        months.push(MonthlyEarnings { year, month, ..MonthlyEarnings::default() });
        months.len() - 1
    });
    &mut months[index]
}

impl Transition<'_> {
    /// Adds `amount` to one field of the operator's current month.
    pub(crate) fn update_monthly_earnings(
        &mut self,
        operator_id: &OperatorId,
        select_field: fn(&mut MonthlyEarnings) -> &mut Credits,
        amount: Credits,
    ) {
        let (timestamp_ms, is_counted) = (self.state.timestamp_ms(), self.state.rules().counts_monthly_earnings);
        if amount > 0
            && is_counted
            && let Some(operator) = self.state.operators.get_mut(*operator_id)
        {
            let total = select_field(get_month_mut(Arc::make_mut(&mut operator.monthly_earnings), timestamp_ms));
            *total = total.saturating_add(amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 2028-03-01T00:00:00Z, after a leap day.
    const MARCH_MS: u64 = 1_835_481_600_000;

    #[test]
    fn months_follow_the_calendar_also_after_a_clock_error_and_are_bounded() {
        let mut months = Vec::new();
        for timestamp_ms in [MARCH_MS - 1, MARCH_MS, MARCH_MS - 2, u64::MAX] {
            get_month_mut(&mut months, timestamp_ms).blocks += 1;
        }
        let entries = Vec::from_iter(months.iter().map(|entry| (entry.year, entry.month, entry.blocks)));
        assert_eq!(entries, [(2028, 2, 2), (2028, 3, 1), (1970, 1, 1)]);
        (0..1_000).for_each(|day_index| get_month_mut(&mut months, MARCH_MS + day_index * 86_400_000).blocks += 1);
        assert_eq!((months.len(), months[0].year, months[0].month, months[0].blocks), (MAX_MONTH_COUNT, 2028, 11, 30));
    }
}
