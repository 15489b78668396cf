//! A catalog entry as an S3 object: its headers, and the conditions that a request puts on it.

use std::time::{Duration, UNIX_EPOCH};

use axum::http::HeaderMap;
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};
use zinvault_client::catalog::{Attributes, Entry};

pub(super) const ETAG_HEADER: &str = "etag";
pub(super) const METADATA_PREFIX: &str = "x-amz-meta-";
const FILE_ID_HEADER: &str = "x-zinvault-file-id";
const STORED_HEADERS: [&str; 5] =
    ["cache-control", "content-disposition", "content-encoding", "content-language", "expires"];
const MAX_ATTRIBUTE_BYTES: usize = 8 << 10;

pub(super) fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

/// Leaves out the pairs that are not valid in HTTP, which only the library can store.
pub(super) fn build_headers<N: AsRef<str>, V: AsRef<str>>(pairs: impl IntoIterator<Item = (N, V)>) -> HeaderMap {
    let parse_pair = |(name, value): (N, V)| Some((name.as_ref().parse().ok()?, value.as_ref().parse().ok()?));
    pairs.into_iter().filter_map(parse_pair).collect::<Vec<(axum::http::HeaderName, _)>>().into_iter().collect()
}

/// Builds the header by whose value a client fetches the receipt.
pub(super) fn build_file_id_header(entry: &Entry) -> HeaderMap {
    build_headers([(FILE_ID_HEADER, entry.digest.file_id.to_string())])
}

/// Collects the headers that are stored with an object.
pub(super) fn parse_attributes(headers: &HeaderMap) -> S3Result<Attributes> {
    let content_type = get_header(headers, "content-type").filter(|text| !text.is_empty()).map(str::to_owned);
    let mut attributes = Attributes { content_type, ..Attributes::default() };
    for name in headers.keys().map(|name| name.as_str()) {
        if name.starts_with(METADATA_PREFIX) || STORED_HEADERS.contains(&name) {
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

/// A file from another interface has no MD5. The suffix of a multipart ETag keeps clients from taking this for one.
pub(super) fn get_etag(entry: &Entry) -> ETag {
    let stored_etag = entry.attributes.headers.get(ETAG_HEADER).cloned();
    ETag::Strong(stored_etag.unwrap_or_else(|| format!("{:.32}-1", entry.digest.file_id)))
}

/// Rounds down to seconds, so that listings agree with HTTP dates.
pub(super) fn to_timestamp(time_ms: u64) -> Timestamp {
    (UNIX_EPOCH + Duration::from_secs(time_ms / 1000)).into()
}

/// The conditional headers of a request, which are evaluated in the order of RFC 9110.
#[derive(Default)]
pub(super) struct Conditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl Conditions {
    /// Parses the headers whose names start with `prefix`. `s3s` has refused those that are malformed.
    pub fn parse_headers(headers: &HeaderMap, prefix: &str) -> Self {
        let get_text = |name| get_header(headers, &format!("{prefix}{name}"));
        let get_time = |name| Timestamp::parse(s3s::dto::TimestampFormat::HttpDate, get_text(name)?).ok();
        Self {
            if_match: get_text("if-match").and_then(|text| text.parse().ok()),
            if_none_match: get_text("if-none-match").and_then(|text| text.parse().ok()),
            if_modified_since: get_time("if-modified-since"),
            if_unmodified_since: get_time("if-unmodified-since"),
        }
    }

    pub fn has_etag_condition(&self) -> bool {
        self.if_match.is_some() || self.if_none_match.is_some()
    }

    /// Evaluates `If-Match`, or else `If-Unmodified-Since`.
    pub fn is_expected_version(&self, entry: &Entry) -> bool {
        match &self.if_match {
            Some(condition) => condition.as_etag().is_none_or(|etag| etag.strong_cmp(&get_etag(entry))),
            None => self.if_unmodified_since.as_ref().is_none_or(|time| to_timestamp(entry.modified_at_ms) <= *time),
        }
    }

    /// Evaluates `If-None-Match`, or else `If-Modified-Since`.
    pub fn is_known_version(&self, entry: &Entry) -> bool {
        match &self.if_none_match {
            Some(condition) => condition.as_etag().is_none_or(|etag| etag.weak_cmp(&get_etag(entry))),
            None => self.if_modified_since.as_ref().is_some_and(|time| to_timestamp(entry.modified_at_ms) <= *time),
        }
    }

    /// Evaluates all conditions for a request other than a read.
    pub fn check_entry(&self, entry: Option<&Entry>) -> S3Result {
        match entry {
            None if self.if_match.is_some() => Err(s3_error!(NoSuchKey)),
            Some(entry) if !self.is_expected_version(entry) || self.is_known_version(entry) => {
                Err(s3_error!(PreconditionFailed))
            }
            _ => Ok(()),
        }
    }
}
