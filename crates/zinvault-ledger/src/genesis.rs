//! The document that founds a network. Its hash is the network id and the hash of block 0.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_seal::Hash;
use zinvault_seal::content::hash_content;

use crate::batch::{check_distinct, check_length};
use crate::codec::hash_value;
use crate::crypto::PublicKey;
use crate::deal::{DealEntry, VolumePrefix};
use crate::declaration::Declaration;
use crate::error::{FormatError, ensure};
use crate::ids::{AccountId, Credits, FileId, NetworkId, OperatorId, REPLICA_COUNT, VolumeId};
use crate::light::TrustedVoters;
use crate::operator::{OperatorKeys, OperatorProfile};
use crate::outcome::AppendedDeals;
use crate::parameters::{ParameterError, Parameters};
use crate::version::{PROTOCOL_VERSION, ProtocolVersion, UnsupportedVersion};
use crate::version1;
use crate::voters::{Voter, VoterSet};

const MAX_FOUNDER_COUNT: usize = 4_096;
const MAX_FOUNDING_FILE_LENGTH: usize = 1 << 20;

/// Why a genesis document is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("malformed genesis document: {0}")]
    Json(String),
    #[error("invalid genesis document: {0}")]
    UnsupportedVersion(#[from] UnsupportedVersion),
    #[error(transparent)]
    Parameter(#[from] ParameterError),
    #[error("invalid genesis document: {0}")]
    Format(#[from] FormatError),
    #[error("founding_file.file_id is {found}, but its content hashes to {expected}")]
    WrongFileId { found: FileId, expected: FileId },
    #[error("balances, bonds and the founding file's price exceed 2^64 credits")]
    SupplyOverflow,
    #[error("a founder declares a name, a site or a region, which protocol version {version} does not have")]
    UnsupportedDeclaration { version: ProtocolVersion },
}

/// The file whose copies yield the first tickets.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FoundingFile {
    pub file_id: FileId,
    /// Text, such as the network's charter.
    pub content: String,
}

impl FoundingFile {
    /// Computes the id of `content`.
    pub fn new(content: impl Into<String>) -> Self {
        let content = content.into();
        Self { file_id: blake3::hash(content.as_bytes()).into(), content }
    }
}

/// An operator that exists from block 0. Its bond counts as deposited.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    /// The first key of the owner's account, which is created if `accounts` does not list it.
    pub owner_key: PublicKey,
    pub keys: OperatorKeys,
    pub profile: OperatorProfile,
    /// The network id covers it separately, so that documents without one keep their ids.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Declaration::is_empty")]
    pub declaration: Declaration,
}

impl Founder {
    /// Computes the operator id.
    pub fn compute_id(&self) -> OperatorId {
        OperatorId::from_first_key(&self.keys.signing_key)
    }
}

/// An account whose balance counts as deposited before block 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisAccount {
    pub key: PublicKey,
    pub balance: Credits,
}

/// The keys of which `threshold` must sign a deposit.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Treasury {
    pub keys: Vec<PublicKey>,
    pub threshold: u32,
}

/// Block 0. Read and write it with [`Genesis::from_json`] and [`Genesis::to_json`], which know every version.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis<P = Parameters> {
    /// The version at which the network starts.
    pub version: ProtocolVersion,
    /// In milliseconds since the Unix epoch. The founding file's retention term starts here.
    pub timestamp_ms: u64,
    pub parameters: P,
    pub founding_file: FoundingFile,
    pub treasury: Treasury,
    /// In registration order.
    pub founders: Vec<Founder>,
    pub accounts: Vec<GenesisAccount>,
    /// The hashes of the voter sets that restarts after a lost quorum have created. They are added later, so the network id
    /// does not depend on them.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restart_set_hashes: Vec<Hash>,
}

impl<P> Genesis<P> {
    fn replace_parameters<Q>(self, parameters: Q) -> Genesis<Q> {
        let Self { version, timestamp_ms, founding_file, treasury, founders, accounts, restart_set_hashes, .. } = self;
        Genesis { version, timestamp_ms, parameters, founding_file, treasury, founders, accounts, restart_set_hashes }
    }
}

fn parse_json<T: serde::de::DeserializeOwned>(json: &str) -> Result<T, GenesisError> {
    serde_json::from_str(json).map_err(|error| GenesisError::Json(error.to_string()))
}

impl Genesis {
    /// Parses and validates a document.
    pub fn from_json(json: &str) -> Result<Self, GenesisError> {
        #[derive(Deserialize)]
        struct Versioned {
            version: ProtocolVersion,
        }

        let genesis = match parse_json::<Versioned>(json)?.version {
            1 => {
                let genesis: Genesis<version1::Parameters> = parse_json(json)?;
                let parameters = genesis.parameters.to_current();
                genesis.replace_parameters(parameters)
            }
            version @ 2..=PROTOCOL_VERSION => {
                let genesis: Self = parse_json(json)?;
                Self { parameters: genesis.parameters.to_version(version), ..genesis }
            }
            found => return Err(UnsupportedVersion { found }.into()),
        };
        genesis.validate()?;
        Ok(genesis)
    }

    /// Formats the document. The network id does not depend on the formatting.
    #[expect(clippy::expect_used, reason = "the serialization cannot fail")]
    pub fn to_json(&self) -> String {
        let json = match self.to_version1() {
            Some(genesis) => serde_json::to_string_pretty(&genesis),
            None => serde_json::to_string_pretty(self),
        };
        json.expect("the document has no maps and no fallible serializers")
    }

