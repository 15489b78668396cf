//! Parity groups: two or three Reed-Solomon shards over several closed volumes, each shard a volume of its own.
//!
//! See `docs/protocol/parity.md`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::deal::{DealEntry, VolumePrefix};
use crate::ids::{AccountId, CHUNK_BYTES, FileId, OperatorId, REPLICA_COUNT, Tick, VolumeId};
use crate::parameters::Parameters;
use crate::saved::SavedProof;
use crate::state::{State, VolumeSummary, get_operator_bit};
use crate::transition::seals::compute_sealing_ms;
use crate::volume::Volume;

/// The shards of a group in a small network. As many of a group's volumes may lose all their copies as it has shards.
pub const MIN_SHARD_COUNT: usize = 2;
/// The shards of a group in a large network.
pub const MAX_SHARD_COUNT: usize = 3;
/// The most signers that are replaced in one group. Without a limit, a coalition could outlast all honest ones.
pub const MAX_SIGNER_REPLACEMENTS: u8 = 3;
/// The account in a shard's deal entry. It has no key.
pub const SHARD_ACCOUNT_ID: AccountId = AccountId::ZERO;
/// The length of an encoded [`DealEntry`].
pub const ENTRY_BYTES: u64 = 148;
/// The bytes of [`Region::Outboards`] for each chunk. The outboard of a file of several segments is shorter.
pub const OUTBOARD_BYTES_PER_CHUNK: u64 = 5;
/// A signer must fetch and encode at this multiple of `min_sealing_rate`.
const ENCODING_RATE_FACTOR: u64 = 16;
/// The members' terms end within this fraction of `retention_ms`.
const EXPIRY_CLASS_DIVISOR: u64 = 16;
/// The number of size classes between a size and its double.
pub(crate) const SIZE_CLASSES_PER_DOUBLING: u32 = 4;

/// One part of the input of the code. Each is padded with zeros to the longest member's. A shard has them in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Region {
    /// Each file's plaintext, from its first chunk on.
    Content,
    /// The outboard of each file of several segments, from [`OUTBOARD_BYTES_PER_CHUNK`] times its first chunk on.
    Outboards,
    /// The deal entries.
    Entries,
}

impl Region {
    pub const ALL: [Self; 3] = [Self::Content, Self::Outboards, Self::Entries];

    /// Computes the region's length in the shards over `members`, which is a whole number of chunks.
    pub fn compute_length(self, members: &[GroupMember]) -> u64 {
        let lengths = members.iter().map(|GroupMember { prefix, .. }| match self {
            Self::Content => prefix.chunk_count * CHUNK_BYTES,
            Self::Outboards => prefix.chunk_count * OUTBOARD_BYTES_PER_CHUNK,
            Self::Entries => u64::from(prefix.deal_count) * ENTRY_BYTES,
        });
        lengths.max().unwrap_or(0).next_multiple_of(CHUNK_BYTES)
    }

    /// Computes the region's offset in the shards over `members`.
    pub fn compute_offset(self, members: &[GroupMember]) -> u64 {
        Self::ALL.iter().take_while(|region| **region != self).map(|region| region.compute_length(members)).sum()
    }
}

/// Computes the size of each shard over `members`.
pub fn compute_shard_size(members: &[GroupMember]) -> u64 {
    Region::ALL.iter().map(|region| region.compute_length(members)).sum()
}

impl Parameters {
    /// Counts the members of a full group with `shard_count` shards. 16 + 2 and 24 + 3 take the same space.
    pub(crate) fn count_group_members(&self, shard_count: usize) -> u64 {
        (self.parity_group_size * shard_count as u64).div_ceil(MIN_SHARD_COUNT as u64)
    }

    /// Returns whether `shard_count` shards over `chunk_count` chunks, of which the longest member has `max_chunk_count`,
    /// protect at least three quarters of what a full group does. By default that stores at most 3.5 bytes for each byte.
    pub(crate) fn is_efficient_group(&self, shard_count: usize, chunk_count: u64, max_chunk_count: u64) -> bool {
        4 * chunk_count >= 3 * self.count_group_members(shard_count) * max_chunk_count
    }
}

/// Returns the chunks of all `members`, and those of the longest.
pub(crate) fn measure_members(members: &[GroupMember]) -> (u64, u64) {
    let chunk_counts = members.iter().map(|member| member.prefix.chunk_count);
    (chunk_counts.clone().sum(), chunk_counts.max().unwrap_or(0))
}

/// The saved content of one volume that a group encodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupMember {
    pub volume_id: VolumeId,
    pub prefix: VolumePrefix,
}

