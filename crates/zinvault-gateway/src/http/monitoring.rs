//! `GET /metrics`, `/healthz` and `/readyz`.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::future::join_all;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use zinvault_client::wire::WireError;
use zinvault_http::ProcessCollector;

use super::Services;
use super::status::get_gateway_status;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A scrape omits a balance that takes longer.
const BALANCE_TIMEOUT: Duration = Duration::from_secs(2);

/// Which metrics an address serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Exposure {
    Hidden,
    /// Those that name no account and no token, and reveal no private file's size.
    Public,
    Private,
}

pub(super) fn build_router(exposure: Exposure) -> Router<Arc<Services>> {
    let router = Router::new().route("/healthz", get("ok\n")).route("/readyz", get(check_ready));
    match exposure {
        Exposure::Hidden => router,
        _ => router.route("/metrics", get(move |services| get_metrics(services, exposure))),
    }
}

async fn check_ready(services: State<Arc<Services>>) -> Result<&'static str, WireError> {
    services.shutdown.check_running()?;
    get_gateway_status(services).await.map(|_| "ok\n")
}

fn register_gauges(services: &Services, is_ready: bool, registry: &mut Registry) {
    let (position, uploads) = (services.client.get_chain_position(), &services.uploads);
    for (name, help, value) in [
        ("ready", "1 if /readyz answers 200", is_ready.into()),
        ("paused", "1 while the network issues no receipts", services.activity.get_pause_reason().is_some().into()),
        ("expiry_warning", "1 while files need renewal", services.renewal.get_public_warning().is_some().into()),
        ("finalized_height", "The last verified final block", position.finalized_height),
        ("tip_height", "The newest reported block", position.tip_height),
        ("pending_uploads", "Uploads without a receipt", uploads.pending_quota.get_usage()),
        ("max_pending_uploads", "The limit of pending_uploads", uploads.pending_quota.get_limit()),
        ("unsent_uploads", "Uploads that three holders have not acknowledged", uploads.send_queue.quota.get_usage()),
        ("spool_bytes", "Bytes of pending uploads on the disk", uploads.spool_quota.get_usage()),
        ("max_spool_bytes", "The limit of spool_bytes", uploads.spool_quota.get_limit()),
    ] {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
}

/// Account ids and token names have no character that a label would need to escape.
fn register_family(registry: &mut Registry, name: &str, help: &str, label: &'static str, rows: Vec<(String, u64)>) {
    let family = Family::<[(&str, String); 1], Gauge>::default();
    for (label_value, value) in rows {
        family.get_or_create(&[(label, label_value)]).set(value.try_into().unwrap_or(i64::MAX));
    }
    registry.register(name, help, family);
}

async fn register_accounts(services: &Services, registry: &mut Registry) {
    let fetch_balance = |account_id| async move {
        let account = tokio::time::timeout(BALANCE_TIMEOUT, services.client.get_account(account_id)).await;
        Some((account_id.to_string(), account.ok()?.ok()?.balance))
    };
    let account_ids = Vec::from_iter(services.accounts.list_keys().map(|key| key.id));
    let balances = join_all(account_ids.into_iter().map(fetch_balance)).await.into_iter().flatten().collect();
    register_family(registry, "account_balance", "An account's credits", "account_id", balances);
    let (mut budgets, mut amounts) = (Vec::new(), Vec::new());
    for caller in services.credentials.list_created_tokens() {
        budgets.extend(caller.get_rights().monthly_budget.map(|budget| (caller.get_name().to_owned(), budget)));
        amounts.extend(caller.get_spent().map(|amount| (caller.get_name().to_owned(), amount)));
    }
    register_family(registry, "token_budget_credits", "A token's monthly budget", "token", budgets);
    register_family(registry, "token_spent_credits", "What a token has used of this month's budget", "token", amounts);
}

async fn get_metrics(State(services): State<Arc<Services>>, exposure: Exposure) -> Response {
    let (mut root_registry, mut text) = (Registry::with_prefix("zinvault"), String::new());
    root_registry.register_collector(Box::new(ProcessCollector));
    let registry = root_registry.sub_registry_with_prefix("gateway");
    register_gauges(&services, check_ready(State(services.clone())).await.is_ok(), registry);
    services.request_metrics.register_metrics(registry);
    services.uploads.metrics.register_metrics(registry);
    let dropped_lines = services.access_log.get_dropped_lines().clone();
    registry.register("access_log_dropped_lines", "Lines that the access log's file did not take", dropped_lines);
    if exposure == Exposure::Private {
        services.request_metrics.register_byte_counts(registry);
        Box::pin(register_accounts(&services, registry)).await;
    }
    prometheus_client::encoding::text::encode(&mut text, &root_registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text).into_response()
}
