//! Finds files: in any volume through the file index, and in this node's own copies. Every call may block.

mod deals;
mod recent_saves;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use imbl::OrdSet;
use tokio::sync::watch;
use zinvault_ledger::deal::DealEntry;
use zinvault_ledger::genesis::Genesis;
use zinvault_ledger::ids::{FileId, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::content::{Subtree, count_segments};
use zinvault_store::StoreResult;
use zinvault_store::history::HistoryStore;
use zinvault_store::index::{FileIndex, FileKey, IndexEntry};
use zinvault_store::replica::{ReplicaStore, StoredVersion, VersionReader};
use zinvault_wire::{MAX_FILE_VOLUMES, NEWEST_FILE_VOLUMES, Segment, VolumeLocation};

pub(crate) use self::deals::describe_saved_deal;
use self::recent_saves::RecentSaves;
use crate::transfer::Refusal;

/// Decides whether the reader may have some positions of a deal.
pub(crate) type AccessCheck<'a> = &'a dyn Fn(VolumeId, &DealEntry, std::ops::Range<u64>) -> Result<(), Refusal>;

/// A final state up to which the indexer has processed every block that the node has.
#[derive(Debug)]
pub(crate) struct IndexedState {
    pub state: State,
    /// The volumes of `state` with deals that the index lacks.
    pub incomplete_volume_ids: OrdSet<VolumeId>,
    /// `incomplete_volume_ids` holds while the index has this reset count.
    reset_count: u64,
}

/// The file index together with the copies that it points into and their histories.
pub struct FileLocator {
    pub(crate) index: FileIndex,
    pub(crate) history: HistoryStore,
    pub(crate) replicas: Arc<ReplicaStore>,
    pub(crate) recent_saves: RecentSaves,
    /// Every block up to this height was processed without an error. The index's cursor follows it after a sync.
    pub(crate) processed_height: AtomicU64,
    indexed: watch::Sender<Option<Arc<IndexedState>>>,
}

impl FileLocator {
    /// Opens or creates the index and the histories in `data_directory`, and indexes the founding deals.
    pub fn open(data_directory: &Path, replicas: Arc<ReplicaStore>, genesis: &Genesis) -> StoreResult<Self> {
        let index = FileIndex::open(&data_directory.join("index"))?;
        let history = HistoryStore::open(&data_directory.join("history"))?;
        for deals in genesis.list_founding_deals() {
            if !index.list_gaps(deals.volume_id, deals.prefix.deal_count).is_empty() {
                index.insert(deals.volume_id, 0, &list_keys(&deals.entries))?;
            }
        }
        Ok(Self {
            processed_height: index.get_height().into(),
            index,
            history,
            replicas,
            recent_saves: RecentSaves::default(),
            indexed: watch::Sender::new(None),
        })
    }

    /// Makes the stored proofs durable, and then the index with its cursor.
    pub(crate) fn flush(&self) -> StoreResult<()> {
        let height = self.processed_height.load(Ordering::SeqCst);
        self.replicas.sync()?;
        self.history.sync()?;
        self.index.set_height(height);
        self.index.flush()
    }

    /// Returns whether the index has every deal up to the last processed block. It does not block.
    pub fn is_index_complete(&self) -> bool {
        self.indexed.borrow().as_deref().is_some_and(|indexed| self.is_complete_for(indexed))
    }

    /// Returns whether all look-ups since `indexed` was published have seen every deal of its state.
    pub(crate) fn is_complete_for(&self, indexed: &IndexedState) -> bool {
        indexed.incomplete_volume_ids.is_empty() && indexed.reset_count == self.index.get_reset_count()
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Option<Arc<IndexedState>>> {
        self.indexed.subscribe()
    }

    /// Compares the index with the final `state`, and hands the result to queries and to the backfill.
    pub(crate) fn publish_state(&self, state: &State) -> Arc<IndexedState> {
        let reset_count = self.index.get_reset_count();
        let previous = self.indexed.borrow().clone().filter(|previous| previous.reset_count == reset_count);
        let extended_ids = self.index.take_extended_volumes();
        // Only a reset removes entries, so a volume's gaps change only with the volume or by an insertion.
        let (mut incomplete_volume_ids, volume_ids) = match previous {
            Some(previous) => (
                previous.incomplete_volume_ids.clone(),
                &state.list_changed_volume_ids(&previous.state) | &extended_ids,
            ),
            None => (OrdSet::new(), state.list_client_deal_counts().map(|(volume_id, _)| volume_id).collect()),
        };
        for volume_id in volume_ids {
            match self.has_gaps(state, volume_id) {
                true => incomplete_volume_ids.insert(volume_id),
                false => incomplete_volume_ids.remove(&volume_id),
            };
        }
        let indexed = Arc::new(IndexedState { state: state.clone(), incomplete_volume_ids, reset_count });
        self.indexed.send_replace(Some(indexed.clone()));
        indexed
    }

    pub(crate) fn has_gaps(&self, state: &State, volume_id: VolumeId) -> bool {
        state.get_client_deal_count(volume_id).is_some_and(|count| !self.index.list_gaps(volume_id, count).is_empty())
    }

    /// Indexes consecutive final deals.
    pub(crate) fn insert_entries(
        &self,
        volume_id: VolumeId,
        first_deal_index: u32,
        entries: &[DealEntry],
    ) -> StoreResult<()> {
        self.index.insert(volume_id, first_deal_index, &list_keys(entries))
    }

    /// Finds `file_id` among those of the first `deal_count` deals of `version` that the index lacks.
    pub(crate) fn search_gaps(
        &self,
        version: &StoredVersion,
        deal_count: u32,
        file_id: &FileId,
    ) -> impl Iterator<Item = IndexEntry> {
        let (volume_id, deals) = (version.volume_id(), version.deals());
        (self.index.list_gaps(volume_id, deal_count).into_iter().flatten())
            .filter(move |&deal_index| deals.get(deal_index).is_some_and(|entry| entry.file_id == *file_id))
            .map(move |deal_index| IndexEntry { key: file_id.into(), volume_id, deal_index })
    }

    /// Finds sealed deals that are not indexed. A holder that is cut off has sealed files whose finality it never saw.
    pub(crate) fn search_unindexed_deals(&self, final_state: &State, file_id: &FileId) -> StoreResult<Vec<IndexEntry>> {
        let parameters = final_state.parameters();
        let may_have_unindexed_deals = |volume: &Volume| {
            volume.can_append(parameters.max_file_bytes, final_state.tick(), parameters)
                || self.has_gaps(final_state, volume.id)
        };
        let mut entries = BTreeSet::new();
        for volume_id in self.replicas.list_volumes() {
            if final_state.get_volume(volume_id).is_none_or(may_have_unindexed_deals)
                && let Some(stored) = self.replicas.get_volume(volume_id)?
            {
                for version in stored.versions() {
                    entries.extend(self.search_gaps(version, version.deals().deal_count(), file_id));
                }
            }
        }
        Ok(entries.into_iter().collect())
    }

    /// Reads a segment from the newest of `candidates` that this node has sealed, can read and may serve.
    ///
    /// The replica store verifies the bytes, and queues a damaged copy for healing.
    pub(crate) fn read_segment(
        &self,
        candidates: &[IndexEntry],
        file_id: &FileId,
        segment_index: u64,
        check_access: AccessCheck<'_>,
    ) -> StoreResult<Result<Segment, Refusal>> {
        let mut result = Ok(Err(Refusal::NotStored));
        for candidate in candidates.iter().rev() {
            match self.read_candidate(candidate, file_id, segment_index, check_access) {
                Ok(Err(Refusal::NotStored)) => {}
                Ok(Ok(segment)) => return Ok(Ok(segment)),
                failure => result = failure,
            }
        }
        result
    }

    fn read_candidate(
        &self,
        candidate: &IndexEntry,
        file_id: &FileId,
        segment_index: u64,
        check_access: AccessCheck<'_>,
    ) -> StoreResult<Result<Segment, Refusal>> {
        let read_segment = |version: VersionReader<'_>| {
            let Some(entry) = version.read_entry(candidate.deal_index)? else { return Ok(None) };
            let segment_index = segment_index.min(count_segments(entry.size) - 1);
            let chunks = Subtree::for_segment(entry.size, segment_index)?.chunk_range();
            let positions = entry.first_chunk + chunks.start..entry.first_chunk + chunks.end;
            if entry.file_id != *file_id || positions.end > version.chunk_count() {
                return Ok(None);
            }
            if let Err(refusal) = check_access(candidate.volume_id, &entry, positions) {
                return Ok(Some(Err(refusal)));
            }
            let verified = version.read_segment(candidate.deal_index, segment_index)?;
            Ok(Some(Ok(Segment { file_size: entry.size, path: verified.path, bytes: verified.content })))
        };
        Ok(self.replicas.read_version(candidate.volume_id, read_segment)?.unwrap_or(Err(Refusal::NotStored)))
    }
}

pub(crate) fn list_keys<'a>(entries: impl IntoIterator<Item = &'a DealEntry>) -> Vec<FileKey> {
    entries.into_iter().map(FileKey::from).collect()
}

