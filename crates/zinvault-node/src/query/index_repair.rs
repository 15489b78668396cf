//! Restores the key range of a damaged page of the file index from other operators' indexes.
//!
//! As in [`super::index_copy`], two operators must give the same entries. If none do for long, the index is emptied, and
//! the backfill rebuilds it from the volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use zinvault_ledger::crypto::PublicKey;
use zinvault_ledger::ids::VolumeId;
use zinvault_store::index::{FileKey, IndexEntry};

use super::index_copy::SHARD_ENTRY_COUNT;
use super::messages::{PeerRequest, ShardRequest};
use super::peer_protocol::{draw_peers, send_request};
use crate::{NodeContext, run_blocking};

/// The volume ids that fit in one request.
const REQUEST_VOLUME_COUNT: usize = 16_000;
const MAX_CONCURRENT_REQUESTS: usize = 4;
/// One attempt is made in each time unit while the node is synced.
const MAX_ATTEMPT_COUNT: u32 = 30;

type DealCounts = BTreeMap<VolumeId, u32>;

pub(super) async fn repair_damaged_ranges(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let mut failure_count = 0;
    loop {
        let keys = context.file_locator.index.find_damaged_range();
        // This state has every deal of the lost pages, and the peers get a time unit to index it.
        let view = keys.as_ref().and_then(|_| context.require_synced().ok());
        tokio::time::sleep(context.time_unit()).await;
        let Some((keys, view)) = keys.zip(view) else { continue };
        let (shared, state) = (context.clone(), view.finalized.state.clone());
        let peers = draw_peers(&context, &state);
        let deal_counts = run_blocking(move || Vec::from_iter(state.list_client_deal_counts())).await;
        let ask_peer = |peer, request| send_request(&context, peer, PeerRequest::IndexShard(request));
        let store_entries = |entries: Vec<IndexEntry>| {
            let shared = context.clone();
            async move { run_blocking(move || shared.file_locator.index.insert_entries(&entries)).await.is_ok() }
        };
        let is_copied = copy_range(&keys, &deal_counts, &peers, ask_peer, store_entries).await;
        failure_count = if is_copied { 0 } else { failure_count + 1 };
        let result = match failure_count {
            0 => run_blocking(move || shared.file_locator.index.mark_range_restored(&keys)).await,
            MAX_ATTEMPT_COUNT.. => {
                failure_count = 0;
                tracing::warn!("emptying the file index, because no two operators supplied its damaged range");
                run_blocking(move || shared.file_locator.index.reset()).await
            }
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot repair the file index");
        }
    }
}

/// Passes all entries in `keys` of the deals in `deal_counts` to `store_entries`, and returns whether that succeeded.
async fn copy_range<A: Future<Output = Option<Vec<IndexEntry>>>, S: Future<Output = bool>>(
    keys: &RangeInclusive<FileKey>,
    deal_counts: &[(VolumeId, u32)],
    peers: &[PublicKey],
    ask_peer: impl Fn(PublicKey, ShardRequest) -> A,
    store_entries: impl Fn(Vec<IndexEntry>) -> S,
) -> bool {
    let total_deal_count: u64 = deal_counts.iter().map(|&(_, deal_count)| u64::from(deal_count)).sum();
    let range_count = u64::MAX / (keys.end().0 - keys.start().0).max(1);
    let shard_count = range_count.max(total_deal_count.div_ceil(SHARD_ENTRY_COUNT)).min(u32::MAX.into()) as u32;
    let find_shard = |key: &FileKey| (((u128::from(key.0) + 1) * u128::from(shard_count) - 1) >> u64::BITS) as u32;
    let batch_count = deal_counts.len().div_ceil(REQUEST_VOLUME_COUNT);
    let parts = (find_shard(keys.start())..=find_shard(keys.end()))
        .flat_map(move |shard_index| (0..batch_count).map(move |batch_index| (shard_index, batch_index)));
    let (ask_peer, store_entries) = (&ask_peer, &store_entries);
    let copy_part = |(shard_index, batch_index): (u32, usize)| async move {
        let volumes = deal_counts.iter().skip(batch_index * REQUEST_VOLUME_COUNT).take(REQUEST_VOLUME_COUNT);
        let (deal_counts, mut answers) = (DealCounts::from_iter(volumes.copied()), BTreeSet::new());
        for &peer in peers {
            let request = ShardRequest { volume_ids: deal_counts.keys().copied().collect(), shard_index, shard_count };
            let answer = ask_peer(peer, request).await.and_then(|answer| select_entries(answer, keys, &deal_counts));
            if let Some(entries) = answer.and_then(|entries| answers.replace(entries)) {
                return store_entries(entries).await.then_some(()).ok_or(());
            }
        }
        Err(())
    };
    futures::stream::iter(parts).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_REQUESTS, copy_part).await.is_ok()
}

/// Returns the entries of `answer` in `keys` and `deal_counts`, unless the peer's index lacks some of those deals.
fn select_entries(
    answer: Vec<IndexEntry>,
    keys: &RangeInclusive<FileKey>,
    deal_counts: &DealCounts,
) -> Option<Vec<IndexEntry>> {
    let (coverage, mut entries): (Vec<_>, Vec<_>) = answer.into_iter().partition(|entry| entry.key == FileKey::NONE);
    let covered_counts = DealCounts::from_iter(coverage.iter().map(|entry| (entry.volume_id, !entry.deal_index)));
    entries.retain(|it| keys.contains(&it.key) && deal_counts.get(&it.volume_id) > Some(&it.deal_index));
    deal_counts
        .iter()
        .all(|(volume_id, deal_count)| covered_counts.get(volume_id) >= Some(deal_count))
        .then_some(entries)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use zinvault_store::index::FileIndex;

    use super::super::index_copy::scan_shard;
    use super::*;

    #[tokio::test]
    async fn range_is_copied_only_when_two_complete_indexes_agree() {
        let keys = Vec::from_iter((0..1_000u64).map(|index| FileKey(index.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
        let range = keys[2].min(keys[36])..=keys[2].max(keys[36]);
        let mut altered = keys.clone();
        altered[2] = FileKey(1);
        let directories = [(); 5].map(|()| tempfile::tempdir().unwrap());
        // Two peers that lack deals, one with a wrong key, one that is ahead, and one that matches.
        let contents = [&keys[..30], &keys[..30], &altered, &keys, &keys[..900]];
        let indexes = Vec::from_iter(directories.iter().zip(contents).map(|(directory, keys)| {
            let index = FileIndex::open(directory.path()).unwrap();
            index.insert(7, 0, keys).map(|()| index).unwrap()
        }));
        let peers = [0, 1, 2, 3, 4].map(|index| PublicKey([index; 32]));
        let copied = RefCell::new(BTreeSet::new());
        let ask_peer =
            |peer: PublicKey, request| std::future::ready(scan_shard(&indexes[usize::from(peer.0[0])], request));
        let store_entries = |entries| {
            copied.borrow_mut().extend(entries);
            std::future::ready(true)
        };
        assert!(!copy_range(&range, &[(7, 900)], &peers[..4], ask_peer, store_entries).await);
        assert!(copy_range(&range, &[(7, 900)], &peers, ask_peer, store_entries).await);
        let expected = indexes[4].scan(range, |_| true).unwrap();
        assert!(expected.len() > 2);
        assert_eq!(Vec::from_iter(copied.take()), expected);
    }
}
