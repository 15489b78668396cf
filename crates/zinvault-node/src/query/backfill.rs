//! Fills the gaps that a snapshot sync, a long outage or damage leaves in the file index. Voting does not wait for it.
//!
//! The sources, in order: this node's own copy, a holder's keys verified against the
//! volume on the ledger, and only then other operators' indexes.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use rand::seq::IteratorRandom;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::state::State;
use zinvault_store::index::FileKey;

use super::bulk_backfill::{self, insert_volumes};
use super::{FileLocator, index_copy, wait_for_state};
use crate::file_locator::{IndexedState, list_keys};
use crate::transfer::VolumeSource;
use crate::{NodeContext, run_blocking};

const MAX_CONCURRENT_VOLUMES: usize = 8;
/// From this many volumes on, they are first fetched holder by holder.
const MIN_BULK_VOLUME_COUNT: usize = 4 * MAX_CONCURRENT_VOLUMES;
/// The volumes that one round fetches one by one, or copies from other indexes.
const MAX_SINGLE_VOLUME_COUNT: usize = 4_096;

pub(super) async fn fill_gaps(context: Arc<NodeContext>) -> anyhow::Result<()> {
    loop {
        let indexed =
            wait_for_state(context.file_locator.subscribe(), |indexed| !indexed.incomplete_volume_ids.is_empty()).await;
        for volume_id in context.replicas.list_volumes() {
            if context.file_locator.has_gaps(&indexed.state, volume_id) {
                fill_from_local_data(&context, &indexed.state, volume_id).await;
            }
        }
        // A node that is catching up is about to receive blocks or a snapshot that change the gaps.
        if context.chain.get_view().is_synced() {
            fill_from_peers(&context, &indexed).await;
        }
        tokio::time::sleep(context.time_unit()).await;
    }
}

async fn list_incomplete_volumes(context: &Arc<NodeContext>, indexed: &Arc<IndexedState>) -> BTreeSet<VolumeId> {
    let (context, indexed) = (context.clone(), indexed.clone());
    run_blocking(move || {
        let volume_ids = indexed.incomplete_volume_ids.iter().copied();
        volume_ids.filter(|&volume_id| context.file_locator.has_gaps(&indexed.state, volume_id)).collect()
    })
    .await
}

async fn fill_from_local_data(context: &Arc<NodeContext>, state: &State, volume_id: VolumeId) {
    let Some(prefix) = state.peek_volume(volume_id).map(|volume| volume.prefix) else { return };
    let shared = context.clone();
    if let Some(keys) = run_blocking(move || read_own_keys(&shared.file_locator, volume_id, &prefix)).await {
        insert_volumes(context.clone(), vec![(volume_id, keys)]).await;
    }
}

fn read_own_keys(file_locator: &FileLocator, volume_id: VolumeId, prefix: &VolumePrefix) -> Option<Vec<FileKey>> {
    let stored = file_locator.replicas.get_volume(volume_id).ok()??;
    let deals = stored.find_version_with(prefix)?.deals().iter_from(0).take(prefix.deal_count as usize);
    Some(list_keys(deals.map(|(_, entry)| entry)))
}

async fn fill_from_peers(context: &Arc<NodeContext>, indexed: &Arc<IndexedState>) {
    let (state, mut previous_count) = (&indexed.state, usize::MAX);
    let mut volume_ids = list_incomplete_volumes(context, indexed).await;
    while (MIN_BULK_VOLUME_COUNT..previous_count).contains(&volume_ids.len()) {
        previous_count = volume_ids.len();
        bulk_backfill::fill_from_holders(context, state, volume_ids).await;
        volume_ids = list_incomplete_volumes(context, indexed).await;
    }
    // A later call continues with the rest, in bulk again if the holders have come back.
    let attempted_ids = volume_ids.into_iter().choose_multiple(&mut rand::rng(), MAX_SINGLE_VOLUME_COUNT);
    let fill_volume = |volume_id| fill_from_any_holder(context, state, volume_id);
    futures::stream::iter(attempted_ids.clone()).for_each_concurrent(MAX_CONCURRENT_VOLUMES, fill_volume).await;

    let mut volume_ids =
        BTreeSet::from_iter(attempted_ids.into_iter().filter(|&id| context.file_locator.has_gaps(state, id)));
    while !volume_ids.is_empty() {
        let keys = index_copy::copy_volume_keys(context, state, index_copy::take_pass(state, &mut volume_ids)).await;
        insert_volumes(context.clone(), keys.into_iter().collect()).await;
    }
}

async fn fill_from_any_holder(context: &Arc<NodeContext>, state: &State, volume_id: VolumeId) {
    let Some(volume) = state.peek_volume(volume_id) else { return };
    let holder_ids: Vec<_> = volume.replicas.iter().map(|replica| replica.operator_id).collect();
    let source = VolumeSource::new(&context.network, state, volume_id, &holder_ids);
    match source.fetch_file_keys(volume.prefix, volume.get_key_digest()).await {
        Ok(keys) => drop(insert_volumes(context.clone(), vec![(volume_id, keys)]).await),
        Err(error) => tracing::debug!(%error, volume_id, "no holder supplied the keys for the file index"),
    }
}
