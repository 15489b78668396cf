//! `CompleteMultipartUpload`: the parts become one file with one deal and one receipt.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use futures::FutureExt;
use s3s::crypto::{Checksum, Md5};
use s3s::dto::{ChecksumType, CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::sync::SetOnce;
use zinvault_catalog::{Condition, Entry, PendingWrite};
use zinvault_ledger::ids::FileId;

use super::assembly::assemble_parts;
use super::checksums::CHECKSUM_PREFIX;
use super::conditions::parse_condition;
use super::object::{ETAG_HEADER, UPLOAD_ID_ATTRIBUTE, build_file_headers, build_file_id_header, get_etag};
use super::part_store::{OpenUpload, UploadState};
use super::response::{DeferredBody, is_xml_text, serialize_element};
use super::session::{Session, build_path};

/// Above the usual time to a receipt, and below the SDKs' read timeouts.
const KEEP_ALIVE_DELAY: Duration = Duration::from_secs(20);

/// A running completion. It outlives its request, so that a retry joins it instead of starting over.
pub(super) struct Completion {
    input: CompleteMultipartUploadInput,
    condition: Condition,
    /// Set once the parts are verified and joined.
    file_id: SetOnce<FileId>,
    result: SetOnce<S3Result<Entry>>,
}

impl Completion {
    async fn wait_for_response(&self) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
        self.result.wait().await.as_ref().map(|entry| build_response(&self.input, entry)).map_err(clone_error)
    }

    /// Returns a response whose body has the result, as S3 does, if the completion takes long.
    async fn wait_for_keep_alive(self: Arc<Self>) -> S3Response<CompleteMultipartUploadOutput> {
        tokio::time::sleep(KEEP_ALIVE_DELAY).await;
        let mut response =
            S3Response::with_headers(Default::default(), build_file_id_header(*self.file_id.wait().await));
        let element = async move {
            match self.wait_for_response().await {
                Ok(response) => serialize_element(&response.output),
                Err(error) => serialize_element(&error),
            }
        };
        response.extensions.insert(DeferredBody(element.boxed().shared()));
        response
    }
}

fn clone_error(error: &S3Error) -> S3Error {
    let mut copy = S3Error::new(error.code().clone());
    error.message().into_iter().for_each(|message| copy.set_message(message.to_owned()));
    error.status_code().into_iter().for_each(|status| copy.set_status_code(status));
    copy
}

fn get_stated_parts(input: &CompleteMultipartUploadInput) -> &[CompletedPart] {
    input.multipart_upload.as_ref().and_then(|upload| upload.parts.as_deref()).unwrap_or_default()
}

/// Computes S3's ETag of a multipart object from those of its parts.
fn compute_etag(parts: &[CompletedPart]) -> Option<String> {
    let digests: Option<Vec<_>> = parts.iter().map(|part| hex::decode(part.e_tag.as_ref()?.value()).ok()).collect();
    Some(format!("{}-{}", hex::encode(Md5::checksum(&digests?.concat())), parts.len()))
}

fn build_response(input: &CompleteMultipartUploadInput, entry: &Entry) -> S3Response<CompleteMultipartUploadOutput> {
    let (bucket, key) = (input.bucket.clone(), input.key.clone());
    let get_checksum = |suffix: &str| entry.attributes.headers.get(&format!("{CHECKSUM_PREFIX}{suffix}")).cloned();
    let output = CompleteMultipartUploadOutput {
        location: Some(format!("/{bucket}/{}", urlencoding::encode(&key))),
        bucket: Some(bucket),
        key: is_xml_text(&key).then_some(key),
        e_tag: Some(get_etag(entry)),
        checksum_crc32: get_checksum("crc32"),
        checksum_crc32c: get_checksum("crc32c"),
        checksum_crc64nvme: get_checksum("crc64nvme"),
        checksum_sha1: get_checksum("sha1"),
        checksum_sha256: get_checksum("sha256"),
        checksum_type: get_checksum("type").map(ChecksumType::from),
        ..Default::default()
    };
    S3Response::with_headers(output, build_file_headers(entry))
}

