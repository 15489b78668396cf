//! Who gets the plaintext of a private file that is read by its id, and `GET /v1/files/{file_id}/key`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use axum::response::IntoResponse;
use serde_json::json;
use zinvault_catalog::Catalog;
use zinvault_client::encryption::{FileKey, Trailer};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::ids::FileId;

use super::Services;
use super::extract::{FileIdParameter, authenticate_caller};
use super::read::{OpenFile, Presentation, open_file};
use crate::authorization::Caller;
use crate::tokens::Scope;

/// Has an exported key.
pub(super) const FILE_KEY_HEADER: HeaderName = HeaderName::from_static("zinvault-file-key");
/// Says which form of a private file a response has.
const CONTENT_HEADER: HeaderName = HeaderName::from_static("zinvault-content");
pub(super) const PLAINTEXT_CACHE_CONTROL: HeaderValue = HeaderValue::from_static("private, no-store");

fn build_public_file_error(file_id: FileId) -> WireError {
    WireError::new(ErrorCode::BadRequest, format!("file {file_id} is not private, so it has no key"))
}

/// Fails unless `caller` may read a private file of its account.
///
/// Anybody can fetch a ciphertext and store it as a public file. So a path counts only if its writer had the plaintext.
async fn authorize_decryption(caller: &Caller, catalog: &Arc<Catalog>, file_id: FileId) -> Result<(), WireError> {
    let prefix = caller.get_rights().prefix.as_bytes();
    caller.authorize_path(Scope::Read, prefix)?;
    if prefix.is_empty() {
        return Ok(());
    }
    let view = catalog.get_recent_view().await;
    catalog.refresh_ahead();
    for version in view.find_file(&file_id).await.unwrap_or_default().versions {
        if version.path.starts_with(prefix)
            && view.find_entry(&version.path).await.is_some_and(|it| it.digest.file_id == file_id && it.is_private())
        {
            return Ok(());
        }
    }
    view.check_complete()?;
    let message =
        format!("file {file_id} is private, and no current path in the prefix of token {} has it", caller.get_name());
    Err(WireError::new(ErrorCode::Forbidden, message))
}

/// Returns `None` for the private file of another account.
async fn recover_file_key(
    services: &Services,
    caller: &Caller,
    file_id: FileId,
    trailer: &Trailer,
) -> Result<Option<FileKey>, WireError> {
    let catalog = services.uploads.get_catalog(&caller.get_account_id());
    let Some(key) = catalog.recover_file_key(trailer).await? else { return Ok(None) };
    authorize_decryption(caller, catalog, file_id).await.map(|()| Some(key))
}

/// Decrypts `file` if it is private and `headers` have its key or its owner's token, and then adapts `presentation`.
pub(super) async fn select_content<'a>(
    services: &Services,
    file: OpenFile<'a>,
    headers: &HeaderMap,
    presentation: &mut Presentation,
) -> Result<OpenFile<'a>, WireError> {
    let parse_key = |value: &HeaderValue| {
        let result = value.to_str().unwrap_or_default().parse();
        result.map_err(|error| WireError::new(ErrorCode::BadRequest, format!("invalid {FILE_KEY_HEADER}: {error}")))
    };
    let stated_key = headers.get(FILE_KEY_HEADER).map(parse_key).transpose()?;
    let Some(trailer) = file.reader.read_trailer().await? else {
        return if stated_key.is_some() { Err(build_public_file_error(file.file_id)) } else { Ok(file) };
    };
    let key = match stated_key {
        None if headers.contains_key(header::AUTHORIZATION) => {
            recover_file_key(services, &authenticate_caller(services, headers)?, file.file_id, &trailer).await?
        }
        key => key,
    };
    let content = if key.is_some() { "plaintext" } else { "ciphertext" };
    presentation.content_headers.insert(CONTENT_HEADER, HeaderValue::from_static(content));
    presentation.content_headers.insert(header::VARY, HeaderValue::from_static("Authorization, Zinvault-File-Key"));
    let Some(key) = key else { return Ok(file) };
    presentation.cache_control = PLAINTEXT_CACHE_CONTROL;
    file.decrypt(&key, &trailer)
}

pub(super) async fn get_file_key(
    State(services): State<Arc<Services>>,
    FileIdParameter(file_id): FileIdParameter,
    headers: HeaderMap,
) -> Result<impl IntoResponse, WireError> {
    let caller = authenticate_caller(&services, &headers)?;
    let grant = caller.authorize_file(Scope::Read, file_id, &services.uploads).await?;
    let file = open_file(&services, file_id, Some(grant.key.clone()), &headers, false).await?;
    let trailer = file.reader.read_trailer().await?.ok_or_else(|| build_public_file_error(file_id))?;
    let key = recover_file_key(&services, &caller, file_id, &trailer).await?.ok_or_else(|| {
        WireError::new(ErrorCode::Forbidden, format!("file {file_id} is a private file of another account"))
    })?;
    let body = json!({"file_id": file_id, "file_key": key.export_text()});
    Ok(([(header::CACHE_CONTROL, PLAINTEXT_CACHE_CONTROL)], Json(body)))
}
