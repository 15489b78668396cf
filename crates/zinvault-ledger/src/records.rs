//! The signed records that blocks contain.
//!
//! Every signature travels with its key. Verifying a record thus needs no state and has the same result on every
//! fork; applying it compares the key with the one on the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::attestation::Attestation;
use crate::catalog_log::LogPosition;
use crate::chunk_proof::{ChunkProof, ReplicaVersion};
use crate::codec::hash_value;
use crate::crypto::{Keyring, PublicKey, Signature, SignatureCheck, SigningDigest};
use crate::deal::{Deal, DealExtension, SignedDeal, VolumePrefix};
use crate::declaration::Declaration;
use crate::ids::{AccountId, Credits, FileId, NetworkId, OperatorId, REPLICA_COUNT, VolumeId};
use crate::obligation::ObligationId;
use crate::operator::{OperatorKeys, OperatorProfile};
use crate::parity::{MAX_SHARD_COUNT, MIN_SHARD_COUNT, ShardDigest};
use crate::state::State;

/// A signature and the key that it verifies under.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyedSignature {
    pub key: PublicKey,
    pub signature: Signature,
}

impl KeyedSignature {
    /// Signs `digest`.
    pub fn new(keyring: &Keyring, digest: &SigningDigest) -> Self {
        Self { key: keyring.public_key(), signature: keyring.sign(digest) }
    }

    /// Returns the check of this signature against `digest`.
    pub fn to_check(&self, digest: SigningDigest) -> SignatureCheck {
        SignatureCheck { key: self.key, digest, signature: self.signature }
    }
}

/// A record that one key signs.
pub trait Signable: BorshSerialize + Sized {
    /// The domain tag of the signature.
    const DOMAIN: &'static str;

    /// Computes what the key signs.
    fn compute_digest(&self, network_id: &NetworkId) -> SigningDigest {
        SigningDigest::new(Self::DOMAIN, network_id, self)
    }

    /// Signs the record.
    fn sign(self, network_id: &NetworkId, keyring: &Keyring) -> Signed<Self> {
        Signed { signer: KeyedSignature::new(keyring, &self.compute_digest(network_id)), body: self }
    }
}

/// A record with its signature.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signer: KeyedSignature,
}

impl<T: Signable> Signed<T> {
    /// Returns the check of the signature.
    pub fn to_check(&self, network_id: &NetworkId) -> SignatureCheck {
        self.signer.to_check(self.body.compute_digest(network_id))
    }
}

/// A deal with its account's signature and key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyedDeal {
    pub deal: Deal,
    pub signer: KeyedSignature,
}

impl KeyedDeal {
    /// Attaches `account_key`, the account's current key on the ledger.
    pub fn new(signed: SignedDeal, account_key: PublicKey) -> Self {
        Self { deal: signed.deal, signer: KeyedSignature { key: account_key, signature: signed.signature } }
    }

    /// Returns the check of the account's signature.
    pub fn to_check(&self, network_id: &NetworkId) -> SignatureCheck {
        self.signer.to_check(self.deal.compute_digest(network_id))
    }
}

/// One holder's statement that it has checked some files of a [`DealBatch`] and has them on disk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Acknowledgement {
    pub operator_id: OperatorId,
    /// One bit per deal, least significant bit first.
    pub accepted_bitmap: Vec<u8>,
    /// The holder's Unix time, which limits how far a block can backdate the deals. `None` in version 1.
    pub clock_ms: Option<u64>,
    /// Covers the leaves of the accepted files, if the holder has sealed them. See [`crate::preseal::compute_presealed_root`].
    pub presealed_root: Option<Hash>,
    pub signer: KeyedSignature,
}

impl Acknowledgement {
    /// Signs for the deals whose entry in `accepted` is true. `deals_hash` is [`DealBatch::hash_deals`].
    pub fn new(
        tip: &State,
        keyring: &Keyring,
        operator_id: OperatorId,
        deals_hash: &Hash,
        accepted: &[bool],
        unix_ms: u64,
    ) -> Self {
        Self::new_unsigned(tip, operator_id, accepted, unix_ms).sign(tip.network_id(), keyring, deals_hash)
    }

    /// Replaces the signature.
    pub fn sign(self, network_id: &NetworkId, keyring: &Keyring, deals_hash: &Hash) -> Self {
        Self { signer: KeyedSignature::new(keyring, &self.to_check(network_id, deals_hash).digest), ..self }
    }

    /// Builds what [`Self::new`] signs.
    pub fn new_unsigned(tip: &State, operator_id: OperatorId, accepted: &[bool], unix_ms: u64) -> Self {
        let pack_byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
        let accepted_bitmap = accepted.chunks(8).map(pack_byte).collect();
        let clock_ms = (tip.protocol_version() > 1).then_some(unix_ms);
        Self { operator_id, accepted_bitmap, clock_ms, presealed_root: None, signer: KeyedSignature::default() }
    }

