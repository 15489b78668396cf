//! Keeps one local copy of every acknowledged small file that a block can still record, instead of two.
//!
//! A small file leaves the staging store as soon as a durable version contains it. If a reorg then drops its deal,
//! maintenance decodes it into the staging store again before it retires that version. Large files stay staged until
//! their seal is final, because restoring one would stall maintenance.

use std::collections::HashMap;
use std::sync::Arc;

use zinvault_ledger::deal::{Deal, DealEntry};
use zinvault_ledger::ids::{DealId, Height, Tick};
use zinvault_ledger::state::State;
use zinvault_ledger::volume::Volume;
use zinvault_store::StoreResult;
use zinvault_store::replica::StoredVersion;
use zinvault_store::staging::{MAX_SMALL_FILE_SIZE, VerifiedSmallFile};

use super::Sealer;

/// The plaintext that is held in memory for one sync of the staging log.
const RESTORE_BATCH_BYTES: u64 = 8 << 20;

/// Returns the deal of a small file's `entry`, with the latest expiry that its block could have accepted.
fn rebuild_small_deal(tip: &State, entry: &DealEntry) -> Option<Deal> {
    let DealEntry { account_id, file_id, sha256, size, sequence, height, .. } = *entry;
    let expiry_tick = tip.compute_max_tick_at(height) + tip.parameters().compute_deal_lifetime(size);
    (size <= MAX_SMALL_FILE_SIZE).then_some(Deal {
        account_id,
        file_id,
        sha256,
        size,
        sequence,
        expiry_tick,
        catalog_entry: None,
        reservation: None,
    })
}

/// Lists the deals that `version` has sealed completely, the last first.
pub(super) fn list_sealed_deals(version: &StoredVersion) -> impl Iterator<Item = (u32, &DealEntry)> {
    version.deals().iter_from(0).rev().skip_while(|(_, entry)| entry.end_chunk() > version.chunk_count())
}

/// Removes the staged small files that the durable `version` contains after position `previous_chunk_count`.
pub(super) fn release_sealed_files(sealer: &Sealer, version: &StoredVersion, previous_chunk_count: u64) {
    let entries = list_sealed_deals(version).take_while(|(_, entry)| entry.end_chunk() > previous_chunk_count);
    let view = sealer.context.chain.get_view();
    let deals = entries.filter_map(|(_, entry)| rebuild_small_deal(&view.tip.state, entry));
    sealer.context.staging.release_files(deals.map(|deal| (deal.compute_id(), deal.expiry_tick)).collect());
}

/// Durably stages the small files that `versions` contain only outside `tip_volume`, unless their deals expire before
/// `min_expiry_tick`.
pub(super) fn restore_orphaned_files(
    sealer: &Sealer,
    versions: &[Arc<StoredVersion>],
    tip_volume: Option<&Volume>,
    min_expiry_tick: Tick,
) -> StoreResult<()> {
    let view = sealer.context.chain.get_view();
    let (staging, tip) = (&sealer.context.staging, &view.tip.state);
    let min_tick = min_expiry_tick.saturating_sub(tip.parameters().compute_deal_lifetime(MAX_SMALL_FILE_SIZE));
    let is_recent = |height| tip.compute_max_tick_at(height) >= min_tick;
    let (mut files, mut batch_bytes) = (Vec::new(), 0);
    for (version, deal_index, entry) in list_orphaned_deals(versions, tip_volume, is_recent) {
        let Some(deal) = rebuild_small_deal(tip, entry) else { continue };
        let staged_expiry = staging.get_file(&deal.compute_id()).map(|file| file.expiry_tick());
        if deal.expiry_tick < min_expiry_tick || staged_expiry >= Some(deal.expiry_tick) {
            continue;
        }
        match version.read_segment(deal_index, 0).map(|segment| VerifiedSmallFile::new(deal, segment.content.into())) {
            Ok(Ok(file)) => files.push(file),
            Ok(Err(error)) => tracing::warn!(%error, file_id = %deal.file_id, "an orphaned file contradicts its deal"),
            // The other holders have acknowledged the file too.
            Err(error) if error.is_data_loss() => tracing::debug!(%error, "cannot restore an orphaned file"),
            Err(error) => return Err(error),
        }
        batch_bytes += deal.size;
        if batch_bytes >= RESTORE_BATCH_BYTES {
            staging.add_small_files(&std::mem::take(&mut files))?;
            batch_bytes = 0;
        }
    }
    staging.add_small_files(&files)
}

/// Lists the sealed deals of recent heights that the longest stored prefix of `tip_volume` lacks.
fn list_orphaned_deals<'a>(
    versions: &'a [Arc<StoredVersion>],
    tip_volume: Option<&Volume>,
    is_recent: impl Fn(Height) -> bool,
) -> Vec<(&'a StoredVersion, u32, &'a DealEntry)> {
    let count_current_chunks = |version: &'a Arc<StoredVersion>| {
        let volume = tip_volume?;
        let mut prefixes = volume.appends.iter().rev().map(|append| append.prefix).chain([volume.saved_prefix]);
        let prefix = prefixes.find(|prefix| version.deals().starts_with(prefix))?;
        Some((&**version, prefix.chunk_count.min(version.chunk_count())))
    };
    let current = versions.iter().filter_map(count_current_chunks).max_by_key(|(_, chunk_count)| *chunk_count);
    let is_current = |&(index, entry): &(u32, &DealEntry)| {
        current.is_some_and(|(version, end)| entry.end_chunk() <= end && version.deals().get(index) == Some(entry))
    };
    let list_recent_deals = |version| list_sealed_deals(version).take_while(|(_, entry)| is_recent(entry.height));
    let mut orphans = Vec::new();
    for version in versions {
        let deals = list_recent_deals(version).take_while(|deal| !is_current(deal));
        orphans.extend(deals.map(|(index, entry)| (&**version, index, entry)));
    }
    if !orphans.is_empty() {
        // A deal that the tip's chain has recorded earlier is restored with an earlier expiry, so it does not count.
        let current_deals = current.into_iter().flat_map(|(version, _)| list_recent_deals(version)).filter(is_current);
        let mut covered_heights: HashMap<DealId, Height> =
            current_deals.map(|(_, entry)| (entry.compute_deal_id(), entry.height)).collect();
        orphans.retain(|(_, _, entry)| {
            let covered_height = covered_heights.entry(entry.compute_deal_id()).or_default();
            std::mem::replace(covered_height, entry.height.max(*covered_height)) < entry.height
        });
    }
    orphans
}
