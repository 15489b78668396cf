//! `GET /v1/account/files`: lists and searches the account's catalog.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, Uri, header};
use axum::response::IntoResponse;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use zinvault_catalog::{CatalogClient, EntryDocument, View, normalize_text};
use zinvault_client::time::format_timestamp;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_ledger::ids::FileId;

use super::Services;
use super::extract::{authenticate_caller, parse_query};
use crate::tokens::Scope;

const MAX_PAGE_LENGTH: usize = 1000;
/// Bounds the time of one search request.
const MAX_SCANNED_ENTRIES: usize = 100_000;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Parameters {
    prefix: String,
    search: String,
    cursor: Option<String>,
    limit: Option<std::num::NonZeroUsize>,
}

impl Parameters {
    fn get_limit(&self) -> usize {
        self.limit.map_or(100, usize::from).min(MAX_PAGE_LENGTH)
    }

    /// Returns the last path of the previous page.
    fn decode_cursor(&self) -> Result<Option<Vec<u8>>, WireError> {
        let to_error = |_| WireError::new(ErrorCode::BadRequest, "cursor is not the next_cursor of an earlier page");
        self.cursor.as_ref().map(|cursor| URL_SAFE_NO_PAD.decode(cursor).map_err(to_error)).transpose()
    }
}

#[derive(Default, Serialize)]
struct Page {
    files: Vec<EntryDocument>,
    /// Absent on the last page only. Any page of a search may be short or empty.
    next_cursor: Option<String>,
    /// Set if the search is for a file id, and no listed path leads to that file any more.
    #[serde(skip_serializing_if = "Option::is_none")]
    former_file: Option<FormerFile>,
}

#[derive(Serialize)]
struct FormerFile {
    /// The last path that was given the file.
    path: String,
    expires_at: Option<String>,
}

pub(super) async fn list_files(
    State(services): State<Arc<Services>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<impl IntoResponse, WireError> {
    let caller = authenticate_caller(&services, &headers)?;
    let mut parameters: Parameters = parse_query(&uri)?;
    let grant = caller.authorize_prefix(Scope::List, parameters.prefix.as_bytes())?;
    parameters.prefix = String::from_utf8_lossy(grant.narrow_prefix(parameters.prefix.as_bytes())?).into_owned();
    let view = services.client.open_catalog(&grant.key)?.get_recent_view().await.with_manifest_terms();
    let page = match parameters.search.trim().parse() {
        Ok(file_id) => find_paths(&view, file_id, &parameters).await?,
        Err(_) => scan_paths(&view, &parameters).await?,
    };
    view.check_complete()?;
    Ok(([(header::CACHE_CONTROL, "no-store")], Json(page)))
}

async fn find_paths(view: &View, file_id: FileId, parameters: &Parameters) -> Result<Page, WireError> {
    let (mut page, mut last_path) = (Page::default(), parameters.decode_cursor()?);
    let mut file = view.find_file(&file_id).await.unwrap_or_default();
    file.versions.retain(|version| version.path.starts_with(parameters.prefix.as_bytes()));
    for version in &file.versions {
        if Some(&version.path) > last_path.as_ref()
            && let Some(entry) = view.find_entry(&version.path).await.filter(|entry| entry.digest.file_id == file_id)
        {
            if page.files.len() == parameters.get_limit() {
                page.next_cursor = last_path.map(|path| URL_SAFE_NO_PAD.encode(path));
                break;
            }
            page.files.push(entry.to_document());
            last_path = Some(entry.path);
        }
    }
    if page.files.is_empty() && parameters.cursor.is_none() {
        let expires_at = file.get_latest_deal().map(|deal| format_timestamp(deal.expires_at_ms));
        page.former_file =
            file.get_latest_path().map(|path| FormerFile { path: path.to_string_lossy().into(), expires_at });
    }
    Ok(page)
}

async fn scan_paths(view: &View, parameters: &Parameters) -> Result<Page, WireError> {
    let (mut entries, mut page) = (view.list_entries(parameters.prefix.as_bytes()), Page::default());
    parameters.decode_cursor()?.iter().for_each(|path| entries.skip_past_path(path));
    let (limit, search) = (parameters.get_limit(), normalize_text(&parameters.search));
    let (mut scanned_count, mut last_path) = (0, Vec::new());
    while let Some(entry) = entries.read_entry().await {
        if page.files.len() == limit || scanned_count == MAX_SCANNED_ENTRIES {
            page.next_cursor = Some(URL_SAFE_NO_PAD.encode(last_path));
            break;
        }
        let path = normalize_text(&String::from_utf8_lossy(&entry.path));
        page.files.extend(search.split_whitespace().all(|word| path.contains(word)).then(|| entry.to_document()));
        (scanned_count, last_path) = (scanned_count + 1, entry.path);
    }
    Ok(page)
}
