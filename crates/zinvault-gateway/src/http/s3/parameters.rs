//! The query keys and headers that each operation implements. A request with any other is refused.
//!
//! `s3s` ignores what it does not know, so it would route `PUT /bucket/key?annotation` to `PutObject`.

use std::sync::Arc;

use async_trait::async_trait;
use axum::extract::Query;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::dto::{CreateMultipartUploadInput, PutObjectInput, UploadPartInput};
use s3s::{S3Request, S3Result, s3_error};

use super::authorization::{authorize_request, find_caller};
use super::encryption::is_encryption_request;
use super::object::get_header;
use crate::http::Services;
use crate::http::privacy::is_privacy_header;

// Each list of names is separated by spaces. A final `-` matches any rest.

const SIGNATURE_KEYS: &str = "AWSAccessKeyId Expires Signature X-Amz-Algorithm X-Amz-Credential X-Amz-Date \
    X-Amz-Expires X-Amz-Signature X-Amz-SignedHeaders";
/// The headers that can change the meaning of a request. All others are ignored, unless they ask for privacy.
const SIGNIFICANT_HEADERS: &str = "x-amz- if- range content-digest content-range digest repr-digest";
/// The headers that every operation accepts.
const COMMON_HEADERS: &str = "x-amz-api-version x-amz-checksum-mode x-amz-content-sha256 x-amz-date \
    x-amz-decoded-content-length x-amz-sdk-checksum-algorithm x-amz-te x-amz-user-agent";
/// The headers that every operation accepts with these values. The ACL `private` is S3's default, which rclone and
/// other clients send unasked, so it says no more than a request without the header.
const COMMON_VALUES: [(&str, &str); 5] = [
    ("x-amz-acl", "private"),
    ("x-amz-acl", "bucket-owner-full-control"),
    ("x-amz-bucket-object-lock-enabled", "false"),
    ("x-amz-storage-class", "STANDARD"),
    ("x-amz-tagging", ""),
];
/// The headers that the presigned URL of an upload may state in its query.
const QUERY_HEADERS: &str = "x-amz-checksum- x-amz-meta-";
/// The CRC32 of no bytes. An SDK that presigns an upload without its body may state it.
const PLACEHOLDER_CHECKSUM: (&str, &str) = ("x-amz-checksum-crc32", "AAAAAA==");

/// Returns the query keys and the significant headers of `operation`, if it is implemented.
fn find_parameters(operation: &str) -> Option<(&'static str, &'static str)> {
    Some(match operation {
        "ListBuckets" => ("continuation-token max-buckets prefix", ""),
        "CreateBucket" | "DeleteBucket" | "HeadBucket" => ("", ""),
        "GetBucketLocation" => ("location", ""),
        "GetBucketVersioning" => ("versioning", ""),
        "GetBucketEncryption" => ("encryption", ""),
        "PutBucketEncryption" => ("encryption", "x-amz-checksum-"),
        "ListObjects" => ("delimiter encoding-type marker max-keys prefix", ""),
        "ListObjectsV2" => {
            ("list-type continuation-token delimiter encoding-type fetch-owner max-keys prefix start-after", "")
        }
        "ListObjectVersions" => ("versions delimiter encoding-type key-marker max-keys prefix version-id-marker", ""),
        "GetObject" | "HeadObject" => (
            "response-cache-control response-content-disposition response-content-encoding response-content-language \
             response-content-type response-expires versionId",
            "if-match if-modified-since if-none-match if-range if-unmodified-since range",
        ),
        "GetObjectTagging" => ("tagging versionId", ""),
        "PutObject" => {
            (QUERY_HEADERS, "if-match if-none-match if-unmodified-since x-amz-checksum- x-amz-meta- x-amz-trailer")
        }
        "CopyObject" => (
            "",
            "if-match if-none-match if-unmodified-since x-amz-checksum-algorithm x-amz-copy-source \
             x-amz-copy-source-if-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-none-match \
             x-amz-copy-source-if-unmodified-since x-amz-meta- x-amz-metadata-directive x-amz-tagging-directive",
        ),
        "DeleteObject" => (
            "versionId",
            "if-match if-none-match if-unmodified-since x-amz-bypass-governance-retention \
             x-amz-if-match-last-modified-time x-amz-if-match-size",
        ),
        "DeleteObjects" => ("delete", "x-amz-bypass-governance-retention x-amz-checksum-"),
        "CreateMultipartUpload" => (
            "uploads x-amz-checksum-algorithm x-amz-checksum-type x-amz-meta-",
            "x-amz-checksum-algorithm x-amz-checksum-type x-amz-meta-",
        ),
        "UploadPart" => ("partNumber uploadId x-amz-checksum-", "x-amz-checksum- x-amz-trailer"),
        "UploadPartCopy" => (
            "partNumber uploadId",
            "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-modified-since \
             x-amz-copy-source-if-none-match x-amz-copy-source-if-unmodified-since x-amz-copy-source-range",
        ),
        "CompleteMultipartUpload" => {
            ("uploadId", "if-match if-none-match if-unmodified-since x-amz-checksum- x-amz-mp-object-size")
        }
        "AbortMultipartUpload" => ("uploadId", ""),
        "ListParts" => ("uploadId max-parts part-number-marker", ""),
        "ListMultipartUploads" => {
            ("uploads delimiter encoding-type key-marker max-uploads prefix upload-id-marker", "")
        }
        _ => return None,
    })
}

