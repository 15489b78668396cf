//! Copies index entries between nodes, for volumes none of whose holders can supply the deal entries.
//!
//! Index entries cannot be verified against the ledger, so two operators must give the same ones.

use std::collections::{BTreeMap, BTreeSet};

use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::state::State;
use zinvault_store::index::{FileIndex, FileKey, IndexEntry};

use super::messages::{PeerRequest, ShardRequest};
use super::peer_protocol;
use crate::NodeContext;

/// The number of entries, of all volumes, that one request is meant to make a peer scan.
pub(super) const SHARD_ENTRY_COUNT: u64 = 1 << 17;
/// A peer refuses larger shards. Its index may be larger than the state suggests, since it keeps expired deals.
const MAX_SHARD_ENTRY_COUNT: u64 = 16 * SHARD_ENTRY_COUNT;
/// The most volumes and, unless the first volume has more, deals that one pass over a peer's index collects.
const MAX_PASS_VOLUME_COUNT: usize = 4096;
const MAX_PASS_DEAL_COUNT: u64 = 1 << 20;

/// The keys of each volume's deals, in order of deal index.
pub(super) type VolumeKeys = BTreeMap<VolumeId, Vec<FileKey>>;

/// Returns the requested entries, or `None` to refuse the request.
///
/// Catalog entries have no index entry. So one with [`FileKey::NONE`] states how many of a volume's first leaves the
/// index covers. It holds the complement of that count, which earlier releases ignore as out of range.
pub(super) fn scan_shard(index: &FileIndex, request: ShardRequest) -> Option<Vec<IndexEntry>> {
    let ShardRequest { volume_ids, shard_index, shard_count } = request;
    if shard_index >= shard_count || index.count_entries() / u64::from(shard_count) > MAX_SHARD_ENTRY_COUNT {
        return None;
    }
    let get_boundary = |shard_index: u32| (u128::from(shard_index) << u64::BITS) / u128::from(shard_count);
    let keys = FileKey(get_boundary(shard_index) as u64)..=FileKey((get_boundary(shard_index + 1) - 1) as u64);
    let describe_coverage = |&volume_id: &VolumeId| {
        let covered_count = index.list_gaps(volume_id, u32::MAX).first().map_or(0, |gap| gap.start);
        IndexEntry { key: FileKey::NONE, volume_id, deal_index: !covered_count }
    };
    let coverage = Vec::from_iter(volume_ids.iter().map(describe_coverage));
    Some([coverage, index.scan(keys, |entry| volume_ids.contains(&entry.volume_id)).ok()?].concat())
}

/// Takes as many of `volume_ids` as one pass collects, with their deal counts.
pub(super) fn take_pass(state: &State, volume_ids: &mut BTreeSet<VolumeId>) -> BTreeMap<VolumeId, u32> {
    let (mut pass, mut total_deal_count) = (BTreeMap::new(), 0);
    while pass.len() < MAX_PASS_VOLUME_COUNT
        && total_deal_count < MAX_PASS_DEAL_COUNT
        && let Some(volume_id) = volume_ids.pop_last()
    {
        let deal_count = state.get_client_deal_count(volume_id).unwrap_or(0);
        total_deal_count += u64::from(deal_count);
        pass.insert(volume_id, deal_count);
    }
    pass
}

/// Returns the keys of those volumes of `deal_counts` on which two random connected operators agree.
pub(super) async fn copy_volume_keys(
    context: &NodeContext,
    state: &State,
    deal_counts: BTreeMap<VolumeId, u32>,
) -> VolumeKeys {
    let total_deal_count: u64 = state.list_client_deal_counts().map(|(_, deal_count)| u64::from(deal_count)).sum();
    let shard_count = total_deal_count.div_ceil(SHARD_ENTRY_COUNT) as u32;

    let mut tally = KeyTally::new(deal_counts);
    for peer in peer_protocol::draw_peers(context, state) {
        if tally.open_deal_counts.is_empty() {
            break;
        }
        let send_request = |request| peer_protocol::send_request(context, peer, PeerRequest::IndexShard(request));
        let answer = collect_keys(&tally.open_deal_counts, shard_count, send_request).await;
        tally.add_answer(answer.unwrap_or_default());
    }
    tally.agreed
}

