//! Lets a node that is told to stop finish the uploads that it has accepted, so that none is released and sent again.

use std::sync::Arc;

use zinvault_consensus::ChainView;
use zinvault_ledger::ids::{Height, OperatorId};

use crate::NodeContext;
use crate::holder_handle::HolderHandle;

/// A minute in the production profile, which is within systemd's default timeout.
const TIMEOUT_UNITS: u32 = 6;
const POLLS_PER_TIME_UNIT: u32 = 50;

/// Returns whether a deal that the operator seals, from a block up to `max_height`, lacks a final `Saved` outcome.
fn has_unsaved_deals(view: &ChainView, operator_id: OperatorId, max_height: Height) -> bool {
    let state = &view.finalized.state;
    let mut volumes = state.list_operator_volumes(&operator_id).chain(state.list_standby_volumes(&operator_id));
    state.height() < max_height
        || volumes.any(|volume| volume.appends.first().is_some_and(|it| it.height <= max_height))
}

/// Waits while `is_busy` holds. Returns false if the chain stops first, since the remaining work then cannot end.
async fn wait_while(context: &NodeContext, is_busy: impl Fn(&ChainView) -> bool) -> bool {
    loop {
        let view = context.chain.get_view();
        if !is_busy(&view) {
            return true;
        }
        if !view.is_synced() || view.pause_reason.is_some() {
            return false;
        }
        tokio::time::sleep(context.time_unit() / POLLS_PER_TIME_UNIT).await;
    }
}

async fn finish_uploads(context: &NodeContext, operator_id: OperatorId, holder: &HolderHandle) -> bool {
    holder.call_ingest(|mut ingest| ingest.refuse_new_deals());
    if !wait_while(context, |_| holder.call_ingest(|mut ingest| ingest.has_reservations())).await {
        return false;
    }
    let view = context.chain.get_view();
    let (tip, mut max_height) = (&view.tip.state, view.finalized.block.height);
    // An idle chain may not finalize its tip, so only the heights of deals count.
    for volume in tip.list_operator_volumes(&operator_id).chain(tip.list_standby_volumes(&operator_id)) {
        max_height = max_height.max(volume.appends.last().map_or(0, |append| append.height));
    }
    wait_while(context, |view| has_unsaved_deals(view, operator_id, max_height)).await
}

/// Stops the node once a stop is requested and the accepted uploads are saved, or after a timeout.
pub(crate) async fn stop_after_uploads(
    context: Arc<NodeContext>,
    holder: Option<Arc<HolderHandle>>,
) -> anyhow::Result<()> {
    context.stop_request.cancelled().await;
    if let Some((operator_id, holder)) = context.operator_id.zip(holder) {
        let timeout = TIMEOUT_UNITS * context.time_unit();
        match tokio::time::timeout(timeout, finish_uploads(&context, operator_id, &holder)).await {
            Ok(true) => tracing::info!("all accepted uploads are saved"),
            Ok(false) | Err(_) => tracing::warn!("stopping with unsaved uploads, which their senders will repeat"),
        }
    }
    context.shutdown.cancel();
    std::future::pending().await
}