fn contains_name(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|item| name == item || (item.ends_with('-') && name.starts_with(item)))
}

fn is_common_header(name: &str, value: &[u8]) -> bool {
    contains_name(COMMON_HEADERS, name) || COMMON_VALUES.iter().any(|it| (it.0, it.1.as_bytes()) == (name, value))
}

/// Returns the decoded keys and values of the query.
pub(super) fn parse_query(uri: &Uri) -> Vec<(String, String)> {
    Query::try_from_uri(uri).map(|query| query.0).unwrap_or_default()
}

fn check_parameters(operation: &str, uri: &Uri, headers: &HeaderMap) -> S3Result {
    let (query_keys, header_names) =
        find_parameters(operation).ok_or_else(|| s3_error!(NotImplemented, "{operation} is not implemented"))?;
    if urlencoding::decode(uri.query().unwrap_or_default()).is_err() {
        return Err(s3_error!(InvalidURI, "the query is not UTF-8"));
    }
    let mut query = parse_query(uri);
    query.sort();
    if let Some(pair) = query.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(s3_error!(InvalidArgument, "the query key {:?} occurs more than once", pair[0].0));
    }
    // A signature of version 2 covers the headers, but not their copies in the query.
    let is_query_signed = query.iter().all(|(key, _)| key != "Signature");
    for (key, value) in &query {
        let name = key.to_ascii_lowercase();
        let is_header = contains_name("x-amz- content-md5 content-type", &name);
        let is_known = contains_name(SIGNATURE_KEYS, key)
            || (key == "x-id" && value == operation)
            || (contains_name(query_keys, key) && (is_query_signed || !is_header))
            || is_common_header(&name, value.as_bytes())
            || (is_header && get_header(headers, &name) == Some(value));
        if !is_known {
            return Err(s3_error!(NotImplemented, "the query key {key:?} is not implemented for {operation}"));
        }
    }
    for (name, value) in headers {
        if is_common_header(name.as_str(), value.as_bytes())
            || is_encryption_request(operation, name.as_str(), value.as_bytes())
        {
            continue;
        }
        if is_privacy_header(name) {
            return Err(s3_error!(
                NotImplemented,
                "the header {name} is not implemented with this value for {operation}; an object is public \
                 unless it is created with `x-amz-server-side-encryption: AES256`"
            ));
        }
        if contains_name(SIGNIFICANT_HEADERS, name.as_str()) && !contains_name(header_names, name.as_str()) {
            return Err(s3_error!(NotImplemented, "the header {name} is not implemented for {operation}"));
        }
    }
    let body_length = ["x-amz-decoded-content-length", "content-length"].iter().find_map(|it| get_header(headers, it));
    if headers.contains_key("x-amz-copy-source") && body_length.is_some_and(|length| length != "0") {
        return Err(s3_error!(InvalidRequest, "a request with x-amz-copy-source must have no body"));
    }
    Ok(())
}

/// Copies the headers that a presigned URL states in its query to the headers of `request`.
fn adopt_query_headers<T>(request: &mut S3Request<T>) -> S3Result {
    for (key, value) in parse_query(&request.uri) {
        if contains_name(QUERY_HEADERS, &key) && (&*key, &*value) != PLACEHOLDER_CHECKSUM {
            let header = HeaderName::try_from(&key).ok().zip(HeaderValue::from_bytes(value.as_bytes()).ok());
            let (name, value) = header.ok_or_else(|| s3_error!(InvalidArgument, "{key:?} is not a valid header"))?;
            request.headers.insert(name, value);
        }
    }
    Ok(())
}

/// Runs after `s3s` has verified the signature and selected the operation.
pub(super) struct AccessCheck(pub Arc<Services>);

#[async_trait]
impl S3Access for AccessCheck {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result {
        let caller = find_caller(&self.0, context)?;
        check_parameters(context.s3_op().name(), context.uri(), context.headers())?;
        authorize_request(&caller, context)
    }

    async fn put_object(&self, request: &mut S3Request<PutObjectInput>) -> S3Result {
        adopt_query_headers(request)
    }

    async fn create_multipart_upload(&self, request: &mut S3Request<CreateMultipartUploadInput>) -> S3Result {
        adopt_query_headers(request)
    }

    async fn upload_part(&self, request: &mut S3Request<UploadPartInput>) -> S3Result {
        adopt_query_headers(request)
    }
}
