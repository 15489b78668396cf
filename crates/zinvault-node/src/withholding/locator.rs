//! Tells the ledger where the withheld deals in this operator's volumes lie, so that audits leave them out.
//!
//! Three changes can add such a deal: an order, which the file index maps to volumes, the growth of a volume, and the
//! expiry of a deal whose file another account withholds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;
use zinvault_consensus::ChainView;
use zinvault_ledger::batch::VerifiedBatch;
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::withholding::{DealLocations, MAX_LOCATED_DEALS, WithholdingRecord};
use zinvault_store::StoreResult;

use super::remote_locator::{keeps_shard_of, locate_without_holders};
use crate::file_locator::IndexedState;
use crate::{NodeContext, run_blocking};

struct Locator {
    context: Arc<NodeContext>,
    operator_id: OperatorId,
    /// The tip whose orders have been looked up, the indexed state at that time, and whether the index was complete.
    last_search: Option<(State, Arc<IndexedState>, bool)>,
    /// The volumes that may have withheld deals which no final block has located.
    pending_ids: BTreeSet<VolumeId>,
    /// The next time at which a public deal for a withheld file expires in each volume.
    next_expiries_ms: BTreeMap<VolumeId, u64>,
    /// The tasks for pending volumes of which this operator keeps a shard.
    remote_tasks: BTreeMap<VolumeId, AbortOnDropHandle<()>>,
}

/// Examines each view until the future is dropped.
pub(crate) async fn locate_withheld_deals(context: Arc<NodeContext>) -> anyhow::Result<()> {
    let Some(operator_id) = context.operator_id else { return std::future::pending().await };
    let (mut views, indexed_states) = (context.chain.subscribe(), context.file_locator.subscribe());
    let mut locator = Locator {
        context,
        operator_id,
        last_search: None,
        pending_ids: BTreeSet::new(),
        next_expiries_ms: BTreeMap::new(),
        remote_tasks: BTreeMap::new(),
    };
    let mut tip_hash = None;
    loop {
        let is_due = |view: &Arc<ChainView>| {
            view.is_synced() && view.tip.state.has_orders() && Some(view.tip.block.hash) != tip_hash
        };
        let Ok(view) = views.wait_for(is_due).await.map(|view| view.clone()) else {
            return std::future::pending().await;
        };
        tip_hash = Some(view.tip.block.hash);
        let Some(indexed) = indexed_states.borrow().clone() else { continue };
        locator = run_blocking(move || {
            locator.examine_view(&view, indexed);
            locator
        })
        .await;
    }
}

pub(super) fn submit_record(context: &NodeContext, locations: DealLocations) {
    let batch = WithholdingRecord::Locations(locations).sign_batch(&context.network_id, &[&context.keyring]);
    context.chain.queue_batch(VerifiedBatch::assume_verified(batch));
}

impl Locator {
    fn examine_view(&mut self, view: &ChainView, indexed: Arc<IndexedState>) {
        if let Err(error) = self.add_changed_volumes(&view.tip.state, indexed) {
            tracing::warn!(%error, "cannot look up withheld files");
        }
        self.next_expiries_ms.retain(|&volume_id, expiry_ms| {
            let is_due = *expiry_ms <= view.tip.state.timestamp_ms();
            self.pending_ids.extend(is_due.then_some(volume_id));
            !is_due
        });
        self.remote_tasks.retain(|_, task| !task.is_finished());
        for volume_id in std::mem::take(&mut self.pending_ids) {
            if keeps_shard_of(&view.tip.state, volume_id, &self.operator_id) {
                let task = tokio::spawn(locate_without_holders(self.context.clone(), self.operator_id, volume_id));
                self.remote_tasks.insert(volume_id, AbortOnDropHandle::new(task));
            }
            let is_pending = self.submit_locations(view, volume_id).unwrap_or_else(|error| {
                tracing::warn!(%error, volume_id, "cannot locate withheld deals");
                true
            });
            self.pending_ids.extend(is_pending.then_some(volume_id));
        }
    }

    fn add_changed_volumes(&mut self, tip: &State, indexed: Arc<IndexedState>) -> StoreResult<()> {
        let file_locator = &self.context.file_locator;
        let is_complete = file_locator.is_complete_for(&indexed);
        let last_search = self.last_search.as_ref().filter(|(.., was_complete)| *was_complete || !is_complete);
        // An upgrade can extend the existing orders to more deals.
        let last_tip = last_search.map(|(state, ..)| state).filter(|it| !tip.is_upgraded_since(it));
        for file_id in tip.list_ordered_files(last_tip) {
            self.pending_ids.extend(file_locator.index.look_up(&file_id)?.iter().map(|entry| entry.volume_id));
        }
        if let Some((_, last_indexed, _)) = last_search {
            self.pending_ids.extend(indexed.state.list_changed_volumes(&last_indexed.state, &self.operator_id));
        }
        self.last_search = Some((tip.clone(), indexed, is_complete));
        Ok(())
    }

    /// Submits one record if the tip lacks some locations. Returns whether the last final block lacks any.
    fn submit_locations(&mut self, view: &ChainView, volume_id: VolumeId) -> StoreResult<bool> {
        let (Self { context, operator_id, next_expiries_ms, .. }, tip) = (self, &view.tip.state);
        let volume = tip.get_volume(volume_id).filter(|volume| volume.find_replica(operator_id).is_some());
        let Some(volume) = volume else { return Ok(false) };
        let Some(stored) = context.replicas.get_volume(volume_id)? else { return Ok(false) };
        let (mut prefixes, mut is_pending) = (Vec::from_iter(volume.list_recorded_prefixes()), false);
        prefixes.dedup();
        for prefix in prefixes {
            let Some(version) = stored.find_version_with(&prefix) else { continue };
            let (withheld_deals, public_deals): (Vec<_>, Vec<_>) =
                (version.deals().iter_from(0).take(prefix.deal_count as usize))
                    .filter(|(_, entry)| tip.has_withheld_deals(entry.file_id))
                    .partition(|(_, entry)| tip.is_withheld(entry));
            let expiries_ms = public_deals.iter().map(|(_, entry)| entry.expires_at_ms);
            let expiries_ms =
                expiries_ms.filter(|&it| it > tip.timestamp_ms()).chain(next_expiries_ms.remove(&volume_id));
            next_expiries_ms.extend(expiries_ms.min().map(|expiry_ms| (volume_id, expiry_ms)));
            let deals: Vec<_> = (withheld_deals.into_iter())
                .filter(|(_, entry)| !tip.is_located_in(&view.finalized.state, volume_id, entry))
                .inspect(|_| is_pending = true)
                .filter(|(_, entry)| !tip.is_located(volume_id, entry))
                .filter_map(|(deal_index, _)| version.deals().build_proof(deal_index, prefix.deal_count))
                .take(MAX_LOCATED_DEALS)
                .collect();
            if !deals.is_empty() {
                submit_record(context, DealLocations { operator_id: *operator_id, volume_id, prefix, deals });
                break;
            }
        }
        Ok(is_pending)
    }
}
