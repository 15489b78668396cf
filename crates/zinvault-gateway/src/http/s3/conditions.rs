//! The conditional headers of a request, with the precedence of RFC 9110.

use std::time::UNIX_EPOCH;

use axum::http::HeaderMap;
use s3s::dto::ETag;
use s3s::{S3Result, s3_error};
use zinvault_catalog::{Condition, Entry, EtagSet};

/// Parses the header `name`. A malformed value is an error, since ignoring it would drop a condition.
fn parse_header<T>(headers: &HeaderMap, name: &str, parse_text: impl Fn(&str) -> Option<T>) -> S3Result<Option<T>> {
    match headers.get_all(name).iter().collect::<Vec<_>>()[..] {
        [] => Ok(None),
        [value] => (value.to_str().ok().and_then(parse_text).map(Some))
            .ok_or_else(|| s3_error!(InvalidArgument, "the header {name} has the invalid value {value:?}")),
        _ => Err(s3_error!(InvalidArgument, "the header {name} occurs more than once")),
    }
}

fn parse_etags(text: &str, is_weak_comparison: bool) -> Option<EtagSet> {
    if text == "*" {
        return Some(EtagSet::Any);
    }
    let etags: Vec<ETag> = text.split(',').map(|item| item.trim().parse().ok()).collect::<Option<_>>()?;
    let comparable_etags = etags.iter().filter(|etag| is_weak_comparison || matches!(etag, ETag::Strong(_)));
    Some(EtagSet::Listed(comparable_etags.map(|etag| etag.value().to_owned()).collect()))
}

/// Converts an HTTP date to seconds since the Unix epoch.
pub(super) fn parse_date(text: &str) -> Option<u64> {
    Some(httpdate::parse_http_date(text).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

/// Parses the headers whose names start with `prefix`, except `If-Modified-Since`.
pub(super) fn parse_condition(headers: &HeaderMap, prefix: &str) -> S3Result<Condition> {
    let if_match = parse_header(headers, &format!("{prefix}if-match"), |text| parse_etags(text, false))?;
    let unmodified_since_s = parse_header(headers, &format!("{prefix}if-unmodified-since"), parse_date)?;
    Ok(Condition {
        unmodified_since_s: unmodified_since_s.filter(|_| if_match.is_none()),
        if_match,
        if_none_match: parse_header(headers, &format!("{prefix}if-none-match"), |text| parse_etags(text, true))?,
        modified_at_s: parse_header(headers, "x-amz-if-match-last-modified-time", parse_date)?,
        size: parse_header(headers, "x-amz-if-match-size", |text| text.parse().ok())?,
    })
}

/// Evaluates the condition of a write against its path's current `entry`.
pub(super) fn check_condition(condition: &Condition, entry: Option<&Entry>) -> S3Result {
    match entry {
        _ if condition.is_met_by(entry) => Ok(()),
        None => Err(s3_error!(NoSuchKey)),
        Some(_) => Err(s3_error!(PreconditionFailed)),
    }
}

/// Evaluates the conditions of a read or of a copy's source. Returns `false` if the client already has this version.
pub(super) fn evaluate_read_conditions(headers: &HeaderMap, prefix: &str, entry: &Entry) -> S3Result<bool> {
    let mut condition = parse_condition(headers, prefix)?;
    let modified_since_s = parse_header(headers, &format!("{prefix}if-modified-since"), parse_date)?;
    let is_modified = match condition.if_none_match.take() {
        Some(etags) => !etags.matches_entry(entry),
        None => modified_since_s.is_none_or(|time_s| entry.modified_at_ms / 1000 > time_s),
    };
    check_condition(&condition, Some(entry)).map(|()| is_modified)
}
