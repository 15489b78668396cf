//! Buckets, which are the first components of a catalog's paths.

use std::collections::BTreeMap;

use s3s::dto::{Bucket, ListBucketsInput, ListBucketsOutput};
use s3s::path::check_bucket_name;
use s3s::{S3Result, s3_error};
use zinvault_catalog::{Change, Setting, View};
use zinvault_client::time::get_current_time_ms;

use super::object::to_timestamp;
use super::session::{Session, is_live};
use super::to_s3_error;

const MAX_PAGE_LENGTH: i32 = 10_000;

pub(super) async fn find_bucket_setting(view: &View, bucket: &str) -> Option<Setting> {
    view.read_buckets(bucket.as_bytes()).await.remove(bucket.as_bytes())
}

impl Session<'_> {
    pub async fn find_bucket_setting(&self, bucket: &str) -> Option<Setting> {
        find_bucket_setting(&self.view, bucket).await
    }

    /// Succeeds for an existing bucket too, as S3 does in its default region.
    pub async fn create_bucket(mut self, bucket: &str) -> S3Result {
        self.view = self.catalog.fetch_view().await.map_err(to_s3_error)?.with_manifest_terms();
        // An older entry may expire soon, or exist only in this gateway's cache.
        let term_ms = self.backend.services.client.get_recent_parameters().await.retention_ms;
        let min_time_ms = get_current_time_ms().saturating_sub(term_ms / 2);
        if self.find_bucket_setting(bucket).await.is_some_and(|it| it.is_enabled && it.time_ms >= min_time_ms) {
            return Ok(());
        }
        self.set_bucket(bucket, true).await
    }

    pub async fn delete_bucket(mut self, bucket: &str) -> S3Result {
        self.view = self.catalog.fetch_view().await.map_err(to_s3_error)?.with_manifest_terms();
        if self.has_objects(bucket).await {
            return Err(s3_error!(BucketNotEmpty));
        }
        self.check_view()?;
        for upload in self.backend.parts.list_uploads(|it| (it.account_id, &*it.bucket) == (self.account_id(), bucket))
        {
            self.backend.abort_upload(upload).await?;
        }
        self.set_bucket(bucket, false).await
    }

    async fn set_bucket(&self, bucket: &str, exists: bool) -> S3Result {
        let mut change = Change::default();
        change.set_bucket(bucket, exists);
        self.apply_write(change.into()).await?;
        // Writes of objects look for their bucket in the last known state.
        self.catalog.get_recent_view().await;
        Ok(())
    }

    pub async fn list_buckets(&self, input: ListBucketsInput) -> S3Result<ListBucketsOutput> {
        let (prefix, mut creation_times) = (input.prefix.as_deref().unwrap_or_default().as_bytes(), BTreeMap::new());
        let mut entries = self.view.list_entries(self.grant.narrow_prefix(prefix).map_err(to_s3_error)?);
        while let Some(entry) = entries.read_entry().await {
            if let Some(length) = entry.path.iter().position(|&byte| byte == b'/').filter(|_| is_live(&entry)) {
                creation_times.insert(entry.path[..length].to_vec(), entry.modified_at_ms);
                entries.skip_past_prefix(&entry.path[..=length]);
            }
        }
        let settings = self.view.read_buckets(prefix).await.into_iter().filter(|(name, setting)| {
            setting.is_enabled && self.grant.narrow_prefix(&[name, &b"/"[..]].concat()).is_ok()
        });
        creation_times.extend(settings.map(|(name, setting)| (name, setting.time_ms)));
        self.check_view()?;

        let mut buckets = creation_times.into_iter().filter_map(|(name, time_ms)| {
            let name = String::from_utf8(name).ok().filter(|name| check_bucket_name(name));
            let creation_date = Some(to_timestamp(time_ms));
            (name > input.continuation_token).then_some(Bucket { name, creation_date, bucket_region: None })
        });
        let page_length = input.max_buckets.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH);
        let page: Vec<_> = buckets.by_ref().take(page_length as usize).collect();
        let continuation_token = buckets.next().and_then(|_| page.last()?.name.clone());
        Ok(ListBucketsOutput {
            buckets: Some(page),
            continuation_token,
            owner: Some(self.build_owner()),
            prefix: input.prefix,
        })
    }
}
