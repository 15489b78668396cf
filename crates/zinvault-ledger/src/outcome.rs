//! The results of applying a block, to which its header commits.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::Hash;

use crate::chunk_proof::ReplicaVersion;
use crate::codec::hash_value;
use crate::deal::{DealEntry, VolumePrefix};
use crate::ids::{AccountId, Credits, Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::obligation::{Demander, ObligationId};
use crate::saved::Saved;
use crate::standby::StandbyStatus;
use crate::volume::SuspensionReason;

/// One result of applying a block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Outcome {
    Saved(Saved),
    VolumeOpened {
        volume_id: VolumeId,
        holder_ids: [OperatorId; REPLICA_COUNT],
    },
    VolumeClosed {
        volume_id: VolumeId,
    },
    /// The volume expired, or closed without deals.
    VolumeRemoved {
        volume_id: VolumeId,
    },
    /// The block appended the deals from `first_deal_index` to the end of `prefix`.
    DealsAppended {
        volume_id: VolumeId,
        first_deal_index: u32,
        prefix: VolumePrefix,
    },
    /// Only in version 1: the `deal_count` deals after `prefix` are removed and refunded.
    DealsVoided {
        volume_id: VolumeId,
        prefix: VolumePrefix,
        deal_count: u32,
    },
    SealRecorded {
        volume_id: VolumeId,
        operator_id: OperatorId,
        version: ReplicaVersion,
    },
    /// A scheduled audit has no `demander`.
    AuditOpened {
        volume_id: VolumeId,
        operator_id: OperatorId,
        obligation_id: ObligationId,
        demander: Option<Demander>,
    },
    AuditPassed {
        volume_id: VolumeId,
        operator_id: OperatorId,
        obligation_id: ObligationId,
        payment: Credits,
    },
    AuditFailed {
        volume_id: VolumeId,
        operator_id: OperatorId,
        obligation_id: ObligationId,
    },
    FraudProven {
        volume_id: VolumeId,
        operator_id: OperatorId,
        forfeited_bond: Credits,
    },
    CopySuspended {
        volume_id: VolumeId,
        operator_id: OperatorId,
        reason: SuspensionReason,
    },
    CopyReinstated {
        volume_id: VolumeId,
        operator_id: OperatorId,
    },
    RepairAssigned {
        volume_id: VolumeId,
        operator_id: OperatorId,
    },
    /// The replacement stalled or is no longer needed.
    RepairCancelled {
        volume_id: VolumeId,
        operator_id: OperatorId,
    },
    RepairCompleted {
        volume_id: VolumeId,
        operator_id: OperatorId,
        replaced_id: OperatorId,
    },
    OperatorRegistered {
        operator_id: OperatorId,
    },
    OperatorSuspended {
        operator_id: OperatorId,
    },
    OperatorResumed {
        operator_id: OperatorId,
    },
    OperatorRemoved {
        operator_id: OperatorId,
        returned_bond: Credits,
    },
    Deposited {
        account_id: AccountId,
        amount: Credits,
    },
    Withdrawn {
        account_id: AccountId,
        amount: Credits,
        reference: String,
    },
    /// The `deal_count` deals after `prefix` are removed and refunded, and may be recorded in other volumes.
    DealsReleased {
        volume_id: VolumeId,
        prefix: VolumePrefix,
        deal_count: u32,
    },
    /// The operator failed a spot check of `requester_id`.
    HeartbeatRequested {
        operator_id: OperatorId,
        requester_id: OperatorId,
    },
    /// All copies of the shards of the parity group `group_id` are attested.
    ParityStarted {
        volume_id: VolumeId,
        group_id: VolumeId,
    },
    /// The group no longer gives full protection, and the volume waits for a new one.
    ParityLapsed {
        volume_id: VolumeId,
        group_id: VolumeId,
    },
    /// The operator recorded its first standby copy.
    StandbyStarted {
        volume_id: VolumeId,
        operator_id: OperatorId,
    },
    StandbyChanged {
        volume_id: VolumeId,
        operator_id: OperatorId,
        status: StandbyStatus,
    },
    /// The standby is a holder now, has been replaced, or is no longer needed.
    StandbyEnded {
        volume_id: VolumeId,
        operator_id: OperatorId,
    },
    /// The volume's history has `event_count` counted events up to and including this block.
    HistoryCounted {
        volume_id: VolumeId,
        event_count: u64,
    },
    /// The volume is removed, and its history ends with `event_count` events from `first_height` on.
    HistoryClosed {
        volume_id: VolumeId,
        first_height: Option<Height>,
        event_count: u64,
    },
    /// The holder has sealed this block's deals from `first_chunk` on. See [`crate::preseal::Preseal::compute_root`].
    PresealRecorded {
        volume_id: VolumeId,
        operator_id: OperatorId,
        replica_root: Hash,
        first_chunk: u64,
        sealed_chunk_count: u64,
    },
}

impl Outcome {
    /// Computes the leaf under the header's `outcomes_root`.
    pub fn compute_leaf(&self) -> Hash {
        match self {
            Self::Saved(saved) => saved.compute_leaf(),
            _ => hash_value("outcome", self),
        }
    }

    /// Returns the volume whose history the outcome belongs to.
    pub fn volume_id(&self) -> Option<VolumeId> {
        match self {
            Self::Saved(Saved { volume_id, .. })
            | Self::VolumeOpened { volume_id, .. }
            | Self::VolumeClosed { volume_id }
            | Self::VolumeRemoved { volume_id }
            | Self::DealsAppended { volume_id, .. }
            | Self::DealsVoided { volume_id, .. }
            | Self::DealsReleased { volume_id, .. }
            | Self::HistoryCounted { volume_id, .. }
            | Self::HistoryClosed { volume_id, .. }
            | Self::ParityStarted { volume_id, .. }
            | Self::ParityLapsed { volume_id, .. }
            | Self::StandbyStarted { volume_id, .. }
            | Self::StandbyChanged { volume_id, .. }
            | Self::StandbyEnded { volume_id, .. }
            | Self::SealRecorded { volume_id, .. }
            | Self::PresealRecorded { volume_id, .. }
            | Self::AuditOpened { volume_id, .. }
            | Self::AuditPassed { volume_id, .. }
            | Self::AuditFailed { volume_id, .. }
            | Self::FraudProven { volume_id, .. }
            | Self::CopySuspended { volume_id, .. }
            | Self::CopyReinstated { volume_id, .. }
            | Self::RepairAssigned { volume_id, .. }
            | Self::RepairCancelled { volume_id, .. }
            | Self::RepairCompleted { volume_id, .. } => Some(*volume_id),
            Self::OperatorRegistered { .. }
            | Self::OperatorSuspended { .. }
            | Self::OperatorResumed { .. }
            | Self::HeartbeatRequested { .. }
            | Self::OperatorRemoved { .. }
            | Self::Deposited { .. }
            | Self::Withdrawn { .. } => None,
        }
    }
}

/// The deals that one block appended to one volume.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppendedDeals {
    pub volume_id: VolumeId,
    /// The index of `entries[0]` in the volume's accumulator.
    pub first_deal_index: u32,
    pub entries: Vec<DealEntry>,
    /// The volume's content after `entries`.
    pub prefix: VolumePrefix,
}
