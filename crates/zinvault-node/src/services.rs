//! The list of a node's services and routes.

use std::sync::Arc;

use axum::Router;
use futures::FutureExt;

use crate::NodeContext;
use crate::handover::stop_after_uploads;
use crate::operator_metrics::OperatorCollector;

/// Starts every service other than the chain, and returns the routes of the HTTP API.
pub(crate) fn start_services(context: &Arc<NodeContext>) -> anyhow::Result<Router> {
    let router = crate::http::build_router(context);
    context.spawn_service("operator-id", crate::keys::check_operator_id(context.clone()));
    context.spawn_service("disk health", crate::disk_health::monitor_disks(context.clone()));
    crate::replica_disks::spawn_services(context);
    crate::emulated_slowness::start(context);
    context.spawn_service("memory release", zinvault_http::release_memory_periodically().map(Ok));
    crate::query::spawn(context);
    crate::withholding::spawn_services(context);
    let router = router.merge(crate::query::build_router(context));
    let Some(operator_id) = context.operator_id else {
        context.spawn_service("handover", stop_after_uploads(context.clone(), None));
        return Ok(router.merge(crate::ingest::build_observer_router()));
    };
    context.metrics.register_collector(OperatorCollector { operator_id, chain: context.chain.clone() });
    let holder = crate::holder_driver::create_holder(context, operator_id);
    context.spawn_service("handover", stop_after_uploads(context.clone(), Some(holder.clone())));
    let sealer = crate::sealer::start(context, operator_id, &holder)?;
    let (ingest, upload_router) = crate::ingest::start(context, holder.clone(), sealer.clone());
    let auditor = crate::audit::start(context, &holder, &sealer);
    crate::holder_driver::spawn(context, holder, ingest, sealer, auditor);
    Ok(router.merge(upload_router))
}
