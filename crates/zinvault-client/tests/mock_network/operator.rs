//! One mock operator's HTTP routes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::HeaderMap;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use zinvault_client::FileDigest;
use zinvault_client::wire::*;
use zinvault_http::{Encoded, RouterExt};
use zinvault_ledger::deal::DealProof;
use zinvault_ledger::ids::{AccountId, FileId};
use zinvault_ledger::light::{ChainProof, FinalityProof};
use zinvault_ledger::state::OrderProof;
use zinvault_seal::content::{Subtree, count_segments};

use super::{HOLDERS, MockNetwork};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Accepts connections and never answers.
    Frozen,
    /// Fails every request.
    Unavailable,
    /// Serves only the bytes that it holds.
    Syncing,
    /// Decodes any file from parity.
    DecodesParity,
    /// Flips a bit in every segment.
    WrongBytes,
    /// Flips a bit in the segment with this index.
    WrongSegment(u64),
    /// Overstates file sizes by one byte.
    WrongSize,
    /// Lowers the price in deal proofs.
    WrongDealProofs,
    /// Omits a block from chain proofs.
    WrongChainProofs,
    /// Reports a tip far above the real one.
    WrongTip,
    /// Reports a final height that is this far above the real one.
    WrongFinalHeight(u64),
    /// Sends headers of a protocol version that the client lacks.
    NewerVersion,
    /// Reports that the chain has halted.
    ReportsPause,
    /// Claims to know no file.
    DeniesFiles,
    /// Lists no deal, and gives each deal another account in the proofs that it is asked for.
    WrongAccounts,
    /// Sends the same proofs, and fails every other request.
    OnlyWrongAccounts,
    /// Has no volume's deals, like a node that holds no copy.
    LacksDeals,
    /// Has no volume's deals either, but decodes them from parity.
    DecodesDeals,
    /// Acknowledges uploads and never submits them.
    DropsUploads,
    /// Claims that no account can pay.
    RefusesUploads,
    /// Fills the list of a file's volumes with others, so that only the second page has the real one.
    ListsManyVolumes,
    /// Cannot read the first segment of a selected deal, although another deal has the same bytes.
    SelectsDamagedDeal,
    /// Also lists a volume whose holders are unknown.
    ListsUnreachableVolume,
    /// Reports saved deals as pending unless the request asks for the last final block.
    LagsBehindFinality,
}

#[derive(Clone)]
struct Operator {
    network: Arc<MockNetwork>,
    index: usize,
}

impl Operator {
    fn get_behavior(&self) -> Behavior {
        self.network.behaviors.lock()[self.index]
    }

    fn locate_file(&self, file_id: FileId) -> Vec<VolumeLocation> {
        let is_known = self.network.chain.lock().list_final_deals(file_id).next().is_some();
        let operator_ids = self.network.genesis.founders[HOLDERS].iter().map(|founder| founder.compute_id()).collect();
        let location = VolumeLocation { volume_id: 0, operator_ids };
        match self.get_behavior() {
            _ if !is_known => Vec::new(),
            Behavior::DeniesFiles => Vec::new(),
            Behavior::ListsManyVolumes => {
                Vec::from_iter((0..2_000).rev().map(|volume_id| VolumeLocation { volume_id, ..location.clone() }))
            }
            Behavior::ListsUnreachableVolume => {
                vec![VolumeLocation { volume_id: 1, operator_ids: Vec::new() }, location]
            }
            _ => vec![location],
        }
    }
}

pub fn build_router(network: Arc<MockNetwork>, index: usize) -> Router {
    let operator = Operator { network, index };
    Router::new()
        .route(UPLOAD_PATH, post(accept_upload).layer(DefaultBodyLimit::disable()))
        .route(STATUS_PATH, get(get_report))
        .route_request(async |_: Operator, _: zinvault_client::wire::AdmissionRequest| Ok(()))
        .route_request(get_tip)
        .route_request(get_events)
        .route_request(get_state)
        .route_request(get_finality)
        .route_request(get_chain_proof)
        .route_request(look_up_files)
        .route_request(look_up_page)
        .route_request(get_deals)
        .route_request(list_deal_indices)
        .route_request(prove_deals)
        .route_request(get_segment)
        .route_request(read_part)
        .route_request(get_orders)
        .route_request(get_deal_segment)
        .route_request(recover_segment)
        .route_request(recover_deals)
        .fallback(async || WireError::new(ErrorCode::NotFound, "the mock has no ledger state"))
        .layer(from_fn_with_state(operator.clone(), filter_request))
        .with_state(operator)
}

