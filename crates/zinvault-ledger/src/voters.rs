//! The weighted operators that produce, witness and finalize the blocks of one epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_seal::Hash;

use crate::codec::hash_value;
use crate::crypto::{PublicKey, VrfPublicKey};
use crate::ids::{Height, OperatorId};

/// Returns the id of the voter set that is responsible for `height`.
pub fn get_set_id(height: Height, epoch_length: u64) -> u64 {
    height.saturating_sub(1) / epoch_length
}

/// Returns the last height that set `set_id` finalizes.
pub fn get_handover_height(set_id: u64, epoch_length: u64) -> Height {
    set_id.saturating_add(1).saturating_mul(epoch_length)
}

/// One operator's keys and weight for an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Voter {
    pub operator_id: OperatorId,
    pub signing_key: PublicKey,
    pub vrf_key: VrfPublicKey,
    /// Above zero.
    pub weight: u64,
}

/// The voters of one epoch. A vote names its voter by index in `voters`.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VoterSet {
    pub set_id: u64,
    /// In registration order.
    pub voters: Vec<Voter>,
}

impl VoterSet {
    /// Computes the hash that headers commit to and votes sign.
    pub fn compute_hash(&self) -> Hash {
        hash_value("voter-set", self)
    }

    /// Sums the weights.
    pub fn compute_total_weight(&self) -> u64 {
        sum_weights(&self.voters)
    }

    /// Computes the least weight that finalizes a block: the total less the most that is under a third of it.
    pub fn compute_quorum_weight(&self) -> u64 {
        let total_weight = self.compute_total_weight().max(1);
        total_weight - (total_weight - 1) / 3
    }

    /// Finds the index and entry of `operator_id`.
    pub fn find_voter(&self, operator_id: &OperatorId) -> Option<(usize, &Voter)> {
        self.voters.iter().enumerate().find(|(_, voter)| voter.operator_id == *operator_id)
    }
}

/// Sums the weights of `voters`. Only a forged set can saturate.
pub fn sum_weights<'a>(voters: impl IntoIterator<Item = &'a Voter>) -> u64 {
    voters.into_iter().fold(0, |sum, voter| sum.saturating_add(voter.weight))
}
