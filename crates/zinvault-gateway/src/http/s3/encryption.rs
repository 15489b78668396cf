//! S3's server-side encryption, which makes an object a private file.

use axum::http::{HeaderMap, StatusCode};
use s3s::dto::{
    GetBucketEncryptionOutput, PutBucketEncryptionInput, ServerSideEncryption, ServerSideEncryptionByDefault,
    ServerSideEncryptionConfiguration, ServerSideEncryptionRule,
};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use zinvault_catalog::Entry;

use super::object::build_headers;
use super::session::{Session, build_path};
use super::to_s3_error;
use crate::http::read::OpenFile;

const ENCRYPTION_HEADER: &str = "x-amz-server-side-encryption";
const ALGORITHM: &str = ServerSideEncryption::AES256;

/// Returns whether `operation` implements the header `name` with `value` as a request for encryption.
pub(super) fn is_encryption_request(operation: &str, name: &str, value: &[u8]) -> bool {
    matches!(operation, "PutObject" | "CopyObject" | "CreateMultipartUpload")
        && (name, value) == (ENCRYPTION_HEADER, ALGORITHM.as_bytes())
}

/// Builds the header that a response has for a private object.
pub(super) fn build_encryption_header(is_private: bool) -> HeaderMap {
    build_headers(is_private.then_some((ENCRYPTION_HEADER, ALGORITHM)))
}

impl Session<'_> {
    /// Returns whether a write of `path` with `headers` must be private.
    pub fn needs_encryption(&self, path: &[u8], headers: &HeaderMap) -> bool {
        headers.contains_key(ENCRYPTION_HEADER) || self.grant.requires_encryption(path)
    }

    /// Returns `file` as the object `entry`. A public object is never decrypted, whatever its bytes are.
    pub async fn decrypt_object<'a>(&self, file: OpenFile<'a>, entry: &Entry) -> S3Result<OpenFile<'a>> {
        if !entry.is_private() {
            return Ok(file);
        }
        if let Some(trailer) = file.reader.read_trailer().await.map_err(to_s3_error)?
            && let Some(key) = self.catalog.recover_file_key(&trailer).await.map_err(to_s3_error)?
        {
            return file.decrypt(&key, &trailer).map_err(to_s3_error);
        }
        Err(s3_error!(AccessDenied, "no key of the account decrypts file {}", entry.digest.file_id))
    }

    /// A token's own default does not count, since the bucket's other writers do not have it.
    fn is_bucket_encrypted(&self, bucket: &str) -> bool {
        self.grant.has_private_prefix(&build_path(bucket, ""))
    }

    pub fn get_bucket_encryption(&self, bucket: &str) -> S3Result<GetBucketEncryptionOutput> {
        if !self.is_bucket_encrypted(bucket) {
            let code = S3ErrorCode::Custom("ServerSideEncryptionConfigurationNotFoundError".into());
            let mut error =
                S3Error::with_message(code, "the bucket's objects are public unless they ask for encryption");
            error.set_status_code(StatusCode::NOT_FOUND);
            return Err(error);
        }
        let default = ServerSideEncryptionByDefault {
            sse_algorithm: ServerSideEncryption::from_static(ALGORITHM),
            kms_master_key_id: None,
        };
        let rule =
            ServerSideEncryptionRule { apply_server_side_encryption_by_default: Some(default), ..Default::default() };
        let configuration = ServerSideEncryptionConfiguration { rules: vec![rule] };
        Ok(GetBucketEncryptionOutput { server_side_encryption_configuration: Some(configuration) })
    }

    /// Accepts only what the configuration does already. A rule in the catalog would be unknown during an outage.
    pub fn put_bucket_encryption(&self, input: &PutBucketEncryptionInput) -> S3Result {
        let is_implemented = |rule: &ServerSideEncryptionRule| {
            let default = rule.apply_server_side_encryption_by_default.as_ref();
            default.is_some_and(|it| it.sse_algorithm.as_str() == ALGORITHM && it.kms_master_key_id.is_none())
        };
        let (rules, bucket) = (&input.server_side_encryption_configuration.rules, &input.bucket);
        if rules.is_empty() || !rules.iter().all(is_implemented) {
            Err(s3_error!(NotImplemented, "only the algorithm {ALGORITHM} is implemented"))
        } else if !self.is_bucket_encrypted(bucket) {
            Err(s3_error!(
                NotImplemented,
                "nothing was changed; add \"{bucket}/\" to encrypt_prefixes in the gateway's configuration"
            ))
        } else {
            Ok(())
        }
    }
}
