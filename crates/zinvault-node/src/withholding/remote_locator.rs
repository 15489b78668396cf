//! Locates the withheld deals of a volume whose holders are down. Until then, its shards would reveal those deals.

use std::sync::Arc;

use zinvault_ledger::deal::{DealEntry, DealProof};
use zinvault_ledger::ids::{OperatorId, VolumeId};
use zinvault_ledger::state::State;
use zinvault_ledger::withholding::{DealLocations, MAX_LOCATED_DEALS};
use zinvault_seal::merkle::{Accumulator, MerkleTree};

use super::locator::submit_record;
use crate::transfer::{TransferError, VolumeSource};
use crate::{NodeContext, run_blocking};

/// Returns whether the operator keeps a shard that covers the volume.
pub(super) fn keeps_shard_of(state: &State, volume_id: VolumeId, operator_id: &OperatorId) -> bool {
    let shard_ids = state.get_volume(volume_id).into_iter().flat_map(|volume| volume.list_shard_ids());
    shard_ids.filter_map(|id| state.get_volume(id)).any(|shard| shard.find_replica(operator_id).is_some())
}

/// Returns once a holder of the volume is connected, or a final block has located all its withheld deals.
pub(super) async fn locate_without_holders(context: Arc<NodeContext>, operator_id: OperatorId, volume_id: VolumeId) {
    let dial_holders = || {
        let state = &context.chain.get_view().tip.state;
        let holder_ids = state.get_volume(volume_id).into_iter().flat_map(|volume| volume.holder_ids());
        let keys = holder_ids.filter_map(|id| Some(state.get_operator(&id)?.keys.transport_key));
        keys.inspect(|key| context.network.connect(*key)).filter(|key| context.network.is_connected(key)).count() > 0
    };
    dial_holders();
    loop {
        tokio::time::sleep(context.time_unit()).await;
        if dial_holders() {
            return;
        }
        match submit_locations(&context, operator_id, volume_id).await {
            Ok(false) => return,
            Ok(true) => {}
            Err(error) => tracing::debug!(%error, volume_id, "cannot fetch the deals of a volume without holders"),
        }
    }
}

/// Returns whether the last final block lacks any location.
async fn submit_locations(
    context: &NodeContext,
    operator_id: OperatorId,
    volume_id: VolumeId,
) -> Result<bool, TransferError> {
    let view = context.chain.get_view();
    let (tip, final_state) = (view.tip.state.clone(), view.finalized.state.clone());
    let Some(volume) = tip.get_volume(volume_id) else { return Ok(false) };
    let saved_prefixes = volume.list_recorded_prefixes().filter(|it| it.deal_count <= volume.saved_prefix.deal_count);
    let Some(prefix) = saved_prefixes.max_by_key(|prefix| prefix.deal_count) else { return Ok(false) };
    let source = VolumeSource::new(&context.network, &tip, volume_id, &volume.list_source_ids());
    let source = source.with_own_copy(context, volume).with_parity(context, &tip, volume, false);
    let entries = source.fetch_deal_entries(Accumulator::default(), prefix).await?;
    let prove_deals = move || {
        let tree: MerkleTree = entries.iter().map(DealEntry::compute_leaf).collect();
        let is_pending =
            |entry: &DealEntry| tip.is_withheld(entry) && !tip.is_located_in(&final_state, volume_id, entry);
        let build_proof = |(entry, deal_index): (DealEntry, u32)| {
            Some(DealProof { entry, deal_index, path: tree.build_path(deal_index.into())? })
        };
        let pending_entries = entries.iter().copied().zip(0..).filter(|(entry, _)| is_pending(entry));
        Vec::from_iter(pending_entries.filter_map(build_proof).take(MAX_LOCATED_DEALS))
    };
    let deals = run_blocking(prove_deals).await;
    let is_pending = !deals.is_empty();
    if is_pending {
        submit_record(context, DealLocations { operator_id, volume_id, prefix, deals });
    }
    Ok(is_pending)
}