async fn filter_request(
    State(operator): State<Operator>,
    request: axum::extract::Request,
    next: Next,
) -> Result<Response, WireError> {
    let path = request.uri().path();
    if path == EventsRequest::PATH {
        operator.network.event_request_count.fetch_add(1, Ordering::Relaxed);
    } else if [LookupRequest::PATH, DealsRequest::PATH, ChainProofRequest::PATH].contains(&path) {
        operator.network.query_count.fetch_add(1, Ordering::Relaxed);
    }
    match operator.get_behavior() {
        Behavior::Frozen => std::future::pending().await,
        Behavior::OnlyWrongAccounts if path == DealProofsRequest::PATH => Ok(next.run(request).await),
        Behavior::Unavailable | Behavior::OnlyWrongAccounts => {
            Err(WireError::new(ErrorCode::Unavailable, "mock failure"))
        }
        Behavior::Syncing if path != SegmentRequest::PATH => Err(WireError::new(ErrorCode::Syncing, "mock sync")),
        _ => Ok(next.run(request).await),
    }
}

async fn accept_upload(
    State(operator): State<Operator>,
    headers: HeaderMap,
    mut body: Bytes,
) -> Result<Encoded<UploadResponse>, WireError> {
    let (deal, mut chain) = (decode_deal_header(&headers)?.deal, operator.network.chain.lock());
    let entry = body.split_to(deal.entry_size() as usize);
    if FileDigest::from_bytes(&body) != (FileDigest { file_id: deal.file_id, sha256: deal.sha256, size: deal.size }) {
        return Err(WireError::new(ErrorCode::DigestMismatch, "mock digest mismatch"));
    }
    match operator.get_behavior() {
        Behavior::RefusesUploads => return Err(WireError::new(ErrorCode::InsufficientBalance, "mock balance is 0")),
        Behavior::DropsUploads => {}
        _ => {
            chain.files.insert(deal.file_id, body);
            chain.files.extend(deal.catalog_entry.map(|attached| (attached.file_id, entry)));
            chain.pool.push(deal);
        }
    }
    Ok(Encoded(UploadResponse { volume_id: 0 }))
}

async fn get_report(State(operator): State<Operator>) -> Json<NodeReport> {
    Json(NodeReport {
        network_id: operator.network.genesis.compute_network_id(),
        volumes_by_protection: None,
        repair_capacity: None,
        synced: true,
        tip_height: operator.network.chain.lock().get_tip().height,
        pause_reason: (operator.get_behavior() == Behavior::ReportsPause).then(|| "the mock has halted".into()),
    })
}

async fn get_tip(operator: Operator, request: TipRequest) -> Result<TipResponse, WireError> {
    let next_block = operator.network.block_signal.notified();
    if operator.network.chain.lock().get_tip().hash == request.known_tip_hash {
        next_block.await;
    }
    let chain = operator.network.chain.lock();
    let mut tip = chain.get_tip();
    if operator.get_behavior() == Behavior::WrongTip {
        tip.height = u64::MAX;
    }
    let excess = if let Behavior::WrongFinalHeight(excess) = operator.get_behavior() { excess } else { 0 };
    Ok(TipResponse { is_synced: true, tip, finalized_height: chain.get_finalized_height().saturating_add(excess) })
}

async fn get_events(operator: Operator, request: EventsRequest) -> Result<Vec<BlockEvents>, WireError> {
    let chain = operator.network.chain.lock();
    let events = chain.events.iter().filter(|events| events.block.height >= request.first_height);
    Ok(events.take(MAX_EVENT_BLOCKS).cloned().collect())
}

