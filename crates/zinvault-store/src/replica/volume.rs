//! A snapshot of all that is stored of one volume, and the log records that change it.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::Vector;
use zinvault_ledger::chunk_proof::ReplicaVersion;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::Height;
use zinvault_ledger::saved::SavedProof;

use super::deals::find_partition_point;
use super::extent::PackNumber;
use super::files::VolumeFiles;
use super::refresh::{RefreshDraft, RefreshWindow};
use super::version::{StoredVersion, VersionDelta, VersionNumber, ensure_argument};
use crate::{StoreError, StoreResult};

/// One change of a volume.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum LogRecord {
    /// Adds a version. `base_number` is zero for a version that is built from nothing.
    AddVersion {
        number: VersionNumber,
        base_number: VersionNumber,
        delta: VersionDelta,
    },
    RetireVersions(Vec<VersionNumber>),
    AddSavedProofs(Vec<SavedProof>),
    AddRefreshWindow(RefreshWindow),
    /// Removes the windows with these first positions.
    RemoveRefreshWindows(Vec<u64>),
    ClearRefresh,
    /// Replaces the positions whose proofs may be missing. It precedes the proofs that follow them.
    SetProofGap(Option<(u64, u64)>),
}

/// An immutable snapshot of a volume copy. Writers publish a new snapshot and never block the readers of an old one.
#[derive(Debug, Clone)]
pub struct StoredVolume {
    pub(super) files: VolumeFiles,
    pub(super) refresh: RefreshDraft,
    pub(super) last_version_number: VersionNumber,
    versions: Vec<Arc<StoredVersion>>,
    /// Ascending by `saved_chunk_count`.
    saved_proofs: Vector<Arc<SavedProof>>,
    /// Proofs with a `saved_chunk_count` above the first value and up to the second may be missing.
    pub(super) proof_gap: Option<(u64, u64)>,
}

impl StoredVolume {
    pub(super) fn new_empty(files: VolumeFiles) -> Self {
        let (refresh, last_version_number, versions, saved_proofs) = Default::default();
        Self { files, refresh, last_version_number, versions, saved_proofs, proof_gap: None }
    }

    /// Returns the versions, oldest first.
    pub fn versions(&self) -> &[Arc<StoredVersion>] {
        &self.versions
    }

    /// Finds the version that a seal record describes.
    pub fn find_version(&self, recorded: &ReplicaVersion) -> Option<&Arc<StoredVersion>> {
        self.versions.iter().rfind(|version| version.to_reader().is_recorded_as(recorded))
    }

    /// Among the versions whose deals start with `prefix`, finds the latest one that has sealed the most of it.
    pub fn find_version_with(&self, prefix: &VolumePrefix) -> Option<&Arc<StoredVersion>> {
        let candidates = self.versions.iter().filter(|version| version.deals().starts_with(prefix));
        candidates.max_by_key(|version| version.chunk_count().min(prefix.chunk_count))
    }

    /// Finds the proof in the first receipt of the file that ends at `end_chunk`, and never a later one instead.
    pub fn find_saved_proof(&self, end_chunk: u64) -> Option<&SavedProof> {
        self.list_saved_proofs(end_chunk).next()
    }

    /// Lists the proofs whose `saved_chunk_count` is at least `min_chunk_count`, in ascending order, up to a gap.
    pub fn list_saved_proofs(&self, min_chunk_count: u64) -> impl DoubleEndedIterator<Item = &SavedProof> {
        let end_index = match self.proof_gap {
            Some((start, end)) if min_chunk_count <= end => self.count_saved_proofs_below(start + 1),
            _ => self.saved_proofs.len(),
        };
        (self.count_saved_proofs_below(min_chunk_count)..end_index).map(|index| &*self.saved_proofs[index])
    }

    /// Lists all proofs in ascending order, also those behind a gap.
    pub fn list_stored_proofs(&self) -> impl DoubleEndedIterator<Item = &Arc<SavedProof>> {
        self.saved_proofs.iter()
    }

    /// Removes the proofs at `heights`. All positions between the first of them and the last remaining proof become a gap.
    pub(super) fn remove_saved_proofs(&mut self, heights: &BTreeSet<Height>) {
        let is_kept = |proof: &Arc<SavedProof>| !heights.contains(&proof.outcome_height);
        let last_intact = self.saved_proofs.iter().take_while(|proof| is_kept(proof)).last();
        let start = last_intact.map_or(0, |proof| proof.saved.saved_chunk_count).min(self.proven_chunk_count());
        self.saved_proofs.retain(is_kept);
        self.proof_gap = Some((start, self.saved_chunk_count())).filter(|(start, end)| start < end);
    }

    /// Returns the position up to which no proof is missing.
    pub fn proven_chunk_count(&self) -> u64 {
        self.proof_gap.map_or(self.saved_chunk_count(), |(start, _)| start)
    }