    /// Returns whether the holder accepts the deal at `deal_index`.
    pub fn is_accepted(&self, deal_index: usize) -> bool {
        self.accepted_bitmap.get(deal_index / 8).is_some_and(|byte| byte >> (deal_index % 8) & 1 == 1)
    }

    /// Returns the check of the holder's signature.
    pub fn to_check(&self, network_id: &NetworkId, deals_hash: &Hash) -> SignatureCheck {
        let content = (deals_hash, &self.operator_id, &self.accepted_bitmap);
        self.signer.to_check(match (self.clock_ms, self.presealed_root) {
            (clock_ms, Some(root)) => {
                SigningDigest::new("presealed-acknowledgement", network_id, &(content, clock_ms, root))
            }
            (Some(clock_ms), None) => SigningDigest::new("timed-acknowledgement", network_id, &(content, clock_ms)),
            (None, None) => SigningDigest::new("acknowledgement", network_id, &content),
        })
    }
}

/// Deals for one volume, with its three holders' acknowledgements in any order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DealBatch {
    pub volume_id: VolumeId,
    pub deals: Vec<KeyedDeal>,
    pub acknowledgements: [Acknowledgement; REPLICA_COUNT],
}

impl DealBatch {
    /// Computes the hash that acknowledgements sign. It excludes the accounts' signatures.
    pub fn hash_deals(volume_id: VolumeId, deals: &[KeyedDeal]) -> Hash {
        let content = (volume_id, Vec::from_iter(deals.iter().map(|keyed| keyed.deal.to_fields())));
        match &Self::list_extensions(deals)[..] {
            [] => hash_value("deal-batch", &content),
            extensions => hash_value("named-deal-batch", &(content, extensions)),
        }
    }

    /// Lists the extension of each deal. The result is empty if no deal has one.
    pub(crate) fn list_extensions(deals: &[KeyedDeal]) -> Vec<DealExtension> {
        let extensions = deals.iter().map(|keyed| keyed.deal.to_extension());
        if extensions.clone().any(|it| it != DealExtension::None) { extensions.collect() } else { Vec::new() }
    }

    /// Returns the median of the holders' clocks, which lies between two honest ones.
    pub fn compute_median_clock_ms(&self) -> Option<u64> {
        let mut clocks_ms = self.acknowledgements.each_ref().map(|holder| holder.clock_ms);
        clocks_ms.sort_unstable();
        clocks_ms[REPLICA_COUNT / 2]
    }

    /// Returns whether some holder has sealed the files already.
    pub(crate) fn has_presealed_roots(&self) -> bool {
        self.acknowledgements.iter().any(|holder| holder.presealed_root.is_some())
    }

    /// Lists the deals that all three holders accept.
    pub fn list_acknowledged_deals(&self) -> impl Iterator<Item = &KeyedDeal> {
        let is_acknowledged = |index| self.acknowledgements.iter().all(|holder| holder.is_accepted(index));
        self.deals.iter().enumerate().filter_map(move |(index, deal)| is_acknowledged(index).then_some(deal))
    }
}

/// States that a copy is sealed and on disk. Uploads, repairs and finished refreshes all use it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealRecord {
    pub volume_id: VolumeId,
    /// The volume's content after some block, not older than its saved part.
    pub prefix: VolumePrefix,
    /// At most `prefix.chunk_count`, and at least the count on the ledger.
    pub sealed_chunk_count: u64,
    /// The copy's root on the ledger, which is zero before its first record. A record that extends a holder's copy
    /// over unsaved deals applies whatever the root is, so it need not wait for the record before it.
    pub previous_root: Hash,
    /// The Merkle root over the first `sealed_chunk_count` leaves.
    pub replica_root: Hash,
}

impl SealRecord {
    /// Returns the version of the copy that the record states.
    pub fn to_version(&self) -> ReplicaVersion {
        let Self { replica_root, sealed_chunk_count, prefix, .. } = *self;
        ReplicaVersion { replica_root, sealed_chunk_count, prefix }
    }
}

/// One operator's seal records and attestations. A block skips those that do not apply.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SealBatch {
    pub operator_id: OperatorId,
    /// A recent challenge, normally `State::latest_challenge`. The batch is valid only on chains that have it.
    pub challenge: Hash,
    /// Those of one volume are adjacent, and increase in length. Before version 5, a volume has at most one.
    pub records: Vec<SealRecord>,
    /// In increasing order. Empty in version 1.
    pub attestations: Vec<Attestation>,
}

impl SealBatch {
    /// Divides the records into runs of one volume and of increasing length.
    pub(crate) fn list_record_runs(&self) -> impl Iterator<Item = &[SealRecord]> {
        self.records.chunk_by(|left, right| {
            left.volume_id == right.volume_id && left.sealed_chunk_count < right.sealed_chunk_count
        })
    }
}

