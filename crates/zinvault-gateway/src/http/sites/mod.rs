//! `GET /v1/sites/NAME/PATH`: public collections. A site reads as the public does, without any account's key.

mod listing;
mod page;
mod presentation;

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::sync::{OnceCell, Semaphore};
use zinvault_catalog::{ArchivePath, Catalog, CatalogClient, Entry, View, fetch_manifest_view};
use zinvault_client::config::SiteConfig;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{Client, ClientError};
use zinvault_ledger::ids::{AccountId, FileId};

use self::listing::{PageRequest, list_directory};
use super::read::{open_file, open_requested_file, respond_with_file};
use super::{Services, acquire_permit};
use crate::accounts::Accounts;

const ROUTE_PREFIX: &str = "/v1/sites/";
/// The listings that are being built, for all sites together.
const MAX_CONCURRENT_LISTINGS: usize = 64;
const EXPOSED_HEADERS: &str = "Accept-Ranges, Content-Disposition, Content-Range, ETag, Link, Retry-After";
const ALLOWED_HEADERS: &str = "Cache-Control, If-Match, If-None-Match, If-Range, Range";

enum Source {
    Catalog(Arc<Catalog>),
    /// The view is loaded by the first request that succeeds.
    Manifest(FileId, OnceCell<View>),
}

struct Site {
    source: Source,
    /// Empty, or ending with `/`.
    prefix: Vec<u8>,
    cache_control: HeaderValue,
    cors_origins: Vec<String>,
}

/// The sites of a gateway.
pub(crate) struct Sites {
    by_name: HashMap<String, Site>,
    listing_permits: Arc<Semaphore>,
}

impl Sites {
    /// Opens the sites without any network I/O. The error names the invalid entry of `configs`.
    pub fn open(configs: &[SiteConfig], client: &Client, accounts: &Accounts) -> Result<Self, String> {
        let mut by_name = HashMap::new();
        for (index, config) in configs.iter().enumerate() {
            let site = Site::open(config, client, accounts).map_err(|problem| format!("sites[{index}] {problem}"))?;
            if by_name.insert(config.name.clone(), site).is_some() {
                return Err(format!("sites[{index}] repeats the name {:?}", config.name));
            }
        }
        Ok(Self { by_name, listing_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_LISTINGS)) })
    }
}

fn is_origin(text: &str) -> bool {
    let authority = text.strip_prefix("https://").or_else(|| text.strip_prefix("http://")).unwrap_or_default();
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"-.:[]".contains(&byte);
    text == "*" || !authority.is_empty() && authority.bytes().all(is_allowed)
}

impl Site {
    fn open(config: &SiteConfig, client: &Client, accounts: &Accounts) -> Result<Self, String> {
        let SiteConfig { name, account_id, manifest_id, prefix, cache_max_age, cors_origins } = config;
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !name.starts_with(|first: char| first.is_ascii_alphanumeric()) || !name.bytes().all(is_allowed) {
            return Err(format!("has the name {name:?}, expected an ASCII letter or digit, then also `-_.`"));
        }
        let source = match (account_id, manifest_id) {
            // An omitted key must not publish a whole catalog.
            (Some(_), None) if prefix.is_none() => return Err("needs a prefix; \"\" publishes every path".into()),
            (Some(account_id), None) => {
                let account = accounts.find_by_id(account_id);
                let account =
                    account.ok_or_else(|| format!("has account_id {account_id}, which is not in accounts"))?;
                Source::Catalog(client.open_catalog(&account.key).map_err(|error| format!("has no catalog: {error}"))?)
            }
            (None, Some(manifest_id)) => Source::Manifest(*manifest_id, OnceCell::new()),
            _ => return Err("needs exactly one of account_id and manifest_id".into()),
        };
        let prefix = match prefix.as_deref().unwrap_or_default() {
            "" => Vec::new(),
            // A prefix is a whole directory, so `deeds` does not publish `deeds-sealed`.
            prefix => match ArchivePath::new(prefix.strip_suffix('/').unwrap_or(prefix).into()) {
                Ok(directory) => [directory.as_bytes(), b"/"].concat(),
                Err(error) => return Err(format!("has an invalid prefix: {error}")),
            },
        };
        if let Some(origin) = cors_origins.iter().find(|origin| !is_origin(origin)) {
            return Err(format!(
                "has {origin:?} in cors_origins, expected \"*\" or such as \"https://www.example.org\""
            ));
        }
        let cache_control = match cache_max_age {
            0 => HeaderValue::from_static("public, no-cache"),
            seconds => format!("public, max-age={seconds}, must-revalidate").try_into().expect("the value is ASCII"),
        };
        Ok(Self { source, prefix, cache_control, cors_origins: cors_origins.clone() })
    }

    fn get_account_id(&self) -> Option<AccountId> {
        if let Source::Catalog(catalog) = &self.source { Some(catalog.account_id()) } else { None }
    }

    async fn fetch_view(&self, services: &Services) -> Result<View, WireError> {
        match &self.source {
            Source::Catalog(catalog) => {
                let view = catalog.get_recent_view().await.with_manifest_terms();
                catalog.refresh_ahead();
                Ok(view)
            }
            Source::Manifest(manifest_id, view) => {
                // The paths are the manifest's content, so they end with its term and with an order against it.
                open_file(services, *manifest_id, None, &HeaderMap::new(), false).await?;
                let load_view = || Box::pin(fetch_manifest_view(&services.client, *manifest_id));
                Ok(view.get_or_try_init(load_view).await?.clone())
            }
        }
    }

