//! Why records, proofs and blocks are rejected.

use zinvault_seal::{ChunkProofError, Hash};

use crate::catalog_log::{LogPosition, MAX_ENTRY_BYTES};
use crate::crypto::PublicKey;
use crate::ids::{AccountId, Credits, FileId, Height, OperatorId, Tick, VolumeId};
use crate::obligation::ObligationId;
use crate::version::ProtocolVersion;

/// Returns `$error` from the function unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $error:expr) => {
        if !$condition {
            return Err($error.into());
        }
    };
}
pub(crate) use ensure;

/// Why a record is invalid on every chain of its network.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("{field} has length {length}, expected {min} to {max}")]
    WrongLength { field: &'static str, length: usize, min: usize, max: usize },
    #[error("{field} is {value}, expected {min} to {max}")]
    OutOfRange { field: &'static str, value: u64, min: u64, max: u64 },
    #[error("{field} has a control or invisible character, or a space at one end")]
    UnprintableText { field: &'static str },
    #[error("{field} has a duplicate entry")]
    Duplicate { field: &'static str },
    #[error("{field} is not in increasing order")]
    Unsorted { field: &'static str },
    #[error("sealed_chunk_count is {sealed_chunk_count}, expected 1 to {chunk_count}")]
    SealOutsidePrefix { sealed_chunk_count: u64, chunk_count: u64 },
    #[error("a public key is not a group element of large order")]
    InvalidKey,
    #[error(transparent)]
    Parameter(crate::parameters::ParameterError),
    #[error("a signature is invalid")]
    BadSignature,
    #[error("the deposit has {found} treasury signatures, expected at least {threshold}")]
    BelowTreasuryThreshold { found: usize, threshold: u32 },
}

/// Why a chunk proof is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the deal for file {file_id} is not in the volume's accumulator")]
    UnrecordedDeal { file_id: FileId },
    #[error("position {position} is outside the deal's file")]
    OutsideFile { position: u64 },
    #[error("the chunk at position {position} is not under the replica root")]
    NotInReplica { position: u64 },
    #[error("the chunk does not decode to the file: {0}")]
    NotSealed(#[from] ChunkProofError),
}

/// Why a block skips one deal of a batch.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DealError {
    #[error("the file has {size} bytes, above the limit of {max_file_bytes}")]
    TooLarge { size: u64, max_file_bytes: u64 },
    #[error("the deal expired at tick {expiry_tick}, before tick {tick}")]
    Expired { expiry_tick: Tick, tick: Tick },
    #[error("expiry_tick is {expiry_tick}, above the limit of {max_expiry_tick}")]
    ExpiryTooFar { expiry_tick: Tick, max_expiry_tick: Tick },
    #[error("the deal is already recorded")]
    Replay,
    #[error("account {account_id} has no balance: it has received no deposit")]
    UnknownAccount { account_id: AccountId },
    #[error("key {key} is not the account's current key")]
    WrongKey { key: PublicKey },
    #[error("the available balance is {balance} credits, below the price of {price}")]
    InsufficientBalance { balance: Credits, price: Credits },
    #[error("a reservation needs protocol version 5")]
    UnsupportedReservation,
    #[error("account {account_id} has {max_reservations} open reservations, which is the limit")]
    TooManyReservations { account_id: AccountId, max_reservations: usize },
    #[error("volume {volume_id} takes no more deals")]
    VolumeClosed { volume_id: VolumeId },
    #[error("the operators lack the bonded capacity to store and repair volume {volume_id} with {byte_count} bytes")]
    CapacityExceeded { volume_id: VolumeId, byte_count: u64 },
    #[error("not all three holders acknowledge the deal")]
    NotAcknowledged,
    #[error(
        "a catalog entry needs protocol version 3, a size from 1 to {MAX_ENTRY_BYTES} and a deal with no other entry"
    )]
    InvalidCatalogEntry,
    #[error("the catalog log of account {account_id} is full, and waits for a commit")]
    CatalogLogFull { account_id: AccountId },
    #[error(transparent)]
    ArchiveFull(#[from] crate::state::ArchiveFull),
    #[error(
        "the archive is full, and takes from an account only twice what it stored before: the deal counts as \
         {byte_count} bytes, and {remaining_bytes} remain"
    )]
    RenewalQuotaExceeded { byte_count: u64, remaining_bytes: u64 },
}

/// Whether a batch that does not apply to one state may apply to another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rejection {
    /// It applies on no chain. Its sender is to blame.
    NeverValid,
    /// It is applied already or outdated on this chain. Only a reorg can make it useful.
    Obsolete,
    /// It may apply after further blocks, or on another fork.
    NotYet,
}

