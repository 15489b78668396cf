//! `PutObject` and `CopyObject`. A path gets its new content only once that has a receipt.

use axum::http::HeaderMap;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};
use zinvault_catalog::{Attributes, Change, Condition, Entry, Naming, Origin, PendingWrite, Write};
use zinvault_client::time::get_current_time_ms;
use zinvault_ledger::deal::DealEntry;

use super::checksums::{CHECKSUM_PREFIX, CheckedBody};
use super::conditions::{check_condition, evaluate_read_conditions, parse_condition};
use super::object::{
    ETAG_HEADER, build_file_headers, build_headers, get_etag, get_header, parse_attributes, to_timestamp,
};
use super::session::{PathClaim, Session, build_path, is_live};
use super::{Backend, to_s3_error};
use crate::accounts::QUOTE_TIMEOUT;
use crate::http::body::receive_upload;
use crate::http::recheck::read_current_entry;
use crate::tokens::Scope;
use crate::uploads::{Commitment, Listing, ReceivedUpload};

/// A write whose conditions held when it started.
pub(super) struct ObjectWrite<'a> {
    path: Vec<u8>,
    condition: Condition,
    /// It begins with the request, so it replaces no write that its client sends after leaving.
    pending: PendingWrite,
    _claim: Option<PathClaim<'a>>,
}

/// Returns the bucket, key and version id in `x-amz-copy-source`. A `+` is a space there, but `s3s` keeps it.
fn parse_copy_source(headers: &HeaderMap) -> S3Result<(String, String, Option<Box<str>>)> {
    match CopySource::parse(&get_header(headers, "x-amz-copy-source").unwrap_or_default().replace('+', "%20")) {
        Ok(CopySource::Bucket { bucket, key, version_id }) => Ok((bucket.into(), key.into(), version_id)),
        Ok(_) => Err(s3_error!(NotImplemented, "access points and outposts are not implemented")),
        Err(error) => Err(s3_error!(InvalidArgument, "invalid x-amz-copy-source: {error}")),
    }
}

fn build_unsaved_write(path: Vec<u8>) -> Write {
    Naming { path: Some(path), ..Naming::default() }.into()
}

impl Backend {
    /// Begins the write of a request on its arrival, so that no wait lets a later request precede it.
    ///
    /// Returns `None` for a conditional request, whose write begins once its condition is evaluated.
    pub(super) fn reserve_write<T>(
        &self,
        request: &S3Request<T>,
        bucket: &str,
        key: &str,
    ) -> S3Result<Option<PendingWrite>> {
        let (catalog, is_unconditional) =
            (self.find_catalog(request)?, parse_condition(&request.headers, "")?.is_empty());
        Ok(is_unconditional.then(|| catalog.begin_write(build_unsaved_write(build_path(bucket, key)))))
    }
}

