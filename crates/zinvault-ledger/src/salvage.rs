//! Salvaged copies: what replacements store of a volume while no source can read some of its positions.
//!
//! Such a copy is recorded and audited, but it never replaces a holder and never ends a repair. Calling a position
//! unreadable therefore frees nobody from storing or fetching it. See `journal/bugs/storage/damaged-last-copy.md`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;
use zinvault_seal::merkle::verify_path;

use crate::batch::check_length;
use crate::chunk_proof::ReplicaVersion;
use crate::deal::VolumePrefix;
use crate::error::{FormatError, ensure};
use crate::header::Header;
use crate::ids::{Height, OperatorId, REPLICA_COUNT, VolumeId};
use crate::obligation::ObligationId;
use crate::saved::SavedProof;
use crate::state::State;
use crate::volume::Volume;

/// The most gaps in one [`SalvageRecord`].
pub const MAX_GAP_COUNT: usize = 1_024;
/// A volume gets no further replacements once this many, and two for each outgoing holder, have salvaged copies.
const BASE_SALVAGE_COUNT: usize = 6;

/// States that a replacement has sealed all of a volume except `gaps`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SalvageRecord {
    pub volume_id: VolumeId,
    pub version: ReplicaVersion,
    /// Disjoint ranges of positions, in increasing order.
    pub gaps: Vec<Range<u64>>,
}

/// Shows that a prefix was once saved, for a copy whose sources have lost the later deal entries.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PrefixProof {
    /// It is that of [`State::find_parity_prefix`].
    ParityGroup,
    Outcome(Box<OutcomeProof>),
}

/// A `Saved` outcome with its proof against the state.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeProof {
    pub saved_proof: SavedProof,
    /// The header of the block with the outcome.
    pub header: Header,
    /// The path of `header` among the blocks of [`State::find_history_peak`]. It stays valid until that range doubles.
    pub history_path: Vec<Hash>,
}

impl PrefixProof {
    /// Returns whether the chain of `state` has saved `prefix` of the volume `volume_id`.
    pub(crate) fn verify(&self, state: &State, volume_id: VolumeId, prefix: &VolumePrefix) -> bool {
        let Self::Outcome(proof) = self else { return state.find_parity_prefix(volume_id) == Some(*prefix) };
        let OutcomeProof { saved_proof: SavedProof { saved, outcome_index, path, .. }, header, history_path } =
            &**proof;
        let Some((heights, peak)) = state.find_history_peak(header.height) else { return false };
        let (block_index, block_count) = (header.height - heights.start, heights.end - heights.start);
        let (outcome_index, outcome_count) = ((*outcome_index).into(), header.outcome_count.into());
        (saved.volume_id, saved.prefix) == (volume_id, *prefix)
            && verify_path(&header.outcomes_root, saved.compute_leaf(), outcome_index, outcome_count, path)
            && verify_path(&peak, header.compute_hash(), block_index, block_count, history_path)
    }
}

impl State {
    /// Finds the prefix of the volume that its parity group can decode. A late upload is not part of it.
    pub fn find_parity_prefix(&self, volume_id: VolumeId) -> Option<VolumePrefix> {
        let members = self.find_group_members(self.get_volume(volume_id)?.parity.coverage?.group_id)?;
        members.iter().find(|member| member.volume_id == volume_id).map(|member| member.prefix)
    }

    /// Finds the heights and the root of the largest complete subtree of [`State::history`] that contains `height`.
    pub fn find_history_peak(&self, height: Height) -> Option<(Range<Height>, Hash)> {
        let mut peaks =
            self.history().list_peak_nodes().map(|(id, hash)| (id.index << id.level..(id.index + 1) << id.level, hash));
        peaks.find(|(heights, _)| heights.contains(&height))
    }
}

impl SalvageRecord {
    /// A copy without gaps must be one of an earlier prefix, which `prefix_proof` is for.
    pub(crate) fn validate_format(&self, prefix_proof: Option<&PrefixProof>) -> Result<(), FormatError> {
        check_length("gaps", self.gaps.len(), prefix_proof.is_none().into(), MAX_GAP_COUNT)?;
        if let Some(PrefixProof::Outcome(proof)) = prefix_proof {
            check_length("path", proof.saved_proof.path.len(), 0, u32::BITS as usize)?;
            check_length("history_path", proof.history_path.len(), 0, Height::BITS as usize)?;
        }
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
    fn list_retained_salvages(&self) -> impl Iterator<Item = &SalvagedCopy> {
        let mut copies = Vec::from_iter(self.salvaged_copies.iter().filter(|copy| copy.is_checked));
        copies.sort_by_key(|copy| std::cmp::Reverse(copy.record.count_stored_chunks()));
        copies.into_iter().take(self.count_outgoing_holders())
    }

    /// Returns whether the operator has a salvaged copy that has passed an audit.
    pub(crate) fn has_checked_salvage(&self, operator_id: &OperatorId) -> bool {
        self.salvaged_copies.iter().any(|copy| copy.is_checked && copy.operator_id == *operator_id)
    }

    /// Returns whether so many replacements have salvaged copies that an honest one is among them, and goes on asking
    /// for the gaps.
    pub(crate) fn has_enough_salvages(&self) -> bool {
        let checked_count = self.salvaged_copies.iter().filter(|copy| copy.is_checked).count();
        checked_count >= BASE_SALVAGE_COUNT + 2 * self.count_outgoing_holders()
    }

    /// Lists at most three operators with a checked copy of the file at `positions`, the holders first.
    pub fn list_file_copy_ids(&self, positions: Range<u64>) -> impl Iterator<Item = OperatorId> {
        let holder_ids = self.list_good_copies(positions.end).chain(self.list_substitutes()).map(|it| it.operator_id);
        let salvages = self.list_retained_salvages().filter(move |copy| copy.record.covers_positions(&positions));
        holder_ids.chain(salvages.map(|copy| copy.operator_id)).take(REPLICA_COUNT)
    }

    /// Lists the three copies that a client's audit of the file at `positions` checks: the holders', with a salvaged
    /// one in place of each that does not count.
    pub fn list_auditable_copies(&self, positions: Range<u64>) -> Vec<(OperatorId, ReplicaVersion)> {
        let good_ids = Vec::from_iter(self.list_good_copies(positions.end).map(|holder| holder.operator_id));
        let mut salvages = self.list_retained_salvages().filter(|copy| copy.record.covers_positions(&positions));
        let mut substitutes = self.list_substitutes();
        Vec::from_iter(self.holders().iter().map(|holder| {
            if let Some(substitute) = holder.is_in_maintenance().then(|| substitutes.next()).flatten() {
                return (substitute.operator_id, substitute.version);
            }
            let salvage = if good_ids.contains(&holder.operator_id) { None } else { salvages.next() };
            salvage.map_or((holder.operator_id, holder.version), |copy| (copy.operator_id, copy.record.version))
        }))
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
