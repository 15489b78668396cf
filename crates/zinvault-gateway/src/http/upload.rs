//! `POST /v1/files`.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use serde::Deserialize;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::WireError;
use zinvault_client::wire::server::{convert_body_error, discard_body};

use super::Services;
use super::body::{BUFFER_LENGTH, receive_body};
use super::extract::{authenticate_account, compute_deadline, parse_query};
use super::receipt::{build_pending_response, build_receipt_response};
use crate::uploads::Upload;

#[derive(Deserialize)]
#[serde(default)]
struct Parameters {
    wait: bool,
    wait_ms: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self { wait: true, wait_ms: 50_000 }
    }
}

pub(super) async fn post_file(
    State(services): State<Arc<Services>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    let mut body = body.into_data_stream();
    let (parameters, upload) = match Box::pin(accept_upload(&services, &uri, &headers, &mut body)).await {
        Ok(accepted) => accepted,
        Err(error) => {
            discard_body(&headers, body);
            return Err(error);
        }
    };
    // These share the connection's read buffer, which a waiting request should not keep alive.
    drop((uri, headers, body));
    let file_id = upload.file_id;
    if parameters.wait
        && let Ok(result) = tokio::time::timeout_at(compute_deadline(parameters.wait_ms), upload.result.wait()).await
    {
        let location = [(header::LOCATION, format!("/v1/files/{file_id}"))];
        return Ok((StatusCode::CREATED, location, build_receipt_response(&result.clone()?)).into_response());
    }
    let mut location = format!("/v1/files/{file_id}/receipt");
    if services.uploads.list_uploads(&file_id).len() > 1 {
        location += &format!("?account_id={}", upload.account_id);
    }
    Ok(([(header::LOCATION, location)], build_pending_response(file_id, upload.get_progress())).into_response())
}

/// Makes every check that can refuse the upload, the cheapest first, and returns once the upload is durable.
async fn accept_upload(
    services: &Services,
    uri: &Uri,
    headers: &HeaderMap,
    body: &mut BodyDataStream,
) -> Result<(Parameters, Arc<Upload>), WireError> {
    let account = authenticate_account(&services.accounts, headers)?;
    let parameters = parse_query(uri)?;
    let (account_id, declared_size) = (account.key.id, body.size_hint().exact());
    services.client.network().check_file_size(declared_size.unwrap_or(0))?;
    let mut admission = services.uploads.admit_upload(account_id, declared_size.unwrap_or(0))?;
    // A body that goes to disk has one part being written while the next is read.
    let buffer_length = declared_size.unwrap_or(u64::MAX).min(2 * BUFFER_LENGTH);
    let _buffer_reservation = services.buffer_quota.try_reserve(account_id, buffer_length)?;

    let mut chunks = body.map_err(convert_body_error);
    let (digest, received) = receive_body(services, &mut chunks, declared_size, &mut admission.spool_bytes).await?;
    let earlier_upload = services.uploads.find_upload(&digest.file_id, &account_id);
    if let Some(upload) = earlier_upload.filter(|upload| upload.is_live(get_current_time_ms())) {
        return Ok((parameters, upload));
    }
    account.check_balance(&services.client, &digest).await?;
    Ok((parameters, services.uploads.commit_upload(account.key.clone(), digest, received, admission).await?))
}
