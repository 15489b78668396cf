//! Tracks where each `Saved` outcome starts, which its proof does not state. That reveals a missing earlier proof.

use std::collections::BTreeMap;

use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::outcome::Outcome;
use zinvault_ledger::state::State;

/// The saved chunk count of each volume, as far as it is known after the block at `height`.
#[derive(Default)]
pub(super) struct SavedLengths {
    height: Height,
    /// A state after which no block was skipped.
    base: Option<State>,
    /// The lengths that have changed since `base`, or since the last skipped block.
    chunk_counts: BTreeMap<VolumeId, u64>,
}

impl SavedLengths {
    pub fn reset_to(&mut self, state: &State) {
        *self = Self { height: state.height(), base: Some(state.clone()), chunk_counts: BTreeMap::new() };
    }

    /// Returns the volume's saved length before each `Saved` among `outcomes`, or an upper bound if that is unknown.
    pub fn apply_block(&mut self, height: Height, outcomes: &[Outcome]) -> Vec<u64> {
        if height != self.height + 1 {
            *self = Self::default();
        }
        self.height = height;
        let saves = outcomes.iter().filter_map(|it| if let Outcome::Saved(saved) = it { Some(saved) } else { None });
        let previous_counts = saves.map(|saved| {
            let read_length =
                |base: &State| base.get_volume(saved.volume_id).map_or(0, |it| it.saved_prefix.chunk_count);
            (self.chunk_counts.insert(saved.volume_id, saved.saved_chunk_count))
                .or_else(|| self.base.as_ref().map(read_length))
                .unwrap_or(saved.saved_chunk_count)
        });
        previous_counts.collect()
    }
}
