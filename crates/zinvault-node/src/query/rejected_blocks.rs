//! Discards what the node has derived from final blocks that a recovery has since replaced.
//!
//! Anything above the stored chain is suspect. A proof may be the last of its kind, so it stays until a synced chain lacks it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use zinvault_ledger::header::Header;
use zinvault_ledger::ids::{Height, VolumeId};
use zinvault_ledger::saved::SavedProof;
use zinvault_store::StoreResult;
use zinvault_store::chain::ValueFile;

use crate::chain::{load_headers, read_final_headers};
use crate::transfer::verify_saved_proofs;
use crate::{NodeContext, run_blocking};

type UnfinishedHeight = Option<Height>;

#[derive(Debug, Clone, Copy)]
enum ProofLog {
    Receipts(VolumeId),
    History(VolumeId),
}

/// Rewinds the file index to the stored chain, and starts the check of later proofs. Call this before the chain advances.
pub(crate) fn start_cleanup(context: &Arc<NodeContext>) {
    let (file_locator, state) = (&context.file_locator, &context.chain.get_view().finalized.state);
    let height = state.height();
    let was_index_ahead = file_locator.processed_height.fetch_min(height, Ordering::SeqCst) > height;
    file_locator.index.rewind_to(height, |volume_id| state.get_client_deal_count(volume_id).unwrap_or(0));

    let unfinished_height = open_height_file(context).ok().and_then(|(_, height)| height.flatten());
    let start_height = height.min(unfinished_height.unwrap_or(height));
    let may_have_later_proofs = |volume_id: &VolumeId| {
        unfinished_height.is_some()
            || state.get_volume(*volume_id).is_none_or(|it| it.is_open() || it.has_waiting_receipts())
    };
    let volume_ids = context.replicas.list_volumes().into_iter().filter(may_have_later_proofs);
    let mut logs = Vec::from_iter(volume_ids.map(ProofLog::Receipts));
    // The index's cursor is stored only every few minutes.
    let is_recovering = height == 0 || context.config.chain.restarts.iter().any(|it| it.base.height >= height);
    if was_index_ahead || is_recovering || unfinished_height.is_some() {
        logs.extend(file_locator.history.list_volumes().into_iter().flatten().map(ProofLog::History));
        store_unfinished_height(context, (!logs.is_empty()).then_some(start_height));
    }
    if !logs.is_empty() {
        context.spawn_service("rejected-blocks", check_logs(context.clone(), logs, start_height));
    }
}

/// Opens the file with the height above which a comparison is unfinished.
fn open_height_file(context: &NodeContext) -> StoreResult<(ValueFile<UnfinishedHeight>, Option<UnfinishedHeight>)> {
    ValueFile::open(&context.config.data_dir.join("unverified-height"))
}

fn store_unfinished_height(context: &NodeContext, height: UnfinishedHeight) {
    let result = open_height_file(context)
        .and_then(|(mut file, stored)| if stored.flatten() == height { Ok(()) } else { file.write_value(&height) });
    if let Err(error) = result {
        tracing::warn!(%error, ?height, "cannot store the height above which proofs are unverified");
    }
}

async fn check_logs(context: Arc<NodeContext>, mut logs: Vec<ProofLog>, start_height: Height) -> Result<()> {
    while !logs.is_empty() {
        context.chain.subscribe().wait_for(|view| view.is_synced()).await?;
        for log in std::mem::take(&mut logs) {
            if let Err(error) = check_log(&context, log, start_height).await {
                tracing::debug!(?log, "cannot compare stored proofs with the chain yet: {error:#}");
                logs.push(log);
            }
        }
        tokio::time::sleep(context.time_unit()).await;
    }
    run_blocking(move || store_unfinished_height(&context, None)).await;
    std::future::pending().await
}

