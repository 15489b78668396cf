//! Salvaged copies: what replacements store of a volume while no source can read some of its positions.
//!
//! Such a copy is recorded and audited, but it never replaces a holder and never ends a repair. Calling a position
//! unreadable therefore frees nobody from storing or fetching it. See `journal/damaged-last-copy.md`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::check_length;
use crate::chunk_proof::ReplicaVersion;
use crate::error::{FormatError, ensure};
use crate::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::obligation::ObligationId;
use crate::volume::Volume;

/// The most gaps in one [`SalvageRecord`].
pub const MAX_GAP_COUNT: usize = 1_024;

/// States that a replacement has sealed all of a volume except `gaps`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SalvageRecord {
    pub volume_id: VolumeId,
    pub version: ReplicaVersion,
    /// Disjoint ranges of positions, in increasing order.
    pub gaps: Vec<Range<u64>>,
}

impl SalvageRecord {
    pub(crate) fn validate_format(&self) -> Result<(), FormatError> {
        check_length("gaps", self.gaps.len(), 1, MAX_GAP_COUNT)?;
        let bounds = self.gaps.iter().flat_map(|gap| [gap.start, gap.end]);
        ensure!(bounds.is_sorted_by(|left, right| left < right), FormatError::Unsorted { field: "gaps" });
        let (sealed_chunk_count, chunk_count) = (self.version.sealed_chunk_count, self.version.prefix.chunk_count);
        let is_inside = self.gaps.iter().all(|gap| gap.end <= chunk_count);
        ensure!(
            sealed_chunk_count == chunk_count && is_inside && self.count_stored_chunks() > 0,
            FormatError::SealOutsidePrefix { sealed_chunk_count, chunk_count }
        );
        Ok(())
    }

    pub(crate) fn count_stored_chunks(&self) -> u64 {
        self.version.sealed_chunk_count - self.gaps.iter().map(|gap| gap.end - gap.start).sum::<u64>()
    }

    /// Returns the position of the stored chunk at `index`.
    pub(crate) fn find_stored_position(&self, index: u64) -> u64 {
        let skip_gap =
            |position, gap: &Range<u64>| if gap.start <= position { position + gap.end - gap.start } else { position };
        self.gaps.iter().fold(index, skip_gap)
    }

    fn covers_positions(&self, positions: &Range<u64>) -> bool {
        positions.end <= self.version.sealed_chunk_count
            && self.gaps.iter().all(|gap| gap.end <= positions.start || positions.end <= gap.start)
    }
}

/// The last [`SalvageRecord`] of a replacement, and the state of its audits.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SalvagedCopy {
    pub operator_id: OperatorId,
    pub record: SalvageRecord,
    /// The height of the block with `record`.
    pub height: Height,
    /// Whether `record` has passed an audit.
    pub is_checked: bool,
    /// The open audit. No other obligation may leave out the gaps.
    pub obligation_id: Option<ObligationId>,
    /// In ledger time.
    pub next_audit_ms: u64,
}

impl Volume {
    /// Lists the checked salvaged copies that stand in for outgoing holders: the most complete, and then the oldest.
    pub(crate) fn list_retained_salvages(&self) -> impl Iterator<Item = &SalvagedCopy> {
        let mut copies = Vec::from_iter(self.salvaged_copies.iter().filter(|copy| copy.is_checked));
        copies.sort_by_key(|copy| std::cmp::Reverse(copy.record.count_stored_chunks()));
        copies.into_iter().take(self.count_outgoing_holders())
    }

    /// Lists at most three operators with a checked copy of the file at `positions`, the holders first.
    pub fn list_file_copy_ids(&self, positions: Range<u64>) -> impl Iterator<Item = OperatorId> {
        let holder_ids = self.list_good_copies(positions.end).map(|holder| holder.operator_id);
        let salvages = self.list_retained_salvages().filter(move |copy| copy.record.covers_positions(&positions));
        holder_ids.chain(salvages.map(|copy| copy.operator_id)).take(REPLICA_COUNT)
    }

    /// Finds the salvaged copy that the obligation `obligation_id` audits.
    pub(crate) fn find_audited_salvage(&self, obligation_id: ObligationId) -> Option<&SalvagedCopy> {
        self.salvaged_copies.iter().find(|copy| copy.obligation_id == Some(obligation_id))
    }

    /// Makes the salvaged copy count whose audit `obligation_id` has passed, if there is one.
    pub(crate) fn pass_salvage_audit(&mut self, obligation_id: ObligationId) {
        for copy in self.salvaged_copies.iter_mut().filter(|copy| copy.obligation_id == Some(obligation_id)) {
            (copy.is_checked, copy.obligation_id) = (true, None);
        }
    }

    /// Removes the operator's salvaged copy with its open audit.
    pub(crate) fn remove_salvaged_copy(&mut self, operator_id: &OperatorId) {
        for copy in self.salvaged_copies.extract_if(.., |copy| copy.operator_id == *operator_id) {
            for replica in &mut self.replicas {
                replica.obligations.retain(|obligation| Some(obligation.id) != copy.obligation_id);
            }
        }
    }

    /// Lists the ledger times of the next audits of salvaged copies.
    pub(crate) fn list_salvage_timers(&self) -> impl Iterator<Item = u64> {
        self.salvaged_copies.iter().filter(|copy| copy.obligation_id.is_none()).map(|copy| copy.next_audit_ms)
    }
}
