//! `DeleteObject` and `DeleteObjects`. They remove names; the files stay stored, public and renewed.

use axum::http::HeaderMap;
use futures::future::join_all;
use s3s::dto::*;
use s3s::{S3Request, S3Result, s3_error};
use zinvault_client::catalog::{Change, Condition, EtagSet};

use super::admission::SharedBodyState;
use super::checksums::BodyCheck;
use super::conditions::{parse_condition, parse_date};
use super::listing::MAX_PAGE_LENGTH;
use super::session::{Session, build_path, check_version_id, is_live};
use super::to_s3_error;

/// Converts the conditions on one object of `DeleteObjects`.
fn build_condition(ObjectIdentifier { e_tag, size, last_modified_time, .. }: &ObjectIdentifier) -> Condition {
    let to_etag_set = |etag: &ETag| match etag {
        ETag::Strong(value) if value == "*" => EtagSet::Any,
        ETag::Strong(value) => EtagSet::Listed(vec![value.clone()]),
        ETag::Weak(_) => EtagSet::Listed(Vec::new()),
    };
    let to_seconds = |time: &Timestamp| {
        let mut text = Vec::new();
        time.format(TimestampFormat::HttpDate, &mut text).ok()?;
        parse_date(str::from_utf8(&text).ok()?)
    };
    // A negative size or time matches no object.
    Condition {
        if_match: e_tag.as_ref().map(to_etag_set),
        size: size.map(|size| size.try_into().unwrap_or(u64::MAX)),
        modified_at_s: last_modified_time.as_ref().map(|time| to_seconds(time).unwrap_or(u64::MAX)),
        ..Condition::default()
    }
}

fn check_xml_body<T>(request: &S3Request<T>) -> S3Result {
    const CDATA_START: &[u8] = b"<![CDATA[";
    let body = request.extensions.get::<SharedBodyState>().and_then(|state| state.lock().xml_body.take());
    let (body, mut check) = (body.unwrap_or_default(), BodyCheck::new(&request.headers)?);
    check.update(&body);
    check.verify_digests(&HeaderMap::new())?;
    // `s3s` skips such a section, so the rest of a key would name another object.
    if body.windows(CDATA_START.len()).any(|window| window == CDATA_START) {
        return Err(s3_error!(NotImplemented, "CDATA sections are not implemented; use character references"));
    }
    Ok(())
}

impl Session<'_> {
    /// Records the deletion of an unknown key too, since another gateway may not have published that key yet.
    async fn delete_key(&self, bucket: &str, key: &str, version_id: Option<&str>, condition: Condition) -> S3Result {
        check_version_id(version_id)?;
        if !s3s::path::check_key(key) {
            return Err(s3_error!(KeyTooLongError));
        }
        let (path, mut change) = (build_path(bucket, key), Change::default());
        let _guard = self.backend.path_locks.lock_path(&path).await;
        let view = self.lister.catalog.get_local_view();
        let (entry, time_ms) = view.find_entry_to_replace(&path).await;
        if !condition.is_empty() {
            view.check_complete().map_err(to_s3_error)?;
            match entry.filter(is_live) {
                None => return Ok(()),
                Some(entry) if !condition.is_met_by(Some(&entry)) => return Err(s3_error!(PreconditionFailed)),
                Some(_) => {}
            }
        }
        change.remove_entry(&path, time_ms);
        self.apply_change(change).await
    }

    pub async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> S3Result {
        let (condition, input) = (parse_condition(&request.headers, "")?, request.input);
        // A bucket that only `put` has filled must outlast its last object.
        self.create_bucket(&input.bucket).await?;
        self.delete_key(&input.bucket, &input.key, input.version_id.as_deref(), condition).await
    }

    pub async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> S3Result<DeleteObjectsOutput> {
        check_xml_body(&request)?;
        let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = request.input;
        if objects.len() > MAX_PAGE_LENGTH as usize {
            return Err(s3_error!(
                MalformedXML,
                "a request may delete {MAX_PAGE_LENGTH} objects, not {}",
                objects.len()
            ));
        }
        self.create_bucket(&bucket).await?;
        let results = join_all(
            objects.iter().map(|it| self.delete_key(&bucket, &it.key, it.version_id.as_deref(), build_condition(it))),
        )
        .await;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for (ObjectIdentifier { key, version_id, .. }, result) in objects.into_iter().zip(results) {
            match result {
                Ok(()) => deleted.push(DeletedObject { key: Some(key), version_id, ..Default::default() }),
                Err(error) => {
                    let (code, message) = (Some(error.code().as_str().into()), error.message().map(str::to_owned));
                    errors.push(Error { key: Some(key), version_id, code, message });
                }
            }
        }
        Ok(DeleteObjectsOutput {
            deleted: (quiet != Some(true)).then_some(deleted),
            errors: Some(errors),
            request_charged: None,
        })
    }
}
