//! Decides which stored version a copy grows from, and where each of its missing segments comes from.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use zinvault_holder::sealing::SealingTask;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::ids::DealId;
use zinvault_seal::Hash;
use zinvault_seal::content::{SEGMENT_CHUNK_COUNT, SEGMENT_LENGTH, count_segments, hash_content};
use zinvault_store::StoreResult;
use zinvault_store::replica::StoredVersion;
use zinvault_store::staging::StagedFile;

use super::deal_entries::VolumeEntries;
use crate::NodeContext;

/// A file in a stored version, typically one that was sealed for another fork.
#[derive(Clone)]
pub(super) struct StoredFile {
    pub version: Arc<StoredVersion>,
    pub deal_index: u32,
    pub first_chunk: u64,
    /// How many of the file's chunks the version has sealed.
    pub sealed_chunk_count: u64,
}

/// Plaintext on this node.
#[derive(Clone)]
pub(super) enum LocalContent {
    Staged(Arc<StagedFile>),
    Stored(StoredFile),
    Founding,
}

impl LocalContent {
    pub fn read_segment(&self, context: &NodeContext, segment_index: u64) -> StoreResult<Vec<u8>> {
        match self {
            Self::Staged(file) => file.read_segment(segment_index),
            Self::Stored(file) => Ok(file.version.read_segment(file.deal_index, segment_index)?.content),
            Self::Founding => {
                let mut segments = context.genesis.founding_file.content.as_bytes().chunks(SEGMENT_LENGTH);
                Ok(segments.nth(segment_index as usize).unwrap_or_default().to_vec())
            }
        }
    }

    pub fn read_outboard(&self, context: &NodeContext) -> StoreResult<Bytes> {
        match self {
            Self::Staged(file) => file.read_outboard(),
            Self::Stored(file) => Ok(file.version.read_outboard(file.deal_index)?.into()),
            Self::Founding => Ok(hash_content(context.genesis.founding_file.content.as_bytes()).outboard.into()),
        }
    }
}

#[derive(Clone)]
pub(super) enum SegmentSource {
    /// The chunks are sealed already, and only change their position.
    Reused(StoredFile),
    Local(LocalContent),
    Peers,
}

/// One segment of one file that the copy lacks.
#[derive(Clone)]
pub(super) struct PlannedSegment {
    pub deal_index: u32,
    pub entry: DealEntry,
    pub segment_index: u64,
    pub source: SegmentSource,
    /// How many of the file's first chunks are tickets.
    pub ticket_count: u64,
}

impl PlannedSegment {
    /// Returns the indices of the segment's chunks in its file.
    pub fn get_chunk_indices(&self) -> Range<u64> {
        let start = self.segment_index * SEGMENT_CHUNK_COUNT;
        start..self.entry.chunk_count().min(start + SEGMENT_CHUNK_COUNT)
    }

    /// Returns the positions of the segment's chunks if its file starts at `first_chunk`.
    pub fn get_positions(&self, first_chunk: u64) -> Range<u64> {
        let indices = self.get_chunk_indices();
        first_chunk + indices.start..first_chunk + indices.end
    }

    /// Reads the file's outboard, or returns `None` if the segment comes from peers.
    pub fn read_local_outboard(&self, context: &NodeContext) -> StoreResult<Option<Bytes>> {
        let outboard = match &self.source {
            SegmentSource::Reused(file) => LocalContent::Stored(file.clone()).read_outboard(context),
            SegmentSource::Local(content) => content.read_outboard(context),
            SegmentSource::Peers => return Ok(None),
        };
        self.discard_damaged_file(context, outboard).map(Some)
    }

    /// If `result` shows that the staged file is damaged, removes it, so that the next plan fetches it from peers.
    pub fn discard_damaged_file<T>(&self, context: &NodeContext, result: StoreResult<T>) -> StoreResult<T> {
        result.inspect_err(|error| {
            if error.is_data_loss() && matches!(self.source, SegmentSource::Local(LocalContent::Staged(_))) {
                context.staging.remove_files(&[self.entry.compute_deal_id()]);
            }
        })
    }
}

/// The start of a stored version that is also the start of the target.
#[derive(Clone, Default)]
pub(super) struct Base {
    pub version: Option<Arc<StoredVersion>>,
    pub deal_count: u32,
    pub chunk_count: u64,
}

pub(super) struct SealingPlan {
    pub base: Base,
    /// Everything after the base, in order.
    pub segments: Vec<PlannedSegment>,
}

