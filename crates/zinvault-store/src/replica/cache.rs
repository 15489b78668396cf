//! Keeps the most recently used volumes loaded, within a memory budget.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use zinvault_ledger::ids::VolumeId;

use super::log::VolumeSlot;
use crate::StoreResult;

/// Locked while the volume loads, so that other volumes are not delayed and no volume is loaded twice.
type LoadCell = Arc<Mutex<Option<Arc<VolumeSlot>>>>;

/// A pass over all loaded volumes follows one load for this many of them, so many small ones do not slow each load.
const VOLUMES_PER_SKIPPED_LOAD: usize = 64;

pub(super) struct VolumeCache {
    budget_bytes: u64,
    loads_since_pass: AtomicUsize,
    cells: Mutex<HashMap<VolumeId, (LoadCell, Instant)>>,
}

impl VolumeCache {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, loads_since_pass: AtomicUsize::new(0), cells: Mutex::default() }
    }

    /// Returns whether the volume is loaded or being loaded.
    pub fn contains_volume(&self, volume_id: VolumeId) -> bool {
        self.cells.lock().contains_key(&volume_id)
    }

    /// Returns the only slot of `volume_id`. It is not evicted while the caller holds it.
    pub fn get_or_load(
        &self,
        volume_id: VolumeId,
        load_slot: impl FnOnce() -> StoreResult<VolumeSlot>,
    ) -> StoreResult<Arc<VolumeSlot>> {
        let cell = {
            let mut cells = self.cells.lock();
            let (cell, last_used) = cells.entry(volume_id).or_insert_with(|| (LoadCell::default(), Instant::now()));
            *last_used = Instant::now();
            cell.clone()
        };
        let mut loaded = cell.lock();
        if let Some(slot) = &*loaded {
            return Ok(slot.clone());
        }
        let slot = loaded.insert(Arc::new(load_slot()?)).clone();
        drop(loaded);
        drop(self.evict_excess());
        Ok(slot)
    }

    /// Removes unused volumes, least recently used first, and returns them to be freed outside the lock.
    fn evict_excess(&self) -> Vec<LoadCell> {
        let mut cells = self.cells.lock();
        if self.loads_since_pass.fetch_add(1, Ordering::Relaxed) < cells.len() / VOLUMES_PER_SKIPPED_LOAD {
            return Vec::new();
        }
        self.loads_since_pass.store(0, Ordering::Relaxed);
        let mut total_bytes = 0;
        let mut candidates = Vec::new();
        for (&volume_id, (cell, last_used)) in cells.iter() {
            let Some(loaded) = cell.try_lock() else { continue };
            let bytes = loaded.as_ref().map_or(0, |slot| slot.get_snapshot().estimate_memory_bytes());
            total_bytes += bytes;
            if Arc::strong_count(cell) == 1 && loaded.as_ref().is_none_or(|slot| Arc::strong_count(slot) == 1) {
                candidates.push((*last_used, volume_id, bytes));
            }
        }
        candidates.sort_unstable();
        let mut evicted = Vec::new();
        for (_, volume_id, bytes) in candidates {
            if total_bytes <= self.budget_bytes {
                break;
            }
            total_bytes -= bytes;
            evicted.extend(cells.remove(&volume_id).map(|(cell, _)| cell));
        }
        evicted
    }
}
