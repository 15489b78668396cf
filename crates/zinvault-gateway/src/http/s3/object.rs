//! A catalog entry as an S3 object.

use std::time::{Duration, UNIX_EPOCH};

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use s3s::dto::{ETag, Timestamp};
use s3s::{S3Result, s3_error};
use zinvault_catalog::{Attributes, Entry};
use zinvault_ledger::ids::FileId;

use super::encryption::build_encryption_header;

pub(super) const ETAG_HEADER: &str = "etag";
pub(super) const METADATA_PREFIX: &str = "x-amz-meta-";
/// Stored with a multipart object and never sent. It tells a repeated completion from that of an aborted upload.
pub(super) const UPLOAD_ID_ATTRIBUTE: &str = "x-zinvault-upload-id";
const FILE_ID_HEADER: &str = "x-zinvault-file-id";
const STORED_HEADERS: [&str; 5] =
    ["cache-control", "content-disposition", "content-encoding", "content-language", "expires"];
const MAX_ATTRIBUTE_BYTES: usize = 8 << 10;

pub(super) fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

/// Leaves out the pairs that are not valid in HTTP, which only the library can store.
pub(super) fn build_headers<N: AsRef<str>, V: AsRef<str>>(pairs: impl IntoIterator<Item = (N, V)>) -> HeaderMap {
    let parse_pair = |(name, value): (N, V)| {
        Some((name.as_ref().parse().ok()?, HeaderValue::from_bytes(value.as_ref().as_bytes()).ok()?))
    };
    pairs.into_iter().filter_map(parse_pair).collect::<Vec<(HeaderName, _)>>().into_iter().collect()
}

/// Builds the header by whose value a client fetches the receipt.
pub(super) fn build_file_id_header(file_id: FileId) -> HeaderMap {
    build_headers([(FILE_ID_HEADER, file_id.to_string())])
}

/// Builds the headers that identify the file of `entry`, and say whether it is private.
pub(super) fn build_file_headers(entry: &Entry) -> HeaderMap {
    let mut headers = build_file_id_header(entry.digest.file_id);
    headers.extend(build_encryption_header(entry.is_private()));
    headers
}

fn is_stored_header(name: &str) -> bool {
    name.starts_with(METADATA_PREFIX) || STORED_HEADERS.contains(&name)
}

/// Joins the values of each repeated header that is stored with an object, as its signature does. `s3s` refuses repeats.
pub(super) fn join_repeated_headers(headers: &mut HeaderMap) {
    for name in Vec::from_iter(headers.keys().filter(|name| is_stored_header(name.as_str())).cloned()) {
        let values = Vec::from_iter(headers.get_all(&name).iter().map(HeaderValue::as_bytes));
        if let Ok(value) = HeaderValue::from_bytes(&values.join(&b',')) {
            headers.insert(name, value);
        }
    }
}

/// Collects the headers that are stored with an object.
pub(super) fn parse_attributes(headers: &HeaderMap) -> S3Result<Attributes> {
    let content_type = get_header(headers, "content-type").filter(|text| !text.is_empty()).map(str::to_owned);
    let mut attributes = Attributes { content_type, ..Attributes::default() };
    for name in headers.keys().map(|name| name.as_str()) {
        if is_stored_header(name) {
            let value = get_header(headers, name).ok_or_else(|| s3_error!(InvalidArgument, "{name} is not UTF-8"))?;
            attributes.headers.insert(name.to_owned(), value.to_owned());
        }
    }
    if let Some((name, codings)) = attributes.headers.remove_entry("content-encoding") {
        let codings: Vec<_> = codings.split(',').filter(|coding| coding.trim() != "aws-chunked").collect();
        attributes.headers.extend((!codings.is_empty()).then(|| (name, codings.join(",").trim().to_owned())));
    }
    let header_bytes: usize = attributes.headers.iter().map(|(name, value)| name.len() + value.len()).sum();
    if header_bytes + attributes.content_type.as_ref().map_or(0, String::len) > MAX_ATTRIBUTE_BYTES {
        return Err(s3_error!(MetadataTooLarge, "an object's metadata may have {MAX_ATTRIBUTE_BYTES} bytes"));
    }
    Ok(attributes)
}

pub(super) fn get_etag(entry: &Entry) -> ETag {
    ETag::Strong(entry.get_etag())
}

/// Rounds down to seconds, so that listings agree with HTTP dates.
pub(super) fn to_timestamp(time_ms: u64) -> Timestamp {
    (UNIX_EPOCH + Duration::from_secs(time_ms / 1000)).into()
}
