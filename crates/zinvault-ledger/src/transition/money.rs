//! Transfers of credits. No sum can overflow, because deposits keep the total supply within 64 bits.

use super::Transition;
use crate::account::Account;
use crate::balance::BalanceCause;
use crate::error::BatchError;
use crate::ids::{AccountId, Credits, OperatorId, REPLICA_COUNT};
use crate::obligation::{Demander, Obligation};
use crate::parameters::{PARTS_PER_MILLION, Parameters, multiply_divide};
use crate::volume::{Append, Replica, Volume};

fn subtract_credits(source: &mut Credits, required: Credits) -> Result<(), BatchError> {
    *source = source.checked_sub(required).ok_or(BatchError::InsufficientCredits { available: *source, required })?;
    Ok(())
}

impl Transition<'_> {
    /// Returns an account that the state names or that was just looked up.
    #[expect(clippy::expect_used, reason = "an inconsistent state must stop the node")]
    pub(crate) fn get_account_mut(&mut self, account_id: &AccountId) -> &mut Account {
        self.state.accounts.get_mut(*account_id).expect("accounts are never removed")
    }

    /// With [`Self::credit_account`], the only way to change a balance.
    pub(crate) fn debit_account(
        &mut self,
        account_id: &AccountId,
        amount: Credits,
        cause: BalanceCause,
    ) -> Result<(), BatchError> {
        let (tick, account) = (self.state.tick(), self.get_account_mut(account_id));
        subtract_credits(&mut account.compute_available_credits(None, tick), amount)?;
        account.balance -= amount;
        self.add_to_total(account_id, -i128::from(amount), cause);
        Ok(())
    }

    pub(crate) fn credit_account(&mut self, account_id: &AccountId, amount: Credits, cause: BalanceCause) {
        self.get_account_mut(account_id).balance += amount;
        self.add_to_total(account_id, amount.into(), cause);
    }

    fn add_to_total(&mut self, account_id: &AccountId, amount: i128, cause: BalanceCause) {
        if self.state.rules().has_balance_totals {
            self.get_account_mut(account_id).balance_totals.add_change(cause, amount);
        }
    }

    pub(crate) fn credit_owner(&mut self, operator_id: &OperatorId, amount: Credits, cause: BalanceCause) {
        let owner_id = self.get_operator(operator_id).owner_id;
        self.credit_account(&owner_id, amount, cause);
    }

    /// Pays from the parent's pool for the parent's duration, so no record or timestamp raises its own block's reward.
    pub(crate) fn pay_producer(&mut self, producer_id: &OperatorId) {
        let Parameters { producer_payout_ppm, time_unit_ms, .. } = *self.parameters;
        let duration_ms = if self.is_version1() { time_unit_ms } else { self.state.globals.clock.last_step_ms };
        let unit_reward = multiply_divide(self.state.producer_pool(), producer_payout_ppm, PARTS_PER_MILLION);
        let reward = multiply_divide(unit_reward, duration_ms, time_unit_ms).min(self.state.producer_pool());
        if let Some(producer) = self.state.operators.get_mut(*producer_id) {
            producer.block_earnings = producer.block_earnings.saturating_add(reward);
            self.state.globals.producer_pool -= reward;
            self.credit_owner(producer_id, reward, BalanceCause::BlockReward);
            self.update_monthly_earnings(producer_id, |month| &mut month.blocks, reward);
        }
    }

    pub(crate) fn pay_holder(&mut self, operator_id: &OperatorId, amount: Credits) {
        let operator = self.get_operator_mut(operator_id);
        operator.storage_earnings = operator.storage_earnings.saturating_add(amount);
        self.credit_owner(operator_id, amount, BalanceCause::StoragePay);
        self.update_monthly_earnings(operator_id, |month| &mut month.storage, amount);
    }

    /// Divides the charges for saved deals between the holders' escrows and the producers' pool.
    pub(crate) fn fund_escrow(&mut self, volume: &mut Volume, append: &Append) {
        let total: Credits = append.charges.values().sum();
        let producer_cut = multiply_divide(total, self.parameters.producer_cut_ppm, PARTS_PER_MILLION);
        let holder_share = (total - producer_cut) / REPLICA_COUNT as u64;
        for holder in &mut volume.replicas[..REPLICA_COUNT] {
            if holder.escrow == 0 {
                holder.paid_until_ms = self.state.get_expiry_time_ms();
            }
            holder.escrow += holder_share;
        }
        self.state.globals.producer_pool += total - holder_share * REPLICA_COUNT as u64;
    }

    pub(crate) fn refund_charges(&mut self, append: &Append) {
        for (account_id, amount) in &append.charges {
            self.credit_account(account_id, *amount, BalanceCause::Storage);
            let parameters = self.parameters;
            self.get_account_mut(account_id).renewal_quota.subtract_refund(*amount, parameters);
        }
    }

    /// Removes the part of the escrow that belongs to the time since the last payment, and returns it.
    pub(crate) fn take_accrued_escrow(&self, replica: &mut Replica, expires_at_ms: u64) -> Credits {
        let end_ms = self.state.get_expiry_time_ms().min(expires_at_ms);
        let start_ms = std::mem::replace(&mut replica.paid_until_ms, end_ms);
        let amount =
            multiply_divide(replica.escrow, end_ms.saturating_sub(start_ms), expires_at_ms.saturating_sub(start_ms));
        replica.escrow -= amount;
        amount
    }

    /// Like [`Self::take_accrued_escrow`], but the part that a low storage estimate forfeits goes to the pool.
    pub(crate) fn take_storage_payment(&mut self, replica: &mut Replica, expires_at_ms: u64) -> Credits {
        let accrued = self.take_accrued_escrow(replica, expires_at_ms);
        let payment = self.get_operator(&replica.operator_id).discount_amount(accrued);
        self.state.globals.producer_pool += accrued - payment;
        payment
    }

    /// Settles a copy that leaves the ledger, and returns the escrow that it did not earn.
    pub(crate) fn settle_copy(&mut self, mut replica: Replica, expires_at_ms: u64) -> Credits {
        self.cancel_obligations(&mut replica);
        self.remember_replaced_version(&replica);
        if replica.is_in_good_standing() {
            let payment = self.take_storage_payment(&mut replica, expires_at_ms);
            self.pay_holder(&replica.operator_id, payment);
        }
        replica.escrow
    }

    /// An operator's deposit comes from its bond, so that its node's key cannot spend the owner's balance.
    pub(crate) fn take_demand_deposit(&mut self, demander: Demander) -> Result<Credits, BatchError> {
        let deposit = self.parameters.demand_deposit;
        match demander {
            Demander::Account(account_id) => self.debit_account(&account_id, deposit, BalanceCause::AuditDeposit)?,
            Demander::Operator(operator_id) => subtract_credits(self.get_deposit_source(operator_id), deposit)?,
        }
        Ok(deposit)
    }

    /// Moves `fee` from the operator's bond to the pool.
    pub(crate) fn charge_bond(&mut self, operator_id: &OperatorId, fee: Credits) -> Result<(), BatchError> {
        subtract_credits(&mut self.get_operator_mut(operator_id).bond, fee)?;
        self.state.globals.producer_pool += fee;
        self.update_monthly_earnings(operator_id, |month| &mut month.fees, fee);
        Ok(())
    }

    pub(crate) fn refund_demand_deposit(&mut self, obligation: &mut Obligation) {
        let Some(demander) = obligation.demander else { return };
        let deposit = std::mem::take(&mut obligation.deposit);
        match demander {
            Demander::Account(account_id) => self.credit_account(&account_id, deposit, BalanceCause::AuditDeposit),
            Demander::Operator(operator_id) => *self.get_deposit_source(operator_id) += deposit,
        }
    }

    /// The pool takes the place of an operator that has left the network.
    fn get_deposit_source(&mut self, operator_id: OperatorId) -> &mut Credits {
        match self.state.operators.get_mut(operator_id) {
            Some(operator) => &mut operator.bond,
            None => &mut self.state.globals.producer_pool,
        }
    }
}
