//! The files that a node seals between their arrival and their block, with the rate that its tasks leave.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_holder::ingest::get_max_inline_size;
use zinvault_holder::sealing::{SealerRole, find_preseal_timeout_ms, should_preseal};
use zinvault_ledger::codec::hash_value;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::records::KeyedDeal;
use zinvault_seal::Hash;

use crate::world::{NodeIndex, World};

/// A file whose deal no block has recorded is dropped after this many time units.
const LIFETIME_UNITS: u64 = 3;

struct PresealedFile {
    arrival_ms: u64,
    /// Whether an acknowledgement waits for it.
    is_urgent: bool,
    size: u64,
    sealed_bytes: u64,
}

/// Files are named by their deal's `sequence`.
#[derive(Default)]
pub(super) struct Presealing {
    files: BTreeMap<u32, PresealedFile>,
    /// The files that are not completely sealed: the urgent ones and then the others, each oldest first.
    queue: VecDeque<u32>,
    /// The presealed roots of this process's acknowledgements.
    roots: BTreeSet<Hash>,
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
        self.queue_files(index, role, deals, false);
    }

    fn queue_files(&mut self, index: NodeIndex, role: SealerRole, deals: &[KeyedDeal], is_urgent: bool) {
        let (now_ms, parameters) = (self.now_ms(), self.config.parameters.clone());
        let Some(presealing) = self.get_holder_process(index).map(|process| &mut process.presealing) else { return };
        presealing.count_progress(now_ms);
        presealing.files.retain(|_, file| now_ms < file.arrival_ms + LIFETIME_UNITS * parameters.time_unit_ms());
        for deal in deals.iter().map(|keyed| keyed.deal).filter(|deal| should_preseal(&parameters, role, deal.size)) {
            presealing.files.entry(deal.sequence).or_insert_with(|| {
                presealing.queue.push_back(deal.sequence);
                PresealedFile { arrival_ms: now_ms, is_urgent, size: deal.size, sealed_bytes: 0 }
            });
        }
        let Presealing { files, queue, .. } = presealing;
        queue.make_contiguous().sort_by_key(|sequence| files.get(sequence).is_some_and(|file| !file.is_urgent));
    }

    /// Preseals `deals` as a holder. Returns how long their acknowledgement waits for that, and the root that it carries.
    pub(super) fn build_presealed_root(
        &mut self,
        index: NodeIndex,
        volume_id: VolumeId,
        deals: &[KeyedDeal],
    ) -> (u64, Option<Hash>) {
        let is_inline =
            |view: &&Arc<ChainView>| deals.iter().all(|it| it.deal.size <= get_max_inline_size(&view.tip.state));
        let timeout_ms =
            self.nodes[index].get_view().filter(is_inline).and_then(|it| find_preseal_timeout_ms(it, volume_id));
        self.queue_files(index, SealerRole::Holder, deals, timeout_ms.is_some());
        let (now_ms, node) = (self.now_ms(), &self.nodes[index]);
        let root = hash_value("simulated-preseal", &(index as u64, deals));
        if node.sealing_log.fakes_preseals {
            return (0, timeout_ms.map(|_| root));
        }
        // Urgent files share the threads with the running tasks.
        let min_bytes_per_ms = node.sealing_rate / 2_000;
        let Some((timeout_ms, process)) = timeout_ms.zip(self.get_holder_process(index)) else { return (0, None) };
        let Presealing { files, queue, bytes_per_ms, .. } = &process.presealing;
        if !deals.iter().all(|keyed| files.contains_key(&keyed.deal.sequence)) {
            return (0, None);
        }
        let queued_files = queue.iter().filter_map(|sequence| files.get(sequence)).filter(|file| file.is_urgent);
        let start_ms = queued_files.clone().next().map_or(now_ms, |file| file.arrival_ms);
        let remaining_ms = (start_ms + timeout_ms).saturating_sub(now_ms);
        let duration_ms = queued_files.map(|file| file.size - file.sealed_bytes).sum::<u64>()
            / min_bytes_per_ms.max(*bytes_per_ms).max(1);
        if duration_ms > remaining_ms {
            return (remaining_ms, None);
        }
        process.presealing.roots.insert(root);
        self.nodes[index].sealing_log.record_presealed_root(root);
        (duration_ms, Some(root))
    }

    /// Returns whether the process of node `index` has the trees of all `roots`.
    pub(super) fn has_preseal_trees(&self, index: NodeIndex, roots: &[Hash]) -> bool {
        let process = self.nodes[index].process.as_ref().and_then(|process| process.holder.as_ref());
        process.is_some_and(|process| roots.iter().all(|root| process.presealing.roots.contains(root)))
    }

    /// Removes the files with `sequences`, and returns how many of their bytes are sealed.
    pub(super) fn take_presealed_bytes(&mut self, index: NodeIndex, sequences: &[u32]) -> u64 {
        let now_ms = self.now_ms();
        let Some(presealing) = self.get_holder_process(index).map(|process| &mut process.presealing) else { return 0 };
        presealing.count_progress(now_ms);
        sequences.iter().filter_map(|sequence| presealing.files.remove(sequence)).map(|file| file.sealed_bytes).sum()
    }
}
