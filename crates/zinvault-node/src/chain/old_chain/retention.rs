//! Completes and heals the old segments that this node is a keeper of, and deletes the others.
//!
//! A node never deletes a segment that it has once kept. New voters thus only add copies, and cannot displace any.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use tokio::time::Instant;
use zinvault_ledger::ids::{Height, OperatorId};
use zinvault_ledger::state::State;
use zinvault_store::chain::{ChainReader, ChainStore, Segment, SegmentKind};

use super::checks::has_enough_copies;
use super::keepers::Keepers;
use super::load::{PAGE_LENGTH, fill_pages};
use super::{Urgency, fill_page_roots, fill_proofs, list_restart_child_heights, read_final_headers, use_store};
use crate::NodeContext;

/// The pages and proofs, fetched on demand, that cause a deletion: about 80 MB of pages.
const MAX_FETCHED_COUNT: u64 = 4096;
/// They fit one response.
const PAGES_PER_REQUEST: u64 = 64;

/// Finds the height from which the node keeps all headers and proofs once `state` is final. It starts a segment.
pub(in crate::chain) async fn find_recent_start(context: &Arc<NodeContext>, state: &State) -> Result<Height> {
    let state = state.clone();
    use_store(context, move |_, store| {
        let segment = store.get_segment(SegmentKind::Headers, store.find_retention_start(0, &state));
        Ok(store.get_segment_keys(Segment { index: segment.index.saturating_sub(1), ..segment }).start)
    })
    .await
}

/// What determines the segments that a pass keeps.
#[derive(Default)]
struct PassInputs {
    end_height: Height,
    voter_ids: BTreeSet<OperatorId>,
}

impl PassInputs {
    /// A new voter only moves the others to later ranks, so it makes none of them a keeper.
    fn requires_pass_after(&self, completed: &Self) -> bool {
        self.end_height != completed.end_height || !completed.voter_ids.is_subset(&self.voter_ids)
    }
}

/// Makes a pass whenever another segment has become old or a voter has left, and otherwise checks one segment.
pub(in crate::chain) async fn retain_segments(context: Arc<NodeContext>) -> Result<()> {
    let mut completed_inputs = PassInputs::default();
    let (mut failure_count, mut retry_time) = (0u32, Instant::now());
    let mut unchecked_segments = Vec::new();
    loop {
        tokio::time::sleep(context.time_unit()).await;
        let Ok(state) = context.require_synced().map(|view| view.finalized.state.clone()) else { continue };
        let height = find_recent_start(&context, &state).await?;
        if height == 0 {
            continue;
        }
        let keepers = Arc::new(Keepers::new(&state));
        let voter_ids = BTreeSet::from_iter(state.voters().voters.iter().map(|voter| voter.operator_id));
        drop(state);
        let inputs = PassInputs { end_height: height, voter_ids };
        let fetched_count = &context.old_chain.fetched_count;
        let is_pass_due =
            inputs.requires_pass_after(&completed_inputs) || fetched_count.load(Ordering::Relaxed) >= MAX_FETCHED_COUNT;
        if !is_pass_due || Instant::now() < retry_time {
            if let Err(error) = check_next_segment(&context, &keepers, height, &mut unchecked_segments).await {
                tracing::warn!("cannot complete an old segment below height {height}: {error:#}");
            }
            continue;
        }
        fetched_count.store(0, Ordering::Relaxed);
        match run_pass(&context, &keepers, height).await {
            Ok(()) => (completed_inputs, failure_count) = (inputs, 0),
            Err(error) => {
                failure_count = failure_count.saturating_add(1);
                retry_time = Instant::now() + context.time_unit() * (1 << failure_count.min(6));
                tracing::warn!("cannot complete this node's share of the chain below height {height}: {error:#}");
            }
        }
    }
}

/// What this node does for one old segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It has completed the segment.
    Keeper,
    /// It has one of the first `header_copy_count` ranks, and must still complete the segment.
    NewKeeper,
    /// It has one of as many further ranks, and keeps the segment if too few voters before it do.
    Auditor,
}

/// Finds the first segment of each kind that is not old.
async fn find_end_segments(context: &Arc<NodeContext>, end_height: Height) -> Result<[Segment; 2]> {
    use_store(context, move |context, store| {
        let header = read_final_headers(context, [end_height].into()).remove(&end_height);
        let end_set_id = header.context("the header is unavailable")?.get_set_id(context.parameters());
        Ok([store.get_segment(SegmentKind::Headers, end_height), store.get_segment(SegmentKind::Proofs, end_set_id)])
    })
    .await
}

/// Lists those of the segments `indices` for which this node has a role.
async fn list_roles(
    context: &Arc<NodeContext>,
    keepers: &Arc<Keepers>,
    kind: SegmentKind,
    indices: Range<u64>,
) -> Result<Vec<(Segment, Role)>> {
    let keepers = keepers.clone();
    use_store(context, move |context, store| {
        let (peer, copy_count) = (context.network.local_key(), context.config.storage.header_copy_count.get());
        let is_keeper = keepers.build_filter(peer, copy_count);
        let is_keeper_or_auditor = keepers.build_filter(peer, copy_count.saturating_mul(2));
        let (kept_indices, is_voter) = (store.list_kept_segments(kind)?, keepers.contains_peer(peer));
        let find_role = |segment: Segment| {
            if kept_indices.contains(&segment.index) {
                Some(Role::Keeper)
            } else if !is_keeper_or_auditor(segment) {
                None
            } else if is_keeper(segment) {
                Some(Role::NewKeeper)
            } else {
                is_voter.then_some(Role::Auditor)
            }
        };
        let segments = indices.map(|index| Segment { kind, index });
        Ok(Vec::from_iter(segments.filter_map(|segment| Some((segment, find_role(segment)?)))))
    })
    .await
}