impl Session<'_> {
    /// The parts stay until the object has its receipt and name, so a client may time out and send this again.
    pub async fn complete_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
        reserved: Option<PendingWrite>,
    ) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
        let S3Request { input, headers, .. } = request;
        let upload = match self.get_upload(&input.bucket, &input.key, &input.upload_id) {
            Ok(upload) => upload,
            // An earlier attempt may have succeeded after its client left, and after this session was opened.
            Err(error) => {
                let session = self.backend.open_account(&self.grant).await;
                let entry = session.find_object(&build_path(&input.bucket, &input.key)).await?.filter(|entry| {
                    entry.attributes.headers.get(UPLOAD_ID_ATTRIBUTE) == Some(&input.upload_id)
                        && Some(entry.get_etag()) == compute_etag(get_stated_parts(&input))
                });
                return entry.map(|entry| build_response(&input, &entry)).ok_or(error);
            }
        };
        let completion = self.start_or_join_completion(upload, input, headers, reserved)?;
        tokio::select! {
            biased;
            result = completion.wait_for_response() => result,
            response = completion.clone().wait_for_keep_alive() => Ok(response),
        }
    }

    fn start_or_join_completion(
        &self,
        upload: Arc<OpenUpload>,
        input: CompleteMultipartUploadInput,
        headers: HeaderMap,
        reserved: Option<PendingWrite>,
    ) -> S3Result<Arc<Completion>> {
        let (condition, mut state) = (parse_condition(&headers, "")?, upload.state.lock());
        match &*state {
            UploadState::AcceptingParts => {}
            UploadState::Completing(it) if it.input == input && it.condition == condition => return Ok(it.clone()),
            UploadState::Completing(_) => {
                return Err(s3_error!(OperationAborted, "the upload is being completed with other parameters"));
            }
            UploadState::Aborted => return Err(s3_error!(NoSuchUpload)),
        }
        let completion = Arc::new(Completion { input, condition, file_id: SetOnce::new(), result: SetOnce::new() });
        *state = UploadState::Completing(completion.clone());
        drop(state);
        let (backend, grant, task_completion) = (self.backend.clone(), self.grant.clone(), completion.clone());
        tokio::spawn(async move {
            // A wait for the network here would delay the keep-alive response, which needs the file id.
            let session = backend.open_local_session(&grant);
            let result = session.run_completion(&upload, &task_completion, headers, reserved).await;
            if result.is_err() {
                *upload.state.lock() = UploadState::AcceptingParts;
            } else if let Err(error) = backend.parts.remove_upload(upload).await {
                tracing::warn!(%error, "cannot delete a completed multipart upload");
            }
            let _ = task_completion.result.set(result);
        });
        Ok(completion)
    }

    async fn run_completion(
        &self,
        upload: &Arc<OpenUpload>,
        completion: &Completion,
        headers: HeaderMap,
        reserved: Option<PendingWrite>,
    ) -> S3Result<Entry> {
        let (input, mut attributes) = (&completion.input, upload.description.attributes.clone());
        let path = build_path(&input.bucket, &input.key);
        // The configuration or the token may differ from those at the upload's start.
        let is_private = upload.description.is_private || self.grant.requires_encryption(&path);
        let write = self.begin_write(path, &headers, reserved).await?;
        let parts = get_stated_parts(input);
        let (received, checksums) =
            assemble_parts(&self.backend.services, &self.grant, upload.clone(), parts.to_vec(), headers, is_private)
                .await?;
        let _ = completion.file_id.set(received.digest.file_id);
        attributes.headers.extend(checksums);
        attributes.headers.insert(ETAG_HEADER.into(), compute_etag(parts).unwrap_or_default());
        attributes.headers.insert(UPLOAD_ID_ATTRIBUTE.into(), input.upload_id.clone());
        self.save_object(write, received, attributes).await
    }
}
