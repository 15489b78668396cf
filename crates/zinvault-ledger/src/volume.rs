//! A volume's entry in the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zinvault_seal::merkle::Accumulator;

use crate::chunk_proof::ReplicaVersion;
use crate::deal::{DealEntry, VolumePrefix};
use crate::error::BatchError;
use crate::ids::{AccountId, Credits, Height, OperatorId, REPLICA_COUNT, Tick, VolumeId};
use crate::obligation::Obligation;
use crate::parameters::Parameters;
use crate::saved::RecordedSeal;

/// A file above this size starts a new [`Append`], so that the files before it do not wait for its sealing.
const LARGE_FILE_BYTES: u64 = 4 << 20;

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
        has_grace.then(|| since_ms + parameters.grace_ms)
    }

    /// Returns whether the operator is one of the volume's three holders.
    pub fn is_holder(&self) -> bool {
        self.status != ReplicaStatus::Repairing
    }

    /// Returns whether the operator is a holder and its copy is not suspended.
    pub fn is_in_good_standing(&self) -> bool {
        matches!(self.status, ReplicaStatus::Active | ReplicaStatus::Draining | ReplicaStatus::Unresponsive)
    }
}

/// Consecutive deals of one block that are not saved yet. They are saved or voided together.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Append {
    pub height: Height,
    /// The ledger time of that block.
    pub ledger_time_ms: u64,
    /// The position of the first deal's first chunk.
    pub first_chunk: u64,
    /// The accumulator before these deals, to which voiding returns.
    pub previous_accumulator: Accumulator,
    /// The volume's content after these deals.
    pub prefix: VolumePrefix,
    /// What each account paid. It enters escrow when the deals are saved.
    pub charges: BTreeMap<AccountId, Credits>,
    /// The first three seal records of the current holders that all cover these deals.
    pub seals: Option<[RecordedSeal; REPLICA_COUNT]>,
    /// For each of `seals`, whether a demand has replaced it by the version that the holder must prove.
    pub is_demanded: [bool; REPLICA_COUNT],
}

/// A sequence of files that three operators hold.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub id: VolumeId,
    /// All recorded deals. It shrinks only when deals are voided.
    pub prefix: VolumePrefix,
    pub accumulator: Accumulator,
    /// The deals for which a `Saved` outcome has been emitted.
    pub saved_prefix: VolumePrefix,
    /// The deals after `saved_prefix`, oldest first.
    pub appends: Vec<Arc<Append>>,
    /// The three holders, followed by their replacements if there are any.
    pub replicas: Vec<Replica>,
    /// In ledger time.
    pub opened_ms: u64,
    pub closed_height: Option<Height>,
    /// The tick of that block. Storing the volume sets it.
    pub closed_tick: Option<Tick>,
    /// Whether deals have been voided. Their positions are never used again.
    pub is_truncated: bool,
    /// The ledger time at which the deals that no copy covers are voided.
    pub void_deadline_ms: Option<u64>,
    /// The block timestamp at which the last deal's term ends and the volume is removed.
    pub expires_at_ms: u64,
}

impl Volume {
    /// Creates an open, empty volume.
    pub(crate) fn new(id: VolumeId, holder_ids: [OperatorId; REPLICA_COUNT], height: Height, opened_ms: u64) -> Self {
        Self {
            id,
            prefix: VolumePrefix::default(),
            accumulator: Accumulator::default(),
            saved_prefix: VolumePrefix::default(),
            appends: Vec::new(),
            replicas: holder_ids.map(|holder_id| Replica::new(holder_id, ReplicaStatus::Active, height)).into(),
            opened_ms,
            closed_height: None,
            closed_tick: None,
            is_truncated: false,
            void_deadline_ms: None,
            expires_at_ms: u64::MAX,
        }
    }

    /// Appends `entries`, which start at the volume's end, at ledger time `now_ms`.
    pub(crate) fn append_entries(&mut self, entries: &[DealEntry], now_ms: u64) {
        let is_large = |entry: &DealEntry| entry.size > LARGE_FILE_BYTES;
        for run in entries.chunk_by(|_, next| !is_large(next)) {
            let first = &run[0];
            let extended = self.appends.pop_if(|last| last.height == first.height && !is_large(first));
            let mut append = extended.map(Arc::unwrap_or_clone).unwrap_or_else(|| Append {
                height: first.height,
                ledger_time_ms: now_ms,
                first_chunk: first.first_chunk,
                previous_accumulator: self.accumulator.clone(),
                prefix: self.prefix,
                charges: BTreeMap::new(),
                seals: None,
                is_demanded: [false; REPLICA_COUNT],
            });
            for entry in run {
                self.accumulator.push(entry.compute_leaf());
                *append.charges.entry(entry.account_id).or_default() += entry.price;
                self.prefix.deal_count += 1;
                self.prefix.chunk_count = entry.end_chunk();
                self.expires_at_ms = entry.expires_at_ms;
            }
            self.prefix.deal_root = self.accumulator.compute_root();
            append.prefix = self.prefix;
            self.appends.push(Arc::new(append));
        }
    }

