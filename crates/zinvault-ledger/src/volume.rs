//! A volume's entry in the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::merkle::Accumulator;

use crate::catalog_log::LogLocation;
use crate::deal::{DealEntry, VolumePrefix};
use crate::error::BatchError;
use crate::ids::{AccountId, CHUNK_BYTES, Credits, DealId, Height, OperatorId, REPLICA_COUNT, Tick, VolumeId};
use crate::parameters::Parameters;
use crate::parity::VolumeParity;
use crate::preseal::Preseal;
pub use crate::replica::{Replica, ReplicaStatus, SuspensionReason};
use crate::salvage::SalvagedCopy;
use crate::saved::RecordedSeal;
use crate::standby::VolumeStandbys;
use crate::state::State;

/// A file above this size starts a new [`Append`], so that the files before it do not wait for its sealing.
const LARGE_FILE_BYTES: u64 = 4 << 20;
/// A large file may follow this many times its own size beyond `volume_bytes`, because sending it again costs more.
const EXCESS_SIZE_FACTOR: u64 = 8;
const MAX_FORMER_HOLDERS: usize = 3 * REPLICA_COUNT;

/// Consecutive deals of one block that are not saved yet. They are saved or released together.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Append {
    pub height: Height,
    /// The ledger time of that block.
    pub ledger_time_ms: u64,
    /// The position of the first deal's first chunk.
    pub first_chunk: u64,
    /// The accumulator before these deals, to which a release returns.
    pub previous_accumulator: Accumulator,
    /// The volume's content after these deals.
    pub prefix: VolumePrefix,
    /// What each account paid. It enters escrow when the deals are saved.
    pub charges: BTreeMap<AccountId, Credits>,
    /// Where each account's catalog entries lie. They join its log when the deals are saved.
    pub log_locations: BTreeMap<AccountId, LogLocation>,
    /// The ids that a release frees. Empty for deals that version 1 recorded.
    pub deal_ids: Vec<DealId>,
    /// The time that the deals keep if they are released and recorded again.
    pub first_recorded_ms: u64,
    /// Only in version 1: the first three seal records of the current holders that all cover these deals.
    pub seals: Option<[RecordedSeal; REPLICA_COUNT]>,
    /// For each of `seals`, whether a demand has replaced it by the version that the holder must prove.
    pub is_demanded: [bool; REPLICA_COUNT],
    /// At most one for each holder.
    #[borsh(skip)]
    pub preseals: Vec<Preseal>,
}

/// The block at which a volume's attested chunks last grew fast enough, with its ledger time and their number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProgressMark {
    pub height: Height,
    pub time_ms: u64,
    pub chunk_count: u64,
}

/// A sequence of files that three operators hold.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub id: VolumeId,
    /// All recorded deals. It shrinks only when deals are released.
    pub prefix: VolumePrefix,
    /// See [`Volume::drop_final_accumulator`].
    pub accumulator: Accumulator,
    /// The deals for which a `Saved` outcome has been emitted.
    pub saved_prefix: VolumePrefix,
    /// The digests of `saved_prefix` and of each append, oldest first. See [`Volume::get_key_digest`].
    #[borsh(skip)]
    pub key_digests: Vec<crate::file_keys::KeyDigest>,
    /// The deals after `saved_prefix`, oldest first.
    pub appends: Vec<Arc<Append>>,
    /// The three holders, followed by their replacements if there are any.
    pub replicas: Vec<Replica>,
    /// The replaced holders, oldest first, which stay sources until the volume has three good copies.
    pub former_holder_ids: Vec<OperatorId>,
    pub progress: Option<ProgressMark>,
    /// Since the last deal, which holder has reported which other one for acknowledging no uploads.
    pub silence_reports: Vec<(OperatorId, OperatorId)>,
    /// In ledger time.
    pub opened_ms: u64,
    pub closed_height: Option<Height>,
    /// The tick of that block. Storing the volume sets it.
    pub closed_tick: Option<Tick>,
    /// Whether deals have been released or voided. Their positions are never used again.
    pub is_truncated: bool,
    /// Only in version 1: the ledger time at which the deals that no copy covers are voided.
    pub void_deadline_ms: Option<u64>,
    /// The block timestamp at which the last deal's term ends.
    pub expires_at_ms: u64,
    pub parity: VolumeParity,
    /// In the first shard of a parity group: the chunks of the members that have moved to other groups.
    pub departed_chunk_count: u64,
    pub standbys: VolumeStandbys,
    pub history: crate::history::EventCount,
    /// For the heights of unsaved appends whose time a holder disputes: the least timestamp that its clock allows.
    #[borsh(skip)]
    pub time_disputes: BTreeMap<Height, u64>,
    /// At most one for each replacement, oldest first.
    #[borsh(skip)]
    pub salvaged_copies: Vec<SalvagedCopy>,
    /// How often a late standby was given time to catch up instead of being replaced.
    #[borsh(skip)]
    pub standby_grace_count: u8,
    /// Whether the volume has one standby beyond `standby_count` until its first parity group covers it.
    #[borsh(skip)]
    pub has_extra_standby: bool,
    /// The records of each standby, for the holders to attest.
    #[borsh(skip)]
    pub standby_replicas: Vec<Replica>,
    /// The ledger time before which the volume is not removed, whatever the timestamps are. `None` once it has passed.
    #[borsh(skip)]
    pub min_removal_ms: Option<u64>,
    /// While further deals wait: the seals that the last `Saved` has named, which their preseals extend.
    #[borsh(skip)]
    pub saved_seals: Vec<RecordedSeal>,
    /// After a late upload: the `Saved` proof of each earlier prefix that a current or pending parity group encodes.
    #[borsh(skip)]
    pub group_saved_proofs: Vec<Arc<crate::saved::SavedProof>>,
    /// The volume's parity groups that have three shards. See [`Volume::count_group_shards`].
    #[borsh(skip)]
    pub wide_group_ids: Vec<VolumeId>,
    /// At most one for each holder and other sealer.
    #[borsh(skip)]
    pub failure_reports: Vec<crate::transition::FailureReport>,
}

