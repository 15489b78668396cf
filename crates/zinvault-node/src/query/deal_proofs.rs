//! The two routes with which a client proves that holders have omitted none of a file's deals.

use std::sync::Arc;

use zinvault_ledger::deal::DealProof;
use zinvault_wire::{DealIndicesRequest, DealProofsRequest, DealQuery, ErrorCode, Request, WireError};

use super::QueryService;
use super::routes::check_batch_length;
use crate::context::report_store_error;

const MAX_INDEX_COUNT: usize = DealIndicesRequest::MAX_RESPONSE_LENGTH / size_of::<u32>();

pub(super) async fn handle_indices(
    service: Arc<QueryService>,
    request: DealIndicesRequest,
) -> Result<Vec<Vec<u32>>, WireError> {
    check_batch_length("queries", &request.queries)?;
    let indexed = service.wait_for_index(request.min_height).await?;
    let look_up_deals = move |service: &QueryService| {
        let (file_locator, mut index_count) = (&service.context.file_locator, 0);
        let list_indices = |query: &DealQuery| {
            let mut entries = file_locator.index.look_up(&query.file_id).map_err(report_store_error)?;
            entries.retain(|entry| entry.volume_id == query.volume_id);
            index_count += entries.len();
            if index_count > MAX_INDEX_COUNT {
                let message = format!("the queries match over {MAX_INDEX_COUNT} deals");
                return Err(WireError::new(ErrorCode::Unavailable, message));
            }
            Ok(entries.iter().map(|entry| entry.deal_index).collect())
        };
        let lists = request.queries.iter().map(list_indices).collect();
        if !file_locator.is_complete_for(&indexed) {
            return Err(WireError::new(ErrorCode::Syncing, "the node's file index is incomplete"));
        }
        lists
    };
    service.run_query(look_up_deals).await
}

pub(super) async fn handle_proofs(
    service: Arc<QueryService>,
    DealProofsRequest { volume_id, prefix, deal_indices }: DealProofsRequest,
) -> Result<Vec<DealProof>, WireError> {
    check_batch_length("deal_indices", &deal_indices)?;
    let prove_deals = move |service: &QueryService| {
        let stored = service.context.replicas.get_volume(volume_id).map_err(report_store_error)?;
        let version = stored.as_ref().and_then(|stored| stored.find_version_with(&prefix));
        let prove_deal = |&deal_index| {
            version.and_then(|version| version.deals().build_proof(deal_index, prefix.deal_count)).ok_or_else(|| {
                let message = format!("the node cannot prove deal {deal_index} of volume {volume_id}");
                WireError::new(ErrorCode::NotFound, message)
            })
        };
        deal_indices.iter().map(prove_deal).collect()
    };
    service.run_query(prove_deals).await
}
