//! `PutObject` and `CopyObject`. A path gets its new content only once that has a receipt.

use axum::http::HeaderMap;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};
use zinvault_client::catalog::{Attributes, Change, Condition, Entry, Origin};
use zinvault_ledger::deal::DealEntry;

use super::checksums::{CHECKSUM_PREFIX, CheckedBody};
use super::conditions::{check_condition, evaluate_read_conditions, parse_condition};
use super::object::{ETAG_HEADER, build_file_id_header, build_headers, get_etag, parse_attributes, to_timestamp};
use super::session::{PathClaim, Session, build_path, is_live};
use super::to_s3_error;
use crate::http::body::receive_upload;
use crate::uploads::{Listing, ReceivedUpload};

/// A write whose conditions held when it started.
pub(super) struct PendingWrite<'a> {
    path: Vec<u8>,
    condition: Condition,
    /// The time that orders the write, if that is not the time of its receipt.
    time_ms: Option<u64>,
    _claim: Option<PathClaim<'a>>,
}

impl<'a> Session<'a> {
    /// Evaluates the conditions in `headers`, before anything is paid.
    pub async fn begin_write(&self, path: Vec<u8>, headers: &HeaderMap) -> S3Result<PendingWrite<'a>> {
        let (condition, mut claim) = (parse_condition(headers, "")?, None);
        if !condition.is_empty() {
            claim = Some(self.backend.path_locks.claim_path(self.account_id(), &path)?);
            check_condition(&condition, self.find_object(&path).await?.as_ref())?;
        }
        Ok(PendingWrite { path, condition, time_ms: None, _claim: claim })
    }

    /// Begins a write that continues after its client has left, and so must not replace the client's later writes.
    pub async fn begin_detached_write(&self, path: Vec<u8>, headers: &HeaderMap) -> S3Result<PendingWrite<'a>> {
        let (_, time_ms) = self.view.find_entry_to_replace(&path).await;
        let write = self.begin_write(path, headers).await?;
        Ok(PendingWrite { time_ms: write.condition.is_empty().then_some(time_ms), ..write })
    }

    pub fn open_request_body<T>(&self, request: &S3Request<T>, body: Option<StreamingBlob>) -> S3Result<CheckedBody> {
        let reservation = self.backend.services.buffer_quota.try_reserve(self.account_id(), 0).map_err(to_s3_error)?;
        CheckedBody::new(request, body, reservation)
    }

    /// Waits for the receipt of `received`, and then names it.
    ///
    /// If the client leaves first, the file is still saved and keeps no name. A retry joins that upload.
    pub async fn save_object(
        &self,
        write: PendingWrite<'_>,
        received: ReceivedUpload,
        attributes: Attributes,
    ) -> S3Result<Entry> {
        let submission = self.backend.services.uploads.submit_upload(self.account, received, Listing::DealOnly);
        let upload = submission.await.map_err(to_s3_error)?.upload;
        let deal = *upload.result.wait().await.as_ref().map_err(|error| to_s3_error(error.clone()))?.entry();
        Box::pin(self.finish_write(write, Entry::new(Vec::new(), &deal, attributes, 0), Some(deal))).await
    }

    /// Gives `content` the path of `write` and the next time.
    async fn finish_write(&self, write: PendingWrite<'_>, content: Entry, deal: Option<DealEntry>) -> S3Result<Entry> {
        let _guard = self.backend.path_locks.lock_path(&write.path).await;
        let view = self.lister.catalog.get_local_view();
        let (current_entry, next_time_ms) = view.find_entry_to_replace(&write.path).await;
        let modified_at_ms = write.time_ms.unwrap_or(next_time_ms);
        let (current_entry, entry) =
            (current_entry.filter(is_live), Entry { path: write.path, modified_at_ms, ..content });
        if !write.condition.is_empty() {
            view.check_complete().map_err(to_s3_error)?;
            check_condition(&write.condition, current_entry.as_ref())?;
        }
        if let Some(current_entry) = current_entry.filter(|it| Entry { modified_at_ms, ..it.clone() } == entry) {
            self.lister.watch_unchanged_entry(entry);
            return Ok(current_entry);
        }
        let mut change = Change::default();
        deal.iter().for_each(|deal| change.add_deal(deal));
        change.set_entry(&entry);
        self.apply_change(change).await.map(|()| entry)
    }

    pub async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> S3Result<S3Response<PutObjectOutput>> {
        let mut attributes = parse_attributes(&request.headers)?;
        let write = self.begin_write(build_path(&request.input.bucket, &request.input.key), &request.headers).await?;
        let blob = request.input.body.take();
        let mut body = self.open_request_body(&request, blob)?;
        // It shares the connection's read buffer, which a waiting request should not keep alive.
        drop(request);
        let (services, size) = (&self.backend.services, Some(body.size));
        let received = receive_upload(services, self.account_id(), &mut body.read_chunks(), size).await;
        let (received, digests) = (received.map_err(to_s3_error)?, body.verify_body()?);
        attributes.headers.extend(digests.checksum.clone().into_iter().chain([(ETAG_HEADER.into(), digests.md5)]));

        let entry = self.save_object(write, received, attributes).await?;
        let mut headers = build_file_id_header(entry.digest.file_id);
        headers.extend(build_headers(digests.checksum));
        Ok(S3Response::with_headers(PutObjectOutput { e_tag: Some(get_etag(&entry)), ..Default::default() }, headers))
    }

    /// Finds the object to copy, and evaluates the conditions on it in `headers`.
    pub async fn get_copy_source(&self, source: &CopySource, headers: &HeaderMap) -> S3Result<Entry> {
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(s3_error!(NotImplemented, "access points and outposts are not implemented"));
        };
        let entry = self.get_entry(bucket, key, version_id.as_deref()).await?;
        let is_modified = evaluate_read_conditions(headers, "x-amz-copy-source-", &entry)?;
        is_modified.then_some(entry).ok_or_else(|| s3_error!(PreconditionFailed))
    }

    /// Gives a saved file another name. It shares the source's deal and receipt.
    pub async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> S3Result<S3Response<CopyObjectOutput>> {
        let (input, headers) = (&request.input, &request.headers);
        let (source, path) =
            (self.get_copy_source(&input.copy_source, headers).await?, build_path(&input.bucket, &input.key));
        let stored_headers = &source.attributes.headers;
        let attributes = match input.metadata_directive.as_ref().map_or(MetadataDirective::COPY, |it| it.as_str()) {
            MetadataDirective::COPY if path != source.path => {
                Attributes { origin: Origin::Upload, ..source.attributes.clone() }
            }
            MetadataDirective::COPY => {
                return Err(s3_error!(InvalidRequest, "a copy onto itself must replace the metadata"));
            }
            MetadataDirective::REPLACE => {
                let (mut attributes, mut digests) = (parse_attributes(headers)?, stored_headers.clone());
                digests.retain(|name, _| name == ETAG_HEADER || name.starts_with(CHECKSUM_PREFIX));
                attributes.headers.extend(digests);
                attributes
            }
            other => return Err(s3_error!(InvalidArgument, "unknown metadata directive {other:?}")),
        };
        if let Some(algorithm) = input.checksum_algorithm.as_ref().map(|algorithm| algorithm.as_str().to_lowercase())
            && !stored_headers.contains_key(&format!("{CHECKSUM_PREFIX}{algorithm}"))
        {
            return Err(s3_error!(NotImplemented, "a copy cannot add the checksum {algorithm}"));
        }
        let entry =
            self.finish_write(self.begin_write(path, headers).await?, Entry { attributes, ..source }, None).await?;
        let (e_tag, last_modified) = (Some(get_etag(&entry)), Some(to_timestamp(entry.modified_at_ms)));
        let copy_object_result = Some(CopyObjectResult { e_tag, last_modified, ..Default::default() });
        Ok(S3Response::with_headers(
            CopyObjectOutput { copy_object_result, ..Default::default() },
            build_file_id_header(entry.digest.file_id),
        ))
    }
}
