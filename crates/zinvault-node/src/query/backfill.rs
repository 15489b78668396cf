//! Fills the gaps that a snapshot sync, a long outage or damage leaves in the file index. Voting does not wait for it.
//!
//! The sources, in order: this node's own copy, a holder's deal entries verified against the
//! volume's accumulator, and only then other operators' indexes.

use std::sync::Arc;

use futures::StreamExt;
use zinvault_ledger::deal::VolumePrefix;
use zinvault_ledger::ids::VolumeId;
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_seal::merkle::Accumulator;
use zinvault_store::index::FileKey;

use super::{Catalog, index_copy, wait_for_state};
use crate::catalog::{IndexedState, list_keys};
use crate::transfer::VolumeSource;
use crate::{NodeContext, run_blocking};

const MAX_CONCURRENT_VOLUMES: usize = 8;

pub(super) async fn fill_gaps(context: Arc<NodeContext>) -> anyhow::Result<()> {
    loop {
        let indexed =
            wait_for_state(context.catalog.subscribe(), |indexed| !indexed.incomplete_volume_ids.is_empty()).await;
        for volume in list_incomplete_volumes(&context.catalog, &indexed) {
            fill_from_local_data(&context, volume).await;
        }
        // A node that is catching up is about to receive blocks or a snapshot that change the gaps.
        if context.chain.get_view().is_synced() {
            fill_from_peers(&context, &indexed).await;
        }
        tokio::time::sleep(context.time_unit()).await;
    }
}

fn list_incomplete_volumes<'a>(catalog: &Catalog, indexed: &'a IndexedState) -> Vec<&'a Volume> {
    let volumes = indexed.incomplete_volume_ids.iter().filter_map(|&volume_id| indexed.state.get_volume(volume_id));
    volumes.filter(|volume| catalog.has_gaps(volume)).collect()
}

async fn fill_from_local_data(context: &Arc<NodeContext>, volume: &Volume) {
    let (shared, volume_id, prefix) = (context.clone(), volume.id, volume.prefix);
    if let Some(keys) = run_blocking(move || read_own_keys(&shared.catalog, volume_id, &prefix)).await {
        insert_keys(context, volume_id, keys).await;
    }
}

fn read_own_keys(catalog: &Catalog, volume_id: VolumeId, prefix: &VolumePrefix) -> Option<Vec<FileKey>> {
    let stored = catalog.replicas.get_volume(volume_id).ok()??;
    let deals = stored.find_version_with(prefix)?.deals().iter_from(0).take(prefix.deal_count as usize);
    Some(list_keys(deals.map(|(_, entry)| entry)))
}

async fn fill_from_peers(context: &Arc<NodeContext>, indexed: &IndexedState) {
    let volumes = futures::stream::iter(list_incomplete_volumes(&context.catalog, indexed));
    volumes
        .for_each_concurrent(MAX_CONCURRENT_VOLUMES, |volume| fill_from_holders(context, &indexed.state, volume))
        .await;

    let mut volumes = list_incomplete_volumes(&context.catalog, indexed);
    while !volumes.is_empty() {
        let pass = index_copy::take_pass(&mut volumes);
        for (volume_id, keys) in index_copy::copy_volume_keys(context, &indexed.state, &pass).await {
            insert_keys(context, volume_id, keys).await;
        }
    }
}

async fn fill_from_holders(context: &Arc<NodeContext>, state: &State, volume: &Volume) {
    let holder_ids: Vec<_> = volume.replicas.iter().map(|replica| replica.operator_id).collect();
    let source = VolumeSource::new(&context.network, state, volume.id, &holder_ids);
    match source.fetch_deal_entries(Accumulator::default(), volume.prefix).await {
        Ok(entries) => insert_keys(context, volume.id, list_keys(&entries)).await,
        Err(error) => {
            tracing::debug!(%error, volume_id = volume.id, "no holder supplied deal entries for the file index")
        }
    }
}

async fn insert_keys(context: &Arc<NodeContext>, volume_id: VolumeId, keys: Vec<FileKey>) {
    let shared = context.clone();
    if let Err(error) = run_blocking(move || shared.catalog.fill_gaps(volume_id, &keys)).await {
        tracing::warn!(%error, volume_id, "cannot backfill the file index");
    }
}