/// The hashes of one shard's bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardDigest {
    pub file_id: FileId,
    pub sha256: Hash,
}

/// What a signer states of a group: one digest for each shard.
pub type ShardDigests = Vec<ShardDigest>;

/// An operator that computes a group's shards, and then holds one of them.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardSigner {
    pub operator_id: OperatorId,
    pub digests: Option<ShardDigests>,
}

/// A group whose signers have not agreed on its shards yet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FormingGroup {
    /// Covers `first_sequence` and `members`, so that no signature applies to another fork's group.
    pub hash: Hash,
    /// The `sequence` of the first shard's deal. It gives equal shards distinct sealing keys.
    pub first_sequence: u32,
    pub members: Vec<GroupMember>,
    /// The first three hold the first shard.
    #[borsh(serialize_with = "write_version4_signers", deserialize_with = "read_version4_signers")]
    pub signers: Vec<ShardSigner>,
    /// The ledger time by which all must have signed.
    pub deadline_ms: u64,
    pub replacement_count: u8,
}

/// The signers in the encoding of version 4, which has two shards. Version 5 appends the whole list.
type Version4Signers = [(OperatorId, Option<[ShardDigest; MIN_SHARD_COUNT]>); MIN_SHARD_COUNT * REPLICA_COUNT];

fn write_version4_signers(signers: &[ShardSigner], writer: &mut impl std::io::Write) -> std::io::Result<()> {
    let convert_signer =
        |it: &ShardSigner| (it.operator_id, it.digests.as_ref().and_then(|it| it.first_chunk().copied()));
    let signers: Version4Signers =
        std::array::from_fn(|index| signers.get(index).map(convert_signer).unwrap_or_default());
    signers.serialize(writer)
}

fn read_version4_signers(reader: &mut impl std::io::Read) -> std::io::Result<Vec<ShardSigner>> {
    let signers = Version4Signers::deserialize_reader(reader)?;
    Ok(signers.map(|(operator_id, digests)| ShardSigner { operator_id, digests: digests.map(Vec::from) }).into())
}

impl FormingGroup {
    /// Counts the shards that the group will have.
    pub fn count_shards(&self) -> usize {
        self.signers.len() / REPLICA_COUNT
    }

    /// Finds the index of `operator_id` in `signers`.
    pub fn find_signer_index(&self, operator_id: &OperatorId) -> Option<usize> {
        self.signers.iter().position(|signer| signer.operator_id == *operator_id)
    }

    /// Computes the time that a signer has.
    pub fn compute_timeout_ms(&self, parameters: &Parameters) -> u64 {
        let input_bytes = self.members.iter().map(|member| member.prefix.chunk_count * CHUNK_BYTES).sum();
        2 * parameters.deadline_ms + compute_sealing_ms(input_bytes, ENCODING_RATE_FACTOR * parameters.min_sealing_rate)
    }
}

/// The part of the state that belongs to no volume yet.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FormingGroups {
    /// An operator is a signer of at most one.
    pub(crate) groups: Vec<FormingGroup>,
    pub(crate) next_sequence: u32,
}

/// What makes a volume a shard.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// The volume id of the group's first shard. The others have the next ids.
    pub group_id: VolumeId,
    pub members: Vec<GroupMember>,
    /// The volume's only deal.
    pub entry: DealEntry,
}

/// The last group whose shards were sealed over a volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coverage {
    pub group_id: VolumeId,
    pub deal_count: u32,
    /// Set once the group has lost a shard or as many members as it has shards, or has two more volumes with these holders.
    /// It may still decode.
    pub has_lapsed: bool,
}

/// How far a volume's next group is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PendingGroup {
    Forming,
    Sealing { group_id: VolumeId },
}

/// A volume's part in parity groups.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VolumeParity {
    pub shard: Option<Arc<Shard>>,
    pub coverage: Option<Coverage>,
    pub pending_group: Option<PendingGroup>,
    /// The volume joins no group before this tick.
    pub ready_tick: Tick,
    /// The groups in a row that were abandoned.
    pub failure_count: u8,
    /// Yields a receipt for every saved file, also after the holders' own proofs are gone.
    pub last_saved: Option<Arc<SavedProof>>,
}

/// A volume that waits for a group, or the first shard of a short group that waits to be merged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GroupRequest {
    /// By expiry, and then by size, largest first.
    pub(crate) class: (u64, u64),
    pub(crate) ready_tick: Tick,
    pub(crate) volume_id: VolumeId,
}

/// Returns the ticks for which a closed volume waits for the uploads that were under way.
pub(crate) fn get_settling_ticks(parameters: &Parameters) -> u64 {
    parameters.to_ticks(parameters.deadline_ms / 2)
}

