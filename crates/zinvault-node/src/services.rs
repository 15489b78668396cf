//! The list of a node's services and routes.

use std::sync::Arc;

use axum::Router;

use crate::NodeContext;

/// Starts every service other than the chain, and returns all HTTP routes.
pub(crate) fn start_services(context: &Arc<NodeContext>) -> anyhow::Result<Router> {
    let router = crate::http::build_router(context);
    crate::query::spawn(context);
    let router = router.merge(crate::query::build_router(context));
    crate::sealer::start(context)?;
    crate::audit::spawn(context);
    let router = router.merge(crate::ingest::start(context));
    Ok(router)
}