async fn check_log(context: &Arc<NodeContext>, log: ProofLog, start_height: Height) -> Result<()> {
    let shared = context.clone();
    let heights = match log {
        ProofLog::Receipts(volume_id) => {
            let Some(stored) = run_blocking(move || shared.replicas.get_volume(volume_id)).await? else {
                return Ok(());
            };
            let proofs = Vec::from_iter(stored.list_stored_proofs().map(|proof| (proof.outcome_height, proof.clone())));
            let is_in_block = |proof: &Arc<SavedProof>, header: &Header| {
                let read_headers = |_| BTreeMap::from([(header.height, header.clone())]);
                verify_saved_proofs(volume_id, std::slice::from_ref(proof), read_headers).is_ok()
            };
            find_rejected_heights(context, start_height, proofs, is_in_block).await?
        }
        ProofLog::History(volume_id) => {
            let history = run_blocking(move || shared.file_locator.history.read_history(volume_id)).await?;
            let proofs = Vec::from_iter(history.into_iter().map(|(position, proof)| (position.height, proof)));
            find_rejected_heights(context, start_height, proofs, |proof, header| proof.verify(volume_id, header))
                .await?
        }
    };
    if heights.is_empty() {
        return Ok(());
    }
    tracing::warn!(?log, block_count = heights.len(), "discarding proofs of blocks that are not on the final chain");
    let shared = context.clone();
    let remove_proofs = move || match log {
        ProofLog::Receipts(volume_id) => shared.replicas.remove_saved_proofs(volume_id, &heights),
        ProofLog::History(volume_id) => shared.file_locator.history.remove_proofs(volume_id, &heights),
    };
    Ok(run_blocking(remove_proofs).await?)
}

/// Finds the heights above `start_height` at which the final chain lacks one of `proofs`, which are oldest first.
async fn find_rejected_heights<P>(
    context: &Arc<NodeContext>,
    start_height: Height,
    mut proofs: Vec<(Height, P)>,
    is_in_block: impl Fn(&P, &Header) -> bool,
) -> Result<BTreeSet<Height>> {
    let (final_height, mut heights) = (context.require_synced()?.finalized.block.height, BTreeSet::new());
    proofs.retain(|(height, _)| *height > start_height);
    while let Some((height, proof)) = proofs.pop() {
        if height > final_height {
            heights.insert(height);
            continue;
        }
        load_headers(context, [height].into()).await;
        let shared = context.clone();
        let read_block = move || {
            let is_stored = matches!(shared.chain_store.read_block(height), Ok(Some(_)));
            (read_final_headers(&shared, [height].into()).remove(&height), is_stored)
        };
        let (header, is_block_stored) = run_blocking(read_block).await;
        if !is_in_block(&proof, &header.with_context(|| format!("the header at height {height} is unavailable"))?) {
            heights.insert(height);
        } else if !is_block_stored {
            // The indexer has not added this proof since the start, so the earlier chain had this block and its ancestors.
            break;
        }
    }
    Ok(heights)
}

#[cfg(test)]
mod tests {
    use zinvault_consensus::ChainView;
    use zinvault_ledger::parameters::Parameters;
    use zinvault_ledger::transition::build_saved_proofs;

    use super::*;
    use crate::SealerFixture;

    #[tokio::test(flavor = "multi_thread")]
    async fn deals_above_the_stored_chain_are_indexed_again_and_lose_their_proofs_once_the_node_is_synced() {
        let mut fixture = SealerFixture::start(Parameters::dev(), 1);
        let (context, volume_id) = (fixture.get_context().clone(), fixture.volume_id);
        let batch = fixture.build_upload(b"rejected");
        let entries = fixture.chain.produce_block(vec![batch]).applied.appended[0].entries.clone();
        let blocks = fixture.chain.run_until(|state| !state.get_volume(volume_id).unwrap().has_waiting_receipts());
        let applied = &blocks.last().unwrap().applied;
        let proofs = build_saved_proofs(applied.state.height(), &applied.outcomes);
        context.replicas.add_saved_proofs(volume_id, 0, &proofs).unwrap();
        context.file_locator.insert_entries(volume_id, 0, &entries).unwrap();
        context.file_locator.processed_height.store(applied.state.height(), Ordering::SeqCst);
        let count_proofs = || context.replicas.get_volume(volume_id).unwrap().unwrap().list_stored_proofs().count();

        start_cleanup(&context);
        assert_eq!(context.file_locator.processed_height.load(Ordering::SeqCst), 0);
        assert!(context.file_locator.has_gaps(&applied.state, volume_id));
        assert!(check_log(&context, ProofLog::Receipts(volume_id), 0).await.is_err());
        assert_eq!(count_proofs(), 1);
        assert_eq!(open_height_file(&context).unwrap().1, Some(Some(0)));
        // The engine may replace the view once after its start.
        loop {
            let view = ChainView { unsynced_reason: None, ..ChainView::clone(&context.chain.get_view()) };
            context.chain.views.send_replace(Arc::new(view));
            if check_log(&context, ProofLog::Receipts(volume_id), 0).await.is_ok() {
                break;
            }
        }
        assert_eq!(count_proofs(), 0);
    }
}