impl<'a> Session<'a> {
    /// Evaluates the conditions in `headers`, before anything is paid. `reserved` is from [`Backend::reserve_write`].
    pub async fn begin_write(
        &self,
        path: Vec<u8>,
        headers: &HeaderMap,
        reserved: Option<PendingWrite>,
    ) -> S3Result<ObjectWrite<'a>> {
        let condition = parse_condition(headers, "")?;
        let claim_path = || self.backend.path_locks.claim_path(self.account_id(), &path);
        let claim = (!condition.is_empty()).then(claim_path).transpose()?;
        let pending = match reserved {
            Some(pending) => pending,
            None => self.guard_write(&path, &condition, build_unsaved_write(path.clone()), true).await?,
        };
        pending.allow_preemption();
        Ok(ObjectWrite { pending, path, condition, _claim: claim })
    }

    /// Begins `write` if `condition` holds for `path`. See [`Session::begin_guarded_write`] for `may_preempt`.
    async fn guard_write(
        &self,
        path: &[u8],
        condition: &Condition,
        write: Write,
        may_preempt: bool,
    ) -> S3Result<PendingWrite> {
        Box::pin(self.begin_guarded_write(path, write, may_preempt, |entry| check_condition(condition, entry))).await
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
            let pending = self.guard_write(path, condition, write.clone(), false).await?;
            if self.apply_pending_write(&pending, deal).await? {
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
        mut attributes: Attributes,
    ) -> S3Result<Entry> {
        self.grant.label_attributes(&mut attributes);
        attributes.set_plaintext(received.plaintext.as_ref());
        if !condition.is_empty()
            && let Some(entry) = Box::pin(read_current_entry(self.catalog, &path, QUOTE_TIMEOUT)).await
        {
            check_condition(&condition, entry.as_ref())?;
        }
        pending.set_attributes(attributes.clone());
        let (listing, listing_receiver) = Listing::new(self.catalog.clone(), pending, Commitment::WhileAwaited);
        let upload =
            self.backend.services.uploads.submit_upload(&self.grant, received, listing, std::time::Duration::MAX);
        let upload = upload.await.map_err(to_s3_error)?.upload;
        let is_applied = listing_receiver.await.unwrap_or(Ok(false)).map_err(to_s3_error)?;
        let deal = *upload.result.wait().await.as_ref().map_err(|error| to_s3_error(error.clone()))?.entry();
        if !is_applied && condition.is_empty() {
            return Err(s3_error!(OperationAborted, "a later conditional request has written this key first"));
        } else if !is_applied {
            let naming = Naming { path: Some(path.clone()), attributes: attributes.clone() };
            Box::pin(self.write_object(&path, &condition, naming.into(), Some(deal))).await?;
        }
        Ok(Entry::new(path, &deal, attributes, get_current_time_ms()))
    }

    pub async fn put_object(
        &self,
        mut request: S3Request<PutObjectInput>,
        reserved: Option<PendingWrite>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let mut attributes = parse_attributes(&request.headers)?;
        let path = build_path(&request.input.bucket, &request.input.key);
        let flow_id = crate::uploads::compute_flow_id(&request.headers, &path);
        let is_private = self.needs_encryption(&path, &request.headers);
        let write = self.begin_write(path, &request.headers, reserved).await?;
        let (blob, bucket) = (request.input.body.take(), request.input.bucket.clone());
        let mut body = self.open_request_body(&request, blob)?;
        // It shares the connection's read buffer, which a waiting request should not keep alive.
        drop(request);
        let (services, size) = (&self.backend.services, Some(body.size));
        let received = receive_upload(services, &self.grant, flow_id, &mut body.read_chunks(), size, is_private).await;
        let (received, digests) = (received.map_err(to_s3_error)?, body.verify_body()?);
        attributes.headers.extend(digests.checksum.clone().into_iter().chain([(ETAG_HEADER.into(), digests.md5)]));
        // The session has the last known state, which may be from long before the bucket's deletion.
        Box::pin(self.check_current_bucket(&bucket)).await?;

        let entry = self.save_object(write, received, attributes).await?;
        let mut headers = build_file_headers(&entry);
        headers.extend(build_headers(digests.checksum));
        Ok(S3Response::with_headers(PutObjectOutput { e_tag: Some(get_etag(&entry)), ..Default::default() }, headers))
    }

    /// Finds the object to copy, and evaluates the conditions on it in `headers`.
    pub async fn get_copy_source(&self, headers: &HeaderMap) -> S3Result<Entry> {
        let (bucket, key, version_id) = parse_copy_source(headers)?;
        self.grant.get_caller().authorize_path(Scope::Read, &build_path(&bucket, &key)).map_err(to_s3_error)?;
        let entry = self.get_entry(&bucket, &key, version_id.as_deref()).await?;
        let is_modified = evaluate_read_conditions(headers, "x-amz-copy-source-", &entry)?;
        is_modified.then_some(entry).ok_or_else(|| s3_error!(PreconditionFailed))
    }

    /// Builds the entry that `request` gives `path`, from the source in the session's view.
    async fn build_copy(&self, request: &S3Request<CopyObjectInput>, path: Vec<u8>) -> S3Result<(Entry, Change)> {
        let (input, headers) = (&request.input, &request.headers);
        let source = self.get_copy_source(headers).await?;
        if !source.is_private() && self.needs_encryption(&path, headers) {
            return Err(s3_error!(
                InvalidRequest,
                "the copy must be private, but it would share the file of its public source; upload it anew"
            ));
        }
        let stored_headers = &source.attributes.headers;
        let mut attributes = match input.metadata_directive.as_ref().map_or(MetadataDirective::COPY, |it| it.as_str()) {
            MetadataDirective::COPY if path != source.path => {
                Attributes { origin: Origin::Upload, ..source.attributes.clone() }
            }
            MetadataDirective::COPY => {
                return Err(s3_error!(InvalidRequest, "a copy onto itself must replace the metadata"));
            }
            MetadataDirective::REPLACE => {
                let (mut attributes, mut digests) = (parse_attributes(headers)?, stored_headers.clone());
                digests.retain(|name, _| {
                    [ETAG_HEADER, Attributes::PLAINTEXT_KEY].contains(&&**name) || name.starts_with(CHECKSUM_PREFIX)
                });
                attributes.headers.extend(digests);
                attributes
            }
            other => return Err(s3_error!(InvalidArgument, "unknown metadata directive {other:?}")),
        };
        self.grant.label_attributes(&mut attributes);
        if let Some(algorithm) = input.checksum_algorithm.as_ref().map(|algorithm| algorithm.as_str().to_lowercase())
            && !stored_headers.contains_key(&format!("{CHECKSUM_PREFIX}{algorithm}"))
        {
            return Err(s3_error!(NotImplemented, "a copy cannot add the checksum {algorithm}"));
        }
        // A copy whose condition is false pays for no renewal. The session's view may be stale.
        let condition = parse_condition(headers, "")?;
        if check_condition(&condition, self.view.find_entry(&path).await.filter(is_live).as_ref()).is_err() {
            Box::pin(self.guard_path(&path, |entry| check_condition(&condition, entry))).await?;
        }
        let expiry = self.backend.services.renewal.ensure_most_of_term(&self.grant, &source).await;
        let source = Entry { expires_at_ms: Some(expiry.map_err(to_s3_error)?), ..source };
        let (entry, mut change) = (Entry { path, attributes, ..source }, Change::default());
        change.set_entry(&entry);
        Ok((entry, change))
    }

    /// Replaces the metadata at `path`. The content is read and written back, so it must not change in between.
    async fn copy_onto_itself(
        &mut self,
        request: &S3Request<CopyObjectInput>,
        path: &[u8],
        condition: &Condition,
    ) -> S3Result<Entry> {
        let write_id = self.catalog.wait_for_writes(path, false).await;
        loop {
            self.view = self.catalog.fetch_view().await.map_err(to_s3_error)?.with_manifest_terms();
            let (old_entry, guard) = (self.view.find_entry(path).await, self.view.get_guard());
            let (entry, change) = self.build_copy(request, path.to_vec()).await?;
            check_condition(condition, old_entry.as_ref())?;
            let write = Write { guard: Some(guard), ..change.into() };
            let pending = self.catalog.begin_write_as(write_id, write);
            if self.apply_pending_write(&pending, None).await? {
                return Ok(entry);
            }
        }
    }

    /// Gives a saved file another name. It shares the source's deal and receipt.
    pub async fn copy_object(
        mut self,
        request: S3Request<CopyObjectInput>,
        reserved: Option<PendingWrite>,
    ) -> S3Result<S3Response<CopyObjectOutput>> {
        let (path, condition) =
            (build_path(&request.input.bucket, &request.input.key), parse_condition(&request.headers, "")?);
        let (source_bucket, source_key, _) = parse_copy_source(&request.headers)?;
        let entry = if path == build_path(&source_bucket, &source_key) {
            drop(reserved);
            Box::pin(self.copy_onto_itself(&request, &path, &condition)).await?
        } else {
            let (entry, change) = self.build_copy(&request, path).await?;
            if let Some(mut pending) = reserved {
                pending.replace_naming(change);
                self.apply_pending_write(&pending, None).await?;
            } else {
                Box::pin(self.write_object(&entry.path, &condition, change.into(), None)).await?;
            }
            entry
        };
        let listed_entry = self.catalog.get_recent_view().await.find_entry(&entry.path).await;
        let entry =
            Entry { modified_at_ms: listed_entry.map_or_else(get_current_time_ms, |it| it.modified_at_ms), ..entry };
        let (e_tag, last_modified) = (Some(get_etag(&entry)), Some(to_timestamp(entry.modified_at_ms)));
        let copy_object_result = Some(CopyObjectResult { e_tag, last_modified, ..Default::default() });
        Ok(S3Response::with_headers(
            CopyObjectOutput { copy_object_result, ..Default::default() },
            build_file_headers(&entry),
        ))
    }
}
