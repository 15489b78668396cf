//! The HTTP handlers. `zinvault_wire` specifies each call.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use zinvault_http::RouterExt;
use zinvault_ledger::chunk_proof::ChunkProof;
use zinvault_ledger::ids::{AccountId, FileId};
use zinvault_ledger::light::{ChainProof, FinalityProof};
use zinvault_ledger::state::{OrderProof, ParametersProof, State};
use zinvault_store::StoreResult;
use zinvault_store::index::IndexEntry;
use zinvault_wire::*;

use super::history_sync::take_page;
use super::indexer::KeptVolumes;
use super::proofs::Prover;
use super::segments::{
    handle_deal_segment, handle_owner_deal_segment, handle_owner_segment, handle_read, handle_segment,
};
use super::{QueryService, events, recovery};
use crate::chain::{load_headers, load_proof};
use crate::context::report_store_error;
use crate::file_locator::{list_location_page, list_locations};
use crate::transfer::Refusal;
use crate::withholding::{Access, Reader};

/// The most blocks that one request for deals reads, for volumes that the node does not hold.
const MAX_BLOCK_READS: usize = 32;

type Service = Arc<QueryService>;

pub(super) fn build_router() -> Router<Service> {
    Router::new()
        .route_request(handle_tip)
        .route_request(handle_events)
        .route_request(super::subscriptions::handle_next_events)
        .route_request(super::subscriptions::handle_receipts)
        .route_request(handle_activity)
        .route_request(handle_finality)
        .route_request(handle_header_proof)
        .route_request(handle_chain_proof)
        .route_request(handle_state)
        .route_request(handle_parameters)
        .route_request(handle_transfers)
        .route_request(handle_key_owner)
        .route_request(super::catalog_log::handle_log)
        .route_request(super::catalog_log::handle_change)
        .route_request(super::catalog_log::handle_tip)
        .route_request(handle_lookup)
        .route_request(handle_lookup_page)
        .route_request(handle_deals)
        .route_request(super::deal_proofs::handle_indices)
        .route_request(super::deal_proofs::handle_proofs)
        .route_request(|service, request| handle_segment(service, request, None, Reader::Public))
        .route_request(handle_owner_segment)
        .route_request(handle_read)
        .route_request(|service, RecoverSegmentRequest(request)| {
            recovery::handle_segment(service, request, None, Reader::Public)
        })
        .route_request(recovery::handle_owner_segment)
        .route_request(|service, request| handle_deal_segment(service, request, Reader::Public))
        .route_request(handle_owner_deal_segment)
        .route_request(|service, request| recovery::handle_deals(service, request, false))
        .route_request(|service, zinvault_wire::RecoverStatusRequest(request)| {
            recovery::handle_deals(service, request, true)
        })
        .route_request(handle_history)
        .route_request(|service, request| handle_chunk_proofs(service, request, Reader::Public))
        .route_request(handle_owner_chunk_proofs)
        .route_request(handle_orders)
}

async fn handle_tip(service: Service, request: TipRequest) -> Result<TipResponse, WireError> {
    let mut views = service.context.chain.subscribe();
    let change = views.wait_for(|view| {
        view.tip.block.hash != request.known_tip_hash || view.finalized.block.height != request.known_finalized_height
    });
    let _ = tokio::time::timeout(Duration::from_millis(request.wait_ms.min(MAX_TIP_WAIT_MS).into()), change).await;
    let view = service.context.chain.get_view();
    Ok(TipResponse { is_synced: view.is_synced(), tip: view.tip.block, finalized_height: view.finalized.block.height })
}

pub(super) async fn handle_events(service: Service, request: EventsRequest) -> Result<Vec<BlockEvents>, WireError> {
    check_batch_length("account_ids", request.account_ids.as_deref().unwrap_or_default())?;
    let view = service.context.require_synced()?;
    service.run_query(move |_| Ok(events::list_events(&view, request))).await
}

