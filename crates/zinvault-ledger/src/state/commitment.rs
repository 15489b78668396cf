//! The state root, proofs of single entries against it, and snapshots.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use super::id_window::IdWindow;
use super::merkle_map::{MapKey, MapProof, MapValue};
use super::recent_ids::RecentIds;
use super::snapshot_length::{read_snapshot_prefix, verify_snapshot_length};
use super::volume_entry::VolumeEntry;
use super::{Constants, Globals, State};
use crate::account::Account;
use crate::codec::{DecodeError, hash_and_measure, hash_value};
use crate::genesis::Genesis;
use crate::header::Header;
use crate::ids::{AccountId, OperatorId, VolumeId};
use crate::layout::{InVersion, Layout};
use crate::operator::Operator;
use crate::parameters::Parameters;
use crate::proposal::Proposal;
use crate::volume::Volume;

/// The roots of the accounts, the operators and the volumes, and the hash of everything else.
type RootParts = [Hash; 4];

/// A proof or a snapshot belongs to another state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the data leads to state root {found}, expected {expected}")]
pub struct StateRootMismatch {
    pub found: Hash,
    pub expected: Hash,
}

/// Why a snapshot is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("invalid snapshot: {0}")]
    Decode(#[from] DecodeError),
    #[error("invalid snapshot: {0}")]
    WrongRoot(#[from] StateRootMismatch),
    #[error("invalid snapshot: its length is {found} bytes, expected {expected}")]
    WrongLength { found: u64, expected: u64 },
}

fn hash_parts(parts: &RootParts) -> Hash {
    hash_value("state", parts)
}

fn check_root(parts: &RootParts, expected: Hash) -> Result<(), StateRootMismatch> {
    let found = hash_parts(parts);
    (found == expected).then_some(()).ok_or(StateRootMismatch { found, expected })
}

/// Proves one entry of the state, or that it does not exist.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProof<K, V> {
    #[borsh(bound(serialize = "K: MapKey, V: MapValue", deserialize = "K: MapKey, V: MapValue"))]
    map_proof: MapProof<K, V>,
    root_parts: RootParts,
}

/// Proves an account.
pub type AccountProof = StateProof<AccountId, Account>;
/// Proves an operator.
pub type OperatorProof = StateProof<OperatorId, Operator>;
/// Proves a volume.
pub type VolumeProof = StateProof<VolumeId, Volume>;

impl<K: MapKey, V: MapValue> StateProof<K, V> {
    /// Returns the value of `key` in the state under `state_root`, or `None` if it is proven absent.
    pub fn verify(&self, state_root: &Hash, key: &K) -> Result<Option<&V>, StateRootMismatch> {
        let (map_root, value) = self.map_proof.evaluate(*key);
        let mut parts = self.root_parts;
        parts[K::PART_INDEX] = map_root;
        check_root(&parts, *state_root).map(|()| value)
    }
}

fn hash_rest(globals_hash: Hash, ledger_time_ms: u64, parameters: &Parameters, proposals: &[Proposal]) -> Hash {
    hash_value("state-rest", &(globals_hash, ledger_time_ms, parameters, proposals))
}

/// Proves the current parameters and the proposals to change them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ParametersProof {
    pub ledger_time_ms: u64,
    pub parameters: Parameters,
    pub proposals: Vec<Proposal>,
    /// The last part is the hash of the globals, without the fields above.
    pub(super) root_parts: RootParts,
}

impl ParametersProof {
    /// Checks that the public fields are those of the state under `state_root`.
    pub fn verify(&self, state_root: &Hash) -> Result<(), StateRootMismatch> {
        let mut parts = self.root_parts;
        let [.., last_part] = &mut parts;
        *last_part = hash_rest(*last_part, self.ledger_time_ms, &self.parameters, &self.proposals);
        check_root(&parts, *state_root)
    }
}

impl State {
    /// Returns the hash of the recent ids and the globals without the entries of their maps, and the encoded length of
    /// those globals.
    pub(super) fn hash_and_measure_plain_globals(&self) -> (Hash, u64) {
        let version = self.protocol_version();
        let globals =
            Globals { transfers: Default::default(), withholdings: Default::default(), ..self.globals.clone() };
        let ids_hash = if version == 1 { self.recent_ids.deals.compute_hash() } else { self.recent_ids.compute_hash() };
        let (hash, length) = hash_and_measure("state-globals", &(InVersion(version, &globals), ids_hash));
        (hash, length - size_of_val(&ids_hash) as u64)
    }

    fn compute_root_parts(&self) -> RootParts {
        let version = self.protocol_version();
        // The globals' hash covers the volumes' length, and would hash them on one thread.
        let volumes_root = self.volumes.compute_root_in_parallel(version);
        let globals_hash = self.hash_globals();
        let rest_hash = if version == 1 {
            globals_hash
        } else {
            hash_rest(globals_hash, self.ledger_time_ms(), self.parameters(), self.proposals())
        };
        [self.accounts.compute_root(version), self.operators.compute_root(version), volumes_root, rest_hash]
    }

    /// Computes the tip header's `state_root`.
    pub fn compute_root(&self) -> Hash {
        hash_parts(&self.compute_root_parts())
    }