async fn get_state(operator: Operator, request: StateRequest) -> Result<StateResponse, WireError> {
    let chain = operator.network.chain.lock();
    if let Some(state) = &chain.fixed_state {
        let operators = state.list_operators().filter(|_| request.include_all_operators);
        return Ok(StateResponse {
            anchor: chain.build_state_anchor(request.known_anchor_hash),
            accounts: request.account_ids.iter().map(|id| state.prove_account(id)).collect(),
            volumes: Vec::new(),
            operators: operators.map(|it| (it.id, state.prove_operator(&it.id))).collect(),
        });
    }
    let response = if request.include_all_operators { chain.prove_directory() } else { chain.prove_entries(&request) };
    response.ok_or(WireError::new(ErrorCode::NotFound, "the mock has no ledger state"))
}

async fn get_finality(operator: Operator, request: FinalityRequest) -> Result<FinalityProof, WireError> {
    operator.network.finality_request_count.fetch_add(1, Ordering::Relaxed);
    let mut proof = operator.network.chain.lock().prove_finality(request.set_id);
    proof.header.protocol_version += u8::from(operator.get_behavior() == Behavior::NewerVersion);
    Ok(proof)
}

async fn get_chain_proof(operator: Operator, request: ChainProofRequest) -> Result<ChainProof, WireError> {
    let proof = operator.network.chain.lock().prove_burial(request);
    let mut proof = proof.ok_or(WireError::new(ErrorCode::NotFound, "mock block is not buried"))?;
    if operator.get_behavior() == Behavior::WrongChainProofs {
        proof.headers.pop();
    }
    Ok(proof)
}

async fn look_up_files(operator: Operator, request: LookupRequest) -> Result<LookupResponse, WireError> {
    operator.network.lookup_count.fetch_add(1, Ordering::SeqCst);
    let batch = Arc::<[FileId]>::from(&request.file_ids[..]);
    operator.network.lookup_batches.lock().extend(batch.iter().map(|file_id| (*file_id, batch.clone())));
    drop(operator.network.lookup_gate.read().await);
    let indexed_height = operator.network.chain.lock().get_finalized_height();
    let list_volumes =
        |file_id: &FileId| Vec::from_iter(operator.locate_file(*file_id).into_iter().take(MAX_FILE_VOLUMES));
    Ok(LookupResponse { indexed_height, files: request.file_ids.iter().map(list_volumes).collect() })
}

async fn look_up_page(operator: Operator, request: LookupPageRequest) -> Result<LookupResponse, WireError> {
    let indexed_height = operator.network.chain.lock().get_finalized_height();
    let volumes =
        operator.locate_file(request.file_id).into_iter().filter(|it| it.volume_id < request.before_volume_id);
    Ok(LookupResponse { indexed_height, files: vec![volumes.take(MAX_FILE_VOLUMES).collect()] })
}

async fn get_deals(operator: Operator, request: DealsRequest) -> Result<DealsResponse, WireError> {
    let mut response = operator.network.chain.lock().find_deals(&request.queries);
    if matches!(operator.get_behavior(), Behavior::LacksDeals | Behavior::DecodesDeals) {
        response.results.fill(None);
    }
    let is_stale = request.min_height < operator.network.chain.lock().get_finalized_height();
    for (query, deals) in request.queries.iter().zip(response.results.iter_mut().flatten()) {
        match (operator.get_behavior(), deals.first_mut()) {
            _ if query.volume_id != 0 => deals.clear(),
            (Behavior::LagsBehindFinality, Some(StoredDeal::Saved { proof, .. })) if is_stale => {
                *deals = vec![StoredDeal::Pending(proof.entry)];
            }
            (Behavior::DeniesFiles | Behavior::WrongAccounts, _) => deals.clear(),
            (Behavior::WrongDealProofs, Some(StoredDeal::Saved { proof, .. })) => proof.entry.price -= 1,
            _ => {}
        }
    }
    Ok(response)
}

async fn list_deal_indices(operator: Operator, request: DealIndicesRequest) -> Result<Vec<Vec<u32>>, WireError> {
    let (is_honest, chain) = (operator.get_behavior() != Behavior::DeniesFiles, operator.network.chain.lock());
    let list_indices = |query: &DealQuery| {
        chain.list_final_deals(query.file_id).filter(|_| is_honest).map(|(index, _)| index).collect()
    };
    Ok(request.queries.iter().map(list_indices).collect())
}

