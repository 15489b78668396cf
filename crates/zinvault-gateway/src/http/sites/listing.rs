//! Lists one directory of a site. A withheld file is absent, and so is a directory that has only such files.

use axum::http::{HeaderMap, Uri, header};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures::future::try_join_all;
use serde::Deserialize;
use zinvault_catalog::{Entry, EntryCursor, View};
use zinvault_client::wire::{ErrorCode, WireError};
use zinvault_client::{Client, ClientError};

use super::is_published;
use crate::http::extract::parse_query;

const DEFAULT_PAGE_LENGTH: usize = 200;
const MAX_PAGE_LENGTH: usize = 1000;
/// Bounds the entries that one request reads, which matters if many are expired or withheld.
const MAX_SCANNED_ENTRIES: usize = 200_000;
/// The files of one directory whose orders are checked together, once one file has turned out to be withheld.
const CHECK_BATCH_LENGTH: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Format {
    Html,
    Json,
}

/// Other keys are ignored, since mail and social sites add their own to shared links.
#[derive(Deserialize)]
struct Parameters {
    cursor: Option<String>,
    limit: Option<std::num::NonZeroUsize>,
    format: Option<Format>,
}

pub(super) struct PageRequest {
    /// The name of the previous page's last item.
    previous_name: Option<Vec<u8>>,
    pub limit: usize,
    pub format: Format,
}

impl PageRequest {
    pub fn parse(uri: &Uri, headers: &HeaderMap) -> Result<Self, WireError> {
        let Parameters { cursor, limit, format } = parse_query(uri)?;
        let to_error = |_| WireError::new(ErrorCode::BadRequest, "cursor is not the next_cursor of an earlier page");
        let accepts_json = headers.get(header::ACCEPT).is_some_and(|it| it.as_bytes().starts_with(b"application/json"));
        Ok(Self {
            previous_name: cursor.map(|cursor| URL_SAFE_NO_PAD.decode(cursor).map_err(to_error)).transpose()?,
            limit: limit.map_or(DEFAULT_PAGE_LENGTH, usize::from).min(MAX_PAGE_LENGTH),
            format: format.unwrap_or(if accepts_json { Format::Json } else { Format::Html }),
        })
    }

    /// Asks only whether a directory has any item.
    pub fn for_existence() -> Self {
        Self { previous_name: None, limit: 1, format: Format::Json }
    }

    pub fn is_first_page(&self) -> bool {
        self.previous_name.is_none()
    }
}

/// A file or a subdirectory.
pub(super) struct Item {
    /// That of a directory ends with `/`.
    pub name: Vec<u8>,
    /// For a directory, its first file.
    pub entry: Entry,
}

impl Item {
    pub fn is_directory(&self) -> bool {
        self.name.ends_with(b"/")
    }
}

pub(super) struct Page {
    pub items: Vec<Item>,
    /// Names only an item of this page.
    pub next_cursor: Option<String>,
}

struct Scan<'a> {
    client: &'a Client,
    view: &'a View,
    directory: &'a [u8],
    remaining_count: std::sync::atomic::AtomicUsize,
}

impl Scan<'_> {
    async fn read_entry(&self, entries: &mut EntryCursor) -> Result<Option<Entry>, WireError> {
        use std::sync::atomic::Ordering::Relaxed;
        while let Some(entry) = entries.read_entry().await {
            if self.remaining_count.try_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_err() {
                let message = format!("the page needs over {MAX_SCANNED_ENTRIES} entries; ask with a lower limit");
                return Err(WireError::new(ErrorCode::Unavailable, message));
            }
            if is_published(&entry) {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    async fn is_public(&self, entry: &Entry) -> Result<bool, WireError> {
        match self.client.check_public_access(entry.digest.file_id).await {
            Ok(()) => Ok(true),
            Err(ClientError::NotFound { .. }) => Ok(false),
            Err(error) if error.is_withheld() => Ok(false),
            // The cause would name a file that may be withheld.
            Err(_) => Err(WireError::new(ErrorCode::Unavailable, "the withholding orders cannot be read now")),
        }
    }

    async fn is_visible(&self, item: &Item) -> Result<bool, WireError> {
        let is_public = self.is_public(&item.entry).await?;
        if is_public || !item.is_directory() {
            return Ok(is_public);
        }
        let mut entries = self.view.list_entries(&[self.directory, &item.name].concat());
        entries.skip_past_path(&item.entry.path);
        loop {
            let mut batch = Vec::new();
            while batch.len() < CHECK_BATCH_LENGTH
                && let Some(entry) = self.read_entry(&mut entries).await?
            {
                batch.push(entry);
            }
            let has_public_file = try_join_all(batch.iter().map(|entry| self.is_public(entry))).await?.contains(&true);
            if has_public_file || batch.len() < CHECK_BATCH_LENGTH {
                return Ok(has_public_file);
            }
        }
    }

    /// Reads the next item, whose file may be withheld.
    async fn read_item(&self, entries: &mut EntryCursor) -> Result<Option<Item>, WireError> {
        let Some(entry) = self.read_entry(entries).await? else { return Ok(None) };
        let name = entry.path[self.directory.len()..].split_inclusive(|byte| *byte == b'/').next().unwrap_or_default();
        let item = Item { name: name.to_vec(), entry };
        self.skip_item(entries, &item.name);
        Ok(Some(item))
    }

    fn skip_item(&self, entries: &mut EntryCursor, name: &[u8]) {
        let path = [self.directory, name].concat();
        if name.ends_with(b"/") { entries.skip_past_prefix(&path) } else { entries.skip_past_path(&path) }
    }
}

/// Lists a page of `directory`, which is empty or ends with `/`.
pub(super) async fn list_directory(
    client: &Client,
    view: &View,
    directory: &[u8],
    request: &PageRequest,
) -> Result<Page, WireError> {
    let scan = Scan { client, view, directory, remaining_count: MAX_SCANNED_ENTRIES.into() };
    let (mut entries, mut items) = (view.list_entries(directory), Vec::new());
    request.previous_name.iter().for_each(|name| scan.skip_item(&mut entries, name));
    // One further item shows that there is a next page.
    let mut batch_length = request.limit + 1;
    while items.len() <= request.limit {
        let mut batch = Vec::new();
        while batch.len() < batch_length
            && let Some(item) = scan.read_item(&mut entries).await?
        {
            batch.push(item);
        }
        let is_last_batch = batch.len() < batch_length;
        let verdicts = try_join_all(batch.iter().map(|item| scan.is_visible(item))).await?;
        items.extend(batch.into_iter().zip(verdicts).filter_map(|(item, is_visible)| is_visible.then_some(item)));
        if is_last_batch {
            break;
        }
        batch_length = CHECK_BATCH_LENGTH;
    }
    let next_cursor = (items.len() > request.limit).then(|| URL_SAFE_NO_PAD.encode(&items[request.limit - 1].name));
    items.truncate(request.limit);
    Ok(Page { items, next_cursor })
}
