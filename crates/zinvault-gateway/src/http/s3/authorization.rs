//! The scope and the paths that each operation needs. An operation without a row is refused.

use std::sync::Arc;

use async_trait::async_trait;
use s3s::access::S3AccessContext;
use s3s::auth::{S3Auth, SecretKey};
use s3s::path::S3Path;
use s3s::{S3Request, S3Result, s3_error};
use zinvault_client::wire::{ErrorCode, WireError};

use super::keys::build_path;
use super::to_s3_error;
use crate::authorization::{Caller, Grant};
use crate::http::Services;
use crate::http::observation::Observation;
use crate::tokens::Scope;

/// Gives `s3s` the secrets with which it checks signatures.
pub(super) struct SecretLookup(pub Arc<Services>);

#[async_trait]
impl S3Auth for SecretLookup {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        self.0.credentials.find_by_access_key(access_key_id).map(|(_, secret)| secret.into()).map_err(to_s3_error)
    }
}

/// `path` is that of the object, or that of the bucket with its `/`.
fn authorize_operation(caller: &Caller, operation: &str, path: &[u8]) -> Result<Grant, WireError> {
    match operation {
        "GetObject" | "HeadObject" | "GetObjectTagging" => caller.authorize_path(Scope::Read, path),
        // The source of a copy is checked where it is parsed.
        "PutObject"
        | "CopyObject"
        | "CreateMultipartUpload"
        | "UploadPart"
        | "UploadPartCopy"
        | "CompleteMultipartUpload"
        | "DeleteObject"
        | "DeleteBucket"
        | "AbortMultipartUpload"
        | "ListParts" => caller.authorize_path(Scope::Write, path),
        // Some clients create their bucket before each upload.
        "CreateBucket" | "DeleteObjects" => caller.authorize_prefix(Scope::Write, path),
        "ListBuckets" | "ListObjects" | "ListObjectsV2" | "ListObjectVersions" | "ListMultipartUploads" => {
            caller.authorize_prefix(Scope::List, path)
        }
        // `PutBucketEncryption` changes nothing.
        "HeadBucket" | "GetBucketLocation" | "GetBucketVersioning" | "GetBucketEncryption" | "PutBucketEncryption" => {
            let grant = caller.authorize_status();
            grant.narrow_prefix(path)?;
            Ok(grant)
        }
        _ => Err(WireError::new(ErrorCode::Forbidden, format!("no token may use {operation}"))),
    }
}

fn get_path(context: &S3AccessContext<'_>) -> Vec<u8> {
    match context.s3_path() {
        S3Path::Root => Vec::new(),
        S3Path::Bucket { bucket } => build_path(bucket, ""),
        S3Path::Object { bucket, key } => build_path(bucket, key),
    }
}

/// Finds the token of a request whose signature `s3s` has verified, and names it in the access log.
pub(super) fn find_caller(services: &Services, context: &mut S3AccessContext<'_>) -> S3Result<Caller> {
    let credentials = context.credentials().ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?;
    let (caller, _) = services.credentials.find_by_access_key(&credentials.access_key).map_err(to_s3_error)?;
    if let Some(observation) = context.extensions_mut().remove::<Arc<Observation>>() {
        observation.describe_request(context.s3_op().name(), &get_path(context), Some(&caller));
    }
    Ok(caller)
}

/// Adds the [`Grant`] for the request to its extensions.
pub(super) fn authorize_request(caller: &Caller, context: &mut S3AccessContext<'_>) -> S3Result {
    let path = get_path(context);
    let grant = authorize_operation(caller, context.s3_op().name(), &path).map_err(to_s3_error)?;
    context.extensions_mut().insert(grant);
    Ok(())
}

/// Returns what [`authorize_request`] has granted.
pub(super) fn get_grant<T>(request: &S3Request<T>) -> S3Result<&Grant> {
    request.extensions.get().ok_or_else(|| s3_error!(AccessDenied))
}
