//! The weighted operators that produce, witness and finalize the blocks of one epoch.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_seal::Hash;

use crate::crypto::{PublicKey, VrfPublicKey};
use crate::ids::OperatorId;
use crate::rules::Rules;
use crate::signers::SignerSet;
use crate::version::{PROTOCOL_VERSION, ProtocolVersion, UnsupportedVersion};

/// Returns the id of the voter set for `height`, in a test chain whose epochs have a fixed length.
#[cfg(feature = "test-utils")]
pub fn get_set_id(height: u64, epoch_length: u64) -> u64 {
    height.saturating_sub(1) / epoch_length
}

/// Returns the last height that set `set_id` finalizes in such a chain.
#[cfg(feature = "test-utils")]
pub fn get_handover_height(set_id: u64, epoch_length: u64) -> u64 {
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
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct VoterSet {
    pub set_id: u64,
    /// The version of the state that fixed the set. It selects the set's hash and its finality protocol.
    pub protocol_version: ProtocolVersion,
    /// In registration order.
    pub voters: Vec<Voter>,
}

impl BorshSerialize for VoterSet {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(writer, &(pack_set_id(self.set_id, self.protocol_version), &self.voters))
    }
}

impl BorshDeserialize for VoterSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (set_id, protocol_version) = read_set_id(reader)?;
        Ok(Self { set_id, protocol_version, voters: Vec::deserialize_reader(reader)? })
    }
}

/// The highest byte of an encoded set id is the protocol version, or zero for version 1.
const VERSION_SHIFT: u32 = 56;

pub(crate) fn pack_set_id(set_id: u64, protocol_version: ProtocolVersion) -> u64 {
    if protocol_version > 1 { set_id | u64::from(protocol_version) << VERSION_SHIFT } else { set_id }
}

pub(crate) fn read_set_id(reader: &mut impl Read) -> io::Result<(u64, ProtocolVersion)> {
    let packed = u64::deserialize_reader(reader)?;
    match (packed >> VERSION_SHIFT) as ProtocolVersion {
        0 => Ok((packed, 1)),
        version @ 2..=PROTOCOL_VERSION => Ok((packed % (1 << VERSION_SHIFT), version)),
        found => Err(UnsupportedVersion { found }.into()),
    }
}

/// Computes the least weight that certifies a block: `total_weight` less the most that is under a third of it.
pub(crate) fn compute_quorum_weight(total_weight: u64) -> u64 {
    total_weight.max(1) - total_weight.saturating_sub(1) / 3
}

/// Computes three quarters of `total_weight`, rounded up. Two such quorums share at least half of the weight.
pub(crate) fn compute_lock_quorum_weight(total_weight: u64) -> u64 {
    total_weight.max(1) - total_weight / 4
}

impl VoterSet {
    /// Computes the hash that headers commit to and votes sign.
    pub fn compute_hash(&self) -> Hash {
        SignerSet::from(self).compute_hash()
    }

    /// Sums the weights.
    pub fn compute_total_weight(&self) -> u64 {
        sum_weights(&self.voters)
    }

    /// Computes the least weight whose precommits certify a block: over two thirds.
    pub fn compute_quorum_weight(&self) -> u64 {
        compute_quorum_weight(self.compute_total_weight())
    }

    /// Computes the least weight whose lock votes finalize a block: three quarters.
    pub fn compute_lock_quorum_weight(&self) -> u64 {
        compute_lock_quorum_weight(self.compute_total_weight())
    }

    /// Returns the rules of the version that fixed the set.
    pub fn rules(&self) -> &'static Rules {
        Rules::for_version(self.protocol_version)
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
