//! The HTTP server, and the routes that need only the chain.

pub(crate) mod arrivals;
mod bandwidth;
mod blocks;
mod client_delay;
mod status;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderValue, Uri};
use axum::middleware::{map_request, map_response};
use axum::response::Response;
use axum::routing::get;
use tokio::net::TcpListener;
use zinvault_config::fit_to_file_limit;
use zinvault_http::{HttpServer, MeteredSocket, RouterExt, check_body_fields};
use zinvault_ledger::ids::NetworkId;
use zinvault_net::PeerNetwork;
use zinvault_net::faults::FaultConfig;
use zinvault_wire::{
    ErrorCode, NETWORK_HEADER, STATUS_PATH, SubmitRequest, UploadOrder, UploadOrderRequest, WireError,
};

use crate::{NodeContext, run_blocking};

/// A gateway uses one connection for each upload in flight.
const MAX_CONNECTION_COUNT: usize = 16_384;
const MAX_PRIVATE_CONNECTION_COUNT: usize = 64;

/// Serves `router` with at most a quarter of the process's file descriptors.
pub(crate) async fn serve_http(
    listener: TcpListener,
    router: Router,
    network_id: NetworkId,
    network: PeerNetwork,
    faults: Option<FaultConfig>,
) -> anyhow::Result<()> {
    let server = HttpServer::new(fit_to_file_limit(MAX_CONNECTION_COUNT, 4));
    let headers = [(NETWORK_HEADER, HeaderValue::try_from(network_id.to_string())?)];
    let add_headers = move |response: Response| std::future::ready((headers.clone(), response));
    let router = bandwidth::add_limits(router.layer(map_request(check_body_fields)), network.bandwidth());
    let router = router.layer(map_response(add_headers));
    let count_bytes = |socket| bandwidth::CountedSocket { socket, network: network.clone() };
    let Some(faults) = faults.filter(|faults| faults.client_delay_ms.is_some()) else {
        match server.serve_with_handshake(&listener, router, |socket| std::future::ready(Ok(count_bytes(socket)))).await {}
    };
    let delay_socket = |socket: MeteredSocket| {
        let delay = socket.get_peer_address().map(|address| faults.compute_client_delay(address.ip()));
        let socket = count_bytes(socket);
        async move { Ok(client_delay::delay_socket(socket, delay?).await) }
    };
    match server.serve_with_handshake(&listener, router, delay_socket).await {}
}

/// Makes all responses of `router` tell clients when the archive may refuse a file, so that they sign no deal for it.
pub(crate) fn add_archive_room_header(router: Router, context: Arc<NodeContext>) -> Router {
    router.layer(map_response(move |mut response: Response| {
        let state = &context.chain.get_view().tip.state;
        let room_bytes = state.get_archive_room_bytes().filter(|bytes| *bytes < state.parameters().max_file_bytes);
        room_bytes.map(|bytes| response.headers_mut().insert(zinvault_wire::ARCHIVE_ROOM_HEADER, bytes.into()));
        std::future::ready(response)
    }))
}

/// Adds the routes for monitoring to the public `router`, and serves them on `private_listener` if there is one.
pub(crate) fn add_monitoring(
    context: &Arc<NodeContext>,
    router: Router,
    private_listener: Option<TcpListener>,
) -> Router {
    let network_metrics = Arc::new(status::NetworkMetrics::register(&context.metrics));
    let probes = Router::new().route("/healthz", get("ok\n")).route("/readyz", get(status::get_readiness));
    let all_routes =
        probes.clone().route("/metrics", get(move |context| status::get_metrics(context, network_metrics)));
    let [probes, all_routes] = [probes, all_routes].map(|routes| routes.with_state(context.clone()));
    let Some(listener) = private_listener else { return router.merge(all_routes) };
    context.spawn_service("private http", async move {
        match HttpServer::new(MAX_PRIVATE_CONNECTION_COUNT).serve(&listener, all_routes).await {}
    });
    router.merge(probes)
}

/// Builds the routes for status, blocks and record submission, and the response to unknown paths.
pub(crate) fn build_router(context: &Arc<NodeContext>) -> Router {
    Router::new()
        .route(STATUS_PATH, get(status::get_status))
        .route("/v1/blocks/{height}", get(blocks::get_block))
        .route_request(submit_record)
        .route_request(get_upload_order)
        .fallback(reject_unknown_route)
        .with_state(context.clone())
        .merge(arrivals::start_recording(context))
        .merge(crate::saving_trace::build_router(context))
}

async fn submit_record(context: Arc<NodeContext>, request: SubmitRequest) -> Result<(), WireError> {
    let (view, network_id) = (context.require_synced()?, context.network_id);
    let check_batch = move || {
        let batch = request.batch.verify(&network_id).map_err(|error| error.to_string())?;
        // The pool also admits records that may apply later, but a client needs the cause now.
        view.tip.state.check_batch(&batch).map_err(|error| error.to_string()).map(|()| batch)
    };
    let batch = run_blocking(check_batch).await.map_err(|cause| WireError::new(ErrorCode::InvalidRecord, cause))?;
    Ok(context.chain.submit_batch(batch).await?)
}

async fn get_upload_order(context: Arc<NodeContext>, _: UploadOrderRequest) -> Result<UploadOrder, WireError> {
    Ok(UploadOrder::from(&context.require_synced()?.tip.state))
}

async fn reject_unknown_route(State(context): State<Arc<NodeContext>>, uri: Uri) -> WireError {
    let build_not_found = || WireError::new(ErrorCode::NotFound, format!("no route has the path {}", uri.path()));
    context.require_synced().err().unwrap_or_else(build_not_found)
}