impl Volume {
    /// Creates an open, empty volume.
    pub(crate) fn new(id: VolumeId, holder_ids: [OperatorId; REPLICA_COUNT], height: Height, opened_ms: u64) -> Self {
        Self {
            id,
            prefix: VolumePrefix::default(),
            accumulator: Accumulator::default(),
            saved_prefix: VolumePrefix::default(),
            key_digests: Vec::new(),
            appends: Vec::new(),
            replicas: holder_ids.map(|holder_id| Replica::new(holder_id, ReplicaStatus::Active, height)).into(),
            former_holder_ids: Vec::new(),
            progress: None,
            silence_reports: Vec::new(),
            history: Default::default(),
            opened_ms,
            closed_height: None,
            closed_tick: None,
            is_truncated: false,
            void_deadline_ms: None,
            expires_at_ms: u64::MAX,
            min_removal_ms: None,
            parity: VolumeParity::default(),
            departed_chunk_count: 0,
            standbys: VolumeStandbys::default(),
            time_disputes: BTreeMap::new(),
            salvaged_copies: Vec::new(),
            standby_grace_count: 0,
            has_extra_standby: false,
            standby_replicas: Vec::new(),
            saved_seals: Vec::new(),
            group_saved_proofs: Vec::new(),
            wide_group_ids: Vec::new(),
            failure_reports: Vec::new(),
        }
    }

    /// Appends `entries`, which start at the volume's end, in the tip of `state`.
    pub(crate) fn append_entries(&mut self, entries: &[DealEntry], state: &State) {
        self.silence_reports.clear();
        self.min_removal_ms = self.min_removal_ms.max(state.compute_min_removal_ms(state.parameters().retention_ms));
        let is_large = |entry: &DealEntry| entry.size > LARGE_FILE_BYTES;
        for run in entries.chunk_by(|_, next| !is_large(next)) {
            let first = &run[0];
            let extended = self.appends.pop_if(|last| last.height == first.height && !is_large(first));
            let mut append = extended.map(Arc::unwrap_or_clone).unwrap_or_else(|| Append {
                height: first.height,
                ledger_time_ms: state.ledger_time_ms(),
                first_chunk: first.first_chunk,
                previous_accumulator: self.accumulator.clone(),
                prefix: self.prefix,
                charges: BTreeMap::new(),
                log_locations: BTreeMap::new(),
                deal_ids: Vec::new(),
                first_recorded_ms: 0,
                seals: None,
                is_demanded: [false; REPLICA_COUNT],
                preseals: Vec::new(),
            });
            if state.protocol_version() > 1 {
                // Without catalog logs, a signed deal may have any `sequence`.
                let is_signed = |it: &&DealEntry| !(state.rules().has_catalog_log && it.is_attached_entry());
                append.deal_ids.extend(run.iter().filter(is_signed).map(DealEntry::compute_deal_id));
                append.first_recorded_ms = state.timestamp_ms();
            }
            if state.rules().commits_to_file_keys {
                self.push_key_digest(run);
            }
            for entry in run {
                self.accumulator.push(entry.compute_leaf());
                *append.charges.entry(entry.account_id).or_default() += entry.price;
                self.prefix.deal_count += 1;
                self.prefix.chunk_count = entry.end_chunk();
                // An earlier deal ends later if `retention_ms` has been lowered since.
                let earlier_expiry_ms = if self.prefix.deal_count > 1 { self.expires_at_ms } else { 0 };
                self.expires_at_ms = entry.expires_at_ms.max(earlier_expiry_ms);
            }
            self.prefix.deal_root = self.accumulator.compute_root();
            append.prefix = self.prefix;
            self.appends.push(Arc::new(append));
        }
    }

