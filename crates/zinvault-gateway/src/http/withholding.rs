//! `POST /v1/files/{file_id}/withhold` and `/reinstate`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use axum::routing::{MethodRouter, post};
use serde::Deserialize;
use zinvault_client::OrderResult;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_http::discard_body;
use zinvault_ledger::ids::FileId;
use zinvault_ledger::withholding::{Order, OrderKind};

use super::Services;
use super::extract::{FileIdParameter, authenticate_caller, parse_query};
use crate::tokens::Scope;

/// Below the 60 s after which reverse proxies give up by default.
const ORDER_TIMEOUT: Duration = Duration::from_secs(50);

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Parameters {
    reason: String,
}

pub(super) fn build_route(kind: OrderKind) -> MethodRouter<Arc<Services>> {
    post(move |services, file_id, uri, headers, body| post_order(kind, services, file_id, uri, headers, body))
}

async fn post_order(
    kind: OrderKind,
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<OrderResult>, WireError> {
    if body.size_hint().exact() != Some(0) {
        discard_body(&headers, body.into_data_stream());
        return Err(WireError::new(ErrorCode::BadRequest, "the route takes no body; pass `reason` in the query"));
    }
    let order = Box::pin(issue_order(&services, kind, file_id, &uri, &headers));
    let message = format!("the order is not final after {ORDER_TIMEOUT:?}, and may still take effect; send it again");
    tokio::time::timeout(ORDER_TIMEOUT, order).await.map_err(|_| WireError::new(ErrorCode::Unavailable, message))?
}

async fn issue_order(
    services: &Services,
    kind: OrderKind,
    file_id: FileId,
    uri: &Uri,
    headers: &HeaderMap,
) -> Result<Json<OrderResult>, WireError> {
    let (caller, client) = (authenticate_caller(services, headers)?, &services.client);
    let grant = caller.authorize_file(Scope::Withhold, file_id, &services.uploads).await?;
    let Parameters { reason } = parse_query(uri)?;
    if kind == OrderKind::Withhold && reason.trim().is_empty() {
        return Err(WireError::new(ErrorCode::BadRequest, "`reason` is required"));
    }
    let order = Order { kind, file_id, account_id: Some(grant.key.id), sequence: 0, reason };
    order.validate_format().map_err(|error| WireError::new(ErrorCode::BadRequest, error))?;
    let price = client.quote_order(&order).await?;
    let order = grant.pay_for(price, client.issue_order(&grant.key, file_id, kind, order.reason)).await?;
    tracing::info!(%file_id, ?kind, token = caller.get_name(), "an order is final");
    Ok(Json(client.describe_order_effect(order).await))
}
