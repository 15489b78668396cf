//! `DeleteObject` and `DeleteObjects`. They remove names; the files stay stored, public and renewed.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::HeaderMap;
use futures::FutureExt;
use futures::future::join_all;
use s3s::dto::*;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use zinvault_client::catalog::{Change, Condition, Entry, EtagSet, Write, compute_next_time};

use super::admission::SharedBodyState;
use super::checksums::BodyCheck;
use super::conditions::{check_condition, parse_condition, parse_date};
use super::listing::MAX_PAGE_LENGTH;
use super::session::{Session, build_path, check_version_id};

/// The deletions of one catalog entry end above this size, which leaves room for the longest key.
const TARGET_ENTRY_BYTES: usize = 24 << 10;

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

fn build_checked_path(bucket: &str, key: &str, version_id: Option<&str>) -> S3Result<Vec<u8>> {
    check_version_id(version_id)?;
    s3s::path::check_key(key).then(|| build_path(bucket, key)).ok_or_else(|| s3_error!(KeyTooLongError))
}

impl Session<'_> {
    /// Starts a change that deletes objects. A bucket that only `put` has filled must outlast its last object.
    async fn start_deletion(&self, bucket: &str) -> Change {
        let mut change = Change::default();
        if self.find_bucket_setting(bucket).await.is_none_or(|setting| !setting.is_enabled) {
            change.set_bucket(bucket, true, compute_next_time(None));
        }
        change
    }

    /// Records the deletion of an unknown key too, since the view may lack that key.
    async fn delete_path(&self, bucket: &str, path: Vec<u8>, condition: Condition) -> S3Result {
        let mut change = self.start_deletion(bucket).await;
        change.remove_entry(&path, compute_next_time(None));
        if condition.is_empty() {
            return self.apply_write(change.into()).await.map(drop);
        }
        let check_entry =
            |entry: Option<&Entry>| check_condition(&condition, Some(entry.ok_or(S3ErrorCode::NoSuchKey)?));
        loop {
            let guard = match self.guard_path(&path, check_entry).await {
                Err(error) if *error.code() == S3ErrorCode::NoSuchKey => return Ok(()),
                result => Some(result?),
            };
            if self.apply_write(Write { guard, ..change.clone().into() }).await? {
                return Ok(());
            }
        }
    }

    /// Deletes `objects`, those without a condition in as few entries as possible. Returns the errors by index.
    async fn delete_keys(&self, bucket: &str, objects: &[ObjectIdentifier]) -> BTreeMap<usize, Arc<S3Error>> {
        let (mut errors, mut groups, mut deletions) = (BTreeMap::new(), Vec::<(Change, Vec<usize>)>::new(), Vec::new());
        for (index, object) in objects.iter().enumerate() {
            match (build_checked_path(bucket, &object.key, object.version_id.as_deref()), build_condition(object)) {
                (Err(error), _) => drop(errors.insert(index, Arc::new(error))),
                (Ok(path), condition) if condition.is_empty() => {
                    let (mut change, mut indices) = match groups.pop_if(|it| it.0.count_bytes() < TARGET_ENTRY_BYTES) {
                        Some(group) => group,
                        None => (self.start_deletion(bucket).await, Vec::new()),
                    };
                    change.remove_entry(&path, compute_next_time(None));
                    indices.push(index);
                    groups.push((change, indices));
                }
                (Ok(path), condition) => {
                    deletions.push((self.delete_path(bucket, path, condition).boxed(), vec![index]))
                }
            }
        }
        let apply_change = |change: Change| self.apply_write(change.into()).map(|result| result.map(drop)).boxed();
        deletions.extend(groups.into_iter().map(|(change, indices)| (apply_change(change), indices)));
        let (deletions, indices): (Vec<_>, Vec<_>) = deletions.into_iter().unzip();
        for (result, indices) in join_all(deletions).await.into_iter().zip(indices) {
            if let Err(error) = result.map_err(Arc::new) {
                errors.extend(indices.into_iter().map(|index| (index, error.clone())));
            }
        }
        errors
    }

    pub async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> S3Result {
        let (condition, input) = (parse_condition(&request.headers, "")?, request.input);
        let path = build_checked_path(&input.bucket, &input.key, input.version_id.as_deref())?;
        self.delete_path(&input.bucket, path, condition).await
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
        let (errors_by_index, mut deleted, mut errors) =
            (self.delete_keys(&bucket, &objects).await, Vec::new(), Vec::new());
        for (index, ObjectIdentifier { key, version_id, .. }) in objects.into_iter().enumerate() {
            match errors_by_index.get(&index) {
                None => deleted.push(DeletedObject { key: Some(key), version_id, ..Default::default() }),
                Some(error) => {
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
