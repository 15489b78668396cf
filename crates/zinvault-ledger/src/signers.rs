//! The part of a voter set that proofs and checkpoints carry.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::codec::hash_value;
use crate::crypto::{PublicKey, VrfPublicKey};
use crate::ids::OperatorId;
use crate::version::ProtocolVersion;
use crate::voters::{Voter, VoterSet, compute_quorum_weight, pack_set_id, read_set_id};

/// What the hash of a voter set covers of one voter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    /// Only in a set of version 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operator_id: Option<OperatorId>,
    pub signing_key: PublicKey,
    /// Only in a set of version 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vrf_key: Option<VrfPublicKey>,
    pub weight: u64,
}

/// The input of a voter set's hash: 40 bytes for each voter, or 104 in version 1. The state root covers the rest.
#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerSet {
    pub set_id: u64,
    #[serde(default = "get_first_version", skip_serializing_if = "is_first_version")]
    pub protocol_version: ProtocolVersion,
    pub voters: Vec<Signer>,
}

fn get_first_version() -> ProtocolVersion {
    1
}

fn is_first_version(protocol_version: &ProtocolVersion) -> bool {
    *protocol_version <= 1
}

impl From<&VoterSet> for SignerSet {
    fn from(&VoterSet { set_id, protocol_version, ref voters }: &VoterSet) -> Self {
        let has_identities = is_first_version(&protocol_version);
        let to_signer = |&Voter { operator_id, signing_key, vrf_key, weight }: &Voter| Signer {
            operator_id: has_identities.then_some(operator_id),
            signing_key,
            vrf_key: has_identities.then_some(vrf_key),
            weight,
        };
        Self { set_id, protocol_version, voters: voters.iter().map(to_signer).collect() }
    }
}

impl BorshSerialize for SignerSet {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let voter_count = u32::try_from(self.voters.len()).map_err(io::Error::other)?;
        (pack_set_id(self.set_id, self.protocol_version), voter_count).serialize(writer)?;
        self.voters.iter().try_for_each(|&Signer { operator_id, signing_key, vrf_key, weight }| {
            if is_first_version(&self.protocol_version) {
                let (operator_id, vrf_key) =
                    (operator_id.unwrap_or(OperatorId::ZERO), vrf_key.unwrap_or(VrfPublicKey::ZERO));
                Voter { operator_id, signing_key, vrf_key, weight }.serialize(writer)
            } else {
                (signing_key, weight).serialize(writer)
            }
        })
    }
}

impl BorshDeserialize for SignerSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (set_id, protocol_version) = read_set_id(reader)?;
        if is_first_version(&protocol_version) {
            return Ok(Self::from(&VoterSet { set_id, protocol_version, voters: Vec::deserialize_reader(reader)? }));
        }
        let to_signer = |(signing_key, weight)| Signer { operator_id: None, signing_key, vrf_key: None, weight };
        Ok(Self {
            set_id,
            protocol_version,
            voters: Vec::deserialize_reader(reader)?.into_iter().map(to_signer).collect(),
        })
    }
}

impl SignerSet {
    /// Computes the hash that headers commit to and votes sign.
    pub fn compute_hash(&self) -> Hash {
        hash_value("voter-set", self)
    }

    /// Sums the weights of the voters whose keys satisfy `is_counted`. Only a forged set can saturate.
    pub fn sum_weights(&self, is_counted: impl Fn(&PublicKey) -> bool) -> u64 {
        let counted = self.voters.iter().filter(|voter| is_counted(&voter.signing_key));
        counted.fold(0, |sum, voter| sum.saturating_add(voter.weight))
    }

    /// Sums all weights.
    pub fn compute_total_weight(&self) -> u64 {
        self.sum_weights(|_| true)
    }

    /// See [`VoterSet::compute_quorum_weight`].
    pub fn compute_quorum_weight(&self) -> u64 {
        compute_quorum_weight(self.compute_total_weight())
    }
}