/// Reads every shard of one peer's index, and returns the volumes of which it has all deals.
async fn collect_keys<F: Future<Output = Option<Vec<IndexEntry>>>>(
    deal_counts: &BTreeMap<VolumeId, u32>,
    shard_count: u32,
    send_request: impl Fn(ShardRequest) -> F,
) -> Option<VolumeKeys> {
    let mut slots: BTreeMap<_, _> = deal_counts.iter().map(|(&id, &count)| (id, vec![None; count as usize])).collect();
    let mut covered_counts = BTreeMap::<VolumeId, u32>::new();
    for shard_index in 0..shard_count {
        let request = ShardRequest { volume_ids: deal_counts.keys().copied().collect(), shard_index, shard_count };
        for entry in send_request(request).await? {
            let volume_slots = slots.get_mut(&entry.volume_id)?;
            if entry.key == FileKey::NONE {
                let covered_count = covered_counts.entry(entry.volume_id).or_insert(u32::MAX);
                *covered_count = (!entry.deal_index).min(*covered_count);
            } else if let Some(slot) = volume_slots.get_mut(entry.deal_index as usize) {
                *slot = Some(entry.key);
            }
        }
    }
    for (volume_id, covered_count) in covered_counts {
        let covered_slots = slots.get_mut(&volume_id)?.iter_mut().take(covered_count as usize);
        covered_slots.for_each(|slot| *slot = slot.or(Some(FileKey::NONE)));
    }
    Some(slots.into_iter().filter_map(|(id, keys)| Some((id, keys.into_iter().collect::<Option<_>>()?))).collect())
}

/// Compares the answers of distinct peers.
struct KeyTally {
    open_deal_counts: BTreeMap<VolumeId, u32>,
    unconfirmed: BTreeSet<(VolumeId, Vec<FileKey>)>,
    agreed: VolumeKeys,
}

impl KeyTally {
    fn new(open_deal_counts: BTreeMap<VolumeId, u32>) -> Self {
        Self { open_deal_counts, unconfirmed: BTreeSet::new(), agreed: VolumeKeys::new() }
    }

    fn add_answer(&mut self, answer: VolumeKeys) {
        for claim in answer {
            if let Some((volume_id, keys)) = self.unconfirmed.replace(claim) {
                self.open_deal_counts.remove(&volume_id);
                self.agreed.insert(volume_id, keys);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn keys_are_accepted_only_when_two_complete_indexes_agree() {
        let keys = [u64::MAX, 0, u64::MAX / 3, u64::MAX / 3 - 1, 1 << 63].map(FileKey);
        let altered = [1, 0, u64::MAX / 3, u64::MAX / 3 - 1].map(FileKey);
        let mut tally = KeyTally::new([(7, 4)].into());
        // Two peers that lack a deal, one with a wrong key, one that is ahead, and one that matches.
        for peer_keys in [&keys[..3], &keys[..3], &altered, &keys, &keys[..4]] {
            assert!(tally.agreed.is_empty());
            let directory = tempfile::tempdir().unwrap();
            let index = &FileIndex::open(directory.path()).unwrap();
            index.insert(7, 0, peer_keys).unwrap();
            index.insert(8, 0, &keys).unwrap();
            let send_request = |request| async move { scan_shard(index, request) };
            tally.add_answer(collect_keys(&tally.open_deal_counts, 3, send_request).await.unwrap());
        }
        assert_eq!(tally.agreed, [(7, keys[..4].to_vec())].into());
    }

    #[test]
    fn shard_outside_the_key_space_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let index = FileIndex::open(directory.path()).unwrap();
        for (shard_index, shard_count) in [(0, 0), (u32::MAX, u32::MAX)] {
            let request = ShardRequest { volume_ids: BTreeSet::new(), shard_index, shard_count };
            assert_eq!(scan_shard(&index, request), None);
        }
    }
}
