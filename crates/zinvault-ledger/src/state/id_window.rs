//! A set of ids that expire.
//!
//! Each block adds immutable sorted segments, so states share all earlier ids. The segments of one tick are
//! merged when it ends, so their number does not depend on the block rate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use crate::codec::{COUNT_PREFIX_LENGTH, hash_value};
use crate::ids::Tick;

/// Gives 16 filter bits per id.
const IDS_PER_FILTER_WORD: usize = 4;

/// A hash, or an id that is one.
pub(crate) trait WindowId: Copy + Ord + Into<[u8; 32]> + BorshSerialize {}

impl<Id: Copy + Ord + Into<[u8; 32]> + BorshSerialize> WindowId for Id {}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[borsh(init = compute_derived_fields)]
struct Segment<Id: WindowId> {
    /// The last tick at which these ids are in the set.
    last_tick: Tick,
    sorted_ids: Vec<Id>,
    #[borsh(skip)]
    hash: Hash,
    /// A blocked Bloom filter, which answers most look-ups with one memory access.
    #[borsh(skip)]
    filter: Vec<u64>,
}

/// The filter word selector and the bits of one id. Ids are hashes, so their bytes serve directly.
fn split_filter_key(id: &impl WindowId) -> (usize, u64) {
    let bytes: [u8; 32] = (*id).into();
    let selector = u32::from_le_bytes(std::array::from_fn(|index| bytes[index]));
    (selector as usize, bytes[4..8].iter().fold(0, |mask, byte| mask | 1 << (byte % 64)))
}

impl<Id: WindowId> Segment<Id> {
    fn new(last_tick: Tick, mut ids: Vec<Id>) -> Arc<Self> {
        ids.sort();
        ids.shrink_to_fit();
        let mut segment = Self { last_tick, sorted_ids: ids, hash: Hash::ZERO, filter: Vec::new() };
        segment.compute_derived_fields();
        Arc::new(segment)
    }

    fn contains(&self, id: &Id, (selector, mask): (usize, u64)) -> bool {
        self.filter[selector & (self.filter.len() - 1)] & mask == mask && self.sorted_ids.binary_search(id).is_ok()
    }

    fn compute_derived_fields(&mut self) {
        self.hash = hash_value("deal-window-segment", self);
        let word_count = (self.sorted_ids.len() / IDS_PER_FILTER_WORD).next_power_of_two();
        self.filter = vec![0; word_count];
        for (selector, mask) in self.sorted_ids.iter().map(split_filter_key) {
            self.filter[selector & (word_count - 1)] |= mask;
        }
    }
}

/// See the module documentation.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdWindow<Id: WindowId> {
    segments: Arc<Vec<Arc<Segment<Id>>>>,
}

impl<Id: WindowId> IdWindow<Id> {
    pub(crate) fn contains(&self, id: &Id) -> bool {
        let filter_key = split_filter_key(id);
        self.segments.iter().any(|segment| segment.contains(id, filter_key))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub(crate) fn remove_ids(&mut self, ids: &BTreeSet<Id>) {
        for segment in Arc::make_mut(&mut self.segments) {
            if ids.iter().any(|id| segment.contains(id, split_filter_key(id))) {
                let remaining_ids = segment.sorted_ids.iter().filter(|id| !ids.contains(id));
                *segment = Segment::new(segment.last_tick, remaining_ids.copied().collect());
            }
        }
    }

    /// Drops the ids whose last tick is below `min_tick`, and adds `new_ids` with their last ticks.
    pub(crate) fn advance(&mut self, min_tick: Tick, new_ids: BTreeMap<Id, Tick>) {
        let mut ids_by_last_tick = BTreeMap::<Tick, Vec<Id>>::new();
        for (id, last_tick) in new_ids {
            ids_by_last_tick.entry(last_tick).or_default().push(id);
        }
        let segments = Arc::make_mut(&mut self.segments);
        segments.retain(|segment| segment.last_tick >= min_tick);
        segments.extend(ids_by_last_tick.into_iter().map(|(last_tick, ids)| Segment::new(last_tick, ids)));
    }

    /// Merges the segments that have the same last tick.
    pub(crate) fn merge_segments(&mut self) {
        Arc::make_mut(&mut self.segments).sort_by_key(|segment| segment.last_tick);
        let merge_run = |run: &[Arc<Segment<Id>>]| match run {
            [segment] => segment.clone(),
            _ => Segment::new(run[0].last_tick, run.iter().flat_map(|segment| &segment.sorted_ids).copied().collect()),
        };
        let runs = self.segments.chunk_by(|left, right| left.last_tick == right.last_tick);
        self.segments = Arc::new(runs.map(merge_run).collect());
    }

    /// Computes the length of the Borsh encoding without visiting the ids.
    pub(crate) fn compute_encoded_length(&self) -> u64 {
        let lengths = self.segments.iter().map(|it| size_of_val(&it.last_tick) + size_of_val(it.sorted_ids.as_slice()));
        COUNT_PREFIX_LENGTH + lengths.map(|length| COUNT_PREFIX_LENGTH + length as u64).sum::<u64>()
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        hash_value("deal-window", &self.segments.iter().map(|segment| segment.hash).collect::<Vec<_>>())
    }
}