    fn add_cors_headers(&self, request_headers: &HeaderMap, headers: &mut HeaderMap) {
        let origin = if self.cors_origins.iter().any(|origin| origin == "*") {
            Some(HeaderValue::from_static("*"))
        } else {
            if !self.cors_origins.is_empty() {
                headers.append(header::VARY, HeaderValue::from_static("Origin"));
            }
            request_headers
                .get(header::ORIGIN)
                .filter(|it| self.cors_origins.iter().any(|origin| origin == *it))
                .cloned()
        };
        if let Some(origin) = origin {
            headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
            headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static(EXPOSED_HEADERS));
            headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static(ALLOWED_HEADERS));
        }
    }
}

pub(super) fn build_router() -> Router<Arc<Services>> {
    let handler = || get(handle_request).options(handle_request);
    let paths = ["/v1/sites/{name}", "/v1/sites/{name}/", "/v1/sites/{name}/{*path}"];
    paths.into_iter().fold(Router::new(), |router, path| router.route(path, handler()))
}

/// Returns whether a site shows `entry`, if its file is not withheld.
fn is_published(entry: &Entry) -> bool {
    !entry.is_private() && !entry.is_expired(get_current_time_ms()) && ArchivePath::new(entry.path.clone()).is_ok()
}

/// The cause stays in the log, since it may name parts of the catalog outside the site.
fn check_view(view: &View) -> Result<(), WireError> {
    view.check_complete().map_err(|error: ClientError| {
        tracing::debug!(%error, "cannot read the catalog of a site");
        WireError::new(ErrorCode::Unavailable, "the site's list of files cannot be read now")
    })
}

fn build_not_found() -> WireError {
    WireError::new(ErrorCode::NotFound, "there is no such site, file or directory")
}

async fn handle_request(
    State(services): State<Arc<Services>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, WireError> {
    services.read_admission.wait_for_turn().await;
    let target = uri.path().strip_prefix(ROUTE_PREFIX).unwrap_or_default();
    let (name, encoded_path) = target.split_once('/').map_or((target, None), |(name, path)| (name, Some(path)));
    let site = services.sites.by_name.get(name).ok_or_else(build_not_found)?;
    let mut response = match encoded_path {
        _ if method == Method::OPTIONS => {
            (StatusCode::NO_CONTENT, [(header::ALLOW, "GET, HEAD, OPTIONS")]).into_response()
        }
        None => redirect_to_directory(name.as_bytes(), &uri),
        Some(path) => serve_path(&services, site, path, &method, &uri, &headers).await.into_response(),
    };
    site.add_cors_headers(&headers, response.headers_mut());
    Ok(response)
}

/// The link is relative, so it also holds behind a proxy that adds a prefix.
fn redirect_to_directory(name: &[u8], uri: &Uri) -> Response {
    let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
    (StatusCode::TEMPORARY_REDIRECT, [(header::LOCATION, format!("{}/{query}", urlencoding::encode_binary(name)))])
        .into_response()
}

async fn serve_path(
    services: &Services,
    site: &Site,
    encoded_path: &str,
    method: &Method,
    uri: &Uri,
    headers: &HeaderMap,
) -> Result<Response, WireError> {
    let relative_path = urlencoding::decode_binary(encoded_path.as_bytes());
    let directory_name = relative_path.strip_suffix(b"/");
    // Relative links count the slashes of the URL, so an encoded one would mislead them.
    let count_slashes = |bytes: &[u8]| bytes.iter().filter(|byte| **byte == b'/').count();
    let depth = count_slashes(encoded_path.as_bytes());
    let is_plain =
        relative_path.is_empty() || ArchivePath::new(directory_name.unwrap_or(&relative_path).into()).is_ok();
    if !is_plain || count_slashes(&relative_path) != depth {
        return Err(build_not_found());
    }
    // A file ignores its query, since web sites and mail programs add their own keys to a link.
    let is_directory = relative_path.is_empty() || directory_name.is_some();
    let page_request = is_directory.then(|| PageRequest::parse(uri, headers)).transpose()?;
    let (view, path) = (site.fetch_view(services).await?, [&site.prefix, &*relative_path].concat());
    let list_page = async |directory: &[u8], request: &PageRequest| {
        let _permit = acquire_permit(&services.sites.listing_permits, "listing other directories").await?;
        let page = Box::pin(list_directory(&services.client, &view, directory, request)).await?;
        check_view(&view).map(|()| page)
    };
    if let Some(request) = page_request {
        let page = list_page(&path, &request).await?;
        if page.items.is_empty() && !relative_path.is_empty() && request.is_first_page() {
            return Err(build_not_found());
        }
        return Ok(page::render_page(site, &relative_path, &page, &request, headers));
    }
    let entry = view.find_entry(&path).await.filter(is_published);
    check_view(&view)?;
    let name = relative_path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    match entry {
        Some(entry) => {
            let presentation = presentation::build_presentation(site, &entry, name, depth);
            let file = open_requested_file(services, entry.digest.file_id, None, method, headers).await?;
            respond_with_file(file, method, headers, presentation).await
        }
        None if list_page(&[&path, &b"/"[..]].concat(), &PageRequest::for_existence()).await?.items.is_empty() => {
            Err(build_not_found())
        }
        None => Ok(redirect_to_directory(name, uri)),
    }
}