async fn prove_deals(operator: Operator, request: DealProofsRequest) -> Result<Vec<DealProof>, WireError> {
    let prove_deal = |&deal_index| {
        let mut proof = operator.network.chain.lock().prove_deal(deal_index, &request.prefix).unwrap();
        if matches!(operator.get_behavior(), Behavior::WrongAccounts | Behavior::OnlyWrongAccounts) {
            proof.entry.account_id = AccountId::ZERO;
        }
        proof
    };
    Ok(request.deal_indices.iter().map(prove_deal).collect())
}

async fn get_orders(operator: Operator, request: OrdersRequest) -> Result<(StateAnchor, OrderProof), WireError> {
    operator.network.order_request_count.fetch_add(1, Ordering::Relaxed);
    let response = operator.network.chain.lock().prove_orders(&request.scopes);
    response.ok_or(WireError::new(ErrorCode::NotFound, "the mock has no ledger state"))
}

async fn read_part(operator: Operator, request: ReadRequest) -> Result<ReadResponse, WireError> {
    if !operator.network.has_read_route.load(Ordering::Relaxed) {
        return Err(WireError::new(ErrorCode::NotFound, "the mock lacks the route"));
    }
    let deals = Vec::from_iter(operator.network.chain.lock().list_final_deals(request.file_id));
    let expires_at_ms = deals.last().map(|(_, entry)| entry.expires_at_ms);
    Ok(ReadResponse { content: build_part(&operator, request), expires_at_ms })
}

async fn get_segment(operator: Operator, request: SegmentRequest) -> Result<SegmentResponse, WireError> {
    Ok(build_part(&operator, ReadRequest { file_id: request.file_id, part: FilePart::Segment(request.segment_index) }))
}

fn build_part(operator: &Operator, request: ReadRequest) -> SegmentResponse {
    let (volumes, chain) = (operator.locate_file(request.file_id), operator.network.chain.lock());
    if volumes.is_empty() || !HOLDERS.contains(&operator.index) {
        return SegmentResponse::NotHeld { indexed_height: chain.get_finalized_height(), volumes };
    }
    let file = &chain.files[&request.file_id];
    let file_size = file.len() as u64;
    let subtree = match request.part {
        FilePart::Segment(index) => Subtree::for_segment(file_size, index.min(count_segments(file_size) - 1)),
        FilePart::LastChunk => Subtree::for_chunk(file_size, zinvault_seal::count_chunks(file_size) - 1),
    };
    let subtree = subtree.unwrap();
    let segment_index = subtree.byte_range().start / SEGMENT_LENGTH;
    operator.network.sent_file_bytes.fetch_add(subtree.byte_count(), Ordering::Relaxed);
    let bytes = file[subtree.byte_range().start as usize..][..subtree.byte_count()].to_vec();
    let mut segment = Segment { file_size, path: subtree.build_path_from_file(file), bytes };
    match operator.get_behavior() {
        Behavior::WrongBytes => segment.bytes[0] ^= 1,
        Behavior::WrongSegment(wrong_index) if wrong_index == segment_index => segment.bytes[0] ^= 1,
        Behavior::WrongSize => segment.file_size += 1,
        _ => {}
    }
    SegmentResponse::Segment(segment)
}

async fn get_deal_segment(operator: Operator, request: DealSegmentRequest) -> Result<SegmentResponse, WireError> {
    match (operator.get_behavior(), request.segment.segment_index) {
        (Behavior::SelectsDamagedDeal, 0) => Err(WireError::new(ErrorCode::Unavailable, "mock damage")),
        _ => get_segment(operator, request.segment).await,
    }
}

async fn recover_deals(operator: Operator, request: RecoverDealsRequest) -> Result<DealsResponse, WireError> {
    match operator.get_behavior() {
        Behavior::DecodesDeals => Ok(operator.network.chain.lock().find_deals(&request.queries)),
        _ => Err(WireError::new(ErrorCode::Unavailable, "the mock has no parity")),
    }
}

async fn recover_segment(operator: Operator, request: RecoverSegmentRequest) -> Result<Segment, WireError> {
    if operator.get_behavior() == Behavior::DecodesParity
        && let SegmentResponse::Segment(segment) =
            get_segment(Operator { index: HOLDERS.start, ..operator }, request.0).await?
    {
        return Ok(segment);
    }
    Err(WireError::new(ErrorCode::Unavailable, "the mock has no parity"))
}
