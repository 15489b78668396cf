//! What a holder asks of its driver, and what the driver reports back.

use std::collections::BTreeSet;
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::crypto::{Keyring, SigningDigest};
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::obligation::{Obligation, ObligationId};
use zinvault_ledger::parity::ShardDigests;
use zinvault_ledger::records::{KeyedSignature, OperatorAction};
use zinvault_ledger::salvage::{PrefixProof, SalvageRecord};
use zinvault_seal::Hash;

use crate::EncodingTask;
use crate::attestation::{AppendCheck, RootExtension};
use crate::audit::{CheckFailure, SpotCheck};
use crate::ingest::{IngestAction, IngestEvent};
use crate::sealing::{SealedVersion, SealingTask, TicketOffer};

/// Signs with the operator's key. The simulator substitutes one that needs no curve arithmetic and no proofs.
pub trait Signer: Send + Sync {
    /// Signs `digest`.
    fn sign_digest(&self, digest: &SigningDigest) -> KeyedSignature;

    /// Marks a batch that the holder has built itself as verified.
    fn trust_batch(&self, batch: Batch) -> VerifiedBatch {
        VerifiedBatch::assume_verified(batch)
    }
}

impl Signer for Keyring {
    fn sign_digest(&self, digest: &SigningDigest) -> KeyedSignature {
        KeyedSignature::new(self, digest)
    }
}

/// Work for the driver, which starts the actions in order. Where an [`Event`] is named, exactly one must follow.
#[derive(Debug, Clone)]
pub enum Action {
    Ingest(IngestAction),
    /// Add the batch to the engine's pool. The holder repeats what gets lost.
    SubmitBatch(VerifiedBatch),
    /// Prove an upload ticket and offer it to the engine.
    OfferTicket(TicketOffer),
    /// Keep every stored version of the volume for as long as a record signed at `tip_height` is valid.
    RetainVersions {
        volume_id: VolumeId,
        tip_height: Height,
    },
    /// Run `task` under the challenge of `view`. Report each durable version with [`Event::VersionSealed`], and the
    /// end with [`Event::SealingFinished`]. With `is_retry`, avoid stored chunks of other forks and ask more peers.
    StartSealing {
        task: SealingTask,
        view: Arc<ChainView>,
        is_retry: bool,
    },
    /// Make the volume's running task commit what it has and finish.
    CancelSealing {
        volume_id: VolumeId,
    },
    /// Seal the refresh window of `view` and offer its best ticket, or report [`Event::RefreshWindowFailed`].
    SealRefreshWindow {
        view: Arc<ChainView>,
    },
    /// Seal the missed windows of the refresh of `recorded` under `salt`. Report [`Event::RefreshFinished`].
    FinishRefresh {
        volume_id: VolumeId,
        recorded: ReplicaVersion,
        salt: Hash,
    },
    /// Deliver [`Event::VersionAnnounced`] to the co-holder `holder_id`, at most once.
    AnnounceVersion {
        volume_id: VolumeId,
        holder_id: OperatorId,
        version: ReplicaVersion,
    },
    /// Request and verify the proofs of `check` within `timeout_ms`. Report [`Event::SpotCheckFinished`].
    RunSpotCheck {
        check: SpotCheck,
        timeout_ms: u64,
    },
    /// Request and verify the answer to `check` within `timeout_ms`. Report [`Event::AppendCheckFinished`].
    RunAppendCheck {
        check: AppendCheck,
        timeout_ms: u64,
    },
    /// Read the proofs that `obligation` asks for. Report [`Event::AnswerBuilt`].
    BuildAnswer {
        volume_id: VolumeId,
        obligation: Obligation,
    },
    /// Look for these versions of own replicas in the store. Report [`Event::VersionsSearched`].
    FindVersions(Vec<(VolumeId, ReplicaVersion)>),
    /// Read the whole own copy of the volume, and heal it. Report [`Event::CopyScanned`].
    ScanCopy {
        volume_id: VolumeId,
    },
    /// Dial all other operators. Report [`Event::OperatorsProbed`] without waiting for the dials.
    ProbeOperators,
    /// Run the task and report [`Event::ShardsEncoded`]. An earlier one that still runs may end without its event.
    EncodeShards(EncodingTask),
}

/// The result of an [`Action`], or a measurement.
#[derive(Debug)]
pub enum Event {
    Ingest(IngestEvent),
    VersionSealed(SealedVersion),
    /// A failed repair has durably stored all of the volume that a source can read.
    VersionSalvaged {
        record: Box<SalvageRecord>,
        prefix_proof: Option<PrefixProof>,
    },
    SealingFinished {
        volume_id: VolumeId,
        result: Result<(), String>,
    },
    RefreshWindowFailed {
        challenge: Hash,
    },
    RefreshFinished {
        volume_id: VolumeId,
        result: Result<SealedVersion, String>,
    },
    /// The authenticated operator `holder_id` asks for an attestation of a version of its replica.
    VersionAnnounced {
        volume_id: VolumeId,
        holder_id: OperatorId,
        version: ReplicaVersion,
    },
    SpotCheckFinished {
        check: SpotCheck,
        result: Result<(), CheckFailure>,
    },
    /// `result` is that of [`AppendCheck::verify_answer`], or `None` without an answer.
    AppendCheckFinished {
        check: AppendCheck,
        result: Option<RootExtension>,
    },
    AnswerBuilt {
        obligation_id: ObligationId,
        result: Result<OperatorAction, String>,
    },
    /// `missing_versions` are certainly not stored. An I/O error does not make a version missing.
    VersionsSearched {
        missing_versions: Vec<(VolumeId, ReplicaVersion)>,
    },
    /// It also reports routine scans. A copy is not usable if the own disk keeps it from being read or healed.
    CopyScanned {
        volume_id: VolumeId,
        is_usable: bool,
    },
    OperatorsProbed {
        reachable_ids: BTreeSet<OperatorId>,
    },
    /// The space left for staged files and replicas. The driver reports it at its start and twice a time unit.
    DiskMeasured {
        free_bytes: u64,
    },
    /// The disk's recent time for a sync has changed.
    SyncMeasured {
        duration_ms: u64,
    },
    /// The task's shard is durably staged, unless `result` has the cause of a failure.
    ShardsEncoded {
        task: EncodingTask,
        result: Result<ShardDigests, String>,
    },
}