/// A segment that no peer supplies does not delay the others.
async fn run_pass(context: &Arc<NodeContext>, keepers: &Arc<Keepers>, end_height: Height) -> Result<()> {
    let mut result = Ok(());
    for end in find_end_segments(context, end_height).await? {
        let mut roles = list_roles(context, keepers, end.kind, 0..end.index).await?;
        // An auditor checks the keepers before it deletes its own copy.
        let due_roles = use_store(context, move |_, store| {
            roles.retain(|&(segment, role)| {
                role == Role::NewKeeper || role == Role::Auditor && is_stored(store, segment)
            });
            Ok(roles)
        });
        let mut spared_keys = Vec::new();
        for (segment, role) in due_roles.await?.into_iter().rev() {
            if let Err(error) = maintain_segment(context, keepers, segment, role).await {
                // The parts that this node has may be the last copies.
                spared_keys.push(context.chain_store.get_segment_keys(segment));
                result = Err(error);
            }
        }
        if end.kind == SegmentKind::Headers {
            let used_pages = context.old_chain.used_pages.lock();
            let restart_heights = list_restart_child_heights(context);
            let restart_pages = restart_heights.range(..end_height).map(|height| height / PAGE_LENGTH);
            let spared_pages = used_pages.iter().copied().chain(restart_pages);
            spared_keys.extend(spared_pages.map(|index| index * PAGE_LENGTH..(index + 1) * PAGE_LENGTH));
        }
        use_store(context, move |_, store| Ok(store.delete_segments_before(end, &spared_keys)?)).await?;
    }
    result
}

/// Returns whether `store` has the last item of `segment`.
fn is_stored(store: &ChainStore, segment: Segment) -> bool {
    let key = store.get_segment_keys(segment).end - 1;
    match segment.kind {
        SegmentKind::Headers => matches!(store.read_header(key), Ok(Some(_))),
        SegmentKind::Proofs => matches!(store.read_finality_proof(key), Ok(Some(_))),
    }
}

/// Takes one of `unchecked_segments`. Each round has a random order, so that frequent restarts leave none out.
async fn check_next_segment(
    context: &Arc<NodeContext>,
    keepers: &Arc<Keepers>,
    end_height: Height,
    unchecked_segments: &mut Vec<Segment>,
) -> Result<()> {
    if unchecked_segments.is_empty() {
        for end in find_end_segments(context, end_height).await? {
            let roles = list_roles(context, keepers, end.kind, 0..end.index).await?;
            unchecked_segments.extend(roles.into_iter().map(|(segment, _)| segment));
        }
        unchecked_segments.shuffle(&mut rand::rng());
    }
    let Some(Segment { kind, index }) = unchecked_segments.pop() else { return Ok(()) };
    match list_roles(context, keepers, kind, index..index + 1).await?.pop() {
        Some((segment, role)) => maintain_segment(context, keepers, segment, role).await,
        None => Ok(()),
    }
}

async fn maintain_segment(context: &Arc<NodeContext>, keepers: &Keepers, segment: Segment, role: Role) -> Result<()> {
    let list_predecessors = || keepers.list_predecessors(segment, context.network.local_key());
    match role {
        Role::Keeper => heal_segment(context, segment).await,
        Role::Auditor if has_enough_copies(context, segment, list_predecessors()).await => Ok(()),
        Role::Auditor | Role::NewKeeper => keep_segment(context, segment).await,
    }
}

/// Fetches the damaged or missing parts of a kept segment. It asks for one at a time, since a peer may lack others.
async fn heal_segment(context: &Arc<NodeContext>, segment: Segment) -> Result<()> {
    let keys = context.chain_store.get_segment_keys(segment);
    let mut indices = match segment.kind {
        SegmentKind::Proofs => Vec::from_iter(keys),
        SegmentKind::Headers => {
            fill_page_roots(context, keys.clone(), Urgency::Background).await?;
            Vec::from_iter(keys.start / PAGE_LENGTH..keys.end / PAGE_LENGTH)
        }
    };
    // A part that no peer has ends the round, and must not hide the same others every time.
    indices.shuffle(&mut rand::rng());
    for index in indices {
        match segment.kind {
            SegmentKind::Proofs => fill_proofs(context, index..index + 1, Urgency::Background).await?,
            SegmentKind::Headers => fill_pages(context, index..index + 1, Urgency::Background).await?,
        }
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn departure_of_a_voter_requires_a_pass_and_an_arrival_does_not() {
        let build_inputs = |end_height, indices: &[u8]| PassInputs {
            end_height,
            voter_ids: indices.iter().map(|&index| OperatorId([index; 32])).collect(),
        };
        let completed = build_inputs(64, &[1, 2, 3]);
        for (end_height, indices, expected) in [
            (64, &[1, 2, 3][..], false),
            (64, &[1, 2, 3, 4], false),
            (64, &[1, 2], true),
            (64, &[1, 2, 4], true),
            (128, &[1, 2, 3], true),
        ] {
            assert_eq!(
                build_inputs(end_height, indices).requires_pass_after(&completed),
                expected,
                "{end_height} {indices:?}"
            );
        }
    }
}
