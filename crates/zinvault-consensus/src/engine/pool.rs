//! The batches that are known and not final.
//!
//! A batch stays in the pool while a block that is not final includes it, so a reorg only has to clear a flag.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use zinvault_ledger::batch::{Batch, VerifiedBatch};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::error::{BatchError, Rejection};
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::state::State;
use zinvault_ledger::withholding::{Order, WithholdingRecord};
use zinvault_seal::Hash;

use super::retired::{RetiredBatch, RetiredBatches, Retirement};

/// In a section that others have filled, an operator or the treasury may keep an equal share, and at least this much.
const GUARANTEED_OPERATOR_BYTES: usize = 256 << 10;
const MAX_RESEND_BACKOFF: u64 = 4;
const MAX_LOCAL_BYTES: usize = 128 << 20;
const MAX_OPERATOR_BYTES: usize = 16 << 20;
const MAX_ACCOUNT_BYTES: usize = 32 << 10;
/// The pool remembers between one and two times this many final batches: half a minute of the peak.
const FINAL_HASH_GENERATION_LENGTH: usize = 4_096;

/// A part of the pool with a limit of its own, so that deals, audit answers and seal records cannot displace each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Section {
    /// The node's own batches, and those of blocks.
    Required,
    /// Deals and the other records of accounts.
    Deals,
    Answers,
    Other,
}

impl Section {
    const COUNT: usize = Self::Other as usize + 1;

    fn get_max_bytes(self) -> usize {
        match self {
            Self::Required => usize::MAX,
            Self::Deals => 96 << 20,
            Self::Answers => 64 << 20,
            Self::Other => 32 << 20,
        }
    }
}

/// The party whose share of the pool a batch uses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Quota {
    /// The node's own batches.
    Local,
    /// Batches that arrived as part of a block.
    Block,
    Treasury,
    Deals(OperatorId),
    Answers(OperatorId),
    Operator(OperatorId),
    Account(PublicKey),
}

impl Quota {
    /// Finds the quota of a gossiped batch, or returns `None` if `state` does not know its signer.
    pub fn find_for_batch(state: &State, batch: &Batch) -> Option<Self> {
        let check_operator = |operator_id: OperatorId, key: PublicKey| {
            let is_voter_key =
                || state.voters().find_voter(&operator_id).is_some_and(|(_, voter)| voter.signing_key == key);
            (state.get_operator(&operator_id)?.keys.signing_key == key || is_voter_key()).then_some(operator_id)
        };
        let check_account = |account_id, key| (state.get_account(account_id)?.key == key).then_some(Self::Account(key));
        match batch {
            Batch::Deals(deals) => {
                let mut holders = deals.acknowledgements.iter();
                holders.find_map(|holder| check_operator(holder.operator_id, holder.signer.key)).map(Self::Deals)
            }
            Batch::Seals(signed) => check_operator(signed.body.operator_id, signed.signer.key).map(Self::Operator),
            Batch::Operator(signed) => {
                let is_answer = signed.body.action.as_answer().is_some();
                let operator_id = check_operator(signed.body.operator_id, signed.signer.key)?;
                Some(if is_answer { Self::Answers(operator_id) } else { Self::Operator(operator_id) })
            }
            Batch::Account(signed) => check_account(&signed.body.account_id, signed.signer.key),
            Batch::Deposit(_) => Some(Self::Treasury),
            Batch::Withholding(batch) => {
                let key = batch.signers.first()?.key;
                match &batch.record {
                    WithholdingRecord::Locations(locations) => {
                        check_operator(locations.operator_id, key).map(Self::Operator)
                    }
                    WithholdingRecord::Order(Order { account_id: None, .. }) => Some(Self::Treasury),
                    WithholdingRecord::Order(Order { account_id: Some(account_id), .. }) => {
                        check_account(account_id, key)
                    }
                }
            }
        }
    }

    fn get_section(self) -> Section {
        match self {
            Self::Local | Self::Block => Section::Required,
            Self::Deals(_) | Self::Account(_) => Section::Deals,
            Self::Answers(_) => Section::Answers,
            Self::Operator(_) | Self::Treasury => Section::Other,
        }
    }

    fn get_max_bytes(self) -> usize {
        match self {
            Self::Local | Self::Block => MAX_LOCAL_BYTES,
            Self::Deals(_) | Self::Answers(_) | Self::Operator(_) | Self::Treasury => MAX_OPERATOR_BYTES,
            Self::Account(_) => MAX_ACCOUNT_BYTES,
        }
    }
}

/// The size of the batches that wait for a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PoolUsage {
    pub batch_count: usize,
    pub byte_count: usize,
}

#[derive(Debug)]
pub(crate) struct PoolEntry {
    pub batch: VerifiedBatch,
    pub arrival_ms: u64,
    /// When the node last sent the batch, if it is one of its own.
    pub last_sent_ms: Option<u64>,
    /// When the batch was last checked against the tip.
    check_ms: u64,
    is_relayed: bool,
    quota: Quota,
    sequence: u64,
    /// The tip's height when the batch began to wait.
    waiting_since_height: Height,
}