/// Why a batch does not apply to a state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("the batch exceeds the block's limit on batches, bytes or deals")]
    BlockFull,
    #[error("the network runs protocol version {version}, which has no record of this kind")]
    WrongVersion { version: ProtocolVersion },
    #[error("account {account_id} has no balance: it has received no deposit")]
    UnknownAccount { account_id: AccountId },
    #[error("operator {operator_id} does not exist")]
    UnknownOperator { operator_id: OperatorId },
    #[error("volume {volume_id} does not exist")]
    UnknownVolume { volume_id: VolumeId },
    #[error("challenge {challenge} is not a recent challenge of this chain")]
    UnknownChallenge { challenge: Hash },
    #[error("key {key} is not the signer's current key")]
    WrongKey { key: PublicKey },
    #[error("the nonce or sequence number is {found}, expected {expected}")]
    WrongNonce { found: u64, expected: u64 },
    #[error("{available} credits are available, but {required} are required")]
    InsufficientCredits { available: Credits, required: Credits },
    #[error("a deposit of {amount} credits overflows the total supply")]
    SupplyOverflow { amount: Credits },
    #[error(
        "{key} is an id, a node key or a later key of account {account_id}; a deposit names the account's first key"
    )]
    NotFirstKey { key: PublicKey, account_id: AccountId },
    #[error("the account withdrew under this reference in block {height}; a new withdrawal needs a new reference")]
    ReferenceUsed { height: u64 },
    #[error("absorbed_end is {absorbed_end}, outside the catalog log's positions {start} to {end}")]
    OutsideCatalogLog { absorbed_end: LogPosition, start: LogPosition, end: LogPosition },
    #[error("the account's catalog log has {location_count} locations that this record ignores; upgrade the client")]
    CatalogLogNotEmpty { location_count: usize },
    #[error("the account has reached its limit on withdrawals; the next one is possible in {wait_s} s")]
    TooManyWithdrawals { wait_s: u64 },
    #[error("operator {operator_id} holds no copy of volume {volume_id} that allows this record")]
    NotHolder { operator_id: OperatorId, volume_id: VolumeId },
    #[error("no deal of the batch applies: {0}")]
    NoDealApplies(DealError),
    #[error("timestamp_ms is {timestamp_ms}, too far before the median {clock_ms} of the holders' clocks")]
    Backdated { timestamp_ms: u64, clock_ms: u64 },
    #[error("the seal record names an accumulator that volume {volume_id} does not have")]
    UnknownPrefix { volume_id: VolumeId },
    #[error("the record names replica root {found}, but the ledger has {expected}")]
    WrongReplicaRoot { found: Hash, expected: Hash },
    #[error("the record is already applied, or was signed before a later change")]
    Stale,
    #[error("position {position} is outside the {sealed_chunk_count} sealed chunks")]
    PositionNotSealed { position: u64, sealed_chunk_count: u64 },
    #[error("a limit of {max_open_demands} open demands on the holder is reached")]
    TooManyDemands { max_open_demands: u64 },
    #[error("the budget for audit demands is exhausted: try again in a few seconds")]
    DemandBudgetExhausted,
    #[error("obligation {obligation_id} does not exist yet")]
    UnknownObligation { obligation_id: ObligationId },
    #[error("the answer's samples are not at the positions of obligation {obligation_id}")]
    WrongSamples { obligation_id: ObligationId },
    #[error("the answer's hits do not satisfy the scan of obligation {obligation_id}")]
    WrongHits { obligation_id: ObligationId },
    #[error("{count} custodians have confirmed the answer, expected at least {required_count}")]
    TooFewConfirmations { count: usize, required_count: usize },
    #[error("invalid chunk proof: {0}")]
    Proof(#[from] ProofError),
    #[error("the report does not show that the chunk at position {position} is bad")]
    FraudNotProven { position: u64 },
    #[error("a key is already in use by operator {operator_id}")]
    KeyInUse { operator_id: OperatorId },
    #[error("account {account_id} does not own operator {operator_id}")]
    NotOwner { account_id: AccountId, operator_id: OperatorId },
    #[error("operator {operator_id} has no weight in the current voter set")]
    NotVoter { operator_id: OperatorId },
    #[error("operator {operator_id} has not approved an open proposal {proposal_id}")]
    NotApprover { operator_id: OperatorId, proposal_id: Hash },
    #[error("operator {operator_id} is leaving the network")]
    OperatorLeaving { operator_id: OperatorId },
    #[error(transparent)]
    Maintenance(#[from] crate::maintenance::MaintenanceError),
}

impl BatchError {
    /// Tells a record pool what to do with the batch.
    pub fn classify_rejection(&self) -> Rejection {
        match self {
            Self::Format(_) | Self::FraudNotProven { .. } => Rejection::NeverValid,
            Self::WrongNonce { found, expected } if found < expected => Rejection::Obsolete,
            Self::Stale
            | Self::WrongVersion { .. }
            | Self::TooManyDemands { .. }
            | Self::DemandBudgetExhausted
            | Self::KeyInUse { .. }
            | Self::NotFirstKey { .. }
            | Self::ReferenceUsed { .. }
            | Self::CatalogLogNotEmpty { .. }
            | Self::TooManyWithdrawals { .. }
            | Self::NotOwner { .. }
            | Self::NotVoter { .. }
            | Self::NotApprover { .. }
            | Self::Maintenance(_)
            | Self::OperatorLeaving { .. } => Rejection::Obsolete,
            Self::NoDealApplies(cause) if cause.is_permanent() => Rejection::Obsolete,
            Self::BlockFull
            | Self::UnknownAccount { .. }
            | Self::UnknownOperator { .. }
            | Self::UnknownVolume { .. }
            | Self::UnknownChallenge { .. }
            | Self::WrongKey { .. }
            | Self::WrongNonce { .. }
            | Self::InsufficientCredits { .. }
            | Self::SupplyOverflow { .. }
            | Self::OutsideCatalogLog { .. }
            | Self::NotHolder { .. }
            | Self::NoDealApplies(_)
            | Self::Backdated { .. }
            | Self::UnknownPrefix { .. }
            | Self::WrongReplicaRoot { .. }
            | Self::PositionNotSealed { .. }
            | Self::UnknownObligation { .. }
            | Self::WrongSamples { .. }
            | Self::WrongHits { .. }
            | Self::TooFewConfirmations { .. }
            | Self::Proof(_) => Rejection::NotYet,
        }
    }
}

impl DealError {
    /// Returns whether no later block of this chain can take the deal from the same batch.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::TooLarge { .. }
            | Self::Expired { .. }
            | Self::Replay
            | Self::InvalidCatalogEntry
            | Self::VolumeClosed { .. }
            | Self::CapacityExceeded { .. }
            | Self::NotAcknowledged => true,
            Self::ExpiryTooFar { .. }
            | Self::CatalogLogFull { .. }
            | Self::UnsupportedReservation
            | Self::TooManyReservations { .. }
            | Self::ArchiveFull(_)
            | Self::RenewalQuotaExceeded { .. }
            | Self::UnknownAccount { .. }
            | Self::WrongKey { .. }
            | Self::InsufficientBalance { .. } => false,
        }
    }
}