    fn to_version1(&self) -> Option<Genesis<version1::Parameters>> {
        self.parameters.version1.map(|parameters| self.clone().replace_parameters(parameters))
    }

    /// Checks everything that the state transition relies on.
    pub fn validate(&self) -> Result<(), GenesisError> {
        ensure!(self.version == self.parameters.protocol_version(), UnsupportedVersion { found: self.version });
        self.parameters.validate()?;

        let FoundingFile { file_id: found, content } = &self.founding_file;
        check_length("founding_file.content", content.len(), 0, MAX_FOUNDING_FILE_LENGTH)?;
        let expected = blake3::hash(content.as_bytes()).into();
        ensure!(*found == expected, GenesisError::WrongFileId { found: *found, expected });

        check_length("founders", self.founders.len(), REPLICA_COUNT, MAX_FOUNDER_COUNT)?;
        for founder in &self.founders {
            founder.keys.validate()?;
            founder.profile.validate_format()?;
            founder.profile.validate_limits(&self.parameters)?;
            founder.declaration.validate_format()?;
            let is_supported = founder.declaration.is_empty() || self.parameters.rules().spreads_copies;
            ensure!(is_supported, GenesisError::UnsupportedDeclaration { version: self.version });
        }
        let node_keys = self.founders.iter().flat_map(|founder| [founder.keys.signing_key, founder.keys.transport_key]);
        check_distinct("founders", node_keys)?;
        check_distinct("accounts", self.accounts.iter().map(|account| account.key))?;
        check_distinct("treasury.keys", &self.treasury.keys)?;
        let (value, max) = (self.treasury.threshold.into(), self.treasury.keys.len() as u64);
        ensure!(
            (1..=max).contains(&value),
            FormatError::OutOfRange { field: "treasury.threshold", value, min: 1, max }
        );

        let owner_keys = self.founders.iter().map(|founder| &founder.owner_key);
        let mut keys = self.accounts.iter().map(|account| &account.key).chain(owner_keys).chain(&self.treasury.keys);
        ensure!(keys.all(PublicKey::is_valid), FormatError::InvalidKey);
        self.compute_supply().map(drop).ok_or(GenesisError::SupplyOverflow)
    }

    /// Sums the credits that exist at block 0, or returns `None` on overflow.
    pub(crate) fn compute_supply(&self) -> Option<Credits> {
        let price = self.parameters.compute_price(self.founding_file.content.len() as u64);
        self.founders
            .iter()
            .flat_map(|founder| [price, self.parameters.compute_bond(founder.profile.capacity_bytes)])
            .chain(self.accounts.iter().map(|account| account.balance))
            .try_fold(0, Credits::checked_add)
    }

    /// Computes the network id. It hashes the whole document.
    pub fn compute_network_id(&self) -> NetworkId {
        let declarations = Vec::from_iter(self.founders.iter().map(|founder| &founder.declaration));
        if !declarations.iter().all(|declaration| declaration.is_empty()) {
            return hash_value("declared-genesis", &(self, declarations));
        }
        let Some(genesis) = self.to_version1() else { return hash_value("genesis", self) };
        let rules = genesis.parameters.list_enabled_rules();
        if rules.is_empty() { hash_value("genesis", &genesis) } else { hash_value("genesis", &(genesis, rules)) }
    }

    /// Builds voter set 0.
    pub fn build_voter_set(&self) -> VoterSet {
        let weight = self.parameters.compute_founder_weight();
        let to_voter = |founder: &Founder| Voter {
            operator_id: founder.compute_id(),
            signing_key: founder.keys.signing_key,
            vrf_key: founder.keys.vrf_key,
            weight,
        };
        VoterSet {
            set_id: 0,
            protocol_version: self.parameters.protocol_version(),
            voters: self.founders.iter().map(to_voter).collect(),
        }
    }

    /// Builds a light client's initial trust.
    pub fn build_trusted_voters(&self) -> TrustedVoters {
        let founders = TrustedVoters::from_genesis(self.compute_network_id(), (&self.build_voter_set()).into());
        founders.with_restart_sets(&self.restart_set_hashes)
    }

    /// Lists the deals of block 0. Volume `i` has one deal for the founding file and founders `i` to `i + 2`.
    pub fn list_founding_deals(&self) -> Vec<AppendedDeals> {
        let digest = hash_content(self.founding_file.content.as_bytes());
        let build_deals = |volume_id: VolumeId| {
            let entry = DealEntry {
                account_id: AccountId::ZERO,
                file_id: digest.file_id,
                sha256: digest.sha256,
                size: digest.size,
                sequence: volume_id,
                price: self.parameters.compute_price(digest.size),
                first_chunk: 0,
                height: 0,
                recorded_at_ms: self.timestamp_ms,
                expires_at_ms: self.timestamp_ms.saturating_add(self.parameters.retention_ms),
            };
            let prefix =
                VolumePrefix { deal_root: entry.compute_leaf(), deal_count: 1, chunk_count: entry.end_chunk() };
            AppendedDeals { volume_id, first_deal_index: 0, entries: vec![entry], prefix }
        };
        (0..self.founders.len() as VolumeId).map(build_deals).collect()
    }
}
