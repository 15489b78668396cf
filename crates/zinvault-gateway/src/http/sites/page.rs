//! Renders a page of a directory as HTML or JSON. All links are relative.

use std::fmt::Write;

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

use super::Site;
use super::listing::{Format, Item, Page, PageRequest};
use super::presentation::build_receipt_link;
use crate::http::read::list_members;

fn escape_html(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

fn build_link(item: &Item) -> String {
    match item.name.strip_suffix(b"/") {
        Some(name) => format!("{}/", urlencoding::encode_binary(name)),
        None => urlencoding::encode_binary(&item.name).into_owned(),
    }
}

fn render_json(site: &Site, depth: usize, page: &Page) -> String {
    let describe_item = |item: &Item| {
        let name = String::from_utf8_lossy(item.name.strip_suffix(b"/").unwrap_or(&item.name));
        let (digest, url) = (&item.entry.digest, build_link(item));
        match item.is_directory() {
            true => json!({"type": "directory", "name": name, "url": url}),
            false => json!({
                "type": "file",
                "name": name,
                "url": url,
                "file_id": digest.file_id,
                "sha256": digest.sha256,
                "size": digest.size,
                "content_type": item.entry.get_content_type(),
                "receipt_url": build_receipt_link(site, digest.file_id, depth),
            }),
        }
    };
    json!({"entries": Value::from_iter(page.items.iter().map(describe_item)), "next_cursor": page.next_cursor})
        .to_string()
}

fn render_html(site: &Site, path: &[u8], depth: usize, page: &Page, limit: usize) -> String {
    let (title, mut rows) = (escape_html(path), String::new());
    if depth > 0 {
        rows += "<tr><td><a href=\"../\">../</a><td><td>\n";
    }
    for item in &page.items {
        let (link, name, digest) = (build_link(item), escape_html(&item.name), &item.entry.digest);
        let details = match item.is_directory() {
            true => "<td>".to_owned(),
            false => format!(
                "{}<td><a href=\"{}\">Receipt</a>",
                digest.size,
                build_receipt_link(site, digest.file_id, depth)
            ),
        };
        let _ = writeln!(rows, "<tr><td><a href=\"{link}\"><bdi>{name}</bdi></a><td>{details}");
    }
    let format_link =
        |cursor| format!("<p><a rel=\"next\" href=\"?cursor={cursor}&amp;limit={limit}\">Next page</a>\n");
    let next_link = page.next_cursor.as_ref().map(format_link).unwrap_or_default();
    format!(
        "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n\
         <meta name=\"viewport\" content=\"width=device-width\">\n<title>Index of /{title}</title>\n\
         <style>td, th {{ padding-right: 2em; text-align: left }}</style>\n<h1>Index of /{title}</h1>\n\
         <table>\n<tr><th>Name<th>Bytes<th>\n{rows}</table>\n{next_link}</html>\n"
    )
}

/// Responds with `page` of the directory `path`, which is relative to `site`.
pub(super) fn render_page(
    site: &Site,
    path: &[u8],
    page: &Page,
    request: &PageRequest,
    headers: &HeaderMap,
) -> Response {
    let depth = path.iter().filter(|byte| **byte == b'/').count();
    let (content_type, body) = match request.format {
        Format::Json => ("application/json", render_json(site, depth, page)),
        Format::Html => ("text/html; charset=utf-8", render_html(site, path, depth, page, request.limit)),
    };
    let etag = format!("\"{}\"", blake3::hash(body.as_bytes()));
    let is_cached = list_members(headers, header::IF_NONE_MATCH).any(|tag| tag.trim_start_matches("W/") == etag);
    let cache_headers = (
        [(header::ETAG, etag)],
        [(header::CACHE_CONTROL, site.cache_control.clone()), (header::VARY, HeaderValue::from_static("Accept"))],
    );
    let content_headers = [
        (header::CONTENT_TYPE, content_type),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'; style-src 'unsafe-inline'"),
    ];
    match is_cached {
        true => (StatusCode::NOT_MODIFIED, cache_headers).into_response(),
        false => (cache_headers, content_headers, body).into_response(),
    }
}
