//! Approving, scheduling and applying changes of parameters.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Transition;
use crate::error::{BatchError, FormatError, ensure};
use crate::ids::OperatorId;
use crate::parameters::{PARTS_PER_MILLION, multiply_divide};
use crate::proposal::{ParameterChanges, Proposal, ProposalId, compute_approval_weight};

/// A proposal collects approvals for this many notice periods, and for at least one audit period.
const LIFETIME_NOTICE_COUNT: u64 = 4;

impl Transition<'_> {
    /// The first approval opens the proposal. A voter approves one unscheduled proposal at a time, which bounds the state.
    pub(crate) fn approve_changes(
        &mut self,
        operator_id: OperatorId,
        changes: &ParameterChanges,
    ) -> Result<(), BatchError> {
        changes.apply_to(self.parameters).map_err(FormatError::Parameter)?;
        ensure!(self.state.voters().find_voter(&operator_id).is_some(), BatchError::NotVoter { operator_id });
        let lifetime_ms = (LIFETIME_NOTICE_COUNT * self.parameters.notice_ms).max(self.parameters.audit_period_ms);
        let expiry_ms = self.now_ms() + lifetime_ms;
        let proposals = Arc::make_mut(&mut self.state.globals.proposals);
        if proposals.iter().all(|proposal| proposal.changes != *changes) {
            proposals.push(Proposal {
                changes: changes.clone(),
                approver_ids: [].into(),
                approval_ppm: 0,
                expiry_ms,
                effective_ms: None,
            });
        }
        for proposal in proposals {
            if proposal.changes == *changes {
                proposal.approver_ids.insert(operator_id);
            } else if proposal.effective_ms.is_none() {
                proposal.approver_ids.remove(&operator_id);
            }
        }
        self.drop_unapproved_proposals();
        Ok(())
    }

    pub(crate) fn withdraw_approval(
        &mut self,
        operator_id: OperatorId,
        proposal_id: ProposalId,
    ) -> Result<(), BatchError> {
        let is_match = |it: &Proposal| it.approver_ids.contains(&operator_id) && it.changes.compute_id() == proposal_id;
        let index = self.state.proposals().iter().position(is_match);
        let index = index.ok_or(BatchError::NotApprover { operator_id, proposal_id })?;
        Arc::make_mut(&mut self.state.globals.proposals)[index].approver_ids.remove(&operator_id);
        self.drop_unapproved_proposals();
        Ok(())
    }

    fn drop_unapproved_proposals(&mut self) {
        Arc::make_mut(&mut self.state.globals.proposals).retain(|proposal| !proposal.approver_ids.is_empty());
    }

    /// Applies the proposals that have kept two thirds of the weight for a whole notice period. This is the last step
    /// of a block, so the new values hold from its child on.
    pub(crate) fn advance_proposals(&mut self) {
        if self.state.proposals().is_empty() {
            return;
        }
        let (now_ms, voters) = (self.now_ms(), self.state.voters().clone());
        let required_weight = compute_approval_weight(&voters);
        let total_weight = voters.compute_total_weight();
        let weights: BTreeMap<_, _> = voters.voters.iter().map(|voter| (voter.operator_id, voter.weight)).collect();
        let mut proposals = self.state.proposals().to_vec();
        proposals.retain_mut(|proposal| {
            let weight = proposal.approver_ids.iter().filter_map(|operator_id| weights.get(operator_id)).sum();
            proposal.approval_ppm = multiply_divide(weight, PARTS_PER_MILLION, total_weight);
            let is_approved = weight >= required_weight;
            proposal.effective_ms =
                is_approved.then(|| proposal.effective_ms.unwrap_or(now_ms + self.parameters.notice_ms));
            let is_due = proposal.effective_ms.unwrap_or(proposal.expiry_ms) <= now_ms;
            if is_due
                && is_approved
                && let Ok(parameters) = proposal.changes.apply_to(self.state.parameters())
            {
                let former_ms = self.state.parameters().retention_ms;
                if parameters.retention_ms != former_ms {
                    self.state.globals.clock.former_retentions.push((now_ms, former_ms));
                }
                self.state.globals.parameters = Arc::new(parameters);
                self.state.rebuild_index();
            }
            !is_due
        });
        if proposals != self.state.proposals() {
            self.state.globals.proposals = Arc::new(proposals);
        }
    }
}
