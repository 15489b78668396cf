//! The state root, proofs of single entries against it, and snapshots.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use super::id_window::IdWindow;
use super::merkle_map::{MapKey, MapProof, MapValue, MerkleMap};
use super::recent_ids::RecentIds;
use super::{Constants, Globals, State};
use crate::account::Account;
use crate::codec::{self, DecodeError, hash_value};
use crate::genesis::Genesis;
use crate::header::Header;
use crate::ids::{AccountId, OperatorId, VolumeId};
use crate::layout::{InVersion, Layout};
use crate::operator::Operator;
use crate::parameters::Parameters;
use crate::proposal::Proposal;
use crate::version::{PROTOCOL_VERSION, ProtocolVersion};
use crate::volume::Volume;

/// The limit on a snapshot's length.
pub const MAX_SNAPSHOT_LENGTH: usize = 2 << 30;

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
    /// Hashes the globals without the transfers and the withholdings, which have Merkle roots of their own.
    pub(super) fn hash_plain_globals(&self) -> Hash {
        let version = self.protocol_version();
        match version {
            1 => hash_value("state-globals", &(InVersion(1, &self.globals), self.recent_ids.deals.compute_hash())),
            _ => hash_value(
                "state-globals",
                &(
                    InVersion(
                        version,
                        &Globals {
                            transfers: Default::default(),
                            withholdings: Default::default(),
                            ..self.globals.clone()
                        },
                    ),
                    self.recent_ids.compute_hash(),
                ),
            ),
        }
    }

    fn compute_root_parts(&self) -> RootParts {
        let (version, globals_hash) = (self.protocol_version(), self.hash_globals());
        let rest_hash = if version == 1 {
            globals_hash
        } else {
            hash_rest(globals_hash, self.ledger_time_ms(), self.parameters(), self.proposals())
        };
        [
            self.accounts.compute_root(version),
            self.operators.compute_root(version),
            self.volumes.compute_root(version),
            rest_hash,
        ]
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
            map_proof: self.volumes.build_proof(self.protocol_version(), volume_id),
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
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let Self { globals, accounts, operators, volumes, recent_ids, .. } = self;
        let version = self.protocol_version();
        let maps = (InVersion(version, accounts), InVersion(version, operators), InVersion(version, volumes));
        let entries = (InVersion(version, globals), maps);
        if version == 1 { codec::encode(&(entries, &recent_ids.deals)) } else { codec::encode(&(entries, recent_ids)) }
    }

    /// Decodes a snapshot and checks that it is the state after `header`, which the caller has verified.
    pub fn from_snapshot(genesis: &Genesis, header: &Header, bytes: &[u8]) -> Result<Self, SnapshotError> {
        let (globals, accounts, operators, volumes, recent_ids) = match header.protocol_version {
            1 => {
                let Snapshot::<1>(mut parts) = codec::decode(bytes, MAX_SNAPSHOT_LENGTH)?;
                parts.0.parameters = genesis.parameters.clone().into();
                parts
            }
            2 => {
                let Snapshot::<2>(mut parts) = codec::decode(bytes, MAX_SNAPSHOT_LENGTH)?;
                parts.0.parameters = parts.0.parameters.to_version2().into();
                parts
            }
            _ => codec::decode::<Snapshot<PROTOCOL_VERSION>>(bytes, MAX_SNAPSHOT_LENGTH)?.0,
        };
        let (constants, tip_hash) = (Constants::from_genesis(genesis), header.compute_hash());
        let mut state =
            Self { constants, tip_hash, globals, accounts, operators, volumes, recent_ids, index: Default::default() };
        check_root(&state.compute_root_parts(), header.state_root)?;
        state.rebuild_index();
        Ok(state)
    }

    /// Rebuilds the index, which depends on the parameters.
    pub(crate) fn rebuild_index(&mut self) {
        self.index = Default::default();
        for volume in self.volumes.values() {
            self.index.update(None, Some(volume), &self.globals.parameters);
        }
    }

    /// Rebuilds what depends on the protocol version.
    pub(crate) fn rebuild_derived_data(&mut self) {
        self.accounts.clear_hashes();
        self.operators.clear_hashes();
        self.volumes.clear_hashes();
        self.rebuild_index();
    }
}

type SnapshotParts =
    (Globals, MerkleMap<AccountId, Account>, MerkleMap<OperatorId, Operator>, MerkleMap<VolumeId, Volume>, RecentIds);

struct Snapshot<const VERSION: ProtocolVersion>(SnapshotParts);

impl<const VERSION: ProtocolVersion> BorshDeserialize for Snapshot<VERSION> {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (globals, accounts) = (Layout::read_layout(VERSION, reader)?, Layout::read_layout(VERSION, reader)?);
        let (operators, volumes) = (Layout::read_layout(VERSION, reader)?, Layout::read_layout(VERSION, reader)?);
        let recent_ids = match VERSION {
            1 => IdWindow::deserialize_reader(reader)?.into(),
            _ => RecentIds::deserialize_reader(reader)?,
        };
        Ok(Self((globals, accounts, operators, volumes, recent_ids)))
    }
}
