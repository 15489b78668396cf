//! What the ledger remembers, for a limited time, of the deals and roots that no volume lists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zinvault_seal::Hash;

use super::id_window::IdWindow;
use crate::codec::{COUNT_PREFIX_LENGTH, hash_value};
use crate::ids::{DealId, Tick};

/// A released deal whose time was disputed is listed under this time too.
pub(crate) const DISPUTED_TIME_MS: u64 = u64::MAX;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecentIds {
    /// The recorded deals, which must not be recorded again. Version 1 has nothing else.
    pub(crate) deals: IdWindow<DealId>,
    /// The released deals, by the time that they keep.
    released_deals: Arc<BTreeMap<u64, IdWindow<DealId>>>,
    /// The versions of copies that have left the ledger, and are still open to a fraud proof.
    pub(crate) replaced_versions: IdWindow<Hash>,
}

/// One block's changes to [`RecentIds`]. Each tick is the last at which an id is remembered.
#[derive(Default)]
pub(crate) struct NewIds {
    pub(crate) deals: BTreeMap<DealId, Tick>,
    pub(crate) released_deals: BTreeMap<u64, BTreeMap<DealId, Tick>>,
    pub(crate) replaced_versions: BTreeMap<Hash, Tick>,
}

impl From<IdWindow<DealId>> for RecentIds {
    fn from(deals: IdWindow<DealId>) -> Self {
        Self { deals, ..Self::default() }
    }
}

impl RecentIds {
    /// Finds the earliest time at which a deal that has since been released was recorded.
    pub(crate) fn find_first_recorded_ms(&self, deal_id: &DealId) -> Option<u64> {
        self.released_deals.iter().find(|(_, window)| window.contains(deal_id)).map(|(time_ms, _)| *time_ms)
    }

    pub(crate) fn has_disputed_time(&self, deal_id: &DealId) -> bool {
        self.released_deals.get(&DISPUTED_TIME_MS).is_some_and(|window| window.contains(deal_id))
    }

    /// Drops the ids whose last tick is below `min_tick`, and applies `new`.
    pub(crate) fn advance(&mut self, min_tick: Tick, new: NewIds) {
        self.deals.advance(min_tick, new.deals);
        self.replaced_versions.advance(min_tick, new.replaced_versions);
        self.deals.remove_ids(&BTreeSet::from_iter(new.released_deals.values().flat_map(BTreeMap::keys).copied()));
        for (time_ms, ids) in new.released_deals {
            Arc::make_mut(&mut self.released_deals).entry(time_ms).or_default().advance(min_tick, ids);
        }
    }

    /// Bounds the number of segments that a look-up visits. It runs once per tick.
    pub(crate) fn compact(&mut self, min_tick: Tick) {
        self.deals.merge_segments();
        self.replaced_versions.merge_segments();
        Arc::make_mut(&mut self.released_deals).retain(|_, window| {
            window.advance(min_tick, BTreeMap::new());
            !window.is_empty()
        });
    }

    /// Computes the length of the Borsh encoding without visiting the ids.
    pub(crate) fn compute_encoded_length(&self) -> u64 {
        let Self { deals, released_deals, replaced_versions } = self;
        let released_lengths =
            released_deals.values().map(|ids| size_of::<u64>() as u64 + ids.compute_encoded_length());
        let released_length = COUNT_PREFIX_LENGTH + released_lengths.sum::<u64>();
        deals.compute_encoded_length() + released_length + replaced_versions.compute_encoded_length()
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let released = Vec::from_iter(self.released_deals.iter().map(|(time_ms, ids)| (time_ms, ids.compute_hash())));
        hash_value("recent-ids", &(self.deals.compute_hash(), released, self.replaced_versions.compute_hash()))
    }
}
