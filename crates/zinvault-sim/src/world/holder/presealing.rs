//! The files that a node seals between their arrival and their block, with the rate that its tasks leave.

use std::collections::{BTreeMap, VecDeque};

use zinvault_holder::sealing::{SealerRole, should_preseal};
use zinvault_ledger::records::KeyedDeal;

use crate::world::{NodeIndex, World};

/// A file whose deal no block has recorded is dropped after this many time units.
const LIFETIME_UNITS: u64 = 3;

struct PresealedFile {
    arrival_ms: u64,
    size: u64,
    sealed_bytes: u64,
}

/// Files are named by their deal's `sequence`.
#[derive(Default)]
pub(super) struct Presealing {
    files: BTreeMap<u32, PresealedFile>,
    /// The files that are not completely sealed, oldest first.
    queue: VecDeque<u32>,
    /// The time up to which the progress has been counted.
    update_ms: u64,
    /// The rate that the tasks have left since then.
    pub bytes_per_ms: u64,
}

impl Presealing {
    pub fn new(now_ms: u64, bytes_per_ms: u64) -> Self {
        Self { update_ms: now_ms, bytes_per_ms, ..Self::default() }
    }

    pub fn count_progress(&mut self, now_ms: u64) {
        let mut available_bytes = (now_ms - std::mem::replace(&mut self.update_ms, now_ms)) * self.bytes_per_ms;
        while let Some(sequence) = self.queue.front() {
            if let Some(file) = self.files.get_mut(sequence) {
                let new_bytes = available_bytes.min(file.size - file.sealed_bytes);
                (file.sealed_bytes, available_bytes) = (file.sealed_bytes + new_bytes, available_bytes - new_bytes);
                if file.sealed_bytes < file.size {
                    return;
                }
            }
            self.queue.pop_front();
        }
    }
}

impl World {
    pub(super) fn preseal_files(&mut self, index: NodeIndex, role: SealerRole, deals: &[KeyedDeal]) {
        let (now_ms, parameters) = (self.now_ms(), self.config.parameters.clone());
        let Some(presealing) = self.get_holder_process(index).map(|process| &mut process.presealing) else { return };
        presealing.count_progress(now_ms);
        presealing.files.retain(|_, file| now_ms < file.arrival_ms + LIFETIME_UNITS * parameters.time_unit_ms());
        for deal in deals.iter().map(|keyed| keyed.deal).filter(|deal| should_preseal(&parameters, role, deal.size)) {
            presealing.files.entry(deal.sequence).or_insert_with(|| {
                presealing.queue.push_back(deal.sequence);
                PresealedFile { arrival_ms: now_ms, size: deal.size, sealed_bytes: 0 }
            });
        }
    }

    /// Removes the files with `sequences`, and returns how many of their bytes are sealed.
    pub(super) fn take_presealed_bytes(&mut self, index: NodeIndex, sequences: &[u32]) -> u64 {
        let now_ms = self.now_ms();
        let Some(presealing) = self.get_holder_process(index).map(|process| &mut process.presealing) else { return 0 };
        presealing.count_progress(now_ms);
        sequences.iter().filter_map(|sequence| presealing.files.remove(sequence)).map(|file| file.sealed_bytes).sum()
    }
}