impl Signable for SealBatch {
    const DOMAIN: &'static str = "seal-batch";
}

/// Obliges a holder to prove chunks of its recorded copy on the ledger.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditDemand {
    pub volume_id: VolumeId,
    pub holder_id: OperatorId,
    /// The positions that failed a spot check, possibly none. The ledger adds random ones.
    pub positions: Vec<u64>,
}

/// Answers one obligation, with proofs against the version of the copy that it names.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditAnswer {
    pub volume_id: VolumeId,
    pub obligation_id: ObligationId,
    /// One proof for each of the obligation's positions, in order.
    pub samples: Vec<ChunkProof>,
    /// The scan's required number of hits with the lowest keyed hashes, in increasing order of position.
    pub hits: Vec<ChunkProof>,
}

/// Proves that a recorded replica root commits to a chunk that does not decode to the file's bytes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BadChunkReport {
    pub volume_id: VolumeId,
    pub holder_id: OperatorId,
    pub replica_root: Hash,
    /// The holder's proof, with `chunk.content_path` replaced by the correct path of `plaintext`.
    pub proof: ChunkProof,
    /// The file's real bytes in that chunk, without padding.
    pub plaintext: Vec<u8>,
}

/// What a node does with its operator's signing key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OperatorAction {
    DemandAudit(AuditDemand),
    AnswerAudit(AuditAnswer),
    /// Only in version 1.
    ReportBadChunk(Box<BadChunkReport>),
    /// Withdraws the operator's own copy with this root, and the obligations on it. It may then seal a new copy.
    ReportLoss {
        volume_id: VolumeId,
        replica_root: Hash,
    },
    /// Answers a request for a heartbeat, or ends the operator's suspension for silence.
    Resume,
    /// Stops or restarts new assignments. Setting it closes the operator's open volumes.
    SetDiskFull(bool),
    /// Obliges operators that failed a spot check to show that they are alive.
    RequestHeartbeats(Vec<OperatorId>),
    /// Proves fraud in `version`, which is on the ledger or was replaced there within `deadline_ms`.
    ReportFraud {
        version: ReplicaVersion,
        report: Box<BadChunkReport>,
    },
    /// States that a co-holder has long acknowledged no uploads. The volume closes, and its deals are released.
    ReportSilentHolder {
        volume_id: VolumeId,
        holder_id: OperatorId,
    },
    /// States the median one-way delay of the voter's links, from which the block rate follows.
    ReportLinkDelay {
        link_delay_ms: u32,
    },
    /// States the shards that the operator has computed for the forming parity group `group_hash`.
    SignShards {
        group_hash: Hash,
        digests: [ShardDigest; MIN_SHARD_COUNT],
    },
    /// States that a standby fails this holder's checks.
    ReportStandby {
        volume_id: VolumeId,
        standby_id: OperatorId,
    },
    RecordSalvage {
        record: Box<crate::salvage::SalvageRecord>,
        /// Only for a copy of less than the saved prefix.
        prefix_proof: Option<crate::salvage::PrefixProof>,
    },
    /// Answers an obligation without publishing withheld chunks.
    AnswerWithheldAudit(Box<crate::withholding::ConfirmedAnswer>),
    /// `SignShards` for a group with three shards.
    SignThreeShards {
        group_hash: Hash,
        digests: [ShardDigest; MAX_SHARD_COUNT],
    },
    /// States that a co-holder or a standby is silent or slow now. It takes effect once all other holders agree.
    ReportFailedSealer {
        volume_id: VolumeId,
        sealer_id: OperatorId,
        /// That of the reporter's tip.
        timestamp_ms: u64,
    },
    /// Ends the maintenance window in which the node was restarted.
    EndMaintenance,
    /// States the bytes a second of new copies that the node's bandwidth limit allows, or that it has no limit.
    ReportRateLimit {
        bytes_per_second: Option<u64>,
    },
}

impl OperatorAction {
    /// Builds the record that states `digests`. Returns `None` if no group has that many shards.
    pub fn from_shard_digests(group_hash: Hash, digests: &[ShardDigest]) -> Option<Self> {
        let pair = digests.try_into().map(|digests| Self::SignShards { group_hash, digests });
        pair.or_else(|_| digests.try_into().map(|digests| Self::SignThreeShards { group_hash, digests })).ok()
    }

    /// Returns the published proofs, if the action answers an obligation.
    pub fn as_answer(&self) -> Option<&AuditAnswer> {
        match self {
            Self::AnswerAudit(answer) => Some(answer),
            Self::AnswerWithheldAudit(answer) => Some(&answer.public_part),
            _ => None,
        }
    }
}

