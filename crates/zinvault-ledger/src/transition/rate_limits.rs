//! A node's report that its bandwidth limit allows less than its operator's declared sealing rate.
//!
//! The owner could declare the lower rate too, so the report gives no new power. It only spares the owner's key a
//! change of the node's configuration.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Transition;
use crate::error::{BatchError, ensure};
use crate::ids::{Height, OperatorId};
use crate::operator::Operator;

/// An operator's last report.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RateLimit {
    bytes_per_second: Option<u64>,
    height: Height,
}

impl Operator {
    /// Returns the bytes a second of new copies that the node's bandwidth limit allows, if it has reported one.
    pub fn get_rate_limit(&self) -> Option<u64> {
        self.rate_limit.bytes_per_second
    }

    /// Returns the rate from which the operator's work and deadlines follow: the declared one, or that limit.
    pub fn get_sealing_rate(&self) -> u64 {
        self.profile.sealing_rate.min(self.get_rate_limit().unwrap_or(u64::MAX))
    }
}

impl Transition<'_> {
    /// Takes at most one report in a tick, and none that was signed before the last one.
    pub(super) fn apply_rate_limit(
        &mut self,
        operator_id: &OperatorId,
        bytes_per_second: Option<u64>,
        signing_height: Height,
    ) -> Result<(), BatchError> {
        let bytes_per_second = bytes_per_second.map(|rate| rate.max(self.parameters.min_sealing_rate));
        let last = self.get_operator(operator_id).rate_limit;
        let is_due = last.height == 0 || self.state.get_tick_at(signing_height) > self.state.get_tick_at(last.height);
        ensure!(is_due && last.bytes_per_second != bytes_per_second, BatchError::Stale);
        self.get_operator_mut(operator_id).rate_limit = RateLimit { bytes_per_second, height: self.height() };
        Ok(())
    }
}
