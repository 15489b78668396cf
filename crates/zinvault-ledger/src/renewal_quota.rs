//! Bounds what an account adds to a full archive.
//!
//! The state has no entry for each file, so it cannot tell a renewal from a new file with a `sequence` above zero. An
//! account can only renew what it has stored, so that amount bounds both. See `journal/decisions/repair-capacity.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::balance::BalanceCause;
use crate::error::{DealError, ensure};
use crate::ids::Credits;
use crate::parameters::Parameters;
use crate::state::State;

/// In one retention term, an account may add this multiple of `admitted_bytes`: two renewals of every file.
const QUOTA_FACTOR: u64 = 2;
/// Every account may add this much more, for the catalog writes of one with few files.
const BASE_QUOTA_BYTES: u64 = 256 << 20;

/// An account's deals on either side of the archive's limit, less their refunds.
///
/// A deal counts as the bytes that its price buys, which includes the price for each file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RenewalQuota {
    admitted_bytes: u64,
    /// The deals beyond the limit since the last one within it.
    excess_bytes: u64,
    /// The ledger time at which `excess_bytes` stops counting: one retention term after the first of those deals.
    excess_end_ms: u64,
}

fn convert_to_bytes(price: Credits, parameters: &Parameters) -> u64 {
    price / parameters.price_per_byte.max(1)
}

impl RenewalQuota {
    fn get_excess_bytes(&self, now_ms: u64) -> u64 {
        if now_ms < self.excess_end_ms { self.excess_bytes } else { 0 }
    }

    /// Checks that the account may pay `price` for a deal beyond the limit.
    pub(crate) fn check_excess_deal(&self, price: Credits, state: &State) -> Result<(), DealError> {
        let quota_bytes = self.admitted_bytes.saturating_mul(QUOTA_FACTOR).saturating_add(BASE_QUOTA_BYTES);
        let remaining_bytes = quota_bytes.saturating_sub(self.get_excess_bytes(state.ledger_time_ms()));
        let byte_count = convert_to_bytes(price, state.parameters());
        ensure!(byte_count <= remaining_bytes, DealError::RenewalQuotaExceeded { byte_count, remaining_bytes });
        Ok(())
    }

    /// Counts a deal that is recorded at ledger time `now_ms`.
    pub(crate) fn add_deal(&mut self, price: Credits, is_excess: bool, now_ms: u64, parameters: &Parameters) {
        let (byte_count, excess_bytes) = (convert_to_bytes(price, parameters), self.get_excess_bytes(now_ms));
        if !is_excess {
            *self = Self { admitted_bytes: self.admitted_bytes.saturating_add(byte_count), ..Self::default() };
            return;
        }
        if excess_bytes == 0 {
            self.excess_end_ms = now_ms.saturating_add(parameters.retention_ms);
        }
        self.excess_bytes = excess_bytes.saturating_add(byte_count);
    }

    /// Takes back released deals, which are the account's latest ones.
    pub(crate) fn subtract_refund(&mut self, refund: Credits, parameters: &Parameters) {
        let byte_count = convert_to_bytes(refund, parameters);
        self.admitted_bytes = self.admitted_bytes.saturating_sub(byte_count.saturating_sub(self.excess_bytes));
        self.excess_bytes = self.excess_bytes.saturating_sub(byte_count);
    }
}

impl State {
    /// Admits all that the accounts have paid for so far. The totals omit payments under protocol versions 1 and 2, so
    /// in a network that has run those, each account is assumed to own the whole archive.
    #[expect(clippy::expect_used, reason = "the ids are those of existing accounts")]
    pub(crate) fn initialize_renewal_quotas(&mut self) {
        let min_bytes = if self.constants.has_complete_balance_totals { 0 } else { self.get_client_bytes() };
        let parameters = self.globals.parameters.clone();
        for account_id in Vec::from_iter(self.accounts.iter().map(|(account_id, _)| *account_id)) {
            let account = self.accounts.get_mut(account_id).expect("the account was just listed");
            let paid_credits = (-account.balance_totals.get_total(BalanceCause::Storage)).clamp(0, u64::MAX.into());
            account.renewal_quota.admitted_bytes = convert_to_bytes(paid_credits as u64, &parameters).max(min_bytes);
        }
    }
}