    /// Proves an account or its absence.
    pub fn prove_account(&self, account_id: &AccountId) -> AccountProof {
        StateProof {
            map_proof: self.accounts.build_proof(self.protocol_version(), *account_id),
            root_parts: self.compute_root_parts(),
        }
    }

    /// Proves an operator or its absence.
    pub fn prove_operator(&self, operator_id: &OperatorId) -> OperatorProof {
        StateProof {
            map_proof: self.operators.build_proof(self.protocol_version(), *operator_id),
            root_parts: self.compute_root_parts(),
        }
    }

    /// Proves a volume or its absence.
    pub fn prove_volume(&self, volume_id: VolumeId) -> VolumeProof {
        StateProof {
            map_proof: self
                .volumes
                .build_proof_with(self.protocol_version(), volume_id, |it| it.peek_volume().into_owned()),
            root_parts: self.compute_root_parts(),
        }
    }

    /// Proves the parameters. Returns `None` in version 1, whose parameters are always those of the genesis document.
    pub fn prove_parameters(&self) -> Option<ParametersProof> {
        let mut root_parts = self.compute_root_parts();
        let [.., last_part] = &mut root_parts;
        *last_part = self.hash_globals();
        let (parameters, proposals) = (self.parameters().clone(), self.proposals().to_vec());
        let proof = ParametersProof { ledger_time_ms: self.ledger_time_ms(), parameters, proposals, root_parts };
        (self.protocol_version() > 1).then_some(proof)
    }

    /// Encodes the whole state in the format of the tip's version. Equal states give equal bytes.
    pub fn write_snapshot(&self, writer: &mut impl Write) -> io::Result<()> {
        self.write_snapshot_prefix(writer)?;
        self.write_snapshot_body(writer)
    }

    pub(super) fn write_snapshot_body(&self, writer: &mut impl Write) -> io::Result<()> {
        let Self { globals, accounts, operators, volumes, recent_ids, .. } = self;
        let version = self.protocol_version();
        let maps = (InVersion(version, accounts), InVersion(version, operators), InVersion(version, volumes));
        (InVersion(version, globals), maps).serialize(writer)?;
        if version == 1 { recent_ids.deals.serialize(writer) } else { recent_ids.serialize(writer) }
    }

    /// Returns the output of [`Self::write_snapshot`].
    #[expect(clippy::expect_used, reason = "no collection has over u32::MAX items")]
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_snapshot(&mut bytes).expect("no collection of the state exceeds u32::MAX items");
        bytes
    }

    /// Does [`verify_snapshot_length`] and [`Self::read_snapshot`] on `bytes`.
    pub fn from_snapshot(genesis: &Genesis, header: &Header, mut bytes: &[u8]) -> Result<Self, SnapshotError> {
        verify_snapshot_length(header, bytes, bytes.len() as u64)?;
        Self::read_snapshot(genesis, header, &mut bytes)
    }

    /// Decodes all of `reader` and checks that it is the state after `header`, which the caller has verified.
    pub fn read_snapshot(genesis: &Genesis, header: &Header, reader: &mut dyn Read) -> Result<Self, SnapshotError> {
        Self::read_unverified_snapshot(genesis, header, reader)?.verify_and_index(header)
    }

    pub(super) fn verify_and_index(mut self, header: &Header) -> Result<Self, SnapshotError> {
        check_root(&self.compute_root_parts(), header.state_root)?;
        self.rebuild_index();
        Ok(self)
    }

    pub(super) fn read_unverified_snapshot(
        genesis: &Genesis,
        header: &Header,
        reader: &mut dyn Read,
    ) -> Result<Self, SnapshotError> {
        let mut reader = io::BufReader::with_capacity(1 << 16, reader);
        read_snapshot_prefix(header, &mut reader)?;
        let state = Self::read_snapshot_body(genesis, header, &mut reader);
        Ok(state.map_err(|error| DecodeError::Malformed(error.to_string()))?)
    }

    pub(super) fn read_snapshot_body(genesis: &Genesis, header: &Header, reader: &mut impl Read) -> io::Result<Self> {
        let version = header.protocol_version;
        let mut globals = Globals::read_layout(version, reader)?;
        let (accounts, operators) = (Layout::read_layout(version, reader)?, Layout::read_layout(version, reader)?);
        let volumes = VolumeEntry::read_map(version, reader)?;
        let recent_ids = match version {
            1 => IdWindow::deserialize_reader(reader)?.into(),
            _ => RecentIds::deserialize_reader(reader)?,
        };
        if reader.read(&mut [0])? > 0 {
            return Err(io::Error::other("the snapshot has trailing bytes"));
        }
        match version {
            1 => globals.parameters = genesis.parameters.clone().into(),
            _ => globals.parameters = globals.parameters.to_version(version).into(),
        }
        let (constants, tip_hash) = (Constants::from_genesis(genesis), header.compute_hash());
        Ok(Self { constants, tip_hash, globals, accounts, operators, volumes, recent_ids, index: Default::default() })
    }

    /// Rebuilds what depends on the protocol version.
    pub(crate) fn rebuild_derived_data(&mut self) {
        self.accounts.clear_hashes();
        self.operators.clear_hashes();
        self.volumes.clear_hashes();
        self.rebuild_index();
    }
}