#[derive(Debug, Default)]
pub(crate) struct Pool {
    entries: BTreeMap<Hash, PoolEntry>,
    /// The batches that the best chain does not include, in order of arrival.
    waiting: BTreeMap<u64, Hash>,
    bytes_by_section: [usize; Section::COUNT],
    bytes_by_quota: BTreeMap<Quota, usize>,
    next_sequence: u64,
    /// The newer generation first.
    final_hashes: [BTreeSet<Hash>; 2],
    retired: RetiredBatches,
}

impl Pool {
    pub fn get(&self, hash: &Hash) -> Option<&VerifiedBatch> {
        self.entries.get(hash).map(|entry| &entry.batch)
    }

    /// Finds a batch that is pooled or retired.
    pub fn find_batch(&self, hash: &Hash) -> Option<&VerifiedBatch> {
        self.get(hash).or_else(|| Some(&self.retired.get(hash)?.batch))
    }

    /// Keeps a batch that is obsolete on arrival for the blocks of others, and returns whether it is kept.
    pub fn retire_batch(&mut self, now_ms: u64, batch: &VerifiedBatch, quota: Quota) -> bool {
        let entry = RetiredBatch { batch: batch.clone(), arrival_ms: now_ms, quota };
        self.retired.insert_batch(now_ms, entry, Retirement::NeverPooled)
    }

    /// Drops the batches that were retired before `min_time_ms`.
    pub fn remove_retired_before(&mut self, min_time_ms: u64) {
        self.retired.remove_before(min_time_ms);
    }

    /// Counts the bytes of the waiting and the retired batches of `quota`.
    pub fn count_quota_bytes(&self, quota: Quota) -> usize {
        self.bytes_by_quota.get(&quota).unwrap_or(&0) + self.retired.count_quota_bytes(quota)
    }

    pub fn get_usage(&self) -> PoolUsage {
        PoolUsage { batch_count: self.waiting.len(), byte_count: self.bytes_by_section.iter().sum() }
    }

    /// Lists the batches that the best chain does not include, in order of arrival.
    pub fn list_waiting(&self) -> impl Iterator<Item = &PoolEntry> {
        self.waiting.values().map(|hash| &self.entries[hash])
    }

    /// Adds `batch` unless that exceeds a limit, and returns whether the pool holds it.
    pub fn insert_batch(&mut self, now_ms: u64, tip_height: Height, batch: &VerifiedBatch, quota: Quota) -> bool {
        if self.entries.contains_key(&batch.hash()) {
            return true;
        }
        let quota_bytes = self.bytes_by_quota.get(&quota).copied().unwrap_or(0);
        let length = batch.encoded_length();
        if quota_bytes + length > quota.get_max_bytes().min(self.compute_share(quota.get_section(), length)) {
            return false;
        }
        self.create_entry(now_ms, batch, quota);
        self.mark_waiting(tip_height, &batch.hash());
        true
    }

    /// Computes how many bytes one party may have in `section` once a batch of `length` bytes is added.
    fn compute_share(&self, section: Section, length: usize) -> usize {
        if self.bytes_by_section[section as usize] + length <= section.get_max_bytes() {
            return usize::MAX;
        }
        match section {
            Section::Required | Section::Deals => 0,
            Section::Answers | Section::Other => {
                let party_count = self.bytes_by_quota.keys().filter(|quota| quota.get_section() == section).count();
                (section.get_max_bytes() / (party_count + 1)).max(GUARANTEED_OPERATOR_BYTES)
            }
        }
    }

    /// Notes that the node sends its own batch now, unless it last did so within `interval_ms`.
    ///
    /// The interval doubles with each repetition, up to [`MAX_RESEND_BACKOFF`] times its first length.
    pub fn try_mark_sent(&mut self, now_ms: u64, hash: &Hash, interval_ms: u64) -> bool {
        let Some(entry) = self.entries.get_mut(hash) else { return false };
        let backoff_ms = entry.last_sent_ms.unwrap_or(0).saturating_sub(entry.arrival_ms);
        let interval_ms = interval_ms.saturating_add(backoff_ms).min(interval_ms.saturating_mul(MAX_RESEND_BACKOFF));
        let is_due = entry.last_sent_ms.is_none_or(|sent_ms| now_ms.abs_diff(sent_ms) >= interval_ms);
        if is_due {
            entry.last_sent_ms = Some(now_ms);
        }
        is_due
    }

    /// Notes that the node relays the batch through the grid, unless it has done so before.
    pub fn try_mark_relayed(&mut self, hash: &Hash) -> bool {
        self.entries.get_mut(hash).is_some_and(|entry| !std::mem::replace(&mut entry.is_relayed, true))
    }

