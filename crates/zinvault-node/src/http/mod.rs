//! The HTTP server, and the routes that need only the chain.

mod blocks;
pub(crate) mod server;
mod status;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::Uri;
use axum::routing::get;
use zinvault_wire::server::RouterExt;
use zinvault_wire::{ErrorCode, SubmitRequest, WireError};

use crate::{NodeContext, run_blocking};

/// Builds the routes for status, blocks, metrics and record submission, and the response to unknown paths.
pub(crate) fn build_router(context: &Arc<NodeContext>) -> Router {
    let network_metrics = Arc::new(status::NetworkMetrics::register(&context.metrics));
    Router::new()
        .route("/v1/status", get(status::get_status))
        .route("/v1/blocks/{height}", get(blocks::get_block))
        .route("/metrics", get(move |context| status::get_metrics(context, network_metrics)))
        .route_request(submit_record)
        .fallback(reject_unknown_route)
        .with_state(context.clone())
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

async fn reject_unknown_route(State(context): State<Arc<NodeContext>>, uri: Uri) -> WireError {
    let build_not_found = || WireError::new(ErrorCode::NotFound, format!("no route has the path {}", uri.path()));
    context.require_synced().err().unwrap_or_else(build_not_found)
}
