//! `DeleteObject` and `DeleteObjects`. They remove names; the files stay stored, public and renewed.

use std::collections::BTreeMap;

use axum::http::HeaderMap;
use futures::future::join_all;
use s3s::dto::*;
use s3s::{S3ErrorCode, S3Request, S3Result, s3_error};
use zinvault_catalog::{Catalog, Change, Condition, Entry, EtagSet, PendingWrite};

use super::admission::SharedBodyState;
use super::authorization::get_grant;
use super::checksums::BodyCheck;
use super::conditions::{check_condition, parse_condition, parse_date};
use super::listing::MAX_PAGE_LENGTH;
use super::session::{Session, build_path, check_version_id};
use super::to_s3_error;
use crate::authorization::Grant;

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

fn build_checked_path(grant: &Grant, bucket: &str, key: &str, version_id: Option<&str>) -> S3Result<Vec<u8>> {
    check_version_id(version_id)?;
    let path = s3s::path::check_key(key).then(|| build_path(bucket, key)).ok_or_else(|| s3_error!(KeyTooLongError))?;
    grant.check_path(&path).map(|()| path).map_err(to_s3_error)
}

/// The deletion that one catalog entry makes.
pub(super) enum Deletion {
    /// It has begun on the arrival of its request, so that no wait lets a later request precede it.
    Unconditional(Box<PendingWrite>),
    Conditional {
        path: Vec<u8>,
        condition: Condition,
    },
}

/// Records the deletion of an unknown key too, since a view may lack that key.
fn build_change(grant: &Grant, path: &[u8]) -> Change {
    let mut change = Change::default();
    change.remove_entry_as(path, grant.get_label());
    change
}

fn begin_deletion(catalog: &Catalog, change: Change) -> Deletion {
    Deletion::Unconditional(catalog.begin_write(change.into()).into())
}

pub(super) fn plan_deletion(catalog: &Catalog, request: &S3Request<DeleteObjectInput>) -> S3Result<Deletion> {
    let (condition, input) = (parse_condition(&request.headers, "")?, &request.input);
    let grant = get_grant(request)?;
    let path = build_checked_path(grant, &input.bucket, &input.key, input.version_id.as_deref())?;
    Ok(match condition.is_empty() {
        true => begin_deletion(catalog, build_change(grant, &path)),
        false => Deletion::Conditional { path, condition },
    })
}

/// The deletions of `DeleteObjects`, each with the indices of its objects.
pub(super) type PlannedDeletions = Vec<(S3Result<Deletion>, Vec<usize>)>;

/// The objects without a condition share one write.
pub(super) fn plan_deletions(catalog: &Catalog, request: &S3Request<DeleteObjectsInput>) -> S3Result<PlannedDeletions> {
    check_xml_body(request)?;
    let grant = get_grant(request)?;
    let DeleteObjectsInput { bucket, delete: Delete { objects, .. }, .. } = &request.input;
    if objects.len() > MAX_PAGE_LENGTH as usize {
        return Err(s3_error!(MalformedXML, "a request may delete {MAX_PAGE_LENGTH} objects, not {}", objects.len()));
    }
    let (mut change, mut indices, mut deletions) = (Change::default(), Vec::new(), Vec::new());
    for (index, object) in objects.iter().enumerate() {
        match (build_checked_path(grant, bucket, &object.key, object.version_id.as_deref()), build_condition(object)) {
            (Ok(path), condition) if condition.is_empty() => {
                change.remove_entry_as(&path, grant.get_label());
                indices.push(index);
            }
            (path, condition) => {
                deletions.push((path.map(|path| Deletion::Conditional { path, condition }), vec![index]))
            }
        }
    }
    deletions.extend((!indices.is_empty()).then(|| (Ok(begin_deletion(catalog, change)), indices)));
    Ok(deletions)
}

impl Session<'_> {
    /// Builds the change by which a bucket that only `put` has filled outlasts its last object.
    async fn build_bucket_change(&self, bucket: &str) -> Change {
        let mut change = Change::default();
        if self.find_bucket_setting(bucket).await.is_none_or(|setting| !setting.is_enabled) {
            change.set_bucket(bucket, true);
        }
        change
    }

    async fn delete_if_matching(&self, bucket: &str, path: &[u8], condition: &Condition) -> S3Result {
        let check_entry =
            |entry: Option<&Entry>| check_condition(condition, Some(entry.ok_or(S3ErrorCode::NoSuchKey)?));
        loop {
            let mut pending = match self
                .begin_guarded_write(path, build_change(&self.grant, path).into(), false, check_entry)
                .await
            {
                Err(error) if *error.code() == S3ErrorCode::NoSuchKey => return Ok(()),
                result => result?,
            };
            pending.add_change(self.build_bucket_change(bucket).await);
            if self.apply_pending_write(&pending, None).await? {
                return Ok(());
            }
        }
    }

    pub async fn apply_deletion(&self, bucket: &str, deletion: Deletion) -> S3Result {
        match deletion {
            Deletion::Conditional { path, condition } => {
                Box::pin(self.delete_if_matching(bucket, &path, &condition)).await
            }
            Deletion::Unconditional(mut pending) => {
                Box::pin(self.check_current_bucket(bucket)).await?;
                pending.add_change(self.build_bucket_change(bucket).await);
                self.apply_pending_write(&pending, None).await.map(drop)
            }
        }
    }

    pub async fn delete_objects(&self, input: DeleteObjectsInput, deletions: PlannedDeletions) -> DeleteObjectsOutput {
        let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = input;
        let (deletions, indices): (Vec<_>, Vec<_>) = deletions.into_iter().unzip();
        let apply_deletion = |deletion: S3Result<Deletion>| async { self.apply_deletion(&bucket, deletion?).await };
        let results = join_all(deletions.into_iter().map(apply_deletion)).await;
        let (mut errors_by_index, mut deleted, mut errors) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (result, indices) in results.iter().zip(indices) {
            errors_by_index.extend(indices.into_iter().filter_map(|index| Some((index, result.as_ref().err()?))));
        }
        for (index, ObjectIdentifier { key, version_id, .. }) in objects.into_iter().enumerate() {
            match errors_by_index.get(&index) {
                None => deleted.push(DeletedObject { key: Some(key), version_id, ..Default::default() }),
                Some(error) => {
                    let (code, message) = (Some(error.code().as_str().into()), error.message().map(str::to_owned));
                    errors.push(Error { key: Some(key), version_id, code, message });
                }
            }
        }
        DeleteObjectsOutput {
            deleted: (quiet != Some(true)).then_some(deleted),
            errors: Some(errors),
            request_charged: None,
        }
    }
}
