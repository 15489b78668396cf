//! Deposits and withdrawals.

use super::Transition;
use crate::account::Account;
use crate::balance::BalanceCause;
use crate::crypto::PublicKey;
use crate::error::{BatchError, FormatError, ensure};
use crate::ids::{AccountId, Credits};
use crate::outcome::Outcome;
use crate::records::{Deposit, SignedDeposit};
use crate::state::{Transfer, TransferCursor, TransferKind};

/// A withdrawal is free and stays in the state, so an account may make this many at once and then one per interval.
const MAX_WITHDRAWAL_BURST: u64 = 100;
/// Six hours in the production profile.
const WITHDRAWAL_INTERVAL_TIME_UNITS: u64 = 2160;

impl Transition<'_> {
    pub(crate) fn apply_deposit(&mut self, signed: &SignedDeposit) -> Result<(), BatchError> {
        let Deposit { sequence, first_key, amount, ref reference } = signed.deposit;
        self.authenticate_treasury(&signed.signers)?;
        let expected = self.state.next_deposit_sequence();
        ensure!(sequence == expected, BatchError::WrongNonce { found: sequence, expected });
        let supply = self.state.supply().checked_add(amount).ok_or(BatchError::SupplyOverflow { amount })?;
        let account_id = AccountId::from_first_key(&first_key);
        if self.state.get_account(&account_id).is_none() {
            self.check_new_account_key(first_key)?;
            let account = self.take_misaddressed_account(account_id).unwrap_or_else(|| Account::new(first_key));
            self.state.accounts.insert(account_id, Account { key: first_key, ..account });
        }

        self.state.globals.supply = supply;
        self.state.globals.deposit_count += 1;
        self.credit_account(&account_id, amount, BalanceCause::Transfer);
        self.get_account_mut(&account_id).last_deposit_sequence = Some(sequence);
        self.record_transfer(account_id, TransferKind::Deposit { sequence }, amount, reference);
        self.outcomes.push(Outcome::Deposited { account_id, amount });
        self.require_burial();
        Ok(())
    }

    /// Removes the account that deposits created by naming `account_id` as a key. Nobody can sign for it.
    fn take_misaddressed_account(&mut self, account_id: AccountId) -> Option<Account> {
        let misaddressed_id = AccountId::from_first_key(&PublicKey(account_id.0));
        let account = self.state.get_account(&misaddressed_id)?.clone();
        let is_owner = self.state.list_operators().any(|operator| operator.owner_id == misaddressed_id);
        if !self.parameters.rules().recovers_deposits_to_ids || account.last_deposit_sequence.is_none() || is_owner {
            return None;
        }
        self.state.accounts.remove(misaddressed_id);
        Some(account)
    }

    /// Refuses bytes that already stand for something else, which a treasurer has mistaken for a first key.
    fn check_new_account_key(&self, key: PublicKey) -> Result<(), BatchError> {
        if self.is_version1() {
            return Ok(());
        }
        let same_bytes_id = Some(AccountId(key.0)).filter(|account_id| self.state.get_account(account_id).is_some());
        let operator =
            self.state.list_operators().find(|operator| operator.id.0 == key.0 || operator.keys.signing_key == key);
        match same_bytes_id.or(operator.map(|operator| operator.owner_id)).or(self.state.find_key_owner(&key)) {
            Some(account_id) => Err(BatchError::NotFirstKey { key, account_id }),
            None => key.has_prime_order().then_some(()).ok_or(FormatError::InvalidKey.into()),
        }
    }

    pub(super) fn apply_withdrawal(
        &mut self,
        account_id: AccountId,
        amount: Credits,
        reference: &str,
    ) -> Result<(), BatchError> {
        let refill_ms = if self.is_version1() { 0 } else { self.check_withdrawal(account_id, reference)? };
        self.debit_account(&account_id, amount, BalanceCause::Transfer)?;
        self.state.globals.supply -= amount;
        self.get_account_mut(&account_id).withdrawal_refill_ms = refill_ms;
        self.record_transfer(account_id, TransferKind::Withdrawal, amount, reference);
        self.outcomes.push(Outcome::Withdrawn { account_id, amount, reference: reference.to_owned() });
        Ok(())
    }

    /// Returns the account's next `withdrawal_refill_ms`.
    fn check_withdrawal(&self, account_id: AccountId, reference: &str) -> Result<u64, BatchError> {
        let account = self.state.get_account(&account_id).ok_or(BatchError::UnknownAccount { account_id })?;
        let cursor = account.last_transfer_index.map(TransferCursor::Account);
        let mut transfers = cursor.into_iter().flat_map(|cursor| self.state.list_transfers(cursor));
        if let Some(earlier) = transfers.find(|it| it.kind == TransferKind::Withdrawal && it.reference == reference) {
            return Err(BatchError::ReferenceUsed { height: earlier.height });
        }
        let interval_ms = WITHDRAWAL_INTERVAL_TIME_UNITS * self.parameters.time_unit_ms();
        let refill_ms = account.withdrawal_refill_ms.max(self.now_ms()) + interval_ms;
        let wait_ms = (refill_ms - self.now_ms()).saturating_sub(MAX_WITHDRAWAL_BURST * interval_ms);
        ensure!(wait_ms == 0, BatchError::TooManyWithdrawals { wait_s: wait_ms.div_ceil(1000) });
        Ok(refill_ms)
    }

    fn record_transfer(&mut self, account_id: AccountId, kind: TransferKind, amount: Credits, reference: &str) {
        if self.is_version1() {
            return;
        }
        let (index, height, timestamp_ms) =
            (self.state.globals.transfers.count, self.height(), self.state.timestamp_ms());
        let previous_index = self.get_account_mut(&account_id).last_transfer_index.replace(index);
        let (reference, transfers) = (reference.to_owned(), &mut self.state.globals.transfers);
        let transfer = Transfer { index, kind, account_id, amount, reference, height, timestamp_ms, previous_index };
        transfers.entries.insert(index, transfer);
        transfers.count += 1;
    }
}
