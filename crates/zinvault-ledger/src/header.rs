//! Block headers and the witness proofs that link them.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::codec::hash_value;
use crate::crypto::{Keyring, PublicKey, Signature, SignatureCheck, SigningDigest, VrfProof};
use crate::ids::{Height, NetworkId, OperatorId, Tick};
use crate::layout::Layout;
use crate::parameters::Parameters;
use crate::version::{PROTOCOL_VERSION, ProtocolVersion, UnsupportedVersion};

/// Follows the version at the start of an encoded header. Version 1 starts with its height, which is never as large.
const VERSION_MARKER: [u8; 7] = [0xFF; 7];

/// What a witness signs of a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WitnessSubject {
    pub block_hash: Hash,
    /// The hash of the parent's hash and the winning ticket. It is the VRF's input, so that a witness cannot vary the
    /// challenge by varying the block. Before version 5 it is `None`, and `block_hash` is the input.
    pub challenge_seed: Option<Hash>,
}

impl WitnessSubject {
    /// Computes the VRF's input, and the message that the VRF's proof signs.
    pub(crate) fn compute_digests(&self, network_id: &NetworkId) -> (SigningDigest, SigningDigest) {
        let message = SigningDigest::new("witness", network_id, &self.block_hash);
        (self.challenge_seed.map_or(message, |seed| SigningDigest::new("challenge", network_id, &seed)), message)
    }
}

/// A witness's VRF proof, which signs a block's hash and yields the next challenge.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct WitnessProof {
    /// The witness's rank in the schedule of the witnessed block's height.
    pub rank: u16,
    pub vrf: VrfProof,
}

impl WitnessProof {
    /// Witnesses `subject` with the VRF key of `keyring`.
    pub fn new(network_id: &NetworkId, keyring: &Keyring, rank: u16, subject: &WitnessSubject) -> Self {
        let (input, message) = subject.compute_digests(network_id);
        Self { rank, vrf: keyring.prove_vrf(&input, &message) }
    }

    /// Computes the challenge under which the tickets for the next block are sealed.
    pub fn compute_challenge(&self) -> Hash {
        self.vrf.compute_output()
    }
}

/// The header of a block at height 1 or above. Block 0 is the genesis document, and its hash is the network id.
#[derive(Debug, Clone, PartialEq, Eq, smart_default::SmartDefault)]
pub struct Header {
    /// The version whose rules the block follows.
    #[default(PROTOCOL_VERSION)]
    pub protocol_version: ProtocolVersion,
    pub height: Height,
    pub parent_hash: Hash,
    /// The proof that witnessed the parent. `None` only at height 1.
    pub parent_witness: Option<WitnessProof>,
    /// The producer's clock, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    pub producer_id: OperatorId,
    /// The producer's signing key in this height's voter set.
    pub producer_key: PublicKey,
    /// Commits to the winning ticket and the records, without their signatures and chunk proofs.
    pub records_root: Hash,
    /// Commits to the signatures and chunk proofs, which nodes may prune.
    pub proofs_root: Hash,
    /// The Merkle root over the results of applying the block.
    pub outcomes_root: Hash,
    /// The number of leaves under `outcomes_root`.
    pub outcome_count: u32,
    /// Commits to the state after the block.
    pub state_root: Hash,
    /// The hash of the voter set that finalizes this block.
    pub voter_set_hash: Hash,
    /// The hash of the set after that one, or zero while it is not yet determined.
    pub next_voter_set_hash: Hash,
    /// The Merkle root over the hashes of the `height` earlier blocks, from the genesis hash on.
    pub history_root: Hash,
    /// The tick of the state after the block.
    pub tick: Tick,
    /// Zero in version 1. See [`Header::get_set_id`].
    pub set_id: u64,
    /// `None` in version 1. See [`Header::get_handover_height`].
    pub handover_height: Option<Height>,
}

impl BorshSerialize for Header {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        if self.protocol_version == 1 {
            return self.write_layout(1, writer);
        }
        (self.protocol_version, VERSION_MARKER).serialize(writer)?;
        self.write_layout(2, writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let start = <[u8; 8]>::deserialize_reader(reader)?;
        let [protocol_version, marker @ ..] = start;
        if marker != VERSION_MARKER {
            let mut chained: &mut dyn Read = &mut start.as_slice().chain(reader);
            return Self::read_layout(1, &mut chained);
        }
        if !(2..=PROTOCOL_VERSION).contains(&protocol_version) {
            return Err(UnsupportedVersion { found: protocol_version }.into());
        }
        Ok(Self { protocol_version, ..Self::read_layout(2, reader)? })
    }
}

impl Header {
    /// Computes the block hash.
    pub fn compute_hash(&self) -> Hash {
        hash_value("header", self)
    }

    /// Computes the challenge under which this block's ticket was sealed.
    pub fn compute_challenge(&self) -> Hash {
        self.parent_witness.map_or(self.parent_hash, |witness| witness.compute_challenge())
    }

    /// Returns the id of the set that finalizes this block, given the parameters of the genesis document.
    pub fn get_set_id(&self, genesis_parameters: &Parameters) -> u64 {
        match &genesis_parameters.version1 {
            Some(old) if self.protocol_version == 1 => old.get_set_id(self.height),
            _ => self.set_id,
        }
    }

    /// Returns the last height of that set, which is known from `confirmation_depth` blocks before it.
    pub fn get_handover_height(&self, genesis_parameters: &Parameters) -> Option<Height> {
        match &genesis_parameters.version1 {
            Some(old) if self.protocol_version == 1 => old.find_handover_height(self.height),
            _ => self.handover_height,
        }
    }

    /// Returns whether this is the last block of its voter set.
    pub fn is_handover(&self, genesis_parameters: &Parameters) -> bool {
        self.get_handover_height(genesis_parameters) == Some(self.height)
    }

    /// Computes what the producer signs.
    pub fn compute_digest(&self, network_id: &NetworkId) -> SigningDigest {
        SigningDigest::new("header", network_id, &self.compute_hash())
    }

    /// Signs the header with the key named in `producer_key`.
    pub fn sign(self, network_id: &NetworkId, keyring: &Keyring) -> SignedHeader {
        SignedHeader { signature: keyring.sign(&self.compute_digest(network_id)), header: self }
    }
}

/// A header with its producer's signature.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHeader {
    pub header: Header,
    pub signature: Signature,
}

impl SignedHeader {
    /// Returns the check of the signature against `producer_key`. Whose key that is remains to be checked.
    pub fn to_signature_check(&self, network_id: &NetworkId) -> SignatureCheck {
        let digest = self.header.compute_digest(network_id);
        SignatureCheck { key: self.header.producer_key, digest, signature: self.signature }
    }
}
