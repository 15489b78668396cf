//! What recent blocks did to uploads, which clients follow to show progress and to know when receipts are due.

use std::collections::BTreeSet;

use zinvault_consensus::{ChainBlock, ChainView};
use zinvault_ledger::ids::AccountId;
use zinvault_ledger::outcome::Outcome;
use zinvault_wire::{
    ActivityRequest, BlockActivity, BlockEvents, DealEvent, EventsRequest, MAX_EVENT_BLOCKS, SealEvent,
};

pub(super) fn list_events(view: &ChainView, request: EventsRequest) -> Vec<BlockEvents> {
    let account_ids = request.account_ids.map(BTreeSet::from_iter);
    let blocks = view.recent_blocks.iter().filter(|block| block.header().height >= request.first_height);
    blocks.take(MAX_EVENT_BLOCKS).map(|block| describe_block(block, account_ids.as_ref())).collect()
}

pub(super) fn list_activity(view: &ChainView, request: ActivityRequest) -> Vec<BlockActivity> {
    let heights = request.first_height..=view.finalized.block.height;
    let blocks = view.recent_blocks.iter().filter(|block| heights.contains(&block.header().height));
    let activity = blocks.map(|block| BlockActivity {
        height: block.header().height,
        timestamp_ms: block.header().timestamp_ms,
        deal_count: block.applied.appended.iter().flat_map(|it| &it.entries).filter(|it| !it.is_catalog_entry()).count()
            as u64,
        repair_backlog: block.applied.state.count_degraded_volumes(),
    });
    activity.collect()
}

fn describe_block(block: &ChainBlock, account_ids: Option<&BTreeSet<AccountId>>) -> BlockEvents {
    let mut events =
        BlockEvents { block: block.to_ref(), parent_hash: block.header().parent_hash, ..Default::default() };
    for appended in &block.applied.appended {
        let entries =
            appended.entries.iter().filter(|entry| account_ids.is_none_or(|ids| ids.contains(&entry.account_id)));
        events.deals.extend(entries.filter(|entry| !entry.is_attached_entry()).map(|entry| DealEvent {
            deal_id: entry.compute_deal_id(),
            volume_id: appended.volume_id,
            end_chunk: entry.end_chunk(),
        }));
    }
    for outcome in &block.applied.outcomes {
        match *outcome {
            Outcome::Saved(saved) => events.saved.push(saved),
            Outcome::SealRecorded { volume_id, operator_id, version } => {
                events.seals.push(SealEvent { volume_id, operator_id, sealed_chunk_count: version.sealed_chunk_count });
            }
            _ => {}
        }
    }
    let releases = block.applied.list_releases();
    events.seals.extend(releases.map(|(volume_id, chunk_count)| SealEvent::from_release(volume_id, chunk_count)));
    events
}
