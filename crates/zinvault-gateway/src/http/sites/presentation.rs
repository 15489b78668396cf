//! The headers with which a site serves a file.

use axum::http::{HeaderMap, HeaderValue, header};
use zinvault_catalog::Entry;
use zinvault_ledger::ids::FileId;

use super::Site;
use crate::http::read::Presentation;

/// The types that a browser shows without running anything in the gateway's origin. SVG and HTML can hold scripts.
const INLINE_TYPES: [&str; 9] = [
    "application/pdf",
    "image/avif",
    "image/bmp",
    "image/gif",
    "image/jpeg",
    "image/png",
    "image/tiff",
    "image/webp",
    "text/plain",
];

fn find_inline_type(content_type: &str) -> Option<&'static str> {
    // A browser takes the last of several types.
    let essence = content_type.split(';').next().filter(|_| !content_type.contains(','))?.trim();
    INLINE_TYPES.into_iter().find(|inline_type| inline_type.eq_ignore_ascii_case(essence))
}

/// Returns the link to a file's receipt from a URL that lies `depth` directories below the root of `site`.
pub(super) fn build_receipt_link(site: &Site, file_id: FileId, depth: usize) -> String {
    let query = site.get_account_id().map(|account_id| format!("?account_id={account_id}")).unwrap_or_default();
    format!("{}files/{file_id}/receipt{query}", "../".repeat(depth + 2))
}

/// Describes `entry`, whose path ends with `name` and lies `depth` directories below the root of `site`.
pub(super) fn build_presentation(site: &Site, entry: &Entry, name: &[u8], depth: usize) -> Presentation {
    let inline_type = find_inline_type(entry.get_content_type());
    let disposition = if inline_type.is_some() { "inline" } else { "attachment" };
    let name = urlencoding::encode(&String::from_utf8_lossy(name)).into_owned();
    // Browsers load no PDF viewer in a sandbox.
    let policy = if inline_type == Some("application/pdf") { "script-src 'none'" } else { "sandbox" };
    let values = [
        (header::CONTENT_DISPOSITION, format!("{disposition}; filename*=UTF-8''{name}")),
        (header::CONTENT_SECURITY_POLICY, policy.into()),
        (header::LINK, format!("<{}>; rel=\"describedby\"", build_receipt_link(site, entry.digest.file_id, depth))),
        (header::CONTENT_TYPE, entry.get_content_type().into()),
    ];
    let encoding = entry.attributes.headers.iter().find(|(name, _)| *name == header::CONTENT_ENCODING.as_str());
    let values = values.into_iter().chain(encoding.map(|(_, value)| (header::CONTENT_ENCODING, value.clone())));
    let headers =
        HeaderMap::from_iter(values.filter_map(|(name, value)| Some((name, HeaderValue::try_from(value).ok()?))));
    Presentation { cache_control: site.cache_control.clone(), content_headers: headers }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pdfs_raster_images_and_plain_text_are_inline() {
        for content_type in ["application/pdf", "Image/PNG", "text/plain; charset=utf-8"] {
            assert!(find_inline_type(content_type).is_some(), "{content_type}");
        }
        for content_type in ["text/html", "image/svg+xml", "text/plain;a=b, text/html", "text/plainx", "text/xml", ""] {
            assert_eq!(find_inline_type(content_type), None, "{content_type}");
        }
    }
}
