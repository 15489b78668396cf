//! `POST /v1/files`.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use serde::Deserialize;
use zinvault_client::catalog::ArchivePath;
use zinvault_client::wire::server::{convert_body_error, discard_body};
use zinvault_client::wire::{ErrorCode, WireError};

use super::Services;
use super::body::receive_upload;
use super::extract::{authenticate_account, compute_deadline, parse_query};
use super::receipt::{build_pending_response, build_timed_response};
use crate::uploads::{Commitment, Listing, ListingReceiver, Upload, build_write};

const MAX_CONTENT_TYPE_LENGTH: usize = 255;

#[derive(Deserialize)]
#[serde(default)]
struct Parameters {
    wait: bool,
    wait_ms: u64,
    name: Option<String>,
}

impl Default for Parameters {
    fn default() -> Self {
        Self { wait: true, wait_ms: 50_000, name: None }
    }
}

pub(super) async fn post_file(
    State(services): State<Arc<Services>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, WireError> {
    let mut body = body.into_data_stream();
    let (parameters, upload, listing_receiver) =
        match Box::pin(accept_upload(&services, &uri, &headers, &mut body)).await {
            Ok(accepted) => accepted,
            Err(error) => {
                discard_body(&headers, body);
                return Err(error);
            }
        };
    // These share the connection's read buffer, which a waiting request should not keep alive.
    drop((uri, headers, body));
    let (file_id, deadline) = (upload.file_id, compute_deadline(parameters.wait_ms));
    let wait_for_result = async {
        let receipt = upload.result.wait().await.clone()?;
        // The sender is dropped if the request has nothing to list.
        listing_receiver.await.unwrap_or(Ok(true)).map(|_| receipt)
    };
    if parameters.wait
        && let Ok(result) = tokio::time::timeout_at(deadline, wait_for_result).await
    {
        let location = [(header::LOCATION, format!("/v1/files/{file_id}"))];
        return Ok((StatusCode::CREATED, location, build_timed_response(&upload, &result?)).into_response());
    }
    let mut location = format!("/v1/files/{file_id}/receipt");
    if services.uploads.list_uploads(&file_id).len() > 1 || !upload.pending_names.is_closed() {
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
) -> Result<(Parameters, Arc<Upload>, ListingReceiver), WireError> {
    let account = authenticate_account(&services.accounts, headers)?;
    let mut parameters: Parameters = parse_query(uri)?;
    if let Some(Err(error)) = parameters.name.clone().map(|name| ArchivePath::new(name.into())) {
        return Err(WireError::new(ErrorCode::BadRequest, format!("invalid name: {error}")));
    }
    let (account_id, declared_size) = (account.key.id, body.size_hint().exact());
    let catalog = services.uploads.get_catalog(&account_id);
    // The write begins with the request, so a slow body does not let it replace a later request's.
    let write = catalog.begin_write(build_write(parameters.name.take(), get_content_type(headers)));
    let received = receive_upload(services, account_id, &mut body.map_err(convert_body_error), declared_size).await?;
    let (listing, listing_receiver) = Listing::new(catalog.clone(), write, Commitment::Durable);
    Ok((parameters, services.uploads.submit_upload(&account, received, listing).await?, listing_receiver))
}

/// Ignores the types that HTTP clients send when their user states none.
fn get_content_type(headers: &HeaderMap) -> Option<String> {
    let content_type = headers.get(header::CONTENT_TYPE)?.to_str().ok()?;
    let is_default = ["", "application/octet-stream", "application/x-www-form-urlencoded"].contains(&content_type);
    (!is_default && content_type.len() <= MAX_CONTENT_TYPE_LENGTH).then(|| content_type.to_owned())
}