    /// Notes that the best chain includes `batch`.
    pub fn mark_included(&mut self, now_ms: u64, batch: &VerifiedBatch) {
        self.create_entry(now_ms, batch, Quota::Block);
        self.stop_waiting(&batch.hash());
    }

    /// Notes that the best chain does not include the batch.
    pub fn mark_waiting(&mut self, tip_height: Height, hash: &Hash) {
        if let Some(entry) = self.entries.get_mut(hash)
            && self.waiting.insert(entry.sequence, *hash).is_none()
        {
            entry.waiting_since_height = tip_height;
            self.bytes_by_section[entry.quota.get_section() as usize] += entry.batch.encoded_length();
            *self.bytes_by_quota.entry(entry.quota).or_default() += entry.batch.encoded_length();
        }
    }

    fn remove_batch(&mut self, hash: &Hash) {
        self.stop_waiting(hash);
        self.entries.remove(hash);
    }

    /// Removes a batch that a final block includes, and remembers its hash.
    pub fn remove_final_batch(&mut self, hash: &Hash) {
        self.remove_batch(hash);
        if self.final_hashes[0].len() == FINAL_HASH_GENERATION_LENGTH {
            self.final_hashes.swap(0, 1);
            self.final_hashes[0].clear();
        }
        self.final_hashes[0].insert(*hash);
    }

    /// Returns whether a recent final block includes the batch.
    pub fn is_final(&self, hash: &Hash) -> bool {
        self.final_hashes.iter().any(|hashes| hashes.contains(hash))
    }

    /// Checks the waiting batches again whose last check is as long ago as they had waited before it, within
    /// `check_intervals_ms`. Most are in a block before that.
    ///
    /// Retires those that do not apply any more, and those that do not apply yet and have waited since a height for
    /// which `is_recent` is false. Returns the node's own batches that apply.
    pub fn remove_inapplicable(
        &mut self,
        now_ms: u64,
        check_intervals_ms: RangeInclusive<u64>,
        is_recent: impl Fn(Height) -> bool,
        mut check_batch: impl FnMut(&VerifiedBatch) -> Result<(), BatchError>,
    ) -> Vec<VerifiedBatch> {
        let (mut local_batches, mut removed_hashes) = (Vec::new(), Vec::new());
        let (min_interval_ms, max_interval_ms) = check_intervals_ms.into_inner();
        for hash in self.waiting.values() {
            let Some(entry) = self.entries.get_mut(hash) else { continue };
            if now_ms < entry.check_ms + (entry.check_ms - entry.arrival_ms).clamp(min_interval_ms, max_interval_ms) {
                continue;
            }
            entry.check_ms = now_ms;
            match check_batch(&entry.batch).map_err(|error| error.classify_rejection()) {
                Ok(()) => local_batches.extend(entry.last_sent_ms.map(|_| entry.batch.clone())),
                Err(Rejection::NotYet) if is_recent(entry.waiting_since_height) => {}
                Err(_) => {
                    let PoolEntry { ref batch, arrival_ms, quota, .. } = *entry;
                    let retired = RetiredBatch { batch: batch.clone(), arrival_ms, quota };
                    self.retired.insert_batch(now_ms, retired, Retirement::Removed);
                    removed_hashes.push(*hash);
                }
            }
        }
        removed_hashes.iter().for_each(|hash| self.remove_batch(hash));
        local_batches
    }

    pub fn has_arrived_since(&self, batch: &VerifiedBatch, since_ms: u64) -> bool {
        let pooled_ms = self.entries.get(&batch.hash()).map(|entry| entry.arrival_ms);
        let arrival_ms = pooled_ms.or_else(|| Some(self.retired.get(&batch.hash())?.arrival_ms));
        arrival_ms.is_none_or(|arrival_ms| arrival_ms >= since_ms)
    }

    fn create_entry(&mut self, now_ms: u64, batch: &VerifiedBatch, quota: Quota) {
        self.next_sequence += 1;
        self.entries.entry(batch.hash()).or_insert_with(|| PoolEntry {
            batch: batch.clone(),
            arrival_ms: now_ms,
            last_sent_ms: None,
            check_ms: now_ms,
            is_relayed: false,
            quota,
            sequence: self.next_sequence,
            waiting_since_height: 0,
        });
    }

    fn stop_waiting(&mut self, hash: &Hash) {
        if let Some(entry) = self.entries.get(hash)
            && self.waiting.remove(&entry.sequence).is_some()
        {
            self.bytes_by_section[entry.quota.get_section() as usize] -= entry.batch.encoded_length();
            let quota_bytes = self.bytes_by_quota.entry(entry.quota).or_default();
            *quota_bytes -= entry.batch.encoded_length();
            if *quota_bytes == 0 {
                self.bytes_by_quota.remove(&entry.quota);
            }
        }
    }
}
