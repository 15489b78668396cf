//! The routes that answer only if the mock's state has accounts, and which a gateway's background tasks use.

use std::sync::Arc;

use axum::Router;
use zinvault_client::wire::*;
use zinvault_http::RouterExt;

use super::MockNetwork;

pub fn build_router(network: Arc<MockNetwork>) -> Router {
    fn build_error() -> WireError {
        WireError::new(ErrorCode::NotFound, "the mock has no accounts")
    }
    let get_parameters = async |network: Arc<MockNetwork>, request: ParametersRequest| {
        let chain = network.chain.lock();
        let proof = chain.find_account_state().and_then(|state| state.prove_parameters()).ok_or_else(build_error)?;
        Ok((chain.build_state_anchor(request.known_anchor_hash), proof))
    };
    let read_log = async |network: Arc<MockNetwork>, request: CatalogLogRequest| {
        let is_requested = |entry: &StoredEntry| request.deal_indices.iter().any(|it| it.contains(&entry.deal_index));
        Ok(network.chain.lock().list_catalog_entries().filter(is_requested).collect())
    };
    Router::new()
        .route_request(get_parameters)
        .route_request(read_log)
        .route_request(async |network: Arc<MockNetwork>, _: ActivityRequest| {
            network.chain.lock().find_account_state().map(|_| Vec::new()).ok_or_else(build_error)
        })
        .route_request(async |_, _: CatalogChangeRequest| Ok(0))
        .with_state(network)
}
