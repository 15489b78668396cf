//! Starting, filling, listing and expiring multipart uploads.

use std::sync::Arc;
use std::time::Duration;

use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};
use tempfile::NamedTempFile;
use zinvault_catalog::Setting;
use zinvault_client::time::get_current_time_ms;
use zinvault_client::wire::WireError;

use super::buckets::find_bucket_setting;
use super::checksums::{CHECKSUM_TYPE_HEADER, CheckedBody, Digests, Hasher};
use super::encryption::build_encryption_header;
use super::listing::{Query, resolve_page_length};
use super::object::{UPLOAD_ID_ATTRIBUTE, build_headers, get_header, parse_attributes, to_timestamp};
use super::part_store::{OpenUpload, UploadDescription};
use super::response::is_xml_text;
use super::session::{Session, build_path, has_objects};
use super::{Backend, to_s3_error};
use crate::http::Services;
use crate::http::body::{BUFFER_LENGTH, PartReader};
use crate::spool::GrowingFile;
use crate::uploads::run_blocking;

const MAX_PART_NUMBER: i32 = 10_000;
const MAX_UPLOAD_AGE_MS: u64 = 7 * 24 * 3600 * 1000;
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

async fn receive_part(
    services: &Services,
    upload: Arc<OpenUpload>,
    body: &mut CheckedBody,
) -> Result<NamedTempFile, WireError> {
    let (buffer_length, mut chunks) = (body.size.min(BUFFER_LENGTH), body.read_chunks());
    let mut reader =
        PartReader::new(&services.buffer_quota, upload.description.account_id, &mut chunks, buffer_length)?;
    let mut file = run_blocking(move || upload.create_part_file().and_then(GrowingFile::new)).await?;
    while !reader.is_finished {
        let bytes = reader.read_part().await?;
        file = run_blocking(move || file.append_bytes(&bytes).map(|()| file)).await?;
    }
    run_blocking(move || file.into_open_file()).await
}

/// A bucket that is unknown, or was deleted before `time_ms`, may only be missing from a stale view.
fn is_deleted_after(bucket_setting: Option<Setting>, time_ms: u64) -> bool {
    bucket_setting.is_some_and(|setting| !setting.is_enabled && setting.time_ms > time_ms)
}

impl Backend {
    /// Aborts the uploads that are too old, and those whose bucket another gateway has deleted. Never returns.
    pub async fn run_upload_cleanup(&self) {
        loop {
            for upload in self.parts.list_uploads(|_| true) {
                if self.is_abandoned(&upload.description).await
                    && let Err(error) = self.abort_upload(upload).await
                {
                    tracing::debug!(%error, "cannot abort an abandoned multipart upload yet");
                }
            }
            tokio::time::sleep(CLEANUP_INTERVAL).await;
        }
    }

    /// Aborts `upload`, unless a completion that a restart has interrupted may still take effect.
    pub(super) async fn abort_upload(&self, upload: Arc<OpenUpload>) -> S3Result {
        let UploadDescription { account_id, bucket, key, .. } = &upload.description;
        if self.services.accounts.find_by_id(account_id).is_some() {
            let writes = self.services.uploads.get_catalog(account_id).list_abandoned_writes(&build_path(bucket, key));
            if writes.iter().any(|it| it.headers.get(UPLOAD_ID_ATTRIBUTE) == Some(&upload.id.to_string())) {
                return Err(s3_error!(OperationAborted, "the multipart upload {} is being completed", upload.id));
            }
        }
        self.parts.abort_upload(upload).await
    }

    async fn is_abandoned(&self, upload: &UploadDescription) -> bool {
        if get_current_time_ms().saturating_sub(upload.started_at_ms) > MAX_UPLOAD_AGE_MS {
            return true;
        }
        let Some(account) = self.services.accounts.find_by_id(&upload.account_id) else { return false };
        let view = self.services.uploads.get_catalog(&account.key.id).get_recent_view().await.with_manifest_terms();
        is_deleted_after(find_bucket_setting(&view, &upload.bucket).await, upload.started_at_ms)
            && !has_objects(&view, &upload.bucket).await
            && view.check_complete().is_ok()
    }
}