async fn handle_activity(service: Service, request: ActivityRequest) -> Result<Vec<BlockActivity>, WireError> {
    let view = service.context.require_synced()?;
    service.run_query(move |_| Ok(events::list_activity(&view, request))).await
}

async fn handle_finality(service: Service, request: FinalityRequest) -> Result<FinalityProof, WireError> {
    if let Some(set_id) = request.set_id {
        load_proof(&service.context, set_id).await;
    }
    run_prover(&service, move |prover| prover.prove_finality(request.set_id)).await
}

async fn handle_header_proof(service: Service, request: HeaderProofRequest) -> Result<HeaderProofResponse, WireError> {
    check_batch_length("heights", &request.heights)?;
    load_headers(&service.context, request.heights.iter().copied().collect()).await;
    run_prover(&service, move |prover| prover.prove_headers(&request.heights)).await
}

async fn handle_chain_proof(service: Service, request: ChainProofRequest) -> Result<ChainProof, WireError> {
    super::proofs::wait_until_provable(&service.context, request).await;
    let last_height = request.seal_height.saturating_add(service.context.parameters().confirmation_depth);
    load_headers(&service.context, (request.seal_height..=last_height).chain([request.outcome_height]).collect()).await;
    run_prover(&service.clone(), move |prover| prover.prove_chain(request, &service.trust_path)).await
}

async fn handle_state(service: Service, request: StateRequest) -> Result<StateResponse, WireError> {
    check_batch_length("account_ids", &request.account_ids)?;
    check_batch_length("volume_ids", &request.volume_ids)?;
    check_batch_length("operator_ids", &request.operator_ids)?;
    run_prover(&service, move |prover| Ok(prover.prove_state(request))).await
}

async fn handle_parameters(
    service: Service,
    request: ParametersRequest,
) -> Result<(StateAnchor, ParametersProof), WireError> {
    run_prover(&service, move |prover| prover.prove_parameters(request.known_anchor_hash)).await
}

async fn handle_transfers(service: Service, request: TransfersRequest) -> Result<TransfersResponse, WireError> {
    run_prover(&service, move |prover| prover.prove_transfers(request)).await
}

async fn handle_orders(service: Service, request: OrdersRequest) -> Result<(StateAnchor, OrderProof), WireError> {
    check_batch_length("scopes", &request.scopes)?;
    run_prover(&service, move |prover| prover.prove_orders(request)).await
}

async fn handle_key_owner(service: Service, request: KeyOwnerRequest) -> Result<Option<AccountId>, WireError> {
    let view = service.context.require_synced()?;
    service.run_query(move |_| Ok(view.finalized.state.find_key_owner(&request.key))).await
}

pub(super) async fn handle_lookup(service: Service, request: LookupRequest) -> Result<LookupResponse, WireError> {
    check_batch_length("file_ids", &request.file_ids)?;
    service.lookup_count.inc();
    locate_files(service, request.file_ids, list_locations).await
}

async fn handle_lookup_page(service: Service, request: LookupPageRequest) -> Result<LookupResponse, WireError> {
    let LookupPageRequest { file_id, before_volume_id } = request;
    locate_files(service, vec![file_id], move |entries, state| list_location_page(entries, state, before_volume_id))
        .await
}

async fn locate_files(
    service: Service,
    file_ids: Vec<FileId>,
    select_locations: impl Fn(&[IndexEntry], &State) -> Vec<VolumeLocation> + Send + 'static,
) -> Result<LookupResponse, WireError> {
    let indexed = service.wait_for_index(0).await?;
    let look_up_files = move |service: &QueryService| {
        let file_locator = &service.context.file_locator;
        let locate_file = |file_id| Ok(select_locations(&file_locator.index.look_up(file_id)?, &indexed.state));
        let files = file_ids.iter().map(locate_file).collect::<StoreResult<_>>().map_err(report_store_error)?;
        if !file_locator.is_complete_for(&indexed) {
            return Err(WireError::new(ErrorCode::Syncing, "the node's file index is incomplete"));
        }
        Ok(LookupResponse { indexed_height: indexed.state.height(), files })
    };
    service.run_query(look_up_files).await
}