    /// Computes the gap that remains after adding all proofs above `previous_count` and up to `last_count`.
    pub(super) fn compute_proof_gap(&self, previous_count: u64, last_count: u64) -> Option<(u64, u64)> {
        if previous_count > self.saved_chunk_count() {
            return Some((self.proven_chunk_count(), previous_count));
        }
        let (start, end) = self.proof_gap?;
        let start = if previous_count <= start { start.max(last_count) } else { start };
        (start < end).then_some((start, end))
    }

    /// Returns the highest `saved_chunk_count` of any stored proof, or zero.
    pub fn saved_chunk_count(&self) -> u64 {
        self.saved_proofs.last().map_or(0, |proof| proof.saved.saved_chunk_count)
    }

    /// Fails if `version` has been retired.
    pub(super) fn check_version(&self, version: &StoredVersion) -> StoreResult<()> {
        let is_alive = self.get_version(version.number).is_ok_and(|stored| stored.root() == version.root());
        ensure_argument(is_alive, || {
            format!("version {} of volume {} has been retired", version.root(), version.volume_id())
        })
    }

    pub(super) fn apply_record(&mut self, record: &LogRecord) -> StoreResult<()> {
        match record {
            LogRecord::AddVersion { number, base_number, delta } => {
                let version = self.get_version(*base_number)?.apply_delta(*number, delta)?;
                self.versions.push(Arc::new(version));
                self.last_version_number = *number;
            }
            LogRecord::RetireVersions(numbers) => self.versions.retain(|version| !numbers.contains(&version.number)),
            LogRecord::AddSavedProofs(proofs) => {
                for proof in proofs {
                    if !self.contains_saved_proof(proof) {
                        let index = self.count_saved_proofs_below(proof.saved.saved_chunk_count);
                        self.saved_proofs.insert(index, Arc::new(proof.clone()));
                    }
                }
            }
            LogRecord::AddRefreshWindow(window) => self.refresh.insert_window(*window),
            LogRecord::RemoveRefreshWindows(positions) => {
                positions.iter().for_each(|position| self.refresh.remove_window(*position))
            }
            LogRecord::ClearRefresh => self.refresh = RefreshDraft::default(),
            LogRecord::SetProofGap(gap) => self.proof_gap = *gap,
        }
        Ok(())
    }

    /// Lists a short sequence of records that builds this snapshot from nothing.
    pub(super) fn list_records(&self) -> impl Iterator<Item = LogRecord> {
        let mut base = Arc::new(StoredVersion::new_empty(self.files.clone()));
        let versions = self.versions.iter().map(move |version| {
            let base = std::mem::replace(&mut base, version.clone());
            LogRecord::AddVersion {
                number: version.number,
                base_number: base.number,
                delta: version.compute_delta(&base),
            }
        });
        let saved_proofs =
            LogRecord::AddSavedProofs(self.saved_proofs.iter().map(|it| SavedProof::clone(it)).collect());
        (versions.chain(self.proof_gap.map(|gap| LogRecord::SetProofGap(Some(gap)))).chain([saved_proofs]))
            .chain(self.refresh.list_windows().copied().map(LogRecord::AddRefreshWindow))
    }

    pub(super) fn contains_saved_proof(&self, proof: &SavedProof) -> bool {
        let chunk_count = proof.saved.saved_chunk_count;
        let next_proof = self.saved_proofs.get(self.count_saved_proofs_below(chunk_count));
        next_proof.is_some_and(|stored| stored.saved.saved_chunk_count == chunk_count)
    }

    /// Lists the packs that a version or the refresh copy uses.
    pub(super) fn list_pack_numbers(&self) -> BTreeSet<PackNumber> {
        let mut numbers = BTreeSet::from_iter(self.refresh.pack_number());
        for extent in self.versions.iter().flat_map(|version| &version.extents) {
            numbers.insert(extent.pack_number);
        }
        numbers
    }

    /// Estimates the heap memory of the snapshot. Versions share all but their last pages.
    pub(super) fn estimate_memory_bytes(&self) -> u64 {
        let estimate_version = |version: &Arc<StoredVersion>| {
            let deal_count = u64::from(version.deals().deal_count());
            240 * deal_count + 70 * (version.extents.len() as u64 + version.stripes.leaf_count())
        };
        self.versions.iter().map(estimate_version).max().unwrap_or(0)
            + 32_768 * (self.versions.len() as u64 + 1)
            + 700 * self.saved_proofs.len() as u64
            + 150 * self.refresh.window_count() as u64
    }

    pub(super) fn get_version(&self, number: VersionNumber) -> StoreResult<Arc<StoredVersion>> {
        if number == 0 {
            return Ok(Arc::new(StoredVersion::new_empty(self.files.clone())));
        }
        self.versions.iter().rfind(|version| version.number == number).cloned().ok_or_else(|| {
            StoreError::InvalidArgument(format!("volume {} has no version number {number}", self.files.volume_id))
        })
    }

    fn count_saved_proofs_below(&self, chunk_count: u64) -> usize {
        find_partition_point(&self.saved_proofs, |proof| proof.saved.saved_chunk_count < chunk_count)
    }
}