/// Why a block is not a valid child of a state's tip.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The caller's mistake.
    #[error("the block at height {height} with parent {parent_hash} does not extend this state's tip")]
    WrongParent { height: Height, parent_hash: Hash },
    /// The caller's mistake.
    #[error("the supplied batches are not those that the block names")]
    WrongBatches,
    /// The sender is to blame, but another block with the same hash may be valid.
    #[error("the header does not commit to the block's ticket and batch hashes")]
    BodyNotCommitted,
    /// The sender is to blame, but another block with the same hash may be valid.
    #[error("the producer's signature is invalid")]
    BadSignature,
    #[error("the block has no witness proof for its parent")]
    Unwitnessed,
    #[error("the block may not start the next protocol version: {0}")]
    Activation(#[from] crate::activation::ActivationError),
    #[error("the header's protocol_version is {found}, expected {expected}")]
    WrongVersion { found: ProtocolVersion, expected: ProtocolVersion },
    #[error("the proof is not that of the witness of rank {rank} at height {height}")]
    BadWitness { rank: u16, height: Height },
    #[error("producer {producer_id} is not in the voter set with the header's key")]
    UnknownProducer { producer_id: OperatorId },
    #[error("the ticket's file {file_id} has no paid deal on record in volume {volume_id}")]
    UnrecordedFile { file_id: FileId, volume_id: VolumeId },
    #[error("position {position} of volume {volume_id} is not among the producer's tickets")]
    UnlistedChunk { volume_id: VolumeId, position: u64 },
    #[error("the ticket comes from the copy of operator {operator_id}, not from the producer's")]
    ForeignCopy { operator_id: OperatorId },
    #[error("the ticket is sealed under {salt}, but this tip's challenge is {challenge}")]
    WrongTip { salt: Hash, challenge: Hash },
    #[error("the ticket's bytes were never sealed: {0}")]
    NotSealed(ProofError),
    #[error("the block has no seal record of its producer that covers the upload ticket in volume {volume_id}")]
    TicketNotRecorded { volume_id: VolumeId },
    #[error("timestamp_ms is {timestamp_ms}, but the ticket is due at {due_ms}")]
    Early { timestamp_ms: u64, due_ms: u64 },
    #[error("batch {index} does not apply: {cause}")]
    Batch { index: usize, cause: BatchError },
    #[error("the header's {field} is {found}, expected {expected}")]
    WrongCommitment { field: &'static str, found: Hash, expected: Hash },
    #[error("the header's {field} is {found}, expected {expected}")]
    WrongPosition { field: &'static str, found: u64, expected: u64 },
    #[error("the header's outcome_count is {found}, expected {expected}")]
    WrongOutcomeCount { found: u32, expected: u32 },
}
