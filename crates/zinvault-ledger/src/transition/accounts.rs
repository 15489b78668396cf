//! Deposits, and the records that an account signs for itself or as an operator's owner.

use super::Transition;
use crate::balance::BalanceCause;
use crate::crypto::PublicKey;
use crate::declaration::Declaration;
use crate::error::{BatchError, ensure};
use crate::ids::{AccountId, OperatorId};
use crate::obligation::Demander;
use crate::operator::{Membership, Operator, OperatorKeys, OperatorProfile};
use crate::outcome::Outcome;
use crate::records::{AccountAction, AccountRecord, Signed};

impl Transition<'_> {
    pub(crate) fn apply_account_record(&mut self, signed: &Signed<AccountRecord>) -> Result<(), BatchError> {
        let AccountRecord { account_id, nonce, ref action } = signed.body;
        let account = self.state.get_account(&account_id).ok_or(BatchError::UnknownAccount { account_id })?;
        ensure!(nonce == account.nonce, BatchError::WrongNonce { found: nonce, expected: account.nonce });
        ensure!(signed.signer.key == account.key, BatchError::WrongKey { key: signed.signer.key });
        self.apply_account_action(account_id, action)?;
        self.get_account_mut(&account_id).nonce += 1;
        self.require_burial();
        Ok(())
    }

    fn apply_account_action(&mut self, account_id: AccountId, action: &AccountAction) -> Result<(), BatchError> {
        match *action {
            AccountAction::Withdraw { amount, ref reference } => {
                self.apply_withdrawal(account_id, amount, reference)?
            }
            AccountAction::RotateKey { new_key } => {
                self.require_empty_log(&account_id)?;
                self.rotate_account_key(account_id, new_key);
            }
            AccountAction::SetManifest { manifest } => {
                self.require_empty_log(&account_id)?;
                self.get_account_mut(&account_id).manifest = Some(manifest);
            }
            AccountAction::CommitCatalog { manifest, absorbed_end, new_key } => {
                self.commit_catalog(&account_id, manifest, absorbed_end)?;
                new_key.into_iter().for_each(|new_key| self.rotate_account_key(account_id, new_key));
            }
            AccountAction::CommitWholeLog { manifest, absorbed_end } => {
                let version = self.parameters.protocol_version();
                ensure!(self.parameters.rules().has_exclusive_commits, BatchError::WrongVersion { version });
                if self.get_account_mut(&account_id).catalog_log.ends_at(absorbed_end) {
                    self.commit_catalog(&account_id, manifest, absorbed_end)?;
                }
            }
            AccountAction::DemandAudit(ref demand) => {
                self.apply_demand(Demander::Account(account_id), demand, self.height())?;
            }
            AccountAction::RegisterOperator { keys, ref profile } => {
                self.register_operator(account_id, keys.keys, profile, &Declaration::default())?;
            }
            AccountAction::RegisterDeclaredOperator { keys, ref profile, ref declaration } => {
                self.register_operator(account_id, keys.keys, profile, declaration)?;
            }
            AccountAction::UpdateDeclaredOperator { operator_id, ref profile, ref declaration } => {
                self.authorize_owner(account_id, operator_id)?;
                self.update_operator(account_id, &operator_id, profile)?;
                let (height, now_ms, notice_ms) = (self.height(), self.now_ms(), self.parameters.notice_ms);
                let operator = self.get_operator_mut(&operator_id);
                operator.placement.change_site(declaration, height, now_ms, notice_ms);
                operator.declaration.clone_from(declaration);
            }
            AccountAction::UpdateOperator { operator_id, ref profile } => {
                self.authorize_owner(account_id, operator_id)?;
                self.update_operator(account_id, &operator_id, profile)?;
            }
            AccountAction::RotateOperatorKeys { operator_id, keys } => {
                let may_rotate =
                    self.get_own_operator(account_id, operator_id)?.may_rotate_keys(self.parameters.rules());
                ensure!(may_rotate, BatchError::OperatorLeaving { operator_id });
                self.check_keys_unused(&keys.keys)?;
                self.get_operator_mut(&operator_id).keys = keys.keys;
            }
            AccountAction::ApproveChanges { operator_id, ref changes } => {
                self.authorize_owner(account_id, operator_id)?;
                self.approve_changes(operator_id, changes)?;
            }
            AccountAction::WithdrawApproval { operator_id, proposal_id } => {
                self.authorize_owner(account_id, operator_id)?;
                self.withdraw_approval(operator_id, proposal_id)?;
            }
            AccountAction::ExitOperator { operator_id } => {
                self.authorize_owner(account_id, operator_id)?;
                self.start_draining(&operator_id);
            }
            AccountAction::StartMaintenance { operator_id, duration_ms } => {
                self.authorize_owner(account_id, operator_id)?;
                self.start_maintenance(operator_id, duration_ms)?;
            }
            AccountAction::EndMaintenance { operator_id } => {
                self.authorize_owner(account_id, operator_id)?;
                self.apply_maintenance_end(operator_id, self.height())?;
            }
            AccountAction::ConsumeNonce => {}
        }
        Ok(())
    }

    fn rotate_account_key(&mut self, account_id: AccountId, new_key: PublicKey) {
        let keeps_former_keys = !self.is_version1();
        let account = self.get_account_mut(&account_id);
        let former_key = std::mem::replace(&mut account.key, new_key);
        if keeps_former_keys {
            account.former_keys.rotate_right(1);
            account.former_keys[0] = Some(former_key);
        }
    }

    fn get_own_operator(&self, account_id: AccountId, operator_id: OperatorId) -> Result<&Operator, BatchError> {
        let operator = self.state.get_operator(&operator_id).ok_or(BatchError::UnknownOperator { operator_id })?;
        ensure!(operator.owner_id == account_id, BatchError::NotOwner { account_id, operator_id });
        Ok(operator)
    }

    fn authorize_owner(&self, account_id: AccountId, operator_id: OperatorId) -> Result<(), BatchError> {
        let operator = self.get_own_operator(account_id, operator_id)?;
        ensure!(operator.membership == Membership::Active, BatchError::OperatorLeaving { operator_id });
        Ok(())
    }

    fn check_keys_unused(&self, keys: &OperatorKeys) -> Result<(), BatchError> {
        let derived_id = OperatorId::from_first_key(&keys.signing_key);
        let user = self.state.list_operators().find(|operator| {
            operator.id == derived_id
                || operator.keys.signing_key == keys.signing_key
                || operator.keys.transport_key == keys.transport_key
        });
        user.map_or(Ok(()), |operator| Err(BatchError::KeyInUse { operator_id: operator.id }))
    }

    fn register_operator(
        &mut self,
        owner_id: AccountId,
        keys: OperatorKeys,
        profile: &OperatorProfile,
        declaration: &Declaration,
    ) -> Result<(), BatchError> {
        profile.validate_limits(self.parameters)?;
        self.check_keys_unused(&keys)?;
        let index = self.state.globals.registration_count;
        let operator = Operator::new(index, owner_id, keys, profile.clone(), self.parameters, self.now_ms())
            .with_declaration(declaration);
        self.debit_account(&owner_id, operator.bond, BalanceCause::Bond)?;
        self.state.globals.registration_count += 1;
        self.outcomes.push(Outcome::OperatorRegistered { operator_id: operator.id });
        self.state.operators.insert(operator.id, operator);
        Ok(())
    }

    /// A lower capacity takes effect at once, but no part of a bond returns before the operator exits.
    fn update_operator(
        &mut self,
        owner_id: AccountId,
        operator_id: &OperatorId,
        profile: &OperatorProfile,
    ) -> Result<(), BatchError> {
        profile.validate_limits(self.parameters)?;
        let operator = self.get_operator(operator_id);
        let is_growing = profile.capacity_bytes > operator.profile.capacity_bytes;
        let required_bond = if is_growing { self.parameters.compute_bond(profile.capacity_bytes) } else { 0 };
        let added_bond = required_bond.saturating_sub(operator.bond);
        self.debit_account(&owner_id, added_bond, BalanceCause::Bond)?;
        let operator = self.get_operator_mut(operator_id);
        operator.bond += added_bond;
        operator.active_capacity_bytes = operator.active_capacity_bytes.min(profile.capacity_bytes);
        if profile.sealing_rate != operator.profile.sealing_rate {
            (operator.tested_sealing_rate, operator.rate_test) = (None, None);
        }
        operator.profile.clone_from(profile);
        Ok(())
    }
}
