//! `PutObject` and `CopyObject`. A path gets its new content only once that has a receipt.

use axum::http::HeaderMap;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};
use zinvault_client::catalog::{
    Attributes, Change, Condition, Entry, Naming, Origin, PendingWrite, Write, compute_next_time,
};
use zinvault_client::time::get_current_time_ms;
use zinvault_ledger::deal::DealEntry;

use super::checksums::{CHECKSUM_PREFIX, CheckedBody};
use super::conditions::{check_condition, evaluate_read_conditions, parse_condition};
use super::object::{ETAG_HEADER, build_file_id_header, build_headers, get_etag, parse_attributes, to_timestamp};
use super::session::{PathClaim, Session, build_path};
use super::to_s3_error;
use crate::http::body::receive_upload;
use crate::uploads::{Commitment, Listing, ReceivedUpload};

/// A write whose conditions held when it started.
pub(super) struct ObjectWrite<'a> {
    path: Vec<u8>,
    condition: Condition,
    /// It begins with the request, so it replaces no write that its client sends after leaving.
    pending: PendingWrite,
    _claim: Option<PathClaim<'a>>,
}

impl<'a> Session<'a> {
    /// Evaluates the conditions in `headers`, before anything is paid.
    pub async fn begin_write(&self, path: Vec<u8>, headers: &HeaderMap) -> S3Result<ObjectWrite<'a>> {
        let condition = parse_condition(headers, "")?;
        let claim_path = || self.backend.path_locks.claim_path(self.account_id(), &path);
        let claim = (!condition.is_empty()).then(claim_path).transpose()?;
        let write = Naming { path: Some(path.clone()), ..Naming::default() }.into();
        Ok(ObjectWrite { pending: self.guard_write(&path, &condition, write).await?, path, condition, _claim: claim })
    }

    /// Begins `write` if `condition` holds for `path`.
    async fn guard_write(&self, path: &[u8], condition: &Condition, mut write: Write) -> S3Result<PendingWrite> {
        if !condition.is_empty() {
            write.guard = Some(Box::pin(self.guard_path(path, |entry| check_condition(condition, entry))).await?);
        }
        Ok(self.catalog.begin_write(write))
    }

    /// Applies `write` for a saved file. After another writer's change of `path`, it evaluates `condition` again.
    async fn write_object(
        &self,
        path: &[u8],
        condition: &Condition,
        write: Write,
        deal: Option<DealEntry>,
    ) -> S3Result {
        loop {
            let pending = self.guard_write(path, condition, write.clone()).await?;
            if self.catalog.apply_write(&pending, deal).await.map_err(to_s3_error)? {
                return Ok(());
            }
        }
    }

    pub fn open_request_body<T>(&self, request: &S3Request<T>, body: Option<StreamingBlob>) -> S3Result<CheckedBody> {
        let reservation = self.backend.services.buffer_quota.try_reserve(self.account_id(), 0).map_err(to_s3_error)?;
        CheckedBody::new(request, body, reservation)
    }

    /// Returns once the network has `received` and its name.
    ///
    /// If the client leaves first, the file is still saved. A retry joins that upload.
    pub async fn save_object(
        &self,
        ObjectWrite { path, condition, mut pending, _claim }: ObjectWrite<'_>,
        received: ReceivedUpload,
        attributes: Attributes,
    ) -> S3Result<Entry> {
        pending.set_attributes(attributes.clone());
        let (listing, listing_receiver) = Listing::new(self.catalog.clone(), pending, Commitment::WhileAwaited);
        let upload = self.backend.services.uploads.submit_upload(self.account, received, listing);
        let upload = upload.await.map_err(to_s3_error)?;
        let is_applied = listing_receiver.await.unwrap_or(Ok(false)).map_err(to_s3_error)?;
        let deal = *upload.result.wait().await.as_ref().map_err(|error| to_s3_error(error.clone()))?.entry();
        if !is_applied {
            let naming = Naming { path: Some(path.clone()), attributes: attributes.clone() };
            Box::pin(self.write_object(&path, &condition, naming.into(), Some(deal))).await?;
        }
        Ok(Entry::new(path, &deal, attributes, get_current_time_ms()))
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
        let expiry = self.backend.services.renewal.ensure_most_of_term(self.account_id(), &source).await;
        let source = Entry { expires_at_ms: Some(expiry.map_err(to_s3_error)?), ..source };
        let (entry, mut change) =
            (Entry { path, attributes, modified_at_ms: compute_next_time(None), ..source }, Change::default());
        change.set_entry(&entry);
        Box::pin(self.write_object(&entry.path, &parse_condition(headers, "")?, change.into(), None)).await?;
        let listed_entry = self.catalog.get_recent_view().await.find_entry(&entry.path).await;
        let entry =
            Entry { modified_at_ms: listed_entry.map_or_else(get_current_time_ms, |it| it.modified_at_ms), ..entry };
        let (e_tag, last_modified) = (Some(get_etag(&entry)), Some(to_timestamp(entry.modified_at_ms)));
        let copy_object_result = Some(CopyObjectResult { e_tag, last_modified, ..Default::default() });
        Ok(S3Response::with_headers(
            CopyObjectOutput { copy_object_result, ..Default::default() },
            build_file_id_header(entry.digest.file_id),
        ))
    }
}