    /// Finds the index of `operator_id` in `replicas`.
    pub(crate) fn find_replica_index(&self, operator_id: &OperatorId) -> Result<usize, BatchError> {
        let index = self.replicas.iter().position(|replica| replica.operator_id == *operator_id);
        index.ok_or(BatchError::NotHolder { operator_id: *operator_id, volume_id: self.id })
    }

    /// Counts the holders that are to be replaced.
    pub(crate) fn count_outgoing_holders(&self) -> usize {
        self.holders().iter().filter(|holder| holder.status != ReplicaStatus::Active).count()
    }

    /// Returns whether the volume lacks a replacement, or has one that stalled.
    pub(crate) fn needs_repairer(&self) -> bool {
        let working_repairers = self.repairers().iter().filter(|repairer| repairer.fault.is_none());
        working_repairers.count() < self.count_outgoing_holders()
    }

    /// Returns the length of the longest recorded copy, in chunks.
    pub(crate) fn longest_copy_length(&self) -> u64 {
        self.replicas.iter().map(|replica| replica.version.sealed_chunk_count).max().unwrap_or(0)
    }

    /// Returns whether holders may start new uploads to the volume.
    pub fn is_open(&self) -> bool {
        self.closed_height.is_none()
    }

    /// Returns whether the genesis document created the volume.
    pub fn is_founding(&self) -> bool {
        self.closed_height == Some(0)
    }

    /// Ranks the volume's repair, lowest first: at most one copy, then waiting receipts, then the rest.
    pub fn get_repair_priority(&self) -> u8 {
        let good_copies = self.list_good_copies(self.saved_prefix.chunk_count);
        let live_count = good_copies.filter(|holder| holder.status != ReplicaStatus::Unresponsive).count();
        match (live_count, self.has_waiting_receipts()) {
            (0 | 1, _) => 0,
            (_, true) => 1,
            (_, false) => 2,
        }
    }

    /// Returns whether a block at `tick` may append a file of `size` bytes, given holders in good standing.
    ///
    /// A closed volume takes uploads that were under way, for one deal lifetime and up to twice its deal limit.
    pub fn can_append(&self, size: u64, tick: Tick, parameters: &Parameters) -> bool {
        !self.is_truncated
            && !self.is_founding()
            && u64::from(self.prefix.deal_count) < 2 * parameters.volume_deal_limit
            && self.closed_tick.is_none_or(|closed| tick <= closed + parameters.compute_deal_lifetime(size))
    }

    /// Returns the copies of the three holders, suspended ones included.
    pub fn holders(&self) -> &[Replica] {
        self.replicas.get(..REPLICA_COUNT).unwrap_or_default()
    }

    /// Returns the copies of the replacements.
    pub fn repairers(&self) -> &[Replica] {
        self.replicas.get(REPLICA_COUNT..).unwrap_or_default()
    }

    /// Returns the ids of the three holders.
    pub fn holder_ids(&self) -> [OperatorId; REPLICA_COUNT] {
        std::array::from_fn(|index| self.replicas[index].operator_id)
    }

    /// Finds the copy of a holder or a replacement.
    pub fn find_replica(&self, operator_id: &OperatorId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.operator_id == *operator_id)
    }

    /// Lists the holders in good standing whose recorded copies cover the first `chunk_count` chunks.
    pub fn list_good_copies(&self, chunk_count: u64) -> impl Iterator<Item = &Replica> {
        self.holders()
            .iter()
            .filter(move |holder| holder.is_in_good_standing() && holder.version.sealed_chunk_count >= chunk_count)
    }

    /// Counts the holders in good standing whose copies cover every saved file.
    pub fn count_good_copies(&self) -> usize {
        self.list_good_copies(self.saved_prefix.chunk_count).count()
    }

    /// Returns whether some recorded deals are not saved yet.
    pub fn has_waiting_receipts(&self) -> bool {
        !self.appends.is_empty()
    }

    /// Returns whether the ledger expects `operator_id` to extend its copy to the volume's length.
    pub fn needs_sealing_by(&self, operator_id: &OperatorId) -> bool {
        self.find_replica(operator_id).is_some_and(|replica| {
            replica.version.sealed_chunk_count < self.prefix.chunk_count
                && replica.fault != Some(SuspensionReason::BadChunk)
        })
    }

    /// Returns whether a seal record may name `prefix`.
    pub fn has_prefix(&self, prefix: &VolumePrefix) -> bool {
        self.saved_prefix == *prefix || self.appends.iter().any(|append| append.prefix == *prefix)
    }
}