/// An [`OperatorAction`]. Applying it twice has no further effect, so a node may sign it again at every tip.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperatorRecord {
    pub operator_id: OperatorId,
    /// See [`SealBatch::challenge`].
    pub challenge: Hash,
    pub action: OperatorAction,
}

impl Signable for OperatorRecord {
    const DOMAIN: &'static str = "operator-record";
}

/// An operator's keys with their consent to an owner, so that nobody can register another's keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
pub struct ProvenKeys {
    pub keys: OperatorKeys,
    pub signature: Signature,
}

impl ProvenKeys {
    /// Signs the public keys of `keyring` over to the account `owner_id`.
    pub fn new(network_id: &NetworkId, keyring: &Keyring, owner_id: &AccountId) -> Self {
        let unsigned = Self { keys: OperatorKeys::from(keyring), signature: Signature::ZERO };
        Self { signature: keyring.sign(&unsigned.to_check(network_id, owner_id).digest), ..unsigned }
    }

    /// Returns the check of the signature.
    pub fn to_check(&self, network_id: &NetworkId, owner_id: &AccountId) -> SignatureCheck {
        let digest = SigningDigest::new("operator-keys", network_id, &(&self.keys, owner_id));
        SignatureCheck { key: self.keys.signing_key, digest, signature: self.signature }
    }
}

/// What an account's key authorizes. An operator's owner is an account, whose key can stay offline.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountAction {
    /// Removes credits from the ledger. `reference` tells the treasury where to pay.
    Withdraw {
        amount: Credits,
        reference: String,
    },
    RotateKey {
        new_key: PublicKey,
    },
    SetManifest {
        manifest: FileId,
    },
    DemandAudit(AuditDemand),
    /// Creates an operator that this account owns, and pays its bond.
    RegisterOperator {
        keys: ProvenKeys,
        profile: OperatorProfile,
    },
    /// Replaces the profile, and raises the bond to what the capacity requires.
    UpdateOperator {
        operator_id: OperatorId,
        profile: OperatorProfile,
    },
    /// Takes effect at once for records, and with the next voter set for blocks and votes.
    RotateOperatorKeys {
        operator_id: OperatorId,
        keys: ProvenKeys,
    },
    /// Starts draining the operator's copies. The bond returns after the unbonding period.
    ExitOperator {
        operator_id: OperatorId,
    },
    /// Puts the operator's weight behind a change of parameters. The first approval opens the proposal.
    ApproveChanges {
        operator_id: OperatorId,
        changes: crate::proposal::ParameterChanges,
    },
    WithdrawApproval {
        operator_id: OperatorId,
        proposal_id: crate::proposal::ProposalId,
    },
    /// Sets the manifest, and drops the locations below `absorbed_end` from the catalog log. With `new_key` it also
    /// rotates the key. `SetManifest` and `RotateKey` apply only while the log is empty.
    CommitCatalog {
        manifest: FileId,
        absorbed_end: LogPosition,
        new_key: Option<PublicKey>,
    },
    /// Like `CommitCatalog`, but only uses the nonce if the log has an unsaved location or one from `absorbed_end` on.
    CommitWholeLog {
        manifest: FileId,
        absorbed_end: LogPosition,
    },
    /// Changes only the nonce, which invalidates every pending record with that nonce.
    ConsumeNonce,
    /// `RegisterOperator` with a declaration.
    RegisterDeclaredOperator {
        keys: ProvenKeys,
        profile: OperatorProfile,
        declaration: Declaration,
    },
    /// `UpdateOperator` that also replaces the declaration. A changed site counts after `notice_ms`.
    UpdateDeclaredOperator {
        operator_id: OperatorId,
        profile: OperatorProfile,
        declaration: Declaration,
    },
    /// Starts a [`crate::maintenance::Maintenance`].
    StartMaintenance {
        operator_id: OperatorId,
        duration_ms: u64,
    },
    EndMaintenance {
        operator_id: OperatorId,
    },
}

/// An [`AccountAction`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountRecord {
    pub account_id: AccountId,
    /// Must equal the account's nonce on the ledger.
    pub nonce: u64,
    pub action: AccountAction,
}

impl Signable for AccountRecord {
    const DOMAIN: &'static str = "account-record";
}

/// Credits an account against an outside payment, and creates the account if it is new.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deposit {
    /// Must equal the number of earlier deposits.
    pub sequence: u64,
    /// The key from which the account's id is derived.
    pub first_key: PublicKey,
    pub amount: Credits,
    /// Identifies the outside payment.
    pub reference: String,
}

impl Signable for Deposit {
    const DOMAIN: &'static str = "deposit";
}

/// A deposit with the signatures of a threshold of the treasury keys.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDeposit {
    pub deposit: Deposit,
    pub signers: Vec<KeyedSignature>,
}
