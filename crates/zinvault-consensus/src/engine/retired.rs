//! The batches that this node no longer offers to its own blocks, but that another producer's block may still name.
//!
//! A stale record can become valid again, and nodes check a batch against different tips. See `journal/decisions/stale-batches.md`.

use std::collections::{BTreeMap, VecDeque};

use zinvault_ledger::batch::VerifiedBatch;
use zinvault_seal::Hash;

use super::pool::Quota;

const MAX_TOTAL_BYTES: usize = 32 << 20;
const MAX_QUOTA_BYTES: usize = 4 << 20;
/// Added to each batch's length, so that the limits also bound the memory of many short batches.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// Why a batch is retired.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Retirement {
    /// It has left the pool.
    Removed,
    /// It was obsolete on arrival. Anyone can replay old batches, so these may use only half of each limit.
    NeverPooled,
}

#[derive(Debug)]
pub(super) struct RetiredBatch {
    pub batch: VerifiedBatch,
    pub arrival_ms: u64,
    pub quota: Quota,
}

impl RetiredBatch {
    fn count_bytes(&self) -> usize {
        self.batch.encoded_length() + ENTRY_OVERHEAD_BYTES
    }
}

#[derive(Debug, Default)]
pub(super) struct RetiredBatches {
    entries: BTreeMap<Hash, RetiredBatch>,
    /// The time of each retirement, oldest first.
    history: VecDeque<(u64, Hash)>,
    total_bytes: usize,
    bytes_by_quota: BTreeMap<Quota, usize>,
}

impl RetiredBatches {
    pub fn get(&self, hash: &Hash) -> Option<&RetiredBatch> {
        self.entries.get(hash)
    }

    pub fn count_quota_bytes(&self, quota: Quota) -> usize {
        self.bytes_by_quota.get(&quota).copied().unwrap_or(0)
    }

    /// Keeps `entry` unless that exceeds a limit, and returns whether it is kept.
    pub fn insert_batch(&mut self, now_ms: u64, entry: RetiredBatch, retirement: Retirement) -> bool {
        let (hash, byte_count) = (entry.batch.hash(), entry.count_bytes());
        if self.entries.contains_key(&hash) {
            return true;
        }
        let divisor = if retirement == Retirement::NeverPooled { 2 } else { 1 };
        let quota_bytes = self.count_quota_bytes(entry.quota) + byte_count;
        if self.total_bytes + byte_count > MAX_TOTAL_BYTES / divisor || quota_bytes > MAX_QUOTA_BYTES / divisor {
            return false;
        }
        self.total_bytes += byte_count;
        self.bytes_by_quota.insert(entry.quota, quota_bytes);
        self.history.push_back((now_ms, hash));
        self.entries.insert(hash, entry);
        true
    }

    /// Drops the batches that were retired before `min_time_ms`.
    pub fn remove_before(&mut self, min_time_ms: u64) {
        while let Some((_, hash)) = self.history.pop_front_if(|(time_ms, _)| *time_ms < min_time_ms)
            && let Some(entry) = self.entries.remove(&hash)
        {
            self.total_bytes -= entry.count_bytes();
            let quota_bytes = self.bytes_by_quota.entry(entry.quota).or_default();
            *quota_bytes -= entry.count_bytes();
            if *quota_bytes == 0 {
                self.bytes_by_quota.remove(&entry.quota);
            }
        }
    }
}
