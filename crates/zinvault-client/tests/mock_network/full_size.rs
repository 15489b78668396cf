//! The routes that only [`MockNetwork::start_full_size`] has, and which a gateway's background tasks use.

use std::sync::Arc;

use axum::Router;
use zinvault_client::wire::*;
use zinvault_http::RouterExt;

use super::MockNetwork;

pub fn build_router(network: Arc<MockNetwork>) -> Router {
    if network.genesis.accounts.is_empty() {
        return Router::new();
    }
    let get_parameters = async |network: Arc<MockNetwork>, request: ParametersRequest| {
        let chain = network.chain.lock();
        let proof = chain.fixed_state.as_ref().and_then(|state| state.prove_parameters());
        Ok((chain.build_state_anchor(request.known_anchor_hash), proof.expect("the state is of a current version")))
    };
    Router::new()
        .route_request(get_parameters)
        .route_request(async |_, _: ActivityRequest| Ok(Vec::new()))
        .route_request(async |_, _: CatalogChangeRequest| Ok(0))
        .with_state(network)
}
