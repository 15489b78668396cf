//! Completes the old segments that this node is a keeper of, and deletes the others.
//!
//! A node never deletes a segment that it has once kept. New voters thus only add copies, and cannot displace any.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use zinvault_ledger::ids::Height;
use zinvault_ledger::state::State;
use zinvault_store::chain::{Segment, SegmentKind};

use super::keepers::Keepers;
use super::load::{PAGE_LENGTH, fill_pages};
use super::{Urgency, fill_page_roots, fill_proofs, read_final_headers, use_store};
use crate::NodeContext;

/// The pages and proofs, fetched on demand, that cause a deletion: about 80 MB of pages.
const MAX_FETCHED_COUNT: u64 = 4096;
/// They fit one response.
const PAGES_PER_REQUEST: u64 = 64;

/// Finds the height from which the node keeps all headers and proofs once `state` is final. It starts a segment.
pub(in crate::chain) async fn find_recent_start(context: &Arc<NodeContext>, state: &State) -> Result<Height> {
    if !state.rules().shards_old_headers {
        return Ok(0);
    }
    let state = state.clone();
    use_store(context, move |_, store| {
        let segment = store.get_segment(SegmentKind::Headers, store.find_retention_start(0, &state));
        Ok(store.get_segment_keys(Segment { index: segment.index.saturating_sub(1), ..segment }).start)
    })
    .await
}

/// Makes a pass whenever another segment has become old.
pub(in crate::chain) async fn retain_segments(context: Arc<NodeContext>) -> Result<()> {
    let (mut completed_height, mut failure_count) = (0, 0u32);
    loop {
        tokio::time::sleep(context.time_unit() * (1 << failure_count.min(6))).await;
        let Ok(state) = context.require_synced().map(|view| view.finalized.state.clone()) else { continue };
        let height = find_recent_start(&context, &state).await?;
        let fetched_count = &context.old_chain.fetched_count;
        if height == 0 || (height == completed_height && fetched_count.load(Ordering::Relaxed) < MAX_FETCHED_COUNT) {
            continue;
        }
        fetched_count.store(0, Ordering::Relaxed);
        match run_pass(&context, Arc::new(Keepers::new(&state)), height).await {
            Ok(()) => (completed_height, failure_count) = (height, 0),
            Err(error) => {
                failure_count = failure_count.saturating_add(1);
                tracing::warn!("cannot complete this node's share of the chain below height {height}: {error:#}");
            }
        }
    }
}

/// A segment that no peer supplies does not delay the others.
async fn run_pass(context: &Arc<NodeContext>, keepers: Arc<Keepers>, end_height: Height) -> Result<()> {
    let read_header = use_store(context, move |context, _| {
        read_final_headers(context, [end_height].into()).remove(&end_height).context("the header is unavailable")
    });
    let end_set_id = read_header.await?.get_set_id(context.parameters());
    let mut result = Ok(());
    for (kind, end_key) in [(SegmentKind::Headers, end_height), (SegmentKind::Proofs, end_set_id)] {
        let (end, keepers) = (context.chain_store.get_segment(kind, end_key), keepers.clone());
        let new_segments = use_store(context, move |context, store| {
            let copy_count = context.config.storage.header_copy_count.get();
            let (is_keeper, kept_indices) =
                (keepers.build_filter(context.network.local_key(), copy_count), store.list_kept_segments(kind)?);
            let indices = (0..end.index).filter(|index| !kept_indices.contains(index));
            Ok(Vec::from_iter(indices.map(|index| Segment { kind, index }).filter(|&segment| is_keeper(segment))))
        });
        let mut spared_keys = Vec::new();
        for segment in new_segments.await?.into_iter().rev() {
            if let Err(error) = keep_segment(context, segment).await {
                // The parts that this node has may be the last copies.
                spared_keys.push(context.chain_store.get_segment_keys(segment));
                result = Err(error);
            }
        }
        if kind == SegmentKind::Headers {
            let used_pages = context.old_chain.used_pages.lock();
            spared_keys.extend(used_pages.iter().map(|index| index * PAGE_LENGTH..(index + 1) * PAGE_LENGTH));
        }
        use_store(context, move |_, store| Ok(store.delete_segments_before(end, &spared_keys)?)).await?;
    }
    result
}

async fn keep_segment(context: &Arc<NodeContext>, segment: Segment) -> Result<()> {
    let keys = context.chain_store.get_segment_keys(segment);
    match segment.kind {
        SegmentKind::Proofs => fill_proofs(context, keys, Urgency::Background).await?,
        SegmentKind::Headers => {
            let (start_index, end_index) = (keys.start / PAGE_LENGTH, keys.end / PAGE_LENGTH);
            fill_page_roots(context, keys, Urgency::Background).await?;
            for index in (start_index..end_index).step_by(PAGES_PER_REQUEST as usize) {
                fill_pages(context, index..end_index.min(index + PAGES_PER_REQUEST), Urgency::Background).await?;
            }
        }
    }
    use_store(context, move |_, store| Ok(store.keep_segment(segment)?)).await
}