    /// Removes the appends from `first_index` on with their deals, and returns them.
    pub(crate) fn truncate_appends(&mut self, first_index: usize) -> Vec<Arc<Append>> {
        let removed = self.appends.split_off(first_index);
        if let Some(first) = removed.first() {
            self.accumulator.clone_from(&first.previous_accumulator);
            self.prefix = self.appends.last().map_or(self.saved_prefix, |last| last.prefix);
            self.is_truncated = true;
            self.saved_seals.clear();
        }
        removed
    }

    pub(crate) fn add_former_holder(&mut self, operator_id: OperatorId) {
        if self.former_holder_ids.len() < MAX_FORMER_HOLDERS && !self.former_holder_ids.contains(&operator_id) {
            self.former_holder_ids.push(operator_id);
        }
    }

    /// Finds the index of `operator_id` in `replicas`.
    pub(crate) fn find_replica_index(&self, operator_id: &OperatorId) -> Result<usize, BatchError> {
        let index = self.replicas.iter().position(|replica| replica.operator_id == *operator_id);
        index.ok_or(BatchError::NotHolder { operator_id: *operator_id, volume_id: self.id })
    }

    /// Counts the holders that are to be replaced.
    pub fn count_outgoing_holders(&self) -> usize {
        self.holders().iter().filter(|holder| holder.status != ReplicaStatus::Active).count()
    }

    /// Returns whether the volume lacks a replacement, or has one that stalled.
    pub(crate) fn needs_repairer(&self) -> bool {
        let working_repairers = self.repairers().iter().filter(|repairer| repairer.fault.is_none());
        working_repairers.count() < self.count_outgoing_holders()
    }

    /// Returns the length of the longest recorded copy, in chunks.
    pub(crate) fn longest_copy_length(&self) -> u64 {
        self.replicas.iter().map(|replica| replica.version.sealed_chunk_count).max().unwrap_or(0)
    }

    /// Returns whether holders may start new uploads to the volume.
    pub fn is_open(&self) -> bool {
        self.closed_height.is_none()
    }

    /// Returns whether the genesis document created the volume.
    pub fn is_founding(&self) -> bool {
        self.closed_height == Some(0)
    }

    /// Returns the block timestamp at which the volume is removed. A founding volume stays after its term. A shard goes
    /// with its last member. The result is also `None` until `min_removal_ms` has passed.
    pub(crate) fn find_removal_ms(&self, parameters: &Parameters) -> Option<u64> {
        let has_own_term = !self.is_founding() && !self.is_shard() || parameters.protocol_version() == 1;
        (has_own_term && self.min_removal_ms.is_none()).then_some(self.expires_at_ms)
    }

    /// Ranks the volume's repair, lowest first: at most one copy, then waiting receipts, the rest, and shards.
    pub fn get_repair_priority(&self) -> u8 {
        let good_copies = self.list_good_copies(self.saved_prefix.chunk_count);
        let live_count = good_copies.filter(|holder| holder.status != ReplicaStatus::Unresponsive).count();
        match (live_count, self.has_waiting_receipts()) {
            _ if self.is_shard() => 3,
            (0 | 1, _) => 0,
            (_, true) => 1,
            (_, false) => 2,
        }
    }