/// Plans `task` under the salt `challenge`. Without `allows_reuse`, other forks' versions are not read.
pub(super) fn plan_segments(
    context: &NodeContext,
    task: &SealingTask,
    challenge: Hash,
    versions: &[Arc<StoredVersion>],
    entries: &VolumeEntries,
    allows_reuse: bool,
) -> SealingPlan {
    let tickets = &task.ticket_positions;
    let bases = versions
        .iter()
        .filter(|version| !version.has_gaps())
        .filter_map(|version| measure_base(version, entries, tickets, challenge));
    let base = bases.max_by_key(|base| base.chunk_count).unwrap_or_default();
    let stored_files = if allows_reuse { index_files_after_base(versions, &base) } else { HashMap::new() };

    let stored_entries = base.version.iter().flat_map(|version| {
        let first_index =
            version.deals().find_by_position(base.chunk_count).map_or(base.deal_count, |(index, _)| index);
        version.deals().iter_from(first_index).take_while(|(index, _)| *index < entries.stored_prefix.deal_count)
    });
    let all_entries = stored_entries.chain((entries.stored_prefix.deal_count..).zip(&entries.missing_entries));
    let mut segments = Vec::new();
    for (deal_index, &entry) in all_entries.filter(|(_, entry)| entry.end_chunk() > base.chunk_count) {
        let deal_id = entry.compute_deal_id();
        let plaintext = match context.staging.get_file(&deal_id) {
            Some(file) => Some(LocalContent::Staged(Arc::new(file))),
            None => (entry.file_id == context.genesis.founding_file.file_id).then_some(LocalContent::Founding),
        };
        let first_segment_index = base.chunk_count.saturating_sub(entry.first_chunk) / SEGMENT_CHUNK_COUNT;
        let ticket_count = if tickets.contains(&entry.first_chunk) { tickets.end - entry.first_chunk } else { 0 };
        for segment_index in first_segment_index..count_segments(entry.size) {
            let mut segment =
                PlannedSegment { deal_index, entry, segment_index, source: SegmentSource::Peers, ticket_count };
            let has_tickets = segment.get_chunk_indices().start < ticket_count;
            let end_index = segment.get_chunk_indices().end;
            let stored = stored_files.get(&deal_id).filter(|file| {
                file.sealed_chunk_count >= end_index && !file.version.has_gap(segment.get_positions(file.first_chunk))
            });
            segment.source = match (stored.cloned(), plaintext.clone()) {
                (Some(file), _) if !has_tickets => SegmentSource::Reused(file),
                (_, Some(content)) => SegmentSource::Local(content),
                (Some(file), None) => SegmentSource::Local(LocalContent::Stored(file)),
                (None, None) => SegmentSource::Peers,
            };
            segments.push(segment);
        }
    }
    SealingPlan { base, segments }
}

/// Measures how much of `version` the target can keep. Tickets that were sealed under another salt end that part.
fn measure_base(
    version: &Arc<StoredVersion>,
    entries: &VolumeEntries,
    tickets: &Range<u64>,
    challenge: Hash,
) -> Option<Base> {
    let VolumeEntries { stored_prefix, missing_entries } = entries;
    if !version.deals().starts_with(stored_prefix) {
        return None;
    }
    let pairs = version.deals().iter_from(stored_prefix.deal_count).zip(missing_entries);
    let (deal_count, end_chunk) = match pairs.take_while(|((_, stored), entry)| stored == entry).last() {
        Some(((index, entry), _)) => (index + 1, entry.end_chunk()),
        None => (stored_prefix.deal_count, stored_prefix.chunk_count),
    };
    let mut chunk_count = version.chunk_count().min(end_chunk);
    if !tickets.is_empty() && version.get_salt(tickets.start) != Some(challenge) {
        chunk_count = chunk_count.min(tickets.start);
    }
    Some(Base { version: Some(version.clone()), deal_count, chunk_count })
}

/// Indexes the files that `versions` have sealed outside their common start with `base`.
fn index_files_after_base(versions: &[Arc<StoredVersion>], base: &Base) -> HashMap<DealId, StoredFile> {
    let is_in_base = |index: u32, entry: &DealEntry| {
        entry.end_chunk() <= base.chunk_count
            && base.version.as_ref().is_some_and(|version| version.deals().get(index) == Some(entry))
    };
    let mut files = HashMap::<DealId, StoredFile>::new();
    for version in versions {
        let entries = version.deals().iter_from(0).rev();
        for (deal_index, entry) in entries.take_while(|(index, entry)| !is_in_base(*index, entry)) {
            let sealed_chunk_count = version.chunk_count().min(entry.end_chunk()).saturating_sub(entry.first_chunk);
            let deal_id = entry.compute_deal_id();
            if sealed_chunk_count > files.get(&deal_id).map_or(0, |file| file.sealed_chunk_count) {
                let (version, first_chunk) = (version.clone(), entry.first_chunk);
                files.insert(deal_id, StoredFile { version, deal_index, first_chunk, sealed_chunk_count });
            }
        }
    }
    files
}