impl Volume {
    /// Returns whether the volume holds parity instead of clients' files.
    pub fn is_shard(&self) -> bool {
        self.parity.shard.is_some()
    }

    /// Returns whether a sound group with sealed shards covers every deal of the volume.
    pub fn is_protected_by_parity(&self) -> bool {
        self.parity.coverage.is_some_and(|it| !it.has_lapsed && it.deal_count == self.prefix.deal_count)
    }

    /// Returns whether no holder is known to have the volume, so that repairs decode it from its group.
    pub fn needs_decoding(&self) -> bool {
        self.parity.coverage.is_some() && !self.has_live_source()
    }

    /// Returns whether a replacement can fetch or decode the volume, so that its deadline runs. Every node has
    /// the founding file.
    pub fn has_repair_source(&self) -> bool {
        self.is_founding() || self.parity.coverage.is_some() || self.has_live_source()
    }

    /// Lists the groups whose soundness depends on the volume.
    pub fn list_group_ids(&self) -> impl Iterator<Item = VolumeId> + use<> {
        let pending_id = match self.parity.pending_group {
            Some(PendingGroup::Sealing { group_id }) => Some(group_id),
            _ => None,
        };
        let own_id = self.parity.shard.as_ref().map(|shard| shard.group_id);
        [own_id, self.parity.coverage.map(|coverage| coverage.group_id), pending_id].into_iter().flatten()
    }

    /// Counts the shards of `group_id`, which is one of [`Self::list_group_ids`].
    pub fn count_group_shards(&self, group_id: VolumeId) -> usize {
        if self.wide_group_ids.contains(&group_id) { MAX_SHARD_COUNT } else { MIN_SHARD_COUNT }
    }

    /// Notes the number of shards of a group that [`Self::list_group_ids`] now lists, and forgets the former groups.
    pub(crate) fn set_group_shard_count(&mut self, group_id: VolumeId, shard_count: usize) {
        let is_wide = |id: &VolumeId| {
            if *id == group_id { shard_count == MAX_SHARD_COUNT } else { self.wide_group_ids.contains(id) }
        };
        self.wide_group_ids = self.list_group_ids().filter(is_wide).collect();
    }

    pub(crate) fn get_sorted_holder_ids(&self) -> [OperatorId; REPLICA_COUNT] {
        let mut holder_ids = self.holder_ids();
        holder_ids.sort_unstable();
        holder_ids
    }

    pub(crate) fn find_group_request(&self, parameters: &Parameters) -> Option<GroupRequest> {
        let chunk_count = match &self.parity.shard {
            Some(shard) => {
                let (chunk_count, max_chunk_count) = measure_members(&shard.members);
                let is_short = !parameters.is_efficient_group(
                    self.count_group_shards(shard.group_id),
                    chunk_count - self.departed_chunk_count,
                    max_chunk_count,
                );
                (is_short && shard.group_id == self.id).then_some(max_chunk_count)?
            }
            None => {
                let is_saved = self.prefix.deal_count > 0 && !self.has_waiting_receipts();
                let has_group = self.is_protected_by_parity() || self.parity.pending_group.is_some();
                (is_saved && !has_group && !self.is_founding()).then_some(self.prefix.chunk_count)?
            }
        };
        let closed_tick = self.closed_tick?;
        let size_class = u128::from(chunk_count).saturating_pow(SIZE_CLASSES_PER_DOUBLING).leading_zeros();
        let expiry_class = self.expires_at_ms / parameters.retention_ms.div_ceil(EXPIRY_CLASS_DIVISOR);
        Some(GroupRequest {
            class: (expiry_class, size_class.into()),
            ready_tick: self.parity.ready_tick.max(closed_tick + get_settling_ticks(parameters)),
            volume_id: self.id,
        })
    }
}

impl State {
    /// Returns the groups whose signers have not agreed yet.
    pub fn forming_groups(&self) -> &[FormingGroup] {
        &self.globals.forming_groups.groups
    }

    /// Finds the members of the recorded group `group_id`, in the order of the code.
    pub fn find_group_members(&self, group_id: VolumeId) -> Option<&[GroupMember]> {
        Some(&self.get_volume(group_id)?.parity.shard.as_ref()?.members)
    }

    /// Lists the ids of the shards of the recorded group `group_id`.
    pub fn list_group_shard_ids(&self, group_id: VolumeId) -> std::ops::Range<VolumeId> {
        let shard_count = self.get_volume(group_id).map_or(0, |shard| shard.count_group_shards(group_id));
        group_id..group_id + shard_count as VolumeId
    }

