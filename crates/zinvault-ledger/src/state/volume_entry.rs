//! How the state holds a volume in memory: decoded while it is in use, and otherwise as its compressed encoding.
//!
//! The form is local to a node. It affects no hash, encoding or rule. See `journal/decisions/aged-archive.md`.

use std::borrow::Cow;
use std::io::{self, Read, Write};
use std::sync::OnceLock;

use super::State;
use super::index::IndexBuilder;
use super::merkle_map::MerkleMap;
use crate::ids::{OperatorId, REPLICA_COUNT, VolumeId};
use crate::layout::Layout;
use crate::parallel::map_in_parallel;
use crate::parity::PendingGroup;
use crate::version::{PROTOCOL_VERSION, ProtocolVersion};
use crate::volume::{Replica, Volume};

/// Each block examines this fraction of the volume ids, so a volume is packed at most this many blocks after its last use.
const PACKING_PERIOD_BLOCKS: u32 = 1_024;
/// Above half a million ids, the period grows instead of the work of a block.
const MAX_EXAMINED_VOLUMES_PER_BLOCK: u32 = 512;
const PREFETCH_BATCH_LENGTH: usize = 256;
const VOLUME_BATCH_LENGTH: usize = 512;

/// What the passes over parity groups and over the whole archive read of a volume. It is never packed.
#[derive(Debug, Clone, Copy)]
pub(crate) struct VolumeSummary {
    pub(crate) id: VolumeId,
    pub(crate) deal_count: u32,
    pub(crate) is_shard: bool,
    pub(crate) coverage_group_id: Option<VolumeId>,
    /// The group whose shards are being sealed over the volume.
    pub(crate) sealing_group_id: Option<VolumeId>,
    pub(crate) has_all_good_copies: bool,
    pub(crate) has_holder_in_good_standing: bool,
    /// Whether it has neither a good copy nor a protecting standby.
    pub(crate) is_lost: bool,
    /// The union of [`get_operator_bit`] over the holders.
    pub(crate) holder_mask: u64,
    /// The same over the holders and their replacements.
    pub(crate) replica_mask: u64,
}

/// Maps an operator to one bit of a mask. A mask without that bit does not contain the operator.
pub(crate) fn get_operator_bit(operator_id: &OperatorId) -> u64 {
    1 << (operator_id.0[0] % 64)
}

impl VolumeSummary {
    fn new(volume: &Volume) -> Self {
        let build_mask =
            |replicas: &[Replica]| replicas.iter().fold(0, |mask, it| mask | get_operator_bit(&it.operator_id));
        let good_count = volume.count_good_copies();
        Self {
            id: volume.id,
            deal_count: volume.prefix.deal_count,
            is_shard: volume.is_shard(),
            coverage_group_id: volume.parity.coverage.map(|coverage| coverage.group_id),
            sealing_group_id: match volume.parity.pending_group {
                Some(PendingGroup::Sealing { group_id }) => Some(group_id),
                _ => None,
            },
            has_all_good_copies: good_count == REPLICA_COUNT,
            has_holder_in_good_standing: volume.holders().iter().any(Replica::is_in_good_standing),
            is_lost: good_count == 0 && volume.list_protecting_standbys().next().is_none(),
            holder_mask: build_mask(volume.holders()),
            replica_mask: build_mask(&volume.replicas),
        }
    }

    /// Returns whether the volume is a member that the group `group_id` covers or is about to cover.
    pub(crate) fn uses_group(&self, group_id: VolumeId) -> bool {
        !self.is_shard && [self.coverage_group_id, self.sealing_group_id].contains(&Some(group_id))
    }
}

/// A value of the state's map of volumes. It has `packed`, `decoded` or both.
#[derive(Clone)]
pub(super) struct VolumeEntry {
    pub(super) summary: VolumeSummary,
    /// The encoding in the current version, compressed with LZ4.
    packed: Option<Box<[u8]>>,
    decoded: OnceLock<Box<Volume>>,
}

/// An open volume, or one with unsaved deals, changes in nearly every block.
fn is_packable(volume: &Volume) -> bool {
    !volume.is_open() && !volume.has_waiting_receipts()
}

impl VolumeEntry {
    pub(super) fn new(volume: Volume) -> Self {
        Self { summary: VolumeSummary::new(&volume), packed: None, decoded: Box::new(volume).into() }
    }

    /// Reads a map of volumes, and packs the idle ones.
    pub(super) fn read_map(version: ProtocolVersion, reader: &mut impl Read) -> io::Result<MerkleMap<VolumeId, Self>> {
        MerkleMap::read_in_parallel(version, reader, VOLUME_BATCH_LENGTH, Self::pack_if_idle)
    }

    fn pack_if_idle(volume: &Volume) -> Self {
        if is_packable(volume) { Self::pack(volume) } else { Self::new(volume.clone()) }
    }

    #[expect(clippy::expect_used, reason = "no collection has over u32::MAX items")]
    fn pack(volume: &Volume) -> Self {
        let mut bytes = Vec::with_capacity(4_096);
        volume.write_layout(PROTOCOL_VERSION, &mut bytes).expect("no collection of a volume exceeds u32::MAX items");
        // The copy has the exact length. Shrinking the larger buffer would leave a hole in the heap.
        let packed = lz4_flex::block::compress_prepend_size(&bytes).as_slice().into();
        Self { summary: VolumeSummary::new(volume), packed: Some(packed), decoded: OnceLock::new() }
    }

    #[expect(clippy::expect_used, reason = "only `pack` writes these bytes")]
    fn decompress(&self) -> Option<Vec<u8>> {
        Some(lz4_flex::block::decompress_size_prepended(self.packed.as_ref()?).expect("`pack` wrote these bytes"))
    }

