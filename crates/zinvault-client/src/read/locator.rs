//! Finds the holders of many files with one request, which saves each of them a referral.

use std::sync::Arc;

use zinvault_ledger::ids::{FileId, OperatorId};

use crate::chain::LightClient;
use crate::transport::{CallError, Downlink, Node, QueryBatch, TransferHedge, TransferTimers};
use crate::wire::LookupRequest;

/// What a file in one volume with five copies adds to a response.
const LOCATION_LENGTH: usize = 176;
/// The nearest nodes that are asked, and then as many random ones. Without an answer, each read finds its own holders.
const ASKED_NODE_COUNT: usize = 2;
/// The operators of a file's newest volumes that are returned.
const MAX_HOLDER_COUNT: usize = 8;

/// Answers each query with one node's hint, which may be wrong or empty.
pub(super) async fn locate_files(
    light_client: Arc<LightClient>,
    downlink: Arc<Downlink>,
    timers: Arc<TransferTimers>,
    batch: QueryBatch<FileId, Vec<OperatorId>>,
) {
    let request = &LookupRequest { file_ids: batch.iter().map(|(file_id, _)| *file_id).collect() };
    let reservation = downlink.reserve((LOCATION_LENGTH * batch.len()) as u64).await;
    let call_node = |node: Arc<Node>| async move { Ok::<_, CallError>(node.send_request(request).await?.files) };
    let directory = &light_client.directory;
    let random_nodes = directory.list_nodes().into_iter().take(ASKED_NODE_COUNT);
    let nodes = directory.list_nearest_nodes(ASKED_NODE_COUNT).into_iter().chain(random_nodes);
    let mut hedge = TransferHedge::new(&timers, &reservation, nodes, call_node);
    let files = hedge.wait_for_response().await.map(|(_, files)| files).unwrap_or_default();
    hedge.record_delivery(
        LOCATION_LENGTH * files.iter().take(batch.len()).filter(|volumes| !volumes.is_empty()).count(),
    );
    let mut files = files.into_iter();
    for (_, sender) in batch {
        let holder_ids = files.next().into_iter().flatten().flat_map(|volume| volume.operator_ids);
        let _ = sender.send(Ok(holder_ids.take(MAX_HOLDER_COUNT).collect()));
    }
}
