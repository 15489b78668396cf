//! Proposals to change parameters on a running network.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::Hash;

use crate::codec::hash_value;
use crate::error::ensure;
use crate::ids::OperatorId;
use crate::parameters::{ParameterError, Parameters, check_range};
use crate::voters::VoterSet;

/// The parameters that a proposal can change. Nodes and clients read all others from the genesis document.
pub const CHANGEABLE_PARAMETERS: [&str; 9] = [
    "price_per_file",
    "price_per_byte",
    "retention_ms",
    "producer_cut_ppm",
    "producer_payout_ppm",
    "demand_deposit",
    "unbonding_ms",
    "capacity_growth_ppm",
    "volume_age_ms",
];

/// The hash of a proposal's changes, so an id means the same on every fork.
pub type ProposalId = Hash;

/// New values by parameter name.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ParameterChanges(pub BTreeMap<String, u64>);

impl ParameterChanges {
    /// Computes the id of the proposal.
    pub fn compute_id(&self) -> ProposalId {
        hash_value("parameter-changes", self)
    }

    /// Returns `parameters` with the changes. No range depends on a changeable parameter, so a valid proposal stays valid.
    pub fn apply_to(&self, parameters: &Parameters) -> Result<Parameters, ParameterError> {
        let mut parameters = parameters.clone();
        for (name, &value) in &self.0 {
            let known_name = CHANGEABLE_PARAMETERS.into_iter().find(|known_name| known_name == name);
            let name = known_name.ok_or_else(|| ParameterError::NotChangeable(name.clone()))?;
            parameters.set_by_name(name, &value.to_string())?;
            // Holders are paid, and fraud is found, once in each audit period.
            if name.ends_with("_ms") {
                check_range(name, value, parameters.audit_period_ms, crate::parameters::MAX_DURATION_MS)?;
            }
        }
        ensure!(!self.0.is_empty(), ParameterError::NoChanges);
        parameters.validate().map(|()| parameters)
    }
}

/// Changes that some voters approve.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub changes: ParameterChanges,
    pub approver_ids: BTreeSet<OperatorId>,
    /// Their part of the weight in the current voter set.
    pub approval_ppm: u64,
    /// The ledger time at which the proposal is dropped, unless it is scheduled.
    pub expiry_ms: u64,
    /// The ledger time at which the changes apply. It is set while two thirds of the weight approve.
    pub effective_ms: Option<u64>,
}

/// The parameters and proposals of one state.
#[derive(Debug, Clone, Default)]
pub struct ParameterStatus {
    pub parameters: Parameters,
    pub proposals: Vec<Proposal>,
    /// The clock of the proposals' times.
    pub ledger_time_ms: u64,
}

/// Computes two thirds of the weight, rounded up.
pub fn compute_approval_weight(voters: &VoterSet) -> u64 {
    let total_weight = voters.compute_total_weight();
    total_weight - total_weight / 3
}