    #[expect(clippy::expect_used, reason = "only `pack` writes these bytes")]
    fn unpack(&self) -> Volume {
        let bytes = self.decompress().expect("an entry that is not decoded is packed");
        Volume::read_layout(PROTOCOL_VERSION, &mut &bytes[..]).expect("`pack` wrote these bytes")
    }

    /// Returns the volume, which stays decoded until the entry is packed again.
    pub(super) fn get_volume(&self) -> &Volume {
        self.decoded.get_or_init(|| Box::new(self.unpack()))
    }

    /// Returns the volume without keeping it decoded.
    pub(super) fn peek_volume(&self) -> Cow<'_, Volume> {
        self.decoded.get().map_or_else(|| Cow::Owned(self.unpack()), |volume| Cow::Borrowed(&**volume))
    }

    /// The caller must change no field on which the summary depends.
    #[expect(clippy::expect_used, reason = "the entry is decoded first")]
    pub(super) fn get_volume_mut(&mut self) -> &mut Volume {
        self.get_volume();
        self.packed = None;
        self.decoded.get_mut().expect("`get_volume` has decoded the entry")
    }
}

impl Layout for VolumeEntry {
    fn write_layout(&self, version: ProtocolVersion, writer: &mut impl Write) -> io::Result<()> {
        match self.decompress().filter(|_| version == PROTOCOL_VERSION) {
            Some(bytes) => writer.write_all(&bytes),
            None => self.peek_volume().write_layout(version, writer),
        }
    }

    fn read_layout(version: ProtocolVersion, reader: &mut impl Read) -> io::Result<Self> {
        Volume::read_layout(version, reader).map(|volume| Self::pack_if_idle(&volume))
    }
}

impl State {
    pub(crate) fn get_volume_summary(&self, volume_id: VolumeId) -> Option<&VolumeSummary> {
        Some(&self.volumes.get(volume_id)?.summary)
    }

    /// Does [`Self::get_volume`] for a volume that is unlikely to be read again soon, and that therefore stays packed.
    pub fn peek_volume(&self, volume_id: VolumeId) -> Option<Cow<'_, Volume>> {
        Some(self.volumes.get(volume_id)?.peek_volume())
    }

    /// Returns the number of deals of a volume with clients' files, without decoding it.
    pub fn get_client_deal_count(&self, volume_id: VolumeId) -> Option<u32> {
        self.get_volume_summary(volume_id).filter(|summary| !summary.is_shard).map(|summary| summary.deal_count)
    }

    /// Lists [`Self::get_client_deal_count`] of all volumes that have one.
    pub fn list_client_deal_counts(&self) -> impl Iterator<Item = (VolumeId, u32)> {
        let summaries = self.volumes.values().map(|entry| &entry.summary);
        summaries.filter(|summary| !summary.is_shard).map(|summary| (summary.id, summary.deal_count))
    }

    /// Decodes the volumes that a block is about to change, on several threads if they are many.
    pub(crate) fn prefetch_volumes(&self, volume_ids: impl Iterator<Item = VolumeId>) {
        map_in_parallel(volume_ids, PREFETCH_BATCH_LENGTH, |&volume_id| self.get_volume(volume_id), |_| {});
    }

    /// Rebuilds the index, which depends on the parameters.
    pub(crate) fn rebuild_index(&mut self) {
        self.index = Default::default();
        let mut builder = IndexBuilder::default();
        let add_volume = |volume: &Cow<'_, Volume>| builder.add_volume(volume, &self.globals.parameters);
        map_in_parallel(self.volumes.values(), VOLUME_BATCH_LENGTH, |entry| entry.peek_volume(), add_volume);
        self.index = builder.build_index();
    }

    /// Packs the decoded volumes among those whose turn it is at the tip's height. The cached hashes stay.
    pub(crate) fn pack_idle_volumes(&mut self) {
        let id_count = u64::from(self.next_volume_id());
        let step = self.next_volume_id().div_ceil(PACKING_PERIOD_BLOCKS).min(MAX_EXAMINED_VOLUMES_PER_BLOCK);
        for offset in 0..u64::from(step) {
            let volume_id = (self.height().wrapping_mul(step.into()).wrapping_add(offset) % id_count) as VolumeId;
            let Some(entry) = self.volumes.get(volume_id) else { continue };
            let Some(volume) = entry.decoded.get().filter(|volume| is_packable(volume)) else { continue };
            let packed_entry = match &entry.packed {
                Some(packed) => VolumeEntry { packed: Some(packed.clone()), decoded: OnceLock::new(), ..*entry },
                None => VolumeEntry::pack(volume),
            };
            self.volumes.replace_with_equivalent(volume_id, packed_entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parameters::Parameters;
    use crate::test_utils::{build_aged_state, build_genesis};

    #[test]
    fn packing_changes_no_volume_root_or_snapshot_and_reports_no_change() {
        let original = build_aged_state(&build_genesis(Parameters::production(), 30, 1), 2 * VOLUME_BATCH_LENGTH);
        let (root, mut state) = (original.compute_root(), original.clone());
        for height in 0..PACKING_PERIOD_BLOCKS.into() {
            state.globals.height = height;
            state.pack_idle_volumes();
        }
        state.globals.height = original.height();
        state.rebuild_index();
        state.visit_changed_volumes(&original, |volume| panic!("volume {} is reported as changed", volume.id));
        assert_eq!(state.encode_snapshot(), original.encode_snapshot());
        let decoded_count = state.volumes.values().filter(|entry| entry.decoded.get().is_some()).count();
        assert_eq!(decoded_count, original.list_volumes().filter(|volume| !is_packable(volume)).count());

        state.volumes.clear_hashes();
        assert_eq!(state.compute_root(), root);
        assert!(state.list_volumes().eq(original.list_volumes()));
    }
}