    /// Lists the prefixes of the volume that its current and its pending group encode.
    pub(crate) fn list_group_prefixes(&self, volume_id: VolumeId) -> Vec<VolumePrefix> {
        let Some(volume) = self.get_volume(volume_id).filter(|volume| !volume.is_open()) else { return Vec::new() };
        let recorded_members = volume.list_group_ids().filter_map(|group_id| self.find_group_members(group_id));
        let members = recorded_members.flatten().chain(self.forming_groups().iter().flat_map(|group| &group.members));
        members.filter(|member| member.volume_id == volume_id).map(|member| member.prefix).collect()
    }

    /// Lists the members and then the shards of the recorded group `group_id`.
    pub fn list_group_volumes(&self, group_id: VolumeId) -> impl Iterator<Item = &Volume> {
        self.list_group_volume_ids(group_id).filter_map(|volume_id| self.get_volume(volume_id))
    }

    /// Does [`Self::list_group_volumes`] without decoding them.
    pub(crate) fn list_group_summaries(&self, group_id: VolumeId) -> impl Iterator<Item = &VolumeSummary> {
        self.list_group_volume_ids(group_id).filter_map(|volume_id| self.get_volume_summary(volume_id))
    }

    pub(crate) fn list_group_volume_ids(&self, group_id: VolumeId) -> impl Iterator<Item = VolumeId> {
        self.find_group_members(group_id).into_iter().flat_map(move |members| {
            members.iter().map(|member| member.volume_id).chain(self.list_group_shard_ids(group_id))
        })
    }

    /// Returns whether all saved files of `volume` can be decoded from the other volumes that `is_readable` accepts.
    pub fn can_decode(&self, volume: &Volume, is_readable: impl Fn(&Volume) -> bool) -> bool {
        let coverage = volume.parity.coverage.filter(|it| it.deal_count == volume.saved_prefix.deal_count);
        coverage.is_some_and(|Coverage { group_id, .. }| {
            let inputs = self.list_group_volumes(group_id).filter(|other| other.id != volume.id && is_readable(other));
            self.find_group_members(group_id).is_some_and(|members| inputs.count() >= members.len())
        })
    }

    /// Lists the operators that, beside the two `staying_ids`, would give three volumes of a group the holders of `volume`.
    pub(crate) fn list_repeating_operators(&self, volume: &Volume, staying_ids: &[OperatorId]) -> Vec<OperatorId> {
        if staying_ids.len() < REPLICA_COUNT - 1 {
            return Vec::new();
        }
        let mask = staying_ids.iter().fold(0, |mask, operator_id| mask | get_operator_bit(operator_id));
        let mut repeating_ids = Vec::new();
        for group_id in volume.list_group_ids() {
            let suspects = self.list_group_summaries(group_id).filter(|it| it.replica_mask & mask == mask);
            let others = suspects.filter(|it| it.id != volume.id).filter_map(|it| self.get_volume(it.id));
            let others = others.filter(|other| staying_ids.iter().all(|id| other.find_replica(id).is_some()));
            let mut operator_ids = Vec::from_iter(others.flat_map(|it| &it.replicas).map(|it| it.operator_id));
            operator_ids.sort_unstable();
            let runs = operator_ids.chunk_by(PartialEq::eq);
            repeating_ids.extend(runs.filter(|run| run.len() >= MIN_SHARD_COUNT).map(|run| run[0]));
        }
        repeating_ids
    }

    /// Version 4's estimate of [`Self::list_repeating_operators`], which also counts the triples of outgoing holders.
    pub(crate) fn list_correlated_operators(&self, volume: &Volume) -> Vec<OperatorId> {
        let mut operator_ids = Vec::new();
        let may_be_correlated = |other: &&VolumeSummary| {
            let shared =
                volume.replicas.iter().filter(|it| other.replica_mask & get_operator_bit(&it.operator_id) != 0);
            shared.count() >= REPLICA_COUNT - 1
        };
        let summaries = volume.list_group_ids().flat_map(|group_id| self.list_group_summaries(group_id));
        for other in summaries.filter(may_be_correlated).filter_map(|other| self.get_volume(other.id)) {
            let other_ids = other.replicas.iter().map(|replica| replica.operator_id);
            if other_ids.clone().filter(|id| volume.find_replica(id).is_some()).count() >= REPLICA_COUNT - 1 {
                operator_ids.extend(other_ids);
            }
        }
        operator_ids.sort_unstable();
        operator_ids.chunk_by(PartialEq::eq).filter(|run| run.len() >= MIN_SHARD_COUNT).map(|run| run[0]).collect()
    }
}
