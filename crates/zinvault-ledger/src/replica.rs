//! One operator's copy of a volume.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::Hash;

use crate::attestation::UnsettledVersions;
use crate::chunk_proof::ReplicaVersion;
use crate::deal::VolumePrefix;
use crate::ids::{Credits, Height, OperatorId};
use crate::obligation::Obligation;
use crate::parameters::Parameters;

/// Why a copy does not count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SuspensionReason {
    /// Ends with `OperatorAction::Resume`.
    OperatorSilent,
    /// Ends with a late answer.
    MissedAudit,
    /// Ends with a seal record for the whole volume.
    MissedSeal,
    /// Ends with a seal record for the whole volume.
    Lost,
    /// The second loss within one audit period. Ends like `Lost`, but only while no replacement is assigned.
    LostRepeatedly,
    /// Never ends.
    BadChunk,
    /// The operator is absent in a maintenance window, or was when that expired. Its return leads to `ReturnAudit`.
    Maintenance,
    /// Ends with the answer to the copy's audit after a maintenance window.
    ReturnAudit,
}

/// An operator's role in a volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaStatus {
    /// A holder in good standing.
    Active,
    /// A holder in good standing whose operator is leaving.
    Draining,
    /// A holder whose copy has not counted from `since_ms` of ledger time on.
    Suspended { reason: SuspensionReason, since_ms: u64 },
    /// A replacement that is not a holder yet.
    Repairing,
    /// A holder in good standing whose operator is silent in a mass failure. Its replacement already seals, but takes
    /// over only after a suspension.
    Unresponsive,
}

/// One operator's copy of a volume.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Replica {
    pub operator_id: OperatorId,
    pub status: ReplicaStatus,
    /// What the last seal record states.
    pub version: ReplicaVersion,
    /// The height of the last seal record.
    pub seal_height: Height,
    /// `None` if `version` is attested, and no release can undo it. See [`Replica::attested`].
    pub unsettled: Option<Box<UnsettledVersions>>,
    /// The versions of other copies that this holder has attested and that do not count yet, with the blocks' heights.
    pub attestations: Vec<(Hash, Height)>,
    /// The height at which the copy was assigned.
    pub assigned_height: Height,
    /// The ledger time by which a copy that is shorter than the volume must progress. `None` once it has passed.
    pub seal_deadline_ms: Option<u64>,
    /// A cause of suspension that only sealing or replacement removes.
    pub fault: Option<SuspensionReason>,
    /// The ledger time of the last reported loss.
    pub last_loss_ms: Option<u64>,
    pub obligations: Vec<Obligation>,
    /// The height at which a demand was last answered. Demands signed below it are stale.
    pub answer_height: Height,
    /// The credits that this copy has yet to earn.
    pub escrow: Credits,
    /// The block timestamp up to which the copy has been paid.
    pub paid_until_ms: u64,
}

impl Replica {
    /// Creates an empty copy.
    pub(crate) fn new(operator_id: OperatorId, status: ReplicaStatus, assigned_height: Height) -> Self {
        Self {
            operator_id,
            status,
            version: ReplicaVersion::default(),
            seal_height: 0,
            unsettled: None,
            attestations: Vec::new(),
            assigned_height,
            seal_deadline_ms: None,
            fault: None,
            last_loss_ms: None,
            obligations: Vec::new(),
            answer_height: 0,
            escrow: 0,
            paid_until_ms: 0,
        }
    }

    /// Returns the ledger time at which a suspended holder's grace period ends, if its suspension has one.
    pub(crate) fn find_grace_end_ms(&self, parameters: &Parameters) -> Option<u64> {
        let ReplicaStatus::Suspended { reason, since_ms } = self.status else { return None };
        let has_grace = !matches!(reason, SuspensionReason::BadChunk | SuspensionReason::LostRepeatedly);
        (has_grace && !self.is_in_maintenance()).then(|| since_ms + parameters.grace_ms)
    }

    /// Returns whether the copy has missed the deadline of an obligation that is still unanswered.
    pub(crate) fn has_overdue_obligation(&self) -> bool {
        self.obligations.iter().any(|obligation| obligation.is_overdue)
    }

    /// Returns whether the operator is one of the volume's three holders.
    pub fn is_holder(&self) -> bool {
        self.status != ReplicaStatus::Repairing
    }

    /// Returns whether `prefix` has chunks, and the operator is a holder whose recorded copy covers them.
    pub(crate) fn holds_prefix(&self, prefix: &VolumePrefix) -> bool {
        self.is_holder() && (1..=self.version.sealed_chunk_count).contains(&prefix.chunk_count)
    }

    /// Returns whether the operator is a holder and its copy is not suspended.
    pub fn is_in_good_standing(&self) -> bool {
        matches!(self.status, ReplicaStatus::Active | ReplicaStatus::Draining | ReplicaStatus::Unresponsive)
    }
}
