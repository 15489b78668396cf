//! The causes of an account's balance, which let a statement explain every credit without reading any block.

use borsh::{BorshDeserialize, BorshSerialize};

/// Why a balance changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BalanceCause {
    /// Deposits and withdrawals.
    Transfer,
    /// Deals and catalog entries, less their refunds.
    Storage,
    WithholdingFee,
    /// The deposits of audit demands, less those that were returned.
    AuditDeposit,
    /// The bonds of the account's operators, less those that were returned.
    Bond,
    StoragePay,
    BlockReward,
    FraudReward,
}

const CAUSE_COUNT: usize = BalanceCause::FraudReward as usize + 1;

/// The sum of each cause's changes since protocol version 3 started. Payments are negative.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceTotals([i128; CAUSE_COUNT]);

impl crate::parameters::Parameters {
    /// Returns whether a network that starts with these parameters has counted every change in its [`BalanceTotals`].
    pub fn has_balance_totals(&self) -> bool {
        self.rules().has_balance_totals
    }
}

impl BalanceTotals {
    /// Returns the sum for `cause`.
    pub fn get_total(&self, cause: BalanceCause) -> i128 {
        self.0[cause as usize]
    }

    /// Returns the sum for all causes.
    pub fn compute_sum(&self) -> i128 {
        self.0.iter().sum()
    }

    /// An overflow would take 2^63 changes.
    pub fn add_change(&mut self, cause: BalanceCause, amount: i128) {
        self.0[cause as usize] += amount;
    }
}
