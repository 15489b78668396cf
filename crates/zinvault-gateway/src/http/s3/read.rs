//! `GetObject` and `HeadObject`.

use std::ops::Range;

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use s3s::dto::{GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, StreamingBlob};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use zinvault_catalog::{Attributes, Entry};
use zinvault_client::wire::WireError;

use super::checksums::CHECKSUM_PREFIX;
use super::conditions::evaluate_read_conditions;
use super::object::{ETAG_HEADER, UPLOAD_ID_ATTRIBUTE, build_file_headers, build_headers, get_etag, get_header};
use super::parameters::parse_query;
use super::session::Session;
use super::to_s3_error;
use crate::http::decryption::PLAINTEXT_CACHE_CONTROL;
use crate::http::read::{open_file, select_cache};

/// The answer to a read, without its body.
struct Selection {
    status: StatusCode,
    range: Range<u64>,
    headers: HeaderMap,
}

fn select_content<T>(request: &S3Request<T>, entry: &Entry, range: Option<s3s::dto::Range>) -> S3Result<Selection> {
    let modified_at = std::time::UNIX_EPOCH + std::time::Duration::from_millis(entry.modified_at_ms);
    let validators = [
        (ETAG_HEADER, format!("\"{}\"", get_etag(entry).value())),
        ("last-modified", httpdate::fmt_http_date(modified_at)),
    ];
    if !evaluate_read_conditions(&request.headers, "", entry)? {
        let mut error = s3_error!(NotModified);
        error.set_headers(build_headers(validators));
        return Err(error);
    }
    let is_current = |validator: &str| validators.iter().any(|(_, value)| value == validator);
    let (range, size) = (
        range.filter(|_| get_header(&request.headers, "if-range").is_none_or(is_current)),
        entry.get_content_digest().size,
    );
    let part = range.map(|range| range.check(size)).transpose()?;
    // A suffix of an empty object has no valid `Content-Range`, so the answer is the whole object.
    let part = part.filter(|part| !part.is_empty());

    // A client would compare a checksum of the whole object with the part that it receives.
    let has_checksum = part.is_none() && get_header(&request.headers, "x-amz-checksum-mode") == Some("ENABLED");
    let internal_keys = [
        UPLOAD_ID_ATTRIBUTE,
        Attributes::MODIFIED_TIME_KEY,
        Attributes::ROOT_LENGTH_KEY,
        Attributes::TOKEN_KEY,
        Attributes::PLAINTEXT_KEY,
    ];
    let stored_headers = entry.attributes.headers.iter().filter(|(name, _)| !internal_keys.contains(&name.as_str()));
    let mut headers =
        build_headers(stored_headers.filter(|(name, _)| has_checksum || !name.starts_with(CHECKSUM_PREFIX)));
    let content_range = part.as_ref().map(|part| format!("bytes {}-{}/{size}", part.start, part.end.saturating_sub(1)));
    let (status, range) = part.map_or((StatusCode::OK, 0..size), |part| (StatusCode::PARTIAL_CONTENT, part));
    let content_headers = [
        ("accept-ranges", "bytes".into()),
        ("content-length", (range.end - range.start).to_string()),
        ("content-type", entry.get_content_type().into()),
    ];
    let content_range = content_range.map(|value| ("content-range", value));
    headers.extend(build_headers(validators.into_iter().chain(content_headers).chain(content_range)));
    headers.extend(build_file_headers(entry));
    let query = parse_query(&request.uri);
    headers
        .extend(build_headers(query.iter().filter_map(|(key, value)| Some((key.strip_prefix("response-")?, value)))));
    // A copy in a cache would outlive a withholding order, whatever the object's own header allows.
    let forbids_storing = |value: &str| value.split(',').any(|it| it.trim().eq_ignore_ascii_case("no-store"));
    if entry.is_private() {
        headers.insert(header::CACHE_CONTROL, PLAINTEXT_CACHE_CONTROL);
    } else if is_presigned(&request.uri) && get_header(&headers, "cache-control").is_some_and(|it| !forbids_storing(it))
    {
        headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("private, no-cache"));
    }
    Ok(Selection { status, range, headers })
}

/// Returns whether the query has a signature, which `s3s` prefers to an `Authorization` header.
fn is_presigned(uri: &axum::http::Uri) -> bool {
    let query = axum::extract::Query::<Vec<(String, String)>>::try_from_uri(uri);
    query.ok().is_none_or(|query| query.iter().any(|(key, _)| key == "Signature" || key == "X-Amz-Signature"))
}

impl Session<'_> {
    /// Streams verified bytes of the object `entry`. Anybody may hold a presigned URL, so that gets no withheld file.
    pub async fn open_content<T>(
        &self,
        request: &S3Request<T>,
        entry: &Entry,
        range: Range<u64>,
    ) -> S3Result<StreamingBlob> {
        let account = (!is_presigned(&request.uri)).then(|| self.grant.key.clone());
        let file = open_file(&self.backend.services, entry.digest.file_id, account, &request.headers, true).await;
        let file = Box::pin(self.decrypt_object(file.map_err(to_s3_error)?, entry)).await?;
        let body = file.build_body(range).await.map_err(to_s3_error)?;
        Ok(s3s::Body::http_body_unsync(body).into())
    }

    async fn prepare_read(&self) {
        self.catalog.refresh_ahead();
        self.backend.services.read_admission.wait_for_turn().await;
    }

    /// Fails if `request` is presigned and the public may not read the object `entry`.
    async fn check_presigned_access<T>(&self, request: &S3Request<T>, entry: &Entry) -> S3Result<()> {
        if !is_presigned(&request.uri) {
            return Ok(());
        }
        if let Some(cache) = select_cache(&self.backend.services, &request.headers)
            && cache.find_file(entry.digest.file_id, None).await.is_some()
        {
            return Ok(());
        }
        let access = self.backend.services.client.check_read_access(entry.digest.file_id, None).await;
        access.map_err(|error| to_s3_error(WireError::from(error)))
    }

    pub async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        self.prepare_read().await;
        let input = &request.input;
        let entry = self.get_entry(&input.bucket, &input.key, input.version_id.as_deref()).await?;
        let selection = select_content(&request, &entry, input.range);
        // `open_content` checks the access for an answer with a body.
        if selection.is_err() {
            self.check_presigned_access(&request, &entry).await?;
        }
        let Selection { range, headers, .. } = selection?;
        // `s3s` derives the status from `content_range`.
        let content_range = get_header(&headers, "content-range").map(str::to_owned);
        let body = Some(self.open_content(&request, &entry, range).await?);
        Ok(S3Response::with_headers(GetObjectOutput { body, content_range, ..GetObjectOutput::default() }, headers))
    }

    pub async fn head_object(&self, request: S3Request<HeadObjectInput>) -> S3Result<S3Response<HeadObjectOutput>> {
        self.prepare_read().await;
        let input = &request.input;
        let entry = self.get_entry(&input.bucket, &input.key, input.version_id.as_deref()).await?;
        self.check_presigned_access(&request, &entry).await?;
        let Selection { status, headers, .. } = select_content(&request, &entry, input.range)?;
        Ok(S3Response { headers, ..S3Response::with_status(HeadObjectOutput::default(), status) })
    }
}