impl Session<'_> {
    pub fn get_upload(&self, bucket: &str, key: &str, upload_id: &str) -> S3Result<Arc<OpenUpload>> {
        let upload = self.backend.parts.find_upload(upload_id)?;
        let stated = &upload.description;
        let is_match = (stated.account_id, &*stated.bucket, &*stated.key) == (self.account_id(), bucket, key);
        is_match.then_some(upload).ok_or_else(|| s3_error!(NoSuchUpload))
    }

    /// Fails with `NoSuchUpload` if an interrupted completion has made the upload an object.
    pub async fn abort_upload(&self, input: &AbortMultipartUploadInput) -> S3Result {
        self.backend.abort_upload(self.get_upload(&input.bucket, &input.key, &input.upload_id)?).await?;
        let session = self.backend.open_account(&self.grant).await;
        let entry = session.find_object(&build_path(&input.bucket, &input.key)).await?;
        match entry.is_some_and(|it| it.attributes.headers.get(UPLOAD_ID_ATTRIBUTE) == Some(&input.upload_id)) {
            true => Err(s3_error!(NoSuchUpload, "the multipart upload {} has been completed", input.upload_id)),
            false => Ok(()),
        }
    }

    pub async fn create_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<CreateMultipartUploadOutput>> {
        let CreateMultipartUploadInput { bucket, key, .. } = request.input;
        let get_text = |name| get_header(&request.headers, name).map(str::to_owned);
        let checksum_algorithm = get_text("x-amz-checksum-algorithm").map(ChecksumAlgorithm::from);
        let checksum_type = get_text(CHECKSUM_TYPE_HEADER).map(ChecksumType::from);
        let hasher = checksum_algorithm.as_ref().map(|algorithm| Hasher::new(algorithm.as_str())).transpose()?;
        let is_checksum_composite = match checksum_type.as_ref().map(ChecksumType::as_str) {
            Some(ChecksumType::COMPOSITE) => true,
            Some(ChecksumType::FULL_OBJECT) => false,
            Some(other) => return Err(s3_error!(InvalidArgument, "unknown {CHECKSUM_TYPE_HEADER} {other:?}")),
            None => hasher.as_ref().is_some_and(|hasher| hasher.algorithm != "crc64nvme"),
        };
        let is_private = self.needs_encryption(&build_path(&bucket, &key), &request.headers);
        let description = UploadDescription {
            account_id: self.account_id(),
            bucket: bucket.clone(),
            key: key.clone(),
            attributes: parse_attributes(&request.headers)?,
            checksum_algorithm: hasher.map(|hasher| hasher.algorithm),
            is_checksum_composite,
            started_at_ms: get_current_time_ms(),
            is_private,
        };
        let upload_id = self.backend.parts.create_upload(description, &self.backend.services.uploads).await?;
        let (bucket, key, upload_id) = (Some(bucket), is_xml_text(&key).then_some(key), Some(upload_id.to_string()));
        let output = CreateMultipartUploadOutput {
            bucket,
            key,
            upload_id,
            checksum_algorithm,
            checksum_type,
            ..Default::default()
        };
        Ok(S3Response::with_headers(output, build_encryption_header(is_private)))
    }

    /// Returns once the part is on the gateway's disk.
    async fn store_part(&self, upload: Arc<OpenUpload>, number: i32, mut body: CheckedBody) -> S3Result<Digests> {
        if !(1..=MAX_PART_NUMBER).contains(&number) {
            return Err(s3_error!(InvalidArgument, "partNumber is {number}, expected 1 to {MAX_PART_NUMBER}"));
        }
        let (services, account_id, parts) = (&self.backend.services, self.account_id(), upload.read_parts().await);
        let other_sizes = parts.into_iter().filter(|(other, _)| *other != number).map(|(_, part)| part.size);
        upload.description.check_part_sizes(&Vec::from_iter(other_sizes.chain([body.size])), &services.uploads)?;
        let spool_size = upload.description.compute_spool_size(body.size);
        let spool_bytes = services.uploads.spool_quota.try_reserve(account_id, spool_size).map_err(to_s3_error)?;
        let file = receive_part(services, upload.clone(), &mut body).await.map_err(to_s3_error)?;
        let digests = body.verify_body()?;
        let md5 = digests.md5.clone();
        let is_stored =
            run_blocking(move || upload.commit_part(file, number, md5, spool_bytes)).await.map_err(to_s3_error)?;
        is_stored.then_some(digests).ok_or_else(|| s3_error!(NoSuchUpload))
    }

    pub async fn upload_part(&self, mut request: S3Request<UploadPartInput>) -> S3Result<S3Response<UploadPartOutput>> {
        let (blob, input) = (request.input.body.take(), &request.input);
        let upload = self.get_upload(&input.bucket, &input.key, &input.upload_id)?;
        let mut headers = build_encryption_header(upload.description.is_private);
        let digests = self.store_part(upload, input.part_number, self.open_request_body(&request, blob)?).await?;
        let output = UploadPartOutput { e_tag: Some(ETag::Strong(digests.md5)), ..Default::default() };
        headers.extend(build_headers(digests.checksum));
        Ok(S3Response::with_headers(output, headers))
    }

    pub async fn copy_part(&self, request: S3Request<UploadPartCopyInput>) -> S3Result<UploadPartCopyOutput> {
        let input = &request.input;
        let upload = self.get_upload(&input.bucket, &input.key, &input.upload_id)?;
        let source = self.get_copy_source(&request.headers).await?;
        if source.is_private() && !upload.description.is_private {
            return Err(s3_error!(InvalidRequest, "the source is private, so the upload needs server-side encryption"));
        }
        let size = source.get_content_digest().size;
        let range = match input.copy_source_range.as_deref().map(Range::parse) {
            None => 0..size,
            Some(Ok(Range::Int { first, last: Some(last) })) if last < size => first..last + 1,
            Some(Ok(Range::Int { last: Some(_), .. })) => return Err(s3_error!(InvalidRange)),
            Some(_) => return Err(s3_error!(InvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST")),
        };
        let body = CheckedBody::from_stream(
            self.open_content(&request, &source, range.clone()).await?,
            range.end - range.start,
        )?;
        let e_tag = Some(ETag::Strong(self.store_part(upload, input.part_number, body).await?.md5));
        let result =
            CopyPartResult { e_tag, last_modified: Some(to_timestamp(get_current_time_ms())), ..Default::default() };
        Ok(UploadPartCopyOutput { copy_part_result: Some(result), ..Default::default() })
    }

    pub async fn list_parts(&self, input: ListPartsInput) -> S3Result<ListPartsOutput> {
        let ListPartsInput { bucket, key, upload_id, part_number_marker, .. } = input;
        let (upload, page_length) =
            (self.get_upload(&bucket, &key, &upload_id)?, resolve_page_length(input.max_parts)?);
        let stored_parts =
            upload.read_parts().await.into_iter().filter(|(number, _)| Some(*number) > part_number_marker);
        let mut parts = stored_parts.map(|(number, part)| Part {
            part_number: Some(number),
            size: Some(part.size as i64),
            last_modified: Some(part.stored_at.into()),
            e_tag: Some(ETag::Strong(part.md5)),
            ..Default::default()
        });
        let page: Vec<_> = parts.by_ref().take(page_length).collect();
        Ok(ListPartsOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id: Some(upload_id),
            part_number_marker,
            max_parts: Some(page_length as i32),
            is_truncated: Some(parts.next().is_some()),
            next_part_number_marker: page.last().and_then(|part| part.part_number),
            parts: Some(page),
            ..Default::default()
        })
    }

    pub fn list_uploads(&self, input: ListMultipartUploadsInput) -> S3Result<ListMultipartUploadsOutput> {
        let ListMultipartUploadsInput { key_marker, upload_id_marker, .. } = input;
        let query = Query::new(input.bucket, input.prefix, input.delimiter, input.max_uploads, input.encoding_type)?;
        if query.delimiter.is_some() {
            return Err(s3_error!(NotImplemented, "delimiter is not implemented for multipart uploads"));
        }
        self.grant.narrow_prefix(&build_path(&query.bucket, &query.prefix)).map_err(to_s3_error)?;
        let open_uploads = self.backend.parts.list_uploads(|upload| {
            (upload.account_id, &upload.bucket) == (self.account_id(), &query.bucket)
                && upload.key.starts_with(&query.prefix)
                && self.grant.check_path(&build_path(&upload.bucket, &upload.key)).is_ok()
        });
        let describe_upload = |upload: Arc<OpenUpload>| MultipartUpload {
            key: Some(upload.description.key.clone()),
            upload_id: Some(upload.id.to_string()),
            initiated: Some(to_timestamp(upload.description.started_at_ms)),
            owner: Some(self.build_owner()),
            ..Default::default()
        };
        let is_after_marker = |upload: &MultipartUpload| match upload_id_marker {
            Some(_) => (&upload.key, &upload.upload_id) > (&key_marker, &upload_id_marker),
            None => upload.key > key_marker,
        };
        let mut uploads: Vec<_> = open_uploads.into_iter().map(describe_upload).filter(is_after_marker).collect();
        uploads.sort_by(|left, right| (&left.key, &left.upload_id).cmp(&(&right.key, &right.upload_id)));
        let is_truncated = uploads.len() > query.max_keys;
        uploads.truncate(query.max_keys);
        uploads.iter_mut().for_each(|upload| upload.key = query.encode_optional_text(&upload.key));
        Ok(ListMultipartUploadsOutput {
            next_key_marker: uploads.last().and_then(|upload| upload.key.clone()),
            next_upload_id_marker: uploads.last().and_then(|upload| upload.upload_id.clone()),
            uploads: Some(uploads),
            is_truncated: Some(is_truncated),
            max_uploads: Some(query.max_keys as i32),
            prefix: Some(query.encode_text(&query.prefix)),
            key_marker: query.encode_optional_text(&key_marker),
            bucket: Some(query.bucket),
            encoding_type: query.encoding_type,
            upload_id_marker,
            ..Default::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_dropped_only_for_a_deletion_after_their_start() {
        let deletion = Some(Setting { time_ms: 5, is_enabled: false });
        assert!(is_deleted_after(deletion, 4) && !is_deleted_after(deletion, 6) && !is_deleted_after(None, 4));
    }
}