    /// Returns whether a block at `tick` may append a file of `size` bytes, given holders in good standing.
    ///
    /// A closed volume takes the uploads that were under way, for a limited time and up to a limited excess.
    pub fn can_append(&self, size: u64, tick: Tick, parameters: &Parameters) -> bool {
        let (rules, lifetime) = (parameters.rules(), parameters.compute_deal_lifetime(size));
        let grace_ticks =
            if parameters.is_bulk_file(size) { lifetime } else { lifetime.min(rules.closing_grace_ticks) };
        let excess_bytes = (self.prefix.chunk_count * CHUNK_BYTES).saturating_sub(parameters.volume_bytes);
        !self.is_truncated
            && (self.is_open() || self.prefix.deal_count == 0 || self.accumulator.leaf_count() > 0)
            && !self.is_founding()
            && !self.is_shard()
            && u64::from(self.prefix.deal_count) < 2 * parameters.volume_deal_limit
            && excess_bytes < rules.max_excess_bytes.max(size.saturating_mul(EXCESS_SIZE_FACTOR))
            && self.closed_tick.is_none_or(|closed_tick| tick <= closed_tick + grace_ticks)
    }

    /// Empties the accumulator, a tenth of an old volume's entry, if no block from `tick` on can append or release a deal.
    /// The volume then takes no deal under later parameters either.
    pub(crate) fn drop_final_accumulator(&mut self, tick: Tick, parameters: &Parameters) {
        if parameters.rules().drops_final_accumulators
            && !self.is_open()
            && !self.has_waiting_receipts()
            && !self.can_append(parameters.max_file_bytes, tick, parameters)
        {
            self.accumulator = Accumulator::default();
        }
    }

    /// Returns whether the volume has reached its limit on bytes or on deals.
    pub(crate) fn is_full(&self, parameters: &Parameters) -> bool {
        self.prefix.chunk_count * CHUNK_BYTES >= parameters.volume_bytes
            || u64::from(self.prefix.deal_count) >= parameters.volume_deal_limit
    }

    /// Returns the copies of the three holders, suspended ones included.
    pub fn holders(&self) -> &[Replica] {
        self.replicas.get(..REPLICA_COUNT).unwrap_or_default()
    }

    /// Returns the copies of the replacements.
    pub fn repairers(&self) -> &[Replica] {
        self.replicas.get(REPLICA_COUNT..).unwrap_or_default()
    }

    /// Returns the ids of the three holders.
    pub fn holder_ids(&self) -> [OperatorId; REPLICA_COUNT] {
        std::array::from_fn(|index| self.replicas[index].operator_id)
    }

    /// Lists every operator that may have the volume's bytes, holders in good standing first.
    pub fn list_source_ids(&self) -> Vec<OperatorId> {
        let mut replicas = Vec::from_iter(&self.replicas);
        replicas.sort_by_key(|replica| !replica.is_in_good_standing());
        let former_ids = self.former_holder_ids.iter().rev().filter(|id| self.find_recorded_version(id).is_none());
        replicas
            .iter()
            .map(|replica| &replica.operator_id)
            .chain(self.list_standby_source_ids())
            .chain(former_ids)
            .copied()
            .collect()
    }

    /// Finds the copy of a holder or a replacement.
    pub fn find_replica(&self, operator_id: &OperatorId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.operator_id == *operator_id)
    }

    /// Lists the holders in good standing whose attested copies cover the first `chunk_count` chunks.
    pub fn list_good_copies(&self, chunk_count: u64) -> impl Iterator<Item = &Replica> {
        self.holders()
            .iter()
            .filter(move |holder| holder.is_in_good_standing() && holder.attested_chunk_count() >= chunk_count)
    }

    /// Counts the holders in good standing whose copies cover every saved file.
    pub fn count_good_copies(&self) -> usize {
        self.list_good_copies(self.saved_prefix.chunk_count).count()
    }

    /// Returns whether some recorded deals are not saved yet.
    pub fn has_waiting_receipts(&self) -> bool {
        !self.appends.is_empty()
    }

    /// Returns whether the ledger expects `operator_id` to extend its copy to the volume's length.
    pub fn needs_sealing_by(&self, operator_id: &OperatorId) -> bool {
        self.find_replica(operator_id).is_some_and(|replica| {
            replica.version.sealed_chunk_count < self.prefix.chunk_count
                && replica.fault != Some(SuspensionReason::BadChunk)
        })
    }

    /// Returns whether a seal record may name `prefix`.
    pub fn has_prefix(&self, prefix: &VolumePrefix) -> bool {
        self.saved_prefix == *prefix || self.appends.iter().any(|append| append.prefix == *prefix)
    }
}