/// Lists the volumes of `entries`, oldest first, without expired volumes and voided deals.
fn locate_volumes(entries: &[IndexEntry], final_state: &State) -> impl DoubleEndedIterator<Item = VolumeLocation> {
    entries.chunk_by(|left, right| left.volume_id == right.volume_id).filter_map(|entries| {
        let IndexEntry { volume_id, deal_index, .. } = entries[0];
        let volume = final_state.peek_volume(volume_id).filter(|volume| deal_index < volume.prefix.deal_count)?;
        Some(VolumeLocation { volume_id, operator_ids: volume.list_source_ids() })
    })
}

/// Lists up to [`MAX_FILE_VOLUMES`] volumes of `entries`, newest first.
pub(crate) fn list_locations(entries: &[IndexEntry], final_state: &State) -> Vec<VolumeLocation> {
    // The newest volumes last longest, and the oldest have the deal that proves the filing date.
    let mut locations = locate_volumes(entries, final_state);
    let oldest_locations: Vec<_> = locations.by_ref().take(MAX_FILE_VOLUMES - NEWEST_FILE_VOLUMES).collect();
    locations.rev().take(NEWEST_FILE_VOLUMES).chain(oldest_locations.into_iter().rev()).collect()
}

/// Lists the newest [`MAX_FILE_VOLUMES`] volumes of `entries` below `before_volume_id`, newest first.
pub(crate) fn list_location_page(
    entries: &[IndexEntry],
    final_state: &State,
    before_volume_id: VolumeId,
) -> Vec<VolumeLocation> {
    let entry_count = entries.partition_point(|entry| entry.volume_id < before_volume_id);
    locate_volumes(&entries[..entry_count], final_state).rev().take(MAX_FILE_VOLUMES).collect()
}
