//! `DeleteObject` and `DeleteObjects`. They remove names; the files stay stored, public and renewed.

use axum::http::HeaderMap;
use futures::future::join_all;
use s3s::dto::*;
use s3s::{S3Request, S3Result, s3_error};
use zinvault_client::catalog::{Change, Entry};

use super::admission::SharedBodyState;
use super::listing::MAX_PAGE_LENGTH;
use super::object::{get_etag, to_timestamp};
use super::session::{Session, build_path, check_version_id, is_live};
use super::to_s3_error;

/// Evaluates the conditions of a deletion, or returns `None` if it has none.
fn evaluate_conditions(object: &ObjectIdentifier, entry: Option<&Entry>) -> Option<bool> {
    let ObjectIdentifier { e_tag, size, last_modified_time, .. } = object;
    let is_match = |entry: &Entry| {
        e_tag.as_ref().is_none_or(|etag| etag.value() == "*" || etag.strong_cmp(&get_etag(entry)))
            && size.is_none_or(|size| size == entry.digest.size as i64)
            && last_modified_time.as_ref().is_none_or(|time| *time == to_timestamp(entry.modified_at_ms))
    };
    (e_tag.is_some() || size.is_some() || last_modified_time.is_some()).then(|| entry.is_none_or(is_match))
}

impl Session<'_> {
    /// Records the deletion of an unknown key too, since another gateway may not have published that key yet.
    async fn delete_key(&self, bucket: &str, object: &ObjectIdentifier) -> S3Result {
        check_version_id(object.version_id.as_deref())?;
        if !s3s::path::check_key(&object.key) {
            return Err(s3_error!(KeyTooLongError));
        }
        let (path, mut change) = (build_path(bucket, &object.key), Change::default());
        let _guard = self.backend.path_locks.lock_path(&path).await;
        let view = self.lister.catalog.get_local_view();
        let (entry, time_ms) = view.find_entry_to_replace(&path).await;
        match evaluate_conditions(object, entry.filter(is_live).as_ref()) {
            Some(false) => return Err(s3_error!(PreconditionFailed)),
            Some(true) => view.check_complete().map_err(to_s3_error)?,
            None => {}
        }
        change.remove_entry(&path, time_ms);
        self.apply_change(change).await
    }

    pub async fn delete_object(&self, input: DeleteObjectInput) -> S3Result {
        // A bucket that only `put` has filled must outlast its last object.
        self.create_bucket(&input.bucket).await?;
        let object = ObjectIdentifier {
            key: input.key,
            version_id: input.version_id,
            e_tag: input.if_match.and_then(ETagCondition::into_etag),
            size: input.if_match_size,
            last_modified_time: input.if_match_last_modified_time,
        };
        self.delete_key(&input.bucket, &object).await
    }

    pub async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> S3Result<DeleteObjectsOutput> {
        let check = request.extensions.get::<SharedBodyState>().and_then(|state| state.lock().check.take());
        check.map(|check| check.verify_digests(&HeaderMap::new())).transpose()?;
        let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = request.input;
        if objects.len() > MAX_PAGE_LENGTH as usize {
            return Err(s3_error!(
                MalformedXML,
                "a request may delete {MAX_PAGE_LENGTH} objects, not {}",
                objects.len()
            ));
        }
        self.create_bucket(&bucket).await?;
        let results = join_all(objects.iter().map(|object| self.delete_key(&bucket, object))).await;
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