async fn handle_deals(service: Service, request: DealsRequest) -> Result<DealsResponse, WireError> {
    check_batch_length("queries", &request.queries)?;
    let indexed = service.wait_for_index(request.min_height).await?;
    let find_deals = move |service: &QueryService| {
        let mut remaining_reads = 0..MAX_BLOCK_READS;
        let mut read_block = |height| {
            let record = remaining_reads.next().and_then(|_| service.context.chain_store.read_block(height).ok()?)?;
            Some((record.appended, record.outcomes))
        };
        service
            .context
            .file_locator
            .find_deals(&indexed.state, &request.queries, &mut read_block)
            .map_err(report_store_error)
    };
    service.run_query(find_deals).await
}

async fn handle_history(service: Service, request: HistoryRequest) -> Result<HistoryResponse, WireError> {
    let (context, HistoryRequest { volume_id, after }) = (service.context.clone(), request);
    if !KeptVolumes::new(&context, &*context.require_synced()?).retains_history(volume_id) {
        return Err(WireError::new(ErrorCode::NotFound, format!("this node keeps no history of volume {volume_id}")));
    }
    let read_history =
        move |_: &QueryService| context.file_locator.history.read_history(volume_id).map_err(report_store_error);
    let proofs = take_page(service.run_query(read_history).await?, after);
    load_headers(&service.context, proofs.iter().map(|proof| proof.position.height).collect()).await;
    let prove_events = move |prover: Prover<'_>| {
        let heights: Vec<_> = proofs
            .iter()
            .map(|proof| proof.position.height)
            .take_while(|&height| prover.check_final(height).is_ok())
            .collect();
        let HeaderProofResponse { anchor, headers } = prover.prove_headers(&heights)?;
        Ok(HistoryResponse { anchor, events: proofs.into_iter().zip(headers).collect() })
    };
    run_prover(&service, prove_events).await
}

async fn handle_owner_chunk_proofs(
    service: Service,
    signed: SignedOwnerRequest<ChunkProofRequest>,
) -> Result<Vec<ChunkProof>, WireError> {
    let reader = Reader::authenticate_owner(&service.context, &signed)?;
    handle_chunk_proofs(service, signed.body.request, reader).await
}

async fn handle_chunk_proofs(
    service: Service,
    request: ChunkProofRequest,
    reader: Reader,
) -> Result<Vec<ChunkProof>, WireError> {
    service.context.require_synced()?;
    let access = Access::wait_until_current(&service.context, reader).await?;
    service.run_query(move |service| Ok(crate::audit::build_proofs(&service.context.replicas, &access, request)?)).await
}

impl From<Refusal> for WireError {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::NotStored => ErrorCode::NotFound,
            Refusal::Unreadable => ErrorCode::Unavailable,
            Refusal::TooLarge => ErrorCode::BadRequest,
            Refusal::Withheld => ErrorCode::Withheld,
        };
        Self::new(code, refusal)
    }
}

async fn run_prover<T: Send + 'static>(
    service: &Service,
    work: impl FnOnce(Prover<'_>) -> Result<T, WireError> + Send + 'static,
) -> Result<T, WireError> {
    let view = service.context.require_synced()?;
    service.run_query(move |service| work(Prover::new(&service.context.chain_store, &view)?)).await
}

pub(super) fn check_batch_length<T>(field: &str, items: &[T]) -> Result<(), WireError> {
    if items.len() <= MAX_BATCH_LENGTH {
        return Ok(());
    }
    let message = format!("{field} has {} items, above the limit of {MAX_BATCH_LENGTH}", items.len());
    Err(WireError::new(ErrorCode::BadRequest, message))
}
