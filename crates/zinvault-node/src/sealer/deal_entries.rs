//! Finds the deal entries that a copy lacks: in the genesis document, in blocks, or else at other holders.

use std::collections::BTreeSet;
use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_ledger::deal::{DealEntry, VolumePrefix};
use zinvault_ledger::ids::Height;
use zinvault_ledger::outcome::AppendedDeals;
use zinvault_ledger::volume::Volume;
use zinvault_store::replica::StoredVersion;

use crate::NodeContext;
use crate::transfer::VolumeSource;

/// The deals of a volume, as a part that is stored and the entries that follow it.
pub(super) struct VolumeEntries {
    pub stored_prefix: VolumePrefix,
    pub missing_entries: Vec<DealEntry>,
}

/// Loads the entries of `target`, a prefix of the tip's `volume`, that follow the longest match in `versions`.
pub(super) async fn load_entries(
    context: &Arc<NodeContext>,
    view: &ChainView,
    volume: &Volume,
    target: &VolumePrefix,
    versions: &[Arc<StoredVersion>],
    source: &VolumeSource,
) -> anyhow::Result<VolumeEntries> {
    let ledger_prefixes = || {
        let recorded_prefixes = volume.replicas.iter().map(|replica| replica.version.prefix);
        // A recorded prefix beyond the saved one may have been voided since.
        (recorded_prefixes.filter(|prefix| prefix.deal_count <= volume.saved_prefix.deal_count))
            .chain([volume.saved_prefix])
            .chain(volume.appends.iter().map(|append| append.prefix))
            .filter(|prefix| prefix.deal_count <= target.deal_count)
    };
    let find_accumulator = |prefix: VolumePrefix| {
        let version = versions.iter().rfind(|version| version.deals().starts_with(&prefix))?;
        Some((prefix, version.deals().get_accumulator(prefix.deal_count)?))
    };
    let (stored_prefix, accumulator) =
        ledger_prefixes().filter_map(find_accumulator).max_by_key(|(prefix, _)| prefix.deal_count).unwrap_or_default();

    if let Some(shard) = &volume.parity.shard {
        let missing_entries = Vec::from_iter((stored_prefix.deal_count == 0).then_some(shard.entry));
        return Ok(VolumeEntries { stored_prefix, missing_entries });
    }

    // Walks back from the target for as long as blocks supply the entries. The result is in reverse order.
    let mut block_entries: Vec<DealEntry> = Vec::new();
    let mut first_known_index = target.deal_count;
    for height in list_append_heights(view, volume) {
        if first_known_index == stored_prefix.deal_count {
            break;
        }
        let Some(deals) = read_appended_deals(context, view, volume, height).await else { break };
        let start_index = deals.first_deal_index.max(stored_prefix.deal_count);
        if start_index < first_known_index && first_known_index <= deals.prefix.deal_count {
            let [start, end] = [start_index, first_known_index].map(|index| (index - deals.first_deal_index) as usize);
            block_entries.extend(deals.entries[start..end].iter().rev());
            first_known_index = start_index;
        }
    }

    let mut missing_entries = Vec::new();
    if first_known_index > stored_prefix.deal_count {
        let covering_prefixes = ledger_prefixes().filter(|prefix| prefix.deal_count >= first_known_index);
        let peer_prefix = covering_prefixes.min_by_key(|prefix| prefix.deal_count).unwrap_or(*target);
        missing_entries = source.fetch_deal_entries(accumulator, peer_prefix).await?;
        missing_entries.truncate((first_known_index - stored_prefix.deal_count) as usize);
    }
    missing_entries.extend(block_entries.into_iter().rev());
    Ok(VolumeEntries { stored_prefix, missing_entries })
}

/// Lists the known heights at which the volume grew, highest first.
fn list_append_heights(view: &ChainView, volume: &Volume) -> impl Iterator<Item = Height> + use<> {
    let recent_heights = (view.recent_blocks.iter())
        .filter(|block| block.applied.appended.iter().any(|deals| deals.volume_id == volume.id))
        .map(|block| block.header().height);
    let unsaved_heights = volume.appends.iter().map(|append| append.height);
    let heights: BTreeSet<Height> =
        recent_heights.chain(unsaved_heights).chain(volume.is_founding().then_some(0)).collect();
    heights.into_iter().rev()
}

async fn read_appended_deals(
    context: &Arc<NodeContext>,
    view: &ChainView,
    volume: &Volume,
    height: Height,
) -> Option<AppendedDeals> {
    let find_deals = |appended: &[AppendedDeals]| appended.iter().find(|deals| deals.volume_id == volume.id).cloned();
    if height == 0 {
        return find_deals(&context.genesis.list_founding_deals());
    }
    match view.find_recent_block(height) {
        Some(block) => find_deals(&block.applied.appended),
        None => {
            let chain_store = context.chain_store.clone();
            let record = crate::run_blocking(move || chain_store.read_block(height)).await;
            find_deals(
                &record.inspect_err(|error| tracing::warn!(%error, height, "cannot read a block")).ok()??.appended,
            )
        }
    }
}
